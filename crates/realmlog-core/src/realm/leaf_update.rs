//! Hashes the keys and values of many map writes in parallel lanes.

use std::io;

use borsh::BorshSerialize;
use realmlog_protocol::{Domain, Hash};

/// The encodings of a `StateKey` and an `Option<StateValue>`.
#[derive(Clone, Copy)]
pub(super) struct EncodedWrite<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
}

/// A write as the Merkle map sees it.
pub(super) struct LeafUpdate {
    pub key: Hash,
    /// `None` deletes the key.
    pub value: Option<Hash>,
}

/// Bytes that already are a Borsh encoding.
struct Encoded<'a>(&'a [u8]);

impl BorshSerialize for Encoded<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.0)
    }
}

pub(super) fn hash_writes<'a>(
    writes: impl ExactSizeIterator<Item = EncodedWrite<'a>> + Clone,
) -> Vec<LeafUpdate> {
    // The first byte of an encoded option is 1 if a value follows.
    let values = writes.clone().map(|write| write.value.strip_prefix(&[1]));
    let key_hashes = Domain::StateKey.hash_batch(writes.map(|write| Encoded(write.key)));
    let value_hashes = Domain::StateValue
        .hash_batch(values.clone().map(|value| Encoded(value.unwrap_or_default())));
    let value_hashes = values.zip(value_hashes).map(|(value, hash)| value.and(Some(hash)));
    key_hashes.into_iter().zip(value_hashes).map(|(key, value)| LeafUpdate { key, value }).collect()
}
