//! What the head logs of all nodes prove about the data that the station has lost.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use foldhash::HashMap;
use realmlog_consensus::NodeIndex;
use realmlog_protocol::{RealmId, decode, encode};
use realmlog_transport::{Channel, Link, Priority, create_call_handler};
use tokio::time::{Instant, sleep};

use super::HeadLog;
use crate::node::Node;

/// A list of realms to a sibling, which answers with their counts in its head log, if that is complete.
const HEAD_LOG_CHANNEL: Channel = Channel::new(28, Priority::Normal);
/// An empty request to a sibling, which answers with [`HeadLog::list_keys`].
const LOGGED_REALMS_CHANNEL: Channel = Channel::new(29, Priority::Normal);
const MAX_REALMS_PER_CALL: usize = 1 << 16;
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) fn register_head_log_handlers(node: &Arc<Node>) {
    let handler = create_call_handler(node, |node, _, realms: Vec<RealmId>, responder| {
        responder.respond(&encode(&node.generations.head_log.list_counts(&realms)));
    });
    node.transport.register_internal(HEAD_LOG_CHANNEL, handler);
    let handler = create_call_handler(node, |node, _, (), responder| {
        responder.respond(&encode(&node.generations.head_log.list_keys()));
    });
    node.transport.register_internal(LOGGED_REALMS_CHANNEL, handler);
}

/// Marks the head log as complete whenever this node has applied all commits of a whole station.
/// A realm can stay closed after the recovery has ended, and the log must not prove it intact then.
pub(super) async fn complete_head_log(node: Arc<Node>) {
    let (mut health, mut mode) =
        (node.consensus.watch_health(), node.shared_state.mode.subscribe());
    loop {
        let _ = mode.wait_for(|mode| mode.is_whole()).await;
        let _ = health.wait_for(|health| health.leader.is_some()).await;
        let has_closed_realms = || !node.list_closed_realms().is_empty();
        if !has_closed_realms()
            && node.wait_for_barrier().await.is_ok()
            && mode.borrow().is_whole()
            && !has_closed_realms()
        {
            node.generations.head_log.set_complete(true);
            let _ = mode.wait_for(|mode| !mode.is_whole()).await;
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Each proof takes the complete head log of every node, which has until `deadline` to answer.
impl Node {
    /// Removes the realms of which no node has ever applied more commits than `commit_counts` gives.
    pub async fn remove_intact_realms(
        &self,
        commit_counts: &mut HashMap<RealmId, u64>,
        deadline: Instant,
    ) {
        let realms = Vec::from_iter(commit_counts.keys().copied());
        let Some(logged_counts) = self.find_highest_counts(&realms, deadline).await else { return };
        for (realm, logged_count) in realms.iter().zip(logged_counts) {
            if logged_count <= commit_counts[realm] {
                commit_counts.remove(realm);
            }
        }
    }

    /// Returns how many revocations a node has applied beyond the recovered ones, if that is known.
    pub async fn count_lost_revocations(&self, deadline: Instant) -> Option<u64> {
        let control_realm = self.organization.derive_control_realm();
        let logged_count = *self.find_highest_counts(&[control_realm], deadline).await?.first()?;
        let kept_count = self.read_state().control.get_checkpoint().revocation_count;
        Some(logged_count.saturating_sub(kept_count))
    }

    /// Lists the truncated ids of the realms that a node has had and the station lacks, if known.
    pub async fn list_lost_realms(&self, deadline: Instant) -> Option<Vec<RealmId>> {
        let mut realms = BTreeSet::new();
        for index in self.list_node_indexes() {
            let keys = match index == self.transport.local_node().index {
                true => self.generations.head_log.list_keys(),
                false => self.call_sibling(index, LOGGED_REALMS_CHANNEL, &[], deadline).await,
            };
            realms.extend(keys?.into_iter().map(HeadLog::expand_key));
        }
        let mut kept_realms = Vec::from_iter(self.read_state().incomplete_realms.keys().copied());
        kept_realms.extend(self.ledgers.governed.list_heads().iter().map(|head| head.realm));
        for realm in kept_realms.iter().chain([&self.organization.derive_control_realm()]) {
            realms.remove(&HeadLog::truncate_id(realm));
        }
        Some(Vec::from_iter(realms))
    }

    async fn find_highest_counts(&self, realms: &[RealmId], deadline: Instant) -> Option<Vec<u64>> {
        let mut highest_counts = vec![0; realms.len()];
        let chunks = highest_counts.chunks_mut(MAX_REALMS_PER_CALL);
        for (realms, highest_counts) in realms.chunks(MAX_REALMS_PER_CALL).zip(chunks) {
            for index in self.list_node_indexes() {
                let counts = match index == self.transport.local_node().index {
                    true => self.generations.head_log.list_counts(realms),
                    false => {
                        self.call_sibling(index, HEAD_LOG_CHANNEL, &encode(&realms), deadline).await
                    }
                };
                for (highest_count, count) in highest_counts.iter_mut().zip(counts?) {
                    *highest_count = count.max(*highest_count);
                }
            }
        }
        Some(highest_counts)
    }

    fn list_node_indexes(&self) -> BTreeSet<NodeIndex> {
        let members = self.consensus.get_status().members;
        let published = self.transport.directory().list_nodes(&self.organization);
        let published = published.iter().map(|node| node.index);
        published.chain(members.iter().map(|member| member.node_index)).collect()
    }

    /// Returns `None` if sibling `index` has no complete head log, or does not answer.
    async fn call_sibling<T: BorshDeserialize>(
        &self,
        index: NodeIndex,
        channel: Channel,
        request: &[u8],
        deadline: Instant,
    ) -> Option<T> {
        loop {
            match self.transport.call(Link::Sibling(index), channel, request, CALL_TIMEOUT).await {
                Ok(response) => return decode(&response).ok()?,
                Err(_) if Instant::now() < deadline && self.is_leader() => sleep(RETRY_DELAY).await,
                Err(_) => return None,
            }
        }
    }
}
