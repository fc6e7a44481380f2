//! The lock that gives one process a data directory, and tells others which process that is.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use realmlog_client::files::create_directories;

const LOCK_FILE_NAME: &str = "lock";
/// How long a caller waits for another process's lookup, or for the id of a new owner.
const CONTENTION_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(1);

/// Held until it is dropped or the process ends.
pub struct DataLock {
    _file: File,
}

impl DataLock {
    /// Creates `data_directory` with mode 0700 if it is missing, and locks it.
    pub fn acquire(data_directory: &Path) -> Result<Self> {
        let path = data_directory.join(LOCK_FILE_NAME);
        let open_file = || {
            create_directories(data_directory, 0o700)?;
            File::options().write(true).create(true).truncate(false).open(&path)
        };
        let mut file = open_file().with_context(|| format!("cannot open {}", path.display()))?;
        match retry_briefly(|| file.try_lock()) {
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
        retry_briefly(|| match file.try_lock_shared() {
            Ok(()) => Ok(None),
            Err(TryLockError::WouldBlock) => Ok(Some(fs::read_to_string(&path)?.trim().parse()?)),
            Err(error) => Err(error.into()),
        })
    }
}

fn retry_briefly<T, E>(attempt: impl Fn() -> Result<T, E>) -> Result<T, E> {
    let started_at = Instant::now();
    loop {
        match attempt() {
            Err(_) if started_at.elapsed() < CONTENTION_TIMEOUT => std::thread::sleep(RETRY_DELAY),
            result => return result,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use super::*;

    #[test]
    fn concurrent_owner_lookups_fail_neither_side() {
        let (directory, is_finished) = (tempfile::tempdir().unwrap(), AtomicBool::new(false));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_finished.load(Ordering::Relaxed) {
                    let owner = DataLock::find_owner(directory.path()).unwrap();
                    assert!(owner.is_none_or(|owner| owner == std::process::id()));
                    std::thread::sleep(Duration::from_micros(20));
                }
            });
            let result = (0..2_000).try_for_each(|_| DataLock::acquire(directory.path()).map(drop));
            is_finished.store(true, Ordering::Relaxed);
            result.unwrap();
        });
    }
}
