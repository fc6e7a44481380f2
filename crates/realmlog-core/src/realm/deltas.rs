//! State deltas: the effect of commits on a state, which a trusting node applies without the rules.

use borsh::BorshDeserialize;
use foldhash::{HashSet, HashSetExt};
use realmlog_protocol::{
    CommitHeader, Hash, Rejection, StateKey, StateValue, Timestamp, reject, require,
};

use super::{History, RealmState, RunJob};
use crate::{CommitError, Head, VerifiedCommit};

/// The effect of consecutive commits on a realm's state.
#[derive(Clone, Debug, Default)]
pub struct StateDelta {
    /// The hash of each commit.
    pub commit_hashes: Vec<Hash>,
    /// What [`RealmState::apply_commit_recording_writes`] has recorded for them, concatenated.
    pub writes: Vec<u8>,
    /// The last commit's timestamp.
    pub timestamp: Timestamp,
    /// The last commit's hash over its entries.
    pub entries_hash: Hash,
    /// The entries in the log through the last commit.
    pub event_count: u64,
    /// Whether the last commit changes settings, circles or members. No earlier one may.
    pub has_authority_change: bool,
}

impl RealmState {
    /// Like [`Self::apply_commit`], and appends the commit's map writes to `writes` if it is valid.
    pub fn apply_commit_recording_writes(
        &mut self,
        commit: &VerifiedCommit,
        history: &impl History,
        writes: &mut Vec<u8>,
    ) -> Result<(), CommitError> {
        let commits = std::slice::from_ref(commit);
        Self::apply_run(RunJob { state: self, commits, history, writes: Some(writes) })
            .failure
            .map_or(Ok(()), Err)
    }

    /// Applies `delta`, and checks that the resulting state has the digest that the last commit
    /// hashes. After an error the state must not be used.
    pub fn apply_delta(&mut self, delta: &StateDelta) -> Result<(), Rejection> {
        let Some((&expected_hash, earlier_hashes)) = delta.commit_hashes.split_last() else {
            return Ok(());
        };
        self.apply_writes(&delta.writes)?;
        earlier_hashes.iter().for_each(|hash| self.log.commit_hashes.append(*hash));
        let map_root = self.map.compute_root();
        let head = self.log.compute_next_head(delta.timestamp, delta.entries_hash, 0, map_root);
        let previous_hash = earlier_hashes.last().copied().unwrap_or(head.header.previous_hash);
        let header = CommitHeader { previous_hash, ..head.header };
        let hash = header.compute_hash();
        require!(
            hash == expected_hash,
            WrongStateDigest,
            "the state delta gives commit {} of realm {} the hash {hash}, expected {expected_hash}",
            header.number,
            header.realm
        );
        let head = Head { header, hash, event_count: delta.event_count, ..head };
        self.log.commit_hashes.append(hash);
        self.advance_head(head, delta.has_authority_change);
        Ok(())
    }

    /// Applies the last write of each key in `input`.
    fn apply_writes(&mut self, mut input: &[u8]) -> Result<(), Rejection> {
        let build_error = |error| reject!(WrongStateDigest, "a map write is malformed: {error}");
        let mut writes = Vec::new();
        while !input.is_empty() {
            let start = input;
            let key = StateKey::deserialize(&mut input).map_err(build_error)?;
            let key_bytes = &start[..start.len() - input.len()];
            let value = Option::<StateValue>::deserialize(&mut input).map_err(build_error)?;
            writes.push((key_bytes, Some((key, value))));
        }
        let mut later_keys = HashSet::with_capacity(writes.len());
        for (key_bytes, write) in writes.iter_mut().rev() {
            write.take_if(|_| !later_keys.insert(*key_bytes));
        }
        for (key, value) in writes.into_iter().filter_map(|(_, write)| write) {
            require!(
                self.is_applicable_write(&key, value.as_ref()),
                WrongStateDigest,
                "{value:?} cannot be written under {key:?}"
            );
            self.map.replace(key, value);
        }
        Ok(())
    }

    fn is_applicable_write(&self, key: &StateKey, value: Option<&StateValue>) -> bool {
        match (key, value) {
            (StateKey::Settings, Some(StateValue::Settings(_)))
            | (StateKey::Frontier(_), Some(StateValue::Frontier(_))) => true,
            (StateKey::Circle(id), Some(StateValue::Circle(_))) => self.get_circle(id).is_none(),
            (StateKey::Member(id, _), None | Some(StateValue::Member(_)))
            | (StateKey::Record(id, _), None | Some(StateValue::Record(_))) => {
                self.get_circle(id).is_some()
            }
            _ => false,
        }
    }
}
