//! What a ledger holds in memory for one realm.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RecursiveRwLock;
pub use realmlog_core::RealmHead;
use realmlog_core::{CommitSummary, RealmState, StateDelta};
use realmlog_protocol::{CommitHeader, Generation, OrganizationId, RealmId, encode};
use realmlog_store::KeyHasher;
use serde::{Deserialize, Serialize};

use crate::checkpoint::RealmCapture;
use crate::commit_facts::CommitFacts;
use crate::error::{LedgerError, Result};
use crate::keys::hash_identity;
use crate::realm_reader::find_recent_index;
use crate::redactions::{EarlyRedactions, create_redaction_version};
use crate::states::{MAX_SMALL_STATE_BYTES, StateUsage};

/// Commits within this much commit time of the head are summarized in memory, for rule V6.
const RECENT_COMMIT_AGE_MS: u64 = 15_000;
const MIN_RECENT_COMMITS: usize = 22;
const MAX_RECENT_COMMITS: usize = 65_535;

/// The log bytes of one realm, without index entries and shared evidence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct RealmUsage {
    /// Bytes of commits, event headers and certificates.
    pub commit_bytes: u64,
    /// Bytes of bodies that were stored and not redacted. Retention does not reduce it.
    pub body_bytes: u64,
    /// Events whose body this node has never received.
    pub missing_body_count: u64,
}

impl RealmUsage {
    /// Returns the sum of commit and body bytes.
    pub fn get_total_bytes(&self) -> u64 {
        self.commit_bytes + self.body_bytes
    }
}

/// What a reader needs to find a realm's records without holding its lock.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct RealmView {
    pub head: RealmHead,
    /// The location of commit 0. Earlier records belong to a dropped copy of the realm.
    pub start_location: u64,
    /// Includes every commit that has a body stored after it.
    pub late_body_commits: Range<u64>,
    pub has_late_certificates: bool,
    pub has_redactions: bool,
    /// The length of the remote prefix, which the ledger's state saves.
    #[borsh(skip)]
    pub remote_commit_count: u64,
    /// This and the next are copies of the fields of `RemotePrefix`.
    #[borsh(skip)]
    pub oldest_basis: u64,
    #[borsh(skip)]
    pub first_local_ids: u64,
}

/// The part of a realm that is always in memory.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct RealmSummary {
    pub view: RealmView,
    pub usage: RealmUsage,
    /// Each past or present member organization and station, with the commit that removed it.
    pub organizations: BTreeMap<OrganizationId, Option<u64>>,
    /// The first commit and the station of each tenure.
    pub tenures: Vec<(u64, OrganizationId)>,
    /// The organization for which this ledger has built or imported commits.
    pub builder: Option<OrganizationId>,
    /// That of the state, which need not be loaded for it. [`SavedSummary`] holds it.
    #[borsh(skip)]
    pub generation: Generation,
    /// Likewise. `None` in a summary of 0.3.0 or earlier, until the state is loaded.
    #[borsh(skip)]
    pub is_closed: Option<bool>,
}

/// The last member fingerprint of an open and of a closed realm's [`SavedSummary`]. Release 0.3.0 takes
/// it for a member's, and omits it once it has loaded the state.
const CLOSURE_MARKERS: [u64; 2] = [u64::MAX - 1, u64::MAX];

/// A realm's summary and member fingerprints in a checkpoint, which a sibling of 0.3.0 must be able to
/// install. Build e6fd68b1 accepts nothing after them. Build 6391ee76 accepts, and always writes, a
/// suffix of `generation` and `is_closed`. This build writes that suffix only after a succession,
/// which e6fd68b1 cannot apply.
pub(crate) struct SavedSummary {
    pub summary: RealmSummary,
    pub members: Vec<u64>,
}

impl BorshDeserialize for SavedSummary {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (mut summary, mut members) = <(RealmSummary, Vec<u64>)>::deserialize_reader(reader)?;
        let marker = members.pop_if(|last| CLOSURE_MARKERS.contains(last));
        summary.is_closed = marker.map(|marker| marker == CLOSURE_MARKERS[1]);
        let mut suffix = Vec::new();
        if reader.read_to_end(&mut suffix)? > 0 {
            let (generation, is_closed): (_, Option<bool>) = borsh::from_slice(&suffix)?;
            (summary.generation, summary.is_closed) = (generation, is_closed.or(summary.is_closed));
        }
        Ok(Self { summary, members })
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct RecentCommit {
    pub summary: CommitSummary,
    pub location: u64,
}

pub(crate) enum ResidentState {
    Loaded(Box<RealmState>),
    /// The state is in the last checkpoint.
    Unloaded(UnloadedState),
}

#[derive(Default)]
pub(crate) struct UnloadedState {
    /// The sorted fingerprints of the members.
    pub members: Vec<u64>,
    pub encoded_bytes: u64,
    /// The memory of the loaded state, if its encoding has been scanned for that.
    pub scanned_bytes: Option<usize>,
    /// See [`RealmState::decode_without_records`]. A small state's is decoded when it is needed.
    pub partial: Option<Box<RealmState>>,
}

impl UnloadedState {
    pub fn is_large(&self) -> bool {
        self.encoded_bytes > MAX_SMALL_STATE_BYTES
    }
}

pub(crate) type SharedRealm = Arc<RecursiveRwLock<Realm>>;

pub(crate) struct Realm {
    pub summary: RealmSummary,
    pub state: ResidentState,
    /// The copied commits that `state` lacks. None of them changes settings, circles or members.
    pub state_delta: StateDelta,
    /// Consecutive commits that end at the head.
    pub recent_commits: VecDeque<RecentCommit>,
    /// The realm's position in the change log.
    pub change_sequence: u64,
    /// The realm's slot in the change log.
    pub change_index: usize,
    /// Checkpoints that have begun and must capture this realm before it changes.
    pub pending_captures: Vec<Weak<RealmCapture>>,
    pub usage: StateUsage,
    pub is_dropped: bool,
    pub early_redactions: Option<EarlyRedactions>,
    /// See [`crate::Ledger::get_redaction_version`].
    pub redaction_version: u64,
    /// The lowest commit number that has got a late body since the last plan of a compaction.
    pub first_late_commit: AtomicU64,
}

impl Realm {
    pub fn new(summary: RealmSummary, state: ResidentState) -> Self {
        Self {
            summary,
            state,
            state_delta: StateDelta::default(),
            recent_commits: VecDeque::new(),
            change_sequence: 0,
            change_index: 0,
            pending_captures: Vec::new(),
            usage: StateUsage::default(),
            is_dropped: false,
            early_redactions: None,
            redaction_version: create_redaction_version(),
            first_late_commit: AtomicU64::new(u64::MAX),
        }
    }

    pub fn record_redaction(&mut self) {
        self.summary.view.has_redactions = true;
        self.redaction_version = create_redaction_version();
    }

    /// Returns realm `id` before its commit 0.
    pub fn create_empty(id: RealmId) -> Self {
        let mut summary = RealmSummary::default();
        summary.view.head.realm = id;
        Self::new(summary, ResidentState::Loaded(Box::new(RealmState::new(id))))
    }

    pub fn get_head(&self) -> &RealmHead {
        &self.summary.view.head
    }

    pub fn get_commit_count(&self) -> u64 {
        if self.get_head().event_count == 0 { 0 } else { self.get_head().number + 1 }
    }

    pub fn check_not_dropped(&self) -> Result<()> {
        if self.is_dropped { Err(LedgerError::UnknownRealm(self.get_head().realm)) } else { Ok(()) }
    }

    pub fn get_recent_commit(&self, number: u64) -> Option<&RecentCommit> {
        self.recent_commits.get(find_recent_index(
            &self.recent_commits,
            self.get_head().number,
            number,
        )?)
    }

    pub fn has_state_delta(&self) -> bool {
        !self.state_delta.commit_hashes.is_empty()
    }

    /// Returns the state before `state_delta`, if it is in memory.
    pub fn get_loaded_state(&self) -> Option<&RealmState> {
        match &self.state {
            ResidentState::Loaded(state) => Some(state),
            ResidentState::Unloaded(_) => None,
        }
    }

    /// Like [`Self::get_loaded_state`], or else the partial state.
    pub fn get_resident_state(&self) -> Option<&RealmState> {
        match &self.state {
            ResidentState::Loaded(state) => Some(state),
            ResidentState::Unloaded(unloaded) => unloaded.partial.as_deref(),
        }
    }

    /// For a loaded state, this is an estimate.
    pub fn has_large_state(&self) -> bool {
        match &self.state {
            ResidentState::Loaded(state) => {
                state.estimate_heap_bytes() as u64 > 4 * MAX_SMALL_STATE_BYTES
            }
            ResidentState::Unloaded(unloaded) => unloaded.is_large(),
        }
    }

    /// Makes `commit`, which is stored at `location`, the head. If it has an authority change, the
    /// state must be that after it.
    pub fn advance_head(&mut self, commit: &CommitFacts, location: u64) {
        let CommitHeader { number, state_digest, timestamp, .. } = commit.header;
        let view = &mut self.summary.view;
        let event_count = view.head.event_count + commit.entries.len() as u64;
        let commit_hash = commit.hash;
        view.head =
            RealmHead { number, commit_hash, state_digest, timestamp, event_count, ..view.head };
        if number == 0 {
            view.start_location = location;
        }
        if commit.has_authority_change
            && let ResidentState::Loaded(state) = &mut self.state
        {
            self.summary.generation = state.get_generation();
            self.summary.is_closed = Some(state.is_closed());
            if state.take_organization_change()
                && let Some(settings) = state.get_settings()
            {
                view.head.station = settings.station;
                self.summary.copy_organizations(state);
            }
        }
        if self.recent_commits.len() == self.recent_commits.capacity() {
            self.trim_recent_commits();
        }
        let summary = CommitSummary { state_digest, timestamp, event_count };
        self.recent_commits.push_back(RecentCommit { summary, location });
    }

    /// Removes the commits that are no longer recent, and leaves room for a quarter more.
    #[cold]
    fn trim_recent_commits(&mut self) {
        let min_timestamp = self.get_head().timestamp.saturating_sub(RECENT_COMMIT_AGE_MS);
        let recent = &mut self.recent_commits;
        let old_count = recent.partition_point(|commit| commit.summary.timestamp < min_timestamp);
        let kept_count =
            (recent.len() + 1 - old_count).clamp(MIN_RECENT_COMMITS, MAX_RECENT_COMMITS);
        recent.drain(..recent.len().saturating_sub(kept_count));
        let free_count = recent.len() / 4 + 4;
        recent.shrink_to(recent.len() + 4 * free_count);
        recent.reserve_exact(free_count);
    }
}

impl RealmSummary {
    /// Returns the encoding of a [`SavedSummary`].
    pub fn encode_with_members(&self, members: &[u64]) -> Vec<u8> {
        let marker = self.is_closed.map(|is_closed| CLOSURE_MARKERS[usize::from(is_closed)]);
        let mut bytes = encode(&(self, [members, marker.as_slice()].concat()));
        if self.generation != Generation::default() {
            bytes.extend(encode(&(self.generation, self.is_closed)));
        }
        bytes
    }

    fn copy_organizations(&mut self, state: &RealmState) {
        let RealmHead { realm, station, number, .. } = self.view.head;
        for (organization, removal_number) in &mut self.organizations {
            if *organization != station
                && !state.has_organization_in_circle(organization, &realm.get_root_circle())
            {
                removal_number.get_or_insert(number);
            }
        }
        let current = state.list_organizations().chain([&station]);
        self.organizations.extend(current.map(|organization| (*organization, None)));
        state.list_tenures().clone_into(&mut self.tenures);
    }
}

/// Returns the sorted fingerprints of the members of `state`.
pub(crate) fn list_member_fingerprints(hasher: KeyHasher, state: &RealmState) -> Vec<u64> {
    let members = state.get_root_circle().into_iter().flat_map(|circle| circle.members.keys());
    let mut fingerprints: Vec<_> = members.map(|member| hash_identity(hasher, member)).collect();
    fingerprints.sort_unstable();
    fingerprints
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMBERS: [u64; 2] = [3, 5];

    fn create_summary(first_commit: u64) -> RealmSummary {
        let generation = Generation { first_commit, ..Generation::default() };
        RealmSummary { generation, is_closed: Some(true), ..RealmSummary::default() }
    }

    #[test]
    fn summaries_of_this_build_and_of_6391ee76_decode() {
        for summary in [0, 7].map(create_summary) {
            let released = encode(&(&summary, &MEMBERS[..], summary.generation, summary.is_closed));
            for bytes in [released, summary.encode_with_members(&MEMBERS)] {
                let saved: SavedSummary = borsh::from_slice(&bytes).unwrap();
                assert_eq!(saved.members, MEMBERS);
                assert_eq!(saved.summary.generation, summary.generation);
                assert_eq!(saved.summary.is_closed, Some(true));
            }
        }
    }

    #[test]
    fn summary_has_the_layout_of_the_oldest_build_that_can_apply_its_realm() {
        type FirstLayout = (RealmSummary, Vec<u64>);
        let [first, succeeded] = [0, 7].map(|it| create_summary(it).encode_with_members(&MEMBERS));

        assert!(borsh::from_slice::<FirstLayout>(&first).is_ok());
        assert!(borsh::from_slice::<(FirstLayout, Generation, Option<bool>)>(&succeeded).is_ok());
    }
}
