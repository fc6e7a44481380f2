//! A listing of records that is read page by page.

use std::collections::VecDeque;

use foldhash::{HashMap, HashSet};
use realmlog_protocol::limits::MAX_ENTRIES_PER_COMMIT;
use realmlog_protocol::{CircleId, Cursor, RealmId, RecordKey, reject};

use crate::transport::Backoff;
use crate::{
    Client, ClientError, Head, MAX_PAGE_ITEMS, RecordChangePage, RecordChangeQuery,
    RecordListQuery, RecordPage, RecordView, Result,
};

/// The pages that [`Client::collect_records`] joins, for a caller who cannot hold all in memory.
pub struct RecordListing<'a> {
    client: &'a Client,
    realm: RealmId,
    circle: CircleId,
    query: &'a RecordListQuery,
    limit: usize,
    record_count: usize,
    /// The joined page so far, without its records, and the head of the last page.
    summary: Option<(RecordPage, Head)>,
    last_record: Option<RecordView>,
    /// Whether the listing has ended before a page of another state.
    is_truncated: bool,
    /// Runs from the first of consecutive pages that the node's index could not fill.
    indexing_timer: Option<Backoff>,
}

/// The writes between the first and the last page of a [`RecordListing`].
#[derive(Default)]
pub struct ListingChanges {
    changed_keys: HashSet<RecordKey>,
    /// In key order.
    records: VecDeque<RecordView>,
}

impl Client {
    /// Begins the listing of [`Self::collect_records`]. It makes no request.
    pub fn begin_record_listing<'a>(
        &'a self,
        realm: RealmId,
        circle: CircleId,
        query: &'a RecordListQuery,
        limit: usize,
    ) -> RecordListing<'a> {
        RecordListing {
            client: self,
            realm,
            circle,
            query,
            limit,
            record_count: 0,
            summary: None,
            last_record: None,
            is_truncated: false,
            indexing_timer: None,
        }
    }

    /// Returns whether record `key` is absent, and has not been written after `cursor`.
    pub async fn is_record_absent_since(
        &self,
        realm: RealmId,
        circle: CircleId,
        key: &str,
        cursor: Cursor,
    ) -> Result<bool> {
        if self.get_record(realm, circle, key).await?.is_some() {
            return Ok(false);
        }
        let hashed_key = self.hash_record_key(realm, circle, key).await?;
        Ok(!self.list_changed_keys(realm, circle, key, cursor).await?.contains(&hashed_key))
    }

    /// Lists the keys that are deleted, or written under `prefix`, after `cursor` and through the
    /// newest commit that this client has seen.
    pub(super) async fn list_changed_keys(
        &self,
        realm: RealmId,
        circle: CircleId,
        prefix: &str,
        cursor: Cursor,
    ) -> Result<HashSet<RecordKey>> {
        let commit_number = self.get_min_commit(realm).unwrap_or(0);
        let through = Cursor { commit_number, entry_index: MAX_ENTRIES_PER_COMMIT as u32 - 1 };
        if through <= cursor {
            return Ok(HashSet::default());
        }
        let prefix = Some(prefix.to_owned());
        let query = RecordChangeQuery { prefix, after: cursor, through, min_commit: None };
        Ok(self.collect_record_changes(realm, circle, query).await?.0.into_keys().collect())
    }

    /// Returns the last write of each key in the range of `query`, which is `None` for a deletion,
    /// and the head to which the node has extended that range.
    async fn collect_record_changes(
        &self,
        realm: RealmId,
        circle: CircleId,
        mut query: RecordChangeQuery,
    ) -> Result<(HashMap<RecordKey, Option<RecordView>>, Option<Head>)> {
        let path = format!("/v1/realms/{realm}/circles/{circle}/record-changes");
        let (mut changes, mut extended_head) = (HashMap::default(), None);
        loop {
            let page: RecordChangePage = self.get_json(&path, &query).await?;
            changes.extend(page.changes.into_iter().map(|it| (it.hashed_key, it.record)));
            if page.is_extended {
                self.observe_head(realm, &page.head);
                (query.through, extended_head) = (page.head.get_cursor(), Some(page.head));
            }
            let Some(next) = page.next else { return Ok((changes, extended_head)) };
            query.after = next;
        }
    }
}

impl RecordListing<'_> {
    /// Returns the records of the next page, which can be empty, or `None` after the last page. Fails
    /// with `timeout` once the pages have been empty for `retry_timeout`.
    pub async fn read_page(&mut self) -> Result<Option<Vec<RecordView>>> {
        let Self { client, realm, circle, query, limit, record_count, .. } = *self;
        let after = match &self.summary {
            None => query.after,
            Some(_) if self.is_truncated => return Ok(None),
            Some((summary, _)) if summary.next.is_some() && record_count < limit => summary.next,
            Some(_) => return Ok(None),
        };
        let page_query = RecordListQuery {
            prefix: query.prefix.clone(),
            after,
            limit: Some((limit - record_count).min(MAX_PAGE_ITEMS)),
            min_commit: query.min_commit.max(client.get_min_commit(realm)),
        };
        let path = format!("/v1/realms/{realm}/circles/{circle}/records");
        let mut page: RecordPage = client.get_json(&path, &page_query).await?;
        client.observe_head(realm, &page.head);
        let start_timer = || client.connection.transport().start_backoff();
        if !page.records.is_empty() || page.next.is_none() {
            self.indexing_timer = None;
        } else if self.indexing_timer.get_or_insert_with(start_timer).has_timed_out() {
            return Err(ClientError::Refused(reject!(
                Timeout,
                "the node is still indexing circle {circle}, and another listing continues"
            )));
        }
        let (records, last_head) = (std::mem::take(&mut page.records), page.head);
        if let Some((summary, previous_head)) = &self.summary {
            page.has_transactions |= summary.has_transactions;
            if record_count > 0 {
                page.head = summary.head;
                // A token hides its key, so no change can be assigned to either side of it.
                if query.after.is_some() && page.has_transactions && *previous_head != last_head {
                    let (changes, _) = self.collect_changes(previous_head, &last_head).await?;
                    if !changes.is_empty() {
                        self.is_truncated = true;
                        return Ok(None);
                    }
                }
            }
        }
        self.record_count += records.len();
        self.last_record = records.last().cloned().or(self.last_record.take());
        self.summary = Some((page, last_head));
        Ok(Some(records))
    }

    /// Returns the joined page without its records, and the changes to apply to the pages, so that
    /// they show no transaction in part. Panics unless [`Self::read_page`] has returned a page.
    pub async fn finish_listing(mut self) -> Result<(RecordPage, ListingChanges)> {
        let (mut summary, last_head) =
            self.summary.take().expect("`read_page` has returned a page");
        if !summary.has_transactions || self.query.after.is_some() || last_head == summary.head {
            return Ok((summary, ListingChanges::default()));
        }
        let (changes, extended_head) = self.collect_changes(&summary.head, &last_head).await?;
        let changed_keys = changes.keys().copied().collect();
        let mut records = Vec::from_iter(changes.into_values().flatten());
        if let Some(last_record) = self.last_record.filter(|_| summary.next.is_some()) {
            records.retain(|record| get_sort_key(record) <= get_sort_key(&last_record));
        }
        sort_records(&mut records);
        summary.head = extended_head.unwrap_or(last_head);
        Ok((summary, ListingChanges { changed_keys, records: records.into() }))
    }

    async fn collect_changes(
        &self,
        first_head: &Head,
        last_head: &Head,
    ) -> Result<(HashMap<RecordKey, Option<RecordView>>, Option<Head>)> {
        let (after, through) = (first_head.get_cursor(), last_head.get_cursor());
        let query = RecordChangeQuery {
            prefix: self.query.prefix.clone(),
            after,
            through,
            min_commit: None,
        };
        self.client.collect_record_changes(self.realm, self.circle, query).await
    }
}

impl ListingChanges {
    /// Updates the next `records` of the listing, which stay in key order. `is_last` must be set
    /// for the last call, which adds the records whose keys follow all listed ones.
    pub fn apply_changes(&mut self, records: &mut Vec<RecordView>, is_last: bool) {
        if self.changed_keys.is_empty() {
            return;
        }
        let last_key = records.last().map(get_sort_key);
        let count =
            self.records.partition_point(|it| is_last || Some(get_sort_key(it)) <= last_key);
        records.retain(|record| !self.changed_keys.contains(&record.hashed_key));
        records.extend(self.records.drain(..count));
        sort_records(records);
    }
}

fn sort_records(records: &mut [RecordView]) {
    records.sort_by(|left, right| get_sort_key(left).cmp(&get_sort_key(right)));
}

/// The records without a key come last.
fn get_sort_key(record: &RecordView) -> (bool, Option<&str>, RecordKey) {
    (record.key.is_none(), record.key.as_deref(), record.hashed_key)
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::{BodyDigest, Hash};

    use super::*;
    use crate::BodyStatus;

    /// Returns one record for each character of `keys`.
    fn create_records(keys: &str, version: u64) -> Vec<RecordView> {
        let create_record = |key: u8| RecordView {
            key: Some(char::from(key).to_string()),
            hashed_key: RecordKey(Hash([key; 32])),
            version,
            event_id: None,
            author: None,
            origin: None,
            protection: None,
            reservation: None,
            task: None,
            hold: None,
            holder: None,
            body_status: BodyStatus::Available,
            value: None,
            body_digest: BodyDigest { hash: Hash::ZERO, length: 0 },
            salt: Default::default(),
        };
        keys.bytes().map(create_record).collect()
    }

    #[test]
    fn changes_are_merged_into_their_pages_in_key_order() {
        let changed_keys = create_records("adefhz", 0).into_iter().map(|it| it.hashed_key);
        let records = create_records("adez", 2).into();
        let mut changes = ListingChanges { changed_keys: changed_keys.collect(), records };
        for (keys, is_last, expected) in
            [("bd", false, "a2b1d2"), ("", false, ""), ("fgh", false, "e2g1"), ("", true, "z2")]
        {
            let mut records = create_records(keys, 1);
            changes.apply_changes(&mut records, is_last);
            let texts = records.into_iter().map(|it| format!("{}{}", it.key.unwrap(), it.version));
            assert_eq!(String::from_iter(texts), expected);
        }
    }
}
