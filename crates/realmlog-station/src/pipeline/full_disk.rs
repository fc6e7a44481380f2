//! Selects the entries that a station with a full disk still orders.

use foldhash::HashSet;
use realmlog_consensus::{ConsensusError, Priority};
use realmlog_core::VerifiedEntry;

use crate::node::Node;
use crate::scheduling::{Job, estimate_job_bytes};

/// Returns which of `jobs` to propose, and the priority of their proposal. It is the first of these
/// selections that has room: the erasures with the events that a removal follows, the erasures, or
/// the removals.
pub(super) fn select_entries(node: &Node, jobs: &[Job<VerifiedEntry>]) -> (Vec<bool>, Priority) {
    let removals = Vec::from_iter(jobs.iter().map(|job| is_valid_removal(node, &job.item)));
    let erasures = Vec::from_iter(jobs.iter().map(|job| job.item.get_event().action.is_erasure()));
    // A request keeps its order in a realm, so its removal can commit only with the events before it.
    let (mut with_predecessors, mut removal_keys) = (erasures.clone(), HashSet::default());
    for (index, job) in jobs.iter().enumerate().rev() {
        let key = (job.slot.get_batch_id(), job.item.get_event().realm);
        removal_keys.extend(removals[index].then_some(key));
        with_predecessors[index] |= removal_keys.contains(&key);
    }
    let has_room = |selection: &Vec<bool>| {
        let selected = jobs.iter().zip(selection).filter(|(_, is_selected)| **is_selected);
        let byte_count = estimate_job_bytes(selected.map(|(job, _)| job));
        node.consensus.check_disk_space(Priority::Erasure, byte_count)
            != Err(ConsensusError::DiskFull)
    };
    match [with_predecessors, erasures].into_iter().find(has_room) {
        Some(selection) if selection != removals => (selection, Priority::Erasure),
        _ => (removals, Priority::Removal),
    }
}

/// Returns whether `entry` would end a membership now, which bounds the number of such entries.
fn is_valid_removal(node: &Node, entry: &VerifiedEntry) -> bool {
    let event = entry.get_event();
    event.action.is_removal() && {
        let time = node.consensus.get_status().time_ms;
        let verdict =
            node.ledgers.governed.read_state_with_history(&event.realm, |state, history| {
                state.check_event(event, entry.get_bundle(), time, history).is_ok()
            });
        verdict.unwrap_or(false)
    }
}
