//! SHA-256, plain and domain-separated.

use std::io;

use borsh::BorshSerialize;
use sha2::block_api::compress256;
use sha2::{Digest, Sha256};

use crate::byte_array::define_byte_array;

define_byte_array!(
    /// A SHA-256 digest.
    Hash,
    32
);

const BLOCK_LENGTH: usize = 64;
/// Input bytes that `BufferedHasher` collects before it calls the compression function.
const BUFFER_CAPACITY: usize = 8 * BLOCK_LENGTH;
/// The number of inputs that the AVX-512 compression function processes at once.
#[cfg(target_arch = "x86_64")]
pub(crate) const LANE_COUNT: usize = 16;
/// With fewer inputs, hashing one at a time with the SHA extensions is faster.
#[cfg(target_arch = "x86_64")]
const MIN_USED_LANE_COUNT: usize = 8;
/// FIPS 180-4, section 5.3.3.
const INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

/// Returns SHA-256(`bytes`).
pub fn sha256(bytes: &[u8]) -> Hash {
    Hash(Sha256::digest(bytes).into())
}

/// Returns SHA-256(`tag` || Borsh encoding of `value`) without allocating.
///
/// Tags `0x00..=0x0f` are reserved for this crate's Merkle nodes.
///
/// # Panics
/// If `value` has no Borsh encoding, such as a NaN or a collection of 2^32 elements.
#[inline]
pub fn hash_tagged(tag: u8, value: &(impl BorshSerialize + ?Sized)) -> Hash {
    let mut hasher = BufferedHasher::INITIAL;
    hasher.write_padded_input(tag, value);
    let mut state = hasher.state;
    compress256(&mut state, hasher.get_final_blocks());
    encode_digest(state)
}

/// Returns [`hash_tagged`] of each of `values`. With AVX-512 it hashes 16 values at once, which is
/// faster if they have similar lengths below 512 bytes.
pub fn hash_tagged_batch(
    tag: u8,
    mut values: impl ExactSizeIterator<Item: BorshSerialize>,
) -> Vec<Hash> {
    let mut digests = Vec::with_capacity(values.len());
    #[cfg(target_arch = "x86_64")]
    while values.len() >= MIN_USED_LANE_COUNT
        && let Some(backend) = *crate::ifma::IFMA_BACKEND
    {
        let used_count = values.len().min(LANE_COUNT);
        let mut hashers = [BufferedHasher::INITIAL; LANE_COUNT];
        for (hasher, value) in hashers.iter_mut().zip(&mut values) {
            hasher.write_padded_input(tag, &value);
        }
        let mut states = hashers.each_ref().map(|hasher| hasher.state);
        backend.compress_sha256(
            &mut states,
            &hashers.each_ref().map(BufferedHasher::get_final_blocks),
        );
        digests.extend(states[..used_count].iter().copied().map(encode_digest));
    }
    digests.extend(values.by_ref().map(|value| hash_tagged(tag, &value)));
    digests
}

#[inline(always)]
fn encode_digest(state: [u32; 8]) -> Hash {
    Hash(bytemuck::cast(state.map(u32::to_be)))
}

/// A SHA-256 state that compresses a short input, padding included, in a single call.
struct BufferedHasher {
    state: [u32; 8],
    /// Holds the last `length % BUFFER_CAPACITY` input bytes, then zeros.
    buffer: [u8; BUFFER_CAPACITY + BLOCK_LENGTH],
    length: usize,
}

impl BufferedHasher {
    const INITIAL: Self = Self { state: INITIAL_STATE, buffer: [0; _], length: 0 };

    #[inline(always)]
    fn write_padded_input(&mut self, tag: u8, value: &(impl BorshSerialize + ?Sized)) {
        self.update(&[tag]);
        value.serialize(self).expect("the hashed value has a Borsh encoding");
        let end = self.get_padded_length();
        self.buffer[self.length % BUFFER_CAPACITY] = 0x80;
        self.buffer[end - 8..end].copy_from_slice(&(8 * self.length as u64).to_be_bytes());
    }

    #[inline(always)]
    fn update(&mut self, bytes: &[u8]) {
        let offset = self.length % BUFFER_CAPACITY;
        self.length += bytes.len();
        if offset + bytes.len() < BUFFER_CAPACITY {
            self.buffer[offset..offset + bytes.len()].copy_from_slice(bytes);
        } else {
            self.flush_buffer(offset, bytes);
        }
    }

    /// Fills the buffer from `offset` with `bytes`, compresses it and buffers the remainder.
    #[inline(never)]
    fn flush_buffer(&mut self, offset: usize, bytes: &[u8]) {
        let (head, rest) = bytes.split_at(BUFFER_CAPACITY - offset);
        let (middle, tail) = rest.split_at(rest.len() - rest.len() % BUFFER_CAPACITY);
        self.buffer[offset..BUFFER_CAPACITY].copy_from_slice(head);
        compress256(&mut self.state, self.buffer[..BUFFER_CAPACITY].as_chunks().0);
        compress256(&mut self.state, middle.as_chunks().0);
        self.buffer[..tail.len()].copy_from_slice(tail);
        self.buffer[tail.len()..].fill(0);
    }

    /// Returns the blocks that remain to be compressed after `write_padded_input`.
    #[inline(always)]
    fn get_final_blocks(&self) -> &[[u8; BLOCK_LENGTH]] {
        self.buffer[..self.get_padded_length()].as_chunks().0
    }

    /// The padding is one byte, then zeros, then the 8-byte input length.
    #[inline(always)]
    fn get_padded_length(&self) -> usize {
        (self.length % BUFFER_CAPACITY + 9).next_multiple_of(BLOCK_LENGTH)
    }
}

impl io::Write for BufferedHasher {
    #[inline(always)]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.update(bytes);
        Ok(bytes.len())
    }

    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.update(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
