//! Headers, slices and bodies of runs.

use realmlog_core::testing::TestRealm;
use realmlog_federation::wire::RunWithBodies;
use realmlog_protocol::{Body, CertifiedRun, Commit, CommitHeader, CommitRun};

/// Returns the body of every event that a fixture builds.
pub fn build_body() -> Body {
    TestRealm::build_default_body()
}

pub fn attach_bodies(certified: &CertifiedRun) -> RunWithBodies {
    let entries = certified.run.commits.iter().flat_map(|commit| &commit.entries);
    let bodies = entries.map(|entry| entry.event.body.map(|_| build_body())).collect();
    RunWithBodies { certified: certified.clone(), bodies }
}

pub fn compute_headers(run: &CommitRun) -> Vec<CommitHeader> {
    let mut previous_hash = run.previous_hash;
    let compute_header = |(commit, number): (&Commit, u64)| {
        let header = commit.compute_header(run.realm, number, previous_hash);
        previous_hash = header.compute_hash();
        header
    };
    run.commits.iter().zip(run.first_number..).map(compute_header).collect()
}

/// Returns the header of the last commit of `certified`, which must have one.
pub fn compute_last_header(certified: &CertifiedRun) -> CommitHeader {
    compute_headers(&certified.run).pop().expect("the run has a commit")
}

/// Returns `run` without its first `commit_count` commits.
pub fn skip_commits(run: &CommitRun, commit_count: usize) -> CommitRun {
    let last_skipped = compute_headers(run).into_iter().take(commit_count).next_back();
    CommitRun {
        realm: run.realm,
        first_number: run.first_number + commit_count as u64,
        previous_hash: last_skipped.map_or(run.previous_hash, |header| header.compute_hash()),
        commits: run.commits[commit_count..].to_vec(),
    }
}
