//! Delivers one batch of `realmlog forward`, and repeats it until the receiver accepts it.

use std::time::Duration;

use anyhow::Result;
use realmlog_client::{BodyStatus, Client, EventView, InRealm, get_current_time};
use realmlog_protocol::{Domain, ErrorCode};
use reqwest::{StatusCode, Url};
use serde_json::json;
use standardwebhooks::Webhook;
use tokio::time::sleep;

use super::Session;

pub const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

pub struct WebhookReceiver {
    pub http_client: reqwest::Client,
    pub url: Url,
    pub webhook: Webhook,
}

impl WebhookReceiver {
    /// Returns whether an attempt has failed. Fails if `client` has lost its grant.
    pub async fn deliver_events(
        &self,
        mut events: Vec<InRealm<EventView>>,
        client: &Client,
        session: &Session,
    ) -> Result<bool> {
        let (mut max_count, mut delay, mut has_failed) = (events.len(), MIN_RETRY_DELAY, false);
        while !events.is_empty() {
            let count = max_count.min(events.len());
            let batch = &mut events[..count];
            let refresh = if has_failed { apply_redactions(batch, client).await } else { Ok(()) };
            let result = match refresh {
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
            (delay, has_failed) = (MAX_RETRY_DELAY.min(delay * 2), true);
        }
        Ok(has_failed)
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
    use ErrorCode::{NotCircleMember, NotFound, NotRealmMember, UnknownRealm, UnverifiedAbsence};
    for InRealm { realm, item } in
        events.iter_mut().filter(|it| it.item.content.is_some() || it.item.key.is_some())
    {
        match client.get_event(*realm, item.event_id).await.map(|detail| detail.event) {
            Ok(current)
                if matches!(current.body_status, BodyStatus::Redacted | BodyStatus::Gone) =>
            {
                (item.body_status, item.key, item.content) = (current.body_status, None, None);
            }
            Ok(_) => {}
            // A member gets the events up to its removal, and learns of no later redaction.
            Err(error)
                if matches!(
                    error.code(),
                    NotCircleMember | NotRealmMember | NotFound | UnknownRealm | UnverifiedAbsence
                ) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
