//! `realmlog station recover`. Running it again with the same key continues where it stopped.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Args;
use realmlog_protocol::{OrganizationId, RealmId};
use realmlog_server::operator::{MemberView, OperatorClient, RecoveryStatus, Reopening};
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::certification::CertifiedKey;
use super::nodes::{POLL_INTERVAL, StationNodes};
use crate::output::{Output, escape_text};
use crate::setup::ConfigArgument;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
const MAX_LISTED_REALMS: usize = 20;
/// Longer than the station's delay between two attempts.
const MIN_ARCHIVE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct Arguments {
    /// A new key from `station certify`
    key: PathBuf,
    /// How long to wait for the other organizations, and for an archive that fails
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u32,
    /// Then sign without those that have not reported. Realms of which they may hold later commits
    /// stay closed, and revocations known only to them are not in force, until they do
    #[arg(long)]
    skip_unreachable: bool,
    /// Open this realm although a skipped node or a non-member may have later commits of it, and would then diverge
    #[arg(long, value_name = "REALM_ID", requires = "skip_unreachable")]
    reopen: Vec<RealmId>,
    /// Like --reopen, for every realm all of whose known members have reported
    #[arg(long, requires = "skip_unreachable")]
    reopen_all: bool,
    /// Sign although revocations are known to be lost. Repeat them at once
    #[arg(long)]
    skip_revocations: bool,
    /// Go on without what cannot be read from the archive. Commits that no member holds are lost
    #[arg(long)]
    skip_archive: bool,
    #[command(flatten)]
    config: ConfigArgument,
}

pub async fn recover_station(arguments: Arguments, output: Output) -> Result<()> {
    let key = CertifiedKey::load(&arguments.key)?;
    let config = arguments.config.load()?;
    if config.archive.is_none() {
        eprintln!(
            "node.toml has no [archive] table; if the station got an archive after the backup, add the table and restore again before clients write"
        );
    }
    let mut nodes = StationNodes::connect(&config).await?;
    nodes.wait_for_election().await?;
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
    let skip_path =
        format!("/operator/station/archive-skip?read_timeout_seconds={}", arguments.wait);
    let skip_archive = async || node.post::<()>(&skip_path, &()).await;
    let mut printer = SkipPrinter::default();
    while let Some(error) = wait_for_archive(&nodes, timeout, &mut printer).await? {
        ensure!(
            arguments.skip_archive,
            "the station signs nothing until it has read its archive: {error}; it keeps trying, or add --skip-archive"
        );
        printer.print_new_errors(&[error]);
        skip_archive().await?;
    }
    // The reports of the peers also read volumes that the backup lists.
    if arguments.skip_archive && config.archive.is_some() {
        skip_archive().await?;
    }
    let mut text = format!("the station signs again in key epoch {key_epoch}");
    let (mut lost_revocation_count, mut may_skip_store) = (0, arguments.skip_archive);
    while let Some(recovery) =
        wait_for_reports(&nodes, timeout, arguments.skip_archive, &mut printer).await?
    {
        // The whole store may have failed since the import.
        if recovery.body_search_error.is_some() && std::mem::take(&mut may_skip_store) {
            skip_archive().await?;
            continue;
        }
        lost_revocation_count = recovery.lost_revocation_count;
        if !recovery.unreported_organizations.is_empty() {
            let mut names = format_unreported(node, &recovery).await?;
            if let Some(error) = &recovery.body_search_error {
                names += &format!(
                    " (a report waits for the archive: {}; repair it, or add --skip-archive if an object is damaged)",
                    escape_text(error)
                );
            }
            let advice = match recovery.is_disk_full {
                true => {
                    "but its leader has no room for a report: raise storage.disk_budget or free space"
                }
                false => "or add --skip-unreachable",
            };
            ensure!(
                arguments.skip_unreachable,
                "the station signs nothing until these organizations have reported: {names}; it keeps trying, {advice}"
            );
            node.post::<()>("/operator/station/recovery-skip", &()).await?;
            text += &format!("; it still waits for these organizations: {names}");
            break;
        }
        ensure!(
            arguments.skip_revocations,
            "the station signs nothing: {lost_revocation_count} revocations after the backup have reached neither a peer nor the archive; add --skip-revocations, and repeat them at once"
        );
        node.post::<()>("/operator/station/recovery-skip", &()).await?;
    }
    let reopening =
        Reopening { realms: arguments.reopen, includes_all_reported: arguments.reopen_all };
    if reopening.includes_all_reported || !reopening.realms.is_empty() {
        node.post::<()>("/operator/station/reopening", &reopening).await?;
    }
    nodes.submit_resumes(&key).await?;
    let status = nodes.get_leader_status().await?;
    let (recovery, awaiting_realms) =
        (status.recovery.unwrap_or_default(), status.realms_awaiting_commits);
    let lost_revocation_count = recovery.lost_revocation_count.max(lost_revocation_count);
    let is_closed = |realm: &&RealmId| {
        recovery.closed_realms.contains(realm) || awaiting_realms.contains(realm)
    };
    if let Some(realm) = reopening.realms.iter().find(is_closed) {
        bail!(
            "realm {realm} stays closed: no node of one of its members has reported, or it awaits dropped commits"
        );
    }
    text += &format_closed_realms(&recovery.closed_realms);
    text += &match lost_revocation_count {
        0 => "\na revocation after the backup is in force only if a peer that has reported or the archive had it; check recent ones".to_owned(),
        count => format!("\n{count} revocations after the backup are not in force; repeat them now"),
    };
    for realm in &awaiting_realms {
        text += &format!(
            "\nrealm {realm} takes no commits and serves no reads: it has commits after the backup, which its members have dropped"
        );
    }
    let result = json!({
        "key_epoch": key_epoch,
        "unreported_organizations": recovery.unreported_organizations,
        "closed_realms": recovery.closed_realms,
        "lost_revocation_count": lost_revocation_count,
        "realms_awaiting_commits": awaiting_realms,
    });
    output.print(&result, text)
}

/// Prints each part of the archive that the recovery gives up, once.
#[derive(Default)]
struct SkipPrinter(BTreeSet<String>);

impl SkipPrinter {
    fn print_new_errors(&mut self, errors: &[String]) {
        for error in errors.iter().filter(|error| self.0.insert(error.to_string())) {
            eprintln!("skipping: {}", escape_text(error));
        }
    }
}

/// Waits for as long as the station imports volumes. Returns an error that has lasted for `timeout`.
async fn wait_for_archive(
    nodes: &StationNodes,
    timeout: Duration,
    printer: &mut SkipPrinter,
) -> Result<Option<String>> {
    let (mut failure_time, mut print_time) = (None, Instant::now());
    loop {
        let status = nodes.get_leader_status().await?;
        printer.print_new_errors(&status.skipped_archive_errors);
        let Some(status) = status.recovery.and_then(|recovery| recovery.archive) else {
            return Ok(None);
        };
        failure_time = status.error.as_ref().map(|_| failure_time.unwrap_or_else(Instant::now));
        if failure_time.is_some_and(|time| time.elapsed() >= timeout.max(MIN_ARCHIVE_TIMEOUT)) {
            return Ok(status.error);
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
}

/// Returns the state of a recovery that needs the operator's decision, or `None` once it has ended.
async fn wait_for_reports(
    nodes: &StationNodes,
    timeout: Duration,
    skips_archive: bool,
    printer: &mut SkipPrinter,
) -> Result<Option<RecoveryStatus>> {
    // The station retries an inaccessible block, its descriptor and its index for `timeout` each.
    let mut search_timeout = skips_archive.then_some(3 * timeout.max(MIN_ARCHIVE_TIMEOUT));
    let mut deadline = Instant::now() + timeout;
    loop {
        let status = nodes.get_leader_status().await?;
        ensure!(
            !status.is_halted,
            "the station halted after this key committed; repeat the recovery with a new key"
        );
        printer.print_new_errors(&status.skipped_archive_errors);
        let Some(recovery) = status.recovery else { return Ok(None) };
        deadline +=
            search_timeout.take_if(|_| recovery.body_search_error.is_some()).unwrap_or_default();
        let is_blocked = match recovery.unreported_organizations.is_empty() {
            true => recovery.lost_revocation_count > 0 && status.signing_blocked_reason.is_some(),
            false => Instant::now() >= deadline,
        };
        if is_blocked {
            return Ok(Some(recovery));
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn format_unreported(node: &OperatorClient, recovery: &RecoveryStatus) -> Result<String> {
    let members: Vec<MemberView> = node.get("/operator/directory").await?;
    let format_organization = |id: &OrganizationId| {
        let Some(member) = members.iter().find(|member| member.id == *id) else {
            return format!("{id} (not in the directory)");
        };
        let name = member.name.as_deref().map_or_else(|| id.to_string(), escape_text);
        let nodes = recovery.absent_nodes.iter().filter(|node| node.organization == *id);
        nodes.fold(name, |text, node| format!("{text} (node {})", node.index))
    };
    Ok(Vec::from_iter(recovery.unreported_organizations.iter().map(format_organization)).join(", "))
}

fn format_closed_realms(realms: &[RealmId]) -> String {
    if realms.is_empty() {
        return String::new();
    }
    let mut text = format!(
        "\n{} realms take no commits and serve no reads until then, since a skipped node may hold later commits or a revocation; see --reopen and --reopen-all:",
        realms.len()
    );
    text.extend(realms.iter().take(MAX_LISTED_REALMS).map(|realm| format!("\n  {realm}")));
    if realms.len() > MAX_LISTED_REALMS {
        text += "\n  and others, which --json lists";
    }
    text
}
