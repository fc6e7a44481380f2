//! What listeners learn from a batch of writes.

use std::sync::Arc;

pub use realmlog_core::AppliedCommit;
use realmlog_protocol::{CircleId, CommitCertificate, CommitHeader, Hash, RealmId};

use crate::changes::ChangeCursor;
use crate::commit_facts::{CommitFacts, EntryBody};
use crate::realm::{Realm, RealmHead};

/// Consecutive commits of one realm.
#[derive(Clone, Debug, Default)]
pub struct AppliedRun {
    /// The number of the first commit.
    pub first_number: u64,
    /// The realm's head after the last commit.
    pub head: RealmHead,
    /// The commits. Empty if they were copied from a sibling, since those are never decoded.
    pub commits: Vec<Arc<AppliedCommit>>,
    /// The certificate of the last of `commits`, if one was stored with it.
    pub certificate: Option<CommitCertificate>,
    /// Whether a commit changed members, circles or settings such as the station.
    pub membership_changed: bool,
    /// The circle of each entry that was stored without its body.
    pub missing_body_circles: Vec<CircleId>,
    /// Whether the commits were written to this ledger's copy stream.
    pub is_in_copy_stream: bool,
    /// The realm's [`crate::RealmUsage::get_total_bytes`] before the first commit.
    pub previous_total_bytes: u64,
}

impl AppliedRun {
    pub(crate) fn begin(realm: &Realm) -> Self {
        let previous_total_bytes = realm.summary.usage.get_total_bytes();
        Self { first_number: realm.get_commit_count(), previous_total_bytes, ..Self::default() }
    }

    pub(crate) fn include_commit(&mut self, commit: &CommitFacts) {
        self.membership_changed |= commit.has_authority_change;
        for entry in &commit.entries {
            if let EntryBody::Missing(circle) = entry.body {
                self.missing_body_circles.push(circle);
            }
        }
    }
}

/// The identity and size of an applied commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommitNotice {
    /// The commit's realm.
    pub realm: RealmId,
    /// The commit's number.
    pub number: u64,
    /// The number of its entries.
    pub entry_count: usize,
    /// The state digest after it.
    pub state_digest: Hash,
}

impl CommitNotice {
    pub(crate) fn new(header: &CommitHeader, entry_count: usize) -> Self {
        let CommitHeader { realm, number, state_digest, .. } = *header;
        Self { realm, number, entry_count, state_digest }
    }
}

/// The commits of one [`crate::LedgerBatch`].
#[derive(Debug)]
pub struct AppliedBatch {
    /// In the order applied. A realm may appear more than once.
    pub runs: Vec<AppliedRun>,
    /// The ledger's change cursor when the batch finished.
    pub change_cursor: ChangeCursor,
    pub(crate) copied_commits: Vec<CommitNotice>,
}

impl AppliedBatch {
    /// Lists the commits that this node has checked or built, and then those that it has copied.
    pub fn list_commits(&self) -> impl Iterator<Item = CommitNotice> {
        let commits = self.runs.iter().flat_map(|run| &run.commits).map(|applied| &applied.commit);
        commits
            .map(|commit| CommitNotice::new(commit.get_header(), commit.get_entries().len()))
            .chain(self.copied_commits.iter().copied())
    }
}
