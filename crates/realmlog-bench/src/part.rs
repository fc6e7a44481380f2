//! One host's part of a run. A run on one machine has a single part with both roles.

use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::Result;
use realmlog_server::process::MachineCpuTime;
use realmlog_testkit::ResourceUsage;

use crate::clock::{get_time, sleep_until};
use crate::deployment::{Deployment, DeploymentOptions, HostRole, NodeSnapshot, place_nodes};
use crate::driver::TrafficOptions;
use crate::hosts::{Exchange, LinkProbe, infer_faults};
use crate::model::schedule::ExternalFault;
use crate::model::{Micros, Model};
use crate::report::{LoadResult, PartResult};
use crate::session::{LoadSession, report_progress};
use crate::workload::format_key;

/// Starts this host's nodes and generator, runs the model's schedule, and removes the nodes.
pub async fn run_part(
    model: Arc<Model>,
    options: DeploymentOptions,
    traffic: TrafficOptions,
) -> Result<PartResult> {
    let exchange = match &options.role {
        None => Exchange::create_local(),
        Some(role) => {
            report_progress(format!("waiting for {} parts", role.hosts.hosts.len()));
            let fingerprint = format!(
                "{} {:?}",
                model.workload.compute_fingerprint(),
                (role.hosts.hosts.len(), role.hosts.list_generators(), role.has_external_faults)
            );
            Exchange::join(&role.hosts, role.host_index, &fingerprint).await?
        }
    };
    report_progress(format!(
        "starting the nodes of {} organizations",
        model.schedule.final_organization_count
    ));
    run_deployment(&Deployment::start(model, options).await?, exchange, traffic).await
}

/// Runs the schedule of the model of `deployment`, whose nodes are ready.
pub async fn run_deployment(
    deployment: &Deployment,
    mut exchange: Exchange,
    traffic: TrafficOptions,
) -> Result<PartResult> {
    let (model, role) = (&deployment.model, deployment.role.as_ref());
    let host_index = role.map_or(0, |role| role.host_index);
    let has_generator = role.is_none_or(|role| role.hosts.hosts[host_index].runs_generator);
    let external_role = role.filter(|role| role.has_external_faults);
    let session = match has_generator {
        true => tokio::select! {
            session = LoadSession::prepare(deployment, &mut exchange) => Some(session?),
            error = deployment.wait_for_exit() => return Err(error),
        },
        false => None,
    };
    if let Some(session) = &session {
        session.generator.presign_events(traffic.presigned_event_count).await?;
    }

    let start_time = exchange.agree_on_start().await?;
    let start_unix_seconds = SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64()
        + (start_time as f64 - get_time() as f64) / 1e6;
    report_progress(format!("the warmup starts at Unix time {start_unix_seconds:.3}"));
    let probe =
        match external_role.as_ref().filter(|role| role.hosts.hosts[host_index].runs_servers) {
            Some(role) => Some(LinkProbe::start(&role.hosts, host_index, start_time).await?),
            None => None,
        };
    let load = async {
        let Some(session) = &session else { return Ok(()) };
        session.run_schedule(traffic, start_time).await
    };
    let window =
        start_time + model.schedule.measurement.start..start_time + model.schedule.measurement.end;
    let peaks = model.schedule.list_peaks().into_iter();
    let peaks = peaks.map(|peak| start_time + peak.start..start_time + peak.end);
    let ((), (), measurement, busiest_threads) = tokio::try_join!(
        load,
        deployment.run_faults(start_time),
        measure_window(deployment, window),
        async { Ok(deployment.monitor.find_busiest_threads(peaks).await) }
    )?;

    let load = match (&session, &external_role) {
        (Some(session), Some(role)) => {
            let faults = observe_faults(model, role, &mut exchange, probe.as_ref()).await?;
            Some(finish_with_faults(session, &mut exchange, faults, start_time).await?)
        }
        (Some(session), None) => {
            Some(session.finish(&mut exchange, &model.schedule, start_time).await?)
        }
        (None, _) => None,
    };
    exchange.wait_for_end(probe.as_ref()).await;
    let (nodes, counters) =
        deployment.monitor.compute_usage(&measurement.start, &measurement.end, &busiest_threads);
    let sum_counter = |name: &str| {
        measurement.end.iter().filter_map(|snapshot| snapshot.counters.get(name)).sum()
    };
    Ok(PartResult {
        workload_fingerprint: model.workload.compute_fingerprint(),
        host_index,
        start_unix_seconds,
        load,
        nodes,
        counters,
        exited_nodes: deployment.describe_exited_nodes(&model.schedule.list_lost_nodes()),
        evidence_received_count: sum_counter("federation_evidence_objects_received"),
        evidence_new_count: sum_counter("federation_evidence_objects_new"),
        generator_cpu_seconds: if has_generator { measurement.generator_cpu_seconds } else { 0.0 },
        steal_cores: measurement.steal_seconds / model.workload.scale.measurement_seconds,
    })
}

/// Returns the observed faults of the kinds that the workload has. Any other exempts no latency.
async fn observe_faults(
    model: &Model,
    role: &HostRole,
    exchange: &mut Exchange,
    probe: Option<&LinkProbe>,
) -> Result<Vec<ExternalFault>> {
    let reports = exchange.gather_link_reports(probe).await?;
    let mut faults = infer_faults(&reports, &place_nodes(model, &role.hosts)?);
    let expected_faults = &model.workload.scale.faults;
    faults.retain(|fault| expected_faults.iter().any(|expected| expected.kind == fault.kind));
    Ok(faults)
}

/// Finishes the run as if `faults` had been scheduled. It fails if one of the workload's did not happen under load.
async fn finish_with_faults(
    session: &LoadSession,
    exchange: &mut Exchange,
    faults: Vec<ExternalFault>,
    start_time: Micros,
) -> Result<LoadResult> {
    let model = &session.generator.driver.model;
    let (mut schedule, scale) = (model.schedule.clone(), &model.workload.scale);
    schedule.set_external_faults(&faults, &scale.limits);
    let mut load = session.finish(exchange, &schedule, start_time).await?;
    for kind in scale.faults.iter().map(|fault| fault.kind).filter(|kind| kind.can_be_external()) {
        if !schedule.list_faults(kind).any(|fault| fault.interval.end < schedule.measurement.end) {
            let kind = format_key(kind);
            load.convergence_problems
                .push(format!("no {kind} was observed to end before the measurement did"));
        }
    }
    Ok(LoadResult { external_faults: Some(faults), ..load })
}

struct WindowMeasurement {
    start: Vec<NodeSnapshot>,
    end: Vec<NodeSnapshot>,
    generator_cpu_seconds: f64,
    steal_seconds: f64,
}

async fn measure_window(
    deployment: &Deployment,
    window: Range<Micros>,
) -> Result<WindowMeasurement> {
    sleep_until(window.start).await;
    let start_cpu_seconds = ResourceUsage::read(std::process::id())?.cpu_seconds;
    let start_steal_seconds = MachineCpuTime::read().steal_seconds;
    let start = deployment.monitor.take_snapshots().await;
    sleep_until(window.end).await;
    let generator_cpu_seconds =
        ResourceUsage::read(std::process::id())?.cpu_seconds - start_cpu_seconds;
    Ok(WindowMeasurement {
        steal_seconds: MachineCpuTime::read().steal_seconds - start_steal_seconds,
        start,
        end: deployment.monitor.take_snapshots().await,
        generator_cpu_seconds,
    })
}
