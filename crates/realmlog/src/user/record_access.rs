//! Record reads, writes and claims for commands and MCP tools.
//!
//! A write that follows a read or a claim of its record expects that version.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use realmlog_client::{BodyStatus, Client, Committed, Content, EventView, RecordView, RecordWrite};
use realmlog_protocol::{
    Action, CircleId, Domain, ErrorCode, ExpectedVersion, Hash, RealmId, reject, require,
};

use super::seen_versions::{SeenVersion, SeenVersions, Source};

/// The records of one circle.
pub struct RecordAccess<'a> {
    pub client: &'a Client,
    pub seen_versions: &'a SeenVersions,
    pub realm: RealmId,
    pub circle: CircleId,
}

#[derive(Clone, Copy, Default)]
pub struct WriteOptions {
    /// `None` means the version last read or claimed, or else any.
    pub expected: Option<ExpectedVersion>,
    pub hold: Option<Duration>,
    pub override_hold: bool,
}

pub struct ClaimOptions {
    pub expected: Option<u64>,
    pub hold: Duration,
    /// Continues the caller's claim instead of starting one.
    pub is_extension: bool,
}

impl RecordAccess<'_> {
    pub async fn get_record(&self, key: &str) -> Result<Option<RecordView>> {
        let view = self.client.get_record(self.realm, self.circle, key).await?;
        let entry = describe_read(view.as_ref().map(|view| (view.version, &view.value)));
        self.seen_versions.store_entries(vec![(self.compute_id(key), entry)]);
        Ok(view)
    }

    /// Counts `views` as read.
    pub fn observe_records(&self, views: &[RecordView]) {
        let describe = |view: &RecordView| {
            let entry = describe_read(Some((view.version, &view.value)));
            Some((self.compute_id(view.key.as_ref()?), entry))
        };
        self.seen_versions.store_entries(views.iter().filter_map(describe).collect());
    }

    /// Counts the record events of any circle of the realm as reads.
    pub fn observe_events(&self, events: &[EventView]) {
        let describe = |event: &EventView| {
            let is_put = matches!(event.action, Action::RecordPut { .. });
            let entry =
                describe_read(is_put.then(|| (event.cursor.to_record_version(), &event.content)));
            Some((Self { circle: event.circle, ..*self }.compute_id(event.key.as_ref()?), entry))
        };
        // The newest event of a record counts, whatever the order of the page.
        let mut events = Vec::from_iter(events);
        events.sort_by_key(|event| event.cursor);
        self.seen_versions.store_entries(events.into_iter().filter_map(describe).collect());
    }

    /// Puts `value`, or deletes the record if it is `None`.
    pub async fn write_record(
        &self,
        key: &str,
        value: Option<Bytes>,
        options: WriteOptions,
    ) -> Result<Committed> {
        let WriteOptions { expected, hold, override_hold } = options;
        let seen = self.find_seen_version(key, expected.is_none())?;
        let default = seen.map_or(ExpectedVersion::Any, |seen| seen.version);
        let write = RecordWrite { expected: expected.unwrap_or(default), hold, override_hold };
        let result = match value.clone() {
            Some(value) => self.client.put_record(self.realm, self.circle, key, value, write).await,
            None => self.client.delete_record(self.realm, self.circle, key, write).await,
        };
        match (&result, seen) {
            (Ok(committed), _) if hold.is_some() || seen.is_some() => {
                let version = ExpectedVersion::Exact(committed.get_record_version());
                let source = if hold.is_some() { Source::Claim } else { Source::Other };
                self.store_version(key, value.map_or(ExpectedVersion::Absent, |_| version), source);
            }
            (Err(error), Some(seen))
                if error.code() == ErrorCode::VersionConflict && write.expected == seen.version =>
            {
                return Err(self.report_conflict(key, seen));
            }
            // The version is of a lost history. A read may replace it, as after a conflict.
            (Err(error), Some(seen)) if error.code() == ErrorCode::InvalidCursor => {
                self.store_version(key, seen.version, Source::Other);
            }
            _ => {}
        }
        Ok(result?)
    }

    /// Writes a record's value back with a hold, and returns that value too.
    pub async fn claim_record(
        &self,
        key: &str,
        options: ClaimOptions,
    ) -> Result<(Committed, Content)> {
        let view = self.client.get_record(self.realm, self.circle, key).await?;
        let (view, value) = require_value(key, view)?;
        self.check_claim(key, &view, &options)?;
        let expected = Some(ExpectedVersion::Exact(view.version));
        let write = WriteOptions { expected, hold: Some(options.hold), override_hold: false };
        Ok((self.write_record(key, Some(value.0.clone()), write).await?, value))
    }

    fn check_claim(&self, key: &str, view: &RecordView, options: &ClaimOptions) -> Result<()> {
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
        let seen = self.find_seen_version(key, false)?.filter(|_| options.expected.is_none());
        let is_outdated = |seen: &SeenVersion| match seen.source {
            _ if options.is_extension => seen.version != ExpectedVersion::Exact(version),
            // An abandoned claim changes the version but not the task.
            Source::Read(fingerprint) => {
                seen.version != ExpectedVersion::Absent
                    && fingerprint != compute_fingerprint(&view.value)
            }
            Source::Claim | Source::Other => false,
        };
        if let Some(seen) = seen.filter(is_outdated) {
            return Err(self.report_conflict(key, seen));
        }
        let is_own_claim =
            options.expected.is_some() || seen.is_some_and(|seen| seen.source == Source::Claim);
        require!(
            !options.is_extension || (is_own_claim && view.hold.is_some()),
            VersionConflict,
            "you have no claim of record {key:?} to extend"
        );
        Ok(())
    }

    /// Keeps the outdated version, so that a repeated write fails too, but lets a read replace it.
    fn report_conflict(&self, key: &str, seen: SeenVersion) -> anyhow::Error {
        self.store_version(key, seen.version, Source::Other);
        let message =
            "was written after you last read, claimed or wrote it; read it again before you write";
        reject!(VersionConflict, "record {key:?} {message}").into()
    }

    fn find_seen_version(&self, key: &str, is_required: bool) -> Result<Option<SeenVersion>> {
        match self.seen_versions.find_entry(self.compute_id(key)) {
            Err(error) if is_required => Err(reject!(
                InvalidRequest,
                "cannot keep record versions in the realmlog home directory ({error}); set REALMLOG_HOME, or give the expected version"
            )
            .into()),
            entry => Ok(entry.unwrap_or_default()),
        }
    }

    fn store_version(&self, key: &str, version: ExpectedVersion, source: Source) {
        self.seen_versions
            .store_entries(vec![(self.compute_id(key), SeenVersion { version, source })]);
    }

    /// An agent keeps its entries when its grant is renewed.
    fn compute_id(&self, key: &str) -> Hash {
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

fn describe_read(record: Option<(u64, &Option<Content>)>) -> SeenVersion {
    let version =
        record.map_or(ExpectedVersion::Absent, |(version, _)| ExpectedVersion::Exact(version));
    SeenVersion {
        version,
        source: Source::Read(record.map_or(0, |(_, value)| compute_fingerprint(value))),
    }
}

fn compute_fingerprint(value: &Option<Content>) -> u64 {
    let hash = Domain::Body.hash(&value.as_ref().map(|value| &value.0));
    u64::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
}
