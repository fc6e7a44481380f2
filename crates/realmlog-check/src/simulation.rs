//! What a simulated run adds to the fault check: its size, its network and its trace hash.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use realmlog_testkit::LocalFederation;
use serde::Serialize;

use crate::deployment::{CORE_ORGANIZATION_COUNT, RunSize};
use crate::history::Record;

const MAX_DEFAULT_ORGANIZATION_COUNT: usize = 9;
/// Each run draws one, as the upper bound of each organization's one-way delay to the backbone.
const MAX_UPLINK_DELAYS_US: [u64; 4] = [200, 3_000, 15_000, 40_000];

#[derive(Serialize)]
pub struct SimulationSummary {
    /// Covers every context switch and the whole history.
    pub trace_hash: String,
    pub simulated_seconds: f64,
    pub context_switch_count: u64,
    pub organization_count: usize,
}

impl SimulationSummary {
    /// `directory` holds the nodes' files. Its name varies, and appears in error messages.
    pub fn collect(size: RunSize, records: &[Record], directory: &Path) -> Result<Self> {
        let (trace, mut hasher) = (realmlog_simulator::get_trace(), DefaultHasher::new());
        let history = serde_json::to_string(records)?.replace(&*directory.to_string_lossy(), "");
        (trace.hash, history).hash(&mut hasher);
        Ok(Self {
            trace_hash: format!("{:016x}", hasher.finish()),
            simulated_seconds: trace.simulated_time.as_millis() as f64 / 1e3,
            context_switch_count: trace.context_switch_count,
            organization_count: size.organization_count,
        })
    }
}

#[derive(Args)]
pub struct SizeArguments {
    /// Three organizations have 3 or 5 nodes, and the others 1 [default: 3 to 9, by seed]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(3..=100))]
    organizations: Option<u16>,
    /// Scales the rate of every kind of operation [default: 12 or 60, by seed]
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u16).range(1..=1_000))]
    load: Option<u16>,
}

impl SizeArguments {
    /// Most seeds have a light load, which leaves CPU time for more fault schedules.
    pub fn choose_run_size(&self, seed: u64) -> RunSize {
        let mut rng = StdRng::seed_from_u64(seed.rotate_left(32));
        let drawn_count =
            rng.random_range(CORE_ORGANIZATION_COUNT..=MAX_DEFAULT_ORGANIZATION_COUNT);
        let drawn_load = if rng.random_ratio(1, 10) { 60 } else { 12 };
        RunSize {
            organization_count: self.organizations.map_or(drawn_count, usize::from),
            load_factor: f64::from(self.load.unwrap_or(drawn_load)) / 100.0,
            has_large_history: rng.random_ratio(1, 8),
            has_lying_member: true,
        }
    }
}

/// Gives each organization a site of its own. No node may have started.
pub fn configure_network(federation: &LocalFederation) {
    let max_delay_us = MAX_UPLINK_DELAYS_US[rand::random_range(0..MAX_UPLINK_DELAYS_US.len())];
    for (site, organization) in federation.list_organizations().iter().enumerate() {
        let uplink_delay = Duration::from_micros(rand::random_range(0..max_delay_us));
        for node in organization.nodes() {
            realmlog_simulator::update_host(node.listen_addresses().peer.port(), |host| {
                (host.site, host.uplink_delay) = (site, uplink_delay);
            });
        }
    }
}
