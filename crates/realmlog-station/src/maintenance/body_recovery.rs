//! Fetches the bodies of recovered commits. The peer that returns a commit first may be outside
//! its circle, so every node of every peer is asked for the bodies that the governed ledger or the
//! archive still lacks.

use std::ops::Range;

use realmlog_consensus::Priority;
use realmlog_ledger::{MissingBody, RepairScope};
use realmlog_protocol::{
    Action, Body, CommitRun, Cursor, Event, RealmId, Rejection, Timestamp, reject,
};
use realmlog_transport::{Link, NodeId};

use crate::errors::convert_ledger_error;
use crate::machine::{Command, MarkKind, RealmMark, StationState};
use crate::node::Node;

fn is_message(event: &Event) -> bool {
    matches!(event.action, Action::MessagePost | Action::MessageEdit(_))
}

impl Node {
    /// Returns once the governed ledger holds every body that `node` can supply.
    pub(super) async fn recover_bodies(&self, node: NodeId) -> Result<(), Rejection> {
        for realm in self.ledgers.governed.list_realms_of_organization(&node.organization) {
            self.recover_realm_bodies(Link::Bulk(node), realm).await?;
        }
        Ok(())
    }

    /// Like [`Self::recover_bodies`], for one realm.
    pub(super) async fn recover_realm_bodies(
        &self,
        source: Link,
        realm: RealmId,
    ) -> Result<(), Rejection> {
        let plan = self.ledgers.governed.plan_body_repair(&realm, RepairScope::All, |_, _| true);
        let commits =
            plan.map_err(convert_ledger_error)?.map_or(0..0, |plan| plan.get_commit_range());
        self.import_bodies(source, realm, commits.clone()).await?;
        // After the import, which is refused for the commits that have been archived meanwhile.
        let commits = match self.count_commits_before_departure(&realm) {
            0 => commits,
            count => 0..commits.end.max(count),
        };
        self.supplement_readable_blocks(source, realm, commits, self.read_archive_skip()?).await
    }

    async fn import_bodies(
        &self,
        source: Link,
        realm: RealmId,
        commits: Range<u64>,
    ) -> Result<(), Rejection> {
        let ledger = &self.ledgers.governed;
        let mut start = Cursor {
            commit_number: commits.start.max(ledger.count_remote_commits(&realm)),
            entry_index: 0,
        };
        while start.commit_number < commits.end {
            let page = ledger
                .list_missing_bodies(&realm, start, |_| true)
                .map_err(convert_ledger_error)?;
            let mut missing = &page.bodies[..];
            while !missing.is_empty() {
                let (bodies, answered_count) = self.fetch_bodies(source, realm, missing).await?;
                let bodies = self.select_unexpired_bodies(realm, bodies)?;
                if !bodies.is_empty() {
                    // A volume that is being written would lack these bodies.
                    let _guard = self.maintenance.archive_lock.lock().await;
                    self.replicate_command(
                        Command::ImportBodies { realm, bodies },
                        Priority::Normal,
                    )
                    .await?;
                }
                missing = &missing[answered_count..];
            }
            if page.next.commit_number > page.head.number {
                break;
            }
            start = page.next;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Returns the latest commit time of a message that is past retention. Returns `None` without an
    /// archive, because a message's age then does not count from its commit.
    fn compute_expiry_cutoff(&self) -> Option<Timestamp> {
        self.maintenance.archive.get().and_then(|_| self.compute_retention_start())
    }

    /// Returns the time `message_retention` ago.
    fn compute_retention_start(&self) -> Option<Timestamp> {
        let retention = self.ledgers.governed.get_message_retention()?;
        let time_ms = *self.consensus.compute_time_bounds()?.start();
        time_ms.checked_sub(retention.as_millis().try_into().ok()?)
    }

    /// Removes the messages past retention from `bodies`, which has one item per entry of `run`.
    /// The ledger would count their age from the import.
    pub(super) fn remove_expired_bodies(&self, run: &CommitRun, bodies: &mut [Option<Body>]) {
        let cutoff = self.compute_expiry_cutoff();
        let commits = run.commits.iter().take_while(|commit| Some(commit.timestamp) <= cutoff);
        for (entry, body) in commits.flat_map(|commit| &commit.entries).zip(bodies) {
            body.take_if(|_| is_message(&entry.event));
        }
    }

    /// Records the last message of the transferred `run` that `bodies` lacks and whose commit is past
    /// retention. The ledger counts such a body as missing, so a recovery would import it.
    pub(super) async fn mark_expired_messages(
        &self,
        run: &CommitRun,
        bodies: &mut [Option<Body>],
    ) -> Result<(), Rejection> {
        // In a recovery, the former station may instead have deleted its copy after a lost takeover.
        if !self.shared_state.mode.borrow().is_whole()
            || !self.has_machine_version(StationState::INTEGRITY_VERSION)?
        {
            return Ok(());
        }
        let cutoff = self.peers.get().map_or(0, |peers| peers.find_expiry_cutoff(&run.realm));
        // A transfer can precede the former station's first announcement of its retention.
        let cutoff = cutoff.max(self.compute_retention_start().unwrap_or(0));
        let expired_count = run.commits.partition_point(|commit| commit.timestamp < cutoff);
        let end_number = run.first_number + expired_count as u64;
        let last_number = (self.list_absent_bodies(run, bodies).iter())
            .filter(|(_, entry, _)| is_message(entry))
            .map(|(cursor, ..)| cursor.commit_number)
            .rfind(|number| *number < end_number);
        let Some(last_number) = last_number else { return Ok(()) };
        self.add_marks(RealmMark::ExpiredBeforeTransfer(last_number + 1), &[run.realm]).await
    }

    /// Leaves out the messages past this or a former station's retention, which a member without that
    /// setting still has.
    pub(super) fn select_unexpired_bodies(
        &self,
        realm: RealmId,
        bodies: Vec<(Cursor, Body)>,
    ) -> Result<Vec<(Cursor, Body)>, Rejection> {
        let ledger = &self.ledgers.governed;
        let cutoff = self.compute_expiry_cutoff();
        let expired_count = match MarkKind::ExpiredBeforeTransfer.read_mark(ledger, &realm) {
            Some(RealmMark::ExpiredBeforeTransfer(commit_count)) => commit_count,
            _ if cutoff.is_none() => return Ok(bodies),
            _ => 0,
        };
        let mut unexpired_bodies = Vec::new();
        for (position, body) in bodies {
            let entry = ledger.read_entry(&realm, position).map_err(convert_ledger_error)?;
            let is_expired = entry.is_some_and(|stored| {
                is_message(&stored.entry.event)
                    && (Some(stored.timestamp) <= cutoff || position.commit_number < expired_count)
            });
            unexpired_bodies.extend((!is_expired).then_some((position, body)));
        }
        Ok(unexpired_bodies)
    }

    /// Asks `source` for the first of `missing`. Returns the genuine bodies, and the number of answers.
    pub(super) async fn fetch_bodies(
        &self,
        source: Link,
        realm: RealmId,
        missing: &[MissingBody],
    ) -> Result<(Vec<(Cursor, Body)>, usize), Rejection> {
        let peers = self.peers.get().expect("an import starts once peer services are set");
        let cursors = missing.iter().map(|body| body.position).collect();
        let answers = peers.request_bodies(source, realm, cursors).await.ok_or_else(|| {
            let source_name = match source {
                Link::Organization(peer) => format!("organization {peer}"),
                Link::Bulk(node) => node.to_string(),
                Link::Sibling(index) => format!("node {index}"),
            };
            reject!(
                StationUnavailable,
                "{source_name} has not returned the bodies of realm {realm}"
            )
        })?;
        let answered_count = answers.len().min(missing.len());
        let bodies = missing.iter().zip(answers).filter_map(|(expected, body)| {
            Some((expected.position, body.filter(|body| body.compute_digest() == expected.digest)?))
        });
        Ok((bodies.collect(), answered_count))
    }
}
