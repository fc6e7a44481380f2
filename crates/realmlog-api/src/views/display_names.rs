//! Adds the names that persons have declared to a circle.
//!
//! A name is a record of the circle in which its person appears, so the caller's access check
//! covers it, and every reader sees the same name.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use realmlog_client::{
    Author, BodyStatus, Content, EventView, format_display_name_key, is_valid_person_name,
};
use realmlog_core::RealmState;
use realmlog_ledger::SizedCache;
use realmlog_protocol::{CircleId, Cursor, Hash, Identity, RealmId, Record};

use crate::error::Result;
use crate::reader::RealmSource;

const MAX_CACHE_BYTES: usize = 4 << 20;

/// The valid name, if any, in each version of a record.
pub(super) struct DisplayNameCache(SizedCache<(RealmId, u64, Hash), Option<String>>);

impl Default for DisplayNameCache {
    fn default() -> Self {
        Self(SizedCache::new(MAX_CACHE_BYTES))
    }
}

impl RealmSource<'_> {
    /// Names `authors`, who appear in `circle`. The reader's access was judged at `max_commit`, so
    /// a later name is left out.
    pub fn add_display_names<'a>(
        &self,
        circle: CircleId,
        max_commit: u64,
        authors: impl IntoIterator<Item = &'a mut Author>,
    ) -> Result<()> {
        self.assign_display_names(authors.into_iter().map(|author| (circle, max_commit, author)))
    }

    /// Like [`Self::add_display_names`]. Without `max_commit`, each event's commit is its bound.
    pub fn add_event_display_names(
        &self,
        events: &mut [EventView],
        max_commit: Option<u64>,
    ) -> Result<()> {
        let has_records = |state: &RealmState| {
            let mut circles = events.iter().filter_map(|event| state.get_circle(&event.circle));
            Ok(circles.any(|circle| !circle.records.is_empty()))
        };
        if !self.read_state(has_records)? {
            return Ok(());
        }
        self.assign_display_names(events.iter_mut().map(|event| {
            (event.circle, max_commit.unwrap_or(event.cursor.commit_number), &mut event.author)
        }))
    }

    fn assign_display_names<'a>(
        &self,
        authors: impl Iterator<Item = (CircleId, u64, &'a mut Author)>,
    ) -> Result<()> {
        let mut names = HashMap::default();
        for (circle, max_commit, author) in authors {
            let key = (circle, author.get_identity());
            let name = match names.entry(key) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(self.find_display_name(circle, key.1)?),
            };
            author.display_name = name
                .as_ref()
                .filter(|(commit_number, _)| *commit_number <= max_commit)
                .map(|(_, name)| name.clone());
        }
        Ok(())
    }

    /// Returns the name of `person` in `circle`, with the number of the commit that wrote it.
    fn find_display_name(
        &self,
        circle: CircleId,
        person: Identity,
    ) -> Result<Option<(u64, String)>> {
        let Ok(descriptor) = self.get_descriptor(circle)? else { return Ok(None) };
        let key = descriptor.secret.hash_record_key(&format_display_name_key(person));
        let record = self.read_state(|state| {
            Ok(state.get_circle(&circle).and_then(|circle| circle.records.get(&key)).cloned())
        })?;
        let Some(record) = record else { return Ok(None) };
        let commit_number = Cursor::from_record_version(record.version).commit_number;
        Ok(self.read_display_name(&record, person)?.map(|name| (commit_number, name)))
    }

    /// Returns the value of `record` if it is a valid name that `person` signed with their own key.
    fn read_display_name(&self, record: &Record, person: Identity) -> Result<Option<String>> {
        let cache = &self.api.views.display_names.0;
        let cache_key = (self.realm, record.version, record.body.hash);
        if let Some(name) = cache.get(&cache_key) {
            return Ok(Option::clone(&name));
        }
        let position = Cursor::from_record_version(record.version);
        let Some(entry) = self.ledger.read_entry(&self.realm, position)? else { return Ok(None) };
        let put = self.build_event_view(entry)?;
        if put.body_status != BodyStatus::Available {
            return Ok(None);
        }
        let is_own_key = put.author.get_identity() == person && put.author.agent.is_none();
        let text = put.content.as_ref().and_then(Content::as_text);
        let name = text.filter(|text| is_own_key && is_valid_person_name(text)).map(str::to_owned);
        cache.insert(cache_key, name.clone().into(), name.as_ref().map_or(0, String::len));
        Ok(name)
    }
}
