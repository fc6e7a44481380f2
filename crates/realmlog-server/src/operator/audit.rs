//! Audit pages and proofs of any realm that the node stores, with every body that it holds.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use realmlog_audit::{AuditPage, AuditPageRequest, AuditSource, Encoded, EventProof, ProofRequest};
use realmlog_protocol::{RealmId, Rejection};

use super::routes::{NodeState, RouteResult, run_blocking};
use crate::node::Node;

pub(super) async fn read_page(
    State(node): NodeState,
    Json(request): Json<AuditPageRequest>,
) -> RouteResult<Encoded<AuditPage>> {
    query_source(node, request.realm, move |source| source.read_page(&request)).await
}

pub(super) async fn prove_event(
    State(node): NodeState,
    Json(request): Json<ProofRequest>,
) -> RouteResult<Encoded<EventProof>> {
    let ProofRequest { realm, event_id, include_body } = request;
    query_source(node, realm, move |source| source.prove_event(&event_id, include_body)).await
}

async fn query_source<T: Send + 'static>(
    node: Arc<Node>,
    realm: RealmId,
    query: impl FnOnce(&AuditSource<'_>) -> Result<T, Rejection> + Send + 'static,
) -> RouteResult<Encoded<T>> {
    let result = run_blocking(move || {
        Ok(query(&AuditSource {
            ledgers: &node.ledgers,
            realm,
            organization: node.station.read_control_state(|control| control.get_organization()),
            certify: &|commit_hash| node.station.certify_commits(&[commit_hash])?.pop(),
        }))
    });
    Ok(Json(Encoded(result.await??)))
}
