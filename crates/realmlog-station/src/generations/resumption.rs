//! Advances a recovery so that no realm takes a commit at a position that clients may know from a
//! lost history, unless its station and all its member organizations have stored a new generation.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::{StreamExt, stream};
use realmlog_consensus::{NodeIndex, Priority};
use realmlog_core::RealmState;
use realmlog_protocol::{OrganizationId, RealmId, Rejection, decode, encode};
use realmlog_transport::{Channel, Link, create_call_handler};
use tokio::time::{Instant, sleep};

use super::GenerationEntry;
use super::exchange::Recipients;
use crate::machine::{Command, Recovery, RecoveryProgress};
use crate::node::Node;

/// A list of realms to a sibling, which answers with their counts in its head log, if that is complete.
const HEAD_LOG_CHANNEL: Channel = Channel::new(28, realmlog_transport::Priority::Normal);
const MAX_REALMS_PER_CALL: usize = 1 << 16;
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a recovery waits for the head log of a sibling before it does without any.
const HEAD_LOG_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_CONCURRENT_PEERS: usize = 32;

pub(super) fn register_head_log_handler(node: &Arc<Node>) {
    let handler = create_call_handler(node, |node, _, realms: Vec<RealmId>, responder| {
        responder.respond(&encode(&node.generations.head_log.list_counts(&realms)));
    });
    node.transport.register_internal(HEAD_LOG_CHANNEL, handler);
}

/// Marks the head log as complete whenever this node has applied all commits of a whole station.
pub(super) async fn complete_head_log(node: Arc<Node>) {
    let (mut health, mut mode) =
        (node.consensus.watch_health(), node.shared_state.mode.subscribe());
    loop {
        let _ = mode.wait_for(|mode| mode.is_whole()).await;
        let _ = health.wait_for(|health| health.leader.is_some()).await;
        if node.wait_for_barrier().await.is_ok() && mode.borrow().is_whole() {
            node.generations.head_log.set_complete(true);
            let _ = mode.wait_for(|mode| !mode.is_whole()).await;
        }
        sleep(RETRY_DELAY).await;
    }
}

impl Node {
    /// Commits `progress`, after it has protected the tokens of the realms that this opens.
    pub async fn advance_recovery(&self, progress: RecoveryProgress) -> Result<(), Rejection> {
        let is_signing =
            || self.read_state().recovery.as_ref().is_some_and(|state| state.is_authority_restored);
        let _guard = self.generations.resumption_lock.lock().await;
        self.require_adopted_archive()?;
        if is_signing() || !matches!(progress, RecoveryProgress::OrganizationReported(_)) {
            self.require_generation_version()?;
            // A node that leads has applied every earlier step, also one that it had abandoned.
            self.require_leadership()?;
            self.prepare_realms(progress).await?;
        }
        self.replicate_command(Command::AdvanceRecovery(progress), Priority::High).await.map(drop)
    }

    async fn prepare_realms(&self, progress: RecoveryProgress) -> Result<(), Rejection> {
        let Some(before) = self.read_state().recovery.clone() else { return Ok(()) };
        let after = before.clone().advance(progress);
        let mut heads = self.ledgers.governed.list_heads();
        let awaiting_realms = self.list_realms_awaiting_commits();
        heads.retain(|head| {
            head.station == self.organization
                && !awaiting_realms.contains(&head.realm)
                && !self.is_realm_open(Some(&before), &head.realm)
                && self.is_realm_open(after.as_ref(), &head.realm)
        });
        let mut commit_counts: HashMap<_, _> =
            heads.iter().map(|head| (head.realm, head.number + 1)).collect();
        let is_skip = matches!(progress, RecoveryProgress::UnreachableOrganizationsSkipped);
        self.remove_intact_realms(
            &mut commit_counts,
            if is_skip { CALL_TIMEOUT } else { HEAD_LOG_TIMEOUT },
        )
        .await;

        let peers = &after.as_ref().unwrap_or(&before).reported_organizations;
        let is_affected = |peer: &OrganizationId, realm: &RealmId| {
            // A former member that reports late has missed the generations of the open realms.
            commit_counts.contains_key(realm)
                || !(before.reported_organizations.contains(peer)
                    || self.get_generation(realm).is_original())
        };
        // The members remember the earlier generations that the backup lacks.
        let mut first_commits = commit_counts.clone();
        for entry in self.exchange_with_members(&before, peers, is_affected).await? {
            if let Some(first_commit) = first_commits.get_mut(&entry.realm) {
                *first_commit = entry.generation.first_commit.min(*first_commit);
            }
        }
        // Each recovery has a new station key, so repeating this step changes nothing.
        let seed = self.read_state().control.get_checkpoint().station_certificate.0;
        let create_entry = |(realm, first_commit)| {
            let generation = self.get_generation(&realm).create_successor(first_commit, seed);
            GenerationEntry { realm, generation, is_governed: true }
        };
        self.store_generations(&Vec::from_iter(first_commits.into_iter().map(create_entry)))
            .await?;
        self.exchange_with_members(&before, peers, is_affected).await?;
        if !commit_counts.is_empty() {
            let realm_count = commit_counts.len();
            tracing::warn!(realm_count, "realms that may have lost commits have a new generation");
        }
        Ok(())
    }

    fn is_realm_open(&self, recovery: Option<&Recovery>, realm: &RealmId) -> bool {
        recovery.is_none_or(|recovery| {
            let find_member = |state: &RealmState| recovery.find_unreported_member(state);
            recovery.is_authority_restored
                && self.ledgers.governed.read_membership(realm, find_member).flatten().is_none()
        })
    }

    /// Exchanges with each of `peers` the generations of its realms for which `is_affected` holds.
    /// Until the station signs again, a peer that fails counts as unreported, so it can be skipped.
    async fn exchange_with_members(
        &self,
        recovery: &Recovery,
        peers: &BTreeSet<OrganizationId>,
        is_affected: impl Fn(&OrganizationId, &RealmId) -> bool + Copy,
    ) -> Result<Vec<GenerationEntry>, Rejection> {
        let exchange = |peer: OrganizationId| async move {
            let mut realms = self.ledgers.governed.list_realms_of_organization(&peer);
            realms.retain(|realm| is_affected(&peer, realm));
            let result = self.exchange_generations(peer, &realms, Recipients::AllReachableNodes);
            let mut result = result.await;
            if let Ok(entries) = &mut result {
                entries.retain(|entry| realms.binary_search(&entry.realm).is_ok());
            } else if !recovery.is_authority_restored {
                let progress = RecoveryProgress::OrganizationLost(peer);
                self.replicate_command(Command::AdvanceRecovery(progress), Priority::High).await?;
            }
            result
        };
        let peers = Vec::from_iter(peers.iter().copied().filter(|peer| *peer != self.organization));
        let exchanges = stream::iter(peers).map(exchange).buffer_unordered(MAX_CONCURRENT_PEERS);
        let results: Vec<_> = exchanges.collect().await;
        Ok(results.into_iter().collect::<Result<Vec<_>, _>>()?.concat())
    }

    /// Removes the realms of which no node has ever applied more commits than `commit_counts` gives.
    /// That takes the complete head log of every node, each of which has until `timeout` to answer.
    async fn remove_intact_realms(
        &self,
        commit_counts: &mut HashMap<RealmId, u64>,
        timeout: Duration,
    ) {
        let members = self.consensus.get_status().members;
        let published = self.transport.directory().list_nodes(&self.organization);
        let mut indexes = BTreeSet::from_iter(published.iter().map(|node| node.index));
        indexes.extend(members.iter().map(|member| member.node_index));
        let (realms, deadline) =
            (Vec::from_iter(commit_counts.keys().copied()), Instant::now() + timeout);
        let mut shortened_realms = HashMap::default();
        for realms in realms.chunks(MAX_REALMS_PER_CALL) {
            for index in &indexes {
                let Some(counts) = self.request_logged_counts(*index, realms, deadline).await
                else {
                    return tracing::info!(
                        node_index = index,
                        "a node has no complete log of heads"
                    );
                };
                let kept_counts = realms.iter().map(|realm| (*realm, commit_counts[realm]));
                let pairs = kept_counts.zip(counts);
                shortened_realms
                    .extend(pairs.filter(|(kept, logged)| *logged > kept.1).map(|pair| pair.0));
            }
        }
        *commit_counts = shortened_realms;
    }

    async fn request_logged_counts(
        &self,
        index: NodeIndex,
        realms: &[RealmId],
        deadline: Instant,
    ) -> Option<Vec<u64>> {
        if index == self.transport.local_node().index {
            return self.generations.head_log.list_counts(realms);
        }
        let (link, request) = (Link::Sibling(index), encode(&realms));
        loop {
            match self.transport.call(link, HEAD_LOG_CHANNEL, &request, CALL_TIMEOUT).await {
                Ok(response) => return decode(&response).ok()?,
                Err(_) if Instant::now() < deadline && self.is_leader() => sleep(RETRY_DELAY).await,
                Err(_) => return None,
            }
        }
    }
}
