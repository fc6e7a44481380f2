//! A bit set of small indexes.

use smallvec::SmallVec;

/// Needs no allocation for indexes below 320. Its last word is never zero.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct IndexSet(SmallVec<[u64; 5]>);

impl IndexSet {
    pub fn insert(&mut self, index: usize) {
        self.grow_to(index / 64 + 1);
        self.0[index / 64] |= 1 << (index % 64);
    }

    pub fn insert_all(&mut self, other: &Self) {
        self.grow_to(other.0.len());
        self.0.iter_mut().zip(&other.0).for_each(|(word, other_word)| *word |= other_word);
    }

    pub fn remove_all(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(word, other_word)| *word &= !other_word);
        while self.0.last() == Some(&0) {
            self.0.pop();
        }
    }

    pub fn contains(&self, index: usize) -> bool {
        self.get_word(index / 64) >> (index % 64) & 1 == 1
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_superset(&self, other: &Self) -> bool {
        other.0.iter().enumerate().all(|(index, word)| word & !self.get_word(index) == 0)
    }

    /// Yields the indexes in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = usize> {
        self.0.iter().enumerate().flat_map(|(word_index, word)| {
            let remainders =
                std::iter::successors(Some(*word), |bits| Some(bits & bits.wrapping_sub(1)));
            let remainders = remainders.take_while(|bits| *bits != 0);
            remainders.map(move |bits| word_index * 64 + bits.trailing_zeros() as usize)
        })
    }

    fn get_word(&self, word_index: usize) -> u64 {
        self.0.get(word_index).copied().unwrap_or(0)
    }

    fn grow_to(&mut self, word_count: usize) {
        self.0.resize(word_count.max(self.0.len()), 0);
    }
}

impl FromIterator<usize> for IndexSet {
    fn from_iter<I: IntoIterator<Item = usize>>(indexes: I) -> Self {
        let mut set = Self::default();
        indexes.into_iter().for_each(|index| set.insert(index));
        set
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn set_operations_span_words() {
        let (mut set, other) = (IndexSet::from_iter([0, 63, 64]), IndexSet::from_iter([64, 700]));
        assert!(!set.is_superset(&other));
        set.insert_all(&other);
        assert!(set.is_superset(&other) && set.contains(700) && !set.contains(701));
        assert_eq!(Vec::from_iter(set.iter()), [0, 63, 64, 700]);
        set.remove_all(&other);
        assert_eq!(set, IndexSet::from_iter([0, 63]));
        set.remove_all(&set.clone());
        assert!(set.is_empty());
    }
}
