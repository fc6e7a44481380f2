//! Repeats, once and in the background, the redactions that an earlier version has applied.
//!
//! Version 0.1 erased no record value, and no post that followed its redaction. The files of version
//! 0.2 do not show whether 0.1 has written them. Version 0.3 deferred the redaction of a current value
//! whose writers are restricted, so every start repeats the deferred redactions.

#[cfg(test)]
mod tests;

use std::ops::Range;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use realmlog_protocol::{EventId, MessageId, RealmId, decode, encode};
use realmlog_store::Result;

use crate::commit_record::ChunkHeader;
use crate::content::Content;
use crate::realm_reader::{LocatedEntry, RealmReader};
use crate::redactions::{is_record_put, is_redaction_target};
use crate::side_record::SideRecord;
use crate::{Ledger, LedgerKind};

/// The metadata of [`RealmId::ZERO`] that holds the locations of the records that remain to be checked.
/// The name stays without values, which marks a ledger that has none.
pub(crate) const METADATA_NAME: &str = "legacy_redactions";
/// The metadata that holds, under its message id, each [`LegacyRedaction`] whose event may have been released.
pub(crate) const LOOKUPS_METADATA_NAME: &str = "legacy_lookups";
/// The metadata that holds, under the id of each event whose body the pass has redacted in a governed
/// ledger, its realm and commit number, until this node has erased that body in the archive.
pub(crate) const ERASURES_METADATA_NAME: &str = "legacy_erasures";
/// Bounds the time for which one pass delays the other maintenance.
const MAX_PASS_DURATION: Duration = Duration::from_secs(1);
/// Half of the ledger's concurrent fetches.
const MAX_PENDING_LOOKUPS: usize = 8;
/// After this many attempts, a lookup is queued behind the others.
const ATTEMPTS_PER_TURN: u32 = 4;

/// A redaction in the log that may not have taken effect.
#[derive(BorshSerialize, BorshDeserialize)]
struct LegacyRedaction {
    realm: RealmId,
    /// The location of the realm's commit 0.
    start_location: u64,
    /// The location of the redaction's chunk or stub.
    location: u64,
    post: EventId,
    message_id: MessageId,
    attempt_count: u32,
}

impl Ledger {
    /// Lists the archived events that may have been archived before the pass redacted them.
    pub fn list_legacy_erasures(&self) -> Vec<(RealmId, EventId)> {
        let values = self.list_realm_metadata(ERASURES_METADATA_NAME).into_iter();
        values
            .filter_map(|(key, value)| {
                let (realm, number): (RealmId, u64) = decode(&value).ok()?;
                (number < self.count_remote_commits(&realm)).then_some((realm, EventId(key.0)))
            })
            .collect()
    }

    /// Removes `post` from [`Self::list_legacy_erasures`]. The next checkpoint saves the removal.
    pub fn finish_legacy_erasure(&self, post: EventId) {
        let (content, name) = (self.shared.lock_content(), ERASURES_METADATA_NAME.to_owned());
        content.state.lock().set_metadata(RealmId(post.0), name, None);
    }
}

impl Content {
    /// Queues all records if a realm has redactions, unless this version has written the checkpoint.
    pub fn queue_legacy_redactions(&self) {
        if !self.state.lock().metadata.contains_key(METADATA_NAME) {
            let has_redactions =
                self.list_realms().iter().any(|realm| realm.read().summary.view.has_redactions);
            let locations = 0..self.store.get_checkpoint_ends().get_record_end();
            let value = has_redactions.then(|| (RealmId::ZERO, encode(&locations).into()));
            self.state
                .lock()
                .metadata
                .insert(METADATA_NAME.to_owned(), value.into_iter().collect());
        }
    }

    /// Queues the deferred redactions for [`Self::look_up_legacy_redactions`]. After an error, the next
    /// start tries again.
    pub fn queue_deferred_redactions(&self) {
        for realm in self.list_realms() {
            let view = realm.read().summary.view.clone();
            if view.has_redactions
                && let Err(error) = self.queue_realm_redactions(RealmReader::new(self, &view))
            {
                tracing::warn!(realm = %view.head.realm, %error, "cannot repeat deferred redactions");
            }
        }
    }

    fn queue_realm_redactions(&self, mut reader: RealmReader) -> Result<()> {
        let (realm, start_location) = (reader.view.head.realm, reader.view.start_location);
        for (put_id, location) in self.list_deferred_redactions(&realm)? {
            for (post, message_id) in reader.read_redactions(location)? {
                if post == put_id && !reader.is_post_covered(post)? {
                    let redaction = LegacyRedaction {
                        realm,
                        start_location,
                        location,
                        post,
                        message_id,
                        attempt_count: 0,
                    };
                    self.set_legacy_lookup(&redaction, true);
                }
            }
        }
        Ok(())
    }

    /// Checks a bounded part of the queued records. The stub of a released chunk keeps its redactions.
    pub fn repeat_legacy_redactions(&self) -> Result<()> {
        let Some(mut locations) = self.decode_metadata_values::<Range<u64>>(METADATA_NAME)?.pop()
        else {
            return Ok(());
        };
        let views = self.list_realms().into_iter().map(|realm| realm.read().summary.view.clone());
        let views = views.filter(|view| view.has_redactions);
        let views = HashMap::from_iter(views.map(|view| (view.start_location, view)));
        let (mut records, start_time) = (self.store.create_reader(), Instant::now());
        while start_time.elapsed() < MAX_PASS_DURATION
            && let Some(record) = records.read_next_record(&mut locations)?
        {
            let start_location = match ChunkHeader::parse(&record.payload) {
                Some(header) => header.realm_start,
                None => match SideRecord::decode(&mut records, &record)? {
                    Some(SideRecord::Stub(stub)) => stub.realm_start,
                    _ => continue,
                },
            };
            if let Some(view) = views.get(&start_location) {
                self.repeat_record_redactions(&mut RealmReader::new(self, view), record.location)?;
            }
        }
        let value = (!locations.is_empty()).then(|| encode(&locations).into());
        self.state.lock().set_metadata(RealmId::ZERO, METADATA_NAME.to_owned(), value);
        Ok(())
    }

    fn repeat_record_redactions(&self, reader: &mut RealmReader, location: u64) -> Result<()> {
        let (realm, start_location) = (reader.view.head.realm, reader.view.start_location);
        for (post, message_id) in reader.read_redactions(location)? {
            if reader.is_post_covered(post)? {
                continue;
            }
            let redaction = LegacyRedaction {
                realm,
                start_location,
                location,
                post,
                message_id,
                attempt_count: 0,
            };
            if let Some(target) = reader.find_event(&post, 0)? {
                self.apply_legacy_redaction(&redaction, &target)?;
            } else if reader.count_released_commits() > 0 && !reader.has_early_redaction(post)? {
                self.set_legacy_lookup(&redaction, true);
            }
        }
        Ok(())
    }

    /// Carries out the queued redactions of released events, without waiting for the source. Only the
    /// event shows whether it is a record's current value.
    pub fn look_up_legacy_redactions(&self) -> Result<()> {
        let mut redactions =
            self.decode_metadata_values::<LegacyRedaction>(LOOKUPS_METADATA_NAME)?;
        redactions.sort_by_key(|it| (it.attempt_count / ATTEMPTS_PER_TURN, it.location, it.post));
        let (mut pending_count, start_time) = (0, Instant::now());
        for mut redaction in redactions {
            if pending_count == MAX_PENDING_LOOKUPS || start_time.elapsed() >= MAX_PASS_DURATION {
                break;
            }
            let reader = self.inspect_realm(&redaction.realm, |realm| {
                RealmReader::new(self, &realm.summary.view).with_remote_history()
            });
            let reader = reader.filter(|it| it.view.start_location == redaction.start_location);
            let result = reader.map_or(Ok(None), |mut it| it.find_event(&redaction.post, 0));
            if let Ok(Some(target)) = &result {
                self.apply_legacy_redaction(&redaction, target)?;
            }
            pending_count += usize::from(result.is_err());
            redaction.attempt_count += 1;
            self.set_legacy_lookup(&redaction, result.is_err());
        }
        Ok(())
    }

    /// Does nothing unless `redaction` names the circle and the author of `target`.
    fn apply_legacy_redaction(
        &self,
        redaction: &LegacyRedaction,
        target: &LocatedEntry,
    ) -> Result<()> {
        let LegacyRedaction { realm: id, start_location, location, post, .. } = *redaction;
        let event = &target.stored.entry.event;
        let message_id =
            self.identify_message(event)?.map(|it| it.compute_message_id(id, event.circle));
        if !is_redaction_target(&event.action) || message_id != Some(redaction.message_id) {
            return Ok(());
        }
        if let Some(realm) = self.get_realm(&id).filter(|_| is_record_put(target)) {
            // After an error, `redact_post` repeats the load and reports it.
            let _ = self.preload_state(&realm);
        }
        let _gate = self.write_gate.read();
        let result = self.update_realm(&id, |realm| {
            if realm.summary.view.start_location != start_location {
                return Ok(());
            }
            self.redact_post(realm, target, post, location)?;
            if self.kind == LedgerKind::Governed
                && RealmReader::new(self, &realm.summary.view).is_post_covered(post)?
            {
                let value = Some(encode(&(id, target.position.commit_number)).into());
                self.state.lock().set_metadata(
                    RealmId(post.0),
                    ERASURES_METADATA_NAME.to_owned(),
                    value,
                );
            }
            Ok(())
        });
        result.unwrap_or(Ok(()))
    }

    fn set_legacy_lookup(&self, redaction: &LegacyRedaction, is_queued: bool) {
        let (key, value) =
            (RealmId(redaction.message_id.0), is_queued.then(|| encode(redaction).into()));
        self.state.lock().set_metadata(key, LOOKUPS_METADATA_NAME.to_owned(), value);
    }

    pub fn decode_metadata_values<T: BorshDeserialize>(&self, name: &str) -> Result<Vec<T>> {
        let values = self.state.lock().metadata.get(name).cloned();
        let results = values.into_iter().flatten().map(|(_, value)| decode(&value));
        let result = results.collect::<Result<_, _>>();
        result.map_err(|error| self.build_corruption_error(format!("{name}: {error}")))
    }
}
