//! Finds realms by name without reading each realm of a person. A realm's name never changes.

use std::collections::BTreeSet;
use std::hash::BuildHasher;

use foldhash::HashSet;
use realmlog_ledger::ChangeCursor;
use realmlog_protocol::{Identity, RealmId};
use tokio::task::coop::consume_budget;

use crate::ApiState;
use crate::reader::RealmSource;

#[derive(Default)]
pub(super) struct RealmNameIndex {
    /// The changes of the governed ledger, and of the mirror, that are indexed.
    cursors: [ChangeCursor; 2],
    named_realms: HashSet<RealmId>,
    /// Their names had not arrived when they last changed.
    unnamed_realms: HashSet<RealmId>,
    by_name_hash: BTreeSet<(u64, RealmId)>,
}

impl RealmNameIndex {
    fn hash_name(&self, name: &str) -> u64 {
        self.named_realms.hasher().hash_one(name)
    }

    fn add_realm(&mut self, source: &RealmSource<'_>) {
        let realm = source.realm;
        if self.named_realms.contains(&realm) {
            return;
        }
        if let Ok(Ok(descriptor)) = source.get_descriptor(realm.get_root_circle()) {
            self.by_name_hash.insert((self.hash_name(&descriptor.name), realm));
            self.named_realms.insert(realm);
            self.unnamed_realms.remove(&realm);
        } else {
            self.unnamed_realms.insert(realm);
        }
    }
}

impl ApiState {
    /// Lists the realms of `person` that have `name`, and possibly a few others.
    pub(crate) async fn list_realms_by_name(&self, person: &Identity, name: &str) -> Vec<RealmId> {
        let mut index = self.views.realm_names.lock().await;
        let mut cursors = index.cursors;
        for (ledger, cursor) in
            [&self.ledgers.governed, &self.ledgers.mirror].into_iter().zip(&mut cursors)
        {
            let heads;
            (heads, *cursor) = ledger.list_changes_since(*cursor);
            for head in heads {
                consume_budget().await;
                index.add_realm(&RealmSource { api: self, ledger, realm: head.realm });
            }
        }
        index.cursors = cursors;
        let hash = index.hash_name(name);
        let matches = index
            .by_name_hash
            .range((hash, RealmId::ZERO)..)
            .take_while(|(other, _)| *other == hash);
        let is_member = |realm: &RealmId| self.ledgers.has_member(realm, person);
        matches
            .map(|(_, realm)| realm)
            .chain(&index.unnamed_realms)
            .copied()
            .filter(is_member)
            .collect()
    }
}
