//! Fills a [`Queue`] from a circle's current records, and then follows the log.
//!
//! The state orders the records by version without their keys. A key is in the put's body, so the
//! puts are read oldest first, and only until the queue has enough free tasks.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use realmlog_client::BodyStatus;
use realmlog_ledger::{EntryAccess, EntryRequest};
use realmlog_protocol::{Action, CircleId, Cursor, Event, RecordKey};

use super::queue::Queue;
use crate::error::Result;
use crate::extract::MAX_PAGE_BYTES;
use crate::reader::RealmSource;
use crate::views::build_head;

/// Entries of the log that one step follows.
const STEP_ENTRIES: usize = 4_096;
/// Puts that the first step reads. Each step that finds no task of the prefix doubles it.
const MIN_STEP_PUTS: usize = 64;

#[derive(Default)]
pub(super) struct QueueIndexer {
    pub queue: Queue,
    /// The puts whose keys are not read yet. All are newer than the tasks of `queue`. A heap spares the
    /// first claim a sort of the whole circle.
    unread_puts: BinaryHeap<Reverse<(u64, RecordKey)>>,
    step_puts: usize,
    /// The first entry that the index does not reflect.
    next_entry: Cursor,
    /// The realm's event count when the index last reached the head, or 0 before its first use.
    event_count: u64,
}

impl QueueIndexer {
    pub fn count_bytes(&self) -> usize {
        self.queue.count_bytes() + self.unread_puts.capacity() * size_of::<(u64, RecordKey)>()
    }

    pub fn has_unread_puts(&self) -> bool {
        !self.unread_puts.is_empty()
    }

    /// Starts from the state if the index is new, or if that is cheaper than following the log.
    pub fn restart_if_outdated(
        &mut self,
        source: &RealmSource<'_>,
        circle: CircleId,
    ) -> Result<()> {
        // The node keeps the current records, so the index must not need released history.
        let is_dropped =
            self.next_entry.commit_number < source.ledger.count_remote_commits(&source.realm);
        let snapshot = source.read_state(|state| {
            let (head, records) =
                (build_head(state)?, state.get_circle(&circle).map(|it| &it.records));
            let record_count = records.map_or(0, |records| records.len());
            let lag = head.event_count.saturating_sub(self.event_count) as usize;
            let is_outdated = self.event_count == 0
                || is_dropped
                || lag.max(self.unread_puts.len()) > 2 * record_count + 16 * STEP_ENTRIES;
            Ok(is_outdated.then(|| (head, records.cloned().unwrap_or_default())))
        })?;
        let Some((head, records)) = snapshot else { return Ok(()) };
        let mut puts = Vec::with_capacity(records.len());
        puts.extend(records.iter().map(|(key, record)| Reverse((record.version, *key))));
        *self = Self {
            unread_puts: puts.into(),
            next_entry: Cursor { commit_number: head.commit_number + 1, entry_index: 0 },
            event_count: head.event_count,
            ..Self::default()
        };
        Ok(())
    }

    /// Applies the next entries of the log, and returns whether it has reached the head.
    pub fn follow_log(&mut self, source: &RealmSource<'_>, circle: CircleId) -> Result<bool> {
        let request = EntryRequest {
            start: self.next_entry,
            max_entries: STEP_ENTRIES,
            max_bytes: MAX_PAGE_BYTES,
        };
        let select_access = |event: &Event| match event.circle == circle {
            true => EntryAccess::HeaderOnly,
            false => EntryAccess::Skip,
        };
        let page = source.ledger.read_entry_page(&source.realm, &request, select_access)?;
        for entry in &page.entries {
            match entry.entry.event.action {
                Action::RecordPut { key, .. } => {
                    self.queue.remove_task(&key);
                    self.unread_puts.push(Reverse((entry.position.to_record_version(), key)));
                }
                Action::RecordDelete { key, .. } => _ = self.queue.remove_task(&key),
                ref action => {
                    if let Some((task, end)) = action.get_task().zip(action.get_hold_end()) {
                        self.queue.delay_task(task.key, end);
                    }
                }
            }
        }
        self.next_entry = page.next;
        let is_current = page.next.commit_number > page.head.number;
        if is_current {
            self.event_count = page.head.event_count;
        }
        Ok(is_current)
    }

    /// Reads the keys of the oldest unread puts, and queues those with `prefix`. Returns `false` if
    /// it has stopped at a body in transit.
    pub fn read_keys(
        &mut self,
        source: &RealmSource<'_>,
        circle: CircleId,
        prefix: &str,
    ) -> Result<bool> {
        self.step_puts = self.step_puts.clamp(MIN_STEP_PUTS, STEP_ENTRIES);
        let oldest_puts = std::iter::from_fn(|| self.unread_puts.pop()).take(self.step_puts);
        let mut puts = VecDeque::from_iter(oldest_puts.map(|put| put.0));
        let free_count = self.queue.count_free_tasks();
        let result = queue_puts(source, circle, prefix, &mut puts, &mut self.queue);
        self.unread_puts.extend(puts.into_iter().map(Reverse));
        if self.unread_puts.capacity() > 4 * self.unread_puts.len() + STEP_ENTRIES {
            self.unread_puts.shrink_to_fit();
        }
        let has_match = self.queue.count_free_tasks() > free_count;
        self.step_puts = if has_match { MIN_STEP_PUTS } else { 2 * self.step_puts };
        result
    }
}

/// Leaves in `puts` the current ones that it has not read, also after an error.
fn queue_puts(
    source: &RealmSource<'_>,
    circle: CircleId,
    prefix: &str,
    puts: &mut VecDeque<(u64, RecordKey)>,
    queue: &mut Queue,
) -> Result<bool> {
    source.read_state(|state| {
        puts.retain(|(version, key)| {
            state.get_record(circle, *key).is_some_and(|it| it.version == *version)
        });
        Ok(())
    })?;
    let positions =
        Vec::from_iter(puts.iter().map(|(version, _)| Cursor::from_record_version(*version)));
    for entry in source.ledger.read_entries(&source.realm, &positions, MAX_PAGE_BYTES)? {
        let body = source.decode_body(&entry)?;
        if body.status == BodyStatus::Unavailable {
            return Ok(false);
        }
        let Some((version, key)) = puts.pop_front() else { break };
        if body.key.is_some_and(|text| text.starts_with(prefix)) {
            queue.insert_task(key, version);
        }
    }
    Ok(true)
}
