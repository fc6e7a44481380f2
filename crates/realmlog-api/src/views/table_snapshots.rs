//! The policies and claims of a realm as of one commit, kept while a client reads the changes up to it.
//!
//! The log cannot give them cheaply: a record's policies are as old as the record.

use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_client::Head;
use realmlog_core::RecordTable;
use realmlog_ledger::LogId;
use realmlog_protocol::{StoredPolicy, TaskState};

use super::build_head;
use crate::error::Result;
use crate::reader::RealmSource;

/// A snapshot shares its memory with the state, and keeps alive what later commits replace.
const MAX_SNAPSHOTS: usize = 16;
/// A snapshot is kept for this long after each use.
const KEEP_DURATION: Duration = Duration::from_secs(5);

pub(crate) struct TableSnapshot {
    pub head: Head,
    pub protections: RecordTable<StoredPolicy>,
    pub reservations: RecordTable<StoredPolicy>,
    pub tasks: RecordTable<TaskState>,
}

/// By log and commit number.
#[derive(Default)]
pub(super) struct TableSnapshots(Mutex<HashMap<(LogId, u64), Weak<TableSnapshot>>>);

impl RealmSource<'_> {
    pub fn create_table_snapshot(&self) -> Result<Arc<TableSnapshot>> {
        self.read_state(|state| {
            let (protections, reservations) = state.clone_policy_tables();
            let (head, tasks) =
                (build_head(state)?, state.get_tasks().cloned().unwrap_or_default());
            Ok(Arc::new(TableSnapshot { head, protections, reservations, tasks }))
        })
    }

    pub fn find_table_snapshot(&self, commit_number: u64) -> Option<Arc<TableSnapshot>> {
        let key = (self.ledger.get_log_id(&self.realm)?, commit_number);
        self.api.views.table_snapshots.0.lock().get(&key)?.upgrade()
    }

    /// Keeps `snapshot` for a client's next request, unless the node has too many.
    pub fn keep_table_snapshot(&self, log_id: LogId, snapshot: Arc<TableSnapshot>) {
        let key = (log_id, snapshot.head.commit_number);
        let mut snapshots = self.api.views.table_snapshots.0.lock();
        snapshots.retain(|_, snapshot| snapshot.strong_count() > 0);
        if snapshots.len() >= MAX_SNAPSHOTS && !snapshots.contains_key(&key) {
            return;
        }
        let snapshot = snapshots.get(&key).and_then(Weak::upgrade).unwrap_or(snapshot);
        snapshots.insert(key, Arc::downgrade(&snapshot));
        self.api.read_pool.runtime.get_handle().spawn(async move {
            tokio::time::sleep(KEEP_DURATION).await;
            drop(snapshot);
        });
    }
}
