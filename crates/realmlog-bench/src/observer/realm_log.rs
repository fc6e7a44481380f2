//! Everything that receipts and node feeds have said about one realm.

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use realmlog_protocol::{Basis, Hash};

use crate::model::Micros;

/// The organizations of a realm, as indexes.
#[derive(Clone, Debug, PartialEq, Eq, BorshDeserialize, BorshSerialize)]
pub struct RealmMembership {
    pub station: usize,
    /// All member organizations, the station included.
    pub organizations: Vec<usize>,
}

/// Which figures an event counts toward.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshDeserialize, BorshSerialize)]
pub enum EventClass {
    /// Throughput, latency and the commit fraction.
    Content,
    /// Latency and the commit fraction.
    Administration,
    /// None: the event is offered faster than it can commit, and needs only an answer.
    Backlog,
    /// None: the event must be rejected.
    Invalid,
}

/// One commit as first reported by a receipt or a node.
#[derive(Clone, Copy, Debug)]
pub struct ObservedCommit {
    /// Zero while only a later commit has been reported.
    pub state_digest: Hash,
    /// Zero until a node has reported the commit.
    pub entry_count: u32,
    /// When this commit or a later one was first reported.
    pub time: Micros,
}

/// One receipt.
#[derive(Clone, Copy, Debug, BorshDeserialize, BorshSerialize)]
pub struct ReceiptRecord {
    pub commit_number: u32,
    pub entry_index: u16,
    /// The signer's organization.
    pub organization: u16,
    /// See [`get_id_prefix`].
    pub event_id_prefix: u64,
    pub circle_id_prefix: u32,
    pub class: EventClass,
    pub scheduled_time: Micros,
    /// `None` if another part of a distributed run received the receipt.
    #[borsh(skip)]
    pub answer_time: Option<std::num::NonZeroU64>,
}

/// What the nodes of one organization have applied.
#[derive(Debug, Default)]
pub struct Replicas {
    /// For each commit, when the first node applied it.
    pub apply_times: Vec<Micros>,
    /// For each node, how many commits it reported on its latest feed connection.
    pub commit_counts: Vec<u64>,
}

/// The observed history of one realm.
#[derive(Debug, Default)]
pub struct RealmLog {
    /// `None` for a realm that the generator did not create. Only agreement is checked for it.
    pub membership: Option<RealmMembership>,
    /// Indexed by commit number. The last element always has a digest.
    pub commits: Vec<ObservedCommit>,
    pub receipts: Vec<ReceiptRecord>,
    /// By organization index.
    pub replicas: HashMap<usize, Replicas>,
}

/// Returns the first 8 bytes of an id. A circle's prefix is the last 4 of them.
pub fn get_id_prefix(id: &[u8; 32]) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| id[index]))
}

impl RealmLog {
    /// Records a commit. Returns `false` if an earlier report of that commit differs.
    /// An `entry_count` of 0 means that the source does not know it.
    #[must_use]
    pub fn record_commit(&mut self, commit: Basis, entry_count: u32, time: Micros) -> bool {
        let index = commit.commit_number as usize;
        if self.commits.len() <= index {
            self.commits.resize(
                index + 1,
                ObservedCommit { state_digest: Hash::ZERO, entry_count: 0, time },
            );
        }
        let known = &mut self.commits[index];
        if known.state_digest == Hash::ZERO {
            known.state_digest = commit.state_digest;
        }
        if known.entry_count == 0 {
            known.entry_count = entry_count;
        }
        known.state_digest == commit.state_digest
            && (entry_count == 0 || known.entry_count == entry_count)
    }

    /// Records that a node has applied the first `commit_count` commits.
    pub fn record_progress(
        &mut self,
        organization: usize,
        node: usize,
        commit_count: u64,
        time: Micros,
    ) {
        let replicas = self.replicas.entry(organization).or_default();
        if replicas.apply_times.len() < commit_count as usize {
            replicas.apply_times.resize(commit_count as usize, time);
        }
        if replicas.commit_counts.len() <= node {
            replicas.commit_counts.resize(node + 1, 0);
        }
        replicas.commit_counts[node] = commit_count;
    }

    /// Returns for each commit when the first node of `organization` applied it.
    pub fn get_apply_times(&self, organization: usize) -> &[Micros] {
        self.replicas.get(&organization).map_or(&[], |replicas| &replicas.apply_times)
    }

    /// Returns how many commits a node has applied.
    pub fn get_commit_count(&self, organization: usize, node: usize) -> u64 {
        self.replicas
            .get(&organization)
            .and_then(|replicas| replicas.commit_counts.get(node))
            .copied()
            .unwrap_or(0)
    }

    /// Returns the head as of `time`, but no commit before `min_commit_number`.
    pub fn find_basis(&self, time: Micros, min_commit_number: u64) -> Basis {
        let head_number =
            self.commits.partition_point(|commit| commit.time <= time).saturating_sub(1);
        let mut numbers = head_number.max(min_commit_number as usize)..self.commits.len();
        let number = numbers.find(|number| self.commits[*number].state_digest != Hash::ZERO);
        number.map_or(Basis::ZERO, |number| Basis {
            commit_number: number as u64,
            state_digest: self.commits[number].state_digest,
        })
    }

    /// Returns the highest commit reported so far.
    pub fn get_head(&self) -> Basis {
        self.find_basis(Micros::MAX, 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn basis_is_the_head_at_the_given_time_and_always_has_a_digest() {
        let mut log = RealmLog::default();
        for (commit_number, time) in [(0, 10), (1, 20), (4, 50)] {
            assert!(log.record_commit(
                Basis { commit_number, state_digest: Hash([7; 32]) },
                1,
                time
            ));
        }
        let find_number =
            |time, min_commit_number| log.find_basis(time, min_commit_number).commit_number;
        assert_eq!([find_number(0, 0), find_number(49, 0), find_number(50, 0)], [0, 1, 4]);
        assert_eq!([find_number(0, 1), find_number(0, 2)], [1, 4]);
    }
}
