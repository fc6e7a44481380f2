//! Refuses the events of a repeated batch behind which the log already has a later one of their realm.

use foldhash::{HashMap, HashSet};
use realmlog_engine::sequencer::{
    Answers, BatchEvent, BatchId, Job, Lookup, OrderedBatch, ReadyJobs, build_overtaken_rejection,
};
use realmlog_protocol::{RealmId, Rejection, require};

use crate::errors::convert_ledger_error;
use crate::node::Node;

/// Turns the overtaken entries of `batches` into lookups. Answers a whole batch as `unknown` while an
/// earlier copy of it is undecided.
pub(super) fn refuse_overtaken_events(
    node: &Node,
    ReadyJobs { entries, lookups, .. }: &mut ReadyJobs,
    batches: &[OrderedBatch],
    answers: &mut Answers,
) {
    let (mut overtaken_events, mut failures) = (HashSet::default(), HashMap::default());
    for batch in batches {
        match list_overtaken_indexes(node, batch) {
            Ok(indexes) => overtaken_events.extend(indexes.into_iter().map(|it| (batch.id, it))),
            Err(failure) => _ = failures.insert(batch.id, failure),
        }
    }
    if !overtaken_events.is_empty() {
        let overtaken_jobs = entries.extract_if(.., |Job { slot, .. }| {
            overtaken_events.contains(&(slot.get_batch_id(), slot.get_index()))
        });
        let refuse_entry = |entry| {
            let mut lookup = Lookup::from_entry(&entry, build_overtaken_rejection());
            lookup.mark_overtaken();
            lookup
        };
        lookups.extend(overtaken_jobs.map(|job| job.map_item(refuse_entry)));
    }
    if !failures.is_empty() {
        // The lookups fail too, so that the retry still holds them.
        reject_failed_batches(entries, &failures, answers);
        reject_failed_batches(lookups, &failures, answers);
    }
}

fn reject_failed_batches<Stage>(
    jobs: &mut Vec<Job<Stage>>,
    failures: &HashMap<BatchId, Rejection>,
    answers: &mut Answers,
) {
    for job in jobs.extract_if(.., |job| failures.contains_key(&job.slot.get_batch_id())) {
        let failure = failures[&job.slot.get_batch_id()].clone();
        answers.reject_slot(job.slot, failure);
    }
}

/// Returns the indexes of the overtakable entries behind which the log has an event of their realm.
fn list_overtaken_indexes(node: &Node, batch: &OrderedBatch) -> Result<Vec<u32>, Rejection> {
    require!(
        !batch.has_undecided_copy,
        StationUnavailable,
        "an earlier copy of this batch is still being ordered"
    );
    // A proposal that has failed is decided before its node counts as the leader again.
    node.require_leadership()?;
    let mut remaining_counts = HashMap::<RealmId, usize>::default();
    for event in batch.events.iter().filter(|event| event.is_overtakable) {
        *remaining_counts.entry(event.key.realm).or_default() += 1;
    }
    let (mut committed_realms, mut overtaken) = (HashSet::default(), Vec::new());
    for BatchEvent { key, index, is_overtakable } in &batch.events {
        let Some(remaining_count) = remaining_counts.get_mut(&key.realm) else { continue };
        *remaining_count -= usize::from(*is_overtakable);
        if committed_realms.contains(&key.realm) {
            overtaken.extend(is_overtakable.then_some(*index));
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
