//! Takes requests from the queue and starts cycles, as often as pacing and their limit allow.

use std::sync::Arc;

use tokio::time::{Instant, timeout_at};

use super::work_queue::{FULL_CYCLE_BYTES, Lanes, take_requests};
use super::{Pacing, Request};
use crate::node::Node;
use crate::pipeline::run_cycle;

/// Cycles that hold only urgent requests may exceed the limit on content by this many.
const URGENT_CYCLE_COUNT: usize = 2;

/// Returns how many cycles of content may be between their start and their Raft commit. The limit
/// bounds the work that is ahead of a revocation, and keeps the backlog in the fair queue.
fn get_max_content_cycles() -> usize {
    (2 * tokio::runtime::Handle::current().metrics().num_workers()).clamp(4, 16)
}

/// Occupies one of the limited cycles until it is dropped.
pub(crate) struct CyclePermit {
    node: Arc<Node>,
    max_content_cycles: usize,
    pub is_isolated: bool,
}

impl Drop for CyclePermit {
    fn drop(&mut self) {
        let mut lanes = self.node.queue.lanes.lock();
        let was_at_limit = self.is_isolated || lanes.shared_cycle_count >= self.max_content_cycles;
        match self.is_isolated {
            true => lanes.has_isolated_cycle = false,
            false => lanes.shared_cycle_count -= 1,
        }
        drop(lanes);
        if was_at_limit {
            self.node.queue.changed.notify_one();
        }
    }
}

enum Decision {
    Start { requests: Vec<Request>, is_isolated: bool },
    WaitUntil(Instant),
    WaitForChange,
}

struct Dispatcher {
    max_content_cycles: usize,
    /// The content lane that filled the last cycle first.
    first_lane_index: usize,
    has_delayed: bool,
}

impl Dispatcher {
    fn decide_next_step(&mut self, lanes: &mut Lanes, pacing: &Pacing) -> Decision {
        if !lanes.isolated.is_empty() && !lanes.has_isolated_cycle {
            lanes.has_isolated_cycle = true;
            return Decision::Start {
                requests: take_requests([&mut lanes.isolated]),
                is_isolated: true,
            };
        }
        let content_bytes: usize = lanes.content.iter().map(|lane| lane.get_total_bytes()).sum();
        let has_content = content_bytes > 0 && lanes.shared_cycle_count < self.max_content_cycles;
        let has_urgent = !lanes.urgent.is_empty()
            && lanes.shared_cycle_count < self.max_content_cycles + URGENT_CYCLE_COUNT;
        if !has_content && !has_urgent {
            return Decision::WaitForChange;
        }
        let now = Instant::now();
        let (delay, is_full) =
            (pacing.compute_delay(now), has_content && content_bytes >= FULL_CYCLE_BYTES);
        if !delay.is_zero() && !is_full {
            self.has_delayed = true;
            return Decision::WaitUntil(now + delay);
        }
        self.first_lane_index = (self.first_lane_index + 1) % lanes.content.len();
        let (last_lanes, first_lanes) = lanes.content.split_at_mut(self.first_lane_index);
        let content_lanes = first_lanes.iter_mut().chain(last_lanes).filter(|_| has_content);
        let requests = take_requests(std::iter::once(&mut lanes.urgent).chain(content_lanes));
        lanes.shared_cycle_count += 1;
        match std::mem::take(&mut self.has_delayed) && requests.len() == 1 && !is_full {
            true => pacing.refill_bucket(now),
            false => pacing.charge_cycle(now),
        }
        Decision::Start { requests, is_isolated: false }
    }
}

/// Starts cycles until the task is aborted.
pub(crate) async fn run_dispatcher(node: Arc<Node>) {
    let max_content_cycles = get_max_content_cycles();
    let mut dispatcher = Dispatcher { max_content_cycles, first_lane_index: 0, has_delayed: false };
    loop {
        let decision = dispatcher.decide_next_step(&mut node.queue.lanes.lock(), &node.pacing);
        match decision {
            Decision::Start { requests, is_isolated } => {
                let permit = CyclePermit { node: node.clone(), max_content_cycles, is_isolated };
                tokio::spawn(run_cycle(node.clone(), requests, permit));
            }
            Decision::WaitUntil(start_time) => {
                drop(timeout_at(start_time, node.queue.changed.notified()).await)
            }
            Decision::WaitForChange => node.queue.changed.notified().await,
        }
    }
}
