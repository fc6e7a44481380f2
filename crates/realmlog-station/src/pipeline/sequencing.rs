//! Builds the one Raft proposal with which a cycle orders the entries of this station's realms.

use realmlog_consensus::{ConsensusError, Priority};
use realmlog_core::VerifiedEntry;
use realmlog_protocol::{Action, ErrorCode, Event, EvidenceId, RealmId, Rejection, reject};
use tokio::time::Instant;

use super::Lookup;
use super::batch_order::refuse_overtaken_events;
use super::receipts::{EventKey, WaitingEvents};
use crate::errors::{convert_consensus_error, convert_ledger_error};
use crate::machine::{Proposal, list_entry_evidence};
use crate::node::Node;
use crate::replication::{EncodedProposal, EvidenceCollector};
use crate::scheduling::{Job, Slot, estimate_job_bytes, reject_jobs};

pub(super) struct Sequence {
    pub proposal: EncodedProposal,
    pub priority: Priority,
    /// What the proposal's entries count for in the queue.
    pub byte_count: usize,
    pub waiting: WaitingEvents,
}

/// `lookups` change no state and are not replicated. They wait for the proposal all the same,
/// which proves that this node still leads and advances station time.
pub(super) fn build_sequence(
    node: &Node,
    mut jobs: Vec<Job<VerifiedEntry>>,
    mut lookups: Vec<Job<Lookup>>,
) -> Option<Sequence> {
    let undecided = refuse_overtaken_events(node, &mut jobs, &mut lookups);
    if jobs.is_empty() && lookups.is_empty() {
        return None;
    }
    let byte_count = estimate_job_bytes(&jobs);
    let is_disk_full = node.consensus.check_disk_space(Priority::Normal, byte_count)
        == Err(ConsensusError::DiskFull);
    if is_disk_full {
        refuse_all_but_erasures(&mut jobs, &mut lookups);
        if jobs.is_empty() && lookups.is_empty() {
            return None;
        }
    }
    let priority = if is_disk_full { Priority::Erasure } else { Priority::Normal };
    let mut evidence = EvidenceCollector::for_new_events();
    let checkpoints = node.collect_pending_checkpoints(&mut evidence);
    let ids = list_entry_evidence(jobs.iter().map(|job| job.item.get_entry()));
    let missing_ids = node.ledgers.governed.list_missing_evidence(&ids).unwrap_or(ids);
    let has_all_evidence = evidence.add_closures(&node.ledgers, missing_ids).is_ok();
    let (mut entries, mut slots) = (Vec::with_capacity(jobs.len()), Vec::with_capacity(jobs.len()));
    let mut postponed = Vec::<(RealmId, Slot, Rejection)>::new();
    for Job { item: entry, body, slot } in jobs {
        // The events of a request keep their order in each realm.
        let realm = entry.get_event().realm;
        let mut earlier =
            postponed.iter().rev().take_while(|(_, other, _)| other.is_in_batch_of(&slot));
        if let Some((.., rejection)) = earlier.find(|(other_realm, ..)| *other_realm == realm) {
            postponed.push((realm, slot, rejection.clone()));
            continue;
        }
        if !has_all_evidence && let Err(rejection) = add_evidence(node, &mut evidence, &entry) {
            slot.send_rejection(rejection);
            continue;
        }
        let verdict = check_redaction_target(node, entry.get_event())
            .and_then(|()| {
                let event = entry.get_event();
                node.check_acceptance_key(
                    &event.action,
                    node.acceptance_answers.is_confirmed(event),
                )
            })
            .and_then(|()| pace_removal(node, &entry));
        if let Err(rejection) = verdict {
            if matches!(rejection.code, ErrorCode::Overloaded | ErrorCode::StorageUnavailable) {
                postponed.push((realm, slot, rejection));
                continue;
            }
            let item = Lookup::new(entry.get_event(), entry.get_event_id(), rejection);
            lookups.push(Job { item, body, slot });
            continue;
        }
        slots.push((EventKey::new(entry.get_event(), entry.get_event_id()), slot));
        entries.push((entry, body));
    }
    postponed.into_iter().for_each(|(_, slot, rejection)| slot.send_rejection(rejection));
    let proposal = Proposal { checkpoints, ..evidence.into_proposal() };
    let proposal = EncodedProposal::new(proposal, entries);
    Some(Sequence {
        proposal,
        priority,
        byte_count,
        waiting: WaitingEvents { slots, lookups, undecided },
    })
}

/// Keeps the erasures that follow no other event of their request and realm. A lookup would cost a
/// log entry too.
fn refuse_all_but_erasures(jobs: &mut Vec<Job<VerifiedEntry>>, lookups: &mut Vec<Job<Lookup>>) {
    let mut refused = Vec::<Job<VerifiedEntry>>::new();
    for job in std::mem::take(jobs) {
        let event = job.item.get_event();
        let mut earlier =
            refused.iter().rev().take_while(|other| other.slot.is_in_batch_of(&job.slot));
        let is_kept = event.action.is_erasure()
            && earlier.all(|other| other.item.get_event().realm != event.realm);
        if is_kept { jobs.push(job) } else { refused.push(job) }
    }
    let rejection = convert_consensus_error(ConsensusError::DiskFull);
    reject_jobs(refused, &rejection);
    if jobs.is_empty() {
        reject_jobs(lookups.drain(..), &rejection);
    }
}

/// Refuses a redaction that the rules accept, although it would erase nothing.
fn check_redaction_target(node: &Node, event: &Event) -> Result<(), Rejection> {
    let Action::MessageRedact(message) = &event.action else { return Ok(()) };
    // During a takeover the post is only in the mirror, and its import can precede this proposal.
    let Some(ledger) = node.ledgers.select_ledger(&event.realm) else { return Ok(()) };
    ledger
        .check_redaction_target(&event.realm, event.circle, message)
        .map_err(convert_ledger_error)?
}

fn pace_removal(node: &Node, entry: &VerifiedEntry) -> Result<(), Rejection> {
    let event = entry.get_event();
    if !matches!(
        event.action,
        Action::MemberRemove { .. } | Action::MemberLeave | Action::OrganizationRemove { .. }
    ) {
        return Ok(());
    }
    let signer = entry.get_bundle().get_identity();
    let count = node
        .ledgers
        .governed
        .read_membership(&event.realm, |state| state.count_removed_memberships(event, &signer));
    node.queue.removals.reserve_memberships(event.realm, count.unwrap_or(0), Instant::now())
}

fn add_evidence(
    node: &Node,
    evidence: &mut EvidenceCollector,
    entry: &VerifiedEntry,
) -> Result<(), Rejection> {
    // Only an invalid object, such as a forged certificate in a transfer, is never stored.
    let is_invalid =
        |id: EvidenceId| node.evidence.contains(&id) && !node.evidence.contains_valid(&id);
    let list_ids = || entry.get_entry().list_evidence_ids();
    evidence.add_closures(&node.ledgers, list_ids()).map_err(|rejection| {
        match rejection.code == ErrorCode::LimitExceeded || list_ids().any(is_invalid) {
            true => rejection,
            false => reject!(StorageUnavailable, "{}", rejection.message),
        }
    })
}
