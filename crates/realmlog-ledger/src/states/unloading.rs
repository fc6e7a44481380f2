//! Unloads the states that are idle, or least recently used while the budget is exceeded.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::budget::StateBudget;
use crate::content::Content;
use crate::ledger::Ledger;
use crate::realm::{Realm, ResidentState, SharedRealm, UnloadedState, list_member_fingerprints};

/// A caller that has found a state loaded can rely on that for this long.
pub(super) const MIN_IDLE_TIME: Duration = Duration::from_secs(1);
/// A state that was loaded [`MAX_RELOAD_COUNT`] times within this time of its previous use is in
/// use until it has been idle for as long.
pub(super) const RELOAD_WINDOW: Duration = Duration::from_secs(30);
const MAX_RELOAD_COUNT: u8 = 3;

impl StateBudget {
    /// Unloads states that have been idle for `min_idle_time`, until `added_bytes` more fit the
    /// target. Returns `false` if that needs a checkpoint first, which it then requests.
    pub(super) fn unload_states(&self, added_bytes: usize, min_idle_time: Duration) -> bool {
        let is_in_use = |realm: &Realm, idle_time| {
            idle_time < min_idle_time
                || (realm.usage.reload_count >= MAX_RELOAD_COUNT && idle_time < RELOAD_WINDOW)
        };
        let max_bytes = self.target_bytes.saturating_sub(added_bytes);
        self.unload_least_recent(max_bytes, self.get_min_cache_bytes(), is_in_use)
    }

    /// Unloads until `max_bytes` are used, or only `min_cache_bytes` of states that are not in use.
    pub(super) fn unload_least_recent(
        &self,
        max_bytes: usize,
        min_cache_bytes: usize,
        is_in_use: impl Fn(&Realm, Duration) -> bool,
    ) -> bool {
        let (ledgers, now_ms) = (self.list_ledgers(), self.read_clock_ms());
        let contents = Vec::from_iter(ledgers.iter().filter_map(|it| it.content.try_read()));
        let mut candidates = Vec::new();
        for content in &contents {
            for shared in content.list_realms() {
                let usage = shared.try_read().and_then(|realm| {
                    let usage = &realm.usage;
                    (realm.can_free_state() && !is_in_use(&realm, usage.get_idle_time(now_ms)))
                        .then(|| (usage.get_last_use_ms(), usage.get_byte_count()))
                });
                candidates.extend(usage.map(|usage| (usage, &**content, shared)));
            }
        }
        candidates.sort_unstable_by_key(|(usage, ..)| *usage);
        let mut cache_bytes: usize = candidates.iter().map(|((_, bytes), ..)| bytes).sum();
        let mut unsaved_contents = Vec::new();
        let has_room =
            |cache_bytes| self.get_used_bytes() <= max_bytes || cache_bytes <= min_cache_bytes;
        for ((last_use_ms, byte_count), content, shared) in &candidates {
            if has_room(cache_bytes) {
                return true;
            }
            match content.unload_state(shared, *last_use_ms) {
                Unloading::NeedsCheckpoint => unsaved_contents.push(content),
                Unloading::Finished => cache_bytes -= byte_count,
            }
        }
        if has_room(cache_bytes) {
            return true;
        }
        for content in unsaved_contents {
            content.states.is_checkpoint_awaited.store(true, Relaxed);
        }
        false
    }

    /// Enforces the target in the background. Only loads make that urgent.
    pub(crate) fn unload_excess_states(&self) {
        if self.is_above_target() {
            let load_age_ms = self.read_clock_ms().saturating_sub(self.last_load_ms.load(Relaxed));
            let is_loading = Duration::from_millis(load_age_ms) < 2 * MIN_IDLE_TIME;
            self.unload_states(0, if is_loading { MIN_IDLE_TIME } else { RELOAD_WINDOW });
        }
    }
}

enum Unloading {
    /// The state was unloaded, or has turned out to be in use.
    Finished,
    NeedsCheckpoint,
}

impl Realm {
    fn can_free_state(&self) -> bool {
        match &self.state {
            ResidentState::Loaded(_) => true,
            ResidentState::Unloaded(unloaded) => unloaded.partial.is_some() && !unloaded.is_large(),
        }
    }
}

impl Content {
    /// Frees the checkpointed states and the recent commits of the realms that have been unused for
    /// `idle_timeout`.
    pub fn unload_idle_realms(&self, idle_timeout: Duration) {
        let now_ms = self.states.budget.read_clock_ms();
        for shared in self.list_realms() {
            let mut realm = shared.write();
            let is_idle = realm.usage.get_idle_time(now_ms) >= idle_timeout;
            if is_idle {
                realm.recent_commits.clear();
            }
            let capacity = 2 * realm.recent_commits.len();
            realm.recent_commits.shrink_to(capacity);
            if is_idle && realm.can_free_state() {
                let last_use_ms = realm.usage.get_last_use_ms();
                drop(realm);
                self.unload_state(&shared, last_use_ms);
            }
        }
    }

    /// Frees the state of `shared`, unless it has been used after `last_use_ms`. It never waits for
    /// the realm's lock, since the caller may hold another realm's.
    fn unload_state(&self, shared: &SharedRealm, last_use_ms: u64) -> Unloading {
        let saved_sequence = self.changes.lock().saved_sequence;
        let Some(realm) = shared.try_read() else { return Unloading::Finished };
        let (head, change_sequence) = (*realm.get_head(), realm.change_sequence);
        let mut unloaded = match &realm.state {
            ResidentState::Loaded(_) if change_sequence > saved_sequence => {
                return Unloading::NeedsCheckpoint;
            }
            ResidentState::Loaded(state) => UnloadedState {
                members: list_member_fingerprints(self.store.get_key_hasher(), state),
                encoded_bytes: self.get_encoded_bytes(&head.realm),
                scanned_bytes: None,
                partial: None,
            },
            ResidentState::Unloaded(unloaded) => {
                UnloadedState { members: unloaded.members.clone(), partial: None, ..*unloaded }
            }
        };
        drop(realm);
        if unloaded.is_large() {
            // After an error, memory may hold the only intact copy.
            let Ok(partial) = self.decode_partial_state(&head) else { return Unloading::Finished };
            unloaded.partial = Some(partial);
        }
        if let Some(mut realm) = shared.try_write()
            && (realm.change_sequence, realm.usage.get_last_use_ms())
                == (change_sequence, last_use_ms)
            && (change_sequence <= saved_sequence || realm.get_loaded_state().is_none())
        {
            if realm.get_loaded_state().is_some() {
                realm.usage.previous_use_ms = last_use_ms;
            }
            let freed = std::mem::replace(&mut realm.state, ResidentState::Unloaded(unloaded));
            self.update_state_charge(&mut realm);
            drop((realm, freed));
        }
        Unloading::Finished
    }
}

impl Ledger {
    /// Returns whether a checkpoint would let states leave memory that exceed their budget.
    pub fn is_unloading_awaiting_checkpoint(&self) -> bool {
        self.shared.lock_content().states.is_checkpoint_awaited.load(Relaxed)
    }
}
