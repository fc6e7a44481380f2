//! Lets a complete listing count as a read of the records that it omits.
//!
//! The version files hold hashes of keys, so a listing cannot update their entries. A worker instead
//! keeps the head of its last complete listing of each prefix, and a write asks the node whether the
//! record was absent there. A later read of an older state voids all listings of its circle: each has
//! the *epoch* of the circle's entry, which that read ends.

use std::time::UNIX_EPOCH;

use anyhow::Result;
use realmlog_protocol::{Cursor, Domain, ExpectedVersion, Hash};

use super::record_access::RecordAccess;
use super::seen_version::{Observation, SeenVersion};
use super::version_files::{ReadState, truncate_hash};

/// The entry of a prefix, or that of a circle, which has the newest head among them.
#[derive(Clone, Copy)]
struct CompleteListing {
    head_version: u64,
    epoch: u64,
}

impl RecordAccess<'_> {
    /// Notes that the records which have just been observed are all that had `prefix` at `head`.
    pub fn observe_complete_listing(&self, prefix: Option<&str>, head: Cursor) -> Result<()> {
        if !self.seen_versions.is_worker() {
            return Ok(());
        }
        let create_epoch = || {
            let time = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
            truncate_hash(Domain::RecordKey.hash(&(time, std::process::id())))
        };
        let epoch = self.find_complete_listing(None).map_or_else(create_epoch, |it| it.epoch);
        let version = ExpectedVersion::Exact(head.to_record_version());
        let read = Observation::Read { version, fingerprint: Some(epoch) };
        let prefixes = [None, Some(prefix.unwrap_or_default())];
        self.store_reads(prefixes.map(|it| (self.compute_complete_listing_id(it), read)).into())
    }

    /// Call it before a read of the state at `commit_number` is stored.
    pub(crate) fn void_newer_listings(&self, commit_number: u64) -> Result<()> {
        let is_newer = |listing: CompleteListing| {
            Cursor::from_record_version(listing.head_version).commit_number > commit_number
        };
        if !self.find_complete_listing(None).is_some_and(is_newer) {
            return Ok(());
        }
        let read = Observation::Read { version: ExpectedVersion::Absent, fingerprint: None };
        self.store_reads(vec![(self.compute_complete_listing_id(None), read)])
    }

    /// Returns whether a listing has shown the deletion of the record that was read at `version`.
    pub(crate) async fn has_listed_deletion(&self, key: &str, version: u64) -> Result<bool> {
        let Self { client, realm, circle, .. } = *self;
        let newest = self.find_complete_listing(None).filter(|it| it.head_version >= version);
        let Some(CompleteListing { epoch, .. }) = newest else { return Ok(false) };
        // The usual case, which then reads no further file.
        if !matches!(client.get_record(realm, circle, key).await, Ok(None)) {
            return Ok(false);
        }
        let prefixes = (0..=key.len()).filter_map(|length| key.get(..length));
        let listings = prefixes.filter_map(|prefix| self.find_complete_listing(Some(prefix)));
        let heads = listings.filter(|it| it.epoch == epoch).map(|it| it.head_version);
        let Some(head) = heads.max().filter(|head| *head >= version) else { return Ok(false) };
        let cursor = Cursor::from_record_version(head);
        match client.is_record_absent_since(realm, circle, key, cursor).await {
            // A recovery has lost `head`, or the node runs 0.3.0 and cannot list changes.
            Err(error) if !error.is_retryable() => Ok(false),
            result => Ok(result?),
        }
    }

    fn find_complete_listing(&self, prefix: Option<&str>) -> Option<CompleteListing> {
        let id =
            self.seen_versions.is_worker().then(|| self.compute_complete_listing_id(prefix))?;
        match self.seen_versions.find_read_state(id).ok()? {
            ReadState::Seen(SeenVersion {
                version: ExpectedVersion::Exact(head_version @ 1..),
                fingerprint: Some(epoch),
                ..
            }) => Some(CompleteListing { head_version, epoch }),
            _ => None,
        }
    }

    /// `None` selects the circle's entry.
    fn compute_complete_listing_id(&self, prefix: Option<&str>) -> Hash {
        Domain::RecordKey.hash(&("complete listing", self.compute_id(""), prefix))
    }
}
