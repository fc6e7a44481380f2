//! `realmlog doctor`: checks a node's files, and has the running node check everything else.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use anyhow::{Result, ensure};
use realmlog_server::config::NodeConfig;
use realmlog_server::operator::{Finding, OperatorClient, ScrubStatus, Severity};

use super::ConfigArgument;
use crate::output::{Output, create_progress_bar};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    /// First verify every checksum in the node's ledgers
    #[arg(long)]
    scrub: bool,
    #[command(flatten)]
    config: ConfigArgument,
}

pub async fn run(Arguments { scrub, config }: Arguments, json: bool) -> Result<()> {
    let config = config.load()?;
    let mut findings = vec![match check_key_files(&config) {
        Ok(()) => Finding::new("keys", Severity::Ok, "the key files are valid and private"),
        Err(error) => Finding::new("keys", Severity::Failure, format!("{error:#}")),
    }];
    match fetch_findings(&config, scrub).await {
        Ok(node_findings) => findings.extend(node_findings),
        Err(error) => findings.push(Finding::new("node", Severity::Failure, format!("{error:#}"))),
    }
    let format_finding = |finding: &Finding| {
        let severity = format!("{:?}", finding.severity).to_lowercase();
        format!("{severity:8} {:10} {}", finding.subject, finding.message)
    };
    let lines: Vec<_> = findings.iter().map(format_finding).collect();
    let failure_count =
        findings.iter().filter(|finding| finding.severity == Severity::Failure).count();
    Output { json }.print(
        &serde_json::json!({ "failure_count": failure_count, "findings": findings }),
        lines.join("\n"),
    )?;
    ensure!(failure_count == 0, "{failure_count} of {} checks failed", findings.len());
    Ok(())
}

async fn fetch_findings(config: &NodeConfig, scrub: bool) -> Result<Vec<Finding>> {
    let node = OperatorClient::from_config(config)?;
    if scrub {
        scrub_ledgers(&node).await?;
    }
    node.get("/operator/diagnostics").await
}

async fn scrub_ledgers(node: &OperatorClient) -> Result<()> {
    let ScrubStatus { requested_count, .. } = node.post("/operator/scrub", &()).await?;
    let progress = create_progress_bar(0);
    loop {
        let status: ScrubStatus = node.get("/operator/scrub").await?;
        ensure!(status.requested_count >= requested_count, "the node restarted during the scrub");
        if status.finished_count >= requested_count {
            return Ok(());
        }
        progress.set_length(status.total_bytes >> 20);
        progress.set_position(status.verified_bytes >> 20);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn check_key_files(config: &NodeConfig) -> Result<()> {
    let station = config.identity().load_secrets()?.station;
    let certified_key = station.identity.verify()?.station_key.public_key();
    ensure!(
        certified_key == station.to_signing_key().public_key(),
        "the station certificate is for another key, {certified_key}"
    );
    for entry in fs::read_dir(&config.identity_directory)? {
        let path = entry?.path();
        let mode = fs::metadata(&path)?.permissions().mode() & 0o777;
        let is_public = path == config.identity().client_authority_certificate_path();
        ensure!(
            is_public || mode & 0o077 == 0,
            "{} has mode {mode:o}; run chmod 600 on it",
            path.display()
        );
    }
    Ok(())
}
