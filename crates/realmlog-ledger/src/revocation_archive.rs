//! The part of the evidence cache's revocation index that is on disk.
//!
//! It lives only as long as the process: a restart loads the logs from the ledgers again.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_core::{Branch, IndexedRevocation, LogHandle, RevocationArchive};
use realmlog_protocol::{EvidenceId, GrantId, OrganizationId};
use realmlog_store::codec::{read_borsh, write_borsh};
use realmlog_store::disk::Disk;
use realmlog_store::{DEFAULT_SEGMENT_BYTES, IndexKey, Store};

use crate::error::Result;
use crate::priority::{ThreadPriority, lower_thread_priority};

/// Record bytes after which their index entries leave memory: 98,000 entries, which use 4.5 MB.
const CHECKPOINT_BYTES: u64 = 10 << 20;
/// If checkpoints fall this far behind, the inserting thread waits for the disk.
const MAX_UNSAVED_BYTES: u64 = 4 * CHECKPOINT_BYTES;

#[derive(BorshSerialize, BorshDeserialize)]
enum ArchiveRecord {
    Entry(IndexedRevocation),
    Branch { index: u32, branch: Branch },
}

/// A [`RevocationArchive`] in a directory of its own, at 145 bytes per entry.
pub struct DiskRevocationArchive {
    store: Arc<Store>,
    /// The end of the records when the last checkpoint began.
    checkpoint_start: AtomicU64,
}

impl DiskRevocationArchive {
    /// Creates an empty archive in `directory`, and discards what that held. Blocks.
    pub fn create(directory: &Path, disk: Disk) -> Result<Self> {
        let open_store = || Store::open(directory, disk.clone(), DEFAULT_SEGMENT_BYTES);
        let store = match open_store() {
            // Reusing an empty store needs no free space.
            Ok(store) if store.get_checkpoint_ends().get_total_bytes() == 0 => store,
            _ => {
                realmlog_store::clear_directory(directory, &disk)?;
                open_store()?
            }
        };
        store.discard_tail(store.get_checkpoint_ends())?;
        Ok(Self { store: Arc::new(store), checkpoint_start: AtomicU64::new(0) })
    }

    fn hash_id(&self, id: &EvidenceId) -> IndexKey {
        self.store.get_key_hasher().hash_id(0, id.as_bytes())
    }

    fn hash_grant(&self, organization: &OrganizationId, grant: &GrantId) -> IndexKey {
        let hasher = self.store.get_key_hasher();
        IndexKey(
            hasher.hash_id(1, organization.as_bytes()).0 ^ hasher.hash_id(2, grant.as_bytes()).0,
        )
    }

    fn hash_branch_index(&self, index: u32) -> IndexKey {
        self.store.get_key_hasher().hash_sequence_number(3, &[0; 32], index.into())
    }

    fn find_entry(
        &self,
        key: IndexKey,
        is_match: impl Fn(&IndexedRevocation) -> bool,
    ) -> Option<IndexedRevocation> {
        self.find_record(key, |record| match record {
            ArchiveRecord::Entry(entry) if is_match(&entry) => Some(entry),
            _ => None,
        })
    }

    /// Panics if a read fails, which stops the node: any answer could be a wrong verdict.
    fn find_record<T>(
        &self,
        key: IndexKey,
        select: impl Fn(ArchiveRecord) -> Option<T>,
    ) -> Option<T> {
        let result = self.store.find_by_key(key, 0, |location| {
            let mut reader = self.store.create_reader();
            let record = reader.read_record(location)?;
            Ok(select(reader.decode_record(&record, |input, _| read_borsh(input))?))
        });
        result.unwrap_or_else(|error| {
            panic!("cannot read the revocation index, which a restart rebuilds: {error}")
        })
    }

    fn write_entries(&self) -> realmlog_store::Result<()> {
        let store = Arc::clone(&self.store);
        store.flush()?;
        let saved_end = store.get_checkpoint_ends().get_record_end();
        let end = store.get_ends().get_record_end();
        let claim_checkpoint = |start: u64| (end >= start + CHECKPOINT_BYTES).then_some(end);
        if self
            .checkpoint_start
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, claim_checkpoint)
            .is_err()
        {
            return Ok(());
        }
        let position = store.begin_checkpoint();
        if end - saved_end >= MAX_UNSAVED_BYTES {
            return store.write_checkpoint(&position, |_| Ok(())).map(drop);
        }
        thread::Builder::new().name("revocations".to_owned()).spawn(move || {
            lower_thread_priority(ThreadPriority::Background);
            let result = store.write_checkpoint(&position, |_| Ok(()));
            if let Err(error) = result.and_then(|_| store.merge_index_runs()) {
                tracing::warn!(%error, "cannot write a run of the revocation index");
            }
        })?;
        Ok(())
    }
}

impl RevocationArchive for DiskRevocationArchive {
    fn insert_entries(&self, entries: &[IndexedRevocation]) {
        let mut writer = self.store.lock_writer();
        for entry in entries {
            let location = writer
                .append_record(|_, output| write_borsh(&ArchiveRecord::Entry(*entry), output));
            writer.insert_key(self.hash_id(&entry.id), location);
            writer.insert_key(self.hash_grant(&entry.organization, &entry.grant), location);
        }
    }

    fn insert_branches(&self, first_index: u32, branches: &[Branch]) {
        let mut writer = self.store.lock_writer();
        for (index, &branch) in (first_index..).zip(branches) {
            let record = ArchiveRecord::Branch { index, branch };
            let location = writer.append_record(|_, output| write_borsh(&record, output));
            writer.insert_key(self.hash_branch_index(index), location);
        }
    }

    fn find_branch(&self, expected_index: u32) -> Option<Branch> {
        self.find_record(self.hash_branch_index(expected_index), |record| match record {
            ArchiveRecord::Branch { index, branch } if index == expected_index => Some(branch),
            _ => None,
        })
    }

    fn flush_entries(&self) {
        if let Err(error) = self.write_entries() {
            tracing::warn!(%error, "cannot write the revocation index, which stays in memory");
        }
    }

    fn find_log(&self, id: &EvidenceId) -> Option<LogHandle> {
        self.find_entry(self.hash_id(id), |entry| entry.id == *id).map(|entry| entry.log)
    }

    fn has_revocation(
        &self,
        organization: &OrganizationId,
        grant: &GrantId,
        is_selected: &dyn Fn(LogHandle) -> bool,
    ) -> bool {
        let is_match = |entry: &IndexedRevocation| {
            (entry.organization, entry.grant) == (*organization, *grant) && is_selected(entry.log)
        };
        self.find_entry(self.hash_grant(organization, grant), is_match).is_some()
    }
}
