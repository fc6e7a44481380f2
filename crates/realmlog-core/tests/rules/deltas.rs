//! State deltas give the state that the rules give, and a wrong one is detected.

use std::sync::Arc;

use realmlog_core::{RealmState, RunJob, SignaturePolicy, StateDelta, Verifier, testing::*};
use realmlog_protocol::*;

#[test]
fn deltas_reproduce_the_state_and_altered_ones_are_refused() {
    assert_deltas_match(false);
}

#[test]
fn deltas_reproduce_policies_and_claims() {
    assert_deltas_match(true);
}

fn assert_deltas_match(has_record_rules: bool) {
    let cache = Arc::default();
    let (mut generator, genesis) = ChurnGenerator::new(1, &cache);
    generator.has_record_rules = has_record_rules;
    let TestMirror { mut state, mut history, .. } = TestMirror::new(generator.realm.id, &cache);
    let (mut copy, mut delta) = (RealmState::new(generator.realm.id), StateDelta::default());
    let runs = [genesis].into_iter().chain((0..300).flat_map(|_| generator.generate_runs()));
    let runs = Verifier::new(&cache, SignaturePolicy::Verify).verify_runs(runs.collect());
    let mut max_commit_count = 0;
    for commit in runs.into_iter().flatten().flat_map(|run| run.commits) {
        let (commits, writes) = (std::slice::from_ref(&commit), Some(&mut delta.writes));
        let job = RunJob { state: &mut state, commits, history: &history, writes };
        if RealmState::apply_run(job).failure.is_some() {
            continue;
        }
        history.append_commit(&commit);
        let header = commit.get_header();
        delta.commit_hashes.push(commit.get_hash());
        (delta.timestamp, delta.entries_hash) = (header.timestamp, header.entries_hash);
        delta.event_count = state.get_head().unwrap().event_count;
        delta.has_authority_change = state.get_last_authority_change() == header.number;
        if !delta.has_authority_change {
            continue;
        }
        let mut altered = delta.clone();
        *altered.writes.last_mut().unwrap() ^= 1;
        let rejection = copy.clone().apply_delta(&altered).unwrap_err();
        assert_eq!(rejection.code, ErrorCode::WrongStateDigest);

        max_commit_count = delta.commit_hashes.len().max(max_commit_count);
        copy.apply_delta(&std::mem::take(&mut delta)).unwrap();
        assert!(encode(&copy) == encode(&state), "commit {}", header.number);
    }
    assert!(max_commit_count > 2);
}
