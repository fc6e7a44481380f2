//! What one node measures during a survey.
//!
//! Samples follow a fixed schedule, whatever became of earlier ones, so a mean is what a request that
//! arrives at a random time would wait.

use std::time::{Duration, Instant};

use futures::future::join_all;
use realmlog_engine::leader_health::Report;
use realmlog_transport::{Link, NodeId};
use tokio::time::{sleep_until, timeout_at};

use crate::node::Node;
use crate::operator::CLOCK_CHANNEL;
use crate::process::MachineCpuTime;

/// The time for sending probes.
pub(super) const PROBING_DURATION: Duration = Duration::from_millis(600);
pub(super) const MEASUREMENT_TIMEOUT: Duration = Duration::from_millis(900);
const TIMER_COUNT: u32 = 46;
const PROBE_COUNT: u32 = 16;
/// A dial outlasts its survey, so that the next one can reach a distant witness.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// The limit of [`CLOCK_CHANNEL`] for other organizations.
const MAX_PROBE_BYTES: usize = 4 << 10;

/// Exchanges `load` bytes per second with `witnesses` meanwhile.
pub(super) async fn measure_node(node: &Node, witnesses: &[NodeId], load: u64) -> Report {
    let start = Instant::now();
    let cpu_measurement = tokio::task::spawn_blocking(move || {
        let earlier = MachineCpuTime::read();
        (measure_scheduling_delay(start), MachineCpuTime::read().compute_steal_percent(&earlier))
    });
    let siblings =
        node.transport.list_links().into_iter().filter_map(|status| match status.link {
            Link::Sibling(index) => Some(async move {
                Some((index, measure_round_trip(node, status.link, start, 0).await?))
            }),
            _ => None,
        });
    let probe_bytes = (load as f64 * PROBING_DURATION.as_secs_f64()) as usize
        / (PROBE_COUNT as usize * witnesses.len().max(1));
    let witnesses =
        witnesses.iter().map(|it| measure_round_trip(node, Link::Bulk(*it), start, probe_bytes));
    let (runtime_delay, sibling_round_trips, witness_round_trips) = tokio::join!(
        measure_runtime_delay(start),
        join_all(Vec::from_iter(siblings)),
        join_all(Vec::from_iter(witnesses))
    );
    let (scheduling_delay, steal_percent) = cpu_measurement.await.unwrap_or_default();
    let recent_handover = node.leader_condition.lock().get_recent_handover(Instant::now());
    Report {
        is_candidate: node.is_ready() && recent_handover.is_none(),
        scheduling_delay,
        runtime_delay,
        sibling_round_trips: sibling_round_trips.into_iter().flatten().collect(),
        witness_round_trips,
        steal_percent,
    }
}

fn list_sample_times(start: Instant, count: u32) -> impl Iterator<Item = Instant> {
    (1..=count).map(move |index| start + PROBING_DURATION * index / count)
}

fn compute_mean_microseconds(delays: &[Duration]) -> u32 {
    let mean = delays.iter().sum::<Duration>() / delays.len().max(1) as u32;
    mean.as_micros().try_into().unwrap_or(u32::MAX)
}

/// Returns the mean of the better half of the survey, so that one stall does not count. Blocks.
fn measure_scheduling_delay(start: Instant) -> u32 {
    let delays = Vec::from_iter(list_sample_times(start, TIMER_COUNT).map(|time| {
        std::thread::sleep(time - Instant::now());
        time.elapsed()
    }));
    let (first, second) = delays.split_at(delays.len() / 2);
    compute_mean_microseconds(first).min(compute_mean_microseconds(second))
}

async fn measure_runtime_delay(start: Instant) -> u32 {
    let mut delays = Vec::new();
    for time in list_sample_times(start, TIMER_COUNT) {
        sleep_until(time.into()).await;
        delays.push(time.elapsed());
    }
    compute_mean_microseconds(&delays)
}

/// Returns `None` if no probe is answered in time. Each probe has `probe_bytes` to echo. The time for
/// dialing does not count, and a probe without an answer counts until the survey's end.
async fn measure_round_trip(
    node: &Node,
    link: Link,
    start: Instant,
    probe_bytes: usize,
) -> Option<u32> {
    let (deadline, transport) = (start + MEASUREMENT_TIMEOUT, node.transport.clone());
    let session = match link {
        Link::Sibling(_) => transport.get_session(link)?,
        _ => {
            let dial = tokio::spawn(async move { transport.connect(link, CONNECT_TIMEOUT).await });
            timeout_at(deadline.into(), dial).await.ok()?.ok()?.ok()?
        }
    };
    let (connected_at, padding) = (Instant::now(), vec![0; probe_bytes]);
    let send_probe = async |time: Instant| {
        sleep_until(time.into()).await;
        let sent_at = Instant::now();
        let call = |payload| session.call(CLOCK_CHANNEL, payload, deadline - sent_at);
        let calls = Vec::from_iter(padding.chunks(MAX_PROBE_BYTES).chain([&[][..]]).map(call));
        let is_answered = join_all(calls).await.iter().all(Result::is_ok);
        is_answered.then(|| sent_at.elapsed()).ok_or(deadline - sent_at)
    };
    let times = list_sample_times(start, PROBE_COUNT).filter(|time| *time >= connected_at);
    let results =
        join_all(Vec::from_iter([connected_at].into_iter().chain(times).map(send_probe))).await;
    let round_trips = Vec::from_iter(results.iter().map(|(Ok(time) | Err(time))| *time));
    results.iter().any(Result::is_ok).then(|| compute_mean_microseconds(&round_trips))
}
