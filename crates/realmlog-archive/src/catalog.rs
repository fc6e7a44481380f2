//! The list of volumes, which is replicated state in the governed ledger.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_ledger::{Ledger, LedgerBatch, LedgerError};
use realmlog_protocol::{Domain, Hash, KeyEpoch, RealmId, decode, encode};

use crate::error::{ArchiveError, Result};
use crate::volume::{Part, Volume};

/// The metadata of [`RealmId::ZERO`] that holds the [`Catalog`].
const METADATA_NAME: &str = "archive";
/// The realm metadata that counts the redactions after a realm's close that the archive has applied.
const CLOSED_REDACTIONS_METADATA_NAME: &str = "archived_closed_redactions";

/// The part of the catalog that is in memory. Each volume is a control record.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Catalog {
    /// The number of volumes.
    pub volume_count: u64,
    /// The length of all their objects, without expired ones.
    pub byte_count: u64,
    /// The message bodies of this many volumes have expired.
    pub(crate) expired_volume_count: u64,
    /// Keeps signers from choosing ids that share an index page. The first volume sets it.
    pub(crate) index_seed: Hash,
    pub(crate) sweeps: Vec<Sweep>,
    /// The volumes with a redaction that damage has kept from erasing a body.
    pub(crate) deferred_erasures: Vec<u64>,
}

/// The archived commits of one realm whose bodies must all be erased.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sweep {
    pub(crate) realm: RealmId,
    pub(crate) commit_count: u64,
    /// Later volumes belong to a later copy of the realm.
    pub(crate) volume_count: u64,
}

/// The commits of one realm in a volume.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ArchivedCommits {
    pub(crate) realm: RealmId,
    pub(crate) numbers: Range<u64>,
    /// A commit before which no basis is accepted any more, if that has advanced.
    pub(crate) oldest_basis: Option<u64>,
}

/// A change of the catalog, for the Raft log.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum CatalogUpdate {
    /// Lists a volume whose objects have been verified, with the commits that it adds to the archive.
    /// It has further copies of commits of `copied_realms`, maybe with bodies that the others lack.
    AddVolume {
        volume: Box<Volume>,
        index_seed: Hash,
        commits: Vec<ArchivedCommits>,
        copied_realms: Vec<RealmId>,
    },
    /// The message bodies of the volumes in `numbers`, `byte_count` bytes, have been deleted.
    ExpireMessages { numbers: Range<u64>, byte_count: u64 },
    /// The bodies of this sweep have been erased.
    FinishSweep(Sweep),
    /// The bodies that the first `count` redactions of the closed `realm` cover have been erased.
    FinishClosedRedactions { realm: RealmId, count: u64 },
    /// The bodies that the redactions in this volume cover have been erased.
    FinishDeferredErasure(u64),
}

impl Catalog {
    /// Reads the catalog of the `governed` ledger.
    pub fn read(governed: &Ledger) -> Self {
        let value = governed.get_realm_metadata(&RealmId::ZERO, METADATA_NAME);
        value.map_or_else(Self::default, |value| decode(&value).expect("`write` has encoded it"))
    }

    /// Schedules the erasure of the archived bodies of `realm`, which `batch` is about to drop.
    pub fn schedule_sweep(
        governed: &Ledger,
        batch: &mut LedgerBatch,
        realm: RealmId,
    ) -> Result<(), LedgerError> {
        let (mut catalog, commit_count) =
            (Self::read(governed), governed.count_remote_commits(&realm));
        if commit_count == 0 {
            return Ok(());
        }
        batch.set_realm_metadata(&realm, CLOSED_REDACTIONS_METADATA_NAME, None)?;
        catalog.sweeps.push(Sweep { realm, commit_count, volume_count: catalog.volume_count });
        catalog.write(batch)
    }

    fn write(&self, batch: &mut LedgerBatch) -> Result<(), LedgerError> {
        batch.set_realm_metadata(&RealmId::ZERO, METADATA_NAME, Some(encode(self).into()))
    }
}

impl CatalogUpdate {
    /// Returns the name of the manifest if the update lists the archive's first volume.
    pub fn get_first_manifest_name(&self) -> Option<String> {
        let Self::AddVolume { volume, .. } = self else { return None };
        (volume.id.number == 0).then(|| volume.get_name(Part::Manifest))
    }

    /// Returns `false`, having changed nothing, if the update was prepared from another state or in
    /// another key epoch. It reads nothing from the archive.
    pub fn apply(
        &self,
        governed: &Ledger,
        batch: &mut LedgerBatch,
        key_epoch: Option<KeyEpoch>,
    ) -> Result<bool, LedgerError> {
        let mut catalog = Catalog::read(governed);
        match self {
            Self::AddVolume { volume, index_seed, commits, copied_realms } => {
                let extends_prefix = |ArchivedCommits { realm, numbers, .. }: &ArchivedCommits| {
                    governed.get_head(realm).is_some_and(|head| numbers.end <= head.number + 1)
                        && governed.count_remote_commits(realm) == numbers.start
                };
                if volume.id.number != catalog.volume_count
                    || !(volume.is_adopted || Some(volume.id.key_epoch) == key_epoch)
                    || !commits.iter().all(extends_prefix)
                {
                    return Ok(false);
                }
                batch.append_control_record(&[compute_key(volume.id.number)], &encode(volume))?;
                catalog.volume_count += 1;
                catalog.byte_count += volume.lengths.iter().sum::<u64>();
                catalog.index_seed = *index_seed;
                catalog
                    .deferred_erasures
                    .extend(volume.has_deferred_erasure.then_some(volume.id.number));
                // A reader that sees a longer prefix must find its volume.
                catalog.write(batch)?;
                for realm in copied_realms {
                    governed.forget_remote_commits(realm);
                }
                for ArchivedCommits { realm, numbers, oldest_basis } in commits {
                    batch.extend_remote_prefix(realm, numbers.end, *oldest_basis)?;
                }
                return Ok(true);
            }
            Self::ExpireMessages { numbers, .. }
                if numbers.start != catalog.expired_volume_count =>
            {
                return Ok(false);
            }
            Self::ExpireMessages { numbers, byte_count } => {
                catalog.expired_volume_count = numbers.end;
                catalog.byte_count -= byte_count;
                governed.forget_all_remote_commits();
            }
            Self::FinishClosedRedactions { realm, .. }
                if governed.count_remote_commits(realm) == 0 =>
            {
                return Ok(false);
            }
            Self::FinishClosedRedactions { realm, count } => {
                let value = Some(encode(count).into());
                batch.set_realm_metadata(realm, CLOSED_REDACTIONS_METADATA_NAME, value)?;
            }
            Self::FinishDeferredErasure(number) => {
                catalog.deferred_erasures.retain(|other| other != number)
            }
            Self::FinishSweep(sweep) => catalog.sweeps.retain(|other| other != sweep),
        }
        catalog.write(batch).map(|()| true)
    }
}

pub(crate) fn count_finished_closed_redactions(governed: &Ledger, realm: &RealmId) -> u64 {
    let value = governed.get_realm_metadata(realm, CLOSED_REDACTIONS_METADATA_NAME);
    value.and_then(|value| decode(&value).ok()).unwrap_or(0)
}

pub(crate) fn read_volume(governed: &Ledger, number: u64) -> Result<Volume> {
    let record = governed.find_control_record(&compute_key(number))?;
    let volume = record.and_then(|(_, value)| decode(&value).ok());
    volume.ok_or_else(|| ArchiveError::Catalog(format!("it has no volume {number}")))
}

fn compute_key(number: u64) -> Hash {
    Domain::StateKey.hash(&("archive volume", number))
}
