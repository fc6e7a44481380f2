//! The floor of each realm, and the task that makes floors durable in groups.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use realmlog_engine::pacer::Pacer;
use realmlog_ledger::RedactionChainHash;
use realmlog_protocol::{RealmId, Rejection, reject};
use realmlog_transport::NodeIndex;

use super::ReadGate;
use super::floor_file::{FloorFile, FloorRecord, Header};
use crate::node::Node;

/// The time between two syncs under sustained reads. An occasional read is not delayed.
const SYNC_INTERVAL: Duration = Duration::from_millis(10);
const SYNC_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Set in the commit count of a record that holds a scanned floor.
const SCANNED_FLAG: u64 = 1 << 63;

#[derive(Default)]
struct Floor {
    commit_count: u64,
    redaction_hash: RedactionChainHash,
    /// The sync that makes `commit_count` durable.
    sync_number: u64,
    /// The sync after which the file has a record of the realm.
    first_sync_number: u64,
}

#[derive(Default)]
pub(super) struct Floors {
    header: Header,
    /// The sync that makes `header` durable.
    header_sync_number: u64,
    floors: HashMap<RealmId, Floor>,
    /// The realms whose floors wait for the next sync.
    unsaved_realms: Vec<RealmId>,
    /// See [`super::scanned_floors`]. Each has its commit count, and the sync that makes it durable.
    scanned_floors: HashMap<RealmId, (u64, u64)>,
    needs_replacement: bool,
    needs_empty_sync: bool,
    started_sync_count: u64,
}

/// The outcome of the syncs so far.
#[derive(Clone, Default)]
pub(super) struct SyncProgress {
    pub durable_number: u64,
    /// How long the last successful sync took.
    pub duration: Duration,
    /// The error of the last sync.
    failure: Option<String>,
}

impl Floors {
    pub fn new(header: Header, records: Vec<FloorRecord>) -> Self {
        let (scanned_records, records): (Vec<_>, Vec<_>) =
            records.into_iter().partition(|(_, count, _)| count & SCANNED_FLAG != 0);
        let scanned_floors = HashMap::from_iter(
            scanned_records.into_iter().map(|(realm, count, _)| (realm, (count ^ SCANNED_FLAG, 0))),
        );
        let mut floors = HashMap::default();
        // The last record of a realm counts.
        floors.extend(records.into_iter().map(|(realm, commit_count, redaction_hash)| {
            (realm, Floor { commit_count, redaction_hash, ..Floor::default() })
        }));
        Self { header, floors, scanned_floors, ..Self::default() }
    }

    pub fn get_header(&self) -> Header {
        self.header
    }

    pub fn get_commit_count(&self, realm: &RealmId) -> Option<u64> {
        self.floors.get(realm).map(|floor| floor.commit_count)
    }

    pub fn get_redaction_hash(&self, realm: &RealmId) -> RedactionChainHash {
        self.floors.get(realm).map(|floor| floor.redaction_hash).unwrap_or_default()
    }

    pub fn list_floors(&self) -> impl Iterator<Item = FloorRecord> {
        self.floors.iter().map(|(realm, floor)| (*realm, floor.commit_count, floor.redaction_hash))
    }

    /// Returns the sync after which the floor of `realm` is durably at least `commit_count`.
    pub fn raise_floor(&mut self, (realm, commit_count, redaction_hash): FloorRecord) -> u64 {
        let sync_number = self.started_sync_count + 1;
        let floor = self
            .floors
            .entry(realm)
            .or_insert(Floor { first_sync_number: sync_number, ..Floor::default() });
        if floor.commit_count < commit_count {
            if floor.sync_number != sync_number {
                self.unsaved_realms.push(realm);
            }
            *floor = Floor { commit_count, redaction_hash, sync_number, ..*floor };
        }
        floor.sync_number
    }

    /// Like [`Self::raise_floor`], but may lower the floor.
    pub fn replace_floor(&mut self, record: FloorRecord) -> u64 {
        self.floors.remove(&record.0);
        self.raise_floor(record)
    }

    /// Returns 0 for a realm without a scanned floor.
    pub fn get_scanned_count(&self, realm: &RealmId) -> u64 {
        self.scanned_floors.get(realm).map_or(0, |(commit_count, _)| *commit_count)
    }

    /// Returns the sync after which the scanned floor of `realm` is durably at least `commit_count`.
    pub fn raise_scanned_floor(&mut self, realm: RealmId, commit_count: u64) -> u64 {
        match self.scanned_floors.get(&realm) {
            Some(&(floor, sync_number)) if floor >= commit_count => sync_number,
            _ => self.replace_scanned_floor(realm, commit_count),
        }
    }

    /// Like [`Self::raise_scanned_floor`], but may lower the floor.
    pub fn replace_scanned_floor(&mut self, realm: RealmId, commit_count: u64) -> u64 {
        let sync_number = self.started_sync_count + 1;
        self.scanned_floors.insert(realm, (commit_count, sync_number));
        sync_number
    }

    /// Lists the records of the scanned floors that sync `first_sync_number` or a later one makes durable.
    fn list_scanned_records(&self, first_sync_number: u64) -> Vec<FloorRecord> {
        let floors = self.scanned_floors.iter().filter(|(_, it)| it.1 >= first_sync_number);
        floors.map(|(realm, it)| (*realm, it.0 | SCANNED_FLAG, Default::default())).collect()
    }

    /// Returns the sync that makes `header` durable.
    pub fn set_header(&mut self, header: Header) -> u64 {
        (self.header, self.needs_replacement) = (header, true);
        self.header_sync_number = self.started_sync_count + 1;
        self.header_sync_number
    }

    /// Returns the next sync, which then takes place even if no floor has changed.
    pub fn request_empty_sync(&mut self) -> u64 {
        self.needs_empty_sync = true;
        self.started_sync_count + 1
    }

    /// Returns the sync that makes the floor of `realm` durable, if that is at least `commit_count`.
    pub fn find_sync_number(&self, realm: &RealmId, commit_count: u64) -> Option<u64> {
        let floor = self.floors.get(realm)?;
        (floor.commit_count >= commit_count).then_some(floor.sync_number)
    }

    /// Returns the delegate, and the floors of `realms` that sync `durable_number` lacks. Returns
    /// `None` unless the file names the delegate and each of these realms.
    pub fn plan_delegation(
        &self,
        realms: &[RealmId],
        durable_number: u64,
    ) -> Option<(NodeIndex, Vec<(RealmId, u64)>)> {
        let delegate =
            self.header.delegate.filter(|_| self.header_sync_number <= durable_number)?;
        let floors = realms.iter().filter_map(|realm| self.floors.get_key_value(realm));
        let counts =
            floors.filter(|(_, floor)| floor.sync_number > durable_number).map(|(realm, floor)| {
                (floor.first_sync_number <= durable_number).then_some((*realm, floor.commit_count))
            });
        Some((delegate, counts.collect::<Option<_>>()?))
    }

    /// Raises the floors to the delegate's `records`, and ends the delegation. Does nothing and returns
    /// `false` if the delegate has lost its floors, and has not yet replaced one that this node has.
    pub fn merge_delegated_floors(
        &mut self,
        mut records: Vec<FloorRecord>,
        is_complete: bool,
    ) -> bool {
        records.retain(|(realm, ..)| self.floors.contains_key(realm));
        if !is_complete && records.len() < self.floors.len() {
            return false;
        }
        records.into_iter().for_each(|record| _ = self.raise_floor(record));
        self.set_header(Header { delegate: None, ..self.header });
        true
    }

    /// Forgets every floor. Returns the sync that makes that and `header` durable.
    pub fn reset(&mut self, header: Header) -> u64 {
        self.floors.clear();
        self.unsaved_realms.clear();
        self.scanned_floors.clear();
        self.set_header(header)
    }

    /// Takes the next sync's records, and its header if it replaces the file.
    fn start_sync(&mut self, file: &FloorFile) -> Option<(Option<Header>, Vec<FloorRecord>)> {
        let realms = std::mem::take(&mut self.unsaved_realms);
        let scanned_records = self.list_scanned_records(self.started_sync_count + 1);
        let record_count = realms.len() + scanned_records.len();
        let is_replacement =
            std::mem::take(&mut self.needs_replacement) || !file.has_space(record_count);
        if !std::mem::take(&mut self.needs_empty_sync) && record_count == 0 && !is_replacement {
            return None;
        }
        self.started_sync_count += 1;
        let build_record = |realm: &RealmId| {
            let floor = &self.floors[realm];
            (*realm, floor.commit_count, floor.redaction_hash)
        };
        Some(match is_replacement {
            true => (
                Some(self.header),
                self.list_floors().chain(self.list_scanned_records(0)).collect(),
            ),
            false => (None, realms.iter().map(build_record).chain(scanned_records).collect()),
        })
    }
}

impl Node {
    /// Returns once sync `sync_number` or a later one has succeeded.
    pub(super) async fn wait_for_floor_sync(&self, sync_number: u64) -> Result<(), Rejection> {
        let gate = &self.read_gate;
        let is_durable = |progress: &SyncProgress| progress.durable_number >= sync_number;
        if is_durable(&gate.sync_progress.borrow()) {
            return Ok(());
        }
        gate.sync_requested.notify_one();
        let mut receiver = gate.sync_progress.subscribe();
        let wait = receiver.wait_for(|progress| is_durable(progress) || progress.failure.is_some());
        let _ = tokio::time::timeout(SYNC_TIMEOUT, wait).await;
        match &*gate.sync_progress.borrow() {
            progress if is_durable(progress) => Ok(()),
            SyncProgress { failure, .. } => Err(reject!(
                StorageUnavailable,
                "this node cannot record the position of a read: {}",
                failure.as_deref().unwrap_or("the sync timed out")
            )),
        }
    }
}

impl ReadGate {
    /// Calls `prepare_sync` and then writes the changed floors. Returns false if there are none. Blocks.
    pub(super) fn sync_floors(
        &self,
        prepare_sync: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<bool> {
        let mut file = self.file.lock();
        let (sync, durable_number) = {
            let floors = &mut self.state.write().floors;
            (floors.start_sync(&file), floors.started_sync_count)
        };
        let Some((header, records)) = sync else { return Ok(false) };
        let started_at = Instant::now();
        let result = prepare_sync().and_then(|()| match header {
            Some(header) => file.replace_floors(header, &records),
            None => file.append_floors(&records),
        });
        let Err(error) = result else {
            let duration = started_at.elapsed();
            self.sync_progress.send_replace(SyncProgress {
                durable_number,
                duration,
                failure: None,
            });
            return Ok(true);
        };
        self.sync_progress.send_modify(|progress| {
            if progress.failure.replace(error.to_string()).is_none() {
                tracing::warn!(%error, "cannot record served positions; reads of newer commits fail");
            }
        });
        self.state.write().floors.needs_replacement = true;
        Err(error)
    }
}

/// Syncs only on request, so a node without readers writes nothing.
pub(super) async fn run_floor_syncs(node: Arc<Node>) {
    let (gate, mut pacer) = (&node.read_gate, Pacer::new(SYNC_INTERVAL, SYNC_INTERVAL));
    loop {
        gate.sync_requested.notified().await;
        let delay = pacer.compute_delay(Instant::now());
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let (started_at, shared_gate) = (Instant::now(), gate.clone());
        let (mirror, counters) = (node.ledgers.mirror.clone(), node.counters.clone());
        let prepare_sync = move || {
            // A sync is counted before any answer that waits for it.
            counters.read_gate_syncs.add(1);
            // The page cache outlives a killed process, which then still reaches its floors.
            mirror.flush().map_err(io::Error::other)
        };
        let sync = move || shared_gate.sync_floors(prepare_sync);
        match tokio::task::spawn_blocking(sync).await {
            Ok(Ok(false)) => {}
            Ok(Ok(true)) => pacer.charge_batch(started_at, 0),
            Ok(Err(_)) => {
                tokio::time::sleep(RETRY_DELAY).await;
                gate.sync_requested.notify_one();
            }
            Err(_) => return,
        }
    }
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::Hash;

    use super::*;

    const REALMS: [RealmId; 3] =
        [RealmId(Hash([1; 32])), RealmId(Hash([2; 32])), RealmId(Hash([3; 32]))];
    const HEADER: Header = Header { raft_id: Some(7), is_complete: true, delegate: Some(2) };

    fn build_record(realm_index: usize, commit_count: u64) -> FloorRecord {
        (REALMS[realm_index], commit_count, RedactionChainHash::default())
    }

    #[test]
    fn floors_are_delegated_only_once_the_file_names_the_delegate_and_their_realms() {
        let mut floors =
            Floors::new(Header::default(), vec![build_record(0, 5), build_record(1, 5)]);
        floors.raise_floor(build_record(0, 6));
        assert_eq!(floors.plan_delegation(&REALMS, 0), None);
        assert_eq!(floors.set_header(HEADER), 1);
        assert_eq!(floors.plan_delegation(&REALMS, 0), None);

        floors.started_sync_count = 1;
        floors.raise_floor(build_record(0, 7));
        assert_eq!(floors.plan_delegation(&REALMS, 1), Some((2, vec![(REALMS[0], 7)])));
        floors.raise_floor(build_record(2, 1));
        assert_eq!(floors.plan_delegation(&REALMS, 1), None);
    }

    #[test]
    fn delegated_floors_raise_own_floors_unless_the_delegate_may_have_lost_one() {
        let mut floors = Floors::new(HEADER, vec![build_record(0, 5), build_record(1, 5)]);
        assert!(
            !floors.merge_delegated_floors(vec![build_record(0, 9), build_record(2, 9)], false)
        );
        assert_eq!(floors.get_header(), HEADER);

        let records = vec![build_record(0, 9), build_record(1, 3), build_record(2, 9)];
        assert!(floors.merge_delegated_floors(records, false));
        assert_eq!(REALMS.map(|realm| floors.get_commit_count(&realm)), [Some(9), Some(5), None]);
        assert_eq!(floors.get_header(), Header { delegate: None, ..HEADER });
    }
}
