//! Bodies: storing them with or after their commit, reading them, and redacting them.

use realmlog_protocol::{Action, Body, CircleId, Cursor, Event, MessageReference};
use realmlog_store::{BodyLocation, Result};

use crate::commit_facts::{CommitFacts, EntryKind};
use crate::commit_record::MAX_CHUNK_ENTRIES;
use crate::commit_record::{SALT_BYTES, select_body_log};
use crate::content::Content;
use crate::keys::{Key, hash_identity};
use crate::realm::Realm;
use crate::realm_reader::{LocatedEntry, RealmReader};
use crate::side_record::SideRecord;

/// What a node can say about an event's body.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BodyStatus {
    /// The body is stored.
    Present(Body),
    /// The event has no body, or the body was not requested, has not been received or has expired.
    Unavailable,
    /// The event is a post or an edit of a redacted message.
    Redacted,
}

impl RealmReader<'_> {
    /// Reads the body of `entry`, if it is stored and not redacted.
    pub fn read_body(&mut self, entry: &LocatedEntry) -> Result<Option<Body>> {
        let Some(location) = self.locate_body(entry)? else { return Ok(None) };
        if self.view.has_redactions && self.content.state.lock().erasures.hides_body(&location) {
            return Ok(None);
        }
        Ok(self.reader.read_body(&location)?.and_then(|bytes| {
            Some(Body { salt: *bytes.first_chunk()?, content: bytes.slice(SALT_BYTES..) })
        }))
    }

    pub fn read_body_status(&mut self, entry: &LocatedEntry) -> Result<BodyStatus> {
        Ok(match self.read_body(entry)? {
            Some(body) => BodyStatus::Present(body),
            None if self.is_redacted(&entry.stored.entry.event)? => BodyStatus::Redacted,
            None => BodyStatus::Unavailable,
        })
    }

    /// Returns where the body of `entry` was stored, even if it has been erased since.
    pub fn locate_body(&self, entry: &LocatedEntry) -> Result<Option<BodyLocation>> {
        if entry.stored.body.is_some()
            || entry.stored.entry.event.body.is_none()
            || !self.view.late_body_commits.contains(&entry.position.commit_number)
        {
            return Ok(entry.stored.body);
        }
        let expected = (self.view.head.realm, entry.position);
        let key = Key::LateBody(&expected.0, entry.position.to_record_version());
        self.content.find_side_record(key, entry.chunk_location, |record| match record {
            SideRecord::LateBody { realm, position, body } if (realm, position) == expected => {
                Some(body)
            }
            _ => None,
        })
    }

    /// Returns whether `entry` has a body that was never stored and is not redacted.
    pub fn is_body_missing(&mut self, entry: &LocatedEntry) -> Result<bool> {
        let event = &entry.stored.entry.event;
        Ok(event.body.is_some()
            && self.locate_body(entry)?.is_none()
            && !self.is_redacted(event)?)
    }

    pub fn is_redacted(&mut self, event: &Event) -> Result<bool> {
        match &event.action {
            Action::MessagePost if self.view.has_redactions => {
                let id = event.compute_id();
                self.has_redaction(Key::RedactedPost(&id), |_, reference| reference.post == id)
            }
            Action::MessageEdit(reference) => self.is_message_redacted(event.circle, reference),
            _ => Ok(false),
        }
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
        self.has_redaction(Key::Redaction(&message_id), |redacted_circle, reference| {
            (redacted_circle, reference) == (circle, message)
        })
    }

    fn has_redaction(
        &mut self,
        key: Key,
        is_match: impl Fn(CircleId, &MessageReference) -> bool,
    ) -> Result<bool> {
        let redactions = self.list_matching_entries(key, 0,
|stored| matches!(stored.entry.event.action, Action::MessageRedact(_)),
|event| matches!(&event.action, Action::MessageRedact(target) if is_match(event.circle, target)))?;
        Ok(!redactions.is_empty())
    }

    /// Indexes the redaction in the chunk at `location`, and lists the post and the edits that it
    /// is the first to cover.
    fn redact_message(
        &mut self,
        circle: CircleId,
        message: &MessageReference,
        location: u64,
    ) -> Result<Vec<LocatedEntry>> {
        let mut covered = Vec::new();
        let author_fingerprint =
            hash_identity(self.content.store.get_key_hasher(), &message.author) as u32;
        // The reducer accepts a reference to any event, so the post must be matched here.
        let mut posts = self.list_matching_entries(
            Key::Event(&message.post),
            0,
            |stored| {
                stored.entry.event.action == Action::MessagePost
                    && stored.author_fingerprint == author_fingerprint
            },
            |event| event.circle == circle && event.compute_id() == message.post,
        )?;
        if let Some(post) = posts.pop()
            && !self.is_redacted(&post.stored.entry.event)?
        {
            self.content.insert_key(Key::RedactedPost(&message.post), location);
            covered.push(post);
        }
        if !self.is_message_redacted(circle, message)? {
            let message_id = message.compute_message_id(self.view.head.realm, circle);
            self.content.insert_key(Key::Redaction(&message_id), location);
            covered.extend(self.list_matching_entries(
                Key::Edit(&message_id),
                0,
                |stored| stored.entry.event.action == Action::MessageEdit(*message),
                |event| event.circle == circle,
            )?);
        }
        Ok(covered)
    }
}

impl Content {
    /// Hides and queues for erasure the bodies that `commit`, stored at `commit_location`, redacts,
    /// and those of its edits of messages that are already redacted.
    pub fn apply_redactions(
        &self,
        realm: &mut Realm,
        commit: &CommitFacts,
        commit_location: u64,
    ) -> Result<()> {
        for (entry_index, entry) in commit.entries.iter().enumerate() {
            let (EntryKind::Redaction(target) | EntryKind::Edit(target)) = &entry.kind else {
                continue;
            };
            let &(circle, ref message) = &**target;
            let is_redaction = matches!(entry.kind, EntryKind::Redaction(_));
            realm.summary.view.has_redactions |= is_redaction;
            let mut reader = RealmReader::new(self, &realm.summary.view);
            if !is_redaction && !reader.is_message_redacted(circle, message)? {
                continue;
            }
            let find_stored = || {
                let position =
                    Cursor { commit_number: commit.header.number, entry_index: entry_index as u32 };
                let stored = RealmReader::starting_at(self, realm, position.commit_number)
                    .peek_entry(position, false)?;
                stored.ok_or_else(|| {
                    self.build_corruption_error(format!("event {} is not stored", entry.event_id))
                })
            };
            let covered = if is_redaction {
                let is_in_first_chunk = entry_index < MAX_CHUNK_ENTRIES;
                let location =
                    if is_in_first_chunk { commit_location } else { find_stored()?.chunk_location };
                reader.redact_message(circle, message, location)?
            } else {
                vec![find_stored()?]
            };
            for entry in covered {
                if let Some(body) = reader.locate_body(&entry)?
                    && self.state.lock().erasures.queue_body(body)
                {
                    let body_bytes = &mut realm.summary.usage.body_bytes;
                    *body_bytes = body_bytes.saturating_sub(body.length.into());
                }
            }
        }
        Ok(())
    }

    /// Stores `body` for the entry at `position` and returns whether it was needed.
    pub fn store_late_body(
        &self,
        realm: &mut Realm,
        position: Cursor,
        body: &Body,
    ) -> Result<bool> {
        let mut reader = RealmReader::starting_at(self, realm, position.commit_number);
        let Some(entry) = reader.peek_entry(position, true)? else { return Ok(false) };
        let event = &entry.stored.entry.event;
        if event.check_body(Some(body)).is_err() || !reader.is_body_missing(&entry)? {
            return Ok(false);
        }
        let mut writer = self.store.lock_writer();
        let body = writer.append_body(select_body_log(event), &[&body.salt, &body.content]);
        let record = SideRecord::LateBody { realm: realm.get_head().realm, position, body };
        let location = record.append(&mut writer);
        drop(writer);
        self.index_late_body(realm, position, &body, location);
        Ok(true)
    }

    /// Indexes and accounts for the late-body record at `location`.
    pub fn index_late_body(
        &self,
        realm: &mut Realm,
        position: Cursor,
        body: &BodyLocation,
        location: u64,
    ) {
        let summary = &mut realm.summary;
        let key = Key::LateBody(&summary.view.head.realm, position.to_record_version());
        self.insert_key(key, location);
        let (commits, number) = (&mut summary.view.late_body_commits, position.commit_number);
        let start = if commits.is_empty() { number } else { commits.start.min(number) };
        *commits = start..commits.end.max(number + 1);
        summary.usage.body_bytes += u64::from(body.length);
        summary.usage.missing_body_count -= 1;
        self.missing_bodies.lock().remove_cursor(&summary.view.head.realm, position);
    }
}
