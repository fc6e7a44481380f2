//! Delivers one batch of `realmlog forward`, and repeats it until the receiver accepts it.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use realmlog_access::{REQUEST_TIMEOUT, estimate_upload_duration};
use realmlog_client::{
    BodyStatus, Client, ClientError, EventQuery, EventView, InRealm, get_current_time,
};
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
/// The node cannot read one realm's bodies now, or the reader has lost access to one of them.
const DEFERRING_CODES: &[ErrorCode] = &[
    ErrorCode::StorageUnavailable,
    ErrorCode::ReplicaBehind,
    ErrorCode::UnverifiedAbsence,
    ErrorCode::NotFound,
    ErrorCode::NotCircleMember,
    ErrorCode::NotRealmMember,
    ErrorCode::OutOfScope,
    ErrorCode::UnknownRealm,
];

pub struct WebhookReceiver {
    pub http_client: reqwest::Client,
    pub url: Url,
    pub webhook: Webhook,
}

impl WebhookReceiver {
    /// Each attempt reads its bodies again, since a stream's buffers can have any age. Fails if `client` has lost its grant.
    ///
    /// Returns the realms whose events it has omitted because their bodies cannot be read now.
    pub async fn deliver_events(
        &self,
        mut events: Vec<InRealm<EventView>>,
        client: &Client,
        session: &Session,
    ) -> Result<Vec<RealmId>> {
        let (mut max_count, mut delay) = (events.len(), MIN_RETRY_DELAY);
        let mut deferred_realms = Vec::new();
        while !events.is_empty() {
            let count = max_count.min(events.len());
            let batch = &mut events[..count];
            let result = match apply_redactions(batch, client).await {
                Ok(()) => self.send_batch(batch).await,
                Err((realm, error)) if DEFERRING_CODES.contains(&error.code()) => {
                    session.output.print_notice(
                        &json!({ "realm": realm, "error": error.to_string() }),
                        format!("warning: realm {realm} is deferred: {error}"),
                    );
                    events.retain(|event| event.realm != realm);
                    deferred_realms.push(realm);
                    continue;
                }
                Err((_, error)) if error.is_retryable() => Err(error.into()),
                Err((_, error)) => return Err(error.into()),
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
        Ok(deferred_realms)
    }

    async fn send_batch(&self, events: &[InRealm<EventView>]) -> Result<StatusCode> {
        let events = serde_json::to_string(events)?;
        let body = format!(r#"{{"type":"realmlog.events","events":{events}}}"#);
        let id = format!("msg_{:.32}", Domain::Body.hash(&body));
        let timestamp = (get_current_time() / 1000) as i64;
        let request = (self.http_client.post(self.url.clone()))
            .timeout(REQUEST_TIMEOUT + estimate_upload_duration(body.len()))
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
) -> Result<(), (RealmId, ClientError)> {
    let mut events_by_realm = BTreeMap::<_, BTreeMap<_, _>>::new();
    for InRealm { realm, item } in events {
        if item.content.is_some() || item.key.is_some() {
            events_by_realm.entry(*realm).or_default().insert(item.cursor, item);
        }
    }
    futures::stream::iter(events_by_realm)
        .map(|(realm, events)| {
            apply_realm_redactions(realm, events, client).map_err(move |error| (realm, error))
        })
        .buffer_unordered(MAX_CONCURRENT_READS)
        .try_collect()
        .await
}

async fn apply_realm_redactions(
    realm: RealmId,
    mut events: BTreeMap<Cursor, &mut EventView>,
    client: &Client,
) -> realmlog_client::Result<()> {
    use ErrorCode::{Forbidden, UpgradeRequired};
    let add_offset = |cursor: &Cursor, offset| {
        cursor.to_record_version().checked_add_signed(offset).map(Cursor::from_record_version)
    };
    while let Some((first, last)) = events.keys().next().zip(events.keys().next_back()) {
        let (after, before) = (add_offset(first, -1), add_offset(last, 1));
        let query = EventQuery { after, before, limit: Some(events.len()), ..Default::default() };
        let page = match client.list_events(realm, &query).await {
            Ok(page) => page,
            // A reader gets the events up to the realm's stop, and learns of no later redaction.
            Err(error) if matches!(error.code(), Forbidden | UpgradeRequired) => break,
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
            if let Some(event) = events.remove(&current.cursor) {
                apply_body_status(event, current.body_status);
            }
        }
        // A page omits the circles that the reader has left.
        for (_, event) in
            events.extract_if(.., |cursor, _| !page.has_more || *cursor <= page.cursor)
        {
            apply_event_redaction(realm, event, client).await?;
        }
    }
    Ok(())
}

async fn apply_event_redaction(
    realm: RealmId,
    event: &mut EventView,
    client: &Client,
) -> realmlog_client::Result<()> {
    let detail = client.get_event(realm, event.event_id).await?;
    apply_body_status(event, detail.event.body_status);
    Ok(())
}

fn apply_body_status(event: &mut EventView, status: BodyStatus) {
    if matches!(status, BodyStatus::Redacted | BodyStatus::Gone) {
        (event.body_status, event.key, event.content) = (status, None, None);
    }
}
