//! Decides when a cycle starts.
//!
//! A cycle costs a read barrier, a Raft round and an fsync on each replica, whatever it holds. A
//! lone request starts one at once. The more requests the last cycle held, the longer the next
//! one waits for others, up to a limit; a full cycle never waits.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::time::Instant;

use super::Request;
use super::work_queue::{FULL_CYCLE_BYTES, Lanes, take_requests};
use crate::node::Node;
use crate::pipeline::run_cycle;

/// Cycles of content that may be between their start and their Raft commit. It bounds the work
/// that is ahead of a revocation, and keeps the backlog in the fair queue.
const MAX_CONTENT_CYCLES: usize = 4;
/// The same limit for cycles that hold only urgent requests.
const MAX_SHARED_CYCLES: usize = MAX_CONTENT_CYCLES + 2;
/// The wait that each request of a cycle, after the first, adds before the next cycle.
const INTERVAL_PER_REQUEST: Duration = Duration::from_millis(2);
/// The longest interval while no event crosses organizations, so that no round trip hides it.
const MAX_LOCAL_INTERVAL: Duration = Duration::from_micros(500);

/// Occupies one of the limited cycles until it is dropped.
pub(crate) struct CyclePermit {
    node: Arc<Node>,
    pub is_isolated: bool,
    has_remote_events: Arc<AtomicBool>,
}

impl CyclePermit {
    /// Records whether this cycle had events from or for other organizations.
    pub fn report_remote_events(&self, has_remote_events: bool) {
        self.has_remote_events.store(has_remote_events, Ordering::Relaxed);
    }
}

impl Drop for CyclePermit {
    fn drop(&mut self) {
        let mut lanes = self.node.queue.lanes.lock();
        match self.is_isolated {
            true => lanes.has_isolated_cycle = false,
            false => lanes.shared_cycle_count -= 1,
        }
        drop(lanes);
        self.node.queue.changed.notify_one();
    }
}

enum Decision {
    Start { requests: Vec<Request>, is_isolated: bool },
    WaitUntil(Instant),
    WaitForChange,
}

struct Pacer {
    last_start_time: Instant,
    last_request_count: usize,
    /// The content lane that filled the last cycle first.
    first_lane_index: usize,
}

impl Pacer {
    fn decide_next_step(&mut self, lanes: &mut Lanes, max_interval: Duration) -> Decision {
        if !lanes.isolated.is_empty() && !lanes.has_isolated_cycle {
            lanes.has_isolated_cycle = true;
            return Decision::Start {
                requests: take_requests([&mut lanes.isolated]),
                is_isolated: true,
            };
        }
        let content_bytes: usize = lanes.content.iter().map(|lane| lane.get_total_bytes()).sum();
        let has_content = content_bytes > 0 && lanes.shared_cycle_count < MAX_CONTENT_CYCLES;
        let has_urgent = !lanes.urgent.is_empty() && lanes.shared_cycle_count < MAX_SHARED_CYCLES;
        if !has_content && !has_urgent {
            return Decision::WaitForChange;
        }
        let concurrent_count = self.last_request_count.saturating_sub(1) + lanes.shared_cycle_count;
        let start_time =
            self.last_start_time + max_interval.min(INTERVAL_PER_REQUEST * concurrent_count as u32);
        let is_full = has_content && content_bytes >= FULL_CYCLE_BYTES;
        let now = Instant::now();
        if now < start_time && !is_full {
            return Decision::WaitUntil(start_time);
        }
        let first_lane_index = (self.first_lane_index + 1) % lanes.content.len();
        let (last_lanes, first_lanes) = lanes.content.split_at_mut(first_lane_index);
        let content_lanes = first_lanes.iter_mut().chain(last_lanes).filter(|_| has_content);
        let requests = take_requests(std::iter::once(&mut lanes.urgent).chain(content_lanes));
        lanes.shared_cycle_count += 1;
        *self = Self { last_start_time: now, last_request_count: requests.len(), first_lane_index };
        Decision::Start { requests, is_isolated: false }
    }
}

/// Starts cycles until the task is aborted.
pub(crate) async fn run_dispatcher(node: Arc<Node>) {
    let mut pacer =
        Pacer { last_start_time: Instant::now(), last_request_count: 0, first_lane_index: 0 };
    let has_remote_events = Arc::new(AtomicBool::new(false));
    loop {
        let max_interval = match has_remote_events.load(Ordering::Relaxed) {
            true => node.config.max_cycle_interval,
            false => node.config.max_cycle_interval.min(MAX_LOCAL_INTERVAL),
        };
        let decision = pacer.decide_next_step(&mut node.queue.lanes.lock(), max_interval);
        match decision {
            Decision::Start { requests, is_isolated } => {
                let permit = CyclePermit {
                    node: node.clone(),
                    is_isolated,
                    has_remote_events: has_remote_events.clone(),
                };
                tokio::spawn(run_cycle(node.clone(), requests, permit));
            }
            Decision::WaitUntil(start_time) => {
                drop(tokio::time::timeout_at(start_time, node.queue.changed.notified()).await)
            }
            Decision::WaitForChange => node.queue.changed.notified().await,
        }
    }
}
