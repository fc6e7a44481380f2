//! Records in the governed ledger's control log. They use no memory.

use std::sync::Weak;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use realmlog_core::RevocationHistory;
use realmlog_ledger::{Ledger, LedgerBatch, LedgerError};
use realmlog_protocol::{
    Domain, EventId, EvidenceId, GrantId, Hash, KeyEpoch, OrganizationId, PersonId, RealmId,
    Rejection, Timestamp, decode, encode, reject,
};

use super::AddressKey;
use super::{Machine, SignedCheckpoint, build_restoration};

/// The most checkpoints in one [`RecordKey::ReplacedCheckpoints`].
pub(crate) const MAX_REPLACED_CHECKPOINTS: usize = 8;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum RecordKey {
    /// The header and content of the control commit of this number.
    ControlCommit(u64),
    /// The evidence id of this grant's bundle.
    Credential(GrantId),
    /// A value that the station does not interpret.
    Annotation(Hash),
    /// The number of the commit that revoked this grant, once the control state has given it up.
    Revocation(GrantId),
    /// Empty. From here on, proposals are applied by the rules of this version.
    MachineVersion(u32),
    /// The key epoch in which the station last halted without an unfinished recovery, or the
    /// [`Self::UncheckedKeyEpoch`] of that time. It is written again at each such halt.
    /// A replica that an earlier build halted has a lower value or none.
    HaltKeyEpoch,
    /// The highest commit number that a peer showed of this realm while the station held none of it.
    AwaitedCommit(RealmId),
    /// The random value from which the keys of the archive's volumes derive.
    ArchiveSecret,
    /// The recovery under this key epoch has taken this step. Empty, unless it skipped the whole store.
    ArchiveRecovery(KeyEpoch, ArchiveStep),
    /// The time and commit number of the latest revocation of all grants of this person.
    PersonRevocation(PersonId),
    /// The checkpoints of this organization that ones of other key epochs have replaced, oldest first.
    ReplacedCheckpoints(OrganizationId),
    /// The seed of the generations that start under the key of this certificate.
    GenerationSeed(EvidenceId),
    /// The code with which rule V8 has refused this event for its target's role.
    RoleRefusal(EventId),
    /// The key epoch and the time at which a recovery last let the station sign again.
    LastRecovery,
    /// The organizations that had reported when a recovery last ended.
    LastRecoveryReporters,
    /// The keys that the `Command::PutAnnotations` with this index has stored.
    AnnotationBatch(u32),
    /// The number of those batches that listed volumes hold. It is written again as it grows.
    ArchivedAnnotationBatchCount,
    /// The headers of the commits with which this station has started a generation of this realm.
    SuccessionHeaders(RealmId),
    /// The epoch of [`Self::LastRecovery`] and the length of the log with which this realm has opened
    /// while the station signed.
    LateOpening(RealmId),
    /// The optional epoch of the earliest retired key of which a partner may hold commits that the station
    /// lacks. It needs `RELEASE_0_4_VERSION`.
    UncheckedKeyEpoch,
    /// The value from which the [`AddressKey`] derives. It is stored only if no such key exists yet.
    AddressKeySeed,
    /// Which organizations have yet to answer about each retired key. It is written again, like
    /// [`Self::UncheckedKeyEpoch`], and needs `RELEASE_0_4_VERSION`.
    RotationLog,
    /// The epoch of the leader's key, and the later one for which a peer has refused it. It is written
    /// again, and needs `RELEASE_0_4_VERSION`.
    Retirement,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum ArchiveStep {
    /// The operator has given up the volumes that are damaged.
    DamageSkipped,
    Finished,
    /// The adoption writes volumes of its own. It needs `INTEGRITY_VERSION`.
    RewriteStarted,
    /// The operator has given up the store after the adoption. It needs `INTEGRITY_VERSION`.
    SearchSkipped,
}

impl RecordKey {
    pub fn read_value(&self, ledger: &Ledger) -> Result<Option<Bytes>, LedgerError> {
        Ok(ledger.find_control_record(&self.compute_hash())?.map(|(_, value)| value))
    }

    pub(super) fn write_value(
        &self,
        batch: &mut LedgerBatch<'_>,
        value: &[u8],
    ) -> Result<(), LedgerError> {
        batch.append_control_record(&[self.compute_hash()], value).map(drop)
    }

    fn compute_hash(&self) -> Hash {
        Domain::StateKey.hash(&("station record", self))
    }
}

impl Machine {
    pub(super) fn put_records(
        &self,
        batch: &mut LedgerBatch<'_>,
        records: &[(RecordKey, Bytes)],
    ) -> Result<(), LedgerError> {
        for (key, value) in records {
            let exists = match key {
                RecordKey::AddressKeySeed => AddressKey::read(&self.ledger)?.is_some(),
                RecordKey::UncheckedKeyEpoch | RecordKey::RotationLog => false,
                RecordKey::Retirement => {
                    *self.shared.state.read().cached_retirement.write() = Some(decode(value).ok());
                    false
                }
                _ => key.read_value(&self.ledger)?.is_some(),
            };
            if !exists {
                key.write_value(batch, value)?;
            }
        }
        Ok(())
    }
}

/// Reads the value of [`RecordKey::ReplacedCheckpoints`].
pub(crate) fn read_replaced_checkpoints(
    ledger: &Ledger,
    organization: OrganizationId,
) -> Result<Vec<SignedCheckpoint>, LedgerError> {
    let value = RecordKey::ReplacedCheckpoints(organization).read_value(ledger)?;
    Ok(value.and_then(|value| decode(&value).ok()).unwrap_or_default())
}

/// Reads the value of [`RecordKey::LastRecovery`].
pub(crate) fn read_last_recovery(
    ledger: &Ledger,
) -> Result<Option<(KeyEpoch, Timestamp)>, LedgerError> {
    Ok(RecordKey::LastRecovery.read_value(ledger)?.and_then(|value| decode(&value).ok()))
}

/// The revocations that [`write_revocation_history`] has stored in a governed ledger.
#[derive(Debug)]
pub(super) struct StoredRevocations(pub Weak<Ledger>);

impl StoredRevocations {
    /// Reads and decodes the record `key`, which is about the revocation of `grant`.
    fn read_record<T: BorshDeserialize>(
        &self,
        key: RecordKey,
        grant: &GrantId,
    ) -> Result<Option<T>, Rejection> {
        let reject_read = |reason: &dyn std::fmt::Display| {
            reject!(StorageUnavailable, "cannot read the revocation of grant {grant}: {reason}")
        };
        let ledger = self.0.upgrade().ok_or_else(|| reject_read(&"the ledger is closed"))?;
        let value = key.read_value(&ledger).map_err(|error| reject_read(&error))?;
        value.map(|value| decode(&value).map_err(|error| reject_read(&error))).transpose()
    }
}

impl RevocationHistory for StoredRevocations {
    fn find_revocation_commit(&self, grant: &GrantId) -> Result<Option<u64>, Rejection> {
        self.read_record(RecordKey::Revocation(*grant), grant)
    }

    fn is_restored(&self, revocation_id: &GrantId) -> Result<bool, Rejection> {
        let key = RecordKey::Annotation(build_restoration(revocation_id).key);
        Ok(self.read_record::<()>(key, revocation_id)?.is_some())
    }
}

/// Stores the commit number of each revoked grant.
pub(super) fn write_revocation_history(
    batch: &mut LedgerBatch<'_>,
    revocations: &[(GrantId, u64)],
) -> Result<(), LedgerError> {
    revocations.iter().try_for_each(|(grant, commit_number)| {
        RecordKey::Revocation(*grant).write_value(batch, &encode(commit_number))
    })
}
