//! Copying a checkpoint out of a store, and replacing a store's directory by such a copy.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use crate::disk::Disk;
use crate::error::{Result, StoreError};
use crate::files::StoreDirectory;
use crate::manifest::{MANIFEST_NAME, ReferencedFile};
use crate::store::Store;

/// One file of an exported checkpoint.
#[derive(Debug)]
pub struct ExportedFile {
    /// The file's name in a store directory.
    pub name: String,
    /// The open file, which the store may later unlink or append to.
    pub file: File,
    /// The length of the prefix that belongs to the checkpoint.
    pub length: u64,
}

impl ExportedFile {
    /// Copies the checkpoint's part of the file into `output_directory` and syncs the copy.
    pub fn copy_to(self, output_directory: &Path) -> io::Result<()> {
        let copy = Disk::new().create_file(&output_directory.join(&self.name))?;
        copy.copy_sparse_from(self.file.take(self.length))?;
        copy.sync()
    }
}

impl Store {
    /// Opens the files of the last checkpoint. Copied into one directory, they are a store.
    ///
    /// The bytes stay readable whatever the store does later, also those of a body that it marks as
    /// erased. Each file holds a shared lock, which postpones all zeroing in it.
    pub fn export_checkpoint(&self) -> Result<Vec<ExportedFile>> {
        let open_file = |name: &str| {
            let path = self.get_path().join(name);
            File::open(&path).map_err(|error| StoreError::from_read_error(&path, error))
        };
        let manifest = self.manifest.lock();
        manifest.repair_stored_files(&self.directory)?;
        let mut files = Vec::new();
        for ReferencedFile { name, length } in manifest.list_files() {
            let file = open_file(&name)?;
            file.lock_shared()?;
            files.push(ExportedFile { file, name, length });
        }
        let file = open_file(MANIFEST_NAME)?;
        let length = file.metadata()?.len();
        files.push(ExportedFile { name: MANIFEST_NAME.to_owned(), file, length });
        Ok(files)
    }

    /// Returns whether an export has the file `name` open. The caller holds the manifest lock.
    pub(crate) fn is_file_exported(&self, name: &str) -> Result<bool> {
        let path = self.get_path().join(name);
        let file = File::open(&path).map_err(|error| StoreError::from_read_error(&path, error))?;
        Ok(matches!(file.try_lock(), Err(fs::TryLockError::WouldBlock)))
    }
}

/// Moves `input_directory`, which must be on the same file system, to `store_directory`. After a
/// crash, [`Store::open`] finds either the previous or the new content.
pub fn replace_directory(
    store_directory: &Path,
    input_directory: &Path,
    disk: &Disk,
) -> Result<()> {
    let input = StoreDirectory::new(input_directory, disk.clone());
    for name in input.list_file_names()? {
        input.sync_file(&input.open_file(&name)?)?;
    }
    input.sync_names()?;
    disk.rename(input_directory, &get_replacement_path(store_directory))?;
    recover_directory(store_directory, disk)
}

/// Atomically and durably empties `store_directory`.
pub fn clear_directory(store_directory: &Path, disk: &Disk) -> Result<()> {
    let empty_directory = store_directory.with_added_extension("empty");
    fs::create_dir_all(&empty_directory)?;
    replace_directory(store_directory, &empty_directory, disk)
}

/// Moves the store's files to `output_directory`, which must not exist and must be on the same file
/// system. [`Store::open`] then finds an empty store.
pub fn move_directory(store_directory: &Path, output_directory: &Path, disk: &Disk) -> Result<()> {
    recover_directory(store_directory, disk)?;
    disk.rename(store_directory, output_directory)?;
    recover_directory(store_directory, disk)
}

/// Completes an interrupted [`replace_directory`], and creates `store_directory` if it is absent.
pub(crate) fn recover_directory(store_directory: &Path, disk: &Disk) -> Result<()> {
    let replacement_path = get_replacement_path(store_directory);
    if !store_directory.try_exists()? {
        disk.create_directory(&replacement_path)?;
    } else if replacement_path.try_exists()? {
        fs::remove_dir_all(store_directory)?;
    } else {
        return Ok(());
    }
    Ok(disk.rename(&replacement_path, store_directory)?)
}

fn get_replacement_path(store_directory: &Path) -> PathBuf {
    store_directory.with_added_extension("replacement")
}
