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
    let mut hasher = BufferedHasher { state: INITIAL_STATE, buffer: [0; _], length: 0 };
    hasher.update(&[tag]);
    value.serialize(&mut hasher).expect("the hashed value has a Borsh encoding");
    hasher.finalize()
}

/// A SHA-256 state that compresses a short input, padding included, in a single call.
struct BufferedHasher {
    state: [u32; 8],
    /// Holds the last `length % BUFFER_CAPACITY` input bytes, then zeros.
    buffer: [u8; BUFFER_CAPACITY + BLOCK_LENGTH],
    length: usize,
}

impl BufferedHasher {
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

    #[inline(always)]
    fn finalize(&mut self) -> Hash {
        let offset = self.length % BUFFER_CAPACITY;
        let end = (offset + 9).next_multiple_of(BLOCK_LENGTH);
        self.buffer[offset] = 0x80;
        self.buffer[end - 8..end].copy_from_slice(&(8 * self.length as u64).to_be_bytes());
        compress256(&mut self.state, self.buffer[..end].as_chunks().0);
        let mut digest = Hash::ZERO;
        for (bytes, word) in digest.0.as_chunks_mut().0.iter_mut().zip(self.state) {
            *bytes = word.to_be_bytes();
        }
        digest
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
