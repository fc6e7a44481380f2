//! The keys and values of a realm's state map, the state digest, and proofs under it.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_crypto::{Hash, MapProof};
use serde::{Deserialize, Serialize};

use crate::{
    Actor, AuthorityCheckpoint, BodyDigest, CircleId, CommitCertificate, CommitHeader, Domain,
    EvidenceId, Generation, GrantId, IdempotencyRecord, Identity, KeyEpoch, OrganizationId,
    Predecessor, RealmId, RecordKey, Rejection, StoredPolicy, TaskState, Timestamp, reject,
};

/// A member's role in one circle. Each role includes the rights of those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Reader,
    Writer,
    Admin,
    Owner,
}

impl Role {
    pub const ALL: [Self; 4] = [Self::Reader, Self::Writer, Self::Admin, Self::Owner];

    pub const fn as_str(self) -> &'static str {
        ["reader", "writer", "admin", "owner"][self as usize]
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl FromStr for Role {
    type Err = Rejection;

    fn from_str(name: &str) -> Result<Self, Rejection> {
        Self::ALL.into_iter().find(|role| role.as_str() == name).ok_or_else(|| {
            reject!(
                InvalidRequest,
                "unknown role {name:?}, expected reader, writer, admin or owner"
            )
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum StateKey {
    Settings,
    Circle(CircleId),
    Member(CircleId, Identity),
    Frontier(OrganizationId),
    Record(CircleId, RecordKey),
    /// Control realms only.
    LiveGrant(GrantId),
    /// Present from the first [`crate::Succession`] on.
    Generation,
    /// The actor's organization, and [`crate::Idempotency::hash_actor_key`].
    IdempotencyKey(OrganizationId, Hash),
    /// Set by the record's creator, and deleted with the record.
    Protection(CircleId, RecordKey),
    /// Set by an admin while the record is absent.
    Reservation(CircleId, RecordKey),
    MaxHold(CircleId),
    /// Present from the first claim of a record's version until its next put or deletion.
    Task(CircleId, RecordKey),
}

impl StateKey {
    pub fn compute_hash(&self) -> Hash {
        Domain::StateKey.hash(self)
    }
}

/// The value under the [`StateKey`] variant of the same name.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StateValue {
    Settings(RealmSettings),
    Circle(CircleRecord),
    Member(Membership),
    Frontier(Frontier),
    Record(Record),
    LiveGrant,
    Generation(Generation),
    IdempotencyKey(IdempotencyRecord),
    Protection(StoredPolicy),
    Reservation(StoredPolicy),
    /// In milliseconds.
    MaxHold(u64),
    Task(TaskState),
}

impl StateValue {
    pub fn compute_hash(&self) -> Hash {
        Domain::StateValue.hash(self)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct RealmSettings {
    /// The organization that certifies the next commit.
    pub station: OrganizationId,
    /// The number of transfers so far.
    pub tenure: u32,
    /// The first commit that `station` certifies in this tenure.
    pub tenure_start: u64,
    pub rules_version: u32,
    pub closed: bool,
    pub predecessor: Option<Predecessor>,
}

/// A circle's position in the tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CircleRecord {
    /// `None` for the root circle.
    pub parent: Option<CircleId>,
    pub depth: u8,
}

/// One person's membership of one circle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Membership {
    pub role: Role,
    /// Indexed by role: the commit since which the member has held at least that role without
    /// interruption. Items above `role` are 0.
    pub held_since: [u64; 4],
}

impl Membership {
    /// Returns the commit since which the person has been a member without interruption.
    pub const fn get_join_number(&self) -> u64 {
        self.held_since[Role::Reader as usize]
    }
}

/// The highest checkpoint among one organization's admissions in a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Frontier {
    pub key_epoch: KeyEpoch,
    /// The `root` of the checkpoint's station certificate.
    pub root: EvidenceId,
    pub checkpoint: AuthorityCheckpoint,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Record {
    /// Encodes the position of the `record.put`: see [`crate::Cursor::from_record_version`].
    pub version: u64,
    pub body: BodyDigest,
    pub hold: Option<Box<Hold>>,
}

impl Record {
    /// Returns 0 without a hold.
    pub fn get_hold_end(&self) -> Timestamp {
        self.hold.as_ref().map_or(0, |hold| hold.until)
    }
}

/// Reserves a record for `holder` while commit time is before `until`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Hold {
    pub holder: Actor,
    pub until: Timestamp,
}

/// The preimage of a state digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct StateSummary {
    pub realm: RealmId,
    pub number: u64,
    /// The root of the mountain range over the hashes of commits `0..number`.
    pub history_root: Hash,
    pub timestamp: Timestamp,
    pub entries_hash: Hash,
    pub map_root: Hash,
}

impl StateSummary {
    /// Returns the header of the commit that produced this state.
    pub fn compute_header(&self, previous_hash: Hash) -> CommitHeader {
        self.build_header(previous_hash, Domain::StateDigest.hash(self))
    }

    /// Like [`Self::compute_header`], given this summary's hash as `state_digest`.
    pub fn build_header(&self, previous_hash: Hash, state_digest: Hash) -> CommitHeader {
        let Self { realm, number, timestamp, entries_hash, .. } = *self;
        CommitHeader { realm, number, previous_hash, timestamp, entries_hash, state_digest }
    }
}

/// Proves the value or absence of one key in a certified state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateProof {
    pub summary: StateSummary,
    pub previous_hash: Hash,
    pub certificate: CommitCertificate,
    pub map_proof: MapProof,
}

impl StateProof {
    /// Returns the leaf that `certificate` must cover.
    pub fn compute_commit_hash(&self) -> Hash {
        self.summary.compute_header(self.previous_hash).compute_hash()
    }

    /// Returns whether the state maps `key` to `value`. The certificate is not checked.
    pub fn proves_value(&self, key: &StateKey, value: Option<&StateValue>) -> bool {
        let value_hash = value.map(StateValue::compute_hash);
        self.map_proof.compute_root(&key.compute_hash(), value_hash.as_ref())
            == Some(self.summary.map_root)
    }
}
