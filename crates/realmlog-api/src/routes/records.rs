//! Records and their state proofs.

use std::ops::Bound;

use axum::Json;
use realmlog_client::{
    BodyStatus, DEFAULT_PAGE_ITEMS, EventQuery, RecordListQuery, RecordPage, RecordQuery,
    RecordResponse, RecordView,
};
use realmlog_core::{RealmState, VerifiedBundle};
use realmlog_protocol::{CircleId, EventId, RealmId, RecordKey, StateKey, reject, require};
use utoipa_axum::routes;

use super::Routes;
use crate::body_wait::BodyWait;
use crate::error::{ApiError, Result};
use crate::extract::{MAX_PAGE_BYTES, Path, Query, State, resolve_limit};
use crate::reader::{Reader, RealmSource};
use crate::views::{RecordPageRequest, RecordState, build_head};

pub(super) fn list_routes() -> Routes {
    Routes::new()
        .routes(routes!(get_record))
        .routes(routes!(list_records))
        .routes(routes!(list_record_states))
}

/// Returns a record or its absence, optionally with a proof.
#[utoipa::path(get, path = "/v1/realms/{realm}/circles/{circle}/record",
    params(("realm" = String, Path), ("circle" = String, Path), RecordQuery),
    responses((status = OK, body = RecordResponse)))]
async fn get_record(
    state: State,
    reader: Reader,
    Path((realm, circle)): Path<(RealmId, CircleId)>,
    Query(query): Query<RecordQuery>,
) -> Result<Json<RecordResponse>> {
    let read = |source: &RealmSource<'_>| read_record(source, &reader.bundle, circle, &query);
    let wait = BodyWait::start();
    loop {
        match reader.read_realm(&state, realm, query.min_commit, read).await? {
            Some(response) if !response.record.as_ref().is_some_and(is_in_transit) => {
                return reader.build_response(&state, realm, response);
            }
            _ => wait.wait_or_fail(&realm).await?,
        }
    }
}

fn is_in_transit(record: &RecordView) -> bool {
    record.body_status == BodyStatus::Unavailable
}

/// Returns `None` if the circle's secret is in transit, or if the value was replaced and erased
/// during the read.
fn read_record(
    source: &RealmSource<'_>,
    bundle: &VerifiedBundle,
    circle: CircleId,
    query: &RecordQuery,
) -> Result<Option<RecordResponse>> {
    source.read_state(|state| Ok(state.check_read(bundle, &circle)?))?;
    let descriptor = match source.get_descriptor(circle)? {
        Ok(descriptor) => descriptor,
        Err(BodyStatus::Unavailable) => return Ok(None),
        Err(_) => {
            return Err(
                reject!(Malformed, "the secret of circle {circle} is malformed or lost").into()
            );
        }
    };
    let key = descriptor.secret.hash_record_key(&query.key);
    let read = |state: &RealmState| -> Result<_> {
        state.check_read(bundle, &circle)?;
        let head = build_head(state)?;
        let former_station =
            state.find_station_at(head.commit_number).filter(|station| *station != head.station);
        let reservation = state.get_reservation(circle, key).cloned();
        Ok((head, former_station, RecordState::read(state, circle, key), reservation))
    };
    let certify = |commit_hash| source.api.station.certify_commits(&[commit_hash])?.pop();
    let (proof, result) = match query.proof {
        true => source.ledger.prove_state(
            &source.realm,
            &StateKey::Record(circle, key),
            certify,
            read,
        )?,
        false => (None, source.read_state(read)),
    };
    let (head, former_station, record, reservation) = result?;
    require!(
        proof.is_some() == query.proof,
        ReplicaBehind,
        "this node has no certificate for commit {}",
        head.commit_number
    );
    let build_view = |record: RecordState| {
        let entry = source.ledger.read_entry(&source.realm, record.get_position())?;
        source.build_record_view(
            record,
            &entry.ok_or_else(|| ApiError::from_lost_realm(&source.realm))?,
        )
    };
    let mut record = record.map(build_view).transpose()?;
    source.verify_origins(bundle, circle, &mut record);
    if let Some(view) = &record
        && source.is_erased_version(circle, view)?
    {
        return Ok(None);
    }
    Ok(Some(RecordResponse { head, record, proof, former_station, reservation }))
}

/// Returns a page of a circle's records in key order. A record whose key is unknown comes last,
/// under every prefix.
#[utoipa::path(get, path = "/v1/realms/{realm}/circles/{circle}/records",
    params(("realm" = String, Path), ("circle" = String, Path), RecordListQuery),
    responses((status = OK, body = RecordPage)))]
async fn list_records(
    state: State,
    reader: Reader,
    Path((realm, circle)): Path<(RealmId, CircleId)>,
    Query(query): Query<RecordListQuery>,
) -> Result<Json<RecordPage>> {
    let (request, query) = build_page_request(&reader, circle, query)?;
    reader.read_page(&state, realm, query, move |source, _| source.read_record_page(&request)).await
}

/// Splits `query` into the selection of records and the position that the read must have reached.
pub(super) fn build_page_request(
    reader: &Reader,
    circle: CircleId,
    query: RecordListQuery,
) -> Result<(RecordPageRequest, EventQuery)> {
    let request = RecordPageRequest {
        bundle: reader.bundle.clone(),
        circle,
        prefix: query.prefix.unwrap_or_default(),
        after: query.after,
        max_records: resolve_limit(query.limit)?,
    };
    Ok((request, EventQuery { min_commit: query.min_commit, ..EventQuery::default() }))
}

/// Returns a page of all records of a circle in the order of their hashed keys. It waits for no body,
/// so a record can be `unavailable`. It takes no `prefix`.
#[utoipa::path(get, path = "/v1/realms/{realm}/circles/{circle}/record-states",
    params(("realm" = String, Path), ("circle" = String, Path), RecordListQuery),
    responses((status = OK, body = RecordPage)))]
async fn list_record_states(
    state: State,
    reader: Reader,
    Path((realm, circle)): Path<(RealmId, CircleId)>,
    Query(query): Query<RecordListQuery>,
) -> Result<Json<RecordPage>> {
    require!(query.prefix.is_none(), InvalidRequest, "this route takes no `prefix`");
    let (bundle, limit) =
        (reader.bundle.clone(), resolve_limit(query.limit)?.min(DEFAULT_PAGE_ITEMS));
    let start = query.after.map_or(Bound::Unbounded, |token| Bound::Excluded(RecordKey(token.0)));
    let read = move |source: &RealmSource<'_>, _| {
        let (head, states, next) = source.read_state(|state| {
            state.check_read(&bundle, &circle)?;
            let records = state.get_circle(&circle).map(|circle| &circle.records);
            let (mut states, mut byte_count) = (Vec::new(), 0);
            for (key, record) in
                records.into_iter().flat_map(|it| it.range((start, Bound::Unbounded)))
            {
                states.extend(RecordState::read(state, circle, *key));
                byte_count += record.body.length as usize;
                if states.len() == limit || byte_count >= MAX_PAGE_BYTES {
                    return Ok((build_head(state)?, states, Some(EventId(key.0))));
                }
            }
            Ok((build_head(state)?, states, None))
        })?;
        let views = source.build_record_views(states)?;
        let mut records = Vec::from_iter(views.into_iter().map(|(view, _)| view));
        source.verify_origins(&bundle, circle, &mut records);
        Ok(Some(RecordPage { head, records, next, has_transactions: false }))
    };
    let query = EventQuery { min_commit: query.min_commit, ..EventQuery::default() };
    reader.read_page(&state, realm, query, read).await
}
