//! The parts of one station node that all its tasks share.

use std::sync::{Arc, OnceLock};

use foldhash::HashSet;
use parking_lot::RwLockReadGuard;
use realmlog_consensus::{Clock, Consensus, Proposer};
use realmlog_core::EvidenceCache;
use realmlog_engine::sequencer::Sender;
use realmlog_ledger::Ledgers;
use realmlog_protocol::{EvidenceId, OrganizationId, Rejection, reject, require};
use realmlog_store::disk::{Disk, DiskShares};
use realmlog_transport::{NodeId, Transport};

use crate::budget::Budget;
use crate::control::{ControlLimits, Notices};
use crate::counters::Counters;
use crate::generations::Generations;
use crate::keys::KeyRing;
use crate::machine::{Machine, SharedState, StationState};
use crate::maintenance::Maintenance;
use crate::pipeline::{Inbox, RemovalPacer, RevokedSigners};
use crate::read_gate::ReadGate;
use crate::workers::Workers;
use crate::{PeerServices, StationConfig};

pub(crate) struct Node {
    pub config: StationConfig,
    pub organization: OrganizationId,
    pub shared_state: Arc<SharedState>,
    pub clock: Clock,
    pub disk: Disk,
    pub consensus: Consensus,
    pub proposer: Proposer<Machine>,
    pub transport: Transport,
    pub ledgers: Ledgers,
    pub evidence: Arc<EvidenceCache>,
    pub keys: KeyRing,
    pub peers: OnceLock<Arc<dyn PeerServices>>,
    pub inbox: Inbox,
    pub workers: Workers,
    /// Replace `workers` while the leader is saturated. At their low priority, the backlog forms
    /// before the Raft log, and the event loop and the apply thread stay free for revocations.
    pub backlog_workers: Workers,
    /// Runs what must neither wait for `workers` nor occupy them: control events and suspects.
    pub auxiliary_workers: Workers,
    pub removal_pacer: RemovalPacer,
    pub revoked_signers: RevokedSigners,
    pub sibling_states: crate::pipeline::SiblingStates,
    /// What the events of each other organization have added to a nearly full disk.
    pub disk_shares: DiskShares<OrganizationId>,
    /// Bounds the requests that this follower has handed to its leader.
    pub follower_budget: Arc<Budget<Sender>>,
    pub control_limits: ControlLimits,
    pub notices: Notices,
    pub maintenance: Maintenance,
    pub read_gate: Arc<ReadGate>,
    pub replacement_check: crate::replacement::ReplacementCheck,
    pub generations: Generations,
    pub counters: Arc<Counters>,
}

impl Node {
    /// Locks the applied state. Never hold the guard across an `await` or a second call.
    pub fn read_state(&self) -> RwLockReadGuard<'_, StationState> {
        self.shared_state.state.read()
    }

    pub fn is_leader(&self) -> bool {
        self.consensus.get_health().is_leader()
    }

    pub fn require_leadership(&self) -> Result<(), Rejection> {
        require!(self.is_leader(), StationUnavailable, "this node is no longer the leader");
        Ok(())
    }

    /// Returns whether the cache has a verdict on `id`, after loading it from disk if needed.
    pub fn load_evidence(&self, id: &EvidenceId) -> Result<bool, Rejection> {
        if self.evidence.contains(id)
            || self
                .ledgers
                .load_evidence(id)
                .map_err(|error| reject!(StorageUnavailable, "{error}"))?
        {
            return Ok(true);
        }
        self.require_intact_ledger().map(|()| false)
    }

    /// Call it after finding something absent: a replica that recovers has emptied its ledger.
    pub fn require_intact_ledger(&self) -> Result<(), Rejection> {
        require!(
            self.consensus.get_health().may_sign(),
            StorageUnavailable,
            "this replica is recovering its data"
        );
        Ok(())
    }

    /// Like [`Self::load_evidence`], but a valid object must also be on disk, for a proposal.
    pub fn is_evidence_available(&self, id: &EvidenceId) -> bool {
        self.load_evidence(id) == Ok(true)
            && (self.ledgers.has_evidence(id).unwrap_or(false) || !self.evidence.contains_valid(id))
    }

    /// Like [`Self::is_evidence_available`], but `false` if that would read a long revocation log.
    /// [`Self::fetch_evidence`] reads such a log on a thread that no other event waits for.
    pub fn is_evidence_ready(&self, id: &EvidenceId) -> bool {
        (self.evidence.contains(id) || self.ledgers.load_small_evidence(id).unwrap_or(false))
            && self.is_evidence_available(id)
    }

    /// Returns those of `ids` for which [`Self::is_evidence_ready`] is false.
    pub fn list_unavailable_evidence(&self, ids: &[EvidenceId]) -> HashSet<EvidenceId> {
        let unreplicated_ids = self.ledgers.governed.list_missing_evidence(ids);
        let mut candidates = HashSet::from_iter(unreplicated_ids.unwrap_or_else(|_| ids.to_vec()));
        candidates.extend(self.evidence.list_missing(ids));
        candidates.retain(|id| !self.is_evidence_ready(id));
        candidates
    }

    /// Lists the nodes of `organization`, in an order that spreads this station's calls over them.
    pub fn list_nodes_to_call(&self, organization: &OrganizationId) -> Vec<NodeId> {
        let mut nodes = self.transport.directory().list_nodes(organization);
        let first_index = usize::from(self.transport.local_node().index) % nodes.len().max(1);
        nodes.rotate_left(first_index);
        nodes
    }

    /// Returns whether `ids` could be obtained from `peer`.
    pub async fn fetch_evidence(&self, peer: OrganizationId, ids: Vec<EvidenceId>) -> bool {
        match self.peers.get() {
            Some(peers) => peers.fetch_evidence(peer, ids).await,
            None => false,
        }
    }
}
