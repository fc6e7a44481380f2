//! A MinIO process on a loopback port, as the store of an archive.

use std::fs::{self, File};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::process::spawn_process;
use crate::{ReservedPort, create_temporary_directory, retry_until_ok};

const ACCESS_KEY_ID: &str = "realmlog";
const BUCKET: &str = "archive";
const START_TIMEOUT: Duration = Duration::from_secs(60);

/// Dropping it kills the server and removes its files.
pub struct S3Server {
    child: Child,
    port: ReservedPort,
    directory: TempDir,
}

impl S3Server {
    /// Runs `minio` from the `PATH`, with one empty bucket and a random secret key.
    pub async fn start() -> Result<Self> {
        let (port, directory) = (ReservedPort::reserve()?, create_temporary_directory()?);
        let (root, secret) = (directory.path(), format!("{:032x}", rand::random::<u128>()));
        fs::create_dir_all(root.join("data").join(BUCKET))?;
        fs::write(root.join("secret"), format!("{secret}\n"))?;
        let log = File::create(root.join("minio.log"))?;
        let mut command = Command::new("minio");
        command
            .args(["server", "--quiet", "--address", &port.address.to_string()])
            .arg(root.join("data"));
        command
            .env("HOME", root)
            .env("MINIO_ROOT_USER", ACCESS_KEY_ID)
            .env("MINIO_ROOT_PASSWORD", secret);
        // Without these it would open a console port and look for updates.
        command.env("MINIO_BROWSER", "off").env("MINIO_UPDATE", "off");
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = spawn_process(command).context("cannot run minio")?;
        let server = Self { child, port, directory };
        retry_until_ok(START_TIMEOUT, || async { Ok(TcpStream::connect(server.port.address)?) })
            .await?;
        Ok(server)
    }

    /// Returns the lines of an `[archive]` table that name this server.
    pub fn format_archive_settings(&self) -> String {
        format!(
            "url = \"s3://{BUCKET}/history\"\nendpoint = \"http://{}\"\naccess_key_id = \"{ACCESS_KEY_ID}\"\nsecret_access_key_file = {:?}",
            self.port.address,
            self.directory.path().join("secret")
        )
    }

    /// Holds the current objects, uncompressed. The server keeps replaced ones elsewhere for minutes.
    pub fn get_bucket_directory(&self) -> PathBuf {
        self.directory.path().join("data").join(BUCKET)
    }

    /// Freezes or wakes the process. Its sockets stay open.
    pub fn set_paused(&self, is_paused: bool) -> Result<()> {
        let signal = if is_paused { Signal::STOP } else { Signal::CONT };
        Ok(kill_process(Pid::from_child(&self.child), signal)?)
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        // Both fail only if the process has already been reaped.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
