//! Keeps the order of a batch, the events of one client request, when it is submitted again.
//!
//! An event whose precondition failed can pass in a later attempt, behind the events that followed
//! it. The leader therefore refuses it once one of those is in the log. Only a batch that has such
//! an event before another of the same realm costs any lookup.

use std::sync::Arc;

use foldhash::HashSet;
use parking_lot::Mutex;
use realmlog_core::{VerifiedEntry, is_bug_planted};
use realmlog_protocol::{Action, Event, EventId, RealmId, Rejection, require};

use super::Lookup;
use crate::errors::{build_overtaken_rejection, convert_ledger_error};
use crate::node::Node;
use crate::scheduling::Job;

/// The events that can be overtaken and are in a proposal that this leader has not yet applied.
pub(crate) type UndecidedEvents = Arc<Mutex<HashSet<EventId>>>;

/// Keeps the events of one proposal in [`UndecidedEvents`].
#[derive(Default)]
pub(super) struct UndecidedGuard(Option<(UndecidedEvents, Vec<EventId>)>);

impl Drop for UndecidedGuard {
    fn drop(&mut self) {
        if let Some((events, ids)) = &self.0 {
            let mut events = events.lock();
            ids.iter().for_each(|id| _ = events.remove(id));
        }
    }
}

/// Returns whether the action can be refused at one position and pass at a later one.
pub(super) fn has_precondition(action: &Action) -> bool {
    !matches!(action, Action::MessagePost | Action::MessageEdit(_) | Action::RealmCreate(_))
}

fn split_batches<Stage>(jobs: &[Job<Stage>]) -> impl Iterator<Item = &[Job<Stage>]> {
    jobs.chunk_by(|left, right| left.slot.is_in_batch_of(&right.slot))
}

/// Lists, last first, the indexes of the events that have a precondition and a later event of their
/// realm. `get_event` returns nothing for a job that cannot commit.
fn list_overtakable<'a, Stage>(
    batch: &'a [Job<Stage>],
    get_event: impl Fn(&'a Stage) -> Option<&'a Event>,
) -> Vec<usize> {
    let events = batch.iter().enumerate().filter_map(|(i, job)| Some((i, get_event(&job.item)?)));
    if batch.len() < 2 || !events.clone().any(|(_, event)| has_precondition(&event.action)) {
        return Vec::new();
    }
    let mut later_realms = HashSet::default();
    let is_overtakable = |(_, event): &(usize, &Event)| {
        !later_realms.insert(event.realm) && has_precondition(&event.action)
    };
    events.rev().filter(is_overtakable).map(|(index, _)| index).collect()
}

/// Returns the length of each batch in a message, unless their order needs no protection.
pub(super) fn list_batch_lengths<Stage>(
    jobs: &[Job<Stage>],
    get_event: fn(&Stage) -> Option<&Event>,
) -> Option<Vec<usize>> {
    split_batches(jobs)
        .any(|batch| !list_overtakable(batch, |item| get_event(item)).is_empty())
        .then(|| split_batches(jobs).map(<[_]>::len).collect())
}

/// Removes the overtaken events from `jobs` and adds them to `lookups`. Answers a whole batch as
/// `unknown` while an earlier copy of it is undecided. Drop the result once the proposal is applied.
pub(super) fn refuse_overtaken_events(
    node: &Node,
    jobs: &mut Vec<Job<VerifiedEntry>>,
    lookups: &mut Vec<Job<Lookup>>,
) -> UndecidedGuard {
    let (mut ids, mut offset) = (Vec::new(), 0);
    // Per removed job, its index and the failure of its whole batch, if any.
    let mut removals = Vec::new();
    for batch in split_batches(jobs) {
        let overtakable = list_overtakable(batch, |entry| Some(entry.get_event()));
        if !overtakable.is_empty() && !is_bug_planted("overtake_in_repeated_batch") {
            let overtaken = mark_undecided(node, batch, &overtakable, &mut ids)
                .and_then(|()| list_overtaken(node, batch, &overtakable));
            match overtaken {
                Ok(indexes) => removals.extend(indexes.iter().rev().map(|i| (offset + i, None))),
                Err(failure) => removals
                    .extend((offset..offset + batch.len()).map(|i| (i, Some(failure.clone())))),
            }
        }
        offset += batch.len();
    }
    if !removals.is_empty() {
        let mut removals = removals.into_iter().peekable();
        for (index, job) in std::mem::take(jobs).into_iter().enumerate() {
            match removals.next_if(|(removed_index, _)| *removed_index == index) {
                None => jobs.push(job),
                Some((_, Some(failure))) => job.slot.send_rejection(failure),
                Some((_, None)) => lookups.push(job.map_item(|entry| {
                    Lookup::new(
                        entry.get_event(),
                        entry.get_event_id(),
                        build_overtaken_rejection(),
                    )
                })),
            }
        }
    }
    UndecidedGuard((!ids.is_empty()).then(|| (node.undecided_events.clone(), ids)))
}

/// It precedes the search of the log, so that an earlier copy is seen in one of the two.
fn mark_undecided(
    node: &Node,
    batch: &[Job<VerifiedEntry>],
    overtakable: &[usize],
    marked_ids: &mut Vec<EventId>,
) -> Result<(), Rejection> {
    let ids = overtakable.iter().map(|index| batch[*index].item.get_event_id());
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

/// Returns, last first, those of `overtakable` behind which the log has an event of their realm.
fn list_overtaken(
    node: &Node,
    batch: &[Job<VerifiedEntry>],
    overtakable: &[usize],
) -> Result<Vec<usize>, Rejection> {
    let (mut committed_realms, mut overtaken) = (HashSet::<RealmId>::default(), Vec::new());
    let get_realm = |index: &usize| batch[*index].item.get_event().realm;
    let realms: HashSet<_> = overtakable.iter().map(get_realm).collect();
    let mut remaining = overtakable.iter().copied().peekable();
    for (index, Job { item: entry, .. }) in batch.iter().enumerate().rev() {
        let Event { realm, basis, .. } = &**entry.get_event();
        let is_behind_commit = committed_realms.contains(realm);
        overtaken.extend(remaining.next_if_eq(&index).filter(|_| is_behind_commit));
        if remaining.peek().is_none() {
            break;
        }
        // During a takeover only the mirror has the former station's commits.
        if !is_behind_commit
            && realms.contains(realm)
            && let Some(ledger) = node.ledgers.select_ledger(realm)
        {
            let found = ledger.find_event_after(realm, &entry.get_event_id(), basis.commit_number);
            committed_realms.extend(found.map_err(convert_ledger_error)?.map(|_| *realm));
        }
    }
    Ok(overtaken)
}
