//! The rules for whole commits, fault attribution, snapshots and proofs.

use realmlog_core::{CommitError, Pending, RealmState, SignaturePolicy, Verifier, testing::*};
use realmlog_protocol::{ErrorCode::*, *};

use crate::fixture::*;

#[track_caller]
fn assert_invalid_commit(result: Result<(), CommitError>, expected: ErrorCode) {
    assert!(
        matches!(&result, Err(CommitError::Invalid { rejection, .. }) if rejection.code == expected),
        "{result:?}"
    );
}

#[track_caller]
fn assert_uncertified(result: Result<(), CommitError>, expected: ErrorCode) {
    assert!(
        matches!(&result, Err(CommitError::Uncertified(rejection)) if rejection.code == expected),
        "{result:?}"
    );
}

/// Commits one entry of each kind of state change together, and returns the run.
fn commit_mixed_entries(
    fixture: &mut Fixture,
    Signers { owner, writer, agent }: &Signers,
) -> CertifiedRun {
    let actions = [
        (agent, build_put(ExpectedVersion::Any, Some(1))),
        (owner, Action::CircleCreate),
        (owner, build_remove(writer)),
        (owner, Action::RealmClose),
    ];
    let entries = actions.map(|(signer, action)| fixture.build_entry(signer, action, |_| {}));
    assert!(fixture.realm.commit_entries(entries.into()).iter().all(Result::is_ok));
    fixture.realm.take_run(&fixture.station)
}

#[test]
fn an_invalid_commit_convicts_the_station_and_changes_nothing() {
    let (mut fixture, signers) = Fixture::create();
    let valid = commit_mixed_entries(&mut fixture, &signers);
    let snapshot = encode(&fixture.mirror.state);
    let mut assert_convicted = |edit: &dyn Fn(&mut Commit), expected| {
        let mut run = valid.run.clone();
        edit(&mut run.commits[0]);
        assert_invalid_commit(fixture.mirror.apply_run(fixture.station.certify_run(run)), expected);
        assert_eq!(encode(&fixture.mirror.state), snapshot);
    };
    assert_convicted(&|commit| commit.entries.clear(), InvalidEntryCount);
    assert_convicted(&|commit| commit.timestamp -= 1, DecreasingTimestamp);
    assert_convicted(
        &|commit| commit.handoff = Handoff::from_parts(Some(valid.certificate.clone()), None),
        InvalidHandoff,
    );
    assert_convicted(&|commit| commit.entries[3].event.signature.0[0] ^= 1, InvalidSignature);
    assert_convicted(&|commit| commit.entries.extend_from_within(3..), DuplicateEvent);
    assert_convicted(&|commit| commit.state_digest.0[0] ^= 1, WrongStateDigest);
    assert_eq!(fixture.mirror.apply_run(valid), Ok(()));
}

#[test]
fn no_altered_byte_of_a_run_is_applied_or_convicts_the_station() {
    let (mut fixture, signers) = Fixture::create();
    let bytes = encode(&commit_mixed_entries(&mut fixture, &signers));
    for index in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 1 << (index % 8);
        let Ok(run) = decode(&altered) else { continue };
        let result = fixture.mirror.apply_run(run);
        assert!(
            matches!(result, Err(CommitError::Uncertified(_) | CommitError::Pending(_))),
            "byte {index}: {result:?}"
        );
    }
}

#[test]
fn only_the_station_extends_the_log_and_only_at_the_next_number() {
    let (mut fixture, Signers { owner, .. }) = Fixture::create();
    let root = fixture.realm.get_root_circle();
    let [first, second] = [(); 2].map(|()| {
        fixture.realm.submit_action(&owner, &fixture.station, root, Action::MessagePost).unwrap();
        fixture.realm.take_run(&fixture.station)
    });
    assert_uncertified(fixture.mirror.apply_run(second), WrongCommitNumber);
    assert_uncertified(
        fixture.mirror.apply_run(fixture.partner.certify_run(first.run.clone())),
        WrongStation,
    );
    let fork = fixture.station.certify_run(CommitRun { previous_hash: Hash::ZERO, ..first.run });
    assert!(matches!(fixture.mirror.apply_run(fork), Err(CommitError::Fork(_))));

    let genesis =
        TestRealm::create(&fixture.station, &owner, &fixture.station).take_run(&fixture.partner);
    assert_uncertified(
        TestMirror::new(fixture.realm.id, &fixture.cache).apply_run(genesis),
        WrongStation,
    );
}

#[test]
fn each_certificate_counts_only_for_its_own_tenure() {
    let (fixture, Signers { owner, .. }) = Fixture::create();
    let transfer = fixture.build_transfer(&fixture.partner, 1);
    let Fixture { station, partner, mut realm, mirror, .. } = fixture;
    let root = realm.get_root_circle();
    realm.submit_action(&owner, &station, root, transfer).unwrap();
    assert_uncertified(mirror.clone().apply_run(realm.clone().take_run(&partner)), WrongStation);
    assert_code(realm.submit_action(&owner, &station, root, Action::MessagePost), InvalidHandoff);

    let build_run = |handoff_signer: &TestOrganization, certifier| {
        let mut realm = realm.clone();
        realm.handoff = Some(handoff_signer.sign_leaf(realm.get_head().hash));
        realm.submit_action(&owner, &station, root, Action::MessagePost).unwrap();
        realm.take_run(certifier)
    };
    assert_eq!(mirror.clone().apply_run(build_run(&station, &partner)), Ok(()));
    assert_uncertified(mirror.clone().apply_run(build_run(&partner, &partner)), WrongStation);

    let mut mirror = mirror;
    assert_uncertified(mirror.apply_run(build_run(&station, &station)), WrongStation);
    assert_eq!(mirror.state.list_tenures(), [(0, station.id), (3, partner.id)]);
    let commits = build_run(&partner, &partner).run.commits.split_off(1);
    let run = CommitRun {
        realm: realm.id,
        first_number: 3,
        previous_hash: realm.get_head().hash,
        commits,
    };
    assert_invalid_commit(mirror.apply_run(partner.certify_run(run)), InvalidHandoff);
}

#[test]
fn an_unknown_rules_version_means_wait() {
    let (mut fixture, Signers { owner, .. }) = Fixture::create();
    let rules_version = RULES_VERSION + 1;
    fixture.commit_action(&owner, Action::RealmUpgrade { rules_version });
    let run = fixture.station.certify_run(fixture.build_unchecked_run(Vec::new()));
    assert_eq!(
        fixture.mirror.apply_run(run),
        Err(Pending::UnsupportedRulesVersion(rules_version).into())
    );
    let entry = fixture.build_post(&owner);
    assert_code(fixture.realm.commit_entry(entry), UpgradeRequired);
}

#[test]
fn a_snapshot_and_a_restored_run_reach_the_same_head() {
    let (mut fixture, signers) = Fixture::create();
    let circle = fixture.create_circle(&signers.owner, fixture.realm.get_root_circle());
    fixture.commit_in_circle(&signers.owner, circle, build_add(&signers.writer, Role::Writer));
    fixture.commit_in_circle(&signers.agent, circle, build_put(ExpectedVersion::Any, None));
    let mut state: RealmState = decode(&encode(&fixture.mirror.state)).unwrap();

    let run = commit_mixed_entries(&mut fixture, &signers).run;
    let commits = Verifier::restore_run(&fixture.cache, run).unwrap();
    state.apply_commit(&commits[0], &fixture.mirror.history).unwrap();
    assert_eq!(state.get_head(), fixture.realm.state.get_head());
}

#[test]
fn receipts_and_state_proofs_prove_only_their_own_subject() {
    let (mut fixture, signers) = Fixture::create();
    let run = commit_mixed_entries(&mut fixture, &signers);
    let run = Verifier::new(&fixture.cache, SignaturePolicy::Verify)
        .verify_runs(vec![run])
        .remove(0)
        .unwrap();
    let (builder, entries) = (run.commits[0].to_receipt_builder(), run.commits[0].get_entries());
    let partner = fixture.partner.identity.verify().unwrap();
    for receipt_index in 0..entries.len() {
        let receipt = builder.build_receipt(receipt_index as u32, run.certificate.clone());
        for (index, entry) in entries.iter().enumerate() {
            assert_eq!(
                receipt.verify(&entry.get_event_id(), &run.certifier).is_ok(),
                index == receipt_index
            );
            assert_code(receipt.verify(&entry.get_event_id(), &partner), InvalidCertificate);
        }
    }

    let root = fixture.realm.get_root_circle();
    let record = StateValue::Record(
        fixture.realm.state.get_root_circle().unwrap().records.get(&RECORD_KEY).unwrap().clone(),
    );
    for (key, is_present) in [
        (StateKey::Record(root, RECORD_KEY), true),
        (StateKey::Record(root, RecordKey::ZERO), false),
    ] {
        let proof = fixture.realm.state.build_proof(&key, run.certificate.clone()).unwrap();
        assert!(run.certifier.has_signed(proof.compute_commit_hash(), &proof.certificate));
        assert_eq!(
            (proof.proves_value(&key, Some(&record)), proof.proves_value(&key, None)),
            (is_present, !is_present)
        );
    }
}
