//! State deltas: the effect of commits on a state, which a trusting node applies without the rules.

use borsh::BorshDeserialize;
use foldhash::{HashSet, HashSetExt};
use realmlog_crypto::{HashPlan, PlannedRange};
use realmlog_protocol::{
    CommitHeader, Hash, Rejection, StateKey, StateValue, Timestamp, reject, require,
};

use super::{
    RealmState,
    leaf_update::{EncodedWrite, hash_writes},
    state_map::StateMap,
    write_log::TYPICAL_WRITE_BYTES,
};
use crate::Head;

/// The effect of consecutive commits on a realm's state.
#[derive(Clone, Debug, Default)]
pub struct StateDelta {
    /// The hash of each commit.
    pub commit_hashes: Vec<Hash>,
    /// What [`RunJob::writes`] has received for them, concatenated.
    pub writes: Vec<u8>,
    /// The last commit's timestamp.
    pub timestamp: Timestamp,
    /// The last commit's hash over its entries.
    pub entries_hash: Hash,
    /// The entries in the log through the last commit.
    pub event_count: u64,
    /// Whether the last commit has an authority change. No earlier one may.
    pub has_authority_change: bool,
}

impl RealmState {
    /// Applies `delta`, and checks that the resulting state has the digest that the last commit
    /// hashes. After an error the state must not be used.
    pub fn apply_delta(&mut self, delta: &StateDelta) -> Result<(), Rejection> {
        let Some((&expected_hash, earlier_hashes)) = delta.commit_hashes.split_last() else {
            return Ok(());
        };
        self.apply_writes(&delta.writes)?;
        let map_root = self.compute_roots(earlier_hashes);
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

    /// Appends `commit_hashes` to the mountain range and returns the root of the map.
    fn compute_roots(&mut self, commit_hashes: &[Hash]) -> Hash {
        let mut plan = HashPlan::with_capacity(4 * (commit_hashes.len() + 4));
        let mut range = PlannedRange::new(&self.log.commit_hashes);
        range.plan_appends(&self.log.commit_hashes, commit_hashes, &mut plan);
        let map_root = self.map.plan_root(&mut plan);
        let results = plan.evaluate();
        range.finish(&mut self.log.commit_hashes, &results);
        self.map.finish_plan(&results);
        results[map_root]
    }

    /// Applies the last write of each key in `input`.
    fn apply_writes(&mut self, mut input: &[u8]) -> Result<(), Rejection> {
        let build_error = |error| reject!(WrongStateDigest, "a map write is malformed: {error}");
        let mut writes = Vec::with_capacity(input.len().div_ceil(TYPICAL_WRITE_BYTES));
        while !input.is_empty() {
            let start = input;
            let key = StateKey::deserialize(&mut input).map_err(build_error)?;
            let key_bytes = &start[..start.len() - input.len()];
            let value = Option::<StateValue>::deserialize(&mut input).map_err(build_error)?;
            let value_bytes = &start[key_bytes.len()..start.len() - input.len()];
            writes.push((EncodedWrite { key: key_bytes, value: value_bytes }, Some((key, value))));
        }
        let mut later_keys = HashSet::with_capacity(writes.len());
        for (encoding, write) in writes.iter_mut().rev() {
            write.take_if(|_| !later_keys.insert(encoding.key));
        }
        let mut encodings = Vec::with_capacity(later_keys.len());
        for (encoding, write) in &mut writes {
            let Some((key, value)) = write.take() else { continue };
            require!(
                self.is_applicable_write(&key, value.as_ref()),
                WrongStateDigest,
                "{value:?} cannot be written under {key:?}"
            );
            self.map.replace_indexed(key, value);
            encodings.push(*encoding);
        }
        let updates = hash_writes(encodings.iter().copied());
        StateMap::prefetch_leaves([(&self.map, updates.as_slice())].into_iter());
        self.map.update_leaves(&updates);
        Ok(())
    }

    fn is_applicable_write(&self, key: &StateKey, value: Option<&StateValue>) -> bool {
        match (key, value) {
            (StateKey::Settings, Some(StateValue::Settings(_)))
            | (StateKey::Generation, Some(StateValue::Generation(_)))
            | (StateKey::Frontier(_), Some(StateValue::Frontier(_))) => true,
            (StateKey::IdempotencyKey(..), None | Some(StateValue::IdempotencyKey(_)))
            | (StateKey::Protection(..), None | Some(StateValue::Protection(_)))
            | (StateKey::Reservation(..), None | Some(StateValue::Reservation(_)))
            | (StateKey::MaxHold(_), Some(StateValue::MaxHold(_)))
            | (StateKey::Task(..), None | Some(StateValue::Task(_))) => true,
            (StateKey::Circle(id), Some(StateValue::Circle(_))) => self.get_circle(id).is_none(),
            (StateKey::Member(id, _), None | Some(StateValue::Member(_)))
            | (StateKey::Record(id, _), None | Some(StateValue::Record(_))) => {
                self.get_circle(id).is_some()
            }
            _ => false,
        }
    }
}
