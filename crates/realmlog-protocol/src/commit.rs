//! Commits, and the runs in which they travel.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_crypto::{Hash, HashPlan, MerkleTree};
use serde::{Deserialize, Serialize};

use crate::{
    Admission, Basis, Domain, EventId, EvidenceId, Handoff, RealmId, Rejection, SignedEvent,
    StationSignature, Timestamp, limits::MAX_ENTRIES_PER_COMMIT, reject,
};

/// A station signature whose leaf is a commit hash. It covers all earlier commits of its tenure.
pub type CommitCertificate = StationSignature;

/// An admitted event.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub event: SignedEvent,
    pub admission: Admission,
}

impl Entry {
    /// Hashes every byte of this entry that the event id does not cover.
    pub fn compute_attestation_hash(&self) -> Hash {
        Domain::Attestation.hash(&self.get_attestation_preimage())
    }

    /// Returns [`Self::compute_attestation_hash`] of each of `entries`, computed in parallel lanes.
    pub fn compute_attestation_hashes<'a>(
        entries: impl ExactSizeIterator<Item = &'a Self>,
    ) -> Vec<Hash> {
        Domain::Attestation.hash_batch(entries.map(Self::get_attestation_preimage))
    }

    fn get_attestation_preimage(&self) -> impl BorshSerialize {
        (&self.event.signature, &self.admission)
    }

    /// Returns the evidence that this entry names. Its verdict needs the closure of these ids.
    pub fn list_evidence_ids(&self) -> impl Iterator<Item = EvidenceId> + use<> {
        let checkpoint = &self.admission.checkpoint;
        let admission_ids = [checkpoint.station_certificate, checkpoint.revocation_hash];
        self.event.list_evidence_ids().chain(admission_ids).filter(|id| *id != EvidenceId::ZERO)
    }
}

/// Returns the hash of the entry at `entry_index` of a commit.
pub fn hash_entry(entry_index: u32, event_id: &EventId, attestation_hash: &Hash) -> Hash {
    Domain::Entry.hash(&EntrySummary {
        entry_index,
        event_id: *event_id,
        attestation_hash: *attestation_hash,
    })
}

/// The preimage of an entry hash.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct EntrySummary {
    pub entry_index: u32,
    pub event_id: EventId,
    pub attestation_hash: Hash,
}

/// The preimage of a commit's `entries_hash`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct EntriesSummary {
    pub handoff_hash: Option<Hash>,
    /// The Merkle root over the entry hashes, or zero if there are none.
    pub entries_root: Hash,
}

impl EntriesSummary {
    pub fn new(handoff: Option<&Handoff>, entry_hashes: &[Hash]) -> Self {
        let entries_root = match entry_hashes {
            [] => Hash::ZERO,
            [only] => *only,
            _ => MerkleTree::build(entry_hashes).root(),
        };
        Self { handoff_hash: handoff.map(Handoff::compute_hash), entries_root }
    }

    pub fn compute_hash(&self) -> Hash {
        Domain::Entries.hash(self)
    }

    /// Returns the `entries_hash` of many commits, computed in parallel lanes. A commit is given as
    /// its handoff, and the event id and attestation hash of each entry.
    pub fn compute_hashes<'a>(
        commits: impl Iterator<Item = (Option<&'a Handoff>, impl Iterator<Item = (EventId, Hash)>)>,
    ) -> Vec<Hash> {
        let mut entries = Vec::with_capacity(commits.size_hint().0);
        let commits: Vec<_> = commits
            .map(|(handoff, hashes)| {
                let start = entries.len();
                entries.extend(hashes.zip(0..).map(
                    |((event_id, attestation_hash), entry_index)| EntrySummary {
                        entry_index,
                        event_id,
                        attestation_hash,
                    },
                ));
                (handoff, start..entries.len())
            })
            .collect();
        let entry_hashes = Domain::Entry.hash_batch(entries.iter());
        let mut plan = HashPlan::with_capacity(entries.len());
        let roots: Vec<_> = commits
            .into_iter()
            .map(|(handoff, range)| {
                (handoff, MerkleTree::plan_root(&entry_hashes[range], &mut plan))
            })
            .collect();
        let results = plan.evaluate();
        Domain::Entries.hash_batch(roots.iter().map(|(handoff, root)| Self {
            handoff_hash: handoff.map(Handoff::compute_hash),
            entries_root: results[*root],
        }))
    }
}

/// The preimage of a commit hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CommitHeader {
    pub realm: RealmId,
    pub number: u64,
    /// Zero in commit 0.
    pub previous_hash: Hash,
    pub timestamp: Timestamp,
    pub entries_hash: Hash,
    pub state_digest: Hash,
}

impl CommitHeader {
    pub fn compute_hash(&self) -> Hash {
        Domain::Commit.hash(self)
    }

    /// Returns the basis of an event that follows this commit.
    pub fn get_basis(&self) -> Basis {
        Basis { commit_number: self.number, state_digest: self.state_digest }
    }
}

/// A commit without the fields that its run determines.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Commit {
    pub timestamp: Timestamp,
    pub state_digest: Hash,
    /// Present in the first commit after a transfer, and in one that starts a generation.
    #[borsh(
        serialize_with = "Handoff::write_optional",
        deserialize_with = "Handoff::read_optional"
    )]
    pub handoff: Option<Box<Handoff>>,
    pub entries: Vec<Entry>,
}

impl Commit {
    /// Returns the hash of each entry, in order.
    pub fn compute_entry_hashes(&self) -> Vec<Hash> {
        let hash = |(index, entry): (u32, &Entry)| {
            hash_entry(index, &entry.event.compute_id(), &entry.compute_attestation_hash())
        };
        (0..).zip(&self.entries).map(hash).collect()
    }

    /// Hashes the entries and returns the header that this commit has at the given position.
    pub fn compute_header(&self, realm: RealmId, number: u64, previous_hash: Hash) -> CommitHeader {
        let entries = EntriesSummary::new(self.handoff.as_deref(), &self.compute_entry_hashes());
        let Self { timestamp, state_digest, .. } = *self;
        CommitHeader {
            realm,
            number,
            previous_hash,
            timestamp,
            entries_hash: entries.compute_hash(),
            state_digest,
        }
    }

    /// Returns the former station's certificate, if this is the first commit after a transfer.
    pub fn get_handoff_certificate(&self) -> Option<&CommitCertificate> {
        self.handoff.as_ref()?.get_certificate()
    }

    /// Returns whether this commit has a [`crate::Succession`] or an event of rules version 2, which
    /// release 0.3.0 cannot decode.
    pub fn has_extended_format(&self) -> bool {
        matches!(self.handoff.as_deref(), Some(Handoff::Succession(_)))
            || self.entries.iter().any(|entry| entry.event.get_rules_version() > 1)
    }

    /// Returns the evidence that the handoff and the entries name, with repetitions.
    pub fn list_evidence_ids(&self) -> impl Iterator<Item = EvidenceId> {
        let handoff_id = self.get_handoff_certificate().map(|handoff| handoff.station_certificate);
        let handoff_id = handoff_id.into_iter().filter(|id| *id != EvidenceId::ZERO);
        handoff_id.chain(self.entries.iter().flat_map(Entry::list_evidence_ids))
    }
}

/// Consecutive commits of one realm.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommitRun {
    pub realm: RealmId,
    pub first_number: u64,
    /// The hash of commit `first_number - 1`, or zero.
    pub previous_hash: Hash,
    pub commits: Vec<Commit>,
}

/// A run and the certificate of its last commit.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedRun {
    pub run: CommitRun,
    pub certificate: CommitCertificate,
}

/// The position of an entry in a realm's log. Its text form is `COMMIT.INDEX`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Cursor {
    pub commit_number: u64,
    pub entry_index: u32,
}

impl Cursor {
    /// Returns the version of a record that was written at this position.
    pub const fn to_record_version(self) -> u64 {
        self.commit_number * MAX_ENTRIES_PER_COMMIT as u64 + self.entry_index as u64
    }

    /// Returns the position of the `record.put` that wrote `version`.
    pub const fn from_record_version(version: u64) -> Self {
        let stride = MAX_ENTRIES_PER_COMMIT as u64;
        Self { commit_number: version / stride, entry_index: (version % stride) as u32 }
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.commit_number, self.entry_index)
    }
}

impl FromStr for Cursor {
    type Err = Rejection;

    fn from_str(text: &str) -> Result<Self, Rejection> {
        let parse = |(number, index): (&str, &str)| {
            Some(Self { commit_number: number.parse().ok()?, entry_index: index.parse().ok()? })
        };
        text.split_once('.')
            .and_then(parse)
            .ok_or_else(|| reject!(InvalidCursor, "cursor {text:?} is not COMMIT.INDEX"))
    }
}
