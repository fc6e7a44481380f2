//! Snapshot values: keyed blobs, such as realm states, that change only at checkpoints.
//!
//! A checkpoint writes its changed values to one new file. It also moves the live values out of
//! files that are mostly superseded, which bounds both wasted space and the file count.

use std::collections::BTreeMap;
use std::io::{self, Cursor, Read, Write};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::disk::{CheckpointRoom, Disk, DiskFile};
use crate::error::{Result, StoreError};
use crate::files::{RegionWriter, StoreDirectory, format_file_name, read_required, start_checksum};

const MAX_SNAPSHOT_FILES: usize = 16;
/// With the pause, this limits a large value to about 100 MB/s.
const WRITE_BACK_BYTES: u64 = 1 << 20;
const WRITE_BACK_PAUSE: Duration = Duration::from_millis(8);

/// A value is read in blocks of this size, because a state can have hundreds of megabytes.
const BLOCK_BYTES: u64 = 1 << 20;

/// A caller-defined namespace and an id within it.
pub type SnapshotKey = (u8, [u8; 32]);

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct ValueLocation {
    file_number: u64,
    offset: u64,
    length: u64,
    checksum: u32,
}

/// Where each snapshot value of a checkpoint is stored.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct SnapshotCatalog {
    pub file_lengths: BTreeMap<u64, u64>,
    values: BTreeMap<SnapshotKey, ValueLocation>,
}

pub(crate) fn get_snapshot_file_name(file_number: u64) -> String {
    format_file_name(file_number, "snapshot")
}

/// A catalog with its files open.
#[derive(Clone)]
pub(crate) struct Snapshots {
    pub catalog: SnapshotCatalog,
    files: BTreeMap<u64, DiskFile>,
}

impl Snapshots {
    pub fn open(directory: &StoreDirectory, catalog: SnapshotCatalog) -> Result<Self> {
        let mut files = BTreeMap::new();
        for (&number, &length) in &catalog.file_lengths {
            let file = directory.open_file(&get_snapshot_file_name(number))?;
            read_required(&file, length.saturating_sub(1), length.min(1) as usize)?;
            files.insert(number, file);
        }
        for ValueLocation { file_number, offset, length, .. } in catalog.values.values() {
            let file_length = catalog.file_lengths.get(file_number);
            if file_length.is_none_or(|file_length| offset.saturating_add(*length) > *file_length) {
                let path = directory.path.join(get_snapshot_file_name(*file_number));
                let reason = format!("the file has no {length} bytes at offset {offset}");
                return Err(StoreError::corrupt(&path, reason));
            }
        }
        Ok(Self { catalog, files })
    }

    pub fn list_ids(&self, namespace: u8) -> Vec<[u8; 32]> {
        let keys = (namespace, [0; 32])..=(namespace, [u8::MAX; 32]);
        self.catalog.values.range(keys).map(|((_, id), _)| *id).collect()
    }

    pub fn get_value_length(&self, key: &SnapshotKey) -> Option<u64> {
        self.catalog.values.get(key).map(|location| location.length)
    }

    pub fn read_value(&self, key: &SnapshotKey) -> Result<Option<Vec<u8>>> {
        let blocks = self.catalog.values.get(key).map(|location| self.read_blocks(*location));
        blocks.map(|blocks| Ok(blocks.collect::<Result<Vec<_>>>()?.concat())).transpose()
    }

    /// Decodes the value of `key` without holding all of its encoding in memory.
    pub fn decode_value<T: BorshDeserialize>(&self, key: &SnapshotKey) -> Result<Option<T>> {
        self.parse_value(key, T::deserialize_reader)
    }

    /// Like [`Self::decode_value`], with a `parse` that must consume the whole value.
    pub fn parse_value<T>(
        &self,
        key: &SnapshotKey,
        parse: impl FnOnce(&mut ValueReader) -> io::Result<T>,
    ) -> Result<Option<T>> {
        let Some(&location) = self.catalog.values.get(key) else { return Ok(None) };
        // The decoder must not see a block before the checksum has covered it.
        if location.length > BLOCK_BYTES {
            self.verify_value(location)?;
        }
        let mut reader = ValueReader::new(self.read_blocks(location));
        let result = parse(&mut reader).and_then(|value| match reader.read(&mut [0])? {
            0 => Ok(value),
            _ => Err(io::Error::other("it has trailing bytes")),
        });
        let result = result.map_err(|error| {
            let reason = format!("a value in namespace {} is malformed: {error}", key.0);
            StoreError::corrupt(self.files[&location.file_number].get_path(), reason)
        });
        reader.error.map_or(result.map(Some), Err)
    }

    /// Verifies one value per item, and yields its length.
    pub fn scrub_values(self: Arc<Self>) -> impl Iterator<Item = Result<u64>> {
        let locations = Vec::from_iter(self.catalog.values.values().copied());
        locations
            .into_iter()
            .map(move |location| self.verify_value(location).map(|()| location.length))
    }

    fn verify_value(&self, location: ValueLocation) -> Result<()> {
        self.read_blocks(location).try_for_each(|block| block.map(drop))
    }

    /// Yields at least one block, and an error instead of the last if the value fails its checksum.
    fn read_blocks(
        &self,
        location: ValueLocation,
    ) -> impl Iterator<Item = Result<Vec<u8>>> + use<> {
        let ValueLocation { file_number, offset, length, checksum } = location;
        let (file, mut hasher) = (self.files[&file_number].clone(), start_checksum(offset));
        (0..length.max(1)).step_by(BLOCK_BYTES as usize).map(move |start| {
            let end = length.min(start + BLOCK_BYTES);
            let block = read_required(&file, offset + start, (end - start) as usize)?;
            hasher.update(&block);
            if end == length && hasher.clone().finalize() != checksum {
                let reason = format!("the value at offset {offset} fails its checksum");
                return Err(StoreError::corrupt(file.get_path(), reason));
            }
            Ok(block)
        })
    }
}

/// Reads consecutive blocks, and keeps the error that has ended them.
pub struct ValueReader {
    blocks: Box<dyn Iterator<Item = Result<Vec<u8>>>>,
    block: Cursor<Vec<u8>>,
    error: Option<StoreError>,
}

impl ValueReader {
    fn new(blocks: impl Iterator<Item = Result<Vec<u8>>> + 'static) -> Self {
        Self { blocks: Box::new(blocks), block: Cursor::default(), error: None }
    }
}

impl Read for ValueReader {
    #[inline]
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        if self.block.position() == self.block.get_ref().len() as u64 {
            match self.blocks.next() {
                Some(Ok(block)) => self.block = Cursor::new(block),
                Some(Err(error)) => {
                    self.error = Some(error);
                    return Err(io::ErrorKind::Other.into());
                }
                None => {}
            }
        }
        self.block.read(output)
    }
}

/// Collects the snapshot values that one checkpoint changes.
pub struct SnapshotWriter {
    snapshots: Snapshots,
    file_number: u64,
    writer: RegionWriter,
    disk: Disk,
    room: CheckpointRoom,
}

/// Appends one value to a checkpoint's file. A large value goes to the device in steps, because
/// one fsync of all of it would delay the Raft commits there.
pub struct ValueWriter<'a> {
    snapshot: &'a mut SnapshotWriter,
    hasher: crc32fast::Hasher,
    written_back_end: u64,
}

impl Write for ValueWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let SnapshotWriter { snapshots, file_number, writer, disk, room } = self.snapshot;
        let bytes = &bytes[..bytes.len().min(WRITE_BACK_BYTES as usize)];
        self.hasher.update(bytes);
        room.record_write(bytes.len() as u64);
        writer.write(bytes)?;
        let range = self.written_back_end..writer.get_offset();
        if range.end - range.start >= WRITE_BACK_BYTES {
            writer.flush()?;
            self.written_back_end = range.end;
            snapshots.files[file_number].start_write_back(range);
            if !disk.pacing.is_suspended() {
                std::thread::sleep(WRITE_BACK_PAUSE);
            }
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl SnapshotWriter {
    pub(crate) fn create(
        directory: &StoreDirectory,
        mut snapshots: Snapshots,
        file_number: u64,
    ) -> Result<Self> {
        let file = directory.create_file(&get_snapshot_file_name(file_number))?;
        let writer = RegionWriter::new(&file, 0);
        snapshots.files.insert(file_number, file);
        let (disk, room) = (directory.disk.clone(), CheckpointRoom::new(&directory.disk));
        Ok(Self { snapshots, file_number, writer, disk, room })
    }

    /// Sets the value of `key`.
    pub fn put_value(&mut self, key: SnapshotKey, value: &[u8]) -> Result<()> {
        self.stream_value(key, |output| output.write_all(value))
    }

    /// Sets the value of `key` to what `write` writes, without holding all of it in memory.
    pub fn stream_value(
        &mut self,
        key: SnapshotKey,
        write: impl FnOnce(&mut ValueWriter<'_>) -> io::Result<()>,
    ) -> Result<()> {
        let offset = self.writer.get_offset();
        let mut output = ValueWriter {
            hasher: start_checksum(offset),
            written_back_end: offset,
            snapshot: self,
        };
        write(&mut output)?;
        let checksum = output.hasher.finalize();
        let (file_number, length) = (self.file_number, self.writer.get_offset() - offset);
        self.snapshots
            .catalog
            .values
            .insert(key, ValueLocation { file_number, offset, length, checksum });
        Ok(())
    }

    /// Returns the length of the value that `key` has so far.
    pub fn get_value_length(&self, key: &SnapshotKey) -> Option<u64> {
        self.snapshots.get_value_length(key)
    }

    /// Removes the value of `key`, if it has one.
    pub fn remove_value(&mut self, key: &SnapshotKey) {
        self.snapshots.catalog.values.remove(key);
    }

    /// Compacts sparse files into the new one, syncs it and returns the resulting values. Drop the
    /// room once the replaced files have been removed.
    pub(crate) fn finish(
        mut self,
        directory: &StoreDirectory,
    ) -> Result<(Snapshots, CheckpointRoom)> {
        let compacted_numbers = self.select_files_to_compact();
        let mut moved_values = self.snapshots.catalog.values.clone();
        moved_values.retain(|_, location| compacted_numbers.contains(&location.file_number));
        for (key, location) in moved_values {
            let mut reader = ValueReader::new(self.snapshots.read_blocks(location));
            let result = self.stream_value(key, |output| io::copy(&mut reader, output).map(drop));
            reader.error.map_or(result, Err)?;
        }
        for number in compacted_numbers {
            self.snapshots.files.remove(&number);
            self.snapshots.catalog.file_lengths.remove(&number);
        }
        self.writer.flush()?;
        directory.sync_file(&self.snapshots.files[&self.file_number])?;
        self.snapshots.catalog.file_lengths.insert(self.file_number, self.writer.get_offset());
        Ok((self.snapshots, self.room))
    }

    /// Selects the files that are at most half live, and the smallest ones beyond the file limit.
    fn select_files_to_compact(&self) -> Vec<u64> {
        let SnapshotCatalog { file_lengths, values } = &self.snapshots.catalog;
        let mut live_lengths = BTreeMap::<u64, u64>::new();
        for location in values.values() {
            *live_lengths.entry(location.file_number).or_default() += location.length;
        }
        let get_live_length = |number: &u64| live_lengths.get(number).copied().unwrap_or(0);
        let (mut selected, mut kept): (Vec<u64>, Vec<u64>) = file_lengths
            .keys()
            .partition(|number| get_live_length(number) * 2 <= file_lengths[number]);
        kept.sort_by_key(get_live_length);
        selected.extend(&kept[..(kept.len() + 1).saturating_sub(MAX_SNAPSHOT_FILES)]);
        selected
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn value_of_several_blocks_is_decoded_after_a_compaction_and_never_if_it_is_damaged() {
        let path = tempfile::tempdir().unwrap();
        let directory = StoreDirectory::new(path.path(), Disk::new());
        let (key, filler_key) = ((0, [0; 32]), (1, [0; 32]));
        let expected = Vec::from_iter(0..300_000u64);
        let empty = Snapshots::open(&directory, SnapshotCatalog::default()).unwrap();
        let mut writer = SnapshotWriter::create(&directory, empty, 0).unwrap();
        writer.put_value(filler_key, &vec![0; 3 << 20]).unwrap();
        writer.put_value(key, &borsh::to_vec(&expected).unwrap()).unwrap();
        let compact = |snapshots, file_number| {
            let mut writer = SnapshotWriter::create(&directory, snapshots, file_number)?;
            writer.remove_value(&filler_key);
            writer.finish(&directory).map(|(snapshots, _)| snapshots)
        };
        let (first, _) = writer.finish(&directory).unwrap();
        let second = compact(first.clone(), 1).unwrap();
        assert_eq!(Vec::from_iter(second.files.keys()), [&1]);
        assert_eq!(second.decode_value(&key).unwrap(), Some(expected));

        first.files[&0].write_all_at(&[0xff], (3 << 20) + 100).unwrap();
        assert!(first.decode_value::<Vec<u64>>(&key).is_err_and(|error| error.is_corruption()));
        assert!(compact(first, 2).is_err_and(|error| error.is_corruption()));
    }

    #[test]
    fn value_outside_the_catalog_files_is_corruption() {
        let path = tempfile::tempdir().unwrap();
        std::fs::write(path.path().join(get_snapshot_file_name(0)), [0; 8]).unwrap();
        let directory = StoreDirectory::new(path.path(), Disk::new());
        let open_with_value = |file_number, length| {
            let location = ValueLocation { file_number, offset: 1, length, checksum: 0 };
            let values = [((0, [0; 32]), location)].into();
            Snapshots::open(&directory, SnapshotCatalog { file_lengths: [(0, 8)].into(), values })
        };
        assert!(open_with_value(0, 7).is_ok());
        for (file_number, length) in [(1, 7), (0, 8), (0, u64::MAX)] {
            assert!(open_with_value(file_number, length).is_err_and(|error| error.is_corruption()));
        }
    }
}
