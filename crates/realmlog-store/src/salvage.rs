//! Reading what is intact in a damaged store.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use crate::disk::Disk;
use crate::error::Result;
use crate::files::{StoreDirectory, compute_checksum, decode_integer};
use crate::manifest::{Manifest, ReferencedFile};
use crate::reader::StoreReader;
use crate::record::{RECORD_HEADER_BYTES, Record};
use crate::segment_log::LogExtent;
use crate::store::{LOG_EXTENSIONS, RECORD_LOG, Store};

const SEARCH_BLOCK_BYTES: usize = 64 << 10;
/// No record is longer. Bounds the checksum work for each offset of a search.
const MAX_RECORD_BYTES: u64 = 4 << 20;

/// What [`StoreReader::scan_record`] has found.
pub enum ScannedRecord {
    /// A record with a valid checksum.
    Intact(Record),
    /// The locations up to the next such record, or to the end of the scan.
    Damaged(Range<u64>),
}

impl Store {
    /// Opens the damaged store in `path` for reading records, bodies and snapshot values, and for
    /// [`Store::discard_bodies`]. It has no index. Missing bytes read as zeros, and so fail their checksums.
    ///
    /// Without a readable manifest, the store has no checkpoint and no packs.
    pub fn open_damaged(path: &Path, disk: Disk) -> Result<Self> {
        let directory = Arc::new(StoreDirectory::new(path, disk));
        let stored = Manifest::load(&directory).or_else(|_| Manifest::load_copy(&directory));
        let mut manifest = match stored {
            Err(error) if error.is_corruption() => Manifest::default(),
            result => result?,
        };
        manifest.runs.clear();
        let checkpoint_ends = manifest.get_ends();
        let names = directory.list_file_names()?;
        for (extent, extension) in manifest.logs.iter_mut().zip(LOG_EXTENSIONS) {
            include_later_segments(extent, extension, &names, &directory)?;
        }
        let record_starts = &mut manifest.logs[RECORD_LOG].segment_starts;
        if record_starts.first() > Some(&0) {
            record_starts.insert(0, 0);
        }
        for ReferencedFile { name, length } in manifest.list_files() {
            let file = directory.disk.open_or_create_file(&path.join(name))?;
            if file.get_length()? < length {
                file.set_length(length)?;
            }
        }
        let store = Self::open_files(directory, manifest, u64::MAX)?;
        store.state.lock().checkpoint_ends = checkpoint_ends;
        Ok(store)
    }

    /// Returns whether the directory has packs although [`Store::open_damaged`] found no manifest.
    pub fn has_unreadable_packs(&self) -> Result<bool> {
        Ok(self.manifest.lock().checkpoint_number == 0
            && self.directory.list_file_names()?.iter().any(|name| name.contains(".pack.")))
    }

    /// Returns whether `locations` of the record log end the log like an interrupted write: inside a
    /// record, or with zeros.
    pub fn is_torn_end(&self, locations: &Range<u64>) -> Result<bool> {
        if locations.end < self.get_ends().get_record_end() {
            return Ok(false);
        }
        let length = locations.end - locations.start;
        let mut bytes = self.read_record_bytes(locations.start, MAX_RECORD_BYTES as usize)?;
        let Some(payload_length) = bytes.len().checked_sub(RECORD_HEADER_BYTES) else {
            return Ok(true);
        };
        if bytes[payload_length..].iter().all(|byte| *byte == 0) {
            return Ok(true);
        }
        let is_truncated = decode_integer(&bytes[4..8]) + RECORD_HEADER_BYTES as u64 > length;
        // A whole record whose length field is damaged also looks truncated.
        bytes[4..8].copy_from_slice(&(payload_length as u32).to_le_bytes());
        Ok(is_truncated
            && bytes[..4] != compute_checksum(locations.start, &bytes[4..]).to_le_bytes())
    }

    /// Makes references to the given locations read the given values, until the store is closed.
    pub fn restore_literals(&self, literals: impl IntoIterator<Item = (u64, [u8; 32])>) {
        self.restored_literals.get_or_init(Default::default).write().extend(literals);
    }

    /// Returns the value that [`Store::restore_literals`] has set for `location`.
    #[inline]
    pub fn get_restored_literal(&self, location: u64) -> Option<[u8; 32]> {
        self.restored_literals.get()?.read().get(&location).copied()
    }

    /// Returns all values that [`Store::restore_literals`] has set.
    pub fn list_restored_literals(&self) -> BTreeMap<u64, [u8; 32]> {
        self.restored_literals.get().map(|literals| literals.read().clone()).unwrap_or_default()
    }

    /// Reads up to `max_length` unverified bytes of the record log.
    pub fn read_record_bytes(&self, location: u64, max_length: usize) -> Result<Vec<u8>> {
        let slice = self.state.lock().logs[RECORD_LOG].locate(location, max_length)?;
        slice.read()
    }

    /// Returns the end of the segment of the record log that holds `location`.
    fn find_segment_end(&self, location: u64) -> u64 {
        let state = self.state.lock();
        let log = &state.logs[RECORD_LOG];
        let mut ends = log.get_written_extent().list_segments().map(|segment| segment.end);
        ends.find(|end| *end > location).unwrap_or(log.get_end())
    }
}

/// Extends `extent` over every segment file from its last one on. Each ends where the next starts.
fn include_later_segments(
    extent: &mut LogExtent,
    extension: &str,
    names: &[String],
    directory: &StoreDirectory,
) -> Result<()> {
    let parse_start = |name: &String| {
        u64::from_str_radix(name.strip_suffix(extension)?.strip_suffix('.')?, 16).ok()
    };
    let mut starts = Vec::from_iter(names.iter().filter_map(parse_start));
    starts.retain(|start| *start >= extent.end);
    starts.sort_unstable();
    extent.segment_starts.extend(starts);
    if let Some(&start) = extent.segment_starts.last()
        && !extent.packs.contains_key(&start)
        && let name = extent.get_file_name(start, extension)
        && names.contains(&name)
    {
        extent.end = extent.end.max(start + directory.open_file(&name)?.get_length()?);
    }
    Ok(())
}

impl StoreReader<'_> {
    /// Like [`Self::read_next_record`], and moves the start of `locations` past damaged bytes too.
    pub fn scan_record(&mut self, locations: &mut Range<u64>) -> Result<Option<ScannedRecord>> {
        match self.read_next_record(locations) {
            Err(error) if error.is_corruption() => {
                let start = locations.start;
                locations.start = self.find_intact_record(start + 1..locations.end)?;
                Ok(Some(ScannedRecord::Damaged(start..locations.start)))
            }
            result => Ok(result?.map(ScannedRecord::Intact)),
        }
    }

    /// Returns the first of `locations` at which a record has a valid checksum, or else their end. A
    /// checksum depends on the location, so no copy of a record inside another one matches.
    fn find_intact_record(&mut self, mut locations: Range<u64>) -> Result<u64> {
        while !locations.is_empty() {
            let block = match self.read_search_block(&mut locations) {
                // The file is missing or truncated, or the table of its pack is damaged.
                Err(error) if error.is_corruption() => {
                    let end = self.get_store().find_segment_end(locations.start);
                    locations.start = end.clamp(locations.start + 1, locations.end);
                    continue;
                }
                result => result?,
            };
            for (location, header) in locations.clone().zip(block.windows(RECORD_HEADER_BYTES)) {
                if (1..=MAX_RECORD_BYTES).contains(&decode_integer(&header[4..8])) {
                    match self.read_local_record(location) {
                        Ok(Some(_)) => return Ok(location),
                        Err(error) if !error.is_corruption() => return Err(error),
                        _ => {}
                    }
                }
            }
            locations.start += block.len().saturating_sub(RECORD_HEADER_BYTES - 1).max(1) as u64;
        }
        Ok(locations.end)
    }

    /// Moves the start of `locations` to the next stored records, and reads from there. A pack holds
    /// only some locations.
    fn read_search_block(&self, locations: &mut Range<u64>) -> Result<Vec<u8>> {
        while !locations.is_empty() {
            if self.seek_record(locations)? {
                let mut state = self.get_store().state.lock();
                let slice = state.logs[RECORD_LOG].locate(locations.start, SEARCH_BLOCK_BYTES)?;
                drop(state);
                return Ok(crate::filter_local(slice.read())?.unwrap_or_default());
            }
        }
        Ok(Vec::new())
    }
}
