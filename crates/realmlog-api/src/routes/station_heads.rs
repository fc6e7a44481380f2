//! Reads about a realm's stations. Most first wait for the commits that other stations report.

use std::time::Duration;

use axum::Json;
use futures::future::join_all;
use realmlog_client::{CommitStations, Head, ReadQuery, RealmList, RealmListQuery};
use realmlog_core::RealmState;
use realmlog_protocol::{GrantKind, OrganizationId, RealmId, reject, require};
use utoipa_axum::routes;

use super::Routes;
use super::realms::build_whole_list;
use crate::error::{ApiError, Result};
use crate::extract::{Path, Query, State};
use crate::reader::{LiveReader, Reader, RealmSource};
use crate::views::build_head;
use crate::{ApiState, access};

/// How long a list waits for all commits that one station has reported.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) fn list_routes() -> Routes {
    Routes::new()
        .routes(routes!(get_station_head))
        .routes(routes!(get_realm_list))
        .routes(routes!(list_commit_stations))
}

/// Lists the station that ordered the commit with the plain `number`, and each later station.
#[utoipa::path(get, path = "/v1/realms/{realm}/commits/{number}/stations",
    params(("realm" = String, Path), ("number" = u64, Path), ReadQuery),
    responses((status = OK, body = CommitStations)))]
async fn list_commit_stations(
    state: State,
    reader: Reader,
    Path((realm, number)): Path<(RealmId, u64)>,
    Query(query): Query<ReadQuery>,
) -> Result<Json<CommitStations>> {
    let read = |source: &RealmSource<'_>| {
        let head = source.read_partial_state(|state| {
            access::check_realm(state, &reader.bundle)?;
            build_head(state)
        })?;
        require!(number <= head.commit_number, NotFound, "realm {realm} has no commit {number}");
        let tenures = source.ledger.list_tenures(&realm);
        let tenures = tenures.ok_or_else(|| ApiError::from_lost_realm(&realm))?;
        let later_index = tenures.partition_point(|(first_commit, _)| *first_commit <= number);
        let stations =
            tenures.iter().skip(later_index.saturating_sub(1)).map(|(_, station)| *station);
        Ok(CommitStations { head, stations: stations.collect() })
    };
    let stations = reader.read_realm(&state, realm, query.min_commit, read).await?;
    Ok(state.encode_response(&realm, stations))
}

/// Returns a head that covers every commit that the realm's station had made before the request.
#[utoipa::path(get, path = "/v1/realms/{realm}/station-head", params(("realm" = String, Path), ReadQuery),
    responses((status = OK, body = Head)))]
async fn get_station_head(
    state: State,
    reader: Reader,
    Path(realm): Path<RealmId>,
    Query(query): Query<ReadQuery>,
) -> Result<Json<Head>> {
    let head = reach_station_head(&state, &reader, realm, query.min_commit).await?;
    Ok(state.encode_response(&realm, head))
}

/// Waits for every commit that the station of `realm` has made, and returns a head that covers them.
pub(super) async fn reach_station_head(
    state: &ApiState,
    reader: &Reader,
    realm: RealmId,
    min_commit: Option<u64>,
) -> Result<Head> {
    let read_head = |state: &RealmState| {
        access::check_realm(state, &reader.bundle)?;
        Ok((build_head(state)?, state.get_settings().is_some_and(|settings| settings.closed)))
    };
    let read = |source: &RealmSource<'_>| source.read_partial_state(read_head);
    let (head, is_closed) = reader.read_realm(state, realm, min_commit, read).await?;
    let station = head.station;
    if is_closed || station == state.organization {
        return Ok(head);
    }
    state.node.check_realm(&realm)?;
    let heads = state.station.fetch_station_heads(station).await?;
    let (_, commit_count) =
        heads.commit_counts.iter().find(|(id, _)| *id == realm).ok_or_else(|| {
            reject!(StationUnavailable, "station {station} reports no head of realm {realm}")
        })?;
    state.hub.wait_for_commit(realm, commit_count.checked_sub(1)).await?;
    let (head, _) = reader.read_realm(state, realm, None, read).await?;
    require!(head.station == station, ReplicaBehind, "realm {realm} has left station {station}");
    Ok(head)
}

/// Lists the realms of the caller's person like `/v1/realms`, and says whether any may be missing.
#[utoipa::path(get, path = "/v1/realm-list", params(RealmListQuery),
    responses((status = OK, body = RealmList)))]
async fn get_realm_list(
    state: State,
    LiveReader(reader): LiveReader,
    Query(query): Query<RealmListQuery>,
) -> Result<Json<RealmList>> {
    let (mut unreachable_stations, mut lagging_stations) = (Vec::new(), Vec::new());
    if query.ask_stations {
        require!(
            reader.bundle.grant.kind == GrantKind::Person,
            Forbidden,
            "only a person can pass ask_stations"
        );
        // A station can have added the person to a realm that this node does not know yet.
        let stations = state.station.list_other_organizations();
        let results = join_all(stations.iter().map(|station| state.reach_heads(*station))).await;
        for (station, result) in stations.into_iter().zip(results) {
            match result {
                CatchUpResult::Reached => {}
                CatchUpResult::Lagging => lagging_stations.push(station),
                CatchUpResult::Unreachable => unreachable_stations.push(station),
            }
        }
        // The barrier covers realms that were transferred to this station meanwhile.
        reader.authorize(&state).await?;
    }
    let (list, _) = build_whole_list(&state, &reader).await?;
    let has_all_heads = unreachable_stations.is_empty() && lagging_stations.is_empty();
    Ok(Json(RealmList {
        is_incomplete: list.is_incomplete || !has_all_heads,
        has_all_known_realms: list.has_all_known_realms && has_all_heads,
        unreachable_stations,
        lagging_stations,
        ..list
    }))
}

enum CatchUpResult {
    Reached,
    Lagging,
    Unreachable,
}

impl ApiState {
    /// Waits for the current commits of all realms of `station` that this node still follows.
    async fn reach_heads(&self, station: OrganizationId) -> CatchUpResult {
        let Ok(heads) = self.station.fetch_station_heads(station).await else {
            return CatchUpResult::Unreachable;
        };
        // A left realm can arrive only from the station that ordered the removal, which may be gone.
        let is_absent = |realm: &RealmId| {
            self.ledgers.get_head(realm).is_none() || self.station.has_left_prefix(realm)
        };
        let mut commit_counts = Vec::from_iter(&heads.commit_counts);
        if commit_counts.iter().any(|(realm, _)| is_absent(realm)) {
            let left_realms = self.station.fetch_left_realms(station).await;
            commit_counts.retain(|(realm, _)| !(left_realms.contains(realm) && is_absent(realm)));
        }
        let wait = async {
            let mut stopped_realms = Vec::new();
            for (realm, commit_count) in commit_counts {
                tokio::task::coop::consume_budget().await;
                if self.node.check_realm(realm).is_ok() {
                    self.hub.wait_for_commit(*realm, commit_count.checked_sub(1)).await.ok()?;
                } else {
                    // The commits that this node will not apply can have added any person.
                    let last_number = self.ledgers.get_head(realm).map(|head| head.number);
                    if last_number < commit_count.checked_sub(1) {
                        stopped_realms.push(*realm);
                    }
                }
            }
            Some(stopped_realms)
        };
        let Ok(Some(mut stopped_realms)) = tokio::time::timeout(CATCH_UP_TIMEOUT, wait).await
        else {
            return CatchUpResult::Lagging;
        };
        if !stopped_realms.is_empty() {
            let left_realms = self.station.fetch_left_realms(station).await;
            stopped_realms.retain(|realm| !left_realms.contains(realm));
        }
        match heads.is_complete && stopped_realms.is_empty() {
            true => CatchUpResult::Reached,
            false => CatchUpResult::Unreachable,
        }
    }
}
