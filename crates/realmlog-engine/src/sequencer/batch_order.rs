//! Keeps the order of a batch, the events of one client request, when it is submitted again.
//!
//! An event whose precondition failed can pass in a later attempt, behind the events that followed
//! it. The leader therefore refuses it once one of those is in the log, and lets only one copy of
//! such a batch be undecided at a time. A full station also lets a removal overtake events without a
//! precondition. Only a batch that has an overtakable event costs any lookup.

use std::cmp::Reverse;

use foldhash::{HashMap, HashSet};
use realmlog_core::{VerifiedEntry, is_bug_planted};
use realmlog_protocol::{Action, EventId};

use super::{BatchId, EventKey, Job, Lookup, ReadyJobs, Slot, has_precondition};

/// Returns whether a full station may order `entry` without the earlier events of its batch. The
/// signer must keep the membership with which it can submit those again.
pub fn may_overtake_content(entry: &VerifiedEntry) -> bool {
    let signer = || entry.get_bundle().get_identity();
    match &entry.get_event().action {
        Action::MemberRemove { member } => *member != signer(),
        Action::OrganizationRemove { organization } => *organization != signer().organization,
        _ => false,
    }
}

/// An event of a batch. One that cannot commit now can have committed in an earlier attempt.
pub struct BatchEvent {
    pub key: EventKey,
    /// Its index in its request.
    pub index: u32,
    /// Whether it is an entry without which a later event of its realm can have committed.
    pub is_overtakable: bool,
}

/// A batch with an overtakable event.
pub struct OrderedBatch {
    pub id: BatchId,
    /// Last first.
    pub events: Vec<BatchEvent>,
    /// Whether an earlier copy is not yet decided, so that the log cannot tell what it overtakes.
    pub has_undecided_copy: bool,
}

#[derive(Default)]
struct UndecidedBatch {
    event_ids: Vec<EventId>,
    unanswered_count: usize,
}

/// The overtakable events of the batches that are being ordered.
#[derive(Default)]
pub(super) struct UndecidedEvents {
    event_ids: HashSet<EventId>,
    batches: HashMap<BatchId, UndecidedBatch>,
}

impl UndecidedEvents {
    /// Lists the batches of `jobs` that need a search of the log, and counts them as undecided until
    /// they are answered. That precedes the search, so that an earlier copy is seen in one of the two.
    pub fn register_batches(&mut self, jobs: &mut ReadyJobs) -> Vec<OrderedBatch> {
        let mut lookups_by_batch = HashMap::<_, Vec<_>>::default();
        for job in &mut jobs.lookups {
            lookups_by_batch.entry(job.slot.batch_id).or_default().push(job);
        }
        let mut ordered_batches = Vec::new();
        for entries in
            jobs.entries.chunk_by_mut(|left, right| left.slot.is_in_batch_of(&right.slot))
        {
            let id = entries[0].slot.batch_id;
            let lookups = lookups_by_batch.get_mut(&id).map_or(&mut [][..], Vec::as_mut_slice);
            if entries.len() + lookups.len() == 1
                || !(entries.iter().any(|job| has_precondition(&job.item.get_event().action))
                    || lookups.iter().any(|job| job.item.key.has_precondition))
                || is_bug_planted("overtake_in_repeated_batch")
            {
                continue;
            }
            let events = list_batch_events(entries, lookups);
            let overtakable_events = events.iter().filter(|event| event.is_overtakable);
            let event_ids = Vec::from_iter(overtakable_events.map(|event| event.key.event_id));
            if event_ids.is_empty() {
                continue;
            }
            let has_undecided_copy = event_ids.iter().any(|id| self.event_ids.contains(id));
            if !has_undecided_copy {
                self.event_ids.extend(&event_ids);
                let batch = self.batches.entry(id).or_default();
                batch.event_ids.extend(event_ids);
                let lookup_slots = lookups.iter_mut().map(|job| &mut job.slot);
                for slot in entries.iter_mut().map(|job| &mut job.slot).chain(lookup_slots) {
                    batch.unanswered_count += usize::from(!slot.is_undecided);
                    slot.is_undecided = true;
                }
            }
            ordered_batches.push(OrderedBatch { id, events, has_undecided_copy });
        }
        ordered_batches
    }

    pub fn record_answer(&mut self, slot: &Slot) {
        if slot.is_undecided
            && let Some(batch) = self.batches.get_mut(&slot.batch_id)
        {
            batch.unanswered_count -= 1;
            if batch.unanswered_count == 0 {
                batch.event_ids.iter().for_each(|id| _ = self.event_ids.remove(id));
                self.batches.remove(&slot.batch_id);
            }
        }
    }
}

fn list_batch_events(
    entries: &[Job<VerifiedEntry>],
    lookups: &[&mut Job<Lookup>],
) -> Vec<BatchEvent> {
    let entries = entries
        .iter()
        .map(|job| (job.slot.index, EventKey::from_entry(&job.item), Some(&job.item)));
    let lookups = lookups.iter().map(|job| (job.slot.index, job.item.key, None));
    let mut events = Vec::from_iter(entries.chain(lookups));
    events.sort_by_key(|(index, ..)| Reverse(*index));
    // For each realm with a later event, whether one of those can have overtaken content.
    let mut later_realms = HashMap::default();
    let build_event = |(index, key, entry): (_, EventKey, Option<&VerifiedEntry>)| {
        let has_later_removal = later_realms.get(&key.realm).copied();
        // A lookup has no action, so each one with a precondition counts as a removal.
        let is_removal = entry.map_or(key.has_precondition, may_overtake_content);
        *later_realms.entry(key.realm).or_default() |= is_removal;
        let is_overtakable = entry.is_some()
            && has_later_removal.is_some_and(|has_removal| has_removal || key.has_precondition);
        BatchEvent { key, index, is_overtakable }
    };
    events.into_iter().map(build_event).collect()
}
