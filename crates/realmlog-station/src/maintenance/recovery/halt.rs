//! Stops all signing when the whole station has lost data.

use std::sync::Arc;
use std::time::Duration;

use realmlog_consensus::{NodeIndex, Priority};
use realmlog_ledger::Ledger;
use realmlog_protocol::{KeyEpoch, RealmId, Rejection, require};
use tokio::time::{Instant, sleep};

use crate::errors::{convert_consensus_error, convert_ledger_error};
use crate::leader_requests::LeaderRequest;
use crate::machine::{Command, Proposal, StationState, read_halt_key_epoch, read_last_recovery};
use crate::node::Node;

/// Reports of a peer being ahead that may wait for a barrier. Peers repeat the dropped ones.
pub(in crate::maintenance) const MAX_HEAD_CHECKS: usize = 64;
const ELECTION_TIMEOUT: Duration = Duration::from_secs(10);
const ELECTION_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl StationState {
    /// Returns whether the commit of `key_epoch` will start, or has started, a recovery.
    fn has_declared_loss(&self, key_epoch: KeyEpoch) -> bool {
        self.is_halted || (self.recovery.is_some() && self.get_key_epoch() >= Some(key_epoch))
    }
}

impl Node {
    pub async fn halt(&self, max_key_epoch: Option<KeyEpoch>) -> Result<(), Rejection> {
        if self.shared_state.mode.borrow().is_whole() {
            // This loss went unnoticed, so the logs of heads may have begun after it.
            self.generations.head_log.set_complete(false);
        }
        self.replicate_command(Command::Halt { max_key_epoch }, Priority::High).await.map(drop)
    }

    /// See [`read_halt_key_epoch`].
    pub fn read_halt_key_epoch(&self) -> Result<KeyEpoch, Rejection> {
        read_halt_key_epoch(&self.ledgers.governed).map_err(convert_ledger_error)
    }

    /// Halts the station if, after a barrier, it lacks a commit that its current key certified.
    pub fn report_peer_ahead(
        self: &Arc<Self>,
        realm: RealmId,
        commit_number: u64,
        key_epoch: KeyEpoch,
    ) {
        let Ok(permit) = self.maintenance.head_checks.clone().try_acquire_owned() else { return };
        let node = self.clone();
        tokio::spawn(async move {
            if node.wait_for_barrier().await.is_ok()
                && node.lacks_commit(&realm, commit_number, key_epoch)
            {
                tracing::error!(%realm, commit_number, %key_epoch, "a peer holds a commit that this station lacks; halting");
                let halt = LeaderRequest::Halt { max_key_epoch: Some(key_epoch) };
                if let Err(rejection) = node.call_leader::<()>(halt).await {
                    tracing::error!(%rejection, "the station could not be halted");
                }
            }
            drop(permit);
        });
    }

    pub fn lacks_commit(&self, realm: &RealmId, commit_number: u64, key_epoch: KeyEpoch) -> bool {
        let state = self.read_state();
        let is_exempt = state.is_halted
            || state.incomplete_realms.contains_key(realm)
            || state.get_key_epoch() > Some(key_epoch);
        let has_commit = |ledger: &Ledger| {
            ledger.get_head(realm).is_some_and(|head| head.number >= commit_number)
        };
        // The station certifies its removals and transfers from the mirror, also before their import.
        let awaits_import = (state.recovery.is_some() || state.openings.realms.contains_key(realm))
            && has_commit(&self.ledgers.mirror);
        !(is_exempt || awaits_import || has_commit(&self.ledgers.governed))
    }

    /// Halts the station, after forming its Raft group again from `voters` if it has none.
    pub async fn declare_data_loss(
        &self,
        voters: &[NodeIndex],
        new_key_epoch: KeyEpoch,
    ) -> Result<(), Rejection> {
        let deadline = Instant::now() + ELECTION_TIMEOUT;
        let mut status = self.consensus.get_status();
        while status.is_election_pending {
            require!(
                Instant::now() < deadline,
                StationUnavailable,
                "the station is still starting or electing a leader"
            );
            sleep(ELECTION_POLL_INTERVAL).await;
            status = self.consensus.get_status();
        }
        if status.health.leader.is_some() {
            self.wait_for_barrier().await?;
            // The leader may already have the new key, and a second halt would void it.
            if self.read_state().has_declared_loss(new_key_epoch)
                || read_last_recovery(&self.ledgers.governed)
                    .map_err(convert_ledger_error)?
                    .is_some_and(|(key_epoch, _)| key_epoch == new_key_epoch)
            {
                return Ok(());
            }
            return self.call_leader(LeaderRequest::Halt { max_key_epoch: None }).await;
        }
        let payload =
            Proposal::from(Command::Halt { max_key_epoch: None }).encode_with_entries(&[]);
        self.consensus.force_recovery(voters, Some(payload)).await.map_err(convert_consensus_error)
    }
}
