//! Rules V1 and V3, and the genesis.

use realmlog_core::testing::TestRealm;
use realmlog_protocol::{ErrorCode::*, limits::MAX_BODY_BYTES, *};

use crate::fixture::*;

#[test]
fn v1_refuses_malformed_oversized_and_misaddressed_events() {
    let (mut fixture, Signers { owner, .. }) = Fixture::create();
    let entry = fixture.build_entry(&owner, Action::MessagePost, |event| event.body = None);
    fixture.assert_refused(entry, Malformed);

    let circle = fixture.create_circle(&owner, fixture.realm.get_root_circle());
    fixture.assert_refused_in_circle(&owner, circle, Action::RealmClose, Malformed);

    let set_length = |length: usize| {
        move |event: &mut Event| {
            event.body = Some(BodyDigest { hash: Hash::ZERO, length: length as u32 })
        }
    };
    let entry = fixture.build_entry(&owner, Action::MessagePost, set_length(MAX_BODY_BYTES + 1));
    fixture.assert_refused(entry, BodyTooLarge);
    let entry = fixture.build_entry(&owner, Action::MessagePost, set_length(MAX_BODY_BYTES));
    fixture.commit_entry(entry);

    let entry = fixture.build_entry(&owner, Action::MessagePost, |event| event.realm.0.0[0] ^= 1);
    fixture.assert_refused(entry, WrongRealm);
}

#[test]
fn v1_refuses_truncated_and_padded_encodings() {
    let (mut fixture, Signers { owner, .. }) = Fixture::create();
    let entry = fixture.build_post(&owner);
    let bytes = encode(&entry);
    assert_eq!(decode(&bytes), Ok(entry));
    for length in 0..bytes.len() {
        assert_code(decode::<Entry>(&bytes[..length]), Malformed);
    }
    assert_code(decode::<Entry>(&[bytes, vec![0]].concat()), Malformed);
}

#[test]
fn v3_refuses_a_signature_by_another_key_of_the_chain() {
    let (mut fixture, Signers { writer, agent, .. }) = Fixture::create();
    let entry = fixture
        .build_entry(&agent, Action::MessagePost, |event| event.evidence_id = writer.evidence_id);
    fixture.assert_refused(entry, InvalidSignature);
}

#[test]
fn v3_fails_only_the_altered_event_of_a_batch() {
    let (mut fixture, Signers { agent, .. }) = Fixture::create();
    let mut entries: Vec<_> = (0..40).map(|_| fixture.build_post(&agent)).collect();
    entries[17].event.signature.0[40] ^= 1;
    let verdicts = fixture.realm.commit_entries(entries);
    let failed_indexes: Vec<_> = (0..40).filter(|index| verdicts[*index].is_err()).collect();
    assert_eq!(failed_indexes, [17]);
    fixture.synchronize_mirror();
}

#[test]
fn a_genesis_is_valid_only_once_and_only_in_its_own_realm() {
    let (mut fixture, Signers { owner, .. }) = Fixture::create();
    let mut genesis = TestRealm::build_genesis(fixture.station.id, &owner);
    fixture.assert_refused(
        fixture.station.admit_event(genesis.clone().sign(&owner.key)),
        DuplicateEvent,
    );
    genesis.nonce = [1; 8];
    fixture.assert_refused(fixture.station.admit_event(genesis.sign(&owner.key)), WrongRealm);
}

#[test]
fn a_genesis_needs_its_signer_as_owner_and_an_unlisted_scope() {
    let (mut fixture, Signers { owner, writer, .. }) = Fixture::create();
    let realms = Selection::Only(vec![fixture.realm.id]);
    let limited = fixture
        .station
        .add_grant(Some(&owner), GrantKind::Agent, |terms| terms.scope.realms = realms)
        .unwrap();
    let circles =
        Selection::Only(vec![CircleScope { circle: CircleId::ZERO, include_descendants: true }]);
    let zero_circle = fixture
        .station
        .add_grant(Some(&owner), GrantKind::Agent, |terms| terms.scope.circles = circles)
        .unwrap();
    for (signer, named_owner, expected) in [
        (&owner, &writer, InvalidGenesis),
        (&limited, &owner, OutOfScope),
        (&zero_circle, &owner, OutOfScope),
    ] {
        let genesis = Event {
            evidence_id: signer.evidence_id,
            ..TestRealm::build_genesis(fixture.station.id, named_owner)
        };
        let mut realm = TestRealm::new(RealmId(genesis.compute_hash()), &fixture.station);
        assert_code(
            realm.commit_entry(fixture.station.admit_event(genesis.sign(&signer.key))),
            expected,
        );
    }
}

#[test]
fn a_genesis_has_zero_addresses_and_commits_only_at_its_station() {
    let (mut fixture, Signers { owner, .. }) = Fixture::create();
    let genesis = TestRealm::build_genesis(fixture.station.id, &owner);
    fixture.assert_action_refused(&owner, genesis.action.clone(), Malformed);
    let mut realm = TestRealm::new(fixture.realm.id, &fixture.partner);
    assert_code(
        realm.commit_entry(fixture.station.admit_event(genesis.sign(&owner.key))),
        WrongStation,
    );
}

#[test]
fn a_body_must_match_its_header() {
    let (mut fixture, Signers { owner, .. }) = Fixture::create();
    let (event, body) = (fixture.build_post(&owner).event, TestRealm::build_default_body());
    assert_eq!(event.check_body(Some(&body)), Ok(()));
    assert_code(event.check_body(None), BodyMismatch);
    assert_code(event.check_body(Some(&Body { salt: [1; 16], ..body })), BodyMismatch);
}
