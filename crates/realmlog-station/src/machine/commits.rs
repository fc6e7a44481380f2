//! Turns the entries of one proposal into one commit per realm, or more after a final action.
//!
//! Realms do not affect each other, so a large proposal is split by realm over the pool's threads.
//! Only the order of records in the ledger's files then differs between replicas.

use std::sync::Arc;

use foldhash::HashMap;
use realmlog_ledger::{AppliedCommit, LedgerBatch, LedgerError};
use realmlog_protocol::{OrganizationId, RealmId, Rejection, Timestamp};

use super::{Applied, EntryPosition, EntryWithBody, Machine};

/// Commits whose state is brought into the processor's cache together. More would evict each other.
const PREFETCHED_GROUP_COUNT: usize = 48;
const MAX_PREFETCHED_ENTRIES: usize = 512;
/// Fewer entries than this do not repay waking another thread.
const MIN_ENTRIES_PER_SHARD: usize = 64;

/// The entries of one future commit, and then its result.
struct Group {
    realm: RealmId,
    /// The index of each entry in its proposal.
    indexes: Vec<usize>,
    entries: Vec<EntryWithBody>,
    verdicts: Vec<Result<u32, Rejection>>,
    commit: Option<Arc<AppliedCommit>>,
}

impl Machine {
    /// Commits those of `entries` whose verdict in `applied` is not yet a refusal.
    pub(super) fn build_commits<'a>(
        &'a self,
        batch: &mut LedgerBatch<'a>,
        entries: Vec<EntryWithBody>,
        applied: &mut Applied,
    ) -> Result<(), LedgerError> {
        let thread_count =
            rayon_core::current_thread_index().map_or(1, |_| rayon_core::current_num_threads());
        let shard_count = (entries.len() / MIN_ENTRIES_PER_SHARD).clamp(1, thread_count);
        let entries = entries
            .into_iter()
            .enumerate()
            .filter(|(index, _)| applied.entry_verdicts[*index].is_ok());
        let (mut shards, time) = (group_entries(entries, shard_count), applied.time);
        if let [groups] = &mut shards[..] {
            self.commit_groups(batch, groups, time)?;
        } else if !shards.is_empty() {
            let mut outputs: Vec<_> =
                shards.iter().map(|_| (self.ledger.begin_batch(), Ok(()))).collect();
            rayon_core::scope(|scope| {
                for (groups, (batch, result)) in shards.iter_mut().zip(&mut outputs) {
                    scope.spawn(move |_| *result = self.commit_groups(batch, groups, time));
                }
            });
            for (shard_batch, result) in outputs {
                result.map(|()| batch.append_batch(shard_batch))?;
            }
        }
        for Group { indexes, verdicts, commit, .. } in shards.into_iter().flatten() {
            let commit_index = applied.commits.len();
            for (index, verdict) in indexes.into_iter().zip(verdicts) {
                applied.entry_verdicts[index] =
                    verdict.map(|entry_index| EntryPosition { commit_index, entry_index });
            }
            applied.commits.extend(commit);
        }
        self.counters.commits_built.add(applied.commits.len());
        self.counters.events_committed.add(applied.entry_verdicts.iter().flatten().count());
        Ok(())
    }

    fn commit_groups(
        &self,
        batch: &mut LedgerBatch<'_>,
        groups: &mut [Group],
        time: Timestamp,
    ) -> Result<(), LedgerError> {
        for chunk in groups.chunks_mut(PREFETCHED_GROUP_COUNT) {
            let entries = chunk.iter().flat_map(|group| &group.entries).map(|(entry, _)| entry);
            self.ledger.prefetch_entries(entries.take(MAX_PREFETCHED_ENTRIES));
            chunk.iter_mut().try_for_each(|group| self.commit_group(batch, group, time))?;
        }
        Ok(())
    }

    fn commit_group(
        &self,
        batch: &mut LedgerBatch<'_>,
        group: &mut Group,
        time: Timestamp,
    ) -> Result<(), LedgerError> {
        let (realm, entries) = (group.realm, std::mem::take(&mut group.entries));
        self.load_frontier_logs(
            &realm,
            entries.iter().map(|(entry, _)| entry.get_entry().admission.checkpoint.organization),
        )?;
        let handoff = self.shared.state.read().handoffs.get(&realm).cloned();
        let outcome =
            batch.build_commit(&realm, &self.organization, time, handoff.as_ref(), entries)?;
        if handoff.is_some() && outcome.commit.is_some() {
            self.shared.state.write().handoffs.remove(&realm);
        }
        (group.verdicts, group.commit) = (outcome.verdicts, outcome.commit);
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

/// Returns up to `shard_count` non-empty lists of groups. All groups of a realm are in one, in order.
fn group_entries(
    entries: impl Iterator<Item = (usize, EntryWithBody)>,
    shard_count: usize,
) -> Vec<Vec<Group>> {
    let mut shards: Vec<Vec<Group>> = (0..shard_count).map(|_| Vec::new()).collect();
    // For each realm, its shard and the index of the group that still takes entries.
    let mut positions = HashMap::<RealmId, (usize, Option<usize>)>::default();
    positions.reserve(entries.size_hint().1.unwrap_or(0));
    for (index, entry) in entries {
        let (event, next_shard) = (entry.0.get_event(), positions.len() % shard_count);
        let realm = event.get_target_realm(entry.0.get_event_id());
        let (shard, open_group) = positions.entry(realm).or_insert((next_shard, None));
        let groups = &mut shards[*shard];
        let group_index = *open_group.get_or_insert_with(|| {
            let (indexes, entries) = (Vec::with_capacity(1), Vec::with_capacity(1));
            groups.push(Group { realm, indexes, entries, verdicts: Vec::new(), commit: None });
            groups.len() - 1
        });
        if event.action.is_final() {
            *open_group = None;
        }
        groups[group_index].indexes.push(index);
        groups[group_index].entries.push(entry);
    }
    shards.truncate(positions.len());
    shards
}
