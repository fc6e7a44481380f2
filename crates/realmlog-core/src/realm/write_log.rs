//! The map writes of one call, of any number of realms.
//!
//! A write changes a map's typed indexes at once, because later rules read them. Its Merkle leaf
//! is hashed and updated afterwards, together with those of all other writes.

use std::ops::Range;

use borsh::BorshSerialize;
use realmlog_protocol::{StateKey, StateValue};

use super::{
    leaf_update::{EncodedWrite, LeafUpdate, hash_writes},
    state_map::StateMap,
};

/// The encoded length of a `record.put` without a hold.
pub(super) const TYPICAL_WRITE_BYTES: usize = 112;

pub(super) struct WriteLog {
    /// The encoded `(StateKey, Option<StateValue>)` of each write.
    bytes: Vec<u8>,
    writes: Vec<LoggedWrite>,
}

struct LoggedWrite {
    /// Offsets in `bytes` of the key, of the value and of the end.
    offsets: [usize; 3],
    key: StateKey,
    previous_value: Option<StateValue>,
}

impl WriteLog {
    pub fn with_capacity(write_count: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(write_count * TYPICAL_WRITE_BYTES),
            writes: Vec::with_capacity(write_count),
        }
    }

    pub fn count_writes(&self) -> usize {
        self.writes.len()
    }

    /// Writes or deletes `key` in the indexes of `map`. The circle of a member or record must exist.
    pub fn write_value(&mut self, map: &mut StateMap, key: StateKey, value: Option<StateValue>) {
        let offsets = [self.bytes.len(), self.append_encoding(&key), self.append_encoding(&value)];
        self.writes.push(LoggedWrite {
            offsets,
            key,
            previous_value: map.replace_indexed(key, value),
        });
    }

    /// Returns the concatenated encodings of the writes in `range`.
    pub fn get_encodings(&self, range: Range<usize>) -> &[u8] {
        let get_offset = |index: usize| {
            self.writes.get(index).map_or(self.bytes.len(), |write| write.offsets[0])
        };
        &self.bytes[get_offset(range.start)..get_offset(range.end)]
    }

    /// Returns one update per write.
    pub fn hash_writes(&self) -> Vec<LeafUpdate> {
        hash_writes(self.writes.iter().map(
            |&LoggedWrite { offsets: [start, middle, end], .. }| EncodedWrite {
                key: &self.bytes[start..middle],
                value: &self.bytes[middle..end],
            },
        ))
    }

    /// Reverts the writes in `range`, which are the last ones to `map`, in its indexes and leaves.
    pub fn roll_back(&self, map: &mut StateMap, range: Range<usize>) {
        for LoggedWrite { key, previous_value, .. } in self.writes[range].iter().rev() {
            let value = previous_value.as_ref().map(StateValue::compute_hash);
            map.update_leaves(&[LeafUpdate { key: key.compute_hash(), value }]);
            map.replace_indexed(*key, previous_value.clone());
        }
    }

    /// Reverts and forgets all but the first `kept_count` writes. They must be to `map`, and not yet in
    /// its leaves.
    pub fn discard_writes(&mut self, map: &mut StateMap, kept_count: usize) {
        for LoggedWrite { offsets, key, previous_value } in self.writes.drain(kept_count..).rev() {
            map.replace_indexed(key, previous_value);
            self.bytes.truncate(offsets[0]);
        }
    }

    /// Returns the offset after the encoding.
    fn append_encoding(&mut self, value: &impl BorshSerialize) -> usize {
        value.serialize(&mut self.bytes).expect("writing to a vector cannot fail");
        self.bytes.len()
    }
}
