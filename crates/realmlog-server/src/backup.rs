//! The backup file: one checkpoint of the governed ledger, which holds all replicated state.
//!
//! Layout: [`MAGIC`], a Borsh [`BackupHeader`], the listed files, and the SHA-256 of all that.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest;
use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_ledger::{ExportedFile, Ledger};
use realmlog_protocol::{OrganizationId, Timestamp};
use realmlog_store::disk::Disk;

use crate::config::NodeConfig;
use crate::data_lock::DataLock;
use crate::node::GOVERNED_DIRECTORY_NAME;

/// Ends with the format version.
const MAGIC: &[u8; 17] = b"realmlog backup\x001";
const MAX_HEADER_BYTES: u64 = 16 << 20;
const BUFFER_BYTES: usize = 256 << 10;

/// What a backup holds.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct BackupHeader {
    pub organization: OrganizationId,
    /// The backup holds every commit that was confirmed before this time.
    pub time: Timestamp,
    /// The name and length of each file.
    files: Vec<(String, u64)>,
}

/// Hashes the bytes that are read from or written to `stream`.
struct HashedStream<Stream> {
    stream: Stream,
    hasher: digest::Context,
}

impl<Stream> HashedStream<Stream> {
    fn new(stream: Stream) -> Self {
        Self { stream, hasher: digest::Context::new(&digest::SHA256) }
    }
}

impl<Stream: Write> Write for HashedStream<Stream> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.stream.write(bytes).inspect(|length| self.hasher.update(&bytes[..*length]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stream.flush()
    }
}

impl<Stream: Read> Read for HashedStream<Stream> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream.read(buffer).inspect(|length| self.hasher.update(&buffer[..*length]))
    }
}

/// Returns the SHA-256 of all of `input`.
pub(crate) fn compute_digest(input: impl Read) -> io::Result<digest::Digest> {
    let mut output = HashedStream::new(io::sink());
    io::copy(&mut BufReader::with_capacity(BUFFER_BYTES, input), &mut output)?;
    Ok(output.hasher.finish())
}

pub(crate) fn write_backup(
    output: impl Write,
    organization: OrganizationId,
    time: Timestamp,
    files: Vec<ExportedFile>,
) -> io::Result<()> {
    let mut output = HashedStream::new(output);
    let header = BackupHeader {
        organization,
        time,
        files: files.iter().map(|file| (file.name.clone(), file.length)).collect(),
    };
    output.write_all(&borsh::to_vec(&(MAGIC, header))?)?;
    for ExportedFile { file, length, .. } in files {
        if io::copy(&mut BufReader::with_capacity(BUFFER_BYTES, file.take(length)), &mut output)?
            != length
        {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    output.stream.write_all(output.hasher.finish().as_ref())
}

/// Reads the whole backup at `path` and checks its hash.
pub fn verify_backup(path: &Path) -> Result<BackupHeader> {
    read_backup(path, |_, content| io::copy(content, &mut io::sink()))
}

/// Unpacks the backup at `path` into the empty data directory of the stopped node of `config`.
/// Fails if its ledger does not open or, without `skip_scrub`, has any damage.
pub fn restore_backup(path: &Path, config: &NodeConfig, skip_scrub: bool) -> Result<BackupHeader> {
    let data_directory = &config.data_directory;
    let _data_lock = DataLock::acquire(data_directory)?;
    let ledger_directory = data_directory.join(GOVERNED_DIRECTORY_NAME);
    ensure!(
        !fs::exists(&ledger_directory)? && !fs::exists(config.raft_directory())?,
        "data_directory {} is not empty; move it away first",
        data_directory.display()
    );
    let organization = config.identity().load_secrets()?.station.compute_organization_id();
    let staging_directory = data_directory.join("restoring");
    if fs::exists(&staging_directory)? {
        fs::remove_dir_all(&staging_directory)?;
    }
    fs::create_dir(&staging_directory)?;
    let unpack_file = |name: &str, content: &mut dyn Read| {
        let path = staging_directory.join(name);
        // A name that the backup lists twice is an error.
        File::create_new(&path)?;
        let file = Disk::new().open_file(&path)?;
        let length = file.copy_sparse_from(content)?;
        file.sync().map(|()| length)
    };
    let result = read_backup(path, unpack_file).and_then(|header| {
        ensure!(
            header.organization == organization,
            "the backup is of organization {}, and this node of {organization}",
            header.organization
        );
        check_ledger(&staging_directory, skip_scrub)
            .with_context(|| format!("the ledger in the backup {} is damaged", path.display()))?;
        File::open(&staging_directory)?.sync_all()?;
        fs::rename(&staging_directory, &ledger_directory)?;
        File::open(data_directory)?.sync_all()?;
        Ok(header)
    });
    result.inspect_err(|_| drop(fs::remove_dir_all(&staging_directory)))
}

fn check_ledger(directory: &Path, skip_scrub: bool) -> Result<()> {
    let ledger = Ledger::open_export(directory)?;
    ensure!(ledger.get_checkpoint_blob()?.is_some(), "it has no checkpoint");
    if !skip_scrub {
        ledger
            .scrub_files(drop)
            .context("the scrub failed; use another backup, or pass --skip-scrub")?;
    }
    Ok(())
}

/// Passes each file to `consume_file`, which returns the number of bytes that it read.
fn read_backup(
    path: &Path,
    mut consume_file: impl FnMut(&str, &mut dyn Read) -> io::Result<u64>,
) -> Result<BackupHeader> {
    let mut read_all = || {
        let mut input =
            HashedStream::new(BufReader::with_capacity(BUFFER_BYTES, File::open(path)?));
        let magic = <[u8; MAGIC.len()]>::deserialize_reader(&mut input).ok();
        ensure!(magic == Some(*MAGIC), "it is not a realmlog backup of format version 1");
        let header = BackupHeader::deserialize_reader(&mut (&mut input).take(MAX_HEADER_BYTES))?;
        for (name, length) in &header.files {
            ensure!(
                Path::new(name).file_name() == Some(name.as_ref()),
                "{name:?} is not a file name"
            );
            ensure!(
                consume_file(name, &mut (&mut input).take(*length))? == *length,
                "it ends within file {name:?}"
            );
        }
        let mut stored_hash = Vec::new();
        input.stream.take(digest::SHA256_OUTPUT_LEN as u64 + 1).read_to_end(&mut stored_hash)?;
        ensure!(
            stored_hash == input.hasher.finish().as_ref(),
            "its content does not match its hash"
        );
        Ok(header)
    };
    read_all().with_context(|| format!("cannot read the backup {}", path.display()))
}
