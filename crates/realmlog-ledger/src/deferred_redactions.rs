//! Redactions of current record values, which take effect with the next write of their record.
//!
//! A station refuses such a redaction, but one can commit before its put or concurrently with it.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{Action, Cursor, Domain, Event, EventId, RealmId, decode, encode};
use realmlog_store::Result;

use crate::content::Content;
use crate::keys::Key;
use crate::ledger::Ledger;
use crate::realm::Realm;
use crate::realm_reader::{LocatedEntry, RealmReader};

#[derive(BorshSerialize, BorshDeserialize)]
struct DeferredRedaction {
    put_id: EventId,
    put_position: Cursor,
    /// The chunk that holds the redaction.
    location: u64,
}

pub(crate) const METADATA_PREFIX: &str = "deferred_redactions/";

/// Returns the name of the metadata that holds the [`DeferredRedaction`]s of `realm`.
fn build_metadata_name(realm: &RealmId) -> String {
    format!("{METADATA_PREFIX}{realm}")
}

/// Returns the key in that metadata of the record that `event` writes.
fn compute_metadata_key(event: &Event) -> Option<RealmId> {
    let (Action::RecordPut { key, .. } | Action::RecordDelete { key, .. }) = &event.action else {
        return None;
    };
    Some(RealmId(Domain::StateKey.hash(&(event.circle, key))))
}

impl Ledger {
    /// Lists event ids that include the put, if any, whose redaction took effect with `write`.
    pub fn list_deferred_targets(&self, write: &Event) -> crate::Result<Vec<EventId>> {
        let mut ids = Vec::new();
        if matches!(write.action, Action::RecordPut { .. } | Action::RecordDelete { .. }) {
            self.read_log(&write.realm, u64::MAX, |reader| {
                if !reader.view.has_redactions {
                    return Ok(None);
                }
                reader.locate_redaction(Key::DeferredRedaction(&write.compute_id()), |id, _| {
                    ids.push(id);
                    false
                })
            })?;
        }
        Ok(ids)
    }
}

impl Content {
    pub fn has_deferred_redactions(&self, realm: &Realm) -> bool {
        let name = build_metadata_name(&realm.get_head().realm);
        self.state.lock().metadata.contains_key(&name)
    }

    /// Returns whether a redaction of `event`, whose id is `id`, waits for the next write of its record.
    pub fn has_deferred_redaction(&self, event: &Event, id: EventId) -> Result<bool> {
        Ok(self.find_deferred_redaction(event)?.is_some_and(|deferred| deferred.put_id == id))
    }

    /// Lists the put of each deferred redaction of `realm`, and the chunk that holds the redaction.
    pub fn list_deferred_redactions(&self, realm: &RealmId) -> Result<Vec<(EventId, u64)>> {
        let values = self.decode_metadata_values(&build_metadata_name(realm))?.into_iter();
        Ok(values.map(|DeferredRedaction { put_id, location, .. }| (put_id, location)).collect())
    }

    pub fn remove_deferred_redactions(&self, realm: &RealmId) {
        self.state.lock().metadata.remove(&build_metadata_name(realm));
    }

    /// Makes the next write of the record of `put` carry out the redaction at `location`.
    pub fn defer_redaction(
        &self,
        realm: &mut Realm,
        put: &LocatedEntry,
        put_id: EventId,
        location: u64,
    ) -> Result<()> {
        // The redaction can precede `put` in one commit.
        self.apply_deferred_redaction(realm, put)?;
        let deferred = DeferredRedaction { put_id, put_position: put.position, location };
        self.set_deferred_redaction(&put.stored.entry.event, Some(deferred));
        Ok(())
    }

    /// Carries out the redaction of the value that `write` has replaced or deleted.
    pub fn apply_deferred_redaction(&self, realm: &mut Realm, write: &LocatedEntry) -> Result<()> {
        let event = &write.stored.entry.event;
        if let Some(DeferredRedaction { put_id, put_position, location }) =
            self.find_deferred_redaction(event)?
            && put_position < write.position
        {
            let put = RealmReader::new(self, &realm.summary.view).find_event(&put_id, 0)?;
            self.cover_post(realm, put.as_ref(), put_id, location)?;
            self.insert_key(Key::DeferredRedaction(&event.compute_id()), location);
            self.set_deferred_redaction(event, None);
        }
        Ok(())
    }

    fn find_deferred_redaction(&self, write: &Event) -> Result<Option<DeferredRedaction>> {
        let Some(key) = compute_metadata_key(write) else { return Ok(None) };
        let name = build_metadata_name(&write.realm);
        let value =
            self.state.lock().metadata.get(&name).and_then(|values| values.get(&key).cloned());
        let result = value.map(|value| decode(&value)).transpose();
        result.map_err(|error| self.build_corruption_error(format!("{name}: {error}")))
    }

    fn set_deferred_redaction(&self, write: &Event, deferred: Option<DeferredRedaction>) {
        let Some(key) = compute_metadata_key(write) else { return };
        let (name, mut state) = (build_metadata_name(&write.realm), self.state.lock());
        state.set_metadata(key, name.clone(), deferred.map(|deferred| encode(&deferred).into()));
        if state.metadata[&name].is_empty() {
            state.metadata.remove(&name);
        }
    }
}
