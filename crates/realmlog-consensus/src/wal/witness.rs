//! A file outside the data directory that follows the log, and so exposes a rollback of that
//! directory's volume without any sibling.
//!
//! It is written after the facts that it states and is not synced. An old, missing or damaged witness
//! therefore proves less, but nothing false.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};

use borsh::BorshSerialize;

use super::batch::{SECTOR_BYTES, decode_checksummed, encode_checksummed};
use crate::ConsensusConfig;
use crate::records::{LogId, RaftId};

const COUNTER_OFFSET: usize = 0;
const COMMIT_OFFSET: usize = SECTOR_BYTES;

/// What the witness states about this node.
#[derive(Default)]
pub(crate) struct WitnessRecord {
    /// A staleness counter that a log has made durable, or zero. Each new log continues from it.
    pub counter: u64,
    /// An entry that the replica of this id knew to be committed.
    pub commit: Option<(RaftId, LogId)>,
}

impl WitnessRecord {
    pub fn read(config: &ConsensusConfig) -> io::Result<Self> {
        let Some(path) = &config.witness_path else { return Ok(Self::default()) };
        let content = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            result => result.map_err(|error| {
                io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()))
            })?,
        };
        let get_bytes = |offset| content.get(offset..).unwrap_or_default();
        let salt = compute_salt(config);
        Ok(Self {
            counter: decode_checksummed(get_bytes(COUNTER_OFFSET), salt).unwrap_or(0),
            commit: decode_checksummed(get_bytes(COMMIT_OFFSET), salt),
        })
    }
}

/// Makes a file that was copied from a sibling fail its checksums.
fn compute_salt(config: &ConsensusConfig) -> u32 {
    u32::from(config.node_index) + 1
}

/// The open witness. The default has no file and records nothing.
#[derive(Default)]
pub(crate) struct Witness {
    file: Option<File>,
    salt: u32,
}

impl Witness {
    pub fn open(config: &ConsensusConfig) -> Self {
        let file = config.witness_path.as_ref().and_then(|path| {
            let result = File::options().write(true).create(true).truncate(false).mode(0o600).open(path);
            let report_error = |error: &io::Error| {
                tracing::warn!(path = %path.display(), %error, "cannot open the log's witness; only siblings can expose a rollback");
            };
            result.inspect_err(report_error).ok()
        });
        Self { file, salt: compute_salt(config) }
    }

    /// `counter` must be durable.
    pub fn record_counter(&self, counter: u64) {
        self.write_value(&counter, COUNTER_OFFSET);
    }

    pub fn record_commit(&self, raft_id: RaftId, committed: LogId) {
        self.write_value(&(raft_id, committed), COMMIT_OFFSET);
    }

    fn write_value(&self, value: &impl BorshSerialize, offset: usize) {
        let Some(file) = &self.file else { return };
        if let Err(error) = file.write_all_at(&encode_checksummed(value, self.salt), offset as u64)
        {
            tracing::debug!(%error, "cannot write the log's witness");
        }
    }
}
