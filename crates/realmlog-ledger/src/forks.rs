//! How another node's log of a realm relates to the local one.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_core::VerifiedStation;
use realmlog_protocol::{AuthorityCheckpoint, Hash, RealmId};

use crate::error::Result;
use crate::ledger::Ledger;
use crate::realm::RealmHead;

/// Names one commit of a realm, and through its hash every commit before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommitId {
    /// The commit's number.
    pub number: u64,
    /// The commit's hash.
    pub hash: Hash,
}

impl From<RealmHead> for CommitId {
    fn from(head: RealmHead) -> Self {
        Self { number: head.number, hash: head.commit_hash }
    }
}

/// A commit, and the key whose verified certificate covers it.
#[derive(Clone)]
pub struct CertifiedCommit {
    /// The commit.
    pub id: CommitId,
    /// The station key.
    pub certifier: Arc<VerifiedStation>,
}

/// A valid transfer to a recovering station, in a log that it cannot copy until a former station
/// confirms a transfer that its retired key has certified.
#[derive(Clone, Copy, Debug)]
pub struct UnconfirmedTakeover {
    pub commit: CommitId,
    pub acceptance_epoch: realmlog_protocol::KeyEpoch,
}

/// The part of another node's log that conflicts with the local log.
#[derive(Clone)]
pub struct Fork {
    /// The other log's first commit that is known to differ.
    pub first_commit: CommitId,
    /// The last commit from there on that a key of the own organization has certified.
    pub last_own_commit: Option<CertifiedCommit>,
    /// The last transfer from there on that such a key has certified.
    pub last_transfer: Option<CommitId>,
    /// For each own key, the checkpoint with the longest revocation log in those commits' admissions.
    pub checkpoints: Vec<AuthorityCheckpoint>,
}

impl Ledger {
    /// Returns the hash of commit `number`, or `None` if the log of `realm` ends before it.
    pub fn read_commit_hash(&self, realm: &RealmId, number: u64) -> Result<Option<Hash>> {
        match self.get_head(realm).filter(|head| head.number >= number) {
            None => Ok(None),
            Some(head) if head.number == number => Ok(Some(head.commit_hash)),
            Some(_) => Ok(self.read_commit_header(realm, number)?.map(|it| it.compute_hash())),
        }
    }
}
