//! An index of all known revocation logs, keyed by chain hash.
//!
//! A dishonest organization can show different logs to different realms, so the entries form a
//! tree. A log is the path from the root to one node, and other branches never affect an answer.

use foldhash::HashMap;
use realmlog_protocol::{EvidenceId, GrantId, OrganizationId, RevocationEntry};

/// The index of a log's last entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LogHandle(u32);

impl LogHandle {
    const EMPTY: Self = Self(0);
}

const FILTER_WORD_COUNT: usize = 1 << 12;

/// The position of a grant in the filter of revoked grants.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FilterBit(u32);

impl FilterBit {
    pub fn new(grant: &GrantId) -> Self {
        let [first, second, third, ..] = *grant.as_bytes();
        Self(u32::from_le_bytes([first, second, third, 0]) % (FILTER_WORD_COUNT as u32 * u64::BITS))
    }

    /// Returns the word index and the mask within that word.
    fn split(self) -> (usize, u64) {
        ((self.0 / u64::BITS) as usize, 1 << (self.0 % u64::BITS))
    }
}

#[derive(Clone, Copy, Debug)]
struct Node {
    count: u32,
    organization_index: u32,
    parent: LogHandle,
    /// An ancestor at a skew-binary distance, which makes ancestor search logarithmic.
    jump: LogHandle,
    /// Another entry of this organization that revokes the same grant, or `EMPTY`.
    same_grant: LogHandle,
}

#[derive(Debug)]
pub(crate) struct RevocationForest {
    nodes: Vec<Node>,
    handles: HashMap<EvidenceId, LogHandle>,
    organization_indexes: HashMap<OrganizationId, u32>,
    /// The first node of each `same_grant` list.
    revocations: HashMap<(u32, GrantId), LogHandle>,
    /// Has the [`FilterBit`] of every revoked grant set. It is small enough to stay in the CPU's cache.
    filter: Box<[u64; FILTER_WORD_COUNT]>,
}

impl Default for RevocationForest {
    fn default() -> Self {
        let empty = LogHandle::EMPTY;
        let root = Node {
            count: 0,
            organization_index: u32::MAX,
            parent: empty,
            jump: empty,
            same_grant: empty,
        };
        Self {
            nodes: vec![root],
            handles: HashMap::default(),
            organization_indexes: HashMap::default(),
            revocations: HashMap::default(),
            filter: Box::new([0; FILTER_WORD_COUNT]),
        }
    }
}

impl RevocationForest {
    /// Returns the log whose `revocation_hash` is `hash`.
    pub fn get_handle(&self, hash: &EvidenceId) -> Option<LogHandle> {
        if *hash == EvidenceId::ZERO {
            Some(LogHandle::EMPTY)
        } else {
            self.handles.get(hash).copied()
        }
    }

    /// Returns whether `log` has `count` entries, all of `organization`.
    pub fn is_log_of(&self, log: LogHandle, organization: &OrganizationId, count: u64) -> bool {
        let node = self.get_node(log);
        u64::from(node.count) == count
            && (count == 0
                || self.organization_indexes.get(organization) == Some(&node.organization_index))
    }

    /// Adds `entry`, whose evidence id is `id`, after the log `parent`.
    pub fn insert_entry(&mut self, id: EvidenceId, entry: &RevocationEntry, parent: LogHandle) {
        if self.handles.contains_key(&id) {
            return;
        }
        let handle = LogHandle(
            u32::try_from(self.nodes.len()).expect("fewer than 2^32 entries fit in memory"),
        );
        let next_index = self.organization_indexes.len() as u32;
        let organization_index =
            *self.organization_indexes.entry(entry.organization).or_insert(next_index);
        let same_grant = self
            .revocations
            .insert((organization_index, entry.grant), handle)
            .unwrap_or(LogHandle::EMPTY);

        let parent_node = self.get_node(parent);
        let first_jump = self.get_node(parent_node.jump);
        let second_jump = self.get_node(first_jump.jump);
        let has_equal_jumps =
            parent_node.count - first_jump.count == first_jump.count - second_jump.count;
        let jump = if has_equal_jumps { first_jump.jump } else { parent };

        self.nodes.push(Node {
            count: parent_node.count + 1,
            organization_index,
            parent,
            jump,
            same_grant,
        });
        self.handles.insert(id, handle);
        let (word_index, mask) = FilterBit::new(&entry.grant).split();
        self.filter[word_index] |= mask;
    }

    /// Returns whether `log` equals or extends `prefix`.
    pub fn has_prefix(&self, mut log: LogHandle, prefix: LogHandle) -> bool {
        let prefix_count = self.get_node(prefix).count;
        if prefix_count == 0 {
            return true;
        }
        loop {
            let node = self.get_node(log);
            if node.count <= prefix_count {
                return log == prefix;
            }
            log = if self.get_node(node.jump).count >= prefix_count {
                node.jump
            } else {
                node.parent
            };
        }
    }

    /// Returns `false` only if no log holds a grant with this bit.
    pub fn is_filter_bit_set(&self, bit: FilterBit) -> bool {
        let (word_index, mask) = bit.split();
        self.filter[word_index] & mask != 0
    }

    pub fn contains_grant(&self, log: LogHandle, grant: &GrantId) -> bool {
        let first = self.revocations.get(&(self.get_node(log).organization_index, *grant)).copied();
        let get_next = |entry: &LogHandle| {
            Some(self.get_node(*entry).same_grant).filter(|next| *next != LogHandle::EMPTY)
        };
        std::iter::successors(first, get_next).any(|entry| self.has_prefix(log, entry))
    }

    fn get_node(&self, handle: LogHandle) -> Node {
        self.nodes[handle.0 as usize]
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use realmlog_crypto::sha256;

    use super::*;

    #[test]
    fn queries_match_explicit_logs_in_a_random_tree() {
        let mut rng = StdRng::seed_from_u64(1);
        let make_grant = |index: u8| GrantId(sha256(&[index]));
        let mut forest = RevocationForest::default();
        let mut logs: Vec<Vec<(usize, u8)>> = vec![Vec::new()];
        for index in 1..300_usize {
            let parent = if rng.random_bool(0.95) { index - 1 } else { rng.random_range(0..index) };
            let grant_index = rng.random_range(0..100);
            let log = [logs[parent].as_slice(), &[(index, grant_index)]].concat();
            let entry = RevocationEntry {
                organization: OrganizationId::ZERO,
                count: log.len() as u64,
                previous: EvidenceId::ZERO,
                grant: make_grant(grant_index),
            };
            forest.insert_entry(
                EvidenceId(sha256(&index.to_le_bytes())),
                &entry,
                LogHandle(parent as u32),
            );
            logs.push(log);
        }
        for (handle, log) in (0..).map(LogHandle).zip(&logs) {
            for (other_handle, other) in (0..).map(LogHandle).zip(&logs) {
                assert_eq!(forest.has_prefix(handle, other_handle), log.starts_with(other));
            }
            for grant_index in 0..100 {
                let expected = log.iter().any(|(_, revoked)| *revoked == grant_index);
                assert_eq!(forest.contains_grant(handle, &make_grant(grant_index)), expected);
            }
        }
    }
}
