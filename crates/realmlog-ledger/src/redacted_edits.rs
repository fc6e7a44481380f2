//! Finds the edits of redacted messages in the background. A message can have any number of edits,
//! and reading them while its redaction commits would hold up every other realm.
//!
//! Reads hide an edit from the redaction on. Checkpoints save the queue with the other metadata.

use realmlog_protocol::{Action, CircleId, MessageReference, RealmId, decode, encode};
use realmlog_store::Result;

use crate::content::Content;
use crate::keys::Key;
use crate::realm::Realm;
use crate::realm_reader::{LocatedEntry, RealmReader};

/// The metadata that holds, under each message's id, its realm, circle and reference, and the
/// location of the realm's commit 0.
pub(crate) const METADATA_NAME: &str = "redacted_edits";
/// The chunks whose edits are queued under one lock of their realm.
const CHUNKS_PER_LOCK: usize = 64;

impl Content {
    /// Makes the next erasure include the edits of `message`.
    pub fn queue_edits(
        &self,
        realm: &Realm,
        circle: CircleId,
        message: &MessageReference,
    ) -> Result<()> {
        if RealmReader::new(self, &realm.summary.view).has_edit(circle, message)? {
            let (start, realm) = (realm.summary.view.start_location, realm.get_head().realm);
            let id = message.compute_message_id(realm, circle);
            let value = encode(&(realm, circle, message, start)).into();
            self.state.lock().set_metadata(RealmId(id.0), METADATA_NAME.to_owned(), Some(value));
        }
        Ok(())
    }

    /// Queues the bodies of the edits of all queued messages for erasure.
    pub fn expand_queued_edits(&self) -> Result<()> {
        let values = self.state.lock().metadata.get(METADATA_NAME).cloned();
        // A realm is listed only once its first commits, which may hold a redaction, are stored.
        drop(self.creation_lock.lock());
        for (id, value) in values.into_iter().flatten() {
            let (realm, circle, message, _): (_, _, _, u64) = decode(&value).map_err(|error| {
                self.build_corruption_error(format!("{METADATA_NAME} of message {id}: {error}"))
            })?;
            self.visit_edits(realm, circle, &message, |edits| {
                let _gate = self.write_gate.read();
                let result = self.update_realm(&realm, |realm| {
                    edits.iter().try_for_each(|edit| self.erase_body(realm, edit))
                });
                result.unwrap_or(Ok(()))
            })?;
            let mut state = self.state.lock();
            // Otherwise the realm has been dropped and applied again meanwhile.
            if state.metadata[METADATA_NAME].get(&id) == Some(&value) {
                state.set_metadata(id, METADATA_NAME.to_owned(), None);
            }
        }
        Ok(())
    }

    /// Passes the local edits of `message` to `visit`, in groups.
    pub fn visit_edits(
        &self,
        realm: RealmId,
        circle: CircleId,
        message: &MessageReference,
        mut visit: impl FnMut(&[LocatedEntry]) -> Result<()>,
    ) -> Result<()> {
        let reader =
            self.inspect_realm(&realm, |realm| RealmReader::new(self, &realm.summary.view));
        let Some(mut reader) = reader else { return Ok(()) };
        let (key, mut locations) =
            (Key::Edit(&message.compute_message_id(realm, circle)), Vec::new());
        self.store.find_by_key(self.hash_key(key), reader.view.start_location, |location| {
            locations.push(location);
            Ok(None::<()>)
        })?;
        locations.sort_unstable();
        locations.dedup();
        for locations in locations.chunks(CHUNKS_PER_LOCK) {
            let mut edits = Vec::new();
            for location in locations {
                let Some(record) = reader.read_chunk_record(*location)? else { continue };
                let entries = reader
                    .decode_local_chunk(&record)?
                    .into_iter()
                    .flat_map(|chunk| chunk.into_located_entries());
                edits.extend(entries.filter(|entry| {
                    let event = &entry.stored.entry.event;
                    event.circle == circle && event.action == Action::MessageEdit(*message)
                }));
            }
            visit(&edits)?;
        }
        Ok(())
    }
}
