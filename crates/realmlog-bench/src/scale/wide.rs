//! `bench wide`: one busy realm of many organizations, whose relays then die and withhold.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use realmlog_client::{Client, Draft};
use realmlog_protocol::{Action, RealmId};
use realmlog_testkit::{Node, OrganizationSpec, partition_nodes_one_way};
use serde::Serialize;

use super::checks::{wait_for_current_head, wait_for_links};
use super::deliveries::DeliveryRecorder;
use super::setup::{
    ServerArguments, add_writers, create_realm, enroll_persons, list_identities, list_nodes,
    list_single_node_specs, read_counters, reserve_cpus, send_drafts, sum_cpu_seconds,
};
use super::traffic::{LiveTraffic, Writer, count_seconds, observe_interval};
use crate::model::Micros;
use crate::observer::{ViolationKind, Violations};
use crate::session::report_progress;

/// The first organizations write, and are the members of the nested circle.
const WRITER_COUNT: usize = 4;
const CIRCLE_POST_COUNT: u64 = 100;
/// Events that the circle adds to the log: its creation, its other members and its posts.
const CIRCLE_EVENT_COUNT: u64 = WRITER_COUNT as u64 + CIRCLE_POST_COUNT;
const FAULT_SECONDS: u64 = 3;
const FEED_TIMEOUT: Duration = Duration::from_secs(30);

/// The arguments of `bench wide`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Member organizations of one node each. Below 32, the station's relay thresholds are lowered
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u16).range(12..=1000))]
    organizations: u16,
    /// Events per second in the root circle
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u64).range(10..=100_000))]
    rate: u64,
    /// Seconds that are measured before the first fault
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=300))]
    duration: u64,
    #[command(flatten)]
    server: ServerArguments,
}

/// `docs/benchmarks.md` defines the fields.
#[derive(Serialize)]
pub struct Figures {
    #[serde(flatten)]
    cost: Cost,
    delivery_p99_ms: f64,
    commit_p99_ms: f64,
    dead_relay_max_delivery_ms: f64,
    withholding_relay_max_delivery_ms: f64,
}

#[derive(Serialize)]
struct Cost {
    station_egress_fraction: f64,
    station_egress_mbit_per_second: f64,
    server_cores: f64,
}

pub async fn run(arguments: Arguments) -> Result<(Figures, Violations)> {
    let federation = arguments.server.start_federation(list_specs(&arguments)).await?;
    let organizations = federation.list_organizations();
    let (persons, members) =
        (enroll_persons(&organizations).await?, list_nodes(&organizations[1..]));
    let realm = create_realm(&persons[0], &list_identities(&persons[1..])).await?;
    let initial_head = wait_for_current_head(&persons[0], realm, &members).await?;
    wait_for_links(&members, members.len()).await?;

    report_progress("measuring");
    let mut recorder = DeliveryRecorder::start(&members, realm).await?;
    let writers =
        (0..WRITER_COUNT).map(|index| Writer::new(&organizations[index], &persons[index]));
    let traffic = LiveTraffic::start(&persons[0], realm, writers.collect(), arguments.rate).await?;
    let (steady, cost) =
        measure_cost(organizations[0].nodes(), &members, arguments.duration).await?;
    post_to_new_circle(&persons[..WRITER_COUNT], realm).await?;

    let (insiders, outsiders) = members.split_at(WRITER_COUNT - 1);
    let withholding_relay = find_busiest_relay(&members).await?;
    report_progress(format!("{withholding_relay} withholds what it should relay"));
    partition_nodes_one_way(std::slice::from_ref(withholding_relay), &members).await?;
    let withholding = observe_interval(FAULT_SECONDS).await;
    federation.heal_partitions().await?;
    let dead_relay = find_busiest_relay(&members).await?;
    report_progress(format!("killing the relay {dead_relay}"));
    dead_relay.kill()?;
    let dead = observe_interval(FAULT_SECONDS).await;
    dead_relay.start()?;
    recorder.remove_node(dead_relay);

    report_progress("checking the logs");
    let (log, other_count) = (traffic.stop().await?, initial_head.event_count + CIRCLE_EVENT_COUNT);
    let mut violations =
        log.check_nodes(realm, other_count, &federation.list_local_nodes()).await?;
    // The genesis and the circle's creation have bodies too.
    let root_body_count = log.samples.len() as u64 + 1;
    check_bodies(outsiders, realm, root_body_count, &mut violations).await?;
    check_bodies(insiders, realm, root_body_count + CIRCLE_POST_COUNT + 1, &mut violations).await?;
    recorder.wait_for_commit(persons[0].get_head(realm).await?.get_basis(), FEED_TIMEOUT).await?;
    let compute_quantile = |interval, quantile| {
        anyhow::Ok(recorder.compute_latencies(&log, interval)?.get_quantile_ms(quantile))
    };
    let figures = Figures {
        cost,
        delivery_p99_ms: compute_quantile(&steady, 0.99)?,
        commit_p99_ms: log.compute_p99_ms(&steady, None),
        dead_relay_max_delivery_ms: compute_quantile(&dead, 1.0)?,
        withholding_relay_max_delivery_ms: compute_quantile(&withholding, 1.0)?,
    };
    Ok((figures, violations))
}

fn list_specs(arguments: &Arguments) -> Vec<OrganizationSpec> {
    let (mut station, count) =
        (OrganizationSpec::new("station", 3), arguments.organizations.into());
    if count < realmlog_federation::RelayConfig::default().min_organization_count {
        let config =
            "[federation.relay]\nmin_organization_count = 4\nmin_deliveries_per_second = 1\n";
        station.nodes.iter_mut().for_each(|node| node.extra_config = config.into());
    }
    let mut specs = [vec![station], list_single_node_specs("member", count)].concat();
    reserve_cpus(&mut specs, 1);
    specs
}

/// Direct fan-out is what the station and the relays together send on live streams.
async fn measure_cost(
    station: &[Arc<Node>],
    members: &[Arc<Node>],
    seconds: u64,
) -> Result<(Range<Micros>, Cost)> {
    let nodes = [station, members].concat();
    let read_totals = async || {
        let sum = |counts: Vec<u64>| counts.iter().sum::<u64>() as f64;
        let (egress_counts, stream_counts) = tokio::try_join!(
            read_counters(station, "transport_egress_bytes"),
            read_counters(&nodes, "federation_live_bytes_sent"),
        )?;
        anyhow::Ok([sum(egress_counts), sum(stream_counts), sum_cpu_seconds(&nodes)?])
    };
    let (start, interval) = (read_totals().await?, observe_interval(seconds).await);
    let end = read_totals().await?;
    let seconds = count_seconds(&(interval.start..crate::clock::get_time()));
    let [egress_bytes, stream_bytes, cpu_seconds] =
        std::array::from_fn(|index| end[index] - start[index]);
    let cost = Cost {
        station_egress_fraction: egress_bytes / stream_bytes,
        station_egress_mbit_per_second: egress_bytes * 8e-6 / seconds,
        server_cores: cpu_seconds / seconds,
    };
    Ok((interval, cost))
}

async fn post_to_new_circle(persons: &[Client], realm: RealmId) -> Result<()> {
    let circle = persons[0].create_circle(realm, realm.get_root_circle(), "private").await?;
    add_writers(&persons[0], realm, &[circle], &list_identities(&persons[1..])).await?;
    let drafts = (0..CIRCLE_POST_COUNT).map(|_| Draft::new(circle, Action::MessagePost, "private"));
    send_drafts(&persons[0], realm, drafts.collect()).await
}

/// Returns the node that relays the most events in the next second.
async fn find_busiest_relay(nodes: &[Arc<Node>]) -> Result<&Arc<Node>> {
    let read_counts = || read_counters(nodes, "federation_relayed_events_sent");
    let initial_counts = read_counts().await?;
    observe_interval(1).await;
    let increases =
        read_counts().await?.into_iter().zip(initial_counts).map(|(end, start)| end - start);
    let relays = nodes.iter().zip(increases).filter(|(_, increase)| *increase > 0);
    let busiest = relays.max_by_key(|(_, increase)| *increase);
    Ok(busiest.context("no member relays; raise --rate or --organizations")?.0)
}

async fn check_bodies(
    nodes: &[Arc<Node>],
    realm: RealmId,
    expected_count: u64,
    violations: &mut Violations,
) -> Result<()> {
    let counts = try_join_all(nodes.iter().map(|node| node.operator().count_bodies(realm))).await?;
    for (node, count) in nodes.iter().zip(counts.iter().map(|counts| counts.present)) {
        let describe = || format!("{node} holds {count} bodies; expected {expected_count}");
        violations.record(
            ViolationKind::LeakedBodies,
            count.saturating_sub(expected_count),
            describe,
        );
        violations.record(
            ViolationKind::WrongBodies,
            expected_count.saturating_sub(count),
            describe,
        );
    }
    Ok(())
}
