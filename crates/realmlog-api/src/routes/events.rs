//! Event pages, single events and subscriptions.

use axum::Json;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use realmlog_client::{
    AllRealmsRequest, BodyStatus, EventDetail, EventPage, EventQuery, ReadQuery,
};
use realmlog_ledger::ScannedView;
use realmlog_protocol::{EventId, RealmId};
use utoipa_axum::routes;

use super::Routes;
use crate::access;
use crate::body_wait::BodyWait;
use crate::error::{ApiError, Result};
use crate::event_pages::PageRequest;
use crate::extract::{JsonBody, Path, Query, State};
use crate::paused_realms::build_scanned_head;
use crate::reader::{Reader, RealmSource};
use crate::subscriptions::{open_all_realms, open_subscription};
use crate::views::build_head;

pub(super) fn list_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_events))
        .routes(routes!(get_event))
        .routes(routes!(subscribe_to_events))
        .routes(routes!(subscribe_to_all_realms))
}

/// Returns a page of the events that the caller may read.
#[utoipa::path(get, path = "/v1/realms/{realm}/events", params(("realm" = String, Path), EventQuery),
    responses((status = OK, body = EventPage)))]
async fn list_events(
    state: State,
    reader: Reader,
    Path(realm): Path<RealmId>,
    Query(query): Query<EventQuery>,
) -> Result<Json<EventPage>> {
    PageRequest::new(query)?;
    let bundle = reader.bundle.clone();
    let read = move |source: &RealmSource<'_>, query: EventQuery| {
        let (circles, head) = source.read_partial_state(|state| {
            Ok((access::select_readable_circles(state, &bundle, query.circle)?, build_head(state)?))
        })?;
        let page = source.read_event_page(&PageRequest::new(query)?, &circles, head)?;
        page.map(|page| source.restrict_head_timestamp(page, &bundle)).transpose()
    };
    reader.read_page(&state, realm, query, read).await
}

/// Returns an event with its signed header and delegation chain.
#[utoipa::path(get, path = "/v1/realms/{realm}/events/{event}",
    params(("realm" = String, Path), ("event" = String, Path), ReadQuery),
    responses((status = OK, body = EventDetail)))]
async fn get_event(
    state: State,
    reader: Reader,
    Path((realm, event_id)): Path<(RealmId, EventId)>,
    Query(query): Query<ReadQuery>,
) -> Result<Json<EventDetail>> {
    let read = |source: &RealmSource<'_>, scanned: Option<&ScannedView>| {
        let scanned_head = scanned.map(build_scanned_head);
        let initial_number = source.ledger.get_head(&realm).map(|head| head.number);
        let mut entry = source.read_event_as(&reader.bundle, event_id)?;
        let head = source.read_partial_state(|state| {
            state.check_read(&reader.bundle, &entry.entry.event.get_body_circle(event_id))?;
            build_head(state)
        })?;
        if initial_number != Some(head.commit_number) {
            // A commit up to `head` may have redacted the body since it was read.
            let current_entry = source.ledger.read_entry(&realm, entry.position)?;
            entry = current_entry.ok_or_else(|| ApiError::from_lost_realm(&realm))?;
        }
        if scanned_head.is_some() && entry.body.get_present().is_some() {
            entry.body = realmlog_ledger::BodyStatus::Unavailable;
        }
        let (head, header) = (scanned_head.unwrap_or(head), entry.entry.event.clone());
        let chain = state.build_chain_view(&*state.resolve_signer(&header.evidence_id)?)?;
        let salt = entry.body.get_present().filter(|_| event_id.0 == realm.0).map(|body| body.salt);
        Ok(EventDetail { head, event: source.build_event_view(entry)?, header, chain, salt })
    };
    let wait = BodyWait::start();
    loop {
        let detail = reader.read_for_signing(&state, realm, query.min_commit, read).await?;
        // The header alone tells a writer its outcome, and is enough to redact a message.
        if detail.event.body_status != BodyStatus::Unavailable
            || state.node.check_disk_share(&realm).is_err()
            || !wait.wait().await
        {
            return reader.build_response(&state, realm, detail);
        }
    }
}

/// Streams the events of every realm that the caller has accepted, also of those joined later.
#[utoipa::path(post, path = "/v1/subscription", request_body = AllRealmsRequest,
    responses((status = OK, description = "`event`, `progress`, `heartbeat` and `close` messages", content_type = "text/event-stream")))]
async fn subscribe_to_all_realms(
    state: State,
    reader: Reader,
    JsonBody(request): JsonBody<AllRealmsRequest>,
) -> Result<impl IntoResponse> {
    Ok(([(CONTENT_TYPE, "text/event-stream")], open_all_realms(state.0, reader, request).await?))
}

/// Streams the events that the caller may read. `Last-Event-ID` overrides `after`.
#[utoipa::path(get, path = "/v1/realms/{realm}/subscription", params(("realm" = String, Path), EventQuery),
    responses((status = OK, description = "`event`, `progress` and `close` messages", content_type = "text/event-stream")))]
async fn subscribe_to_events(
    state: State,
    reader: Reader,
    headers: HeaderMap,
    Path(realm): Path<RealmId>,
    Query(mut query): Query<EventQuery>,
) -> Result<impl IntoResponse> {
    if let Some(cursor) = headers.get("last-event-id") {
        query.after = Some(String::from_utf8_lossy(cursor.as_bytes()).parse()?);
    }
    let body = open_subscription(state.0, reader, realm, query).await?;
    Ok(([(CONTENT_TYPE, "text/event-stream")], body))
}
