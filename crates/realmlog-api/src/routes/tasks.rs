//! The free and the dead tasks of a queue.

use std::time::{Duration, Instant};

use axum::Json;
use realmlog_client::{EventQuery, FreeTaskQuery, MAX_CLAIMED_TASKS, RecordListQuery, RecordPage};
use realmlog_protocol::{CircleId, RealmId, require};
use utoipa_axum::routes;

use super::Routes;
use super::records::build_page_request;
use super::station_heads::reach_station_head;
use crate::error::Result;
use crate::extract::{Path, Query, State};
use crate::reader::{Reader, RealmSource};
use crate::views::FreeTaskRequest;

/// The SDKs probe a node that has not answered within 250 ms.
const WAIT_TIMEOUT: Duration = Duration::from_millis(200);
/// Bounds the reads of an idle worker in a realm that commits other events all the time.
const MIN_WAIT: Duration = Duration::from_millis(20);

pub(super) fn list_routes() -> Routes {
    Routes::new().routes(routes!(propose_free_tasks)).routes(routes!(list_dead_tasks))
}

/// Proposes the oldest free records of a prefix for a `task.claim`, and withholds them from other
/// callers for a second. An empty page waits until the earlier proposals are claimed or have ended.
/// If the page is empty and `next` is not null, repeat the request.
#[utoipa::path(get, path = "/v1/realms/{realm}/circles/{circle}/free-tasks",
    params(("realm" = String, Path), ("circle" = String, Path), FreeTaskQuery),
    responses((status = OK, body = RecordPage)))]
async fn propose_free_tasks(
    state: State,
    reader: Reader,
    Path((realm, circle)): Path<(RealmId, CircleId)>,
    Query(query): Query<FreeTaskQuery>,
) -> Result<Json<RecordPage>> {
    let limit = query.limit.unwrap_or(1);
    require!(
        (1..=MAX_CLAIMED_TASKS).contains(&limit),
        InvalidRequest,
        "`limit` is {limit}, expected 1 to {MAX_CLAIMED_TASKS}"
    );
    let (bundle, prefix) = (reader.bundle.clone(), query.prefix.unwrap_or_default());
    let position = EventQuery { min_commit: query.min_commit, ..EventQuery::default() };
    let start_time = Instant::now();
    let read_page = async |lost_count: usize| {
        let (bundle, prefix) = (bundle.clone(), prefix.clone());
        let station_time = reader.estimate_advisory_time(&state, realm).await?;
        let request =
            FreeTaskRequest { bundle, circle, prefix, limit, lost_count, start_time, station_time };
        let read = move |source: &RealmSource<'_>, _| source.propose_tasks(&request);
        reader.read_page(&state, realm, position, read).await
    };
    let page = read_page(query.lost_count.unwrap_or(0).min(limit)).await?;
    if !(query.wait && page.records.is_empty() && page.next.is_none()) {
        return Ok(page);
    }
    let commit = state.hub.wait_for_commit(realm, Some(page.head.commit_number + 1));
    let _ = tokio::join!(tokio::time::timeout(WAIT_TIMEOUT, commit), tokio::time::sleep(MIN_WAIT));
    read_page(0).await
}

/// Returns a page of the records whose last attempt has ended, in the order of their hashed keys.
/// It needs the realm's station.
#[utoipa::path(get, path = "/v1/realms/{realm}/circles/{circle}/dead-tasks",
    params(("realm" = String, Path), ("circle" = String, Path), RecordListQuery),
    responses((status = OK, body = RecordPage)))]
async fn list_dead_tasks(
    state: State,
    reader: Reader,
    Path((realm, circle)): Path<(RealmId, CircleId)>,
    Query(query): Query<RecordListQuery>,
) -> Result<Json<RecordPage>> {
    let (request, query) = build_page_request(&reader, circle, query)?;
    // The first head makes the realm's station known. The second covers every extension before `time`.
    reach_station_head(&state, &reader, realm, query.min_commit).await?;
    let time = reader.estimate_station_time(&state, realm).await?;
    reach_station_head(&state, &reader, realm, None).await?;
    let read = move |source: &RealmSource<'_>, _| source.read_dead_tasks(&request, time);
    reader.read_page(&state, realm, query, read).await
}
