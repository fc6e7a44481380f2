//! What a ledger reports of the commits that it has applied.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{Basis, Body, Hash, OrganizationId, RealmId, Timestamp};

use crate::VerifiedCommit;

/// A commit that a ledger has applied or built.
#[derive(Debug)]
pub struct AppliedCommit {
    /// The commit.
    pub commit: VerifiedCommit,
    /// One item per entry.
    pub bodies: Vec<Option<Body>>,
}

/// The last commit of a realm.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RealmHead {
    /// The realm's id.
    pub realm: RealmId,
    /// The organization that certifies the next commit.
    pub station: OrganizationId,
    /// The commit's number.
    pub number: u64,
    /// The commit's hash.
    pub commit_hash: Hash,
    /// The state digest after the commit.
    pub state_digest: Hash,
    /// The commit's timestamp.
    pub timestamp: Timestamp,
    /// Entries in the log, this commit's included.
    pub event_count: u64,
}

impl RealmHead {
    /// Returns the basis of an event that follows this commit.
    pub fn get_basis(&self) -> Basis {
        Basis { commit_number: self.number, state_digest: self.state_digest }
    }
}

/// A position in one ledger's sequence of changes. The default precedes every change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChangeCursor {
    /// Drawn at random whenever the ledger is opened, installed or reset.
    pub epoch: u64,
    /// Increases with every change within the epoch.
    pub sequence: u64,
}
