//! What a recovery gives up after `station recover --skip-archive`.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

/// Further errors are only logged.
const MAX_RECORDED_ERRORS: usize = 1000;

/// The operator's decision to give up what is damaged or does not continue the restored logs.
#[derive(Clone)]
pub struct DamageSkip {
    /// How long the reads of an inaccessible object must fail before it counts as damaged.
    pub read_timeout: Duration,
    /// Receives each error that is skipped.
    pub errors: Arc<SkippedErrors>,
}

/// The distinct errors that this node has skipped, in order.
#[derive(Default)]
pub struct SkippedErrors(Mutex<Vec<String>>);

impl SkippedErrors {
    /// Logs and records `error`.
    pub fn record_error(&self, error: impl Display) {
        tracing::error!(%error, "the recovery skips a part of the archive");
        let mut errors = self.0.lock();
        let text = match errors.len() < MAX_RECORDED_ERRORS {
            true => error.to_string(),
            false => "further parts, which the leader's log names".to_owned(),
        };
        if !errors.contains(&text) {
            errors.push(text);
        }
    }

    /// Returns the recorded errors.
    pub fn list_errors(&self) -> Vec<String> {
        self.0.lock().clone()
    }
}
