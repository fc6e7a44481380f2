//! Loads what applying a group of commits will read into the CPU's cache.
//!
//! Applying one event follows some 40 pointers that miss the cache, each after the last. Taking one
//! step for many events in a tight loop lets those misses overlap. See `journal/cache-misses.md`.

use realmlog_core::{RealmState, VerifiedCommit, VerifiedEntry};
use realmlog_crypto::prefetch_value;
use realmlog_protocol::Body;

use crate::commit_facts::CommitFacts;
use crate::content::Content;
use crate::keys::Key;
use crate::ledger::Ledger;
use crate::realm::Realm;

/// The data of this many entries fits a 1 MiB cache several times.
const GROUP_LENGTH: usize = 64;
/// The CPU prefetches the rest of a longer body by itself.
const PREFETCHED_BODY_BYTES: usize = 256;

impl Ledger {
    /// Speeds up applying `commits` next. It helps for up to about 200 entries, and changes nothing.
    pub fn prefetch_commits<'a>(&self, commits: impl IntoIterator<Item = &'a VerifiedCommit>) {
        self.prefetch_entries(commits.into_iter().flat_map(VerifiedCommit::get_entries));
    }

    /// Like [`Self::prefetch_commits`], for entries from which commits will be built.
    pub fn prefetch_entries<'a>(&self, entries: impl IntoIterator<Item = &'a VerifiedEntry>) {
        let entries: Vec<_> = entries.into_iter().collect();
        let content = self.shared.lock_content();
        entries.chunks(GROUP_LENGTH).for_each(|group| content.prefetch_group(group));
    }
}

impl Content {
    /// Speeds up a long run. Call it before each commit with all later ones and the unused bodies.
    pub fn prefetch_run(
        &self,
        realm: &Realm,
        remaining: &[VerifiedCommit],
        bodies: &[Option<Body>],
    ) {
        let Some(state) = realm.get_loaded_state() else { return };
        let group = state.prefetch_commits(remaining);
        if group.is_empty() {
            return;
        }
        let entries = group.iter().flat_map(VerifiedCommit::get_entries).take(GROUP_LENGTH);
        let headers = group.iter().map(VerifiedCommit::get_header);
        let commit_keys =
            headers.map(|header| self.hash_key(Key::Commit(&header.realm, header.number)));
        let event_keys =
            entries.clone().map(|entry| self.hash_key(Key::Event(&entry.get_event_id())));
        let keys: Vec<_> = commit_keys.chain(event_keys).collect();
        for body in bodies.iter().take(group.len() + 1).flatten() {
            prefetch_value(&body.content[..body.content.len().min(PREFETCHED_BODY_BYTES)]);
        }
        self.store.prefetch_appends(&keys, entries.map(VerifiedEntry::get_entry));
    }

    /// Speeds up appending copies of `commits` next.
    pub fn prefetch_copies<'a>(&self, commits: impl Iterator<Item = &'a CommitFacts<'a>>) {
        let all_realms = self.realms.read();
        let mut found = Vec::with_capacity(commits.size_hint().0);
        found.extend(
            commits.filter_map(|commit| Some((commit, all_realms.get(&commit.header.realm)?))),
        );
        found.iter().for_each(|(_, lock)| prefetch_value(&***lock));
        for (commit, lock) in found {
            let Some(realm) = lock.try_read() else { continue };
            prefetch_recent_commits(&realm, commit.entries[0].basis.commit_number);
            realm.state_delta.commit_hashes.last().into_iter().for_each(prefetch_value);
            realm.state_delta.writes.last().into_iter().for_each(prefetch_value);
        }
    }

    fn prefetch_group(&self, entries: &[&VerifiedEntry]) {
        let all_realms = self.realms.read();
        let find_realm = |entry: &&VerifiedEntry| all_realms.get(&entry.get_event().realm);
        let locks: Vec<_> = entries.iter().map(find_realm).collect();
        locks.iter().flatten().for_each(|lock| prefetch_value(&***lock));
        // Waiting for a realm here would break the lock order, so a busy realm is skipped.
        let guards: Vec<_> =
            locks.iter().map(|lock| lock.and_then(|lock| lock.try_read())).collect();

        let mut states = Vec::with_capacity(entries.len());
        let mut keys = Vec::with_capacity(2 * entries.len());
        for (entry, realm) in entries.iter().zip(&guards) {
            let Some((realm, state)) =
                realm.as_deref().and_then(|realm| Some((realm, realm.get_loaded_state()?)))
            else {
                continue;
            };
            prefetch_recent_commits(realm, entry.get_event().basis.commit_number);
            states.push((state, *entry));
            keys.push(self.hash_key(Key::Event(&entry.get_event_id())));
            keys.push(
                self.hash_key(Key::Commit(&entry.get_event().realm, realm.get_commit_count())),
            );
        }
        RealmState::prefetch_entries(&states);
        drop(guards);
        drop(all_realms);
        self.store.prefetch_appends(&keys, entries.iter().map(|entry| entry.get_entry()));
    }
}

fn prefetch_recent_commits(realm: &Realm, basis_number: u64) {
    let basis = realm.get_recent_commit(basis_number);
    basis.into_iter().chain(realm.recent_commits.back()).for_each(prefetch_value);
}
