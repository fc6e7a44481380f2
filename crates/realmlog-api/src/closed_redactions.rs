//! Presents the redactions of a closed realm, which are in no commit, as events after its last commit.
//!
//! Their cursors have that commit's number, and an index above those of entries: the number of passed
//! redactions, followed by a checksum of their message ids. Lists can differ between nodes and after a
//! recovery, so a cursor that does not match this node's list continues at the start of that list. The index
//! has 32 bits, so the checksum gets shorter as the list grows.

use realmlog_client::EventView;
use realmlog_ledger::{BodyStatus, StoredEntry};
use realmlog_protocol::limits::MAX_ENTRIES_PER_COMMIT;
use realmlog_protocol::{Action, CircleId, Cursor, Entry, Event, require};

use crate::error::{ApiError, Result};
use crate::reader::RealmSource;

const FIRST_INDEX: u32 = MAX_ENTRIES_PER_COMMIT as u32;
/// Consecutive ranges of counts from 1 on: the length of each, and the bits of its checksums.
const COUNT_RANGES: [(u32, u32); 3] = [(64, 24), (1024, 20), ((1 << 19) - 1, 12)];
/// The highest count that a cursor can hold. Later redactions repeat the cursor of that count.
const MAX_CURSOR_COUNT: u64 = (COUNT_RANGES[0].0 + COUNT_RANGES[1].0 + COUNT_RANGES[2].0) as u64;
const REDACTIONS_PER_READ: usize = 1024;

/// Returns whether `cursor` is that of a closed realm's redaction.
pub(crate) fn is_redaction_cursor(cursor: &Cursor) -> bool {
    cursor.entry_index >= FIRST_INDEX
}

fn compute_checksum(hash: &[u8; 32]) -> u32 {
    u32::from_le_bytes([hash[0], hash[1], hash[2], 0])
}

/// A prefix of a realm's list of redactions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct RedactionPosition {
    pub count: u64,
    /// Of the XOR of the first [`MAX_CURSOR_COUNT`] message ids at most.
    checksum: u32,
}

impl RedactionPosition {
    /// Returns the count that a redaction's `cursor` holds.
    fn decode_count(cursor: Cursor) -> u64 {
        let (mut offset, mut count) = (cursor.entry_index.saturating_sub(FIRST_INDEX), 1);
        for (length, bit_count) in COUNT_RANGES {
            count += length.min(offset >> bit_count);
            offset = offset.saturating_sub(length << bit_count);
        }
        count.into()
    }

    /// Returns the cursor of this position in a realm whose last commit is `commit_number`.
    pub fn to_cursor(self, commit_number: u64) -> Cursor {
        let (mut count, mut entry_index) = (self.count.min(MAX_CURSOR_COUNT) as u32, FIRST_INDEX);
        if count == 0 {
            return Cursor { commit_number, entry_index: FIRST_INDEX - 1 };
        }
        for (length, bit_count) in COUNT_RANGES {
            if count <= length {
                entry_index += ((count - 1) << bit_count) + self.checksum % (1 << bit_count);
                break;
            }
            (count, entry_index) = (count - length, entry_index + (length << bit_count));
        }
        Cursor { commit_number, entry_index }
    }

    fn append_checksum(&mut self, checksum: u32) {
        self.count += 1;
        if self.count <= MAX_CURSOR_COUNT {
            self.checksum ^= checksum;
        }
    }
}

fn compute_message_checksum(event: &Event) -> u32 {
    let Action::MessageRedact(message) = &event.action else { return 0 };
    compute_checksum(message.compute_message_id(event.realm, event.circle).as_bytes())
}

impl RealmSource<'_> {
    /// Fails with `invalid_cursor` if `cursor` is a redaction's cursor and the realm is not closed.
    pub fn check_redaction_cursor(&self, cursor: Option<Cursor>) -> Result<()> {
        let Some(cursor) = cursor.filter(is_redaction_cursor) else { return Ok(()) };
        let is_closed = self.ledger.is_closed(&self.realm);
        require!(is_closed == Some(true), InvalidCursor, "cursor {cursor} is out of range");
        Ok(())
    }

    /// Returns the redactions that a reader at `after` has passed. `last_commit` is the realm's.
    pub fn find_redaction_position(
        &self,
        after: Option<Cursor>,
        last_commit: u64,
    ) -> Result<RedactionPosition> {
        let list = self.ledger.get_closed_redactions(&self.realm);
        let claimed = after
            .filter(|cursor| is_redaction_cursor(cursor) && cursor.commit_number == last_commit)
            .map(RedactionPosition::decode_count)
            .filter(|count| *count <= list.count);
        let Some(count) = claimed else { return Ok(RedactionPosition::default()) };
        // The digest covers the whole list, so a reader who is current causes no read.
        let mut checksum = compute_checksum(&list.digest.0);
        for index in (count..list.count).step_by(REDACTIONS_PER_READ) {
            for entry in self.read_redactions(index, list.count, REDACTIONS_PER_READ)? {
                checksum ^= compute_message_checksum(&entry.event);
            }
        }
        let position = RedactionPosition { count, checksum };
        let is_match = after == Some(position.to_cursor(last_commit));
        Ok(if is_match { position } else { RedactionPosition::default() })
    }

    /// Advances `position` by at most `max_count`, up to `end_count`. Returns the passed redactions
    /// whose circle satisfies `is_selected`.
    pub fn scan_redactions(
        &self,
        position: &mut RedactionPosition,
        end_count: u64,
        max_count: usize,
        last_commit: u64,
        is_selected: impl Fn(&CircleId) -> bool,
    ) -> Result<Vec<EventView>> {
        let mut events = Vec::new();
        for entry in self.read_redactions(position.count, end_count, max_count)? {
            position.append_checksum(compute_message_checksum(&entry.event));
            if is_selected(&entry.event.circle) {
                events.push(self.build_event_view(StoredEntry {
                    position: position.to_cursor(last_commit),
                    timestamp: entry.admission.time,
                    event_id: entry.event.compute_id(),
                    entry,
                    body: BodyStatus::Unavailable,
                })?);
            }
        }
        Ok(events)
    }

    /// Fails if the list has become shorter than the requested range.
    fn read_redactions(&self, index: u64, end_count: u64, max_count: usize) -> Result<Vec<Entry>> {
        let count = end_count.saturating_sub(index).min(max_count as u64) as usize;
        let entries = self.ledger.read_closed_redactions(&self.realm, index, count)?;
        if entries.len() < count {
            return Err(ApiError::from_lost_realm(&self.realm));
        }
        Ok(entries)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cursors_increase_and_convert_back_to_positions() {
        let mut position = RedactionPosition::default();
        assert_eq!(position.to_cursor(7).to_string(), "7.4095");
        for checksum in
            [0xff_ffff, 0xff_ffff, 1].into_iter().cycle().take(MAX_CURSOR_COUNT as usize)
        {
            let previous_cursor = position.to_cursor(7);
            position.append_checksum(checksum);
            let cursor = position.to_cursor(7);
            assert!(is_redaction_cursor(&cursor) && cursor > previous_cursor, "{cursor}");
            assert_eq!(RedactionPosition::decode_count(cursor), position.count);
        }
    }

    #[test]
    fn redactions_beyond_the_highest_count_repeat_its_cursor() {
        let last = RedactionPosition { count: MAX_CURSOR_COUNT, checksum: 4095 };
        let mut position = last;
        position.append_checksum(9);
        assert_eq!(position.to_cursor(7), last.to_cursor(7));
        assert_eq!(last.to_cursor(7).entry_index, u32::MAX);
    }
}
