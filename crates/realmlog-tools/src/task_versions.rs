//! Remembers the record versions that the actions on tasks show, which later writes expect.

use anyhow::Result;
use realmlog_client::{RecordView, Task};
use realmlog_protocol::ExpectedVersion;

use crate::record_access::{ABSENT_FINGERPRINT, RecordAccess, compute_fingerprint, describe_read};
use crate::seen_version::Observation;
use crate::seen_versions::register_cancellation;

impl RecordAccess<'_> {
    pub fn observe_task_claim(&self, Task { claim, record, .. }: &Task) {
        let version = ExpectedVersion::Exact(claim.version);
        self.store_own_write(&claim.key, version, compute_fingerprint(&record.value), true);
        register_cancellation(self.compute_id(&claim.key), Observation::CancelledClaim);
    }

    /// After a release or the loss of a claim, a read replaces the claim's version.
    pub(crate) fn observe_claim_end(&self, key: &str) {
        self.store_outcome(key, Observation::WriteConflict);
    }

    pub(crate) fn observe_task_completion(&self, key: &str) {
        self.store_own_write(key, ExpectedVersion::Absent, ABSENT_FINGERPRINT, false);
    }

    /// `version` is that of the put which has queued the value of `record` again.
    pub(crate) fn observe_task_retry(&self, key: &str, record: &RecordView, version: u64) {
        let fingerprint = compute_fingerprint(&record.value);
        self.store_own_write(key, ExpectedVersion::Exact(version), fingerprint, false);
    }

    pub fn observe_dead_tasks(&self, views: &[RecordView]) -> Result<()> {
        let describe = |view: &RecordView| {
            let read = describe_read(Some((view.version, &view.value)));
            Some((self.compute_id(view.key.as_ref()?), read))
        };
        self.store_reads(views.iter().filter_map(describe).collect())
    }

    fn store_own_write(
        &self,
        key: &str,
        version: ExpectedVersion,
        fingerprint: u64,
        is_claim: bool,
    ) {
        let fingerprint = Some(fingerprint);
        let write = Observation::Write { version, fingerprint, is_claim, is_conditional: true };
        self.store_outcome(key, write);
    }
}
