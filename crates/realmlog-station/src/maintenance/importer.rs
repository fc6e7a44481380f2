//! Replicates commits and bodies that the governed ledger lacks, for a transfer, a recovery or an
//! adoption of the archive. Only the leader imports, and each step can be repeated.

use std::ops::Range;

use realmlog_archive::ArchivedRun;
use realmlog_consensus::Priority;
use realmlog_ledger::{
    HistoryPage, HistoryRequest, Ledger, MissingBody, OversizedRun, RealmHead, RepairScope,
    allow_remote_wait,
};
use realmlog_protocol::{
    Body, CertifiedRun, Commit, CommitRun, Cursor, Entry, RealmId, Rejection, reject,
};
use realmlog_transport::{Link, NodeId};

use super::archive_adoption::split_by_size;
use super::body_fetcher::{BodyFetcher, BodySource};
use super::import_pacer::ImportPacer;
use crate::errors::convert_ledger_error;
use crate::machine::{Command, Proposal};
use crate::node::Node;
use crate::replication::EvidenceCollector;

/// What an import does about the bodies that the mirror lacks.
#[derive(Clone, Copy)]
pub(super) enum BodyPolicy {
    /// It leaves them to [`Node::complete_bodies`]. The commits are the station's own lost ones.
    Omit,
    /// The source must send or deny each, because it deletes its copy after the transfer.
    Require(BodySource),
    /// The operator has given up the former station, so the nodes of the members must answer.
    AskMembers,
}

impl BodyPolicy {
    fn is_uncommitted_copy(self) -> bool {
        matches!(self, Self::Require(BodySource::TransferringStation(_)))
    }
}

/// The state of one import.
pub(super) struct Importer<'a> {
    pub(super) node: &'a Node,
    pacer: ImportPacer,
    /// Whether the last wait for disk space has failed.
    has_space_failure: bool,
    /// The former station's nodes that have not answered, so that the import waits for each once.
    pub(super) silent_nodes: Vec<NodeId>,
}

impl<'a> Importer<'a> {
    pub fn new(node: &'a Node) -> Self {
        Self {
            node,
            pacer: ImportPacer::default(),
            has_space_failure: false,
            silent_nodes: Vec::new(),
        }
    }

    /// Returns whether a lack of disk space explains the failure of an import from the mirror.
    pub fn lacks_space(&self) -> bool {
        self.has_space_failure || self.node.ledgers.governed.is_disk_full()
    }

    /// Replicates the mirror's commits through `mirror_head`, with their evidence and bodies. The realm
    /// takes no commit afterwards unless `opens_realm` is set.
    pub async fn import_from_mirror(
        &mut self,
        mirror_head: RealmHead,
        policy: BodyPolicy,
        opens_realm: bool,
    ) -> Result<(), Rejection> {
        let (node, mut is_first) = (self.node, true);
        loop {
            let Some(mut page) = self.read_next_page(&mirror_head).await? else { return Ok(()) };
            self.apply_body_policy(&mirror_head, policy, &mut page).await?;
            let _import_guard = node.maintenance.import_lock.lock().await;
            // A deletion or another import has moved the head while the page was being fetched.
            if node.ledgers.governed.get_commit_count(&mirror_head.realm) != page.run.first_number {
                continue;
            }
            if matches!(policy, BodyPolicy::Require(_)) {
                node.mark_expired_messages(&page).await?;
            }
            let is_last = page.last_header.number == mirror_head.number;
            // An import of one page is no more than content, unless a peer can request any number of them.
            if !(std::mem::take(&mut is_first) && is_last) || policy.is_uncommitted_copy() {
                let result = self.pacer.wait_for_space(node).await;
                self.has_space_failure = result.is_err();
                result?;
            }
            self.replicate_page(page, is_last && opens_realm).await?;
        }
    }

    /// Replicates runs of the station's own archive, whose evidence the governed ledger holds. Each
    /// proposal's result passes through `check_result`.
    pub async fn import_from_archive(
        &mut self,
        mut runs: Vec<ArchivedRun>,
        check_result: impl Fn(Result<(), Rejection>) -> Result<(), Rejection>,
    ) -> Result<(), Rejection> {
        let node = self.node;
        runs.iter_mut().for_each(|run| node.remove_expired_bodies(&run.run, &mut run.bodies));
        for runs in split_by_size(runs) {
            self.pacer.wait_for_space(node).await?;
            node.wait_for_content_room(borsh::object_length(&runs).unwrap_or(0)).await;
            let command = Command::ImportArchivedRuns(runs);
            check_result(node.replicate_command(command, Priority::Normal).await.map(drop))?;
        }
        Ok(())
    }

    /// Returns `None` once the governed ledger has the commit of `mirror_head`.
    async fn read_next_page(
        &self,
        mirror_head: &RealmHead,
    ) -> Result<Option<HistoryPage>, Rejection> {
        let (node, RealmHead { realm, number: last_number, .. }) = (self.node, *mirror_head);
        let first_number = node.ledgers.governed.get_commit_count(&realm);
        if first_number > last_number {
            return Ok(None);
        }
        let max_bytes = node.compute_import_page_bytes();
        let request = HistoryRequest { first_number, last_number, max_bytes, include_bodies: true };
        let mirror = node.ledgers.mirror.clone();
        let read_page = move || mirror.read_bounded_page(&realm, &request, OversizedRun::Split);
        let page = tokio::task::spawn_blocking(move || allow_remote_wait((), read_page)).await;
        let page = page.map_err(|error| reject!(Internal, "{error}"))?;
        page.map_err(convert_ledger_error)?.map(Some).ok_or_else(|| {
            reject!(
                ReplicaBehind,
                "the mirror has no certified run of realm {realm} from commit {first_number}"
            )
        })
    }

    async fn apply_body_policy(
        &mut self,
        mirror_head: &RealmHead,
        policy: BodyPolicy,
        page: &mut HistoryPage,
    ) -> Result<(), Rejection> {
        let node = self.node;
        match policy {
            BodyPolicy::Omit => {
                node.remove_expired_bodies(&page.run, &mut page.bodies);
                Ok(())
            }
            BodyPolicy::Require(source) => self.fill_page(source, page).await,
            BodyPolicy::AskMembers => self.fill_page_from_members(mirror_head, page).await,
        }
    }

    /// Adds what `source` holds of the bodies that `page` lacks. A failure keeps those that have arrived.
    pub(super) async fn fill_page(
        &self,
        source: BodySource,
        page: &mut HistoryPage,
    ) -> Result<(), Rejection> {
        let missing = list_missing_bodies(&self.node.ledgers.mirror, page);
        let mut fetcher = BodyFetcher::new(self.node, source, page.run.realm, &missing);
        let positions = Vec::from_iter(list_entries(&page.run).map(|(position, _)| position));
        while let Some(bodies) = fetcher.fetch_page().await? {
            for (position, body) in bodies {
                let index = positions.partition_point(|other| *other < position);
                page.bodies[index] = Some(body);
            }
        }
        Ok(())
    }

    async fn replicate_page(&self, page: HistoryPage, is_last: bool) -> Result<(), Rejection> {
        let HistoryPage { run, certificate, bodies, .. } = page;
        let mut evidence = EvidenceCollector::default();
        let evidence_ids = run.commits.iter().flat_map(Commit::list_evidence_ids);
        let certificate_id = certificate.iter().map(|certificate| certificate.station_certificate);
        evidence.add_closures(&self.node.ledgers, evidence_ids.chain(certificate_id))?;
        let command = match certificate {
            Some(certificate) => {
                let run = Box::new(CertifiedRun { run, certificate });
                Command::ImportRun { run, bodies, is_last }
            }
            None => Command::ImportRunPrefix { run: Box::new(run), bodies },
        };
        let proposal = Proposal { command: Some(command), ..evidence.into_proposal() };
        self.node.replicate(proposal, Vec::new(), Priority::Normal).await.map(drop)
    }
}

/// Returns the entries of `run` with their positions.
pub(super) fn list_entries(run: &CommitRun) -> impl Iterator<Item = (Cursor, &Entry)> {
    (run.first_number..).zip(&run.commits).flat_map(|(commit_number, commit)| {
        (0..).map(move |entry_index| Cursor { commit_number, entry_index }).zip(&commit.entries)
    })
}

/// Lists, in log order, the bodies that `page` lacks and that `mirror` does not show to be redacted.
pub(super) fn list_missing_bodies(mirror: &Ledger, page: &HistoryPage) -> Vec<MissingBody> {
    let entries = list_entries(&page.run).zip(&page.bodies).filter(|(_, body)| body.is_none());
    let missing = entries.filter_map(|((position, Entry { event, .. }), _)| {
        let digest = event.body?;
        let is_redacted = mirror.is_redacted(&page.run.realm, event).unwrap_or(false);
        (!is_redacted).then(|| MissingBody { position, circle: event.find_body_circle(), digest })
    });
    missing.collect()
}

impl Node {
    /// Replicates the station's own lost commits through `mirror_head`, with the bodies that the mirror has.
    pub(super) async fn import_commits(&self, mirror_head: RealmHead) -> Result<(), Rejection> {
        Importer::new(self).import_from_mirror(mirror_head, BodyPolicy::Omit, true).await
    }

    /// Replicates the unexpired ones of `bodies`, whose commits the governed ledger holds.
    pub(super) async fn import_bodies(
        &self,
        realm: RealmId,
        bodies: Vec<(Cursor, Body)>,
    ) -> Result<(), Rejection> {
        for bodies in split_by_size(self.select_unexpired_bodies(realm, bodies)?) {
            let command = Command::ImportBodies { realm, bodies };
            self.replicate_command(command, Priority::Normal).await?;
        }
        Ok(())
    }

    /// Returns once the governed ledger and the archive hold every body of `realm` that `source` can supply.
    pub(super) async fn complete_bodies(
        &self,
        source: Link,
        realm: RealmId,
    ) -> Result<(), Rejection> {
        let plan = self.ledgers.governed.plan_body_repair(&realm, RepairScope::All, |_, _| true);
        let commits =
            plan.map_err(convert_ledger_error)?.map_or(0..0, |plan| plan.get_commit_range());
        self.complete_local_bodies(source, realm, commits.clone()).await?;
        // After the import, which is refused for the commits that have been archived meanwhile.
        let commits = match self.count_commits_before_departure(&realm) {
            0 => commits,
            count => 0..commits.end.max(count),
        };
        self.supplement_archive(BodySource::Peer(source), realm, commits, self.read_archive_skip()?)
            .await
    }

    async fn complete_local_bodies(
        &self,
        source: Link,
        realm: RealmId,
        commits: Range<u64>,
    ) -> Result<(), Rejection> {
        let ledger = &self.ledgers.governed;
        let commit_number = commits.start.max(ledger.count_remote_commits(&realm));
        let mut start = Cursor { commit_number, entry_index: 0 };
        while start.commit_number < commits.end {
            let page = ledger.list_missing_bodies(&realm, start, |_| true);
            let page = page.map_err(convert_ledger_error)?;
            let mut fetcher = BodyFetcher::new(self, BodySource::Peer(source), realm, &page.bodies);
            while let Some(bodies) = fetcher.fetch_page().await? {
                if !bodies.is_empty() {
                    // A volume that is being written would lack these bodies.
                    let _guard = self.maintenance.archive_lock.lock().await;
                    self.import_bodies(realm, bodies).await?;
                }
            }
            if page.next.commit_number > page.head.number {
                break;
            }
            start = page.next;
            tokio::task::yield_now().await;
        }
        Ok(())
    }
}
