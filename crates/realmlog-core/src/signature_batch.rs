//! Collects the signatures of many objects for one batch verification.

use foldhash::HashMap;
use realmlog_crypto::{BatchItem, Hash, Signature, VerifyingKey, verify_batch};
use realmlog_protocol::BatchSignature;

/// Whether signatures are verified. Every other rule applies under both policies.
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
    Queued(usize),
}

pub(crate) struct SignatureBatch<'a> {
    policy: SignaturePolicy,
    items: Vec<BatchItem<'a>>,
    /// The index in `items` of each station signature, by signed message.
    station_items: HashMap<Hash, usize>,
}

impl<'a> SignatureBatch<'a> {
    pub fn new(policy: SignaturePolicy) -> Self {
        Self { policy, items: Vec::new(), station_items: HashMap::default() }
    }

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
        SignatureSlot::Queued(self.items.len() - 1)
    }

    /// Queues a station signature. Leaves that share one signature share one slot.
    ///
    /// `compute_message` returns the signed batch root, or `None` if the path is malformed.
    pub fn add_batch_signature(
        &mut self,
        key: &'a VerifyingKey,
        compute_message: impl FnOnce() -> Option<Hash>,
        batch: &'a BatchSignature,
    ) -> SignatureSlot {
        if self.policy == SignaturePolicy::Trusted {
            return SignatureSlot::Decided(true);
        }
        let Some(message) = compute_message() else {
            return SignatureSlot::Decided(false);
        };
        let index = *self.station_items.entry(message).or_insert(self.items.len());
        match self.items.get(index) {
            Some(item)
                if *item.signature == batch.signature
                    && item.key.public_key() == key.public_key() =>
            {
                SignatureSlot::Queued(index)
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
            SignatureSlot::Queued(index) => self.0[index],
        }
    }
}
