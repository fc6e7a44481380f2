//! Divides a client's request into the parts that must run one after the other.
//!
//! Within a part the leader keeps the order, also when the request is repeated. Between parts,
//! [`BlockedRealms`] does: no part starts while an earlier event could still commit behind it.

use foldhash::HashMap;
use realmlog_crypto::MerklePath;
use realmlog_engine::sequencer::{
    MAX_REQUEST_BYTES, MAX_TRANSACTION_REQUEST_BYTES, estimate_event_bytes, has_precondition,
};
use realmlog_protocol::limits::MAX_TRANSACTION_OPERATIONS;
use realmlog_protocol::{
    Action, ErrorCode, Event, EvidenceId, EvidenceObject, OrganizationId, Outcome, RealmId,
    Rejection, Submission, reject, require,
};

use crate::node::Node;

/// Far above every valid action. With any body, an event with this much fits in a request.
const MAX_ACTION_BYTES: usize = 64 << 10;

/// Returns the refusal of an event whose size alone makes it invalid.
pub(super) fn refuse_oversized_event(event: &Event) -> Option<Outcome> {
    check_action_size(&event.action).err().map(Outcome::Refused)
}

fn check_action_size(action: &Action) -> Result<(), Rejection> {
    // An older station drops the whole message that holds a long path.
    if let Action::RealmTransfer(transfer) = action {
        let (length, max_length) =
            (transfer.acceptance.batch.path.siblings.len(), MerklePath::MAX_LENGTH);
        require!(
            length <= max_length,
            InvalidTransfer,
            "the acceptance's path has {length} hashes; the limit is {max_length}"
        );
    }
    let byte_count = borsh::object_length(action).unwrap_or(0);
    require!(
        byte_count <= MAX_ACTION_BYTES,
        Malformed,
        "the action has {byte_count} bytes; the limit is {MAX_ACTION_BYTES}"
    );
    Ok(())
}

/// Returns the length of the first part of `submissions`. It divides no valid transaction.
pub(super) fn count_part_events(node: &Node, submissions: &[Submission]) -> usize {
    let count = count_ordered_events(node, submissions);
    let is_boundary = |index: &usize| {
        submissions.get(*index).is_none_or(|next| !next.event.continues_transaction())
    };
    let find_transaction_end = || {
        let end = (count..=MAX_TRANSACTION_OPERATIONS).find(is_boundary)?;
        let byte_count: usize = submissions[..end]
            .iter()
            .map(|it| estimate_event_bytes(&it.event.action, &it.body))
            .sum();
        (byte_count <= MAX_TRANSACTION_REQUEST_BYTES).then_some(end)
    };
    (1..=count).rfind(is_boundary).or_else(find_transaction_end).unwrap_or(count)
}

fn count_ordered_events(node: &Node, submissions: &[Submission]) -> usize {
    let fitting_count = count_fitting_events(submissions);
    let independent_count = count_independent_events(node, &submissions[..fitting_count]);
    if independent_count < fitting_count || fitting_count == submissions.len() {
        return independent_count;
    }
    // The refusal of a part's last event blocks its realm, so a part ends where that is unlikely.
    let mut events = submissions[..fitting_count].iter();
    events.rposition(|item| !has_precondition(&item.event.action)).map_or(fitting_count, |i| i + 1)
}

fn count_fitting_events(submissions: &[Submission]) -> usize {
    let mut byte_count = 0;
    let fits_request = |submission: &&Submission| {
        // An oversized event is refused without being sent, but it must be in some part.
        let event_bytes = estimate_event_bytes(&submission.event.action, &submission.body);
        byte_count += event_bytes.min(MAX_REQUEST_BYTES);
        byte_count <= MAX_REQUEST_BYTES
    };
    submissions.iter().take_while(fits_request).count()
}

/// Counts the events before the first that another organization admits than the earlier events of
/// its realm, so that it takes another route, or that follows a signer whose bundle this node lacks.
fn count_independent_events(node: &Node, submissions: &[Submission]) -> usize {
    if submissions.len() < 2 {
        return submissions.len();
    }
    let mut last_signers = HashMap::<RealmId, EvidenceId>::default();
    let is_independent = |Submission { event, .. }: &&Submission| {
        let signer = event.evidence_id;
        let last_signer = last_signers.entry(event.realm).or_insert(signer);
        // A bundle that this node lacks is a new one of its own organization, or is refused.
        *last_signer == signer
            || matches!(event.action, Action::RealmCreate(_))
            || find_organization(node, &std::mem::replace(last_signer, signer))
                == find_organization(node, &signer).or(Some(node.organization))
    };
    submissions.iter().take_while(is_independent).count()
}

fn find_organization(node: &Node, evidence_id: &EvidenceId) -> Option<OrganizationId> {
    if let Ok(bundle) = node.evidence.get_bundle(evidence_id) {
        return Some(bundle.get_organization());
    }
    match node.ledgers.get_evidence(evidence_id) {
        Ok(Some(EvidenceObject::Grant(part))) => Some(part.grant.organization),
        _ => None,
    }
}

/// Why an earlier event could still commit behind the remaining events of its realm.
enum Obstacle {
    UnknownOutcome,
    /// A repetition of the request could commit the event that was refused with this code.
    Refusal(ErrorCode),
}

/// The realms whose remaining events are not sent.
#[derive(Default)]
pub(super) struct BlockedRealms(HashMap<RealmId, Obstacle>);

impl BlockedRealms {
    /// Returns the outcome of an event that must not be sent. Another copy may have committed.
    pub fn get_outcome(&self, realm: &RealmId) -> Option<Outcome> {
        Some(Outcome::Unknown(match self.0.get(realm)? {
            Obstacle::UnknownOutcome => reject!(
                Timeout,
                "the event was not sent, because an earlier event of its batch has no final outcome"
            ),
            Obstacle::Refusal(code) => reject!(
                Timeout,
                "the event was not sent, because an earlier event of its batch got {code} and could \
                 commit behind it in a repetition; submit it again without the refused events"
            ),
        }))
    }

    /// Records the outcomes of one part in order.
    pub fn record_outcome(&mut self, realm: RealmId, action: &Action, outcome: &Outcome) {
        let is_undecided = matches!(self.0.get(&realm), Some(Obstacle::UnknownOutcome));
        match outcome {
            _ if is_undecided || matches!(action, Action::RealmCreate(_)) => {}
            // The station refuses every copy of the events before it in its part.
            Outcome::Committed(_) => _ = self.0.remove(&realm),
            Outcome::Unknown(_) => _ = self.0.insert(realm, Obstacle::UnknownOutcome),
            // `UnknownEvidence` holds only at this organization.
            Outcome::Refused(Rejection { code, .. })
                if *code == ErrorCode::UnknownEvidence
                    || (has_precondition(action) && !action.is_refusal_permanent(*code)) =>
            {
                self.0.insert(realm, Obstacle::Refusal(*code));
            }
            Outcome::Refused(_) | Outcome::Expired(_) => {}
        }
    }
}
