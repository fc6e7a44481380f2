//! The write interface, and what listeners learn from it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use realmlog_core::{CommitError, VerifiedCommit, VerifiedEntry};
use realmlog_protocol::{
    Body, CommitCertificate, Cursor, OrganizationId, RealmId, Rejection, Timestamp,
};

use crate::changes::ChangeCursor;
use crate::error::{LedgerError, Result};
use crate::ledger::{Ledger, LedgerKind};
use crate::realm::{Realm, RealmHead};
use crate::side_record::SideRecord;

/// A busy mirror writes its buffers at most this often. A crash loses only what it can fetch again.
const MIRROR_FLUSH_INTERVAL: Duration = Duration::from_millis(50);

/// A commit that a ledger has applied or built.
#[derive(Debug)]
pub struct AppliedCommit {
    /// The commit.
    pub commit: VerifiedCommit,
    /// One item per entry.
    pub bodies: Vec<Option<Body>>,
}

/// Consecutive commits of one realm.
#[derive(Clone, Debug)]
pub struct AppliedRun {
    /// The realm's head after the last commit.
    pub head: RealmHead,
    /// At least one commit.
    pub commits: Vec<Arc<AppliedCommit>>,
    /// The certificate of the last commit, if one was stored with it.
    pub certificate: Option<CommitCertificate>,
    /// Whether a commit changed members, circles or settings such as the station.
    pub membership_changed: bool,
}

/// The commits of one [`LedgerBatch`].
#[derive(Debug)]
pub struct AppliedBatch {
    /// In the order applied. A realm may appear more than once.
    pub runs: Vec<AppliedRun>,
    /// The ledger's change cursor when the batch finished.
    pub change_cursor: ChangeCursor,
}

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
    runs: Vec<AppliedRun>,
    /// Whether the batch wrote something that cannot be fetched again.
    needs_flush: bool,
}

impl Ledger {
    /// Starts a batch of writes.
    pub fn begin_batch(&self) -> LedgerBatch<'_> {
        LedgerBatch { ledger: self, runs: Vec::new(), needs_flush: false }
    }
}

impl LedgerBatch<'_> {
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
        self.ledger.shared.write(|content| {
            content.extend_realm(realm, |realm| {
                let mut applied = Vec::with_capacity(commits.len());
                let (mut commits, mut bodies) = (commits.into_iter(), bodies.into_iter());
                let (mut failure, mut unapplied) = (Ok(None), Vec::new());
                while let Some(commit) = commits.next() {
                    content.prefetch_run(realm, commits.as_slice(), bodies.as_slice());
                    let entries = commit.get_entries().iter();
                    let bodies: Vec<_> = entries.map(|_| bodies.next().flatten()).collect();
                    if commit.get_header().number < realm.get_commit_count() {
                        continue;
                    }
                    failure = content
                        .reduce_state(realm, |state, history| state.apply_commit(&commit, history))
                        .map(Result::err);
                    if !matches!(failure, Ok(None)) {
                        unapplied = [commit].into_iter().chain(commits).collect();
                        break;
                    }
                    let certificate = certificate.as_ref().filter(|_| commits.len() == 0);
                    content.store_commit(realm, &commit, &bodies, certificate)?;
                    applied.push(Arc::new(AppliedCommit { commit, bodies }));
                }
                let applied_count = applied.len();
                self.push_run(realm, applied, certificate.filter(|_| unapplied.is_empty()));
                Ok(ApplyOutcome { applied_count, failure: failure?, unapplied })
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
                let built = content.reduce_state(realm, |state, history| {
                    state.build_commit(station, timestamp, handoff, &mut entries, history)
                })??;
                let Some(commit) = built.commit else {
                    return Ok(BuildOutcome { verdicts: built.verdicts, commit: None });
                };
                let mut verdicts = built.verdicts.iter();
                bodies.retain(|_| verdicts.next().is_some_and(Result::is_ok));
                realm.summary.builder = Some(*station);
                content.store_commit(realm, &commit, &bodies, None)?;
                let commit = Arc::new(AppliedCommit { commit, bodies });
                self.push_run(realm, vec![Arc::clone(&commit)], None);
                Ok(BuildOutcome { verdicts: built.verdicts, commit: Some(commit) })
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
        let batch = Arc::new(AppliedBatch { runs: self.runs, change_cursor });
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

    fn push_run(
        &mut self,
        realm: &Realm,
        commits: Vec<Arc<AppliedCommit>>,
        certificate: Option<CommitCertificate>,
    ) {
        let Some((first, state)) = commits.first().zip(realm.get_loaded_state()) else { return };
        let membership_changed =
            state.get_last_authority_change() >= first.commit.get_header().number;
        let head = *realm.get_head();
        self.runs.push(AppliedRun { head, commits, certificate, membership_changed });
    }
}
