//! The turns of the streams that are behind, and the renderings that they share.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Instant;

use realmlog_protocol::Cursor;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::messages::RecentMessages;

/// The streams that may send a chunk of their backlog in one round of the scheduler.
const MAX_TURNS: usize = 64;
/// Those of them that may read their chunk from the log.
const MAX_RENDERING_TURNS: usize = 2;
const MAX_LATE_RANGES: usize = 4;

/// The number of streams that wait for a turn or have one.
#[derive(Default)]
pub(super) struct LateCount(AtomicU32);

/// Counts a stream until it is dropped.
pub(super) struct LateGuard<'a>(&'a LateCount);

impl LateCount {
    pub fn get_value(&self) -> u32 {
        self.0.load(Ordering::Relaxed)
    }

    pub fn add_stream(&self) -> LateGuard<'_> {
        self.0.fetch_add(1, Ordering::Relaxed);
        LateGuard(self)
    }
}

impl Drop for LateGuard<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Ordering::Relaxed);
    }
}

pub(super) struct CatchUpTurns {
    pub late_count: LateCount,
    turns: Semaphore,
    rendering_turns: Semaphore,
}

impl CatchUpTurns {
    pub fn new() -> Self {
        Self {
            late_count: LateCount::default(),
            turns: Semaphore::new(MAX_TURNS),
            rendering_turns: Semaphore::new(MAX_RENDERING_TURNS),
        }
    }

    /// Waits behind the other streams that have a backlog, and then behind all runnable tasks.
    pub async fn wait_for_turn(&self) -> (LateGuard<'_>, Option<SemaphorePermit<'_>>) {
        let turn = (self.late_count.add_stream(), self.turns.acquire().await.ok());
        tokio::task::yield_now().await;
        turn
    }

    pub async fn wait_for_rendering_turn(&self) -> Option<SemaphorePermit<'_>> {
        self.rendering_turns.acquire().await.ok()
    }
}

/// Ranges of one realm that late streams have rendered, newest first, with the time that each began.
#[derive(Default)]
pub(super) struct LateMessages(VecDeque<(Instant, RecentMessages)>);

impl LateMessages {
    /// A stream shares only what was rendered after it opened, so it shows no older names.
    fn find_index(
        &self,
        open_time: Instant,
        is_match: impl Fn(&RecentMessages) -> bool,
    ) -> Option<usize> {
        self.0.iter().position(|(time, messages)| *time >= open_time && is_match(messages))
    }

    /// Returns a range that has the event at `start`.
    pub fn find_range(&mut self, start: Cursor, open_time: Instant) -> Option<&mut RecentMessages> {
        let index = self.find_index(open_time, |messages| messages.has_position(start))?;
        self.0.get_mut(index).map(|(_, messages)| messages)
    }

    /// Returns a range that has the event at `start`, or renders it next.
    pub fn open_range(&mut self, start: Cursor, open_time: Instant) -> Option<&mut RecentMessages> {
        let is_match = |it: &RecentMessages| it.has_position(start) || it.get_end() == start;
        let index = self.find_index(open_time, is_match).unwrap_or_else(|| {
            self.0.truncate(MAX_LATE_RANGES - 1);
            self.0.push_front((Instant::now(), RecentMessages::default()));
            0
        });
        self.0.get_mut(index).map(|(_, messages)| messages)
    }
}
