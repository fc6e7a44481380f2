//! The node, the directory and station certificates.

use axum::Json;
use realmlog_client::{NodeInfo, OrganizationTime, OrganizationView};
use realmlog_core::RealmState;
use realmlog_protocol::{EvidenceId, EvidenceObject, RealmId, StationIdentity, reject};
use serde::Deserialize;
use serde_json::{Value, json};
use utoipa_axum::routes;

use super::Routes;
use crate::error::Result;
use crate::extract::{Path, Query, State};
use crate::reader::{LiveReader, Reader, RealmSource};
use crate::{ApiState, access};

pub(super) fn list_routes() -> Routes {
    Routes::new()
        .routes(routes!(get_node))
        .routes(routes!(get_time))
        .routes(routes!(get_status))
        .routes(routes!(list_organizations))
        .routes(routes!(get_station_certificate))
}

/// Returns the node's organization and role.
#[utoipa::path(get, path = "/v1/node", security(()), responses((status = OK, body = NodeInfo)))]
async fn get_node(state: State) -> Json<NodeInfo> {
    let mut directory = state.node.list_organizations().into_iter();
    Json(NodeInfo {
        organization: state.organization,
        organization_name: directory
            .find(|(id, _)| *id == state.organization)
            .map(|(_, name)| name),
        is_leader: state.station.is_leader(),
        version: env!("CARGO_PKG_VERSION").to_owned(),
    })
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct TimeQuery {
    /// Asks this realm's station, which judges its holds. Gives `not_found` if it reports no time.
    #[param(value_type = Option<String>)]
    realm: Option<RealmId>,
}

/// Returns a time that a majority of the organization's clocks has reached.
#[utoipa::path(get, path = "/v1/time", params(TimeQuery), responses((status = OK, body = OrganizationTime)))]
async fn get_time(
    state: State,
    reader: Reader,
    Query(query): Query<TimeQuery>,
) -> Result<Json<OrganizationTime>> {
    let own_time = reader.authorize(&state).await?.get_time();
    let Some(realm) = query.realm else { return Ok(Json(OrganizationTime { time: own_time })) };
    let time = match reader.find_judging_station(&state, realm)? {
        station if station == state.organization => own_time,
        station => state.station.fetch_station_time(station).await?,
    };
    Ok(Json(OrganizationTime { time }))
}

/// Returns station health, counters and peer lag. It names only the caller's realms.
#[utoipa::path(get, path = "/v1/status", responses((status = OK, body = Object)))]
async fn get_status(state: State, LiveReader(reader): LiveReader) -> Json<Value> {
    let is_visible = |realm: RealmId| {
        let check = |state: &RealmState| Ok(access::check_realm(state, &reader.bundle)?);
        RealmSource::open_stored(&state, realm)
            .and_then(|source| source.read_partial_state(check))
            .is_ok()
    };
    let mut status = state.node.fetch_status().await;
    remove_hidden_realms(&mut status, &is_visible);
    if let Some(fields) = status.as_object_mut() {
        fields.insert("counters".into(), json!(state.station.get_counters()));
    }
    Json(status)
}

/// Filters the list items that have a `realm` field, and the ids in lists whose key has `realms`.
fn remove_hidden_realms(status: &mut Value, is_visible: &impl Fn(RealmId) -> bool) {
    for (key, value) in status.as_object_mut().into_iter().flatten() {
        match value {
            Value::Array(items) => items.retain(|item| {
                let realm = item.get("realm").or(key.contains("realms").then_some(item));
                realm.is_none_or(|realm| RealmId::deserialize(realm).is_ok_and(is_visible))
            }),
            _ => remove_hidden_realms(value, is_visible),
        }
    }
}

/// Lists the consortium's directory in order of name.
#[utoipa::path(get, path = "/v1/organizations", responses((status = OK, body = Vec<OrganizationView>)))]
async fn list_organizations(state: State, _: LiveReader) -> Json<Vec<OrganizationView>> {
    let mut directory = state.node.list_organizations();
    directory.sort_by(|(_, left), (_, right)| left.cmp(right));
    Json(directory.into_iter().map(|(id, name)| OrganizationView { id, name }).collect())
}

/// Returns a station certificate with the genesis and rotations that verify it.
#[utoipa::path(get, path = "/v1/station-certificates/{id}", security(()), params(("id" = String, Path)),
    responses((status = OK, description = "A `StationIdentity`", body = Object)))]
async fn get_station_certificate(
    state: State,
    Path(id): Path<EvidenceId>,
) -> Result<Json<StationIdentity>> {
    let wrong_type = || Err(reject!(NotFound, "evidence {id} is not a station certificate").into());
    let EvidenceObject::StationCertificate(certificate) = load_evidence(&state, id)? else {
        return wrong_type();
    };
    let (mut root_id, mut rotations) = (certificate.root, Vec::new());
    loop {
        match load_evidence(&state, root_id)? {
            EvidenceObject::Genesis(genesis) => {
                return Ok(Json(StationIdentity { genesis, rotations, certificate }));
            }
            EvidenceObject::RootRotation(rotation) => {
                root_id = rotation.predecessor;
                rotations.insert(0, rotation);
            }
            _ => return wrong_type(),
        }
    }
}

/// A receipt can arrive before the certificate that it names, so absence is retryable.
fn load_evidence(state: &ApiState, id: EvidenceId) -> Result<EvidenceObject> {
    let object = state.ledgers.get_evidence(&id)?;
    Ok(object.ok_or_else(|| reject!(ReplicaBehind, "this node has not received evidence {id}"))?)
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::Hash;

    use super::*;

    #[test]
    fn status_names_only_visible_realms() {
        let (visible, hidden) = (RealmId(Hash([1; 32])), RealmId(Hash([2; 32])));
        let mut status = json!({ "a": { "realms": [{ "realm": hidden }, { "realm": visible }], "realms_behind": [hidden], "peers": [1] } });
        remove_hidden_realms(&mut status, &|realm| realm == visible);
        assert_eq!(
            status,
            json!({ "a": { "realms": [{ "realm": visible }], "realms_behind": [], "peers": [1] } })
        );
    }

    #[test]
    fn status_lists_name_only_visible_realms() {
        let build_status = |realms: &[RealmId]| {
            let items: Vec<_> = realms.iter().map(|realm| json!({ "realm": realm })).collect();
            json!({
                "links": [{ "peer": "beta" }],
                "station": { "recovery": { "closed_realms": realms } },
                "federation": { "realms": items, "refused_histories": items },
            })
        };
        let realms = [RealmId::default()];
        for visible_realms in [&realms[..], &[]] {
            let mut status = build_status(&realms);
            remove_hidden_realms(&mut status, &|realm| visible_realms.contains(&realm));
            assert_eq!(status, build_status(visible_realms));
        }
    }
}
