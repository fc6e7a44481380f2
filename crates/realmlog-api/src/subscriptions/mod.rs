//! Subscriptions.
//!
//! The [`Hub`] makes one read barrier per tick for all streams, and then releases the commits that
//! had arrived before it. Nothing is queued per subscriber: a stream holds a cursor and reads the
//! log when its connection can take more. Streams that are behind take turns, so that they delay
//! neither the streams that keep up nor commits, and share what they render. A stream never passes an event whose body is in
//! transit.

mod all_realms;
mod catch_up;
mod circle_markers;
mod hub;
mod idle_realms;
mod limits;
mod messages;
mod readable_circles;
mod release_schedule;
mod staleness;
mod start_marker;
mod stream;
mod watchdog;

use std::sync::Arc;

use axum::body::Body;
use realmlog_client::{AllRealmsRequest, EventQuery};
use realmlog_protocol::RealmId;

pub(crate) use self::hub::Hub;
use self::watchdog::add_watchdog;
use crate::ApiState;
use crate::error::Result;
use crate::reader::Reader;

/// Returns the server-sent events of `realm`.
pub(crate) async fn open_subscription(
    api: Arc<ApiState>,
    reader: Reader,
    realm: RealmId,
    query: EventQuery,
) -> Result<Body> {
    let body = stream::open_subscription(api.clone(), reader.clone(), realm, query).await?;
    Ok(add_watchdog(api, reader, body))
}

/// Returns the server-sent events of all realms of `reader`.
pub(crate) async fn open_all_realms(
    api: Arc<ApiState>,
    reader: Reader,
    request: AllRealmsRequest,
) -> Result<Body> {
    let body = all_realms::open_all_realms(api.clone(), reader.clone(), request).await?;
    Ok(add_watchdog(api, reader, body))
}
