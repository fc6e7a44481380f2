//! Rules V6 and V7.

use realmlog_core::{CheckError, CommitSummary, History, Pending, RealmState, testing::START_TIME};
use realmlog_protocol::{ErrorCode::*, limits::*, *};

use crate::fixture::*;

#[test]
fn v6_refuses_a_future_basis_and_a_wrong_digest() {
    let (mut fixture, Signers { owner, .. }) = Fixture::create();
    let edits: [(fn(&mut Event), _); 3] = [
        (|event| event.basis.commit_number += 1, UnknownBasis),
        (|event| event.basis.commit_number -= 1, WrongBasisDigest),
        (|event| event.basis.state_digest.0[0] ^= 1, WrongBasisDigest),
    ];
    for (edit, expected) in edits {
        let entry = fixture.build_entry(&owner, Action::MessagePost, edit);
        fixture.assert_refused(entry, expected);
    }
}

#[test]
fn v6_starts_the_time_window_at_the_commit_after_the_basis() {
    let (mut fixture, Signers { agent, .. }) = Fixture::create();
    let [after_idle, at_limit, past_limit] = [(); 3].map(|()| fixture.build_post(&agent));
    fixture.realm.time += 100 * BASIS_WINDOW_MILLISECONDS;
    fixture.commit_entry(after_idle);
    fixture.realm.time += BASIS_WINDOW_MILLISECONDS;
    fixture.commit_entry(at_limit);
    fixture.realm.time += 1;
    fixture.assert_refused(past_limit, StaleBasis);
}

#[test]
fn v6_limits_the_events_after_the_basis() {
    let (mut fixture, Signers { agent, .. }) = Fixture::create();
    let event = fixture.build_post(&agent).event;
    let basis_event_count = fixture.realm.get_head().event_count;
    fixture.commit_action(&agent, Action::MessagePost);
    let bundle = fixture.cache.get_bundle(&agent.evidence_id).unwrap();

    // Committing four million events takes too long, so the head is edited in a snapshot.
    let check_at_distance = |distance: u64| {
        let mut head = *fixture.realm.get_head();
        let (mut snapshot, head_bytes) = (encode(&fixture.realm.state), encode(&head));
        let offset =
            snapshot.windows(head_bytes.len()).position(|window| window == head_bytes).unwrap();
        head.event_count = basis_event_count + distance;
        snapshot[offset..][..head_bytes.len()].copy_from_slice(&encode(&head));
        decode::<RealmState>(&snapshot).unwrap().check_event(
            &event,
            &bundle,
            START_TIME,
            &fixture.realm.history,
        )
    };
    assert_eq!(check_at_distance(BASIS_WINDOW_EVENTS), Ok(()));
    assert!(matches!(
        check_at_distance(BASIS_WINDOW_EVENTS + 1),
        Err(CheckError::Invalid(Rejection { code: StaleBasis, .. }))
    ));
}

#[test]
fn v6_compares_not_after_with_commit_time() {
    let (mut fixture, Signers { agent, .. }) = Fixture::create();
    let [on_time, late] = [(); 2].map(|()| {
        fixture.build_entry(&agent, Action::MessagePost, |event| event.not_after = Some(START_TIME))
    });
    fixture.commit_entry(on_time);
    fixture.realm.time += 1;
    fixture.assert_refused(late, EventExpired);
}

#[test]
fn v7_refuses_a_committed_event_under_a_new_admission() {
    let (mut fixture, Signers { agent, .. }) = Fixture::create();
    let entry = fixture.build_post(&agent);
    fixture.commit_entry(entry.clone());
    fixture.partner.time += 1;
    fixture.assert_refused(fixture.partner.admit_event(entry.event), DuplicateEvent);
}

#[test]
fn v7_refuses_a_duplicate_within_one_commit() {
    let (mut fixture, Signers { agent, .. }) = Fixture::create();
    let entry = fixture.build_post(&agent);
    let mut verdicts = fixture.realm.commit_entries(vec![entry.clone(), entry]);
    assert_code(verdicts.remove(1), DuplicateEvent);
    fixture.synchronize_mirror();
}

struct UnreadableHistory;

impl History for UnreadableHistory {
    fn get_commit_summary(&self, _: u64) -> Result<CommitSummary, Pending> {
        Err(Pending::HistoryUnavailable("read error".to_owned()))
    }

    fn contains_event(&self, _: &EventId, basis_number: u64) -> Result<bool, Pending> {
        self.get_commit_summary(basis_number).map(|_| false)
    }
}

#[test]
fn an_unreadable_history_gives_no_verdict() {
    let (mut fixture, Signers { agent, .. }) = Fixture::create();
    let event = fixture.build_post(&agent).event;
    fixture.commit_action(&agent, Action::MessagePost);
    let bundle = fixture.cache.get_bundle(&agent.evidence_id).unwrap();
    let result = fixture.realm.state.check_event(&event, &bundle, START_TIME, &UnreadableHistory);
    assert!(matches!(result, Err(CheckError::Pending(Pending::HistoryUnavailable(_)))));
}
