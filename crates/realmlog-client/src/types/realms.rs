//! Realms, circles and members.

use realmlog_protocol::{
    Basis, CircleId, CircleSecret, Cursor, Domain, Generation, Hash, OrganizationId, RealmId,
    RealmSettings, Rejection, Role, Signature, SigningKey, Timestamp, VerifyingKey,
    limits::MAX_ENTRIES_PER_COMMIT,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Author;

/// The commit that a read reflects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Head {
    pub commit_number: u64,
    #[schema(value_type = String)]
    pub commit_hash: Hash,
    #[schema(value_type = String)]
    pub state_digest: Hash,
    /// Commit time in milliseconds since the Unix epoch.
    #[schema(value_type = u64)]
    pub timestamp: Timestamp,
    /// The number of events in the log through this commit.
    pub event_count: u64,
    /// The organization that orders the realm.
    #[schema(value_type = String)]
    pub station: OrganizationId,
    /// Present if a recovery may have lost history: cursors, `min_commit` values and record versions
    /// then add `offset` to the commit numbers from `first_commit` on.
    #[serde(default, skip_serializing_if = "Generation::is_original")]
    #[schema(value_type = Option<Object>)]
    pub generation: Generation,
}

impl Head {
    /// Returns the `min_commit` with which a later read reflects this commit.
    pub fn get_min_commit(&self) -> u64 {
        self.generation.encode_commit(self.commit_number)
    }

    /// Returns the basis of an event that follows this commit.
    pub fn get_basis(&self) -> Basis {
        Basis { commit_number: self.commit_number, state_digest: self.state_digest }
    }

    /// Returns the cursor after which the next commit begins.
    pub fn get_cursor(&self) -> Cursor {
        Cursor {
            commit_number: self.get_min_commit(),
            entry_index: MAX_ENTRIES_PER_COMMIT as u32 - 1,
        }
    }
}

/// Demands a commit of a read.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ReadQuery {
    /// The read reflects at least this commit, or fails with `replica_behind`.
    pub min_commit: Option<u64>,
}

/// Selects realms.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct RealmQuery {
    /// Omit realms unless they have this name, or their id starts with these 8 or more digits. The
    /// name of a pending realm matches only if `pending` is true.
    pub reference: Option<String>,
    /// Omit realms whose `is_pending` differs.
    pub pending: Option<bool>,
}

/// How current a [`RealmList`] must be.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct RealmListQuery {
    /// First ask every station for its heads, and wait for those commits. Only for a person.
    #[serde(default)]
    pub ask_stations: bool,
}

/// The realms of the caller's person, in order of name.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct RealmList {
    pub realms: Vec<RealmView>,
    /// Realms may be missing: the node cannot serve all of its realms yet, or a station is listed below.
    pub is_incomplete: bool,
    /// Any missing realm is refused by the mirror policy, or unknown to the node.
    #[serde(default)]
    pub has_all_known_realms: bool,
    /// What a stream of all realms that starts now needs besides the cursors of `realms`.
    #[serde(default, skip_serializing_if = "std::collections::BTreeMap::is_empty")]
    #[schema(value_type = std::collections::BTreeMap<String, String>)]
    pub start_cursors: std::collections::BTreeMap<RealmId, String>,
    /// With `ask_stations`: the stations that did not report all of their heads.
    #[schema(value_type = Vec<String>)]
    pub unreachable_stations: Vec<OrganizationId>,
    /// With `ask_stations`: the stations whose reported commits the node has not applied yet.
    #[schema(value_type = Vec<String>)]
    pub lagging_stations: Vec<OrganizationId>,
}

/// A person's consent to a realm's name. It is signed because a read token only allows reads.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RealmAcceptance {
    #[schema(value_type = String)]
    pub realm: RealmId,
    /// By the token's key, over the hash of `realm` in the domain `RealmAcceptance`.
    #[schema(value_type = String)]
    pub signature: Signature,
}

impl RealmAcceptance {
    /// Signs `realm` with a person's `key`.
    pub fn new(realm: RealmId, key: &SigningKey) -> Self {
        Self { realm, signature: key.sign(&Domain::RealmAcceptance.hash(&realm)) }
    }

    /// Returns whether the signature holds under `key`.
    pub fn is_signed_by(&self, key: &VerifyingKey) -> bool {
        key.verify(&Domain::RealmAcceptance.hash(&self.realm), &self.signature)
    }
}

/// A realm of which the caller's person is a member.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RealmView {
    #[schema(value_type = String)]
    pub id: RealmId,
    /// Null while the genesis body is unavailable.
    pub name: Option<String>,
    /// The person has not accepted the invitation, so `name` does not resolve to this realm.
    #[serde(default)]
    pub is_pending: bool,
    /// The person's role in the root circle.
    #[schema(value_type = String)]
    pub role: Role,
    pub head: Head,
    /// The fields of the protocol's `RealmSettings`.
    #[schema(value_type = Object)]
    pub settings: RealmSettings,
    /// Why the node accepts no more commits of the realm, so that `head` may be stale.
    #[schema(value_type = Option<super::RejectionSchema>)]
    pub stop_reason: Option<Rejection>,
    /// Why the realm has been unable to commit or catch up for at least 10 s. The node keeps retrying.
    #[serde(default)]
    pub stall_reason: Option<String>,
    /// The successor that the person has accepted, which has ended their writes to this realm.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub successor: Option<RealmId>,
}

/// A circle of which the caller's person is a member.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CircleView {
    #[schema(value_type = String)]
    pub id: CircleId,
    /// Null for the root circle.
    #[schema(value_type = Option<String>)]
    pub parent: Option<CircleId>,
    /// Null while the body that created the circle is unavailable.
    pub name: Option<String>,
    /// The person's role.
    #[schema(value_type = String)]
    pub role: Role,
    /// Whether the caller's scope allows reading the circle.
    pub readable: bool,
    /// Hashes record keys. Null unless the caller may read the circle or write its records.
    #[schema(value_type = Option<String>)]
    pub secret: Option<CircleSecret>,
    /// How many milliseconds a hold may last. Null where `secret` is, and from a node of 0.3.0.
    #[serde(default)]
    pub max_hold_ms: Option<u64>,
    /// In a successor realm, the circles that this one continues. A read of their records counts as an
    /// outdated read of its own.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub original_ids: Vec<CircleId>,
}

/// The circles in the caller's scope and their ancestors, parents first.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CircleList {
    pub head: Head,
    pub circles: Vec<CircleView>,
}

/// The stations that may certify a commit: the one that ordered it, and its successors.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CommitStations {
    pub head: Head,
    #[schema(value_type = Vec<String>)]
    pub stations: Vec<OrganizationId>,
}

/// A member of a circle.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MemberView {
    pub member: Author,
    /// `reader`, `writer`, `admin` or `owner`.
    #[schema(value_type = String)]
    pub role: Role,
    /// The commit that added the member.
    pub since: u64,
}

/// The members of one circle.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MemberList {
    pub head: Head,
    pub members: Vec<MemberView>,
}
