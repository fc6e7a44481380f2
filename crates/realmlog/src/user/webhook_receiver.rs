//! Delivers one batch of `realmlog forward`, and repeats it until the receiver accepts it.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use realmlog_client::{BodyStatus, Client, EventQuery, EventView, InRealm, get_current_time};
use realmlog_protocol::{Cursor, Domain, ErrorCode, RealmId};
use reqwest::{StatusCode, Url};
use serde_json::json;
use standardwebhooks::Webhook;
use tokio::time::sleep;

use super::Session;

pub const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);
/// The realms whose bodies are read again at once.
const MAX_CONCURRENT_READS: usize = 16;

pub struct WebhookReceiver {
    pub http_client: reqwest::Client,
    pub url: Url,
    pub webhook: Webhook,
}

impl WebhookReceiver {
    /// Each attempt reads its bodies again, since a stream's buffers can have any age. Fails if `client` has lost its grant.
    pub async fn deliver_events(
        &self,
        mut events: Vec<InRealm<EventView>>,
        client: &Client,
        session: &Session,
    ) -> Result<()> {
        let (mut max_count, mut delay) = (events.len(), MIN_RETRY_DELAY);
        while !events.is_empty() {
            let count = max_count.min(events.len());
            let batch = &mut events[..count];
            let result = match apply_redactions(batch, client).await {
                Ok(()) => self.send_batch(batch).await,
                Err(error) if error.is_retryable() => Err(error.into()),
                Err(error) => return Err(error.into()),
            };
            let message = match result {
                Ok(status) if status.is_success() => {
                    events.drain(..count);
                    delay = MIN_RETRY_DELAY;
                    continue;
                }
                Ok(StatusCode::PAYLOAD_TOO_LARGE) if count > 1 => {
                    max_count = count / 2;
                    continue;
                }
                Ok(status) => format!("the webhook answered {status}"),
                Err(error) => format!("{error:#}"),
            };
            session.output.print_notice(
                &json!({ "error": message }),
                format!("warning: {message}; retrying in {delay:?}"),
            );
            sleep(delay).await;
            delay = MAX_RETRY_DELAY.min(delay * 2);
        }
        Ok(())
    }

    async fn send_batch(&self, events: &[InRealm<EventView>]) -> Result<StatusCode> {
        let events = serde_json::to_string(events)?;
        let body = format!(r#"{{"type":"realmlog.events","events":{events}}}"#);
        let id = format!("msg_{:.32}", Domain::Body.hash(&body));
        let timestamp = (get_current_time() / 1000) as i64;
        let request = (self.http_client.post(self.url.clone()))
            .header("content-type", "application/json")
            .header("webhook-id", &id)
            .header("webhook-timestamp", timestamp)
            .header("webhook-signature", self.webhook.sign(&id, timestamp, body.as_bytes())?);
        // The URL of a webhook often holds a secret.
        Ok(request.body(body).send().await.map_err(|error| error.without_url())?.status())
    }
}

/// Removes the bodies that have been redacted or have expired since `events` were read.
async fn apply_redactions(
    events: &mut [InRealm<EventView>],
    client: &Client,
) -> realmlog_client::Result<()> {
    let mut events_by_realm = BTreeMap::<_, BTreeMap<_, _>>::new();
    for InRealm { realm, item } in events {
        if item.content.is_some() || item.key.is_some() {
            events_by_realm.entry(*realm).or_default().insert(item.cursor, item);
        }
    }
    futures::stream::iter(events_by_realm)
        .map(|(realm, events)| apply_realm_redactions(realm, events, client))
        .buffer_unordered(MAX_CONCURRENT_READS)
        .try_collect()
        .await
}

async fn apply_realm_redactions(
    realm: RealmId,
    mut events: BTreeMap<Cursor, &mut EventView>,
    client: &Client,
) -> realmlog_client::Result<()> {
    use ErrorCode::{Forbidden, NotRealmMember, OutOfScope, UnknownRealm, UpgradeRequired};
    let add_offset = |cursor: &Cursor, offset| {
        cursor.to_record_version().checked_add_signed(offset).map(Cursor::from_record_version)
    };
    while let Some((first, last)) = events.keys().next().zip(events.keys().next_back()) {
        let (after, before) = (add_offset(first, -1), add_offset(last, 1));
        let query = EventQuery { after, before, limit: Some(events.len()), ..Default::default() };
        let page = match client.list_events(realm, &query).await {
            Ok(page) => page,
            // A reader gets the events up to its removal or the realm's stop, and learns of no later redaction.
            Err(error)
                if matches!(
                    error.code(),
                    NotRealmMember | OutOfScope | UnknownRealm | Forbidden | UpgradeRequired
                ) =>
            {
                break;
            }
            // The neighbour of a cursor is no valid token if a generation begins between them.
            Err(error) if error.code() == ErrorCode::InvalidCursor => {
                if let Some((_, event)) = events.pop_first() {
                    apply_event_redaction(realm, event, client).await?;
                }
                continue;
            }
            Err(error) => return Err(error),
        };
        for current in &page.events {
            if let Some(event) = events.get_mut(&current.cursor) {
                apply_body_status(event, current.body_status);
            }
        }
        events.retain(|cursor, _| page.has_more && *cursor > page.cursor);
    }
    Ok(())
}

async fn apply_event_redaction(
    realm: RealmId,
    event: &mut EventView,
    client: &Client,
) -> realmlog_client::Result<()> {
    use ErrorCode::{NotCircleMember, NotFound, NotRealmMember, UnknownRealm, UnverifiedAbsence};
    match client.get_event(realm, event.event_id).await {
        Ok(detail) => apply_body_status(event, detail.event.body_status),
        // As for a page, a removed reader learns of no later redaction.
        Err(error)
            if matches!(
                error.code(),
                NotCircleMember | NotRealmMember | NotFound | UnknownRealm | UnverifiedAbsence
            ) => {}
        Err(error) => return Err(error),
    }
    Ok(())
}

fn apply_body_status(event: &mut EventView, status: BodyStatus) {
    if matches!(status, BodyStatus::Redacted | BodyStatus::Gone) {
        (event.body_status, event.key, event.content) = (status, None, None);
    }
}
