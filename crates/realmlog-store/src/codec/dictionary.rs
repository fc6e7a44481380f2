//! Dictionary coding of repeated 32-byte values, and the dictionary for ordered streams.
//!
//! A value is either a zero byte followed by the literal, or a nonzero varint that the dictionary
//! resolves to an earlier literal.

use realmlog_crypto::{Hash, prefetch_value};

use super::primitives::{CodecError, read_array, read_varint, write_varint};
use crate::files::decode_integer;

/// How long a value is likely to recur. Each class has its own table, so that the many
/// short-lived values do not evict the long-lived ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ValueClass {
    /// Realm, circle, organization, person and evidence ids.
    Identifier = 0,
    /// State digests, and the signature and Merkle nodes that one batch shares.
    Transient = 1,
}

/// The encoding side of a dictionary.
pub trait EncodeDictionary {
    /// Appends `value`, as a literal or a reference, to `output`.
    fn encode_value(&mut self, class: ValueClass, value: &[u8; 32], output: &mut Vec<u8>);

    /// Appends `id` so that it decodes as a [`ValueClass::Identifier`].
    fn encode_evidence_id(&mut self, id: &realmlog_protocol::EvidenceId, output: &mut Vec<u8>) {
        self.encode_value(ValueClass::Identifier, id.as_bytes(), output);
    }

    /// Appends the state digest of an event's basis so that it decodes as a [`ValueClass::Transient`].
    fn encode_basis_digest(&mut self, digest: &[u8; 32], output: &mut Vec<u8>) {
        self.encode_value(ValueClass::Transient, digest, output);
    }

    /// Loads what encoding `values` will read into the CPU's cache, so that the misses overlap.
    fn prefetch_values<'a>(&self, _class: ValueClass, _values: impl Iterator<Item = &'a Hash>) {}
}

/// The decoding side of a dictionary.
pub trait DecodeDictionary {
    /// Reads one value that was encoded with the same `class`.
    fn decode_value(
        &mut self,
        class: ValueClass,
        input: &mut &[u8],
    ) -> Result<[u8; 32], CodecError>;
}

/// The number of values that a stream's dictionary keeps per [`ValueClass`]. Both ends must use
/// the same capacity. Tables grow on demand, to 40 bytes per value in an encoder and 32 in
/// a decoder.
#[derive(Clone, Copy, Debug)]
pub struct StreamCapacity([usize; 2]);

impl StreamCapacity {
    /// For the many streams between organizations. The default.
    pub const SMALL: Self = Self([2048, 256]);
    /// For the few streams that carry all of a node's traffic or a long history.
    pub const LARGE: Self = Self([16_000, 16_000]);
}

impl Default for StreamCapacity {
    fn default() -> Self {
        Self::SMALL
    }
}

/// The least length of an encoder's hash table, per value in its ring.
const TABLE_ITEMS_PER_VALUE: usize = 4;

/// The most recent literals of one class.
#[derive(Clone, Debug, Default)]
struct LiteralRing {
    values: Vec<[u8; 32]>,
    next_slot: usize,
}

impl LiteralRing {
    /// Stores `value`, replacing the oldest one if the ring is full, and returns its slot.
    fn insert(&mut self, value: [u8; 32], capacity: usize) -> usize {
        let slot = self.next_slot;
        self.next_slot = if slot + 1 == capacity { 0 } else { slot + 1 };
        match self.values.get_mut(slot) {
            Some(stored) => *stored = value,
            None => self.values.push(value),
        }
        slot
    }
}

/// The sender's dictionary for a stream whose receiver decodes every encoded byte, in order.
#[derive(Clone, Debug, Default)]
pub struct StreamEncoder {
    capacity: StreamCapacity,
    rings: [LiteralRing; 2],
    /// Direct-mapped tables of ring slots. A stale or colliding item costs only compression.
    slots_by_hash: [Vec<u16>; 2],
}

impl StreamEncoder {
    /// Creates an empty dictionary.
    pub fn with_capacity(capacity: StreamCapacity) -> Self {
        Self { capacity, ..Self::default() }
    }
}

impl EncodeDictionary for StreamEncoder {
    fn encode_value(&mut self, class: ValueClass, value: &[u8; 32], output: &mut Vec<u8>) {
        let ring = &mut self.rings[class as usize];
        let slots_by_hash = &mut self.slots_by_hash[class as usize];
        if slots_by_hash.len() < TABLE_ITEMS_PER_VALUE * ring.values.len().max(1) {
            *slots_by_hash = build_slot_table(&ring.values);
        }
        let index = hash_value(value) as usize & (slots_by_hash.len() - 1);
        let slot = &mut slots_by_hash[index];
        if ring.values.get(usize::from(*slot)) == Some(value) {
            return write_varint(u64::from(*slot) + 1, output);
        }
        write_literal(value, output);
        *slot = ring.insert(*value, self.capacity.0[class as usize]) as u16;
    }

    #[inline]
    fn prefetch_values<'a>(&self, class: ValueClass, values: impl Iterator<Item = &'a Hash>) {
        let (ring, table) = (&self.rings[class as usize], &self.slots_by_hash[class as usize]);
        let Some(mask) = table.len().checked_sub(1) else { return };
        let slots = values.map(|value| usize::from(table[hash_value(&value.0) as usize & mask]));
        for slot in slots.chain([ring.next_slot, ring.next_slot + 2, ring.next_slot + 4]) {
            ring.values.get(slot).into_iter().for_each(prefetch_value);
        }
    }
}

/// Returns a table whose length is a power of two.
fn build_slot_table(values: &[[u8; 32]]) -> Vec<u16> {
    let length = (TABLE_ITEMS_PER_VALUE * values.len().max(16)).next_power_of_two();
    let mut table = vec![0; length];
    for (slot, value) in (0..).zip(values) {
        table[hash_value(value) as usize & (length - 1)] = slot;
    }
    table
}

/// The receiver's counterpart of a [`StreamEncoder`]. After an error the stream is unusable.
#[derive(Clone, Debug, Default)]
pub struct StreamDecoder {
    capacity: StreamCapacity,
    rings: [LiteralRing; 2],
}

impl StreamDecoder {
    /// Creates an empty dictionary.
    pub fn with_capacity(capacity: StreamCapacity) -> Self {
        Self { capacity, ..Self::default() }
    }
}

impl DecodeDictionary for StreamDecoder {
    fn decode_value(
        &mut self,
        class: ValueClass,
        input: &mut &[u8],
    ) -> Result<[u8; 32], CodecError> {
        let ring = &mut self.rings[class as usize];
        let reference = read_varint(input)?;
        if reference == 0 {
            let value = read_array(input)?;
            ring.insert(value, self.capacity.0[class as usize]);
            return Ok(value);
        }
        let value = usize::try_from(reference - 1).ok().and_then(|slot| ring.values.get(slot));
        value.copied().ok_or(CodecError::UnknownReference(reference))
    }
}

#[inline]
pub(crate) fn write_literal(value: &[u8; 32], output: &mut Vec<u8>) {
    output.push(0);
    output.extend_from_slice(value);
}

/// Hashes a dictionary value. A collision costs only compression. The function is part of the
/// storage format.
#[inline]
pub(crate) fn hash_value(value: &[u8; 32]) -> u32 {
    let hash = value
        .chunks_exact(8)
        .map(decode_integer)
        .fold(0u64, |hash, word| (hash.rotate_left(29) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    (hash >> 32) as u32
}
