//! Reads a log from disk without changing it, and distinguishes a torn tail from damage.

use std::io;
use std::path::Path;
use std::sync::Arc;

use realmlog_store::disk::Disk;

use super::ballot_runs::BallotRuns;
use super::batch::{BatchHeader, SECTOR_BYTES, decode_checksummed, is_zero};
use super::index::LogIndex;
use super::position_marker::{PositionMarker, SYNC_FLAG_NAME};
use super::segment::{Segment, list_segments};
use super::skipped_counters::SkippedCounters;
use super::state_file::{StateFile, read_saved_state};
use super::{HardState, MembershipHistory, create_corruption_error, is_corruption};
use crate::records::{Entry, LogId, Membership, RaftId, get_next_index};

/// The longest valid prefix of a log, and what is wrong with the rest.
#[derive(Default)]
pub(crate) struct LoadedLog {
    /// The state at the end of the valid prefix.
    pub state: HardState,
    /// Describes the first damage found. Acknowledged entries may be missing.
    pub damage: Option<String>,
    /// The files are a copy, so they may be older than what the replica acknowledged.
    pub is_copy: bool,
    /// The last state that the replica acknowledged, if that is certain, even with `damage`.
    pub acknowledged: Option<HardState>,
    pub(super) skipped_counters: SkippedCounters,
    pub(super) index: LogIndex,
    pub(super) memberships: MembershipHistory,
    pub(super) ballots: BallotRuns,
    /// The bytes of the last valid batch, and their offset in the last segment.
    last_batch: Vec<u8>,
    last_batch_offset: usize,
}

impl LoadedLog {
    /// Returns a log without files or entries.
    pub fn new(state: HardState) -> Self {
        let mut log = Self { state, ..Self::default() };
        log.index.purge_below(get_next_index(log.state.purged));
        log
    }

    /// Reads the log in `directory` and checks every checksum.
    pub fn load(disk: &Disk, directory: &Path) -> io::Result<Self> {
        let saved = read_saved_state(directory)?;
        let mut log = Self::default();
        match log.scan_segments(disk, directory) {
            Err(error) if is_corruption(&error) => log.damage = Some(error.to_string()),
            result => result?,
        }
        let first_index = get_next_index(log.state.purged);
        log.index.purge_below(first_index);
        if (log.index.get_first_index(), log.index.get_end_index())
            != (first_index, get_next_index(log.state.last))
        {
            log.damage
                .get_or_insert(format!("the entries from index {first_index} are incomplete"));
        }
        let Some(saved) = saved else {
            log.damage.get_or_insert("the state or identity file is missing or damaged".to_owned());
            return Ok(log);
        };
        if saved.state.sequence > log.state.sequence || saved.state.raft_id != log.state.raft_id {
            let (actual, expected) = (log.state.sequence, saved.state.sequence);
            log.damage
                .get_or_insert(format!("the log ends at batch {actual}; expected {expected}"));
        }
        if saved.state.counter > log.state.counter {
            log.state.counter = saved.state.counter;
            log.state.peer_counters.clone_from(&saved.state.peer_counters);
        }
        log.skipped_counters = saved.skipped_counters;
        let is_marker_current = PositionMarker::find(directory)?
            .is_some_and(|marker| marker.is_reached_by(log.state.counter));
        log.is_copy = match saved.is_changed {
            // A power loss can give an unsynced marker back the name that it had when a copy was taken.
            true => {
                !(is_marker_current
                    && (saved.is_latest || directory.join(SYNC_FLAG_NAME).try_exists()?))
            }
            // A restore in place can leave the attributes of the other files plausible.
            false => !is_marker_current && PositionMarker::is_any_present(directory)?,
        };
        let is_certain = saved.is_latest && saved.state.sequence >= log.state.sequence;
        log.acknowledged = match log.damage {
            _ if log.is_copy => None,
            Some(_) => is_certain.then_some(saved.state),
            None => Some(log.state.clone()),
        };
        Ok(log)
    }

    /// Durably records that the files in `directory`, which hold this log, are no copy.
    pub fn adopt_files(&self, disk: &Disk, directory: &Path) -> io::Result<()> {
        let mut state_file = StateFile::open(disk, directory)?;
        state_file.write_state(self.state.clone(), true)?;
        state_file.sync()?;
        state_file.advance_marker(self.state.counter)?;
        disk.sync_directory(directory)
    }

    /// Marks the log as committed through `committed`, if it is that of `raft_id` and holds that entry.
    /// The log itself records a commit only with its next batch.
    pub fn raise_committed(&mut self, (raft_id, committed): (RaftId, LogId)) -> io::Result<()> {
        if raft_id == self.state.raft_id
            && self.state.committed < Some(committed)
            && self.read_entry(committed.index)?.is_some_and(|entry| entry.log_id == committed)
        {
            self.state.committed = Some(committed);
        }
        Ok(())
    }

    /// Returns `None` if the valid prefix does not hold `index`.
    pub fn read_entry(&self, index: u64) -> io::Result<Option<Entry>> {
        self.index
            .locate_entry(index)
            .map(|(segment, extent)| segment.read_entry(extent))
            .transpose()
    }

    pub fn get_last_membership(&self) -> Option<Arc<Membership>> {
        self.memberships.get_last()
    }

    /// Makes the last batch durable, whose fsync may have been interrupted or may have failed.
    ///
    /// After a failed fsync Linux keeps the unwritten pages readable and marks them clean, so
    /// another fsync covers them only if they are written again.
    pub(super) fn persist_last_batch(&self) -> io::Result<()> {
        let Some(segment) = self.index.get_last_segment() else { return Ok(()) };
        segment.file.write_all_at(&self.last_batch, self.last_batch_offset as u64)?;
        segment.file.sync()
    }

    fn scan_segments(&mut self, disk: &Disk, directory: &Path) -> io::Result<()> {
        let mut tail_result = Ok(());
        for number in list_segments(directory)? {
            let (segment, content) = Segment::open(disk, directory, number)?;
            let segment = Arc::new(segment);
            let end_offset = self.scan_batches(&segment, &content)?;
            if content.len() != segment.capacity {
                let (actual, expected) = (content.len(), segment.capacity);
                return Err(create_corruption_error(format!(
                    "segment {number} has {actual} bytes; expected {expected}"
                )));
            }
            // A later batch in sequence proves that an earlier segment's tail was never acknowledged.
            if end_offset > SECTOR_BYTES {
                tail_result = Ok(());
            }
            if !is_unacknowledged(&content[end_offset..], segment.salt, self.state.sequence + 1) {
                let message =
                    format!("segment {number} has a damaged batch at offset {end_offset}");
                tail_result = tail_result.and(Err(create_corruption_error(message)));
            }
        }
        tail_result
    }

    /// Adds the segment's valid batches and returns the offset after the last of them.
    fn scan_batches(&mut self, segment: &Arc<Segment>, content: &[u8]) -> io::Result<usize> {
        let mut offset = SECTOR_BYTES;
        while let Some(header) = decode_checksummed::<BatchHeader>(&content[offset..], segment.salt)
            && let Some((state, entries)) = header.decode_body(&content[offset..])
        {
            let expected = self.state.sequence + 1;
            if self.index.get_last_segment().is_some() && state.sequence != expected {
                return Err(create_corruption_error(format!(
                    "batch {expected} is missing or damaged"
                )));
            }
            if offset == SECTOR_BYTES {
                self.index.push_segment(
                    Arc::clone(segment),
                    Some(segment.file.get_metadata()?.modified()?),
                );
            }
            for (entry, extent) in entries {
                self.memberships.record_entry(&entry);
                self.ballots.record_entry(entry.log_id);
                self.index.insert_entry(entry.log_id.index, offset, extent);
            }
            self.memberships.truncate_from(get_next_index(state.last));
            self.index.truncate_from(get_next_index(state.last));
            self.state = state;
            content[offset..][..header.get_batch_bytes()].clone_into(&mut self.last_batch);
            self.last_batch_offset = offset;
            offset += header.get_batch_bytes();
        }
        Ok(offset)
    }
}

/// Returns whether `tail` holds at most an interrupted write of the batch `next_sequence`.
fn is_unacknowledged(tail: &[u8], salt: u32, next_sequence: u64) -> bool {
    tail.chunks(SECTOR_BYTES).enumerate().filter(|(_, sector)| !is_zero(sector)).all(
        |(sector_index, sector)| match decode_checksummed::<BatchHeader>(sector, salt) {
            Some(header) => {
                sector_index == 0 && header.sequence == next_sequence && header.is_torn(tail)
            }
            None => sector_index > 0,
        },
    )
}
