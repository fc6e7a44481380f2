//! The state that rules version 2 keeps beside records: policies, maximum holds and claims.

use std::io;

use borsh::BorshSerialize;
use realmlog_protocol::{
    CircleId, OrganizationId, RecordKey, StateKey, StateValue, StoredPolicy, TaskState,
};

use super::chunked_map::ChunkedMap;
use crate::table::Table;

/// A value for some records of a realm. A clone shares its memory.
pub type RecordTable<V> = ChunkedMap<(CircleId, RecordKey), V>;

#[derive(Clone, Debug, Default)]
pub(super) struct RecordTables {
    pub protections: RecordTable<StoredPolicy>,
    pub reservations: RecordTable<StoredPolicy>,
    pub max_holds: ChunkedMap<CircleId, u64>,
    pub tasks: RecordTable<TaskState>,
    /// The protections and reservations by their author's organization.
    policy_counts: Table<OrganizationId, usize>,
}

impl RecordTables {
    pub fn is_empty(&self) -> bool {
        self.count_policies() + self.max_holds.len() + self.tasks.len() == 0
    }

    pub fn copy_max_holds(&self) -> Box<Self> {
        Box::new(Self { max_holds: self.max_holds.clone(), ..Self::default() })
    }

    fn count_policies(&self) -> usize {
        self.protections.len() + self.reservations.len()
    }

    /// Returns whether `organization` may add a policy to at most `max_count`.
    pub fn has_policy_capacity(&self, organization: &OrganizationId, max_count: usize) -> bool {
        let own_count = self.policy_counts.get(organization).copied().unwrap_or(0);
        own_count + self.count_policies() < max_count
    }

    /// Writes or deletes `key`, and returns the previous value.
    pub fn replace_value(
        &mut self,
        key: StateKey,
        value: Option<StateValue>,
    ) -> Option<StateValue> {
        use {StateKey as Key, StateValue as Value};
        self.update_policy_count(value.as_ref(), 1);
        let previous = match (key, value) {
            (Key::Protection(id, key), Some(Value::Protection(policy))) => {
                self.protections.insert((id, key), policy).map(Value::Protection)
            }
            (Key::Protection(id, key), None) => {
                self.protections.remove(&(id, key)).map(Value::Protection)
            }
            (Key::Reservation(id, key), Some(Value::Reservation(policy))) => {
                self.reservations.insert((id, key), policy).map(Value::Reservation)
            }
            (Key::Reservation(id, key), None) => {
                self.reservations.remove(&(id, key)).map(Value::Reservation)
            }
            (Key::MaxHold(id), Some(Value::MaxHold(duration))) => {
                self.max_holds.insert(id, duration).map(Value::MaxHold)
            }
            (Key::MaxHold(id), None) => self.max_holds.remove(&id).map(Value::MaxHold),
            (Key::Task(id, key), Some(Value::Task(task))) => {
                self.tasks.insert((id, key), task).map(Value::Task)
            }
            (Key::Task(id, key), None) => self.tasks.remove(&(id, key)).map(Value::Task),
            (key, value) => unreachable!("the reducer never writes {value:?} under {key:?}"),
        };
        self.update_policy_count(previous.as_ref(), -1);
        previous
    }

    fn update_policy_count(&mut self, value: Option<&StateValue>, change: isize) {
        if let Some(StateValue::Protection(stored) | StateValue::Reservation(stored)) = value {
            let count = self.policy_counts.entry(stored.author.organization).or_default();
            *count = count.saturating_add_signed(change);
        }
    }
}

impl BorshSerialize for RecordTables {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.protections, &self.reservations, &self.max_holds, &self.tasks).serialize(writer)
    }
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::{Hash, Identity, PersonId};

    use super::*;

    #[test]
    fn an_organization_gets_at_most_as_many_policies_as_remain_free() {
        let mut tables = RecordTables::default();
        let [first, second] = [1, 2].map(|byte| OrganizationId(Hash([byte; 32])));
        let build_key = |byte| StateKey::Reservation(CircleId::ZERO, RecordKey(Hash([byte; 32])));
        let author = Identity { organization: first, person: PersonId::ZERO };
        let value = StateValue::Reservation(StoredPolicy { author, policy: Default::default() });
        for byte in [0, 1, 1, 2, 3] {
            assert!(tables.has_policy_capacity(&first, 8));
            tables.replace_value(build_key(byte), Some(value.clone()));
        }
        assert!(!tables.has_policy_capacity(&first, 8) && tables.has_policy_capacity(&second, 8));
        tables.replace_value(build_key(0), None);
        assert!(tables.has_policy_capacity(&first, 8));
    }
}
