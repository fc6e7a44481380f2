//! Orders the entries of this station's realms with one Raft proposal per cycle.

use realmlog_consensus::Priority;
use realmlog_core::VerifiedEntry;
use realmlog_protocol::reject;

use super::Lookup;
use super::receipts::{EventKey, answer_events};
use crate::machine::Proposal;
use crate::node::Node;
use crate::replication::EvidenceCollector;
use crate::scheduling::{CyclePermit, Job, reject_jobs};

/// `lookups` change no state and are not replicated. They wait for the proposal all the same,
/// which proves that this node still leads and advances station time.
pub(super) async fn order_entries(
    node: &Node,
    jobs: Vec<Job<VerifiedEntry>>,
    lookups: Vec<Job<Lookup>>,
    permit: CyclePermit,
) {
    if jobs.is_empty() && lookups.is_empty() {
        return node.submit_deferred_proposals();
    }
    let mut evidence = EvidenceCollector::default();
    let checkpoints = node.collect_pending_checkpoints(&mut evidence);
    let (mut entries, mut slots) = (Vec::with_capacity(jobs.len()), Vec::with_capacity(jobs.len()));
    for Job { item: entry, body, slot } in jobs {
        match evidence.add_closures(&node.ledgers, entry.get_entry().list_evidence_ids()) {
            Ok(()) => {
                slots.push((EventKey::new(entry.get_event(), entry.get_event_id()), slot));
                entries.push((entry, body));
            }
            // Only an invalid object, such as a forged certificate in a transfer, is never stored.
            Err(rejection)
                if entry.get_entry().list_evidence_ids().all(|id| {
                    node.evidence.contains_valid(&id) || !node.evidence.contains(&id)
                }) =>
            {
                slot.send_rejection(reject!(StorageUnavailable, "{}", rejection.message));
            }
            Err(rejection) => slot.send_rejection(rejection),
        }
    }
    let proposal = Proposal { checkpoints, ..evidence.into_proposal() };
    let result = node.replicate(proposal, entries, Priority::Normal).await;
    drop(permit);
    match result {
        Ok(applied) => answer_events(node, applied, slots, lookups),
        Err(rejection) => {
            slots.into_iter().for_each(|(_, slot)| slot.send_rejection(rejection.clone()));
            reject_jobs(lookups, &rejection);
        }
    }
}
