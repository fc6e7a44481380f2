//! Sends the backlog of each circle that the reader has joined, before any later event of the realm.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashSet;
use realmlog_client::derive_marker_id;
use realmlog_ledger::LedgerError;
use realmlog_protocol::{CircleId, Cursor, EventId};

use super::{ReadMode, Subscriber};
use crate::body_wait::BodyWait;
use crate::error::Result;
use crate::reader::RealmSource;
use crate::scan::{find_cursor_before, find_start};
use crate::subscriptions::circle_markers::{CircleMarkers, UNSENT};
use crate::subscriptions::messages::{render_backlog_event, render_events, scan_chunk};

/// With more markers, a stream selects its circles in a turn on the read pool.
const MAX_LIVE_MARKERS: usize = 64;

pub(super) struct Backlog {
    markers: Arc<CircleMarkers>,
    /// The subscriber's `authority_change` that `markers` and `circles` reflect.
    authority_change: Option<u64>,
    /// The readable circles that have a backlog. The last one is being sent.
    circles: Vec<CircleId>,
    /// Where the scan for the last of `circles` continues, once it has begun.
    position: Option<Cursor>,
}

impl Subscriber {
    /// Makes the subscriber also return `markers` and `backlog` messages, to a client that has `markers`.
    pub fn track_circles(&mut self, mut markers: Arc<CircleMarkers>) {
        if !self.generation.is_original() {
            Arc::make_mut(&mut markers)
                .replace_lost_tokens(self.generation, self.release.end_commit);
        }
        self.backlog =
            Some(Backlog { markers, authority_change: None, circles: Vec::new(), position: None });
    }

    pub fn stop_tracking_circles(&mut self) {
        self.backlog = None;
    }

    /// Returns the client's markers after the messages that have been returned.
    pub fn get_markers(&self) -> Option<Arc<CircleMarkers>> {
        self.backlog.as_ref().map(|backlog| backlog.markers.clone())
    }

    pub(super) fn has_circle_backlog(&self) -> bool {
        self.backlog.as_ref().is_some_and(|backlog| {
            backlog.authority_change != self.readable_circles.get_authority_change()
                || !backlog.circles.is_empty()
        })
    }

    /// Call it after an event, whose cursor the client stores as the realm's.
    pub(super) fn clear_start_floor(&mut self) -> Option<Bytes> {
        let (markers, root) = (&mut self.backlog.as_mut()?.markers, self.realm.get_root_circle());
        (markers.has_cursor(self.realm, root))
            .then(|| Arc::make_mut(markers).mark_current(self.realm, root))
    }

    /// Returns the next `markers` and `backlog` messages. After an error, nothing has changed.
    /// Returns `None` if it needs the read pool.
    pub(super) fn advance_backlog(
        &mut self,
        source: &RealmSource<'_>,
        mode: ReadMode,
    ) -> Result<Option<Vec<Bytes>>> {
        let is_cheap = |backlog: &mut Backlog| {
            mode == ReadMode::Live && (1..=MAX_LIVE_MARKERS).contains(&backlog.markers.0.len())
        };
        let Some(mut backlog) = self.backlog.take_if(|it| mode == ReadMode::Pool || is_cheap(it))
        else {
            return Ok(None);
        };
        let result = match backlog.circles.last() {
            Some(&circle)
                if backlog.authority_change == self.readable_circles.get_authority_change() =>
            {
                self.read_backlog(source, &mut backlog, circle)
            }
            _ => self.readable_circles.list_circles(source, &self.reader.bundle).map(|circles| {
                Vec::from_iter(circles.and_then(|it| self.select_circles(&mut backlog, &it)))
            }),
        };
        self.backlog = Some(backlog);
        result.map(Some)
    }

    fn select_circles(
        &mut self,
        backlog: &mut Backlog,
        readable_circles: &HashSet<CircleId>,
    ) -> Option<Bytes> {
        let end = find_cursor_before(self.reported_position);
        let end = end.map(|cursor| self.generation.encode_cursor(cursor));
        let (markers, circles) = backlog.markers.select_circles(self.realm, readable_circles, end);
        let message = backlog.markers.render_change(&markers);
        if message.is_some() {
            // The hidden events after `reported_position` are scanned again with the new selection.
            (self.position, self.skipped_count, self.body_wait) = (self.reported_position, 0, None);
        }
        let position = backlog.position.filter(|_| backlog.circles.last() == circles.last());
        let markers = match markers.0.len() > MAX_LIVE_MARKERS {
            true => self.handle.feed.shared_markers.lock().share_markers(markers),
            false => Arc::new(markers),
        };
        let authority_change = self.readable_circles.get_authority_change();
        *backlog = Backlog { markers, authority_change, circles, position };
        message
    }

    fn read_backlog(
        &mut self,
        source: &RealmSource<'_>,
        backlog: &mut Backlog,
        circle: CircleId,
    ) -> Result<Vec<Bytes>> {
        let (realm, end) = (self.realm, self.position);
        let marker_id = derive_marker_id(realm, circle);
        let start = match (backlog.position, backlog.markers.0.get(&marker_id)) {
            (Some(position), _) => position,
            (None, Some(&marker)) if marker != UNSENT => {
                find_start(Some(self.generation.decode_cursor(marker)?))?
            }
            (None, _) => find_creation(source, circle)?,
        };
        let (mut messages, mut next, mut is_waiting_for_body) = (Vec::new(), start, false);
        if start < end {
            let mut scan = scan_chunk(source, start, end.commit_number + 1, |id| *id == circle)?;
            is_waiting_for_body = scan.stop_at_body_in_transit() && scan.next < end;
            scan.events.retain(|event| event.cursor < end);
            if let Some(last) = scan.events.last_mut().and_then(|event| event.transaction.as_mut())
            {
                last.has_more = false;
            }
            let last_cursor = scan.events.last().map(|event| event.cursor);
            let events = render_events(source, scan.events, &self.labels)?;
            messages.extend(events.iter().map(|it| render_backlog_event(it, realm, marker_id)));
            if let Some(cursor) = last_cursor {
                let marker = self.generation.encode_cursor(cursor);
                Arc::make_mut(&mut backlog.markers).0.insert(marker_id, marker);
                // The membership, like a redaction, can be in a commit after the release.
                self.has_read_redacted_body = true;
            }
            next = scan.next;
        }
        let earlier_wait = self.body_wait.filter(|_| next == start);
        self.body_wait = is_waiting_for_body.then(|| earlier_wait.unwrap_or_else(BodyWait::start));
        backlog.position = (next < end).then_some(next);
        if backlog.position.is_none() {
            backlog.circles.pop();
            messages.push(Arc::make_mut(&mut backlog.markers).mark_current(realm, circle));
        }
        Ok(messages)
    }
}

/// Returns a position at or before the first event of `circle`. It does not judge the reader's access
/// again, because a removal since the stream's check must end only this backlog.
fn find_creation(source: &RealmSource<'_>, circle: CircleId) -> Result<Cursor> {
    match source.ledger.read_event(&source.realm, &EventId(circle.0)) {
        Ok(Some(creation)) => Ok(creation.position),
        Ok(None) | Err(LedgerError::UnverifiedAbsence) => Ok(Cursor::default()),
        Err(error) => Err(error.into()),
    }
}
