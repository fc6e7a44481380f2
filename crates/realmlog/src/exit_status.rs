//! Reports a failed command, with the stable exit statuses that `docs/cli.md` lists.

use std::io;

use realmlog_client::{ClientError, Problem};
use realmlog_protocol::{ErrorCode, Rejection};
use serde_json::{Value, json};

use crate::output::{escape_json, escape_lines};

#[derive(Clone, Copy)]
enum ExitStatus {
    Failure = 1,
    InvalidInput = 2,
    Denied = 3,
    NotFound = 4,
    Conflict = 5,
    Unavailable = 6,
    OutcomeUnknown = 7,
}

/// Prints `error` on standard error and returns its exit status.
pub fn report_error(error: &anyhow::Error, json: bool) -> u8 {
    // A reader such as `head` has closed standard output.
    let is_broken_pipe = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    if error.chain().count() == 1 && error.downcast_ref().is_some_and(is_broken_pipe) {
        return ExitStatus::Failure as u8;
    }
    if json {
        eprintln!("{}", escape_json(&describe_error(error).to_string()));
    } else {
        eprintln!("error: {}", escape_lines(&format!("{error:#}")));
    }
    let status = match error.downcast_ref() {
        Some(ClientError::InvalidResponse(_)) => ExitStatus::Failure,
        _ => find_rejection(error).map_or(ExitStatus::Failure, classify_rejection),
    };
    status as u8
}

/// Returns `{"error": {"code", "message"}}`. The code is null for a local failure that has none.
fn describe_error(error: &anyhow::Error) -> Value {
    let code = find_rejection(error).map(|rejection| rejection.code);
    json!({ "error": { "code": code, "message": format!("{error:#}") } })
}

/// Returns the stable code and the message of `error`, if it has a code.
pub fn find_rejection(error: &anyhow::Error) -> Option<Rejection> {
    error.downcast_ref().map(ClientError::to_rejection).or_else(|| error.downcast_ref().cloned())
}

fn classify_rejection(rejection: Rejection) -> ExitStatus {
    match Problem::from(rejection) {
        Problem { code: ErrorCode::UnknownOutcome, .. } => ExitStatus::OutcomeUnknown,
        Problem { retryable: true, .. } => ExitStatus::Unavailable,
        Problem { status: 401 | 403, .. } => ExitStatus::Denied,
        Problem { status: 404, .. } => ExitStatus::NotFound,
        Problem { status: 409, .. } => ExitStatus::Conflict,
        _ => ExitStatus::InvalidInput,
    }
}
