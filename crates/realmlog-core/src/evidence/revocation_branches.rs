//! The shape of all known revocation logs, without their entries.
//!
//! A dishonest organization can show different logs to different realms, so the entries form a
//! tree. A branch is a path in it that was appended without a fork: an honest organization has one,
//! whatever the length of its log.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::OrganizationId;

use super::revocation_forest::{RevocationArchive, read_through_cache};

/// The first branches never leave memory, so logs without forks need no archive lookup.
const RESIDENT_BRANCH_COUNT: usize = 1 << 14;
/// Later branches that stay in memory before they move to the archive together.
const MAX_RECENT_BRANCHES: usize = 1 << 14;

/// A log's last entry. It has a meaning only in the cache that made it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LogHandle {
    branch_index: u32,
    count: u32,
}

impl LogHandle {
    pub(super) const EMPTY: Self = Self { branch_index: 0, count: 0 };
}

/// Consecutive entries of one log. It has a meaning only in the cache that made it.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Branch {
    organization: OrganizationId,
    /// The log before this branch's first entry.
    base: LogHandle,
    last_count: u32,
    /// The number of branches above this one.
    depth: u32,
    /// An ancestor at a skew-binary distance, which makes ancestor search logarithmic.
    jump_index: u32,
}

pub(super) struct Branches {
    /// The resident branches, and then those after the archived ones.
    in_memory: Vec<Branch>,
    archived_count: usize,
    archive: Option<Arc<dyn RevocationArchive>>,
    cached_branches: Mutex<HashMap<u32, Branch>>,
}

impl Default for Branches {
    fn default() -> Self {
        let (organization, base) = (OrganizationId::ZERO, LogHandle::EMPTY);
        Self {
            in_memory: vec![Branch { organization, base, last_count: 0, depth: 0, jump_index: 0 }],
            archived_count: 0,
            archive: None,
            cached_branches: Mutex::default(),
        }
    }
}

impl Branches {
    pub fn with_archive(archive: Arc<dyn RevocationArchive>) -> Self {
        Self { archive: Some(archive), ..Self::default() }
    }

    pub fn get_organization(&self, log: LogHandle) -> OrganizationId {
        self.get_branch(log.branch_index).organization
    }

    /// Returns whether `log` has `count` entries, all of `organization`.
    pub fn is_log_of(&self, log: LogHandle, organization: &OrganizationId, count: u64) -> bool {
        u64::from(log.count) == count && (count == 0 || self.get_organization(log) == *organization)
    }

    /// Returns whether `log` has an entry and ends a branch in memory. An archived branch cannot grow.
    pub fn is_leaf(&self, log: LogHandle) -> bool {
        let index = self.get_memory_index(log.branch_index);
        log.count > 0 && index.is_some_and(|index| self.in_memory[index].last_count == log.count)
    }

    /// Returns the handle of a new entry of `organization` after the log `parent`.
    pub fn append_entry(&mut self, parent: LogHandle, organization: OrganizationId) -> LogHandle {
        let count = parent.count.checked_add(1).expect("a log of 2^32 entries cannot be fetched");
        if self.is_leaf(parent)
            && let Some(index) = self.get_memory_index(parent.branch_index)
        {
            self.in_memory[index].last_count = count;
            return LogHandle { count, ..parent };
        }
        let parent_branch = self.get_branch(parent.branch_index);
        let first_jump = self.get_branch(parent_branch.jump_index);
        let second_jump = self.get_branch(first_jump.jump_index);
        let has_equal_jumps =
            parent_branch.depth - first_jump.depth == first_jump.depth - second_jump.depth;
        let branch = Branch {
            organization,
            base: parent,
            last_count: count,
            depth: parent_branch.depth + 1,
            jump_index: if has_equal_jumps { first_jump.jump_index } else { parent.branch_index },
        };
        let branch_index = u32::try_from(self.in_memory.len() + self.archived_count)
            .expect("the evidence quota admits fewer than 2^32 branches");
        if let Some(archive) = &self.archive
            && self.in_memory.len() == RESIDENT_BRANCH_COUNT + MAX_RECENT_BRANCHES
        {
            let first_index = branch_index - MAX_RECENT_BRANCHES as u32;
            archive.insert_branches(first_index, &self.in_memory[RESIDENT_BRANCH_COUNT..]);
            self.in_memory.truncate(RESIDENT_BRANCH_COUNT);
            self.archived_count += MAX_RECENT_BRANCHES;
        }
        self.in_memory.push(branch);
        LogHandle { branch_index, count }
    }

    /// Returns whether `log` equals or extends `prefix`.
    pub fn has_prefix(&self, mut log: LogHandle, prefix: LogHandle) -> bool {
        if prefix.count == 0 {
            return true;
        }
        let prefix_depth = self.get_branch(prefix.branch_index).depth;
        let mut branch = self.get_branch(log.branch_index);
        while branch.depth > prefix_depth {
            let jump = self.get_branch(branch.jump_index);
            if jump.depth > prefix_depth {
                branch = jump;
            } else {
                log = branch.base;
                branch = self.get_branch(log.branch_index);
            }
        }
        log.branch_index == prefix.branch_index && log.count >= prefix.count
    }

    /// Returns `None` for an archived branch.
    fn get_memory_index(&self, branch_index: u32) -> Option<usize> {
        match branch_index as usize {
            index @ ..RESIDENT_BRANCH_COUNT => Some(index),
            index if index < RESIDENT_BRANCH_COUNT + self.archived_count => None,
            index => Some(index - self.archived_count),
        }
    }

    fn get_branch(&self, branch_index: u32) -> Branch {
        if let Some(index) = self.get_memory_index(branch_index) {
            return self.in_memory[index];
        }
        let read = || self.archive.as_ref()?.find_branch(branch_index);
        read_through_cache(&self.cached_branches, branch_index, read)
            .expect("an archive loses no branch")
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::super::revocation_forest::tests::MemoryArchive;
    use super::*;

    #[test]
    fn memory_of_forks_is_bounded() {
        let mut branches = Branches::with_archive(Arc::new(MemoryArchive::default()));
        for _ in 0..1_000_000 {
            branches.append_entry(LogHandle::EMPTY, OrganizationId::ZERO);
        }
        let byte_count = size_of_val(branches.in_memory.as_slice());
        assert!(byte_count < 16 << 20, "the branches use {byte_count} bytes");
    }

    #[test]
    fn archived_branches_change_no_prefix_relation() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut trees =
            [Branches::default(), Branches::with_archive(Arc::new(MemoryArchive::default()))];
        let (mut logs, mut parent_indexes) = (vec![[LogHandle::EMPTY; 2]], vec![0]);
        for index in 1..200_000 {
            let parent_index = rng.random_range(index / 2..index);
            let parent = logs[parent_index];
            logs.push(
                [0, 1].map(|tree| trees[tree].append_entry(parent[tree], OrganizationId::ZERO)),
            );
            parent_indexes.push(parent_index);
        }
        assert!(trees[1].archived_count > MAX_RECENT_BRANCHES);

        for (index, log) in logs.iter().enumerate() {
            let ancestor_index =
                (0..rng.random_range(0..9)).fold(index, |index, _| parent_indexes[index]);
            for other in [logs[ancestor_index], logs[ancestor_index.saturating_sub(1)]] {
                let [expected, actual] = [0, 1].map(|tree| {
                    let (branches, log, other) = (&trees[tree], log[tree], other[tree]);
                    (branches.has_prefix(log, other), branches.has_prefix(other, log))
                });
                assert_eq!(actual, expected);
            }
        }
    }
}
