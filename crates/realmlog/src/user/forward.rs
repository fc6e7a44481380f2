//! `realmlog forward`: delivers events to a webhook in order, at least once.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use realmlog_access::{create_http_client, parse_secure_url};
use realmlog_client::{AllRealmsItem, AllRealmsSubscription, EventView, InRealm};
use realmlog_protocol::reject;
use serde_json::json;
use standardwebhooks::Webhook;
use tokio::time::{Instant, sleep, timeout_at};

use super::Session;
use super::cursor_file::CursorFile;
use super::events::StaleReasons;
use super::input::read_text_file;
use super::webhook_receiver::{MIN_RETRY_DELAY, WebhookReceiver};

/// A batch ends with the event that reaches this size.
const MAX_BATCH_BYTES: usize = 512 << 10;
/// How long a batch waits for more events after its first.
const BATCH_DELAY: Duration = Duration::from_millis(20);
/// Of the base64 of 24 bytes, the least that Standard Webhooks allows.
const MIN_SECRET_LENGTH: usize = 32;

#[derive(Args)]
pub struct Arguments {
    /// The webhook: https, or http on loopback
    #[arg(long)]
    url: String,
    /// Resume from this file unless it is absent or empty, and keep the delivered position in it
    #[arg(long, value_name = "FILE")]
    cursor_file: PathBuf,
    /// The signing secret that the receiver shares: `whsec_` and the base64 of 24 or more random bytes
    #[arg(long, value_name = "FILE", env = "REALMLOG_WEBHOOK_SECRET_FILE", hide_env_values = true)]
    secret_file: PathBuf,
    /// Without a position in --cursor-file, start with each realm's first event instead of now
    #[arg(long)]
    from_start: bool,
    /// The most events in one request
    #[arg(long, default_value_t = 100, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    batch_size: u16,
    /// PEM certificates to trust for the webhook, beside the system's
    #[arg(long, value_name = "FILE")]
    webhook_ca_certificate: Option<PathBuf>,
}

pub async fn forward_events(arguments: Arguments, session: &Session) -> Result<()> {
    let url = parse_secure_url(&arguments.url)
        .map_err(|error| reject!(InvalidRequest, "--url: {error:#}"))?;
    let secret = read_text_file(&arguments.secret_file)?;
    let webhook = Webhook::new(&secret)
        .ok()
        .filter(|_| secret.trim_start_matches("whsec_").len() >= MIN_SECRET_LENGTH);
    let webhook = webhook.ok_or_else(|| {
        reject!(InvalidRequest, "--secret-file must hold whsec_ and the base64 of 24 or more bytes")
    })?;
    let ca_certificate =
        arguments.webhook_ca_certificate.as_deref().map(read_text_file).transpose()?;
    let http_client = create_http_client(Some(&url), ca_certificate.as_deref())?;
    let (receiver, client) =
        (WebhookReceiver { http_client, url, webhook }, session.create_client()?);
    // A second process would deliver out of order, so it waits as a standby.
    let lock_file = std::fs::File::create(arguments.cursor_file.with_added_extension("lock"))?;
    let (lock_sender, lock_receiver) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || _ = lock_sender.send(lock_file.lock().map(|()| lock_file)));
    let _lock = lock_receiver.await??;
    let mut cursor_file =
        CursorFile::open(Some(&arguments.cursor_file), arguments.from_start, &client).await?;
    cursor_file.save_cursors()?;
    let mut subscription = client.subscribe_to_all_realms(cursor_file.get_cursors());
    let mut reasons = StaleReasons::default();
    loop {
        let events = match collect_batch(
            &mut subscription,
            arguments.batch_size.into(),
            &mut reasons,
            session,
        )
        .await
        {
            Err(error)
                if error.downcast_ref().is_some_and(realmlog_client::ClientError::is_retryable) =>
            {
                session.output.print_notice(
                    &json!({ "error": error.to_string() }),
                    format!("warning: {error}"),
                );
                sleep(MIN_RETRY_DELAY).await;
                subscription = client.subscribe_to_all_realms(cursor_file.get_cursors());
                continue;
            }
            result => result?,
        };
        let deferred_realms = receiver.deliver_events(events, &client, session).await?;
        if subscription.get_cursors() != cursor_file.get_cursors() {
            cursor_file.save_subscription(&subscription, &deferred_realms)?;
        }
        if !deferred_realms.is_empty() {
            // The node sends their events again when they are readable, and the others meanwhile.
            sleep(MIN_RETRY_DELAY).await;
            subscription = client.subscribe_to_all_realms(cursor_file.get_cursors());
        }
    }
}

/// Returns the next events. A heartbeat ends the batch, also an empty one.
async fn collect_batch(
    subscription: &mut AllRealmsSubscription,
    max_event_count: usize,
    reasons: &mut StaleReasons,
    session: &Session,
) -> Result<Vec<InRealm<EventView>>> {
    let (mut events, mut byte_count, mut deadline) = (Vec::new(), 0, None);
    while events.len() < max_event_count && byte_count < MAX_BATCH_BYTES {
        let item = match deadline {
            None => subscription.next_item().await,
            Some(deadline) => match timeout_at(deadline, subscription.next_item()).await {
                Ok(item) => item,
                Err(_) => break,
            },
        };
        match item? {
            AllRealmsItem::Event(event) => {
                byte_count += serde_json::to_string(&event)?.len();
                events.push(*event);
                deadline.get_or_insert(Instant::now() + BATCH_DELAY);
            }
            AllRealmsItem::Progress(progress) => {
                reasons.report_change(Some(progress.realm), progress.item.stale_reason, session)
            }
            AllRealmsItem::Heartbeat(reason) => {
                reasons.report_change(None, reason, session);
                break;
            }
        }
    }
    Ok(events)
}
