//! The lock that gives one process a data directory, and tells others which process that is.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::{Context, Result, bail};

const LOCK_FILE_NAME: &str = "lock";

/// Held until it is dropped or the process ends.
pub struct DataLock {
    _file: File,
}

impl DataLock {
    /// Creates `data_directory` with mode 0700 if it is missing, and locks it.
    pub fn acquire(data_directory: &Path) -> Result<Self> {
        let path = data_directory.join(LOCK_FILE_NAME);
        let open_file = || {
            DirBuilder::new().recursive(true).mode(0o700).create(data_directory)?;
            File::options().write(true).create(true).truncate(false).open(&path)
        };
        let mut file = open_file().with_context(|| format!("cannot open {}", path.display()))?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("data_directory {} is in use by another process", data_directory.display())
            }
            result => result?,
        }
        // A fixed width overwrites the previous id in place, which also works on a full disk.
        file.write_all(format!("{:10}\n", std::process::id()).as_bytes())?;
        Ok(Self { _file: file })
    }

    /// Returns the id of the process that holds the lock of `data_directory`.
    pub fn find_owner(data_directory: &Path) -> Result<Option<u32>> {
        let path = data_directory.join(LOCK_FILE_NAME);
        let file = match File::open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        match file.try_lock_shared() {
            Ok(()) => Ok(None),
            Err(TryLockError::WouldBlock) => Ok(Some(fs::read_to_string(path)?.trim().parse()?)),
            Err(error) => Err(error.into()),
        }
    }
}
