//! `bench replay`: new servers verify a realm's whole history while it takes live events.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use realmlog_federation::{FederationStatus, RealmCondition};
use realmlog_testkit::Node;
use serde::Serialize;

use super::history_cache::HistoryArguments;
use super::large_realm::{LargeRealm, STATION_WRITER_INDEX};
use super::setup::{
    BYTES_PER_MIB, ServerArguments, add_writers, enroll_persons, list_identities, list_nodes,
    list_single_node_specs, read_counters, sum_cpu_seconds,
};
use super::traffic::{count_seconds, observe_interval};
use crate::clock::get_time;
use crate::deployment::cores::{AVAILABLE_CPUS, set_process_affinity};
use crate::model::Micros;
use crate::observer::{ViolationKind, Violations};
use crate::session::report_progress;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const PROGRESS_INTERVAL: Micros = 2_000_000;
const STALL_TIMEOUT: Micros = 600_000_000;
const BYTES_PER_MEGABIT: u64 = 125_000;

/// The arguments of `bench replay`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    history: HistoryArguments,
    /// CPUs of each joiner
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..))]
    cores: u8,
    /// Organizations that join at once
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    joiners: u8,
    /// Live events per second
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u64).range(10..=100_000))]
    rate: u64,
    /// Seconds of live traffic before the join, which are the control
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=3600))]
    control_seconds: u64,
    /// Limit what each joiner receives, in Mbit/s
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    bandwidth: Option<u64>,
    /// Kill and restart this side once the first joiner has a third of the history
    #[arg(long)]
    kill: Option<Side>,
    #[command(flatten)]
    server: ServerArguments,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Side {
    Joiner,
    /// The station's node that has served the most history
    Source,
}

/// `docs/benchmarks.md` defines the fields.
#[derive(Serialize)]
pub struct Figures {
    events_per_second: f64,
    join_seconds: f64,
    joiner_memory_mib: f64,
    live_p99_ratio: f64,
    live_p99_ms: f64,
    control_p99_ms: f64,
    station_writer_p99_ms: f64,
    station_writer_control_p99_ms: f64,
    event_count: u64,
    joiner_cpu_seconds: f64,
    station_cpu_seconds: f64,
    /// Events that the first joiner's last process verified.
    verified_event_count: u64,
}

pub async fn run(arguments: Arguments) -> Result<(Figures, Violations)> {
    let realm = start_realm(&arguments).await?;
    let organizations = realm.federation.list_organizations().split_off(2);
    let (joiners, persons) = (list_nodes(&organizations), enroll_persons(&organizations).await?);
    let circles = realm.administrator.list_circles(realm.id).await?.circles;
    let circles: Vec<_> = circles.iter().map(|circle| circle.id).collect();

    report_progress("measuring live traffic without a joiner");
    let traffic = realm.start_traffic(arguments.rate).await?;
    let control = observe_interval(arguments.control_seconds).await;
    let initial_cpu_seconds = sum_cpu_seconds(realm.station.nodes())?;
    add_writers(&realm.administrator, realm.id, &circles, &list_identities(&persons)).await?;
    let joins = joiners.iter().enumerate().map(|(index, joiner)| {
        follow_joiner(
            &realm,
            joiner,
            realm.member.node(0),
            arguments.rate,
            arguments.kill.filter(|_| index == 0),
        )
    });
    let peak_memory_bytes = try_join_all(joins).await?.into_iter().max().unwrap_or(0);
    let join = control.end..get_time();
    let joiner_cpu_seconds = sum_cpu_seconds(&joiners)? / joiners.len() as f64;
    let station_cpu_seconds = sum_cpu_seconds(realm.station.nodes())? - initial_cpu_seconds;
    let log = traffic.stop().await?;

    report_progress("checking the logs");
    let other_count = realm.event_count + (circles.len() * persons.len()) as u64;
    let nodes = realm.federation.list_local_nodes();
    let mut violations = log.check_nodes(realm.id, other_count, &nodes).await?;
    for person in &persons {
        realm.check_bodies(person, &mut violations).await?;
    }
    let verified_counts = read_counters(&joiners, "federation_events_verified").await?;
    // A restart resets the counter.
    for count in &verified_counts[usize::from(arguments.kill == Some(Side::Joiner))..] {
        let unverified_count = (other_count + log.samples.len() as u64).saturating_sub(*count);
        violations.record(ViolationKind::InvalidEventsAccepted, unverified_count, || {
            format!("a joiner applied {unverified_count} events without verifying them")
        });
    }
    let [live_p99_ms, control_p99_ms] =
        [&join, &control].map(|interval| log.compute_p99_ms(interval, None));
    let figures = Figures {
        events_per_second: realm.event_count as f64 / count_seconds(&join),
        join_seconds: count_seconds(&join),
        joiner_memory_mib: peak_memory_bytes as f64 / BYTES_PER_MIB,
        live_p99_ratio: live_p99_ms / control_p99_ms,
        live_p99_ms,
        control_p99_ms,
        station_writer_p99_ms: log.compute_p99_ms(&join, Some(STATION_WRITER_INDEX)),
        station_writer_control_p99_ms: log.compute_p99_ms(&control, Some(STATION_WRITER_INDEX)),
        event_count: realm.event_count,
        joiner_cpu_seconds,
        station_cpu_seconds,
        verified_event_count: verified_counts[0],
    };
    Ok((figures, violations))
}

/// Starts all nodes. The joiners take CPUs from the end, and share them once only a quarter of the
/// machine is left for the other nodes and this process.
async fn start_realm(arguments: &Arguments) -> Result<LargeRealm> {
    let (core_count, joiner_count) = (usize::from(arguments.cores), usize::from(arguments.joiners));
    let cpu_count = AVAILABLE_CPUS.len();
    ensure!(core_count <= cpu_count, "--cores is {core_count}, but {cpu_count} are available");
    let joiner_cpu_count = (core_count * joiner_count).min(cpu_count * 3 / 4).max(core_count);
    let (other_cpus, joiner_cpus) = AVAILABLE_CPUS.split_at(cpu_count - joiner_cpu_count);
    let mut specs = list_single_node_specs("joiner", joiner_count);
    let mut cpus = joiner_cpus.iter().copied().cycle();
    for node in specs.iter_mut().flat_map(|spec| &mut spec.nodes) {
        (node.cpus, node.worker_threads) = (cpus.by_ref().take(core_count).collect(), core_count);
    }
    let realm = LargeRealm::start(&arguments.server, &arguments.history, other_cpus, specs).await?;
    if !other_cpus.is_empty() {
        set_process_affinity(std::process::id(), other_cpus);
    }
    let limit = arguments.bandwidth.map(|megabits| megabits * BYTES_PER_MEGABIT);
    for node in list_nodes(&realm.federation.list_organizations()[2..]) {
        node.update_faults(|faults| faults.link.ingress_bytes_per_second = limit).await?;
    }
    realm.federation.start_organizations(2..2 + joiner_count).await?;
    Ok(realm)
}

/// Waits until `joiner` has the history and lags `reference` by less than half a second of live events.
/// Returns its peak resident memory in bytes.
pub async fn follow_joiner(
    realm: &LargeRealm,
    joiner: &Arc<Node>,
    reference: &Node,
    events_per_second: u64,
    mut killed_side: Option<Side>,
) -> Result<u64> {
    let count_events = async |node: &Node| {
        anyhow::Ok(node.operator().get_head(realm.id).await?.map_or(0, |head| head.event_count))
    };
    let (mut peak_bytes, mut previous_count) = (0, 0);
    let (mut progress_time, mut report_time) = (get_time(), get_time());
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let count = count_events(joiner).await?;
        peak_bytes = joiner.read_resource_usage()?.peak_resident_memory_bytes.max(peak_bytes);
        if let Some(side) = killed_side.take_if(|_| count >= realm.event_count / 3) {
            let node = if side == Side::Joiner { joiner } else { find_source(realm).await? };
            report_progress(format!("killing {node} after {count} events"));
            node.restart()?;
            joiner.wait_until_ready().await?;
        } else if count > realm.event_count
            && count + events_per_second / 2 >= count_events(reference).await?
        {
            return Ok(peak_bytes);
        }
        if std::mem::replace(&mut previous_count, count) != count {
            progress_time = get_time();
        }
        ensure!(get_time() < progress_time + STALL_TIMEOUT, "{joiner} stalled at {count} events");
        if get_time() >= report_time + PROGRESS_INTERVAL {
            report_time = get_time();
            print_progress(joiner).await?;
        }
    }
}

async fn find_source(realm: &LargeRealm) -> Result<&Arc<Node>> {
    let nodes = realm.station.nodes();
    let byte_counts = read_counters(nodes, "federation_history_bytes_served").await?;
    let source = nodes.iter().zip(byte_counts).max_by_key(|(_, byte_count)| *byte_count);
    Ok(source.context("the station has no nodes")?.0)
}

/// Prints the joiner's own estimate, which its operator sees too.
async fn print_progress(joiner: &Node) -> Result<()> {
    let status = joiner.operator().get_status().await?.federation;
    for realm in serde_json::from_value::<FederationStatus>(status)?.realms {
        if let RealmCondition::CatchingUp {
            applied_commit_count: applied,
            target_commit_count: target,
            events_per_second: rate,
            seconds_left: Some(seconds),
            ..
        } = realm.condition
        {
            report_progress(format!(
                "{joiner}: {applied} of {target} commits, {rate:.0} events/s, {seconds:.0} s left"
            ));
        }
    }
    Ok(())
}
