//! What happens when a ledger cannot continue, and which errors have that effect.
//!
//! Only a failed check of stored bytes is corruption. After any other failure the files are intact,
//! and reopening the ledger is the repair.

use std::sync::atomic::Ordering;

use realmlog_store::StoreError;

use crate::content::Content;
use crate::error::LedgerError;
use crate::ledger::{Ledger, LedgerKind, Shared};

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

/// Runs on the thread of a read that found damage. It must not block.
pub type DamageHandler = Box<dyn Fn() + Send + Sync>;

impl Ledger {
    /// Sets the handler of failures. It is called at once if the ledger has already failed, and
    /// otherwise once until the ledger is reset or replaced.
    pub fn set_failure_handler(&self, handler: FailureHandler) {
        let content = self.shared.lock_content();
        *self.shared.failure_handler.write() = Some(handler);
        self.shared.call_failure_handler(&content);
    }

    /// With a `handler`, damage that a read finds in a governed ledger fails only that read.
    pub fn set_damage_handler(&self, handler: DamageHandler) {
        *self.shared.damage_handler.write() = Some(handler);
    }

    /// Returns whether stored bytes have failed a check since the ledger was opened or replaced.
    pub fn has_found_damage(&self) -> bool {
        self.shared.lock_content().has_read_damage.load(Ordering::Relaxed)
            || self.get_failure().is_some_and(|failure| failure.is_corruption)
    }

    /// Returns why the ledger has stopped, if it has.
    pub fn get_failure(&self) -> Option<LedgerFailure> {
        self.shared.lock_content().failure.get().cloned()
    }
}

impl Shared {
    /// Fails the ledger if `error` interrupted a change, or is damage in a governed ledger without a
    /// handler.
    pub fn handle_read_error(&self, content: &Content, error: &LedgerError) {
        let is_read_damage = error.is_corruption() && !error.is_interruption();
        if is_read_damage && self.kind == LedgerKind::Mirror {
            content.record_damage(error);
        } else if is_read_damage && let Some(handler) = &*self.damage_handler.read() {
            tracing::error!(kind = ?self.kind, %error, "a read found damage");
            content.has_read_damage.store(true, Ordering::Relaxed);
            handler();
        } else if error.is_corruption() || error.is_interruption() {
            self.report_failure(content, error);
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
