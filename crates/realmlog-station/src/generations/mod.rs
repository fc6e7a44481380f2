//! Keeps the tokens of a lost history from naming other events. `docs/reads.md` states the rule.
//!
//! 1. `head_log` and `loss_proofs` let a station that has lost its data prove that a realm has lost no commit.
//! 2. `successions` makes the next commit of every other realm start a generation.
//! 3. `hints` gives a node the generation of a commit that its mirror has yet to reach.
//!
//! Version 0.3.0 stores a generation beside the log. `confirmation` and `exchange` spread those.

mod confirmation;
mod exchange;
mod head_log;
mod hints;
mod loss_proofs;
mod offsets;
mod peer_support;
mod successions;

use std::sync::Arc;

use realmlog_ledger::RealmHead;
use realmlog_protocol::{EvidenceId, Generation, RealmId, Rejection};
use tokio::task::JoinSet;

pub(crate) use self::exchange::GenerationEntry;
pub(crate) use self::head_log::HeadLog;
use crate::Station;
use crate::machine::{read_generation, read_scheduled_generation};
use crate::node::Node;

pub(crate) struct Generations {
    pub head_log: Arc<HeadLog>,
    confirmations: confirmation::Confirmations,
    callers: exchange::CallCounts,
    hints: hints::Hints,
}

impl Generations {
    pub fn new(head_log: Arc<HeadLog>) -> Self {
        Self {
            head_log,
            confirmations: Default::default(),
            callers: Default::default(),
            hints: Default::default(),
        }
    }
}

pub(crate) fn start_generations(node: &Arc<Node>, tasks: &mut JoinSet<()>) {
    exchange::register_exchange_handler(node);
    hints::register_hint_handler(node);
    loss_proofs::register_head_log_handlers(node);
    confirmation::register_mirror_listener(node);
    tasks.spawn(loss_proofs::complete_head_log(node.clone()));
    tasks.spawn(successions::convert_stored_generations(node.clone()));
    tasks.spawn(confirmation::run_confirmations(node.clone()));
    tasks.spawn(peer_support::record_peer_support(node.clone()));
}

impl Node {
    /// Returns the generation of the next commit of `realm`.
    pub fn get_generation(&self, realm: &RealmId) -> Generation {
        read_scheduled_generation(&self.ledgers.governed, realm)
            .or_else(|| self.get_hinted_generation(realm))
            .unwrap_or_else(|| self.get_committed_generation(realm))
    }

    /// Returns the generation of the last succession in the log of `realm`, or else the stored one.
    fn get_committed_generation(&self, realm: &RealmId) -> Generation {
        let logged = self.ledgers.get_generation(realm);
        logged.unwrap_or_else(|| read_generation(&self.ledgers.governed, realm))
    }
}

impl Station {
    /// Returns how clients' tokens derive from the commit numbers of `realm`.
    pub fn get_generation(&self, realm: &RealmId) -> Generation {
        self.node.get_generation(realm)
    }

    /// Makes [`Self::get_generation`] as new as the station of the mirrored `realm` has it. Returns
    /// `false` if that station does not answer.
    pub async fn refresh_generation(&self, realm: RealmId) -> bool {
        self.node.refresh_generation(realm).await
    }

    /// Waits until [`Self::get_generation`] covers the receipts of `realm` under certificate `id`.
    pub async fn confirm_generation(
        &self,
        realm: RealmId,
        id: EvidenceId,
    ) -> Result<(), Rejection> {
        self.node.confirm_certificate(realm, id).await
    }

    /// Returns whether every replica decodes a commit with a succession.
    pub fn has_succession_support(&self) -> bool {
        self.node.has_succession_support()
    }

    /// Asks the station of `head` how many commits of that realm it has. Returns `None` unless a
    /// majority of its nodes answers.
    pub async fn probe_commit_count(&self, head: RealmHead) -> Option<u64> {
        self.node.peers.get()?.probe_commit_count(&self.node.transport, head).await
    }

    /// Call it before a node is removed. Unless the station has applied all that the node can have
    /// confirmed, the remaining nodes can no longer prove that no commit was lost.
    pub fn prepare_node_removal(&self) {
        let mode = *self.node.shared_state.mode.borrow();
        if mode.is_halted || mode.is_recovering || !self.node.consensus.get_health().may_sign() {
            self.node.generations.head_log.set_complete(false);
        }
    }
}
