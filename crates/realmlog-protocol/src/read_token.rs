//! The bearer token with which a client reads from its own organization.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Domain, EvidenceId, Hash, OrganizationId, Signable, Timestamp};

/// Signed by the last key of the bundle that `evidence_id` names.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadToken {
    pub evidence_id: EvidenceId,
    /// The organization whose servers accept this token.
    pub audience: OrganizationId,
    /// The first instant at which the token is no longer valid.
    pub expires_at: Timestamp,
}

impl ReadToken {
    /// Returns the signed message of a console's token, which cannot change enrolments.
    pub fn compute_console_hash(&self) -> Hash {
        Domain::ReadToken.hash(&(self, "console"))
    }
}

impl Signable for ReadToken {
    const DOMAIN: Domain = Domain::ReadToken;
}
