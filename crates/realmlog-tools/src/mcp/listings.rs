//! The tools' pages of circles, records and events. Each ends where its budget does.

use anyhow::Result;
use realmlog_client::{EventQuery, EventView, RealmList, RecordListQuery, RecordView, StaleReason};
use realmlog_protocol::{CircleId, Cursor, ErrorCode, RealmId, reject};
use serde_json::{Value, json};

use super::AgentTools;
use super::budget::Body;
use crate::results::list_paths;

/// Records in one request. Their values can be far larger than a result.
const RECORDS_PER_REQUEST: usize = 16;

pub fn select_content(event: &EventView) -> Body<'_> {
    Body { field: "content", content: event.content.as_ref(), event_id: Some(event.event_id) }
}

pub fn select_value(record: &RecordView) -> Body<'_> {
    Body { field: "value", content: record.value.as_ref(), event_id: record.event_id }
}

impl AgentTools {
    /// Leaves out pending realms, whose names do not resolve. A token is `REALM_ID:CIRCLE_ID`
    /// of the next item.
    pub(super) async fn list_circles(&self, after: Option<&str>, limit: usize) -> Result<Value> {
        let RealmList { mut realms, is_incomplete, .. } = self.client.get_realm_list().await?;
        realms.retain(|realm| !realm.is_pending);
        let parse_token = |token: &str| {
            let (id, circle) = token.split_once(':')?;
            Some((
                realms.iter().position(|realm| realm.id.to_string() == id)?,
                Some(circle.parse::<CircleId>().ok()?),
            ))
        };
        let reject_token = || {
            reject!(InvalidCursor, "`after` is not the `next` value of a current list of circles")
        };
        let (first_realm, mut first_circle) =
            after.map_or(Some((0, None)), parse_token).ok_or_else(reject_token)?;
        let (mut list, mut next) = (self.budget.start_list(), None);
        'realms: for realm in &realms[first_realm..] {
            let views = match self.client.list_circles(realm.id).await {
                Err(error) if realm.stop_reason.is_some() && !error.is_retryable() => {
                    let item = json!({ "circle": realm.id, "readable": false, "error": error.to_rejection() });
                    if list.items.len() == limit || !list.push_item(&item, None) {
                        next = Some(format!("{}:{}", realm.id, realm.id.get_root_circle()));
                        break;
                    }
                    Vec::new()
                }
                // The person has been removed since the realm was listed.
                Err(error) if error.code() == ErrorCode::NotRealmMember => Vec::new(),
                result => result?.circles,
            };
            let paths = list_paths(&views);
            let first_index = match first_circle.take().filter(|_| !paths.is_empty()) {
                Some(id) => {
                    paths.iter().position(|(_, view)| view.id == id).ok_or_else(reject_token)?
                }
                None => 0,
            };
            for (path, view) in &paths[first_index..] {
                let item = json!({ "circle": path, "role": view.role, "readable": view.readable });
                if list.items.len() == limit || !list.push_item(&item, None) {
                    next = Some(format!("{}:{}", realm.id, view.id));
                    break 'realms;
                }
            }
        }
        let expires_at = self.client.credential().find_expiry();
        let mut result =
            json!({ "circles": list.items, "next": next, "credential_expires_at": expires_at });
        if is_incomplete {
            result["is_incomplete"] = json!(true);
        }
        Ok(result)
    }

    pub(super) async fn list_records(
        &self,
        path: &str,
        mut query: RecordListQuery,
        mut limit: usize,
    ) -> Result<Value> {
        let (access, is_first_page) = (self.open_records(path).await?, query.after.is_none());
        let (mut list, mut cursor, mut views) = (self.budget.start_list(), None, Vec::new());
        loop {
            let record_count = RECORDS_PER_REQUEST.min(limit - list.items.len());
            let page = self
                .client
                .collect_records(access.realm, access.circle, &query, record_count)
                .await?;
            let cursor = *cursor.get_or_insert(page.head.get_cursor());
            let mut extended_list = list.clone();
            let fits = |view: &&RecordView| extended_list.push_item(view, Some(select_value(view)));
            let fitting_count = page.records.iter().take_while(fits).count();
            let is_full = fitting_count < page.records.len();
            if is_full {
                // Only the node can create a token, so the shorter page is requested again.
                limit = extended_list.items.len();
            } else {
                (list, query.after) = (extended_list, page.next);
                views.extend(page.records);
            }
            if (!is_full && query.after.is_none()) || list.items.len() == limit {
                access.observe_records(&views, query.prefix.as_deref(), cursor)?;
                if is_first_page && !is_full && query.after.is_none() {
                    access.observe_complete_listing(query.prefix.as_deref(), cursor)?;
                }
                return Ok(
                    json!({ "records": list.items, "next": query.after, "cursor": cursor.to_string() }),
                );
            }
        }
    }

    /// Returns the result of `wait` for the operations of the transaction from `first` on.
    pub(super) async fn list_transaction(
        &self,
        realm: RealmId,
        query: EventQuery,
        first: Cursor,
        stale_reason: Option<StaleReason>,
    ) -> Result<Value> {
        let after = Some(Cursor::from_record_version(first.to_record_version() - 1));
        let query = EventQuery { after, min_commit: Some(first.commit_number), ..query };
        let page = self.list_events(realm, query, 1).await?;
        Ok(
            json!({ "events": page["events"], "cursor": page["cursor"], "stale_reason": stale_reason }),
        )
    }

    pub(super) async fn list_events(
        &self,
        realm: RealmId,
        mut query: EventQuery,
        limit: usize,
    ) -> Result<Value> {
        let (mut list, mut events) = (self.budget.start_list(), Vec::new());
        let (head, cursor, has_more) = loop {
            query.limit = Some(limit - events.len());
            let page = self.client.list_events(realm, &query).await?;
            let (next_query, total_count) =
                (query.continue_after(&page), events.len() + page.events.len());
            for group in page.events.chunk_by(EventView::shares_transaction) {
                let fits = |event: &&EventView| list.push_item(event, Some(select_content(event)));
                let fitting_count = group.iter().take_while(fits).count();
                // Only a transaction that exceeds the budget on its own is divided.
                if fitting_count == group.len() || events.is_empty() {
                    events.extend_from_slice(&group[..fitting_count]);
                }
                if fitting_count < group.len() {
                    list.items.truncate(events.len());
                    if let Some(last) =
                        list.items.last_mut().filter(|_| events[0].shares_transaction(&group[0]))
                    {
                        last["transaction"]["has_more"] = true.into();
                    }
                    break;
                }
            }
            match (events.last().filter(|_| events.len() < total_count), next_query) {
                (Some(last), _) => break (page.head, last.cursor, true),
                (None, Some(next_query)) if events.len() < limit => query = next_query,
                (None, _) => break (page.head, page.cursor, page.has_more),
            }
        };
        self.access_records(realm, realm.get_root_circle()).observe_events(&events)?;
        Ok(
            json!({ "head": head, "events": list.items, "cursor": cursor.to_string(), "has_more": has_more }),
        )
    }
}
