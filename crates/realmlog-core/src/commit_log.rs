//! The hash chain and mountain range that realms and control realms share.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_crypto::{Hash, MapProof, MountainRange};
use realmlog_protocol::{
    CommitCertificate, CommitHeader, RealmId, StateProof, StateSummary, Timestamp,
};

/// The last commit of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Head {
    pub header: CommitHeader,
    pub hash: Hash,
    /// The root of the mountain range over all earlier commit hashes.
    pub history_root: Hash,
    pub map_root: Hash,
    /// Entries in the log, this commit's included.
    pub event_count: u64,
}

impl Head {
    /// Returns the preimage of `header.state_digest`.
    pub fn get_summary(&self) -> StateSummary {
        let Self { history_root, map_root, .. } = *self;
        let CommitHeader { realm, number, timestamp, entries_hash, .. } = self.header;
        StateSummary { realm, number, history_root, timestamp, entries_hash, map_root }
    }

    pub(crate) fn build_proof(
        &self,
        certificate: CommitCertificate,
        map_proof: MapProof,
    ) -> StateProof {
        let previous_hash = self.header.previous_hash;
        StateProof { summary: self.get_summary(), previous_hash, certificate, map_proof }
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct CommitLog {
    pub realm: RealmId,
    pub head: Option<Head>,
    pub commit_hashes: MountainRange,
}

impl CommitLog {
    pub fn new(realm: RealmId) -> Self {
        Self { realm, head: None, commit_hashes: MountainRange::default() }
    }

    pub fn get_next_number(&self) -> u64 {
        self.head.as_ref().map_or(0, |head| head.header.number + 1)
    }

    pub fn get_head_hash(&self) -> Hash {
        self.head.as_ref().map_or(Hash::ZERO, |head| head.hash)
    }

    pub fn get_head_timestamp(&self) -> Timestamp {
        self.head.as_ref().map_or(0, |head| head.header.timestamp)
    }

    pub fn get_event_count(&self) -> u64 {
        self.head.as_ref().map_or(0, |head| head.event_count)
    }

    /// Computes the state digest and hash of the next commit, without appending it.
    pub fn compute_next_head(
        &self,
        timestamp: Timestamp,
        entries_hash: Hash,
        entry_count: usize,
        map_root: Hash,
    ) -> Head {
        let summary = self.build_next_summary(timestamp, entries_hash, map_root);
        let header = summary.compute_header(self.get_head_hash());
        let event_count = self.get_event_count() + entry_count as u64;
        Head {
            header,
            hash: header.compute_hash(),
            history_root: summary.history_root,
            map_root,
            event_count,
        }
    }

    /// Returns the summary of the commit that follows `commit_hashes`.
    pub fn build_next_summary(
        &self,
        timestamp: Timestamp,
        entries_hash: Hash,
        map_root: Hash,
    ) -> StateSummary {
        let (number, history_root) = (self.commit_hashes.len(), self.commit_hashes.root());
        StateSummary { realm: self.realm, number, history_root, timestamp, entries_hash, map_root }
    }

    pub fn append_head(&mut self, head: Head) {
        self.commit_hashes.append(head.hash);
        self.head = Some(head);
    }
}
