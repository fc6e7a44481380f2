//! History that a ledger may release, because an archive or other members store it.
//!
//! Each realm has a remote prefix. Reads of its commits use the local copy while there is one.

mod archiving;
mod basis_index;
mod collection;
mod dropped_realms;
mod dropping;
mod fetching;
mod joined_release;
mod prefix;
mod reading;
mod release;
mod stubs;
mod unstored_bundles;

use std::ops::Range;
use std::sync::Arc;

pub use archiving::PrefixMark;
pub(crate) use collection::EvidenceMarks;
pub(crate) use dropping::ABANDONED_METADATA_NAME;
pub(crate) use fetching::{RemoteBlock, RemoteReads, forbid_remote_wait};
pub use fetching::{allow_remote_wait, detect_pending_fetch};
pub(crate) use prefix::METADATA_NAME as PREFIX_METADATA_NAME;
use realmlog_core::CommitSummary;
use realmlog_protocol::{
    Action, CommitCertificate, Entry, EventId, Handoff, Hash, MessageId, OrganizationId, RealmId,
    Timestamp,
};
pub(crate) use release::ReleaseProgress;
pub use stubs::DroppedBlock;
pub(crate) use stubs::{ANCHOR_COMMIT_INTERVAL, ChunkStub};

use crate::bodies::BodyStatus;
use crate::ledger::Ledger;
use crate::realm::RealmHead;

/// A commit that its source has verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RemoteCommit {
    /// The commit's number.
    pub number: u64,
    /// Its time, state digest and event count.
    pub summary: CommitSummary,
    /// The hash of the commit before it, or zero.
    pub previous_hash: Hash,
    /// In the first commit after a transfer, the former station's certificate.
    pub handoff: Option<Box<Handoff>>,
    /// Its certificate, if the source has one.
    pub certificate: Option<Box<CommitCertificate>>,
    /// At least one entry, each with its body. The ledger hides those that it knows to be redacted.
    pub entries: Vec<(Entry, BodyStatus)>,
}

impl RemoteCommit {
    /// Yields the keys by which this commit of `realm` must be found.
    pub fn list_keys(&self, realm: RealmId) -> impl Iterator<Item = RemoteKey> {
        self.entries.iter().flat_map(move |(Entry { event, .. }, _)| {
            let message_key = match &event.action {
                Action::MessageEdit(message) | Action::MessageRedact(message) => {
                    Some(RemoteKey::Message(message.compute_message_id(realm, event.circle)))
                }
                _ => None,
            };
            [RemoteKey::Event(event.compute_id())].into_iter().chain(message_key)
        })
    }
}

/// What remote commits can be found by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub enum RemoteKey {
    /// The commit that holds this event.
    Event(EventId),
    /// The commits that hold edits or redactions of this message.
    Message(MessageId),
}

/// Per realm, a range of commit numbers.
pub type CommitRanges = Vec<(RealmId, Range<u64>)>;

/// When a ledger releases the commits of a realm.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReleasePolicy {
    /// Never. A governed ledger keeps only the realm's last commits, which are not archived.
    Keep,
    /// Oldest first, while the disk budget is short.
    ReleaseWhenShort,
    /// The same for the commits before this number. A mirror keeps the others.
    ReleaseBefore(u64),
    /// The same at any age and with the current record values, because the governed ledger holds them too.
    ReleaseValuesBefore(u64),
    /// At once and with the current record values, because the organization has given up the realm.
    ReleaseNow,
}

/// The commits of a mirrored realm that its station could restore from its archive or its last backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Coverage {
    /// The station has announced that it has neither. A mirror drops its commits only if it has no
    /// other way to make room.
    NoBackup,
    /// A mirror keeps every other commit.
    Prefix {
        /// The commits before this number are covered.
        commit_count: u64,
        /// So are those through this time, if the first commit of the last tenure is among them.
        time: Timestamp,
    },
}

impl Coverage {
    /// Covers no commit. It stands for everything that is not known.
    pub const EMPTY: Self = Self::from_commit_count(0);

    /// Covers the commits before `commit_count`.
    pub const fn from_commit_count(commit_count: u64) -> Self {
        Self::Prefix { commit_count, time: 0 }
    }
}

/// The source of a ledger's released commits. Its methods block, with their own timeouts, and an
/// error is the description that a client sees.
pub trait RemoteHistory: Send + Sync {
    /// Returns consecutive commits of `realm` that include `number`. A mirror must then hold their evidence.
    fn read_commits(&self, realm: &RealmId, number: u64) -> Result<Vec<RemoteCommit>, String>;

    /// Like [`Self::read_commits`], for a caller that ignores the bodies.
    fn read_commits_without_bodies(
        &self,
        realm: &RealmId,
        number: u64,
    ) -> Result<Vec<RemoteCommit>, String> {
        self.read_commits(realm, number)
    }

    /// Returns the numbers of all commits in the remote prefix that match `key`, and maybe others.
    fn find_commits(&self, realm: &RealmId, key: RemoteKey) -> Result<Vec<u64>, String>;

    /// Returns the policy for `realm`. It must not block.
    fn get_policy(&self, _realm: &RealmId) -> ReleasePolicy {
        ReleasePolicy::ReleaseWhenShort
    }

    /// Returns the coverage of the mirrored realm of `head`. It must not block.
    fn get_coverage(&self, _head: &RealmHead) -> Coverage {
        Coverage::from_commit_count(u64::MAX)
    }

    /// Returns the commit time up to which `station` could recover its realms from its archive, and
    /// zero only if it has none. It must not block.
    fn get_archived_time(&self, _station: &OrganizationId) -> Timestamp {
        Timestamp::MAX
    }

    /// Returns whether the source has just verified its copy of `commits` and their bodies, which a
    /// governed ledger is about to release. The ledger asks again after `false`.
    fn verify_copies(&self, _commits: &CommitRanges) -> bool {
        true
    }

    /// Lists the commits of which [`Self::verify_copies`] has recently found no intact copy. It must not block.
    fn list_unverifiable_commits(&self) -> CommitRanges {
        CommitRanges::new()
    }
}

impl Ledger {
    /// Sets the source of released commits, once. Without one, the ledger releases only dropped realms.
    pub fn set_remote_history(&self, source: Arc<dyn RemoteHistory>) {
        self.shared.lock_content().remote.source.get_or_init(|| source);
    }

    /// Returns [`RemoteHistory::get_archived_time`], or zero without a source.
    pub fn get_archived_time(&self, station: &OrganizationId) -> Timestamp {
        self.shared.lock_content().get_archived_time(station)
    }

    /// Returns whether the mirror has dropped a commit of `realm` that it would have to keep now.
    pub fn has_dropped_uncovered_commits(&self, realm: &RealmId) -> bool {
        let content = self.shared.lock_content();
        let Some(view) = content.inspect_realm(realm, |realm| realm.summary.view.clone()) else {
            return false;
        };
        let (commit_count, time) = self.shared.find_release_limits(&content, &view.head, true);
        // The times of dropped commits are unknown. With `time`, the backup has all earlier tenures.
        view.remote_commit_count > commit_count && time == 0
    }

    /// Removes the fetched commits of all realms from memory.
    pub fn forget_all_remote_commits(&self) {
        self.shared.lock_content().remote.forget_answers(|_| true);
    }

    /// Removes the fetched commits of `realm` from memory.
    pub fn forget_remote_commits(&self, realm: &RealmId) {
        self.shared.lock_content().remote.forget_realm(realm);
    }
}
