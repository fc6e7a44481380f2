//! Paces imports by the replicas' disk budgets, so that the station's own realms keep committing.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use realmlog_consensus::{ConsensusError, NodeIndex};
use realmlog_protocol::{Rejection, decode, encode, require};
use realmlog_store::disk::WriteClass;
use realmlog_transport::{Channel, Frame, Link, Priority, Session};

use crate::node::Node;

/// An empty request to a sibling, which answers whether it has space for one proposal of an import.
const SPACE_CHANNEL: Channel = Channel::new(30, Priority::High);
/// The size of one imported run. Live proposals pass between two runs.
const MAX_PAGE_BYTES: u64 = 1 << 20;
/// A replica can store two runs, each in its log and in its ledger, after it has reported space. They
/// must fit between the limits of history and of content, which are a twentieth of the budget apart.
const PAGE_BUDGET_DIVISOR: u64 = 128;
/// A proposal in the log and in the ledger.
const PROPOSAL_SPACE_BYTES: u64 = 2 * MAX_PAGE_BYTES;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// After this long, an import does not wait for a minority, and a recovery for nobody.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) fn register_space_handler(node: &Arc<Node>) {
    let budget = node.ledgers.governed.get_disk_budget().clone();
    let handle_frames = move |_: &Session, frames: Vec<Frame>| {
        for responder in frames.into_iter().filter_map(|frame| frame.responder) {
            responder.respond(&encode(&budget.has_room(WriteClass::Bulk, PROPOSAL_SPACE_BYTES)));
        }
    };
    node.transport.register_internal(SPACE_CHANNEL, Arc::new(handle_frames));
}

/// The state of one import's waits.
#[derive(Default)]
pub(super) struct ImportPacer {
    /// The replicas that have not answered, or have not freed space in time.
    ignored_nodes: Vec<NodeIndex>,
    /// The log index at the previous wait. A replica that lacks it does not know what it must store.
    previous_index: u64,
}

impl ImportPacer {
    /// Waits until the replicas have space for the next proposal. Fails if this node or a majority
    /// has not freed space in time, except in a recovery, which then has the limit of content.
    pub async fn wait_for_space(&mut self, node: &Node) -> Result<(), Rejection> {
        let applied_index = node.consensus.get_status().applied_index;
        let min_index = std::mem::replace(&mut self.previous_index, applied_index);
        node.consensus.expedite_replication();
        let start_time = Instant::now();
        loop {
            let status = node.consensus.get_status();
            let mut members = Vec::from_iter(&status.members);
            members.retain(|member| !self.ignored_nodes.contains(&member.node_index));
            let queries = members.iter().map(|member| node.query_space(member.node_index));
            let answers = join_all(queries).await;
            let mut full_nodes = Vec::new();
            for (member, has_space) in members.into_iter().zip(answers) {
                match has_space {
                    Some(true) if member.matched_index.is_none_or(|index| index >= min_index) => {}
                    Some(_) => full_nodes.push(member.node_index),
                    None => self.ignored_nodes.push(member.node_index),
                }
            }
            if full_nodes.is_empty() {
                return Ok(());
            }
            if start_time.elapsed() >= RELEASE_TIMEOUT {
                let is_minority = !full_nodes.contains(&status.node_index)
                    && 2 * (full_nodes.len() + self.ignored_nodes.len()) < status.members.len();
                require!(
                    is_minority || node.read_state().recovery.is_some(),
                    StorageUnavailable,
                    "the import waits for room in storage.disk_budget of the nodes {full_nodes:?}"
                );
                self.ignored_nodes.extend(full_nodes);
                return Ok(());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

impl Node {
    /// Waits for a limited time while the station releases the room for `byte_count` bytes of content.
    /// A refusal would restart an import, which then waits for the limit of history again.
    pub(super) async fn wait_for_content_room(&self, byte_count: usize) {
        let (priority, start_time) = (realmlog_consensus::Priority::Normal, Instant::now());
        while self.consensus.check_disk_space(priority, byte_count) == Err(ConsensusError::DiskFull)
            && start_time.elapsed() < RELEASE_TIMEOUT
        {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    pub(super) fn compute_import_page_bytes(&self) -> usize {
        let limit_bytes = self.ledgers.governed.get_disk_budget().get_limit_bytes();
        (limit_bytes / PAGE_BUDGET_DIVISOR).min(MAX_PAGE_BYTES) as usize
    }

    /// Returns `None` for a sibling that is unreachable.
    async fn query_space(&self, index: NodeIndex) -> Option<bool> {
        if index == self.transport.local_node().index {
            let budget = self.ledgers.governed.get_disk_budget();
            return Some(budget.has_room(WriteClass::Bulk, PROPOSAL_SPACE_BYTES));
        }
        let response = self.transport.call(Link::Sibling(index), SPACE_CHANNEL, &[], CALL_TIMEOUT);
        decode(&response.await.ok()?).ok()
    }
}
