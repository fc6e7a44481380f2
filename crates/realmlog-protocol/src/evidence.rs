//! Content-addressed evidence: everything outside a realm's log that a verdict depends on.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Domain, EvidenceId, Grant, GrantId, OrganizationGenesis, OrganizationId, RootRotation, Signed,
    StateProof, StationCertificate,
};

/// One node of the evidence graph. Objects name their dependencies by hash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum EvidenceObject {
    Genesis(OrganizationGenesis),
    RootRotation(Signed<RootRotation>),
    StationCertificate(Signed<StationCertificate>),
    Grant(Box<GrantEvidence>),
    Revocation(RevocationEntry),
}

impl EvidenceObject {
    pub fn compute_id(&self) -> EvidenceId {
        EvidenceId(Domain::Evidence.hash(self))
    }

    /// Returns [`Self::compute_id`] of each of `objects`, computed in parallel lanes.
    pub fn compute_ids<'a>(
        objects: impl ExactSizeIterator<Item = &'a Self>,
    ) -> impl Iterator<Item = EvidenceId> {
        Domain::Evidence.hash_batch(objects).into_iter().map(EvidenceId)
    }

    /// Returns the ids of the objects that are needed to verify this one: at most two.
    pub fn list_dependencies(&self) -> impl Iterator<Item = EvidenceId> + use<> {
        let ids = match self {
            Self::Genesis(_) => [EvidenceId::ZERO; 2],
            Self::RootRotation(rotation) => [rotation.predecessor, EvidenceId::ZERO],
            Self::StationCertificate(certificate) => {
                [certificate.root, certificate.revocation_hash]
            }
            Self::Grant(part) => [part.issuer, part.proof.certificate.station_certificate],
            Self::Revocation(entry) => [entry.previous, EvidenceId::ZERO],
        };
        ids.into_iter().filter(|id| *id != EvidenceId::ZERO)
    }
}

/// One part of a bundle: a grant and the proof that its control realm committed it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GrantEvidence {
    /// The parent grant's part, or the genesis or rotation of the root key that signed `grant`.
    pub issuer: EvidenceId,
    pub grant: Signed<Grant>,
    pub proof: StateProof,
}

/// One entry of a revocation log. Its evidence id is the log's `revocation_hash` at `count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RevocationEntry {
    pub organization: OrganizationId,
    /// The length of the log that ends with this entry, so the first entry has count 1.
    pub count: u64,
    /// The entry before this one, or zero.
    pub previous: EvidenceId,
    pub grant: GrantId,
}

/// The evidence that a signer keeps as its credential.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EvidenceBundle {
    /// Dependencies first, and the signer's own grant last. Revocation entries are omitted.
    pub objects: Vec<EvidenceObject>,
}

impl EvidenceBundle {
    /// Returns the `evidence_id` for the signer's events, or `None` if the bundle is empty.
    pub fn compute_id(&self) -> Option<EvidenceId> {
        self.objects.last().map(EvidenceObject::compute_id)
    }

    /// Returns when the signer's authority ends: the earliest expiry from the person downward.
    pub fn find_expiry(&self) -> Option<crate::Timestamp> {
        Grant::find_chain_expiry(self.list_grants().rev())
    }

    /// Returns the unverified delegation chain, from the root's grant to the signer's.
    pub fn list_grants(&self) -> impl DoubleEndedIterator<Item = &Grant> {
        self.objects.iter().filter_map(|object| match object {
            EvidenceObject::Grant(part) => Some(&part.grant.content),
            _ => None,
        })
    }
}
