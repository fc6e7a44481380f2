//! `bench idle`: the CPU time and memory of a node with many peers and realms and no traffic.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use realmlog_testkit::OrganizationSpec;
use serde::Serialize;

use super::checks::{ExpectedHead, wait_for_links};
use super::setup::{BYTES_PER_MIB, ServerArguments, enroll_persons, list_single_node_specs};
use super::traffic::{count_seconds, observe_interval};
use crate::observer::Violations;
use crate::session::report_progress;

const CONCURRENT_REALM_CREATIONS: usize = 256;

/// The arguments of `bench idle`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Organizations of one node each that share realms with the measured one
    #[arg(long, default_value_t = 299, value_parser = clap::value_parser!(u16).range(1..=1000))]
    peers: u16,
    /// Realms of two organizations. The measured organization is the station of about half
    #[arg(long, default_value_t = 2000)]
    realms: usize,
    /// Seconds that are measured, after half as many without traffic
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=3600))]
    duration: u64,
    #[command(flatten)]
    server: ServerArguments,
}

/// The highest values among the measured organization's three nodes.
#[derive(Default, Serialize)]
pub struct Figures {
    cpu_percent: f64,
    resident_memory_mib: f64,
    anonymous_memory_mib: f64,
}

pub async fn run(arguments: Arguments) -> Result<(Figures, Violations)> {
    let peer_count = usize::from(arguments.peers);
    let mut specs = vec![OrganizationSpec::new("measured", 3)];
    specs.extend(list_single_node_specs("peer", peer_count));
    let federation = arguments.server.start_federation(specs).await?;
    let (persons, measured) =
        (enroll_persons(&federation.list_organizations()).await?, federation.organization(0));
    report_progress(format!("creating {} realms", arguments.realms));
    let creations = stream::iter(0..arguments.realms).map(|index| {
        let mut pair = [&persons[0], &persons[1 + index % peer_count]];
        pair.rotate_left(index / peer_count % 2);
        ExpectedHead::create_pair_realm(pair[0], pair[1])
    });
    let heads: Vec<_> = creations.buffered(CONCURRENT_REALM_CREATIONS).try_collect().await?;

    report_progress("measuring");
    observe_interval(arguments.duration / 2).await;
    let nodes = measured.nodes();
    let read_usages =
        || nodes.iter().map(|node| node.read_resource_usage()).collect::<Result<Vec<_>>>();
    let (initial_usages, interval) = (read_usages()?, observe_interval(arguments.duration).await);
    let mut figures = Figures::default();
    for (start, end) in initial_usages.iter().zip(read_usages()?) {
        let cpu_percent = 100.0 * (end.cpu_seconds - start.cpu_seconds) / count_seconds(&interval);
        for (maximum, value) in [
            (&mut figures.cpu_percent, cpu_percent),
            (&mut figures.resident_memory_mib, end.resident_memory_bytes as f64 / BYTES_PER_MIB),
            (&mut figures.anonymous_memory_mib, end.anonymous_memory_bytes as f64 / BYTES_PER_MIB),
        ] {
            *maximum = maximum.max(value);
        }
    }

    wait_for_links(&[measured.wait_for_leader().await?], peer_count.min(heads.len())).await?;
    let mut violations = Violations::default();
    for head in heads {
        head.check_nodes(nodes, &mut violations).await?;
    }
    Ok((figures, violations))
}
