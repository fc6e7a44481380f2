//! Keeps the tokens of a lost history from naming other events. `docs/reads.md` states the rule.
//!
//! 1. `head_log` and `loss_proofs` let a station that has lost its data prove that a realm has lost no commit.
//! 2. `resumption` starts a generation in every other realm, and has the member organizations store
//!    it before the realm takes a commit.
//! 3. `confirmation` has an organization that joins later ask for it before it serves the realm.
//!
//! Both use the call in `exchange`. Every organization keeps generations in its replicated state.

mod confirmation;
mod exchange;
mod head_log;
mod loss_proofs;
mod offsets;
mod resumption;

use std::sync::Arc;

use realmlog_ledger::RealmHead;
use realmlog_protocol::{Generation, RealmId};
use tokio::task::JoinSet;

pub(crate) use self::exchange::GenerationEntry;
pub(crate) use self::head_log::HeadLog;
use crate::Station;
use crate::machine::read_generation;
use crate::node::Node;

pub(crate) struct Generations {
    pub head_log: Arc<HeadLog>,
    confirmations: confirmation::Confirmations,
    callers: exchange::CallCounts,
}

impl Generations {
    pub fn new(head_log: Arc<HeadLog>) -> Self {
        Self { head_log, confirmations: Default::default(), callers: Default::default() }
    }
}

pub(crate) fn start_generations(node: &Arc<Node>, tasks: &mut JoinSet<()>) {
    exchange::register_exchange_handler(node);
    loss_proofs::register_head_log_handlers(node);
    confirmation::register_mirror_listener(node);
    tasks.spawn(loss_proofs::complete_head_log(node.clone()));
    tasks.spawn(confirmation::run_confirmations(node.clone()));
}

impl Node {
    pub fn get_generation(&self, realm: &RealmId) -> Generation {
        read_generation(&self.ledgers.governed, realm)
    }
}

impl Station {
    /// Returns how clients' tokens derive from the commit numbers of `realm`.
    pub fn get_generation(&self, realm: &RealmId) -> Generation {
        self.node.get_generation(realm)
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
