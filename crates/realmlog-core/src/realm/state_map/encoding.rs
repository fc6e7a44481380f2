//! The snapshot of a state's map, and its encoding.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_crypto::{MapBuilder, MapLeaf};
use realmlog_protocol::{
    CircleId, CircleRecord, Domain, Frontier, Generation, Identity, Membership, OrganizationId,
    RealmSettings, Record, StateKey, StateValue,
};

use super::{Circle, StateMap, estimate_indexed_bytes};
use crate::realm::idempotency::IdempotencyRecords;
use crate::realm::{RecordMap, record_tables::RecordTables};
use crate::table::Table;

/// The items of a snapshot that are decoded before they are hashed together.
const LOAD_GROUP_LENGTH: usize = 256;
/// The memory of an item in the Merkle map of a large state.
const MAX_HASH_BYTES_PER_ITEM: usize = 100;
/// In a snapshot, it replaces the tag of `Some(settings)` if the generation follows them.
const SETTINGS_AND_GENERATION_TAG: u8 = 2;
/// Added to that tag if idempotency keys follow the circles.
const HAS_IDEMPOTENCY_KEYS: u8 = 4;
/// Added to that tag if the [`RecordTables`] come last.
const HAS_RECORD_TABLES: u8 = 8;

/// A copy of a map's items, without its hashes.
pub(in crate::realm) struct MapSnapshot {
    item_count: usize,
    settings: Option<RealmSettings>,
    generation: Option<Generation>,
    frontiers: Vec<(OrganizationId, Frontier)>,
    circles: Vec<CircleSnapshot>,
    idempotency_records: Option<IdempotencyRecords>,
    record_tables: Option<Box<RecordTables>>,
}

type CircleSnapshot = (CircleId, CircleRecord, Vec<(Identity, Membership)>, RecordMap);

impl StateMap {
    pub fn take_snapshot(&self) -> MapSnapshot {
        debug_assert!(!self.is_partial, "a partial state was saved");
        let copy_circle = |(id, circle): (&CircleId, &Circle)| {
            (*id, circle.to_record(), copy_items(&circle.members), circle.records.clone())
        };
        MapSnapshot {
            item_count: self.merkle_map.len(),
            settings: self.settings,
            generation: self.generation,
            frontiers: copy_items(&self.frontiers),
            circles: self.circles.iter().map(copy_circle).collect(),
            idempotency_records: (self.idempotency_index.as_ref())
                .map(|index| index.records.clone())
                .filter(|records| !records.is_empty()),
            record_tables: self.record_tables.clone().filter(|tables| !tables.is_empty()),
        }
    }
}

fn copy_items<K: Copy, V: Copy>(table: &Table<K, V>) -> Vec<(K, V)> {
    table.iter().map(|(key, value)| (*key, *value)).collect()
}

impl MapSnapshot {
    /// Returns the items that a partial map keeps, unless they are most of them.
    pub fn copy_without_records(&self) -> Option<Self> {
        let member_count: usize = self.circles.iter().map(|(_, _, members, _)| members.len()).sum();
        if 2 * (member_count + self.circles.len() + self.frontiers.len()) > self.item_count {
            return None;
        }
        let copy_circle = |(id, record, members, _): &CircleSnapshot| {
            (*id, *record, members.clone(), RecordMap::default())
        };
        Some(Self {
            frontiers: self.frontiers.clone(),
            circles: self.circles.iter().map(copy_circle).collect(),
            idempotency_records: None,
            record_tables: self.record_tables.as_ref().map(|tables| tables.copy_max_holds()),
            ..*self
        })
    }

    /// Items are sorted by key, so equal states have equal encodings. Hashes are recomputed on load.
    pub fn write_encoding(mut self, writer: &mut impl io::Write) -> io::Result<()> {
        self.frontiers.sort_unstable_by_key(|(id, _)| *id);
        self.circles.sort_unstable_by_key(|(id, record, ..)| (record.depth, *id));
        for (_, _, members, _) in &mut self.circles {
            members.sort_unstable_by_key(|(member, _)| *member);
        }
        let flags = u8::from(self.idempotency_records.is_some()) * HAS_IDEMPOTENCY_KEYS
            + u8::from(self.record_tables.is_some()) * HAS_RECORD_TABLES;
        match (self.settings, self.generation) {
            (Some(settings), Some(generation)) => {
                (SETTINGS_AND_GENERATION_TAG + flags, settings, generation).serialize(writer)?
            }
            (Some(settings), None) => (1 + flags, settings).serialize(writer)?,
            (None, _) => 0u8.serialize(writer)?,
        }
        (self.frontiers, self.circles).serialize(writer)?;
        self.idempotency_records.map_or(Ok(()), |records| records.serialize(writer))?;
        self.record_tables.map_or(Ok(()), |tables| tables.serialize(writer))
    }
}

impl BorshDeserialize for StateMap {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut loader = SnapshotLoader::default();
        ItemReader { reader, visit: |key, value| loader.add_item(key, value) }.read_items()?;
        loader.flush_items();
        Ok(Self { merkle_map: loader.leaves.build_map(), ..loader.map })
    }
}

impl StateMap {
    /// Decodes a partial map, and passes each record to `visit_record` instead of keeping it.
    pub fn decode_without_records(
        reader: &mut impl io::Read,
        mut visit_record: impl FnMut(CircleId, &Record),
    ) -> io::Result<Self> {
        use StateKey as Key;
        let mut map = Self { is_partial: true, ..Self::default() };
        let visit = |key, value| match (key, value) {
            (Key::Record(circle, _), StateValue::Record(record)) => visit_record(circle, &record),
            (
                Key::IdempotencyKey(..)
                | Key::Protection(..)
                | Key::Reservation(..)
                | Key::Task(..),
                _,
            ) => {}
            (key, value) => drop(map.replace_indexed(key, Some(value))),
        };
        ItemReader { reader, visit }.read_items()?;
        Ok(map)
    }

    /// Returns about [`Self::estimate_heap_bytes`] of the encoded map, without keeping its items.
    pub fn estimate_decoded_bytes(reader: &mut impl io::Read) -> io::Result<usize> {
        let mut byte_count = 0;
        let visit =
            |_, value| byte_count += estimate_indexed_bytes(&value) + MAX_HASH_BYTES_PER_ITEM;
        ItemReader { reader, visit }.read_items()?;
        Ok(byte_count)
    }
}

/// Passes each item of an encoded map to `visit`, a circle before its contents.
struct ItemReader<'a, R, F> {
    reader: &'a mut R,
    visit: F,
}

impl<R: io::Read, F: FnMut(StateKey, StateValue)> ItemReader<'_, R, F> {
    fn read_items(mut self) -> io::Result<()> {
        use {StateKey as Key, StateValue as Value};
        let first_byte = u8::deserialize_reader(self.reader)?;
        let tag = first_byte & !(HAS_IDEMPOTENCY_KEYS | HAS_RECORD_TABLES);
        if tag > SETTINGS_AND_GENERATION_TAG {
            let message = format!("the settings have tag {tag}, expected 0 to 2");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        if tag > 0 {
            let settings = RealmSettings::deserialize_reader(self.reader)?;
            (self.visit)(Key::Settings, Value::Settings(settings));
        }
        if tag == SETTINGS_AND_GENERATION_TAG {
            let generation = Generation::deserialize_reader(self.reader)?;
            (self.visit)(Key::Generation, Value::Generation(generation));
        }
        self.read_table(Key::Frontier, Value::Frontier)?;
        for _ in 0..u32::deserialize_reader(self.reader)? {
            let (circle, record) = BorshDeserialize::deserialize_reader(self.reader)?;
            (self.visit)(Key::Circle(circle), Value::Circle(record));
            self.read_table(|member| Key::Member(circle, member), Value::Member)?;
            self.read_table(|key| Key::Record(circle, key), Value::Record)?;
        }
        if first_byte & HAS_IDEMPOTENCY_KEYS != 0 {
            let build_key = |(organization, hash)| Key::IdempotencyKey(organization, hash);
            self.read_table(build_key, Value::IdempotencyKey)?;
        }
        if first_byte & HAS_RECORD_TABLES != 0 {
            self.read_table(|(id, key)| Key::Protection(id, key), Value::Protection)?;
            self.read_table(|(id, key)| Key::Reservation(id, key), Value::Reservation)?;
            self.read_table(Key::MaxHold, Value::MaxHold)?;
            self.read_table(|(id, key)| Key::Task(id, key), Value::Task)?;
        }
        Ok(())
    }

    fn read_table<K: BorshDeserialize, V: BorshDeserialize>(
        &mut self,
        build_key: impl Fn(K) -> StateKey,
        build_value: impl Fn(V) -> StateValue,
    ) -> io::Result<()> {
        for _ in 0..u32::deserialize_reader(self.reader)? {
            let (key, value) = BorshDeserialize::deserialize_reader(self.reader)?;
            (self.visit)(build_key(key), build_value(value));
        }
        Ok(())
    }
}

#[derive(Default)]
struct SnapshotLoader {
    map: StateMap,
    leaves: MapBuilder,
    unhashed_items: Vec<(StateKey, StateValue)>,
}

impl SnapshotLoader {
    fn add_item(&mut self, key: StateKey, value: StateValue) {
        self.unhashed_items.push((key, value));
        if self.unhashed_items.len() == LOAD_GROUP_LENGTH {
            self.flush_items();
        }
    }

    fn flush_items(&mut self) {
        let keys = Domain::StateKey.hash_batch(self.unhashed_items.iter().map(|(key, _)| key));
        let values =
            Domain::StateValue.hash_batch(self.unhashed_items.iter().map(|(_, value)| value));
        for (key, value) in keys.into_iter().zip(values) {
            self.leaves.add_leaf(MapLeaf { key, value });
        }
        for (key, value) in self.unhashed_items.drain(..) {
            self.map.replace_indexed(key, Some(value));
        }
    }
}
