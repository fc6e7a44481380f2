//! Loads what applying a group of commits will read into the CPU's cache.
//!
//! Applying one event follows some 40 pointers that miss the cache, each after the last. Taking one
//! step for many events in a tight loop lets those misses overlap. See `journal/cache-misses.md`.

use realmlog_core::VerifiedEntry;
use realmlog_crypto::prefetch_value;

use crate::commit_facts::CommitFacts;
use crate::content::Content;
use crate::keys::Key;
use crate::realm::Realm;
use crate::realm_groups::MAX_GROUP_ENTRIES;

impl Content {
    /// Speeds up appending copies of `commits` next.
    pub fn prefetch_copies<'a, 'f: 'a>(&self, commits: impl Iterator<Item = &'a CommitFacts<'f>>) {
        let all_realms = self.realms.read();
        let mut found = Vec::with_capacity(MAX_GROUP_ENTRIES);
        found.extend(
            commits.filter_map(|commit| Some((commit, all_realms.get(&commit.header.realm)?))),
        );
        found.iter().for_each(|(_, lock)| prefetch_value(&***lock));
        for (commit, lock) in found {
            let Some(realm) = lock.try_read() else { continue };
            for entry in &commit.entries {
                prefetch_recent_commits(&realm, entry.basis.commit_number);
            }
            realm.state_delta.commit_hashes.last().into_iter().for_each(prefetch_value);
            realm.state_delta.writes.last().into_iter().for_each(prefetch_value);
        }
    }

    /// Speeds up the history lookups and the storing of some entries in the realm beside them. The
    /// check prefetches the states by itself.
    pub fn prefetch_entries<'a>(
        &self,
        groups: impl Iterator<Item = (&'a Realm, &'a [VerifiedEntry])> + Clone,
    ) {
        for entry in groups.clone().flat_map(|(_, entries)| entries).take(2 * MAX_GROUP_ENTRIES) {
            prefetch_value(entry.get_entry());
        }
        let writer = self.store.lock_writer();
        for (realm, entries) in groups {
            for entry in entries.iter().take(2 * MAX_GROUP_ENTRIES) {
                prefetch_recent_commits(realm, entry.get_event().basis.commit_number);
                writer.prefetch_entry(
                    self.hash_key(Key::Event(&entry.get_event_id())),
                    entry.get_entry(),
                );
            }
        }
    }
}

fn prefetch_recent_commits(realm: &Realm, basis_number: u64) {
    let basis = realm.get_recent_commit(basis_number);
    basis.into_iter().chain(realm.recent_commits.back()).for_each(prefetch_value);
}
