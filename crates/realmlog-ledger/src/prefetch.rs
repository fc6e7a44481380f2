//! Loads what applying a group of commits will read into the CPU's cache.
//!
//! Applying one event follows some 40 pointers that miss the cache, each after the last. Taking one
//! step for many events in a tight loop lets those misses overlap. See `journal/cache-misses.md`.

use realmlog_core::VerifiedEntry;
use realmlog_crypto::prefetch_value;
use realmlog_protocol::{Body, CommitCertificate};
use realmlog_store::PrefetchList;

use crate::commit_facts::CommitFacts;
use crate::content::Content;
use crate::history::AbsentKeys;
use crate::keys::Key;
use crate::realm::Realm;
use crate::realm_groups::MAX_GROUP_ENTRIES;

/// The CPU prefetches the rest of a longer body by itself.
const PREFETCHED_BODY_BYTES: usize = 192;

/// The entries of a long commit that are prefetched. Their slots still fit a 1 MiB cache.
const MAX_PREFETCHED_ENTRIES: usize = 1_024;

/// Speeds up copying the first bodies of each of `lists` soon.
pub(crate) fn prefetch_bodies<'a>(lists: impl Iterator<Item = &'a [Option<Body>]>) {
    for list in lists {
        for body in list.iter().take(MAX_GROUP_ENTRIES).flatten() {
            prefetch_value(&body.content[..body.content.len().min(PREFETCHED_BODY_BYTES)]);
        }
    }
}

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
        groups: impl Iterator<Item = (&'a Realm, &'a [VerifiedEntry])>,
        certificates: impl IntoIterator<Item = &'a CommitCertificate>,
    ) -> AbsentKeys {
        let mut items = Vec::with_capacity(2 * MAX_GROUP_ENTRIES);
        for (realm, entries) in groups {
            items.extend(
                entries
                    .iter()
                    .map(|entry| (realm, entry))
                    .take(MAX_PREFETCHED_ENTRIES - items.len()),
            );
        }
        items.iter().for_each(|(_, entry)| prefetch_value(entry.get_entry()));
        for (realm, entry) in &items {
            prefetch_recent_commits(realm, entry.get_event().basis.commit_number);
            prefetch_value(&entry.get_entry().admission.batch.path.siblings[..]);
        }
        let mut list = PrefetchList::with_capacity(items.len());
        let mut queries = Vec::with_capacity(items.len());
        for (realm, entry) in items {
            let basis = realm.get_recent_commit(entry.get_event().basis.commit_number);
            let key = self.hash_key(Key::Event(&entry.get_event_id()));
            queries.push((
                key,
                basis.map_or(realm.summary.view.start_location, |basis| basis.location),
            ));
            list.add_entry(entry.get_entry());
        }
        certificates.into_iter().for_each(|certificate| list.add_signature(&certificate.batch));
        self.store.prefetch_slots(&list);
        self.store.retain_absent_keys(&mut queries);
        queries.into_iter().collect()
    }
}

#[inline]
fn prefetch_recent_commits(realm: &Realm, basis_number: u64) {
    let basis = realm.get_recent_commit(basis_number);
    basis.into_iter().chain(realm.recent_commits.back()).for_each(prefetch_value);
}
