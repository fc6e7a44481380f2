//! What happens when a ledger cannot continue, and which errors have that effect.
//!
//! Only a failed check of stored bytes is corruption. After any other failure the files are intact,
//! and reopening the ledger is the repair.

use std::sync::atomic::Ordering;

use realmlog_store::StoreError;

use crate::content::Content;
use crate::error::LedgerError;
use crate::ledger::{Ledger, Shared};

/// Why a ledger refuses writes and checkpoints until it is reopened, reset or replaced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LedgerFailure {
    /// The error that stopped the ledger.
    pub reason: String,
    /// Whether stored data is damaged. Otherwise an operation failed, and the files must be kept.
    pub is_corruption: bool,
}

impl From<&LedgerError> for LedgerFailure {
    fn from(error: &LedgerError) -> Self {
        Self { reason: error.to_string(), is_corruption: error.is_corruption() }
    }
}

/// Runs on the thread that found the failure, so it must only signal another thread.
pub type FailureHandler = Box<dyn Fn(&LedgerFailure) + Send + Sync>;

/// Returns whether other nodes can now supply a replacement of the ledger. It must not block.
pub type ReplacementProbe = Box<dyn Fn() -> bool + Send + Sync>;

impl Ledger {
    /// Sets the handler of failures. It is called at once if the ledger has already failed, and
    /// otherwise once until the ledger is reset or replaced.
    pub fn set_failure_handler(&self, handler: FailureHandler) {
        let content = self.shared.lock_content();
        *self.shared.failure_handler.write() = Some(handler);
        self.shared.call_failure_handler(&content);
    }

    /// While `probe` returns false, damage that a read finds fails only that read.
    pub fn set_replacement_probe(&self, probe: ReplacementProbe) {
        *self.shared.replacement_probe.write() = Some(probe);
    }

    /// Returns why the ledger has stopped, if it has.
    pub fn get_failure(&self) -> Option<LedgerFailure> {
        self.shared.lock_content().failure.get().cloned()
    }
}

impl Shared {
    /// Fails the ledger if `error` interrupted a change, or reports damage that a replacement of the
    /// ledger can repair.
    pub fn handle_read_error(&self, content: &Content, error: &LedgerError) {
        let is_replaceable = || self.replacement_probe.read().as_ref().is_none_or(|probe| probe());
        if error.is_interruption() || (error.is_corruption() && is_replaceable()) {
            self.report_failure(content, error);
        } else if error.is_corruption() {
            tracing::error!(%error, "a read found damage, and no other node can replace the ledger");
        }
    }

    /// Stops further writes and calls the failure handler, the first time only.
    pub fn report_failure(&self, content: &Content, error: &LedgerError) {
        if content.failure.set(error.into()).is_ok() {
            tracing::error!(kind = ?self.kind, reason = %error, "the ledger has failed");
        }
        self.call_failure_handler(content);
    }

    fn call_failure_handler(&self, content: &Content) {
        if let (Some(failure), Some(handler)) =
            (content.failure.get(), &*self.failure_handler.read())
            && !content.is_failure_reported.swap(true, Ordering::Relaxed)
        {
            handler(failure);
        }
    }
}

impl Content {
    pub fn check_not_failed(&self) -> Result<(), StoreError> {
        match self.failure.get().cloned() {
            Some(LedgerFailure { reason, is_corruption }) => {
                Err(StoreError::Interrupted { reason, is_corruption })
            }
            None => Ok(()),
        }
    }
}

/// Turns the `error` of a step that cannot be undone into one that fails the ledger.
pub(crate) fn build_interruption_error(step: &str, error: impl Into<LedgerError>) -> StoreError {
    let error = error.into();
    StoreError::Interrupted {
        reason: format!("{step}: {error}"),
        is_corruption: error.is_corruption(),
    }
}
