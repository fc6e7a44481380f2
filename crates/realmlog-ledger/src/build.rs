//! Building and storing the commits of a station, several realms at a time.

use std::sync::Arc;

use realmlog_core::{BuildJob, BuiltCommit, RealmState, VerifiedEntry};
use realmlog_protocol::{Body, Handoff, OrganizationId, RealmId, Rejection, Timestamp};

use crate::applied::{AppliedCommit, AppliedRun};
use crate::batch::LedgerBatch;
use crate::content::Content;
use crate::error::{LedgerError, Result};
use crate::evidence_closure::EvidenceReloader;
use crate::prefetch::prefetch_bodies;
use crate::realm::Realm;

/// The candidates for the next commit of one realm.
#[derive(Debug)]
pub struct CommitInput {
    /// The realm. A genesis creates it.
    pub realm: RealmId,
    /// See [`RealmState::build_commit`].
    pub handoff: Option<Box<Handoff>>,
    /// The ledger must hold their evidence.
    pub entries: Vec<VerifiedEntry>,
    /// One item per entry, each checked by the caller.
    pub bodies: Vec<Option<Body>>,
}

/// The result of building from a [`CommitInput`].
#[derive(Debug)]
pub struct BuildOutcome {
    /// For each input entry, its index in the commit or the reason why it is not there.
    pub verdicts: Vec<Result<u32, Rejection>>,
    /// `None` if no entry passed.
    pub commit: Option<Arc<AppliedCommit>>,
}

/// What all commits of one call share.
#[derive(Clone, Copy)]
struct Builder<'a> {
    content: &'a Content,
    station: &'a OrganizationId,
    timestamp: Timestamp,
    protects_claims: bool,
}

impl LedgerBatch<'_> {
    /// Commits the valid entries of each of `inputs` as the next commit of `station` in its realm.
    /// A realm may appear more than once. See [`RealmState::build_commit`] and [`BuildJob`].
    pub fn build_commits(
        &mut self,
        station: &OrganizationId,
        timestamp: Timestamp,
        protects_claims: bool,
        mut inputs: Vec<CommitInput>,
    ) -> Result<Vec<BuildOutcome>> {
        let mut outcomes = Vec::with_capacity(inputs.len());
        self.runs.reserve(inputs.len());
        let describe = |input: &CommitInput| (input.realm, input.entries.len());
        self.ledger.shared.extend_realms(&mut inputs, describe, |content, realms, inputs| {
            let builder = Builder { content, station, timestamp, protects_claims };
            let commits = builder.reduce_inputs(realms, inputs);
            // A state that has built a commit needs it stored, whatever happens to other realms.
            let mut result = Ok(());
            for ((realm, input), built) in realms.iter_mut().zip(inputs).zip(commits) {
                match self.store_built_commit(builder, realm, input, built) {
                    Ok(outcome) => outcomes.push(outcome),
                    Err(error)
                        if result.is_ok() || error.is_corruption() || error.is_interruption() =>
                    {
                        result = Err(error)
                    }
                    Err(_) => {}
                }
            }
            result
        })?;
        Ok(outcomes)
    }

    /// Like [`Self::build_commits`] for one realm.
    pub fn build_commit(
        &mut self,
        realm: &RealmId,
        station: &OrganizationId,
        timestamp: Timestamp,
        handoff: Option<&Handoff>,
        entries: Vec<(VerifiedEntry, Option<Body>)>,
    ) -> Result<BuildOutcome> {
        let (entries, bodies) = entries.into_iter().unzip();
        let handoff = handoff.cloned().map(Box::new);
        let input = CommitInput { realm: *realm, handoff, entries, bodies };
        Ok(self.build_commits(station, timestamp, false, vec![input])?.swap_remove(0))
    }

    fn store_built_commit(
        &mut self,
        builder: Builder,
        realm: &mut Realm,
        input: &mut CommitInput,
        mut built: Result<BuiltCommit>,
    ) -> Result<BuildOutcome> {
        let (content, mut reloader) = (builder.content, EvidenceReloader::default());
        while let Err(LedgerError::MissingEvidence(id)) = &built
            && reloader.reload_evidence(content, &self.ledger.shared.evidence_cache, id)?
        {
            built = builder
                .reduce_inputs(&mut [&mut *realm], std::slice::from_mut(input))
                .swap_remove(0);
        }
        let BuiltCommit { verdicts, commit } = built?;
        let Some(commit) = commit else { return Ok(BuildOutcome { verdicts, commit: None }) };
        let (mut bodies, mut remaining_verdicts) =
            (std::mem::take(&mut input.bodies), verdicts.iter());
        bodies.retain(|_| remaining_verdicts.next().is_some_and(Result::is_ok));
        realm.summary.builder = Some(*builder.station);
        let mut run = AppliedRun::begin(realm);
        content.store_checked_commit(
            realm,
            AppliedCommit { commit, bodies },
            None,
            None,
            &mut run,
        )?;
        let commit = run.commits.first().cloned();
        self.push_run(realm, run);
        Ok(BuildOutcome { verdicts, commit })
    }
}

impl Builder<'_> {
    /// Builds a commit from each of `inputs` in the state of the realm beside it.
    fn reduce_inputs(
        self,
        realms: &mut [&mut Realm],
        inputs: &mut [CommitInput],
    ) -> Vec<Result<BuiltCommit>> {
        let pairs = realms.iter().zip(&*inputs);
        let absent_keys = self
            .content
            .prefetch_entries(pairs.map(|(realm, input)| (&**realm, &input.entries[..])), []);
        prefetch_bodies(inputs.iter().map(|input| &input.bodies[..]));
        let (states, histories): (Vec<_>, Vec<_>) = realms
            .iter_mut()
            .map(|realm| self.content.split_realm(realm, Some(&absent_keys)))
            .map(|(state, history)| (state, history.restrict_to_local_bases()))
            .unzip();
        let jobs =
            states.into_iter().zip(&histories).zip(inputs).map(|((state, history), input)| {
                BuildJob {
                    state,
                    handoff: input.handoff.as_deref(),
                    entries: &mut input.entries,
                    history,
                    protects_claims: self.protects_claims,
                }
            });
        let commits =
            RealmState::build_commits(self.station, self.timestamp, &mut Vec::from_iter(jobs));
        let results = commits.into_iter().zip(histories).map(|(built, history)| {
            history.into_result()?;
            Ok(built?)
        });
        results.collect()
    }
}
