//! The manifest: the one atomically replaced file that says which bytes a checkpoint consists of.

use std::ops::Range;
use std::path::PathBuf;
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashSet;

use crate::error::{Result, StoreError};
use crate::files::{StoreDirectory, compute_checksum, decode_integer};
use crate::index::RunDescriptor;
use crate::pack::PackDescriptor;
use crate::segment_log::LogExtent;
use crate::snapshots::{SnapshotCatalog, get_snapshot_file_name};
use crate::spans::Seal;
use crate::store::{LOG_COUNT, LOG_EXTENSIONS, LogEnds};

/// The version of every file in a store. Version 2 differs from 1 only in that a station's older
/// revoked grants are records instead of a part of its snapshot, where an earlier build would miss them.
/// Version 3 adds seals and packs, at the end of the manifest.
pub const STORAGE_FORMAT_VERSION: u32 = 3;
const FIRST_VERSION_WITH_SPANS: u32 = 3;
/// A store of an earlier version gets the current one with its next checkpoint.
const MIN_READABLE_VERSION: u32 = 1;
pub(crate) const MANIFEST_NAME: &str = "manifest";
pub(crate) const MANIFEST_COPY_NAME: &str = "manifest-copy";
const TEMPORARY_MANIFEST_NAME: &str = "manifest.tmp";
const MAGIC: &[u8; 8] = b"RLMSTORE";
/// Magic, checksum of the rest, version.
const HEADER_BYTES: usize = 16;

/// Says that all message bodies before `end` were stored by `time`.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct AgeMark {
    pub time: u64,
    pub end: u64,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    pub key_seed: u64,
    /// The file number allocated when this checkpoint began, which orders checkpoints.
    pub checkpoint_number: u64,
    pub logs: [LogExtent; LOG_COUNT],
    pub runs: Vec<RunDescriptor>,
    pub snapshots: SnapshotCatalog,
    pub age_marks: Vec<AgeMark>,
    #[borsh(skip)]
    pub seals: Vec<Seal>,
    /// Covers the released records that may still have index entries.
    #[borsh(skip)]
    pub unpurged_locations: Range<u64>,
}

/// A file that a manifest refers to.
pub(crate) struct ReferencedFile {
    pub name: String,
    pub length: u64,
}

impl ReferencedFile {
    /// Fails with a corruption error if the file is missing or shorter than `length`.
    pub fn check_length(&self, directory: &StoreDirectory) -> Result<()> {
        let path = directory.path.join(&self.name);
        let metadata =
            path.metadata().map_err(|error| StoreError::from_read_error(&path, error))?;
        if metadata.len() < self.length {
            let reason = format!("it has {} bytes, expected {}", metadata.len(), self.length);
            return Err(StoreError::corrupt(&path, reason));
        }
        Ok(())
    }
}

impl Manifest {
    /// Reads the manifest or its copy, or creates one if the directory is empty.
    pub fn load_or_create(directory: &StoreDirectory) -> Result<Self> {
        match Self::load(directory) {
            Ok(manifest) => {
                let bytes = manifest.encode()?;
                let stored_copy = fs::read(directory.path.join(MANIFEST_COPY_NAME));
                if !stored_copy.is_ok_and(|copy| copy == bytes) {
                    write_copy(directory, &bytes)?;
                }
                Ok(manifest)
            }
            Err(error) if error.is_corruption() => {
                let names = directory.list_file_names()?;
                let manifest = if names.iter().all(|name| name == TEMPORARY_MANIFEST_NAME) {
                    Self { key_seed: rand::random(), ..Self::default() }
                } else if directory.has_manifest_copy {
                    Self::load_copy(directory)
                        .map_err(|other| if other.is_corruption() { error } else { other })?
                } else {
                    return Err(error);
                };
                manifest.write(directory)?;
                Ok(manifest)
            }
            Err(error) => Err(error),
        }
    }

    pub fn load(directory: &StoreDirectory) -> Result<Self> {
        Self::load_file(directory.path.join(MANIFEST_NAME))
    }

    pub fn load_copy(directory: &StoreDirectory) -> Result<Self> {
        Self::load_file(directory.path.join(MANIFEST_COPY_NAME))
    }

    fn load_file(path: PathBuf) -> Result<Self> {
        let bytes = fs::read(&path).map_err(|error| StoreError::from_read_error(&path, error))?;
        Self::parse(path, &bytes)
    }

    /// Checks the stored manifest, and the presence and length of each file that it lists.
    pub fn verify_stored_files(directory: &StoreDirectory) -> Result<()> {
        let path = directory.path.join(MANIFEST_NAME);
        let read = || fs::read(&path).map_err(|error| StoreError::from_read_error(&path, error));
        loop {
            let bytes = read()?;
            let manifest = Self::parse(path.clone(), &bytes)?;
            let result = manifest.list_files().try_for_each(|file| file.check_length(directory));
            // A concurrent checkpoint removes the files that only the previous manifest lists.
            if result.is_ok() || read()? == bytes {
                return result;
            }
        }
    }

    /// Stores this manifest again if a stored one is missing or damaged.
    pub fn repair_stored_files(&self, directory: &StoreDirectory) -> Result<()> {
        let result = Self::load(directory).and_then(|manifest| match directory.has_manifest_copy {
            true => Self::load_copy(directory),
            false => Ok(manifest),
        });
        match result {
            Err(error) if error.is_corruption() => self.write(directory),
            result => result.map(drop),
        }
    }

    pub fn get_ends(&self) -> LogEnds {
        LogEnds(self.logs.each_ref().map(|extent| extent.end))
    }

    fn parse(path: PathBuf, bytes: &[u8]) -> Result<Self> {
        if bytes.len() < HEADER_BYTES
            || !bytes.starts_with(MAGIC)
            || bytes[8..12] != compute_checksum(0, &bytes[12..]).to_le_bytes()
        {
            return Err(StoreError::corrupt(&path, "the manifest fails its checksum"));
        }
        let (found, supported) = (decode_integer(&bytes[12..16]) as u32, STORAGE_FORMAT_VERSION);
        if !(MIN_READABLE_VERSION..=supported).contains(&found) {
            return Err(StoreError::UnsupportedVersion { path, found, supported });
        }
        Self::decode(&bytes[HEADER_BYTES..], found)
            .map_err(|error| StoreError::corrupt(&path, error.to_string()))
    }

    fn decode(bytes: &[u8], version: u32) -> io::Result<Self> {
        if version < FIRST_VERSION_WITH_SPANS {
            return borsh::from_slice(bytes);
        }
        let (manifest, seals, unpurged_locations, packs): (Self, _, _, [_; LOG_COUNT]) =
            borsh::from_slice(bytes)?;
        let mut manifest = Self { seals, unpurged_locations, ..manifest };
        manifest.logs.iter_mut().zip(packs).for_each(|(extent, packs)| extent.packs = packs);
        Ok(manifest)
    }

    fn encode(&self) -> io::Result<Vec<u8>> {
        let mut bytes = [MAGIC.as_slice(), &[0; 4], &STORAGE_FORMAT_VERSION.to_le_bytes()].concat();
        let packs = self.logs.each_ref().map(|extent| &extent.packs);
        (self, &self.seals, &self.unpurged_locations, packs).serialize(&mut bytes)?;
        let checksum = compute_checksum(0, &bytes[12..]);
        bytes[8..12].copy_from_slice(&checksum.to_le_bytes());
        Ok(bytes)
    }

    /// Durably stores the manifest in `directory`.
    pub fn write(&self, directory: &StoreDirectory) -> Result<()> {
        let bytes = self.encode()?;
        let file = directory.create_file(TEMPORARY_MANIFEST_NAME)?;
        file.write_all_at(&bytes, 0)?;
        directory.sync_file(&file)?;
        // The names of new files must be durable before a manifest that refers to them.
        directory.sync_names()?;
        fs::rename(file.get_path(), directory.path.join(MANIFEST_NAME))?;
        directory.sync_names()?;
        write_copy(directory, &bytes)
    }

    /// Makes `next` the current manifest, calls `publish` so that readers stop using the files
    /// that only the previous one refers to, and removes those files.
    pub fn replace(
        &mut self,
        directory: &StoreDirectory,
        next: Self,
        publish: impl FnOnce(),
    ) -> Result<()> {
        if let Err(error) = next.write(directory) {
            // After any other error the rename may have happened.
            if error.is_disk_full() {
                remove_files(
                    next.list_immutable_files().chain(next.list_packs()),
                    self,
                    directory,
                )?;
            }
            return Err(error);
        }
        let previous = std::mem::replace(self, next);
        publish();
        remove_files(previous.list_files(), self, directory)
    }

    /// Lists the segments, runs and snapshot files of the checkpoint.
    pub fn list_files(&self) -> impl Iterator<Item = ReferencedFile> {
        let segments = self.logs.iter().zip(LOG_EXTENSIONS).flat_map(|(extent, extension)| {
            extent.list_segments().map(move |segment| ReferencedFile {
                name: extent.get_file_name(segment.start, extension),
                length: extent.get_file_length(segment),
            })
        });
        segments.chain(self.list_immutable_files())
    }

    /// Returns the highest file number in use.
    pub fn get_last_file_number(&self) -> u64 {
        let packs = self.logs.iter().flat_map(|extent| extent.packs.values());
        let numbers = self.runs.iter().map(|run| run.file_number);
        numbers.chain(packs.map(|pack| pack.file_number)).fold(self.checkpoint_number, u64::max)
    }

    fn list_packs(&self) -> impl Iterator<Item = ReferencedFile> {
        self.logs.iter().zip(LOG_EXTENSIONS).flat_map(|(extent, extension)| {
            extent.packs.values().map(move |pack| ReferencedFile {
                name: PackDescriptor::format_name(pack.file_number, extension),
                length: pack.get_file_length(),
            })
        })
    }

    fn list_immutable_files(&self) -> impl Iterator<Item = ReferencedFile> {
        let runs = self.runs.iter().map(|run| (run.get_file_name(), run.get_file_length()));
        let snapshots = self.snapshots.file_lengths.iter();
        runs.chain(snapshots.map(|(number, length)| (get_snapshot_file_name(*number), *length)))
            .map(|(name, length)| ReferencedFile { name, length })
    }
}

/// Must precede the removal of any file that the previous manifest lists, so that an intact copy always
/// describes a whole checkpoint. A copy that cannot be written is removed.
fn write_copy(directory: &StoreDirectory, bytes: &[u8]) -> Result<()> {
    if !directory.has_manifest_copy {
        return Ok(());
    }
    let file = directory.create_file(MANIFEST_COPY_NAME);
    match file.and_then(|file| Ok(file.write_all_at(bytes, 0).map(|()| file)?)) {
        Ok(file) => directory.sync_file(&file),
        Err(_) => directory.remove_file(MANIFEST_COPY_NAME).and_then(|()| directory.sync_names()),
    }
}

/// Removes those of `files` that `current` does not refer to.
fn remove_files(
    files: impl Iterator<Item = ReferencedFile>,
    current: &Manifest,
    directory: &StoreDirectory,
) -> Result<()> {
    let kept_names: HashSet<_> = current.list_files().map(|file| file.name).collect();
    files
        .filter(|file| !kept_names.contains(&file.name))
        .try_for_each(|file| directory.remove_file(&file.name))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::{Disk, DiskFaults};
    use crate::pack::PackWriter;

    #[test]
    fn full_disk_removes_only_the_packs_of_the_manifest_that_it_refuses() {
        let (path, disk) = (tempfile::tempdir().unwrap(), Disk::with_fault_injection());
        let directory = StoreDirectory::new(path.path(), disk.clone());
        let add_pack = |mut manifest: Manifest, number: u64| {
            let writer = PackWriter::create(&directory, number, LOG_EXTENSIONS[0]).unwrap();
            manifest.logs[0].segment_starts.push(number);
            manifest.logs[0].end = number + 1;
            manifest.logs[0].packs.insert(number, writer.finish(&directory).unwrap());
            manifest
        };
        let mut current = add_pack(Manifest::default(), 1);
        let next = add_pack(current.clone(), 2);
        disk.set_faults(DiskFaults { is_full: true, ..DiskFaults::default() });

        assert!(current.replace(&directory, next, || {}).unwrap_err().is_disk_full());

        let has_pack = |number| {
            path.path().join(PackDescriptor::format_name(number, LOG_EXTENSIONS[0])).exists()
        };
        assert_eq!([1, 2].map(has_pack), [true, false]);
    }
}
