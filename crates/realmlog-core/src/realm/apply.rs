//! Applies certified commits.
//!
//! The rules run in log order, but no rule reads a Merkle root. Commits are therefore staged on the
//! assumption that their state digests hold, and all digests are then computed in parallel lanes.
//! A run with a failure is rolled back, and its valid commits are applied again.

use std::ops::Range;

use realmlog_crypto::{HashPlan, HashSlot, PlanResults, PlannedRange};
use realmlog_protocol::{CommitHeader, Domain, EventId, Hash, StateSummary, reject};
use smallvec::SmallVec;

use super::{
    CommitSummary, History, RealmState, leaf_update::LeafUpdate, open_commit::NewEventIds,
    state_map::StateMap, write_log::WriteLog,
};
use crate::{CommitError, Head, Pending, VerifiedCommit};

/// Typical Merkle nodes per commit, which sizes a plan.
const NODES_PER_COMMIT: usize = 8;

/// Consecutive commits for one realm.
pub struct RunJob<'a, H> {
    pub state: &'a mut RealmState,
    pub commits: &'a [VerifiedCommit],
    /// Ends at the head of `state`.
    pub history: &'a H,
    /// Receives the map writes of the applied commits, for a [`super::StateDelta`].
    pub writes: Option<&'a mut Vec<u8>>,
}

/// The result of a [`RunJob`].
#[derive(Debug, Default)]
pub struct RunOutcome {
    pub applied_count: usize,
    /// Why the commit after the applied ones was not applied.
    pub failure: Option<CommitError>,
    /// If the job has `writes`, their length after each applied commit.
    pub write_ends: SmallVec<[usize; 2]>,
}

/// A commit that has passed every check except that of its state digest.
struct StagedCommit<'a> {
    header: &'a CommitHeader,
    event_count: u64,
    /// Indexes into the write log.
    write_range: Range<usize>,
}

/// The Merkle roots in the state digest of a staged commit.
struct PlannedRoots {
    history_root: HashSlot,
    map_root: HashSlot,
}

struct StagedRun {
    /// Indexes into the staged commits of all jobs.
    commit_range: Range<usize>,
    /// Indexes into the write log. It includes the writes of a commit that has failed.
    write_range: Range<usize>,
    failure: Option<CommitError>,
    commit_hashes: PlannedRange,
    savepoint: Savepoint,
}

/// The commits of all jobs after their hashes are computed.
struct HashedCommits<'a> {
    commits: Vec<StagedCommit<'a>>,
    roots: Vec<PlannedRoots>,
    digests: Vec<Hash>,
    results: PlanResults,
    write_log: WriteLog,
}

/// What a rollback restores, apart from the map.
struct Savepoint {
    head: Option<Head>,
    tenure_count: usize,
    last_authority_change: u64,
}

/// A history followed by staged commits, whose event ids are in a [`NewEventIds`].
struct StagedHistory<'a, H> {
    history: &'a H,
    first_number: u64,
    commits: &'a [StagedCommit<'a>],
}

impl RealmState {
    /// Checks the next commit and applies it whole, or leaves the state unchanged.
    pub fn apply_commit(
        &mut self,
        commit: &VerifiedCommit,
        history: &impl History,
    ) -> Result<(), CommitError> {
        let job =
            RunJob { state: self, commits: std::slice::from_ref(commit), history, writes: None };
        Self::apply_run(job).failure.map_or(Ok(()), Err)
    }

    /// Applies the commits of `job` up to the first that fails.
    pub fn apply_run(job: RunJob<'_, impl History>) -> RunOutcome {
        Self::apply_runs(&mut [job]).swap_remove(0)
    }

    /// Returns [`Self::apply_run`] of each job. A call is fastest with 32 to 256 entries in total.
    pub fn apply_runs(jobs: &mut [RunJob<'_, impl History>]) -> Vec<RunOutcome> {
        let commit_count = jobs.iter().map(|job| job.commits.len()).sum();
        let mut items = Vec::with_capacity(commit_count);
        for job in &*jobs {
            job.commits.iter().for_each(|commit| {
                items.extend(commit.entries.iter().map(|entry| (&*job.state, entry)))
            });
        }
        Self::prefetch_entries(&items);

        let (mut commits, mut write_log) =
            (Vec::with_capacity(commit_count), WriteLog::with_capacity(items.len() / 2));
        let mut runs: Vec<_> =
            jobs.iter_mut().map(|job| job.stage_run(&mut commits, &mut write_log)).collect();
        let hashed = hash_commits(jobs, &mut runs, commits, write_log);
        jobs.iter_mut().zip(&mut runs).map(|(job, run)| job.finish_run(run, &hashed)).collect()
    }
}

fn hash_commits<'a>(
    jobs: &mut [RunJob<'_, impl History>],
    runs: &mut [StagedRun],
    commits: Vec<StagedCommit<'a>>,
    write_log: WriteLog,
) -> HashedCommits<'a> {
    let updates = write_log.hash_writes();
    StateMap::prefetch_leaves(
        jobs.iter()
            .zip(&*runs)
            .map(|(job, run)| (&job.state.map, &updates[run.write_range.clone()])),
    );
    let mut plan = HashPlan::with_capacity(NODES_PER_COMMIT * (commits.len() + 2));
    let mut roots = Vec::with_capacity(commits.len());
    for (job, run) in jobs.iter_mut().zip(runs) {
        for (commit, staged) in job.commits.iter().zip(&commits[run.commit_range.clone()]) {
            let updates = &updates[staged.write_range.clone()];
            roots.push(plan_roots(
                job.state,
                &commit.hash,
                updates,
                &mut run.commit_hashes,
                &mut plan,
            ));
        }
    }
    let results = plan.evaluate();
    let digests =
        Domain::StateDigest.hash_batch(commits.iter().zip(&roots).map(|(commit, roots)| {
            let CommitHeader { realm, number, timestamp, entries_hash, .. } = *commit.header;
            let (history_root, map_root) = (results[roots.history_root], results[roots.map_root]);
            StateSummary { realm, number, history_root, timestamp, entries_hash, map_root }
        }));
    HashedCommits { commits, roots, digests, results, write_log }
}

fn plan_roots(
    state: &mut RealmState,
    commit_hash: &Hash,
    updates: &[LeafUpdate],
    commit_hashes: &mut PlannedRange,
    plan: &mut HashPlan,
) -> PlannedRoots {
    let history_root = commit_hashes.plan_root(&state.log.commit_hashes, plan);
    commit_hashes.plan_appends(&state.log.commit_hashes, &[*commit_hash], plan);
    state.map.update_leaves(updates);
    PlannedRoots { history_root, map_root: state.map.plan_root(plan) }
}

impl<'a, H: History> RunJob<'a, H> {
    /// Stages the commits up to the first that fails, and appends them to `staged`.
    fn stage_run(
        &mut self,
        staged: &mut Vec<StagedCommit<'a>>,
        write_log: &mut WriteLog,
    ) -> StagedRun {
        let (savepoint, state) = (self.create_savepoint(), &mut *self.state);
        let (first_index, first_write_index) = (staged.len(), write_log.count_writes());
        let first_number = state.log.get_next_number();
        let mut new_ids =
            NewEventIds::new(self.commits.iter().map(|commit| commit.entries.len()).sum());
        let verdict = self.commits.iter().try_for_each(|commit| {
            let history = StagedHistory {
                history: self.history,
                first_number,
                commits: &staged[first_index..],
            };
            let write_index = write_log.count_writes();
            state.stage_commit(commit, &mut new_ids, write_log, &history)?;
            staged.push(StagedCommit {
                header: &commit.header,
                event_count: state.log.get_event_count(),
                write_range: write_index..write_log.count_writes(),
            });
            Ok(())
        });
        StagedRun {
            commit_range: first_index..staged.len(),
            write_range: first_write_index..write_log.count_writes(),
            failure: verdict.err(),
            commit_hashes: PlannedRange::new(&state.log.commit_hashes),
            savepoint,
        }
    }

    fn finish_run(&mut self, run: &mut StagedRun, hashed: &HashedCommits<'_>) -> RunOutcome {
        let (HashedCommits { results, write_log, .. }, range) = (hashed, run.commit_range.clone());
        let commits = &hashed.commits[range.clone()];
        self.state.map.finish_plan(results);
        let failure = find_wrong_digest(commits, &hashed.digests[range.clone()])
            .or_else(|| Some((commits.len(), run.failure.take()?)));
        if let Some((valid_count, error)) = failure {
            let mut outcome = self.retry_valid_commits(run, write_log, valid_count);
            outcome.failure.get_or_insert(error);
            return outcome;
        }
        run.commit_hashes.finish(&mut self.state.log.commit_hashes, results);
        if let Some((head, roots)) = self.state.log.head.as_mut().zip(hashed.roots[range].last()) {
            (head.history_root, head.map_root) =
                (results[roots.history_root], results[roots.map_root]);
        }
        let mut outcome = RunOutcome { applied_count: commits.len(), ..RunOutcome::default() };
        if let Some(writes) = &mut self.writes {
            for commit in commits {
                writes.extend_from_slice(write_log.get_encodings(commit.write_range.clone()));
                outcome.write_ends.push(writes.len());
            }
        }
        outcome
    }

    fn create_savepoint(&self) -> Savepoint {
        Savepoint {
            head: self.state.log.head,
            tenure_count: self.state.tenures.len(),
            last_authority_change: self.state.last_authority_change,
        }
    }

    /// Rolls `run` back and applies only the first `valid_count` commits.
    #[cold]
    fn retry_valid_commits(
        &mut self,
        run: &StagedRun,
        write_log: &WriteLog,
        valid_count: usize,
    ) -> RunOutcome {
        let (state, writes) = (&mut *self.state, self.writes.as_deref_mut());
        write_log.roll_back(&mut state.map, run.write_range.clone());
        state.log.head = run.savepoint.head;
        state.tenures.truncate(run.savepoint.tenure_count);
        state.last_authority_change = run.savepoint.last_authority_change;
        match &self.commits[..valid_count] {
            [] => RunOutcome::default(),
            commits => {
                RealmState::apply_run(RunJob { state, commits, history: self.history, writes })
            }
        }
    }
}

impl<H: History> History for StagedHistory<'_, H> {
    fn get_commit_summary(&self, commit_number: u64) -> Result<CommitSummary, Pending> {
        let Some(index) = commit_number.checked_sub(self.first_number) else {
            return self.history.get_commit_summary(commit_number);
        };
        let StagedCommit { header, event_count, .. } = self.commits[index as usize];
        Ok(CommitSummary {
            state_digest: header.state_digest,
            timestamp: header.timestamp,
            event_count,
        })
    }

    fn contains_event(&self, event_id: &EventId, basis_number: u64) -> Result<bool, Pending> {
        Ok(basis_number + 1 < self.first_number
            && self.history.contains_event(event_id, basis_number)?)
    }

    fn get_min_checked_basis(&self) -> u64 {
        self.history.get_min_checked_basis()
    }
}

/// Returns the index and the error of the first of `commits` whose digest is not that in `digests`.
fn find_wrong_digest(
    commits: &[StagedCommit<'_>],
    digests: &[Hash],
) -> Option<(usize, CommitError)> {
    let index =
        (0..commits.len()).find(|index| commits[*index].header.state_digest != digests[*index])?;
    let (actual, expected) = (commits[index].header.state_digest, digests[index]);
    let rejection =
        reject!(WrongStateDigest, "the commit has state digest {actual}, expected {expected}");
    Some((index, CommitError::Invalid { entry_index: None, rejection }))
}
