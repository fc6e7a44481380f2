//! A realm's authenticated key-value map, with typed indexes and an undo log.

use std::{collections::BTreeMap, io};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use realmlog_crypto::{Hash, HashPlan, HashSlot, MapProof, MerkleMap, PlanResults};
use realmlog_protocol::{
    CircleId, CircleRecord, Frontier, Identity, Membership, OrganizationId, RealmSettings, Record,
    RecordKey, Role, StateKey, StateValue,
};

/// A circle and everything in it.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Circle {
    /// `None` for the root circle.
    pub parent: Option<CircleId>,
    pub depth: u8,
    /// In no particular order.
    pub children: Vec<CircleId>,
    pub members: HashMap<Identity, Membership>,
    /// The number of members of each organization that has any.
    pub member_counts: HashMap<OrganizationId, u32>,
    pub owner_count: usize,
    pub records: BTreeMap<RecordKey, Record>,
}

impl Circle {
    fn new(CircleRecord { parent, depth }: CircleRecord) -> Self {
        Self {
            parent,
            depth,
            children: Vec::new(),
            members: HashMap::default(),
            member_counts: HashMap::default(),
            owner_count: 0,
            records: BTreeMap::new(),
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
    circles: HashMap<CircleId, Circle>,
    frontiers: HashMap<OrganizationId, Frontier>,
    record_count: usize,
    /// The previous value of each key written since the last commit.
    undo_log: Vec<(StateKey, Option<StateValue>)>,
    /// While set, receives the encoded key and value of each write.
    pub recorded_writes: Option<Vec<u8>>,
}

impl StateMap {
    pub fn get_settings(&self) -> Option<&RealmSettings> {
        self.settings.as_ref()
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

    pub fn get_record_count(&self) -> usize {
        self.record_count
    }

    pub fn get_merkle_map(&self) -> &MerkleMap {
        &self.merkle_map
    }

    pub fn compute_root(&mut self) -> Hash {
        self.merkle_map.compute_root()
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

    /// Writes or deletes `key`. The circle of a member or record must exist.
    pub fn write(&mut self, key: StateKey, value: Option<StateValue>) {
        if let Some(output) = &mut self.recorded_writes {
            (&key, &value).serialize(output).expect("writing to a vector cannot fail");
        }
        let previous = self.replace(key, value);
        self.undo_log.push((key, previous));
    }

    /// Makes the writes so far permanent.
    pub fn commit(&mut self) {
        self.undo_log = Vec::new();
    }

    /// Reverts every write since the last commit.
    pub fn roll_back(&mut self) {
        for (key, previous) in std::mem::take(&mut self.undo_log).into_iter().rev() {
            self.replace(key, previous);
        }
    }

    /// Like [`Self::write`], without the undo log. Returns the previous value.
    pub fn replace(&mut self, key: StateKey, value: Option<StateValue>) -> Option<StateValue> {
        match &value {
            Some(value) => self.merkle_map.insert(key.compute_hash(), value.compute_hash()),
            None => drop(self.merkle_map.remove(&key.compute_hash())),
        }
        use {StateKey as Key, StateValue as Value};
        match (key, value) {
            (Key::Settings, Some(Value::Settings(settings))) => {
                self.settings.replace(settings).map(Value::Settings)
            }
            (Key::Settings, None) => self.settings.take().map(Value::Settings),
            (Key::Frontier(id), Some(Value::Frontier(frontier))) => {
                self.frontiers.insert(id, frontier).map(Value::Frontier)
            }
            (Key::Frontier(id), None) => self.frontiers.remove(&id).map(Value::Frontier),
            (Key::Circle(id), Some(Value::Circle(record))) => self.insert_circle(id, record),
            (Key::Circle(id), None) => self.remove_circle(id),
            (Key::Member(id, member), Some(Value::Member(membership))) => {
                self.get_circle_mut(&id).replace_member(member, Some(membership)).map(Value::Member)
            }
            (Key::Member(id, member), None) => {
                self.get_circle_mut(&id).replace_member(member, None).map(Value::Member)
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
            (key, value) => unreachable!("the reducer never writes {value:?} under {key:?}"),
        }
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

/// Borsh sorts maps by key, so equal states have equal snapshots. Hashes are recomputed on load.
impl BorshSerialize for StateMap {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut circles: Vec<_> = self
            .circles
            .iter()
            .map(|(id, circle)| (id, circle.to_record(), &circle.members, &circle.records))
            .collect();
        circles.sort_unstable_by_key(|(id, record, ..)| (record.depth, **id));
        (&self.settings, &self.frontiers, circles).serialize(writer)
    }
}

impl BorshDeserialize for StateMap {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut map = Self::default();
        map.replace(
            StateKey::Settings,
            Option::deserialize_reader(reader)?.map(StateValue::Settings),
        );
        for (organization, frontier) in
            Vec::<(OrganizationId, Frontier)>::deserialize_reader(reader)?
        {
            map.replace(StateKey::Frontier(organization), Some(StateValue::Frontier(frontier)));
        }
        for _ in 0..u32::deserialize_reader(reader)? {
            let (circle, record) = BorshDeserialize::deserialize_reader(reader)?;
            map.replace(StateKey::Circle(circle), Some(StateValue::Circle(record)));
            for _ in 0..u32::deserialize_reader(reader)? {
                let (member, membership) = BorshDeserialize::deserialize_reader(reader)?;
                map.replace(StateKey::Member(circle, member), Some(StateValue::Member(membership)));
            }
            for _ in 0..u32::deserialize_reader(reader)? {
                let (key, record) = BorshDeserialize::deserialize_reader(reader)?;
                map.replace(StateKey::Record(circle, key), Some(StateValue::Record(record)));
            }
        }
        Ok(map)
    }
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::{Action, ErrorCode, ExpectedVersion, Signable};

    use super::*;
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
