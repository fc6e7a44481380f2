//! `realmlog station backup` and `realmlog station restore`.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use indicatif::{HumanBytes, ProgressBar, ProgressStyle};
use realmlog_server::backup::{restore_backup, verify_backup};
use realmlog_server::operator::OperatorClient;
use serde_json::json;

use crate::offline_key::check_path_is_unused;
use crate::output::{Output, format_time};
use crate::setup::ConfigArgument;

/// The node writes a checkpoint before it sends the first byte.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Args)]
pub struct Arguments {
    /// The backup. It holds every body of the station's realms, and no private key
    file: PathBuf,
    #[command(flatten)]
    config: ConfigArgument,
}

pub async fn create_backup(
    Arguments { file: path, config }: Arguments,
    output: Output,
) -> Result<()> {
    check_path_is_unused(&path)?;
    let partial_path = path.with_added_extension("partial");
    let downloaded = download_backup(&config.connect()?, &partial_path).await;
    let header = downloaded.and_then(|()| verify_backup(&partial_path));
    let header = header.inspect_err(|_| drop(fs::remove_file(&partial_path)))?;
    fs::rename(&partial_path, &path)?;
    File::open(std::path::absolute(&path)?.with_file_name(""))?.sync_all()?;
    let byte_count = fs::metadata(&path)?.len();
    output.print(
        &json!({ "organization": header.organization, "time": header.time, "byte_count": byte_count }),
        format!("wrote and verified {} ({}), as of {}", path.display(), HumanBytes(byte_count), format_time(header.time)),
    )
}

async fn download_backup(node: &OperatorClient, path: &Path) -> Result<()> {
    let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path);
    let file = file.with_context(|| format!("cannot create {}", path.display()))?;
    let mut response =
        node.with_timeout(RESPONSE_TIMEOUT).open_stream("/operator/station/backup").await?;
    let progress = ProgressBar::new_spinner()
        .with_style(ProgressStyle::with_template("{spinner} {bytes} at {bytes_per_sec}")?);
    let mut writer = progress.wrap_write(&file);
    while let Some(chunk) = tokio::time::timeout(RESPONSE_TIMEOUT, response.chunk()).await?? {
        writer.write_all(&chunk)?;
    }
    Ok(file.sync_all()?)
}

pub fn restore_node(Arguments { file: path, config }: Arguments, output: Output) -> Result<()> {
    let header = restore_backup(&path, &config.load()?)?;
    output.print(
        &json!({ "organization": header.organization, "time": header.time }),
        format!("restored the state of {}; start every node, then run `realmlog station recover` with a new key", format_time(header.time)),
    )
}
