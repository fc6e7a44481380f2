//! Selects the entries that a station with a full disk still orders.

use realmlog_consensus::{ConsensusError, Priority};
use realmlog_core::VerifiedEntry;
use realmlog_engine::sequencer::{Job, estimate_job_bytes};

use crate::node::Node;

/// Returns which of `jobs` to propose, and the priority of their proposal: the erasures if they have
/// room, and otherwise the valid removals.
pub(super) fn select_entries(node: &Node, jobs: &[Job<VerifiedEntry>]) -> (Vec<bool>, Priority) {
    let removals = Vec::from_iter(jobs.iter().map(|job| is_valid_removal(node, &job.item)));
    let erasures = Vec::from_iter(jobs.iter().map(|job| job.item.get_event().action.is_erasure()));
    let selected = jobs.iter().zip(&erasures).filter(|(_, is_erasure)| **is_erasure);
    let byte_count = estimate_job_bytes(selected.map(|(job, _)| job));
    let has_room = node.consensus.check_disk_space(Priority::Erasure, byte_count)
        != Err(ConsensusError::DiskFull);
    if has_room && erasures != removals {
        (erasures, Priority::Erasure)
    } else {
        (removals, Priority::Removal)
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
