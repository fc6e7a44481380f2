//! Decides when a cycle starts and how much it holds.

use std::time::{Duration, Instant};

use super::lanes::Lanes;
use super::{Batch, TickState};

/// Bounds on the size of a full cycle.
pub(super) const MIN_CYCLE_BYTES: usize = 640 << 10;
const MAX_CYCLE_BYTES: usize = 2560 << 10;
/// The lower bound on a saturated node, where the running cycles are always full.
const MIN_SATURATED_CYCLE_BYTES: usize = 256 << 10;
/// A full cycle takes about this long to apply. A revocation can wait behind every running cycle.
const TARGET_APPLY_DURATION: Duration = Duration::from_millis(7);
/// Cycles that hold only urgent requests may exceed the limit on content by this many.
const URGENT_CYCLE_COUNT: usize = 2;
/// Content that has had no cycle for this long joins the next urgent one.
const MAX_CONTENT_PAUSE: Duration = Duration::from_millis(100);
/// After this long without a new cycle, the running ones count as stalled, as by a slow fsync.
const STALL_DURATION: Duration = Duration::from_millis(25);
const MAX_STALLED_CYCLES: usize = 64;
/// On a node that is not paced, this many cycles may share the bytes that full ones would hold.
const MAX_LOCAL_CYCLES: usize = 24;
/// Such a cycle waits until it holds one part in this many of the running bytes.
const LOCAL_CYCLE_DIVISOR: usize = 12;
/// What a running cycle counts for beside its events, since a Raft round has a fixed cost.
const CYCLE_OVERHEAD_BYTES: usize = 64 << 10;
/// The longest time from the start of one such cycle to that of the next.
const MAX_LOCAL_DELAY: Duration = Duration::from_millis(4);

/// The cycles between their start and their Raft commit.
#[derive(Default)]
pub(super) struct RunningLoad {
    /// The size of what they may still order.
    pub byte_count: usize,
    pub shared_count: usize,
    pub has_isolated_cycle: bool,
}

/// What the next cycle waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Wait {
    Until(Instant),
    Tick,
    Input,
}

pub(super) enum Decision {
    Start { batch: Batch, is_isolated: bool },
    Wait(Wait),
}

pub(super) struct CyclePacer {
    /// How many full cycles of content may run. The limit bounds the work that is ahead of a
    /// revocation, and keeps the backlog in the fair queue.
    max_content_cycles: usize,
    cycle_bytes: usize,
    last_start_time: Instant,
    /// When a cycle last took content, or none was waiting.
    last_content_time: Instant,
}

impl CyclePacer {
    pub fn new(worker_count: usize, now: Instant) -> Self {
        let max_content_cycles = (3 * worker_count - 2).min(8);
        Self {
            max_content_cycles,
            cycle_bytes: MIN_CYCLE_BYTES,
            last_start_time: now,
            last_content_time: now,
        }
    }

    /// Returns the size of a full cycle.
    pub fn get_cycle_bytes(&self) -> usize {
        self.cycle_bytes
    }

    /// Adapts the size of a full cycle after a cycle of `byte_count` bytes took `duration` to apply.
    pub fn record_apply(&mut self, byte_count: usize, duration: Duration, is_saturated: bool) {
        let min_bytes = if is_saturated { MIN_SATURATED_CYCLE_BYTES } else { MIN_CYCLE_BYTES };
        self.cycle_bytes = self.cycle_bytes.max(min_bytes);
        if byte_count >= min_bytes / 2 {
            let ideal_bytes = byte_count as f64 * TARGET_APPLY_DURATION.div_duration_f64(duration);
            let ideal_bytes = (ideal_bytes as usize).clamp(min_bytes, MAX_CYCLE_BYTES);
            self.cycle_bytes = (3 * self.cycle_bytes + ideal_bytes) / 4;
        }
    }

    pub fn decide_next_cycle(
        &mut self,
        lanes: &mut Lanes,
        running: &RunningLoad,
        tick: TickState,
        now: Instant,
    ) -> Decision {
        if !running.has_isolated_cycle
            && let Some(batch) = lanes.take_isolated_batch(MIN_CYCLE_BYTES)
        {
            return Decision::Start { batch, is_isolated: true };
        }
        let content_bytes = lanes.get_content_bytes();
        // Small stalled cycles must not hold up the events that other stations order.
        let stall_time = Some(self.last_start_time + STALL_DURATION).filter(|_| {
            running.byte_count < (self.max_content_cycles - 1) * self.cycle_bytes
                && running.shared_count < MAX_STALLED_CYCLES
                && (content_bytes > 0 || lanes.has_urgent_request())
        });
        let is_local = tick == TickState::Unpaced;
        let may_exceed_limit = is_local && running.shared_count < MAX_LOCAL_CYCLES;
        let may_start = |max_count| {
            running.shared_count < max_count
                || stall_time.is_some_and(|time| may_exceed_limit || now >= time)
        };
        let has_urgent =
            lanes.has_urgent_request() && may_start(self.max_content_cycles + URGENT_CYCLE_COUNT);
        let is_starved = has_urgent && now >= self.last_content_time + MAX_CONTENT_PAUSE;
        let has_content = content_bytes > 0 && (is_starved || may_start(self.max_content_cycles));
        if content_bytes == 0 {
            self.last_content_time = now;
        }
        if !has_content && !has_urgent {
            return Decision::Wait(stall_time.map_or(Wait::Input, Wait::Until));
        }
        let is_full = has_content && content_bytes >= self.cycle_bytes;
        if !is_full && tick == TickState::Closed {
            return Decision::Wait(Wait::Tick);
        }
        if is_local && !has_urgent && !is_full {
            let deadline = self.last_start_time + MAX_LOCAL_DELAY;
            if content_bytes < self.compute_min_local_bytes(running) && now < deadline {
                return Decision::Wait(Wait::Until(deadline));
            }
        }
        self.last_start_time = now;
        if has_content {
            self.last_content_time = now;
        }
        let batch = lanes.take_batch(self.cycle_bytes, has_content, now);
        Decision::Start { batch, is_isolated: false }
    }

    /// Returns the content that starts a cycle on a node that is not paced. Starting one whenever the limit
    /// allows would give a few tiny cycles and one large one, and leave the stages idle in turn.
    fn compute_min_local_bytes(&self, running: &RunningLoad) -> usize {
        let overhead_bytes = running.shared_count.saturating_sub(1) * CYCLE_OVERHEAD_BYTES;
        ((running.byte_count + overhead_bytes) / LOCAL_CYCLE_DIVISOR).min(self.cycle_bytes)
    }
}
