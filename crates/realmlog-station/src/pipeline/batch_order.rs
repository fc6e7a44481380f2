//! Keeps the order of a batch, the events of one client request, when it is submitted again.
//!
//! An event whose precondition failed can pass in a later attempt, behind the events that followed
//! it. The leader therefore refuses it once one of those is in the log. Only a batch that has such
//! an event before another of the same realm costs any lookup.

use std::cmp::Reverse;
use std::mem::take;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use realmlog_core::{VerifiedEntry, is_bug_planted};
use realmlog_protocol::{Action, Event, EventId, RealmId, Rejection, require};

use super::Lookup;
use super::receipts::EventKey;
use crate::errors::{build_overtaken_rejection, convert_ledger_error};
use crate::node::Node;
use crate::scheduling::Job;

/// The events that can be overtaken and are in a proposal that this leader has not yet applied.
pub(crate) type UndecidedEvents = Arc<Mutex<HashSet<EventId>>>;

/// Keeps the events of one proposal in [`UndecidedEvents`].
#[derive(Default)]
pub(super) struct UndecidedGuard(Option<(UndecidedEvents, Vec<EventId>)>);

impl UndecidedGuard {
    /// Moves those of `event_ids` that this guard keeps to a new one.
    pub fn split_off(&mut self, event_ids: impl Iterator<Item = EventId>) -> Self {
        let event_ids = HashSet::from_iter(event_ids);
        Self(self.0.as_mut().map(|(events, ids)| {
            (events.clone(), ids.extract_if(.., |id| event_ids.contains(id)).collect())
        }))
    }
}

impl Drop for UndecidedGuard {
    fn drop(&mut self) {
        if let Some((events, ids)) = &self.0 {
            let mut events = events.lock();
            ids.iter().for_each(|id| _ = events.remove(id));
        }
    }
}

/// Returns whether the action can be refused at one position and pass at a later one.
pub(crate) fn has_precondition(action: &Action) -> bool {
    !matches!(action, Action::MessagePost | Action::MessageEdit(_) | Action::RealmCreate(_))
}

fn split_batches<Stage>(jobs: &[Job<Stage>]) -> impl Iterator<Item = &[Job<Stage>]> {
    jobs.chunk_by(|left, right| left.slot.is_in_batch_of(&right.slot))
}

/// An event of a batch. One that cannot commit now can have committed in an earlier attempt.
struct BatchEvent {
    key: EventKey,
    /// Its index among the cycle's entries, unless it is a lookup.
    entry_index: Option<usize>,
    is_overtakable: bool,
}

/// Lists the events of one batch last first, given its entries from `offset` on and its `lookups`.
/// An entry is overtakable if it has a precondition and a later event of its realm.
fn list_batch_events(
    entries: &[Job<VerifiedEntry>],
    offset: usize,
    lookups: &[&Job<Lookup>],
) -> Vec<BatchEvent> {
    let entries = (offset..).zip(entries).map(|(index, Job { item, slot, .. })| {
        (slot.get_index(), EventKey::new(item.get_event(), item.get_event_id()), Some(index))
    });
    let lookups = lookups.iter().map(|job| (job.slot.get_index(), job.item.key, None));
    let mut events = Vec::from_iter(entries.chain(lookups));
    events.sort_by_key(|(index, ..)| Reverse(*index));
    let mut later_realms = HashSet::default();
    let build_event = |(_, key, entry_index): (_, EventKey, Option<_>)| {
        let has_successor = !later_realms.insert(key.realm);
        let is_overtakable = has_successor && key.has_precondition && entry_index.is_some();
        BatchEvent { key, entry_index, is_overtakable }
    };
    events.into_iter().map(build_event).collect()
}

/// Returns the length of each batch in a message, unless none has an event that can commit beside
/// another. `get_event` returns nothing for a job that cannot commit.
pub(super) fn list_batch_lengths<Stage>(
    jobs: &[Job<Stage>],
    get_event: fn(&Stage) -> Option<&Event>,
) -> Option<Vec<usize>> {
    split_batches(jobs)
        .any(|batch| batch.len() > 1 && batch.iter().any(|job| get_event(&job.item).is_some()))
        .then(|| split_batches(jobs).map(<[_]>::len).collect())
}

/// Removes the overtaken events from `jobs` and adds them to `lookups`. Answers a whole batch as
/// `unknown` while an earlier copy of it is undecided. Drop the result once the proposal is applied.
pub(super) fn refuse_overtaken_events(
    node: &Node,
    jobs: &mut Vec<Job<VerifiedEntry>>,
    lookups: &mut Vec<Job<Lookup>>,
) -> UndecidedGuard {
    let mut lookups_by_batch = HashMap::<_, Vec<_>>::default();
    for job in lookups.iter() {
        lookups_by_batch.entry(job.slot.get_batch_id()).or_default().push(job);
    }
    let (mut ids, mut offset) = (Vec::new(), 0);
    let (mut overtaken_indexes, mut failures) = (HashSet::default(), HashMap::default());
    for batch in split_batches(jobs) {
        let batch_id = batch[0].slot.get_batch_id();
        let batch_lookups = lookups_by_batch.get(&batch_id).map_or(&[][..], Vec::as_slice);
        if batch.len() + batch_lookups.len() > 1
            && batch.iter().any(|job| has_precondition(&job.item.get_event().action))
            && !is_bug_planted("overtake_in_repeated_batch")
        {
            let events = list_batch_events(batch, offset, batch_lookups);
            match mark_undecided(node, &events, &mut ids)
                .and_then(|()| list_overtaken(node, &events))
            {
                Ok(indexes) => overtaken_indexes.extend(indexes),
                Err(failure) => _ = failures.insert(batch_id, failure),
            }
        }
        offset += batch.len();
    }
    if !overtaken_indexes.is_empty() {
        for (index, job) in take(jobs).into_iter().enumerate() {
            match overtaken_indexes.contains(&index) {
                false => jobs.push(job),
                true => lookups.push(job.map_item(|entry| {
                    Lookup::new(
                        entry.get_event(),
                        entry.get_event_id(),
                        build_overtaken_rejection(),
                    )
                })),
            }
        }
    }
    if !failures.is_empty() {
        // The lookups fail too, so that the retry still holds them.
        reject_failed_batches(jobs, &failures);
        reject_failed_batches(lookups, &failures);
    }
    UndecidedGuard((!ids.is_empty()).then(|| (node.undecided_events.clone(), ids)))
}

fn reject_failed_batches<Stage>(
    jobs: &mut Vec<Job<Stage>>,
    failures: &HashMap<(usize, u32), Rejection>,
) {
    for job in take(jobs) {
        match failures.get(&job.slot.get_batch_id()) {
            Some(failure) => job.slot.send_rejection(failure.clone()),
            None => jobs.push(job),
        }
    }
}

/// It precedes the search of the log, so that an earlier copy is seen in one of the two.
fn mark_undecided(
    node: &Node,
    events: &[BatchEvent],
    marked_ids: &mut Vec<EventId>,
) -> Result<(), Rejection> {
    let ids = events.iter().filter(|event| event.is_overtakable).map(|event| event.key.event_id);
    if ids.clone().next().is_none() {
        return Ok(());
    }
    let mut undecided = node.undecided_events.lock();
    require!(
        !ids.clone().any(|id| undecided.contains(&id)),
        StationUnavailable,
        "an earlier copy of this batch is still being ordered"
    );
    // A proposal that has failed is decided before its node counts as the leader again.
    node.require_leadership()?;
    marked_ids.extend(ids.filter(|id| undecided.insert(*id)));
    Ok(())
}

/// Returns the indexes of the overtakable entries behind which the log has an event of their realm.
fn list_overtaken(node: &Node, events: &[BatchEvent]) -> Result<Vec<usize>, Rejection> {
    let mut remaining_counts = HashMap::<RealmId, usize>::default();
    for event in events.iter().filter(|event| event.is_overtakable) {
        *remaining_counts.entry(event.key.realm).or_default() += 1;
    }
    let (mut committed_realms, mut overtaken) = (HashSet::default(), Vec::new());
    for BatchEvent { key, entry_index, is_overtakable } in events {
        let Some(remaining_count) = remaining_counts.get_mut(&key.realm) else { continue };
        *remaining_count -= usize::from(*is_overtakable);
        if committed_realms.contains(&key.realm) {
            overtaken.extend(entry_index.filter(|_| *is_overtakable));
        } else if *remaining_count > 0
            // During a takeover only the mirror has the former station's commits.
            && let Some(ledger) = node.ledgers.select_ledger(&key.realm)
        {
            let found = ledger.find_event_after(&key.realm, &key.event_id, key.basis.commit_number);
            committed_realms.extend(found.map_err(convert_ledger_error)?.map(|_| key.realm));
        }
    }
    Ok(overtaken)
}
