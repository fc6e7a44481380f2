//! Collects and pads one SHA-256 input.

use std::io;

use borsh::BorshSerialize;
use sha2::block_api::compress256;

use super::{BLOCK_LENGTH, Block, INITIAL_STATE, State};

/// The longest padding: one set bit, then zeros, whose last eight bytes become the input length.
const PADDING: [u8; BLOCK_LENGTH + 8] = {
    let mut bytes = [0; _];
    bytes[0] = 0x80;
    bytes
};

/// A SHA-256 state that compresses a short input, padding included, in a single call.
///
/// Two of its `BLOCK_COUNT` blocks are reserved for the padding.
pub(super) struct BufferedHasher<const BLOCK_COUNT: usize> {
    pub state: State,
    /// Starts with the last `length % CAPACITY` input bytes.
    blocks: [Block; BLOCK_COUNT],
    length: usize,
}

impl<const BLOCK_COUNT: usize> BufferedHasher<BLOCK_COUNT> {
    pub const INITIAL: Self = Self { state: INITIAL_STATE, blocks: [[0; _]; _], length: 0 };
    /// Input bytes that are collected before the compression function is called.
    const CAPACITY: usize = (BLOCK_COUNT - 2) * BLOCK_LENGTH;

    /// Replaces the input with `tag`, the encoding of `value` and the padding.
    #[inline(always)]
    pub fn set_input(&mut self, tag: u8, value: &(impl BorshSerialize + ?Sized)) {
        (self.state, self.length) = (INITIAL_STATE, 0);
        self.update(&[tag]);
        value.serialize(self).expect("the hashed value has a Borsh encoding");
        let (length, end) = (self.length, self.get_padded_length());
        let buffer = self.blocks.as_flattened_mut();
        buffer[length % Self::CAPACITY..][..PADDING.len()].copy_from_slice(&PADDING);
        buffer[end - 8..end].copy_from_slice(&(8 * length as u64).to_be_bytes());
    }

    #[inline(always)]
    fn update(&mut self, bytes: &[u8]) {
        let offset = self.length % Self::CAPACITY;
        self.length += bytes.len();
        if offset + bytes.len() < Self::CAPACITY {
            self.blocks.as_flattened_mut()[offset..offset + bytes.len()].copy_from_slice(bytes);
        } else {
            self.flush_buffer(offset, bytes);
        }
    }

    /// Fills the buffer from `offset` with `bytes`, compresses it and buffers the remainder.
    #[inline(never)]
    fn flush_buffer(&mut self, offset: usize, bytes: &[u8]) {
        let (head, rest) = bytes.split_at(Self::CAPACITY - offset);
        let (middle, tail) = rest.split_at(rest.len() - rest.len() % Self::CAPACITY);
        self.blocks.as_flattened_mut()[offset..Self::CAPACITY].copy_from_slice(head);
        compress256(&mut self.state, &self.blocks[..Self::CAPACITY / BLOCK_LENGTH]);
        compress256(&mut self.state, middle.as_chunks().0);
        self.blocks.as_flattened_mut()[..tail.len()].copy_from_slice(tail);
    }

    /// Returns the blocks that remain to be compressed after `set_input`.
    #[inline(always)]
    pub fn get_final_blocks(&self) -> &[Block] {
        &self.blocks[..self.get_padded_length() / BLOCK_LENGTH]
    }

    /// The padding is one byte, then zeros, then the 8-byte input length.
    #[inline(always)]
    fn get_padded_length(&self) -> usize {
        (self.length % Self::CAPACITY + 9).next_multiple_of(BLOCK_LENGTH)
    }
}

impl<const BLOCK_COUNT: usize> io::Write for BufferedHasher<BLOCK_COUNT> {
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
