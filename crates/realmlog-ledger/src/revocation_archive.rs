//! The part of the evidence cache's revocation index that is on disk.
//!
//! It lives only as long as the process: a restart loads the logs from the ledgers again.

use std::path::Path;
use std::sync::Arc;
use std::thread;

use realmlog_core::{IndexedRevocation, LogHandle, RevocationArchive};
use realmlog_protocol::{EvidenceId, GrantId, OrganizationId};
use realmlog_store::codec::{read_borsh, write_borsh};
use realmlog_store::disk::Disk;
use realmlog_store::{DEFAULT_SEGMENT_BYTES, IndexKey, Store};

use crate::error::Result;
use crate::priority::{ThreadPriority, lower_thread_priority};

/// Record bytes after which their index entries leave memory: 98,000 entries, which use 4.5 MB.
const CHECKPOINT_BYTES: u64 = 10 << 20;

/// A [`RevocationArchive`] in a directory of its own, at 144 bytes per entry.
pub struct DiskRevocationArchive(Arc<Store>);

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
        Ok(Self(Arc::new(store)))
    }

    fn hash_id(&self, id: &EvidenceId) -> IndexKey {
        self.0.get_key_hasher().hash_id(0, id.as_bytes())
    }

    fn hash_grant(&self, organization: &OrganizationId, grant: &GrantId) -> IndexKey {
        let hasher = self.0.get_key_hasher();
        IndexKey(
            hasher.hash_id(1, organization.as_bytes()).0 ^ hasher.hash_id(2, grant.as_bytes()).0,
        )
    }

    /// Panics if a read fails, which stops the node: any answer could be a wrong verdict.
    fn find_entry(
        &self,
        key: IndexKey,
        is_match: impl Fn(&IndexedRevocation) -> bool,
    ) -> Option<IndexedRevocation> {
        let result = self.0.find_by_key(key, 0, |location| {
            let mut reader = self.0.create_reader();
            let record = reader.read_record(location)?;
            Ok(Some(reader.decode_record(&record, |input, _| read_borsh(input))?).filter(&is_match))
        });
        result.unwrap_or_else(|error| {
            panic!("cannot read the revocation index, which a restart rebuilds: {error}")
        })
    }

    fn write_entries(&self) -> realmlog_store::Result<()> {
        let store = Arc::clone(&self.0);
        store.flush()?;
        let checkpoint_end = store.get_checkpoint_ends().get_record_end();
        if store.get_ends().get_record_end() - checkpoint_end < CHECKPOINT_BYTES {
            return Ok(());
        }
        store.write_checkpoint(&store.begin_checkpoint(), |_| Ok(()))?;
        thread::Builder::new().name("revocation-merge".to_owned()).spawn(move || {
            lower_thread_priority(ThreadPriority::Background);
            if let Err(error) = store.merge_index_runs() {
                tracing::warn!(%error, "cannot merge the revocation index");
            }
        })?;
        Ok(())
    }
}

impl RevocationArchive for DiskRevocationArchive {
    fn insert_entries(&self, entries: &[IndexedRevocation]) {
        let mut writer = self.0.lock_writer();
        for entry in entries {
            let location = writer.append_record(|_, output| write_borsh(entry, output));
            writer.insert_key(self.hash_id(&entry.id), location);
            writer.insert_key(self.hash_grant(&entry.organization, &entry.grant), location);
        }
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
