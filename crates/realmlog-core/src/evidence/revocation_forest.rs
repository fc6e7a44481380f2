//! An index of all known revocation logs, keyed by chain hash. Other branches of a forked log never
//! affect an answer.
//!
//! Recent entries are in memory. Older ones move to a [`RevocationArchive`], if there is one, which
//! changes no answer. See `journal/revocation-memory.md`.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::{EvidenceId, GrantId, OrganizationId};

use super::revocation_branches::{Branch, Branches, LogHandle};

/// Entries that stay in memory before they move to the archive together. They fill hash tables of
/// 2^14 slots and use 2.8 MB.
const MAX_RECENT_ENTRIES: usize = 14_000;
/// Results of each kind of archive lookup that stay in memory.
const MAX_CACHED_LOOKUPS: usize = 14_000;
const FILTER_WORD_COUNT: usize = 1 << 12;

/// A revocation entry and its position among all known logs.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct IndexedRevocation {
    /// The entry's evidence id.
    pub id: EvidenceId,
    pub organization: OrganizationId,
    pub grant: GrantId,
    pub log: LogHandle,
}

/// An extension of one [`crate::EvidenceCache`]'s memory. It starts empty and never loses an entry:
/// an implementation that cannot answer must not return.
pub trait RevocationArchive: Send + Sync {
    /// Adds `entries` without blocking. Lookups find them from now on.
    fn insert_entries(&self, entries: &[IndexedRevocation]);

    /// Like [`Self::insert_entries`], for the branches with the indexes from `first_index` on.
    fn insert_branches(&self, first_index: u32, branches: &[Branch]);

    /// Returns the branch with `index`.
    fn find_branch(&self, index: u32) -> Option<Branch>;

    /// Moves inserted entries and branches out of memory. It is called with no lock held, and may block.
    fn flush_entries(&self);

    /// Returns the log of the entry `id`.
    fn find_log(&self, id: &EvidenceId) -> Option<LogHandle>;

    /// Returns whether an entry of `organization` revokes `grant` and its log `is_selected`.
    fn has_revocation(
        &self,
        organization: &OrganizationId,
        grant: &GrantId,
        is_selected: &dyn Fn(LogHandle) -> bool,
    ) -> bool;
}

/// The three bits of a grant, all in one word of the filter of revoked grants.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FilterBits(u32);

impl FilterBits {
    pub fn new(grant: &GrantId) -> Self {
        Self(u32::from_le_bytes(grant.as_bytes().as_chunks().0[0]))
    }

    /// Returns the word index and the mask within that word.
    fn split(self) -> (usize, u64) {
        let select_bit = |shift: u32| 1 << ((self.0 >> shift) % u64::BITS);
        (
            (self.0 >> 18) as usize % FILTER_WORD_COUNT,
            select_bit(0) | select_bit(6) | select_bit(12),
        )
    }
}

/// The entries that are not in the archive.
struct RecentEntries {
    entries: Vec<IndexedRevocation>,
    /// For each entry, an earlier one of its organization that revokes the same grant.
    same_grant_indexes: Vec<Option<u32>>,
    handles: HashMap<EvidenceId, LogHandle>,
    last_indexes: HashMap<(OrganizationId, GrantId), u32>,
    /// Has the [`FilterBits`] of every entry set. It is small enough to stay in the CPU's cache.
    filter: Box<[u64; FILTER_WORD_COUNT]>,
}

impl Default for RecentEntries {
    fn default() -> Self {
        Self {
            entries: Vec::new(),
            same_grant_indexes: Vec::new(),
            handles: HashMap::default(),
            last_indexes: HashMap::default(),
            filter: Box::new([0; FILTER_WORD_COUNT]),
        }
    }
}

impl RecentEntries {
    fn insert_entry(&mut self, entry: IndexedRevocation) {
        let index =
            u32::try_from(self.entries.len()).expect("fewer than 2^32 entries fit in memory");
        self.entries.push(entry);
        self.same_grant_indexes
            .push(self.last_indexes.insert((entry.organization, entry.grant), index));
        self.handles.insert(entry.id, entry.log);
        let (word_index, mask) = FilterBits::new(&entry.grant).split();
        self.filter[word_index] |= mask;
    }

    fn list_revoking_logs(
        &self,
        organization: &OrganizationId,
        grant: &GrantId,
    ) -> impl Iterator<Item = LogHandle> {
        let last_index = self.last_indexes.get(&(*organization, *grant)).copied();
        std::iter::successors(last_index, |index| self.same_grant_indexes[*index as usize])
            .map(|index| self.entries[index as usize].log)
    }

    /// Keeps the allocations.
    fn clear(&mut self) {
        self.entries.clear();
        self.same_grant_indexes.clear();
        self.handles.clear();
        self.last_indexes.clear();
        self.filter.fill(0);
    }
}

#[derive(Default)]
pub(crate) struct RevocationForest {
    branches: Branches,
    recent: RecentEntries,
    archive: Option<Arc<dyn RevocationArchive>>,
    /// The number of times that entries have moved to the archive.
    archive_generation: u32,
    cached_handles: Mutex<HashMap<EvidenceId, LogHandle>>,
    /// Entries are unsigned, so a peer can add any number of forks that revoke one grant.
    cached_revocations: Mutex<HashMap<(LogHandle, GrantId), bool>>,
}

impl RevocationForest {
    pub fn with_archive(archive: Arc<dyn RevocationArchive>) -> Self {
        Self {
            branches: Branches::with_archive(archive.clone()),
            archive: Some(archive),
            ..Self::default()
        }
    }

    /// Returns the log whose `revocation_hash` is `hash`.
    pub fn get_handle(&self, hash: &EvidenceId) -> Option<LogHandle> {
        if *hash == EvidenceId::ZERO {
            return Some(LogHandle::EMPTY);
        }
        self.recent.handles.get(hash).copied().or_else(|| self.find_archived_handle(hash))
    }

    /// Returns whether `log` has `count` entries, all of `organization`.
    pub fn is_log_of(&self, log: LogHandle, organization: &OrganizationId, count: u64) -> bool {
        self.branches.is_log_of(log, organization, count)
    }

    /// Returns whether `log` equals or extends `prefix`.
    pub fn has_prefix(&self, log: LogHandle, prefix: LogHandle) -> bool {
        self.branches.has_prefix(log, prefix)
    }

    /// Adds consecutive entries of `organization` after the log `parent`, and returns the log of the
    /// last. `ids` has the evidence id of the entry of each of `grants`.
    pub fn insert_entries(
        &mut self,
        organization: OrganizationId,
        ids: &[EvidenceId],
        grants: &[GrantId],
        parent: LogHandle,
    ) -> LogHandle {
        ids.iter().zip(grants).fold(parent, |parent, (&id, &grant)| {
            if !self.branches.is_leaf(parent)
                && let Some(log) = self.get_handle(&id)
            {
                return log;
            }
            let log = self.branches.append_entry(parent, organization);
            self.recent.insert_entry(IndexedRevocation { id, organization, grant, log });
            log
        })
    }

    /// Returns the archive if the caller must flush it after releasing the forest.
    #[must_use]
    pub fn archive_excess_entries(&mut self) -> Option<Arc<dyn RevocationArchive>> {
        if self.recent.entries.len() < MAX_RECENT_ENTRIES {
            return None;
        }
        self.archive_recent_entries()
    }

    /// Returns `false` only if no entry in memory revokes a grant with these bits.
    pub fn has_filter_bits(&self, bits: FilterBits) -> bool {
        let (word_index, mask) = bits.split();
        self.recent.filter[word_index] & mask == mask
    }

    /// Returns a number that changes whenever the archive does. It is 0 for an empty archive.
    pub fn get_archive_generation(&self) -> u32 {
        self.archive_generation
    }

    /// Returns whether an archived entry of any log of `organization` revokes `grant`.
    pub fn is_grant_archived(&self, organization: &OrganizationId, grant: &GrantId) -> bool {
        self.get_used_archive()
            .is_some_and(|archive| archive.has_revocation(organization, grant, &|_| true))
    }

    pub fn contains_grant(&self, log: LogHandle, grant: &GrantId) -> bool {
        let organization = &self.branches.get_organization(log);
        let is_in_log = |entry| self.has_prefix(log, entry);
        let is_in_archive = |archive: &dyn RevocationArchive| {
            let read = || Some(archive.has_revocation(organization, grant, &is_in_log));
            read_through_cache(&self.cached_revocations, (log, *grant), read) == Some(true)
        };
        self.recent.list_revoking_logs(organization, grant).any(is_in_log)
            || self.get_used_archive().is_some_and(is_in_archive)
    }

    fn archive_recent_entries(&mut self) -> Option<Arc<dyn RevocationArchive>> {
        self.archive.as_ref()?.insert_entries(&self.recent.entries);
        self.recent.clear();
        self.archive_generation += 1;
        self.archive.clone()
    }

    fn get_used_archive(&self) -> Option<&dyn RevocationArchive> {
        self.archive.as_deref().filter(|_| self.archive_generation > 0)
    }

    fn find_archived_handle(&self, hash: &EvidenceId) -> Option<LogHandle> {
        let archive = self.get_used_archive()?;
        read_through_cache(&self.cached_handles, *hash, || archive.find_log(hash))
    }
}

pub(super) fn read_through_cache<Key: Eq + std::hash::Hash, Value: Copy>(
    cache: &Mutex<HashMap<Key, Value>>,
    key: Key,
    read: impl FnOnce() -> Option<Value>,
) -> Option<Value> {
    if let Some(value) = cache.lock().get(&key) {
        return Some(*value);
    }
    let value = read()?;
    let mut cache = cache.lock();
    if cache.len() >= MAX_CACHED_LOOKUPS {
        cache.clear();
    }
    cache.insert(key, value);
    Some(value)
}

#[cfg(test)]
pub(super) mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use realmlog_crypto::sha256;
    use realmlog_protocol::RevocationEntry;

    use super::*;

    #[derive(Default)]
    pub struct MemoryArchive {
        entries: Mutex<Vec<IndexedRevocation>>,
        branches: Mutex<HashMap<u32, Branch>>,
        /// The entries that an index by grant would have read.
        read_count: Mutex<usize>,
    }

    impl RevocationArchive for MemoryArchive {
        fn insert_branches(&self, first_index: u32, branches: &[Branch]) {
            self.branches.lock().extend((first_index..).zip(branches.iter().copied()));
        }

        fn find_branch(&self, index: u32) -> Option<Branch> {
            self.branches.lock().get(&index).copied()
        }

        fn insert_entries(&self, entries: &[IndexedRevocation]) {
            self.entries.lock().extend(entries);
        }

        fn flush_entries(&self) {}

        fn find_log(&self, id: &EvidenceId) -> Option<LogHandle> {
            self.entries.lock().iter().find(|entry| entry.id == *id).map(|entry| entry.log)
        }

        fn has_revocation(
            &self,
            _organization: &OrganizationId,
            grant: &GrantId,
            is_selected: &dyn Fn(LogHandle) -> bool,
        ) -> bool {
            self.entries
                .lock()
                .iter()
                .filter(|entry| entry.grant == *grant)
                .inspect(|_| *self.read_count.lock() += 1)
                .any(|entry| is_selected(entry.log))
        }
    }

    fn check_random_tree(fork_probability: f64, archive_probability: f64) {
        let mut rng = StdRng::seed_from_u64(1);
        let make_grant = |index: u8| GrantId(sha256(&[index]));
        let mut forest = RevocationForest::with_archive(Arc::new(MemoryArchive::default()));
        let mut logs: Vec<(EvidenceId, Vec<(usize, u8)>)> = vec![(EvidenceId::ZERO, Vec::new())];
        for index in 1..300_usize {
            let is_fork = rng.random_bool(fork_probability);
            let (previous, prefix) = &logs[if is_fork {
                rng.random_range(index.saturating_sub(9)..index)
            } else {
                index - 1
            }];
            let grant_index = rng.random_range(0..100);
            let log = [prefix.as_slice(), &[(index, grant_index)]].concat();
            let entry = RevocationEntry {
                organization: OrganizationId::ZERO,
                count: log.len() as u64,
                previous: *previous,
                grant: make_grant(grant_index),
            };
            let id = EvidenceId(sha256(&index.to_le_bytes()));
            let parent = forest.get_handle(previous).unwrap();
            forest.insert_entries(entry.organization, &[id], &[entry.grant], parent);
            let handle = forest.get_handle(&id);
            if rng.random_bool(archive_probability) {
                forest.archive_recent_entries();
            }
            forest.insert_entries(entry.organization, &[id], &[entry.grant], parent);
            assert_eq!(forest.get_handle(&id), handle, "a repeated entry keeps its handle");
            logs.push((id, log));
        }
        let logs: Vec<_> =
            logs.iter().map(|(id, log)| (forest.get_handle(id).unwrap(), log)).collect();
        for &(handle, log) in &logs {
            for &(other_handle, other) in &logs {
                assert_eq!(forest.has_prefix(handle, other_handle), log.starts_with(other));
            }
            for grant_index in 0..100 {
                let expected = log.iter().any(|(_, revoked)| *revoked == grant_index);
                assert_eq!(forest.contains_grant(handle, &make_grant(grant_index)), expected);
            }
        }
    }

    #[test]
    #[should_panic = "known issue: a lookup reads every fork"]
    fn lookup_does_not_read_every_fork() {
        let archive = Arc::new(MemoryArchive::default());
        let mut forest = RevocationForest::with_archive(archive.clone());
        let (grant, mut log) = (GrantId(sha256(b"revoked in each fork")), LogHandle::EMPTY);
        let mut previous = EvidenceId::ZERO;
        for count in 1..=1_000_u64 {
            let [id, _] = [GrantId(sha256(&count.to_le_bytes())), grant].map(|grant| {
                let entry =
                    RevocationEntry { organization: OrganizationId::ZERO, count, previous, grant };
                let id = EvidenceId(sha256(&realmlog_protocol::encode(&entry)));
                forest.insert_entries(entry.organization, &[id], &[grant], log);
                id
            });
            (previous, log) = (id, forest.get_handle(&id).unwrap());
        }
        forest.archive_recent_entries();

        assert!(!forest.contains_grant(log, &grant));
        assert!(*archive.read_count.lock() < 100, "known issue: a lookup reads every fork");
    }

    #[test]
    fn queries_match_explicit_logs_in_random_trees() {
        for fork_probability in [0.0, 0.05, 0.7] {
            check_random_tree(fork_probability, 0.0);
            check_random_tree(fork_probability, 0.03);
        }
    }
}
