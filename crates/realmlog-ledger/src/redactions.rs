//! Redactions: which bodies they cover, in whichever order a message's events commit.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_core::RealmState;
use realmlog_protocol::limits::BASIS_WINDOW_MILLISECONDS;
use realmlog_protocol::{
    Action, CircleId, Cursor, Event, EventId, EvidenceObject, MessageId, MessageReference, RealmId,
    Rejection, Timestamp, decode, encode, reject,
};
use realmlog_store::{Result, StoreError};

use crate::commit_facts::{CommitFacts, EntryFacts, EntryKind};
use crate::commit_record::MAX_CHUNK_ENTRIES;
use crate::content::Content;
use crate::keys::{Key, hash_identity};
use crate::ledger::Ledger;
use crate::realm::Realm;
use crate::realm_reader::{LocatedEntry, RealmReader};
use crate::remote::ChunkStub;

/// The realm metadata that holds [`EarlyRedactions`].
const METADATA_NAME: &str = "early_redactions";

/// A realm's recent redactions of posts that were not in its log.
///
/// A redaction hashes the id of its post, so the post's basis is an earlier commit, and rule V6
/// ends the post's validity within the basis window. Only until then does a post need a lookup.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct EarlyRedactions {
    /// The location of the first one.
    min_location: u64,
    /// The last commit time at which one of their posts is valid.
    deadline: Timestamp,
}

impl Ledger {
    /// Returns whether a redaction covers `event`, an event of `realm`. Reads only local files.
    pub fn is_redacted(&self, realm: &RealmId, event: &Event) -> crate::Result<bool> {
        Ok(self.read_log(realm, u64::MAX, |reader| reader.is_redacted(event).map(Some))?
            == Some(true))
    }

    /// Fails if a redaction of `message` in `circle` names an event of `realm` and would erase nothing.
    pub fn check_redaction_target(
        &self,
        realm: &RealmId,
        circle: CircleId,
        message: &MessageReference,
    ) -> crate::Result<Result<(), Rejection>> {
        let (id, mut target) = (message.post, None);
        let is_misdirected = self.read_log(realm, u64::MAX, |reader| {
            target = reader.find_post(circle, message)?;
            if target.is_some() {
                return Ok(Some(false));
            }
            // A released event counts too: erasing a record's current value would lose it.
            let Some(found) = reader.find_redaction_target(id)? else { return Ok(Some(false)) };
            let event = &found.stored.entry.event;
            let is_target = (event.action == Action::MessagePost || is_record_write(&event.action))
                && event.circle == circle
                && reader.content.identify_message(event)? == Some(*message);
            target = is_target.then_some(found);
            Ok(Some(!is_target && !reader.has_edit(circle, message)?))
        })?;
        let is_current = target.filter(is_record_put).and_then(|put| {
            self.read_state(realm, |state| !state.is_closed() && is_current_value(state, &put))
        });
        Ok(if is_misdirected == Some(true) {
            Err(reject!(
                InvalidRequest,
                "event {id} is not a message.post, record.put or record.delete of that author in circle {circle}"
            ))
        } else if is_current == Some(true) {
            Err(reject!(
                InvalidRequest,
                "event {id} holds the current value of its record; replace or delete the record first"
            ))
        } else {
            Ok(())
        })
    }
}

fn is_record_put(entry: &LocatedEntry) -> bool {
    matches!(entry.stored.entry.event.action, Action::RecordPut { .. })
}

fn is_record_write(action: &Action) -> bool {
    matches!(action, Action::RecordPut { .. } | Action::RecordDelete { .. })
}

pub(crate) fn is_current_value(state: &RealmState, entry: &LocatedEntry) -> bool {
    let event = &entry.stored.entry.event;
    let Action::RecordPut { key, .. } = &event.action else { return false };
    let record = state.get_circle(&event.circle).and_then(|circle| circle.records.get(key));
    record.is_some_and(|record| record.version == entry.position.to_record_version())
}

impl RealmReader<'_> {
    pub fn is_redacted(&mut self, event: &Event) -> Result<bool> {
        if !self.view.has_redactions {
            return Ok(false);
        }
        let is_redacted_in_log = match &event.action {
            Action::MessageEdit(reference) => self.is_message_redacted(event.circle, reference)?,
            action if *action == Action::MessagePost || is_record_write(action) => {
                let id = event.compute_id();
                self.has_redaction(Key::RedactedPost(&id), |post, _| post == id)?
                    || (self.view.remote_commit_count > 0
                        && self.is_released_post_redacted(event, id)?)
            }
            _ => return Ok(false),
        };
        Ok(is_redacted_in_log || self.find_closed_redaction(event)?.is_some())
    }

    fn is_message_redacted(
        &mut self,
        circle: CircleId,
        message: &MessageReference,
    ) -> Result<bool> {
        if !self.view.has_redactions {
            return Ok(false);
        }
        let message_id = message.compute_message_id(self.view.head.realm, circle);
        self.has_redaction(Key::Redaction(&message_id), |_, other_id| other_id == message_id)
    }

    /// A redaction that found no local post could not check that it names the post's author.
    fn is_released_post_redacted(&mut self, event: &Event, id: EventId) -> Result<bool> {
        if !self.has_redaction(Key::EarlyRedaction(&id), |post, _| post == id)? {
            return Ok(false);
        }
        let message = self.content.identify_message(event)?;
        message.map_or(Ok(false), |message| self.is_message_redacted(event.circle, &message))
    }

    /// Returns whether `key` indexes a matching redaction, in a chunk or in its stub.
    fn has_redaction(
        &mut self,
        key: Key,
        is_match: impl Fn(EventId, MessageId) -> bool,
    ) -> Result<bool> {
        let (content, realm, start) =
            (self.content, self.view.head.realm, self.view.start_location);
        // Most keys have no candidate.
        if content.store.find_by_key(content.hash_key(key), start, |_| Ok(Some(())))?.is_none() {
            return Ok(false);
        }
        let is_chunk_match = |circle, message: &MessageReference| {
            is_match(message.post, message.compute_message_id(realm, circle))
        };
        let is_stub_match = |stub: &ChunkStub| {
            stub.redactions.iter().any(|(post, message)| is_match(*post, *message))
        };
        Ok(!self.list_redactions(key, 0, is_chunk_match)?.is_empty()
            || self.find_stub(key, is_stub_match)?.is_some())
    }

    fn list_redactions(
        &mut self,
        key: Key,
        min_location: u64,
        is_match: impl Fn(CircleId, &MessageReference) -> bool,
    ) -> Result<Vec<LocatedEntry>> {
        self.list_matching_entries(
            key,
            min_location,
            |stored| matches!(stored.entry.event.action, Action::MessageRedact(_)),
            |event| match &event.action {
                Action::MessageRedact(message) => is_match(event.circle, message),
                _ => false,
            },
        )
    }

    /// Finds the post or the record write that `message` names. The reducer accepts a reference to
    /// any event, so it must be matched here.
    fn find_post(
        &mut self,
        circle: CircleId,
        message: &MessageReference,
    ) -> Result<Option<LocatedEntry>> {
        let author_fingerprint =
            hash_identity(self.content.store.get_key_hasher(), &message.author) as u32;
        let mut posts = self.list_matching_entries(
            Key::Event(&message.post),
            0,
            |stored| {
                let action = &stored.entry.event.action;
                is_record_write(action)
                    || (*action == Action::MessagePost
                        && stored.author_fingerprint == author_fingerprint)
            },
            |event| event.circle == circle && event.compute_id() == message.post,
        )?;
        match posts.pop() {
            Some(write) if is_record_write(&write.stored.entry.event.action) => {
                let actual = self.content.identify_message(&write.stored.entry.event)?;
                Ok((actual == Some(*message)).then_some(write))
            }
            post => Ok(post),
        }
    }

    /// Also counts an edit of another message whose index key is the same.
    pub fn has_edit(&self, circle: CircleId, message: &MessageReference) -> Result<bool> {
        let id = message.compute_message_id(self.view.head.realm, circle);
        let (key, start) = (self.content.hash_key(Key::Edit(&id)), self.view.start_location);
        Ok(self.content.store.find_by_key(key, start, |_| Ok(Some(())))?.is_some())
    }
}

impl Content {
    /// Hides and queues for erasure the bodies that `commit`, stored at `commit_location`, redacts,
    /// and those of its posts and edits that are already redacted.
    pub fn apply_redactions(
        &self,
        realm: &mut Realm,
        commit: &CommitFacts,
        commit_location: u64,
    ) -> Result<()> {
        if realm.early_redactions.is_some_and(|early| early.deadline < commit.header.timestamp) {
            self.set_early_redactions(realm, None);
        }
        for (entry_index, entry) in commit.entries.iter().enumerate() {
            match &entry.kind {
                EntryKind::Redaction(target) => {
                    realm.summary.view.has_redactions = true;
                    let location =
                        self.locate_chunk(realm, commit, commit_location, entry_index)?;
                    self.redact_message(realm, target.0, &target.1, location)?;
                }
                EntryKind::Edit(target) => {
                    let mut reader = RealmReader::new(self, &realm.summary.view);
                    if reader.is_message_redacted(target.0, &target.1)? {
                        let (commit_number, entry_index) =
                            (commit.header.number, entry_index as u32);
                        let stored = RealmReader::starting_at(self, realm, commit_number)
                            .peek_entry(Cursor { commit_number, entry_index }, false)?;
                        let stored = stored.ok_or_else(|| self.build_lost_event_error(entry))?;
                        self.erase_body(realm, &stored)?;
                    }
                }
                EntryKind::Post { .. } if let Some(early) = realm.early_redactions => {
                    let key = self.hash_key(Key::EarlyRedaction(&entry.event_id));
                    if self.store.find_by_key(key, early.min_location, |_| Ok(Some(())))?.is_some()
                    {
                        self.apply_early_redactions(realm, &entry.event_id, early.min_location)?;
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Finds the chunk of an entry of `commit` through the index, without reading those before it.
    fn locate_chunk(
        &self,
        realm: &Realm,
        commit: &CommitFacts,
        commit_location: u64,
        entry_index: usize,
    ) -> Result<u64> {
        let first_index = entry_index - entry_index % MAX_CHUNK_ENTRIES;
        if first_index == 0 {
            return Ok(commit_location);
        }
        let (entry, mut reader) =
            (&commit.entries[entry_index], RealmReader::new(self, &realm.summary.view));
        let expected =
            Cursor { commit_number: commit.header.number, entry_index: first_index as u32 };
        let key = self.hash_key(Key::Event(&entry.event_id));
        let location = self.store.find_by_key(key, commit_location, |location| {
            let chunk = reader.read_chunk_record(location)?;
            Ok(chunk.filter(|chunk| chunk.header.get_cursor(0) == expected).map(|_| location))
        })?;
        location.ok_or_else(|| self.build_lost_event_error(entry))
    }

    fn build_lost_event_error(&self, entry: &EntryFacts) -> StoreError {
        self.build_corruption_error(format!("event {} is not stored", entry.event_id))
    }

    /// Reverses [`Self::set_early_redactions`], before the tail is replayed.
    pub fn load_early_redactions(&self) -> Result<()> {
        let values = self.state.lock().metadata.get(METADATA_NAME).cloned();
        for (id, value) in values.into_iter().flatten() {
            let early = decode(&value).map_err(|error| {
                self.build_corruption_error(format!("{METADATA_NAME} of realm {id}: {error}"))
            })?;
            if let Some(realm) = self.get_realm(&id) {
                realm.write().early_redactions = Some(early);
            }
        }
        Ok(())
    }

    /// Also records `early` for the next checkpoint.
    pub fn set_early_redactions(&self, realm: &mut Realm, early: Option<EarlyRedactions>) {
        realm.early_redactions = early;
        let value = early.map(|early| encode(&early).into());
        self.state.lock().set_metadata(realm.get_head().realm, METADATA_NAME.to_owned(), value);
    }

    /// Indexes the redaction in the chunk at `location`, and erases the post and the edits that it
    /// is the first to cover.
    fn redact_message(
        &self,
        realm: &mut Realm,
        circle: CircleId,
        message: &MessageReference,
        location: u64,
    ) -> Result<()> {
        if !self.redact_post(realm, circle, message, location)? {
            self.insert_key(Key::EarlyRedaction(&message.post), location);
            let early = EarlyRedactions {
                min_location: realm.early_redactions.map_or(location, |early| early.min_location),
                deadline: realm.get_head().timestamp.saturating_add(BASIS_WINDOW_MILLISECONDS),
            };
            self.set_early_redactions(realm, Some(early));
        }
        let mut reader = RealmReader::new(self, &realm.summary.view);
        if !reader.is_message_redacted(circle, message)? {
            let message_id = message.compute_message_id(realm.get_head().realm, circle);
            self.insert_key(Key::Redaction(&message_id), location);
            self.queue_edits(realm, circle, message)?;
        }
        Ok(())
    }

    /// Covers the post of `message` with the redaction at `location`. Returns whether it is in the log.
    fn redact_post(
        &self,
        realm: &mut Realm,
        circle: CircleId,
        message: &MessageReference,
        location: u64,
    ) -> Result<bool> {
        let mut reader = RealmReader::new(self, &realm.summary.view);
        let Some(post) = reader.find_post(circle, message)? else { return Ok(false) };
        if is_record_put(&post) {
            if realm.get_loaded_state().is_none() || realm.has_state_delta() {
                self.update_state(realm)?;
            }
            if realm.get_loaded_state().is_some_and(|state| is_current_value(state, &post)) {
                return Ok(true);
            }
        }
        if !reader
            .has_redaction(Key::RedactedPost(&message.post), |post, _| post == message.post)?
        {
            self.insert_key(Key::RedactedPost(&message.post), location);
            self.erase_body(realm, &post)?;
        }
        Ok(true)
    }

    fn apply_early_redactions(
        &self,
        realm: &mut Realm,
        post: &EventId,
        min_location: u64,
    ) -> Result<()> {
        let redactions = RealmReader::new(self, &realm.summary.view).list_redactions(
            Key::EarlyRedaction(post),
            min_location,
            |_, message| message.post == *post,
        )?;
        for LocatedEntry { stored, chunk_location, .. } in redactions {
            if let Action::MessageRedact(message) = &stored.entry.event.action {
                self.redact_post(realm, stored.entry.event.circle, message, chunk_location)?;
            }
        }
        // A redaction may have been released, which leaves only its stub.
        let mut reader = RealmReader::new(self, &realm.summary.view);
        if realm.summary.view.remote_commit_count > 0
            && let Some(entry) = reader.find_event(post, min_location)?
            && reader.is_redacted(&entry.stored.entry.event)?
        {
            self.erase_body(realm, &entry)?;
        }
        Ok(())
    }

    /// Erases the post or record write that `message` names, and its edits.
    pub fn erase_message(
        &self,
        realm: &mut Realm,
        circle: CircleId,
        message: &MessageReference,
    ) -> Result<()> {
        let mut reader = RealmReader::new(self, &realm.summary.view);
        if let Some(post) = reader.find_post(circle, message)? {
            self.erase_body(realm, &post)?;
        }
        self.queue_edits(realm, circle, message)
    }

    /// Returns the reference by which a redaction names `event`, or which `event` itself holds.
    pub fn identify_message(&self, event: &Event) -> Result<Option<MessageReference>> {
        if let Action::MessageEdit(message) | Action::MessageRedact(message) = event.action {
            return Ok(Some(message));
        }
        Ok(match self.read_evidence(&event.evidence_id)? {
            Some(EvidenceObject::Grant(part)) => Some(MessageReference {
                author: part.grant.get_identity(),
                post: event.compute_id(),
            }),
            _ => None,
        })
    }

    pub fn erase_body(&self, realm: &mut Realm, entry: &LocatedEntry) -> Result<()> {
        if let Some(body) = RealmReader::new(self, &realm.summary.view).locate_body(entry)?
            && self.state.lock().erasures.queue_body(body)
        {
            let body_bytes = &mut realm.summary.usage.body_bytes;
            *body_bytes = body_bytes.saturating_sub(body.length.into());
        }
        Ok(())
    }
}
