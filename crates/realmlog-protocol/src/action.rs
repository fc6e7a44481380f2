//! What an event does. Every action applies to the circle that the event's header names.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_crypto::Hash;
use serde::{Deserialize, Serialize};

use crate::{
    CircleId, Domain, EventId, Identity, MessageId, OrganizationId, Permission, RealmId, RecordKey,
    Role, StationSignature, TaskAttempt, Timestamp, WritePolicy,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "type")]
pub enum Action {
    #[serde(rename = "realm.create")]
    RealmCreate(Box<Genesis>),
    #[serde(rename = "realm.close")]
    RealmClose,
    /// The last entry of its commit. The new rules apply from the next commit.
    #[serde(rename = "realm.upgrade")]
    RealmUpgrade { rules_version: u32 },
    /// The last entry of its commit. The new station certifies from the next commit.
    #[serde(rename = "realm.transfer")]
    RealmTransfer(Box<Transfer>),
    /// In the root circle this adds a member to the realm.
    #[serde(rename = "member.add")]
    MemberAdd { member: Identity, role: Role },
    #[serde(rename = "member.set_role")]
    MemberSetRole { member: Identity, role: Role },
    /// Removes `member` from the circle and all its descendants.
    #[serde(rename = "member.remove")]
    MemberRemove { member: Identity },
    #[serde(rename = "member.leave")]
    MemberLeave,
    #[serde(rename = "organization.remove")]
    OrganizationRemove { organization: OrganizationId },
    /// Creates a child circle, whose id is this event's id and whose owner is the signer's person.
    #[serde(rename = "circle.create")]
    CircleCreate,
    #[serde(rename = "message.post")]
    MessagePost,
    #[serde(rename = "message.edit")]
    MessageEdit(MessageReference),
    #[serde(rename = "message.redact")]
    MessageRedact(MessageReference),
    #[serde(rename = "record.put")]
    RecordPut {
        key: RecordKey,
        expected: ExpectedVersion,
        /// Makes the signer the record's holder until this commit time. `None` releases a hold.
        hold_until: Option<Timestamp>,
        /// Ignores another actor's hold, and needs the admin role.
        override_hold: bool,
    },
    #[serde(rename = "record.delete")]
    RecordDelete { key: RecordKey, expected: ExpectedVersion, override_hold: bool },
    /// Makes its transaction depend on a record's version. It has no effect.
    #[serde(rename = "record.check")]
    RecordCheck { key: RecordKey, expected: ExpectedVersion },
    /// Lets a record's creator restrict its writers. It directly follows a put of `key`.
    #[serde(rename = "record.protect")]
    RecordProtect { key: RecordKey, policy: WritePolicy },
    /// Lets an admin restrict the writers of an absent record. `None` ends the reservation.
    #[serde(rename = "record.reserve")]
    RecordReserve { key: RecordKey, policy: Option<WritePolicy> },
    #[serde(rename = "circle.set_max_hold")]
    CircleSetMaxHold { max_hold_ms: u64 },
    /// Holds a free record and counts the attempt. The record keeps its version and value.
    #[serde(rename = "task.claim")]
    TaskClaim {
        #[serde(flatten)]
        task: TaskAttempt,
        hold_until: Timestamp,
        is_last_attempt: bool,
    },
    #[serde(rename = "task.extend")]
    TaskExtend {
        #[serde(flatten)]
        task: TaskAttempt,
        hold_until: Timestamp,
    },
    /// Ends a claim. It fails after a later claim, and so guards the rest of its transaction.
    #[serde(rename = "task.release")]
    TaskRelease {
        #[serde(flatten)]
        task: TaskAttempt,
        available_at: Timestamp,
    },
}

impl Action {
    /// Returns the exact record version that the action expects.
    pub const fn get_expected_version(&self) -> Option<u64> {
        match self {
            Self::RecordPut { expected: ExpectedVersion::Exact(version), .. }
            | Self::RecordDelete { expected: ExpectedVersion::Exact(version), .. }
            | Self::RecordCheck { expected: ExpectedVersion::Exact(version), .. } => Some(*version),
            _ => match self.get_task() {
                Some(TaskAttempt { expected: ExpectedVersion::Exact(version), .. }) => {
                    Some(*version)
                }
                _ => None,
            },
        }
    }

    /// Returns the claim that a `task.*` action names.
    pub const fn get_task(&self) -> Option<&TaskAttempt> {
        match self {
            Self::TaskClaim { task, .. }
            | Self::TaskExtend { task, .. }
            | Self::TaskRelease { task, .. } => Some(task),
            _ => None,
        }
    }

    /// Returns the commit time until which the action keeps other workers from its record.
    pub const fn get_hold_end(&self) -> Option<Timestamp> {
        match *self {
            Self::RecordPut { hold_until, .. } => hold_until,
            Self::TaskClaim { hold_until, .. } | Self::TaskExtend { hold_until, .. } => {
                Some(hold_until)
            }
            Self::TaskRelease { available_at, .. } => Some(available_at),
            _ => None,
        }
    }

    /// Returns whether rules version 2 has added the action. It is then valid only in a
    /// transaction and without a body, and pages and subscriptions omit it by default.
    #[inline]
    pub const fn needs_transaction(&self) -> bool {
        matches!(
            self,
            Self::RecordCheck { .. }
                | Self::RecordProtect { .. }
                | Self::RecordReserve { .. }
                | Self::CircleSetMaxHold { .. }
                | Self::TaskClaim { .. }
                | Self::TaskExtend { .. }
                | Self::TaskRelease { .. }
        )
    }

    /// Returns the `action` filter that selects this action. No other filter than `read` returns
    /// an action that a client of 0.3.0 cannot decode.
    pub const fn get_filter(&self) -> Permission {
        if self.needs_transaction() { Permission::Read } else { self.get_permission() }
    }

    /// Returns the `type` of the action in JSON.
    pub const fn get_name(&self) -> &'static str {
        match self {
            Self::RecordCheck { .. } => "record.check",
            Self::RecordProtect { .. } => "record.protect",
            Self::RecordReserve { .. } => "record.reserve",
            Self::CircleSetMaxHold { .. } => "circle.set_max_hold",
            Self::TaskClaim { .. } => "task.claim",
            Self::TaskExtend { .. } => "task.extend",
            Self::TaskRelease { .. } => "task.release",
            _ => self.get_permission().as_str(),
        }
    }

    /// Returns the permission that every scope in the signer's chain must allow.
    pub const fn get_permission(&self) -> Permission {
        match self {
            Self::RealmCreate(_) => Permission::RealmCreate,
            Self::RealmClose => Permission::RealmClose,
            Self::RealmUpgrade { .. } => Permission::RealmUpgrade,
            Self::RealmTransfer(_) => Permission::RealmTransfer,
            Self::MemberAdd { .. } => Permission::MemberAdd,
            Self::MemberSetRole { .. }
            | Self::RecordReserve { .. }
            | Self::CircleSetMaxHold { .. } => Permission::MemberSetRole,
            Self::MemberRemove { .. } => Permission::MemberRemove,
            Self::MemberLeave => Permission::MemberLeave,
            Self::OrganizationRemove { .. } => Permission::OrganizationRemove,
            Self::CircleCreate => Permission::CircleCreate,
            Self::MessagePost => Permission::MessagePost,
            Self::MessageEdit(_) => Permission::MessageEdit,
            Self::MessageRedact(_) => Permission::MessageRedact,
            Self::RecordPut { .. }
            | Self::RecordProtect { .. }
            | Self::TaskClaim { .. }
            | Self::TaskExtend { .. }
            | Self::TaskRelease { .. } => Permission::RecordPut,
            Self::RecordDelete { .. } => Permission::RecordDelete,
            Self::RecordCheck { .. } => Permission::Read,
        }
    }

    /// Returns whether this is a message or record action, which changes no settings or members.
    pub const fn is_content(&self) -> bool {
        self.get_filter() as u8 >= Permission::MessagePost as u8
    }

    /// Returns whether this action only erases data or takes authority away.
    pub const fn is_erasure(&self) -> bool {
        matches!(
            self,
            Self::MessageRedact(_)
                | Self::RecordDelete { .. }
                | Self::MemberRemove { .. }
                | Self::MemberLeave
                | Self::OrganizationRemove { .. }
                | Self::MemberSetRole { role: Role::Reader, .. }
                | Self::RealmClose
        )
    }

    /// Returns whether the action ends a membership.
    pub const fn is_removal(&self) -> bool {
        matches!(
            self,
            Self::MemberRemove { .. } | Self::MemberLeave | Self::OrganizationRemove { .. }
        )
    }

    /// Returns whether no entry may follow this action in its commit.
    pub const fn is_final(&self) -> bool {
        matches!(self, Self::RealmUpgrade { .. } | Self::RealmTransfer(_))
    }
}

/// The parameters of a new realm.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Genesis {
    pub station: OrganizationId,
    /// The signer's person.
    pub owner: Identity,
    pub rules_version: u32,
    pub predecessor: Option<Predecessor>,
}

/// The commit of another realm that a successor realm claims to continue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Predecessor {
    pub realm: RealmId,
    pub commit_number: u64,
    pub state_digest: Hash,
}

/// Moves a realm to another station.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Transfer {
    pub station: OrganizationId,
    /// The realm's current tenure plus one.
    pub tenure: u32,
    /// The new station's signature over [`Transfer::hash_acceptance`].
    pub acceptance: StationSignature,
}

impl Transfer {
    /// Returns the leaf that `station` signs to accept `realm` for `tenure`.
    pub fn hash_acceptance(realm: RealmId, station: OrganizationId, tenure: u32) -> Hash {
        Domain::TransferAcceptance.hash(&(realm, station, tenure))
    }
}

/// With the event's realm and circle, the preimage of a message id.
///
/// The reducer stores no messages. A reference whose `author` or circle differs from the post's
/// is valid but names no message, so readers must match on the message id, never on `post` alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct MessageReference {
    pub author: Identity,
    pub post: EventId,
}

impl MessageReference {
    pub fn compute_message_id(&self, realm: RealmId, circle: CircleId) -> MessageId {
        MessageId(Domain::Message.hash(&(realm, circle, self)))
    }
}

/// The precondition of a record write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ExpectedVersion {
    Any,
    Absent,
    #[serde(untagged)]
    Exact(u64),
}
