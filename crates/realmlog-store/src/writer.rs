//! Appending records, bodies and index entries.

use parking_lot::MutexGuard;

use crate::error::Result;
use crate::files::compute_checksum;
use crate::index::IndexKey;
use crate::record::{
    BODY_HEADER_BYTES, BodyLocation, PRESENT_BODY_MARKER, RECORD_HEADER_BYTES, RecordEncoder,
};
use crate::store::{BodyLog, RECORD_LOG, Store, StoreState};
use crate::template::{Operation, TemplateBuffer};

/// Buffered bytes at which [`Store::reserve_buffer_space`] writes them.
const FLUSH_THRESHOLD_BYTES: usize = 256 * 1024;
/// Buffered bytes at which a full disk becomes an error.
const MAX_BUFFERED_BYTES: usize = 64 * 1024 * 1024;

/// Exclusive access for appends. They go to memory, cannot fail, and are readable as soon as the
/// writer is dropped. Reads block until then.
pub struct StoreWriter<'a> {
    pub(crate) state: MutexGuard<'a, StoreState>,
}

impl Store {
    /// Locks the store for appends. Call [`Store::reserve_buffer_space`] first.
    pub fn lock_writer(&self) -> StoreWriter<'_> {
        StoreWriter { state: self.state.lock() }
    }

    /// Writes the buffers if they are large. A caller does this before it changes its own state,
    /// so that a failure leaves both unchanged.
    pub fn reserve_buffer_space(&self) -> Result<()> {
        self.flush_with(|state, byte_count| {
            if byte_count > FLUSH_THRESHOLD_BYTES { state.start_flush(byte_count) } else { Ok(()) }
        })
    }

    /// Writes the buffers to the page cache. On a full disk they stay in memory, and this fails
    /// only once they reach their bound.
    pub fn flush(&self) -> Result<()> {
        self.flush_with(|state, _| state.flush())
    }

    fn flush_with(&self, flush: impl FnOnce(&mut StoreState, usize) -> Result<()>) -> Result<()> {
        let mut state = self.state.lock();
        let buffered_bytes: usize = state.logs.iter().map(|log| log.buffer.len()).sum();
        match flush(&mut state, buffered_bytes) {
            Err(error) if error.is_disk_full() && buffered_bytes < MAX_BUFFERED_BYTES => Ok(()),
            result => result,
        }
    }
}

impl Drop for StoreWriter<'_> {
    fn drop(&mut self) {
        self.state.update_buffer_room();
    }
}

impl StoreWriter<'_> {
    /// Returns the location of the next record.
    #[inline]
    pub fn get_record_end(&self) -> u64 {
        self.state.logs[RECORD_LOG].get_end()
    }

    /// Appends the record whose payload `encode` appends to its buffer, and returns its location.
    pub fn append_record(&mut self, encode: impl FnOnce(&mut RecordEncoder, &mut Vec<u8>)) -> u64 {
        self.append_record_with_template(None, encode)
    }

    /// Makes the next templates independent of all earlier ones.
    pub fn restart_templates(&mut self) {
        self.state.literals.restart_templates();
    }

    /// Like [`Self::append_record`], and appends the record's template to `template`.
    pub fn append_record_with_template(
        &mut self,
        template: Option<&mut TemplateBuffer>,
        encode: impl FnOnce(&mut RecordEncoder, &mut Vec<u8>),
    ) -> u64 {
        let StoreState { logs, literals, span_start, .. } = &mut *self.state;
        let location = logs[RECORD_LOG].get_end();
        let buffer = &mut logs[RECORD_LOG].buffer;
        let start = buffer.len();
        let buffer_location = location - start as u64;
        let mut encoder = RecordEncoder {
            literals,
            buffer_location,
            span_start: *span_start,
            reference_checksum: 0,
            template,
            plain_start: start + RECORD_HEADER_BYTES,
        };
        prefetch_spare_capacity(buffer);
        buffer.extend_from_slice(&[0; RECORD_HEADER_BYTES]);
        encode(&mut encoder, buffer);
        encoder.push_operation(Operation::END, 0, buffer);
        complete_record_header(&mut buffer[start..], location, encoder.reference_checksum);
        location
    }

    /// Appends the concatenation of `parts` to `log` as one body.
    pub fn append_body(&mut self, log: BodyLog, parts: &[&[u8]]) -> BodyLocation {
        let location = self.state.logs[log as usize].get_end();
        let buffer = &mut self.state.logs[log as usize].buffer;
        buffer.extend_from_slice(&[PRESENT_BODY_MARKER; BODY_HEADER_BYTES]);
        let start = buffer.len();
        for part in parts {
            buffer.extend_from_slice(part);
        }
        let checksum = compute_checksum(location, &buffer[start..]);
        buffer[start - 4..start].copy_from_slice(&checksum.to_le_bytes());
        BodyLocation { log, location, length: (buffer.len() - start) as u32 }
    }

    /// Makes the record at `location` a candidate for lookups of `key`.
    pub fn insert_key(&mut self, key: IndexKey, location: u64) {
        self.state.memtable.insert(key.0, location);
    }
}

/// Fills the first [`RECORD_HEADER_BYTES`] of `record`, which is stored at `location`.
#[inline]
pub(crate) fn complete_record_header(record: &mut [u8], location: u64, reference_checksum: u32) {
    let payload_length = u32::try_from(record.len() - RECORD_HEADER_BYTES)
        .expect("protocol limits keep a record below 4 GiB");
    record[4..8].copy_from_slice(&payload_length.to_le_bytes());
    record[8..12].copy_from_slice(&reference_checksum.to_le_bytes());
    let checksum = compute_checksum(location, &record[4..]);
    record[..4].copy_from_slice(&checksum.to_le_bytes());
}

/// Loads the part of `buffer` that the record after the next one will fill with many small stores.
fn prefetch_spare_capacity(buffer: &mut Vec<u8>) {
    buffer.spare_capacity_mut().get(384..896).into_iter().for_each(realmlog_crypto::prefetch_value);
}
