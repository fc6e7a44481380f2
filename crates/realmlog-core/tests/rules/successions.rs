//! The rules for a commit that starts a generation.

use realmlog_core::{CommitError, RealmState, testing::*};
use realmlog_protocol::{ErrorCode::InvalidHandoff, *};

use crate::fixture::*;

const MIN_OFFSET: u64 = 5_000_000_000;
const MAX_OFFSET: u64 = 1_004_999_999_999;

/// Checks that the station refuses to start `generation`, and that a mirror convicts one that does.
#[track_caller]
fn assert_succession_refused(fixture: &mut Fixture, owner: &TestSigner, generation: Generation) {
    let (entry, snapshot) = (fixture.build_post(owner), encode(&fixture.realm.state));
    fixture.realm.generation = Some(generation);
    assert_code(fixture.realm.commit_entry(entry.clone()), InvalidHandoff);
    let mut run = fixture.build_unchecked_run(vec![entry]);
    run.commits[0].handoff = Handoff::from_parts(None, Some(generation));
    let result = fixture.mirror.apply_run(fixture.station.certify_run(run));
    assert!(
        matches!(&result, Err(CommitError::Invalid { rejection, .. }) if rejection.code == InvalidHandoff),
        "{generation:?}: {result:?}"
    );
    assert!(encode(&fixture.realm.state) == snapshot && encode(&fixture.mirror.state) == snapshot);
}

#[test]
fn a_succession_stays_within_its_bounds() {
    let (mut fixture, Signers { owner, .. }) = Fixture::create();
    let number = fixture.realm.get_head().header.number + 1;
    for (first_commit, offset) in [
        (0, MIN_OFFSET),
        (number + 1, MIN_OFFSET),
        (1, 0),
        (1, MIN_OFFSET - 1),
        (1, MAX_OFFSET + 1),
    ] {
        assert_succession_refused(&mut fixture, &owner, Generation { first_commit, offset });
    }
    for (first_commit, offset) in [(number, MAX_OFFSET), (number, MIN_OFFSET), (1, MIN_OFFSET)] {
        let generation = Generation { first_commit, offset };
        fixture.realm.generation = Some(generation);
        fixture.commit_action(&owner, Action::MessagePost);
        assert_eq!(fixture.mirror.state.get_generation(), generation);
        let later = Generation { first_commit: first_commit + 1, offset };
        assert_succession_refused(&mut fixture, &owner, later);
    }
}

#[test]
fn only_a_commit_starts_a_generation_and_a_snapshot_keeps_it() {
    let (mut fixture, Signers { owner, writer, .. }) = Fixture::create();
    let generation = Generation { first_commit: 2, offset: MIN_OFFSET };
    fixture.realm.generation = Some(generation);
    fixture.assert_action_refused(&writer, Action::RealmClose, ErrorCode::InsufficientRole);
    assert!(fixture.realm.state.get_generation().is_original());

    let entry = fixture.build_post(&owner);
    fixture.realm.commit_entry(entry).unwrap();
    let mut invalid = fixture.realm.run.clone();
    invalid.commits[0].state_digest = Hash::ZERO;
    assert!(fixture.mirror.apply_run(fixture.station.certify_run(invalid)).is_err());
    assert!(fixture.mirror.state.get_generation().is_original());
    assert_eq!(fixture.mirror.apply_run(fixture.realm.take_run(&fixture.station)), Ok(()));

    fixture.mirror.state = decode::<RealmState>(&encode(&fixture.mirror.state)).unwrap();
    assert_eq!(fixture.mirror.state.get_generation(), generation);
    assert_eq!(fixture.realm.get_next_handoff(), None);
    fixture.commit_action(&owner, Action::MessagePost);
}

#[test]
fn a_succession_does_not_replace_the_certificate_of_a_transfer() {
    let (mut fixture, Signers { owner, .. }) = Fixture::create();
    fixture.commit_action(&owner, fixture.build_transfer(&fixture.partner, 1));
    let generation = Generation { first_commit: 1, offset: MIN_OFFSET };
    fixture.realm.generation = Some(generation);
    let entry = fixture.build_post(&owner);
    assert_code(fixture.realm.commit_entry(entry.clone()), InvalidHandoff);

    fixture.realm.handoff = Some(fixture.station.sign_leaf(fixture.realm.get_head().hash));
    fixture.realm.commit_entry(entry).unwrap();
    let mut uncertified = fixture.realm.run.clone();
    uncertified.commits[0].handoff = Handoff::from_parts(None, Some(generation));
    let result = fixture.mirror.apply_run(fixture.partner.certify_run(uncertified));
    assert!(
        matches!(result, Err(CommitError::Invalid { entry_index: None, rejection }) if rejection.code == InvalidHandoff)
    );
    assert_eq!(fixture.mirror.apply_run(fixture.realm.take_run(&fixture.partner)), Ok(()));
    assert_eq!(fixture.mirror.state.get_generation(), generation);
}
