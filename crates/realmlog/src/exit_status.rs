//! Reports a failed command, with the stable exit statuses that `docs/cli.md` lists.

use std::io::{self, Write};

use realmlog_client::{ClientError, Problem};
use realmlog_protocol::{ErrorCode, Rejection, reject};
pub use realmlog_tools::results::find_rejection;
use realmlog_tools::transactions::find_operation_index;
use serde_json::json;

use crate::argument_secrets::ArgumentSecrets;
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

/// Like [`report_error`] for the argument parser, whose errors include `--help` and `--version`.
pub fn report_usage_error(error: &clap::Error, json: bool) -> u8 {
    let text = error.to_string();
    if !error.use_stderr() || !(json || text.starts_with("error: ")) {
        error.exit();
    }
    let rejection = reject!(InvalidRequest, "{}", text.trim_start_matches("error: ").trim_end());
    let failure = if json { rejection.into() } else { anyhow::Error::msg(rejection.message) };
    report_error(&failure, &ArgumentSecrets::from_usage_error(error), json);
    ExitStatus::InvalidInput as u8
}

/// Prints `error` on standard error without `secrets`, and returns its exit status.
pub fn report_error(error: &anyhow::Error, secrets: &ArgumentSecrets, json: bool) -> u8 {
    // A reader such as `head` has closed standard output.
    let is_broken_pipe = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    if error.chain().count() == 1 && error.downcast_ref().is_some_and(is_broken_pipe) {
        return ExitStatus::Failure as u8;
    }
    let message = secrets.redact_message(&format!("{error:#}"));
    let line = if json {
        // The code is null for a local failure that has none.
        let code = find_rejection(error).map(|rejection| rejection.code);
        let mut document = json!({ "error": { "code": code, "message": message } });
        if let Some(index) = find_operation_index(error) {
            document["error"]["operation_index"] = index.into();
        }
        format!("{}\n", escape_json(&document.to_string()))
    } else {
        format!("error: {}\n", escape_lines(&message))
    };
    // `eprintln!` would panic at a closed standard error, and replace the exit status.
    _ = io::stderr().write_all(line.as_bytes());
    let status = match error.downcast_ref() {
        Some(ClientError::InvalidResponse(_)) => ExitStatus::Failure,
        _ => find_rejection(error).map_or(ExitStatus::Failure, classify_rejection),
    };
    status as u8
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
