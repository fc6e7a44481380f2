//! The call with which a node asks another station for its current heads.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use realmlog_protocol::{OrganizationId, RealmId, decode, encode};
use realmlog_transport::{Channel, Link, NodeId, Priority, create_call_handler};

use crate::node::Node;

/// An empty request to any node of a station. The response is an `Option<StationHeads>`.
pub(super) const HEADS_CHANNEL: Channel = Channel::new(26, Priority::Normal);
/// Like [`HEADS_CHANNEL`], but each redaction of a closed realm counts as a commit.
const FLOORS_CHANNEL: Channel = Channel::new(47, Priority::Normal);
/// Like [`HEADS_CHANNEL`], but only with the realms in which the caller has no member any more.
pub(super) const LEFT_REALMS_CHANNEL: Channel = Channel::new(48, Priority::Normal);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// Covers the handshake of a new bulk connection on a slow link.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(8);
/// The most realms of one station that a node keeps heads for.
pub(super) const MAX_HEAD_COUNT: usize = 1 << 17;
/// How long one node of a station may be silent before the next one is also asked.
const HEDGE_DELAY: Duration = Duration::from_millis(250);

/// What a station holds for the caller after a read barrier that began after the call.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct StationHeads {
    /// Each realm, and the number of its commits that the caller may receive.
    pub commit_counts: Vec<(RealmId, u64)>,
    /// Whether the station governs no other realm for the caller.
    pub is_complete: bool,
}

pub(super) fn register_heads_handler(node: &Arc<Node>) {
    for channel in [HEADS_CHANNEL, FLOORS_CHANNEL, LEFT_REALMS_CHANNEL] {
        register_channel(node, channel);
    }
}

fn register_channel(node: &Arc<Node>, channel: Channel) {
    let handler = create_call_handler(node, move |node, session, (), responder| {
        let (node, caller) = (node.clone(), session.peer().organization);
        // One call per organization at a time bounds the work that a peer can cause.
        if !node.read_gate.callers.lock().insert(caller) {
            return responder.respond(&encode(&None::<StationHeads>));
        }
        tokio::spawn(async move {
            responder.respond(&encode(&read_own_heads(node.clone(), caller, channel).await));
            node.read_gate.callers.lock().remove(&caller);
        });
    });
    node.transport.register(channel, handler);
}

async fn read_own_heads(
    node: Arc<Node>,
    caller: OrganizationId,
    channel: Channel,
) -> Option<StationHeads> {
    node.wait_for_authority().await.ok()?;
    tokio::task::spawn_blocking(move || node.list_own_heads(&caller, channel)).await.ok()?
}

impl Node {
    fn list_own_heads(&self, caller: &OrganizationId, channel: Channel) -> Option<StationHeads> {
        let governed = &self.ledgers.governed;
        let is_complete = self.read_state().recovery.is_none();
        let count_commits = |realm: RealmId| {
            self.read_state().check_realm_complete(governed, &realm).ok()?;
            let head = governed.get_head(&realm)?;
            let last_number = governed.get_last_visible_commit(&realm, caller)?;
            // A former member receives none of them.
            let redaction_count = Some(governed.get_closed_redactions(&realm).count)
                .filter(|count| channel == FLOORS_CHANNEL && *count > 0)
                .filter(|_| governed.list_current_organizations(&realm).contains(caller));
            // After a transfer, only the next station knows whether a former member has rejoined.
            (head.station == self.organization || last_number >= head.number)
                .then_some((realm, last_number + 1 + redaction_count.unwrap_or(0)))
        };
        let mut realms = governed.list_realms_of_organization(caller);
        if channel == LEFT_REALMS_CHANNEL {
            realms.retain(|realm| !governed.has_current_organization(realm, caller));
        }
        let commit_counts = realms.into_iter().filter_map(count_commits).collect();
        self.require_intact_ledger().ok()?;
        Some(StationHeads { commit_counts, is_complete })
    }

    /// Returns the first answer of any node of `station`, so that a hung node costs no timeout.
    pub(super) async fn race_station_heads(
        &self,
        station: OrganizationId,
        channel: Channel,
    ) -> Option<StationHeads> {
        let call_node = async |(node, index)| {
            tokio::time::sleep(HEDGE_DELAY * index).await;
            self.request_heads(node, channel, CONNECT_TIMEOUT).await
        };
        let nodes = self.list_nodes_to_call(&station).into_iter().zip(0u32..);
        let mut calls = FuturesUnordered::from_iter(nodes.map(call_node));
        while let Some(heads) = calls.next().await {
            if heads.is_some() {
                return heads;
            }
        }
        None
    }

    /// Asks the nodes of `station` in turn for the floors of its realms.
    pub(super) async fn request_station_heads(
        &self,
        station: OrganizationId,
    ) -> Option<StationHeads> {
        for node in self.list_nodes_to_call(&station) {
            if let Some(heads) = self.request_heads(node, FLOORS_CHANNEL, CALL_TIMEOUT).await {
                return Some(heads);
            }
        }
        None
    }

    async fn request_heads(
        &self,
        node: NodeId,
        channel: Channel,
        connect_timeout: Duration,
    ) -> Option<StationHeads> {
        let session = self.transport.connect(Link::Bulk(node), connect_timeout).await.ok()?;
        decode(&session.call_with_idle_timeout(channel, &[], CALL_TIMEOUT).await.ok()?).ok()?
    }
}
