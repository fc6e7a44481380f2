//! Dry runs, with the same checks that judge a real event.

use std::sync::Arc;

use axum::Json;
use parking_lot::Mutex;
use realmlog_client::{ExplainRequest, Explanation};
use realmlog_core::{CheckError, History, RealmState, VerifiedBundle};
use realmlog_protocol::{
    Action, BodyDigest, ErrorCode, Event, Hash, Idempotency, Permission, RecordKey, Rejection,
    Timestamp, TransactionId, TransactionLink, reject,
};
use utoipa_axum::routes;

use super::Routes;
use crate::error::{ApiError, Result};
use crate::extract::{JsonBody, State};
use crate::reader::{Reader, RealmSource};
use crate::views::build_head;
use crate::{ApiState, access};

pub(super) fn list_routes() -> Routes {
    Routes::new().routes(routes!(explain_action))
}

/// Says whether the caller could perform an action now. A revoked or expired caller learns only
/// which link of its own chain has ended.
#[utoipa::path(post, path = "/v1/explain", request_body = ExplainRequest, responses((status = OK, body = Explanation)))]
async fn explain_action(
    state: State,
    reader: Reader,
    JsonBody(mut request): JsonBody<ExplainRequest>,
) -> Result<Json<Explanation>> {
    let authority = state.station.read_authority().await?;
    reader.check_token(&authority)?;
    let (bundle, time) = (&reader.bundle, authority.get_time());
    if let Some(action) = &mut request.action {
        state.station.get_generation(&request.realm).decode_action(action)?;
    }
    // A denial is an error of the read, so that a mirror that is behind does not report it.
    let judged_commit = Mutex::new(None);
    let read = |source: &RealmSource<'_>| {
        *judged_commit.lock() = None;
        source.require_loaded_state()?;
        source.ledger.read_state_with_history(&request.realm, |state, history| {
            access::check_realm(state, bundle)?;
            let commit_number = build_head(state)?.commit_number;
            let verdict = check_request(state, history, bundle, &request, time);
            *judged_commit.lock() =
                Some((commit_number, verdict.clone().err().map(|error| error.0)));
            verdict
        })?
    };
    let error = reader.read_realm(&state, request.realm, request.min_commit, read).await.err();
    // Another error, such as a revocation during the read, must not reveal the commit.
    let is_verdict = |(_, verdict): &(u64, Option<Rejection>)| {
        verdict.as_ref() == error.as_ref().map(|error| &error.0)
    };
    let commit_number = judged_commit.into_inner().filter(is_verdict).map(|(number, _)| number);
    let check_admission = |action| {
        state.station.check_successor(bundle.get_identity().person, request.realm, action)?;
        state.node.check_realm(&request.realm)
    };
    let action = request.action.as_ref().filter(|_| commit_number.is_some());
    let refusal = action.and_then(|action| check_admission(action).err()).map(ApiError);
    match (commit_number, refusal.or(error)) {
        (_, Some(error))
            if error.0.code.is_retryable() || error.0.code == ErrorCode::InvalidCursor =>
        {
            Err(error)
        }
        (commit_number, error) => {
            build_explanation(&state, bundle, commit_number, error.map(|error| error.0)).map(Json)
        }
    }
}

fn check_request(
    state: &RealmState,
    history: &impl History,
    bundle: &Arc<VerifiedBundle>,
    request: &ExplainRequest,
    time: Timestamp,
) -> Result<()> {
    let ExplainRequest { realm, circle, .. } = *request;
    // Scope comes first, so that an agent learns nothing about its person's other circles.
    state.check_scope(
        bundle,
        &circle,
        request.action.as_ref().map_or(Permission::Read, Action::get_permission),
    )?;
    let Some(action) = request.action.clone() else {
        return Ok(state.check_read(bundle, &circle)?);
    };
    // Clients send the zero key to ask about any record, so its absence is no denial.
    let names_any_record = match action {
        Action::RecordDelete { key, .. } => key == RecordKey::ZERO,
        ref action => action.get_task().is_some_and(|task| task.key == RecordKey::ZERO),
    };
    let event = Event {
        realm,
        circle,
        evidence_id: bundle.evidence_id,
        basis: build_head(state)?.get_basis(),
        nonce: [0; 8],
        not_after: None,
        transaction: build_link(state, bundle, request, time).map(Box::new),
        body: (!action.needs_transaction()).then_some(BodyDigest { hash: Hash::ZERO, length: 0 }),
        action,
    };
    let result = state.check_event(&event, bundle, time, history).and_then(|()| {
        if let Action::RecordProtect { key, .. } = event.action {
            state.check_policies(circle, key, &bundle.get_actor())?;
        }
        // Under rules version 1, the station applies this limit instead of the reducer.
        Ok(state.check_max_hold(&event, time)?)
    });
    let result = match result {
        Err(CheckError::Invalid(Rejection { code: ErrorCode::UnknownRecord, .. }))
            if names_any_record =>
        {
            Ok(())
        }
        // Such a redaction has passed all other rules, and takes effect without a commit.
        Err(CheckError::Invalid(Rejection { code: ErrorCode::RealmClosed, .. }))
            if matches!(event.action, Action::MessageRedact(_)) =>
        {
            Ok(())
        }
        result => result,
    };
    result.map_err(|error| {
        ApiError(match error {
            CheckError::Pending(pending) => reject!(StorageUnavailable, "{pending}"),
            CheckError::Invalid(rejection) => state.restrict_refusal(&event, bundle, rejection),
        })
    })
}

/// Makes an action that needs a transaction, or has an idempotency key, one of several operations.
fn build_link(
    state: &RealmState,
    bundle: &VerifiedBundle,
    request: &ExplainRequest,
    time: Timestamp,
) -> Option<TransactionLink> {
    let idempotency = request.idempotency_key.map(|key| {
        let record = state.find_idempotency_record(&bundle.get_actor(), &key, time);
        Idempotency { key, fingerprint: record.map_or(Hash::ZERO, |record| record.fingerprint) }
    });
    let index = u16::from(matches!(request.action, Some(Action::RecordProtect { .. })));
    (idempotency.is_some() || request.action.as_ref().is_some_and(Action::needs_transaction))
        .then_some(TransactionLink { id: TransactionId::ZERO, index, count: 3, idempotency })
}

fn build_explanation(
    state: &ApiState,
    bundle: &VerifiedBundle,
    commit_number: Option<u64>,
    error: Option<Rejection>,
) -> Result<Explanation> {
    // A verdict on a revoked, expired or narrow grant names that grant's id.
    let is_named = |link: &&VerifiedBundle| {
        error.as_ref().is_some_and(|error| error.message.contains(&link.grant_id.to_string()))
    };
    let link = bundle.list_links().find(is_named);
    let code = error.as_ref().map(|error| error.code);
    Ok(Explanation {
        allowed: error.is_none(),
        commit_number,
        rule: code.and_then(ErrorCode::get_rule).map(|rule| format!("V{rule}")),
        failing_link: link.map(|link| state.build_link_view(link)).transpose()?,
        remedy: code.map(|code| get_remedy(code).to_owned()),
        error,
    })
}

fn get_remedy(code: ErrorCode) -> &'static str {
    use ErrorCode::*;
    match code {
        GrantRevoked | UnknownGrant => {
            "Revocation is permanent. Ask a live issuer for a new grant."
        }
        GrantExpired => "Ask the issuer of the failing link to renew it.",
        OutOfScope => "Ask the issuer of the failing link for a grant with a wider scope.",
        UnknownRealm | NotRealmMember => "Ask an admin of the realm to invite your person.",
        NotCircleMember => "Ask an admin of the circle to add your person.",
        InsufficientRole => "Ask an owner of the circle to give your person a higher role.",
        RealmClosed => "A closed realm takes no events. Continue in a successor realm.",
        AlreadyMember => "Change the member's role instead of adding them.",
        UnknownMember => "Name a current member of the circle.",
        NotParentMember => "Add the person to the parent circle first, or use `realmlog invite`.",
        LastOwner => "Make another member an owner first.",
        NotAuthor => {
            "Only its author can edit a message, and only the writers that its policies list can change a record. Post a new message, or use another key."
        }
        VersionConflict | UnknownRecord => "Read the record again and expect its current version.",
        RecordHeld => "Wait until the hold ends, or have an admin override it.",
        DuplicateTransaction | IdempotencyConflict => {
            "The same request gets its first receipts. Use a new idempotency key for another."
        }
        LimitExceeded => {
            "Shorten the hold, remove items, let idempotency keys expire, or use another circle or realm."
        }
        Forbidden => {
            "Write to the successor that the message names, or ask your organization's operator to change the mirror policy or quota."
        }
        UpgradeRequired => "Ask your organization's operator to upgrade the nodes.",
        Quarantined => {
            "Wait until the station resumes the realm, or continue in a successor realm."
        }
        Diverged => "Continue in a successor realm.",
        _ => "Correct the action's parameters as the message describes.",
    }
}
