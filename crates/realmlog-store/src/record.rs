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
use realmlog_protocol::EvidenceId;

use crate::codec::{EncodeDictionary, ValueClass, hash_value, write_literal, write_varint};
use crate::prefetch::load_words;
use crate::store::BodyLog;
use crate::template::{Operation, TemplateBuffer};

/// The bytes of a record before its payload.
pub const RECORD_HEADER_BYTES: usize = 12;
pub(crate) const BODY_HEADER_BYTES: usize = 5;
pub(crate) const PRESENT_BODY_MARKER: u8 = 0xb7;
pub(crate) const ERASED_BODY_MARKER: u8 = !PRESENT_BODY_MARKER;

/// Keeps a reference within four bytes, and within the four segments before its own.
const MAX_REFERENCE_DISTANCE: u64 = (1 << 28) - 1;
const IDENTIFIER_SLOT_BITS: u32 = 15;
const TRANSIENT_SLOT_BITS: u32 = 13;
pub(crate) const SLOT_COUNT: usize = (1 << IDENTIFIER_SLOT_BITS) + (1 << TRANSIENT_SLOT_BITS);
/// Set in a slot's location if a template has carried its value.
const IS_IN_TEMPLATE: u64 = 1 << 63;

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
    pub(crate) is_substitute: bool,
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
pub(crate) struct LiteralTable(Vec<([u8; 32], u64)>);

impl LiteralTable {
    pub fn prefetch_slots(&self, slot_indexes: &[u16]) {
        let slots = slot_indexes.iter().filter_map(|index| self.0.get(usize::from(*index)));
        load_words(slots.map(|(value, location)| u64::from(value[0] ^ value[31]) ^ location));
    }

    /// Returns the slot that holds `value`, or else the older one of the two that can hold it.
    #[inline]
    fn select_identifier_slot(&mut self, value: &[u8; 32], hash: u32) -> u16 {
        let first_index = get_slot_index(ValueClass::Identifier, hash);
        let (first_value, first_location) = *self.get_slot(first_index);
        if first_value == *value {
            return first_index;
        }
        let (second_value, second_location) = self.get_slot(first_index ^ 1);
        let is_older = *second_location & !IS_IN_TEMPLATE < first_location & !IS_IN_TEMPLATE;
        first_index ^ u16::from((second_value == value) | is_older)
    }

    pub fn restart_templates(&mut self) {
        self.0.iter_mut().for_each(|(_, location)| *location &= !IS_IN_TEMPLATE);
    }

    #[inline]
    fn get_slot(&mut self, slot_index: u16) -> &mut ([u8; 32], u64) {
        if self.0.is_empty() {
            self.0 = vec![([0; 32], 0); SLOT_COUNT];
        }
        &mut self.0[usize::from(slot_index)]
    }
}

#[inline]
pub(crate) fn get_slot_index(class: ValueClass, hash: u32) -> u16 {
    let (first_index, slot_bits) = match class {
        ValueClass::Identifier => (0, IDENTIFIER_SLOT_BITS),
        ValueClass::Transient => (1 << IDENTIFIER_SLOT_BITS, TRANSIENT_SLOT_BITS),
    };
    first_index + (hash >> (u32::BITS - slot_bits)) as u16
}

/// The dictionary for encoding one record. It can also write the record's template.
pub struct RecordEncoder<'a> {
    pub(crate) literals: &'a mut LiteralTable,
    /// The location of the first byte of the output buffer.
    pub(crate) buffer_location: u64,
    /// The start of the open span. Only later literals can be referred to.
    pub(crate) span_start: u64,
    pub(crate) reference_checksum: u32,
    pub(crate) template: Option<&'a mut TemplateBuffer>,
    /// The output bytes from this offset are not in the template yet.
    pub(crate) plain_start: usize,
}

impl RecordEncoder<'_> {
    /// Appends `value`, as a reference if the log has its plain bytes at `known_location`.
    pub fn write_located_value(
        &mut self,
        value: &[u8; 32],
        known_location: Option<u64>,
        output: &mut Vec<u8>,
    ) {
        self.write_value(value, hash_value(value), known_location.unwrap_or(0), output);
    }

    /// Calls `write` for a field whose bytes depend on the store. A template holds only its `tag`.
    #[inline]
    pub fn write_local_field(
        &mut self,
        tag: u16,
        output: &mut Vec<u8>,
        write: impl FnOnce(u16, &mut Self, &mut Vec<u8>),
    ) {
        self.push_operation(Operation::LOCAL_FIELD, tag, output);
        write(tag, self, output);
        self.plain_start = output.len();
    }

    /// Appends a reference to `literal_location`, or else a literal. Returns the literal's location.
    #[inline]
    pub(crate) fn write_value(
        &mut self,
        value: &[u8; 32],
        hash: u32,
        literal_location: u64,
        output: &mut Vec<u8>,
    ) -> u64 {
        let location = self.buffer_location + output.len() as u64;
        let distance = location - literal_location;
        if literal_location <= self.span_start || distance > MAX_REFERENCE_DISTANCE {
            write_literal(value, output);
            return location + 1;
        }
        write_varint(distance, output);
        self.reference_checksum = extend_reference_checksum(self.reference_checksum, hash);
        literal_location
    }

    #[inline]
    pub(crate) fn push_operation(&mut self, kind: u32, argument: u16, output: &[u8]) {
        if let Some(template) = &mut self.template {
            template.push_operation(&output[self.plain_start..], kind, argument);
        }
    }

    fn encode_with_flags(
        &mut self,
        class: ValueClass,
        value: &[u8; 32],
        flags: u32,
        output: &mut Vec<u8>,
    ) {
        let hash = hash_value(value);
        let slot_index = match class {
            ValueClass::Identifier => self.literals.select_identifier_slot(value, hash),
            ValueClass::Transient => get_slot_index(class, hash),
        };
        let (literal, location) = self.literals.get_slot(slot_index);
        let location = if literal == value { *location } else { 0 };
        let is_new = location & IS_IN_TEMPLATE == 0;
        let kind = Operation::VALUE + flags + u32::from(is_new) * Operation::IS_NEW;
        self.push_operation(kind, slot_index, output);
        if is_new && let Some(template) = &mut self.template {
            template.bytes.extend_from_slice(value);
        }
        let written = self.write_value(value, hash, location & !IS_IN_TEMPLATE, output);
        self.plain_start = output.len();
        let new_location = written + u64::from(!is_new || self.template.is_some()) * IS_IN_TEMPLATE;
        if new_location != location {
            *self.literals.get_slot(slot_index) = (*value, new_location);
        }
    }
}

impl EncodeDictionary for RecordEncoder<'_> {
    #[inline]
    fn encode_value(&mut self, class: ValueClass, value: &[u8; 32], output: &mut Vec<u8>) {
        self.encode_with_flags(class, value, 0, output);
    }

    #[inline]
    fn encode_evidence_id(&mut self, id: &EvidenceId, output: &mut Vec<u8>) {
        self.encode_with_flags(
            ValueClass::Identifier,
            id.as_bytes(),
            Operation::IS_EVIDENCE_ID,
            output,
        );
    }
}

/// Adds the [`hash_value`] of one referenced value to a record's reference checksum.
pub(crate) fn extend_reference_checksum(checksum: u32, value_hash: u32) -> u32 {
    (checksum.rotate_left(5) ^ value_hash).wrapping_mul(0x9e37_79b1)
}
