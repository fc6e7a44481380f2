//! A realm's authenticated key-value map, with typed indexes.

mod encoding;

use realmlog_crypto::{HashPlan, HashSlot, MapProof, MerkleMap, PlanResults};
use realmlog_protocol::{
    CircleId, CircleRecord, Frontier, Generation, Hold, Identity, Membership, OrganizationId,
    RealmSettings, Role, Selection, StateKey, StateValue,
};

pub(super) use self::encoding::MapSnapshot;
use super::idempotency::IdempotencyIndex;
use super::{RecordMap, leaf_update::LeafUpdate, record_tables::RecordTables};
use crate::table::{Table, prefetch_item};

/// A circle and everything in it.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Circle {
    /// `None` for the root circle.
    pub parent: Option<CircleId>,
    pub depth: u8,
    /// In no particular order.
    pub children: Vec<CircleId>,
    pub members: Table<Identity, Membership>,
    /// The number of members of each organization that has any.
    pub member_counts: Table<OrganizationId, u32>,
    pub owner_count: usize,
    pub records: RecordMap,
}

impl Circle {
    fn new(CircleRecord { parent, depth }: CircleRecord) -> Self {
        Self {
            parent,
            depth,
            children: Vec::new(),
            members: Table::default(),
            member_counts: Table::default(),
            owner_count: 0,
            records: RecordMap::default(),
        }
    }

    fn to_record(&self) -> CircleRecord {
        CircleRecord { parent: self.parent, depth: self.depth }
    }

    fn replace_member(
        &mut self,
        member: Identity,
        membership: Option<Membership>,
    ) -> Option<Membership> {
        let previous = match membership {
            Some(membership) => self.members.insert(member, membership),
            None => self.members.remove(&member),
        };
        let count_owners = |membership: Option<Membership>| {
            usize::from(membership.is_some_and(|membership| membership.role == Role::Owner))
        };
        self.owner_count = self.owner_count + count_owners(membership) - count_owners(previous);
        let member_count = self.member_counts.entry(member.organization).or_default();
        *member_count =
            *member_count + u32::from(membership.is_some()) - u32::from(previous.is_some());
        if *member_count == 0 {
            self.member_counts.remove(&member.organization);
        }
        previous
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct StateMap {
    merkle_map: MerkleMap,
    settings: Option<RealmSettings>,
    generation: Option<Generation>,
    circles: Table<CircleId, Circle>,
    frontiers: Table<OrganizationId, Frontier>,
    record_count: usize,
    /// `None` until the first key, so that other realms have no memory for it.
    idempotency_index: Option<Box<IdempotencyIndex>>,
    /// `None` until their first item, likewise.
    record_tables: Option<Box<RecordTables>>,
    /// Set when the settings change, or the root circle gains or loses an organization.
    pub has_organization_change: bool,
    /// Whether the map lacks its hashes, records, policies, tasks and idempotency keys.
    pub is_partial: bool,
    /// The sum of [`estimate_indexed_bytes`] over all items.
    indexed_bytes: usize,
}

impl StateMap {
    pub fn get_settings(&self) -> Option<&RealmSettings> {
        self.settings.as_ref()
    }

    pub fn get_generation(&self) -> Option<Generation> {
        self.generation
    }

    #[inline]
    pub fn get_circle(&self, circle: &CircleId) -> Option<&Circle> {
        self.circles.get(circle)
    }

    pub fn list_circles(&self) -> impl ExactSizeIterator<Item = (&CircleId, &Circle)> {
        self.circles.iter()
    }

    #[inline]
    pub fn get_frontier(&self, organization: &OrganizationId) -> Option<&Frontier> {
        self.frontiers.get(organization)
    }

    /// Loads one circle and one frontier into the CPU's cache.
    #[inline]
    pub fn prefetch_items(&self, circle: &CircleId, organization: &OrganizationId) {
        prefetch_item(&self.circles, circle);
        prefetch_item(&self.frontiers, organization);
    }

    pub fn get_record_count(&self) -> usize {
        self.record_count
    }

    pub fn estimate_heap_bytes(&self) -> usize {
        self.indexed_bytes + self.merkle_map.estimate_heap_bytes()
    }

    pub fn get_idempotency_index(&self) -> Option<&IdempotencyIndex> {
        debug_assert!(!self.is_partial, "a partial state has no idempotency keys");
        self.idempotency_index.as_deref()
    }

    #[inline]
    pub fn get_record_tables(&self) -> Option<&RecordTables> {
        self.record_tables.as_deref()
    }

    /// See [`MerkleMap::plan_root`].
    pub fn plan_root(&mut self, plan: &mut HashPlan) -> HashSlot {
        self.merkle_map.plan_root(plan)
    }

    pub fn finish_plan(&mut self, results: &PlanResults) {
        self.merkle_map.finish_plan(results);
    }

    pub fn build_proof(&mut self, key: &StateKey) -> MapProof {
        self.merkle_map.prove(&key.compute_hash())
    }

    /// Loads what [`Self::update_leaves`] will read in each map into the CPU's cache.
    pub fn prefetch_leaves<'a>(maps: impl Iterator<Item = (&'a Self, &'a [LeafUpdate])>) {
        MerkleMap::prefetch_paths(maps.flat_map(|(map, updates)| {
            updates.iter().map(|update| (&map.merkle_map, &update.key))
        }));
    }

    /// Completes writes that [`Self::replace_indexed`] has begun.
    pub fn update_leaves(&mut self, updates: &[LeafUpdate]) {
        for LeafUpdate { key, value } in updates {
            match value {
                Some(value) => self.merkle_map.insert(*key, *value),
                None => drop(self.merkle_map.remove(key)),
            }
        }
    }

    /// Writes or deletes `key` in the typed indexes only, and returns the previous value.
    pub fn replace_indexed(
        &mut self,
        key: StateKey,
        value: Option<StateValue>,
    ) -> Option<StateValue> {
        self.indexed_bytes += value.as_ref().map_or(0, estimate_indexed_bytes);
        let previous = self.replace_item(key, value);
        self.indexed_bytes -= previous.as_ref().map_or(0, estimate_indexed_bytes);
        previous
    }

    #[inline]
    fn replace_item(&mut self, key: StateKey, value: Option<StateValue>) -> Option<StateValue> {
        use {StateKey as Key, StateValue as Value};
        match (key, value) {
            (Key::Settings, Some(Value::Settings(settings))) => {
                self.has_organization_change = true;
                self.settings.replace(settings).map(Value::Settings)
            }
            (Key::Settings, None) => self.settings.take().map(Value::Settings),
            (Key::Generation, Some(Value::Generation(generation))) => {
                self.generation.replace(generation).map(Value::Generation)
            }
            (Key::Generation, None) => self.generation.take().map(Value::Generation),
            (Key::Frontier(id), Some(Value::Frontier(frontier))) => {
                self.frontiers.insert(id, frontier).map(Value::Frontier)
            }
            (Key::Frontier(id), None) => self.frontiers.remove(&id).map(Value::Frontier),
            (Key::Circle(id), Some(Value::Circle(record))) => self.insert_circle(id, record),
            (Key::Circle(id), None) => self.remove_circle(id),
            (Key::Member(id, member), Some(Value::Member(membership))) => {
                self.replace_member(&id, member, Some(membership)).map(Value::Member)
            }
            (Key::Member(id, member), None) => {
                self.replace_member(&id, member, None).map(Value::Member)
            }
            (Key::Record(id, key), Some(Value::Record(record))) => {
                let previous = self.get_circle_mut(&id).records.insert(key, record);
                self.record_count += usize::from(previous.is_none());
                previous.map(Value::Record)
            }
            (Key::Record(id, key), None) => {
                let previous = self.get_circle_mut(&id).records.remove(&key);
                self.record_count -= usize::from(previous.is_some());
                previous.map(Value::Record)
            }
            (Key::IdempotencyKey(id, hash), Some(Value::IdempotencyKey(record))) => {
                let index = self.idempotency_index.get_or_insert_default();
                index.replace_record((id, hash), Some(record)).map(Value::IdempotencyKey)
            }
            (Key::IdempotencyKey(id, hash), None) => {
                let index = self.idempotency_index.as_mut()?;
                index.replace_record((id, hash), None).map(Value::IdempotencyKey)
            }
            (key, value) => self.record_tables.get_or_insert_default().replace_value(key, value),
        }
    }

    fn replace_member(
        &mut self,
        id: &CircleId,
        member: Identity,
        membership: Option<Membership>,
    ) -> Option<Membership> {
        let circle = self.get_circle_mut(id);
        let organization_count = circle.member_counts.len();
        let previous = circle.replace_member(member, membership);
        self.has_organization_change |=
            circle.parent.is_none() && circle.member_counts.len() != organization_count;
        previous
    }

    fn insert_circle(&mut self, id: CircleId, record: CircleRecord) -> Option<StateValue> {
        if let Some(parent) = record.parent.and_then(|parent| self.circles.get_mut(&parent)) {
            parent.children.push(id);
        }
        self.circles
            .insert(id, Circle::new(record))
            .map(|previous| StateValue::Circle(previous.to_record()))
    }

    fn remove_circle(&mut self, id: CircleId) -> Option<StateValue> {
        let record = self.circles.remove(&id)?.to_record();
        if let Some(parent) = record.parent {
            self.get_circle_mut(&parent).children.retain(|child| *child != id);
        }
        Some(StateValue::Circle(record))
    }

    fn get_circle_mut(&mut self, circle: &CircleId) -> &mut Circle {
        self.circles.get_mut(circle).expect("a circle is written before its contents")
    }
}

/// Returns about the memory of an item in the typed indexes.
#[inline]
fn estimate_indexed_bytes(value: &StateValue) -> usize {
    match value {
        StateValue::Record(record) => 96 + record.hold.as_ref().map_or(0, |_| size_of::<Hold>()),
        StateValue::IdempotencyKey(_) | StateValue::Task(_) => 112,
        StateValue::Protection(stored) | StateValue::Reservation(stored) => {
            176 + match &stored.policy.writers {
                Selection::Any => 0,
                Selection::Only(writers) => size_of_val(&writers[..]),
            }
        }
        StateValue::Circle(_) => 512,
        _ => 192,
    }
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::{Action, ErrorCode, ExpectedVersion, Hash, RecordKey, Signable};

    use crate::testing::{TestOrganization, TestRealm};

    #[test]
    fn v9_limits_the_records_of_a_realm() {
        let mut organization = TestOrganization::new(1, &Default::default());
        let owner = organization.add_person();
        let mut realm = TestRealm::create(&organization, &owner, &organization);
        // Writing the earlier records would take 1 GiB, so they are only counted.
        realm.state.map.record_count = 4_194_304 - 1;
        let mut commit_action = |action| {
            let event = realm.build_event(&owner, realm.get_root_circle(), action).sign(&owner.key);
            realm
                .commit_entry(organization.admit_event(event))
                .err()
                .map(|rejection| rejection.code)
        };
        let (expected, override_hold) = (ExpectedVersion::Any, false);
        let build_put = |key| Action::RecordPut { key, expected, hold_until: None, override_hold };
        let [key, excess_key] = [1, 2].map(|byte| RecordKey(Hash([byte; 32])));

        assert_eq!(commit_action(build_put(key)), None);
        assert_eq!(commit_action(build_put(excess_key)), Some(ErrorCode::LimitExceeded));
        assert_eq!(commit_action(build_put(key)), None);
        assert_eq!(commit_action(Action::RecordDelete { key, expected, override_hold }), None);
        assert_eq!(commit_action(build_put(excess_key)), None);
    }
}
