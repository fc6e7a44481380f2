//! The phases of a run: set-up, load with faults, recovery and the final reads.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use futures::future::join_all;
use realmlog_testkit::{DiskWatcher, LocalFederation};

use crate::archives::verify_archive;
use crate::clients::{RecordedApi, Workload};
use crate::deployment::{RunSize, StorageSettings};
use crate::faults::{Schedule, ScheduleArguments};
use crate::history::Record;

const DISK_SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Args)]
pub struct LoadArguments {
    /// Determines the operations, the faults and the size of the stations
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How long new faults start. Recovery and the final reads follow
    #[arg(long, value_name = "SECONDS", default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..))]
    duration: u32,
    /// New write requests per second, with 4 events on average. A simulation scales it by --load
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    write_rate: u32,
    /// New requests with transactions per second, beside the other writes
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u32).range(0..=10_000))]
    transaction_rate: u32,
    /// New sequences of protections, reservations and claims per second, beside the other writes
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(0..=10_000))]
    task_rate: u32,
}

/// Runs the workload and returns its history. Without `arguments`, faults come from outside and
/// must have been removed when the duration ends.
pub async fn record_history(
    federation: &LocalFederation,
    settings: &StorageSettings,
    size: RunSize,
    load: &LoadArguments,
    arguments: Option<&ScheduleArguments>,
) -> Result<Vec<Record>> {
    let api = Arc::new(RecordedApi::new(federation)?);
    for (organization, retention) in api.organizations.iter().zip(settings.retentions) {
        if let Some(duration) = retention {
            api.recorder
                .add_record(Record::Retention { organization: organization.id(), duration });
        }
    }
    let disk_watcher =
        settings.disk_budget_bytes.map(|_| DiskWatcher::start(&api.nodes, DISK_SAMPLE_INTERVAL));
    let workload = Arc::new(Workload::create(api.clone(), federation, size).await?);
    if let Some(member) =
        workload.lying_member.as_ref().filter(|_| load.transaction_rate + load.task_rate > 0)
    {
        member.announce_support();
    }
    workload.wait_for_members().await?;
    api.recorder.print_progress(&format!("the load starts on {} nodes", api.nodes.len()));
    let schedule = Schedule::new(federation, &workload);
    let result = tokio::select! {
        result = run_under_load(&workload, &schedule, settings, load, arguments) => result,
        never = workload.generate_load(load.seed, load.write_rate, load.transaction_rate, load.task_rate) => match never {},
        never = api.observe_nodes() => match never {},
    };
    let final_results = tokio::select! {
        results = join_all(workload.realms.iter().map(|realm| workload.record_final_log(realm))) => results,
        never = schedule.supervise_nodes() => match never {},
    };
    for error in [result].into_iter().chain(final_results).filter_map(Result::err) {
        api.recorder.add_failure(format!("{error:#}"));
    }
    if let Some((watcher, budget_bytes)) = disk_watcher.zip(settings.disk_budget_bytes) {
        let peaks = watcher.list_peaks();
        let percent = peaks.iter().max().unwrap_or(&0) * 100 / budget_bytes;
        api.recorder
            .print_progress(&format!("the fullest node used {percent}% of its disk budget"));
        for (node, peak) in api.nodes.iter().zip(peaks).filter(|(_, peak)| *peak > budget_bytes) {
            api.recorder
                .add_failure(format!("{node} used {peak} bytes of its budget of {budget_bytes}"));
        }
    }
    schedule.injector.lock().await.check_node_logs();
    Ok(api.recorder.take_records())
}

async fn run_under_load(
    workload: &Workload,
    schedule: &Schedule<'_>,
    settings: &StorageSettings,
    load: &LoadArguments,
    arguments: Option<&ScheduleArguments>,
) -> Result<()> {
    let duration = Duration::from_secs(load.duration.into());
    let result = match arguments {
        Some(arguments) => schedule.run_episodes(arguments, load.seed, duration).await,
        None => {
            tokio::time::sleep(duration).await;
            workload.wait_for_recovery().await
        }
    };
    if result.is_err() {
        save_statuses(&workload.api).await;
        schedule.heal().await?;
    }
    // The guard is never released, so no operation starts after the running ones have finished.
    std::mem::forget(workload.load_gate.write().await);
    result?;
    let record_nodes = async {
        workload.record_node_states().await?;
        for organization in workload.api.organizations.iter().take(settings.archive_count) {
            let (event_count, name) = (verify_archive(organization).await?, organization.name());
            let message = format!("the archive of {name} holds {event_count} events");
            workload.api.recorder.print_progress(&message);
        }
        workload.record_stored_bodies(settings).await
    };
    let result = tokio::select! {
        result = record_nodes => result,
        never = schedule.supervise_nodes() => match never {},
    };
    save_statuses(&workload.api).await;
    result
}

/// Writes `status.json` beside the log of each local node that answers, as a debugging aid.
async fn save_statuses(api: &RecordedApi) {
    for node in api.nodes.iter().filter(|node| node.spec().is_local) {
        if let Ok(status) = node.get_status().await {
            let _ = std::fs::write(
                node.directory().join("status.json"),
                serde_json::json!(status).to_string(),
            );
        }
    }
}
