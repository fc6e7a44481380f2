//! The node, the directory and the control realm.

use realmlog_protocol::{
    AgentId, Domain, EventId, EvidenceBundle, Grant, GrantId, GrantKind, Hash, Identity,
    OrganizationId, PersonId, Rejection, Signature, SignedControlEvent, SigningKey, Timestamp,
    VerifyingKey, hash_name,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::RejectionSchema;
use super::encoding::{base64_borsh, optional_bundle};
use super::enrolment::GRANT_RENAME_TAG;

/// Public facts about a node.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeInfo {
    #[schema(value_type = String)]
    pub organization: OrganizationId,
    pub organization_name: Option<String>,
    /// Whether this node leads its organization's station.
    pub is_leader: bool,
    /// The software version.
    pub version: String,
}

/// The time by which clients set and judge holds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct OrganizationTime {
    /// Milliseconds since the Unix epoch.
    #[schema(value_type = u64)]
    pub time: Timestamp,
}

/// An entry of the consortium's directory.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct OrganizationView {
    #[schema(value_type = String)]
    pub id: OrganizationId,
    pub name: String,
}

/// A person, or one of a person's agents. Person and agent names are known only inside their own
/// organization.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Author {
    #[schema(value_type = String)]
    pub organization: OrganizationId,
    #[schema(value_type = String)]
    pub person: PersonId,
    /// Null for the person's own key.
    #[schema(value_type = Option<String>)]
    pub agent: Option<AgentId>,
    pub organization_name: Option<String>,
    /// In another organization, the reader's label for the person.
    pub person_name: Option<String>,
    pub agent_name: Option<String>,
    /// The name that the person has shared with the realm. Nobody has verified it, so show it only
    /// together with the organization.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub display_name: Option<String>,
}

impl Author {
    /// Returns the person, as realms name members.
    pub fn get_identity(&self) -> Identity {
        Identity { organization: self.organization, person: self.person }
    }
}

/// A person's private name for another. It is signed because a read token only allows reads.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PersonLabel {
    /// The `organization` and `person` to name.
    #[schema(value_type = Object)]
    pub person: Identity,
    /// Empty to remove the label.
    pub text: String,
    /// By the token's key, over the hash of `person` and `text` in the domain `PersonLabel`.
    #[schema(value_type = String)]
    pub signature: Signature,
}

impl PersonLabel {
    /// Signs the label with a person's `key`.
    pub fn new(person: Identity, text: &str, key: &SigningKey) -> Self {
        let signature = key.sign(&Domain::PersonLabel.hash(&(person, text)));
        Self { person, text: text.to_owned(), signature }
    }

    /// Returns whether the signature holds under `key`.
    pub fn is_signed_by(&self, key: &VerifyingKey) -> bool {
        key.verify(&Domain::PersonLabel.hash(&(self.person, &self.text)), &self.signature)
    }
}

/// A new name for one grant of a person. It never leaves the organization.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct GrantRename {
    #[schema(value_type = String)]
    pub grant: GrantId,
    pub name: String,
    /// The expected number of the grant's earlier renames.
    pub version: u32,
    /// By the grant's subject key, over the other fields.
    #[schema(value_type = String)]
    pub signature: Signature,
}

impl GrantRename {
    /// Signs the rename with the subject `key` of `grant`.
    pub fn new(grant: GrantId, name: &str, version: u32, key: &SigningKey) -> Self {
        let signature = key.sign(&Self::compute_hash(grant, name, version));
        Self { grant, name: name.to_owned(), version, signature }
    }

    /// Returns whether the signature holds under `key`.
    pub fn is_signed_by(&self, key: &VerifyingKey) -> bool {
        key.verify(&Self::compute_hash(self.grant, &self.name, self.version), &self.signature)
    }

    fn compute_hash(grant: GrantId, name: &str, version: u32) -> Hash {
        Domain::Enrolment.hash(&(GRANT_RENAME_TAG, grant, name, version))
    }
}

/// The answer to a [`GrantRename`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct GrantRenameOutcome {
    pub is_applied: bool,
    /// The `version` for the grant's next rename.
    pub rename_count: u32,
}

/// The preimage of a grant's `name_hash`. It never leaves the organization.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SaltedName {
    /// 16 random bytes in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub salt: [u8; 16],
    pub text: String,
}

impl SaltedName {
    /// Returns the value for a grant's `name_hash`.
    pub fn compute_hash(&self) -> Hash {
        hash_name(&self.salt, &self.text)
    }
}

/// A grant or revocation to commit.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ControlSubmission {
    /// The base64 of a Borsh `SignedControlEvent`.
    #[serde(with = "base64_borsh")]
    #[schema(value_type = String)]
    pub event: SignedControlEvent,
    /// For a grant, the name of its subject.
    pub name: Option<SaltedName>,
}

impl From<SignedControlEvent> for ControlSubmission {
    fn from(event: SignedControlEvent) -> Self {
        Self { event, name: None }
    }
}

/// How a control submission ended.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum ControlOutcome {
    /// The action has taken effect.
    Committed(ControlCommit),
    /// The event is invalid.
    Refused {
        #[schema(value_type = RejectionSchema)]
        error: Rejection,
    },
    /// The event may or may not commit. Submit it again.
    Unknown {
        #[schema(value_type = RejectionSchema)]
        error: Rejection,
    },
}

/// A committed control event.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ControlCommit {
    #[schema(value_type = String)]
    pub event_id: EventId,
    /// The commit of the control realm.
    pub commit_number: u64,
    /// The length of the revocation log after the event.
    pub revocation_count: u64,
    /// For a grant, the base64 of its Borsh `EvidenceBundle`.
    #[serde(with = "optional_bundle")]
    #[schema(value_type = Option<String>)]
    pub bundle: Option<EvidenceBundle>,
    /// For a revocation that has ended an agent as a whole, that agent.
    #[schema(value_type = Option<String>)]
    pub revoked_agent: Option<AgentId>,
}

/// A grant, with its subject's name if this organization knows it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct GrantView {
    #[schema(value_type = String)]
    pub id: GrantId,
    pub name: Option<String>,
    /// The fields of the protocol's `Grant`.
    #[schema(value_type = Object)]
    pub grant: Grant,
    /// When the grant stops working: the earliest expiry from the person down to it.
    #[schema(value_type = Option<u64>)]
    pub expires_at: Option<Timestamp>,
    /// What the grant allows together with the grants above it: the fields of a scope, and
    /// `within_circles`, further lists that a circle must match. Nodes of version 0.1 omit it.
    #[schema(value_type = Option<Object>)]
    pub effective_scope: Option<super::EffectiveScope>,
    /// Whether the grant, or one that it depends on, is known to be revoked.
    #[serde(default)]
    pub is_revoked: bool,
    /// Whether `name` is from a rename, and not the text of `name_hash`. Omitted if false.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_renamed: bool,
}

/// Selects live grants.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct GrantQuery {
    /// `administrator`, `person` or `agent`.
    #[param(value_type = Option<String>)]
    pub kind: Option<GrantKind>,
    /// Only this person's grants and those of their agents.
    #[param(value_type = Option<String>)]
    pub person: Option<PersonId>,
    /// Only the grants with this name, ignoring ASCII case. Needs an administrator.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// The `next` value of the previous page.
    #[param(value_type = Option<String>)]
    pub after: Option<GrantId>,
    /// The maximum number of grants.
    pub limit: Option<usize>,
}

/// Live grants in order of id.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct GrantPage {
    /// The commit of the control realm that the page reflects.
    pub commit_number: u64,
    pub grants: Vec<GrantView>,
    /// The `after` value for the next page, or null on the last page.
    #[schema(value_type = Option<String>)]
    pub next: Option<GrantId>,
}

/// The revocations of a person as a whole.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct PersonStatus {
    /// How many there have been. `RevokePerson` and `ReplaceGrants` name this number.
    pub revocation_count: u32,
    /// Whether the last one is in force.
    pub is_revoked: bool,
}

/// The lifetime of an agent's latest grant.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct LatestLifetime {
    /// Null if that grant has no expiry, or if the caller's person has no such agent.
    pub lifetime_ms: Option<u64>,
}

/// Which stations have durably stored a revocation.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RevocationDelivery {
    #[schema(value_type = Vec<String>)]
    pub stored: Vec<OrganizationId>,
    #[schema(value_type = Vec<String>)]
    pub unreachable: Vec<OrganizationId>,
    /// They share an open realm, and were not asked because they are withdrawn and denied.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub omitted: Vec<OrganizationId>,
}
