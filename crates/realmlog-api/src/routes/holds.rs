//! The holds that outlast their holder's membership of a circle or a realm.

use axum::Json;
use foldhash::HashSet;
use realmlog_client::{CircleReference, ReadQuery, UnreadableHolds};
use realmlog_core::RealmState;
use realmlog_ledger::Ledger;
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
    let list_circles = |state: &RealmState| {
        access::check_realm(state, bundle)?;
        require!(bundle.grant.kind == GrantKind::Person, Forbidden, "only a person can list holds");
        let mut circles = list_foreign_circles(state, &identity);
        circles.retain(|id| state.check_scope(bundle, id, Permission::Read).is_ok());
        Ok(circles)
    };
    let read = |source: &RealmSource<'_>| source.read_partial_state(list_circles);
    let circles = reader.read_realm(&state, realm, query.min_commit, read).await?;
    if circles.is_empty() {
        return Ok(Json(UnreadableHolds { circles }));
    }
    let (time, api) = (reader.estimate_station_time(&state, realm).await?, state.clone());
    let scan = move || {
        select_held_circles(RealmSource::open(&api, realm)?.ledger, realm, circles, &identity, time)
    };
    let circles = state.read_pool.run_blocking(scan).await?;
    let circles = circles.map_err(|error| error.adjust_for_known_realm(&realm))?;
    // The scan can have seen later commits.
    reader.read_realm(&state, realm, None, read).await?;
    Ok(Json(UnreadableHolds { circles }))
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
            let list_circles = |state: &RealmState| {
                let has_left = state.get_membership(&realm.get_root_circle(), &identity).is_none();
                (has_left && !state.is_closed()).then(|| list_foreign_circles(state, &identity))
            };
            // A state that cannot be read is no evidence that it has no hold.
            let build_error = || ApiError::from_lost_realm(&realm);
            let ledger = ledgers.select_ledger(&realm).ok_or_else(build_error)?;
            let circles = ledger.read_membership(&realm, list_circles).ok_or_else(build_error)?;
            let Some(circles) = circles else { continue };
            let circles = select_held_circles(ledger, realm, circles, &identity, time)
                .map_err(|error| error.adjust_for_known_realm(&realm))?;
            references.extend(circles.into_iter().map(|circle| CircleReference { realm, circle }));
        }
        Ok(Json(references))
    };
    state.read_pool.run_blocking(list_holds).await?
}

/// Returns the circles of which `person` is no member, parents first.
fn list_foreign_circles(state: &RealmState, person: &Identity) -> Vec<CircleId> {
    let (mut circles, mut pending) = (Vec::new(), vec![state.get_realm().get_root_circle()]);
    while let Some(id) = pending.pop() {
        let Some(circle) = state.get_circle(&id) else { continue };
        pending.extend(&circle.children);
        circles.extend(Some(id).filter(|_| !circle.members.contains_key(person)));
    }
    circles
}

/// Keeps those of `circles` in which `person` holds a record at `time`. Blocks.
fn select_held_circles(
    ledger: &Ledger,
    realm: RealmId,
    mut circles: Vec<CircleId>,
    person: &Identity,
    time: Timestamp,
) -> Result<Vec<CircleId>> {
    let mut held_circles = HashSet::default();
    ledger.scan_records(&realm, |circle, record| {
        if record.hold.as_ref().is_some_and(|it| it.holder.identity == *person && it.until > time) {
            held_circles.insert(circle);
        }
    })?;
    circles.retain(|circle| held_circles.contains(circle));
    Ok(circles)
}
