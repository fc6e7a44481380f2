//! The table of operator routes, their authentication, and the routes that only inspect the node.

use std::sync::Arc;

use axum::extract::{Path, Request, State};
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::map_request_with_state;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use realmlog_client::Problem;
use realmlog_crypto::sha256;
use realmlog_ledger::{BodyStatus, EntryAccess, EntryRequest, Ledger, RealmHead};
use realmlog_protocol::{Cursor, Hash, RealmId, Rejection, reject, require};

use super::{
    BodyCounts, Counters, Faults, HeadView, NodeStatus, audit, derive_metrics_token, diagnostics,
    disk, feed, membership,
};
use crate::metrics::Metrics;
use crate::node::Node;

pub(super) type NodeState = State<Arc<Node>>;
pub(super) type RouteResult<T> = Result<Json<T>, RouteError>;

/// Builds `/health`, `/ready`, `/join`, `/metrics` and everything under `/operator`.
pub(crate) fn build_router(node: &Arc<Node>, operator_token: &str) -> Router {
    let invitations = axum::Extension(Arc::new(membership::Invitations::new(operator_token)));
    diagnostics::register_clock_handler(node);
    crate::retention::register_expected_time_handler(node);
    super::transfer_retention::register_retention_handler(node);
    let operator_routes = Router::new()
        .route("/status", get(get_status))
        .route("/counters", get(get_counters))
        .route("/heads", get(list_heads))
        .route("/realms/{realm}/head", get(get_head))
        .route("/realms/{realm}/bodies", get(get_body_counts))
        .route("/feed", get(feed::open_feed).layer(axum::Extension(feed::FeedHub::attach(node))))
        .route("/audit/pages", post(audit::read_page))
        .route("/audit/proofs", post(audit::prove_event))
        .route("/archive/take-over", post(super::archive::take_over_archive))
        .route("/archive/verification", post(super::archive::verify_archive))
        .route("/disk", get(disk::get_disk_usage))
        .route("/scrub", get(async |State(node): NodeState| Json(node.scrubber.get_status())))
        .route("/scrub", post(async |State(node): NodeState| Json(node.scrubber.request_scrub())))
        .route("/diagnostics", get(diagnostics::run_diagnostics))
        .route("/directory", get(membership::list_members).post(membership::import_directory))
        .route("/directory/file", get(async |State(node): NodeState| Json(node.export_directory())))
        .route("/directory/isolation", get(diagnostics::probe_isolation))
        .route("/invitations", post(membership::create_invitation).layer(invitations.clone()))
        .route("/nodes", post(membership::set_address))
        .route("/nodes/{index}/removal", post(membership::remove_node))
        .nest("/station", super::station::build_routes())
        .route("/faults", post(set_faults))
        .route("/power-loss", post(simulate_power_loss));

    let metrics_token = derive_metrics_token(operator_token);
    let require_token = |tokens: &[&str]| {
        let hashes: Arc<[Hash]> = tokens.iter().map(|token| sha256(token.as_bytes())).collect();
        map_request_with_state(hashes, authenticate_request)
    };
    Router::new()
        .route("/health", get(async || "ok\n"))
        .route("/ready", get(get_readiness))
        .route("/join", post(membership::redeem_invitation).layer(invitations))
        .route(
            "/metrics",
            get(get_metrics).route_layer(require_token(&[operator_token, &metrics_token])),
        )
        .nest("/operator", operator_routes.route_layer(require_token(&[operator_token])))
        .with_state(node.clone())
}

/// A failure of an operator route, sent as an RFC 9457 problem.
pub(super) struct RouteError(Rejection);

impl From<Rejection> for RouteError {
    fn from(rejection: Rejection) -> Self {
        Self(rejection)
    }
}

impl From<anyhow::Error> for RouteError {
    fn from(error: anyhow::Error) -> Self {
        Self(reject!(Internal, "{error:#}"))
    }
}

impl IntoResponse for RouteError {
    fn into_response(self) -> Response {
        let problem = Problem::from(self.0);
        let status = StatusCode::from_u16(problem.status).unwrap_or(StatusCode::BAD_REQUEST);
        (status, [(CONTENT_TYPE, "application/problem+json")], Json(problem)).into_response()
    }
}

/// Returns the hash of the request's bearer token. Comparing hashes reveals nothing through timing.
pub(super) fn hash_bearer_token(headers: &HeaderMap) -> Option<Hash> {
    headers.get(AUTHORIZATION)?.as_bytes().strip_prefix(b"Bearer ").map(sha256)
}

/// Runs `work` on a thread that may block, also for released history.
pub(super) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    tokio::task::spawn_blocking(|| realmlog_ledger::allow_remote_wait((), work)).await?
}

async fn authenticate_request(
    State(token_hashes): State<Arc<[Hash]>>,
    request: Request,
) -> Result<Request, RouteError> {
    let is_valid =
        hash_bearer_token(request.headers()).is_some_and(|hash| token_hashes.contains(&hash));
    require!(
        is_valid,
        Unauthenticated,
        "this route needs `Authorization: Bearer` with the operator token"
    );
    Ok(request)
}

async fn get_readiness(State(node): NodeState) -> Result<&'static str, RouteError> {
    require!(
        node.is_ready(),
        StationUnavailable,
        "this node is not a voter in contact with a leader, or its disk is full"
    );
    Ok("ready\n")
}

async fn get_status(State(node): NodeState) -> Json<NodeStatus> {
    Json(node.build_status())
}

async fn get_counters(State(node): NodeState) -> Json<Counters> {
    Json(Metrics::collect(&node).to_counters())
}

async fn get_metrics(State(node): NodeState) -> impl IntoResponse {
    (
        [(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")],
        Metrics::collect(&node).to_string(),
    )
}

async fn list_heads(State(node): NodeState) -> Json<Vec<HeadView>> {
    node.federation.prepare_for_read().await;
    Json(node.ledgers.list_heads().into_iter().map(convert_head).collect())
}

async fn get_head(State(node): NodeState, Path(realm): Path<RealmId>) -> Json<Option<HeadView>> {
    node.federation.prepare_for_read().await;
    Json(node.ledgers.get_head(&realm).map(convert_head))
}

fn convert_head(head: RealmHead) -> HeadView {
    let RealmHead {
        realm, station, number, commit_hash, state_digest, timestamp, event_count, ..
    } = head;
    HeadView {
        realm,
        station,
        commit_number: number,
        commit_hash,
        state_digest,
        timestamp,
        event_count,
    }
}

async fn get_body_counts(
    State(node): NodeState,
    Path(realm): Path<RealmId>,
) -> RouteResult<BodyCounts> {
    node.federation.prepare_for_read().await;
    let ledger = node.ledgers.select_ledger(&realm).cloned();
    let ledger =
        ledger.ok_or_else(|| reject!(UnknownRealm, "this node has no commit of realm {realm}"))?;
    Ok(Json(run_blocking(move || count_bodies(&ledger, &realm)).await?))
}

fn count_bodies(ledger: &Ledger, realm: &RealmId) -> anyhow::Result<BodyCounts> {
    let mut counts = BodyCounts::default();
    let start = Cursor { commit_number: 0, entry_index: 0 };
    let mut request = EntryRequest { start, max_entries: 4096, max_bytes: 4 << 20 };
    loop {
        let page = ledger.read_entry_page(realm, &request, |event| match event.body {
            None => EntryAccess::Skip,
            Some(_) => EntryAccess::WithBody,
        })?;
        for entry in &page.entries {
            match entry.body {
                BodyStatus::Present(_) => counts.present += 1,
                BodyStatus::Unavailable | BodyStatus::Gone => counts.unavailable += 1,
                BodyStatus::Redacted => counts.redacted += 1,
            }
        }
        if page.next.commit_number > page.head.number {
            return Ok(counts);
        }
        request.start = page.next;
    }
}

async fn set_faults(State(node): NodeState, Json(faults): Json<Faults>) -> RouteResult<()> {
    check_fault_injection(&node)?;
    node.set_faults(faults);
    Ok(Json(()))
}

async fn simulate_power_loss(State(node): NodeState) -> RouteResult<()> {
    check_fault_injection(&node)?;
    tracing::warn!("injecting a power loss");
    Ok(Json(run_blocking(move || Ok(node.disk.simulate_power_loss()?)).await?))
}

fn check_fault_injection(node: &Node) -> Result<(), Rejection> {
    require!(
        node.faults.lock().is_some(),
        Forbidden,
        "this node was started without --fault-injection"
    );
    Ok(())
}
