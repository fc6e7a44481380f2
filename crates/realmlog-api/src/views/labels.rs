//! The private names that a person gives to people of other organizations.
//!
//! Annotations are write-once, so a person's labels are a log of changes, of which the last counts.

use std::sync::Arc;

use foldhash::HashMap;
use realmlog_client::{Author, MAX_NAME_BYTES, is_valid_person_name};
use realmlog_ledger::SizedCache;
use realmlog_protocol::{Identity, PersonId, require};

use crate::ApiState;
use crate::annotations::AnnotationKey;
use crate::error::Result;
use crate::reader::Reader;

const MAX_CHANGES_PER_PERSON: u32 = 10_000;
const MAX_CACHE_BYTES: usize = 16 << 20;

/// A person and their new label, which is empty for a removal.
type Change = (Identity, String);

/// One person's labels after their first `change_count` changes.
#[derive(Clone, Default)]
pub(crate) struct Labels {
    pub change_count: u32,
    /// The `change_count` after the last change of each label, removals included.
    versions: HashMap<Identity, u32>,
    texts: HashMap<Identity, String>,
    /// The changes that a recovery has restored, and that the person has not confirmed.
    unconfirmed_count: u32,
}

pub(super) struct LabelCache(SizedCache<PersonId, Labels>);

impl Default for LabelCache {
    fn default() -> Self {
        Self(SizedCache::new(MAX_CACHE_BYTES))
    }
}

impl Labels {
    /// Returns the label of `identity`, unless a recovery may have lost a later change.
    fn get_text(&self, identity: &Identity) -> Option<&String> {
        self.texts.get(identity).filter(|_| self.is_confirmed(identity))
    }

    fn is_confirmed(&self, identity: &Identity) -> bool {
        self.versions.get(identity).is_none_or(|version| *version > self.unconfirmed_count)
    }

    pub fn list_persons(&self) -> impl Iterator<Item = Identity> {
        self.texts.keys().copied().filter(|identity| self.is_confirmed(identity))
    }

    pub fn list_unconfirmed_labels(&self) -> impl Iterator<Item = (Identity, &str)> {
        let labels = self.texts.iter().filter(|(identity, _)| !self.is_confirmed(identity));
        labels.map(|(identity, text)| (*identity, text.as_str()))
    }

    pub fn name_authors<'a>(&self, authors: impl IntoIterator<Item = &'a mut Author>) {
        for author in authors {
            if let Some(text) = self.get_text(&author.get_identity()) {
                author.person_name = Some(text.clone());
            }
        }
    }
}

impl Reader {
    /// Returns the labels of the reader's person. They are current after a read barrier.
    pub fn load_labels(&self, api: &ApiState) -> Result<Arc<Labels>> {
        let person = self.bundle.grant.person;
        let mut labels = api.views.labels.0.get(&person).unwrap_or_default();
        let cached_count = labels.change_count;
        let get_key = |index| AnnotationKey::LabelChange(person, index);
        for change in api.read_annotation_log::<Change>(cached_count, get_key) {
            let (identity, text) = change?;
            let labels = Arc::make_mut(&mut labels);
            labels.change_count += 1;
            labels.versions.insert(identity, labels.change_count);
            match text.is_empty() {
                true => labels.texts.remove(&identity),
                false => labels.texts.insert(identity, text),
            };
        }
        let unconfirmed_count = count_unconfirmed_changes(api, person, labels.change_count)?;
        if labels.change_count > cached_count || labels.unconfirmed_count != unconfirmed_count {
            Arc::make_mut(&mut labels).unconfirmed_count = unconfirmed_count;
            let text_bytes: usize = labels.texts.values().map(String::len).sum();
            let heap_bytes = text_bytes + labels.versions.len() * 4 * size_of::<Change>();
            api.views.labels.0.insert(person, labels.clone(), heap_bytes);
        }
        Ok(labels)
    }

    /// Returns once the label of `identity` is `text`, or is absent if that is empty.
    /// A change of that label after `version` supersedes this one.
    pub async fn store_label(
        &self,
        api: &ApiState,
        identity: Identity,
        text: &str,
        version: Option<u32>,
    ) -> Result<()> {
        require!(
            identity.organization != api.organization,
            InvalidRequest,
            "person {identity} is in your own organization, which names its people"
        );
        require!(
            text.is_empty() || is_valid_person_name(text),
            InvalidRequest,
            "a label must have at most {MAX_NAME_BYTES} bytes and no control character"
        );
        // A concurrent change can take the index, in which case this one takes the next.
        loop {
            let labels = self.load_labels(api)?;
            let is_superseded =
                version.is_some() && labels.versions.get(&identity).copied() > version;
            // A confirmation of the stored text must supersede the delayed changes before it too.
            let is_stored = version.is_none()
                && labels.is_confirmed(&identity)
                && labels.texts.get(&identity).map_or("", String::as_str) == text;
            if is_superseded || is_stored {
                return Ok(());
            }
            require!(
                labels.change_count < MAX_CHANGES_PER_PERSON,
                LimitExceeded,
                "a person can change labels {MAX_CHANGES_PER_PERSON} times"
            );
            let person = self.bundle.grant.person;
            let key = AnnotationKey::LabelChange(person, labels.change_count);
            let change: Change = (identity, text.to_owned());
            let restored_count = api.find_unconfirmed_recovery(person)?.map(|recovery| {
                AnnotationKey::RestoredLabelCount(person, recovery.key_epoch)
                    .with_value(&labels.change_count)
            });
            api.write_annotations(
                restored_count.into_iter().chain([key.with_value(&change)]).collect(),
            )
            .await?;
            if api.read_annotation(key)? == Some(change) {
                return Ok(());
            }
        }
    }
}

fn count_unconfirmed_changes(api: &ApiState, person: PersonId, change_count: u32) -> Result<u32> {
    if change_count == 0 {
        return Ok(0);
    }
    let Some(recovery) = api.find_unconfirmed_recovery(person)? else { return Ok(0) };
    let key = AnnotationKey::RestoredLabelCount(person, recovery.key_epoch);
    Ok(api.read_annotation(key)?.unwrap_or(change_count))
}
