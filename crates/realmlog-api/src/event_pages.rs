//! Builds a page of events: by a scan if that finds enough, and otherwise from the search index.
//!
//! Where either stops can depend on the events of hidden circles, so a page never shows it. Its cursor
//! is its last event's, or one of the bounds of the request.

use std::time::Instant;

use foldhash::HashSet;
use realmlog_client::{BodyStatus, EventOrder, EventPage, EventQuery, EventView, Head};
use realmlog_core::VerifiedBundle;
use realmlog_ledger::{EntryFilter, SearchPage, SearchRange, StoredEntry, is_redaction_target};
use realmlog_protocol::{Action, CircleId, Cursor, EventId, MessageReference, require};

use crate::closed_redactions::is_redaction_cursor;
use crate::error::Result;
use crate::extract::{MAX_PAGE_BYTES, resolve_limit};
use crate::read_pool::INDEXING_TIMEOUT;
use crate::reader::RealmSource;
use crate::scan::{ScanRequest, find_cursor_before, find_start, find_transaction_positions};

/// March 1973 in milliseconds. Any earlier time bound other than 0 is a time in seconds.
const MIN_TIME_BOUND: u64 = 100_000_000_000;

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
    /// Whether the range has no further event to list.
    is_complete: bool,
    is_waiting_for_body: bool,
}

impl PageRequest {
    pub fn new(query: EventQuery) -> Result<Self> {
        find_start(query.before)?;
        require!(
            query.message.is_none() || !query.has_filter(),
            InvalidRequest,
            "`message` cannot be combined with `author`, `action`, `since` or `until`"
        );
        for (name, bound) in [("since", query.since), ("until", query.until)] {
            let time = bound.unwrap_or(0);
            require!(
                time == 0 || time >= MIN_TIME_BOUND,
                InvalidRequest,
                "`{name}` is {time}, which is before March 1973; pass milliseconds since the Unix epoch, not seconds"
            );
        }
        Ok(Self { query, start: find_start(query.after)?, max_events: resolve_limit(query.limit)? })
    }
}

fn is_selected_redaction(event: &EventView, query: &EventQuery) -> bool {
    let Action::MessageRedact(message) = &event.action else { return false };
    query.message.is_none_or(|post| post == message.post)
        && query.author.is_none_or(|author| author == event.author.get_identity())
        && query.action.is_none_or(|action| action == event.action.get_permission())
        && query.since.is_none_or(|since| event.timestamp >= since)
        && query.until.is_none_or(|until| event.timestamp < until)
}

impl RealmSource<'_> {
    /// Returns the page of the events of `circles` through `head`, or `None` if its first event's
    /// body is in transit. A later commit than `head` could have removed the reader.
    pub fn read_event_page(
        &self,
        request: &PageRequest,
        circles: &HashSet<CircleId>,
        head: Head,
    ) -> Result<Option<EventPage>> {
        let EventQuery { after, before, order, .. } = request.query;
        self.check_redaction_cursor(after)?;
        self.check_redaction_cursor(before)?;
        let mut page = self.read_log_page(request, circles, head)?;
        if let Some(page) = page.as_mut().filter(|page| page.events.is_empty() && !page.has_more)
            && after.is_some()
            && before.is_none()
            && order == EventOrder::Oldest
        {
            self.append_closed_redactions(page, request, circles)?;
        }
        Ok(page)
    }

    /// Continues `page`, which is empty and has reached the end of the log, with the redactions of a
    /// closed realm.
    fn append_closed_redactions(
        &self,
        page: &mut EventPage,
        &PageRequest { query, max_events, .. }: &PageRequest,
        circles: &HashSet<CircleId>,
    ) -> Result<()> {
        let last_commit = page.head.commit_number;
        let is_closed = self.ledger.is_closed(&self.realm);
        if is_closed != Some(true) || self.ledger.get_commit_count(&self.realm) != last_commit + 1 {
            return Ok(());
        }
        let end_count = self.ledger.get_closed_redactions(&self.realm).count;
        let mut position = self.find_redaction_position(query.after, last_commit)?;
        let first_count = position.count;
        let is_selected = |circle: &CircleId| circles.contains(circle);
        page.events =
            self.scan_redactions(&mut position, end_count, max_events, last_commit, is_selected)?;
        page.events.retain(|event| is_selected_redaction(event, &query));
        page.skipped_count += position.count - first_count - page.events.len() as u64;
        page.cursor = position.to_cursor(last_commit);
        page.has_more = position.count < end_count && Some(page.cursor) != query.after;
        Ok(())
    }

    fn read_log_page(
        &self,
        &PageRequest { query, start, max_events }: &PageRequest,
        circles: &HashSet<CircleId>,
        head: Head,
    ) -> Result<Option<EventPage>> {
        let log_end = Cursor { commit_number: head.commit_number + 1, entry_index: 0 };
        let end = match query.before {
            Some(before) if is_redaction_cursor(&before) => find_start(Some(before))?.min(log_end),
            before => before.map_or(log_end, |before| before.min(log_end)),
        };
        let range = SearchRange {
            positions: start..end,
            is_descending: query.order == EventOrder::Newest,
            max_entries: max_events,
            max_bytes: MAX_PAGE_BYTES,
            deadline: Instant::now() + INDEXING_TIMEOUT,
        };
        let selection = if let Some(post) = query.message {
            self.build_selection(self.find_message(&range, circles, post)?)?
        } else if query.circle.is_none()
            && !query.needs_page()
            && let Some(selection) = self.scan_range(&range, circles)?
        {
            selection
        } else {
            self.search_whole_transactions(&range, circles, &query)?
        };
        let Selection { events, is_complete, is_waiting_for_body } = selection;
        if is_waiting_for_body && events.is_empty() {
            return Ok(None);
        }
        let last = events.last().map(|event| event.cursor);
        let (covered, cursor, has_more) = match query.order {
            EventOrder::Oldest => {
                // No cursor precedes the genesis, which every search has passed.
                let after = last.or(query.after).unwrap_or_default();
                let next = if is_complete { end.max(start) } else { find_start(Some(after))? };
                (start..next, find_cursor_before(next).unwrap_or_default(), next < end)
            }
            EventOrder::Newest => {
                let next = if is_complete { start } else { last.unwrap_or(end).max(start) };
                (next..end, next, start < next)
            }
        };
        let covered_count = match covered.is_empty() {
            true => 0,
            false => self.ledger.count_entries(&self.realm, covered)?,
        };
        let skipped_count = covered_count.saturating_sub(events.len() as u64);
        Ok(Some(EventPage { head, events, cursor, skipped_count, has_more }))
    }

    /// If the reader may read no event of the head commit, replaces `page.head.timestamp` with the
    /// time of the newest event of `page`, or with 0.
    pub fn restrict_head_timestamp(
        &self,
        mut page: EventPage,
        bundle: &VerifiedBundle,
    ) -> Result<EventPage> {
        let log_events = page.events.iter().filter(|event| !is_redaction_cursor(&event.cursor));
        let listed_time = log_events.map(|event| event.timestamp).max().unwrap_or(0);
        if listed_time < page.head.timestamp
            && !self.has_readable_event(page.head.commit_number, bundle)?
        {
            page.head.timestamp = listed_time;
        }
        Ok(page)
    }

    fn has_readable_event(&self, commit_number: u64, bundle: &VerifiedBundle) -> Result<bool> {
        let can_read_all = self.read_partial_state(|state| {
            Ok(state.list_circles().all(|(circle, _)| state.check_read(bundle, circle).is_ok()))
        })?;
        if can_read_all {
            return Ok(true);
        }
        let stored = self.ledger.read_commit_without_bodies(&self.realm, commit_number)?;
        let entries = stored.iter().flat_map(|stored| &stored.entries);
        let circles = HashSet::from_iter(entries.map(|entry| entry.event.find_body_circle()));
        self.read_partial_state(|state| {
            Ok(circles.iter().any(|circle| state.check_read(bundle, circle).is_ok()))
        })
    }

    /// Returns `None` if most of the first events are hidden, which the index passes faster.
    fn scan_range(
        &self,
        range: &SearchRange,
        circles: &HashSet<CircleId>,
    ) -> Result<Option<Selection>> {
        let request = ScanRequest {
            start: range.positions.start,
            end_commit: range.positions.end.commit_number,
            max_events: range.max_entries,
            max_bytes: range.max_bytes,
        };
        let mut scan = self.scan_events(&request, |circle| circles.contains(circle))?;
        let is_waiting_for_body = scan.stop_at_body_in_transit();
        scan.events
            .iter_mut()
            .flat_map(|event| &mut event.transaction)
            .for_each(|it| it.has_more = false);
        let is_complete = scan.next >= range.positions.end;
        let is_dense = scan.events.len() >= range.max_entries.min(scan.skipped_count as usize);
        let selection = Selection { events: scan.events, is_complete, is_waiting_for_body };
        Ok((is_complete || is_waiting_for_body || is_dense).then_some(selection))
    }

    /// Ends the selection after the rest of its last transaction, or before that transaction.
    fn search_whole_transactions(
        &self,
        range: &SearchRange,
        circles: &HashSet<CircleId>,
        query: &EventQuery,
    ) -> Result<Selection> {
        let mut selection = self.build_selection(self.search_range(range, circles, query)?)?;
        let last = selection.events.last().filter(|_| !selection.is_complete);
        let Some((cursor, operations)) =
            last.and_then(|last| Some((last.cursor, find_transaction_positions(last)?)))
        else {
            return Ok(selection);
        };
        let positions = match range.is_descending {
            true => operations.start.max(range.positions.start)..cursor,
            false => find_start(Some(cursor))?..operations.end.min(range.positions.end),
        };
        if positions.is_empty() {
            return Ok(selection);
        }
        let deadline = Instant::now() + INDEXING_TIMEOUT;
        let (max_entries, max_bytes) = (usize::MAX, usize::MAX);
        let rest = SearchRange { positions, max_entries, max_bytes, deadline, ..*range };
        let mut rest = self.build_selection(self.search_range(&rest, circles, query)?)?;
        match rest.is_complete {
            true => selection.events.append(&mut rest.events),
            false => selection.events.retain(|event| !operations.contains(&event.cursor)),
        }
        selection.is_waiting_for_body |= rest.is_waiting_for_body;
        Ok(selection)
    }

    pub(crate) fn search_range(
        &self,
        range: &SearchRange,
        circles: &HashSet<CircleId>,
        &EventQuery { author, action, since, until, .. }: &EventQuery,
    ) -> Result<SearchPage> {
        let filter = EntryFilter { circles, author, action, since, until };
        self.api.search_index.find_entries(self.ledger, &self.realm, range, &filter, |id| {
            Ok(self.api.resolve_signer(id)?.get_identity())
        })
    }

    fn find_message(
        &self,
        range: &SearchRange,
        circles: &HashSet<CircleId>,
        post: EventId,
    ) -> Result<SearchPage> {
        let is_visible = |StoredEntry { entry, .. }: &StoredEntry| {
            Ok(is_redaction_target(&entry.event.action) && circles.contains(&entry.event.circle))
        };
        let event = self.read_visible_event(post, is_visible)?.entry.event;
        let author = self.api.resolve_signer(&event.evidence_id)?.get_identity();
        let message = MessageReference { author, post };
        Ok(self.ledger.find_message_entries(&self.realm, range, event.circle, &message)?)
    }

    fn build_selection(&self, page: SearchPage) -> Result<Selection> {
        let mut events = Vec::new();
        for entry in page.entries {
            let event = self.build_event_view(entry)?;
            if event.body_status == BodyStatus::Unavailable {
                return Ok(Selection { events, is_complete: false, is_waiting_for_body: true });
            }
            events.push(event);
        }
        Ok(Selection { events, is_complete: page.is_complete, is_waiting_for_body: false })
    }
}
