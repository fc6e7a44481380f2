//! The tool `wait`: the next event, or whether one may exist that has not arrived.

use std::time::Duration;

use realmlog_client::{Client, EventQuery, EventView, Result, StaleReason, SubscriptionItem};
use realmlog_protocol::{Cursor, RealmId};
use tokio::time::{Instant, timeout, timeout_at};

/// How long a node may take to open the stream, or to confirm that no event has followed.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);

pub struct WaitResult {
    pub event: Option<EventView>,
    pub cursor: Cursor,
    pub stale_reason: Option<StaleReason>,
}

/// Waits `duration` for the first event of `query` after `after`. A result without an event has a
/// stale reason unless a node has answered at the end of the wait.
pub async fn wait_for_next_event(
    client: &Client,
    realm: RealmId,
    query: EventQuery,
    after: Cursor,
    duration: Duration,
) -> Result<WaitResult> {
    let deadline = Instant::now() + duration;
    let mut subscription = client.subscribe(realm, EventQuery { after: Some(after), ..query });
    let reconnecting = Some(StaleReason::Reconnecting);
    let Ok(first_item) = timeout(duration.max(RESPONSE_TIMEOUT), subscription.next_item()).await
    else {
        return Ok(WaitResult { event: None, cursor: after, stale_reason: reconnecting });
    };
    let event = match first_item? {
        SubscriptionItem::Event(event) => Some(*event),
        SubscriptionItem::Progress(_) => {
            timeout_at(deadline, subscription.next_event()).await.ok().transpose()?
        }
    };
    let cursor = subscription.get_cursor().unwrap_or(after);
    let mut result = WaitResult { event, cursor, stale_reason: subscription.get_stale_reason() };
    if result.event.is_some() || result.stale_reason.is_some() {
        return Ok(result);
    }
    // A subscription notices a silent node only after its idle timeout.
    let query = EventQuery { after: Some(cursor), ..query };
    match timeout(RESPONSE_TIMEOUT, client.collect_events(realm, &query, 1)).await {
        Ok(page) => {
            result.event = page?.events.into_iter().next();
            result.cursor = result.event.as_ref().map_or(cursor, |event| event.cursor);
        }
        Err(_) => result.stale_reason = reconnecting,
    }
    Ok(result)
}
