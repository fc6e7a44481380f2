//! The redactions of closed realms, which are in no commit. Each realm has a numbered list of them.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{Action, Domain, Entry, Event, Hash, RealmId, decode, encode};
use realmlog_store::StoreError;

use crate::batch::LedgerBatch;
use crate::content::Content;
use crate::error::{LedgerError, Result};
use crate::failure::build_interruption_error;
use crate::keys::Key;
use crate::ledger::{Ledger, LedgerKind};
use crate::realm::Realm;
use crate::realm_reader::RealmReader;
use crate::side_record::SideRecord;

/// The realm metadata that holds [`ClosedRedactions`].
pub(crate) const METADATA_NAME: &str = "closed_redactions";
/// A mirror's realm metadata that holds [`RedactionChain`].
pub(crate) const CHAIN_METADATA_NAME: &str = "closed_redaction_chain";
/// The redactions of one post under [`Key::ClosedRedaction`], all of which a lookup reads. Only one
/// circle and author can be right, but a closed realm stores any.
const MAX_REDACTIONS_PER_POST_KEY: usize = 2;
const REDACTIONS_PER_READ: usize = 1024;

/// Summarizes the redactions that a ledger has stored since a realm was closed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClosedRedactions {
    /// The closed realm.
    pub realm: RealmId,
    /// The length of the list.
    pub count: u64,
    /// The XOR of their message ids, which does not depend on their order.
    pub digest: Hash,
}

/// Identifies the messages of a list of redactions, in order. Unlike [`ClosedRedactions::digest`], it
/// cannot be matched by another list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RedactionChain {
    /// The length of the list.
    pub count: u64,
    /// Zero if it is unknown.
    pub hash: RedactionChainHash,
}

/// A truncated hash, which fits in the record of a read floor.
pub type RedactionChainHash = [u8; 20];

impl RedactionChain {
    /// Returns the chain of this list followed by `redaction`.
    pub fn append_redaction(self, redaction: &Event) -> Self {
        let link = (self.hash, redaction.realm, redaction.circle, &redaction.action);
        let hash = *Domain::Message.hash(&link).0.first_chunk().expect("a hash has 32 bytes");
        Self { count: self.count + 1, hash }
    }
}

impl LedgerBatch<'_> {
    /// Stores and carries out `entry`, a redaction that has failed only because its realm is closed.
    /// Does nothing if the list has a redaction of the same message.
    pub fn store_closed_redaction(&mut self, entry: &Entry) -> Result<()> {
        self.needs_flush = true;
        let id = entry.event.realm;
        self.ledger.shared.preload_written_state(&id)?;
        self.ledger.shared.write(|content| {
            let result = content.update_realm(&id, |realm| {
                let reader = RealmReader::new(content, &realm.summary.view);
                if reader.find_closed_redaction(&entry.event)?.is_some() {
                    return Ok(());
                }
                let index = content.get_closed_redactions(&id).count;
                let record = SideRecord::ClosedRedaction { index, entry: Box::new(entry.clone()) };
                let location = record.append(&mut content.store.lock_writer());
                content.apply_closed_redaction(realm, &entry.event, location)
            });
            Ok(result.ok_or(LedgerError::UnknownRealm(id))??)
        })
    }
}

impl Ledger {
    /// Returns the summary of the list of `realm`, which may be empty.
    pub fn get_closed_redactions(&self, realm: &RealmId) -> ClosedRedactions {
        self.shared.lock_content().get_closed_redactions(realm)
    }

    /// Returns the chain of a mirror's list of `realm`. It is shorter if version 0.2 began the list,
    /// and the ledger could not read that when it opened.
    pub fn get_redaction_chain(&self, realm: &RealmId) -> RedactionChain {
        self.shared.lock_content().get_redaction_chain(realm)
    }

    /// Computes the chains of a mirror's lists that version 0.2 began. Call it before the first write.
    pub(crate) fn rebuild_redaction_chains(&self) {
        for ClosedRedactions { realm, count, .. } in self.list_closed_redactions() {
            if self.get_kind() == LedgerKind::Mirror
                && self.get_redaction_chain(&realm).count != count
                && let Err(error) = self.rebuild_redaction_chain(realm, count)
            {
                tracing::warn!(%realm, %error, "cannot read the redactions of a closed realm");
            }
        }
    }

    fn rebuild_redaction_chain(&self, realm: RealmId, count: u64) -> Result<()> {
        let mut chain = RedactionChain::default();
        for first_index in (0..count).step_by(REDACTIONS_PER_READ) {
            let entries = self.read_closed_redactions(&realm, first_index, REDACTIONS_PER_READ)?;
            chain = entries.iter().fold(chain, |chain, entry| chain.append_redaction(&entry.event));
        }
        let (name, value) = (CHAIN_METADATA_NAME.to_owned(), Some(encode(&chain).into()));
        self.shared.lock_content().state.lock().set_metadata(realm, name, value);
        Ok(())
    }

    /// Returns the summaries of the lists that are not empty.
    pub fn list_closed_redactions(&self) -> Vec<ClosedRedactions> {
        let values = self.list_realm_metadata(METADATA_NAME);
        values.iter().filter_map(|(_, value)| decode(value).ok()).collect()
    }

    /// Returns the total length of all lists.
    pub fn count_closed_redactions(&self) -> u64 {
        self.list_closed_redactions().iter().map(|list| list.count).sum()
    }

    /// Reads up to `max_count` items of the list of `realm`.
    pub fn read_closed_redactions(
        &self,
        realm: &RealmId,
        first_index: u64,
        max_count: usize,
    ) -> Result<Vec<Entry>> {
        let indexes = (first_index..self.get_closed_redactions(realm).count).take(max_count);
        let entries = self.read_log(realm, u64::MAX, |reader| {
            let read_entry = |expected| {
                let key = Key::ClosedRedactionIndex(realm, expected);
                reader.content.find_side_record(key, reader.view.start_location, |record| {
                    match record {
                        SideRecord::ClosedRedaction { index, entry } => {
                            ((&entry.event.realm, index) == (realm, expected)).then_some(*entry)
                        }
                        _ => None,
                    }
                })
            };
            indexes.map(read_entry).collect()
        })?;
        entries.ok_or(LedgerError::UnknownRealm(*realm))
    }
}

impl RealmReader<'_> {
    /// Finds the stored redaction that covers `event`, or that has the same target as `event`.
    pub fn find_closed_redaction(&self, event: &Event) -> Result<Option<Box<Entry>>, StoreError> {
        let realm = self.view.head.realm;
        if self.content.get_closed_redactions(&realm).count == 0 {
            return Ok(None);
        }
        let Some(message) = self.content.identify_message(event)? else { return Ok(None) };
        let select = |record: SideRecord| match record {
            SideRecord::ClosedRedaction { entry, .. } => {
                let stored = &entry.event;
                let expected = (realm, event.circle, &Action::MessageRedact(message));
                ((stored.realm, stored.circle, &stored.action) == expected).then_some(entry)
            }
            _ => None,
        };
        let find = |key: Key| self.content.find_side_record(key, self.view.start_location, select);
        match find(Key::ClosedRedaction(&message.post))? {
            None => {
                find(Key::ClosedMessageRedaction(&message.compute_message_id(realm, event.circle)))
            }
            found => Ok(found),
        }
    }
}

impl Content {
    fn get_closed_redactions(&self, realm: &RealmId) -> ClosedRedactions {
        let state = self.state.lock();
        let value = state.metadata.get(METADATA_NAME).and_then(|values| values.get(realm));
        let empty = ClosedRedactions { realm: *realm, ..ClosedRedactions::default() };
        value.and_then(|value| decode(value).ok()).unwrap_or(empty)
    }

    fn get_redaction_chain(&self, realm: &RealmId) -> RedactionChain {
        let state = self.state.lock();
        let value = state.metadata.get(CHAIN_METADATA_NAME).and_then(|values| values.get(realm));
        value.and_then(|value| decode(value).ok()).unwrap_or_default()
    }

    /// Indexes the `redaction` in the record at `location`, and erases what it covers.
    pub fn apply_closed_redaction(
        &self,
        realm: &mut Realm,
        redaction: &Event,
        location: u64,
    ) -> Result<(), StoreError> {
        let Action::MessageRedact(message) = &redaction.action else { return Ok(()) };
        let (id, circle) = (redaction.realm, redaction.circle);
        let mut list = self.get_closed_redactions(&id);
        let message_id = message.compute_message_id(id, circle);
        let (post_key, mut candidate_count) = (Key::ClosedRedaction(&message.post), 0);
        let start = realm.summary.view.start_location;
        let message_key = self.store.find_by_key(self.hash_key(post_key), start, |_| {
            candidate_count += 1;
            let is_full = candidate_count == MAX_REDACTIONS_PER_POST_KEY;
            Ok(is_full.then_some(Key::ClosedMessageRedaction(&message_id)))
        });
        // Lookups try both keys, so a failed read need not stop the ledger.
        self.insert_key(message_key.ok().flatten().unwrap_or(post_key), location);
        self.insert_key(Key::ClosedRedactionIndex(&id, list.count), location);
        list.count += 1;
        list.digest
            .0
            .iter_mut()
            .zip(message_id.as_bytes())
            .for_each(|(byte, other)| *byte ^= other);
        let chain = encode(&self.get_redaction_chain(&id).append_redaction(redaction));
        let mut state = self.state.lock();
        state.set_metadata(id, METADATA_NAME.to_owned(), Some(encode(&list).into()));
        if self.kind == LedgerKind::Mirror {
            state.set_metadata(id, CHAIN_METADATA_NAME.to_owned(), Some(chain.into()));
        }
        drop(state);
        realm.record_redaction();
        self.erase_message(realm, circle, message)
            .map_err(|error| build_interruption_error("a redaction was not carried out", error))
    }
}
