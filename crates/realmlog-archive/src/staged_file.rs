//! Writes to an archive in a directory.
//!
//! A write never creates the organization's directory, so it fails once the file system is unmounted.
//!
//! A replacement stages its file, removes all other staged files, and only then reads the object.
//! Of two concurrent ones, either the second reads the result of the first, or a rename fails. So no
//! node waits for one that hangs.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

/// The next content of an object. It is removed unless it is published.
pub(crate) struct StagedFile {
    file: File,
    staging_path: PathBuf,
    object_path: PathBuf,
}

impl StagedFile {
    /// Stages the object `name` in the organization's `directory`.
    pub fn create(directory: &Path, name: &str) -> io::Result<Self> {
        // Listings omit a name that ends with `#` and digits.
        let staging_path = directory.join(format!("{name}#{}", rand::random::<u64>()));
        let file = match File::create_new(&staging_path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let mut path = directory.to_owned();
                for component in Path::new(name).parent().into_iter().flatten() {
                    path.push(component);
                    create_directory(&path)?;
                }
                File::create_new(&staging_path)?
            }
            result => result?,
        };
        Ok(Self { file, staging_path, object_path: directory.join(name) })
    }

    /// Like [`Self::create`], and makes every earlier write in the volume's directory fail.
    pub fn create_replacement(directory: &Path, name: &str) -> io::Result<Self> {
        let staged = Self::create(directory, name)?;
        remove_staged_files(&staged.staging_path)?;
        Ok(staged)
    }

    pub fn append_bytes(&self, bytes: &[u8]) -> io::Result<()> {
        (&self.file).write_all(bytes)
    }

    /// Durably makes the file the object's content.
    pub fn publish_object(&self) -> io::Result<()> {
        self.file.sync_all()?;
        fs::rename(&self.staging_path, &self.object_path)?;
        sync_parent(&self.object_path)
    }
}

impl Drop for StagedFile {
    fn drop(&mut self) {
        // `remove_staged_files` repeats a removal that fails.
        drop(fs::remove_file(&self.staging_path));
    }
}

/// Durably creates `path` unless it exists. Its parent must exist.
pub(crate) fn create_directory(path: &Path) -> io::Result<()> {
    match fs::create_dir(path) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
        _ => sync_parent(path),
    }
}

/// Removes the staged files in the directory of `kept_path`, and syncs that directory if it exists.
pub(crate) fn remove_staged_files(kept_path: &Path) -> io::Result<()> {
    let entries = match fs::read_dir(kept_path.with_file_name("")) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    for entry in entries {
        let entry = entry?;
        if entry.file_name().as_encoded_bytes().contains(&b'#')
            && entry.path() != kept_path
            && let Err(error) = fs::remove_file(entry.path())
            && error.kind() != ErrorKind::NotFound
        {
            return Err(error);
        }
    }
    sync_parent(kept_path)
}

fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(path.with_file_name(""))?.sync_all()
}
