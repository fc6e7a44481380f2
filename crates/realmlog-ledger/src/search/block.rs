//! The circle, signer and action of a fixed range of a realm's entries.

use std::hash::Hash;
use std::ops::ControlFlow;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use realmlog_protocol::{CircleId, Cursor, EvidenceId, Identity, Permission};
use realmlog_store::StoreError;

use super::SearchIndex;
use super::entries::SearchedLog;
use crate::realm_reader::RealmReader;

/// A block ends at a multiple of this ordinal. It starts at the previous one, or where the local
/// history starts, so that a search of that needs no remote source.
pub(super) const BLOCK_ENTRIES: u64 = 4_096;

/// One entry of a [`Block`].
#[derive(Clone, Copy)]
pub(super) struct Row {
    pub chunk_location: u64,
    /// The entry's record version minus that of the block's start. A released chunk is found by it.
    version_offset: [u8; 3],
    pub action: Permission,
    pub circle_index: u16,
    pub signer_index: u16,
}

impl Row {
    /// A block spans at most 4,096 commits of at most 4,096 entries, so 24 bits hold the offset.
    pub fn get_position(&self, block_start: Cursor) -> Cursor {
        let [low, middle, high] = self.version_offset;
        let offset = u32::from_le_bytes([low, middle, high, 0]);
        Cursor::from_record_version(block_start.to_record_version() + u64::from(offset))
    }
}

/// A search skips a block whose tables lack its circles, its action or its author.
pub(super) struct Block {
    pub rows: Vec<Row>,
    pub circles: Vec<CircleId>,
    /// For each circle, the kinds of its actions, as bits of [`get_action_bit`].
    pub action_masks: Vec<u32>,
    pub signers: Vec<EvidenceId>,
    /// The person of each signer, once a search by author has needed them.
    pub authors: OnceLock<Vec<Identity>>,
    pub start: Cursor,
    /// Where the entries after `rows` begin.
    end: Cursor,
}

pub(super) fn get_action_bit(action: Permission) -> u32 {
    1 << action as u8
}

impl SearchIndex {
    /// Returns the block if it is in memory with at least `row_count` rows.
    pub(super) fn get_block(
        &self,
        log: &SearchedLog,
        first_ordinal: u64,
        row_count: usize,
    ) -> Option<Arc<Block>> {
        let key = (log.id, first_ordinal, log.ledger.get_evidence_epoch());
        self.blocks.get(&key).filter(|block| block.rows.len() >= row_count)
    }

    /// Returns the block of the reader's log from `first_ordinal` with at least `row_count` rows, which must exist.
    pub(super) fn load_block(
        &self,
        reader: &mut RealmReader,
        first_ordinal: u64,
        row_count: usize,
    ) -> Result<Arc<Block>, StoreError> {
        let key = (reader.get_log_id(), first_ordinal, reader.content.get_evidence_epoch());
        let max_rows = (BLOCK_ENTRIES - first_ordinal % BLOCK_ENTRIES) as usize;
        let block = match self.blocks.get(&key) {
            Some(block) if block.rows.len() >= row_count => return Ok(block),
            Some(block) => block.extend_rows(reader, max_rows)?,
            None => {
                Block::new(reader.find_position(first_ordinal)?).extend_rows(reader, max_rows)?
            }
        };
        let (heap_bytes, block) = (block.count_heap_bytes(), Arc::new(block));
        self.blocks.insert(key, block.clone(), heap_bytes);
        Ok(block)
    }
}

impl Block {
    fn new(start: Cursor) -> Self {
        let (rows, circles, action_masks, signers, authors) = Default::default();
        Self { rows, circles, action_masks, signers, authors, start, end: start }
    }

    /// Returns a copy that is full or reaches the reader's head.
    fn extend_rows(&self, reader: &mut RealmReader, max_rows: usize) -> Result<Self, StoreError> {
        let (mut circles, mut signers) = (Table::new(&self.circles), Table::new(&self.signers));
        let (mut rows, mut end) = (self.rows.clone(), self.end);
        let is_full = |rows: &[Row]| rows.len() == max_rows;
        while !is_full(&rows) && end.commit_number <= reader.view.head.number {
            end = reader.scan_entries(end, |_, entry| {
                if is_full(&rows) {
                    return Ok(ControlFlow::Break(()));
                }
                let event = &entry.stored.entry.event;
                let offset = entry.position.to_record_version() - self.start.to_record_version();
                let [low, middle, high, ..] = offset.to_le_bytes();
                rows.push(Row {
                    chunk_location: entry.chunk_location,
                    version_offset: [low, middle, high],
                    action: event.action.get_filter(),
                    circle_index: circles.insert_value(event.find_body_circle()),
                    signer_index: signers.insert_value(event.evidence_id),
                });
                Ok(ControlFlow::Continue(()))
            })?;
        }
        rows.shrink_to_fit();
        let (circles, signers) = (circles.into_values(), signers.into_values());
        let mut action_masks = vec![0; circles.len()];
        for row in &rows {
            action_masks[usize::from(row.circle_index)] |= get_action_bit(row.action);
        }
        let has_new_signer = signers.len() > self.signers.len();
        let authors = if has_new_signer { OnceLock::new() } else { self.authors.clone() };
        Ok(Self { rows, circles, action_masks, signers, authors, start: self.start, end })
    }

    fn count_heap_bytes(&self) -> usize {
        size_of_val(self.rows.as_slice())
            + size_of_val(self.circles.as_slice())
            + size_of_val(self.action_masks.as_slice())
            + self.signers.len() * (size_of::<EvidenceId>() + size_of::<Identity>())
    }
}

/// Distinct values in order of insertion.
struct Table<T> {
    values: Vec<T>,
    indexes: HashMap<T, u16>,
}

impl<T: Copy + Eq + Hash> Table<T> {
    fn new(values: &[T]) -> Self {
        Self { values: values.to_vec(), indexes: values.iter().copied().zip(0..).collect() }
    }

    fn insert_value(&mut self, value: T) -> u16 {
        *self.indexes.entry(value).or_insert_with(|| {
            self.values.push(value);
            self.values.len() as u16 - 1
        })
    }

    fn into_values(mut self) -> Vec<T> {
        self.values.shrink_to_fit();
        self.values
    }
}
