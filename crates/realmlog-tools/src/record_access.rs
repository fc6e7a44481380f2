//! Record reads, writes and claims for commands and MCP tools.
//!
//! A write that follows a read or a claim of its record expects that version, or fails if that
//! version is unknown.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use realmlog_client::{BodyStatus, Client, Committed, Content, EventView, RecordView, RecordWrite};
use realmlog_protocol::{
    Action, CircleId, Cursor, Domain, ErrorCode, ExpectedVersion, Hash, RealmId, WritePolicy,
    reject, require,
};

use super::seen_version::{Observation, SeenVersion};
use super::seen_versions::{SeenVersions, register_cancellation};
use super::version_files::{ReadState, load_entries, truncate_hash};

/// A listing of a longer prefix counts as one of its first bytes.
const MAX_PREFIX_BYTES: usize = 256;
/// No value has this fingerprint, so a claim fails if the record was last seen absent.
pub(crate) const ABSENT_FINGERPRINT: u64 = 0;
pub(crate) const STORAGE_ERROR: &str = "cannot keep record versions in the realmlog home directory";

/// The records of one circle.
pub struct RecordAccess<'a> {
    pub client: &'a Client,
    pub seen_versions: &'a SeenVersions,
    pub realm: RealmId,
    pub circle: CircleId,
}

#[derive(Clone, Default)]
pub struct WriteOptions {
    /// `None` means the version last read or claimed, or any for a record that was never read.
    pub expected: Option<ExpectedVersion>,
    pub hold: Option<Duration>,
    pub override_hold: bool,
    /// Protects the record of a put.
    pub protection: Option<WritePolicy>,
}

pub struct ClaimOptions {
    pub expected: Option<u64>,
    pub hold: Duration,
    /// Continues the caller's claim instead of starting one.
    pub is_extension: bool,
}

impl RecordAccess<'_> {
    pub async fn get_record(&self, key: &str) -> Result<Option<RecordView>> {
        let mut view = self.client.get_record(self.realm, self.circle, key).await?;
        if self.wait_for_claims([(key, view.as_ref().map(|view| view.version))]).await? {
            view = self.client.get_record(self.realm, self.circle, key).await?;
        }
        self.observe_record(key, view.as_ref())?;
        Ok(view)
    }

    fn observe_record(&self, key: &str, view: Option<&RecordView>) -> Result<()> {
        self.void_newer_listings(self.client.get_min_commit(self.realm).unwrap_or(0))?;
        let record = view.map(|view| (view.version, &view.value));
        self.store_reads(vec![(self.compute_id(key), describe_read(record))])
    }

    /// Takes the keys and versions that a read has returned. If one precedes the worker's claim,
    /// waits until the node has that claim and returns true: the caller must then read again,
    /// because the next write expects the claim's version.
    pub async fn wait_for_claims<'k>(
        &self,
        versions: impl IntoIterator<Item = (&'k str, Option<u64>)>,
    ) -> Result<bool> {
        // The client's `min_commit` covers the claims of this process.
        let Some(worker_name) = self.seen_versions.get_worker_name() else { return Ok(false) };
        let versions: BTreeMap<_, _> =
            versions.into_iter().map(|(key, version)| (self.compute_id(key), version)).collect();
        let mut claims = load_entries(versions.keys().copied(), worker_name);
        claims.retain(|_, entry| entry.is_claim);
        let missing_versions = claims.into_iter().filter_map(|(id, claim)| match claim.version {
            ExpectedVersion::Exact(version) if Some(version) > versions[&id] => Some(version),
            _ => None,
        });
        let Some(version) = missing_versions.max() else { return Ok(false) };
        self.wait_for_version(version).await.map(|()| true)
    }

    /// Waits until the node has the worker's latest claim in the circle. An earlier listing could
    /// omit that record, and [`Self::wait_for_claims`] would then lack its key.
    pub async fn wait_for_latest_claim(&self) -> Result<()> {
        let Some(worker_name) = self.seen_versions.get_worker_name() else { return Ok(()) };
        let id = self.compute_latest_claim_id();
        match load_entries([id].into_iter(), worker_name).get(&id).map(|entry| entry.version) {
            Some(ExpectedVersion::Exact(version)) => self.wait_for_version(version).await,
            _ => Ok(()),
        }
    }

    async fn wait_for_version(&self, version: u64) -> Result<()> {
        let commit_number = Cursor::from_record_version(version).commit_number;
        match self.client.wait_for_commit(self.realm, commit_number).await {
            // With that code a recovery has lost the claim, and a write that expects it fails.
            Err(error) if error.code() != ErrorCode::InvalidCursor => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Counts `views` as read, and notes that `prefix` was listed at `head`.
    pub fn observe_records(
        &self,
        views: &[RecordView],
        prefix: Option<&str>,
        head: Cursor,
    ) -> Result<()> {
        let describe = |view: &RecordView| {
            let entry = describe_read(Some((view.version, &view.value)));
            Some((self.compute_id(view.key.as_ref()?), entry))
        };
        self.void_newer_listings(head.commit_number)?;
        let is_named = self.seen_versions.get_worker_name().is_some();
        let listing = (
            self.compute_listing_id(prefix.unwrap_or_default(), is_named),
            Observation::Listing { head_version: head.to_record_version() },
        );
        self.store_reads(views.iter().filter_map(describe).chain([listing]).collect())
    }

    /// Counts the record events of any circle of the realm as reads.
    pub fn observe_events(&self, events: &[EventView]) -> Result<()> {
        let describe = |event: &EventView| {
            let is_put = matches!(event.action, Action::RecordPut { .. });
            let entry =
                describe_read(is_put.then(|| (event.cursor.to_record_version(), &event.content)));
            Some((Self { circle: event.circle, ..*self }.compute_id(event.key.as_ref()?), entry))
        };
        // The newest event of a record counts, whatever the order of the page.
        let mut events = Vec::from_iter(events);
        events.sort_by_key(|event| event.cursor);
        let mut oldest_commits = BTreeMap::new();
        for event in events.iter().filter(|event| event.key.is_some()) {
            oldest_commits.entry(event.circle).or_insert(event.cursor.commit_number);
        }
        for (circle, commit_number) in oldest_commits {
            // A later event of the same commit can have deleted the record.
            Self { circle, ..*self }.void_newer_listings(commit_number.saturating_sub(1))?;
        }
        let newest_reads = BTreeMap::from_iter(events.into_iter().filter_map(describe));
        self.store_reads(newest_reads.into_iter().collect())
    }

    /// Puts `value`, or deletes the record if it is `None`.
    pub async fn write_record(
        &self,
        key: &str,
        value: Option<Bytes>,
        options: WriteOptions,
    ) -> Result<Committed> {
        let WriteOptions { expected, hold, override_hold, protection } = options;
        let expected = match expected {
            Some(expected) => expected,
            None => self.resolve_expected_version(key).await?,
        };
        self.send_write(key, value, RecordWrite { expected, hold, override_hold }, protection).await
    }

    pub(crate) async fn resolve_expected_version(&self, key: &str) -> Result<ExpectedVersion> {
        match self.find_read_state(key)? {
            ReadState::Unread if !self.seen_versions.has_files() => Ok(ExpectedVersion::Absent),
            ReadState::Unread if self.has_failed_claim(key)? => {
                self.client.get_station_head(self.realm).await?;
                match self.client.get_record(self.realm, self.circle, key).await? {
                    None => Ok(ExpectedVersion::Absent),
                    Some(_) => Err(self.report_unknown_version(key)),
                }
            }
            ReadState::Unread => self.resolve_unread_version(key).await,
            ReadState::Seen(SeenVersion {
                version: ExpectedVersion::Exact(version @ 1..),
                is_claim: false,
                ..
            }) if self.has_listed_deletion(key, version).await? => Ok(ExpectedVersion::Absent),
            ReadState::Seen(seen) => Ok(seen.version),
            ReadState::Unknown => Err(self.report_unknown_version(key)),
        }
    }

    /// Returns what a write of an unread record expects. After a listing of its prefix the record
    /// must be absent, unless it is known to be older than that listing.
    async fn resolve_unread_version(&self, key: &str) -> Result<ExpectedVersion> {
        let heads = self.find_listing_heads(key)?;
        if heads.is_empty() {
            return self.resolve_original_read(key).await;
        }
        self.client.get_station_head(self.realm).await?;
        let Some(view) = self.client.get_record(self.realm, self.circle, key).await? else {
            return Ok(ExpectedVersion::Absent);
        };
        // Commands without a worker name cannot be told apart, so any of them may have seen it absent.
        if !self.seen_versions.is_worker() {
            return Err(self.report_unknown_version(key));
        }
        for head in heads {
            require!(
                self.is_version_in_head(view.version, head).await?,
                VersionConflict,
                "record {key:?} may have been written after you listed its prefix; read it before you write"
            );
        }
        Ok(ExpectedVersion::Exact(view.version))
    }

    /// Like [`Self::resolve_unread_version`] without a listing. A successor realm takes the name of its
    /// predecessor, so the caller may have read the record there.
    async fn resolve_original_read(&self, key: &str) -> Result<ExpectedVersion> {
        let mut expected = ExpectedVersion::Any;
        for circle in self.client.list_original_circles(self.realm, self.circle).await? {
            let original = Self { circle, ..*self };
            if !matches!(original.find_read_state(key)?, ReadState::Unread) {
                return Err(report_original_read(key));
            }
            if !original.find_listing_heads(key)?.is_empty() {
                expected = ExpectedVersion::Absent;
            }
        }
        Ok(expected)
    }

    /// Fails, once, if a worker has last seen another value of the record in a predecessor realm.
    async fn check_original_value(&self, key: &str, view: &RecordView) -> Result<()> {
        if !self.seen_versions.is_worker()
            || !matches!(self.find_read_state(key), Ok(ReadState::Unread))
        {
            return Ok(());
        }
        let circles = self.client.list_original_circles(self.realm, self.circle).await?;
        let find_seen = |circle| match (Self { circle, ..*self }).find_read_state(key) {
            Ok(ReadState::Seen(seen)) => Some(seen),
            _ => None,
        };
        let fingerprint = circles.into_iter().find_map(find_seen).and_then(|seen| seen.fingerprint);
        if fingerprint.is_some_and(|seen| seen != compute_fingerprint(&view.value)) {
            self.store_outcome(key, Observation::ClaimConflict { fingerprint: None });
            return Err(report_original_read(key));
        }
        Ok(())
    }

    /// A caller without a worker name may have listed under any name or none.
    fn find_listing_heads(&self, key: &str) -> Result<Vec<Option<u64>>> {
        let prefixes = (0..=key.len().min(MAX_PREFIX_BYTES)).filter_map(|length| key.get(..length));
        let mut ids =
            Vec::from_iter(prefixes.clone().map(|prefix| self.compute_listing_id(prefix, true)));
        if self.seen_versions.get_worker_name().is_none() {
            ids.extend(prefixes.map(|prefix| self.compute_listing_id(prefix, false)));
        }
        self.seen_versions.find_listing_heads(&ids).context(STORAGE_ERROR)
    }

    /// Returns whether `version` is known to have been written at or before `head_version`.
    async fn is_version_in_head(&self, version: u64, head_version: Option<u64>) -> Result<bool> {
        let Some(head) = head_version.filter(|head| version <= *head) else { return Ok(false) };
        let commit_number = Cursor::from_record_version(head).commit_number;
        match self.client.wait_for_commit(self.realm, commit_number).await {
            // A recovery has invalidated `head`, so it cannot be compared with current versions.
            Err(error) if error.code() == ErrorCode::InvalidCursor => Ok(false),
            result => Ok(result.map(|_| true)?),
        }
    }

    async fn send_write(
        &self,
        key: &str,
        value: Option<Bytes>,
        write: RecordWrite,
        protection: Option<WritePolicy>,
    ) -> Result<Committed> {
        let Self { client, realm, circle, .. } = *self;
        let result = match (value.clone(), protection) {
            (Some(value), Some(policy)) => {
                client.put_protected_record(realm, circle, key, value, write, policy).await
            }
            (Some(value), None) => client.put_record(realm, circle, key, value, write).await,
            (None, _) => client.delete_record(realm, circle, key, write).await,
        };
        match &result {
            Ok(committed) => {
                self.store_outcome(key, self.observe_write(key, value, write, committed).1)
            }
            Err(error) => self.observe_failure(key, write.expected, error.code())?,
        }
        Ok(result?)
    }

    /// Returns what to store of a committed write. A hold also becomes the worker's latest claim.
    pub(crate) fn observe_write(
        &self,
        key: &str,
        value: Option<Bytes>,
        write: RecordWrite,
        committed: &Committed,
    ) -> (Hash, Observation) {
        let version = ExpectedVersion::Exact(committed.get_record_version());
        let observation = Observation::Write {
            version: value.as_ref().map_or(ExpectedVersion::Absent, |_| version),
            fingerprint: Some(
                value
                    .map_or(ABSENT_FINGERPRINT, |value| compute_fingerprint(&Some(Content(value)))),
            ),
            is_claim: write.hold.is_some(),
            is_conditional: write.expected != ExpectedVersion::Any,
        };
        if write.hold.is_some() && self.seen_versions.get_worker_name().is_some() {
            self.store_latest_claim(version);
        }
        (self.compute_id(key), observation)
    }

    /// Fails with a more exact message if `code` says that the version last seen is outdated.
    pub(crate) fn observe_failure(
        &self,
        key: &str,
        expected: ExpectedVersion,
        code: ErrorCode,
    ) -> Result<()> {
        let is_seen_version = || {
            let state = self.find_read_state(key);
            matches!(state, Ok(ReadState::Seen(seen)) if seen.version == expected)
        };
        match code {
            ErrorCode::VersionConflict if is_seen_version() => {
                return Err(self.report_conflict(key, Observation::WriteConflict));
            }
            // The version is of a lost history. A read may replace it, as after a conflict.
            ErrorCode::InvalidCursor => self.store_outcome(key, Observation::WriteConflict),
            _ => {}
        }
        Ok(())
    }

    /// Writes a record's value back with a hold, and returns that value too.
    pub async fn claim_record(
        &self,
        key: &str,
        options: ClaimOptions,
    ) -> Result<(Committed, Content)> {
        let result = self.attempt_claim(key, options).await;
        // The failure shows the record's state, so a write can follow it. It is not stored as a read
        // of the record, which would fail the later claims of a loop that polls.
        if result.is_err() && self.seen_versions.has_files() {
            self.store_entry(key, self.compute_failed_claim_id(key), describe_read(None));
        }
        result
    }

    fn has_failed_claim(&self, key: &str) -> Result<bool> {
        let state = self.seen_versions.find_read_state(self.compute_failed_claim_id(key));
        Ok(state.context(STORAGE_ERROR)? != ReadState::Unread)
    }

    /// The id has the first byte of the record's, so that one file holds both entries.
    fn compute_failed_claim_id(&self, key: &str) -> Hash {
        let record_id = self.compute_id(key);
        let mut id = Domain::RecordKey.hash(&(record_id, "failed claim"));
        id.0[0] = record_id.0[0];
        id
    }

    async fn attempt_claim(
        &self,
        key: &str,
        options: ClaimOptions,
    ) -> Result<(Committed, Content)> {
        let view = self.read_claim_target(key, &options).await?;
        // A missing record or value is a result that a write can follow, as after `get_record`.
        // Without a worker, that read would fail every later claim, and so a loop that polls with claims.
        let is_missing = view.as_ref().is_none_or(|view| view.value.is_none());
        if is_missing && !options.is_extension && self.seen_versions.is_worker() {
            self.observe_record(key, view.as_ref())?;
        }
        let (view, value) = require_value(key, view)?;
        self.client.synchronize_realm_clock(self.realm).await?;
        self.check_claim(key, &view, &options).await?;
        let write =
            RecordWrite { hold: Some(options.hold), ..ExpectedVersion::Exact(view.version).into() };
        let committed = self.send_write(key, Some(value.0.clone()), write, None).await?;
        // An extension of the remembered claim returns a value that the caller already has.
        if !options.is_extension || options.expected.is_some() {
            register_cancellation(self.compute_id(key), Observation::CancelledClaim);
        }
        Ok((committed, value))
    }

    /// Reads the record, at the station's head if the node's version precedes the caller's.
    /// A new process has no `min_commit`, so its node may not have applied the caller's version.
    async fn read_claim_target(
        &self,
        key: &str,
        options: &ClaimOptions,
    ) -> Result<Option<RecordView>> {
        let view = self.client.get_record(self.realm, self.circle, key).await?;
        let known_version = options.expected.or_else(|| match self.find_read_state(key) {
            Ok(ReadState::Seen(SeenVersion {
                version: ExpectedVersion::Exact(version), ..
            })) => Some(version),
            _ => None,
        });
        if known_version <= view.as_ref().map(|view| view.version) {
            return Ok(view);
        }
        self.client.get_station_head(self.realm).await?;
        Ok(self.client.get_record(self.realm, self.circle, key).await?)
    }

    async fn check_claim(
        &self,
        key: &str,
        view: &RecordView,
        options: &ClaimOptions,
    ) -> Result<()> {
        let (version, expected) = (view.version, options.expected.unwrap_or(view.version));
        require!(
            version == expected,
            VersionConflict,
            "record {key:?} has version {version}, expected {expected}"
        );
        // The station lets a holder write, so it cannot separate workers that share a credential.
        let hold_end = view.hold.map_or(0, |hold| hold.until);
        require!(
            options.is_extension || hold_end <= self.client.get_realm_time(self.realm),
            RecordHeld,
            "record {key:?} is held until {hold_end}; if that is your claim, extend it instead"
        );
        if options.expected.is_none() && !options.is_extension {
            self.check_original_value(key, view).await?;
            self.check_claim_listings(key, version).await?;
        }
        let is_own_claim =
            options.expected.is_some() || self.check_claim_read(key, view, options)?;
        require!(
            !options.is_extension || (is_own_claim && view.hold.is_some()),
            VersionConflict,
            "you have no claim of record {key:?} to extend"
        );
        Ok(())
    }

    /// Fails, once for each `version`, if a worker has not seen that version and one of its listings
    /// may have shown the record as absent. A listing does not update the entries of omitted keys.
    async fn check_claim_listings(&self, key: &str, version: u64) -> Result<()> {
        if !self.seen_versions.is_worker() {
            return Ok(());
        }
        let fingerprint = Some(compute_version_fingerprint(version));
        let seen = match self.find_read_state(key) {
            Ok(ReadState::Seen(seen)) => Some(seen),
            _ => None,
        };
        if seen.is_some_and(|seen| {
            seen.version == ExpectedVersion::Exact(version) || seen.fingerprint == fingerprint
        }) {
            return Ok(());
        }
        let mut heads = match self.find_listing_heads(key) {
            // As in `check_claim_read`, a server claims without the version files.
            Err(_) if self.seen_versions.is_server() => Vec::new(),
            heads => heads?,
        };
        // A server without a name knows the head of each of its own listings.
        if self.seen_versions.get_worker_name().is_none() {
            heads.retain(Option::is_some);
        }
        for head in heads {
            if !self.is_version_in_head(version, head).await? {
                let conflict = Observation::ClaimConflict { fingerprint };
                if seen.is_some() {
                    return Err(self.report_conflict(key, conflict));
                }
                self.store_outcome(key, conflict);
                let message = "may have been written after you listed its prefix; read it before you claim it";
                return Err(reject!(VersionConflict, "record {key:?} {message}").into());
            }
        }
        Ok(())
    }

    /// Fails unless `view` is what the caller last saw. Returns whether the caller has a claim.
    fn check_claim_read(
        &self,
        key: &str,
        view: &RecordView,
        options: &ClaimOptions,
    ) -> Result<bool> {
        let state = match self.find_read_state(key) {
            // A server has its own reads in memory, and its claim returns the value.
            Ok(ReadState::Unknown) | Err(_) if self.seen_versions.is_server() => ReadState::Unread,
            state => state?,
        };
        match state {
            ReadState::Unread => Ok(false),
            ReadState::Unknown if !self.seen_versions.is_worker() => {
                Err(self.report_unknown_version(key))
            }
            ReadState::Unknown if options.is_extension => Ok(false),
            ReadState::Unknown => {
                self.store_outcome(key, Observation::ClaimConflict { fingerprint: None });
                let message = "may have been written after you last read it; read it again";
                Err(reject!(VersionConflict, "record {key:?} {message}").into())
            }
            ReadState::Seen(SeenVersion { version, fingerprint, is_claim, .. }) => {
                if options.is_extension {
                    if version != ExpectedVersion::Exact(view.version) {
                        return Err(self.report_conflict(key, Observation::WriteConflict));
                    }
                // An abandoned claim changes the version but not the task.
                } else if fingerprint.is_some_and(|seen| {
                    seen != compute_fingerprint(&view.value)
                        && seen != compute_version_fingerprint(view.version)
                }) {
                    let conflict = Observation::ClaimConflict { fingerprint: None };
                    return Err(self.report_conflict(key, conflict));
                }
                Ok(is_claim)
            }
        }
    }

    fn report_conflict(&self, key: &str, conflict: Observation) -> anyhow::Error {
        self.store_outcome(key, conflict);
        let message =
            "was written after you last read or claimed it; read it again before you write";
        reject!(VersionConflict, "record {key:?} {message}").into()
    }

    fn report_unknown_version(&self, key: &str) -> anyhow::Error {
        let remedy = match self.seen_versions.is_server() {
            true => "`get` it first, or pass `expected_version` or `overwrite`",
            false => {
                "pass --expect VERSION (`any` overwrites), or read and write it with one \
                 --worker NAME or REALMLOG_WORKER"
            }
        };
        let message =
            "has been read, listed or claimed, and it is unknown which version this write follows";
        reject!(InvalidRequest, "record {key:?} {message}; {remedy}").into()
    }

    fn find_read_state(&self, key: &str) -> Result<ReadState> {
        self.seen_versions.find_read_state(self.compute_id(key)).map_err(|error| {
            let remedy = "set REALMLOG_HOME, or give the expected version";
            reject!(InvalidRequest, "{STORAGE_ERROR} ({error}); {remedy}").into()
        })
    }

    pub(crate) fn store_reads(&self, reads: Vec<(Hash, Observation)>) -> Result<()> {
        if reads.is_empty() {
            return Ok(());
        }
        self.seen_versions.store_observations(&reads).context(STORAGE_ERROR)
    }

    /// The caller must learn the write's outcome, so a failure to store it is only a warning.
    pub(crate) fn store_outcome(&self, key: &str, outcome: Observation) {
        // A conflict concerns the version that this call saw, not one that a parallel call has stored.
        let is_conflict =
            matches!(outcome, Observation::WriteConflict | Observation::ClaimConflict { .. });
        if is_conflict && self.seen_versions.is_snapshot_outdated(self.compute_id(key)) {
            return;
        }
        self.store_entry(key, self.compute_id(key), outcome);
    }

    fn store_entry(&self, key: &str, id: Hash, observation: Observation) {
        if let Err(error) = self.seen_versions.store_observations(&[(id, observation)]) {
            eprintln!(
                "warning: {STORAGE_ERROR} ({error}); give the expected version of record {key:?}"
            );
        }
    }

    /// The entry is not marked as a claim, so that it is evicted like a read.
    fn store_latest_claim(&self, version: ExpectedVersion) {
        let observation = Observation::Write {
            version,
            fingerprint: None,
            is_claim: false,
            is_conditional: true,
        };
        if let Err(error) =
            self.seen_versions.store_observations(&[(self.compute_latest_claim_id(), observation)])
        {
            eprintln!("warning: {STORAGE_ERROR} ({error}); a listing may omit the claimed record");
        }
    }

    fn compute_latest_claim_id(&self) -> Hash {
        Domain::RecordKey.hash(&self.compute_id(""))
    }

    /// The ids of one circle have the same first byte, so that one file holds all their entries.
    fn compute_listing_id(&self, prefix: &str, is_named: bool) -> Hash {
        let circle_id = self.compute_id("");
        let prefix = &prefix[..prefix.floor_char_boundary(MAX_PREFIX_BYTES)];
        let mut id = Domain::RecordKey.hash(&(circle_id, prefix, is_named));
        id.0[0] = circle_id.0[0];
        id
    }

    /// An agent keeps its entries when its grant is renewed.
    pub(crate) fn compute_id(&self, key: &str) -> Hash {
        let credential = self.client.credential();
        let actor = (credential.identity(), credential.grant().agent);
        Domain::RecordKey.hash(&(actor, self.circle, key))
    }
}

pub fn require_value(key: &str, view: Option<RecordView>) -> Result<(RecordView, Content)> {
    let view = view.ok_or_else(|| reject!(NotFound, "record {key:?} does not exist"))?;
    let value = view.value.clone().ok_or_else(|| match view.body_status {
        BodyStatus::Malformed => {
            reject!(Malformed, "version {} of record {key:?} has a malformed body", view.version)
        }
        _ => reject!(NotFound, "the value of version {} of record {key:?} is gone", view.version),
    })?;
    Ok((view, value))
}

fn report_original_read(key: &str) -> anyhow::Error {
    let message =
        "was last seen in the realm that this one continues; read it again before you write";
    reject!(VersionConflict, "record {key:?} {message}").into()
}

pub(crate) fn describe_read(record: Option<(u64, &Option<Content>)>) -> Observation {
    Observation::Read {
        version: record
            .map_or(ExpectedVersion::Absent, |(version, _)| ExpectedVersion::Exact(version)),
        fingerprint: Some(
            record.map_or(ABSENT_FINGERPRINT, |(_, value)| compute_fingerprint(value)),
        ),
    }
}

/// Its hash domain differs from that of [`compute_fingerprint`], so it matches no value.
fn compute_version_fingerprint(version: u64) -> u64 {
    truncate_hash(Domain::RecordKey.hash(&version))
}

pub(crate) fn compute_fingerprint(value: &Option<Content>) -> u64 {
    truncate_hash(Domain::Body.hash(&value.as_ref().map(|value| &value.0)))
}
