//! Pages of a realm's log and proofs of single events, for offline verification.

use axum::Json;
use realmlog_audit::{AuditPage, AuditPageRequest, AuditSource, Encoded, EventProof, ProofRequest};
use realmlog_core::{RealmState, VerifiedBundle};
use realmlog_ledger::allow_remote_wait;
use realmlog_protocol::{Permission, Rejection, Role, require};
use tokio::task::block_in_place;
use utoipa_axum::routes;

use super::Routes;
use crate::access::{check_realm, select_readable_circles};
use crate::error::Result;
use crate::extract::{JsonBody, State};
use crate::reader::{Reader, RealmSource};

pub(super) fn list_routes() -> Routes {
    Routes::new().routes(routes!(read_audit_page)).routes(routes!(prove_event))
}

/// Returns certified commits with their evidence, in Borsh and base64. Needs the admin role.
#[utoipa::path(post, path = "/v1/audit/pages", request_body = Object,
    responses((status = OK, body = String, content_type = "application/json")))]
async fn read_audit_page(
    state: State,
    reader: Reader,
    JsonBody(request): JsonBody<AuditPageRequest>,
) -> Result<Json<Encoded<AuditPage>>> {
    let read = |source: &RealmSource<'_>| {
        let authorize = || {
            source.read_partial_state(|state| {
                check_export(state, &reader.bundle)?;
                Ok(select_readable_circles(state, &reader.bundle, None)?)
            })
        };
        authorize()?;
        let mut page = query_source(source, |source| source.read_page(&request))?;
        // Judged again at a head that is not before the page's last commit.
        let circles = authorize()?;
        page.retain_bodies(|circle| circles.contains(circle));
        Ok(Json(Encoded(page)))
    };
    // An export holds signed objects, so it counts in plain commit numbers.
    let token = state.station.get_generation(&request.realm).encode_commit(request.first_commit);
    reader.read_realm(&state, request.realm, Some(token).filter(|token| *token > 0), read).await
}

/// Returns the proof of an event that the reader may read, in Borsh and base64.
#[utoipa::path(post, path = "/v1/audit/proofs", request_body = Object,
    responses((status = OK, body = String, content_type = "application/json")))]
async fn prove_event(
    state: State,
    reader: Reader,
    JsonBody(request): JsonBody<ProofRequest>,
) -> Result<Json<Encoded<EventProof>>> {
    let read = |source: &RealmSource<'_>| {
        let prove = || -> Result<EventProof> {
            let ProofRequest { event_id, include_body, .. } = request;
            source.read_event_as(&reader.bundle, event_id)?;
            let proof = query_source(source, |source| source.prove_event(&event_id, include_body))?;
            // Judged again at a head that is not before the proof's.
            let circle = proof.entry.event.get_body_circle(event_id);
            source.read_partial_state(|state| Ok(state.check_read(&reader.bundle, &circle)?))?;
            Ok(proof)
        };
        // A proof can read more released commits than the cache holds, so a repeat would not progress.
        let proof = block_in_place(|| allow_remote_wait((), prove))?;
        Ok(Json(Encoded(proof)))
    };
    reader.read_realm(&state, request.realm, None, read).await
}

/// An export shows the event headers of every circle, so the scope must cover them all.
fn check_export(state: &RealmState, bundle: &VerifiedBundle) -> Result<(), Rejection> {
    let role = check_realm(state, bundle)?;
    require!(
        role >= Role::Admin,
        Forbidden,
        "an export needs the admin role in the realm, and the reader is a {role}"
    );
    let mut circles = state.list_circles();
    require!(
        circles.all(|(circle, _)| state.check_scope(bundle, circle, Permission::Read).is_ok()),
        OutOfScope,
        "an export needs a grant that allows `read` in every circle of the realm"
    );
    Ok(())
}

fn query_source<T>(
    source: &RealmSource<'_>,
    query: impl FnOnce(&AuditSource<'_>) -> Result<T, Rejection>,
) -> Result<T, Rejection> {
    let api = source.api;
    query(&AuditSource {
        ledgers: &api.ledgers,
        realm: source.realm,
        organization: api.organization,
        certify: &|commit_hash| api.station.certify_commits(&[commit_hash])?.pop(),
    })
}
