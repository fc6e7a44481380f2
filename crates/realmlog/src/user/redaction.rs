//! Redacting messages and record values, in open and in closed realms.

use anyhow::Result;
use realmlog_client::{BodyStatus, Client, Committed, Draft, EventQuery, EventView};
use realmlog_protocol::{Action, CircleId, MessageReference, Permission, RealmId};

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
    let mut results = Vec::new();
    for result in client.send_all(realm, drafts.collect()).await? {
        // Each further confirmation could take another `retry_timeout`.
        match client.confirm_redaction(result).await {
            Err(error) if error.is_outcome_unknown() => return Err(error.into()),
            result => results.push(result),
        }
    }
    Ok(results.into_iter().collect::<Result<Vec<_>, _>>()?.into_iter().flatten().collect())
}

/// Redacts every write of `key` that has a body, except a mutable current value in an open realm.
/// Returns their number.
pub async fn erase_record_values(
    client: &Client,
    realm: RealmId,
    circle: CircleId,
    key: &str,
) -> Result<usize> {
    client.get_station_head(realm).await?;
    let hashed_key = client.hash_record_key(realm, circle, key).await?;
    // Another node can hold a body that this one lacks.
    let is_erasable = |event: &EventView| {
        matches!(&event.action, Action::RecordPut { key, .. } | Action::RecordDelete { key, .. } if *key == hashed_key)
            && !matches!(event.body_status, BodyStatus::None | BodyStatus::Redacted)
    };
    let mut writes = Vec::new();
    for action in [Permission::RecordPut, Permission::RecordDelete] {
        let first =
            EventQuery { circle: Some(circle), action: Some(action), ..EventQuery::default() };
        let mut next = Some(first);
        while let Some(query) = next {
            let page = client.list_events(realm, &query).await?;
            next = query.continue_after(&page);
            writes.extend(page.events.into_iter().filter(is_erasable));
        }
    }
    if !client.get_realm(realm).await?.settings.closed {
        let record = client.get_record(realm, circle, key).await?;
        let current =
            record.filter(|record| !record.is_immutable()).and_then(|record| record.event_id);
        writes.retain(|event| Some(event.event_id) != current);
    }
    redact_events(client, realm, &writes).await?;
    Ok(writes.len())
}
