//! `realmlog archive`: checks the station's archive against its catalog, and takes it over.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use clap::Subcommand;
use realmlog_server::operator::{ArchiveReport, VerificationRequest};

use crate::output::{Output, format_fields};
use crate::setup::ConfigArgument;

/// A verification reads the whole archive.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(30 * 86_400);
/// The station first watches the lease.
const TAKE_OVER_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Subcommand)]
pub enum Command {
    /// Read and verify every archived object
    Verify {
        /// Then delete the objects that this station does not list, unless they hold commits that it
        /// lacks. Backups that are newer than the one it was restored from need them
        #[arg(long)]
        remove_unlisted: bool,
        /// Continue archiving in this node's location although it has none of the station's volumes,
        /// because they are lost
        #[arg(long)]
        accept_empty_location: bool,
        #[command(flatten)]
        config: ConfigArgument,
    },
    /// Confirm that this restored or copied station is the real one, so that it writes and erases in the
    /// archive. Never run it on a trial that shares the real station's archive
    TakeOver {
        #[command(flatten)]
        config: ConfigArgument,
    },
}

pub async fn run(command: Command, json: bool) -> Result<()> {
    match command {
        Command::Verify { remove_unlisted, accept_empty_location, config } => {
            let request = VerificationRequest {
                removes_unlisted: remove_unlisted,
                accepts_empty_location: accept_empty_location,
            };
            verify_archive(request, config, json).await
        }
        Command::TakeOver { config } => {
            let operator = config.connect()?.with_timeout(TAKE_OVER_TIMEOUT);
            operator.post::<()>("/operator/archive/take-over", &()).await?;
            Output { json }.print(&serde_json::json!({}), "this station owns the archive")
        }
    }
}

async fn verify_archive(
    request: VerificationRequest,
    config: ConfigArgument,
    json: bool,
) -> Result<()> {
    let operator = config.connect()?.with_timeout(VERIFICATION_TIMEOUT);
    let report: ArchiveReport = operator.post("/operator/archive/verification", &request).await?;
    let is_intact = report.damaged_volume_count == 0;
    let unlisted_name =
        if request.removes_unlisted && is_intact { "removed objects" } else { "unlisted objects" };
    let fields = format_fields([
        ("volumes", report.volume_count.to_string()),
        ("verified events", report.event_count.to_string()),
        ("objects with overdue erasures", report.erased_object_count.to_string()),
        ("damaged volumes", report.damaged_volume_count.to_string()),
        (unlisted_name, report.unlisted_object_count.to_string()),
        ("preserved objects", report.preserved_object_count.to_string()),
    ]);
    let losses = report.lost_commits.iter().map(|(realm, [first, last])| {
        format!("realm {realm}: preserved objects hold commits that this station lacks, within {first} to {last}")
    });
    let lines = Vec::from_iter([fields].into_iter().chain(losses).chain(report.errors.clone()));
    Output { json }.print(&report, lines.join("\n"))?;
    ensure!(is_intact, "the archive is damaged; see \"Damage\" in archive.md");
    report.erasure_error.map_or(Ok(()), |error| Err(anyhow!(error)))
}
