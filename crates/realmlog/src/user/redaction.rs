//! Redacting messages and record values, in open and in closed realms.

use std::time::{Duration, Instant};

use anyhow::Result;
use realmlog_client::{BodyStatus, Client, Committed, Draft, EventQuery, EventView};
use realmlog_protocol::{
    Action, CircleId, ErrorCode, MessageReference, Permission, RealmId, require,
};

/// How long the own organization may take to learn of a redaction in a closed realm.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Redacts `events` and returns the commits. A closed realm makes none, so there this returns once
/// the bodies read as redacted.
pub async fn redact_events(
    client: &Client,
    realm: RealmId,
    events: &[EventView],
) -> Result<Vec<Committed>> {
    let drafts = events.iter().map(|event| {
        let message =
            MessageReference { author: event.author.get_identity(), post: event.event_id };
        Draft::new(event.circle, Action::MessageRedact(message), "")
    });
    let mut commits = Vec::new();
    for (event, result) in events.iter().zip(client.send_all(realm, drafts.collect()).await?) {
        match result {
            Err(error) if error.code() == ErrorCode::RealmClosed => {
                wait_until_redacted(client, realm, event).await?
            }
            result => commits.push(result?),
        }
    }
    Ok(commits)
}

async fn wait_until_redacted(client: &Client, realm: RealmId, event: &EventView) -> Result<()> {
    let deadline = Instant::now() + CONFIRMATION_TIMEOUT;
    while client.get_event(realm, event.event_id).await?.event.body_status != BodyStatus::Redacted {
        require!(
            Instant::now() < deadline,
            RealmClosed,
            "event {} is not redacted after {CONFIRMATION_TIMEOUT:?}; in a closed realm that needs \
             a current build on every node of the station",
            event.event_id
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Redacts every write of `key` that has a body, except the current value in an open realm.
/// Returns their number.
pub async fn erase_record_values(
    client: &Client,
    realm: RealmId,
    circle: CircleId,
    key: &str,
) -> Result<usize> {
    let mut writes = Vec::new();
    for action in [Permission::RecordPut, Permission::RecordDelete] {
        let first =
            EventQuery { circle: Some(circle), action: Some(action), ..EventQuery::default() };
        let mut next = Some(first);
        while let Some(query) = next {
            let page = client.list_events(realm, &query).await?;
            next = query.continue_after(&page);
            writes
                .extend(page.events.into_iter().filter(|event| event.key.as_deref() == Some(key)));
        }
    }
    if !client.get_realm(realm).await?.settings.closed {
        let current =
            client.get_record(realm, circle, key).await?.and_then(|record| record.event_id);
        writes.retain(|event| Some(event.event_id) != current);
    }
    redact_events(client, realm, &writes).await?;
    Ok(writes.len())
}
