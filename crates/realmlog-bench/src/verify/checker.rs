//! The measured part: checks an encoded history from empty caches, as a new member would.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use realmlog_core::{
    CommitError, EvidenceCache, MemoryHistory, RealmState, RunJob, SignaturePolicy, VerifiedCommit,
    Verifier,
};
use realmlog_protocol::{Body, ErrorCode, decode};
use rustix::time::{ClockId, clock_gettime};

use super::Report;
use super::history::{Batch, EncodedHistory};

/// Commits whose state digests are computed together, as in a ledger.
const COMMITS_PER_GROUP: usize = 96;

/// Microseconds by stage name.
pub type StageCosts = BTreeMap<&'static str, f64>;

pub fn check_history(history: &EncodedHistory) -> Result<Report> {
    let mut checker = Checker {
        stage_start: read_cpu_microseconds(),
        costs: StageCosts::new(),
        evidence: EvidenceCache::default(),
        evidence_object_count: 0,
        state: RealmState::new(history.realm),
        applied: MemoryHistory::default(),
    };
    history.batches.iter().try_for_each(|batch| checker.check_batch(batch))?;
    let head = *checker.state.get_head().context("the history has no commit")?;
    let (actual, expected) = (head.header.state_digest, history.state_digest);
    ensure!(actual == expected, "the final state digest is {actual}, expected {expected}");

    let mut costs = std::mem::take(&mut checker.costs);
    costs.values_mut().for_each(|cost| *cost /= head.event_count as f64);
    match checker.check_batch(&history.forged_batch).map_err(anyhow::Error::downcast) {
        Err(Ok(CommitError::Invalid { rejection, .. }))
            if rejection.code == ErrorCode::InvalidSignature => {}
        verdict => bail!("a forged signature gave {verdict:?}, expected invalid_signature"),
    }
    Ok(Report {
        backend: realmlog_crypto::get_verifier_backend_name(),
        event_count: head.event_count,
        evidence_object_count: checker.evidence_object_count,
        events_per_second: 1e6 / costs.values().sum::<f64>(),
        microseconds_per_event: costs,
    })
}

struct Checker {
    stage_start: f64,
    costs: StageCosts,
    evidence: EvidenceCache,
    evidence_object_count: usize,
    state: RealmState,
    applied: MemoryHistory,
}

impl Checker {
    fn check_batch(&mut self, bytes: &[u8]) -> Result<()> {
        let Batch { evidence, runs, bodies } = decode(bytes)?;
        self.finish_stage("decode");

        self.evidence_object_count += evidence.len();
        self.evidence
            .verify_and_insert(&evidence)
            .into_iter()
            .try_for_each(|(_, verdict)| verdict)?;
        self.finish_stage("evidence");

        let entries =
            runs.iter().flat_map(|run| &run.run.commits).flat_map(|commit| &commit.entries);
        let digests = Body::compute_digests(bodies.iter()).map(Some);
        anyhow::ensure!(
            entries.map(|entry| entry.event.body).eq(digests),
            "a body does not match its header"
        );
        self.finish_stage("body_hash");

        let results = Verifier::new(&self.evidence, SignaturePolicy::Verify).verify_runs(runs);
        self.finish_stage("stateless_rules");

        let mut commits = Vec::new();
        for result in results {
            commits.append(&mut result.map_err(|unverified| unverified.error)?.commits);
            if commits.len() >= COMMITS_PER_GROUP {
                self.apply_commits(&mut commits)?;
            }
        }
        self.apply_commits(&mut commits)?;
        self.finish_stage("apply");
        Ok(())
    }

    /// Applies and drains `commits`.
    fn apply_commits(&mut self, commits: &mut Vec<VerifiedCommit>) -> Result<(), CommitError> {
        let job = RunJob { state: &mut self.state, commits, history: &self.applied, writes: None };
        RealmState::apply_run(job).failure.map_or(Ok(()), Err)?;
        commits.iter().for_each(|commit| self.applied.append_commit(commit));
        commits.clear();
        Ok(())
    }

    /// Attributes all CPU time since the previous call to `stage`.
    fn finish_stage(&mut self, stage: &'static str) {
        let now = read_cpu_microseconds();
        *self.costs.entry(stage).or_default() += now - self.stage_start;
        self.stage_start = now;
    }
}

fn read_cpu_microseconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}
