//! Asks every source of a recovery for its report, and later for the commits that are still missing.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use realmlog_core::is_bug_planted;
use realmlog_protocol::{KeyEpoch, OrganizationId, RealmId, Rejection, require};
use realmlog_transport::{Link, NodeId};
use tokio::time::sleep;

use super::MAX_CONCURRENT_PEERS;
use super::partial_reports::{RealmFailure, RealmFailures};
use crate::machine::{OpeningUpdate, RecoveryProgress};
use crate::maintenance::jobs::JobSet;
use crate::maintenance::repeat_on_change;
use crate::node::Node;

const MIN_POLL_DELAY: Duration = Duration::from_secs(1);
const MAX_POLL_DELAY: Duration = Duration::from_secs(60);

/// One job for each organization in the recovery under a key epoch.
type ReportJobs = JobSet<(Option<KeyEpoch>, OrganizationId)>;

pub(super) async fn run_reports(node: Arc<Node>) {
    let jobs = JobSet::new(MAX_CONCURRENT_PEERS, node.maintenance.work_requested.clone());
    let mut directory_changes = node.transport.directory().subscribe();
    let follow_directory = async {
        while directory_changes.changed().await.is_ok() {
            if node.shared_state.mode.borrow().is_recovering {
                node.maintenance.request_work();
            }
        }
    };
    let step = |node| request_reports(node, &jobs);
    tokio::join!(repeat_on_change(node.clone(), "recovery report", step), follow_directory);
}

/// Makes one attempt for each unreported organization that has none in progress.
async fn request_reports(node: Arc<Node>, jobs: &ReportJobs) -> Result<(), Rejection> {
    if !node.is_leader() || node.list_unreported_organizations().is_none() {
        jobs.cancel_other_jobs([]);
        return Ok(());
    }
    // The adoption begins the recovery itself if it has claims, and can be interrupted after that.
    if !node.read_state().openings.has_begun || node.require_adopted_archive().is_err() {
        jobs.cancel_other_jobs([]);
        node.adopt_archive().await?;
        node.update_openings(OpeningUpdate::BeginRecovery).await?;
    }
    let peers = node.list_unreported_organizations().unwrap_or_default();
    let key_epoch = node.read_state().get_key_epoch();
    jobs.cancel_other_jobs(peers.iter().map(|peer| (key_epoch, *peer)));
    let attempts = Vec::from_iter(peers.iter().map(|&peer| {
        let node = node.clone();
        ((key_epoch, peer), async move { node.collect_report(peer).await })
    }));
    for ((_, peer), status) in jobs.run_round(attempts).await {
        status.failure.map_or(Ok(()), Err)?;
        require!(
            !status.is_running,
            StationUnavailable,
            "organization {peer} is still sending its report"
        );
    }
    Ok(())
}

/// Keeps asking for the commits of claims that the leader lacks. Several nodes may each hold a part
/// of them, and a node can return at any time, also after the recovery has ended.
pub(super) async fn poll_missing_commits(node: Arc<Node>) {
    let mut missing_realms = node.maintenance.recovery.missing_realms.subscribe();
    let mut delay = MIN_POLL_DELAY;
    loop {
        let realms = missing_realms.borrow_and_update().clone();
        tokio::select! {
            _ = missing_realms.changed() => delay = MIN_POLL_DELAY,
            () = sleep(delay), if !realms.is_empty() => {
                let count_commits = || {
                    realms.iter().map(|realm| node.ledgers.mirror.get_commit_count(realm)).sum::<u64>()
                };
                let commit_count = count_commits();
                node.request_missing_commits(&realms).await;
                node.maintenance.request_work();
                // One node's commits can follow another's.
                let has_grown = count_commits() > commit_count;
                delay = if has_grown { Duration::ZERO } else { (2 * delay).clamp(MIN_POLL_DELAY, MAX_POLL_DELAY) };
            }
        }
    }
}

impl Node {
    /// Counts `peer` as reported once all its nodes have: any one of them can alone hold a commit.
    async fn collect_report(&self, peer: OrganizationId) -> Result<(), Rejection> {
        let mut result = self.recover_revocations(peer).await;
        if result.is_ok() {
            result = self.check_used_keys(peer).await;
        }
        if result.is_ok() {
            result = self.collect_denials(peer).await;
        }
        if result.is_ok() {
            result = self.collect_other_branches(peer).await;
        }
        let nodes = self.transport.directory().list_nodes(&peer);
        let has_gateway_answered = result.is_ok();
        for node in nodes {
            let node_result = match has_gateway_answered {
                true => self.collect_node_report(node).await,
                false => result.clone().map(|()| RealmFailures::new()),
            };
            let mut progress = self.lock_progress();
            match node_result {
                Ok(failures) => {
                    let failure = failures.values().next();
                    result = result.and(failure.map_or(Ok(()), |it| Err(it.rejection.clone())));
                    progress.report_failures.insert(node, failures);
                }
                Err(rejection) => {
                    progress.answered_nodes.remove(&node);
                    progress.report_failures.remove(&node);
                    result = result.and(Err(rejection));
                }
            }
        }
        result?;
        self.advance_recovery(RecoveryProgress::OrganizationReported(peer)).await
    }

    /// Returns the realms in which the report of `node` is incomplete.
    async fn collect_node_report(&self, node: NodeId) -> Result<RealmFailures, Rejection> {
        let link = self.select_report_link(node);
        let mut failures = self.collect_claims(node.organization, link, None).await?;
        // From here on an import asks the node itself, so no commit is left out of both.
        self.lock_progress().answered_nodes.insert(node);
        for realm in self.ledgers.governed.list_realms_of_organization(&node.organization) {
            if let Err(rejection) = self.recover_content(node, realm).await {
                // A node that has stopped would cost one timeout for each further realm.
                self.get_peers()?.fetch_mirrored_heads(link).await?;
                failures.entry(realm).or_insert(RealmFailure { unsent_head: None, rejection });
            }
        }
        Ok(failures)
    }

    /// Returns once the station has the bodies and closed-realm redactions that `node` holds of the
    /// governed commits of `realm`.
    pub(super) async fn recover_content(
        &self,
        node: NodeId,
        realm: RealmId,
    ) -> Result<(), Rejection> {
        if !is_bug_planted("bodies_from_first_peer") {
            self.complete_bodies(Link::Bulk(node), realm).await?;
        }
        self.recover_closed_redactions(node, realm).await
    }

    /// The only node of an organization is its gateway, which need not accept connections.
    pub(super) fn select_report_link(&self, node: NodeId) -> Link {
        if node.organization == self.organization {
            return Link::Sibling(node.index);
        }
        match self.transport.directory().list_nodes(&node.organization).len() {
            1 => Link::Organization(node.organization),
            _ => Link::Bulk(node),
        }
    }

    /// An unreported organization is asked by its report. A sibling may have led before.
    async fn request_missing_commits(&self, realms: &BTreeSet<RealmId>) {
        let directory = self.transport.directory();
        let unreported = self.list_unreported_organizations().unwrap_or_default();
        let mut ids = Vec::from_iter(directory.list_organizations().iter().map(|peer| peer.id));
        ids.retain(|id| !unreported.contains(id));
        let mut nodes = Vec::from_iter(ids.iter().flat_map(|id| directory.list_nodes(id)));
        nodes.retain(|node| *node != self.transport.local_node());
        let request_commits = |node: NodeId| async move {
            let link = self.select_report_link(node);
            let rejection = match self.collect_claims(node.organization, link, Some(realms)).await {
                Ok(failures) => failures.into_values().next().map(|failure| failure.rejection),
                Err(rejection) => Some(rejection),
            };
            if let Some(rejection) = rejection {
                tracing::info!(%node, %rejection, "a node has not returned missing commits");
            }
        };
        stream::iter(nodes).for_each_concurrent(MAX_CONCURRENT_PEERS, request_commits).await;
    }
}
