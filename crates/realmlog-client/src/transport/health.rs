//! Tells a hung node from a slow request, long before the request's timeout.
//!
//! A request can be slow because of its realm's station or the client's link. So a silent node and
//! the others are all asked for `/v1/node` on new connections, and it is hung only if it loses by far.
//! A single endpoint may be a load balancer: it is asked several times, and competes with itself.

use std::io;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Traffic;
use super::node::Node;

/// How long a node may be silent before it is checked, and may then lag the fastest other node.
pub(super) const SUSPICION_DELAY: Duration = Duration::from_millis(250);
/// A node may also take this many times as long as the fastest other node.
const LATENCY_FACTOR: u32 = 3;
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const CHECK_TIMEOUT: Duration = Duration::from_secs(3);
/// The probes of a single endpoint. In a rotation over 2, 3 or 5 nodes they reach each, and the
/// next request reaches another node than the last.
const BALANCER_PROBE_COUNT: usize = 6;

/// The latest check of a node.
#[derive(Clone, Copy)]
pub(super) struct Verdict {
    time: Instant,
    is_hung: bool,
}

/// When one multiplexed connection last carried a request and a response.
pub(super) struct ConnectionActivity {
    last_request_time: Mutex<Instant>,
    last_response_time: Mutex<Instant>,
}

impl ConnectionActivity {
    pub fn new() -> Self {
        let now = Instant::now();
        Self { last_request_time: Mutex::new(now), last_response_time: Mutex::new(now) }
    }

    pub fn record_request(&self) {
        *self.last_request_time.lock() = Instant::now();
    }

    pub fn record_response(&self) {
        *self.last_response_time.lock() = Instant::now();
    }

    /// Returns whether the connection has had a request, but no response, since `start_time`.
    pub fn is_silent_since(&self, start_time: Instant) -> bool {
        *self.last_request_time.lock() >= start_time
            && *self.last_response_time.lock() <= start_time
    }
}

/// Returns for how long the node that gets `traffic` for `nodes[index]` is known to be silent. A
/// single endpoint may be a load balancer, whose other responses come from other nodes.
pub(super) fn measure_silence(nodes: &[Node], index: usize, traffic: Traffic) -> Duration {
    match nodes {
        [only] => only.get_activity(traffic).measure_silence(),
        _ => nodes[index].measure_silence(),
    }
}

/// Returns an error once `nodes[index]`, which has a request since `start_time`, is found hung.
pub(super) async fn wait_until_hung(
    nodes: &[Node],
    index: usize,
    traffic: Traffic,
    start_time: Instant,
) -> io::Error {
    let activity = nodes[index].get_activity(traffic);
    // Behind a balancer the hung node may not be this request's, so each repetition gets longer.
    if nodes.len() == 1 {
        sleep(SUSPICION_DELAY * activity.count_unanswered_attempts().pow(2)).await;
    }
    loop {
        // Requests share one check, and sleep while they hold the lock.
        let mut verdict = activity.verdict.lock().await;
        match *verdict {
            Some(Verdict { time, is_hung: true }) if time > start_time => {
                return io::Error::new(
                    io::ErrorKind::TimedOut,
                    "the node is silent while another answers",
                );
            }
            Some(Verdict { time, is_hung: false }) if time.elapsed() < CHECK_INTERVAL => {
                sleep(CHECK_INTERVAL.saturating_sub(time.elapsed())).await
            }
            _ if measure_silence(nodes, index, traffic) < SUSPICION_DELAY => {
                sleep(SUSPICION_DELAY).await
            }
            _ => {
                // A check that ends with its request must not start again for each of the others.
                *verdict = Some(Verdict { time: Instant::now(), is_hung: false });
                let is_hung =
                    timeout(CHECK_TIMEOUT, is_hung(nodes, index, traffic)).await.unwrap_or(false);
                *verdict = Some(Verdict { time: Instant::now(), is_hung });
            }
        }
    }
}

async fn is_hung(nodes: &[Node], index: usize, traffic: Traffic) -> bool {
    let (start_time, is_single) = (Instant::now(), nodes.len() == 1);
    let indexes =
        if is_single { vec![index; BALANCER_PROBE_COUNT] } else { (0..nodes.len()).collect() };
    let mut own_count = indexes.iter().filter(|other_index| **other_index == index).count();
    let send_probe =
        async |other_index: usize| (other_index == index, nodes[other_index].send_probe().await);
    let mut probes = FuturesUnordered::from_iter(indexes.into_iter().map(send_probe));
    let mut deadline = None;
    while own_count > 0 {
        let result = match deadline {
            Some(deadline) => timeout_at(deadline, probes.next()).await.ok().flatten(),
            None => probes.next().await,
        };
        let Some((is_own, result)) = result else {
            return measure_silence(nodes, index, traffic) > start_time.elapsed();
        };
        // A refused connection says nothing about the open ones, which end by themselves.
        own_count -= usize::from(is_own);
        if result.is_ok() {
            deadline.get_or_insert(
                Instant::now() + start_time.elapsed() * LATENCY_FACTOR + SUSPICION_DELAY,
            );
        }
    }
    false
}
