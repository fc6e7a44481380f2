//! The server's state: JSON records in a realm of the organization's own station.

use realmlog_client::{Client, ClientError, RecordView, Result, get_current_time};
use realmlog_protocol::{ErrorCode, ExpectedVersion, RealmId, Timestamp};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub const TEMPORARY_PREFIX: &str = "temporary/";
/// Allows for the instances' clock offsets.
const DELETION_DELAY_MS: u64 = 10 * 60 * 1000;
const MAX_DELETIONS_PER_PASS: usize = 100_000;
const MAX_CONCURRENT_DELETIONS: usize = 64;

pub struct Store {
    pub client: Client,
    pub realm: RealmId,
}

/// A record as it was read. `value` is `None` if the record is absent or `null`.
#[derive(Clone)]
pub struct Entry<T> {
    pub key: String,
    pub value: Option<T>,
    pub version: ExpectedVersion,
}

/// Returns the key of a record that is deleted after `expires_at`. Such keys sort by that time.
pub fn build_temporary_key(expires_at: Timestamp, id: &str) -> String {
    format!("{TEMPORARY_PREFIX}{expires_at:020}/{id}")
}

fn parse_view<T: DeserializeOwned>(view: RecordView) -> Result<Entry<T>> {
    let key = view.key.unwrap_or_default();
    let value = view.value.and_then(|value| serde_json::from_slice(&value.0).ok());
    let value = value.ok_or_else(|| {
        ClientError::InvalidResponse(format!("state record {key:?} has no valid value"))
    })?;
    Ok(Entry { key, value, version: ExpectedVersion::Exact(view.version) })
}

/// Returns `None` in place of a version conflict.
fn ignore_conflict<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.code() == ErrorCode::VersionConflict => Ok(None),
        result => result.map(Some),
    }
}

impl Store {
    /// Reads `key`, reflecting every write that any instance has completed.
    pub async fn read_entry<T: DeserializeOwned>(&self, key: String) -> Result<Entry<T>> {
        self.client.get_station_head(self.realm).await?;
        match self.client.get_record(self.realm, self.realm.get_root_circle(), &key).await? {
            Some(view) => parse_view(view),
            None => Ok(Entry { key, value: None, version: ExpectedVersion::Absent }),
        }
    }

    pub async fn list_entries<T: DeserializeOwned>(&self, prefix: &str) -> Result<Vec<Entry<T>>> {
        self.client.get_station_head(self.realm).await?;
        let page =
            self.client.list_records(self.realm, self.realm.get_root_circle(), prefix).await?;
        page.records.into_iter().filter(|view| view.key.is_some()).map(parse_view).collect()
    }

    /// Returns whether the record had `version`, and so was written.
    pub async fn write_value(
        &self,
        key: &str,
        version: ExpectedVersion,
        value: &impl Serialize,
    ) -> Result<bool> {
        Ok(self.replace_value(key, version, value).await?.is_some())
    }

    /// Like [`Self::write_value`], and returns the new version.
    pub async fn replace_value(
        &self,
        key: &str,
        version: ExpectedVersion,
        value: &impl Serialize,
    ) -> Result<Option<ExpectedVersion>> {
        let (circle, json) = (self.realm.get_root_circle(), serde_json::to_vec(value));
        let json = json.expect("state values have only string keys");
        let result = self.client.put_record(self.realm, circle, key, json, version).await;
        Ok(ignore_conflict(result)?.map(|it| ExpectedVersion::Exact(it.get_record_version())))
    }

    /// Deletes the record unless it has been written since `version`.
    pub async fn delete_value(&self, key: &str, version: ExpectedVersion) -> Result<()> {
        let circle = self.realm.get_root_circle();
        ignore_conflict(self.client.delete_record(self.realm, circle, key, version).await).map(drop)
    }

    /// Returns the time by the station's clock, on which all instances agree.
    pub async fn fetch_station_time(&self) -> Result<Timestamp> {
        self.client.synchronize_realm_clock(self.realm).await?;
        Ok(self.client.get_realm_time(self.realm))
    }

    pub async fn delete_expired_records(&self) -> Result<()> {
        // One wrong clock must not delete a record early.
        let time = self.fetch_station_time().await?.min(get_current_time());
        let end_key = build_temporary_key(time.saturating_sub(DELETION_DELAY_MS), "");
        let query = realmlog_client::RecordListQuery {
            prefix: Some(TEMPORARY_PREFIX.to_owned()),
            ..Default::default()
        };
        let circle = self.realm.get_root_circle();
        for _ in 0..MAX_DELETIONS_PER_PASS / MAX_CONCURRENT_DELETIONS {
            let page = self
                .client
                .collect_records(self.realm, circle, &query, MAX_CONCURRENT_DELETIONS)
                .await?;
            let expired = page.records.iter().filter_map(|view| {
                let key = view.key.as_ref().filter(|key| **key < end_key)?;
                Some(self.delete_value(key, ExpectedVersion::Exact(view.version)))
            });
            let expired = Vec::from_iter(expired);
            if futures::future::try_join_all(expired).await?.len() < MAX_CONCURRENT_DELETIONS {
                break;
            }
        }
        Ok(())
    }
}
