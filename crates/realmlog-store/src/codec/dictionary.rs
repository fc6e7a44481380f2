//! Dictionary coding of repeated 32-byte values, and the dictionary for ordered streams.
//!
//! A value is either a zero byte followed by the literal, or a nonzero varint that the dictionary
//! resolves to an earlier literal.

use foldhash::HashMap;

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
/// the same capacity. Tables grow on demand, to about 50 bytes per value in an encoder and 32 in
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

/// The most recent literals of one class.
#[derive(Clone, Debug, Default)]
struct LiteralRing {
    values: Vec<[u8; 32]>,
    next_slot: usize,
}

impl LiteralRing {
    /// Stores `value` and returns its slot and the value that it evicts.
    fn insert(&mut self, value: [u8; 32], capacity: usize) -> (usize, Option<[u8; 32]>) {
        let slot = self.next_slot;
        self.next_slot = if slot + 1 == capacity { 0 } else { slot + 1 };
        if slot == self.values.len() {
            self.values.push(value);
            return (slot, None);
        }
        (slot, Some(std::mem::replace(&mut self.values[slot], value)))
    }
}

/// The sender's dictionary for a stream whose receiver decodes every encoded byte, in order.
#[derive(Clone, Debug, Default)]
pub struct StreamEncoder {
    capacity: StreamCapacity,
    rings: [LiteralRing; 2],
    slots_by_hash: [HashMap<u32, u32>; 2],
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
        let hash = hash_value(value);
        if let Some(&slot) = slots_by_hash.get(&hash)
            && ring.values[slot as usize] == *value
        {
            return write_varint(u64::from(slot) + 1, output);
        }
        write_literal(value, output);
        let (slot, evicted) = ring.insert(*value, self.capacity.0[class as usize]);
        if let Some(evicted) = evicted {
            slots_by_hash.remove(&hash_value(&evicted));
        }
        slots_by_hash.insert(hash, slot as u32);
    }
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

pub(crate) fn write_literal(value: &[u8; 32], output: &mut Vec<u8>) {
    output.push(0);
    output.extend_from_slice(value);
}

/// Hashes a dictionary value. A collision costs only compression. The function is part of the
/// storage format.
pub(crate) fn hash_value(value: &[u8; 32]) -> u32 {
    let hash = value
        .chunks_exact(8)
        .map(decode_integer)
        .fold(0u64, |hash, word| (hash.rotate_left(29) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    (hash >> 32) as u32
}
