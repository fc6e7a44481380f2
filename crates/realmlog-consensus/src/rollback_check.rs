//! Asks the application for proof of a rollback, before a new leader acts without a voter that may be the
//! only one to know of it. `journal/rollback-check.md` explains when that is.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::proposals::enqueue_leader_payload;
use crate::records::Ballot;
use crate::replica::Replica;

/// A payload that is not applied by then is proposed again after a new check.
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs on an elected node that has applied every committed entry, and must end within seconds. It returns
/// the payload that must be the first proposal, if the applied state lacks a commit.
pub type RollbackCheck = Box<dyn Fn() -> BoxFuture<'static, Option<Bytes>> + Send + Sync>;

#[derive(Default)]
pub(crate) struct CheckProgress {
    ballots: Mutex<CheckedBallots>,
    check_requested: Notify,
}

#[derive(Default)]
struct CheckedBallots {
    passed: Option<Ballot>,
    /// A voter that appears later does not cancel the payload of this ballot.
    failed: Option<Ballot>,
}

impl Replica {
    /// Returns whether the leader of `ballot` may take proposals and answer barriers. If not, it starts the check.
    pub fn has_passed_rollback_check(&self, ballot: Ballot) -> bool {
        let mut ballots = self.rollback_check.ballots.lock();
        if ballots.passed == Some(ballot) {
            return true;
        }
        let is_needed = ballots.failed == Some(ballot)
            || (self.node.rollback_check.get().is_some()
                && self.peers.has_unheard_voter(&self.get_membership(), self.raft_id));
        match is_needed {
            true => self.rollback_check.check_requested.notify_one(),
            false => ballots.passed = Some(ballot),
        }
        !is_needed
    }
}

pub(crate) async fn run_rollback_checks(replica: Arc<Replica>) {
    let CheckProgress { ballots, check_requested } = &replica.rollback_check;
    loop {
        check_requested.notified().await;
        let ballot = replica.get_leading_ballot().filter(|it| ballots.lock().passed != Some(*it));
        let (Some(ballot), Some(check)) = (ballot, replica.node.rollback_check.get()) else {
            continue;
        };
        tracing::info!("a voter has been silent since a restart; checking for a rollback");
        if let Some(payload) = check().await {
            ballots.lock().failed = Some(ballot);
            let result = enqueue_leader_payload(&replica, ballot, payload);
            if !matches!(tokio::time::timeout(PROPOSAL_TIMEOUT, result).await, Ok(Ok(Ok(_)))) {
                replica.proposals.abandon_all();
                continue;
            }
        }
        ballots.lock().passed = Some(ballot);
        replica.node.supervisor_wakeup.notify_one();
    }
}
