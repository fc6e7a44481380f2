//! A realm's state, and stage 2 of the check.

mod apply;
mod authorization;
mod build;
mod chunked_map;
mod commit_rules;
mod deltas;
mod disclosure;
mod history;
mod idempotency;
mod invitations;
mod leaf_update;
mod memory_history;
mod open_commit;
mod policies;
mod preconditions;
mod prefetch;
mod record_tables;
mod reducer;
mod removals;
mod snapshot;
mod state_map;
mod tasks;
mod transactions;
mod window_history;
mod write_log;

pub use apply::{RunJob, RunOutcome};
use borsh::BorshDeserialize;
pub use build::{BuildJob, BuiltCommit};
pub use chunked_map::RecordMap;
pub use deltas::StateDelta;
pub(crate) use history::check_basis;
pub use history::{CommitSummary, History};
pub use memory_history::MemoryHistory;
use realmlog_protocol::{
    CircleId, CommitCertificate, Cursor, Event, Frontier, Generation, Identity, Membership,
    OrganizationId, RealmId, RealmSettings, Record, RecordKey, StateKey, StateProof, Timestamp,
};
pub use record_tables::RecordTable;
pub use removals::RemovalWork;
pub use snapshot::StateSnapshot;
pub use state_map::Circle;
use state_map::StateMap;
pub use window_history::WindowHistory;

use crate::{Head, commit_log::CommitLog, verify::EventFacts};

/// The result of reducing a realm's log. Its Borsh encoding is a snapshot.
#[derive(Clone, Debug, BorshDeserialize)]
pub struct RealmState {
    log: CommitLog,
    map: StateMap,
    /// The first commit and the station of each tenure.
    tenures: Vec<(u64, OrganizationId)>,
    last_authority_change: u64,
}

/// An event at the position for which it is judged.
#[derive(Clone, Copy)]
struct Candidate<'a> {
    event: &'a Event,
    facts: &'a EventFacts,
    cursor: Cursor,
    timestamp: Timestamp,
}

/// Returns the station of the one of `tenures`, oldest first, that includes `commit_number`.
pub fn find_tenure_station(
    tenures: &[(u64, OrganizationId)],
    commit_number: u64,
) -> Option<OrganizationId> {
    let started_count = tenures.partition_point(|(start, _)| *start <= commit_number);
    tenures[..started_count].last().map(|(_, station)| *station)
}

impl RealmState {
    /// Returns the state before commit 0.
    pub fn new(realm: RealmId) -> Self {
        Self {
            log: CommitLog::new(realm),
            map: StateMap::default(),
            tenures: Vec::new(),
            last_authority_change: 0,
        }
    }

    pub fn get_realm(&self) -> RealmId {
        self.log.realm
    }

    /// Returns `None` before commit 0.
    pub fn get_head(&self) -> Option<&Head> {
        self.log.head.as_ref()
    }

    /// Returns `None` before commit 0.
    pub fn get_settings(&self) -> Option<&RealmSettings> {
        self.map.get_settings()
    }

    /// Returns the generation of the log's last succession.
    pub fn get_generation(&self) -> Generation {
        self.map.get_generation().unwrap_or_default()
    }

    /// Returns whether the log holds a `realm.close`.
    pub fn is_closed(&self) -> bool {
        self.get_settings().is_some_and(|settings| settings.closed)
    }

    /// Returns the mountain range over all commit hashes, the head's included.
    pub fn get_commit_hashes(&self) -> &realmlog_crypto::MountainRange {
        &self.log.commit_hashes
    }

    /// Returns the first commit number and the station of each tenure, oldest first.
    pub fn list_tenures(&self) -> &[(u64, OrganizationId)] {
        &self.tenures
    }

    /// Returns the station whose certificates count for `commit_number`, as far as this log shows.
    pub fn find_station_at(&self, commit_number: u64) -> Option<OrganizationId> {
        find_tenure_station(&self.tenures, commit_number)
    }

    /// Returns the number of the last commit that changed settings, circles, members or the generation.
    pub fn get_last_authority_change(&self) -> u64 {
        self.last_authority_change
    }

    #[inline]
    pub fn get_circle(&self, circle: &CircleId) -> Option<&Circle> {
        self.map.get_circle(circle)
    }

    #[inline]
    pub fn get_record(&self, circle: CircleId, key: RecordKey) -> Option<&Record> {
        debug_assert!(!self.map.is_partial, "a partial state has no records");
        self.get_circle(&circle)?.records.get(&key)
    }

    /// Returns about the memory that the state occupies, in constant time.
    pub fn estimate_heap_bytes(&self) -> usize {
        size_of::<Self>() + self.map.estimate_heap_bytes()
    }

    /// Returns the circle that holds every member, or `None` before commit 0.
    pub fn get_root_circle(&self) -> Option<&Circle> {
        self.get_circle(&self.log.realm.get_root_circle())
    }

    /// Returns all circles in no particular order.
    pub fn list_circles(&self) -> impl Iterator<Item = (&CircleId, &Circle)> {
        self.map.list_circles()
    }

    #[inline]
    pub fn get_membership(&self, circle: &CircleId, member: &Identity) -> Option<&Membership> {
        self.get_circle(circle)?.members.get(member)
    }

    /// Returns the organizations that have a member, in no particular order.
    pub fn list_organizations(&self) -> impl Iterator<Item = &OrganizationId> {
        self.get_root_circle().into_iter().flat_map(|circle| circle.member_counts.keys())
    }

    /// Returns `false` only if the organizations and tenures are the same as at the previous call.
    pub fn take_organization_change(&mut self) -> bool {
        std::mem::take(&mut self.map.has_organization_change)
    }

    /// Returns whether `organization` has a member in `circle`, and so may hold its bodies.
    pub fn has_organization_in_circle(
        &self,
        organization: &OrganizationId,
        circle: &CircleId,
    ) -> bool {
        self.get_circle(circle)
            .is_some_and(|circle| circle.member_counts.contains_key(organization))
    }

    #[inline]
    pub fn get_frontier(&self, organization: &OrganizationId) -> Option<&Frontier> {
        self.map.get_frontier(organization)
    }

    /// Proves the value or absence of `key` at the head, whose certificate the caller supplies.
    pub fn build_proof(
        &mut self,
        key: &StateKey,
        certificate: CommitCertificate,
    ) -> Option<StateProof> {
        Some(self.log.head.as_ref()?.build_proof(certificate, self.map.build_proof(key)))
    }
}
