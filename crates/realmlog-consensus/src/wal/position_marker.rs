//! An empty file whose name holds the staleness counter, and which is durably renamed before each
//! acknowledgement. It tells `chown` and `chmod` from a restore, although both set change times.
//!
//! A restore can give a file its old content and modification time, but it cannot undo a rename. It
//! leaves the current name beside older content, or creates the old name with a new birth time.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use super::state_file::{IDENTITY_NAME, STATE_NAME, read_birth};

const NAME_PREFIX: &str = "position-";
/// An empty file beside a marker that is synced with each rename. Version 0.2.0 did not sync it.
pub(super) const SYNC_FLAG_NAME: &str = "synced-position";

pub(super) struct PositionMarker {
    path: PathBuf,
    /// Binds the name to the inodes and birth times of this file and of the log's other files.
    birth_hash: u32,
    counter: u64,
}

impl PositionMarker {
    /// Returns the marker in `directory`, if it is the only one and no copy.
    pub fn find(directory: &Path) -> io::Result<Option<Self>> {
        let Ok([path]) = <[_; 1]>::try_from(list_markers(directory)?) else { return Ok(None) };
        let counter = path.extension().and_then(|text| text.to_str()?.parse().ok());
        let marker = counter.zip(compute_birth_hash(&path)?);
        let marker = marker.map(|(counter, birth_hash)| Self { path, birth_hash, counter });
        Ok(marker.filter(|marker| marker.path == marker.format_path(marker.counter)))
    }

    /// Returns whether `directory` has a marker with a counter, valid or not.
    pub fn is_any_present(directory: &Path) -> io::Result<bool> {
        Ok(list_markers(directory)?.iter().any(|path| path.extension().is_some()))
    }

    /// Keeps a valid marker, and replaces any other. Returns `None` if the file system has no birth
    /// times or no space. Call [`Self::advance`] next.
    pub fn open(directory: &Path) -> io::Result<Option<Self>> {
        if let Some(marker) = Self::find(directory)? {
            return Ok(Some(marker));
        }
        list_markers(directory)?.iter().try_for_each(fs::remove_file)?;
        let path = directory.join(NAME_PREFIX);
        let birth_hash = fs::write(&path, []).and_then(|()| compute_birth_hash(&path));
        Ok(birth_hash.ok().flatten().map(|birth_hash| Self { path, birth_hash, counter: 0 }))
    }

    /// Returns whether a log whose last counter is `counter` holds all that the replica has written.
    /// A crash can leave the marker behind the log.
    pub fn is_reached_by(&self, counter: u64) -> bool {
        self.counter <= counter
    }

    /// Moves to `counter`, which must be durable. A marker that cannot move is removed.
    pub fn advance(self, counter: u64) -> io::Result<Option<Self>> {
        let path = self.format_path(counter);
        match fs::rename(&self.path, &path) {
            Ok(()) => Ok(Some(Self { path, counter, ..self })),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(_) => fs::remove_file(&self.path).map(|()| None),
        }
    }

    fn format_path(&self, counter: u64) -> PathBuf {
        self.path.with_file_name(format!("{NAME_PREFIX}{:08x}.{counter:020}", self.birth_hash))
    }
}

fn list_markers(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut entries = fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()?;
    entries.retain(|entry| entry.file_name().to_string_lossy().starts_with(NAME_PREFIX));
    Ok(entries.iter().map(fs::DirEntry::path).collect())
}

/// Returns `None` without birth times, since a copy can get the inode number of a deleted file.
fn compute_birth_hash(path: &Path) -> io::Result<Option<u32>> {
    let paths = [path, &path.with_file_name(IDENTITY_NAME), &path.with_file_name(STATE_NAME)];
    let read_file = |path: &&Path| Ok(read_birth(&fs::metadata(path)?));
    let births = paths.iter().map(read_file).collect::<io::Result<Vec<_>>>()?;
    let has_times = births.iter().all(|(_, time)| time.is_some_and(|time| time > 0));
    Ok(has_times.then_some(crc32fast::hash(&borsh::to_vec(&births)?)))
}
