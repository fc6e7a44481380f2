//! The holds that outlast their holder's membership of a circle or a realm.

use axum::Json;
use realmlog_client::{CircleReference, ReadQuery, UnreadableHolds};
use realmlog_core::{RealmState, RecordMap};
use realmlog_protocol::{CircleId, GrantKind, Identity, Permission, RealmId, Timestamp, require};
use utoipa_axum::routes;

use super::Routes;
use crate::access;
use crate::error::{ApiError, Result};
use crate::extract::{Path, Query, State};
use crate::reader::{Reader, RealmSource};

pub(super) fn list_routes() -> Routes {
    Routes::new().routes(routes!(list_unreadable_holds)).routes(routes!(list_former_realm_holds))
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
    let copy_records = |state: &RealmState| {
        access::check_realm(state, bundle)?;
        require!(bundle.grant.kind == GrantKind::Person, Forbidden, "only a person can list holds");
        let mut copies = copy_unreadable_records(state, realm, &identity);
        copies.retain(|(id, _)| state.check_scope(bundle, id, Permission::Read).is_ok());
        Ok(copies)
    };
    let read = |source: &RealmSource<'_>| source.read_state(copy_records);
    let copies = reader.read_realm(&state, realm, query.min_commit, read).await?;
    if copies.is_empty() {
        return Ok(Json(UnreadableHolds { circles: Vec::new() }));
    }
    let time = reader.estimate_station_time(&state, realm).await?;
    let scan = state.read_pool.run_blocking(move || list_held_circles(copies, &identity, time));
    Ok(Json(UnreadableHolds { circles: scan.await? }))
}

/// Lists the circles in which the caller's person holds a record, in the open realms that they have
/// left. It reads every realm, so it needs an offboarding key.
#[utoipa::path(get, path = "/v1/former-realm-holds", responses((status = OK, body = Vec<CircleReference>)))]
async fn list_former_realm_holds(
    state: State,
    reader: Reader,
) -> Result<Json<Vec<CircleReference>>> {
    let time = reader.authorize(&state).await?.get_time();
    let (grant, identity) = (&reader.bundle.grant, reader.bundle.get_identity());
    require!(
        grant.kind == GrantKind::Person && grant.is_offboarding_key(time),
        Forbidden,
        "grant {} is not the temporary key of an offboarding",
        reader.bundle.grant_id
    );
    let ledgers = state.ledgers.clone();
    let list_holds = move || {
        let mut references = Vec::new();
        for realm in ledgers.list_realms_of_organization(&identity.organization) {
            let copy_records = |state: &RealmState| {
                let root = state.get_circle(&realm.get_root_circle());
                let has_left = root.is_some_and(|root| !root.members.contains_key(&identity));
                (has_left && !state.is_closed())
                    .then(|| copy_unreadable_records(state, realm, &identity))
            };
            // A state that cannot be read is no evidence that it has no hold.
            let copies = (ledgers.select_ledger(&realm))
                .and_then(|ledger| ledger.read_state(&realm, copy_records))
                .ok_or_else(|| ApiError::from_lost_realm(&realm))?;
            let circles = list_held_circles(copies.unwrap_or_default(), &identity, time);
            references.extend(circles.into_iter().map(|circle| CircleReference { realm, circle }));
        }
        Ok(Json(references))
    };
    state.read_pool.run_blocking(list_holds).await?
}

/// Returns the records of each circle of which `person` is no member. A copy shares their memory,
/// so that it is scanned without the realm's lock.
fn copy_unreadable_records(
    state: &RealmState,
    realm: RealmId,
    person: &Identity,
) -> Vec<(CircleId, RecordMap)> {
    let (mut copies, mut pending) = (Vec::new(), vec![realm.get_root_circle()]);
    while let Some(id) = pending.pop() {
        let Some(circle) = state.get_circle(&id) else { continue };
        pending.extend(&circle.children);
        if !circle.records.is_empty() && !circle.members.contains_key(person) {
            copies.push((id, circle.records.clone()));
        }
    }
    copies
}

fn list_held_circles(
    mut circles: Vec<(CircleId, RecordMap)>,
    person: &Identity,
    time: Timestamp,
) -> Vec<CircleId> {
    circles.retain(|(_, records)| {
        let mut holds = records.iter().filter_map(|(_, record)| record.hold.as_ref());
        holds.any(|hold| hold.holder.identity == *person && hold.until > time)
    });
    circles.into_iter().map(|(id, _)| id).collect()
}
