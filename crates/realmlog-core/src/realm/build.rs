//! Builds commits at a station. The hashes of all realms in one call share the SHA-256 lanes.

use std::ops::Range;

use realmlog_crypto::{HashPlan, PlannedRange};
use realmlog_protocol::{
    Action, Domain, EntriesSummary, Genesis, Handoff, OrganizationId, Rejection, StateSummary,
    Timestamp, reject, require,
};

use super::{
    History, RealmState,
    open_commit::{NewEventIds, is_supported},
    state_map::StateMap,
    write_log::WriteLog,
};
use crate::{CheckError, Head, Pending, VerifiedCommit, VerifiedEntry};

/// The candidates for the next commit of one realm. See [`RealmState::build_commit`].
pub struct BuildJob<'a, H> {
    pub state: &'a mut RealmState,
    pub handoff: Option<&'a Handoff>,
    pub entries: &'a mut Vec<VerifiedEntry>,
    pub history: &'a H,
    /// Whether to refuse a put that would take over the running hold of a task's claim. It is valid
    /// if the actor is the holder, so no member checks this. The same holds for the refusal of a whole
    /// invitation after that of one addition, which this enables too.
    pub protects_claims: bool,
}

/// The result of [`RealmState::build_commit`].
#[derive(Debug)]
pub struct BuiltCommit {
    /// For each input entry, its index in the commit or the reason why it is not there.
    pub verdicts: Vec<Result<u32, Rejection>>,
    /// `None` if no entry passed.
    pub commit: Option<VerifiedCommit>,
}

/// A commit whose entries are applied and whose hashes are not computed yet.
struct UnhashedCommit<'a> {
    job_index: usize,
    state: &'a mut RealmState,
    handoff: Option<Box<Handoff>>,
    entries: Vec<VerifiedEntry>,
    /// Indexes into the write log.
    write_range: Range<usize>,
}

impl RealmState {
    /// Applies the valid ones of `entries` as the next commit of `station`. The operations of a
    /// transaction must be consecutive, and are valid only together.
    ///
    /// `timestamp` is raised to the head's if it is lower. The certificate in `handoff` is used only
    /// in the first commit after a transfer, and must be the former station's for the head. Its
    /// generation is used unless the log already has it. Entries
    /// refused with `entry_after_final` or `invalid_entry_count` may pass in the next commit.
    /// On an error the state is unchanged, and `entries` keeps its contents; otherwise it is drained.
    pub fn build_commit(
        &mut self,
        station: &OrganizationId,
        timestamp: Timestamp,
        handoff: Option<&Handoff>,
        entries: &mut Vec<VerifiedEntry>,
        history: &impl History,
    ) -> Result<BuiltCommit, Pending> {
        let job = BuildJob { state: self, handoff, entries, history, protects_claims: false };
        Self::build_commits(station, timestamp, &mut [job]).swap_remove(0)
    }

    /// Returns [`Self::build_commit`] of each job. A call is fastest with 32 to 256 entries in total.
    pub fn build_commits(
        station: &OrganizationId,
        timestamp: Timestamp,
        jobs: &mut [BuildJob<'_, impl History>],
    ) -> Vec<Result<BuiltCommit, Pending>> {
        let mut items = Vec::with_capacity(jobs.iter().map(|job| job.entries.len()).sum());
        jobs.iter()
            .for_each(|job| items.extend(job.entries.iter().map(|entry| (&*job.state, entry))));
        Self::prefetch_entries(&items);

        let mut write_log = WriteLog::with_capacity(items.len() / 2);
        let (mut results, mut commits) =
            (Vec::with_capacity(jobs.len()), Vec::with_capacity(jobs.len()));
        for (job_index, job) in jobs.iter_mut().enumerate() {
            let handoff = job.handoff.and_then(|handoff| job.state.select_handoff(handoff));
            let first_write_index = write_log.count_writes();
            let verdicts =
                job.apply_valid_entries(station, timestamp, handoff.as_deref(), &mut write_log);
            if verdicts.is_ok() && !job.entries.is_empty() {
                let entries = std::mem::take(job.entries);
                let write_range = first_write_index..write_log.count_writes();
                commits.push(UnhashedCommit {
                    job_index,
                    state: job.state,
                    handoff,
                    entries,
                    write_range,
                });
            }
            results.push(verdicts.map(|verdicts| BuiltCommit { verdicts, commit: None }));
        }
        update_leaves(&mut commits, &write_log);
        let heads = compute_heads(&mut commits, timestamp);
        append_commit_hashes(&mut commits, &heads);
        for (commit, head) in commits.into_iter().zip(&heads) {
            if let Ok(built) = &mut results[commit.job_index] {
                built.commit = Some(commit.finish(head));
            }
        }
        results
    }

    /// Returns the parts of `handoff` that the next commit needs.
    #[cold]
    fn select_handoff(&self, handoff: &Handoff) -> Option<Box<Handoff>> {
        Handoff::from_parts(
            handoff.get_certificate().filter(|_| self.needs_handoff()).cloned(),
            handoff.get_generation().filter(|generation| *generation != self.get_generation()),
        )
    }

    fn check_builder(
        &self,
        builder: &OrganizationId,
        genesis: Option<&Genesis>,
        handoff: Option<&Handoff>,
    ) -> Result<(), Rejection> {
        let realm = self.log.realm;
        let (station, rules_version) = self
            .find_governance(genesis)
            .ok_or_else(|| reject!(UnknownRealm, "realm {realm} has no genesis"))?;
        require!(
            station == *builder,
            WrongStation,
            "the station of realm {realm} is organization {station}"
        );
        require!(
            is_supported(rules_version),
            UpgradeRequired,
            "{}",
            Pending::UnsupportedRulesVersion(rules_version)
        );
        require!(
            handoff.and_then(Handoff::get_certificate).is_some() == self.needs_handoff(),
            InvalidHandoff,
            "the former station's certificate for realm {realm} is missing"
        );
        let generation = handoff.and_then(Handoff::get_generation);
        generation.map_or(Ok(()), |generation| self.check_succession(generation))
    }
}

impl<H: History> BuildJob<'_, H> {
    /// Returns the verdicts and keeps only the valid entries, or changes nothing.
    fn apply_valid_entries(
        &mut self,
        station: &OrganizationId,
        timestamp: Timestamp,
        handoff: Option<&Handoff>,
        write_log: &mut WriteLog,
    ) -> Result<Vec<Result<u32, Rejection>>, Pending> {
        let Self { state, entries, history, protects_claims, .. } = self;
        let genesis = entries.iter().find_map(|entry| match &entry.get_event().action {
            Action::RealmCreate(genesis) if entry.facts.id.0 == state.log.realm.0 => {
                Some(&**genesis)
            }
            _ => None,
        });
        if let Err(rejection) = state.check_builder(station, genesis, handoff) {
            return Ok(entries.drain(..).map(|_| Err(rejection.clone())).collect());
        }
        let mut new_ids = NewEventIds::new(entries.len());
        let mut open =
            state.open_commit(timestamp.max(state.log.get_head_timestamp()), &mut new_ids);
        open.protects_claims = *protects_claims;
        let first_write_index = write_log.count_writes();
        let mut verdicts = Vec::with_capacity(entries.len());
        while let remaining_entries @ [entry, ..] = &entries[verdicts.len()..] {
            let entry_index = open.cursor.entry_index;
            let result = match entry.get_event().transaction {
                Some(_) => state
                    .apply_transaction(
                        remaining_entries,
                        &mut open,
                        write_log,
                        *history,
                        &mut verdicts,
                    )
                    .map_err(CheckError::Pending),
                None if *protects_claims && entry.get_event().get_invited_member().is_some() => {
                    state
                        .apply_invitation(
                            remaining_entries,
                            &mut open,
                            write_log,
                            *history,
                            &mut verdicts,
                        )
                        .map_err(CheckError::Pending)
                }
                None => state
                    .apply_entry(entry, &mut open, write_log, *history)
                    .map(|()| verdicts.push(Ok(entry_index))),
            };
            match result {
                Ok(()) => {}
                Err(CheckError::Invalid(rejection)) => verdicts.push(Err(state.restrict_refusal(
                    entry.get_event(),
                    entry.get_bundle(),
                    rejection,
                ))),
                Err(CheckError::Pending(pending)) => {
                    write_log
                        .roll_back(&mut state.map, first_write_index..write_log.count_writes());
                    return Err(pending);
                }
            }
        }
        let mut remaining_verdicts = verdicts.iter();
        entries.retain(|_| remaining_verdicts.next().is_some_and(Result::is_ok));
        if let Some(generation) = handoff.and_then(Handoff::get_generation)
            && !entries.is_empty()
        {
            state.start_generation(generation, write_log);
        }
        Ok(verdicts)
    }
}

impl UnhashedCommit<'_> {
    fn finish(self, head: &Head) -> VerifiedCommit {
        let commit = VerifiedCommit {
            header: head.header,
            hash: head.hash,
            certifier: None,
            handoff: self.handoff,
            handoff_certifier: None,
            genesis: None,
            entry_count: self.entries.len(),
            entries: self.entries.into(),
            defect: None,
        };
        self.state.advance_head(*head, commit.has_authority_change());
        commit
    }
}

fn update_leaves(commits: &mut [UnhashedCommit<'_>], write_log: &WriteLog) {
    let updates = write_log.hash_writes();
    StateMap::prefetch_leaves(
        commits.iter().map(|commit| (&commit.state.map, &updates[commit.write_range.clone()])),
    );
    for commit in commits {
        commit.state.map.update_leaves(&updates[commit.write_range.clone()]);
    }
}

fn compute_heads(commits: &mut [UnhashedCommit<'_>], timestamp: Timestamp) -> Vec<Head> {
    let summaries = compute_summaries(commits, timestamp);
    let digests = Domain::StateDigest.hash_batch(summaries.iter());
    let build_header = |index: usize| {
        summaries[index].build_header(commits[index].state.log.get_head_hash(), digests[index])
    };
    let hashes = Domain::Commit.hash_batch((0..commits.len()).map(build_header));
    let build_head = |(index, commit): (usize, &UnhashedCommit<'_>)| Head {
        header: build_header(index),
        hash: hashes[index],
        history_root: summaries[index].history_root,
        map_root: summaries[index].map_root,
        event_count: commit.state.log.get_event_count() + commit.entries.len() as u64,
    };
    commits.iter().enumerate().map(build_head).collect()
}

fn compute_summaries(
    commits: &mut [UnhashedCommit<'_>],
    timestamp: Timestamp,
) -> Vec<StateSummary> {
    let entries_hashes = EntriesSummary::compute_hashes(commits.iter().map(|commit| {
        (commit.handoff.as_deref(), commit.entries.iter().map(VerifiedEntry::get_hashes))
    }));
    let mut plan = HashPlan::with_capacity(4 * (commits.len() + 4));
    let map_roots: Vec<_> =
        commits.iter_mut().map(|commit| commit.state.map.plan_root(&mut plan)).collect();
    let results = plan.evaluate();
    let build_summary =
        |(index, UnhashedCommit { state, .. }): (usize, &mut UnhashedCommit<'_>)| {
            state.map.finish_plan(&results);
            let timestamp = timestamp.max(state.log.get_head_timestamp());
            state.log.build_next_summary(
                timestamp,
                entries_hashes[index],
                results[map_roots[index]],
            )
        };
    commits.iter_mut().enumerate().map(build_summary).collect()
}

fn append_commit_hashes(commits: &mut [UnhashedCommit<'_>], heads: &[Head]) {
    let mut plan = HashPlan::with_capacity(2 * (commits.len() + 2));
    let plan_append = |(commit, head): (&UnhashedCommit<'_>, &Head)| {
        let mut planned = PlannedRange::new(&commit.state.log.commit_hashes);
        planned.plan_appends(&commit.state.log.commit_hashes, &[head.hash], &mut plan);
        planned
    };
    let ranges: Vec<_> = commits.iter().zip(heads).map(plan_append).collect();
    let results = plan.evaluate();
    for (commit, range) in commits.iter_mut().zip(&ranges) {
        range.finish(&mut commit.state.log.commit_hashes, &results);
    }
}
