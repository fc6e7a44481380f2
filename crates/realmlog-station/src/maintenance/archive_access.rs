//! Compares the leader's access to the archive with its siblings', so that one node's mount, key or
//! `[archive]` table neither stops archiving nor starts an archive that the others cannot read.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use parking_lot::Mutex;
use realmlog_archive::{Catalog, CatalogUpdate};
use realmlog_consensus::NodeIndex;
use realmlog_protocol::{Rejection, decode, encode, require};
use realmlog_transport::{Channel, Link, Priority, create_call_handler};

use crate::node::Node;

/// A sibling answers an [`AccessQuery`] with a `bool`.
const ARCHIVE_ACCESS_CHANNEL: Channel = Channel::new(31, Priority::Normal);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the leader's rounds fail before it hands over, and the time between two attempts.
const HANDOVER_INTERVAL: Duration = Duration::from_secs(5);
/// A node whose own round has failed takes over no earlier, since a full store can accept the probe.
const MIN_FAILURE_AGE: Duration = Duration::from_secs(60);

#[derive(BorshSerialize, BorshDeserialize)]
enum AccessQuery {
    CanArchive,
    HasObject(String),
}

/// When the first and the last of this node's consecutive failed rounds ended.
#[derive(Default)]
pub(crate) struct RoundFailures(Mutex<Option<(Instant, Instant)>>);

impl RoundFailures {
    pub fn record_round(&self, has_failed: bool) {
        let (mut times, now) = (self.0.lock(), Instant::now());
        *times = has_failed.then(|| (times.map_or(now, |(first, _)| first), now));
    }
}

pub(super) fn register_access_handler(node: &Arc<Node>) {
    let handler = create_call_handler(node, |node, _, query, responder| {
        let node = node.clone();
        tokio::spawn(
            async move { responder.respond(&encode(&node.answer_access_query(query).await)) },
        );
    });
    node.transport.register_internal(ARCHIVE_ACCESS_CHANNEL, handler);
}

/// Makes a leader that cannot archive hand over to a sibling that can.
pub(super) async fn poll_archive_access(node: Arc<Node>) {
    loop {
        let start_time = Instant::now();
        tokio::time::sleep(HANDOVER_INTERVAL).await;
        let is_failing = match node.maintenance.archive.get() {
            None => Catalog::read(&node.ledgers.governed).volume_count > 0,
            Some(_) => node.maintenance.round_failures.0.lock().is_some_and(|(first, last)| {
                last >= start_time && first.elapsed() >= HANDOVER_INTERVAL
            }),
        };
        if !is_failing || !node.is_leader() {
            continue;
        }
        let (successors, _) = node.query_archive_access(&AccessQuery::CanArchive).await;
        if !successors.is_empty() {
            let result = node.consensus.transfer_leadership_among(&successors).await;
            tracing::warn!(
                ?successors,
                ?result,
                "this node cannot archive, and hands over leadership"
            );
        }
    }
}

impl Node {
    async fn answer_access_query(&self, query: AccessQuery) -> bool {
        let Some(archive) = self.maintenance.archive.get() else { return false };
        match query {
            AccessQuery::HasObject(name) => archive.has_object(name).await.unwrap_or(false),
            AccessQuery::CanArchive => {
                let failures = *self.maintenance.round_failures.0.lock();
                let installed_epoch = self.keys.get_newest_identity().certificate.key_epoch;
                let has_key = self.read_state().get_key_epoch() <= Some(installed_epoch);
                let node_index = self.transport.local_node().index;
                has_key
                    && !self.is_archive_take_over_awaited()
                    && failures.is_none_or(|(_, last)| last.elapsed() >= MIN_FAILURE_AGE)
                    && archive.check_write_access(node_index.into()).await.is_ok()
            }
        }
    }

    /// Returns the other voters that answer `query` with `true`, and the number of voters.
    async fn query_archive_access(&self, query: &AccessQuery) -> (Vec<NodeIndex>, usize) {
        let (status, request) = (self.consensus.get_status(), encode(query));
        let voters = status.members.iter().filter(|member| member.is_voter);
        let mut siblings = BTreeSet::from_iter(voters.map(|member| member.node_index));
        siblings.remove(&status.node_index);
        let query_sibling = async |index: NodeIndex| {
            let link = Link::Sibling(index);
            let response =
                self.transport.call(link, ARCHIVE_ACCESS_CHANNEL, &request, CALL_TIMEOUT);
            decode::<bool>(&response.await.ok()?).ok()?.then_some(index)
        };
        let answers = join_all(siblings.iter().copied().map(query_sibling)).await;
        (answers.into_iter().flatten().collect(), siblings.len() + 1)
    }

    /// Fails if `update` lists the first volume, and only a minority of the voters can read it. Later
    /// volumes are written only beside listed ones.
    pub async fn require_shared_archive(&self, update: &CatalogUpdate) -> Result<(), Rejection> {
        if let Some(name) = update.get_first_manifest_name() {
            let (siblings, voter_count) =
                self.query_archive_access(&AccessQuery::HasObject(name)).await;
            let reader_count = siblings.len() + 1;
            require!(
                2 * reader_count > voter_count,
                StorageUnavailable,
                "{reader_count} of {voter_count} nodes can read the archive's first volume, expected a majority; give all nodes the same [archive]"
            );
        }
        Ok(())
    }
}
