//! The file creations and removals that no directory sync has covered, which an injected power
//! loss undoes.

use std::collections::VecDeque;
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use foldhash::HashMap;
use rustix::fs::{AtFlags, Mode, OFlags, openat, unlinkat};

use super::get_parent;

/// Further changes of one directory are treated as written back by the kernel, oldest first.
const MAX_CHANGES_PER_DIRECTORY: usize = 256;

struct NameChange {
    sequence: u64,
    name: OsString,
    /// `None` for a creation.
    removed_file: Option<File>,
}

impl NameChange {
    fn undo(self, directory: &File) -> io::Result<()> {
        let Some(mut removed_file) = self.removed_file else {
            return Ok(unlinkat(directory, &self.name, AtFlags::empty())?);
        };
        let flags = OFlags::CREATE | OFlags::TRUNC | OFlags::WRONLY | OFlags::CLOEXEC;
        let restored = openat(directory, &self.name, flags, Mode::RUSR | Mode::WUSR)?;
        io::copy(&mut removed_file, &mut File::from(restored)).map(drop)
    }
}

#[derive(Default)]
pub(super) struct NameLog {
    /// By inode. The descriptor follows a directory that is renamed.
    directories: HashMap<u64, (File, VecDeque<NameChange>)>,
}

impl NameLog {
    /// Records that `path` was created, or that `removed_file` was removed from there.
    pub fn record_change(
        &mut self,
        sequence: u64,
        path: &Path,
        removed_file: Option<File>,
    ) -> io::Result<()> {
        let directory = File::open(get_parent(path))?;
        let entry = self.directories.entry(directory.metadata()?.ino());
        let (_, changes) = entry.or_insert((directory, VecDeque::new()));
        if changes.len() == MAX_CHANGES_PER_DIRECTORY {
            changes.pop_front();
        }
        let name = path.file_name().unwrap_or_default().to_owned();
        changes.push_back(NameChange { sequence, name, removed_file });
        Ok(())
    }

    /// Marks the changes before `sequence_limit` in the directory with `inode` as durable.
    pub fn record_sync(&mut self, inode: u64, sequence_limit: u64) {
        let Some((_, changes)) = self.directories.get_mut(&inode) else { return };
        changes.retain(|change| change.sequence >= sequence_limit);
        if changes.is_empty() {
            self.directories.remove(&inode);
        }
    }

    pub fn undo_changes(&mut self) -> io::Result<()> {
        for (_, (directory, changes)) in self.directories.drain() {
            for change in changes.into_iter().rev() {
                match change.undo(&directory) {
                    // The file was renamed, or its directory was removed.
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    result => result?,
                }
            }
        }
        Ok(())
    }
}
