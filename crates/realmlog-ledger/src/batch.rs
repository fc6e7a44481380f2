//! The write interface.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use realmlog_protocol::{Body, CommitCertificate, Cursor, OrganizationId, RealmId};

use crate::applied::{AppliedBatch, AppliedRun, CommitNotice};
use crate::error::{LedgerError, Result};
use crate::ledger::{Ledger, LedgerKind};
use crate::realm::Realm;
use crate::side_record::SideRecord;

/// A busy mirror writes its buffers at most this often. A crash loses only what it can fetch again.
const MIRROR_FLUSH_INTERVAL: Duration = Duration::from_secs(1);

/// A sequence of writes that share one notification. Each write is readable when it returns.
///
/// A batch holds no lock, and batches may overlap. Listeners see a realm's commits in order if the
/// realm is in one unfinished batch at a time.
#[must_use = "listeners are called by `finish`"]
pub struct LedgerBatch<'a> {
    pub(crate) ledger: &'a Ledger,
    pub(crate) runs: Vec<AppliedRun>,
    pub(crate) copied_commits: Vec<CommitNotice>,
    pub(crate) copy_frame_bytes: usize,
    /// Whether the batch wrote something that cannot be fetched again.
    pub(crate) needs_flush: bool,
}

impl Ledger {
    /// Starts a batch of writes.
    pub fn begin_batch(&self) -> LedgerBatch<'_> {
        LedgerBatch {
            ledger: self,
            runs: Vec::new(),
            copied_commits: Vec::new(),

            copy_frame_bytes: 0,
            needs_flush: false,
        }
    }
}

impl LedgerBatch<'_> {
    /// Returns the size of the copy stream's frame after this batch's last run. The caller bounds it
    /// with [`Ledger::take_copy_frame`].
    pub fn get_copy_frame_bytes(&self) -> usize {
        self.copy_frame_bytes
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
        if shared.read(|content| shared.seal_full_span(content))? {
            self.ledger.maintenance.wake();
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
