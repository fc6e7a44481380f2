//! The in-memory map from log indexes to bytes in segments.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use super::batch::Extent;
use super::segment::Segment;

struct IndexedSegment {
    segment: Arc<Segment>,
    /// Every live entry at or above this index is in a later segment.
    end_index: u64,
    /// `None` while the segment receives batches.
    closed_at: Option<SystemTime>,
}

#[derive(Default)]
pub(super) struct LogIndex {
    first_index: u64,
    extents: VecDeque<Extent>,
    segments: VecDeque<IndexedSegment>,
}

impl LogIndex {
    pub fn get_first_index(&self) -> u64 {
        self.first_index
    }

    pub fn get_end_index(&self) -> u64 {
        self.first_index + self.extents.len() as u64
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.segments.iter().map(|indexed| indexed.segment.capacity as u64).sum()
    }

    pub fn get_last_segment(&self) -> Option<&Arc<Segment>> {
        self.segments.back().map(|indexed| &indexed.segment)
    }

    /// Closes the last segment and adds `segment` after it.
    pub fn push_segment(&mut self, segment: Arc<Segment>, closed_at: Option<SystemTime>) {
        if let Some(previous) = self.segments.back_mut() {
            previous.closed_at.get_or_insert_with(SystemTime::now);
        }
        self.segments.push_back(IndexedSegment {
            segment,
            end_index: self.get_end_index(),
            closed_at,
        });
    }

    /// Records that the entry `index` is in the last segment, replacing any at or above `index`.
    pub fn insert_entry(&mut self, index: u64, batch_offset: usize, extent: Extent) {
        if index < self.get_end_index() {
            self.truncate_from(index);
        } else if index > self.get_end_index() {
            self.purge_below(index);
        }
        self.extents.push_back(Extent { offset: batch_offset as u32 + extent.offset, ..extent });
        if let Some(last) = self.segments.back_mut() {
            last.end_index = index + 1;
        }
    }

    pub fn truncate_from(&mut self, index: u64) {
        self.first_index = self.first_index.min(index);
        self.extents.truncate((index - self.first_index) as usize);
        for indexed in
            self.segments.iter_mut().rev().take_while(|indexed| indexed.end_index > index)
        {
            indexed.end_index = index;
        }
    }

    pub fn purge_below(&mut self, index: u64) {
        let entry_count = index.saturating_sub(self.first_index).min(self.extents.len() as u64);
        self.extents.drain(..entry_count as usize);
        self.first_index = self.first_index.max(index);
    }

    pub fn locate_entry(&self, index: u64) -> Option<(Arc<Segment>, Extent)> {
        let extent = self.extents.get(index.checked_sub(self.first_index)? as usize)?;
        let position = self.segments.partition_point(|indexed| indexed.end_index <= index);
        Some((Arc::clone(&self.segments.get(position)?.segment), *extent))
    }

    /// Returns the index below which entries are in segments that were closed `max_age` ago, or
    /// that must go to bring the log down to `max_bytes`.
    pub fn find_expired_end(&self, max_age: Duration, max_bytes: u64) -> u64 {
        let mut remaining_bytes = self.get_total_bytes();
        let mut end_index = 0;
        for indexed in &self.segments {
            let Some(closed_at) = indexed.closed_at else { break };
            if remaining_bytes <= max_bytes && closed_at.elapsed().is_ok_and(|age| age < max_age) {
                break;
            }
            remaining_bytes -= indexed.segment.capacity as u64;
            end_index = indexed.end_index;
        }
        end_index
    }

    /// Removes and returns the closed segments that hold no entry at or above `first_index`.
    pub fn take_obsolete_segments(&mut self, first_index: u64) -> Vec<Arc<Segment>> {
        let is_obsolete = |indexed: &mut IndexedSegment| {
            indexed.closed_at.is_some() && indexed.end_index <= first_index
        };
        std::iter::from_fn(|| Some(self.segments.pop_front_if(is_obsolete)?.segment)).collect()
    }
}
