//! Evidence validation, the check and the reducer, on objects that decode but need not be valid.

#![no_main]

use libfuzzer_sys::fuzz_target;
use realmlog_core::testing::TestMirror;
use realmlog_core::{EvidenceCache, SignaturePolicy, Verifier};
use realmlog_fuzz::{Mutation, SAMPLE, VERSION_2_REALM, decode_canonical};
use realmlog_protocol::{CommitRun, EvidenceObject, encode};

fn check_run(run: CommitRun) {
    let station = &SAMPLE.station;
    // Without signature checks, mutated events reach the reducer.
    let verifier = Verifier::new(&station.cache, SignaturePolicy::Trusted);
    let TestMirror { mut state, mut history, .. } = TestMirror::new(run.realm, &station.cache);
    for commit in &run.commits {
        let mut entries =
            verifier.verify_entries(commit.entries.clone()).into_iter().flatten().collect();
        let built = state.build_commit(&station.id, commit.timestamp, None, &mut entries, &history);
        built
            .iter()
            .flat_map(|built| &built.commit)
            .for_each(|commit| history.append_commit(commit));
    }
    if run.first_number.checked_add(run.commits.len() as u64 + 1).is_some() {
        let _ = TestMirror::new(run.realm, &station.cache).apply_run(station.certify_run(run));
    }
}

fuzz_target!(|input: (bool, Mutation)| {
    let (is_evidence, mutation) = input;
    if is_evidence {
        let objects =
            decode_canonical::<Vec<EvidenceObject>>(&mutation.apply_to(&encode(&SAMPLE.evidence)));
        EvidenceCache::default().verify_and_insert(&objects.unwrap_or_default());
    } else if let Some(run) = decode_canonical(&mutation.apply_to(&encode(&VERSION_2_REALM.run))) {
        check_run(run);
    }
});
