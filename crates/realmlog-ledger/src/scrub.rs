//! Reads everything in the last checkpoint, to find damage in bytes that no request reads.

use std::ops::Range;

use foldhash::HashMap;
use realmlog_protocol::{Cursor, EventId, RealmId};
use realmlog_store::{BodyLocation, Result, StoreError, filter_local};

use crate::content::Content;
use crate::erasure::decode_body_locations;
use crate::ledger::{Ledger, LedgerKind};

/// A step ends with the record that takes it over this size.
const MAX_STEP_BYTES: u64 = 1 << 20;

/// What a scrub has found in one body.
pub(crate) enum BodyFault {
    Unreadable(StoreError),
    /// The body of this event is erased, and no redaction names it.
    Unredacted(EventId),
}

impl Ledger {
    /// Verifies the manifest and every checkpointed record, body, index bucket and state, and fails
    /// at the first damaged one. Blocks. `report_step` gets the bytes of each step, with no lock
    /// held, and may sleep.
    ///
    /// Damage does not go to the failure handler. Replicas that were copied from one snapshot or
    /// backup can share it, and would all discard their data.
    pub fn scrub_files(&self, report_step: impl FnMut(u64)) -> Result<()> {
        self.scrub_erasures(report_step).map(drop)
    }

    /// Like [`Self::scrub_files`], and returns the first event whose body is erased without a redaction.
    /// That is damage, unless the redaction has been lost or has yet to be replayed.
    ///
    /// A mirror goes on after a damaged body, and adds what it finds to its [`crate::MirrorDamage`].
    pub fn scrub_erasures(
        &self,
        report_step: impl FnMut(u64),
    ) -> Result<Option<(RealmId, EventId)>> {
        let is_mirror_damage =
            |error: &StoreError| self.get_kind() == LedgerKind::Mirror && error.is_corruption();
        if self.get_kind() == LedgerKind::Mirror {
            self.shared.lock_content().store.repair_manifest()?;
        }
        let (mut first_event, mut first_body_error) = (None, None);
        let result = self.scrub_with_handler(report_step, |realm, position, fault| {
            match fault {
                BodyFault::Unreadable(error) if is_mirror_damage(&error) => {
                    self.shared.lock_content().record_damaged_body(realm, position, &error);
                    first_body_error.get_or_insert(error);
                }
                BodyFault::Unreadable(error) => return Err(error),
                BodyFault::Unredacted(id) => _ = first_event.get_or_insert((realm, id)),
            }
            Ok(())
        });
        if let Some(error) = result.as_ref().err().filter(|error| is_mirror_damage(error)) {
            self.shared.lock_content().record_damage(error);
        }
        result.and(first_body_error.map_or(Ok(first_event), Err))
    }

    /// Goes on after each fault of a body for which `handle_fault` succeeds.
    pub(crate) fn scrub_with_handler(
        &self,
        mut report_step: impl FnMut(u64),
        mut handle_fault: impl FnMut(RealmId, Cursor, BodyFault) -> Result<()>,
    ) -> Result<()> {
        let content = self.shared.lock_content();
        content.store.scrub_manifest()?;
        let epoch = content.changes.lock().cursor.epoch;
        let mut locations = 0..content.store.get_checkpoint_ends().get_record_end();
        let views =
            content.list_realms().into_iter().map(|realm| realm.read().summary.view.clone());
        let realms_by_start = views.map(|view| (view.start_location, view.head.realm)).collect();
        let steps = content.store.scrub_immutable_files();
        drop(content);
        for byte_count in steps {
            report_step(byte_count?);
        }
        while !locations.is_empty() {
            let content = self.shared.lock_content();
            if content.changes.lock().cursor.epoch != epoch {
                return Err(
                    std::io::Error::other("the ledger was replaced during the scrub").into()
                );
            }
            let byte_count =
                content.scrub_records(&mut locations, &realms_by_start, &mut handle_fault)?;
            drop(content);
            report_step(byte_count);
        }
        Ok(())
    }
}

impl Content {
    /// Verifies the first records of `locations` with their bodies, and returns the bytes read.
    fn scrub_records(
        &self,
        locations: &mut Range<u64>,
        realms_by_start: &HashMap<u64, RealmId>,
        mut handle_fault: impl FnMut(RealmId, Cursor, BodyFault) -> Result<()>,
    ) -> Result<u64> {
        let (mut reader, mut byte_count) = (self.store.create_reader(), 0);
        while byte_count < MAX_STEP_BYTES
            && let Some(record) = reader.read_next_record(locations)?
        {
            byte_count += record.next_location - record.location;
            let find_realm = |start| realms_by_start.get(&start).copied();
            // A release can overlap with the scrub.
            let decoded = filter_local(decode_body_locations(&mut reader, &record, find_realm))?;
            let Some((realm, bodies)) = decoded.flatten() else { continue };
            for (position, body) in bodies {
                byte_count += u64::from(body.length);
                let result = match reader.read_body(&body) {
                    Ok(Some(_)) => continue,
                    Ok(None) => self.find_unredacted_event(realm, position, &body),
                    Err(error) => Err(error),
                };
                let Some(result) = filter_local(result).map(Option::flatten).transpose() else {
                    continue;
                };
                // The bodies of a dropped realm are zeroed without a marker.
                let start = self.inspect_realm(&realm, |realm| realm.summary.view.start_location);
                if start.is_some_and(|start| start <= record.location) {
                    handle_fault(
                        realm,
                        position,
                        result.map_or_else(BodyFault::Unreadable, BodyFault::Unredacted),
                    )?;
                }
            }
        }
        Ok(byte_count)
    }

    /// Returns the id of the event at `position`, unless a redaction or an expiry explains its erased `body`.
    fn find_unredacted_event(
        &self,
        realm: RealmId,
        position: Cursor,
        body: &BodyLocation,
    ) -> Result<Option<EventId>> {
        if self.store.is_body_expired(body) {
            return Ok(None);
        }
        let Some((reader, entry)) = self.find_local_entry(&realm, position)? else {
            return Ok(None);
        };
        let event = &entry.stored.entry.event;
        if self.expiry_cutoffs.may_be_erased(event, entry.timestamp) {
            return Ok(None);
        }
        Ok(reader.is_erased_without_redaction(event, body)?.then(|| event.compute_id()))
    }
}
