//! Pages of the entries of one message.

use std::collections::BTreeSet;

use realmlog_protocol::{Action, CircleId, Cursor, Event, MessageId, MessageReference, RealmId};
use realmlog_store::StoreError;

use super::entries::{PageBuilder, SearchPage, SearchRange};
use crate::commit_record::MAX_CHUNK_ENTRIES;
use crate::error::Result;
use crate::keys::Key;
use crate::ledger::Ledger;
use crate::realm_reader::RealmReader;
use crate::remote::RemoteKey;

impl Ledger {
    /// Returns the first entries of `range` that are the post, an edit or the first redaction of
    /// `message`. The caller has checked that the post has this author and `circle`.
    pub fn find_message_entries(
        &self,
        realm: &RealmId,
        range: &SearchRange,
        circle: CircleId,
        message: &MessageReference,
    ) -> Result<SearchPage> {
        let is_match = |event: &Event| match &event.action {
            _ if event.circle != circle => false,
            Action::MessageEdit(target) | Action::MessageRedact(target) => target == message,
            action => crate::is_redaction_target(action) && event.compute_id() == message.post,
        };
        let message_id = message.compute_message_id(*realm, circle);
        let keys = [Key::Event(&message.post), Key::Edit(&message_id), Key::Redaction(&message_id)];
        self.search_log(realm, range.positions.end, |reader| {
            let mut builder = PageBuilder::new(range);
            let remote_keys = [RemoteKey::Event(message.post), RemoteKey::Message(message_id)];
            let is_redaction =
                |event: &Event| matches!(event.action, Action::MessageRedact(_)) && is_match(event);
            for start in range.order_items(reader.list_key_chunks(&keys, &remote_keys)?.into_iter())
            {
                let end =
                    Cursor { entry_index: start.entry_index + MAX_CHUNK_ENTRIES as u32, ..start };
                if start >= range.positions.end || end <= range.positions.start {
                    continue;
                }
                let chunk = reader.seek_chunk(start, start.commit_number)?;
                let entries = Vec::from_iter(reader.decode_chunk(&chunk)?.into_located_entries());
                for entry in range.order_items(entries.into_iter()) {
                    // A chunk, or a remote index, can have repeated redactions.
                    if is_redaction(&entry.stored.entry.event)
                        && reader.find_first_position(&message_id, is_redaction)?
                            != Some(entry.position)
                    {
                        continue;
                    }
                    if range.positions.contains(&entry.position)
                        && is_match(&entry.stored.entry.event)
                        && builder.push_entry(reader, entry)?
                    {
                        return Ok(builder.page);
                    }
                }
            }
            Ok(builder.page)
        })
    }
}

impl RealmReader<'_> {
    /// Returns the first match in the chunks that may hold a redaction of `message_id`.
    fn find_first_position(
        &mut self,
        message_id: &MessageId,
        is_match: impl Fn(&Event) -> bool,
    ) -> Result<Option<Cursor>, StoreError> {
        let remote_key = RemoteKey::Message(*message_id);
        for start in self.list_key_chunks(&[Key::Redaction(message_id)], &[remote_key])? {
            let chunk = self.seek_chunk(start, start.commit_number)?;
            let mut entries = self.decode_chunk(&chunk)?.into_located_entries();
            if let Some(entry) = entries.find(|entry| is_match(&entry.stored.entry.event)) {
                return Ok(Some(entry.position));
            }
        }
        Ok(None)
    }

    /// Lists the first positions of the chunks that may match a local or a remote key.
    fn list_key_chunks(
        &mut self,
        keys: &[Key],
        remote_keys: &[RemoteKey],
    ) -> Result<BTreeSet<Cursor>, StoreError> {
        let (content, mut starts) = (self.content, BTreeSet::new());
        for key in keys {
            content.store.find_by_key(
                content.hash_key(*key),
                self.view.start_location,
                |location| {
                    starts.extend(
                        self.read_chunk_record(location)?.map(|chunk| chunk.header.get_cursor(0)),
                    );
                    Ok(None::<()>)
                },
            )?;
        }
        for key in remote_keys {
            for &number in self.find_remote_commits(*key)?.iter() {
                let mut current = Some(self.read_first_chunk(number, number)?);
                while let Some(chunk) = current {
                    starts.insert(chunk.header.get_cursor(0));
                    current = self.read_next_chunk(&chunk)?;
                }
            }
        }
        Ok(starts)
    }
}
