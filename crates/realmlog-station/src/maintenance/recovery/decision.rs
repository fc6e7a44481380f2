//! Chooses a realm's history from its claims, and its next step. Nothing here does I/O.

use std::collections::BTreeMap;

use realmlog_ledger::CommitId;
use realmlog_protocol::{Hash, KeyEpoch};

use crate::machine::{Claim, Opening, RealmPhase};

/// The leader's log of a realm: the governed commits, and those that the mirror adds to them.
#[derive(Default)]
pub(super) struct LocalLog {
    /// The commits that are final, because the station governs them or has released them.
    pub final_count: u64,
    pub commit_count: u64,
    /// The hash at each number that a claim names, as far as the log has it.
    pub hashes: BTreeMap<u64, Hash>,
    pub last_transfer_number: Option<u64>,
    /// The highest own key epoch in the log's admissions. No earlier key certifies a later commit.
    pub admission_epoch: KeyEpoch,
}

impl LocalLog {
    pub fn contains(&self, commit: &CommitId) -> bool {
        commit.number < self.commit_count && !self.conflicts_with(commit)
    }

    pub fn conflicts_with(&self, commit: &CommitId) -> bool {
        commit.hash != Hash::ZERO
            && self.hashes.get(&commit.number).is_some_and(|hash| *hash != commit.hash)
    }
}

/// The result of the claims that have been collected so far.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Settlement {
    Chosen(History),
    /// This claim decides next, and the leader has neither its commits nor its fork.
    Missing(Claim),
    /// This claim conflicts with the log, which ends with the given commit count.
    Conflict(Claim, u64),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct History {
    pub commit_count: u64,
    /// The claim at which the history ends, unless it is imported.
    pub last_claim: Option<Claim>,
    /// The claims that an earlier recovery has given up.
    pub abandoned_claims: Vec<Claim>,
}

/// Settles the claims of `opening` in descending rank. The order of their arrival has no effect.
pub(super) fn settle_claims(opening: &Opening, log: &LocalLog) -> Settlement {
    let mut history =
        History { commit_count: log.final_count, last_claim: None, abandoned_claims: Vec::new() };
    let has_override = opening.claims.iter().any(|claim| claim.is_dropped);
    let claims = || opening.claims.iter().filter(|claim| !claim.is_dropped);
    for claim in claims() {
        let is_new = claim.commit.number >= history.commit_count;
        let is_retired = claim.key_epoch < log.admission_epoch && !claim.is_takeover;
        // Version 0.3.0 has stored forks that no hash chain connects to the claim.
        let is_in_log = log.hashes.get(&claim.commit.number) == Some(&claim.commit.hash);
        let fork = claim.fork.filter(|fork| log.conflicts_with(fork) && !is_in_log);
        match fork {
            Some(fork) if fork.number < history.commit_count => {
                // A key that had a commit of the log from the fork on has decided against the claim.
                let in_log = claims().filter(|other| {
                    (fork.number..history.commit_count).contains(&other.commit.number)
                        && log.contains(&other.commit)
                });
                let restored =
                    (fork.number < opening.restored_count).then_some(opening.restored_epoch);
                let deciding_epoch = in_log.map(|other| other.key_epoch).chain(restored).max();
                if Some(claim.key_epoch) >= deciding_epoch || claim.last_transfer.is_some() {
                    return Settlement::Conflict(claim.clone(), history.commit_count);
                }
                history.abandoned_claims.push(claim.clone());
            }
            // Another station may continue the mirror's commits, so they are not replaced.
            Some(fork) if Some(fork.number) <= log.last_transfer_number && !has_override => {
                return Settlement::Conflict(claim.clone(), log.commit_count);
            }
            None if is_new && is_retired && !has_override => {}
            None if log.contains(&claim.commit) => {
                if is_new {
                    history.commit_count = claim.commit.number + 1;
                    history.last_claim = Some(claim.clone());
                }
            }
            _ => return Settlement::Missing(claim.clone()),
        }
    }
    Settlement::Chosen(history)
}

/// What decides the next step of a realm, apart from its opening and its claims.
#[derive(Clone, Copy, Default)]
pub(super) struct RealmFacts {
    pub has_all_reports: bool,
    /// Its members have reported, and the logs of heads prove that the chosen history lacks no
    /// commit and the station no revocation.
    pub is_proven_intact: bool,
    /// The chosen history ends with a transfer to a station that has reported. Any history that
    /// conflicts with it stops the realm, so no further report can change the choice.
    pub has_reported_successor: bool,
    /// The chosen history ends with a transfer that the station has accepted since it signs again.
    pub is_later_takeover: bool,
    /// The governed ledger holds only the start of a log that the station had released.
    pub is_partial_release: bool,
    /// The mirror has commits beyond the governed ones.
    pub is_mirror_ahead: bool,
    pub is_signing: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Action {
    /// A source that has not reported may hold a better claim.
    AwaitSources,
    /// Ask the nodes for the commits of this claim.
    Fetch(Claim),
    /// Only the operator can decide between this claim and the log of the given commit count.
    Stop(Claim, u64),
    /// Import the history with its bodies, and end `Collecting`.
    Import(History),
    /// Delete the start of the released log, which has not returned.
    Discard,
    /// The mirror still holds commits that do not count.
    AwaitMirrorRemoval,
    Open,
    /// Ask the realm's station whether the realm has returned.
    ConfirmDeparture,
    None,
}

pub(super) fn select_next_action(
    opening: &Opening,
    settlement: Settlement,
    facts: RealmFacts,
) -> Action {
    let is_wait_over = facts.has_all_reports || opening.is_reopened;
    let is_decided = is_wait_over
        || facts.is_proven_intact
        || facts.has_reported_successor
        || facts.is_later_takeover;
    match (opening.phase, settlement) {
        (RealmPhase::Open { .. }, _) => Action::None,
        (RealmPhase::Departed, _) if facts.is_signing => Action::ConfirmDeparture,
        (RealmPhase::Departed, _) => Action::None,
        (RealmPhase::Collecting, Settlement::Missing(claim)) => Action::Fetch(claim),
        (RealmPhase::Collecting, Settlement::Conflict(claim, count)) => match is_wait_over {
            true => Action::Stop(claim, count),
            false => Action::AwaitSources,
        },
        _ if !is_decided => Action::AwaitSources,
        (RealmPhase::Collecting, Settlement::Chosen(history)) => {
            match facts.is_partial_release && history.last_claim.is_none() {
                true => Action::Discard,
                false => Action::Import(history),
            }
        }
        (RealmPhase::Imported, _) if facts.is_mirror_ahead => Action::AwaitMirrorRemoval,
        (RealmPhase::Imported, _) => Action::Open,
    }
}

#[cfg(test)]
mod tests;
