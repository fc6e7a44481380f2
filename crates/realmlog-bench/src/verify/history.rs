//! The encoded history that the benchmark checks, and its file form.

use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{Body, CertifiedRun, EvidenceObject, Hash, RealmId};

/// The parameters that determine a history.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Shape {
    pub seed: u64,
    pub event_count: u64,
    pub batch_event_count: usize,
    pub organization_count: usize,
    pub member_count: usize,
    pub circle_count: usize,
}

/// What a server receives at once.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// The objects that no earlier batch has carried, dependencies first.
    pub evidence: Vec<EvidenceObject>,
    pub runs: Vec<CertifiedRun>,
    /// One body per event of `runs`.
    pub bodies: Vec<Body>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct EncodedHistory {
    pub realm: RealmId,
    /// Encoded [`Batch`] values.
    pub batches: Vec<Vec<u8>>,
    /// The station's state digest after `batches`.
    pub state_digest: Hash,
    /// One more certified commit, whose only defect is its producer signature.
    pub forged_batch: Vec<u8>,
}

impl EncodedHistory {
    pub fn load(path: &Path, expected: &Shape) -> Result<Self> {
        let read_file = || {
            let mut reader = BufReader::new(File::open(path)?);
            let shape = Shape::deserialize_reader(&mut reader)?;
            ensure!(shape == *expected, "it has {shape:?}, expected {expected:?}");
            Ok(borsh::from_reader(&mut reader)?)
        };
        read_file().with_context(|| format!("cannot use history file {}", path.display()))
    }

    pub fn save(&self, path: &Path, shape: &Shape) -> Result<()> {
        let write_file = || {
            let mut writer = BufWriter::new(File::create_new(path)?);
            (shape, self).serialize(&mut writer)?;
            writer.flush()
        };
        write_file().with_context(|| format!("cannot write history file {}", path.display()))
    }
}
