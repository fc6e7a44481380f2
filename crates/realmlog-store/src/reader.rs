//! Reading records and bodies, with read-ahead for sequential access.

use std::cell::OnceCell;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use crate::codec::{CodecError, DecodeDictionary, ValueClass, hash_value, read_array, read_varint};
use crate::error::{Result, StoreError, filter_local};
use crate::files::{compute_checksum, decode_integer};
use crate::literal_cache::LiteralCache;
use crate::pack::RangeKind;
use crate::record::{
    BODY_HEADER_BYTES, BodyLocation, ERASED_BODY_MARKER, PRESENT_BODY_MARKER, RECORD_HEADER_BYTES,
    Record, extend_reference_checksum,
};
use crate::segment_log::LogSlice;
use crate::store::{LOG_COUNT, LOG_EXTENSIONS, RECORD_LOG, Store};

const MIN_READ_AHEAD_BYTES: usize = 1024;
const MAX_READ_AHEAD_BYTES: usize = 64 * 1024;
/// A record often refers to several values of one earlier record, such as a signature and its path.
const LITERAL_READ_BYTES: usize = 512;
/// A read that skips at most this much counts as sequential and doubles the read-ahead.
const MAX_SEQUENTIAL_GAP_BYTES: u64 = 4096;

/// The most recently read bytes of one log.
#[derive(Default)]
struct Window {
    location: u64,
    bytes: Bytes,
    read_ahead_bytes: usize,
    /// Whether the bytes are a substitute record, and not those that were appended at `location`.
    is_substitute: bool,
}

impl Window {
    fn get_slice(&self, location: u64, length: usize) -> Option<&[u8]> {
        let offset = location.checked_sub(self.location)? as usize;
        self.bytes.get(offset..offset + length)
    }
}

/// A short-lived cursor for the reads of one request.
pub struct StoreReader<'a> {
    store: &'a Store,
    windows: [Window; LOG_COUNT],
    /// The bytes from the last literal that was read from a file.
    literal_window: Window,
    literal_cache: OnceCell<Arc<LiteralCache>>,
    /// The locations of the literals that were decoded, if they are being tracked.
    references: Option<Vec<u64>>,
}

impl Store {
    /// Creates a reader. It allocates nothing until it is used.
    pub fn create_reader(&self) -> StoreReader<'_> {
        StoreReader {
            store: self,
            windows: Default::default(),
            literal_window: Window::default(),
            literal_cache: OnceCell::new(),
            references: None,
        }
    }

    /// Returns whether retention has removed `body`.
    pub fn is_body_expired(&self, body: &BodyLocation) -> bool {
        body.location < self.state.lock().logs[body.log as usize].get_written_extent().start
    }
}

impl<'a> StoreReader<'a> {
    /// Returns the store that this reads.
    pub fn get_store(&self) -> &'a Store {
        self.store
    }

    /// Reads the record at `location` and verifies its checksum.
    pub fn read_record(&mut self, location: u64) -> Result<Record> {
        self.read_record_once(location).or_else(|error| {
            if !error.is_corruption() {
                return Err(error);
            }
            // A compaction may have substituted the record after its header was read.
            self.windows[RECORD_LOG] = Window::default();
            self.read_record_once(location)
        })
    }

    /// Like [`Self::read_record`], and returns `None` if the record has been released.
    pub fn read_local_record(&mut self, location: u64) -> Result<Option<Record>> {
        filter_local(self.read_record(location))
    }

    /// Reads the first record of `locations` that has not been released, and moves their start
    /// past it. They start at a record or where this method has left them.
    pub fn read_next_record(&mut self, locations: &mut Range<u64>) -> Result<Option<Record>> {
        while !locations.is_empty() {
            if locations.start < self.store.get_compacted_end() && !self.seek_record(locations)? {
                continue;
            }
            if let Some(record) = self.read_local_record(locations.start)? {
                locations.start = record.next_location;
                return Ok(Some(record));
            }
        }
        Ok(None)
    }

    /// Moves the start of `locations` toward the next stored record. Returns whether it is there.
    pub(crate) fn seek_record(&self, locations: &mut Range<u64>) -> Result<bool> {
        let Range { start, end } = *locations;
        let max_length = (end - start).min(u32::MAX.into()) as usize;
        let slice = self.store.state.lock().logs[RECORD_LOG].locate(start, max_length)?;
        let LogSlice::Packed { pack, length, .. } = slice else { return Ok(true) };
        let mut ranges = pack.list_ranges_from(start);
        let found =
            ranges.find(|range| !matches!(range, Ok(range) if range.kind == RangeKind::Literals));
        let found = found.transpose()?.map(|range| range.location.max(start));
        locations.start = found.unwrap_or(start + length as u64).min(end);
        Ok(found.is_some() && !locations.is_empty())
    }

    /// Returns the locations of the literals that were decoded since the previous call.
    pub fn take_references(&mut self) -> Vec<u64> {
        self.references.replace(Vec::new()).unwrap_or_default()
    }

    fn read_record_once(&mut self, location: u64) -> Result<Record> {
        let header = self.read_bytes(RECORD_LOG, location, RECORD_HEADER_BYTES)?;
        let length = RECORD_HEADER_BYTES + decode_integer(&header[4..8]) as usize;
        let bytes = self.read_bytes(RECORD_LOG, location, length)?;
        if bytes[..4] != compute_checksum(location, &bytes[4..]).to_le_bytes() {
            return Err(self.build_error(RECORD_LOG, location, "fails its checksum"));
        }
        Ok(Record {
            location,
            next_location: location + length as u64,
            reference_checksum: decode_integer(&bytes[8..12]) as u32,
            payload: bytes.slice(RECORD_HEADER_BYTES..),
            is_substitute: self.windows[RECORD_LOG].is_substitute,
        })
    }

    /// Reads up to `max_count` times the length of `record` from the bytes before `location`, and
    /// yields, backwards, what would be the payloads of records of that length. Nothing is verified.
    pub fn read_preceding_payloads(
        &self,
        record: &Record,
        location: u64,
        max_count: usize,
    ) -> Result<impl Iterator<Item = (u64, Bytes)> + use<>> {
        let record_bytes = RECORD_HEADER_BYTES + record.payload.len();
        let count = max_count.min(location as usize / record_bytes);
        let start = location - (count * record_bytes) as u64;
        let slice = self.store.state.lock().logs[RECORD_LOG].locate(start, count * record_bytes)?;
        let bytes = Bytes::from(filter_local(slice.read())?.unwrap_or_default());
        // A read ends early at the end of a segment.
        let count = if bytes.len() == count * record_bytes { count } else { 0 };
        Ok((0..count).rev().map(move |index| {
            let offset = index * record_bytes;
            let payload = bytes.slice(offset + RECORD_HEADER_BYTES..offset + record_bytes);
            (start + offset as u64, payload)
        }))
    }

    /// Decodes the whole payload of `record` with `decode` and verifies the values it refers to.
    pub fn decode_record<T>(
        &mut self,
        record: &Record,
        decode: impl FnOnce(&mut &[u8], &mut RecordDecoder<'_, 'a>) -> Result<T, CodecError>,
    ) -> Result<T> {
        let mut decoder = self.create_decoder(record);
        let result = decode(&mut &record.payload[..], &mut decoder);
        let RecordDecoder { reference_checksum, read_error, .. } = decoder;
        let reason = match (result, read_error) {
            (_, Some(error)) => return Err(error),
            (Ok(value), _) if reference_checksum == record.reference_checksum => return Ok(value),
            (Ok(_), _) => "refers to a damaged value".to_owned(),
            (Err(error), _) => format!("cannot be decoded: {error}"),
        };
        Err(self.build_error(RECORD_LOG, record.location, &reason))
    }

    /// Like [`Self::decode_record`] for a `decode` that skips some references. The values that it
    /// does read are then unverified. Returns `None` after any error.
    pub fn decode_unverified<T>(
        &mut self,
        record: &Record,
        decode: impl FnOnce(&mut &[u8], &mut RecordDecoder<'_, 'a>) -> Result<T, CodecError>,
    ) -> Option<T> {
        decode(&mut &record.payload[..], &mut self.create_decoder(record)).ok()
    }

    /// Like [`Self::decode_unverified`], but reads no literal. Each dictionary value decodes as an input
    /// of [`parse_reference_location`].
    pub fn decode_reference_locations<T>(
        &mut self,
        record: &Record,
        decode: impl FnOnce(&mut &[u8], &mut RecordDecoder<'_, 'a>) -> Result<T, CodecError>,
    ) -> Option<T> {
        let mut decoder = RecordDecoder { yields_locations: true, ..self.create_decoder(record) };
        decode(&mut &record.payload[..], &mut decoder).ok()
    }

    fn create_decoder(&mut self, record: &Record) -> RecordDecoder<'_, 'a> {
        RecordDecoder {
            reader: self,
            record_end: record.next_location,
            reference_checksum: 0,
            read_error: None,
            yields_locations: false,
        }
    }

    /// Reads a body. Returns `None` if it has been erased or has expired.
    ///
    /// A body that is marked as erased stays readable while its checksum is valid: an export can
    /// hold the marker without the record that caused it.
    pub fn read_body(&mut self, body: &BodyLocation) -> Result<Option<Bytes>> {
        self.read_body_once(body).or_else(|_| {
            // The read may have overlapped an erasure or an expiry.
            if self.store.is_body_expired(body) {
                return Ok(None);
            }
            self.windows[body.log as usize] = Window::default();
            self.read_body_once(body)
        })
    }

    /// Fails unless `body`, which reads as erased, has expired or is zeroed entirely.
    pub fn require_complete_erasure(&mut self, body: &BodyLocation) -> Result<()> {
        let (log, location) = (body.log as usize, body.location);
        let result = self.read_bytes(log, location, BODY_HEADER_BYTES + body.length as usize);
        if self.store.is_body_expired(body) || result?[1..].iter().all(|byte| *byte == 0) {
            return Ok(());
        }
        Err(self.build_error(log, location, "fails its checksum"))
    }

    fn read_body_once(&mut self, body: &BodyLocation) -> Result<Option<Bytes>> {
        let (log, location) = (body.log as usize, body.location);
        let bytes = self.read_bytes(log, location, BODY_HEADER_BYTES + body.length as usize)?;
        let content = bytes.slice(BODY_HEADER_BYTES..);
        let is_intact = || bytes[1..5] == compute_checksum(location, &content).to_le_bytes();
        match bytes[0] {
            ERASED_BODY_MARKER if bytes[1..5] == [0; 4] => Ok(None),
            ERASED_BODY_MARKER | PRESENT_BODY_MARKER if is_intact() => Ok(Some(content)),
            ERASED_BODY_MARKER if self.store.is_partly_erased(body, &bytes[1..])? => Ok(None),
            _ => Err(self.build_error(log, location, "fails its checksum")),
        }
    }

    fn read_bytes(&mut self, log: usize, location: u64, length: usize) -> Result<Bytes> {
        let window = &mut self.windows[log];
        if window.get_slice(location, length).is_none() {
            let window_end = window.location + window.bytes.len() as u64;
            let is_sequential =
                (window.location..window_end + MAX_SEQUENTIAL_GAP_BYTES).contains(&location);
            let read_ahead_bytes = if is_sequential { window.read_ahead_bytes * 2 } else { 0 }
                .clamp(MIN_READ_AHEAD_BYTES, MAX_READ_AHEAD_BYTES);
            let max_length = length.max(read_ahead_bytes);
            let slice = self.store.state.lock().logs[log].locate(location, max_length)?;
            let (bytes, kind) = slice.read_with_kind()?;
            let is_substitute = kind == RangeKind::Substitute;
            *window = Window { location, bytes: bytes.into(), read_ahead_bytes, is_substitute };
        }
        match window.get_slice(location, length) {
            Some(slice) => Ok(window.bytes.slice_ref(slice)),
            None => Err(self.build_error(log, location, "extends beyond its segment")),
        }
    }

    fn get_literal_cache(&self) -> &LiteralCache {
        self.literal_cache.get_or_init(|| self.store.literal_cache.lock().clone())
    }

    fn read_literal(&mut self, class: ValueClass, location: u64) -> Result<[u8; 32]> {
        let find_value = |window: &Window| window.get_slice(location, 32)?.first_chunk().copied();

        if let Some(references) = &mut self.references {
            references.push(location);
        }
        if let Some(value) = self.store.get_restored_literal(location) {
            return Ok(value);
        }
        if let Some(value) = Some(&self.windows[RECORD_LOG])
            .filter(|window| !window.is_substitute)
            .and_then(find_value)
            .or_else(|| self.get_literal_cache().get_value(class, location))
        {
            return Ok(value);
        }
        if find_value(&self.literal_window).is_none() {
            let slice =
                self.store.state.lock().logs[RECORD_LOG].locate(location, LITERAL_READ_BYTES)?;
            self.literal_window =
                Window { location, bytes: slice.read()?.into(), ..Window::default() };
        }
        let value = find_value(&self.literal_window)
            .ok_or_else(|| self.build_error(RECORD_LOG, location, "extends beyond its segment"))?;
        self.get_literal_cache().insert(class, location, value);
        Ok(value)
    }

    fn build_error(&self, log: usize, location: u64, reason: &str) -> StoreError {
        let name = LOG_EXTENSIONS[log];
        let reason = format!("the item at location {location:#x} of the {name} log {reason}");
        StoreError::corrupt(self.store.get_path(), reason)
    }
}

/// The dictionary for decoding one record.
pub struct RecordDecoder<'r, 'a> {
    reader: &'r mut StoreReader<'a>,
    record_end: u64,
    reference_checksum: u32,
    read_error: Option<StoreError>,
    yields_locations: bool,
}

/// Returns the location to which a `value` of [`StoreReader::decode_reference_locations`] refers.
/// Returns `None` for a literal, and for a hash that the decoder has derived.
pub fn parse_reference_location(value: &[u8; 32]) -> Option<u64> {
    let location = decode_integer(&value[..8]);
    (location > 0 && value[8..] == [0; 24]).then_some(location)
}

impl RecordDecoder<'_, '_> {
    /// Reverses [`crate::RecordEncoder::write_referable`], and caches the value for later records.
    pub fn read_referable(
        &mut self,
        class: ValueClass,
        input: &mut &[u8],
    ) -> Result<[u8; 32], CodecError> {
        let location = self.record_end - input.len() as u64;
        let value = read_array(input)?;
        self.reader.get_literal_cache().insert(class, location, value);
        Ok(value)
    }
}

impl DecodeDictionary for RecordDecoder<'_, '_> {
    fn decode_value(
        &mut self,
        class: ValueClass,
        input: &mut &[u8],
    ) -> Result<[u8; 32], CodecError> {
        let location = self.record_end - input.len() as u64;
        let distance = read_varint(input)?;
        if distance == 0 {
            return read_array(input)
                .map(|value| if self.yields_locations { [0; 32] } else { value });
        }
        let unknown_reference = CodecError::UnknownReference(distance);
        let Some(literal_location) = location.checked_sub(distance) else {
            return Err(unknown_reference);
        };
        if self.yields_locations {
            let mut value = [0; 32];
            value[..8].copy_from_slice(&literal_location.to_le_bytes());
            return Ok(value);
        }
        let value = self.reader.read_literal(class, literal_location).map_err(|error| {
            self.read_error = Some(error);
            unknown_reference
        })?;
        self.reference_checksum =
            extend_reference_checksum(self.reference_checksum, hash_value(&value));
        Ok(value)
    }
}
