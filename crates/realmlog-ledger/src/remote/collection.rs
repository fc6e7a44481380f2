//! Releases the bundle parts that only dropped commits name. They are most of what a mirror's packs
//! hold, and a fetched block brings them back.
//!
//! A cycle marks what the local records name and what is used meanwhile. Unmarked parts then count
//! as absent, and a sweep removes them. A part's issuer is always marked, so a crash at any point
//! leaves every stored object with its dependencies.

use std::ops::Range;
use std::time::{Duration, Instant};

use foldhash::HashSet;
use realmlog_protocol::{EvidenceId, EvidenceObject, RealmId};
use realmlog_store::disk::BudgetLevel;
use realmlog_store::{Record, Result, StoreReader};

use super::ReleaseProgress;
use crate::commit_record::{ChunkHeader, ChunkParts, decode_chunk, decode_chunk_parts};
use crate::content::Content;
use crate::ledger::Shared;
use crate::side_record::SideRecord;

/// The record bytes that one step scans.
const STEP_BYTES: u64 = 4 << 20;
/// The steps around the marking: its start, its completion, and the sweep of the first pack.
const NON_MARKING_STEP_COUNT: u64 = 3;
/// The pause between two cycles on a full disk. It doubles after each cycle that frees little.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3_600);

/// The bundle parts that a cycle keeps. A collision of two prefixes only keeps one more.
#[derive(Default)]
pub(crate) struct EvidenceMarks {
    id_prefixes: HashSet<[u8; 8]>,
    /// From then on, a stored part cannot be marked any more.
    pub is_complete: bool,
}

impl EvidenceMarks {
    pub fn mark_id(&mut self, id: &EvidenceId) {
        self.id_prefixes.insert(get_prefix(id));
    }

    pub fn is_unused(&self, id: &EvidenceId) -> bool {
        self.is_complete && !self.id_prefixes.contains(&get_prefix(id))
    }
}

fn get_prefix(id: &EvidenceId) -> [u8; 8] {
    *id.as_bytes().first_chunk().expect("an id has 32 bytes")
}

pub(super) enum Collection {
    /// With the ledger's appended bytes at the end of the last cycle, and its fewest pack bytes since.
    Idle {
        appended_bytes: u64,
        pack_bytes: u64,
    },
    /// Commits whose evidence was checked before this time are still being written.
    Waiting(Instant),
    Marking {
        locations: Range<u64>,
        packed_end: u64,
    },
    /// With the locations that have not been swept. Later packs have only marked parts, and each
    /// release adds one, so a sweep that included them would not end before the releases do.
    Sweeping(Range<u64>),
}

impl Default for Collection {
    fn default() -> Self {
        Self::Idle { appended_bytes: 0, pack_bytes: 0 }
    }
}

/// When a cycle is repeated although the packs have not grown. The last one has kept the parts in use.
#[derive(Default)]
pub(super) struct CollectionBackoff {
    /// The pack bytes at the start of the last sweep.
    unswept_bytes: u64,
    delay: Duration,
    retry_time: Option<Instant>,
}

impl CollectionBackoff {
    fn record_cycle(&mut self, is_effective: bool) {
        let delay = if is_effective { Duration::ZERO } else { 2 * self.delay };
        self.delay = delay.clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        self.retry_time = Some(Instant::now() + self.delay);
    }
}

impl Shared {
    /// Does the steps of a mirror's cycle that precede the next release, and returns whether another
    /// one is due at once. They mark as many bytes as a span has and sweep at most one pack, so that
    /// neither the cycle nor a backlog of spans starves the other.
    pub(super) fn collect_evidence(
        &self,
        content: &Content,
        progress: &mut ReleaseProgress,
        is_short: bool,
        now: u64,
    ) -> Result<bool> {
        for _ in 0..self.get_span_bytes().div_ceil(STEP_BYTES) + NON_MARKING_STEP_COUNT {
            let is_sweeping = matches!(progress.collection, Collection::Sweeping(_));
            let is_step_due = self.run_collection_step(content, progress, is_short, now)?;
            if !is_step_due || is_sweeping || !is_short {
                return Ok(is_step_due);
            }
        }
        Ok(true)
    }

    /// Does one step of a mirror's cycle, and returns whether another one is due at once. A cycle
    /// scans the whole ledger, so it starts only once that has been written anew and its packs grew, or
    /// once the disk is too full for that.
    fn run_collection_step(
        &self,
        content: &Content,
        progress: &mut ReleaseProgress,
        is_short: bool,
        now: u64,
    ) -> Result<bool> {
        let (store, spans) = (&content.store, content.store.list_spans());
        let mut packs = spans.iter().filter(|span| span.is_compacted());
        let packed_bytes = packs.clone().map(|span| span.stored_bytes).sum();
        let total_bytes = store.get_ends().get_total_bytes();
        let ReleaseProgress { collection, collection_backoff: backoff, .. } = progress;
        match collection {
            Collection::Idle { appended_bytes, pack_bytes } => {
                *pack_bytes = (*pack_bytes).min(packed_bytes);
                let stored_bytes = spans.iter().map(|span| span.stored_bytes).sum();
                let budget = self.disk.get_budget();
                let is_urgent =
                    budget.is_room_awaited() || budget.get_level() >= BudgetLevel::Warning;
                let has_grown = packed_bytes - *pack_bytes > self.get_span_bytes() / 2;
                let is_rewritten = total_bytes.saturating_sub(*appended_bytes) >= stored_bytes;
                let is_retry_due = backoff.retry_time.is_some_and(|time| time <= Instant::now());
                if (is_short && has_grown && is_rewritten)
                    || (is_urgent && (has_grown || is_retry_due))
                {
                    if has_grown {
                        backoff.delay = Duration::ZERO;
                    }
                    content.change_evidence_marks(|marks| *marks = Some(EvidenceMarks::default()));
                    *collection = Collection::Waiting(Instant::now());
                }
                return Ok(false);
            }
            Collection::Waiting(start_time) => {
                let delay = self.options.maintenance_interval.min(self.options.min_local_history);
                if start_time.elapsed() < delay {
                    return Ok(false);
                }
                let locations = 0..store.get_ends().get_record_end();
                *collection =
                    Collection::Marking { locations, packed_end: store.get_compacted_end() };
            }
            Collection::Marking { locations, packed_end } if locations.is_empty() => {
                content.change_evidence_marks(|marks| {
                    marks.get_or_insert_default().is_complete = true
                });
                backoff.unswept_bytes = packed_bytes;
                *collection = Collection::Sweeping(0..*packed_end);
            }
            Collection::Marking { locations, packed_end } => {
                let (mut reader, mut remaining) = (store.create_reader(), locations.clone());
                let (mut ids, mut byte_count) = (Vec::new(), 0);
                while byte_count < STEP_BYTES
                    && let Some(record) = reader.read_next_record(&mut remaining)?
                {
                    byte_count += record.payload.len() as u64;
                    list_used_parts(&mut reader, &record, *packed_end, &mut ids)?;
                }
                ids.chunks(1_024).for_each(|ids| content.stored_evidence.lock().mark_ids(ids));
                *locations = remaining;
            }
            Collection::Sweeping(locations) => {
                let next = packs.find(|span| span.get_record_locations().end > locations.start);
                match next.filter(|_| !locations.is_empty()) {
                    Some(span) => {
                        locations.start = span.get_record_locations().end;
                        self.sweep_span(content, span, is_short, now)?;
                    }
                    None => {
                        content.change_evidence_marks(|marks| *marks = None);
                        backoff.record_cycle(
                            packed_bytes + self.get_span_bytes() / 2 < backoff.unswept_bytes,
                        );
                        let (appended_bytes, pack_bytes) = (total_bytes, packed_bytes);
                        *collection = Collection::Idle { appended_bytes, pack_bytes };
                    }
                }
            }
        }
        Ok(true)
    }
}

/// A part from `packed_end` on may have arrived ahead of its first use.
fn list_used_parts(
    reader: &mut StoreReader,
    record: &Record,
    packed_end: u64,
    ids: &mut Vec<EvidenceId>,
) -> Result<()> {
    if ChunkHeader::parse(&record.payload).is_some() {
        let (realm, parts) = (RealmId::ZERO, ChunkParts::Events(u16::MAX));
        let chunk = reader.decode_unverified(record, |input, dictionary| {
            decode_chunk_parts(realm, record.location, parts, input, dictionary)
        });
        let chunk = match chunk {
            Some(chunk) => chunk,
            None => reader.decode_record(record, |input, dictionary| {
                decode_chunk(realm, record.location, input, dictionary)
            })?,
        };
        ids.extend(chunk.entries.iter().map(|stored| stored.entry.event.evidence_id));
        return Ok(());
    }
    match SideRecord::decode(reader, record)? {
        Some(SideRecord::Evidence { id, object }) => {
            if let EvidenceObject::Grant(part) = &*object {
                ids.push(part.issuer);
                ids.extend((record.location >= packed_end).then_some(id));
            }
        }
        Some(SideRecord::ClosedRedaction { entry, .. }) => ids.push(entry.event.evidence_id),
        _ => {}
    }
    Ok(())
}
