//! Linearizable reads of the control realm, for admissions and for readers.

use std::sync::Arc;

use realmlog_consensus::{ConsensusError, ReadBarrier};
use realmlog_core::VerifiedBundle;
use realmlog_protocol::{Rejection, Timestamp, reject, require};

use crate::leader_requests::LEADER_TIMEOUT;
use crate::machine::{Proposal, SharedState};
use crate::node::Node;

impl Node {
    /// Waits until this node has applied every commit that was answered before the call, and
    /// returns a time that a majority of the replicas' clocks have reached.
    pub async fn wait_for_authority(&self) -> Result<Timestamp, Rejection> {
        self.wait_until_operational(self.consensus.wait_for_read_barrier()).await
    }

    /// Like [`Self::wait_for_authority`], but only the control realm is certain to be current.
    pub async fn wait_for_control_realm(&self) -> Result<Timestamp, Rejection> {
        let barrier = self.consensus.wait_for_filtered_barrier(Proposal::has_only_entries);
        self.wait_until_operational(barrier).await
    }

    async fn wait_until_operational(
        &self,
        barrier: impl Future<Output = Result<ReadBarrier, ConsensusError>>,
    ) -> Result<Timestamp, Rejection> {
        if self.shared_state.mode.borrow().key_epoch.is_none() {
            // The first leader of a new station is about to commit its key.
            let mut mode = self.shared_state.mode.subscribe();
            let _ = tokio::time::timeout(
                LEADER_TIMEOUT,
                mode.wait_for(|mode| mode.key_epoch.is_some()),
            )
            .await;
        }
        let time = get_barrier_time(barrier.await)?;
        self.read_state().check_operational()?;
        Ok(time)
    }

    /// Like [`Self::wait_for_authority`], also in a station that is halted or recovering.
    pub async fn wait_for_barrier(&self) -> Result<Timestamp, Rejection> {
        get_barrier_time(self.consensus.wait_for_read_barrier().await)
    }
}

fn get_barrier_time(barrier: Result<ReadBarrier, ConsensusError>) -> Result<Timestamp, Rejection> {
    Ok(barrier.map_err(|error| reject!(AuthorityUnavailable, "{error}"))?.time_ms)
}

/// The control realm as of a read barrier or later.
#[derive(Clone)]
pub struct AuthorityView {
    pub(crate) shared_state: Arc<SharedState>,
    pub(crate) time: Timestamp,
}

impl AuthorityView {
    /// Checks that `bundle` is of this organization, and neither revoked nor expired.
    pub fn check_reader(&self, bundle: &VerifiedBundle) -> Result<(), Rejection> {
        let control = &self.shared_state.state.read().control;
        let organization = bundle.get_organization();
        require!(
            organization == control.get_organization(),
            Unauthenticated,
            "a member of organization {organization} must read from that organization's servers"
        );
        control.check_bundle(bundle, self.time)
    }

    /// Returns the time of the barrier, on which a majority of the replicas agreed.
    pub fn get_time(&self) -> Timestamp {
        self.time
    }

    /// Returns the current length of the revocation log.
    pub fn get_revocation_count(&self) -> u64 {
        self.shared_state.state.read().control.get_checkpoint().revocation_count
    }
}
