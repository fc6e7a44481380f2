//! The write interface.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use realmlog_core::{CommitError, VerifiedCommit, VerifiedEntry};
use realmlog_protocol::{
    Body, CommitCertificate, Cursor, OrganizationId, RealmId, Rejection, Timestamp,
};

use crate::applied::{AppliedBatch, AppliedCommit, AppliedRun, CommitNotice};
use crate::content::Content;
use crate::copies::{FrameWriter, is_copyable};
use crate::error::{LedgerError, Result};
use crate::ledger::{Ledger, LedgerKind};
use crate::realm::Realm;
use crate::side_record::SideRecord;

/// A busy mirror writes its buffers at most this often. A crash loses only what it can fetch again.
const MIRROR_FLUSH_INTERVAL: Duration = Duration::from_millis(50);

/// The result of [`LedgerBatch::apply_commits`].
#[derive(Debug)]
pub struct ApplyOutcome {
    /// The number of commits that were new and valid.
    pub applied_count: usize,
    /// Why the first commit of `unapplied` was not applied.
    pub failure: Option<CommitError>,
    /// The commit that failed, and those after it.
    pub unapplied: Vec<VerifiedCommit>,
}

/// The result of [`LedgerBatch::build_commit`].
#[derive(Debug)]
pub struct BuildOutcome {
    /// For each input entry, its index in the commit or the reason why it is not there.
    pub verdicts: Vec<Result<u32, Rejection>>,
    /// `None` if no entry passed.
    pub commit: Option<Arc<AppliedCommit>>,
}

/// A sequence of writes that share one notification. Each write is readable when it returns.
///
/// A batch holds no lock, and batches may overlap. Listeners see a realm's commits in order if the
/// realm is in one unfinished batch at a time.
#[must_use = "listeners are called by `finish`"]
pub struct LedgerBatch<'a> {
    pub(crate) ledger: &'a Ledger,
    pub(crate) runs: Vec<AppliedRun>,
    pub(crate) copied_commits: Vec<CommitNotice>,
    is_copying: bool,
    copy_frame_bytes: usize,
    /// Whether the batch wrote something that cannot be fetched again.
    needs_flush: bool,
}

impl Ledger {
    /// Starts a batch of writes.
    pub fn begin_batch(&self) -> LedgerBatch<'_> {
        LedgerBatch {
            ledger: self,
            runs: Vec::new(),
            copied_commits: Vec::new(),
            is_copying: false,
            copy_frame_bytes: 0,
            needs_flush: false,
        }
    }
}

impl LedgerBatch<'_> {
    /// Sets whether [`Self::apply_commits`] also writes short runs to the copy stream.
    pub fn set_copying(&mut self, is_copying: bool) {
        self.is_copying = is_copying;
    }

    /// Returns the size of the copy stream's frame after this batch's last run. The caller bounds it
    /// with [`Ledger::take_copy_frame`].
    pub fn get_copy_frame_bytes(&self) -> usize {
        self.copy_frame_bytes
    }

    /// Checks and applies consecutive `commits` of `realm`, up to the first that fails. Commit 0
    /// creates the realm. Commits up to the head are skipped without being compared.
    ///
    /// `bodies` is empty or has one item per entry, each checked by the caller. `certificate` is
    /// the last commit's. The commits' evidence must have been put in this ledger.
    pub fn apply_commits(
        &mut self,
        realm: &RealmId,
        commits: Vec<VerifiedCommit>,
        bodies: Vec<Option<Body>>,
        certificate: Option<CommitCertificate>,
    ) -> Result<ApplyOutcome> {
        let is_copied = self.is_copying && certificate.is_some() && is_copyable(&commits, &bodies);
        self.ledger.shared.write(|content| {
            content.extend_realm(realm, |realm| {
                content.load_state(realm)?;
                let mut encoder = is_copied.then(|| content.copy_encoder.lock());
                let mut frame = encoder.as_mut().map(|encoder| encoder.open_frame(&content.store));
                let mut run =
                    AppliedRun { is_in_copy_stream: is_copied, ..AppliedRun::begin(realm) };
                let outcome = content.apply_run(
                    realm,
                    commits,
                    bodies,
                    certificate,
                    frame.as_deref_mut(),
                    &mut run,
                );
                self.copy_frame_bytes = frame.map_or(0, |frame| {
                    frame.finish_run(run.certificate.is_some());
                    frame.count_bytes()
                });
                self.push_run(realm, run);
                outcome
            })
        })
    }

    /// Commits the valid ones of `entries`, whose bodies the caller has checked, as the next commit
    /// of `station`. A genesis creates the realm. See [`realmlog_core::RealmState::build_commit`].
    pub fn build_commit(
        &mut self,
        realm: &RealmId,
        station: &OrganizationId,
        timestamp: Timestamp,
        handoff: Option<&CommitCertificate>,
        entries: Vec<(VerifiedEntry, Option<Body>)>,
    ) -> Result<BuildOutcome> {
        let (mut entries, mut bodies): (Vec<_>, Vec<_>) = entries.into_iter().unzip();
        self.ledger.shared.write(|content| {
            content.extend_realm(realm, |realm| {
                content.load_state(realm)?;
                let built = content.reduce_state(realm, |state, history| {
                    state.build_commit(station, timestamp, handoff, &mut entries, history)
                })??;
                let Some(commit) = built.commit else {
                    return Ok(BuildOutcome { verdicts: built.verdicts, commit: None });
                };
                let mut verdicts = built.verdicts.iter();
                bodies.retain(|_| verdicts.next().is_some_and(Result::is_ok));
                realm.summary.builder = Some(*station);
                let mut run = AppliedRun::begin(realm);
                content.store_checked_commit(
                    realm,
                    AppliedCommit { commit, bodies },
                    None,
                    None,
                    &mut run,
                )?;
                let commit = run.commits.first().cloned();
                self.push_run(realm, run);
                Ok(BuildOutcome { verdicts: built.verdicts, commit })
            })
        })
    }

    /// Records that this governed ledger holds the imported `realm` for `station`, so that history
    /// pages leave only the tenures of `station` to be certified on demand.
    pub fn set_own_station(&mut self, realm: &RealmId, station: &OrganizationId) -> Result<()> {
        self.ledger.shared.write(|content| {
            let result =
                content.update_realm(realm, |realm| realm.summary.builder = Some(*station));
            result.ok_or(LedgerError::UnknownRealm(*realm))
        })
    }

    /// Stores the body of an entry that was applied without it. Returns `false`, storing nothing,
    /// if `body` does not match the entry, or the entry's body is present, redacted or expired.
    pub fn put_body(&mut self, realm: &RealmId, position: Cursor, body: Body) -> Result<bool> {
        self.ledger.shared.write(|content| {
            let result = content
                .update_realm(realm, |realm| content.store_late_body(realm, position, &body));
            Ok(result.ok_or(LedgerError::UnknownRealm(*realm))??)
        })
    }

    /// Stores a certificate, which the caller has verified, for the applied commit `number`. It
    /// replaces any earlier one.
    pub fn put_certificate(
        &mut self,
        realm: &RealmId,
        number: u64,
        certificate: &CommitCertificate,
    ) -> Result<()> {
        let (realm, certificate) = (*realm, certificate.clone());
        self.write_side_record(SideRecord::LateCertificate { realm, number, certificate })
    }

    /// Sets or removes the caller's value `name` for `realm`, which need not have a commit. All
    /// such values stay in memory.
    pub fn set_realm_metadata(
        &mut self,
        realm: &RealmId,
        name: &str,
        value: Option<Bytes>,
    ) -> Result<()> {
        self.write_side_record(SideRecord::Metadata { realm: *realm, name: name.to_owned(), value })
    }

    /// Forgets the commits and state of `realm` and erases its bodies in the background. Its
    /// metadata stays. The realm can be applied again from commit 0.
    pub fn drop_realm(&mut self, realm: &RealmId) -> Result<()> {
        self.write_side_record(SideRecord::DropRealm { realm: *realm })
    }

    /// Calls the listeners, and writes a mirror's buffers to the page cache if that is due.
    pub fn finish(self) -> Result<Arc<AppliedBatch>> {
        let shared = &self.ledger.shared;
        let is_flush_due = shared.kind == LedgerKind::Mirror && self.claim_flush();
        let change_cursor = self.ledger.get_change_cursor();
        let batch = Arc::new(AppliedBatch {
            runs: self.runs,
            change_cursor,
            copied_commits: self.copied_commits,
        });
        if !batch.runs.is_empty() {
            let listeners = Arc::clone(&self.ledger.listeners.read());
            listeners.iter().for_each(|listener| listener(&batch));
        }
        if is_flush_due {
            shared.read(|content| content.store.flush())?;
            if shared.has_mirror_checkpoint_bytes() {
                self.ledger.maintenance.wake();
            }
        }
        Ok(batch)
    }

    fn claim_flush(&self) -> bool {
        let now = Instant::now();
        let mut last_flush_time = self.ledger.last_flush_time.lock();
        let is_due = self.needs_flush
            || last_flush_time.is_none_or(|time| now - time >= MIRROR_FLUSH_INTERVAL);
        if is_due {
            *last_flush_time = Some(now);
        }
        is_due
    }

    fn write_side_record(&mut self, record: SideRecord) -> Result<()> {
        self.needs_flush = true;
        self.ledger.shared.write(|content| {
            content.write_side_record(record);
            Ok(())
        })
    }

    pub(crate) fn push_run(&mut self, realm: &Realm, run: AppliedRun) {
        if realm.get_commit_count() > run.first_number {
            self.runs.push(AppliedRun { head: *realm.get_head(), ..run });
        }
    }
}

impl Content {
    /// Does the work of [`LedgerBatch::apply_commits`] on a loaded realm, and describes it in `run`.
    fn apply_run(
        &self,
        realm: &mut Realm,
        commits: Vec<VerifiedCommit>,
        bodies: Vec<Option<Body>>,
        mut certificate: Option<CommitCertificate>,
        mut frame: Option<&mut FrameWriter>,
        run: &mut AppliedRun,
    ) -> Result<ApplyOutcome> {
        run.commits.reserve_exact(commits.len());
        let (mut commits, mut bodies) = (commits.into_iter(), bodies.into_iter());
        while let Some(commit) = commits.next() {
            self.prefetch_run(realm, commits.as_slice(), bodies.as_slice());
            let bodies = commit.get_entries().iter().map(|_| bodies.next().flatten()).collect();
            if commit.get_header().number < realm.get_commit_count() {
                continue;
            }
            let verdict = self.reduce_state(realm, |state, history| match &mut frame {
                Some(frame) => {
                    state.apply_commit_recording_writes(&commit, history, &mut frame.state_writes)
                }
                None => state.apply_commit(&commit, history),
            })?;
            if let Err(failure) = verdict {
                let unapplied = [commit].into_iter().chain(commits).collect();
                return Ok(ApplyOutcome {
                    applied_count: run.commits.len(),
                    failure: Some(failure),
                    unapplied,
                });
            }
            let certificate = certificate.take_if(|_| commits.len() == 0);
            let applied = AppliedCommit { commit, bodies };
            self.store_checked_commit(realm, applied, certificate, frame.as_deref_mut(), run)?;
        }
        Ok(ApplyOutcome { applied_count: run.commits.len(), failure: None, unapplied: Vec::new() })
    }
}
