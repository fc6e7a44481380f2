//! Rules V4 and V5.

use realmlog_core::testing::START_TIME;
use realmlog_core::{SignaturePolicy, VerifiedEntry, Verifier};
use realmlog_protocol::{ErrorCode::*, *};

use crate::fixture::*;

#[test]
fn v4_refuses_an_admission_of_another_event_organization_time_or_log() {
    let (mut fixture, Signers { agent, .. }) = Fixture::create();
    let entry = fixture.build_post(&agent);
    let admission = fixture.build_post(&agent).admission;
    fixture.assert_refused(Entry { admission, ..entry.clone() }, InvalidAdmission);
    fixture.assert_refused(fixture.station.admit_event(entry.event.clone()), InvalidAdmission);
    let admission = Admission { time: 0, ..entry.admission.clone() };
    fixture.assert_refused(Entry { admission, ..entry.clone() }, InvalidAdmission);

    let person = fixture.station.add_person();
    fixture.station.revoke_grant(None, person.grant_id).unwrap();
    let (own, foreign) = (entry.admission.checkpoint, fixture.station.control.get_checkpoint());
    for (key, checkpoint) in [
        (
            fixture.station.station_key.clone(),
            AuthorityCheckpoint { station_certificate: foreign.station_certificate, ..own },
        ),
        (fixture.partner.station_key.clone(), AuthorityCheckpoint { revocation_count: 1, ..own }),
        (
            fixture.partner.station_key.clone(),
            AuthorityCheckpoint {
                revocation_count: 1,
                revocation_hash: foreign.revocation_hash,
                ..own
            },
        ),
    ] {
        let admission =
            Admission::sign_batch(&key, checkpoint, START_TIME, &[entry.event.compute_id()])
                .remove(0);
        fixture.assert_refused(Entry { admission, ..entry.clone() }, InvalidAdmission);
    }
    fixture.commit_entry(entry);
}

#[test]
fn v4_verifies_each_signature_that_claims_one_batch_root() {
    let (mut fixture, Signers { agent, .. }) = Fixture::create();
    let events = (0..3).map(|_| fixture.build_post(&agent).event).collect();
    let mut entries = fixture.partner.admit_events(events);
    entries[1].admission.batch.signature.0[40] ^= 1;
    let verdicts: Vec<_> =
        fixture.realm.commit_entries(entries).iter().map(Result::is_ok).collect();
    assert_eq!(verdicts, [true, false, true]);
}

#[test]
fn a_remembered_admission_vouches_only_for_the_same_bytes() {
    let (mut fixture, Signers { agent, .. }) = Fixture::create();
    let Entry { event, admission } = fixture.build_post(&agent);
    let verifier = Verifier::new(&fixture.cache, SignaturePolicy::Verify);
    let events = verifier.verify_events(vec![event]).into_iter().map(Result::unwrap).collect();
    let checkpoint = fixture.cache.resolve_checkpoint(&admission.checkpoint).unwrap();
    let key = &fixture.partner.station_key;
    let admitted =
        VerifiedEntry::admit_event_groups(events, &[1], &checkpoint, admission.time, key);
    fixture.cache.remember_admitted_entries(admitted.iter());

    let mut entries = [(); 4].map(|()| admitted[0].get_entry().clone());
    entries[0].event.signature.0[40] ^= 1;
    entries[1].admission.batch.signature.0[40] ^= 1;
    entries[2].admission.time += 1;
    for (entry, code) in entries.iter().zip([InvalidSignature, InvalidAdmission, InvalidAdmission])
    {
        fixture.assert_refused(entry.clone(), code);
    }
    fixture.commit_entry(entries[3].clone());
}

#[test]
fn v4_refuses_a_retired_station_key_once_the_frontier_has_advanced() {
    let (mut fixture, Signers { agent, .. }) = Fixture::create();
    let (concurrent, late) = (fixture.build_post(&agent), fixture.build_post(&agent));
    fixture.partner.rotate_station_key();
    fixture.commit_entry(concurrent);
    fixture.commit_action(&agent, Action::MessagePost);
    fixture.assert_refused(late, RetiredKeyEpoch);
}

#[test]
fn v4_refuses_a_log_that_does_not_extend_the_certificate() {
    let (mut fixture, Signers { agent, .. }) = Fixture::create();
    fixture.partner.revoke_grant(None, agent.grant_id).unwrap();
    fixture.partner.rotate_station_key();
    let Entry { event, admission } = fixture.build_post(&agent);
    let checkpoint = AuthorityCheckpoint {
        revocation_count: 0,
        revocation_hash: EvidenceId::ZERO,
        ..admission.checkpoint
    };
    let admission = Admission::sign_batch(
        &fixture.partner.station_key,
        checkpoint,
        START_TIME,
        &[event.compute_id()],
    )
    .remove(0);
    fixture.assert_refused(Entry { event, admission }, InvalidAdmission);
}

#[test]
fn v4_refuses_a_second_certificate_for_one_epoch_and_a_forked_root() {
    let (mut fixture, Signers { agent, .. }) = Fixture::create();
    let mut fork = fixture.partner.clone();
    fork.seed = 99;
    fixture.partner.rotate_root_key();
    fixture.commit_action(&agent, Action::MessagePost);
    for _ in 0..2 {
        fork.rotate_root_key();
        let event = fixture.build_post(&agent).event;
        fixture.assert_refused(fork.admit_event(event), CheckpointConflict);
    }
    fixture.partner.rotate_root_key();
    fixture.commit_action(&agent, Action::MessagePost);
}

#[test]
fn a_forked_revocation_log_conflicts_and_revokes_nothing_on_the_other_branch() {
    let (mut fixture, Signers { writer, agent, .. }) = Fixture::create();
    let other_agent = fixture.partner.add_agent(&writer);
    let mut fork = fixture.partner.clone();
    fork.revoke_grant(None, agent.grant_id).unwrap();
    fixture.partner.revoke_grant(None, other_agent.grant_id).unwrap();

    fixture.commit_action(&agent, Action::MessagePost);
    let event = fixture.build_post(&writer).event;
    fixture.assert_refused(fork.admit_event(event), CheckpointConflict);
}

#[test]
fn v5_passes_a_revocation_down_the_chain() {
    let (mut fixture, Signers { writer, agent, .. }) = Fixture::create();
    let sub_agent = fixture.partner.add_agent(&agent);
    let sibling = fixture.partner.add_agent(&writer);
    fixture.partner.revoke_grant(Some(&writer), agent.grant_id).unwrap();
    fixture.assert_action_refused(&agent, Action::MessagePost, GrantRevoked);
    fixture.assert_action_refused(&sub_agent, Action::MessagePost, GrantRevoked);
    fixture.commit_action(&sibling, Action::MessagePost);

    fixture.partner.revoke_grant(None, writer.grant_id).unwrap();
    fixture.assert_action_refused(&sibling, Action::MessagePost, GrantRevoked);
}

#[test]
fn v5_uses_the_frontier_when_it_is_higher_and_the_frontier_never_decreases() {
    let (mut fixture, Signers { writer, agent, .. }) = Fixture::create();
    let (concurrent, withheld) = (fixture.build_post(&agent), fixture.build_post(&agent));
    let old_admission = fixture.build_post(&writer);
    fixture.partner.revoke_grant(None, agent.grant_id).unwrap();
    fixture.commit_entry(concurrent);
    fixture.commit_action(&writer, Action::MessagePost);
    fixture.commit_entry(old_admission);
    fixture.assert_refused(withheld, GrantRevoked);
}

#[test]
fn v5_judges_expiry_of_every_link_at_the_admission_time() {
    let (mut fixture, Signers { writer, .. }) = Fixture::create();
    let expires_at = START_TIME + 100;
    let agent = fixture
        .partner
        .add_grant(Some(&writer), GrantKind::Agent, |terms| terms.expires_at = Some(expires_at))
        .unwrap();
    let sub_agent = fixture.partner.add_agent(&agent);
    (fixture.partner.time, fixture.realm.time) = (expires_at - 1, expires_at + 1);
    fixture.commit_action(&sub_agent, Action::MessagePost);
    fixture.partner.time = expires_at;
    fixture.assert_action_refused(&sub_agent, Action::MessagePost, GrantExpired);
}

#[test]
fn revoking_an_administrator_leaves_the_enrolled_persons() {
    let (mut fixture, Signers { owner, .. }) = Fixture::create();
    let administrator = fixture.partner.add_grant(None, GrantKind::Administrator, |_| {}).unwrap();
    let person =
        fixture.partner.add_grant(Some(&administrator), GrantKind::Person, |_| {}).unwrap();
    fixture.partner.revoke_grant(None, administrator.grant_id).unwrap();
    fixture.commit_action(&owner, build_add(&person, Role::Writer));
    let agent = fixture.partner.add_agent(&person);
    fixture.commit_action(&agent, Action::MessagePost);
    assert_code(
        fixture.partner.add_grant(Some(&administrator), GrantKind::Person, |_| {}),
        GrantRevoked,
    );
}
