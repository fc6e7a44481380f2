//! Commits that are applied or built together give the results of one commit at a time.

use std::sync::Arc;

use realmlog_core::{testing::*, *};
use realmlog_protocol::*;

#[test]
fn a_run_stops_at_its_first_invalid_commit_and_keeps_the_earlier_ones() {
    let cache = Arc::default();
    let (mut generator, genesis) = ChurnGenerator::new(2, &cache);
    let mut expected = TestMirror::new(generator.realm.id, &cache);
    let runs = [genesis].into_iter().chain((0..400).flat_map(|_| generator.generate_runs()));
    let runs = Verifier::new(&cache, SignaturePolicy::Verify).verify_runs(runs.collect());
    let (mut start, mut commits) = (expected.clone(), Vec::new());
    let (mut expected_writes, mut expected_ends) = (Vec::new(), Vec::new());
    let mut late_codes = Vec::new();
    for commit in runs.into_iter().flatten().flat_map(|run| run.commits) {
        commits.push(commit);
        let single = RealmState::apply_run(RunJob {
            state: &mut expected.state,
            commits: &commits[commits.len() - 1..],
            history: &expected.history,
            writes: Some(&mut expected_writes),
        });
        expected_ends.extend(single.write_ends);

        let mut copies = [(); 2].map(|()| (start.state.clone(), Vec::new()));
        let mut jobs = copies.each_mut().map(|(state, writes)| RunJob {
            state,
            commits: &commits,
            history: &start.history,
            writes: Some(writes),
        });
        for (outcome, (state, writes)) in RealmState::apply_runs(&mut jobs).into_iter().zip(copies)
        {
            assert_eq!(
                (outcome.applied_count, &outcome.failure),
                (expected_ends.len(), &single.failure)
            );
            assert_eq!(outcome.write_ends[..], expected_ends);
            assert!(writes == expected_writes && encode(&state) == encode(&expected.state));
        }
        match single.failure {
            None => expected.history.append_commit(commits.last().unwrap()),
            Some(CommitError::Invalid { rejection, .. }) if commits.len() > 1 => {
                late_codes.push(rejection.code)
            }
            Some(_) => {}
        }
        commits.truncate(expected_ends.len());
        if commits.len() == 12 {
            (start, commits, expected_writes, expected_ends) =
                (expected.clone(), Vec::new(), Vec::new(), Vec::new());
        }
    }
    for code in [ErrorCode::DuplicateEvent, ErrorCode::WrongStateDigest, ErrorCode::StaleBasis] {
        assert!(late_codes.contains(&code), "no run failed with {code:?} after a valid commit");
    }
}

/// Returns a realm, a mirror that has applied it, and `entry_count` record writes for it.
fn create_realm(
    seed: u64,
    entry_count: u8,
    station: &TestOrganization,
) -> (TestRealm, TestMirror, Vec<Entry>) {
    let mut organization = TestOrganization::new(seed, &station.cache);
    let owner = organization.add_person();
    let mut realm = TestRealm::create(station, &owner, &organization);
    let mut mirror = TestMirror::new(realm.id, &station.cache);
    mirror.apply_run(realm.take_run(station)).unwrap();
    let sign_put = |index| {
        let (key, expected) = (RecordKey(Hash([index; 32])), ExpectedVersion::Any);
        let action = Action::RecordPut { key, expected, hold_until: None, override_hold: false };
        realm.build_event(&owner, realm.get_root_circle(), action).sign(&owner.key)
    };
    let entries = organization.admit_events((0..entry_count).map(sign_put).collect());
    (realm, mirror, entries)
}

#[test]
fn a_wrong_digest_is_found_although_the_commits_after_it_pass_every_rule() {
    let station = TestOrganization::new(0, &Arc::default());
    let (mut realm, mirror, entries) = create_realm(1, 20, &station);
    entries.into_iter().for_each(|entry| assert!(realm.commit_entry(entry).is_ok()));
    for index in 0..20 {
        let (mut mirror, mut run) = (mirror.clone(), realm.run.clone());
        run.commits[index].state_digest = Hash::ZERO;
        let error = mirror.apply_run(station.certify_run(run)).unwrap_err();
        let CommitError::Invalid { rejection, .. } = error else { panic!("{error:?}") };
        assert_eq!(rejection.code, ErrorCode::WrongStateDigest);
        assert_eq!(mirror.state.get_head().unwrap().header.number, index as u64);
    }
}

#[test]
fn commits_that_are_built_together_equal_those_built_alone() {
    let station = TestOrganization::new(0, &Arc::default());
    let verifier = Verifier::new(&station.cache, SignaturePolicy::Verify);
    let mut realms: Vec<_> = (1..40)
        .map(|seed| {
            let (realm, _, mut entries) = create_realm(seed, seed as u8 % 5, &station);
            entries.extend(entries.first().cloned());
            (realm, Vec::from_iter(verifier.verify_entries(entries).into_iter().flatten()))
        })
        .collect();
    let (expected_realms, time) = (realms.clone(), realms[0].0.time + 1);
    let mut jobs: Vec<_> = realms
        .iter_mut()
        .map(|(TestRealm { state, history, .. }, entries)| BuildJob {
            state,
            handoff: None,
            entries,
            history,
            protects_claims: false,
        })
        .collect();
    let results = RealmState::build_commits(&station.id, time, &mut jobs);
    for (index, (mut expected, mut entries)) in expected_realms.into_iter().enumerate() {
        let built =
            expected.state.build_commit(&station.id, time, None, &mut entries, &expected.history);
        assert_eq!(results[index].as_ref().unwrap().verdicts, built.unwrap().verdicts);
        assert!(encode(&realms[index].0.state) == encode(&expected.state), "realm {index}");
    }
}

#[test]
fn a_run_that_has_waited_for_evidence_gets_the_verdict_of_a_single_attempt() {
    let cache = Arc::default();
    let (mut generator, genesis) = ChurnGenerator::new(3, &cache);
    let runs = Vec::from_iter(
        [genesis].into_iter().chain((0..300).flat_map(|_| generator.generate_runs())),
    );
    let objects = generator.organizations.iter().flat_map(|organization| &organization.evidence);
    let objects = Vec::from_iter(objects.cloned());
    let late_cache = EvidenceCache::default();
    let mut waiting = Vec::from_iter(runs.iter().cloned().map(UnverifiedRun::from).enumerate());
    let (mut miss_count, mut defect_count) = (0, 0);

    for (round, slice) in objects.chunks(objects.len().div_ceil(6)).enumerate() {
        late_cache.verify_and_insert(slice);
        for (index, mut run) in std::mem::take(&mut waiting) {
            let verify = |cache: &EvidenceCache, policy, run| {
                Verifier::new(cache, policy)
                    .verify_runs_except(vec![run], |_, _, _| false)
                    .remove(0)
            };
            if round == 0 && index % 2 == 0 {
                // An attempt under this policy has computed no admission's message.
                run = verify(&EvidenceCache::default(), SignaturePolicy::Trusted, run)
                    .unwrap_err()
                    .input;
            }
            let describe = |run: VerifiedRun| {
                let commits = run.commits.iter();
                let commits = commits.map(|commit| (commit.get_hash(), commit.to_commit()));
                (Vec::from_iter(commits), run.original)
            };
            let actual = match verify(&late_cache, SignaturePolicy::Verify, run) {
                Err(unverified) if matches!(unverified.error, RunError::MissingEvidence { .. }) => {
                    miss_count += 1;
                    waiting.push((index, unverified.input));
                    continue;
                }
                result => result.map(describe).map_err(|unverified| unverified.error),
            };
            let expected = verify(&cache, SignaturePolicy::Verify, runs[index].clone().into());
            assert_eq!(actual, expected.map(describe).map_err(|unverified| unverified.error));
            defect_count += usize::from(actual.is_ok_and(|(_, original)| original.is_some()));
        }
    }

    assert!(miss_count > runs.len() && defect_count > 0, "{miss_count} misses, {defect_count}");
    assert!(waiting.len() < runs.len() / 10, "{} of {} runs wait", waiting.len(), runs.len());
}
