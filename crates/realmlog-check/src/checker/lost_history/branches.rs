//! Where the final logs leave the history that a declared loss has ended.

use std::collections::BTreeSet;

use foldhash::HashMap;
use realmlog_protocol::{Action, Cursor, EventId, OrganizationId, RealmId};

use crate::checker::HistoryIndex;
use crate::history::{Interval, Record, StationLoss, Time};

/// A commit of a final log.
pub struct FinalCommit {
    /// Its timestamp. The clock of the station may be ahead by the clock tolerance.
    pub time: Time,
    pub station: OrganizationId,
}

/// The index of a loss, and a realm.
pub type BranchId = (usize, RealmId);

#[derive(Default)]
pub struct Branches {
    pub losses: Vec<StationLoss>,
    /// Per realm, by number.
    commits: HashMap<RealmId, Vec<FinalCommit>>,
    pub positions: HashMap<EventId, Cursor>,
    /// The number of the first commit in the final log that was made after the loss.
    fork_numbers: HashMap<BranchId, u64>,
    /// Those of which the skipped holder has reported a commit before the reopening.
    held_branches: BTreeSet<BranchId>,
}

impl Branches {
    /// `records` holds positions instead of tokens.
    pub fn build(history: &HistoryIndex, records: &[Record]) -> Self {
        let mut branches = Self::default();
        for record in records {
            match record {
                Record::StationLoss(loss) => branches.losses.push(*loss),
                Record::FinalLog { realm, events } => {
                    let (commits, mut station) =
                        (branches.commits.entry(*realm).or_default(), OrganizationId::ZERO);
                    for event in events {
                        let action = history.events.get(&event.id).map(|sent| &sent.action);
                        if let Some(Action::RealmCreate(genesis)) = action {
                            station = genesis.station;
                        }
                        if event.cursor.commit_number == commits.len() as u64 {
                            let time_ms =
                                event.timestamp.saturating_sub(history.start_unix_time_ms);
                            commits
                                .push(FinalCommit { time: time_ms.saturating_mul(1_000), station });
                        }
                        if let Some(Action::RealmTransfer(transfer)) = action {
                            station = transfer.station;
                        }
                        branches.positions.insert(event.id, event.cursor);
                    }
                }
                _ => {}
            }
        }
        for (index, loss) in branches.losses.iter().enumerate() {
            for (realm, commits) in &branches.commits {
                let count = commits.partition_point(|commit| commit.time <= loss.interval.end);
                branches.fork_numbers.insert((index, *realm), count as u64);
            }
        }
        for record in records {
            let Record::Heads { node, interval, heads } = record else { continue };
            let organization = Some(history.get_node_organization(*node));
            let Some(index) = branches.losses.iter().position(|loss| {
                loss.skipped_holder == organization
                    && (loss.interval.start..=loss.interval.end).contains(&interval.end)
            }) else {
                continue;
            };
            for (realm, head) in heads {
                if branches.is_after_fork((index, *realm), head.commit_number) {
                    branches.held_branches.insert((index, *realm));
                }
            }
        }
        branches
    }

    pub fn has_final_log(&self, realm: RealmId) -> bool {
        self.commits.contains_key(&realm)
    }

    pub fn find_commit(&self, realm: RealmId, number: u64) -> Option<&FinalCommit> {
        self.commits.get(&realm)?.get(usize::try_from(number).ok()?)
    }

    /// Returns the first commit of the final log that was made after the loss of `branch`.
    pub fn find_successor(&self, branch: BranchId) -> Option<&FinalCommit> {
        self.find_commit(branch.1, *self.fork_numbers.get(&branch)?)
    }

    pub fn is_after_fork(&self, branch: BranchId, number: u64) -> bool {
        self.fork_numbers.get(&branch).is_some_and(|fork_number| number >= *fork_number)
    }

    /// Lists the branches that a skipped holder keeps, with that organization.
    pub fn list_divergences(&self) -> impl Iterator<Item = (BranchId, OrganizationId)> {
        let branches = self.held_branches.iter();
        branches.filter_map(|branch| Some((*branch, self.losses[branch.0].skipped_holder?)))
    }

    /// Returns the branch that one of `organizations` could be on during `interval`, besides the final
    /// log. Only a lost station has one, from its backup to its restart, and a holder that diverges.
    pub fn find_branch(
        &self,
        organizations: &[OrganizationId],
        realm: RealmId,
        interval: Interval,
    ) -> Option<BranchId> {
        let find_at = |time: Time| {
            self.losses.iter().enumerate().position(|(index, loss)| {
                let is_holder = loss.skipped_holder.is_some_and(|it| organizations.contains(&it))
                    && self.held_branches.contains(&(index, realm));
                let is_station = organizations.contains(&loss.station) && time < loss.interval.end;
                loss.interval.start <= time && (is_holder || is_station)
            })
        };
        Some((find_at(interval.end).or_else(|| find_at(interval.start))?, realm))
    }

    /// Lists, oldest first, the branches that `organizations` were on at the start of `interval` or
    /// after a loss within it. Losses with one backup overlap, so a request can span several.
    pub fn list_branches(
        &self,
        organizations: &[OrganizationId],
        realm: RealmId,
        interval: Interval,
    ) -> impl Iterator<Item = BranchId> {
        let loss_times = self.losses.iter().map(|loss| loss.interval.end);
        let loss_times = loss_times.filter(move |it| (interval.start..=interval.end).contains(it));
        [interval.start].into_iter().chain(loss_times).filter_map(move |time| {
            self.find_branch(organizations, realm, Interval { start: time, end: time })
        })
    }
}
