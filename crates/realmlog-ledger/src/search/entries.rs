//! Pages of the entries that match a filter, in either direction.

use std::ops::Range;
use std::time::Instant;

use foldhash::HashSet;
use realmlog_protocol::{CircleId, Cursor, EvidenceId, Identity, Permission, RealmId, Timestamp};
use realmlog_store::StoreError;

use super::SearchIndex;
use super::block::{BLOCK_ENTRIES, Block, Row};
use crate::bodies::BodyStatus;
use crate::entry_reads::{ENTRY_BYTES_ESTIMATE, StoredEntry};
use crate::error::LedgerError;
use crate::ledger::Ledger;
use crate::realm_reader::{LocatedEntry, RealmReader};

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
    /// The page ends at the first block boundary after this time.
    pub deadline: Instant,
}

/// The conditions that an entry must all meet.
#[derive(Clone, Copy, Debug)]
pub struct EntryFilter<'a> {
    /// The circles whose members may read the entry.
    pub circles: &'a HashSet<CircleId>,
    /// The person who signed it, or whose agent did.
    pub author: Option<Identity>,
    /// The kind of its action.
    pub action: Option<Permission>,
    /// The earliest commit time.
    pub since: Option<Timestamp>,
    /// The first commit time that is too late.
    pub until: Option<Timestamp>,
}

/// The result of a search.
#[derive(Clone, Debug)]
pub struct SearchPage {
    /// The entries with their bodies, in the order of the search.
    pub entries: Vec<StoredEntry>,
    /// The positions that are left for the next page. Empty after the last page.
    pub remaining: Range<Cursor>,
}

/// Collects entries until the page is full.
pub(super) struct PageBuilder<'a> {
    range: &'a SearchRange,
    pub page: SearchPage,
    byte_count: usize,
}

impl SearchRange {
    /// Returns the positions that the search reaches after it has passed `boundary`.
    pub fn select_remaining(&self, boundary: Cursor) -> Range<Cursor> {
        let Range { start, end } = self.positions;
        let boundary = boundary.min(end).max(start);
        if self.is_descending { start..boundary } else { boundary..end }
    }

    pub(super) fn order_items<T>(
        &self,
        mut items: impl DoubleEndedIterator<Item = T>,
    ) -> impl Iterator<Item = T> {
        std::iter::from_fn(
            move || if self.is_descending { items.next_back() } else { items.next() },
        )
    }

    /// Returns the positions that the search reaches after the entry at `position`.
    pub fn select_after_entry(&self, position: Cursor) -> Range<Cursor> {
        let version = position.to_record_version() + u64::from(!self.is_descending);
        self.select_remaining(Cursor::from_record_version(version))
    }
}

impl<'a> PageBuilder<'a> {
    pub fn new(range: &'a SearchRange) -> Self {
        let Range { start, end } = range.positions;
        let remaining = range.select_remaining(if range.is_descending { start } else { end });
        Self { range, page: SearchPage { entries: Vec::new(), remaining }, byte_count: 0 }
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
        if is_full {
            self.page.remaining = self.range.select_after_entry(entry.position);
        }
        self.page.entries.push(entry);
        Ok(is_full)
    }
}

impl SearchIndex {
    /// Returns the first entries of `range` that match `filter`. `resolve_author` returns the
    /// person of a signer, and must not write to the ledger.
    ///
    /// `remaining` does not depend on the properties of the entries outside `filter.circles`.
    pub fn find_entries<E: From<LedgerError>>(
        &self,
        ledger: &Ledger,
        realm: &RealmId,
        range: &SearchRange,
        filter: &EntryFilter,
        resolve_author: impl Fn(&EvidenceId) -> Result<Identity, E>,
    ) -> Result<SearchPage, E> {
        let end = range.positions.end;
        let ordinals =
            ledger.search_log(realm, end, |reader| reader.select_ordinals(range, filter))?;
        let mut builder = PageBuilder::new(range);
        if ordinals.is_empty() {
            return Ok(builder.page);
        }
        let numbers = ordinals.start / BLOCK_ENTRIES..ordinals.end.div_ceil(BLOCK_ENTRIES);
        let mut numbers = range.order_items(numbers).peekable();
        while let Some(number) = numbers.next() {
            let [first_row, end_row] = [ordinals.start, ordinals.end].map(|ordinal| {
                ordinal.saturating_sub(number * BLOCK_ENTRIES).min(BLOCK_ENTRIES) as usize
            });
            let (log_id, block) = ledger.search_log(realm, end, |reader| {
                Ok((reader.get_log_id(), self.load_block(reader, number, end_row)?))
            })?;
            let rows = select_rows(&block, first_row..end_row, filter, &resolve_author)?;
            let read_rows = |reader: &mut RealmReader| {
                let rows = range.order_items(rows.iter());
                (reader.get_log_id() == log_id)
                    .then(|| reader.read_rows(rows, &mut builder))
                    .transpose()
            };
            if !rows.is_empty()
                && ledger
                    .search_log(realm, end, read_rows)?
                    .ok_or(LedgerError::UnknownRealm(*realm))?
            {
                break;
            }
            if numbers.peek().is_some() && Instant::now() >= range.deadline {
                let boundary = if range.is_descending { block.start } else { block.end };
                builder.page.remaining = range.select_remaining(boundary);
                break;
            }
        }
        Ok(builder.page)
    }
}

fn select_rows<E>(
    block: &Block,
    indexes: Range<usize>,
    filter: &EntryFilter,
    resolve_author: impl Fn(&EvidenceId) -> Result<Identity, E>,
) -> Result<Vec<Row>, E> {
    let circles = Vec::from_iter(block.circles.iter().map(|id| filter.circles.contains(id)));
    if !circles.contains(&true) {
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
    let is_match = |row: &&Row| {
        filter.action.is_none_or(|action| action == row.action)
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
        builder: &mut PageBuilder,
    ) -> Result<bool, StoreError> {
        let (mut location, mut entries) = (None, Vec::new());
        for row in rows {
            if location.replace(row.chunk_location) != Some(row.chunk_location) {
                entries = self.read_chunk_entries(row.chunk_location)?.map(Some).collect();
            }
            let entry = entries.get_mut(usize::from(row.chunk_offset)).and_then(Option::take);
            let entry = entry.ok_or_else(|| {
                let reason = format!("the chunk at location {} has changed", row.chunk_location);
                self.content.build_corruption_error(reason)
            })?;
            if builder.push_entry(self, entry)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Yields nothing unless the record at `location` is a chunk of this realm up to the head.
    pub(super) fn read_chunk_entries(
        &mut self,
        location: u64,
    ) -> Result<impl Iterator<Item = LocatedEntry> + use<>, StoreError> {
        let chunk = self.read_chunk_record(location)?;
        let chunk = chunk.map(|chunk| self.decode_chunk(&chunk)).transpose()?;
        Ok(chunk.into_iter().flat_map(|chunk| chunk.into_located_entries()))
    }
}
