//! `bench station`: one three-node station by itself, with 256-byte messages.

use anyhow::{Result, ensure};

use super::load::{create_base_workload, run_workload};
use crate::deployment::DeploymentOptions;
use crate::deployment::cores::{AVAILABLE_CPUS, CpuAssignment, parse_cpu_list};
use crate::driver::{Pacing, TrafficOptions};
use crate::report::Report;
use crate::workload::{EventMix, RealmClass, Workload};

const NODE_COUNT: usize = 3;
const DEFAULT_NODE_CORES: usize = 4;
/// Each signed event takes about 1 KiB of the generator's memory.
const MAX_PRESIGNED_EVENTS: usize = 4_000_000;

/// How many events a request holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Mode {
    /// One event per HTTP request
    Single,
    /// --batch-size events per HTTP request
    Batch,
}

/// The arguments of `bench station`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[arg(long, value_enum, default_value_t = Mode::Single)]
    mode: Mode,
    /// The number of realms; 1 measures one hot realm
    #[arg(long, default_value_t = 1000)]
    realms: usize,
    /// Seconds of load before the measurement
    #[arg(long, default_value_t = 1.0)]
    warmup: f64,
    /// Seconds to measure
    #[arg(long, default_value_t = 5.0)]
    duration: f64,
    /// Offer this many events per second instead of saturating the station
    #[arg(long)]
    rate: Option<f64>,
    /// With --rate, send the due events once per this many milliseconds; 0 sends each on schedule
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u64).range(0..=1000))]
    dispatch_interval_ms: u64,
    /// Events per request in batch mode
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u16).range(1..=1024))]
    batch_size: u16,
    /// Events in flight at saturation [default: 4096, or 16384 in batch mode]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    in_flight: Option<u32>,
    /// The CPUs of each node, such as 0-3:4-7:8-11; the generator keeps the CPUs that it was started with
    #[arg(long, value_delimiter = ':', value_parser = parse_cpu_list)]
    node_cpus: Vec<CpuList>,
}

/// An alias, so that clap treats one list as one value.
type CpuList = Vec<usize>;

/// Runs the benchmark.
pub async fn run(arguments: Arguments) -> Result<Report> {
    let list_count = arguments.node_cpus.len();
    ensure!(
        [0, NODE_COUNT].contains(&list_count),
        "--node-cpus has {list_count} lists; expected {NODE_COUNT}"
    );
    let cpus = CpuAssignment {
        node_cpus: arguments.node_cpus.clone(),
        generator_cpus: AVAILABLE_CPUS.clone(),
    };
    let options = DeploymentOptions {
        cpus: (list_count > 0).then_some(cpus),
        ..DeploymentOptions::default()
    };
    let workload = create_workload(&arguments);

    // The presigning rate is an upper estimate of the station's; when the events run out, more are signed live.
    let (batch_size, default_in_flight, presigning_rate) = match arguments.mode {
        Mode::Single => (None, 4096, 300_000.0),
        Mode::Batch => (Some(usize::from(arguments.batch_size)), 16_384, 500_000.0),
    };
    let dispatch_interval = arguments.dispatch_interval_ms * 1000;
    let mut traffic = TrafficOptions { batch_size, dispatch_interval, ..TrafficOptions::default() };
    if arguments.rate.is_none() {
        let event_count = arguments.in_flight.unwrap_or(default_in_flight) as usize;
        traffic.pacing =
            Pacing::ClosedLoop { request_count: event_count.div_ceil(batch_size.unwrap_or(1)) };
        let seconds = workload.scale.warmup_seconds + arguments.duration;
        traffic.presigned_event_count =
            ((seconds * presigning_rate) as usize).min(MAX_PRESIGNED_EVENTS);
    }
    run_workload(workload, options, traffic).await
}

fn create_workload(arguments: &Arguments) -> Workload {
    let mut workload = create_base_workload();
    workload.common.name = "station".into();
    workload.common.event_mix = EventMix { message: 1.0, ..EventMix::default() };
    let scale = &mut workload.scale;
    scale.organization_count = 1;
    scale.realm_count = arguments.realms;
    scale.events_per_second = arguments.rate.unwrap_or(100_000.0);
    scale.warmup_seconds = arguments.warmup;
    scale.measurement_seconds = arguments.duration;
    scale.node_core_limit =
        arguments.node_cpus.iter().map(Vec::len).max().unwrap_or(DEFAULT_NODE_CORES);
    scale.server_core_limit = NODE_COUNT * scale.node_core_limit;
    let class = scale.realm_classes.remove(0);
    scale.realm_classes = vec![RealmClass {
        realm_count: arguments.realms,
        organization_range: [1, 1],
        circle_range: [0, 0],
        ..class
    }];
    workload
}
