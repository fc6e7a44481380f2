//! Idempotency keys: their index, their part of rules V7 and V9, and their effect.

use realmlog_protocol::limits::{
    IDEMPOTENCY_WINDOW_MILLISECONDS, MAX_IDEMPOTENCY_KEYS, MAX_SWEPT_IDEMPOTENCY_KEYS,
};
use realmlog_protocol::{
    Actor, Cursor, Hash, Idempotency, IdempotencyRecord, OrganizationId, Rejection, StateKey,
    StateValue, Timestamp, reject, require,
};

use super::{Candidate, RealmState, chunked_map::ChunkedMap, reducer::Reducer};
use crate::table::Table;

/// The fields of a [`StateKey::IdempotencyKey`].
type ActorKey = (OrganizationId, Hash);

pub(super) type IdempotencyRecords = ChunkedMap<ActorKey, IdempotencyRecord>;

/// The keys of one realm, expired ones included.
#[derive(Clone, Debug, Default)]
pub(super) struct IdempotencyIndex {
    pub records: IdempotencyRecords,
    /// By position, which is also the order of expiry, because commit times never decrease.
    keys_by_position: ChunkedMap<u64, ActorKey>,
    counts: Table<OrganizationId, usize>,
}

impl IdempotencyIndex {
    /// Writes or deletes `key`, and returns its previous record.
    pub fn replace_record(
        &mut self,
        key: ActorKey,
        record: Option<IdempotencyRecord>,
    ) -> Option<IdempotencyRecord> {
        let previous = self.records.remove(&key);
        if let Some(previous) = previous {
            self.keys_by_position.remove(&previous.position);
        }
        if let Some(record) = record {
            self.records.insert(key, record);
            self.keys_by_position.insert(record.position, key);
        }
        let count = self.counts.entry(key.0).or_default();
        *count = *count + usize::from(record.is_some()) - usize::from(previous.is_some());
        if *count == 0 {
            self.counts.remove(&key.0);
        }
        previous
    }

    /// Returns the oldest key if it has expired at `time`.
    fn find_expired_key(&self, time: Timestamp) -> Option<ActorKey> {
        let (_, key) = self.keys_by_position.iter().next()?;
        (self.records.get(key)?.expires_at <= time).then_some(*key)
    }

    /// Returns whether `organization` may add a key at `time` to at most `max_count`.
    fn has_capacity(
        &self,
        organization: &OrganizationId,
        time: Timestamp,
        max_count: usize,
    ) -> bool {
        let own_count = self.counts.get(organization).copied().unwrap_or(0);
        own_count + self.records.len() < max_count || self.find_expired_key(time).is_some()
    }
}

fn build_actor_key(actor: &Actor, key: &Hash) -> ActorKey {
    (actor.identity.organization, Idempotency::hash_actor_key(actor, key))
}

impl RealmState {
    /// Returns the use of `key` by `actor`, unless it has expired at `time`.
    pub fn find_idempotency_record(
        &self,
        actor: &Actor,
        key: &Hash,
        time: Timestamp,
    ) -> Option<&IdempotencyRecord> {
        let record = self.map.get_idempotency_index()?.records.get(&build_actor_key(actor, key));
        record.filter(|record| time < record.expires_at)
    }

    /// Rule V7 for an event with `idempotency`.
    pub(super) fn check_key_unused(
        &self,
        Candidate { facts, timestamp, .. }: Candidate<'_>,
        Idempotency { key, fingerprint }: &Idempotency,
    ) -> Result<(), Rejection> {
        let actor = facts.bundle.get_actor();
        let Some(record) = self.find_idempotency_record(&actor, key, timestamp) else {
            return Ok(());
        };
        let cursor =
            self.get_generation().encode_cursor(Cursor::from_record_version(record.position));
        require!(
            record.fingerprint == *fingerprint,
            IdempotencyConflict,
            "the idempotency key was used for other content, which committed at {cursor}"
        );
        Err(reject!(
            DuplicateTransaction,
            "the request with this idempotency key has committed at {cursor}"
        ))
    }

    /// Rule V9 for an event with an idempotency key.
    pub(super) fn check_key_capacity(&self, candidate: Candidate<'_>) -> Result<(), Rejection> {
        let organization = candidate.facts.bundle.get_organization();
        require!(
            self.map.get_idempotency_index().is_none_or(|index| {
                index.has_capacity(&organization, candidate.timestamp, MAX_IDEMPOTENCY_KEYS)
            }),
            LimitExceeded,
            "organization {organization} has used its share of the realm's {MAX_IDEMPOTENCY_KEYS} idempotency keys, and none has expired"
        );
        Ok(())
    }
}

impl Reducer<'_> {
    /// Deletes the oldest expired keys, and records the first operation of a transaction.
    pub fn use_idempotency_key(
        &mut self,
        Candidate { facts, cursor, timestamp, .. }: Candidate<'_>,
        Idempotency { key, fingerprint }: Idempotency,
        operation_count: u16,
    ) {
        for _ in 0..MAX_SWEPT_IDEMPOTENCY_KEYS {
            let index = self.map.get_idempotency_index();
            let Some((organization, hash)) = index.and_then(|it| it.find_expired_key(timestamp))
            else {
                break;
            };
            self.write_value(StateKey::IdempotencyKey(organization, hash), None);
        }
        let (organization, hash) = build_actor_key(&facts.bundle.get_actor(), &key);
        let record = IdempotencyRecord {
            position: cursor.to_record_version(),
            operation_count,
            fingerprint,
            expires_at: timestamp.saturating_add(IDEMPOTENCY_WINDOW_MILLISECONDS),
        };
        let value = Some(StateValue::IdempotencyKey(record));
        self.write_value(StateKey::IdempotencyKey(organization, hash), value);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn organization_gets_half_of_the_free_keys_and_any_expired_one() {
        const MAX_COUNT: usize = 16;
        let (mut index, mut position) = (IdempotencyIndex::default(), 0);
        let organizations = [1, 2, 3].map(|byte| OrganizationId(Hash([byte; 32])));
        let counts = organizations.map(|organization| {
            let first_position = position;
            while index.has_capacity(&organization, 99, MAX_COUNT) {
                let (fingerprint, expires_at) = (Hash::ZERO, 100 + position);
                let record =
                    IdempotencyRecord { position, operation_count: 1, fingerprint, expires_at };
                index.replace_record((organization, Hash([position as u8; 32])), Some(record));
                position += 1;
            }
            position - first_position
        });
        assert_eq!(counts, [8, 4, 2]);
        assert!(index.has_capacity(&organizations[2], 100, MAX_COUNT));
        let oldest_key = index.find_expired_key(100).unwrap();
        assert_eq!(index.replace_record(oldest_key, None).map(|record| record.position), Some(0));
        assert_eq!(index.find_expired_key(100), None);
    }
}
