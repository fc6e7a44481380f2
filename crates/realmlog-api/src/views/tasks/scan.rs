//! Fills a [`Queue`] from the [`PutIndex`] of its circle, oldest first and only as far as needed.
//!
//! The position in the circle is the queue's own, so whatever the put index drops, it only advances.

use realmlog_protocol::CircleId;

use super::MAX_LOOKUPS;
use super::key_list::PrefixMatch;
use super::put_index::{MAX_CHANGES, Put, PutIndex, ScanEnd, read_put_keys};
use super::queue::Queue;
use crate::error::Result;
use crate::reader::RealmSource;
use crate::views::index_cache::ShrinkableIndex;

/// Puts that the first step takes. Each step doubles it, until the queue proposes a task.
const MIN_STEP_PUTS: usize = 64;
const MAX_STEP_PUTS: usize = 16_384;

#[derive(Default)]
pub(super) struct QueueScan {
    pub queue: Queue,
    /// The puts that the scan has passed, and that may belong in `queue`.
    candidates: Vec<(Put, PrefixMatch)>,
    /// The position of the first change that `queue` does not reflect.
    next_change: u64,
    step_puts: usize,
}

/// The state of a [`QueueScan`] after a step.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum ScanStatus {
    Incomplete,
    WaitingForBody,
    Complete,
}

impl ShrinkableIndex for QueueScan {
    fn count_bytes(&self) -> usize {
        self.queue.count_bytes() + self.candidates.capacity() * size_of::<(Put, PrefixMatch)>()
    }

    fn shrink_to(&mut self, max_bytes: usize) {
        self.queue.shrink_to(max_bytes);
    }
}

impl QueueScan {
    pub fn reset_step_size(&mut self) {
        self.step_puts = 0;
    }

    /// Brings the queue's tasks to the position in the log that `puts` has reached.
    pub fn apply_changes(&mut self, puts: &PutIndex) {
        let changes = puts.take_changes(&mut self.next_change);
        let Some(changes) = changes else { return self.queue.discard_free_times() };
        for change in changes {
            match (self.queue.get_version(&change.key), change.task) {
                (Some(version), None) if version < change.position => {
                    self.queue.remove_task(&change.key);
                }
                (Some(queued), Some((version, time))) if queued == version => {
                    self.queue.delay_task(change.key, time);
                }
                (None, Some((version, _))) if self.queue.may_have_dropped(version) => {
                    match self.candidates.len() < MAX_CHANGES {
                        true => (self.candidates)
                            .push((Put::new(version, &change.key), PrefixMatch::Unknown)),
                        false => self.queue.request_rescan(),
                    }
                }
                _ => {}
            }
        }
    }

    pub fn has_candidates(&self) -> bool {
        !self.candidates.is_empty()
    }

    /// Queues the next puts with `prefix`. It is complete only if there was none left to look at.
    pub fn advance_scan(
        &mut self,
        source: &RealmSource<'_>,
        puts: &mut PutIndex,
        circle: CircleId,
        prefix: &str,
    ) -> Result<ScanStatus> {
        let mut status = ScanStatus::Incomplete;
        if self.candidates.is_empty() {
            let step_puts = self.step_puts.max(MIN_STEP_PUTS);
            let (version, limit) = (&mut self.queue.next_version, step_puts.min(MAX_LOOKUPS));
            let mut end;
            (self.candidates, end) = puts.find_candidates(prefix, version, limit);
            if self.candidates.is_empty() && end == ScanEnd::UnreadKey {
                let has_bodies = puts.read_keys(source, circle, *version, step_puts)?;
                (self.candidates, end) = puts.find_candidates(prefix, version, limit);
                if !has_bodies && self.candidates.is_empty() && end == ScanEnd::UnreadKey {
                    status = ScanStatus::WaitingForBody;
                }
            }
            if self.candidates.is_empty() && end == ScanEnd::LastPut {
                return Ok(ScanStatus::Complete);
            }
            self.step_puts = (2 * step_puts).min(MAX_STEP_PUTS);
        }
        let has_bodies = self.queue_candidates(source, circle, prefix)?;
        Ok(if has_bodies { status } else { ScanStatus::WaitingForBody })
    }

    /// Decides the oldest candidates. Returns `false` if it has stopped at a body in transit.
    fn queue_candidates(
        &mut self,
        source: &RealmSource<'_>,
        circle: CircleId,
        prefix: &str,
    ) -> Result<bool> {
        self.candidates.sort_unstable_by_key(|(put, _)| put.version);
        self.candidates.dedup_by_key(|(put, _)| put.version);
        let candidates = self.candidates.iter().take(MAX_LOOKUPS);
        let undecided = candidates.clone().filter(|(_, it)| *it == PrefixMatch::Unknown);
        let (keys, is_in_transit) =
            read_put_keys(source, circle, &Vec::from_iter(undecided.map(|(put, _)| *put)))?;
        let mut keys = keys.into_iter();
        let decisions = Vec::from_iter(candidates.map_while(|&(put, prefix_match)| {
            let has_prefix = prefix_match == PrefixMatch::Yes
                || keys.next()?.is_some_and(|key| key.starts_with(prefix));
            Some(has_prefix.then_some(put))
        }));
        source.read_state(|state| {
            for put in decisions.iter().flatten() {
                if let Some(key) = put.find_key(state, circle)
                    && self.queue.get_version(&key) != Some(put.version)
                {
                    self.queue.insert_task(key, put.version);
                }
            }
            Ok(())
        })?;
        self.candidates.drain(..decisions.len());
        self.candidates.shrink_to_fit();
        Ok(!is_in_transit)
    }
}
