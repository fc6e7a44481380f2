//! Linearizable reads of the control realm, for admissions and for readers.

use std::sync::Arc;

use realmlog_consensus::{ConsensusError, ReadBarrier};
use realmlog_core::VerifiedBundle;
use realmlog_ledger::Ledger;
use realmlog_protocol::{ErrorCode, Rejection, Timestamp, reject, require};

use crate::errors::convert_ledger_error;
use crate::leader_requests::LEADER_TIMEOUT;
use crate::machine::{Proposal, SharedState, is_person_revoked};
use crate::node::Node;

impl Node {
    /// Waits until this node has applied every commit that was answered before the call, and
    /// returns a time that a majority of the replicas' clocks have reached.
    pub async fn wait_for_authority(&self) -> Result<Timestamp, Rejection> {
        Ok(self.read_authority().await?.get_time())
    }

    /// Like [`Self::wait_for_authority`], and returns the control realm as of then.
    pub async fn read_authority(&self) -> Result<AuthorityView, Rejection> {
        let barrier = self.wait_until_operational(self.consensus.wait_for_read_barrier()).await?;
        let (shared_state, governed) = (self.shared_state.clone(), self.ledgers.governed.clone());
        Ok(AuthorityView { shared_state, governed, barrier })
    }

    /// Like [`Self::wait_for_authority`], but only the control realm is certain to be current.
    pub async fn wait_for_control_realm(&self) -> Result<Timestamp, Rejection> {
        let barrier = self.consensus.wait_for_filtered_barrier(Proposal::has_only_entries);
        Ok(self.wait_until_operational(barrier).await?.time_ms)
    }

    /// Returns what [`Self::wait_for_control_realm`] would, for a caller that has made a proposal and
    /// has seen it applied at `station_time`. Returns `None` if the caller needs that barrier.
    pub fn compute_admission_time(&self, station_time: Timestamp) -> Option<Timestamp> {
        self.replacement_check.is_current().then_some(())?;
        self.read_state().check_operational().ok()?;
        Some(self.consensus.compute_agreed_time()?.max(station_time))
    }

    async fn wait_until_operational(
        &self,
        barrier: impl Future<Output = Result<ReadBarrier, ConsensusError>>,
    ) -> Result<ReadBarrier, Rejection> {
        if self.shared_state.mode.borrow().key_epoch.is_none() {
            // The first leader of a new station is about to commit its key.
            let mut mode = self.shared_state.mode.subscribe();
            let _ = tokio::time::timeout(
                LEADER_TIMEOUT,
                mode.wait_for(|mode| mode.key_epoch.is_some()),
            )
            .await;
        }
        self.replacement_check.wait_until_current().await;
        let barrier = barrier.await.map_err(convert_barrier_error)?;
        let state = self.read_state();
        state.check_operational()?;
        self.check_key_not_replaced(&state)?;
        Ok(barrier)
    }

    /// Like [`Self::wait_for_authority`], also in a station that is halted or recovering.
    pub async fn wait_for_barrier(&self) -> Result<Timestamp, Rejection> {
        Ok(self.consensus.wait_for_read_barrier().await.map_err(convert_barrier_error)?.time_ms)
    }
}

fn convert_barrier_error(error: ConsensusError) -> Rejection {
    reject!(AuthorityUnavailable, "{error}")
}

/// The control realm as of a read barrier or later.
#[derive(Clone)]
pub struct AuthorityView {
    shared_state: Arc<SharedState>,
    governed: Arc<Ledger>,
    barrier: ReadBarrier,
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
        let result = control.check_bundle(bundle, self.get_time());
        // Clients renew an expired grant, unless it is also revoked.
        if result.as_ref().is_err_and(|rejection| rejection.code == ErrorCode::GrantExpired) {
            control.check_person_not_revoked(&bundle.grant, self.get_time())?;
            require!(
                !is_person_revoked(&self.governed, bundle).map_err(convert_ledger_error)?,
                GrantRevoked,
                "person {} has been revoked since grant {} was issued",
                bundle.grant.person,
                bundle.grant_id
            );
        }
        result
    }

    /// Returns the time of the barrier, on which a majority of the replicas agreed.
    pub fn get_time(&self) -> Timestamp {
        self.barrier.time_ms
    }

    /// Returns what a majority's clocks show, which is below [`Self::get_time`] after they were
    /// set back.
    pub fn get_clock_time(&self) -> Timestamp {
        self.barrier.clock_ms
    }

    /// Returns the current length of the revocation log.
    pub fn get_revocation_count(&self) -> u64 {
        self.shared_state.state.read().control.get_checkpoint().revocation_count
    }
}
