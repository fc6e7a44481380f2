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

/// The node writes a checkpoint and scrubs its ledger before it sends the first byte.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(6 * 60 * 60);
const CHUNK_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Args)]
pub struct Arguments {
    /// The backup. It holds every body of the station's realms, and no private key
    file: PathBuf,
    #[command(flatten)]
    config: ConfigArgument,
}

#[derive(Args)]
pub struct BackupArguments {
    #[command(flatten)]
    common: Arguments,
    /// Copy the files without verifying their checksums, to save a damaged node's data
    #[arg(long)]
    skip_scrub: bool,
}

pub async fn create_backup(arguments: BackupArguments, output: Output) -> Result<()> {
    let BackupArguments { common: Arguments { file: path, config }, skip_scrub } = arguments;
    check_path_is_unused(&path)?;
    let partial_path = path.with_added_extension("partial");
    let downloaded = download_backup(&config.connect()?, &partial_path, skip_scrub).await;
    let header = downloaded.and_then(|()| verify_backup(&partial_path));
    let header = header.inspect_err(|_| drop(fs::remove_file(&partial_path)))?;
    fs::rename(&partial_path, &path)?;
    File::open(std::path::absolute(&path)?.with_file_name(""))?.sync_all()?;
    let byte_count = fs::metadata(&path)?.len();
    output.print(
        &json!({ "organization": header.organization, "time": header.time, "byte_count": byte_count }),
        format!("wrote and verified {} ({}), as of {}\nit holds no keys: also keep a copy of each node's node.toml and identity/", path.display(), HumanBytes(byte_count), format_time(header.time)),
    )
}

async fn download_backup(node: &OperatorClient, path: &Path, skip_scrub: bool) -> Result<()> {
    let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path);
    let file = file.with_context(|| format!("cannot create {}", path.display()))?;
    let progress = ProgressBar::new_spinner().with_message("preparing the node's checkpoint");
    progress.enable_steady_tick(Duration::from_millis(200));
    let route = format!("/operator/station/backup?skip_scrub={skip_scrub}");
    let mut response = node.with_timeout(RESPONSE_TIMEOUT).open_stream(&route).await?;
    progress.set_style(ProgressStyle::with_template("{spinner} {bytes} at {bytes_per_sec}")?);
    progress.reset();
    let mut writer = progress.wrap_write(&file);
    while let Some(chunk) = tokio::time::timeout(CHUNK_TIMEOUT, response.chunk()).await?? {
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
