//! The roster: the replicated log of the people whom an organization's administrators have imported.
//!
//! Administrators sign its changes and it holds no readable code, so a server cannot substitute a
//! code of its own.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{
    Domain, EvidenceBundle, EvidenceId, Hash, PersonId, PublicKey, Signature, Timestamp,
    VerifyingKey,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::encoding::base64_borsh;
use super::enrolment::ROSTER_CHANGE_TAG;
use crate::Credential;

/// Bytes in the name of an invitation. It keeps a change within the size of an annotation.
pub const MAX_INVITATION_NAME_BYTES: usize = 192;
/// Changes or addresses in one request, and changes in one page.
pub const MAX_ROSTER_BATCH_ITEMS: usize = 512;

/// A code that was created for an address.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Invitation {
    /// The person's name in the imported file.
    pub name: String,
    pub code_id: PublicKey,
    /// Only the key that signs the invitation can decrypt it.
    pub encrypted_code: [u8; 16],
    pub expires_at: Timestamp,
    /// Fixed here so that a repeated approval issues the same grant.
    pub grant_nonce: [u8; 16],
    pub name_salt: [u8; 16],
    /// Set if the invitation comes from a file on an administrator's machine, or only records a person.
    pub file_state: Option<RosterFileState>,
}

/// What a roster file had recorded about an address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RosterFileState {
    /// The person whom an approval of the invitation may have enrolled.
    pub approved_person: Option<PersonId>,
    /// A person who was seen with the address as their name.
    pub enrolled_person: Option<PersonId>,
}

/// What a change does to its address.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RosterAction {
    Invite(Invitation),
    /// Reserves the address for `person`, before their grant is issued. The first one counts.
    Approve {
        code_id: PublicKey,
        person: PersonId,
    },
    /// Forgets the address, unless it has a change at index `log_length` or later. It also lifts
    /// the address's revocation, if there have been `revocation_count`.
    Remove {
        log_length: u32,
        revocation_count: u32,
    },
}

/// A signed change of one address.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RosterChange {
    /// In lower case.
    pub email: String,
    pub action: RosterAction,
    /// The bundle of the administrator who has signed.
    pub signer: EvidenceId,
    pub signer_key: PublicKey,
    signature: Signature,
}

impl RosterChange {
    /// Signs the change as `administrator`.
    pub fn new(email: String, action: RosterAction, administrator: &Credential) -> Self {
        let (key, signer) = (administrator.key(), administrator.evidence_id());
        let signature = key.sign(&compute_change_hash(&email, &action));
        Self { email, action, signer, signer_key: key.public_key(), signature }
    }

    /// Returns whether the signature holds under `signer_key`.
    pub fn has_valid_signature(&self) -> bool {
        let hash = compute_change_hash(&self.email, &self.action);
        VerifyingKey::parse(&self.signer_key).is_ok_and(|key| key.verify(&hash, &self.signature))
    }
}

fn compute_change_hash(email: &str, action: &RosterAction) -> Hash {
    Domain::Enrolment.hash(&(ROSTER_CHANGE_TAG, email, action))
}

/// The base64 of a Borsh `RosterChange`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String)]
pub struct EncodedRosterChange(#[serde(with = "base64_borsh")] pub RosterChange);

/// Selects a page of the roster.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct RosterQuery {
    /// The index of the first change.
    #[serde(default)]
    pub first_index: u32,
}

/// Consecutive changes of the roster. A page with fewer than 512 is the last one.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct RosterPage {
    pub changes: Vec<EncodedRosterChange>,
    /// The base64 of the Borsh list of their signers' `EvidenceBundle`s.
    #[serde(with = "base64_borsh")]
    #[schema(value_type = String)]
    pub signers: Vec<EvidenceBundle>,
}

/// What the station knows about the persons who have had an address as their name.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct AddressStatus {
    /// One of those persons.
    #[schema(value_type = Option<String>)]
    pub person: Option<PersonId>,
    /// The number of their revocations.
    pub revocation_count: u32,
    /// Whether the last one prevents the enrolment of the address.
    pub is_revoked: bool,
}
