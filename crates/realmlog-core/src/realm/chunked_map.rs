//! An ordered map whose copies share their unchanged parts.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use borsh::BorshSerialize;
use realmlog_protocol::{Record, RecordKey};

/// An insertion moves at most this many items, and the first write after a clone copies them.
const MAX_CHUNK_ITEMS: usize = 128;
/// A full chunk grows by this many items, so that almost none of its memory is unused.
const GROWTH_ITEMS: usize = 4;

/// A circle's records by hashed key.
pub type RecordMap = ChunkedMap<RecordKey, Record>;

/// A clone of millions of items takes a few milliseconds. `K::default()` must be the lowest key.
#[derive(Clone, Debug)]
pub struct ChunkedMap<K, V> {
    /// Each chunk has the keys from its own up to the next chunk's in order, and is not empty.
    chunks: BTreeMap<K, Arc<Vec<(K, V)>>>,
    length: usize,
}

impl<K, V> Default for ChunkedMap<K, V> {
    fn default() -> Self {
        Self { chunks: BTreeMap::new(), length: 0 }
    }
}

impl<K: Copy + Ord + Default, V: Clone> ChunkedMap<K, V> {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        let (_, chunk) = self.chunks.range(..=key).next_back()?;
        Some(&chunk[find_index(chunk, key).ok()?].1)
    }

    /// Lists all items in key order.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.chunks.values().flat_map(|chunk| chunk.iter().map(|(key, value)| (key, value)))
    }

    /// Lists the items within `bounds` in key order.
    pub fn range(&self, bounds: (Bound<K>, Bound<K>)) -> impl Iterator<Item = (&K, &V)> {
        let first_chunk = match bounds.0 {
            Bound::Included(key) | Bound::Excluded(key) => self.chunks.range(..=key).next_back(),
            Bound::Unbounded => None,
        };
        let start = first_chunk.map_or(bounds.0, |(key, _)| Bound::Included(*key));
        self.chunks.range((start, bounds.1)).flat_map(move |(_, chunk)| {
            let start =
                chunk.partition_point(|(key, _)| !(bounds.0, Bound::Unbounded).contains(key));
            let items = chunk[start..].iter().map(|(key, value)| (key, value));
            items.take_while(move |(key, _)| bounds.contains(*key))
        })
    }

    pub(super) fn insert(&mut self, key: K, value: V) -> Option<V> {
        let chunk = Arc::make_mut(match self.chunks.range_mut(..=key).next_back() {
            Some((_, chunk)) => chunk,
            None => self.chunks.entry(K::default()).or_default(),
        });
        let index = match find_index(chunk, &key) {
            Ok(index) => return Some(std::mem::replace(&mut chunk[index].1, value)),
            Err(index) => index,
        };
        if chunk.len() == chunk.capacity() {
            chunk.reserve_exact(GROWTH_ITEMS);
        }
        chunk.insert(index, (key, value));
        self.length += 1;
        if chunk.len() > MAX_CHUNK_ITEMS {
            let upper_half = chunk.split_off(MAX_CHUNK_ITEMS / 2);
            chunk.shrink_to_fit();
            self.chunks.insert(upper_half[0].0, Arc::new(upper_half));
        }
        None
    }

    pub(super) fn remove(&mut self, key: &K) -> Option<V> {
        let (&chunk_key, chunk) = self.chunks.range_mut(..=key).next_back()?;
        let index = find_index(chunk, key).ok()?;
        let chunk = Arc::make_mut(chunk);
        let (_, previous) = chunk.remove(index);
        self.length -= 1;
        if chunk.is_empty() {
            self.chunks.remove(&chunk_key);
        } else if chunk.capacity() > 2 * chunk.len() + GROWTH_ITEMS {
            chunk.shrink_to_fit();
        }
        Some(previous)
    }
}

/// Returns the index of `key` in `chunk`, or else the index at which it belongs.
fn find_index<K: Ord, V>(chunk: &[(K, V)], key: &K) -> Result<usize, usize> {
    chunk.binary_search_by(|(other, _)| other.cmp(key))
}

/// Encodes the items as Borsh encodes a map.
impl<K: Copy + Ord + Default + BorshSerialize, V: Clone + BorshSerialize> BorshSerialize
    for ChunkedMap<K, V>
{
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        u32::try_from(self.length).map_err(io::Error::other)?.serialize(writer)?;
        self.iter().try_for_each(|item| item.serialize(writer))
    }
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::{BodyDigest, Domain, Hash, encode};

    use super::*;

    #[test]
    fn map_and_its_earlier_clones_match_plain_maps() {
        let get_key = |number: u64| RecordKey(Domain::RecordKey.hash(&(number % 3_000)));
        let (mut actual, mut expected, mut clones) =
            (RecordMap::default(), BTreeMap::new(), Vec::new());
        for version in 0..15_000 {
            let key = get_key(version);
            // The third and fourth pass remove the lower half of the keys, and then the upper half.
            if version / 3_000 == 2 + u64::from(key.0.0[0] >= 128) {
                assert_eq!(actual.remove(&key), expected.remove(&key));
            } else {
                let record = Record {
                    version,
                    body: BodyDigest { hash: Hash::ZERO, length: 0 },
                    hold: None,
                };
                assert_eq!(actual.insert(key, record.clone()), expected.insert(key, record));
            }
            if version % 500 == 0 {
                clones.push((actual.clone(), expected.clone(), get_key(version + 7)));
            }
        }
        for (actual, expected, key) in clones {
            assert_eq!(encode(&actual), encode(&expected));
            assert_eq!(actual.get(&key), expected.get(&key));
            for bounds in
                [(Bound::Excluded(key), Bound::Unbounded), (Bound::Unbounded, Bound::Included(key))]
            {
                assert!(actual.range(bounds).eq(expected.range(bounds)));
            }
        }
    }
}
