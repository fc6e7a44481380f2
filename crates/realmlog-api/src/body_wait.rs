//! Waiting for a body that is in transit. The ledger does not report its arrival, so readers poll.

use std::time::{Duration, Instant};

use realmlog_protocol::{RealmId, require};

use crate::error::Result;

/// How long one request waits.
const BODY_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub(crate) struct BodyWait {
    started_at: Instant,
}

impl BodyWait {
    pub fn start() -> Self {
        Self { started_at: Instant::now() }
    }

    pub fn has_timed_out(self) -> bool {
        self.started_at.elapsed() >= BODY_TIMEOUT
    }

    /// Grows with the time waited, so it adds at most a quarter to it.
    pub fn get_poll_interval(self) -> Duration {
        MAX_POLL_INTERVAL.min(MIN_POLL_INTERVAL + self.started_at.elapsed() / 4)
    }

    /// Sleeps until the next attempt. Returns `false` at once if the timeout has passed.
    pub async fn wait(self) -> bool {
        let may_retry = !self.has_timed_out();
        if may_retry {
            tokio::time::sleep(self.get_poll_interval()).await;
        }
        may_retry
    }

    /// Like [`Self::wait`], but the timeout is a retryable error.
    pub async fn wait_or_fail(self, realm: &RealmId) -> Result<()> {
        require!(
            self.wait().await,
            ReplicaBehind,
            "this node is still fetching a body of realm {realm} that the response needs"
        );
        Ok(())
    }
}
