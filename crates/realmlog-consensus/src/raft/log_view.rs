//! The log as raft-rs sees it: indexes and terms, without content.
//!
//! A raft-rs term is a whole [`Ballot`], so each term has one possible candidate. A raft-rs index is
//! one more than this crate's, which starts at zero: it equals the end of the range through that entry.

use std::sync::Arc;

use raft_rs::eraftpb::{self, HardState, Snapshot};
use raft_rs::{GetEntriesContext, RaftState, Storage, StorageError};

use crate::records::{Ballot, INCARNATION_BITS, LogId, get_incarnation, get_next_index};
use crate::wal::Wal;

/// The most entries that raft-rs passes to a follower's link at a time.
const MAX_ENTRY_COUNT: u64 = 256;

/// Preserves the order of ballots. The incarnation number identifies the leader without its node index.
pub(super) fn encode_term(ballot: Ballot) -> u64 {
    let base = ballot.term.checked_mul(1 << INCARNATION_BITS);
    base.expect("a station has fewer than 2^27 terms") | get_incarnation(ballot.leader)
}

/// Returns the term of `log_id`, or zero for the position before the first entry.
pub(super) fn encode_log_term(log_id: Option<LogId>) -> u64 {
    log_id.map_or(0, |log_id| encode_term(log_id.ballot))
}

pub(super) fn create_entry_header(log_id: LogId) -> eraftpb::Entry {
    let (term, index) = (encode_term(log_id.ballot), log_id.index + 1);
    eraftpb::Entry { term, index, ..Default::default() }
}

pub(super) fn create_snapshot_header(last: Option<LogId>) -> Snapshot {
    let mut snapshot = Snapshot::default();
    let metadata = snapshot.mut_metadata();
    (metadata.index, metadata.term) = (get_next_index(last), encode_log_term(last));
    snapshot
}

/// Never reads the disk. The log changes only under the lock that raft-rs runs under.
pub(super) struct LogView(pub Arc<Wal>);

impl Storage for LogView {
    /// The configuration is set afterwards.
    fn initial_state(&self) -> raft_rs::Result<RaftState> {
        let hard_state = self.0.read_state(|state| HardState {
            term: state.vote.map_or(0, |vote| encode_term(vote.ballot)),
            vote: state.vote.map_or(0, |vote| vote.ballot.leader),
            commit: get_next_index(state.committed).max(get_next_index(state.purged)),
            ..HardState::default()
        });
        Ok(RaftState { hard_state, ..RaftState::default() })
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        _max_size: impl Into<Option<u64>>,
        _context: GetEntriesContext,
    ) -> raft_rs::Result<Vec<eraftpb::Entry>> {
        let read_header = |end| self.0.get_id_before(end).flatten().map(create_entry_header);
        let headers = (low..high.min(low + MAX_ENTRY_COUNT)).map(read_header);
        Ok(headers.collect::<Option<_>>().ok_or(StorageError::Compacted)?)
    }

    fn term(&self, index: u64) -> raft_rs::Result<u64> {
        Ok(encode_log_term(self.0.get_id_before(index).ok_or(StorageError::Compacted)?))
    }

    fn first_index(&self) -> raft_rs::Result<u64> {
        Ok(self.0.read_state(|state| get_next_index(state.purged)) + 1)
    }

    fn last_index(&self) -> raft_rs::Result<u64> {
        Ok(self.0.read_state(|state| get_next_index(state.last)))
    }

    /// The transfer sends the last checkpoint, which covers at least the purged entries.
    fn snapshot(&self, _request_index: u64, _to: u64) -> raft_rs::Result<Snapshot> {
        Ok(create_snapshot_header(self.0.read_state(|state| state.purged)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::{SEED_LEADER, generate_raft_id};

    #[test]
    fn terms_have_the_order_of_their_ballots() {
        let leaders = Vec::from_iter((0..9).map(generate_raft_id).chain([SEED_LEADER]));
        let list_ballots = |term| leaders.iter().map(move |&leader| Ballot { term, leader });
        let mut ballots = Vec::from_iter([1, 2, (1 << 27) - 1].into_iter().flat_map(list_ballots));
        ballots.sort();
        assert!(ballots.is_sorted_by(|low, high| encode_term(*low) < encode_term(*high)));
    }
}
