//! The flat directory of a store: file names, checked reads and fsync bookkeeping.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::{fs, io};

use crate::disk::{Disk, DiskFile};
use crate::error::{Result, StoreError};

/// The directory that holds all files of one store.
pub(crate) struct StoreDirectory {
    pub path: PathBuf,
    pub disk: Disk,
    /// Whether the manifest is stored twice.
    pub has_manifest_copy: bool,
    sync_failure: OnceLock<String>,
}

impl StoreDirectory {
    pub fn new(path: &Path, disk: Disk) -> Self {
        Self {
            path: path.to_owned(),
            disk,
            has_manifest_copy: false,
            sync_failure: OnceLock::new(),
        }
    }

    /// Opens a file that the manifest names, so its absence is corruption.
    pub fn open_file(&self, name: &str) -> Result<DiskFile> {
        let path = self.path.join(name);
        self.disk.open_file(&path).map_err(|error| StoreError::from_read_error(&path, error))
    }

    pub fn create_file(&self, name: &str) -> Result<DiskFile> {
        Ok(self.disk.create_file(&self.path.join(name))?)
    }

    /// Removes a file if it exists.
    pub fn remove_file(&self, name: &str) -> Result<()> {
        match self.disk.remove_file(&self.path.join(name)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }

    pub fn list_file_names(&self) -> Result<Vec<String>> {
        fs::read_dir(&self.path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    pub fn sync_file(&self, file: &DiskFile) -> Result<()> {
        self.record_sync_result(file.sync())
    }

    pub fn sync_names(&self) -> Result<()> {
        self.record_sync_result(self.disk.sync_directory(&self.path))
    }

    /// Makes the first fsync failure permanent: the kernel may have dropped the dirty pages, so a
    /// later success would not cover them.
    fn record_sync_result(&self, result: io::Result<()>) -> Result<()> {
        if let Err(error) = result {
            self.sync_failure.get_or_init(|| format!("{}: {error}", self.path.display()));
        }
        self.sync_failure.get().map_or(Ok(()), |text| Err(StoreError::SyncFailed(text.clone())))
    }
}

/// Returns the name of the file with the given `number` and `extension`.
pub(crate) fn format_file_name(number: u64, extension: &str) -> String {
    format!("{number:016x}.{extension}")
}

/// Reads bytes that must exist, so a short file is corruption.
pub(crate) fn read_required(file: &DiskFile, offset: u64, length: usize) -> Result<Vec<u8>> {
    file.read_range(offset, length)
        .map_err(|error| StoreError::from_read_error(file.get_path(), error))
}

/// Computes a CRC-32 that also depends on `position`, so that misplaced bytes fail the check.
pub(crate) fn compute_checksum(position: u64, bytes: &[u8]) -> u32 {
    let mut hasher = start_checksum(position);
    hasher.update(bytes);
    hasher.finalize()
}

/// Starts [`compute_checksum`] of bytes that come in pieces.
#[inline]
pub(crate) fn start_checksum(position: u64) -> crc32fast::Hasher {
    crc32fast::Hasher::new_with_initial(!((position ^ (position >> 32)) as u32))
}

/// Decodes up to eight little-endian bytes.
#[inline]
pub(crate) fn decode_integer(bytes: &[u8]) -> u64 {
    let mut padded = [0; 8];
    padded[..bytes.len()].copy_from_slice(bytes);
    u64::from_le_bytes(padded)
}

const WRITE_BUFFER_BYTES: usize = 256 * 1024;

/// Buffers sequential writes to one region of a file.
pub(crate) struct RegionWriter {
    file: DiskFile,
    buffer_offset: u64,
    buffer: Vec<u8>,
}

impl RegionWriter {
    pub fn new(file: &DiskFile, offset: u64) -> Self {
        Self { file: file.clone(), buffer_offset: offset, buffer: Vec::new() }
    }

    pub fn get_offset(&self) -> u64 {
        self.buffer_offset + self.buffer.len() as u64
    }

    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        for chunk in bytes.chunks(WRITE_BUFFER_BYTES) {
            self.buffer.extend_from_slice(chunk);
            if self.buffer.len() >= WRITE_BUFFER_BYTES {
                self.flush()?;
            }
        }
        Ok(())
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.file.write_all_at(&self.buffer, self.buffer_offset)?;
        self.buffer_offset = self.get_offset();
        self.buffer.clear();
        Ok(())
    }
}
