//! Reads a bounded range of a realm's log, for pages and subscriptions.

use std::ops::Range;

use realmlog_client::{BodyStatus, EventView};
use realmlog_ledger::{EntryAccess, EntryRequest};
use realmlog_protocol::limits::MAX_ENTRIES_PER_COMMIT;
use realmlog_protocol::{CircleId, Cursor, Event, require};

use crate::error::Result;
use crate::reader::RealmSource;

/// Entries that one scan reads, if its `max_events` is lower. Unselected entries count too.
const MIN_SCANNED_ENTRIES: usize = 128;
/// Keeps cursor arithmetic far from overflow.
const MAX_COMMIT_NUMBER: u64 = 1 << 50;

pub(crate) struct ScanRequest {
    pub start: Cursor,
    /// The first commit that must not be read.
    pub end_commit: u64,
    pub max_events: usize,
    pub max_bytes: usize,
}

pub(crate) struct Scan {
    pub events: Vec<EventView>,
    pub skipped_count: u64,
    /// The positions of the checks and the other actions of rules version 2, which count as skipped.
    pub check_positions: Vec<Cursor>,
    /// The `start` of the next scan.
    pub next: Cursor,
    /// The start of the last transaction or other event: its index in `events`, and `skipped_count`
    /// before it.
    last_group: (usize, u64),
    /// The same for the first one with a body in transit.
    first_incomplete: Option<(usize, u64)>,
}

impl Scan {
    /// Ends the scan before the first event or transaction with a body in transit, and returns whether it had one.
    pub fn stop_at_body_in_transit(&mut self) -> bool {
        let Some((index, skipped_count)) = self.first_incomplete.take() else { return false };
        let Some(event) = self.events.get(index) else { return false };
        (self.next, self.skipped_count) = (event.cursor, skipped_count);
        self.events.truncate(index);
        true
    }

    fn add_event(&mut self, event: EventView) {
        match self.events.last_mut().and_then(|last| last.transaction.as_mut()) {
            Some(last) if event.transaction.is_some_and(|next| next.id == last.id) => {
                last.has_more = true
            }
            _ => self.last_group = (self.events.len(), self.skipped_count),
        }
        if event.body_status == BodyStatus::Unavailable {
            self.first_incomplete.get_or_insert(self.last_group);
        }
        self.events.push(event);
    }
}

impl RealmSource<'_> {
    /// Returns the events whose circle satisfies `is_selected`, without checks. Other bodies are not
    /// read. The limits of `request` never divide a transaction.
    pub fn scan_events(
        &self,
        request: &ScanRequest,
        is_selected: impl Fn(&CircleId) -> bool,
    ) -> Result<Scan> {
        let ScanRequest { start, end_commit, max_events, max_bytes } = *request;
        let (events, check_positions, last_group, first_incomplete) = Default::default();
        let mut scan = Scan {
            events,
            skipped_count: 0,
            check_positions,
            next: start,
            last_group,
            first_incomplete,
        };
        let end = Cursor { commit_number: end_commit, entry_index: 0 };
        let request =
            EntryRequest { start, max_entries: max_events.max(MIN_SCANNED_ENTRIES), max_bytes };
        self.extend_scan(&mut scan, &request, end, max_events, &is_selected)?;
        if let Some(positions) = scan.events.last().and_then(find_transaction_positions)
            && positions.contains(&scan.next)
        {
            let max_entries = (positions.end.entry_index - scan.next.entry_index) as usize;
            let request = EntryRequest { start: scan.next, max_entries, max_bytes: usize::MAX };
            self.extend_scan(&mut scan, &request, end, usize::MAX, &is_selected)?;
        }
        Ok(scan)
    }

    fn extend_scan(
        &self,
        scan: &mut Scan,
        request: &EntryRequest,
        end: Cursor,
        max_events: usize,
        is_selected: impl Fn(&CircleId) -> bool,
    ) -> Result<()> {
        let is_listed =
            |event: &Event, circle| is_selected(&circle) && !event.action.needs_transaction();
        let select_access = |event: &Event| match is_listed(event, event.find_body_circle()) {
            true => EntryAccess::WithBody,
            false => EntryAccess::HeaderOnly,
        };
        let page = self.ledger.read_selected_entry_page(
            &self.realm,
            request,
            max_events,
            select_access,
        )?;
        scan.next = page.next.min(end).max(request.start);
        for entry in page.entries.into_iter().take_while(|entry| entry.position < end) {
            if scan.events.len() == max_events {
                scan.next = entry.position;
                break;
            }
            let event = &entry.entry.event;
            if event.action.needs_transaction() {
                scan.check_positions.push(entry.position);
            }
            match is_listed(event, event.get_body_circle(entry.event_id)) {
                true => scan.add_event(self.build_event_view(entry)?),
                false => scan.skipped_count += 1,
            }
        }
        Ok(())
    }
}

/// Returns the positions of all operations of the transaction of `event`.
pub(crate) fn find_transaction_positions(event: &EventView) -> Option<Range<Cursor>> {
    let (transaction, cursor) = (event.transaction?, event.cursor);
    let first_index = cursor.entry_index.checked_sub(transaction.index.into())?;
    let end = Cursor { entry_index: first_index + u32::from(transaction.count), ..cursor };
    Some(Cursor { entry_index: first_index, ..cursor }..end)
}

/// Validates a client's `after` cursor and returns the first position of the log after it.
pub(crate) fn find_start(after: Option<Cursor>) -> Result<Cursor> {
    let Some(after) = after else { return Ok(Cursor::default()) };
    require!(
        after.commit_number < MAX_COMMIT_NUMBER,
        InvalidCursor,
        "cursor {after} is out of range"
    );
    // The redactions of a closed realm follow the end of the commit.
    let entry_index = after.entry_index.min(MAX_ENTRIES_PER_COMMIT as u32 - 1);
    let after = Cursor { entry_index, ..after };
    Ok(Cursor::from_record_version(after.to_record_version() + 1))
}

/// The inverse of [`find_start`].
pub(crate) fn find_cursor_before(start: Cursor) -> Option<Cursor> {
    start.to_record_version().checked_sub(1).map(Cursor::from_record_version)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cursors_convert_to_start_positions_and_back() {
        for (after, expected) in [(None, "0.0"), (Some("3.0"), "3.1"), (Some("3.4095"), "4.0")] {
            let after = after.map(|text| text.parse().unwrap());
            let start = find_start(after).unwrap();
            assert_eq!(start.to_string(), expected);
            assert_eq!(find_cursor_before(start), after);
        }
        assert_eq!(find_start("3.4096".parse().ok()).unwrap().to_string(), "4.0");
        assert!(find_start("18446744073709551615.0".parse().ok()).is_err());
    }
}
