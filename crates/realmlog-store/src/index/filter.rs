//! A Bloom filter over the keys of one run. Each key touches one word.

const KEYS_PER_WORD: u64 = 5;
const BITS_PER_KEY: u32 = 5;

/// Has about 1% false positives at 1.6 bytes per key.
pub(super) struct KeyFilter {
    words: Vec<u64>,
}

impl KeyFilter {
    pub fn new(key_count: u64) -> Self {
        Self { words: vec![0; (key_count / KEYS_PER_WORD + 1) as usize] }
    }

    pub fn insert_key(&mut self, key: u64) {
        let (word_index, mask) = self.locate_bits(key);
        self.words[word_index] |= mask;
    }

    pub fn may_contain_key(&self, key: u64) -> bool {
        let (word_index, mask) = self.locate_bits(key);
        self.words[word_index] & mask == mask
    }

    /// The word index is monotonic in `key`, so sorted keys fill the filter sequentially.
    fn locate_bits(&self, key: u64) -> (usize, u64) {
        let word_index = (u128::from(key) * self.words.len() as u128) >> u64::BITS;
        let bit_indexes = (0..BITS_PER_KEY).map(|index| (key >> (6 * index)) % 64);
        (word_index as usize, bit_indexes.fold(0, |mask, bit_index| mask | 1 << bit_index))
    }
}
