//! Applies certified commits.
//!
//! The rules run in log order, but no rule reads a Merkle root. Commits are therefore staged on the
//! assumption that their state digests hold, and all digests are then computed in parallel lanes.
//! A run with a failure is rolled back, and its valid commits are applied again.

use std::ops::Range;

use realmlog_crypto::{HashPlan, HashSlot, PlanResults, PlannedRange};
use realmlog_protocol::{
    CommitHeader, Domain, EventId, Hash, Rejection, StateSummary, limits::MAX_ENTRIES_PER_COMMIT,
    reject, require,
};
use smallvec::SmallVec;

use super::{
    CommitSummary, History, RealmState,
    open_commit::{NewEventIds, is_supported},
};
use crate::{CheckError, CommitError, Head, Pending, VerifiedCommit};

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
    history_root: HashSlot,
    map_root: HashSlot,
    event_count: u64,
}

struct StagedRun {
    /// Indexes into the staged commits of all jobs.
    commit_range: Range<usize>,
    outcome: RunOutcome,
    commit_hashes: PlannedRange,
    savepoint: Savepoint,
}

/// What a rollback restores, apart from the map.
struct Savepoint {
    head: Option<Head>,
    tenure_count: usize,
    last_authority_change: u64,
    writes_length: usize,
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

        let mut plan = HashPlan::with_capacity(NODES_PER_COMMIT * (commit_count + 2));
        let mut commits = Vec::with_capacity(commit_count);
        let mut runs: Vec<_> =
            jobs.iter_mut().map(|job| job.stage_run(&mut commits, &mut plan)).collect();
        let results = plan.evaluate();
        let digests = Domain::StateDigest
            .hash_batch(commits.iter().map(|commit| commit.build_summary(&results)));
        let finish_run = |(job, run): (&mut RunJob<'_, _>, &mut StagedRun)| {
            let range = run.commit_range.clone();
            job.finish_run(run, &commits[range.clone()], &digests[range], &results)
        };
        jobs.iter_mut().zip(&mut runs).map(finish_run).collect()
    }

    /// Checks all but the state digest, and makes `commit` the head, without its Merkle roots.
    fn stage_commit(
        &mut self,
        commit: &VerifiedCommit,
        new_ids: &mut NewEventIds,
        history: &impl History,
    ) -> Result<(), CommitError> {
        self.check_succession(commit)?;
        self.check_commit_fields(commit)
            .map_err(|rejection| CommitError::Invalid { entry_index: None, rejection })?;
        let mut open = self.open_commit(commit.header.timestamp, new_ids);
        let verdict =
            commit.entries.iter().try_for_each(|entry| self.apply_entry(entry, &mut open, history));
        let rejection = match verdict {
            Ok(()) => commit.defect.as_deref().cloned(),
            Err(CheckError::Invalid(rejection)) => Some(rejection),
            Err(CheckError::Pending(pending)) => return Err(pending.into()),
        };
        if let Some(rejection) = rejection {
            return Err(CommitError::Invalid {
                entry_index: Some(open.cursor.entry_index),
                rejection,
            });
        }
        let head = Head {
            header: commit.header,
            hash: commit.hash,
            history_root: Hash::ZERO,
            map_root: Hash::ZERO,
            event_count: self.log.get_event_count() + commit.entry_count as u64,
        };
        self.advance_head(head, open.has_authority_change);
        Ok(())
    }

    /// Checks that the realm's station certified `commit` as the successor of the head.
    fn check_succession(&self, commit: &VerifiedCommit) -> Result<(), CommitError> {
        let (realm, number, header) = (self.log.realm, self.log.get_next_number(), &commit.header);
        if (header.realm, header.number) != (realm, number) {
            return Err(CommitError::Uncertified(reject!(
                WrongCommitNumber,
                "got commit {} of realm {}, expected commit {number} of realm {realm}",
                header.number,
                header.realm
            )));
        }
        let certifier = commit.certifier.as_ref().map(|certifier| certifier.organization);
        let Some((_, rules_version)) = self
            .find_governance(commit.genesis.as_deref())
            .filter(|(station, _)| certifier.is_none_or(|certifier| certifier == *station))
        else {
            return Err(CommitError::Uncertified(reject!(
                WrongStation,
                "commit {number} is not certified by the station of realm {realm}"
            )));
        };
        let head_hash = self.log.get_head_hash();
        if header.previous_hash != head_hash {
            return Err(CommitError::Fork(reject!(
                WrongPreviousHash,
                "commit {number} follows {}, expected {head_hash}",
                header.previous_hash
            )));
        }
        if !is_supported(rules_version) {
            return Err(Pending::UnsupportedRulesVersion(rules_version).into());
        }
        Ok(())
    }

    fn check_commit_fields(&self, commit: &VerifiedCommit) -> Result<(), Rejection> {
        let entry_count = commit.entry_count;
        require!(
            (1..=MAX_ENTRIES_PER_COMMIT).contains(&entry_count),
            InvalidEntryCount,
            "the commit has {entry_count} entries, expected 1 to {MAX_ENTRIES_PER_COMMIT}"
        );
        let (timestamp, head_timestamp) = (commit.header.timestamp, self.log.get_head_timestamp());
        require!(
            timestamp >= head_timestamp,
            DecreasingTimestamp,
            "timestamp {timestamp} is before the previous commit's {head_timestamp}"
        );
        if self.needs_handoff() {
            let certifier =
                commit.handoff_certifier.as_ref().map(|certifier| certifier.organization);
            require!(
                certifier == self.find_station_at(commit.header.number - 1),
                InvalidHandoff,
                "the first commit after a transfer lacks the former station's certificate"
            );
        } else {
            require!(
                commit.handoff.is_none(),
                InvalidHandoff,
                "the commit has a handoff, but does not follow a transfer"
            );
        }
        Ok(())
    }
}

impl<'a, H: History> RunJob<'a, H> {
    /// Stages the commits up to the first that fails, and appends them to `staged`.
    fn stage_run(&mut self, staged: &mut Vec<StagedCommit<'a>>, plan: &mut HashPlan) -> StagedRun {
        let (savepoint, first_index) = (self.create_savepoint(), staged.len());
        let state = &mut *self.state;
        let first_number = state.log.get_next_number();
        let mut new_ids =
            NewEventIds::new(self.commits.iter().map(|commit| commit.entries.len()).sum());
        let mut commit_hashes = PlannedRange::new(&state.log.commit_hashes);
        let mut outcome = RunOutcome::default();
        state.map.recorded_writes = self.writes.as_deref_mut().map(std::mem::take);
        for commit in self.commits {
            let history = StagedHistory {
                history: self.history,
                first_number,
                commits: &staged[first_index..],
            };
            if let Err(error) = state.stage_commit(commit, &mut new_ids, &history) {
                outcome.failure = Some(error);
                break;
            }
            staged.push(StagedCommit {
                header: &commit.header,
                history_root: commit_hashes.plan_root(&state.log.commit_hashes, plan),
                map_root: state.map.plan_root(plan),
                event_count: state.log.get_event_count(),
            });
            commit_hashes.plan_append(&state.log.commit_hashes, &commit.hash, plan);
            outcome.applied_count += 1;
            if let Some(writes) = &state.map.recorded_writes {
                outcome.write_ends.push(writes.len());
            }
        }
        if let Some(writes) = &mut self.writes {
            **writes = state.map.recorded_writes.take().unwrap_or_default();
        }
        StagedRun { commit_range: first_index..staged.len(), outcome, commit_hashes, savepoint }
    }

    /// `digests` has the computed state digest of each of `commits`.
    fn finish_run(
        &mut self,
        run: &mut StagedRun,
        commits: &[StagedCommit<'_>],
        digests: &[Hash],
        results: &PlanResults,
    ) -> RunOutcome {
        self.state.map.finish_plan(results);
        let failure = find_wrong_digest(commits, digests)
            .or_else(|| Some((run.outcome.applied_count, run.outcome.failure.take()?)));
        if let Some((valid_count, error)) = failure {
            let mut outcome = self.retry_valid_commits(&run.savepoint, valid_count);
            outcome.failure.get_or_insert(error);
            return outcome;
        }
        self.state.map.commit();
        run.commit_hashes.finish(&mut self.state.log.commit_hashes, results);
        if let Some((head, last)) = self.state.log.head.as_mut().zip(commits.last()) {
            (head.history_root, head.map_root) =
                (results[last.history_root], results[last.map_root]);
        }
        std::mem::take(&mut run.outcome)
    }

    fn create_savepoint(&self) -> Savepoint {
        Savepoint {
            head: self.state.log.head,
            tenure_count: self.state.tenures.len(),
            last_authority_change: self.state.last_authority_change,
            writes_length: self.writes.as_ref().map_or(0, |writes| writes.len()),
        }
    }

    /// Rolls back to `savepoint` and applies only the first `valid_count` commits.
    #[cold]
    fn retry_valid_commits(&mut self, savepoint: &Savepoint, valid_count: usize) -> RunOutcome {
        let (state, mut writes) = (&mut *self.state, self.writes.as_deref_mut());
        state.map.roll_back();
        state.log.head = savepoint.head;
        state.tenures.truncate(savepoint.tenure_count);
        state.last_authority_change = savepoint.last_authority_change;
        if let Some(writes) = &mut writes {
            writes.truncate(savepoint.writes_length);
        }
        match &self.commits[..valid_count] {
            [] => RunOutcome::default(),
            commits => {
                RealmState::apply_run(RunJob { state, commits, history: self.history, writes })
            }
        }
    }
}

impl StagedCommit<'_> {
    #[inline]
    fn build_summary(&self, results: &PlanResults) -> StateSummary {
        let CommitHeader { realm, number, timestamp, entries_hash, .. } = *self.header;
        let (history_root, map_root) = (results[self.history_root], results[self.map_root]);
        StateSummary { realm, number, history_root, timestamp, entries_hash, map_root }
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
