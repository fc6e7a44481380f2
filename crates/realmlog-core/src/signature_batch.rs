//! Collects the signatures of many objects for one batch verification.

use foldhash::{HashMap, HashMapExt};
use realmlog_crypto::{BatchItem, Hash, Signature, VerifyingKey, verify_batch};
use realmlog_protocol::BatchSignature;

/// Whether signatures and the proofs of grants are verified. Every other rule applies under both policies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SignaturePolicy {
    Verify,
    /// For bytes that a node of this organization has verified: own disk, Raft log or sibling.
    Trusted,
}

/// Identifies one queued signature in [`SignatureResults`].
#[derive(Clone, Copy)]
pub(crate) enum SignatureSlot {
    Decided(bool),
    Queued(u32),
}

pub(crate) struct SignatureBatch<'a> {
    policy: SignaturePolicy,
    items: Vec<BatchItem<'a>>,
    /// The index in `items` of each station signature, by the start of its signed message.
    station_items: HashMap<u64, usize>,
}

impl<'a> SignatureBatch<'a> {
    /// Reserves memory for `object_count` objects with an own and a station signature each.
    pub fn with_capacity(policy: SignaturePolicy, object_count: usize) -> Self {
        let count = if policy == SignaturePolicy::Verify { object_count } else { 0 };
        Self {
            policy,
            items: Vec::with_capacity(2 * count),
            station_items: HashMap::with_capacity(count),
        }
    }

    #[inline]
    pub fn add_signature(
        &mut self,
        key: &'a VerifyingKey,
        message: Hash,
        signature: &'a Signature,
    ) -> SignatureSlot {
        if self.policy == SignaturePolicy::Trusted {
            return SignatureSlot::Decided(true);
        }
        self.items.push(BatchItem { key, message, signature });
        SignatureSlot::Queued(self.items.len() as u32 - 1)
    }

    /// Queues a station signature. Leaves that share one signature share one slot.
    ///
    /// `message` is the signed batch root, or `None` if the path is malformed.
    pub fn add_batch_signature(
        &mut self,
        key: &'a VerifyingKey,
        message: Option<Hash>,
        batch: &'a BatchSignature,
    ) -> SignatureSlot {
        if self.policy == SignaturePolicy::Trusted {
            return SignatureSlot::Decided(true);
        }
        let Some(message) = message else {
            return SignatureSlot::Decided(false);
        };
        let prefix = u64::from_le_bytes(message.0.as_chunks().0[0]);
        let index = *self.station_items.entry(prefix).or_insert(self.items.len());
        match self.items.get(index) {
            Some(item)
                if item.message == message
                    && *item.signature == batch.signature
                    && item.key.public_key() == key.public_key() =>
            {
                SignatureSlot::Queued(index as u32)
            }
            _ => self.add_signature(key, message, &batch.signature),
        }
    }

    pub fn verify(self) -> SignatureResults {
        SignatureResults(if self.items.is_empty() { Vec::new() } else { verify_batch(&self.items) })
    }
}

pub(crate) struct SignatureResults(Vec<bool>);

impl SignatureResults {
    pub fn is_valid(&self, slot: SignatureSlot) -> bool {
        match slot {
            SignatureSlot::Decided(is_valid) => is_valid,
            SignatureSlot::Queued(index) => self.0[index as usize],
        }
    }
}
