//! Checking and storing certified commits. The runs of several realms are reduced together, so that
//! their cache misses overlap and their hashes share the SHA-256 lanes.

mod long_runs;

use realmlog_core::{
    CommitError, EvidenceCache, Pending, RealmState, RunJob, RunOutcome, VerifiedCommit,
};
use realmlog_protocol::{Body, CommitCertificate, RealmId};

use crate::applied::{AppliedCommit, AppliedRun};
use crate::batch::LedgerBatch;
use crate::commit_proofs::is_range_stored_after;
use crate::content::Content;
use crate::copies::{FrameWriter, is_copyable};
use crate::error::Result;
use crate::evidence_closure::EvidenceReloader;
use crate::prefetch::prefetch_bodies;
use crate::realm::Realm;
use crate::realm_groups::MAX_GROUP_ENTRIES;

/// Consecutive commits for [`LedgerBatch::apply_runs`].
#[derive(Debug)]
pub struct RunInput {
    /// The commits' realm. Commit 0 creates it.
    pub realm: RealmId,
    /// Those up to the head are skipped without being compared. The ledger must hold their evidence.
    pub commits: Vec<VerifiedCommit>,
    /// Empty, or one item per entry, each checked by the caller.
    pub bodies: Vec<Option<Body>>,
    /// The last commit's certificate.
    pub certificate: Option<CommitCertificate>,
    /// Whether to write the run to the copy stream, unless it is too long.
    pub is_for_siblings: bool,
}

/// The result of applying a [`RunInput`].
#[derive(Debug)]
pub struct ApplyOutcome {
    /// The number of commits that were new and valid.
    pub applied_count: usize,
    /// Why the first commit of `unapplied` was not applied.
    pub failure: Option<CommitError>,
    /// The commit that failed, and those after it.
    pub unapplied: Vec<VerifiedCommit>,
}

impl LedgerBatch<'_> {
    /// Checks and applies each of `runs` up to its first commit that fails. After an error, any of
    /// them may have been applied.
    pub fn apply_runs(&mut self, mut runs: Vec<RunInput>) -> Result<Vec<ApplyOutcome>> {
        let (ledger, mut outcomes) = (self.ledger, Vec::new());
        while let Some(index) =
            runs.iter().position(|run| ledger.is_long_run(&run.realm, &run.commits))
        {
            outcomes.extend(self.apply_short_runs(runs.drain(..index).collect())?);
            outcomes.push(self.apply_long_run(runs.remove(0))?);
        }
        let mut last_outcomes = self.apply_short_runs(runs)?;
        last_outcomes.splice(..0, outcomes);
        Ok(last_outcomes)
    }

    fn apply_short_runs(&mut self, mut runs: Vec<RunInput>) -> Result<Vec<ApplyOutcome>> {
        let mut outcomes = Vec::with_capacity(runs.len());
        self.runs.reserve(runs.len());
        let describe = |run: &RunInput| (run.realm, run.commits.len().max(run.bodies.len()));
        self.ledger.shared.extend_realms(&mut runs, describe, |content, realms, runs| {
            self.apply_group(content, realms, runs, &mut outcomes)
        })?;
        Ok(outcomes)
    }

    /// Like [`Self::apply_runs`] for one run that is not for siblings.
    pub fn apply_commits(
        &mut self,
        realm: &RealmId,
        commits: Vec<VerifiedCommit>,
        bodies: Vec<Option<Body>>,
        certificate: Option<CommitCertificate>,
    ) -> Result<ApplyOutcome> {
        let run = RunInput { realm: *realm, commits, bodies, certificate, is_for_siblings: false };
        Ok(self.apply_runs(vec![run])?.swap_remove(0))
    }

    fn apply_group(
        &mut self,
        content: &Content,
        realms: &mut [&mut Realm],
        inputs: &mut [RunInput],
        outcomes: &mut Vec<ApplyOutcome>,
    ) -> Result<()> {
        let mut runs: Vec<_> = inputs
            .iter_mut()
            .zip(&*realms)
            .map(|(input, realm)| OpenRun::new(input, realm))
            .collect();
        // A state that has accepted commits needs them stored, whatever happens to other realms.
        let mut result = content.reduce_segments(realms, &mut runs);
        let cache = &*self.ledger.shared.evidence_cache;
        let mut encoder = runs.iter().any(|run| run.is_copied).then(|| content.copy_encoder.lock());
        for (realm, run) in realms.iter_mut().zip(&mut runs) {
            let encoder = encoder.as_mut().filter(|_| run.is_copied);
            let mut frame = encoder.map(|encoder| encoder.open_frame(&content.store));
            let mut applied =
                AppliedRun { is_in_copy_stream: run.is_copied, ..AppliedRun::begin(realm) };
            let stored =
                content.complete_run(cache, realm, run, frame.as_deref_mut(), &mut applied);
            result = stored.and(result);
            if let Some(frame) = frame {
                frame.finish_run(applied.certificate.is_some());
                self.copy_frame_bytes = frame.count_bytes();
            }
            outcomes.push(ApplyOutcome {
                applied_count: applied.commits.len(),
                failure: run.segment.failure.take(),
                unapplied: run.commits.by_ref().collect(),
            });
            self.push_run(realm, applied);
        }
        result
    }
}

/// The part of a run that is not stored yet.
struct OpenRun<'a> {
    commits: std::vec::IntoIter<VerifiedCommit>,
    bodies: std::vec::IntoIter<Option<Body>>,
    certificate: &'a mut Option<CommitCertificate>,
    is_copied: bool,
    /// The verdict on the first of `commits`, which the state has already applied if they are valid.
    segment: RunOutcome,
    /// The state writes of that segment, if the run is copied.
    state_writes: Vec<u8>,
}

impl<'a> OpenRun<'a> {
    fn new(input: &'a mut RunInput, realm: &Realm) -> Self {
        let (commits, bodies) =
            (std::mem::take(&mut input.commits), std::mem::take(&mut input.bodies));
        let is_copied =
            input.is_for_siblings && input.certificate.is_some() && is_copyable(&commits, &bodies);
        let (mut commits, mut bodies) = (commits.into_iter(), bodies.into_iter());
        let is_repeated =
            |commit: &VerifiedCommit| commit.get_header().number < realm.get_commit_count();
        let repeated_count = commits.as_slice().partition_point(is_repeated);
        for commit in commits.by_ref().take(repeated_count) {
            bodies.by_ref().take(commit.get_entries().len()).for_each(drop);
        }
        // A frontier and a record take about 300 bytes.
        let state_writes = Vec::with_capacity(if is_copied { 384 } else { 0 });
        let (certificate, segment) = (&mut input.certificate, RunOutcome::default());
        Self { commits, bodies, certificate, is_copied, segment, state_writes }
    }

    /// Returns the commits to reduce next. They end where storing a commit reads the state.
    fn select_segment(commits: &[VerifiedCommit]) -> &[VerifiedCommit] {
        let mut entry_count = 0;
        let is_last = |commit: &VerifiedCommit| {
            entry_count += commit.get_entries().len();
            entry_count >= MAX_GROUP_ENTRIES
                || commit.has_authority_change()
                || is_range_stored_after(commit.get_header().number)
        };
        commits.split_inclusive(is_last).next().unwrap_or_default()
    }

    fn take_commit(&mut self) -> Option<AppliedCommit> {
        let commit = self.commits.next()?;
        let bodies = match commit.get_entries().len() {
            // Reuses the allocation.
            entry_count if entry_count == self.bodies.len() => {
                std::mem::take(&mut self.bodies).collect()
            }
            entry_count => (0..entry_count).map(|_| self.bodies.next().flatten()).collect(),
        };
        Some(AppliedCommit { commit, bodies })
    }
}

impl Content {
    /// Checks the next segment of each of `runs`, and applies it to the state of the realm beside it.
    fn reduce_segments(&self, realms: &mut [&mut Realm], runs: &mut [OpenRun]) -> Result<()> {
        let segments = runs.iter().map(|run| OpenRun::select_segment(run.commits.as_slice()));
        let commits = realms.iter().zip(segments).flat_map(|(realm, segment)| {
            segment.iter().map(move |commit| (&**realm, commit.get_entries()))
        });
        let absent_keys =
            self.prefetch_entries(commits, runs.iter().flat_map(|run| &*run.certificate));
        prefetch_bodies(runs.iter().map(|run| run.bodies.as_slice()));
        let (states, histories): (Vec<_>, Vec<_>) =
            realms.iter_mut().map(|realm| self.split_realm(realm, Some(&absent_keys))).unzip();
        let inputs = states.into_iter().zip(&histories).zip(runs.iter_mut());
        let jobs = inputs.map(|((state, history), run)| RunJob {
            state,
            commits: OpenRun::select_segment(run.commits.as_slice()),
            history,
            writes: run.is_copied.then_some(&mut run.state_writes),
        });
        let outcomes = RealmState::apply_runs(&mut Vec::from_iter(jobs));
        runs.iter_mut().zip(outcomes).for_each(|(run, outcome)| run.segment = outcome);
        Ok(histories.into_iter().try_for_each(|history| history.into_result())?)
    }

    /// Stores the reduced segment of `run`, and then reduces and stores the others.
    fn complete_run(
        &self,
        cache: &EvidenceCache,
        realm: &mut Realm,
        run: &mut OpenRun,
        mut frame: Option<&mut FrameWriter>,
        applied: &mut AppliedRun,
    ) -> Result<()> {
        let (mut reloader, mut result) = (EvidenceReloader::default(), Ok(()));
        applied.commits.reserve_exact(run.commits.len());
        loop {
            self.store_segment(realm, run, frame.as_deref_mut(), applied)?;
            match &run.segment.failure {
                None if run.commits.len() > 0 => result?,
                Some(CommitError::Pending(Pending::MissingEvidence(id)))
                    if reloader.reload_evidence(self, cache, id)? =>
                {
                    result?
                }
                _ => return result,
            }
            result = self.reduce_segments(&mut [&mut *realm], std::slice::from_mut(run));
        }
    }

    fn store_segment(
        &self,
        realm: &mut Realm,
        run: &mut OpenRun,
        mut frame: Option<&mut FrameWriter>,
        applied: &mut AppliedRun,
    ) -> Result<()> {
        let mut writes_start = 0;
        for index in 0..run.segment.applied_count {
            let Some(commit) = run.take_commit() else { break };
            let certificate = run.certificate.take_if(|_| run.commits.len() == 0);
            let writes_end = run.segment.write_ends.get(index).copied().unwrap_or(0);
            let copy = frame.as_deref_mut().zip(run.state_writes.get(writes_start..writes_end));
            self.store_checked_commit(realm, commit, certificate, copy, applied)?;
            writes_start = writes_end;
        }
        run.state_writes.clear();
        Ok(())
    }
}
