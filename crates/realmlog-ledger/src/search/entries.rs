//! Pages of the entries that match a filter, in either direction.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use foldhash::HashSet;
use realmlog_protocol::{
    CircleId, Cursor, Domain, EvidenceId, Hash, Identity, Permission, RealmId, Timestamp,
};
use realmlog_store::StoreError;

use super::block::{BLOCK_ENTRIES, Block, Row, get_action_bit};
use super::parallel::map_in_parallel;
use super::{LogId, SearchIndex};
use crate::bodies::BodyStatus;
use crate::commit_record::MAX_CHUNK_ENTRIES;
use crate::entry_reads::{ENTRY_BYTES_ESTIMATE, StoredEntry};
use crate::error::LedgerError;
use crate::ledger::Ledger;
use crate::realm_reader::{LocatedEntry, RealmReader};

/// A search that has had to build this many blocks builds the next ones ahead, in parallel.
const MAX_SEQUENTIAL_MISSES: usize = 2;
const PREFETCHED_BLOCKS: usize = 16;

/// The part of a log that a search covers, and the size of its page.
#[derive(Clone, Debug)]
pub struct SearchRange {
    /// The positions to consider. The realm must have every commit before the end.
    pub positions: Range<Cursor>,
    /// Whether the search runs from the end to the start.
    pub is_descending: bool,
    /// The page ends at this many entries, which must be at least 1.
    pub max_entries: usize,
    /// The page ends with the entry that reaches this many bytes.
    pub max_bytes: usize,
    /// The search stops at the first block boundary after this time.
    pub deadline: Instant,
}

/// The conditions that an entry must all meet.
#[derive(Clone, Copy, Debug)]
pub struct EntryFilter<'a> {
    /// The circles whose members may read the entry.
    pub circles: &'a HashSet<CircleId>,
    /// The person who signed it, or whose agent did.
    pub author: Option<Identity>,
    /// The kind of its action. Only `read` selects a `record.check`.
    pub action: Option<Permission>,
    /// The earliest commit time.
    pub since: Option<Timestamp>,
    /// The first commit time that is too late.
    pub until: Option<Timestamp>,
}

/// The result of a search. It does not say where the search stopped, which would depend on the
/// entries outside the filter's circles.
#[derive(Clone, Debug)]
pub struct SearchPage {
    /// The entries with their bodies, in the order of the search.
    pub entries: Vec<StoredEntry>,
    /// Whether the search has reached the end of its range. Otherwise continue after the last entry,
    /// or without one repeat the search, which then resumes where it stopped.
    pub is_complete: bool,
}

/// Identifies a search by its log, its first ordinal, its direction and its filter without the times.
pub(super) type SearchKey = (LogId, u64, bool, Hash);

impl EntryFilter<'_> {
    fn compute_hash(&self) -> Hash {
        let mut circles = Vec::from_iter(self.circles);
        circles.sort_unstable();
        Domain::StateKey.hash(&("search filter", circles, self.author, self.action))
    }
}

/// Collects entries until the page is full.
pub(super) struct PageBuilder<'a> {
    range: &'a SearchRange,
    pub page: SearchPage,
    byte_count: usize,
}

impl SearchRange {
    pub(super) fn order_items<T>(
        &self,
        mut items: impl DoubleEndedIterator<Item = T>,
    ) -> impl Iterator<Item = T> {
        std::iter::from_fn(
            move || if self.is_descending { items.next_back() } else { items.next() },
        )
    }

    /// Returns the first ordinal of `ordinals` in the order of the search, as a boundary.
    fn get_origin(&self, ordinals: &Range<u64>) -> u64 {
        if self.is_descending { ordinals.end } else { ordinals.start }
    }

    /// Removes from `ordinals` what the search passes on its way to `boundary`.
    fn advance_ordinals(&self, ordinals: &mut Range<u64>, boundary: u64) {
        match self.is_descending {
            true => ordinals.end = boundary,
            false => ordinals.start = boundary,
        }
    }
}

impl<'a> PageBuilder<'a> {
    pub fn new(range: &'a SearchRange) -> Self {
        Self { range, page: SearchPage { entries: Vec::new(), is_complete: true }, byte_count: 0 }
    }

    /// Adds `entry` with its body, and returns whether the page is full.
    pub fn push_entry(
        &mut self,
        reader: &mut RealmReader,
        entry: LocatedEntry,
    ) -> Result<bool, StoreError> {
        let entry = reader.attach_body(entry)?;
        self.byte_count += ENTRY_BYTES_ESTIMATE;
        if let BodyStatus::Present(body) = &entry.body {
            self.byte_count += body.content.len();
        }
        let is_full = self.page.entries.len() + 1 >= self.range.max_entries
            || self.byte_count >= self.range.max_bytes;
        self.page.is_complete = !is_full;
        self.page.entries.push(entry);
        Ok(is_full)
    }
}

impl SearchIndex {
    /// Returns the first entries of `range` that match `filter`. `resolve_author` returns the
    /// person of a signer, and must not write to the ledger.
    pub fn find_entries<E: From<LedgerError>>(
        &self,
        ledger: &Ledger,
        realm: &RealmId,
        range: &SearchRange,
        filter: &EntryFilter,
        resolve_author: impl Fn(&EvidenceId) -> Result<Identity, E>,
    ) -> Result<SearchPage, E> {
        let end = range.positions.end;
        let (log_id, mut ordinals, local_ordinal) = ledger.search_log(realm, end, |reader| {
            Ok((
                reader.get_log_id(),
                reader.select_ordinals(range, filter)?,
                reader.find_local_start()?.1,
            ))
        })?;
        let key = (log_id, range.get_origin(&ordinals), range.is_descending, filter.compute_hash());
        if let Some(boundary) = self.stopped_searches.get(&key) {
            range.advance_ordinals(&mut ordinals, *boundary);
        }
        let log = SearchedLog { ledger, realm, end, id: log_id };
        let (mut builder, mut miss_count) = (PageBuilder::new(range), 0);
        while !ordinals.is_empty() {
            let numbers = ordinals.start / BLOCK_ENTRIES..ordinals.end.div_ceil(BLOCK_ENTRIES);
            let number = if range.is_descending { numbers.end - 1 } else { numbers.start };
            let mut block_ordinals = number * BLOCK_ENTRIES..(number + 1) * BLOCK_ENTRIES;
            let next_ordinal = if range.is_descending { ordinals.end - 1 } else { ordinals.start };
            if (block_ordinals.start..=next_ordinal).contains(&local_ordinal) {
                block_ordinals.start = local_ordinal;
            }
            let Range { start: first_ordinal, end: end_ordinal } = block_ordinals;
            let [first_row, end_row] = [ordinals.start, ordinals.end].map(|ordinal| {
                (ordinal.clamp(first_ordinal, end_ordinal) - first_ordinal) as usize
            });
            let block = match self.get_block(&log, first_ordinal, end_row) {
                Some(block) => block,
                None => {
                    miss_count += 1;
                    if miss_count > MAX_SEQUENTIAL_MISSES {
                        self.prefetch_blocks(&log, range.order_items(numbers));
                    }
                    log.read(|reader| self.load_block(reader, first_ordinal, end_row))?
                }
            };
            let rows = select_rows(&block, first_row..end_row, filter, &resolve_author)?;
            let ordered_rows = range.order_items(rows.iter());
            if !rows.is_empty()
                && log.read(|reader| reader.read_rows(ordered_rows, block.start, &mut builder))?
            {
                break;
            }
            let boundary = if range.is_descending { first_ordinal } else { end_ordinal };
            range.advance_ordinals(&mut ordinals, boundary);
            if !ordinals.is_empty() && Instant::now() >= range.deadline {
                builder.page.is_complete = false;
                if builder.page.entries.is_empty() {
                    self.stopped_searches.insert(key, Arc::new(boundary), 0);
                }
                break;
            }
        }
        Ok(builder.page)
    }

    /// Builds the first missing blocks of `numbers` on several threads.
    fn prefetch_blocks(&self, log: &SearchedLog, numbers: impl Iterator<Item = u64>) {
        let starts = numbers.take(PREFETCHED_BLOCKS).map(|number| number * BLOCK_ENTRIES);
        let starts =
            Vec::from_iter(starts.filter(|start| self.get_block(log, *start, 1).is_none()));
        // The search reports an error when it reaches that block.
        map_in_parallel(&starts, |start| {
            log.read(|reader| self.load_block(reader, *start, 1)).is_ok()
        });
    }
}

/// The copy of a realm in which a search began. A search takes no lock between its reads.
pub(super) struct SearchedLog<'a> {
    pub ledger: &'a Ledger,
    realm: &'a RealmId,
    end: Cursor,
    pub id: LogId,
}

impl SearchedLog<'_> {
    fn read<T>(
        &self,
        read: impl FnOnce(&mut RealmReader) -> Result<T, StoreError>,
    ) -> Result<T, LedgerError> {
        let value = self.ledger.search_log(self.realm, self.end, |reader| {
            (reader.get_log_id() == self.id).then(|| read(reader)).transpose()
        });
        value?.ok_or(LedgerError::UnknownRealm(*self.realm))
    }
}

fn select_rows<E>(
    block: &Block,
    indexes: Range<usize>,
    filter: &EntryFilter,
    resolve_author: impl Fn(&EvidenceId) -> Result<Identity, E>,
) -> Result<Vec<Row>, E> {
    let action_mask = filter.action.map_or(!get_action_bit(Permission::Read), get_action_bit);
    let circles = block.circles.iter().zip(&block.action_masks);
    let circles = circles.map(|(id, mask)| mask & action_mask != 0 && filter.circles.contains(id));
    if !circles.clone().any(|is_selected| is_selected) {
        return Ok(Vec::new());
    }
    let mut signers = None;
    if let Some(author) = &filter.author {
        let authors = match block.authors.get() {
            Some(authors) => authors,
            None => {
                let authors = block.signers.iter().map(resolve_author).collect::<Result<_, _>>()?;
                block.authors.get_or_init(|| authors)
            }
        };
        if !authors.contains(author) {
            return Ok(Vec::new());
        }
        signers = Some(Vec::from_iter(authors.iter().map(|identity| identity == author)));
    }
    let circles = Vec::from_iter(circles);
    let is_match = |row: &&Row| {
        get_action_bit(row.action) & action_mask != 0
            && circles[usize::from(row.circle_index)]
            && signers.as_ref().is_none_or(|signers| signers[usize::from(row.signer_index)])
    };
    Ok(block.rows[indexes].iter().filter(is_match).copied().collect())
}

impl RealmReader<'_> {
    /// Returns the ordinals of the entries in `range` whose time `filter` allows.
    fn select_ordinals(
        &mut self,
        range: &SearchRange,
        filter: &EntryFilter,
    ) -> Result<Range<u64>, StoreError> {
        let mut start = self.count_entries_before(range.positions.start)?;
        let mut end = self.count_entries_before(range.positions.end)?;
        if let Some(time) = filter.since {
            start = start.max(self.count_entries_before_time(time)?);
        }
        if let Some(time) = filter.until {
            end = end.min(self.count_entries_before_time(time)?);
        }
        Ok(start..end)
    }

    /// Adds the entries of `rows` until the page is full, and returns whether it is.
    fn read_rows<'r>(
        &mut self,
        rows: impl Iterator<Item = &'r Row>,
        block_start: Cursor,
        builder: &mut PageBuilder,
    ) -> Result<bool, StoreError> {
        let (mut current_start, mut entries) = (None, Vec::new());
        for row in rows {
            let position = row.get_position(block_start);
            let offset = position.entry_index as usize % MAX_CHUNK_ENTRIES;
            let start = Cursor { entry_index: position.entry_index - offset as u32, ..position };
            if current_start.replace(start) != Some(start) {
                let chunk = match self.read_chunk_record(row.chunk_location)? {
                    Some(chunk) => chunk,
                    None => self.seek_chunk(start, start.commit_number)?,
                };
                entries = self.decode_chunk(&chunk)?.into_located_entries().map(Some).collect();
            }
            let entry = entries.get_mut(offset).and_then(Option::take).ok_or_else(|| {
                self.content.build_corruption_error(format!("entry {position} has disappeared"))
            })?;
            if builder.push_entry(self, entry)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
