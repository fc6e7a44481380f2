//! The floor of each realm, and the task that makes floors durable in groups.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use realmlog_engine::pacer::Pacer;
use realmlog_ledger::RedactionChainHash;
use realmlog_protocol::{RealmId, Rejection, reject};

use super::floor_file::{FloorFile, FloorRecord, Header};
use crate::node::Node;

/// The time between two syncs under sustained reads. An occasional read is not delayed.
const SYNC_INTERVAL: Duration = Duration::from_millis(10);
const SYNC_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Floor {
    commit_count: u64,
    redaction_hash: RedactionChainHash,
    /// The sync that makes `commit_count` durable.
    sync_number: u64,
}

#[derive(Default)]
pub(super) struct Floors {
    header: Header,
    floors: HashMap<RealmId, Floor>,
    /// The realms whose floors wait for the next sync.
    unsaved_realms: Vec<RealmId>,
    needs_replacement: bool,
    started_sync_count: u64,
}

/// The outcome of the syncs so far.
#[derive(Clone, Default)]
pub(super) struct SyncProgress {
    durable_number: u64,
    /// The error of the last sync.
    failure: Option<String>,
}

impl Floors {
    pub fn new(header: Header, records: Vec<FloorRecord>) -> Self {
        let mut floors = HashMap::default();
        // The last record of a realm counts.
        floors.extend(records.into_iter().map(|(realm, commit_count, redaction_hash)| {
            (realm, Floor { commit_count, redaction_hash, sync_number: 0 })
        }));
        Self { header, floors, ..Self::default() }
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
        let floor = self.floors.entry(realm).or_default();
        if floor.commit_count < commit_count {
            if floor.sync_number != sync_number {
                self.unsaved_realms.push(realm);
            }
            *floor = Floor { commit_count, redaction_hash, sync_number };
        }
        floor.sync_number
    }

    /// Like [`Self::raise_floor`], but may lower the floor.
    pub fn replace_floor(&mut self, record: FloorRecord) -> u64 {
        self.floors.remove(&record.0);
        self.raise_floor(record)
    }

    /// Returns the sync that makes `header` durable.
    pub fn set_header(&mut self, header: Header) -> u64 {
        (self.header, self.needs_replacement) = (header, true);
        self.started_sync_count + 1
    }

    /// Forgets every floor. Returns the sync that makes that and `header` durable.
    pub fn reset(&mut self, header: Header) -> u64 {
        self.floors.clear();
        self.unsaved_realms.clear();
        self.set_header(header)
    }

    /// Takes the next sync's records, and its header if it replaces the file.
    fn start_sync(&mut self, file: &FloorFile) -> Option<(Option<Header>, Vec<FloorRecord>)> {
        let realms = std::mem::take(&mut self.unsaved_realms);
        let is_replacement =
            std::mem::take(&mut self.needs_replacement) || !file.has_space(realms.len());
        if realms.is_empty() && !is_replacement {
            return None;
        }
        self.started_sync_count += 1;
        let build_record = |realm: &RealmId| {
            let floor = &self.floors[realm];
            (*realm, floor.commit_count, floor.redaction_hash)
        };
        Some(match is_replacement {
            true => (Some(self.header), self.list_floors().collect()),
            false => (None, realms.iter().map(build_record).collect()),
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

/// Syncs only on request, so a node without readers writes nothing.
pub(super) async fn run_floor_syncs(node: Arc<Node>, mut file: FloorFile) {
    let (gate, mut pacer) = (&node.read_gate, Pacer::new(SYNC_INTERVAL, SYNC_INTERVAL));
    loop {
        gate.sync_requested.notified().await;
        let delay = pacer.compute_delay(Instant::now());
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let (sync, sync_number) = {
            let floors = &mut gate.state.write().floors;
            (floors.start_sync(&file), floors.started_sync_count)
        };
        let Some((header, records)) = sync else { continue };
        pacer.charge_batch(Instant::now(), 0);
        let mirror = node.ledgers.mirror.clone();
        let write = move || {
            // The page cache outlives a killed process, which then still reaches its floors.
            let result = mirror.flush().map_err(io::Error::other).and_then(|()| match header {
                Some(header) => file.replace_floors(header, &records),
                None => file.append_floors(&records),
            });
            (file, result)
        };
        let Ok((returned_file, result)) = tokio::task::spawn_blocking(write).await else { return };
        file = returned_file;
        let Err(error) = result else {
            node.counters.read_gate_syncs.add(1);
            let progress = SyncProgress { durable_number: sync_number, failure: None };
            gate.sync_progress.send_replace(progress);
            continue;
        };
        gate.sync_progress.send_modify(|progress| {
            if progress.failure.replace(error.to_string()).is_none() {
                tracing::warn!(%error, "cannot record served positions; reads of newer commits fail");
            }
        });
        gate.state.write().floors.needs_replacement = true;
        tokio::time::sleep(RETRY_DELAY).await;
        gate.sync_requested.notify_one();
    }
}
