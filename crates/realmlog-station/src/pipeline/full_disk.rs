//! Selects the entries that a station with a full disk still orders, and refuses the others.

use foldhash::HashSet;
use realmlog_consensus::{ConsensusError, Priority, has_legacy_erasure_room};
use realmlog_core::{RealmState, VerifiedEntry};
use realmlog_engine::sequencer::{Answers, Job, Lookup, estimate_job_bytes, may_overtake_content};
use realmlog_protocol::{Action, RecordBody, Rejection, Role, encode, reject};
use tokio::time::Instant;

use super::receipts::answer_without_proposal;
use crate::errors::convert_consensus_error;
use crate::machine::{Command, EntryWithBody, StationState};
use crate::node::Node;

/// An erasure needs no other body than a record's encoded key.
const MAX_DELETION_BODY_BYTES: usize = 2 * RecordBody::MAX_KEY_BYTES;
/// The body that an erasure may have whatever it ends.
const SHORT_BODY_BYTES: usize = 256;
/// The checks and releases that a transaction may have for each of its deletions.
const MAX_GUARDS_PER_DELETION: usize = 8;

/// Refuses the `jobs` for which the disk or their organization's share has no room. Returns the
/// priority with which to propose the others.
pub(super) fn enforce_disk_limits(
    node: &Node,
    jobs: &mut Vec<Job<VerifiedEntry>>,
    lookups: &mut Vec<Job<Lookup>>,
    answers: &mut Answers,
) -> Priority {
    if !has_room(node, Priority::Normal, estimate_job_bytes(&*jobs)) {
        let (selection, priority) = select_entries(node, jobs);
        let rejection = convert_consensus_error(ConsensusError::DiskFull);
        refuse_content(node, jobs, lookups, &rejection, selection, answers);
        return priority;
    }
    if node.disk_shares.is_enforced() {
        enforce_disk_shares(node, jobs, lookups, answers);
    }
    Priority::Normal
}

fn has_room(node: &Node, priority: Priority, byte_count: usize) -> bool {
    node.consensus.check_disk_space(priority, byte_count) != Err(ConsensusError::DiskFull)
}

/// Returns which of `jobs` to propose, and the priority of their proposal: the erasures if they have
/// room, and otherwise the valid removals.
fn select_entries(node: &Node, jobs: &[Job<VerifiedEntry>]) -> (Vec<bool>, Priority) {
    let removals = Vec::from_iter(
        jobs.iter().map(|job| is_erasure(node, job) && is_valid_removal(node, &job.item)),
    );
    let erasures = select_erasures(node, jobs);
    let selected = jobs.iter().zip(&erasures).filter(|(_, is_erasure)| **is_erasure);
    let byte_count = estimate_job_bytes(selected.map(|(job, _)| job));
    let has_erasure_room = has_room(node, Priority::Erasure, byte_count)
        && (node.has_machine_version(StationState::RELEASE_0_4_VERSION) == Ok(true)
            || has_legacy_erasure_room(node.ledgers.governed.get_disk_budget(), byte_count));
    if has_erasure_room && erasures != removals {
        (erasures, Priority::Erasure)
    } else {
        (removals, Priority::Removal)
    }
}

/// Returns which of `jobs` are erasures. A transaction is one as a whole if it deletes a record, and
/// otherwise only checks records and releases claims, as the completion of a task does.
fn select_erasures(node: &Node, jobs: &[Job<VerifiedEntry>]) -> Vec<bool> {
    let is_same_transaction = |left: &Job<_>, right: &Job<VerifiedEntry>| {
        left.slot.is_in_batch_of(&right.slot) && right.item.get_event().continues_transaction()
    };
    let is_guard = |job: &&Job<VerifiedEntry>| {
        let action = &job.item.get_event().action;
        matches!(action, Action::RecordCheck { .. } | Action::TaskRelease { .. })
    };
    let judge_group = |group: &[Job<VerifiedEntry>]| {
        let erasure_count = group.iter().filter(|job| is_erasure(node, job)).count();
        let guard_count = group.iter().filter(is_guard).count();
        let is_selected = erasure_count + guard_count == group.len()
            && guard_count <= erasure_count * MAX_GUARDS_PER_DELETION;
        std::iter::repeat_n(is_selected, group.len())
    };
    jobs.chunk_by(is_same_transaction).flat_map(judge_group).collect()
}

/// Returns whether `job` adds little, and commits only if it ends something. That bounds the growth of
/// a full station. [`super::redaction_rules`] and the realm's rules refuse the other ineffective erasures.
fn is_erasure(node: &Node, job: &Job<VerifiedEntry>) -> bool {
    let event = job.item.get_event();
    let is_reader = |member| {
        let read_role =
            |state: &RealmState| Some(state.get_membership(&event.circle, member)?.role);
        node.ledgers.governed.read_membership(&event.realm, read_role) == Some(Some(Role::Reader))
    };
    // An invalid event gets the verdict of the realm's rules, which reveals no role to an outsider.
    let is_ineffective = matches!(&event.action, Action::MemberSetRole { member, .. }
        if is_reader(member) && is_valid(node, &job.item));
    event.action.is_erasure() && has_short_body(node, &job.item) && !is_ineffective
}

/// Returns whether the body of `entry` is short, or that of a deletion and no longer than the record's,
/// which has the same key. For an outsider the result does not depend on the record.
fn has_short_body(node: &Node, entry: &VerifiedEntry) -> bool {
    let (event, bundle) = (entry.get_event(), entry.get_bundle());
    let length = event.body.map_or(0, |body| body.length);
    let is_within_record = |key| {
        let read_length = |state: &RealmState| {
            state.get_membership(&event.circle, &bundle.get_identity())?;
            state.check_scope(bundle, &event.circle, event.action.get_permission()).ok()?;
            Some(state.get_record(event.circle, key)?.body.length)
        };
        length as usize <= MAX_DELETION_BODY_BYTES
            && node.ledgers.governed.read_state(&event.realm, read_length) >= Some(Some(length))
    };
    length as usize <= SHORT_BODY_BYTES
        || matches!(event.action, Action::RecordDelete { key, .. } if is_within_record(key))
}

/// Returns a key that is equal for two entries that erase the same, if the realm's rules accept both.
pub(super) fn identify_repeatable_erasure(entry: &VerifiedEntry) -> Option<Vec<u8>> {
    let event = entry.get_event();
    matches!(event.action, Action::MessageRedact(_) | Action::MemberSetRole { .. })
        .then(|| encode(&(event.realm, event.circle, &event.action)))
}

/// Returns whether the organization that has signed `entry` may add more than effective erasures.
pub(super) fn has_disk_share(node: &Node, entry: &VerifiedEntry) -> bool {
    let organization = entry.get_bundle().get_organization();
    organization == node.organization
        || node.disk_shares.has_share(&organization, Instant::now().into_std())
}

/// Returns the command that keeps the refused keyed erasures in `entries` from adding fences beyond
/// the disk's room or their organization's share, if there can be any.
pub(super) fn build_fence_limit(
    node: &Node,
    entries: &[EntryWithBody],
    is_disk_full: bool,
) -> Option<Command> {
    if !is_disk_full && !node.disk_shares.is_enforced() {
        return None;
    }
    let mut organizations = Vec::new();
    for (entry, _) in entries {
        let organization = entry.get_bundle().get_organization();
        if entry.get_event().get_fence_key().is_some()
            && !organizations.contains(&organization)
            && (is_disk_full || !has_disk_share(node, entry))
        {
            organizations.push(organization);
        }
    }
    (!organizations.is_empty()
        && node.has_machine_version(StationState::RELEASE_0_4_VERSION) == Ok(true))
    .then_some(Command::OrderWithoutFences(organizations))
}

/// Refuses the content of the other organizations that have used their share of the disk budget.
fn enforce_disk_shares(
    node: &Node,
    jobs: &mut Vec<Job<VerifiedEntry>>,
    lookups: &mut Vec<Job<Lookup>>,
    answers: &mut Answers,
) {
    let mut erasure_keys = HashSet::default();
    let (mut selection, mut last_verdict) = (select_erasures(node, jobs), None);
    for (job, is_selected) in jobs.iter().zip(&mut selection) {
        // Only the ledger tells whether a second erasure of one target has an effect.
        let key = identify_repeatable_erasure(&job.item);
        if *is_selected && key.is_none_or(|key| erasure_keys.insert(key)) {
            continue;
        }
        let organization = job.item.get_bundle().get_organization();
        // A share can change between two calls, and a transaction must not be divided.
        *is_selected = match last_verdict {
            Some((other, has_share)) if other == organization => has_share,
            _ => has_disk_share(node, &job.item),
        };
        last_verdict = Some((organization, *is_selected));
    }
    if selection.contains(&false) {
        let rejection = reject!(
            StorageUnavailable,
            "the disk of the realm's station is nearly full, and the signer's organization has used its share"
        );
        refuse_content(node, jobs, lookups, &rejection, selection, answers);
    }
}

/// Keeps the `jobs` that are true in `selection`, unless they follow a refused event of their
/// request and realm and cannot overtake it. A refusal would cost a log entry too, so the other
/// events get their earlier receipt or `rejection`.
fn refuse_content(
    node: &Node,
    jobs: &mut Vec<Job<VerifiedEntry>>,
    lookups: &mut Vec<Job<Lookup>>,
    rejection: &Rejection,
    selection: Vec<bool>,
    answers: &mut Answers,
) {
    let mut refused = Vec::<Job<Lookup>>::new();
    for (job, is_selected) in std::mem::take(jobs).into_iter().zip(selection) {
        let realm = job.item.get_event().realm;
        let mut earlier = refused
            .iter_mut()
            .rev()
            .take_while(|other| other.slot.is_in_batch_of(&job.slot))
            .filter(|other| other.item.key.realm == realm)
            .peekable();
        if is_selected && (earlier.peek().is_none() || can_overtake(node, &job.item)) {
            earlier.for_each(|other| other.item.mark_overtaken());
            jobs.push(job);
        } else {
            refused.push(job.map_item(|entry| Lookup::from_entry(&entry, rejection.clone())));
        }
    }
    lookups.append(&mut refused);
    if jobs.is_empty() {
        answer_without_proposal(node, std::mem::take(lookups), rejection, answers);
    }
}

/// Returns whether to order `entry` without the refused events before it. A leader of an earlier
/// release would commit those behind it when the request is repeated.
fn can_overtake(node: &Node, entry: &VerifiedEntry) -> bool {
    may_overtake_content(entry)
        && is_valid_removal(node, entry)
        && node.has_machine_version(StationState::RELEASE_0_4_VERSION) == Ok(true)
}

/// Returns whether `entry` would end a membership now, which bounds the number of such entries.
fn is_valid_removal(node: &Node, entry: &VerifiedEntry) -> bool {
    entry.get_event().action.is_removal() && is_valid(node, entry)
}

fn is_valid(node: &Node, entry: &VerifiedEntry) -> bool {
    let (event, time) = (entry.get_event(), node.consensus.get_status().time_ms);
    let verdict = node.ledgers.governed.read_state_with_history(&event.realm, |state, history| {
        state.check_event(event, entry.get_bundle(), time, history).is_ok()
    });
    verdict.unwrap_or(false)
}
