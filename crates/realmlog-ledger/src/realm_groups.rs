//! Locks several realms at once for writes that are cheaper in groups.
//!
//! A writer waits only for the first realm of a group, so it cannot deadlock. The group ends before
//! a realm that is locked, unknown, unloaded or already in the group.

use realmlog_crypto::prefetch_value;
use realmlog_protocol::RealmId;

use crate::content::Content;
use crate::error::Result;
use crate::ledger::Shared;
use crate::realm::{Realm, SharedRealm};

/// The data of this many entries fits a 1 MiB cache several times.
pub(crate) const MAX_GROUP_ENTRIES: usize = 96;

impl Shared {
    /// Calls `write` with consecutive groups of `items` and the realm of each, to add commits.
    /// `describe` returns an item's realm and its number of entries. An unknown realm starts empty,
    /// and is kept only if it gains a commit.
    pub fn extend_realms<T>(
        &self,
        mut items: &mut [T],
        describe: impl Fn(&T) -> (RealmId, usize),
        mut write: impl FnMut(&Content, &mut [&mut Realm], &mut [T]) -> Result<()>,
    ) -> Result<()> {
        while let Some(first) = items.first() {
            let (first_id, mut entry_count) = describe(first);
            self.preload_written_state(&first_id)?;
            let group_length = self.write(|content| {
                let others = content.find_realms(items[1..].iter().map_while(|item| {
                    let (id, count) = describe(item);
                    entry_count += count;
                    (entry_count <= MAX_GROUP_ENTRIES).then_some(id)
                }));
                content.extend_realm(&first_id, |first| {
                    content.extend_group(first, &others, |realms| {
                        let length = realms.len();
                        realms
                            .iter_mut()
                            .try_for_each(|realm| content.load_state(realm).map(drop))?;
                        write(content, realms, &mut items[..length]).map(|()| length)
                    })
                })
            })?;
            items = &mut items[group_length..];
        }
        Ok(())
    }

    /// Loads the state of realm `id` before the write takes any lock.
    pub fn preload_written_state(&self, id: &RealmId) -> Result<()> {
        let content = self.lock_content();
        let result = content.get_realm(id).map_or(Ok(()), |realm| content.preload_state(&realm));
        // The error has the consequences of a write's.
        result.or_else(|error| self.write(|_| Err(error)))
    }
}

impl Content {
    /// Returns the realms of `ids` up to the first unknown one.
    fn find_realms(&self, ids: impl Iterator<Item = RealmId>) -> Vec<SharedRealm> {
        let all_realms = self.realms.read();
        let mut found = Vec::with_capacity(ids.size_hint().1.unwrap_or(0).min(MAX_GROUP_ENTRIES));
        found.extend(ids.map_while(|id| all_realms.get(&id)));
        found.iter().for_each(|realm| prefetch_value(&***realm));
        found.into_iter().cloned().collect()
    }

    /// Calls `write` with `first` and those of `others` up to the first that cannot be locked now.
    fn extend_group<R>(
        &self,
        first: &mut Realm,
        others: &[SharedRealm],
        write: impl FnOnce(&mut [&mut Realm]) -> R,
    ) -> R {
        let mut guards = Vec::with_capacity(others.len());
        guards.extend(others.iter().map_while(|shared| {
            let mut realm =
                shared.try_write().filter(|realm| realm.get_loaded_state().is_some())?;
            realm.check_not_dropped().ok()?;
            realm.usage.copy_last_use(&first.usage);
            self.complete_captures(&mut realm);
            Some((realm.get_commit_count(), realm))
        }));
        let realms = [first].into_iter().chain(guards.iter_mut().map(|(_, realm)| &mut **realm));
        let result = write(&mut Vec::from_iter(realms));
        let mut changes = self.changes.lock();
        for (previous_count, realm) in &mut guards {
            if realm.get_commit_count() > *previous_count {
                self.update_state_charge(realm);
                changes.record_change(realm);
            }
        }
        result
    }
}
