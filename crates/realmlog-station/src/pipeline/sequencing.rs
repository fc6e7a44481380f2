//! Builds the one Raft proposal with which a cycle orders the entries of this station's realms.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use realmlog_consensus::Priority;
use realmlog_core::VerifiedEntry;
use realmlog_engine::sequencer::{
    Draft, EventKey, Job, Lookup, ProposalToken, ReadyJobs, Slot, estimate_event_bytes,
};
use realmlog_protocol::{Action, ErrorCode, EvidenceId, RealmId, Rejection, reject};
use tokio::time::Instant;

use super::Input;
use super::checked_commits::{CheckedCommitRules, Invitation};
use super::full_disk::{build_fence_limit, enforce_disk_limits, identify_repeatable_erasure};
use super::local_rules::{
    check_basis_tenure, check_hold, check_key_dating, check_succession_support,
};
use super::ordering::Ordering;
use super::overtaking::refuse_overtaken_events;
use super::receipts::{WaitingEvents, discard_outdated_receipts};
use super::redaction_rules::{ProposedMessages, RedactionRules};
use super::rules_versions::check_rules_support;
use super::stage_output::{StageOutput, Step};
use super::state_waits::defer_unready_realms;
use super::transfers::HeldTransfers;
use crate::machine::{Applied, Command, EntryWithBody, Proposal, list_entry_evidence};
use crate::maintenance::TransferPermit;
use crate::node::Node;
use crate::replication::{EncodedProposal, EvidenceCollector};

pub(super) struct Sequence {
    pub token: ProposalToken,
    pub proposal: EncodedProposal,
    pub priority: Priority,
    pub waiting: WaitingEvents,
    pub messages: Arc<ProposedMessages>,
    pub permit: Option<TransferPermit>,
}

/// Holds back every transfer but the one with which `ordering` may begin. `redaction_rules` cover
/// its entries.
pub(super) fn assemble_sequence(
    node: &Arc<Node>,
    ordering: Ordering,
    mut redaction_rules: RedactionRules,
    output: &mut StageOutput,
) {
    let Ordering { draft, begins_with_transfer, permit } = ordering;
    let Draft { jobs: mut ready_jobs, ordered_batches, token } = draft;
    discard_outdated_receipts(node, &mut ready_jobs.lookups, output);
    refuse_overtaken_events(node, &mut ready_jobs, &ordered_batches, &mut output.answers);
    if permit.is_none() {
        defer_unready_realms(node, &mut ready_jobs.entries, output);
    }
    let answers = &mut output.answers;
    let ReadyJobs { entries: mut jobs, mut lookups, .. } = ready_jobs;
    let priority = enforce_disk_limits(node, &mut jobs, &mut lookups, answers);
    let is_disk_full = priority != Priority::Normal;
    redaction_rules.requires_effect = is_disk_full;
    if jobs.is_empty() && lookups.is_empty() {
        output.push_input(Input::ProposalEnded {
            token,
            apply_duration: None,
            admission_time: None,
        });
        return output.push_input(Input::ProposalAnswered { token, receipts: None });
    }
    let mut evidence = EvidenceCollector::for_new_events();
    let checkpoints = node.collect_pending_checkpoints(&mut evidence);
    let ids = list_entry_evidence(jobs.iter().map(|job| job.item.get_entry()));
    let missing_ids = node.ledgers.governed.list_missing_evidence(&ids).unwrap_or(ids);
    let has_all_evidence = evidence.add_closures(&node.ledgers, missing_ids).is_ok();
    let mut entries = Vec::<EntryWithBody>::with_capacity(jobs.len());
    let mut slots = Vec::<(EventKey, Slot)>::with_capacity(jobs.len());
    let mut postponed = Vec::<(RealmId, Slot, Rejection)>::new();
    let (mut dependent_jobs, mut dependent_realms) = (Vec::new(), HashSet::default());
    let (mut named_puts, mut erasure_keys) = (HashSet::default(), HashSet::default());
    let mut transfers = HeldTransfers::default();
    let (paused_realms, command) = match permit.as_ref().filter(|_| begins_with_transfer) {
        None => (node.maintenance.outgoing_transfers.list_paused_realms(), None),
        Some(permit) => {
            let realm = jobs.first().map(|job| job.item.get_event().realm);
            let build_command = |(realm, head_hash)| Command::OrderAfterHead { realm, head_hash };
            (Vec::new(), realm.zip(permit.confirmed_head).map(build_command))
        }
    };
    let mut checked_commit_rules = CheckedCommitRules::new(node, &redaction_rules);
    let (mut refused_invitation, now) =
        (None::<(Invitation, Rejection)>, Instant::now().into_std());
    for job in jobs {
        let Some(Job { item: entry, body, slot }) = transfers.hold_successor(job) else { continue };
        // The events of a request keep their order in each realm.
        let realm = entry.get_event().realm;
        if dependent_realms.contains(&(slot.get_batch_id(), realm)) {
            dependent_jobs.push(Job { item: entry, body, slot });
            continue;
        }
        let mut earlier =
            postponed.iter().rev().take_while(|(_, other, _)| other.is_in_batch_of(&slot));
        if let Some((.., rejection)) = earlier.find(|(other_realm, ..)| *other_realm == realm) {
            postponed.push((realm, slot, rejection.clone()));
            continue;
        }
        if matches!(entry.get_event().action, Action::RealmTransfer(_)) {
            let earlier = entries.iter().zip(&slots).rev();
            let mut earlier = earlier.take_while(|(_, (_, other))| slot.is_in_batch_of(other));
            // It is judged after the events that precede it, and those that follow are judged after it.
            if earlier.any(|((other, _), _)| other.get_event().realm == realm) {
                dependent_realms.insert((slot.get_batch_id(), realm));
                dependent_jobs.push(Job { item: entry, body, slot });
                continue;
            } else if !begins_with_transfer {
                transfers.hold_transfer(Job { item: entry, body, slot });
                continue;
            }
            dependent_realms.insert((slot.get_batch_id(), realm));
        } else if paused_realms.contains(&realm) {
            let rejection = reject!(StationUnavailable, "realm {realm} is paused for its transfer");
            postponed.push((realm, slot, rejection));
            continue;
        }
        if let Err(rejection) = check_key_dating(node, &entry) {
            postponed.push((realm, slot, rejection));
            continue;
        }
        let erasure_key = is_disk_full.then(|| identify_repeatable_erasure(&entry)).flatten();
        // Only the ledger tells whether a put has remained the current value, or an erasure has committed.
        if matches!(&entry.get_event().action, Action::MessageRedact(it) if named_puts.contains(&it.post))
            || erasure_key.as_ref().is_some_and(|key| erasure_keys.contains(key))
        {
            dependent_realms.insert((slot.get_batch_id(), realm));
            dependent_jobs.push(Job { item: entry, body, slot });
            continue;
        }
        let invitation = Invitation::from_event(entry.get_event(), &slot);
        refused_invitation.take_if(|(other, _)| invitation != Some(*other));
        if let Some((_, rejection)) = &refused_invitation {
            lookups.push(Job { item: Lookup::from_entry(&entry, rejection.clone()), body, slot });
            continue;
        }
        let evidence_verdict =
            if has_all_evidence { Ok(()) } else { add_evidence(node, &mut evidence, &entry) };
        let verdict = evidence_verdict
            .and_then(|()| redaction_rules.check_entry(node, &entry))
            .and_then(|()| check_hold(node, &entry.get_event().action))
            .and_then(|()| check_succession_support(node, &entry))
            .and_then(|()| check_basis_tenure(node, &entry))
            .and_then(|()| check_rules_support(node, &entry))
            .and_then(|()| checked_commit_rules.check_entry(&entry, body.as_ref(), &entries))
            .and_then(|()| pace_removal(node, &entry));
        if let Err(rejection) = verdict {
            let is_postponed =
                matches!(rejection.code, ErrorCode::Overloaded | ErrorCode::StorageUnavailable);
            let is_checked = entry.get_event().get_checked_commit().is_some();
            // An invitation's additions share the verdict, so that it adds all or nothing.
            let invitation = invitation
                .filter(|_| entry.get_event().get_invited_member().is_some() || is_postponed);
            let is_addition = |((other, _), (_, slot)): &(&EntryWithBody, &(EventKey, Slot))| {
                invitation.is_some()
                    && Invitation::from_event(other.get_event(), slot) == invitation
            };
            let start =
                entries.len() - entries.iter().zip(&slots).rev().take_while(is_addition).count();
            let additions = (entries.drain(start..).zip(slots.drain(start..)))
                .map(|((item, body), (_, slot))| Job { item, body, slot });
            // After `unknown`, the client could not take the rival's effect for a final refusal.
            if is_checked
                && rejection.code == ErrorCode::Overloaded
                && slot.get_age(now) < node.config.request_timeout
            {
                dependent_realms.insert((slot.get_batch_id(), realm));
                dependent_jobs.extend(additions.chain([Job { item: entry, body, slot }]));
                continue;
            } else if is_postponed {
                let slots = additions.map(|job| job.slot).chain([slot]);
                postponed.extend(slots.map(|slot| (realm, slot, rejection.clone())));
                continue;
            }
            let refuse_entry = |entry| Lookup::from_entry(&entry, rejection.clone());
            lookups.extend(additions.map(|job| job.map_item(refuse_entry)));
            refused_invitation = invitation.map(|invitation| (invitation, rejection.clone()));
            let earlier = entries.iter().zip(&slots).rev();
            let mut earlier = earlier.take_while(|(_, (_, other))| slot.is_in_batch_of(other));
            if earlier.any(|((other, _), _)| may_allow_redaction(other, &entry)) {
                dependent_realms.insert((slot.get_batch_id(), realm));
                dependent_jobs.push(Job { item: entry, body, slot });
                continue;
            }
            let item = Lookup::from_entry(&entry, rejection);
            lookups.push(Job { item, body, slot });
            continue;
        }
        if matches!(entry.get_event().action, Action::RecordPut { .. })
            && redaction_rules.is_named(&entry)
        {
            named_puts.insert(entry.get_event_id());
        }
        erasure_keys.extend(erasure_key);
        slots.push((EventKey::from_entry(&entry), slot));
        entries.push((entry, body));
    }
    postponed.into_iter().for_each(|(_, slot, rejection)| answers.reject_slot(slot, rejection));
    transfers.start_transfers(node, output);
    let command = command.or_else(|| build_fence_limit(node, &entries, is_disk_full));
    let proposal = Proposal { checkpoints, command, ..evidence.into_proposal() };
    let proposal = EncodedProposal::new(proposal, entries);
    let waiting = WaitingEvents { slots, lookups, dependent_jobs };
    let messages = redaction_rules.own;
    let sequence = Sequence { token, proposal, priority, waiting, messages, permit };
    output.steps.push(Step::Replicate(Box::new(sequence)));
}

/// Counts the committed entries and recorded refusals of `applied` against the disk shares of their signers' organizations.
pub(super) fn record_committed_growth(node: &Node, applied: &Applied) {
    if !node.disk_shares.is_enforced() {
        return;
    }
    let mut growths = HashMap::<_, u64>::default();
    for applied_commit in &applied.commits {
        for (entry, body) in applied_commit.commit.get_entries().iter().zip(&applied_commit.bodies)
        {
            *growths.entry(entry.get_bundle().get_organization()).or_default() +=
                estimate_event_bytes(&entry.get_event().action, body) as u64;
        }
    }
    for (organization, byte_count) in growths.into_iter().chain(applied.refusal_bytes.clone()) {
        node.disk_shares.record_growth(organization, byte_count);
    }
}

/// Returns whether `later` is a redaction whose target `earlier` may end as a record's current value.
fn may_allow_redaction(earlier: &VerifiedEntry, later: &VerifiedEntry) -> bool {
    let (earlier, later) = (earlier.get_event(), later.get_event());
    matches!(later.action, Action::MessageRedact(_))
        && earlier.realm == later.realm
        && match earlier.action {
            Action::RecordPut { .. } | Action::RecordDelete { .. } => {
                earlier.circle == later.circle
            }
            Action::RealmClose => true,
            _ => false,
        }
}

fn pace_removal(node: &Node, entry: &VerifiedEntry) -> Result<(), Rejection> {
    let event = entry.get_event();
    if !event.action.is_removal() {
        return Ok(());
    }
    let signer = entry.get_bundle().get_identity();
    let work = node
        .ledgers
        .governed
        .read_membership(&event.realm, |state| state.estimate_removal_work(event, &signer));
    node.removal_pacer.reserve_memberships(
        event.realm,
        signer,
        work.unwrap_or_default(),
        Instant::now(),
    )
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
