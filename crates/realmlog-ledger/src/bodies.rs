//! Bodies: storing them after their commit, and reading them.

use std::sync::atomic::Ordering;

use realmlog_protocol::{Action, Body, Cursor, Event};
use realmlog_store::{BodyLocation, Result, StoreError, filter_local};

use crate::commit_record::{parse_body, select_body_log};
use crate::content::Content;
use crate::keys::Key;
use crate::ledger::LedgerKind;
use crate::realm::Realm;
use crate::realm_reader::{LocatedEntry, RealmReader};
use crate::redactions::is_record_put;
use crate::side_record::SideRecord;

/// What a node can say about an event's body.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BodyStatus {
    /// The body is stored.
    Present(Body),
    /// The event has no body, or the body was not requested or has not been received, or a mirror's
    /// copy is damaged.
    Unavailable,
    /// The body has expired on this node, was erased by a redaction that a recovery has lost, or the
    /// realm's station lacks it. In the last case it becomes present if another member supplies it.
    Gone,
    /// The event is a post or an edit of a redacted message.
    Redacted,
}

impl BodyStatus {
    /// Returns the body if it is present.
    pub fn get_present(&self) -> Option<&Body> {
        if let Self::Present(body) = self { Some(body) } else { None }
    }
}

impl RealmReader<'_> {
    /// Reads the body of `entry`, if it is stored and not redacted.
    pub fn read_body(&mut self, entry: &LocatedEntry) -> Result<Option<Body>> {
        match self.read_stored_body(entry)? {
            Some(BodyStatus::Present(body)) => Ok(Some(body)),
            _ => Ok(None),
        }
    }

    /// Returns `None` if the local files have no body for `entry`, and no source is asked for it.
    fn read_stored_body(&mut self, entry: &LocatedEntry) -> Result<Option<BodyStatus>> {
        let event = &entry.stored.entry.event;
        // The bodies of a redacted message's edits are queued for erasure only later.
        if matches!(event.action, Action::MessageEdit(_)) && self.is_redacted(event)? {
            return Ok(Some(BodyStatus::Redacted));
        }
        if self.content.expiry_cutoffs.is_expired(event, entry.timestamp) {
            let is_redacted = self.is_redacted(event)?;
            return Ok(Some(if is_redacted { BodyStatus::Redacted } else { BodyStatus::Gone }));
        }
        if let Some(location) = self.locate_body(entry)? {
            if self.view.has_redactions && self.content.state.lock().erasures.hides_body(&location)
            {
                return Ok(None);
            }
            match filter_local(self.reader.read_body(&location)) {
                Ok(Some(None)) | Err(_) if self.content.store.has_lost_redaction(&location) => {
                    return Ok(Some(BodyStatus::Redacted));
                }
                Ok(Some(bytes)) => {
                    return Ok(bytes.as_ref().and_then(parse_body).map(BodyStatus::Present));
                }
                Ok(None) => {}
                Err(error) => return self.judge_unreadable_body(entry, error).map(Some),
            }
        } else if event.body.is_none() || !self.is_body_remote(entry.position.commit_number) {
            return Ok(None);
        }
        if self.is_redacted(event)? {
            return Ok(Some(BodyStatus::Redacted));
        }
        let status = self.read_remote_body(entry.position)?;
        let block = self.remote_block.as_ref().filter(|_| status == BodyStatus::Redacted);
        let is_current = block.map(|block| self.content.has_caught_up_since(block.fetched_at));
        Ok(Some(match is_current {
            Some(true) if self.is_redaction_lost(event)? => BodyStatus::Gone,
            Some(false) if self.is_redaction_lost(event)? => BodyStatus::Unavailable,
            _ => status,
        }))
    }

    /// A mirror's damaged body counts as missing until it is repaired.
    #[cold]
    fn judge_unreadable_body(
        &mut self,
        entry: &LocatedEntry,
        error: StoreError,
    ) -> Result<BodyStatus> {
        if self.content.kind != LedgerKind::Mirror || !error.is_corruption() {
            return Err(error);
        }
        let (realm, position) = (self.view.head.realm, entry.position);
        self.content.record_damaged_body(realm, position, &error);
        Ok(if self.is_redacted(&entry.stored.entry.event)? {
            BodyStatus::Redacted
        } else if self.content.damage.lock().bodies.get(&(realm, position)) == Some(&true) {
            BodyStatus::Gone
        } else {
            BodyStatus::Unavailable
        })
    }

    /// Judges an `event` whose body has been erased by the realm's current log, because a redaction
    /// after this reader's head can be the cause.
    fn is_redaction_lost(&self, event: &Event) -> Result<bool> {
        let create_reader = |realm: &Realm| RealmReader::new(self.content, &realm.summary.view);
        let reader = self.content.inspect_realm(&self.view.head.realm, create_reader);
        let Some(mut reader) = reader else { return Ok(false) };
        Ok(!reader.is_redacted(event)? && !reader.is_named_by_redaction(event)?)
    }

    /// Judges the `body` of `event`, which reads as erased. Only a redaction explains a partial erasure,
    /// so that is damage without one.
    pub fn is_erased_without_redaction(&self, event: &Event, body: &BodyLocation) -> Result<bool> {
        if self.content.store.is_body_expired(body) || self.content.store.has_lost_redaction(body) {
            return Ok(false);
        }
        // A queued body can still be intact. An expiry queues one without a redaction.
        if self.content.state.lock().erasures.hides_body(body) {
            return Ok(false);
        }
        // In this order, because an erasure can begin at any time.
        let result = self.content.store.create_reader().require_complete_erasure(body);
        Ok(self.is_redaction_lost(event)?
            && filter_local(result)?.is_some()
            && !self.content.store.is_body_expired(body))
    }

    /// Returns whether a source has the bodies of commit `number` that were not located. A late body
    /// may have been released since this reader's view was taken.
    fn is_body_remote(&mut self, number: u64) -> bool {
        number < self.view.remote_commit_count
            || (self.view.late_body_commits.contains(&number)
                && number < self.count_released_commits())
    }

    pub fn read_body_status(&mut self, entry: &LocatedEntry) -> Result<BodyStatus> {
        // A late body can arrive after the read has missed it.
        let was_stored = self.locate_body(entry)?.is_some();
        Ok(match self.read_stored_body(entry)? {
            Some(status) => status,
            None if self.is_redacted(&entry.stored.entry.event)? => BodyStatus::Redacted,
            None if self.is_erased_value(entry)? => BodyStatus::Redacted,
            None if self.is_body_gone(entry, was_stored)? => BodyStatus::Gone,
            None => BodyStatus::Unavailable,
        })
    }

    /// Judges an unreadable `entry`. An earlier build could erase a value and not index that.
    fn is_erased_value(&mut self, entry: &LocatedEntry) -> Result<bool> {
        let event = &entry.stored.entry.event;
        Ok(matches!(event.action, Action::RecordPut { .. })
            && self.locate_body(entry)?.is_some()
            && self.is_named_by_redaction(event)?)
    }

    /// Judges an `entry` whose body is neither readable nor redacted.
    fn is_body_gone(&self, entry: &LocatedEntry, was_stored: bool) -> Result<bool> {
        let event = &entry.stored.entry.event;
        if event.body.is_none() {
            return Ok(false);
        }
        if let Some(location) = self.locate_body(entry)? {
            let may_be_expired = self.content.expiry_cutoffs.may_be_erased(event, entry.timestamp);
            let is_redaction_lost = || {
                let is_current = self.content.has_caught_up_since(self.content.opened_at);
                Ok::<_, StoreError>(
                    self.is_erased_without_redaction(event, &location)? && is_current,
                )
            };
            return Ok((was_stored && (may_be_expired || is_redaction_lost()?))
                || self.content.store.is_body_expired(&location));
        }
        let (realm, circle) = (&self.view.head.realm, event.get_body_circle(event.compute_id()));
        Ok(self.content.kind == LedgerKind::Governed
            || entry.position.commit_number
                < self.content.missing_bodies.lock().get_gone_end(realm, &circle))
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

    /// Returns whether `entry` has a body that was never stored, is not redacted and belongs in the local files.
    pub fn is_body_missing(&mut self, entry: &LocatedEntry) -> Result<bool> {
        let event = &entry.stored.entry.event;
        Ok(event.body.is_some()
            && (entry.position.commit_number >= self.view.remote_commit_count
                || is_state_body(event))
            && self.locate_body(entry)?.is_none()
            && !self.is_redacted(event)?)
    }
}

/// A mirror keeps such a body with its commit, also in a remote prefix.
fn is_state_body(event: &Event) -> bool {
    matches!(event.action, Action::RealmCreate(_) | Action::CircleCreate | Action::RecordPut { .. })
}

impl Content {
    /// Stores `body` for the entry at `position` and returns whether it was needed.
    pub fn store_late_body(
        &self,
        realm: &mut Realm,
        position: Cursor,
        body: &Body,
    ) -> Result<bool> {
        let mut reader = RealmReader::starting_at(self, realm, position.commit_number);
        let entry = filter_local(reader.peek_entry(position, true))?;
        let Some(entry) = entry.flatten() else { return Ok(false) };
        let event = &entry.stored.entry.event;
        if event.check_body(Some(body)).is_err() || !reader.is_body_missing(&entry)? {
            return Ok(false);
        }
        if self.is_value_being_dropped(realm, &entry)? {
            return Ok(false);
        }
        realm.first_late_commit.fetch_min(position.commit_number, Ordering::Relaxed);
        let mut writer = self.store.lock_writer();
        let body = writer.append_body(select_body_log(event), &[&body.salt, &body.content]);
        let record = SideRecord::LateBody { realm: realm.get_head().realm, position, body };
        let location = record.append(&mut writer);
        drop(writer);
        self.index_late_body(realm, position, &body, location);
        // The scan for expired bodies may have passed its commit.
        if self.expiry_cutoffs.is_expired(event, entry.timestamp) {
            self.state.lock().erasures.queue_expired_body(body);
        }
        Ok(true)
    }

    /// Returns whether `entry` is a replaced record value whose commit a compaction may be removing. A
    /// redaction would not find its body.
    fn is_value_being_dropped(&self, realm: &mut Realm, entry: &LocatedEntry) -> Result<bool> {
        if entry.position.commit_number >= realm.summary.view.remote_commit_count
            || !is_record_put(entry)
            || !self.remote.is_compacting.load(Ordering::SeqCst)
        {
            return Ok(false);
        }
        // A current value is then fetched again after the compaction, which spares this lock a load.
        Ok((realm.get_loaded_state().is_none() && realm.has_large_state())
            || !self.has_current_value(realm, entry)?)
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
        // A body that has been released can arrive a second time.
        summary.usage.missing_body_count = summary.usage.missing_body_count.saturating_sub(1);
        self.missing_bodies.lock().remove_cursor(&summary.view.head.realm, position);
    }
}
