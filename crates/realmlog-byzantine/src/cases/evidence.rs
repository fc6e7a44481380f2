//! Entries whose bundle breaks V2.

use anyhow::Result;
use realmlog_core::testing::TestSigner;
use realmlog_crypto::{MapLeaf, MapProof, sha256};
use realmlog_protocol::limits::MAX_CHAIN_LENGTH;
use realmlog_protocol::{
    Entry, ErrorCode, EvidenceId, EvidenceObject, Grant, GrantEvidence, GrantKind, Hash, Role,
    Signable, SigningKey, StateKey, StateProof, StateSummary, StateValue,
};

use crate::fixture::Fixture;

declare_cases! {
    Entry:
    build_grant_signed_by_other_key => ErrorCode::InvalidEvidence,
    build_grant_below_other_parent => ErrorCode::InvalidEvidence,
    build_grant_below_foreign_root => ErrorCode::InvalidEvidence,
    build_agent_of_other_person => ErrorCode::InvalidEvidence,
    build_claimed_foreign_person_id => ErrorCode::InvalidEvidence,
    build_claimed_foreign_identity => ErrorCode::InvalidEvidence,
    build_overlong_chain => ErrorCode::InvalidEvidence,
    build_small_order_subject_key => ErrorCode::InvalidEvidence,
    build_uncommitted_grant => ErrorCode::InvalidEvidence,
    build_proof_with_unused_field => ErrorCode::InvalidEvidence,
    build_proof_from_other_realm => ErrorCode::InvalidEvidence,
    build_proof_certified_by_other_organization => ErrorCode::InvalidEvidence,
    build_administrator_as_signer => ErrorCode::InvalidEvidence,
    build_evidence_of_wrong_kind => ErrorCode::InvalidEvidence,
}

/// A bundle part that bypasses the control realm's checks, as a dishonest organization's can.
struct PartDraft {
    key: SigningKey,
    grant: Grant,
    issuer: EvidenceId,
    issuer_key: SigningKey,
}

impl PartDraft {
    /// Drafts a valid agent of the writer.
    fn new_agent(fixture: &mut Fixture) -> Self {
        let Fixture { writer, writer_organization: organization, .. } = fixture;
        let (key, terms) = organization.build_terms(GrantKind::Agent);
        let grant = Grant::new(organization.id, Some(&writer.grant), terms);
        Self { key, grant, issuer: writer.evidence_id, issuer_key: writer.key.clone() }
    }

    /// Drafts a grant by the writer's root that binds a new key to the person of `grant`.
    fn new_person(fixture: &mut Fixture, grant: Grant) -> Self {
        let organization = &mut fixture.writer_organization;
        let (key, _) = organization.build_terms(GrantKind::Person);
        let grant = Grant { subject_key: key.public_key(), ..grant };
        Self {
            key,
            grant,
            issuer: EvidenceId(organization.id.0),
            issuer_key: organization.root_key.clone(),
        }
    }

    /// Proves the grant in a map of one leaf, lets `edit` change that proof, and makes the
    /// grant's subject the fixture's writer.
    fn publish(self, fixture: &mut Fixture, edit: impl FnOnce(&Fixture, &mut StateProof)) {
        let Self { key, grant, issuer, issuer_key } = self;
        let (organization, grant_id) = (&fixture.writer_organization, grant.compute_id());
        let leaf_key = StateKey::LiveGrant(grant_id).compute_hash();
        let summary = StateSummary {
            realm: organization.id.derive_control_realm(),
            number: 1,
            history_root: Hash::ZERO,
            timestamp: organization.time,
            entries_hash: Hash::ZERO,
            map_root: sha256(
                &[&[2][..], &leaf_key.0, &StateValue::LiveGrant.compute_hash().0].concat(),
            ),
        };
        let mut proof = StateProof {
            summary,
            previous_hash: Hash::ZERO,
            certificate: organization.sign_leaf(summary.compute_header(Hash::ZERO).compute_hash()),
            map_proof: MapProof { other_leaf: None, steps: Vec::new() },
        };
        if !fixture.is_control {
            edit(fixture, &mut proof);
        }
        let part = GrantEvidence { issuer, grant: grant.clone().sign(&issuer_key), proof };
        let object = EvidenceObject::Grant(Box::new(part));
        fixture.writer = TestSigner { key, grant, grant_id, evidence_id: object.compute_id() };
        fixture.writer_organization.publish_evidence(vec![object]);
    }

    fn build_post(self, fixture: &mut Fixture) -> Result<Entry> {
        self.publish(fixture, |_, _| {});
        Ok(fixture.build_post())
    }
}

/// Returns a post by a new agent, whose draft `edit` changes except in a control.
fn post_with_draft(fixture: &mut Fixture, edit: fn(&mut Fixture, &mut PartDraft)) -> Result<Entry> {
    let mut draft = PartDraft::new_agent(fixture);
    if !fixture.is_control {
        edit(fixture, &mut draft);
    }
    draft.build_post(fixture)
}

/// Returns a post by a new agent, whose proof `edit` changes except in a control.
fn post_with_proof(fixture: &mut Fixture, edit: fn(&Fixture, &mut StateProof)) -> Result<Entry> {
    PartDraft::new_agent(fixture).publish(fixture, edit);
    Ok(fixture.build_post())
}

async fn build_grant_signed_by_other_key(fixture: &mut Fixture) -> Result<Entry> {
    post_with_draft(fixture, |_, draft| draft.issuer_key = draft.key.clone())
}

async fn build_grant_below_other_parent(fixture: &mut Fixture) -> Result<Entry> {
    post_with_draft(fixture, |fixture, draft| {
        let other_person = fixture.writer_organization.add_person();
        (draft.issuer, draft.issuer_key) = (other_person.evidence_id, other_person.key);
    })
}

async fn build_grant_below_foreign_root(fixture: &mut Fixture) -> Result<Entry> {
    let mut draft = PartDraft::new_person(fixture, fixture.writer.grant.clone());
    let root = fixture.select_twin(&fixture.writer_organization, &fixture.owner_organization);
    (draft.issuer, draft.issuer_key) = (EvidenceId(root.id.0), root.root_key.clone());
    draft.build_post(fixture)
}

async fn build_agent_of_other_person(fixture: &mut Fixture) -> Result<Entry> {
    post_with_draft(fixture, |fixture, draft| {
        let other_person = fixture.writer_organization.add_person();
        draft.grant.parent = Some(other_person.grant_id);
        (draft.issuer, draft.issuer_key) = (other_person.evidence_id, other_person.key);
    })
}

async fn build_claimed_foreign_person_id(fixture: &mut Fixture) -> Result<Entry> {
    let claimed = fixture.select_twin(&fixture.writer, &fixture.owner).grant.clone();
    let grant = Grant { organization: fixture.writer_organization.id, ..claimed };
    PartDraft::new_person(fixture, grant).build_post(fixture)
}

async fn build_claimed_foreign_identity(fixture: &mut Fixture) -> Result<Entry> {
    let claimed = fixture.select_twin(&fixture.writer, &fixture.owner).grant.clone();
    PartDraft::new_person(fixture, claimed).build_post(fixture)
}

async fn build_overlong_chain(fixture: &mut Fixture) -> Result<Entry> {
    for _ in 1..fixture.select_twin(MAX_CHAIN_LENGTH, MAX_CHAIN_LENGTH + 1) {
        PartDraft::new_agent(fixture).publish(fixture, |_, _| {});
    }
    Ok(fixture.build_post())
}

/// Under the identity point as key, R = identity and s = 0 satisfy the equation for any message.
async fn build_small_order_subject_key(fixture: &mut Fixture) -> Result<Entry> {
    let mut entry = post_with_draft(fixture, |_, draft| {
        draft.grant.subject_key.0 = std::array::from_fn(|index| u8::from(index == 0));
    })?;
    if !fixture.is_control {
        entry.event.signature.0 = std::array::from_fn(|index| u8::from(index == 0));
    }
    Ok(entry)
}

async fn build_uncommitted_grant(fixture: &mut Fixture) -> Result<Entry> {
    post_with_proof(fixture, |fixture, proof| {
        proof.summary.map_root = Hash::ZERO;
        proof.certificate = fixture.writer_organization.sign_leaf(proof.compute_commit_hash());
    })
}

async fn build_proof_with_unused_field(fixture: &mut Fixture) -> Result<Entry> {
    post_with_proof(fixture, |_, proof| {
        proof.map_proof.other_leaf = Some(MapLeaf { key: Hash::ZERO, value: Hash::ZERO });
    })
}

async fn build_proof_from_other_realm(fixture: &mut Fixture) -> Result<Entry> {
    post_with_proof(fixture, |fixture, proof| {
        proof.summary.realm = fixture.realm.id;
        proof.certificate = fixture.writer_organization.sign_leaf(proof.compute_commit_hash());
    })
}

async fn build_proof_certified_by_other_organization(fixture: &mut Fixture) -> Result<Entry> {
    post_with_proof(fixture, |fixture, proof| {
        proof.certificate = fixture.owner_organization.sign_leaf(proof.compute_commit_hash());
    })
}

async fn build_administrator_as_signer(fixture: &mut Fixture) -> Result<Entry> {
    let kind = fixture.select_twin(GrantKind::Person, GrantKind::Administrator);
    fixture.writer = fixture.writer_organization.add_grant(None, kind, |_| {})?;
    fixture
        .add_member(fixture.get_root_circle(), fixture.writer.get_identity(), Role::Writer)
        .await?;
    Ok(fixture.build_post())
}

async fn build_evidence_of_wrong_kind(fixture: &mut Fixture) -> Result<Entry> {
    let genesis_id = EvidenceId(fixture.writer_organization.id.0);
    fixture.writer.evidence_id = fixture.select_twin(fixture.writer.evidence_id, genesis_id);
    Ok(fixture.build_post())
}
