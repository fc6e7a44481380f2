//! Takes requests from the queue and starts cycles, as often as the tick and their limit allow.

use std::sync::Arc;
use std::time::Duration;

use realmlog_transport::Ticker;
use tokio::time::{Instant, timeout_at};

use super::Batch;
use super::work_queue::{MIN_CYCLE_BYTES, QueueState};
use crate::node::Node;
use crate::pipeline::{CarryOver, run_cycle};

/// Cycles that hold only urgent requests may exceed the limit on content by this many.
const URGENT_CYCLE_COUNT: usize = 2;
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

/// Occupies one of the limited cycles until it is dropped.
pub(crate) struct CyclePermit {
    node: Arc<Node>,
    byte_count: usize,
    pub is_isolated: bool,
}

impl CyclePermit {
    /// Records that only `byte_count` bytes of the cycle are left to order.
    pub fn shrink_to(&mut self, byte_count: usize) {
        let released_bytes = self.byte_count.saturating_sub(byte_count);
        self.byte_count -= released_bytes;
        self.node.queue.state.lock().running_bytes -= released_bytes;
    }
}

impl Drop for CyclePermit {
    fn drop(&mut self) {
        let mut state = self.node.queue.state.lock();
        state.running_bytes -= self.byte_count;
        let may_unblock_cycle = self.is_isolated
            || state.awaited_bytes.is_some()
            || state.shared_cycle_count >= get_max_content_cycles(&self.node);
        match self.is_isolated {
            true => state.has_isolated_cycle = false,
            false => state.shared_cycle_count -= 1,
        }
        drop(state);
        if may_unblock_cycle {
            self.node.queue.changed.notify_one();
        }
    }
}

/// Returns how many full cycles of content may be between their start and their Raft commit. The
/// limit bounds the work that is ahead of a revocation, and keeps the backlog in the fair queue.
fn get_max_content_cycles(node: &Node) -> usize {
    (3 * node.config.get_worker_count() - 2).min(8)
}

/// Returns the content that starts a cycle on a node that is not paced. Starting one whenever the limit
/// allows would give a few tiny cycles and one large one, and leave the stages idle in turn.
fn compute_min_local_bytes(state: &QueueState) -> usize {
    let overhead_bytes = state.shared_cycle_count.saturating_sub(1) * CYCLE_OVERHEAD_BYTES;
    ((state.running_bytes + overhead_bytes) / LOCAL_CYCLE_DIVISOR).min(state.cycle_bytes)
}

enum Decision {
    Start { batch: Batch, is_isolated: bool },
    WaitUntil(Instant),
    WaitForTick,
    WaitForChange,
}

struct Dispatcher {
    max_content_cycles: usize,
    last_start_time: Instant,
}

impl Dispatcher {
    fn decide_next_step(&mut self, state: &mut QueueState, ticker: &Ticker) -> Decision {
        state.awaited_bytes = None;
        if !state.has_isolated_cycle
            && let Some(batch) = state.lanes.take_isolated_batch(MIN_CYCLE_BYTES)
        {
            state.has_isolated_cycle = true;
            return Decision::Start { batch, is_isolated: true };
        }
        let (now, content_bytes) = (Instant::now(), state.lanes.get_content_bytes());
        // Small stalled cycles must not hold up the events that other stations order.
        let stall_time = Some(self.last_start_time + STALL_DURATION).filter(|_| {
            state.running_bytes < (self.max_content_cycles - 1) * state.cycle_bytes
                && state.shared_cycle_count < MAX_STALLED_CYCLES
                && (content_bytes > 0 || state.lanes.has_urgent_request())
        });
        let is_local = !ticker.is_paced();
        let may_exceed_limit = is_local && state.shared_cycle_count < MAX_LOCAL_CYCLES;
        let may_start = |max_count| {
            state.shared_cycle_count < max_count
                || stall_time.is_some_and(|time| may_exceed_limit || now >= time)
        };
        let has_content = content_bytes > 0 && may_start(self.max_content_cycles);
        let has_urgent = state.lanes.has_urgent_request()
            && may_start(self.max_content_cycles + URGENT_CYCLE_COUNT);
        if !has_content && !has_urgent {
            return stall_time.map_or(Decision::WaitForChange, Decision::WaitUntil);
        }
        let is_full = has_content && content_bytes >= state.cycle_bytes;
        if !is_full && !ticker.is_due() {
            return Decision::WaitForTick;
        }
        if is_local && !has_urgent && !is_full {
            let required_bytes = compute_min_local_bytes(state);
            let deadline = self.last_start_time + MAX_LOCAL_DELAY;
            if content_bytes < required_bytes && now < deadline {
                state.awaited_bytes = Some(required_bytes);
                return Decision::WaitUntil(deadline);
            }
        }
        let batch = state.lanes.take_batch(state.cycle_bytes, has_content);
        state.shared_cycle_count += 1;
        self.last_start_time = now;
        Decision::Start { batch, is_isolated: false }
    }
}

/// Starts cycles until the task is aborted.
pub(crate) async fn run_dispatcher(node: Arc<Node>) {
    let max_content_cycles = get_max_content_cycles(&node);
    let mut dispatcher = Dispatcher { max_content_cycles, last_start_time: Instant::now() };
    let ticker = node.transport.ticker();
    let (mut joined_tick, carry_over) = (None, Arc::new(CarryOver::default()));
    loop {
        let decision = dispatcher.decide_next_step(&mut node.queue.state.lock(), ticker);
        let hold = joined_tick.take().filter(|_| matches!(decision, Decision::Start { .. }));
        match decision {
            Decision::Start { batch, is_isolated } => {
                let byte_count = batch.byte_count;
                node.queue.state.lock().running_bytes += byte_count;
                let permit = CyclePermit { node: node.clone(), byte_count, is_isolated };
                let hold = hold.unwrap_or_else(|| ticker.hold_tick());
                tokio::spawn(run_cycle(node.clone(), carry_over.clone(), batch, permit, hold));
            }
            Decision::WaitUntil(start_time) => {
                drop(timeout_at(start_time, node.queue.changed.notified()).await)
            }
            Decision::WaitForTick => tokio::select! {
                hold = ticker.join_tick() => joined_tick = Some(hold),
                () = node.queue.changed.notified() => {}
            },
            Decision::WaitForChange => node.queue.changed.notified().await,
        }
    }
}
