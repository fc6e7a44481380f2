//! What the console needs beside its files: the nodes' API on this origin, and the requests that
//! the hosting key signs.

use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{BoxError, Json, Router};
use realmlog_client::GrantRequest;
use realmlog_protocol::{CircleId, GrantId, PublicKey, RealmId};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::directory::{check_name, issue_grant};
use crate::error::{AccessError, Result};
use crate::http_client::estimate_upload_duration;
use crate::keys::encode_bundle;
use crate::oauth::{AgentTerms, build_scope};
use crate::server::{Server, State};
use crate::sessions::SESSION_COOKIE;

/// How long a node may be silent. The console gives up after 8 s.
const NODE_TIMEOUT: Duration = Duration::from_secs(6);
/// The first path segments after `/v1/` that the console reads.
const READ_ROUTES: [&str; 8] =
    ["chain", "denials", "grants", "node", "organizations", "realm-list", "realms", "status"];

pub fn build_router(server: &'static Server) -> Router<&'static Server> {
    Router::new()
        .route("/access/session", get(describe_session))
        .route("/access/keys", post(grant_key))
        .route("/access/sign-out", post(sign_out))
        .route("/access/acceptances", post(accept_realm))
        .route("/access/agents", post(issue_agent))
        .route("/access/revocations", post(revoke_grant))
        .route("/v1/{*path}", get(forward_request).post(forward_request))
        .route_layer(middleware::from_fn_with_state(server, require_cookie))
}

/// Runs before the body is read.
async fn require_cookie(server: State, request: Request, next: Next) -> Result<Response> {
    server.verify_session_cookie(request.headers())?;
    if request.method() != Method::GET {
        server.check_origin(request.headers())?;
    }
    Ok(next.run(request).await)
}

async fn describe_session(server: State, headers: HeaderMap) -> Result<Json<Value>> {
    let person = server.authenticate_person(&headers).await?;
    let (config, session) = (&server.config, person.session);
    Ok(Json(json!({
        "id": session.id,
        "expires_at": session.expires_at,
        "hosting_key": person.host.credential().key().public_key(),
        "mcp_url": config.mcp.as_ref().map(|_| config.build_url(crate::mcp::MCP_PATH)),
    })))
}

#[derive(Deserialize)]
struct KeyRequest {
    /// The session whose key the browser discards.
    replaced_session_id: Option<String>,
    public_key: PublicKey,
}

async fn grant_key(
    server: State,
    headers: HeaderMap,
    Json(request): Json<KeyRequest>,
) -> Result<Json<Value>> {
    let person = server.authenticate_person(&headers).await?;
    let bundle = server.grant_session_key(&person, request.public_key).await?;
    // Two tabs that sign in at once do not send each other's cookie.
    if let Some(id) = request.replaced_session_id {
        server.revoke_session(&id, Some(person.account.person)).await?;
    }
    Ok(Json(json!({ "bundle": encode_bundle(&bundle) })))
}

async fn sign_out(server: State, headers: HeaderMap) -> Result<Response> {
    server.end_session(&server.verify_session_cookie(&headers)?).await?;
    Ok(([server.build_cookie(SESSION_COOKIE, "", Duration::ZERO)], Json(json!({}))).into_response())
}

#[derive(Deserialize)]
struct Acceptance {
    realm: RealmId,
}

async fn accept_realm(
    server: State,
    headers: HeaderMap,
    Json(request): Json<Acceptance>,
) -> Result<Json<Value>> {
    let host = server.authenticate_person(&headers).await?.host;
    Ok(Json(json!(host.accept_realm(&request.realm.to_string()).await?)))
}

#[derive(Deserialize)]
struct AgentRequest {
    name: String,
    public_key: PublicKey,
    circles: Vec<(RealmId, CircleId)>,
    can_write: bool,
    lifetime_days: u64,
}

/// The hosting key is the issuer, because an agent of the browser's key would end with the session.
async fn issue_agent(
    server: State,
    headers: HeaderMap,
    Json(request): Json<AgentRequest>,
) -> Result<Json<Value>> {
    let host = server.authenticate_person(&headers).await?.host;
    check_name(&request.name)?;
    let terms =
        AgentTerms::new(build_scope(&request.circles)?, request.can_write, request.lifetime_days)?;
    let grant = GrantRequest::agent(request.name, request.public_key);
    let bundle = issue_grant(&host, terms.apply_to(grant)).await?;
    Ok(Json(json!({ "bundle": encode_bundle(&bundle) })))
}

#[derive(Deserialize)]
struct Revocation {
    grant: GrantId,
}

/// Revokes an agent or a device of the signed-in person.
async fn revoke_grant(
    server: State,
    headers: HeaderMap,
    Json(request): Json<Revocation>,
) -> Result<Json<Value>> {
    let person = server.authenticate_person(&headers).await?;
    let views = server.list_live_grants(person.account.person).await?;
    let hosting_key = person.host.credential().key().public_key();
    if !views.iter().any(|view| {
        view.id == request.grant
            && view.grant.person == person.account.person
            && view.grant.subject_key != hosting_key
    }) {
        return Err(AccessError::denied(format!(
            "grant {} is no live agent or device of yours",
            request.grant
        )));
    }
    server.revoke_grant(request.grant).await?;
    Ok(Json(json!({})))
}

/// Returns whether the console uses the route. Others, such as an operator's, are not forwarded.
fn is_console_route(method: &Method, path: &str) -> bool {
    let is_plain = path.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"/-".contains(&byte));
    let is_read = path.split('/').nth(2).is_some_and(|segment| READ_ROUTES.contains(&segment));
    is_plain
        && ((method == Method::GET && is_read && !path.ends_with("/subscription"))
            || (method == Method::POST && path == "/v1/events"))
}

/// The node authenticates the request itself. Only the page repeats an event that a node may have got,
/// because a refusal of the repetition does not cover the first copy.
async fn forward_request(
    server: State,
    method: Method,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<Response> {
    if !is_console_route(&method, uri.path()) {
        return Err(AccessError::new(
            StatusCode::NOT_FOUND,
            "not_found",
            "the console has no such route",
        ));
    }
    let account_id = server.verify_session_cookie(&headers)?.sign_in.account_id;
    let (body, _reservation) = server.upload_budget.read_body(account_id, body).await?;
    let (endpoints, first_index) =
        (&server.config.endpoints, server.node_index.load(Ordering::Relaxed));
    let headers = [AUTHORIZATION, CONTENT_TYPE]
        .into_iter()
        .filter_map(|name| Some((name.clone(), headers.get(name)?.clone())));
    let headers = HeaderMap::from_iter(headers);
    let mut last_response = None;
    for index in (first_index..first_index + endpoints.len()).map(|index| index % endpoints.len()) {
        let url = format!(
            "{}{}?{}",
            endpoints[index].trim_end_matches('/'),
            uri.path(),
            uri.query().unwrap_or_default()
        );
        let request = server.node_client.request(method.clone(), url).headers(headers.clone());
        let head_timeout = NODE_TIMEOUT + estimate_upload_duration(body.len());
        let result = timeout(head_timeout, request.body(body.clone()).send()).await;
        let may_repeat =
            method == Method::GET || matches!(&result, Ok(Err(error)) if error.is_connect());
        if let Ok(Ok(response)) = result {
            let is_final = !response.status().is_server_error();
            last_response = Some(response);
            if is_final {
                break;
            }
        }
        server.node_index.store((index + 1) % endpoints.len(), Ordering::Relaxed);
        if !may_repeat {
            break;
        }
    }
    let response = last_response.ok_or_else(|| AccessError::unavailable("no node answers"))?;
    let is_forwarded = |name: &str| name == "content-type" || name.starts_with("realmlog-missing");
    let headers = response.headers().iter().filter(|(name, _)| is_forwarded(name.as_str()));
    let headers = HeaderMap::from_iter(headers.map(|(name, value)| (name.clone(), value.clone())));
    Ok((response.status(), headers, forward_body(response)).into_response())
}

/// Passes on the body of `response`, however long it takes, unless it pauses for `NODE_TIMEOUT`.
fn forward_body(response: reqwest::Response) -> Body {
    Body::from_stream(futures::stream::try_unfold(response, |mut response| async move {
        let chunk = timeout(NODE_TIMEOUT, response.chunk()).await??;
        Ok::<_, BoxError>(chunk.map(|chunk| (chunk, response)))
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_console_routes_are_forwarded() {
        for (method, path, expected) in [
            (Method::GET, "/v1/realms/ab/head", true),
            (Method::POST, "/v1/events", true),
            (Method::POST, "/v1/control/events", false),
            (Method::POST, "/v1/realms", false),
            (Method::GET, "/v1/realms/../roster", false),
            (Method::GET, "/v1/realms/%2e%2e/roster", false),
            (Method::GET, "/v1/realms/ab/subscription", false),
        ] {
            assert_eq!(is_console_route(&method, path), expected, "{method} {path}");
        }
    }
}
