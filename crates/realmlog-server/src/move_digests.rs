//! The digests of a sealed node's files, with which `finish-move` checks a copy byte for byte.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use realmlog_client::files::{read_json_file, write_json_file};
use serde::{Deserialize, Serialize};

use crate::backup::compute_digest;
use crate::node::{GOVERNED_DIRECTORY_NAME, MIRROR_DIRECTORY_NAME};

const FILE_NAME: &str = "move-digests.json";
/// The Raft log, in a subdirectory of `raft`, has checks of its own.
const DIRECTORY_NAMES: [&str; 3] = [GOVERNED_DIRECTORY_NAME, MIRROR_DIRECTORY_NAME, "raft"];

#[derive(Serialize, Deserialize)]
struct MoveDigests {
    code: String,
    /// The hexadecimal SHA-256 of each file, by its path below the data directory.
    digests: BTreeMap<String, String>,
}

/// Records the files of the stopped node in `data_directory` for the move `code`.
pub(crate) fn write_digests(data_directory: &Path, code: &str) -> Result<()> {
    let mut digests = BTreeMap::new();
    for directory_name in DIRECTORY_NAMES {
        let entries = match fs::read_dir(data_directory.join(directory_name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            result => result?,
        };
        for entry in entries {
            let entry = entry?;
            if entry.path().is_file() {
                let name = format!("{directory_name}/{}", entry.file_name().display());
                digests.insert(name, compute_file_digest(&entry.path())?);
            }
        }
    }
    let content = MoveDigests { code: code.to_owned(), digests };
    Ok(write_json_file(&data_directory.join(FILE_NAME), &content)?)
}

/// Fails unless `data_directory` has every file that [`write_digests`] recorded for `code`.
pub(crate) fn verify_digests(data_directory: &Path, code: &str) -> Result<()> {
    let hint = "run `realmlog node begin-move` on the original, and copy it again";
    let path = data_directory.join(FILE_NAME);
    let recorded: MoveDigests = read_json_file(&path).context(hint)?;
    ensure!(recorded.code == code, "{} was written for another code than {code:?}", path.display());
    for (name, expected) in recorded.digests {
        let path = data_directory.join(name);
        let actual = compute_file_digest(&path)?;
        ensure!(actual == expected, "{} differs from the original; copy it again", path.display());
    }
    Ok(())
}

pub(crate) fn remove_digests(data_directory: &Path) -> io::Result<()> {
    fs::remove_file(data_directory.join(FILE_NAME))
}

fn compute_file_digest(path: &Path) -> Result<String> {
    let digest = File::open(path).and_then(compute_digest);
    Ok(hex::encode(digest.with_context(|| format!("cannot read {}", path.display()))?))
}
