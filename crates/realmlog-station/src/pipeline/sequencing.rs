//! Builds the one Raft proposal with which a cycle orders the entries of this station's realms.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use realmlog_consensus::{ConsensusError, Priority};
use realmlog_core::VerifiedEntry;
use realmlog_protocol::{Action, ErrorCode, EvidenceId, Hash, RealmId, Rejection, reject};
use tokio::time::Instant;

use super::Lookup;
use super::batch_order::{UndecidedGuard, refuse_overtaken_events};
use super::full_disk::select_entries;
use super::local_rules::{check_hold, check_succession_support};
use super::receipts::{EventKey, WaitingEvents, answer_without_proposal};
use super::redaction_rules::{ProposedMessages, RedactionRules};
use super::rules_versions::check_rules_support;
use super::transfers::HeldTransfers;
use crate::errors::convert_consensus_error;
use crate::machine::{Applied, Command, EntryWithBody, Proposal, list_entry_evidence};
use crate::node::Node;
use crate::replication::{EncodedProposal, EvidenceCollector};
use crate::scheduling::{Job, Slot, estimate_event_bytes, estimate_job_bytes};

pub(super) struct Sequence {
    pub proposal: EncodedProposal,
    pub priority: Priority,
    /// What the proposal's entries count for in the queue.
    pub byte_count: usize,
    pub waiting: WaitingEvents,
    /// The entries that can only be judged once `proposal` is applied, and those behind them.
    pub dependent_jobs: Vec<Job<VerifiedEntry>>,
    /// It covers `dependent_jobs` too.
    pub undecided: UndecidedGuard,
    pub messages: Arc<ProposedMessages>,
}

/// `lookups` change no state and are not replicated. They wait for the proposal all the same,
/// which proves that this node still leads and advances station time.
pub(super) fn build_sequence(
    node: &Arc<Node>,
    mut jobs: Vec<Job<VerifiedEntry>>,
    mut lookups: Vec<Job<Lookup>>,
) -> Option<Sequence> {
    let undecided = refuse_overtaken_events(node, &mut jobs, &mut lookups);
    continue_sequence(node, jobs, lookups, undecided)
}

/// Like [`build_sequence`], for `jobs` whose batches have been checked and are kept in `undecided`.
pub(super) fn continue_sequence(
    node: &Arc<Node>,
    jobs: Vec<Job<VerifiedEntry>>,
    lookups: Vec<Job<Lookup>>,
    undecided: UndecidedGuard,
) -> Option<Sequence> {
    assemble_sequence(node, jobs, lookups, undecided, Content::Events)
}

/// Proposes the permitted transfer with which `jobs` begin, directly after `confirmed_head` if given.
pub(super) fn sequence_transfer(
    node: &Arc<Node>,
    jobs: Vec<Job<VerifiedEntry>>,
    confirmed_head: Option<Hash>,
    undecided: UndecidedGuard,
) -> Option<Sequence> {
    let realm = jobs[0].item.get_event().realm;
    let command = confirmed_head.map(|head_hash| Command::OrderAfterHead { realm, head_hash });
    assemble_sequence(node, jobs, Vec::new(), undecided, Content::Transfer(command))
}

enum Content {
    /// Any entries but transfers, which are held back.
    Events,
    /// The first job alone, under this condition. The others wait for it.
    Transfer(Option<Command>),
}

fn assemble_sequence(
    node: &Arc<Node>,
    mut jobs: Vec<Job<VerifiedEntry>>,
    mut lookups: Vec<Job<Lookup>>,
    mut undecided: UndecidedGuard,
    content: Content,
) -> Option<Sequence> {
    if jobs.is_empty() && lookups.is_empty() {
        return None;
    }
    let byte_count = estimate_job_bytes(&jobs);
    let is_disk_full = node.consensus.check_disk_space(Priority::Normal, byte_count)
        == Err(ConsensusError::DiskFull);
    let mut priority = Priority::Normal;
    if is_disk_full {
        let selection;
        (selection, priority) = select_entries(node, &jobs);
        let rejection = convert_consensus_error(ConsensusError::DiskFull);
        refuse_content(node, &mut jobs, &mut lookups, &rejection, selection);
    } else if node.disk_shares.is_enforced() {
        enforce_disk_shares(node, &mut jobs, &mut lookups);
    }
    if jobs.is_empty() && lookups.is_empty() {
        return None;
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
    let redaction_rules =
        RedactionRules::register_entries(&node.proposed_messages, jobs.iter().map(|job| &job.item));
    let mut named_puts = HashSet::default();
    let mut transfers = HeldTransfers::default();
    let (paused_realms, holds_transfers, command) = match content {
        Content::Events => (node.maintenance.outgoing_transfers.list_paused_realms(), true, None),
        Content::Transfer(command) => (Vec::new(), false, command),
    };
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
            } else if holds_transfers {
                transfers.hold_transfer(Job { item: entry, body, slot });
                continue;
            }
            dependent_realms.insert((slot.get_batch_id(), realm));
        } else if paused_realms.contains(&realm) {
            let rejection = reject!(StationUnavailable, "realm {realm} is paused for its transfer");
            postponed.push((realm, slot, rejection));
            continue;
        }
        // Only the ledger tells whether the put has remained the current value.
        if let Action::MessageRedact(message) = &entry.get_event().action
            && named_puts.contains(&message.post)
        {
            dependent_realms.insert((slot.get_batch_id(), realm));
            dependent_jobs.push(Job { item: entry, body, slot });
            continue;
        }
        let evidence_verdict =
            if has_all_evidence { Ok(()) } else { add_evidence(node, &mut evidence, &entry) };
        let verdict = evidence_verdict
            .and_then(|()| redaction_rules.check_entry(node, &entry))
            .and_then(|()| check_hold(node, &entry.get_event().action))
            .and_then(|()| check_succession_support(node, &entry))
            .and_then(|()| check_rules_support(node, &entry))
            .and_then(|()| pace_removal(node, &entry));
        if let Err(rejection) = verdict {
            if matches!(rejection.code, ErrorCode::Overloaded | ErrorCode::StorageUnavailable) {
                postponed.push((realm, slot, rejection));
                continue;
            }
            let earlier = entries.iter().zip(&slots).rev();
            let mut earlier = earlier.take_while(|(_, (_, other))| slot.is_in_batch_of(other));
            if earlier.any(|((other, _), _)| may_allow_redaction(other, &entry)) {
                dependent_realms.insert((slot.get_batch_id(), realm));
                dependent_jobs.push(Job { item: entry, body, slot });
                continue;
            }
            let item = Lookup::new(entry.get_event(), entry.get_event_id(), rejection);
            lookups.push(Job { item, body, slot });
            continue;
        }
        if matches!(entry.get_event().action, Action::RecordPut { .. })
            && redaction_rules.is_named(&entry)
        {
            named_puts.insert(entry.get_event_id());
        }
        slots.push((EventKey::new(entry.get_event(), entry.get_event_id()), slot));
        entries.push((entry, body));
    }
    postponed.into_iter().for_each(|(_, slot, rejection)| slot.send_rejection(rejection));
    transfers.spawn_tasks(node, &mut undecided);
    let proposal = Proposal { checkpoints, command, ..evidence.into_proposal() };
    let proposal = EncodedProposal::new(proposal, entries);
    Some(Sequence {
        proposal,
        priority,
        byte_count,
        waiting: WaitingEvents { slots, lookups },
        dependent_jobs,
        undecided,
        messages: redaction_rules.own,
    })
}

/// Refuses the content of the other organizations that have used their share of the disk budget.
fn enforce_disk_shares(
    node: &Node,
    jobs: &mut Vec<Job<VerifiedEntry>>,
    lookups: &mut Vec<Job<Lookup>>,
) {
    let (shares, now) = (&node.disk_shares, Instant::now().into_std());
    let has_share = |entry: &VerifiedEntry| {
        let organization = entry.get_bundle().get_organization();
        organization == node.organization
            || entry.get_event().action.is_erasure()
            || shares.has_share(&organization, now)
    };
    let selection = Vec::from_iter(jobs.iter().map(|job| has_share(&job.item)));
    if selection.contains(&false) {
        let rejection = reject!(
            StorageUnavailable,
            "the disk of the realm's station is nearly full, and the signer's organization has used its share"
        );
        refuse_content(node, jobs, lookups, &rejection, selection);
    }
}

/// Counts the committed entries of `applied` against the disk shares of their signers' organizations.
pub(super) fn record_committed_growth(node: &Node, applied: &Applied) {
    if !node.disk_shares.is_enforced() {
        return;
    }
    let mut growths = HashMap::<_, u64>::default();
    for applied_commit in &applied.commits {
        for (entry, body) in applied_commit.commit.get_entries().iter().zip(&applied_commit.bodies)
        {
            *growths.entry(entry.get_bundle().get_organization()).or_default() +=
                estimate_event_bytes(body) as u64;
        }
    }
    for (organization, byte_count) in growths {
        node.disk_shares.record_growth(organization, byte_count);
    }
}

/// Keeps the `jobs` that are true in `selection`, unless they follow a refused event of their
/// request and realm. A refusal would cost a log entry too, so the other events get their earlier
/// receipt or `rejection`.
fn refuse_content(
    node: &Node,
    jobs: &mut Vec<Job<VerifiedEntry>>,
    lookups: &mut Vec<Job<Lookup>>,
    rejection: &Rejection,
    selection: Vec<bool>,
) {
    let mut refused = Vec::<Job<VerifiedEntry>>::new();
    for (job, is_selected) in std::mem::take(jobs).into_iter().zip(selection) {
        let event = job.item.get_event();
        let mut earlier =
            refused.iter().rev().take_while(|other| other.slot.is_in_batch_of(&job.slot));
        let is_kept =
            is_selected && earlier.all(|other| other.item.get_event().realm != event.realm);
        if is_kept { jobs.push(job) } else { refused.push(job) }
    }
    let convert = |entry: VerifiedEntry| {
        Lookup::new(entry.get_event(), entry.get_event_id(), rejection.clone())
    };
    lookups.extend(refused.into_iter().map(|job| job.map_item(convert)));
    if jobs.is_empty() {
        answer_without_proposal(node, std::mem::take(lookups), rejection);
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
    node.queue.removals.reserve_memberships(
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
