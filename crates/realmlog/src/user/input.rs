//! Arguments that several commands share.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Args;
use realmlog_client::Client;
use realmlog_client::files::{check_file_is_creatable, lock_file};
use realmlog_protocol::limits::MAX_BODY_BYTES;
use realmlog_protocol::{CircleId, RealmId, reject, require};
pub use realmlog_tools::queries::parse_duration;

#[derive(Args)]
pub struct CirclePath {
    /// REALM for its root circle, or REALM/CIRCLE/CHILD; each part is a name, id or id prefix
    #[arg(value_name = "CIRCLE")]
    circle_path: String,
}

impl CirclePath {
    pub async fn resolve(&self, client: &Client) -> Result<(RealmId, CircleId)> {
        Ok(client.resolve_circle(&self.circle_path).await?)
    }
}

#[derive(Args)]
#[group(required = true, multiple = false)]
pub struct ContentSource {
    /// The content
    text: Option<String>,
    /// Read the content from this file, or from standard input if it is `-`
    #[arg(long, short)]
    file: Option<PathBuf>,
}

impl ContentSource {
    pub fn from_file(path: PathBuf) -> Self {
        Self { text: None, file: Some(path) }
    }

    pub fn open_reader(self) -> Result<Box<dyn BufRead + Send>> {
        Ok(match self.file {
            None => Box::new(io::Cursor::new(self.text.unwrap_or_default())),
            Some(path) if path.as_os_str() == "-" => Box::new(BufReader::new(io::stdin())),
            Some(path) => Box::new(BufReader::new(open_file(&path)?)),
        })
    }

    /// Reads on a detached thread, so that a signal ends a command that waits for standard input.
    pub async fn read_bytes(self, max_bytes: usize) -> Result<Vec<u8>> {
        let mut reader = self.open_reader()?.take(max_bytes as u64);
        let (sender, receiver) = tokio::sync::oneshot::channel();
        std::thread::spawn(move || {
            let mut content = Vec::new();
            sender.send(reader.read_to_end(&mut content).map(|_| content))
        });
        Ok(receiver.await??)
    }

    pub async fn read_content(self) -> Result<Vec<u8>> {
        let content = self.read_bytes(MAX_BODY_BYTES + 1).await?;
        require!(
            content.len() <= MAX_BODY_BYTES,
            BodyTooLarge,
            "the content exceeds {MAX_BODY_BYTES} bytes"
        );
        Ok(content)
    }
}

pub fn open_file(path: &Path) -> Result<File> {
    Ok(File::open(path).map_err(|error| reject!(InvalidRequest, "{}: {error}", path.display()))?)
}

/// Returns the file's text without a byte order mark and surrounding white space.
pub fn read_text_file(path: &Path) -> Result<String> {
    Ok(io::read_to_string(open_file(path)?)?.trim_start_matches('\u{feff}').trim().to_owned())
}

/// Keeps a command from overwriting a key, and from committing a grant that it cannot save.
pub fn check_new_file(path: &Path) -> Result<()> {
    require!(!path.exists(), InvalidRequest, "{} already exists", path.display());
    Ok(check_file_is_creatable(path)?)
}

/// Calls `write` with `path` unless that exists, as it does after a concurrent command has created it.
pub fn create_new_file(
    path: &Path,
    write: impl FnOnce(&Path) -> realmlog_client::Result<()>,
) -> Result<()> {
    let _lock = lock_file(path)?;
    check_new_file(path)?;
    Ok(write(path)?)
}
