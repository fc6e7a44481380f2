//! Redactions: which bodies they cover, in whichever order a message's events commit.
//!
//! A body is redacted once the log has a redaction that names its circle, author and post, unless
//! it is the current value of a record that any writer may replace. That depends neither on batching nor on which commits are local.
//! A redaction also covers any content of its own body, which no other one can name.

use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_core::RealmState;
use realmlog_protocol::limits::BASIS_WINDOW_MILLISECONDS;
use realmlog_protocol::{
    Action, CircleId, Cursor, Event, EventId, EvidenceObject, MessageId, MessageReference, RealmId,
    Rejection, Timestamp, decode, encode, reject,
};
use realmlog_store::{Result, StoreError};

use crate::commit_facts::{CommitFacts, EntryBody, EntryFacts, EntryKind};
use crate::commit_record::MAX_CHUNK_ENTRIES;
use crate::content::Content;
use crate::keys::{Key, hash_identity};
use crate::ledger::Ledger;
use crate::realm::Realm;
use crate::realm_reader::{LocatedEntry, RealmReader};
use crate::side_record::SideRecord;

/// The realm metadata that holds [`EarlyRedactions`].
pub(crate) const METADATA_NAME: &str = "early_redactions";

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

/// Returns a value for [`Realm::redaction_version`] that no realm of this process has had.
pub(crate) fn create_redaction_version() -> u64 {
    static NEXT_VERSION: AtomicU64 = AtomicU64::new(0);
    NEXT_VERSION.fetch_add(1, Ordering::Relaxed)
}

impl Ledger {
    /// Lets a governed ledger erase the bodies of later redactions, until its content is replaced. A
    /// sibling of 6391ee76 or an earlier release would wait for such a body after a snapshot.
    pub fn enable_redaction_body_erasure(&self) {
        self.shared.lock_content().erases_redaction_bodies.store(true, Ordering::Relaxed);
    }

    /// Returns a number that changes whenever a body of `realm` becomes redacted. A copy of a body
    /// is valid while the number equals one that was read before the body.
    pub fn get_redaction_version(&self, realm: &RealmId) -> Option<u64> {
        self.shared.lock_content().inspect_realm(realm, |realm| realm.redaction_version)
    }

    /// Returns whether the log has redactions of `message.post`, which is about to commit, and none
    /// of them names `circle` and `message.author`.
    pub fn has_only_misdirected_redactions(
        &self,
        realm: &RealmId,
        circle: CircleId,
        message: &MessageReference,
    ) -> crate::Result<bool> {
        self.query_early_redactions(realm, |reader| {
            Ok(reader.has_early_redaction(message.post)?
                && !reader.is_message_redacted(circle, message)?)
        })
    }

    /// Returns whether the log has a redaction that names event `id`, which is about to commit.
    pub fn has_early_redaction(&self, realm: &RealmId, id: EventId) -> crate::Result<bool> {
        self.query_early_redactions(realm, |reader| reader.has_early_redaction(id))
    }

    /// Returns `false` without calling `query` if `realm` has no [`EarlyRedactions`].
    fn query_early_redactions(
        &self,
        realm: &RealmId,
        query: impl FnOnce(&mut RealmReader) -> Result<bool>,
    ) -> crate::Result<bool> {
        self.shared.read(|content| -> Result<bool> {
            let reader = content.inspect_realm(realm, |realm| {
                realm.early_redactions.map(|_| RealmReader::new(content, &realm.summary.view))
            });
            reader.flatten().map_or(Ok(false), |mut reader| query(&mut reader))
        })
    }

    /// Returns whether a redaction covers `event`, an event of `realm`. Reads only local files.
    pub fn is_redacted(&self, realm: &RealmId, event: &Event) -> crate::Result<bool> {
        Ok(self.read_log(realm, u64::MAX, |reader| reader.is_redacted(event).map(Some))?
            == Some(true))
    }

    /// Returns whether the log of `realm` has a redaction of `message` in `circle` to which another would
    /// add nothing.
    pub fn has_redaction(
        &self,
        realm: &RealmId,
        circle: CircleId,
        message: &MessageReference,
    ) -> crate::Result<bool> {
        let find_redaction = |reader: &mut RealmReader<'_>| {
            Ok(Some(
                reader.is_message_redacted(circle, message)?
                    && (reader.is_post_covered(message.post)?
                        || (reader.has_early_redaction(message.post)?
                            && reader.find_post(circle, message)?.is_none())),
            ))
        };
        Ok(self.read_log(realm, u64::MAX, find_redaction)? == Some(true))
    }

    /// Returns whether the log of `realm` has the event that `message` names, or an edit of it.
    pub fn has_redaction_target(
        &self,
        realm: &RealmId,
        circle: CircleId,
        message: &MessageReference,
    ) -> crate::Result<bool> {
        let find_target = |reader: &mut RealmReader<'_>| {
            let has_post = reader.find_redaction_target(message.post)?.is_some();
            Ok(Some(has_post || reader.has_edit(circle, message)?))
        };
        Ok(self.read_log(realm, u64::MAX, find_target)? == Some(true))
    }

    /// Fails if a redaction of `message` in `circle` names an event of `realm` and would leave it readable.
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
            let is_author = reader.content.identify_message(event)? == Some(*message);
            if is_author && event.circle == circle && is_redaction_target(&event.action) {
                target = Some(found);
                return Ok(Some(false));
            }
            // An edit with the same mistake stays erasable, but not in place of its author's post.
            let is_post_expected =
                is_author && is_redaction_target(&event.action) && !reader.is_redacted(event)?;
            Ok(Some(is_post_expected || !reader.has_edit(circle, message)?))
        })?;
        let is_current = target.filter(is_record_put).and_then(|put| {
            self.read_state(realm, |state| {
                let event = &put.stored.entry.event;
                let has_writer = matches!(event.action, Action::RecordPut { key, .. } if state.has_admitted_writer(event.circle, key));
                !state.is_closed() && is_current_value(state, &put) && has_writer
            })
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

/// Returns whether a redaction can name an event with `action`.
pub fn is_redaction_target(action: &Action) -> bool {
    *action == Action::MessagePost || is_record_write(action)
}

pub(crate) fn is_record_put(entry: &LocatedEntry) -> bool {
    matches!(entry.stored.entry.event.action, Action::RecordPut { .. })
}

fn has_body_content(event: &Event) -> bool {
    event.body.is_some_and(|body| body.length > 0)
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

/// Returns whether `entry` is a current value that must be replaced before it is erased. A value's writers
/// are restricted from its own commit or never, so the answer is the same in every later state that has it.
pub(crate) fn is_replaceable_value(state: &RealmState, entry: &LocatedEntry) -> bool {
    let event = &entry.stored.entry.event;
    is_current_value(state, entry)
        && !matches!(event.action, Action::RecordPut { key, .. } if state.has_restricted_writers(event.circle, key))
}

impl RealmReader<'_> {
    pub fn is_redacted(&mut self, event: &Event) -> Result<bool> {
        if !self.view.has_redactions {
            return Ok(false);
        }
        let is_redacted_in_log = match &event.action {
            Action::MessageEdit(reference) => self.is_message_redacted(event.circle, reference)?,
            Action::MessageRedact(_) => return Ok(has_body_content(event)),
            action if is_redaction_target(action) => {
                let id = event.compute_id();
                self.is_post_covered(id)?
                    || (self.view.remote_commit_count > 0
                        && self.is_released_post_redacted(event, id)?)
            }
            _ => return Ok(false),
        };
        Ok(is_redacted_in_log || self.find_closed_redaction(event)?.is_some())
    }

    /// Returns whether a redaction in the log names `event`, even if that is a current value.
    pub fn is_named_by_redaction(&mut self, event: &Event) -> Result<bool> {
        let message = self.content.identify_message(event)?;
        message.map_or(Ok(false), |message| self.is_message_redacted(event.circle, &message))
    }

    fn is_message_redacted(
        &mut self,
        circle: CircleId,
        message: &MessageReference,
    ) -> Result<bool> {
        Ok(self.view.has_redactions && self.locate_first_redaction(circle, message)?.is_some())
    }

    fn locate_first_redaction(
        &mut self,
        circle: CircleId,
        message: &MessageReference,
    ) -> Result<Option<u64>> {
        let message_id = message.compute_message_id(self.view.head.realm, circle);
        self.locate_redaction(Key::Redaction(&message_id), |_, other_id| other_id == message_id)
    }

    /// A redaction that found no local post could not check that it names the post's author.
    fn is_released_post_redacted(&mut self, event: &Event, id: EventId) -> Result<bool> {
        Ok(self.has_early_redaction(id)?
            && !self.content.has_deferred_redaction(event, id)?
            && self.is_named_by_redaction(event)?)
    }

    pub fn has_early_redaction(&mut self, id: EventId) -> Result<bool> {
        Ok(self.locate_redaction(Key::EarlyRedaction(&id), |post, _| post == id)?.is_some())
    }

    pub fn is_post_covered(&mut self, id: EventId) -> Result<bool> {
        Ok(self.locate_redaction(Key::RedactedPost(&id), |post, _| post == id)?.is_some())
    }

    /// Returns the location of a chunk, or of its stub, that `key` indexes and that has a matching redaction.
    pub fn locate_redaction(
        &mut self,
        key: Key,
        mut is_match: impl FnMut(EventId, MessageId) -> bool,
    ) -> Result<Option<u64>> {
        let (content, start) = (self.content, self.view.start_location);
        content.store.find_by_key(content.hash_key(key), start, |location| {
            let redactions = self.read_redactions(location)?;
            Ok(redactions.into_iter().any(|(post, id)| is_match(post, id)).then_some(location))
        })
    }

    /// Lists the redactions of this realm's chunk or stub at `location`.
    pub fn read_redactions(&mut self, location: u64) -> Result<Vec<(EventId, MessageId)>> {
        let record = self.read_chunk_record(location)?;
        match record.map(|record| self.decode_local_chunk(&record)).transpose()?.flatten() {
            Some(chunk) => Ok(chunk.list_redactions(self.view.head.realm)),
            None => self.read_stub_redactions(location),
        }
    }

    fn read_stub_redactions(&self, location: u64) -> Result<Vec<(EventId, MessageId)>> {
        // This reader's buffer can predate the release of the chunk.
        let mut reader = self.content.store.create_reader();
        let Some(record) = reader.read_local_record(location)? else { return Ok(Vec::new()) };
        Ok(match SideRecord::decode(&mut reader, &record)? {
            Some(SideRecord::Stub(stub)) if stub.realm_start == self.view.start_location => {
                stub.redactions
            }
            _ => Vec::new(),
        })
    }

    /// Finds the post or the record write that `message` names. The reducer accepts a reference to
    /// any event, so it must be matched here.
    pub fn find_post(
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
        let read_entry = |realm: &Realm, entry: &EntryFacts| {
            RealmReader::new(self, &realm.summary.view)
                .find_event(&entry.event_id, commit_location)?
                .ok_or_else(|| self.build_lost_event_error(entry))
        };
        let previous_version = realm.redaction_version;
        for (entry_index, entry) in commit.entries.iter().enumerate() {
            match &entry.kind {
                EntryKind::Redaction(target) => {
                    realm.record_redaction();
                    let location =
                        self.locate_chunk(realm, commit, commit_location, entry_index)?;
                    self.redact_message(realm, target.0, &target.1, location)?;
                    if !matches!(entry.body, EntryBody::Absent)
                        && self.erases_redaction_bodies.load(Ordering::Relaxed)
                        && let redaction = read_entry(realm, entry)?
                        && has_body_content(&redaction.stored.entry.event)
                    {
                        self.erase_body(realm, &redaction)?;
                    }
                }
                EntryKind::Edit(target) => {
                    let mut reader = RealmReader::new(self, &realm.summary.view);
                    if reader.is_message_redacted(target.0, &target.1)? {
                        let edit = read_entry(realm, entry)?;
                        self.erase_body(realm, &edit)?;
                    }
                }
                _ if !realm.summary.view.has_redactions => {}
                kind => {
                    if matches!(kind, EntryKind::Other) && self.has_deferred_redactions(realm) {
                        let write = read_entry(realm, entry)?;
                        self.apply_deferred_redaction(realm, &write)?;
                    }
                    if self.may_have_early_redaction(realm, &entry.event_id)? {
                        let post = read_entry(realm, entry)?;
                        self.apply_early_redaction(realm, &post)?;
                    }
                }
            }
        }
        if realm.redaction_version != previous_version {
            self.record_unarchived_redaction(realm);
        }
        Ok(())
    }

    fn may_have_early_redaction(&self, realm: &Realm, id: &EventId) -> Result<bool> {
        let Some(early) = realm.early_redactions else { return Ok(false) };
        let key = self.hash_key(Key::EarlyRedaction(id));
        Ok(self.store.find_by_key(key, early.min_location, |_| Ok(Some(())))?.is_some())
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
        let mut reader = RealmReader::new(self, &realm.summary.view);
        if let Some(post) = reader.find_post(circle, message)? {
            self.redact_post(realm, &post, message.post, location)?;
        } else if !reader.has_early_redaction(message.post)? {
            self.insert_key(Key::EarlyRedaction(&message.post), location);
            let early = EarlyRedactions {
                min_location: realm.early_redactions.map_or(location, |early| early.min_location),
                deadline: realm.get_head().timestamp.saturating_add(BASIS_WINDOW_MILLISECONDS),
            };
            self.set_early_redactions(realm, Some(early));
        }
        if !reader.is_message_redacted(circle, message)? {
            let message_id = message.compute_message_id(realm.get_head().realm, circle);
            self.insert_key(Key::Redaction(&message_id), location);
            self.queue_edits(realm, circle, message)?;
        }
        Ok(())
    }

    /// Covers `post`, whose event id is `id`, with the redaction at `location`: now, or once it is
    /// no longer a value for which [`is_replaceable_value`] holds.
    pub fn redact_post(
        &self,
        realm: &mut Realm,
        post: &LocatedEntry,
        id: EventId,
        location: u64,
    ) -> Result<()> {
        // The state can be ahead of the log, by commits that are stored under the same lock.
        if is_record_put(post)
            && self.has_current_value(realm, post)?
            && realm.get_loaded_state().is_some_and(|state| is_replaceable_value(state, post))
        {
            return self.defer_redaction(realm, post, id, location);
        }
        self.cover_post(realm, Some(post), id, location)
    }

    /// Like [`is_current_value`], and loads the state of `realm` if necessary.
    pub fn has_current_value(&self, realm: &mut Realm, entry: &LocatedEntry) -> Result<bool> {
        if realm.get_loaded_state().is_none() || realm.has_state_delta() {
            self.update_state(realm)?;
        }
        Ok(realm.get_loaded_state().is_some_and(|state| is_current_value(state, entry)))
    }

    /// Hides the body of event `id`, and erases it if `local_post` has its entry.
    pub fn cover_post(
        &self,
        realm: &mut Realm,
        local_post: Option<&LocatedEntry>,
        id: EventId,
        location: u64,
    ) -> Result<()> {
        if RealmReader::new(self, &realm.summary.view).is_post_covered(id)? {
            return Ok(());
        }
        realm.record_redaction();
        self.insert_key(Key::RedactedPost(&id), location);
        local_post.map_or(Ok(()), |post| self.erase_body(realm, post))
    }

    /// Reads one redaction, however many have named `post`.
    fn apply_early_redaction(&self, realm: &mut Realm, post: &LocatedEntry) -> Result<()> {
        let event = &post.stored.entry.event;
        let mut reader = RealmReader::new(self, &realm.summary.view);
        if is_redaction_target(&event.action)
            && let Some(message) = self.identify_message(event)?
            && let Some(location) = reader.locate_first_redaction(event.circle, &message)?
        {
            self.redact_post(realm, post, message.post, location)?;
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
