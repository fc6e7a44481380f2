//! The rules of a control realm.

use std::sync::Arc;

use realmlog_core::{CheckError, SignaturePolicy, Verifier, testing::*, verify_control_events};
use realmlog_protocol::{ErrorCode::*, GrantKind::*, limits::*, *};

use crate::fixture::assert_code;

fn create_organization() -> TestOrganization {
    TestOrganization::new(1, &Arc::default())
}

fn check_liveness(organization: &TestOrganization, signer: &TestSigner) -> Result<(), Rejection> {
    let bundle = organization.cache.get_bundle(&signer.evidence_id).unwrap();
    organization.control.check_bundle(&bundle, organization.time)
}

#[test]
fn only_the_subject_an_ancestor_an_administrator_or_the_root_revokes() {
    let mut organization = create_organization();
    let [administrator, other_administrator] =
        [(); 2].map(|()| organization.add_grant(None, Administrator, |_| {}).unwrap());
    let person = organization.add_grant(Some(&administrator), Person, |_| {}).unwrap();
    let agent = organization.add_agent(&person);
    let (sub_agent, sibling) = (organization.add_agent(&agent), organization.add_agent(&person));
    let signers = [administrator, other_administrator, person, agent, sub_agent, sibling];
    let expected_targets: [&[usize]; 6] =
        [&[0, 2, 3, 4, 5], &[1, 2, 3, 4, 5], &[2, 3, 4, 5], &[3, 4], &[4], &[5]];

    for (target_index, target) in signers.iter().enumerate() {
        assert!(organization.clone().revoke_grant(None, target.grant_id).is_ok());
        for (revoker, targets) in signers.iter().zip(expected_targets) {
            let result = organization.clone().revoke_grant(Some(revoker), target.grant_id);
            let expected = (!targets.contains(&target_index)).then_some(RevocationNotPermitted);
            assert_eq!(result.err().map(|rejection| rejection.code), expected);
        }
    }
}

#[test]
fn revocation_is_permanent_idempotent_and_survives_a_snapshot() {
    let mut organization = create_organization();
    let person = organization.add_person();
    let agent = organization.add_agent(&person);
    let grant = ControlAction::Grant(Box::new(person.grant.clone().sign(&organization.root_key)));
    let replay = organization.sign_control_event(None, grant);
    assert_eq!(organization.submit_control_event(replay.clone()), Ok(1));

    organization.control = decode(&encode(&organization.control)).unwrap();
    assert_eq!(check_liveness(&organization, &agent), Ok(()));
    for _ in 0..2 {
        assert_eq!(organization.revoke_grant(None, person.grant_id), Ok(3));
        assert_eq!(organization.control.get_checkpoint().revocation_count, 1);
    }
    assert_code(organization.submit_control_event(replay), GrantRevoked);
    assert_code(check_liveness(&organization, &agent), GrantRevoked);
    assert_code(organization.add_grant(Some(&agent), Agent, |_| {}), UnknownGrant);
    assert_eq!(organization.control.list_grants().count(), 0);
}

#[test]
fn only_the_root_or_the_enrolling_administrator_rebinds_a_person() {
    let mut organization = create_organization();
    let [enrolling, other] =
        [(); 2].map(|()| organization.add_grant(None, Administrator, |_| {}).unwrap());
    let person = organization.add_grant(Some(&enrolling), Person, |_| {}).unwrap();
    for (issuer, keeps_identity) in [(None, true), (Some(&enrolling), true), (Some(&other), false)]
    {
        let rebound = organization.add_grant(issuer, Person, |terms| {
            *terms = GrantTerms::from_grant(&person.grant, terms.subject_key)
        });
        assert_eq!(rebound.unwrap().get_identity() == person.get_identity(), keeps_identity);
    }
}

#[test]
fn a_chain_has_at_most_eight_links() {
    let mut organization = create_organization();
    let person = organization.add_person();
    let last = (1..MAX_CHAIN_LENGTH).fold(person, |issuer, _| organization.add_agent(&issuer));
    assert_code(organization.add_grant(Some(&last), Agent, |_| {}), InvalidGrant);
}

#[test]
fn expiry_ends_descendants_and_frees_their_state() {
    let mut organization = create_organization();
    let set_expiry = |terms: &mut GrantTerms| terms.expires_at = Some(START_TIME + 1);
    let person = organization.add_grant(None, Person, set_expiry).unwrap();
    let agent = organization.add_agent(&person);
    organization.time += 1;
    assert_code(organization.add_grant(Some(&agent), Agent, |_| {}), GrantExpired);
    assert_code(organization.add_grant(None, Person, set_expiry), GrantExpired);
    organization.add_person();
    assert_eq!(organization.control.list_grants().count(), 1);
    assert_code(check_liveness(&organization, &agent), GrantExpired);
}

#[test]
fn a_control_event_needs_its_signature_organization_and_a_recent_basis() {
    let mut organization = create_organization();
    let person = organization.add_person();
    let event =
        organization.sign_control_event(Some(&person), ControlAction::Revoke(person.grant_id));
    assert_code(
        organization.submit_control_event(event.content.clone().sign(&organization.station_key)),
        InvalidSignature,
    );
    let foreign = ControlEvent { organization: OrganizationId::ZERO, ..event.content.clone() };
    assert_code(organization.submit_control_event(foreign.sign(&person.key)), WrongRealm);
    for _ in 0..2 {
        organization.add_person();
        organization.time += BASIS_WINDOW_MILLISECONDS + 1;
        assert_code(organization.submit_control_event(event.clone()), StaleBasis);
    }
}

#[test]
fn key_changes_only_move_forward_and_retire_the_old_root() {
    let mut organization = create_organization();
    let person = organization.add_person();
    let mut fork = organization.clone();
    fork.seed = 99;
    organization.rotate_root_key();
    let by_old_root = fork.sign_control_event(None, ControlAction::Revoke(person.grant_id));
    assert_code(organization.submit_control_event(by_old_root), InvalidSignature);

    let old_identity = fork.identity.clone();
    fork.rotate_root_key();
    fork.rotate_root_key();
    let mut longer_log = organization.clone();
    longer_log.revoke_grant(None, person.grant_id).unwrap();
    longer_log.rotate_station_key();
    for (identity, expected) in [
        (old_identity, RetiredKeyEpoch),
        (fork.identity, CheckpointConflict),
        (longer_log.identity, CheckpointConflict),
    ] {
        let result =
            organization.control.commit_identity(START_TIME, &identity, &organization.cache);
        assert!(
            matches!(result, Err(CheckError::Invalid(rejection)) if rejection.code == expected)
        );
    }
}

#[test]
fn the_signer_is_judged_at_the_position_of_the_event() {
    let mut organization = create_organization();
    let person = organization.add_person();
    let revoke = ControlAction::Revoke(person.grant_id);
    let event = organization.sign_control_event(None, revoke.clone());
    let verified = verify_control_events(
        vec![(event, organization.root_key.public_key())],
        SignaturePolicy::Verify,
    )
    .remove(0)
    .unwrap();
    organization.rotate_root_key();
    assert_code(
        organization.control.build_commit(START_TIME, &[verified]).unwrap().verdicts.remove(0),
        InvalidSignature,
    );

    let with_basis = ControlEvent {
        signer: None,
        ..organization.sign_control_event(Some(&person), revoke).content
    };
    assert_code(
        organization.submit_control_event(with_basis.sign(&organization.root_key)),
        Malformed,
    );

    let administrator = organization
        .add_grant(None, Administrator, |terms| terms.expires_at = Some(START_TIME + 1))
        .unwrap();
    organization.time += 1;
    assert_code(organization.revoke_grant(Some(&administrator), person.grant_id), GrantExpired);
}

#[test]
fn a_control_realm_refuses_the_identity_of_another_organization() {
    let other = create_organization();
    let result = realmlog_core::ControlState::new(OrganizationId::ZERO).commit_identity(
        START_TIME,
        &other.identity,
        &other.cache,
    );
    assert!(matches!(result, Err(CheckError::Invalid(Rejection { code: InvalidEvidence, .. }))));
}

#[test]
fn only_the_root_signs_a_resume() {
    let organization = create_organization();
    let station_certificate = organization.control.get_checkpoint().station_certificate;
    let resume = Resume {
        realm: RealmId::ZERO,
        commit_number: 0,
        commit_hash: Hash::ZERO,
        station_certificate,
    };
    let verifier = Verifier::new(&organization.cache, SignaturePolicy::Verify);
    assert!(verifier.verify_resume(&resume.clone().sign(&organization.root_key)).is_ok());
    assert!(verifier.verify_resume(&resume.sign(&organization.station_key)).is_err());
}

/// Binds a new key to the identity of `original`.
fn renew_grant(
    organization: &mut TestOrganization,
    issuer: Option<&TestSigner>,
    original: &TestSigner,
) -> Result<TestSigner, Rejection> {
    organization.add_grant(issuer, original.grant.kind, |terms| {
        let renewal = GrantTerms::from_grant(&original.grant, terms.subject_key);
        *terms = GrantTerms { expires_at: None, nonce: terms.nonce, ..renewal }
    })
}

#[test]
fn a_revoked_agent_loses_every_grant_and_cannot_be_renewed() {
    let mut organization = create_organization();
    let person = organization.add_person();
    let second_key = renew_grant(&mut organization, None, &person).unwrap();
    let set_expiry = |terms: &mut GrantTerms| terms.expires_at = Some(START_TIME + 1);
    let expired = organization.add_grant(Some(&person), Agent, set_expiry).unwrap();
    organization.time += 1;
    let [first, second, retired] = [&person, &second_key, &person]
        .map(|issuer| renew_grant(&mut organization, Some(issuer), &expired).unwrap());
    let (sub_agent, sibling) = (organization.add_agent(&first), organization.add_agent(&person));
    organization.revoke_grant(Some(&person), retired.grant_id).unwrap();
    organization.control = decode(&encode(&organization.control)).unwrap();

    for target in [&expired, &first, &retired] {
        let mut organization = organization.clone();
        let commit_number = organization.revoke_agent(Some(&person), target).unwrap();
        assert_eq!(organization.revoke_agent(Some(&person), &second), Ok(commit_number));
        organization.control = decode(&encode(&organization.control)).unwrap();
        // Another station sees only the log.
        let log = organization.cache.resolve_checkpoint(&organization.control.get_checkpoint());
        for signer in [&first, &second, &sub_agent, target] {
            let bundle = organization.cache.get_bundle(&signer.evidence_id).unwrap();
            assert_code(log.as_ref().unwrap().check_bundle(&bundle, 0), GrantRevoked);
            assert_code(check_liveness(&organization, signer), GrantRevoked);
        }
        assert_code(check_liveness(&organization, &expired), GrantRevoked);
        for issuer in [&person, &second_key] {
            assert_code(renew_grant(&mut organization, Some(issuer), &first), GrantRevoked);
        }
        assert_code(renew_grant(&mut organization, Some(&second), &sub_agent), GrantRevoked);
        renew_grant(&mut organization, Some(&person), &sibling).unwrap();
    }
}

#[test]
fn only_keys_of_its_lineage_an_administrator_or_the_root_revoke_an_agent() {
    let mut organization = create_organization();
    let administrator = organization.add_grant(None, Administrator, |_| {}).unwrap();
    let (person, unrelated_person) = (organization.add_person(), organization.add_person());
    let (parent, sibling) = (organization.add_agent(&person), organization.add_agent(&person));
    let agent = organization.add_agent(&parent);
    let child = organization.add_agent(&agent);
    let new_keys = [(None, &person), (Some(&person), &parent), (Some(&parent), &agent)]
        .map(|(issuer, original)| renew_grant(&mut organization, issuer, original).unwrap());
    for revoker in new_keys.iter().chain([&administrator]).map(Some).chain([None]) {
        organization.clone().revoke_agent(revoker, &agent).unwrap();
    }
    for revoker in [&unrelated_person, &sibling, &child] {
        assert_code(organization.revoke_agent(Some(revoker), &agent), RevocationNotPermitted);
    }
}

#[test]
fn a_recovered_revocation_ends_an_agent_that_was_renewed_while_it_was_lost() {
    let mut organization = create_organization();
    let person = organization.add_person();
    let agent = organization.add_agent(&person);
    let mut restored = organization.clone();
    organization.revoke_agent(None, &agent).unwrap();
    let renewed = renew_grant(&mut restored, Some(&person), &agent).unwrap();
    let entries = Vec::from_iter(organization.evidence.iter().filter_map(|object| match object {
        EvidenceObject::Revocation(entry) => Some(*entry),
        _ => None,
    }));
    restored.control.commit_recovered_revocations(START_TIME, &entries).unwrap();
    assert_eq!(restored.control.get_checkpoint(), organization.control.get_checkpoint());
    assert_code(check_liveness(&restored, &renewed), GrantRevoked);
    assert_code(renew_grant(&mut restored, Some(&person), &agent), GrantRevoked);
}
