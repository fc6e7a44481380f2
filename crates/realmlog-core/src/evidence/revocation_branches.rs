//! The shape of all known revocation logs, without their entries.
//!
//! A dishonest organization can show different logs to different realms, so the entries form a
//! tree. A branch is a path in it that was appended without a fork: an honest organization has one,
//! whatever the length of its log.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::OrganizationId;

/// A log's last entry. It has a meaning only in the cache that made it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LogHandle {
    branch_index: u32,
    count: u32,
}

impl LogHandle {
    pub(super) const EMPTY: Self = Self { branch_index: 0, count: 0 };
}

struct Branch {
    organization: OrganizationId,
    /// The log before this branch's first entry.
    base: LogHandle,
    last_count: u32,
    /// The number of branches above this one.
    depth: u32,
    /// An ancestor at a skew-binary distance, which makes ancestor search logarithmic.
    jump_index: u32,
}

pub(super) struct Branches(Vec<Branch>);

impl Default for Branches {
    fn default() -> Self {
        let (organization, base) = (OrganizationId::ZERO, LogHandle::EMPTY);
        Self(vec![Branch { organization, base, last_count: 0, depth: 0, jump_index: 0 }])
    }
}

impl Branches {
    pub fn get_organization(&self, log: LogHandle) -> &OrganizationId {
        &self.get_branch(log.branch_index).organization
    }

    /// Returns whether `log` has `count` entries, all of `organization`.
    pub fn is_log_of(&self, log: LogHandle, organization: &OrganizationId, count: u64) -> bool {
        u64::from(log.count) == count && (count == 0 || self.get_organization(log) == organization)
    }

    /// Returns whether `log` has an entry and no known log extends it.
    pub fn is_leaf(&self, log: LogHandle) -> bool {
        log.count > 0 && self.get_branch(log.branch_index).last_count == log.count
    }

    /// Returns the handle of a new entry of `organization` after the log `parent`.
    pub fn append_entry(&mut self, parent: LogHandle, organization: OrganizationId) -> LogHandle {
        let count = parent.count.checked_add(1).expect("a log of 2^32 entries cannot be fetched");
        if self.is_leaf(parent) {
            self.0[parent.branch_index as usize].last_count = count;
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
        let branch_index =
            u32::try_from(self.0.len()).expect("fewer than 2^32 branches fit in memory");
        self.0.push(branch);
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

    fn get_branch(&self, branch_index: u32) -> &Branch {
        &self.0[branch_index as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic = "known issue: each fork stays in memory"]
    fn memory_of_forks_is_bounded() {
        let mut branches = Branches::default();
        for _ in 0..1_000_000 {
            branches.append_entry(LogHandle::EMPTY, OrganizationId::ZERO);
        }
        let byte_count = size_of_val(branches.0.as_slice());
        assert!(byte_count < 16 << 20, "known issue: each fork stays in memory");
    }
}
