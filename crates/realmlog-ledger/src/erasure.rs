//! The queue of bodies that must leave the files: redacted ones, and those of dropped realms.

mod missed_redactions;

pub use missed_redactions::ScannedView;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{Cursor, RealmId};
use realmlog_store::{BodyLocation, BodyLog, Record, Result, StoreReader};

use crate::commit_record::{ChunkHeader, decode_chunk};
use crate::content::Content;
use crate::ledger::{Ledger, LedgerKind};
use crate::side_record::SideRecord;

/// Bounds the record bytes that one maintenance pass scans for a dropped realm's bodies.
const MAX_SCANNED_BYTES: u64 = 256 * 1024 * 1024;

/// A mirror with more bytes since its checkpoint is not synced to erase a message. All nodes would
/// otherwise write back everything every 10 s. See `journal/write-back.md`.
const MAX_ERASURE_SYNC_BYTES: u64 = 2 << 20;

/// A dropped realm whose bodies are not all erased yet.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct DroppedRealm {
    id: RealmId,
    start_location: u64,
    unscanned_locations: Range<u64>,
}

impl DroppedRealm {
    /// `locations` starts at the realm's commit 0 and includes all its records.
    pub fn new(id: RealmId, locations: Range<u64>) -> Self {
        Self { id, start_location: locations.start, unscanned_locations: locations }
    }
}

/// Checkpoints save the queue, and erasing twice is harmless, so a crash never skips an erasure.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct ErasureQueue {
    redacted_bodies: BTreeSet<BodyLocation>,
    pub dropped_realms: Vec<DroppedRealm>,
    /// The bodies of the last pass, which a read in progress may still have in its buffer.
    #[borsh(skip)]
    recently_erased: BTreeSet<BodyLocation>,
    /// The queued bodies whose redactions were applied since the ledger was opened, and so may not be durable.
    #[borsh(skip)]
    unsynced_bodies: BTreeSet<BodyLocation>,
    /// Alive while a result of [`Ledger::suspend_erasure`] is.
    #[borsh(skip)]
    suspension: Weak<()>,
}

impl ErasureQueue {
    /// Returns whether reads must treat `body` as erased, whatever its bytes are.
    pub fn hides_body(&self, body: &BodyLocation) -> bool {
        self.redacted_bodies.contains(body) || self.recently_erased.contains(body)
    }

    /// Queues a redacted `body` and returns whether it was visible until now.
    pub fn queue_body(&mut self, body: BodyLocation) -> bool {
        self.queue_expired_body(body) && self.unsynced_bodies.insert(body)
    }

    /// Like [`Self::queue_body`], for a `body` that no stored redaction covers.
    pub fn queue_expired_body(&mut self, body: BodyLocation) -> bool {
        !self.hides_body(&body) && self.redacted_bodies.insert(body)
    }
}

impl Ledger {
    /// Keeps the bodies of later redactions in the files until the result is dropped. Hold it from
    /// before a checkpoint begins until its export, which then lacks no body that it does not redact.
    #[must_use = "erasure resumes when the result is dropped"]
    pub fn suspend_erasure(&self) -> impl Send + use<> {
        let content = self.shared.lock_content();
        let erasures = &mut content.state.lock().erasures;
        let guard = erasures.suspension.upgrade().unwrap_or_default();
        erasures.suspension = Arc::downgrade(&guard);
        guard
    }

    /// Returns whether the bodies of a dropped realm cannot be erased before the next checkpoint.
    /// Later redactions do not reach them, so the owner of a governed ledger must make one soon.
    pub fn is_erasure_awaiting_checkpoint(&self) -> bool {
        self.shared.lock_content().is_erasure_awaiting_checkpoint()
    }
}

impl Content {
    pub fn is_erasure_awaiting_checkpoint(&self) -> bool {
        let last = self.state.lock().erasures.dropped_realms.last().cloned();
        last.is_some_and(|realm| !self.is_drop_durable(&realm))
    }

    /// Until the drop is in a checkpoint, a restart can bring the realm back.
    fn is_drop_durable(&self, realm: &DroppedRealm) -> bool {
        realm.unscanned_locations.end < self.store.get_checkpoint_ends().get_record_end()
    }

    /// Erases all redacted bodies and a bounded part of those of dropped realms. One thread at a
    /// time may call it.
    pub fn erase_queued_bodies(&self) -> Result<()> {
        // A damaged edit must not postpone the erasure of other bodies.
        self.expand_queued_edits().and(self.erase_redacted_bodies())?;

        let mut remaining_bytes = MAX_SCANNED_BYTES;
        while remaining_bytes > 0 {
            let first = self.state.lock().erasures.dropped_realms.first().cloned();
            let Some(mut realm) = first.filter(|realm| self.is_drop_durable(realm)) else { break };
            let bodies = self.scan_dropped_realm(&mut realm, &mut remaining_bytes)?;
            if !self.store.discard_bodies(bodies)? {
                break;
            }
            let unfinished = (!realm.unscanned_locations.is_empty()).then_some(realm);
            self.state.lock().erasures.dropped_realms.splice(..1, unfinished);
        }
        Ok(())
    }

    fn erase_redacted_bodies(&self) -> Result<()> {
        let state = self.state.lock();
        if state.erasures.suspension.strong_count() > 0 {
            return Ok(());
        }
        let mut bodies = state.erasures.redacted_bodies.clone();
        let unsynced_bodies = state.erasures.unsynced_bodies.clone();
        drop(state);
        // A redaction must be durable before its erasure. The Raft log ensures that for a station.
        if self.kind == LedgerKind::Mirror
            && !unsynced_bodies.is_empty()
            && !self.try_list_redactions(&unsynced_bodies)
        {
            self.store.sync()?;
        }
        for postponed_body in self.store.erase_bodies(bodies.iter().copied().collect())? {
            bodies.remove(&postponed_body);
        }
        let mut state = self.state.lock();
        state.erasures.redacted_bodies.retain(|body| !bodies.contains(body));
        state.erasures.unsynced_bodies.retain(|body| !unsynced_bodies.contains(body));
        state.erasures.recently_erased = bodies;
        Ok(())
    }

    /// Makes the redactions of `bodies` durable without a sync of the logs, if that is worthwhile.
    /// A record value needs the sync: a power loss could otherwise make it current again.
    fn try_list_redactions(&self, bodies: &BTreeSet<BodyLocation>) -> bool {
        self.store.count_bytes_since_checkpoint() > MAX_ERASURE_SYNC_BYTES
            && bodies.iter().all(|body| body.log == BodyLog::Messages)
            && self.store.list_redacted_bodies(bodies.iter().copied()).unwrap_or(false)
    }

    fn scan_dropped_realm(
        &self,
        realm: &mut DroppedRealm,
        remaining_bytes: &mut u64,
    ) -> Result<Vec<BodyLocation>> {
        let mut reader = self.store.create_reader();
        let mut bodies = Vec::new();
        while *remaining_bytes > 0 && !realm.unscanned_locations.is_empty() {
            let locations = &mut realm.unscanned_locations;
            let Some(Some(record)) = self.skip_damage(reader.read_next_record(locations))? else {
                reader.scan_record(locations)?;
                continue;
            };
            *remaining_bytes = remaining_bytes.saturating_sub(record.payload.len() as u64);
            let find_realm = |start| (start == realm.start_location).then_some(realm.id);
            if let Some(Some((id, record_bodies))) =
                self.skip_damage(decode_body_locations(&mut reader, &record, find_realm))?
                && id == realm.id
            {
                bodies.extend(record_bodies.into_iter().map(|(_, body)| body));
            }
        }
        Ok(bodies)
    }
}

/// Bodies with the positions of their entries.
type EntryBodies = Vec<(Cursor, BodyLocation)>;

/// Returns the bodies that `record` refers to, and their realm. `find_realm` maps the location of
/// a commit 0 to its realm; the commits of other realms are not decoded.
pub(crate) fn decode_body_locations(
    reader: &mut StoreReader,
    record: &Record,
    find_realm: impl FnOnce(u64) -> Option<RealmId>,
) -> Result<Option<(RealmId, EntryBodies)>> {
    let header = ChunkHeader::parse(&record.payload);
    if let Some(realm) = header.and_then(|header| find_realm(header.realm_start)) {
        let chunk = reader.decode_record(record, |input, dictionary| {
            decode_chunk(realm, record.location, input, dictionary)
        })?;
        let bodies =
            chunk.into_located_entries().filter_map(|it| Some((it.position, it.stored.body?)));
        return Ok(Some((realm, bodies.collect())));
    }
    Ok(match SideRecord::decode(reader, record)? {
        Some(SideRecord::LateBody { realm, position, body }) => {
            Some((realm, vec![(position, body)]))
        }
        _ => None,
    })
}
