//! Redacting messages and record values, in open and in closed realms.

use anyhow::Result;
use realmlog_client::{BodyStatus, Client, ClientError, Committed, Draft, EventQuery, EventView};
use realmlog_protocol::{
    Action, CircleId, ErrorCode, MessageReference, Permission, RealmId, Selection,
};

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

/// Redacts every write of `key` that has a body, except a current value that a member can replace.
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
    let mut restricted_value = None;
    if !client.get_realm(realm).await?.settings.closed
        && let Some(record) = client.get_record(realm, circle, key).await?
        && !record.is_immutable()
    {
        let current = writes.extract_if(.., |event| Some(event.event_id) == record.event_id).next();
        let mut policies = record.protection.iter().chain(&record.reservation);
        restricted_value =
            current.filter(|_| policies.any(|it| it.policy.writers != Selection::Any));
    }
    redact_events(client, realm, &writes).await?;
    let Some(current) = restricted_value else { return Ok(writes.len()) };
    // The station refuses this while the policies admit a member.
    let is_kept = |error: &ClientError| {
        matches!(error.code(), ErrorCode::InvalidRequest | ErrorCode::InsufficientRole)
    };
    match redact_events(client, realm, &[current]).await {
        Err(error) if error.downcast_ref().is_some_and(is_kept) => Ok(writes.len()),
        result => result.map(|_| writes.len() + 1),
    }
}
