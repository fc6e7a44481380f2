//! Submits signed events to the station. They carry their own authority, so no token is needed.

use std::cmp::Reverse;

use axum::body::Body;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use bytes::Bytes;
use realmlog_client::{Denial, SubmitRequest, SubmitResponse};
use realmlog_protocol::{Outcome, Submission, decode, require};
use realmlog_station::{ClientId, encode_outcomes};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::Routes;
use crate::ApiState;
use crate::closed_redaction_outcomes::list_redactions;
use crate::connections::ClientConnection;
use crate::denials::{Attempt, MAX_DENIALS, SiblingDenials, select_denials};
use crate::error::Result;
use crate::extract::{JsonBody, Query, State, check_batch_length};
use crate::reader::LiveReader;

pub(super) fn list_routes() -> Routes {
    Routes::new().routes(routes!(submit_event)).routes(routes!(list_denials))
}

/// Submits a batch of events in Borsh.
#[utoipa::path(
    post, path = "/v1/batch", security(()),
    request_body(description = "Borsh `Vec<Submission>`", content_type = "application/octet-stream"),
    responses((status = OK, description = "Borsh `Vec<Outcome>`", content_type = "application/octet-stream"))
)]
pub(crate) async fn submit_batch(
    state: &ApiState,
    client: ClientId,
    connection: &ClientConnection,
    body: Bytes,
) -> Result<Response> {
    let submissions = decode_batch(&body)?;
    drop(body);
    let outcomes = submit_all(state, client, submissions).await;
    connection.placement.record_outcomes(&outcomes);
    Ok(Response::new(Body::from(encode_outcomes(&outcomes))))
}

pub(crate) fn decode_batch(body: &[u8]) -> Result<Vec<Submission>> {
    let submissions: Vec<Submission> = decode(body)?;
    check_batch_length(submissions.len())?;
    Ok(submissions)
}

/// Submits one event in JSON.
#[utoipa::path(post, path = "/v1/events", security(()), request_body = SubmitRequest,
    responses((status = OK, body = SubmitResponse)))]
async fn submit_event(
    state: State,
    Extension(client): Extension<ClientId>,
    JsonBody(request): JsonBody<SubmitRequest>,
) -> Json<SubmitResponse> {
    Json(submit_all(&state, client, vec![request.into()]).await.swap_remove(0).into())
}

pub(super) async fn submit_all(
    state: &ApiState,
    client: ClientId,
    submissions: Vec<Submission>,
) -> Vec<Outcome> {
    let attempts: Vec<_> = submissions.iter().map(Attempt::from).collect();
    let redactions = list_redactions(&submissions);
    let mut outcomes = state.station.submit(client, submissions).await;
    state.answered_redactions.translate_outcomes(&redactions, &mut outcomes);
    state.denials.record_denials(&attempts, select_denials(&outcomes));
    outcomes
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct DenialQuery {
    /// Fails with `replica_behind` instead of omitting the denials of a node that does not answer.
    complete: Option<bool>,
}

/// Lists the recent requests of the caller and the caller's agents that lacked authority, newest first.
///
/// The header `realmlog-missing-nodes` lists the nodes that have not answered, if there are any.
#[utoipa::path(get, path = "/v1/denials", params(DenialQuery), responses((status = OK, body = Vec<Denial>)))]
async fn list_denials(
    state: State,
    LiveReader(reader): LiveReader,
    Query(query): Query<DenialQuery>,
) -> Result<impl IntoResponse> {
    let grant = reader.bundle.grant_id;
    let SiblingDenials { mut denials, missing_nodes } =
        state.node.fetch_sibling_denials(grant).await;
    denials.extend(state.list_local_denials(&grant)?);
    denials.sort_by_key(|denial| Reverse(denial.timestamp));
    denials.truncate(MAX_DENIALS);
    let indexes = Vec::from_iter(missing_nodes.iter().map(ToString::to_string)).join(", ");
    require!(
        indexes.is_empty() || query.complete != Some(true),
        ReplicaBehind,
        "the list lacks the denials of nodes {indexes}, which have not answered"
    );
    Ok(((!indexes.is_empty()).then_some([("realmlog-missing-nodes", indexes)]), Json(denials)))
}
