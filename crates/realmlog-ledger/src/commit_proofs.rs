//! Short proofs that an old commit precedes a later one, built without scanning the log.

use realmlog_crypto::{MountainProof, MountainRange};
use realmlog_protocol::{Hash, RealmId};
use realmlog_store::StoreError;

use crate::content::Content;
use crate::error::Result;
use crate::keys::Key;
use crate::ledger::Ledger;
use crate::realm::Realm;
use crate::realm_reader::RealmReader;
use crate::side_record::SideRecord;

/// The mountain range is stored one leaf before each multiple of this, which is the prefix that a
/// proof needs for every subtree of at least this many leaves.
const STORED_RANGE_INTERVAL: u64 = 256;

impl Ledger {
    /// Proves that commit `number` is under the `history_root` of commit `later_number`. Returns
    /// `None` unless `number < later_number` and the ledger has both.
    pub fn prove_commit(
        &self,
        realm: &RealmId,
        number: u64,
        later_number: u64,
    ) -> Result<Option<MountainProof>> {
        self.read_log(realm, number, |reader| {
            if later_number > reader.view.head.number {
                return Ok(None);
            }
            let mut range = MountainRange::default();
            MountainProof::build_from_prefixes(later_number, number, |index| {
                reader.extend_range(&mut range, index)?;
                Ok((range.clone(), reader.read_commit_hash(index, index)?))
            })
        })
    }
}

/// Returns whether the mountain range that ends with commit `number` is stored.
pub(crate) fn is_range_stored_after(number: u64) -> bool {
    (number + 2).is_multiple_of(STORED_RANGE_INTERVAL)
}

impl Content {
    /// If the range is due, the realm's state must be that after commit `number`.
    pub fn store_commit_hashes_if_due(&self, realm: &Realm, number: u64) {
        if is_range_stored_after(number)
            && let Some(state) = realm.get_loaded_state()
        {
            let (realm, range) = (state.get_realm(), state.get_commit_hashes().clone());
            self.write_side_record(SideRecord::CommitHashes { realm, range });
        }
    }
}

impl RealmReader<'_> {
    /// Extends `range` to the first `leaf_count` commit hashes.
    fn extend_range(
        &mut self,
        range: &mut MountainRange,
        leaf_count: u64,
    ) -> Result<(), StoreError> {
        let id = self.view.head.realm;
        // A crash can lose a stored range and keep its commit, so earlier ones are tried too.
        let multiples = (1..=(leaf_count + 1) / STORED_RANGE_INTERVAL).rev();
        for count in multiples.map(|multiple| multiple * STORED_RANGE_INTERVAL - 1) {
            if count <= range.len() {
                break;
            }
            let (key, start_location) = (Key::CommitHashes(&id, count), self.view.start_location);
            let stored =
                self.content.find_side_record(key, start_location, |record| match record {
                    SideRecord::CommitHashes { realm, range } => {
                        ((realm, range.len()) == (id, count)).then_some(range)
                    }
                    _ => None,
                })?;
            if let Some(stored) = stored {
                *range = stored;
            }
        }
        for number in range.len()..leaf_count {
            range.append(self.read_commit_hash(number, leaf_count)?);
        }
        Ok(())
    }

    /// Reads the hash of commit `number` from its successor. Both numbers are before the head.
    fn read_commit_hash(&mut self, number: u64, last_number: u64) -> Result<Hash, StoreError> {
        if let Some(anchor) = self.find_commit_stub(number + 1)?.and_then(|(_, stub)| stub.anchor) {
            return Ok(anchor.previous_hash);
        }
        let successor = self.read_first_chunk(number + 1, last_number + 1)?;
        successor.get_previous_hash().ok_or_else(|| {
            self.content.build_corruption_error(format!("commit {} is truncated", number + 1))
        })
    }
}
