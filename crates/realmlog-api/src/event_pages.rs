//! Builds a page of events: by a scan if it has no filter, and otherwise from the search index.

use std::ops::Range;
use std::time::Instant;

use foldhash::HashSet;
use realmlog_client::{BodyStatus, EventOrder, EventPage, EventQuery, EventView, Head};
use realmlog_ledger::{EntryFilter, SearchPage, SearchRange};
use realmlog_protocol::{Action, CircleId, Cursor, EventId, MessageReference, reject, require};

use crate::error::Result;
use crate::extract::{MAX_PAGE_BYTES, resolve_limit};
use crate::read_pool::INDEXING_TIMEOUT;
use crate::reader::RealmSource;
use crate::scan::{ScanRequest, check_cursor, find_cursor_before, find_start};

/// A validated query.
#[derive(Clone, Copy)]
pub(crate) struct PageRequest {
    query: EventQuery,
    start: Cursor,
    max_events: usize,
}

/// The events of a page, which end before the first body in transit.
struct Selection {
    events: Vec<EventView>,
    remaining: Range<Cursor>,
    is_waiting_for_body: bool,
}

impl PageRequest {
    pub fn new(query: EventQuery) -> Result<Self> {
        query.before.map_or(Ok(()), check_cursor)?;
        require!(
            query.message.is_none() || !query.has_filter(),
            InvalidRequest,
            "`message` cannot be combined with `author`, `action`, `since` or `until`"
        );
        Ok(Self { query, start: find_start(query.after)?, max_events: resolve_limit(query.limit)? })
    }
}

impl RealmSource<'_> {
    /// Returns the page of the events of `circles` through `head`, or `None` if its first event's
    /// body is in transit. A later commit than `head` could have removed the reader.
    pub fn read_event_page(
        &self,
        &PageRequest { query, start, max_events }: &PageRequest,
        circles: &HashSet<CircleId>,
        head: Head,
    ) -> Result<Option<EventPage>> {
        let log_end = Cursor { commit_number: head.commit_number + 1, entry_index: 0 };
        let end = query.before.map_or(log_end, |before| before.min(log_end));
        let range = SearchRange {
            positions: start..end,
            is_descending: query.order == EventOrder::Newest,
            max_entries: max_events,
            max_bytes: MAX_PAGE_BYTES,
            deadline: Instant::now() + INDEXING_TIMEOUT,
        };
        let Selection { events, remaining, is_waiting_for_body } = match query.message {
            Some(post) => {
                self.build_selection(&range, self.find_message(&range, circles, post)?)?
            }
            None if query.circle.is_none() && !query.needs_page() => {
                self.scan_range(&range, circles)?
            }
            None => self.build_selection(&range, self.search_range(&range, circles, &query)?)?,
        };
        if is_waiting_for_body && events.is_empty() {
            return Ok(None);
        }
        let (covered, cursor) = match query.order {
            EventOrder::Oldest => (start..remaining.start, find_cursor_before(remaining.start)),
            EventOrder::Newest => (remaining.end..end, Some(remaining.end)),
        };
        let covered_count = match covered.is_empty() {
            true => 0,
            false => self.ledger.count_entries(&self.realm, covered)?,
        };
        Ok(Some(EventPage {
            head,
            skipped_count: covered_count.saturating_sub(events.len() as u64),
            events,
            cursor: cursor.unwrap_or_default(),
            has_more: !remaining.is_empty(),
        }))
    }

    fn scan_range(&self, range: &SearchRange, circles: &HashSet<CircleId>) -> Result<Selection> {
        let request = ScanRequest {
            start: range.positions.start,
            end_commit: range.positions.end.commit_number,
            max_events: range.max_entries,
            max_bytes: range.max_bytes,
        };
        let mut scan = self.scan_events(&request, |circle| circles.contains(circle))?;
        let is_waiting_for_body = scan.stop_at_body_in_transit();
        let remaining = range.select_remaining(scan.next);
        Ok(Selection { events: scan.events, remaining, is_waiting_for_body })
    }

    fn search_range(
        &self,
        range: &SearchRange,
        circles: &HashSet<CircleId>,
        &EventQuery { author, action, since, until, .. }: &EventQuery,
    ) -> Result<SearchPage> {
        let filter = EntryFilter { circles, author, action, since, until };
        self.api.search_index.find_entries(self.ledger, &self.realm, range, &filter, |id| {
            Ok(self.api.station.resolve_bundle(id)?.get_identity())
        })
    }

    fn find_message(
        &self,
        range: &SearchRange,
        circles: &HashSet<CircleId>,
        post: EventId,
    ) -> Result<SearchPage> {
        let event = self.ledger.read_event(&self.realm, &post)?.map(|stored| stored.entry.event);
        // A hidden post and an absent one give the same error.
        let event = event
            .filter(|event| event.action == Action::MessagePost && circles.contains(&event.circle))
            .ok_or_else(|| {
                let realm = self.realm;
                reject!(NotFound, "realm {realm} has no post {post} that the caller may read")
            })?;
        let author = self.api.station.resolve_bundle(&event.evidence_id)?.get_identity();
        let message = MessageReference { author, post };
        Ok(self.ledger.find_message_entries(&self.realm, range, event.circle, &message)?)
    }

    fn build_selection(&self, range: &SearchRange, page: SearchPage) -> Result<Selection> {
        let mut events: Vec<EventView> = Vec::new();
        for entry in page.entries {
            let event = self.build_event_view(entry)?;
            if event.body_status == BodyStatus::Unavailable {
                let remaining = events
                    .last()
                    .map_or(range.positions.clone(), |last| range.select_after_entry(last.cursor));
                return Ok(Selection { events, remaining, is_waiting_for_body: true });
            }
            events.push(event);
        }
        Ok(Selection { events, remaining: page.remaining, is_waiting_for_body: false })
    }
}
