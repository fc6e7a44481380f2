//! Records: compare-and-set writes, claims, proven reads and list-then-watch.

use std::time::Duration;

use bytes::Bytes;
use realmlog_protocol::{
    Body, CircleId, Cursor, ErrorCode, ExpectedVersion, Generation, RealmId, Record, RecordBody,
    RecordKey, StateKey, StateProof, StateValue, Timestamp, encode, reject,
};

use crate::{
    Client, ClientError, Committed, Draft, EventQuery, Operation, OrganizationTime,
    RecordListQuery, RecordPage, RecordQuery, RecordResponse, RecordView, Result, Subscription,
    get_current_time,
};

const MAX_CLOCK_MEASUREMENTS: usize = 3;

/// The conditions of a record write. An [`ExpectedVersion`] converts to one.
#[derive(Clone, Copy, Debug)]
pub struct RecordWrite {
    /// The version that the record must have.
    pub expected: ExpectedVersion,
    /// Makes the signer the holder for this long, from [`Client::get_realm_time`]. A put without it releases
    /// the signer's hold.
    pub hold: Option<Duration>,
    /// Ignores another actor's hold. It needs the admin role.
    pub override_hold: bool,
}

impl From<ExpectedVersion> for RecordWrite {
    fn from(expected: ExpectedVersion) -> Self {
        Self { expected, hold: None, override_hold: false }
    }
}

impl Client {
    /// Hashes `key` with the secret of `circle`, as actions and the state hold it.
    pub async fn hash_record_key(
        &self,
        realm: RealmId,
        circle: CircleId,
        key: &str,
    ) -> Result<RecordKey> {
        if !self.state.lock().secrets.contains_key(&circle) {
            let read = async { self.list_circles(realm).await.map(drop) };
            Box::pin(self.secret_reads.run_read(realm, read)).await?;
        }
        let mut backoff = self.connection.transport().start_backoff();
        let mut has_station_head = false;
        loop {
            if let Some(secret) = self.state.lock().secrets.get(&circle) {
                return Ok(secret.hash_record_key(key));
            }
            let circles = self.list_circles(realm).await?.circles;
            let reason = match circles.iter().find(|view| view.id == circle) {
                Some(view) if view.secret.is_some() => continue,
                Some(view) if view.name.is_none() => {
                    reject!(ReplicaBehind, "the node does not have the secret of circle {circle}")
                }
                Some(_) => {
                    reject!(OutOfScope, "the scope does not include the records of circle {circle}")
                }
                None if !has_station_head => {
                    self.get_station_head(realm).await?;
                    has_station_head = true;
                    continue;
                }
                None => {
                    reject!(NotCircleMember, "circle {circle} is not visible to this credential")
                }
            };
            backoff.wait_or_fail(ClientError::Refused(reason)).await?;
        }
    }

    /// Builds a `record.put` for [`Self::send_all`].
    pub async fn create_record_draft(
        &self,
        realm: RealmId,
        circle: CircleId,
        key: &str,
        value: impl Into<Bytes>,
        write: impl Into<RecordWrite>,
    ) -> Result<Draft> {
        self.create_draft(realm, &Operation::put(circle, key, value, write)).await
    }

    /// Returns the commit time that is `duration` from now.
    pub async fn compute_hold_end(&self, realm: RealmId, duration: Duration) -> Result<Timestamp> {
        self.synchronize_realm_clock(realm).await?;
        Ok(self.get_realm_time(realm).saturating_add(count_milliseconds(duration)))
    }

    /// Writes a record. [`Committed::get_record_version`] gives its new version.
    pub async fn put_record(
        &self,
        realm: RealmId,
        circle: CircleId,
        key: &str,
        value: impl Into<Bytes>,
        write: impl Into<RecordWrite>,
    ) -> Result<Committed> {
        let draft = self.create_record_draft(realm, circle, key, value, write).await?;
        self.send(realm, circle, draft.action, draft.content).await
    }

    /// Deletes a record. The event's body holds the plaintext key, for subscribers.
    pub async fn delete_record(
        &self,
        realm: RealmId,
        circle: CircleId,
        key: &str,
        write: impl Into<RecordWrite>,
    ) -> Result<Committed> {
        let draft = self.create_draft(realm, &Operation::delete(circle, key, write)).await?;
        self.send(realm, circle, draft.action, draft.content).await
    }

    /// Returns the time that holds are measured from: the local clock as of the latest
    /// [`Self::synchronize_realm_clock`], or the time of the newest commit seen if that is later.
    pub fn get_realm_time(&self, realm: RealmId) -> Timestamp {
        let commit_time = self.get_position(realm).map_or(0, |position| position.timestamp);
        let station_clock = self.state.lock().station_clocks.get(&realm).cloned();
        station_clock.as_deref().unwrap_or(self.connection.clock()).get_time().max(commit_time)
    }

    /// Measures the local clock against the organization's, unless that was done recently. The result
    /// applies to realms for which [`Self::synchronize_realm_clock`] has not been called.
    pub async fn synchronize_clock(&self) -> Result<()> {
        self.measure_clock(self.connection.clock(), &[]).await
    }

    /// Measures the local clock against the station of `realm`, unless that was done recently. Claims
    /// and writes with a hold call it.
    pub async fn synchronize_realm_clock(&self, realm: RealmId) -> Result<()> {
        let clock = self.state.lock().station_clocks.entry(realm).or_default().clone();
        self.measure_clock(&clock, &[("realm", realm)]).await
    }

    async fn measure_clock(
        &self,
        clock: &crate::connection::OrganizationClock,
        query: &[(&str, RealmId)],
    ) -> Result<()> {
        if !clock.needs_measurement() {
            return Ok(());
        }
        for _ in 0..MAX_CLOCK_MEASUREMENTS {
            let sent_at = get_current_time();
            let OrganizationTime { time } = Box::pin(self.get_json("/v1/time", &query)).await?;
            if clock.store_measurement(sent_at, time) {
                break;
            }
        }
        Ok(())
    }

    /// Holds the record for `hold` and sets its `value`, if it still has `version` and nobody holds
    /// it, this signer included. Returns the new version, or `None` if the claim was lost.
    ///
    /// Finish with a write that expects the returned version: it fails if the hold ended and
    /// another worker took the record.
    pub async fn claim_record(
        &self,
        realm: RealmId,
        circle: CircleId,
        key: &str,
        value: impl Into<Bytes>,
        version: u64,
        hold: Duration,
    ) -> Result<Option<u64>> {
        // The station lets a holder write, so it cannot separate workers that share a credential.
        // The read must therefore cover `version`, which another client may have supplied.
        if Some(Cursor::from_record_version(version).commit_number) > self.get_min_commit(realm) {
            self.get_station_head(realm).await?;
        }
        let current = match self.get_record(realm, circle, key).await {
            // Without `read`, a worker cannot have learned the version of another's claim.
            Err(error) if error.code() == ErrorCode::OutOfScope => None,
            result => result?,
        };
        let current_hold =
            current.filter(|view| view.version == version).and_then(|view| view.hold);
        self.synchronize_realm_clock(realm).await?;
        if current_hold.is_some_and(|hold| hold.until > self.get_realm_time(realm)) {
            return Ok(None);
        }
        self.extend_hold(realm, circle, key, value, version, hold).await
    }

    /// Holds a record that was claimed at `version` for `hold` from now, and sets its `value`.
    /// Returns the new version, or `None` if the record has been written since.
    pub async fn extend_hold(
        &self,
        realm: RealmId,
        circle: CircleId,
        key: &str,
        value: impl Into<Bytes>,
        version: u64,
        hold: Duration,
    ) -> Result<Option<u64>> {
        let write = RecordWrite { hold: Some(hold), ..ExpectedVersion::Exact(version).into() };
        match self.put_record(realm, circle, key, value, write).await {
            Ok(committed) => Ok(Some(committed.get_record_version())),
            Err(error)
                if matches!(error.code(), ErrorCode::VersionConflict | ErrorCode::RecordHeld) =>
            {
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    /// Reads a record and verifies the proof of its value, or of its absence, under the station's
    /// certificate.
    pub async fn get_record(
        &self,
        realm: RealmId,
        circle: CircleId,
        key: &str,
    ) -> Result<Option<RecordView>> {
        let state_key = StateKey::Record(circle, self.hash_record_key(realm, circle, key).await?);
        let query = RecordQuery {
            key: key.to_owned(),
            proof: true,
            min_commit: self.get_min_commit(realm),
        };
        let RecordResponse { head, record, proof, former_station, .. } =
            self.get_json(&format!("/v1/realms/{realm}/circles/{circle}/record"), &query).await?;
        let is_valid = |proof: &StateProof| {
            proof.summary.realm == realm
                && Some(head.generation.encode_commit(proof.summary.number)) >= query.min_commit
                && proves_record(proof, &state_key, key, record.as_ref(), head.generation)
        };
        let proof = proof.filter(is_valid).ok_or_else(|| {
            ClientError::InvalidResponse(format!("the state proof does not prove record {key:?}"))
        })?;
        let header = proof.summary.compute_header(proof.previous_hash);
        self.verify_commit(&header, &proof.certificate, former_station.unwrap_or(head.station))
            .await?;
        self.observe_head(realm, &head);
        Ok(record)
    }

    /// Reads all records whose key starts with `prefix`, like [`Self::collect_records`].
    pub async fn list_records(
        &self,
        realm: RealmId,
        circle: CircleId,
        prefix: &str,
    ) -> Result<RecordPage> {
        let query = RecordListQuery { prefix: Some(prefix.to_owned()), ..Default::default() };
        self.collect_records(realm, circle, &query, usize::MAX).await
    }

    /// Joins pages, in key order, until there are `limit` records or no more match. It ignores
    /// `query.limit`. The result's `head` is that of its first record's page, and later pages can
    /// reflect later commits. In a realm with transactions, the result reflects only `head`. A
    /// concurrent write can then make it exceed `limit`, or end earlier with a `next`.
    pub async fn collect_records(
        &self,
        realm: RealmId,
        circle: CircleId,
        query: &RecordListQuery,
        limit: usize,
    ) -> Result<RecordPage> {
        let mut listing = self.begin_record_listing(realm, circle, query, limit);
        let mut records = Vec::new();
        while let Some(page) = listing.read_page().await? {
            records.extend(page);
        }
        let (summary, mut changes) = listing.finish_listing().await?;
        changes.apply_changes(&mut records, true);
        Ok(RecordPage { records, ..summary })
    }

    /// Lists the records of `circle` and follows its events from the listing's commit, with no gap.
    /// A change made during a listing of several pages can appear in both.
    pub async fn list_then_watch(
        &self,
        realm: RealmId,
        circle: CircleId,
    ) -> Result<(Vec<RecordView>, Subscription)> {
        let RecordPage { head, records, .. } = self.list_records(realm, circle, "").await?;
        let query = EventQuery {
            after: Some(head.get_cursor()),
            circle: Some(circle),
            ..EventQuery::default()
        };
        Ok((records, self.subscribe(realm, query)))
    }
}

pub(super) fn count_milliseconds(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}

/// Returns whether `proof` covers `view`, including the plaintext key and value that it shows.
fn proves_record(
    proof: &StateProof,
    state_key: &StateKey,
    key: &str,
    view: Option<&RecordView>,
    generation: Generation,
) -> bool {
    let Some(view) = view else {
        return proof.proves_value(state_key, None);
    };
    let matches_digest = view.value.as_ref().is_none_or(|value| {
        let content = encode(&RecordBody { key: key.to_owned(), value: value.0.clone() }).into();
        Body { salt: view.salt, content }.compute_digest() == view.body_digest
    });
    let Ok(version) = generation.decode_version(view.version) else { return false };
    let record = Record { version, body: view.body_digest, hold: view.hold.map(Box::new) };
    matches_digest && proof.proves_value(state_key, Some(&StateValue::Record(record)))
}
