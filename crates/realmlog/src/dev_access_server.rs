//! The access server of the first organization of `realmlog dev`.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use realmlog_access::administration::{KEYS_FILE_NAME, create_keys};
use realmlog_access::{CONFIG_FILE_NAME, Config};
use realmlog_client::files::load_key;
use realmlog_server::data_lock::DataLock;
use realmlog_testkit::retry_until_ok;

const START_TIMEOUT: Duration = Duration::from_secs(60);
const LOG_FILE_NAME: &str = "access-server.log";

/// Returns the server's directory among the files of an organization.
pub fn get_directory(key_directory: &Path) -> PathBuf {
    key_directory.join("access-server")
}

/// Writes a configuration for `port` that continues with the file `settings`, and creates the keys once.
pub async fn configure_server(
    key_directory: &Path,
    endpoints: &[&str],
    port: u16,
    settings: &Path,
) -> Result<()> {
    let settings =
        fs::read_to_string(settings).context("cannot read the file of --access-server")?;
    let directory = get_directory(key_directory);
    fs::create_dir_all(&directory)?;
    let text = format!(
        "public_url = \"http://127.0.0.1:{port}\"\nlisten = \"127.0.0.1:{port}\"\nendpoints = {endpoints:?}\n{settings}"
    );
    fs::write(directory.join(CONFIG_FILE_NAME), text)?;
    let (connection, keys_path) =
        (Config::load(&directory)?.create_connection()?, directory.join(KEYS_FILE_NAME));
    if !keys_path.exists() {
        create_keys(&connection, &load_key(key_directory.join("root.key"))?, &keys_path).await?;
    }
    Ok(())
}

/// Starts the server if it is configured and stopped.
pub async fn resume_server(key_directory: &Path) -> Result<()> {
    let directory = get_directory(key_directory);
    if !directory.join(KEYS_FILE_NAME).exists() || DataLock::find_owner(&directory)?.is_some() {
        return Ok(());
    }
    let (address, log_path) = (Config::load(&directory)?.listen, directory.join(LOG_FILE_NAME));
    // Otherwise the connection below would reach the program that has the port.
    drop(
        tokio::net::TcpListener::bind(address)
            .await
            .with_context(|| format!("cannot listen on {address}"))?,
    );
    let log = fs::File::options().create(true).append(true).open(&log_path)?;
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["access-server", "--lock", "--config"]).arg(&directory);
    let child = command
        .stdin(Stdio::null())
        .stdout(log.try_clone()?)
        .stderr(log)
        .process_group(0)
        .spawn()?;
    let child = std::cell::RefCell::new(child);
    let has_exited = retry_until_ok(START_TIMEOUT, || async {
        let has_exited = child.borrow_mut().try_wait()?.is_some();
        ensure!(
            has_exited || tokio::net::TcpStream::connect(address).await.is_ok(),
            "it does not listen"
        );
        Ok(has_exited)
    });
    ensure!(
        matches!(has_exited.await, Ok(false)),
        "the access server did not start; see {}",
        log_path.display()
    );
    Ok(())
}

/// Returns the server's URL if it is running.
pub fn find_server_url(key_directory: &Path) -> Result<Option<String>> {
    let directory = get_directory(key_directory);
    DataLock::find_owner(&directory)?.map(|_| Ok(Config::load(&directory)?.public_url)).transpose()
}
