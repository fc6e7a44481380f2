//! Rule V2.

use std::sync::Arc;

use realmlog_core::{CommitError, EvidenceCache, Pending, testing::*};
use realmlog_crypto::MerkleMap;
use realmlog_protocol::{ErrorCode::*, *};

use crate::fixture::*;

/// Builds a bundle part as the holder of the station key could, for a grant that never committed.
fn forge_part(
    organization: &TestOrganization,
    issuer: EvidenceId,
    grant: Signed<Grant>,
) -> GrantEvidence {
    let key = StateKey::LiveGrant(grant.compute_id()).compute_hash();
    let mut map = MerkleMap::default();
    map.insert(key, StateValue::LiveGrant.compute_hash());
    let summary = StateSummary {
        map_root: map.compute_root(),
        ..organization.control.get_head().unwrap().get_summary()
    };
    let certificate = organization.sign_leaf(summary.compute_header(Hash::ZERO).compute_hash());
    GrantEvidence {
        issuer,
        grant,
        proof: StateProof {
            summary,
            previous_hash: Hash::ZERO,
            certificate,
            map_proof: map.prove(&key),
        },
    }
}

/// Returns a post by a new agent of `issuer` whose grant and part have been edited.
fn build_forged_post(
    fixture: &mut Fixture,
    issuer: &TestSigner,
    edit_grant: impl FnOnce(&mut Grant),
    edit_part: impl FnOnce(&mut GrantEvidence),
) -> Entry {
    let (key, terms) = fixture.partner.build_terms(GrantKind::Agent);
    let mut grant = Grant::new(fixture.partner.id, Some(&issuer.grant), terms);
    edit_grant(&mut grant);
    let mut part = forge_part(&fixture.partner, issuer.evidence_id, grant.sign(&issuer.key));
    edit_part(&mut part);
    let object = EvidenceObject::Grant(Box::new(part));
    let signer = TestSigner { key, evidence_id: object.compute_id(), ..issuer.clone() };
    fixture.partner.publish_evidence(vec![object]);
    fixture.build_post(&signer)
}

#[test]
fn v2_refuses_each_broken_link() {
    let (mut fixture, Signers { owner, writer, .. }) = Fixture::create();
    let entry = build_forged_post(&mut fixture, &writer, |_| {}, |_| {});
    fixture.commit_entry(entry);

    let identity_point = PublicKey(std::array::from_fn(|index| u8::from(index == 0)));
    let edits: [&dyn Fn(&mut Grant); 10] = [
        &|grant| grant.organization = owner.grant.organization,
        &|grant| grant.parent = Some(owner.grant_id),
        &|grant| grant.parent = None,
        &|grant| grant.person = owner.grant.person,
        &|grant| grant.agent = AgentId::ZERO,
        &|grant| grant.enrolling_key = Some(grant.subject_key),
        &|grant| grant.delegation_depth += 1,
        &|grant| grant.subject_key = identity_point,
        &|grant| grant.scope.actions = Selection::Only(vec![Permission::MessagePost; 257]),
        &|grant| {
            (grant.kind, grant.identity_nonce) = (GrantKind::Person, writer.grant.identity_nonce);
            (grant.person, grant.agent) = grant.derive_ids(None);
        },
    ];
    for edit in edits {
        let entry = build_forged_post(&mut fixture, &writer, edit, |_| {});
        fixture.assert_refused(entry, InvalidEvidence);
    }
}

#[test]
fn v2_refuses_each_broken_signature_and_proof() {
    let (mut fixture, Signers { writer, agent, .. }) = Fixture::create();
    let (station, partner) = (fixture.station.clone(), fixture.partner.clone());
    let edits: [&dyn Fn(&mut GrantEvidence); 6] = [
        &|part| part.grant = part.grant.content.clone().sign(&partner.station_key),
        &|part| part.issuer = agent.evidence_id,
        &|part| part.proof.summary.number += 1,
        &|part| part.proof.certificate = station.sign_leaf(part.proof.compute_commit_hash()),
        &|part| {
            part.proof =
                forge_part(&partner, part.issuer, agent.grant.clone().sign(&writer.key)).proof
        },
        &|part| {
            part.proof.summary.realm = RealmId::ZERO;
            part.proof.certificate = partner.sign_leaf(part.proof.compute_commit_hash());
        },
    ];
    for edit in edits {
        let entry = build_forged_post(&mut fixture, &writer, |_| {}, edit);
        fixture.assert_refused(entry, InvalidEvidence);
    }
}

#[test]
fn v2_refuses_an_administrator_and_evidence_of_another_kind() {
    let (mut fixture, Signers { writer, .. }) = Fixture::create();
    let administrator = fixture.partner.add_grant(None, GrantKind::Administrator, |_| {}).unwrap();
    fixture.assert_action_refused(&administrator, Action::MessagePost, InvalidEvidence);
    for evidence_id in [EvidenceId::ZERO, EvidenceId(fixture.partner.id.0)] {
        fixture.assert_action_refused(
            &TestSigner { evidence_id, ..writer.clone() },
            Action::MessagePost,
            InvalidEvidence,
        );
    }
}

#[test]
fn a_child_of_a_badly_signed_part_in_the_same_batch_is_invalid() {
    let (mut fixture, Signers { writer, .. }) = Fixture::create();
    let partner = &mut fixture.partner;
    let (key, terms) = partner.build_terms(GrantKind::Agent);
    let grant = Grant::new(partner.id, Some(&writer.grant), terms);
    let child_grant = Grant::new(partner.id, Some(&grant), partner.build_terms(GrantKind::Agent).1);
    let parent =
        EvidenceObject::Grant(Box::new(forge_part(partner, writer.evidence_id, grant.sign(&key))));
    let child = EvidenceObject::Grant(Box::new(forge_part(
        partner,
        parent.compute_id(),
        child_grant.sign(&key),
    )));
    for (id, verdict) in fixture.cache.verify_and_insert(&[parent, child]) {
        assert!(
            verdict.is_err() && fixture.cache.contains(&id) && !fixture.cache.contains_valid(&id)
        );
    }
}

#[test]
fn only_the_committed_key_rotates_the_root_and_only_the_root_certifies() {
    let mut organization = TestOrganization::new(1, &Arc::default());
    organization.rotate_root_key();
    assert_eq!(organization.identity.verify().unwrap().key_epoch.root_generation, 1);

    let (station_key, root_key) = (&organization.station_key, &organization.root_key);
    let root = RootAuthority::from_genesis(&organization.identity.genesis).unwrap();
    let rotation = organization.identity.rotations[0].content.clone();
    assert_code(root.verify_rotation(&rotation.clone().sign(station_key)), InvalidEvidence);
    assert_code(
        root.verify_rotation(
            &RootRotation { root_key: station_key.public_key(), ..rotation }.sign(station_key),
        ),
        InvalidEvidence,
    );

    let root = organization.identity.verify_root().unwrap();
    let mut certificate = organization.identity.certificate.content.clone();
    assert_code(root.verify_certificate(&certificate.clone().sign(station_key)), InvalidEvidence);
    certificate.key_epoch.root_generation = 2;
    assert_code(root.verify_certificate(&certificate.sign(root_key)), InvalidEvidence);
}

#[test]
fn any_missing_object_means_wait() {
    let (mut fixture, Signers { owner, .. }) = Fixture::create();
    let revoked = fixture.station.add_agent(&owner);
    fixture.station.revoke_grant(None, revoked.grant_id).unwrap();
    let run =
        TestRealm::create(&fixture.station, &owner, &fixture.station).take_run(&fixture.station);
    let mut objects = fixture.station.evidence;
    objects.retain(|object| object.compute_id() != revoked.evidence_id);

    for missing_index in 0..objects.len() {
        let cache = Arc::<EvidenceCache>::default();
        let mut mirror = TestMirror::new(run.run.realm, &cache);
        cache.verify_and_insert(
            &[&objects[..missing_index], &objects[missing_index + 1..]].concat(),
        );
        let result = mirror.apply_run(run.clone());
        assert!(
            matches!(result, Err(CommitError::Pending(Pending::MissingEvidence(_)))),
            "{result:?}"
        );
        cache.verify_and_insert(&objects);
        assert_eq!(mirror.apply_run(run.clone()), Ok(()));
    }
}

#[test]
fn the_cache_evicts_the_oldest_bundles() {
    let cache = Arc::new(EvidenceCache::with_capacity(2));
    let mut organization = TestOrganization::new(1, &cache);
    let persons = [(); 3].map(|()| organization.add_person());
    assert_eq!(persons.map(|person| cache.contains(&person.evidence_id)), [false, true, true]);
}

#[test]
fn large_bundles_are_bounded_by_bytes_unless_pinned_and_evict_no_small_one() {
    let mut organization = TestOrganization::new(1, &Arc::default());
    let person = organization.add_person();
    // Each has 8 KiB in its scope and as much in its summary, and the bound is 2 MiB.
    let realms = Selection::Only(vec![RealmId::ZERO; limits::MAX_SCOPE_ITEMS]);
    let add_agent = |_| {
        let list_realms = |terms: &mut GrantTerms| terms.scope.realms = realms.clone();
        organization.add_grant(Some(&person), GrantKind::Agent, list_realms).unwrap().evidence_id
    };
    let ids = Vec::from_iter((0..400).map(add_agent));
    let cache = EvidenceCache::with_capacity(1_000);
    let count_cached = |ids: &[EvidenceId]| ids.iter().filter(|id| cache.contains(id)).count();

    let pin = cache.pin_evidence(ids[..200].to_vec());
    cache.verify_and_insert(&organization.evidence);
    assert_eq!(count_cached(&ids[..200]), 200);
    assert!((64..128).contains(&count_cached(&ids[200..])));

    drop(pin);
    assert!((64..128).contains(&count_cached(&ids)));
    assert!(cache.contains(&ids[399]) && cache.contains(&person.evidence_id));
}

#[test]
fn the_cache_evicts_keys_except_roots_in_use() {
    let cache = Arc::new(EvidenceCache::with_capacity(2));
    let mut organization = TestOrganization::new(1, &cache);
    let roots = organization.build_root_forks(3_000);
    assert!(cache.verify_and_insert(&roots).iter().all(|(_, verdict)| verdict.is_ok()));
    assert_eq!(roots.iter().filter(|root| cache.contains(&root.compute_id())).count(), 1_024);

    cache.verify_and_insert(&organization.evidence);
    let first_certificate = organization.control.get_checkpoint().station_certificate;
    (0..1_024).for_each(|_| organization.rotate_station_key());
    assert!(!cache.contains(&first_certificate));
}

#[test]
fn rotations_name_their_predecessor_and_are_limited() {
    let key = SigningKey::from_seed([1; 32]);
    let (root_key, next_root_key_hash) = (key.public_key(), hash_root_key(&key.public_key()));
    let sign_rotation =
        |predecessor| RootRotation { predecessor, root_key, next_root_key_hash }.sign(&key);
    let mut root =
        RootAuthority::from_genesis(&OrganizationGenesis { root_key, next_root_key_hash }).unwrap();
    assert_code(root.verify_rotation(&sign_rotation(EvidenceId::ZERO)), InvalidEvidence);
    for _ in 0..limits::MAX_ROOT_GENERATION {
        root = root.verify_rotation(&sign_rotation(root.get_evidence_id())).unwrap();
    }
    assert_code(root.verify_rotation(&sign_rotation(root.get_evidence_id())), InvalidEvidence);
}

#[test]
fn a_revocation_log_starts_at_count_one() {
    let build_entry = |count| {
        EvidenceObject::Revocation(RevocationEntry {
            organization: OrganizationId::ZERO,
            count,
            previous: EvidenceId::ZERO,
            grant: GrantId::ZERO,
        })
    };
    let verdicts = EvidenceCache::default().verify_and_insert(&[0, 1, 2].map(build_entry));
    assert_eq!(
        Vec::from_iter(verdicts.iter().map(|(_, verdict)| verdict.is_ok())),
        [false, true, false]
    );
}
