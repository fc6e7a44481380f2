//! Properties of generated histories.

use std::{collections::BTreeSet, sync::Arc};

use realmlog_core::{CommitError, RealmState, testing::*};
use realmlog_protocol::*;

fn assert_invariants(state: &RealmState) {
    let root = state.get_root_circle().unwrap();
    assert!(root.members.values().any(|membership| membership.role == Role::Owner));
    for (_, circle) in state.list_circles() {
        let parent = circle.parent.map_or(root, |parent| state.get_circle(&parent).unwrap());
        assert!(circle.members.keys().all(|member| parent.members.contains_key(member)));
        let organizations: BTreeSet<_> =
            circle.members.keys().map(|member| &member.organization).collect();
        assert_eq!(organizations, circle.member_counts.keys().collect());
    }
}

#[test]
fn a_mirror_that_restarts_and_receives_invalid_commits_matches_the_station() {
    assert_mirror_matches(0..4, false);
}

#[test]
fn a_mirror_matches_the_station_with_policies_and_claims() {
    assert_mirror_matches(0..2, true);
}

fn assert_mirror_matches(seeds: std::ops::Range<u64>, has_record_rules: bool) {
    let mut violated_rules = BTreeSet::new();
    for seed in seeds {
        let cache = Arc::default();
        let (mut generator, genesis) = ChurnGenerator::new(seed, &cache);
        generator.has_record_rules = has_record_rules;
        let mut mirror = TestMirror::new(generator.realm.id, &cache);
        mirror.apply_run(genesis).unwrap();
        for step in 0..300 {
            for run in generator.generate_runs() {
                if let Err(CommitError::Invalid { rejection, .. }) = mirror.apply_run(run) {
                    violated_rules.extend(rejection.code.get_rule());
                }
            }
            let snapshot = encode(&mirror.state);
            assert!(snapshot == encode(&generator.realm.state), "seed {seed}, step {step}");
            assert_invariants(&mirror.state);
            if step % 10 == 0 {
                mirror.state = decode(&snapshot).unwrap();
            }
        }
    }
    assert_eq!(violated_rules, (1..=9).collect());
}
