//! Pages of the entries of one message.

use realmlog_protocol::{Action, CircleId, Event, MessageReference, RealmId};
use realmlog_store::StoreError;

use super::entries::{PageBuilder, SearchPage, SearchRange};
use crate::commit_record::MAX_CHUNK_ENTRIES;
use crate::error::Result;
use crate::keys::Key;
use crate::ledger::Ledger;
use crate::realm_reader::RealmReader;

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
            Action::MessagePost => event.compute_id() == message.post,
            Action::MessageEdit(target) | Action::MessageRedact(target) => target == message,
            _ => false,
        };
        let message_id = message.compute_message_id(*realm, circle);
        let keys = [Key::Event(&message.post), Key::Edit(&message_id), Key::Redaction(&message_id)];
        self.search_log(realm, range.positions.end, |reader| {
            let mut builder = PageBuilder::new(range);
            for location in range.order_items(reader.list_key_locations(&keys)?.into_iter()) {
                let Some(chunk) = reader.read_chunk_record(location)? else { continue };
                if chunk.header.get_cursor(0) >= range.positions.end
                    || chunk.header.get_cursor(MAX_CHUNK_ENTRIES) <= range.positions.start
                {
                    continue;
                }
                let entries = Vec::from_iter(reader.decode_chunk(&chunk)?.into_located_entries());
                for entry in range.order_items(entries.into_iter()) {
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
    /// Lists the locations that may be indexed under one of `keys`, in log order.
    fn list_key_locations(&self, keys: &[Key]) -> Result<Vec<u64>, StoreError> {
        let mut locations = Vec::new();
        for key in keys {
            let key = self.content.hash_key(*key);
            self.content.store.find_by_key(key, self.view.start_location, |location| {
                locations.push(location);
                Ok(None::<()>)
            })?;
        }
        locations.sort_unstable();
        locations.dedup();
        Ok(locations)
    }
}
