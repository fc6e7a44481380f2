//! Renders server-sent events. Subscribers that keep up share one rendering of each event.

use std::collections::VecDeque;

use bytes::Bytes;
use realmlog_client::{BodyStatus, EventView};
use realmlog_protocol::{CircleId, Cursor, Generation, RealmId};
use serde::Serialize;

use crate::error::Result;
use crate::reader::RealmSource;
use crate::scan::{Scan, ScanRequest};
use crate::views::Labels;

/// A chunk ends with the event or transaction that takes it over this size.
pub(super) const MAX_CHUNK_BYTES: usize = 64 << 10;
const TYPICAL_MESSAGE_BYTES: usize = 1 << 10;
pub(super) const MAX_CHUNK_EVENTS: usize = 128;
/// Rendered bytes that one realm keeps, besides its newest chunk.
const MAX_RECENT_BYTES: usize = 512 << 10;

/// The next messages of one stream.
pub(super) struct Chunk {
    /// Streams share the messages that came from [`RecentMessages`].
    pub messages: Vec<Bytes>,
    /// The position of the last of `messages`.
    pub last_cursor: Option<Cursor>,
    pub skipped_count: u64,
    pub next: Cursor,
    /// Whether the body of the event at `next` is in transit.
    pub is_waiting_for_body: bool,
    /// Whether a message may show a redaction, which can be in a later commit than the message.
    pub has_redacted_body: bool,
}

pub(super) fn render_message(name: &str, id: Option<Cursor>, data: &impl Serialize) -> Bytes {
    let id = id.map(|id| format!("id: {id}\n")).unwrap_or_default();
    let mut output = Vec::with_capacity(TYPICAL_MESSAGE_BYTES);
    for text in [&id, "event: ", name, "\ndata: "] {
        output.extend_from_slice(text.as_bytes());
    }
    // Compact JSON has no line break, so a body cannot end the message early.
    #[expect(clippy::expect_used, reason = "it depends only on the type of `data`")]
    serde_json::to_writer(&mut output, data).expect("API types serialize to JSON");
    output.extend_from_slice(b"\n\n");
    output.into()
}

/// Returns what follows the opening brace of a rendered event's data.
fn get_fields(message: &[u8]) -> &[u8] {
    message.splitn(2, |byte| *byte == b'{').nth(1).unwrap_or_default()
}

/// Appends a rendered event to `output`, without its id and with the field `realm`. A message
/// without an id is appended as it is.
pub(super) fn add_realm_field(message: &[u8], realm: &RealmId, output: &mut Vec<u8>) {
    if !message.starts_with(b"id: ") {
        return output.extend_from_slice(message);
    }
    output.extend_from_slice(format!("event: event\ndata: {{\"realm\":\"{realm}\",").as_bytes());
    output.extend_from_slice(get_fields(message));
}

/// Turns a rendered event into a `backlog` message, which advances the marker `marker_id`.
pub(super) fn render_backlog_event(message: &[u8], realm: RealmId, marker_id: RealmId) -> Bytes {
    let start =
        format!("event: backlog\ndata: {{\"marker\":\"{marker_id}\",\"realm\":\"{realm}\",");
    [start.as_bytes(), get_fields(message)].concat().into()
}

fn render_event(mut event: EventView, generation: Generation) -> Bytes {
    event.cursor = generation.encode_cursor(event.cursor);
    render_message("event", Some(event.cursor), &event)
}

fn is_redacted(event: &EventView) -> bool {
    event.body_status == BodyStatus::Redacted
}

/// Reads the selected events of one chunk.
pub(super) fn scan_chunk(
    source: &RealmSource<'_>,
    start: Cursor,
    end_commit: u64,
    is_selected: impl Fn(&CircleId) -> bool,
) -> Result<Scan> {
    let request =
        ScanRequest { start, end_commit, max_events: MAX_CHUNK_EVENTS, max_bytes: MAX_CHUNK_BYTES };
    source.scan_events(&request, is_selected)
}

/// Renders `events` for a reader who has `labels`.
pub(super) fn render_events(
    source: &RealmSource<'_>,
    mut events: Vec<EventView>,
    labels: &Labels,
) -> Result<Vec<Bytes>> {
    source.api.add_display_names(source.realm, events.iter_mut().map(|event| &mut event.author))?;
    labels.name_authors(events.iter_mut().map(|event| &mut event.author));
    let generation = source.api.station.get_generation(&source.realm);
    Ok(events.into_iter().map(|event| render_event(event, generation)).collect())
}

/// Renders the selected events from `start` for one stream.
pub(super) fn render_chunk(
    source: &RealmSource<'_>,
    start: Cursor,
    end_commit: u64,
    labels: &Labels,
    is_selected: impl Fn(&CircleId) -> bool,
) -> Result<Chunk> {
    let mut scan = scan_chunk(source, start, end_commit, is_selected)?;
    let is_waiting_for_body = scan.stop_at_body_in_transit();
    let has_redacted_body = scan.events.iter().any(is_redacted);
    let last_cursor = scan.events.last().map(|event| event.cursor);
    Ok(Chunk {
        messages: render_events(source, scan.events, labels)?,
        last_cursor,
        skipped_count: scan.skipped_count,
        next: scan.next,
        is_waiting_for_body,
        has_redacted_body,
    })
}

/// The rendered events of all circles in the range `start..end` of one realm.
#[derive(Default)]
pub(super) struct RecentMessages {
    start: Cursor,
    end: Cursor,
    messages: VecDeque<RecentMessage>,
    byte_count: usize,
    /// The last event that was already redacted when it was rendered.
    last_redacted: Option<Cursor>,
    /// The realm's redaction version from before the first rendering.
    redaction_version: Option<u64>,
}

struct RecentMessage {
    cursor: Cursor,
    /// `None` for a `record.check`, which no stream selects.
    circle: Option<CircleId>,
    /// An event whose body this node lacked has none.
    rendering: Option<Bytes>,
    /// Whether a later message is a rendered operation of the same transaction.
    has_more: bool,
}

impl RecentMessage {
    fn count_retained_bytes(&self) -> usize {
        self.rendering.as_ref().map_or(TYPICAL_MESSAGE_BYTES, Bytes::len)
    }
}

impl RecentMessages {
    /// Returns whether a chunk from `position` needs no new rendering.
    pub fn has_position(&self, position: Cursor) -> bool {
        (self.start..self.end).contains(&position)
    }

    pub fn get_end(&self) -> Cursor {
        self.end
    }

    /// Like [`render_chunk`]. Returns `None` if `start` is before the retained range, or if the
    /// first selected event or transaction needs a rendering of its own.
    pub fn copy_chunk(
        &mut self,
        source: &RealmSource<'_>,
        start: Cursor,
        end_commit: u64,
        is_selected: impl Fn(&CircleId) -> bool,
    ) -> Result<Option<Chunk>> {
        let redaction_version = source.ledger.get_redaction_version(&source.realm);
        if start > self.end || redaction_version != self.redaction_version {
            let start = start.max(self.end);
            *self = Self { start, end: start, redaction_version, ..Self::default() };
        }
        if start < self.start {
            return Ok(None);
        }
        if start == self.end {
            self.extend_range(source, end_commit)?;
        }
        let end = self.end.min(Cursor { commit_number: end_commit, entry_index: 0 });
        let mut chunk = Chunk {
            messages: Vec::new(),
            last_cursor: None,
            skipped_count: 0,
            next: end,
            is_waiting_for_body: false,
            has_redacted_body: self.last_redacted >= Some(start),
        };
        let mut byte_count = 0;
        let first_index = self.messages.partition_point(|message| message.cursor < start);
        // The start of the current event or transaction, and the chunk's state there.
        let (mut group_start, mut is_in_group) = ((start, 0, 0, None), false);
        // Whether the chunk's last message announces another.
        let mut has_more = false;
        for message in self.messages.range(first_index..) {
            let cursor = message.cursor;
            if !is_in_group {
                if cursor >= end || byte_count >= MAX_CHUNK_BYTES {
                    chunk.next = end.min(cursor);
                    break;
                }
                group_start =
                    (cursor, chunk.messages.len(), chunk.skipped_count, chunk.last_cursor);
            }
            is_in_group = message.has_more;
            let mut is_usable = true;
            match &message.rendering {
                _ if !message.circle.as_ref().is_some_and(&is_selected) => chunk.skipped_count += 1,
                Some(bytes) => {
                    byte_count += bytes.len();
                    chunk.messages.push(bytes.clone());
                    (chunk.last_cursor, has_more) = (Some(cursor), message.has_more);
                }
                None => is_usable = false,
            }
            if !is_usable || (has_more && !is_in_group) {
                let (next, message_count, skipped_count, last_cursor) = group_start;
                chunk.messages.truncate(message_count);
                let chunk = Chunk { next, skipped_count, last_cursor, ..chunk };
                return Ok((message_count > 0).then_some(chunk));
            }
        }
        Ok(Some(chunk))
    }

    fn extend_range(&mut self, source: &RealmSource<'_>, end_commit: u64) -> Result<()> {
        while self.byte_count > MAX_RECENT_BYTES
            && let Some(message) = self.messages.pop_front()
        {
            self.byte_count -= message.count_retained_bytes();
            self.start = self.messages.front().map_or(self.end, |message| message.cursor);
        }
        let mut scan = scan_chunk(source, self.end, end_commit, |_| true)?;
        source.api.add_display_names(
            source.realm,
            scan.events.iter_mut().map(|event| &mut event.author),
        )?;
        let generation = source.api.station.get_generation(&source.realm);
        let mut checks = scan.check_positions.into_iter().peekable();
        for event in scan.events {
            let (cursor, circle, has_more) =
                (event.cursor, Some(event.circle), event.has_more_operations());
            while let Some(position) = checks.next_if(|position| *position < cursor) {
                self.add_check(position);
            }
            if is_redacted(&event) {
                self.last_redacted = Some(cursor);
            }
            let rendering = (event.body_status != BodyStatus::Unavailable)
                .then(|| render_event(event, generation));
            self.add_message(RecentMessage { cursor, circle, rendering, has_more });
        }
        checks.for_each(|position| self.add_check(position));
        self.end = scan.next;
        Ok(())
    }

    fn add_check(&mut self, cursor: Cursor) {
        let has_more = self.messages.back().is_some_and(|last| last.has_more);
        self.add_message(RecentMessage { cursor, circle: None, rendering: None, has_more });
    }

    fn add_message(&mut self, message: RecentMessage) {
        self.byte_count += message.count_retained_bytes();
        self.messages.push_back(message);
    }
}
