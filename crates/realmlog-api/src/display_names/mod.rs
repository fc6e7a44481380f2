//! The names that persons share with a realm.
//!
//! A reader can commit nothing, so names are not in the realm's log. A person's organization stores
//! their name and sends it to the realm's other organizations. Each keeps one log of changes per
//! organization, and accepts a name only from the person's own.

mod delivery;

use std::collections::hash_map::Entry;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use realmlog_client::{Author, MAX_NAME_BYTES, is_valid_person_name};
use realmlog_ledger::SizedCache;
use realmlog_protocol::{OrganizationId, PersonId, RealmId, Timestamp, require};
use serde::{Deserialize, Serialize};

pub use self::delivery::DisplayNameSender;
pub(crate) use self::delivery::deliver_display_names;
use crate::ApiState;
use crate::annotations::AnnotationKey;
use crate::error::Result;

const MAX_CHANGES_PER_PERSON: u32 = 1_000;
const MAX_CHANGES_PER_ORGANIZATION: u32 = 100_000;
const MAX_CACHE_BYTES: usize = 64 << 20;

/// A stored record, and an item of a peer's request.
#[derive(Clone, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
struct NameChange {
    realm: RealmId,
    person: PersonId,
    /// The highest counts. It is a time, so it also grows after a restore from a backup.
    version: Timestamp,
    /// Empty for a removal.
    text: String,
}

/// The names of one organization's persons after its first `change_count` changes.
#[derive(Clone, Default)]
struct DisplayNames {
    change_count: u32,
    /// Each current change with its index.
    realms: HashMap<RealmId, HashMap<PersonId, (u32, NameChange)>>,
    person_change_counts: HashMap<PersonId, u32>,
    heap_bytes: usize,
}

impl DisplayNames {
    fn get_change(&self, realm: &RealmId, person: &PersonId) -> Option<&NameChange> {
        Some(&self.realms.get(realm)?.get(person)?.1)
    }

    fn is_newer(&self, change: &NameChange) -> bool {
        let current = self.get_change(&change.realm, &change.person);
        current.is_none_or(|current| current.version < change.version)
    }

    fn apply_change(&mut self, change: NameChange) {
        *self.person_change_counts.entry(change.person).or_default() += 1;
        if self.is_newer(&change) {
            self.heap_bytes += change.text.len() + 4 * size_of::<NameChange>();
            let persons = self.realms.entry(change.realm).or_default();
            persons.insert(change.person, (self.change_count, change));
        }
        self.change_count += 1;
    }
}

pub(crate) struct DisplayNameCache(SizedCache<OrganizationId, DisplayNames>);

impl Default for DisplayNameCache {
    fn default() -> Self {
        Self(SizedCache::new(MAX_CACHE_BYTES))
    }
}

impl ApiState {
    /// Names `authors`, who appear in `realm`.
    pub(crate) fn add_display_names<'a>(
        &self,
        realm: RealmId,
        authors: impl IntoIterator<Item = &'a mut Author>,
    ) -> Result<()> {
        let mut organizations = HashMap::default();
        for author in authors {
            let names = match organizations.entry(author.organization) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(self.load_display_names(author.organization)?),
            };
            let text = names.get_change(&realm, &author.person).map(|change| &change.text);
            author.display_name = text.filter(|text| !text.is_empty()).cloned();
        }
        Ok(())
    }

    /// Stores the name of `person`, of this organization, in `realm`. An empty `text` removes it.
    /// Call it after a read barrier whose time is `time`.
    pub(crate) async fn store_display_name(
        &self,
        realm: RealmId,
        person: PersonId,
        text: String,
        time: Timestamp,
    ) -> Result<()> {
        let names = self.load_display_names(self.organization)?;
        let current = names.get_change(&realm, &person);
        if current.map_or("", |change| &change.text) == text {
            return Ok(());
        }
        require!(
            names.person_change_counts.get(&person) < Some(&MAX_CHANGES_PER_PERSON),
            LimitExceeded,
            "a person can change display names {MAX_CHANGES_PER_PERSON} times"
        );
        let version = current.map_or(time, |change| time.max(change.version + 1));
        let change = NameChange { realm, person, version, text };
        self.store_name_changes(self.organization, vec![change]).await
    }

    /// Returns once the log of `organization` has each of `changes` or a later version.
    async fn store_name_changes(
        &self,
        organization: OrganizationId,
        mut changes: Vec<NameChange>,
    ) -> Result<()> {
        require!(
            changes
                .iter()
                .all(|change| change.text.is_empty() || is_valid_person_name(&change.text)),
            InvalidRequest,
            "a display name must have at most {MAX_NAME_BYTES} bytes and no control character"
        );
        // A concurrent change can take an index, in which case this one takes a later one.
        loop {
            let names = self.load_display_names(organization)?;
            changes.retain(|change| names.is_newer(change));
            if changes.is_empty() {
                return Ok(());
            }
            require!(
                names.change_count as usize + changes.len()
                    <= MAX_CHANGES_PER_ORGANIZATION as usize,
                LimitExceeded,
                "organization {organization} can change display names {MAX_CHANGES_PER_ORGANIZATION} times"
            );
            let keys = (names.change_count..)
                .map(|index| AnnotationKey::DisplayNameChange(organization, index));
            let annotations = keys.zip(&changes).map(|(key, change)| key.with_value(change));
            self.write_annotations(Vec::from_iter(annotations)).await?;
        }
    }

    fn load_display_names(&self, organization: OrganizationId) -> Result<Arc<DisplayNames>> {
        let mut names = self.display_names.0.get(&organization).unwrap_or_default();
        let changes = self.read_annotation_log(names.change_count, |index| {
            AnnotationKey::DisplayNameChange(organization, index)
        })?;
        if !changes.is_empty() {
            changes.into_iter().for_each(|change| Arc::make_mut(&mut names).apply_change(change));
            self.display_names.0.insert(organization, names.clone(), names.heap_bytes);
        }
        Ok(names)
    }
}
