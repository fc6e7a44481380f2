//! Successor realms: how one differs from its predecessor, and where its records come from.

use realmlog_protocol::limits::MAX_POLICY_WRITERS;
use realmlog_protocol::{
    CircleId, Cursor, EventId, PolicyWriter, Predecessor, RealmId, RecordKey, Rejection, Role,
    Selection, StoredPolicy, Timestamp, WritePolicy, require,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Author, Head};

/// The put of a predecessor realm that a copied record cites.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecordOrigin {
    pub status: OriginStatus,
    /// The realm of the original put.
    #[schema(value_type = String)]
    pub realm: RealmId,
    /// The original put. Null unless `status` is `verified` or `superseded`, like the next two.
    #[schema(value_type = Option<String>)]
    pub event_id: Option<EventId>,
    /// The signer of the original put.
    pub author: Option<Author>,
    /// The commit time of the original put.
    #[schema(value_type = Option<u64>)]
    pub timestamp: Option<Timestamp>,
    /// The cited position, which only the node uses.
    #[serde(skip)]
    pub position: Option<Cursor>,
}

/// The result of comparing a copied record with the put that it cites.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OriginStatus {
    /// The put has this circle, key and value, and wrote the record's last version.
    Verified,
    /// The put has this circle, key and value, but the predecessor has a later write of the key.
    Superseded,
    /// The node cannot read the put, or the caller's person is no member of its circle.
    Unverified,
    /// The cited position holds no put with this circle, key and value, or the record was not written
    /// by the circle's creator before its other members joined.
    Invalid,
}

/// A successor realm, compared with the node's latest state of its predecessor.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Continuation {
    pub head: Head,
    /// `realm`, `commit_number` and `state_digest`, as the successor's genesis names them.
    #[schema(value_type = Object)]
    pub predecessor: Predecessor,
    pub predecessor_head: Head,
    pub named_head_status: NamedHeadStatus,
    /// The creator of the successor.
    pub owner: Author,
    /// Whether `owner` is an owner of the predecessor at `predecessor_head`.
    pub is_owner_valid: bool,
    /// The predecessor's commits after the named one.
    pub omitted_commit_count: u64,
    /// The predecessor's circles that the caller may read, parents first.
    pub circles: Vec<ContinuedCircle>,
}

impl Continuation {
    /// Fails if the station of `successor` has given it the same tokens as its predecessor.
    pub fn check_token_offset(&self, successor: RealmId) -> Result<(), Rejection> {
        require!(
            !self.head.generation.is_original(),
            UpgradeRequired,
            "realm {successor} would take its predecessor's cursors and versions for its own; upgrade all nodes of its station, close it, and repeat `realmlog realm continue`"
        );
        Ok(())
    }

    /// Returns whether an acceptance needs `allow_differences`.
    pub fn has_differences(&self) -> bool {
        let mut differences = self.circles.iter().filter_map(|circle| circle.differences.as_ref());
        self.named_head_status != NamedHeadStatus::Verified
            || self.omitted_commit_count > 0
            || differences.any(|differences| !differences.is_empty())
    }
}

/// How the commit that a successor names relates to the node's log of the predecessor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NamedHeadStatus {
    /// The log has that commit, with the named state digest.
    Verified,
    /// The log ends before that commit.
    Missing,
    /// The log's commit with that number has another state digest.
    Conflicting,
}

/// A circle of a predecessor realm, and its copy.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ContinuedCircle {
    #[schema(value_type = String)]
    pub original: CircleId,
    /// The salt of the body that created it, which a copy repeats. Null if the node lacks that body.
    #[schema(value_type = Option<Vec<u8>>)]
    pub salt: Option<[u8; 16]>,
    /// Whether its members or records may differ from those at the named commit.
    pub is_changed: bool,
    /// No commit after this one, through `predecessor_head`, has changed its members or records.
    pub unchanged_since: u64,
    /// The first of the circles that transactions after the named commit have changed together with
    /// this one, which counts too. One call must copy all of them. Null if the caller may not read one.
    #[schema(value_type = Option<String>)]
    pub transaction_group: Option<CircleId>,
    /// What the copier does next.
    pub stage: CopyStage,
    /// The successor's circle, once it exists.
    #[schema(value_type = Option<String>)]
    pub copy: Option<CircleId>,
    /// The creator of `copy`.
    pub copier: Option<Author>,
    /// Null unless the caller may read `copy`.
    pub differences: Option<CircleDifferences>,
    /// The reservations of keys without a record that `copy` must set or remove, while the caller is
    /// its only member. A response has at most 4,096.
    pub reservation_changes: Vec<KeyReservation>,
}

/// How far a copy is, by the marks of its creator in the successor's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CopyStage {
    /// It may lack records and policies, or have outdated ones.
    #[default]
    Records,
    /// It has the records and policies of one commit, and may lack members.
    Members,
    /// Nothing is copied to it any more.
    Complete,
}

/// The reservation of one key.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct KeyReservation {
    #[schema(value_type = String)]
    pub hashed_key: RecordKey,
    /// Null removes the reservation.
    #[schema(value_type = Option<Object>)]
    pub policy: Option<WritePolicy>,
}

/// How a copy differs from its original, by the copier's fault or by later writes to either.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct CircleDifferences {
    /// The records of the original.
    pub record_count: usize,
    /// Those that are absent from the copy, or have another body there.
    pub changed_record_count: usize,
    /// The keys whose protection and reservation admit other writers in the copy.
    pub changed_policy_count: usize,
    /// The records that only the copy has.
    pub added_record_count: usize,
    /// The first 100 members with another role. It omits absent members of the predecessor's station.
    pub changed_members: Vec<MemberDifference>,
}

impl CircleDifferences {
    /// Returns whether the copy has the original's members, records and policies.
    pub fn is_empty(&self) -> bool {
        self.changed_record_count + self.changed_policy_count + self.changed_members.len() == 0
    }
}

/// A person's roles in a circle and its copy. Null stands for no membership.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MemberDifference {
    pub member: Author,
    #[schema(value_type = Option<String>)]
    pub original_role: Option<Role>,
    #[schema(value_type = Option<String>)]
    pub role: Option<Role>,
}

/// Modifies the acceptance of a successor realm.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct AcceptanceQuery {
    /// Accept a successor that omits commits of its predecessor, or otherwise differs from it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_differences: bool,
}

/// Returns a policy that admits only the actors that both `protection` and `reservation` admit.
pub fn combine_policies(
    protection: Option<&StoredPolicy>,
    reservation: Option<&StoredPolicy>,
) -> Option<WritePolicy> {
    let policies = protection.into_iter().chain(reservation).map(|stored| stored.policy.clone());
    policies.reduce(|left, right| WritePolicy {
        writers: intersect_writers(left.writers, right.writers),
        excludes_agents: left.excludes_agents || right.excludes_agents,
        is_immutable: left.is_immutable || right.is_immutable,
    })
}

/// Drops the writers beyond [`MAX_POLICY_WRITERS`].
fn intersect_writers(
    left: Selection<PolicyWriter>,
    right: Selection<PolicyWriter>,
) -> Selection<PolicyWriter> {
    let (left, right) = match (left, right) {
        (Selection::Only(left), Selection::Only(right)) => (left, right),
        (Selection::Any, writers) | (writers, Selection::Any) => return writers,
    };
    let is_covered = |writer: &PolicyWriter, others: &[PolicyWriter]| {
        others.iter().any(|other| other == writer || *other == writer.organization.into())
    };
    let mut writers = Vec::new();
    for writer in left.iter().chain(&right) {
        if is_covered(writer, &left) && is_covered(writer, &right) && !writers.contains(writer) {
            writers.push(*writer);
        }
    }
    writers.truncate(MAX_POLICY_WRITERS);
    Selection::Only(writers)
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::{Actor, AgentId, Hash, Identity, OrganizationId, PersonId};

    use super::*;

    #[test]
    fn a_combined_policy_admits_exactly_the_actors_that_both_admit() {
        let persons = [(1, 1), (1, 2), (2, 1)].map(|(organization, person)| Identity {
            organization: OrganizationId(Hash([organization; 32])),
            person: PersonId(Hash([person; 32])),
        });
        let items = [persons[0].into(), persons[1].into(), persons[0].organization.into()];
        let select_items = |mask: usize| {
            Selection::Only((0..3).filter(|bit| mask >> bit & 1 == 1).map(|it| items[it]).collect())
        };
        let mut policies = Vec::new();
        for writers in (0..8).map(select_items).chain([Selection::Any]) {
            for flag in [false, true] {
                let (writers, author) = (writers.clone(), persons[0]);
                let policy = WritePolicy { writers, excludes_agents: flag, is_immutable: flag };
                policies.push(StoredPolicy { author, policy });
            }
        }
        for (left, right) in policies.iter().flat_map(|it| policies.iter().map(move |b| (it, b))) {
            let combined = combine_policies(Some(left), Some(right)).unwrap();
            let (left, right) = (&left.policy, &right.policy);
            assert_eq!(combined.is_immutable, left.is_immutable || right.is_immutable);
            for identity in persons {
                for agent in [AgentId::ZERO, AgentId(Hash([1; 32]))] {
                    let actor = &Actor { identity, agent };
                    let expected = left.has_writer(actor) && right.has_writer(actor);
                    assert_eq!(combined.has_writer(actor), expected, "{left:?} {right:?}");
                }
            }
        }
    }
}
