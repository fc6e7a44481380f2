//! Applies a run that ends many memberships without holding its realm's lock for long: in parts, and
//! a single long commit on a copy of the state. A current, honest station publishes no such commit.

use realmlog_core::{CommitError, Pending, RealmState, RunJob, VerifiedCommit};
use realmlog_protocol::RealmId;

use super::{ApplyOutcome, OpenRun, RunInput};
use crate::applied::AppliedRun;
use crate::batch::LedgerBatch;
use crate::error::Result;
use crate::evidence_closure::EvidenceReloader;
use crate::history::LedgerHistory;
use crate::ledger::Ledger;

/// Ending this many memberships takes about 70 ms.
const MAX_LOCKED_REMOVAL_COST: usize = 8_192;

impl Ledger {
    /// Returns whether `commits` take long however few they are, so that the caller should apply them
    /// on a thread of their own.
    #[inline]
    pub fn is_long_run(&self, realm: &RealmId, commits: &[VerifiedCommit]) -> bool {
        commits.iter().any(VerifiedCommit::has_removal)
            && self.count_short_commits(realm, commits) < commits.len()
    }

    /// Returns how many of the first `commits` may be applied under the realm's lock at once.
    fn count_short_commits(&self, realm: &RealmId, commits: &[VerifiedCommit]) -> usize {
        let count_commits = |_: &_, state: &RealmState| {
            let mut cost = 0;
            let is_short = |commit: &&VerifiedCommit| {
                commit.get_entries().iter().all(|entry| {
                    let (event, signer) = (entry.get_event(), entry.get_bundle().get_identity());
                    cost += state.estimate_permitted_removal_work(event, &signer).compute_cost();
                    cost <= MAX_LOCKED_REMOVAL_COST
                })
            };
            commits.iter().take_while(is_short).count()
        };
        // Applying the commits reports an unreadable state, and creates an unknown one.
        let result = self.shared.lock_content().read_partial_state(realm, false, count_commits);
        result.unwrap_or(commits.len())
    }
}

impl LedgerBatch<'_> {
    /// The run is not copied to siblings, which would apply its state writes under the lock.
    pub(super) fn apply_long_run(&mut self, input: RunInput) -> Result<ApplyOutcome> {
        let RunInput { realm, mut commits, bodies, mut certificate, .. } = input;
        let (mut bodies, mut applied_count) = (bodies.into_iter(), 0);
        loop {
            let short_count = self.ledger.count_short_commits(&realm, &commits);
            let part = Vec::from_iter(commits.drain(..short_count.max(1)));
            let entry_count = part.iter().map(|commit| commit.get_entries().len()).sum();
            let part = RunInput {
                realm,
                commits: part,
                bodies: bodies.by_ref().take(entry_count).collect(),
                certificate: certificate.take_if(|_| commits.is_empty()),
                is_for_siblings: false,
            };
            let mut outcome = match short_count {
                0 => self.apply_on_copy(part)?,
                _ => self.apply_short_runs(vec![part])?.swap_remove(0),
            };
            applied_count += outcome.applied_count;
            if outcome.failure.is_some() || commits.is_empty() {
                outcome.unapplied.append(&mut commits);
                return Ok(ApplyOutcome { applied_count, ..outcome });
            }
        }
    }

    /// `input` has one commit.
    fn apply_on_copy(&mut self, mut input: RunInput) -> Result<ApplyOutcome> {
        let (id, shared, input) = (input.realm, &self.ledger.shared, &mut input);
        let (cache, content) = (&*shared.evidence_cache, shared.lock_content());
        let (_reservation, mut state, view, recent_commits, mut run) = shared.read(|_| {
            content.read_realm(&id, |realm, state| -> Result<_> {
                let reservation = content.reserve_state_copy(realm)?;
                let (view, recent) = (realm.summary.view.clone(), realm.recent_commits.clone());
                Ok((reservation, state.clone(), view, recent, OpenRun::new(input, realm)))
            })?
        })?;
        let mut reloader = EvidenceReloader::default();
        shared.read(|content| -> Result<()> {
            loop {
                let history = LedgerHistory::new(content, &view, &recent_commits);
                let commits = run.commits.as_slice();
                let job = RunJob { state: &mut state, commits, history: &history, writes: None };
                run.segment = RealmState::apply_runs(&mut [job]).swap_remove(0);
                history.into_result()?;
                match &run.segment.failure {
                    Some(CommitError::Pending(Pending::MissingEvidence(id)))
                        if reloader.reload_evidence(content, cache, id)? => {}
                    _ => return Ok(()),
                }
            }
        })?;
        let mut applied_count = 0;
        if run.segment.applied_count > 0 {
            shared.extend_realms(
                &mut [()],
                |_| (id, 1),
                |content, realms, _| {
                    match *realms[0].get_head() == view.head {
                        true => std::mem::swap(content.load_state(realms[0])?, &mut state),
                        // Another writer has come first.
                        false => content.reduce_segments(realms, std::slice::from_mut(&mut run))?,
                    }
                    let mut applied = AppliedRun::begin(realms[0]);
                    let result =
                        content.complete_run(cache, realms[0], &mut run, None, &mut applied);
                    applied_count = applied.commits.len();
                    self.push_run(realms[0], applied);
                    result
                },
            )?;
        }
        let (failure, unapplied) = (run.segment.failure, run.commits.collect());
        Ok(ApplyOutcome { applied_count, failure, unapplied })
    }
}
