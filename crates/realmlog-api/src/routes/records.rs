//! Records and their state proofs.

use std::ops::Bound;
use std::sync::Arc;

use axum::Json;
use futures::future::try_join_all;
use realmlog_client::{
    BodyStatus, RecordListQuery, RecordPage, RecordQuery, RecordResponse, RecordView,
};
use realmlog_core::{Circle, RealmState, VerifiedBundle};
use realmlog_protocol::{CircleId, RealmId, Record, RecordKey, StateKey, reject, require};
use tokio::sync::Semaphore;
use utoipa_axum::routes;

use super::Routes;
use crate::ApiState;
use crate::error::Result;
use crate::extract::{MAX_PAGE_BYTES, Path, Query, State, resolve_limit};
use crate::reader::{Reader, RealmSource};
use crate::views::build_head;

/// Each record is a random read of tens of microseconds. A longer page would delay commits.
const MAX_RECORDS_PER_TASK: usize = 128;
const MAX_READER_THREADS: usize = 4;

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
    reader.read_realm(&state, realm, query.min_commit, read).await.map(Json)
}

fn read_record(
    source: &RealmSource<'_>,
    bundle: &VerifiedBundle,
    circle: CircleId,
    query: &RecordQuery,
) -> Result<RecordResponse> {
    source.read_state(|state| Ok(state.check_read(bundle, &circle)?))?;
    let descriptor = source.get_descriptor(circle)?.map_err(|status| match status {
        BodyStatus::Malformed => reject!(Malformed, "circle {circle} was created without a secret"),
        _ => reject!(ReplicaBehind, "this node has not received the secret of circle {circle}"),
    })?;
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
    Ok(RecordResponse { head, record, proof, former_station })
}

/// Returns a page of a circle's records. A record whose key is unavailable matches every prefix.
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
    let (head, (selected, next)) = reader.read_realm(&state, realm, query.min_commit, read).await?;
    let mut records = if selected.len() <= MAX_RECORDS_PER_TASK {
        build_views(&state, realm, selected)?
    } else {
        let build_chunk = |chunk: &[_]| build_views_in_pool(state.0.clone(), realm, chunk.to_vec());
        let chunks = try_join_all(selected.chunks(MAX_RECORDS_PER_TASK).map(build_chunk)).await?;
        // A body may have arrived after the last barrier began.
        reader.authorize(&state).await?;
        chunks.into_iter().flatten().collect()
    };
    records.retain(|view| view.key.as_ref().is_none_or(|key| key.starts_with(&prefix)));
    Ok(Json(RecordPage { head, records, next }))
}

fn build_views(
    state: &ApiState,
    realm: RealmId,
    records: Vec<(RecordKey, Record)>,
) -> Result<Vec<RecordView>> {
    let views = RealmSource::open(state, realm).and_then(|source| {
        records.into_iter().map(|(key, record)| source.build_record_view(key, record)).collect()
    });
    views.map_err(|error| error.adjust_for_known_realm(&realm))
}

/// Runs [`build_views`] on a thread that serves no connection.
async fn build_views_in_pool(
    state: Arc<ApiState>,
    realm: RealmId,
    records: Vec<(RecordKey, Record)>,
) -> Result<Vec<RecordView>> {
    static PERMITS: Semaphore = Semaphore::const_new(MAX_READER_THREADS);
    let permit = PERMITS.acquire().await.expect("the semaphore is never closed");
    let task = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        build_views(&state, realm, records)
    });
    task.await.map_err(|error| reject!(Internal, "cannot read the records: {error}"))?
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
