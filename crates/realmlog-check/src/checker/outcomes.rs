//! P1 and P7: each answer to a submission is true of the final log.

use foldhash::HashMap;
use realmlog_protocol::{Action, ErrorCode, EventId, Hash};

use super::log_model::{LogModel, Logs};
use super::policy_model::sets_policy_for;
use super::transactions::has_used_key;
use super::{HistoryIndex, Report, check_rule};
use crate::history::{Answer, ReceiptSummary, Request, SentEvent};

pub fn check_requests(history: &HistoryIndex, logs: &Logs, report: &mut Report) {
    let mut attempts = HashMap::<EventId, Vec<&Answer>>::default();
    for (request, event, answer) in history.list_answers() {
        attempts.entry(event.id).or_default().push(answer);
        let Some(log) = logs.get(&event.realm) else { continue };
        let (id, entry) = (event.id, log.find_entry(event.id));
        match answer {
            Answer::Committed(receipt) => check_receipt(event, receipt, log, report),
            Answer::Refused(code, message) => {
                check_refusal(history, log, request, event, *code, message, report)
            }
            Answer::Expired => check_rule!(
                report,
                "P7 expired_event_committed",
                entry.is_none(),
                "event {id} was reported as expired, but is in the log"
            ),
            Answer::Unknown(..) => {}
        }
    }
    for entry in logs.values().flat_map(|log| &log.entries) {
        let is_refusal = |answer: &&Answer| matches!(answer, Answer::Refused(..));
        let answers = attempts.get(&entry.sent.id);
        check_rule!(
            report,
            "P7 refused_event_committed",
            !answers.is_some_and(|answers| answers.iter().all(is_refusal)),
            "event {} is in the log, but every copy was refused: {answers:?}",
            entry.sent.id
        );
    }
    for request in history.list_requests() {
        // Clients repeat only whole requests, so every receipt of each copy is in order.
        let cursors = request.answers.iter().filter_map(|(_, answer)| match answer {
            Answer::Committed(receipt) => Some(receipt.cursor),
            _ => None,
        });
        check_rule!(
            report,
            "P2 reordered_batch",
            cursors.is_sorted(),
            "the request that starts with event {} committed in another order",
            request.answers[0].0
        );
    }
}

fn check_receipt(event: &SentEvent, receipt: &ReceiptSummary, log: &LogModel, report: &mut Report) {
    let (SentEvent { id, realm, .. }, cursor) = (event, receipt.cursor);
    let Some(entry) = log.find_entry(*id) else {
        let message = format!("event {id} has a receipt for {cursor}, but realm {realm} lacks it");
        return report.add_violation("P1 lost_event", message);
    };
    check_rule!(
        report,
        "P7 different_receipt",
        entry.read.cursor == cursor,
        "event {id} has a receipt for {cursor}, but is at {}",
        entry.read.cursor
    );
    // After a transfer, the new station answers retries of earlier events.
    check_rule!(
        report,
        "P1 invalid_receipt",
        receipt.is_valid
            && receipt
                .station
                .is_none_or(|station| log.stations[entry.tenure..].contains(&station)),
        "the receipt of event {id} at {cursor} is not a proof by the realm's station: {receipt:?}"
    );
}

fn check_refusal(
    history: &HistoryIndex,
    log: &LogModel,
    request: &Request,
    event: &SentEvent,
    code: ErrorCode,
    message: &str,
    report: &mut Report,
) {
    use ErrorCode::*;
    let (id, name) = (event.id, history.get_node_name(request.node));
    let is_foreign_node =
        history.get_node_organization(request.node) != history.get_grant_organization(event.grant);
    let has_cause = match code {
        // Without the bundle, another organization cannot tell where to forward the event.
        UnknownEvidence if is_foreign_node => return,
        Overloaded | AuthorityUnavailable | StationUnavailable | StorageUnavailable
        | ReplicaBehind | Timeout => return,
        // These depend on the position at which the station judged the event, which is not reported.
        NotRealmMember | NotCircleMember | InsufficientRole | RoleNewerThanBasis | OutOfScope
        | AlreadyMember | UnknownMember | NotParentMember | VersionConflict | InvalidTransfer
        | UnknownRealm | RecordHeld | UnknownRecord | Overtaken => true,
        NotAuthor => match event.action {
            Action::MessageEdit(message) => message.author != history.grants[&event.grant].person,
            Action::RecordProtect { .. } => true,
            _ => history.events.values().any(|other| sets_policy_for(other, event)),
        },
        LimitExceeded => {
            let sets_limit = |other: &&SentEvent| {
                other.circle == event.circle
                    && matches!(other.action, Action::CircleSetMaxHold { .. })
            };
            event.action.get_hold_end().is_some() && history.events.values().any(sets_limit)
        }
        // Of a post and a redaction that names it in another circle, the later one is refused.
        InvalidRequest => {
            history.find_misdirected_post(event).is_some()
                || log.entries.iter().any(|entry| {
                    entry.sent.signed_at <= request.interval.end
                        && history
                            .find_misdirected_post(entry.sent)
                            .is_some_and(|post| post.id == id)
                })
        }
        // Another operation has the cause, or got no verdict. A realm's first transaction also needs
        // the announcement of every member.
        TransactionAborted | InvalidTransaction | UpgradeRequired => event.transaction.is_some(),
        DuplicateTransaction | IdempotencyConflict => {
            let logged_events = log.entries.iter().map(|entry| entry.sent);
            has_used_key(history, logged_events, event, code == DuplicateTransaction)
        }
        GrantExpired => history.may_be_expired(event.grant, request.interval.end),
        GrantRevoked => history.may_be_revoked(event.grant),
        WrongBasisDigest => event.basis.state_digest == Hash::ZERO,
        EventExpired => event.not_after.is_some(),
        _ => false,
    };
    check_rule!(
        report,
        "liveness unfounded_refusal",
        has_cause,
        "{name} refused the valid event {id} with {code}: {message}"
    );
    check_rule!(
        report,
        "P7 retry_refused",
        history.confirmation_times.get(&id).is_none_or(|time| *time >= request.interval.start),
        "{name} answered a retry of the committed event {id} with {code}: {message}"
    );
}
