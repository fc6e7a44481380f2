//! `realmlog station recover`. Running it again with the same key continues where it stopped.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use realmlog_client::files::read_json_file;
use realmlog_protocol::OrganizationId;
use realmlog_server::operator::{MemberView, OperatorClient};
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::certification::CertifiedKey;
use super::nodes::{StationNodes, get_station_status};
use crate::output::{Output, escape_text};
use crate::setup::ConfigArgument;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// Longer than the station's delay between two attempts.
const MIN_ARCHIVE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct Arguments {
    /// A new key from `station certify`
    key: PathBuf,
    /// How long to wait for the other organizations, and for an archive that fails
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u32,
    /// Then sign without those that have not reported. Their realms take no commits, and
    /// revocations known only to them are not in force, until they do
    #[arg(long)]
    skip_unreachable: bool,
    /// Go on without what cannot be read from the archive. Commits that no member holds are lost
    #[arg(long)]
    skip_archive: bool,
    #[command(flatten)]
    config: ConfigArgument,
}

pub async fn recover_station(arguments: Arguments, output: Output) -> Result<()> {
    let key: CertifiedKey = read_json_file(&arguments.key)?;
    let nodes = StationNodes::connect(&arguments.config.load()?).await?;
    let (node, status) = nodes.get_primary_node();
    let key_epoch = key.get_key_epoch();
    let is_new_key = status.key_epoch < Some(key_epoch);
    ensure!(
        is_new_key || (status.is_leader && !status.is_halted),
        "key epoch {key_epoch} has already been used; run `station request-key` and `station certify` again"
    );
    nodes.check_key(&key).await?;
    if is_new_key {
        // A leader commits its newest key at once, and that starts a recovery only after the halt.
        if !status.is_leader {
            nodes.distribute_key(&key).await?;
        }
        node.post::<()>("/operator/station/data-loss", &key_epoch).await?;
        nodes.distribute_key(&key).await?;
    }
    nodes.wait_until_key_is_current(&key).await?;

    let timeout = Duration::from_secs(arguments.wait.into());
    while let Some(error) = wait_for_archive(&nodes, timeout).await? {
        ensure!(
            arguments.skip_archive,
            "the station signs nothing until it has read its archive: {error}; it keeps trying, or add --skip-archive"
        );
        eprintln!("skipping: {}", escape_text(&error));
        node.post::<()>("/operator/station/archive-skip", &()).await?;
    }
    let unreported = wait_for_reports(node, timeout).await?;
    let names = format_organizations(node, &unreported).await?;
    let mut text = format!("the station signs again in key epoch {key_epoch}");
    if !unreported.is_empty() {
        ensure!(
            arguments.skip_unreachable,
            "the station signs nothing until these organizations have reported: {names}; it keeps trying, or add --skip-unreachable"
        );
        node.post::<()>("/operator/station/recovery-skip", &()).await?;
        text += &format!("; realms shared with these organizations wait for them: {names}");
    }
    nodes.submit_resumes(&key).await?;
    let awaiting_realms = get_station_status(node).await?.realms_awaiting_commits;
    for realm in &awaiting_realms {
        text += &format!(
            "\nrealm {realm} takes no commits and serves no reads: it has commits after the backup, which its members have dropped"
        );
    }
    let result = json!({
        "key_epoch": key_epoch,
        "unreported_organizations": unreported,
        "realms_awaiting_commits": awaiting_realms,
    });
    output.print(&result, text)
}

/// Waits for as long as the station imports volumes. Returns an error that has lasted for `timeout`.
async fn wait_for_archive(nodes: &StationNodes, timeout: Duration) -> Result<Option<String>> {
    let (mut progress_time, mut print_time) = (Instant::now(), Instant::now());
    while let Some(status) =
        nodes.get_leader_status().await?.recovery.and_then(|recovery| recovery.archive)
    {
        match status.error {
            Some(error) if progress_time.elapsed() >= timeout.max(MIN_ARCHIVE_TIMEOUT) => {
                return Ok(Some(error));
            }
            Some(_) => {}
            None => progress_time = Instant::now(),
        }
        if print_time.elapsed() >= PROGRESS_INTERVAL && status.remaining_volume_count > 0 {
            eprintln!(
                "{} volumes of the archive remain to be imported",
                status.remaining_volume_count
            );
            print_time = Instant::now();
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(None)
}

/// Returns the organizations that have not reported after `timeout`.
async fn wait_for_reports(node: &OperatorClient, timeout: Duration) -> Result<Vec<OrganizationId>> {
    let deadline = Instant::now() + timeout;
    loop {
        let status = get_station_status(node).await?;
        ensure!(
            !status.is_halted,
            "the station halted after this key committed; repeat the recovery with a new key"
        );
        let Some(recovery) = status.recovery else { return Ok(Vec::new()) };
        if Instant::now() >= deadline && !recovery.unreported_organizations.is_empty() {
            return Ok(recovery.unreported_organizations);
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn format_organizations(node: &OperatorClient, ids: &[OrganizationId]) -> Result<String> {
    let members: Vec<MemberView> = node.get("/operator/directory").await?;
    let find_name = |id: &OrganizationId| {
        members.iter().find(|member| member.id == *id)?.name.as_deref().map(escape_text)
    };
    Ok(ids
        .iter()
        .map(|id| find_name(id).unwrap_or_else(|| id.to_string()))
        .collect::<Vec<_>>()
        .join(", "))
}
