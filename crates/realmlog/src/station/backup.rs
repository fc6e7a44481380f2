//! `realmlog station backup` and `realmlog station restore`.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use indicatif::{HumanBytes, ProgressBar, ProgressStyle};
use realmlog_protocol::Timestamp;
use realmlog_server::backup::{restore_backup, verify_backup};
use realmlog_server::operator::OperatorClient;
use serde_json::json;
use tempfile::NamedTempFile;

use super::nodes::{get_station_status, post_to_leader};
use crate::offline_key::check_path_is_unused;
use crate::output::{Output, format_time};
use crate::setup::ConfigArgument;

/// The node writes a checkpoint and scrubs its ledger before it sends the first byte.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(6 * 60 * 60);
const CHUNK_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Args)]
struct Arguments {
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

#[derive(Args)]
pub struct RestoreArguments {
    #[command(flatten)]
    common: Arguments,
    /// Accept a backup of a damaged ledger, as long as that ledger opens
    #[arg(long)]
    skip_scrub: bool,
}

pub async fn create_backup(arguments: BackupArguments, output: Output) -> Result<()> {
    let BackupArguments { common: Arguments { file: path, config }, skip_scrub } = arguments;
    check_path_is_unused(&path)?;
    let partial_file = create_partial_file(&path)?;
    let node = config.connect()?;
    let id = rand::random();
    download_backup(&node, partial_file.as_file(), id, skip_scrub).await?;
    let header = verify_backup(partial_file.path())?;
    partial_file
        .persist_noclobber(&path)
        .map_err(|error| error.error)
        .with_context(|| format!("cannot create {}", path.display()))?;
    File::open(std::path::absolute(&path)?.with_file_name(""))?.sync_all()?;
    let byte_count = fs::metadata(&path)?.len();
    if let Err(error) = confirm_backup(&node, header.time, id).await {
        eprintln!(
            "the station has not recorded this backup, so take another. Until then full members may pause its realms or, if it has recorded none, drop later commits: {error:#}"
        );
    } else if skip_scrub {
        eprintln!(
            "a backup with --skip-scrub can have damaged commits, so members keep theirs, and full ones may pause the station's realms until a backup without it"
        );
    }
    output.print(
        &json!({ "organization": header.organization, "time": header.time, "byte_count": byte_count }),
        format!("wrote and verified {} ({}), as of {}\nit holds no keys: also keep a copy of each node's node.toml and identity/", path.display(), HumanBytes(byte_count), format_time(header.time)),
    )
}

/// Lets the station's members drop the commits that the backup of `time` has. A node of release 0.3.0
/// tells them of no backup.
async fn confirm_backup(node: &OperatorClient, time: Timestamp, id: u64) -> Result<()> {
    if get_station_status(node).await?.max_machine_version.is_none() {
        return Ok(());
    }
    post_to_leader(node, &format!("/operator/station/backup-confirmation?id={id}"), &time).await
}

/// Creates a file of mode 0600 beside `path`, with a name that no overlapping command uses.
fn create_partial_file(path: &Path) -> Result<NamedTempFile> {
    let prefix = std::path::absolute(path)?.with_added_extension("partial-");
    let name = prefix.file_name().context("the backup's path has no file name")?;
    let file = tempfile::Builder::new().prefix(name).tempfile_in(prefix.with_file_name(""));
    file.with_context(|| format!("cannot create a file beside {}", path.display()))
}

async fn download_backup(
    node: &OperatorClient,
    file: &File,
    id: u64,
    skip_scrub: bool,
) -> Result<()> {
    let progress = ProgressBar::new_spinner().with_message("preparing the node's checkpoint");
    progress.enable_steady_tick(Duration::from_millis(200));
    let route = format!("/operator/station/backup?id={id}&skip_scrub={skip_scrub}");
    let mut response = node.with_timeout(RESPONSE_TIMEOUT).open_stream(&route).await?;
    progress.set_style(ProgressStyle::with_template("{spinner} {bytes} at {bytes_per_sec}")?);
    progress.reset();
    let mut writer = progress.wrap_write(file);
    while let Some(chunk) = tokio::time::timeout(CHUNK_TIMEOUT, response.chunk()).await?? {
        writer.write_all(&chunk)?;
    }
    Ok(file.sync_all()?)
}

pub fn restore_node(arguments: RestoreArguments, output: Output) -> Result<()> {
    let RestoreArguments { common: Arguments { file: path, config }, skip_scrub } = arguments;
    let header = restore_backup(&path, &config.load()?, skip_scrub)?;
    output.print(
        &json!({ "organization": header.organization, "time": header.time }),
        format!("restored the state of {}; start every node, then run `realmlog station recover` with a new key", format_time(header.time)),
    )
}
