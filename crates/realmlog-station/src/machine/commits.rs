//! Turns the entries of one proposal into one commit per realm, or more after a final action.

use foldhash::{HashMap, HashMapExt};
use realmlog_ledger::{AppliedCommit, CommitInput, LedgerBatch, LedgerError};
use realmlog_protocol::RealmId;

use super::{Applied, EntryPosition, EntryWithBody, Machine};

/// An entry's index in its proposal, and the index of its group.
type GroupedEntry = (usize, usize);

impl Machine {
    /// Commits those of `entries` whose verdict in `applied` is not yet a refusal.
    pub(super) fn build_commits(
        &self,
        batch: &mut LedgerBatch<'_>,
        entries: Vec<EntryWithBody>,
        applied: &mut Applied,
    ) -> Result<(), LedgerError> {
        let (mut groups, grouped_entries) =
            group_entries(entries, |index| applied.entry_verdicts[index].is_ok());
        let state = self.shared.state.read();
        for group in &mut groups {
            group.handoff = state.handoffs.get(&group.realm).cloned().map(Box::new);
        }
        drop(state);
        let mut verdicts_by_group = Vec::with_capacity(groups.len());
        applied.commits.reserve(groups.len());
        for outcome in batch.build_commits(&self.organization, applied.time, groups)? {
            verdicts_by_group.push((applied.commits.len(), outcome.verdicts.into_iter()));
            if let Some(commit) = outcome.commit {
                self.account_for_commit(&commit);
                applied.commits.push(commit);
            }
        }
        for (index, group_index) in grouped_entries {
            let (commit_index, ref mut verdicts) = verdicts_by_group[group_index];
            let verdict = verdicts.next().expect("each entry of a group has a verdict");
            applied.entry_verdicts[index] =
                verdict.map(|entry_index| EntryPosition { commit_index, entry_index });
        }
        self.counters.commits_built.add(applied.commits.len());
        self.counters.events_committed.add(applied.entry_verdicts.iter().flatten().count());
        Ok(())
    }

    fn account_for_commit(&self, AppliedCommit { commit, .. }: &AppliedCommit) {
        if commit.get_handoff().is_some() {
            self.shared.state.write().handoffs.remove(&commit.get_header().realm);
        }
        if commit.get_header().number == 0 {
            let creator = commit.get_entries()[0].get_bundle().get_organization();
            *self.shared.state.write().created_realm_counts.entry(creator).or_default() += 1;
        }
    }
}

/// Groups the entries whose index satisfies `is_included`. A realm's groups are in order.
fn group_entries(
    entries: Vec<EntryWithBody>,
    is_included: impl Fn(usize) -> bool,
) -> (Vec<CommitInput>, Vec<GroupedEntry>) {
    let mut groups = Vec::<CommitInput>::with_capacity(entries.len());
    let mut open_groups = HashMap::<RealmId, usize>::with_capacity(entries.len());
    let mut grouped_entries = Vec::with_capacity(entries.len());
    for (index, (entry, body)) in entries.into_iter().enumerate() {
        if !is_included(index) {
            continue;
        }
        let realm = entry.get_event().get_target_realm(entry.get_event_id());
        let group_index = *open_groups.entry(realm).or_insert_with(|| {
            let (entries, bodies) = (Vec::with_capacity(1), Vec::with_capacity(1));
            groups.push(CommitInput { realm, handoff: None, entries, bodies });
            groups.len() - 1
        });
        if entry.get_event().action.is_final() {
            open_groups.remove(&realm);
        }
        groups[group_index].entries.push(entry);
        groups[group_index].bodies.push(body);
        grouped_entries.push((index, group_index));
    }
    (groups, grouped_entries)
}
