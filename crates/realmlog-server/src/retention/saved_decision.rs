//! The copy of the station's retention in a node's identity directory, which survives a restore.

use std::fs::{File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use borsh::BorshDeserialize;
use realmlog_client::files::write_private_file;
use realmlog_protocol::{Domain, Hash, encode};

use super::record::{Decision, Origin};

/// Returns the inode number and the birth time of `file`, which a copy does not share.
fn encode_file_id(file: &File) -> std::io::Result<Vec<u8>> {
    let metadata = file.metadata()?;
    let birth_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(encode(&(metadata.ino(), birth_time.map(|time| time.as_nanos()))))
}

/// Returns `None` if the file is absent, damaged or of an earlier format.
pub(super) fn read_saved_decision(path: &Path) -> Option<(Decision, Origin)> {
    let content = std::fs::read(path).ok()?;
    let mut file_id = &content[..];
    let (decision, checksum) = <(Decision, Hash)>::deserialize(&mut file_id).ok()?;
    let is_original = encode_file_id(&File::open(path).ok()?).ok()? == file_id;
    (Domain::StateKey.hash(&decision) == checksum)
        .then_some((decision, if is_original { Origin::Original } else { Origin::Copy }))
}

/// After a crash before the file's id is appended, the file counts as a copy.
pub(super) fn write_saved_decision(path: &Path, decision: &Decision) -> anyhow::Result<()> {
    write_copy(path, decision)?;
    let mut file = OpenOptions::new().append(true).open(path)?;
    file.write_all(&encode_file_id(&file)?)?;
    Ok(file.sync_data()?)
}

/// Makes the file count as a copy, for directories that come from a snapshot.
pub(crate) fn mark_as_copy(path: &Path) -> anyhow::Result<()> {
    read_saved_decision(path).map_or(Ok(()), |(decision, _)| write_copy(path, &decision))
}

fn write_copy(path: &Path, decision: &Decision) -> anyhow::Result<()> {
    Ok(write_private_file(path, &encode(&(decision, Domain::StateKey.hash(decision))))?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_and_damage_are_recognized() {
        let directory = tempfile::tempdir().unwrap();
        let (path, copy_path) = (directory.path().join("original"), directory.path().join("copy"));
        let decision = Decision { period_ms: Some(5), revision: 9, ..Decision::default() };
        assert_eq!(read_saved_decision(&path), None);
        write_saved_decision(&path, &decision).unwrap();
        assert_eq!(read_saved_decision(&path), Some((decision.clone(), Origin::Original)));

        std::fs::copy(&path, &copy_path).unwrap();
        std::fs::rename(&copy_path, &path).unwrap();
        assert_eq!(read_saved_decision(&path), Some((decision, Origin::Copy)));

        let mut content = std::fs::read(&path).unwrap();
        content[1] ^= 1;
        std::fs::write(&path, content).unwrap();
        assert_eq!(read_saved_decision(&path), None);
    }
}
