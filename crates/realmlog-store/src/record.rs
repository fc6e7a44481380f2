//! The framing of records and bodies, and the on-disk dictionary.
//!
//! A record is `checksum: u32, payload length: u32, reference checksum: u32, payload`. A repeated
//! 32-byte value in a payload is the distance back to an earlier literal copy in the log, so any
//! record can be decoded without a dictionary in memory. The reference checksum covers the values
//! reached that way, since they lie outside the record.
//!
//! A body is `marker: u8, checksum: u32, bytes`. Erasure inverts the marker and zeroes the rest.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::codec::{EncodeDictionary, ValueClass, hash_value, write_literal, write_varint};
use crate::store::BodyLog;

pub(crate) const RECORD_HEADER_BYTES: usize = 12;
pub(crate) const BODY_HEADER_BYTES: usize = 5;
pub(crate) const PRESENT_BODY_MARKER: u8 = 0xb7;
pub(crate) const ERASED_BODY_MARKER: u8 = !PRESENT_BODY_MARKER;

/// Keeps a reference within four bytes, and within the neighbouring segment.
const MAX_REFERENCE_DISTANCE: u64 = 64 * 1024 * 1024;
const IDENTIFIER_SLOT_BITS: u32 = 15;
const TRANSIENT_SLOT_BITS: u32 = 13;

/// A record whose checksum has been verified.
#[derive(Clone, Debug)]
pub struct Record {
    /// The record's location in the record log.
    pub location: u64,
    /// The location of the record after it.
    pub next_location: u64,
    /// The encoded content.
    pub payload: Bytes,
    pub(crate) reference_checksum: u32,
}

/// Where a body is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct BodyLocation {
    /// The log that holds the body.
    pub log: BodyLog,
    /// The location of its header in that log.
    pub location: u64,
    /// Its length without the header.
    pub length: u32,
}

impl BodyLocation {
    pub(crate) fn get_range(&self) -> Range<u64> {
        self.location..self.location + BODY_HEADER_BYTES as u64 + u64::from(self.length)
    }
}

/// Direct-mapped tables, one per [`ValueClass`], of literals with their locations. Location zero,
/// which is inside a record header, marks an empty slot.
#[derive(Default)]
pub(crate) struct LiteralTable([Vec<([u8; 32], u64)>; 2]);

impl LiteralTable {
    pub fn prefetch_slot(&mut self, class: ValueClass, value: &[u8; 32]) {
        realmlog_crypto::prefetch_value(self.get_slot(class, hash_value(value)));
    }

    fn get_slot(&mut self, class: ValueClass, hash: u32) -> &mut ([u8; 32], u64) {
        let slot_bits = match class {
            ValueClass::Identifier => IDENTIFIER_SLOT_BITS,
            ValueClass::Transient => TRANSIENT_SLOT_BITS,
        };
        let slots = &mut self.0[class as usize];
        if slots.is_empty() {
            slots.resize(1 << slot_bits, ([0; 32], 0));
        }
        &mut slots[(hash >> (u32::BITS - slot_bits)) as usize]
    }
}

/// Recently read literals by location, which saves readers one system call per reference.
#[derive(Default)]
pub(crate) struct LiteralCache(LiteralTable);

impl LiteralCache {
    pub fn get_value(&mut self, class: ValueClass, location: u64) -> Option<[u8; 32]> {
        let (value, cached_location) = *self.get_slot(class, location);
        (cached_location == location).then_some(value)
    }

    pub fn insert(&mut self, class: ValueClass, location: u64, value: [u8; 32]) {
        *self.get_slot(class, location) = (value, location);
    }

    fn get_slot(&mut self, class: ValueClass, location: u64) -> &mut ([u8; 32], u64) {
        self.0.get_slot(class, (location.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32)
    }
}

/// The dictionary for encoding one record.
pub struct RecordEncoder<'a> {
    pub(crate) literals: &'a mut LiteralTable,
    /// The location of the first byte of the output buffer.
    pub(crate) buffer_location: u64,
    pub(crate) reference_checksum: u32,
}

impl RecordEncoder<'_> {
    /// Appends the plain 32 bytes of `value`, and lets later values refer to them.
    pub fn write_referable(&mut self, class: ValueClass, value: &[u8; 32], output: &mut Vec<u8>) {
        let location = self.buffer_location + output.len() as u64;
        *self.literals.get_slot(class, hash_value(value)) = (*value, location);
        output.extend_from_slice(value);
    }
}

impl EncodeDictionary for RecordEncoder<'_> {
    fn encode_value(&mut self, class: ValueClass, value: &[u8; 32], output: &mut Vec<u8>) {
        let hash = hash_value(value);
        let location = self.buffer_location + output.len() as u64;
        let (literal, literal_location) = self.literals.get_slot(class, hash);
        let distance = location - *literal_location;
        if *literal_location != 0 && literal == value && distance <= MAX_REFERENCE_DISTANCE {
            write_varint(distance, output);
            self.reference_checksum = extend_reference_checksum(self.reference_checksum, hash);
        } else {
            write_literal(value, output);
            (*literal, *literal_location) = (*value, location + 1);
        }
    }
}

/// Adds the [`hash_value`] of one referenced value to a record's reference checksum.
pub(crate) fn extend_reference_checksum(checksum: u32, value_hash: u32) -> u32 {
    (checksum.rotate_left(5) ^ value_hash).wrapping_mul(0x9e37_79b1)
}
