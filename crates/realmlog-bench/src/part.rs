//! One host's part of a run. A run on one machine has a single part with both roles.

use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::Result;
use realmlog_testkit::ResourceUsage;

use crate::clock::{get_time, sleep_until};
use crate::deployment::{Deployment, DeploymentOptions, NodeSnapshot};
use crate::driver::TrafficOptions;
use crate::hosts::Exchange;
use crate::model::{Micros, Model};
use crate::report::PartResult;
use crate::session::{LoadSession, report_progress};

/// Starts this host's nodes and generator, runs the model's schedule, and removes the nodes.
pub async fn run_part(
    model: Arc<Model>,
    options: DeploymentOptions,
    traffic: TrafficOptions,
) -> Result<PartResult> {
    let (mut exchange, has_generator) = match &options.role {
        None => (Exchange::create_local(), true),
        Some(role) => {
            report_progress(format!("waiting for {} parts", role.hosts.hosts.len()));
            let fingerprint = format!(
                "{} {:?}",
                model.workload.compute_fingerprint(),
                (role.hosts.hosts.len(), role.hosts.list_generators())
            );
            (
                Exchange::join(&role.hosts, role.host_index, &fingerprint).await?,
                role.hosts.hosts[role.host_index].runs_generator,
            )
        }
    };
    let host_index = options.role.as_ref().map_or(0, |role| role.host_index);
    report_progress(format!(
        "starting the nodes of {} organizations",
        model.schedule.final_organization_count
    ));
    let deployment = Deployment::start(model.clone(), options).await?;
    let session = match has_generator {
        true => tokio::select! {
            session = LoadSession::prepare(&deployment, &mut exchange) => Some(session?),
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
    let load = async {
        let Some(session) = &session else { return Ok(()) };
        session.run_schedule(traffic, start_time).await
    };
    let window =
        start_time + model.schedule.measurement.start..start_time + model.schedule.measurement.end;
    let ((), (), measurement) = tokio::try_join!(
        load,
        deployment.run_faults(start_time),
        measure_window(&deployment, window)
    )?;

    let load = match &session {
        Some(session) => Some(session.finish(&mut exchange, start_time).await?),
        None => None,
    };
    exchange.wait_for_end().await;
    let (nodes, counters) = deployment.monitor.compute_usage(&measurement.start, &measurement.end);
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
        exited_nodes: deployment.describe_exited_nodes(),
        evidence_received_count: sum_counter("federation_evidence_objects_received"),
        evidence_new_count: sum_counter("federation_evidence_objects_new"),
        generator_cpu_seconds: if has_generator { measurement.generator_cpu_seconds } else { 0.0 },
    })
}

struct WindowMeasurement {
    start: Vec<NodeSnapshot>,
    end: Vec<NodeSnapshot>,
    generator_cpu_seconds: f64,
}

async fn measure_window(
    deployment: &Deployment,
    window: Range<Micros>,
) -> Result<WindowMeasurement> {
    sleep_until(window.start).await;
    let start_cpu_seconds = ResourceUsage::read(std::process::id())?.cpu_seconds;
    let start = deployment.monitor.take_snapshots().await;
    sleep_until(window.end).await;
    let generator_cpu_seconds =
        ResourceUsage::read(std::process::id())?.cpu_seconds - start_cpu_seconds;
    Ok(WindowMeasurement {
        start,
        end: deployment.monitor.take_snapshots().await,
        generator_cpu_seconds,
    })
}
