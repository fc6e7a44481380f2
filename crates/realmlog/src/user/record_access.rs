//! Record reads, writes and claims for commands and MCP tools.
//!
//! A write that follows a read or a claim of its record expects that version.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use realmlog_client::{BodyStatus, Client, Committed, Content, EventView, RecordView, RecordWrite};
use realmlog_protocol::{
    Action, CircleId, Domain, ErrorCode, ExpectedVersion, Hash, RealmId, reject, require,
};

use super::callers::truncate_hash;
use super::seen_version::{Observation, SeenVersion, Source};
use super::seen_versions::SeenVersions;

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

struct WriteOrigin {
    seen: Option<SeenVersion>,
    /// Whether the caller passed the expected version.
    is_explicit: bool,
    /// Whether a write with a hold continues a claim at the expected version.
    is_extension: bool,
}

impl RecordAccess<'_> {
    pub async fn get_record(&self, key: &str) -> Result<Option<RecordView>> {
        let view = self.client.get_record(self.realm, self.circle, key).await?;
        let record = view.as_ref().map(|view| (view.version, &view.value));
        self.store_observation(key, describe_read(record));
        Ok(view)
    }

    /// Counts `views` as read.
    pub fn observe_records(&self, views: &[RecordView]) {
        let describe = |view: &RecordView| {
            let entry = describe_read(Some((view.version, &view.value)));
            Some((self.compute_id(view.key.as_ref()?), entry))
        };
        self.seen_versions.store_observations(views.iter().filter_map(describe).collect());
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
        let newest_reads = BTreeMap::from_iter(events.into_iter().filter_map(describe));
        self.seen_versions.store_observations(newest_reads.into_iter().collect());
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
        self.check_ambiguity(
            key,
            expected.is_none() && seen.is_some_and(|seen| seen.is_ambiguous_for_write()),
        )?;
        let origin = WriteOrigin { seen, is_explicit: expected.is_some(), is_extension: true };
        let expected = expected.or(seen.map(|seen| seen.version)).unwrap_or(ExpectedVersion::Any);
        self.send_write(key, value, RecordWrite { expected, hold, override_hold }, origin).await
    }

    async fn send_write(
        &self,
        key: &str,
        value: Option<Bytes>,
        write: RecordWrite,
        WriteOrigin { seen, is_explicit, is_extension }: WriteOrigin,
    ) -> Result<Committed> {
        let RecordWrite { expected, hold, .. } = write;
        let result = match value.clone() {
            Some(value) => self.client.put_record(self.realm, self.circle, key, value, write).await,
            None => self.client.delete_record(self.realm, self.circle, key, write).await,
        };
        match (&result, seen) {
            (Ok(committed), _) => {
                let version = ExpectedVersion::Exact(committed.get_record_version());
                let version = value.map_or(ExpectedVersion::Absent, |_| version);
                let observation = match hold {
                    Some(_) => Observation::Claim {
                        version,
                        extended: is_extension.then_some(expected),
                        is_explicit,
                    },
                    None => Observation::Write { version, expected, is_explicit },
                };
                self.store_observation(key, observation);
            }
            (Err(error), Some(seen))
                if error.code() == ErrorCode::VersionConflict && expected == seen.version =>
            {
                return Err(self.report_conflict(key, seen, is_explicit));
            }
            // The version is of a lost history. A read may replace it, as after a conflict.
            (Err(error), Some(seen)) if error.code() == ErrorCode::InvalidCursor => {
                self.store_observation(
                    key,
                    Observation::Conflict { expected: seen.version, is_explicit },
                );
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
        let seen = self.find_seen_version(key, false)?;
        self.check_claim(key, &view, &options, seen)?;
        let write =
            RecordWrite { hold: Some(options.hold), ..ExpectedVersion::Exact(view.version).into() };
        let origin = WriteOrigin {
            seen,
            is_explicit: options.expected.is_some(),
            is_extension: options.is_extension,
        };
        let claim = self.send_write(key, Some(value.0.clone()), write, origin);
        Ok((claim.await?, value))
    }

    fn check_claim(
        &self,
        key: &str,
        view: &RecordView,
        options: &ClaimOptions,
        seen: Option<SeenVersion>,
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
        let seen = seen.filter(|_| options.expected.is_none());
        let is_ambiguous = |seen: SeenVersion| match options.is_extension {
            true => seen.is_ambiguous_for_write(),
            false => seen.is_ambiguous_for_claim(),
        };
        self.check_ambiguity(key, seen.is_some_and(is_ambiguous))?;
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
            return Err(self.report_conflict(key, seen, false));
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

    fn report_conflict(&self, key: &str, seen: SeenVersion, is_explicit: bool) -> anyhow::Error {
        self.store_observation(key, Observation::Conflict { expected: seen.version, is_explicit });
        let message =
            "was written after you last read or claimed it; read it again before you write";
        reject!(VersionConflict, "record {key:?} {message}").into()
    }

    fn check_ambiguity(&self, key: &str, is_ambiguous: bool) -> Result<()> {
        if is_ambiguous {
            self.store_observation(key, Observation::Refusal);
        }
        require!(
            !is_ambiguous,
            InvalidRequest,
            "commands under the calling process have read or claimed several versions of record \
             {key:?}, so it is unknown which is yours; run `record get` and this command directly \
             from one shell, pass --expect VERSION, or give each worker its own --worker NAME or \
             REALMLOG_WORKER"
        );
        Ok(())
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

    fn store_observation(&self, key: &str, observation: Observation) {
        self.seen_versions.store_observations(vec![(self.compute_id(key), observation)]);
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

fn describe_read(record: Option<(u64, &Option<Content>)>) -> Observation {
    Observation::Read {
        version: record
            .map_or(ExpectedVersion::Absent, |(version, _)| ExpectedVersion::Exact(version)),
        fingerprint: record.map_or(0, |(_, value)| compute_fingerprint(value)),
    }
}

fn compute_fingerprint(value: &Option<Content>) -> u64 {
    truncate_hash(Domain::Body.hash(&value.as_ref().map(|value| &value.0)))
}
