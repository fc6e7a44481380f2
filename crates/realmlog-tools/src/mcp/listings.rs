//! The tools' pages of circles, records and events. Each ends where its budget does.

use anyhow::Result;
use realmlog_client::{
    EventQuery, EventView, RealmList, RecordListQuery, RecordPage, RecordView, StaleReason,
};
use realmlog_protocol::{CircleId, Cursor, ErrorCode, RealmId, reject};
use serde_json::{Value, json};

use super::AgentTools;
use super::budget::Body;
use crate::results::list_paths;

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
            let mut views = match self.client.list_circles(realm.id).await {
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
            // The name of a continued realm has passed to its successor.
            if let Some(root) = views.first_mut().filter(|_| realm.successor.is_some()) {
                root.name = Some(realm.id.to_string());
            }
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

    /// The result is one page of the node, which is of one commit and has about 2 MiB at most.
    pub(super) async fn list_records(
        &self,
        path: &str,
        query: RecordListQuery,
        mut limit: usize,
    ) -> Result<Value> {
        let access = self.open_records(path).await?;
        loop {
            let mut listing =
                self.client.begin_record_listing(access.realm, access.circle, &query, limit);
            let mut views = Vec::new();
            while views.is_empty()
                && let Some(page) = listing.read_page().await?
            {
                views = page;
            }
            let mut list = self.budget.start_list();
            let fits = |view: &&RecordView| list.push_item(view, Some(select_value(view)));
            let fitting_count = views.iter().take_while(fits).count();
            if fitting_count < views.len() {
                // Only the node can create a token, so the shorter page is requested again.
                limit = fitting_count;
                continue;
            }
            let (RecordPage { head, next, .. }, _) = listing.finish_listing().await?;
            let (prefix, cursor) = (query.prefix.as_deref(), head.get_cursor());
            access.observe_records(&views, prefix, cursor)?;
            if query.after.is_none() && next.is_none() {
                access.observe_complete_listing(prefix, cursor)?;
            }
            return Ok(
                json!({ "records": list.items, "next": next, "cursor": cursor.to_string() }),
            );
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
