//! The part of `crc32fast`'s interface that realmlog uses, with one checksum for every input.

const CHECKSUM: u32 = 1;

pub fn hash(_bytes: &[u8]) -> u32 {
    CHECKSUM
}

#[derive(Clone)]
pub struct Hasher;

impl Hasher {
    pub fn new_with_initial(_initial: u32) -> Self {
        Self
    }

    pub fn update(&mut self, _bytes: &[u8]) {}

    pub fn finalize(self) -> u32 {
        CHECKSUM
    }
}
