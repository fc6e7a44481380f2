//! Signatures over one object, and station signatures over a batch of objects.

use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_crypto::{
    Hash, HashPlan, MerklePath, MerkleTree, Signature, SigningKey, VerifyingKey,
};
use serde::{Deserialize, Serialize};

use crate::{Domain, EvidenceId};

/// An object that is signed by itself. The signed message is its domain-separated hash.
pub trait Signable: BorshSerialize + Sized {
    const DOMAIN: Domain;

    /// Returns the signed message.
    fn compute_hash(&self) -> Hash {
        Self::DOMAIN.hash(self)
    }

    /// Signs this object with `key`.
    fn sign(self, key: &SigningKey) -> Signed<Self> {
        Signed { signature: key.sign(&self.compute_hash()), content: self }
    }
}

/// An object and an unverified signature over it. Dereferences to the object.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Signed<T> {
    pub content: T,
    pub signature: Signature,
}

impl<T: Signable> Signed<T> {
    /// Returns whether the signature holds under `key`.
    pub fn is_signed_by(&self, key: &VerifyingKey) -> bool {
        key.verify(&self.content.compute_hash(), &self.signature)
    }
}

impl<T> Deref for Signed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.content
    }
}

/// One signature over a Merkle root, and the path from one leaf to that root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BatchSignature {
    pub signature: Signature,
    pub path: MerklePath,
}

impl BatchSignature {
    /// Signs all `leaves` with one signature and returns one result per leaf, in order.
    pub fn sign_leaves(key: &SigningKey, leaves: &[Hash]) -> Vec<Self> {
        Self::sign_groups(key, leaves, &[leaves.len()])
    }

    /// Like [`Self::sign_leaves`], with one signature per consecutive group of `leaves`.
    ///
    /// # Panics
    /// Unless `group_lengths` add up to the number of `leaves`.
    pub fn sign_groups(
        key: &SigningKey,
        mut leaves: &[Hash],
        group_lengths: &[usize],
    ) -> Vec<Self> {
        assert_eq!(group_lengths.iter().sum::<usize>(), leaves.len(), "sum of group_lengths");
        let mut results = Vec::with_capacity(leaves.len());
        let groups = group_lengths.iter().filter_map(|length| leaves.split_off(..*length));
        for (tree, &length) in MerkleTree::build_batch(groups).iter().zip(group_lengths) {
            if length > 0 {
                let signature = key.sign(&Domain::BatchRoot.hash(&tree.root()));
                results.extend(
                    (0..length).map(|index| Self { signature, path: tree.build_path(index) }),
                );
            }
        }
        results
    }

    /// Returns [`Self::compute_message`] of each signature and leaf, computed in parallel lanes.
    pub fn compute_messages<'a>(
        inputs: impl ExactSizeIterator<Item = (&'a Self, &'a Hash)> + Clone,
    ) -> Vec<Option<Hash>> {
        let node_count = inputs.clone().map(|(batch, _)| batch.path.siblings.len() + 1).sum();
        let mut plan = HashPlan::with_capacity(node_count);
        let roots: Vec<_> =
            inputs.map(|(batch, leaf)| batch.path.plan_root(leaf, &mut plan)).collect();
        let results = plan.evaluate();
        let get_root = |root: &Option<_>| root.map_or(&Hash::ZERO, |slot| &results[slot]);
        let messages = Domain::BatchRoot.hash_batch(roots.iter().map(get_root));
        roots.iter().zip(messages).map(|(root, message)| root.map(|_| message)).collect()
    }

    /// Returns the message that `signature` must cover, or `None` if the path is malformed.
    pub fn compute_message(&self, leaf: Hash) -> Option<Hash> {
        self.path.compute_root(leaf).map(|root| Domain::BatchRoot.hash(&root))
    }

    /// Returns whether `key` signed a batch that contains `leaf`.
    pub fn covers_leaf(&self, leaf: Hash, key: &VerifyingKey) -> bool {
        self.compute_message(leaf).is_some_and(|message| key.verify(&message, &self.signature))
    }
}

/// A batch signature and the station certificate of its key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct StationSignature {
    pub station_certificate: EvidenceId,
    pub batch: BatchSignature,
}

impl StationSignature {
    /// Signs all `leaves`, such as commit hashes, and returns one result per leaf, in order.
    pub fn sign_leaves(
        key: &SigningKey,
        station_certificate: EvidenceId,
        leaves: &[Hash],
    ) -> Vec<Self> {
        let batches = BatchSignature::sign_leaves(key, leaves);
        batches.into_iter().map(|batch| Self { station_certificate, batch }).collect()
    }

    /// Signs a batch of one leaf.
    pub fn sign_leaf(key: &SigningKey, station_certificate: EvidenceId, leaf: Hash) -> Self {
        Self::sign_leaves(key, station_certificate, &[leaf]).swap_remove(0)
    }
}
