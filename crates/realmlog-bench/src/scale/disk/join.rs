//! Two servers join one realm: one from the station's files, and one from its archive.

use std::time::Duration;

use anyhow::{Result, ensure};
use realmlog_testkit::{DiskUsage, Organization, retry_until_ok};

use crate::clock::get_time;
use crate::observer::Violations;
use crate::scale::history_cache::HistoryArguments;
use crate::scale::large_realm::LargeRealm;
use crate::scale::replay::follow_joiner;
use crate::scale::setup::{ServerArguments, add_writers, list_single_node_specs};
use crate::scale::traffic::count_seconds;
use crate::session::report_progress;

const JOINER_THREADS: usize = 4;
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1800);

/// Returns the events per second of the local join and of the archived one.
pub async fn measure_joins(
    event_count: u64,
    archive_table: &str,
    violations: &mut Violations,
) -> Result<[f64; 2]> {
    let mut specs = list_single_node_specs("joiner", 2);
    specs.iter_mut().for_each(|spec| spec.nodes[0].worker_threads = JOINER_THREADS);
    let history = HistoryArguments::from_event_count(event_count);
    let realm = LargeRealm::start(&ServerArguments::default(), &history, &[], specs).await?;
    // Only the station serves the history.
    realm.member.node(0).kill()?;
    let local_rate = time_join(&realm, &realm.federation.organization(2), violations).await?;

    report_progress("archiving the history");
    for node in realm.station.nodes() {
        node.stop().await?;
        node.append_config(&format!(
            "[storage]\nmin_local_history = \"1s\"\n{archive_table}interval = \"1s\"\n"
        ))?;
        node.update_faults(|faults| faults.disk.is_short = true).await?;
    }
    realm.station.start().await?;
    for node in realm.station.nodes() {
        let check_release = || async {
            let usage: DiskUsage = node.operator().get("/operator/disk").await?;
            let mut names = std::fs::read_dir(node.data_directory().join("governed"))?.flatten();
            let has_bodies = names.any(|entry| {
                let name = entry.file_name().to_string_lossy().into_owned();
                name.ends_with(".messages") && !name.contains(".pack.")
            });
            ensure!(usage.archived_bytes > 0 && !has_bodies, "{node} has not released the history");
            Ok(())
        };
        retry_until_ok(RELEASE_TIMEOUT, check_release).await?;
        node.update_faults(|faults| faults.disk.is_short = false).await?;
    }
    Ok([local_rate, time_join(&realm, &realm.federation.organization(3), violations).await?])
}

/// Stops the joiner afterwards.
async fn time_join(
    realm: &LargeRealm,
    joiner: &Organization,
    violations: &mut Violations,
) -> Result<f64> {
    joiner.start().await?;
    let person = joiner.enroll_person("member").await?;
    let circles = realm.administrator.list_circles(realm.id).await?.circles;
    let circles = Vec::from_iter(circles.iter().map(|circle| circle.id));
    let start_time = get_time();
    add_writers(&realm.administrator, realm.id, &circles, &[person.credential().identity()])
        .await?;
    follow_joiner(realm, joiner.node(0), realm.station.node(0), 0, None).await?;
    let rate = realm.event_count as f64 / count_seconds(&(start_time..get_time()));
    realm.check_bodies(&person, violations).await?;
    joiner.node(0).kill().map(|()| rate)
}
