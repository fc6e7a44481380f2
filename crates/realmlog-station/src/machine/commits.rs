//! Turns the entries of one proposal into one commit per realm, or more after a final action.

use foldhash::HashMap;
use realmlog_ledger::{LedgerBatch, LedgerError};
use realmlog_protocol::{OrganizationId, RealmId};

use super::{Applied, EntryPosition, EntryWithBody, Machine};

/// Commits whose state is brought into the processor's cache together. More would evict each other.
const PREFETCHED_GROUP_COUNT: usize = 48;
const MAX_PREFETCHED_ENTRIES: usize = 512;

/// The entries of one future commit.
struct Group {
    realm: RealmId,
    /// The index of each entry in its proposal.
    indexes: Vec<usize>,
    entries: Vec<EntryWithBody>,
}

impl Machine {
    /// Commits those of `entries` whose verdict in `applied` is not yet a refusal.
    pub(super) fn build_commits(
        &self,
        batch: &mut LedgerBatch<'_>,
        entries: Vec<EntryWithBody>,
        applied: &mut Applied,
    ) -> Result<(), LedgerError> {
        let mut groups = group_entries(entries, |index| applied.entry_verdicts[index].is_ok());
        for chunk in groups.chunks_mut(PREFETCHED_GROUP_COUNT) {
            let entries = chunk.iter().flat_map(|group| &group.entries).map(|(entry, _)| entry);
            self.ledger.prefetch_entries(entries.take(MAX_PREFETCHED_ENTRIES));
            chunk.iter_mut().try_for_each(|group| self.commit_group(batch, group, applied))?;
        }
        self.counters.commits_built.add(applied.commits.len());
        self.counters.events_committed.add(applied.entry_verdicts.iter().flatten().count());
        Ok(())
    }

    fn commit_group(
        &self,
        batch: &mut LedgerBatch<'_>,
        group: &mut Group,
        applied: &mut Applied,
    ) -> Result<(), LedgerError> {
        let (realm, entries) = (group.realm, std::mem::take(&mut group.entries));
        self.load_frontier_logs(
            &realm,
            entries.iter().map(|(entry, _)| entry.get_entry().admission.checkpoint.organization),
        )?;
        let handoff = self.shared.state.read().handoffs.get(&realm).cloned();
        let outcome = batch.build_commit(
            &realm,
            &self.organization,
            applied.time,
            handoff.as_ref(),
            entries,
        )?;
        if handoff.is_some() && outcome.commit.is_some() {
            self.shared.state.write().handoffs.remove(&realm);
        }
        if let Some(genesis) =
            outcome.commit.iter().find(|applied| applied.commit.get_header().number == 0)
        {
            let creator = genesis.commit.get_entries()[0].get_bundle().get_organization();
            *self.shared.state.write().created_realm_counts.entry(creator).or_default() += 1;
        }
        let commit_index = applied.commits.len();
        for (index, verdict) in group.indexes.iter().zip(outcome.verdicts) {
            applied.entry_verdicts[*index] =
                verdict.map(|entry_index| EntryPosition { commit_index, entry_index });
        }
        applied.commits.extend(outcome.commit);
        Ok(())
    }

    /// Caches the revocation logs of the realm's frontiers, which a restart has dropped.
    pub(super) fn load_frontier_logs(
        &self,
        realm: &RealmId,
        organizations: impl Iterator<Item = OrganizationId>,
    ) -> Result<(), LedgerError> {
        let cache = self.ledger.get_evidence_cache();
        let missing_ids = self.ledger.read_state(realm, |state| {
            let frontiers =
                organizations.filter_map(|organization| state.get_frontier(&organization));
            frontiers
                .map(|frontier| frontier.checkpoint.revocation_hash)
                .filter(|id| !cache.contains(id))
                .collect::<Vec<_>>()
        });
        missing_ids.iter().flatten().try_for_each(|id| self.load_evidence(id))
    }
}

/// Groups the entries whose index satisfies `is_included`. A realm's groups are in order.
fn group_entries(entries: Vec<EntryWithBody>, is_included: impl Fn(usize) -> bool) -> Vec<Group> {
    let mut groups = Vec::<Group>::new();
    let mut open_groups = HashMap::<RealmId, usize>::default();
    let mut group_indexes = vec![None; entries.len()];
    for (index, (entry, _)) in entries.iter().enumerate().filter(|(index, _)| is_included(*index)) {
        let realm = entry.get_event().get_target_realm(entry.get_event_id());
        let group_index = *open_groups.entry(realm).or_insert_with(|| {
            groups.push(Group { realm, indexes: Vec::new(), entries: Vec::new() });
            groups.len() - 1
        });
        if entry.get_event().action.is_final() {
            open_groups.remove(&realm);
        }
        groups[group_index].indexes.push(index);
        group_indexes[index] = Some(group_index);
    }
    // Entries are large, so each moves only once, into a list of the right size.
    groups.iter_mut().for_each(|group| group.entries.reserve_exact(group.indexes.len()));
    for (entry, group_index) in entries.into_iter().zip(group_indexes) {
        if let Some(group_index) = group_index {
            groups[group_index].entries.push(entry);
        }
    }
    groups
}
