//! Idempotency keys: their index, their part of rules V7 and V9, and their effect.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;

use borsh::BorshSerialize;
use realmlog_protocol::limits::{
    IDEMPOTENCY_WINDOW_MILLISECONDS, MAX_IDEMPOTENCY_KEYS, MAX_SWEPT_IDEMPOTENCY_KEYS,
};
use realmlog_protocol::{
    Actor, Cursor, Hash, Idempotency, IdempotencyRecord, OrganizationId, Rejection, StateKey,
    StateValue, Timestamp, reject, require,
};

use super::{Candidate, RealmState, chunked_map::ChunkedMap, reducer::Reducer};

/// The fields of a [`StateKey::IdempotencyKey`].
type ActorKey = (OrganizationId, Hash);

/// The first bytes of both parts of an [`ActorKey`].
type KeyPrefixes = [[u8; 4]; 2];

/// A clone shares its memory. It is encoded like a map from [`ActorKey`].
#[derive(Clone, Debug, Default)]
pub(super) struct IdempotencyRecords(BTreeMap<OrganizationId, ChunkedMap<Hash, IdempotencyRecord>>);

impl IdempotencyRecords {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn get_record(&self, (organization, hash): &ActorKey) -> Option<&IdempotencyRecord> {
        self.0.get(organization)?.get(hash)
    }

    /// Lists the keys that start with `prefixes`.
    fn list_candidates(
        &self,
        prefixes: KeyPrefixes,
    ) -> impl Iterator<Item = (ActorKey, &IdempotencyRecord)> {
        let [organizations, hashes] = prefixes.map(|prefix| {
            [0, u8::MAX].map(|filler| {
                Hash(std::array::from_fn(|index| prefix.get(index).copied().unwrap_or(filler)))
            })
        });
        let [first, last] = organizations.map(OrganizationId);
        self.0.range(first..=last).flat_map(move |(organization, records)| {
            let records = records.range(hashes.map(Bound::Included).into());
            records.map(|(hash, record)| ((*organization, *hash), record))
        })
    }
}

impl BorshSerialize for IdempotencyRecords {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let count: usize = self.0.values().map(ChunkedMap::len).sum();
        u32::try_from(count).map_err(io::Error::other)?.serialize(writer)?;
        self.0.iter().try_for_each(|(organization, records)| {
            records.iter().try_for_each(|item| (organization, item).serialize(writer))
        })
    }
}

/// The keys of one realm, expired ones included.
#[derive(Clone, Debug, Default)]
pub(super) struct IdempotencyIndex {
    pub records: IdempotencyRecords,
    /// By position, which is also the order of expiry, because commit times never decrease.
    keys_by_position: ChunkedMap<u64, KeyPrefixes>,
}

impl IdempotencyIndex {
    /// Writes or deletes a key, and returns its previous record.
    pub fn replace_record(
        &mut self,
        (organization, hash): ActorKey,
        record: Option<IdempotencyRecord>,
    ) -> Option<IdempotencyRecord> {
        let records = self.records.0.entry(organization).or_default();
        let previous = match record {
            Some(record) => records.insert(hash, record),
            None => records.remove(&hash),
        };
        if records.is_empty() {
            self.records.0.remove(&organization);
        }
        if let Some(previous) = previous {
            self.keys_by_position.remove(&previous.position);
        }
        if let Some(record) = record {
            let prefixes =
                [organization.0, hash].map(|it| std::array::from_fn(|index| it.0[index]));
            self.keys_by_position.insert(record.position, prefixes);
        }
        previous
    }

    /// Returns the oldest key if it has expired at `time`.
    fn find_expired_key(&self, time: Timestamp) -> Option<ActorKey> {
        let (position, prefixes) = self.keys_by_position.iter().next()?;
        let mut candidates = self.records.list_candidates(*prefixes);
        let (key, record) = candidates.find(|(_, record)| record.position == *position)?;
        (record.expires_at <= time).then_some(key)
    }

    /// Returns whether `organization` may add a key at `time` to at most `max_count`.
    fn has_capacity(
        &self,
        organization: &OrganizationId,
        time: Timestamp,
        max_count: usize,
    ) -> bool {
        let own_count = self.records.0.get(organization).map_or(0, ChunkedMap::len);
        own_count + self.keys_by_position.len() < max_count || self.find_expired_key(time).is_some()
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
        let record =
            self.map.get_idempotency_index()?.records.get_record(&build_actor_key(actor, key));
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

    #[test]
    fn keys_with_equal_prefixes_expire_by_position_and_encode_like_one_map() {
        let build_hash = |byte| Hash(std::array::from_fn(|index| if index < 4 { 7 } else { byte }));
        let keys = [(2, 2), (1, 255), (2, 0), (1, 2)]
            .map(|(first, second)| (OrganizationId(build_hash(first)), build_hash(second)));
        let (mut index, mut expected) = (IdempotencyIndex::default(), BTreeMap::new());
        for (position, key) in (0..).zip(keys) {
            let (fingerprint, expires_at) = (Hash::ZERO, position);
            let record =
                IdempotencyRecord { position, operation_count: 1, fingerprint, expires_at };
            index.replace_record(key, Some(record));
            expected.insert(key, record);
        }
        assert_eq!(realmlog_protocol::encode(&index.records), realmlog_protocol::encode(&expected));
        for key in keys {
            assert_eq!(index.find_expired_key(9), Some(key));
            index.replace_record(key, None);
        }
        assert!(index.records.is_empty());
    }
}
