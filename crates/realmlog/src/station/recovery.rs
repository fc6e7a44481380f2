//! `realmlog station recover`. Running it again with the same key continues where it stopped.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use realmlog_client::files::read_json_file;
use realmlog_protocol::{KeyEpoch, OrganizationId, RealmId};
use realmlog_server::identity::MembersFile;
use realmlog_server::operator::{
    ClosedRealm, ClosedRealmState, MemberView, MissingBodies, OperatorClient, RecoveryStatus,
    Reopening, StationStatus,
};
use realmlog_testkit::retry_until_ok;
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::certification::CertifiedKey;
use super::nodes::{POLL_INTERVAL, StationNodes, post_to_leader};
use crate::output::{Output, escape_text};
use crate::setup::ConfigArgument;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
const LEADER_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_LISTED_REALMS: usize = 20;
/// Longer than the station's delay between two attempts.
const MIN_RETRY_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct Arguments {
    /// A new key from `station certify`
    key: PathBuf,
    /// The file that `consortium sign-members` wrote for this key. Without it the consortium counts
    /// as unreachable
    #[arg(long, value_name = "FILE")]
    members: Option<PathBuf>,
    /// How long to wait for the other organizations, and for an archive or an import that fails
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u32,
    /// Then sign without those that have not reported. Realms of which they may hold later commits
    /// stay closed, and revocations known only to them are not in force, until they do
    #[arg(long)]
    skip_unreachable: bool,
    /// Open this realm although a skipped node may have later commits of it, and would then diverge.
    /// With @COUNT, keep that many commits and give up all others that were reported
    #[arg(long, value_name = "REALM_ID[@COUNT]", value_parser = parse_reopened_realm)]
    reopen: Vec<(RealmId, Option<u64>)>,
    /// Like --reopen without a count, for every realm all of whose known members have reported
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

fn parse_reopened_realm(text: &str) -> Result<(RealmId, Option<u64>)> {
    let (realm, count) = text.split_once('@').map_or((text, None), |(id, count)| (id, Some(count)));
    let count = count.map(str::parse).transpose().context("COUNT must be a number of commits")?;
    Ok((realm.parse()?, count))
}

pub async fn recover_station(arguments: Arguments, output: Output) -> Result<()> {
    let key = CertifiedKey::load(&arguments.key)?;
    let members: Option<MembersFile> =
        arguments.members.as_deref().map(read_json_file).transpose()?;
    let config = arguments.config.load()?;
    if config.archive.is_none() {
        eprintln!(
            "node.toml has no [archive] table; if the station got an archive after the backup, add the table and restore again before clients write"
        );
    }
    let mut nodes = StationNodes::connect(&config).await?;
    nodes.check_recovery_support()?;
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
    if let Some(MembersFile { list, directory }) = &members {
        node.post::<Vec<MemberView>>("/operator/directory", directory).await?;
        post_to_leader(node, "/operator/station/member-list", list).await?;
    }

    let timeout = Duration::from_secs(arguments.wait.into());
    let skip_path =
        format!("/operator/station/archive-skip?read_timeout_seconds={}", arguments.wait);
    let skip_archive = async || post_to_leader(node, &skip_path, &()).await;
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
    while let Some((recovery, closed_realms)) =
        wait_for_reports(&nodes, key_epoch, timeout, arguments.skip_archive, &mut printer).await?
    {
        // The whole store may have failed since the import.
        if recovery.body_search_error.is_some() && std::mem::take(&mut may_skip_store) {
            skip_archive().await?;
            continue;
        }
        lost_revocation_count = recovery.lost_revocation_count;
        let Some(mut cause) = describe_wait(node, &recovery, &closed_realms, &key).await? else {
            ensure!(
                arguments.skip_revocations,
                "the station signs nothing: {lost_revocation_count} revocations after the backup have reached neither a peer nor the archive; add --skip-revocations, and repeat them at once"
            );
            post_to_leader(node, "/operator/station/recovery-skip", &()).await?;
            continue;
        };
        if let Some(error) = &recovery.body_search_error {
            cause += &format!(
                " (it waits for the archive: {}; repair it, or add --skip-archive if an object is damaged)",
                escape_text(error)
            );
        }
        let advice = match recovery.is_disk_full {
            true => {
                "but its leader has no room for a report: raise storage.disk_budget or free space"
            }
            false => "or add --skip-unreachable",
        };
        let is_signing = nodes.get_leader_status().await?.signing_blocked_reason.is_none();
        let state = if is_signing { "the recovery lasts" } else { "the station signs nothing" };
        ensure!(
            arguments.skip_unreachable,
            "{state} until {cause}; it keeps trying, {advice}{}",
            format_realms(
                &select_realms(&closed_realms, ClosedRealmState::MissingCommits),
                format_failure
            )
        );
        post_to_leader(node, "/operator/station/recovery-skip", &()).await?;
        text += &format!("; its recovery lasts until {cause}");
        break;
    }
    if arguments.reopen_all || !arguments.reopen.is_empty() {
        let reopening = build_reopening(&arguments.reopen, arguments.reopen_all);
        post_to_leader(node, "/operator/station/reopening", &reopening).await?;
    }
    nodes.submit_resumes(&key).await?;
    let status = wait_for_realms(&nodes, key_epoch, timeout).await?;
    let recovery = status.recovery.unwrap_or_default();
    let lost_revocation_count = recovery.lost_revocation_count.max(lost_revocation_count);
    let (waiting_realms, failed_realms): (Vec<_>, Vec<_>) = (status.closed_realms.iter())
        .partition(|closed| closed.state == ClosedRealmState::AwaitingSources);
    if !waiting_realms.is_empty() {
        text += &format!(
            "\n{} realms take no commits and serve no reads until then, since a skipped node may hold later commits or a revocation; see --reopen and --reopen-all:{}",
            waiting_realms.len(),
            format_realms(&waiting_realms, |closed| closed.realm.to_string())
        );
    }
    let get_missing_bodies = || node.get::<Vec<MissingBodies>>("/operator/station/missing-bodies");
    let missing_bodies = retry_until_ok(LEADER_TIMEOUT, get_missing_bodies).await?;
    if !missing_bodies.is_empty() {
        text += &format!(
            "\n{} realms lack bodies that neither a node that has reported nor the archive has sent, and that read as `gone`; a member's `doctor --scrub` names a damaged copy:{}",
            missing_bodies.len(),
            format_realms(&Vec::from_iter(&missing_bodies), format_missing_bodies)
        );
    }
    text += &match lost_revocation_count {
        0 => "\na revocation or redaction after the backup is in force only if a peer that has reported or the archive had it; check recent ones".to_owned(),
        count => format!("\n{count} revocations after the backup are not in force; repeat them now"),
    };
    if status.is_archive_take_over_awaited {
        text += "\nthe station archives and erases nothing in the archive yet; unless this is a trial, run `realmlog archive take-over`";
    }
    let result = json!({
        "is_archive_take_over_awaited": status.is_archive_take_over_awaited,
        "key_epoch": key_epoch,
        "unreported_organizations": recovery.unreported_organizations,
        "is_member_list_awaited": recovery.is_member_list_awaited,
        "closed_realms": Vec::from_iter(status.closed_realms.iter().map(|closed| closed.realm)),
        "missing_bodies": missing_bodies,
        "lost_revocation_count": lost_revocation_count,
        "realms_awaiting_commits": status.realms_awaiting_commits,
    });
    output.print(&result, text)?;
    if !failed_realms.is_empty() {
        bail!(
            "the station lacks reported commits or bodies of {} realms, and keeps trying:{}",
            failed_realms.len(),
            format_realms(&failed_realms, format_failure)
        );
    }
    Ok(())
}

fn build_reopening(realms: &[(RealmId, Option<u64>)], includes_all_reported: bool) -> Reopening {
    let mut reopening = Reopening { includes_all_reported, ..Reopening::default() };
    for &(realm, count) in realms {
        match count {
            Some(count) => reopening.kept_counts.push((realm, count)),
            None => reopening.realms.push(realm),
        }
    }
    reopening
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
        if failure_time.is_some_and(|time| time.elapsed() >= timeout.max(MIN_RETRY_TIMEOUT)) {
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

/// Returns the status of a leader that has applied `key_epoch`. A node that has restarted reports
/// its last checkpoint, in which the recovery may not have begun.
async fn get_recovering_status(nodes: &StationNodes, key_epoch: KeyEpoch) -> Result<StationStatus> {
    let get_current_status = || async {
        let status = nodes.get_leader_status().await?;
        ensure!(
            status.key_epoch >= Some(key_epoch) && (status.is_leader || status.is_halted),
            "no node leads the station in key epoch {key_epoch}; repeat the command"
        );
        Ok(status)
    };
    let status = retry_until_ok(LEADER_TIMEOUT, get_current_status).await?;
    ensure!(
        !status.is_halted,
        "the station halted after this key committed; repeat the recovery with a new key, and give `station certify` a --counter above every one used"
    );
    Ok(status)
}

fn select_realms(realms: &[ClosedRealm], state: ClosedRealmState) -> Vec<&ClosedRealm> {
    realms.iter().filter(|closed| closed.state == state).collect()
}

fn has_state(realms: &[ClosedRealm], state: ClosedRealmState) -> bool {
    realms.iter().any(|closed| closed.state == state)
}

/// Waits for as long as a realm is being imported, and `timeout` longer for those that fail.
async fn wait_for_realms(
    nodes: &StationNodes,
    key_epoch: KeyEpoch,
    timeout: Duration,
) -> Result<StationStatus> {
    use ClosedRealmState::{Failing, Importing, MissingCommits};
    let mut deadline = Instant::now() + timeout.max(MIN_RETRY_TIMEOUT);
    loop {
        let status = get_recovering_status(nodes, key_epoch).await?;
        let is_retrying = [Failing, MissingCommits].map(|it| has_state(&status.closed_realms, it));
        if has_state(&status.closed_realms, Importing) {
            deadline = Instant::now() + timeout.max(MIN_RETRY_TIMEOUT);
        } else if is_retrying == [false; 2] || Instant::now() >= deadline {
            return Ok(status);
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns the state of a recovery that needs the operator's decision, or `None` once it has ended.
async fn wait_for_reports(
    nodes: &StationNodes,
    key_epoch: KeyEpoch,
    timeout: Duration,
    skips_archive: bool,
    printer: &mut SkipPrinter,
) -> Result<Option<(RecoveryStatus, Vec<ClosedRealm>)>> {
    // The station retries an inaccessible block, its descriptor and its index for `timeout` each.
    let mut search_timeout = skips_archive.then_some(3 * timeout.max(MIN_RETRY_TIMEOUT));
    let mut deadline = Instant::now() + timeout;
    loop {
        let status = get_recovering_status(nodes, key_epoch).await?;
        printer.print_new_errors(&status.skipped_archive_errors);
        let Some(recovery) = status.recovery else { return Ok(None) };
        deadline +=
            search_timeout.take_if(|_| recovery.body_search_error.is_some()).unwrap_or_default();
        let has_all_peers =
            recovery.unreported_organizations.is_empty() && recovery.archive.is_none();
        let is_importing = has_state(&status.closed_realms, ClosedRealmState::Importing);
        if has_all_peers && is_importing {
            deadline = deadline.max(Instant::now() + timeout.max(MIN_RETRY_TIMEOUT));
        }
        let lacks_revocations =
            recovery.lost_revocation_count > 0 && status.signing_blocked_reason.is_some();
        let is_blocked = match has_all_peers {
            true if recovery.is_member_list_awaited || lacks_revocations => true,
            true if !has_state(&status.closed_realms, ClosedRealmState::Failing) => false,
            _ => Instant::now() >= deadline,
        };
        if is_blocked {
            return Ok(Some((recovery, status.closed_realms)));
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns what ends the wait of `recovery`, or `None` if only lost revocations keep it from ending.
async fn describe_wait(
    node: &OperatorClient,
    recovery: &RecoveryStatus,
    closed_realms: &[ClosedRealm],
    key: &CertifiedKey,
) -> Result<Option<String>> {
    let mut causes = Vec::new();
    if !recovery.unreported_organizations.is_empty() {
        let names = format_unreported(node, recovery).await?;
        causes.push(format!("these organizations have reported: {names}"));
    }
    if recovery.is_member_list_awaited {
        let certificate_id = key.station.identity.verify()?.certificate_id;
        causes.push(format!(
            "--members names the file of `realmlog consortium sign-members {certificate_id}`"
        ));
    }
    let failing = select_realms(closed_realms, ClosedRealmState::Failing);
    if causes.is_empty() && recovery.lost_revocation_count == 0 {
        causes
            .push(format!("these realms are imported:{}", format_realms(&failing, format_failure)));
    }
    Ok((!causes.is_empty()).then(|| causes.join(", and ")))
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

fn format_failure(closed: &ClosedRealm) -> String {
    format!("realm {} stays closed: {}", closed.realm, escape_text(&closed.reason))
}

fn format_missing_bodies(missing: &MissingBodies) -> String {
    let MissingBodies { realm, body_count, first_commit, last_commit } = missing;
    format!("realm {realm}: {body_count} in commits {first_commit} to {last_commit}")
}

fn format_realms<T>(realms: &[&T], format_realm: impl Fn(&T) -> String) -> String {
    let lines = realms.iter().take(MAX_LISTED_REALMS).map(|it| format!("\n  {}", format_realm(it)));
    let mut text = String::from_iter(lines);
    if realms.len() > MAX_LISTED_REALMS {
        text += "\n  and others, which --json lists";
    }
    text
}
