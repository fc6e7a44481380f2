//! Reads everything in the last checkpoint, to find damage in bytes that no request reads.

use std::ops::Range;

use foldhash::HashMap;
use realmlog_protocol::RealmId;
use realmlog_store::{Result, filter_local};

use crate::content::Content;
use crate::erasure::decode_body_locations;
use crate::ledger::Ledger;

/// A step ends with the record that takes it over this size.
const MAX_STEP_BYTES: u64 = 1 << 20;

impl Ledger {
    /// Verifies the manifest and every checkpointed record, body, index bucket and state, and fails
    /// at the first damaged one. Blocks. `report_step` gets the bytes of each step, with no lock
    /// held, and may sleep.
    ///
    /// Damage does not go to the failure handler. Replicas that were copied from one snapshot or
    /// backup can share it, and would all discard their data.
    pub fn scrub_files(&self, mut report_step: impl FnMut(u64)) -> Result<()> {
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
            let byte_count = content.scrub_records(&mut locations, &realms_by_start)?;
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
            byte_count += bodies.iter().map(|body| u64::from(body.length)).sum::<u64>();
            // The bodies of a dropped realm are zeroed without a marker.
            if let Err(error) =
                bodies.iter().try_for_each(|body| filter_local(reader.read_body(body)).map(drop))
                && let Some(start) =
                    self.inspect_realm(&realm, |realm| realm.summary.view.start_location)
                && start <= record.location
            {
                return Err(error);
            }
        }
        Ok(byte_count)
    }
}
