//! The holds that outlast their holder's membership of a circle.

use axum::Json;
use realmlog_client::{ReadQuery, UnreadableHolds};
use realmlog_core::RealmState;
use realmlog_protocol::{GrantKind, Permission, RealmId, Record, require};
use utoipa_axum::routes;

use super::Routes;
use crate::access;
use crate::error::Result;
use crate::extract::{Path, Query, State};
use crate::reader::{Reader, RealmSource};

pub(super) fn list_routes() -> Routes {
    Routes::new().routes(routes!(list_unreadable_holds))
}

/// Lists the circles that the caller's person has left and in which they still hold a record.
#[utoipa::path(get, path = "/v1/realms/{realm}/unreadable-holds",
    params(("realm" = String, Path), ReadQuery), responses((status = OK, body = UnreadableHolds)))]
async fn list_unreadable_holds(
    state: State,
    reader: Reader,
    Path(realm): Path<RealmId>,
    Query(query): Query<ReadQuery>,
) -> Result<Json<UnreadableHolds>> {
    let (bundle, identity) = (&reader.bundle, reader.bundle.get_identity());
    // A copy of the records shares their memory, so that the scan runs without the realm's lock.
    let copy_records = |state: &RealmState| {
        access::check_realm(state, bundle)?;
        require!(bundle.grant.kind == GrantKind::Person, Forbidden, "only a person can list holds");
        let (mut copies, mut pending) = (Vec::new(), vec![realm.get_root_circle()]);
        while let Some(id) = pending.pop() {
            let Some(circle) = state.get_circle(&id) else { continue };
            pending.extend(&circle.children);
            if !circle.records.is_empty()
                && !circle.members.contains_key(&identity)
                && state.check_scope(bundle, &id, Permission::Read).is_ok()
            {
                copies.push((id, circle.records.clone()));
            }
        }
        Ok(copies)
    };
    let read = |source: &RealmSource<'_>| source.read_state(copy_records);
    let mut copies = reader.read_realm(&state, realm, query.min_commit, read).await?;
    let time = reader.authorize(&state).await?.get_time();
    let is_held = move |record: &Record| {
        record
            .hold
            .as_ref()
            .is_some_and(|hold| hold.holder.identity == identity && hold.until > time)
    };
    let scan = state.read_pool.run_blocking(move || {
        copies.retain(|(_, records)| records.iter().any(|(_, record)| is_held(record)));
        copies.into_iter().map(|(id, _)| id).collect()
    });
    Ok(Json(UnreadableHolds { circles: scan.await? }))
}
