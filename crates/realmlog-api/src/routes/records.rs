//! Records and their state proofs.

use std::ops::Bound;

use axum::Json;
use realmlog_client::{
    BodyStatus, RecordListQuery, RecordPage, RecordQuery, RecordResponse, RecordView,
};
use realmlog_core::{Circle, RealmState, VerifiedBundle};
use realmlog_protocol::{CircleId, RealmId, Record, RecordKey, StateKey, reject, require};
use utoipa_axum::routes;

use super::Routes;
use crate::body_wait::BodyWait;
use crate::error::Result;
use crate::extract::{MAX_PAGE_BYTES, Path, Query, State, resolve_limit};
use crate::reader::{Reader, RealmSource};
use crate::views::build_head;

pub(super) fn list_routes() -> Routes {
    Routes::new().routes(routes!(get_record)).routes(routes!(list_records))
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
                return Ok(state.encode_response(&realm, response));
            }
            _ => wait.wait_or_fail(&realm).await?,
        }
    }
}

fn is_in_transit(record: &RecordView) -> bool {
    record.body_status == BodyStatus::Unavailable
}

/// Returns `None` if the circle's secret is in transit.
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
        Ok((
            head,
            former_station,
            state.get_circle(&circle).and_then(|circle| circle.records.get(&key)).cloned(),
        ))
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
    let (head, former_station, record) = result?;
    require!(
        proof.is_some() == query.proof,
        ReplicaBehind,
        "this node has no certificate for commit {}",
        head.commit_number
    );
    let record = record.map(|record| source.build_record_view(key, record)).transpose()?;
    Ok(Some(RecordResponse { head, record, proof, former_station }))
}

/// Returns a page of a circle's records. A record whose key is unknown matches every prefix.
#[utoipa::path(get, path = "/v1/realms/{realm}/circles/{circle}/records",
    params(("realm" = String, Path), ("circle" = String, Path), RecordListQuery),
    responses((status = OK, body = RecordPage)))]
async fn list_records(
    state: State,
    reader: Reader,
    Path((realm, circle)): Path<(RealmId, CircleId)>,
    Query(query): Query<RecordListQuery>,
) -> Result<Json<RecordPage>> {
    let (limit, prefix) = (resolve_limit(query.limit)?, query.prefix.unwrap_or_default());
    let select = |state: &RealmState| {
        state.check_read(&reader.bundle, &circle)?;
        let selection =
            state.get_circle(&circle).map(|circle| select_records(circle, query.after, limit));
        Ok((build_head(state)?, selection.unwrap_or_default()))
    };
    let read = |source: &RealmSource<'_>| source.read_state(select);
    let wait = BodyWait::start();
    loop {
        let (head, (selected, next)) =
            reader.read_realm(&state, realm, query.min_commit, read).await?;
        let build_views = move |source: &RealmSource<'_>| -> Result<Vec<_>> {
            selected
                .into_iter()
                .map(|(key, record)| source.build_record_view(key, record))
                .collect()
        };
        let mut records = reader.read_in_pool(&state, realm, build_views).await?;
        if !records.iter().any(is_in_transit) {
            records.retain(|view| view.key.as_ref().is_none_or(|key| key.starts_with(&prefix)));
            return Ok(state.encode_response(&realm, RecordPage { head, records, next }));
        }
        wait.wait_or_fail(&realm).await?;
    }
}

/// Returns the records of one page, and its last key if more records follow.
fn select_records(
    circle: &Circle,
    after: Option<RecordKey>,
    limit: usize,
) -> (Vec<(RecordKey, Record)>, Option<RecordKey>) {
    let (mut selected, mut byte_count, mut last_key) = (Vec::new(), 0, None);
    let start = after.map_or(Bound::Unbounded, Bound::Excluded);
    for (key, record) in circle.records.range((start, Bound::Unbounded)) {
        if selected.len() == limit || byte_count >= MAX_PAGE_BYTES {
            return (selected, last_key);
        }
        selected.push((*key, record.clone()));
        byte_count += record.body.length as usize;
        last_key = Some(*key);
    }
    (selected, None)
}
