//! Reads the state as of an earlier time, because a thief of the key may have changed the current records.

use std::collections::BTreeMap;

use anyhow::Result;
use realmlog_client::{Client, Credential, EventQuery, EventView, GrantRequest};
use realmlog_protocol::{Action, RecordKey, SigningKey, Timestamp};
use realmlog_tools::offboarding::restrict_request;

use crate::accounts::{ACCOUNT_PREFIX, Account};
use crate::administration::issue_root_grant;
use crate::directory::Directory;
use crate::offboarding::{TASK_PREFIX, Task};

/// The records that outlive a replacement of the key.
#[derive(Clone, Default)]
pub struct StateRecords {
    pub accounts: BTreeMap<RecordKey, Account>,
    pub tasks: BTreeMap<RecordKey, Task>,
}

#[derive(Default)]
pub struct StateHistory {
    /// As of `trusted_until`.
    pub trusted: StateRecords,
    pub current: StateRecords,
}

impl StateRecords {
    fn apply_event(&mut self, event: &EventView) {
        let (Action::RecordPut { key: record_key, .. }
        | Action::RecordDelete { key: record_key, .. }) = event.action
        else {
            return;
        };
        // Also after the redaction of a value, the previous one is outdated.
        self.accounts.remove(&record_key);
        self.tasks.remove(&record_key);
        let (Some(key), Some(content)) = (&event.key, &event.content) else { return };
        if key.starts_with(ACCOUNT_PREFIX) {
            self.accounts.extend(serde_json::from_slice(&content.0).map(|it| (record_key, it)));
        } else if key.starts_with(TASK_PREFIX) {
            self.tasks.extend(serde_json::from_slice(&content.0).map(|it| (record_key, it)));
        }
    }
}

/// Replays the log of the state realm of `directory`, whose grants may be revoked.
pub async fn read_state_history(
    directory: &Directory,
    root_key: &SigningKey,
    trusted_until: Timestamp,
) -> Result<StateHistory> {
    let (service, key) = (directory.store.client.credential(), SigningKey::generate());
    // An offboarding key is also granted to a revoked person, and it can read.
    let request = restrict_request(GrantRequest::renewal(service.grant(), key.public_key()));
    let bundle = issue_root_grant(directory.enroller.connection(), root_key, request).await?;
    let reader = directory.create_client(Credential::new(key, bundle)?);
    let history = replay_log(&reader, directory, trusted_until).await;
    reader.revoke_grant(reader.credential().grant_id()).await?;
    history
}

async fn replay_log(
    reader: &Client,
    directory: &Directory,
    trusted_until: Timestamp,
) -> Result<StateHistory> {
    let (realm, mut history) = (directory.store.realm, StateHistory::default());
    let mut query = EventQuery { circle: Some(realm.get_root_circle()), ..EventQuery::default() };
    // Not the station's head: if the thief has transferred the realm, its new station may never answer.
    reader.get_head(realm).await?;
    loop {
        let page = reader.list_events(realm, &query).await?;
        for event in &page.events {
            history.current.apply_event(event);
            if event.timestamp < trusted_until {
                history.trusted.apply_event(event);
            }
        }
        if !page.has_more {
            return Ok(history);
        }
        query.after = Some(page.cursor);
    }
}
