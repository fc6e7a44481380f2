//! The result of a submission.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_crypto::{Hash, MerklePath, MerkleTree};
use serde::{Deserialize, Serialize};

use crate::{
    CommitCertificate, CommitHeader, Cursor, Domain, EntriesSummary, ErrorCode, EventId, Handoff,
    Rejection, StationAuthority, commit::EntrySummary, hash_entry, require,
};

/// How a submission ended.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    Committed(Box<Receipt>),
    /// This copy will never commit.
    Refused(Rejection),
    /// No copy is in the log, and none ever can be.
    Expired(Rejection),
    /// The event may or may not commit. Submit the same bytes again.
    Unknown(Rejection),
}

impl Outcome {
    /// Returns whether a node had no capacity for the event.
    pub fn is_overloaded(&self) -> bool {
        matches!(self, Self::Unknown(reason) if reason.code == ErrorCode::Overloaded)
    }
}

/// A station's proof that an event is in a commit.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Receipt {
    pub header: CommitHeader,
    pub entry_index: u32,
    pub attestation_hash: Hash,
    pub entry_path: MerklePath,
    pub handoff_hash: Option<Hash>,
    pub certificate: CommitCertificate,
}

impl Receipt {
    pub fn get_cursor(&self) -> Cursor {
        Cursor { commit_number: self.header.number, entry_index: self.entry_index }
    }

    /// Returns whether `header` holds `event_id` at `entry_index`. The certificate is not checked.
    pub fn includes_event(&self, event_id: &EventId) -> bool {
        let entry_hash = hash_entry(self.entry_index, event_id, &self.attestation_hash);
        self.entry_path.compute_root(entry_hash).is_some_and(|entries_root| {
            let entries = EntriesSummary { handoff_hash: self.handoff_hash, entries_root };
            entries.compute_hash() == self.header.entries_hash
        })
    }

    /// Checks that `station` certified a commit that holds `event_id`.
    pub fn verify(&self, event_id: &EventId, station: &StationAuthority) -> Result<(), Rejection> {
        let cursor = self.get_cursor();
        require!(
            self.includes_event(event_id),
            InvalidCertificate,
            "the receipt does not prove event {event_id} at {cursor}"
        );
        require!(
            station.has_signed(self.header.compute_hash(), &self.certificate),
            InvalidCertificate,
            "the receipt for {cursor} is not signed under station certificate {}",
            station.certificate_id
        );
        Ok(())
    }
}

/// Builds the receipts of one commit from a single Merkle tree.
pub struct ReceiptBuilder {
    header: CommitHeader,
    handoff_hash: Option<Hash>,
    attestation_hashes: Vec<Hash>,
    /// `None` for a commit of one entry, whose path is empty.
    tree: Option<MerkleTree>,
}

impl ReceiptBuilder {
    /// `entries` gives the event id and attestation hash of every entry of the commit, in order.
    pub fn new(
        header: CommitHeader,
        handoff: Option<&Handoff>,
        entries: impl Iterator<Item = (EventId, Hash)>,
    ) -> Self {
        Self::build_batch([(&header, handoff, entries)].into_iter()).swap_remove(0)
    }

    /// Returns [`Self::new`] of each of `commits`, computed in parallel lanes.
    pub fn build_batch<'a, Entries: Iterator<Item = (EventId, Hash)>>(
        commits: impl ExactSizeIterator<Item = (&'a CommitHeader, Option<&'a Handoff>, Entries)>,
    ) -> Vec<Self> {
        let (mut builders, mut summaries) = (Vec::with_capacity(commits.len()), Vec::new());
        for (header, handoff, entries) in commits {
            let start = summaries.len();
            summaries.extend((0..).zip(entries).map(
                |(entry_index, (event_id, attestation_hash))| EntrySummary {
                    entry_index,
                    event_id,
                    attestation_hash,
                },
            ));
            let attestation_hashes: Vec<_> =
                summaries[start..].iter().map(|summary| summary.attestation_hash).collect();
            if attestation_hashes.len() == 1 {
                summaries.pop();
            }
            let handoff_hash = handoff.map(Handoff::compute_hash);
            builders.push(Self { header: *header, handoff_hash, attestation_hashes, tree: None });
        }
        let leaves = Domain::Entry.hash_batch(summaries.iter());
        let mut remaining_leaves = &leaves[..];
        let with_trees: Vec<_> =
            builders.iter_mut().filter(|builder| builder.attestation_hashes.len() > 1).collect();
        let trees =
            MerkleTree::build_batch(with_trees.iter().filter_map(|builder| {
                remaining_leaves.split_off(..builder.attestation_hashes.len())
            }));
        with_trees.into_iter().zip(trees).for_each(|(builder, tree)| builder.tree = Some(tree));
        builders
    }

    /// Returns the receipt of the entry at `entry_index`, which must exist.
    pub fn build_receipt(&self, entry_index: u32, certificate: CommitCertificate) -> Receipt {
        let index = entry_index as usize;
        Receipt {
            header: self.header,
            entry_index,
            attestation_hash: self.attestation_hashes[index],
            entry_path: self.tree.as_ref().map(|tree| tree.build_path(index)).unwrap_or_default(),
            handoff_hash: self.handoff_hash,
            certificate,
        }
    }
}
