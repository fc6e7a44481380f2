//! The effect of each action on the state map.

use realmlog_protocol::{
    Action, CircleId, CircleRecord, Hold, Identity, Membership, RealmSettings, Record, RecordKey,
    Role, StateKey, StateValue, StoredPolicy, TaskState,
};

use super::{Candidate, state_map::StateMap, write_log::WriteLog};

pub(super) struct Reducer<'a> {
    pub map: &'a mut StateMap,
    pub write_log: &'a mut WriteLog,
}

impl Reducer<'_> {
    pub fn write_value(&mut self, key: StateKey, value: Option<StateValue>) {
        self.write_log.write_value(self.map, key, value);
    }

    /// Applies a candidate that has passed every rule.
    pub fn apply_action(&mut self, candidate: Candidate<'_>) {
        let Candidate { event, facts, cursor, .. } = candidate;
        let (circle, number) = (event.circle, cursor.commit_number);
        let signer = facts.bundle.get_identity();
        match &event.action {
            Action::RealmCreate(genesis) => {
                let settings = RealmSettings {
                    station: genesis.station,
                    tenure: 0,
                    tenure_start: 0,
                    rules_version: genesis.rules_version,
                    closed: false,
                    predecessor: genesis.predecessor,
                };
                self.write_value(StateKey::Settings, Some(StateValue::Settings(settings)));
                self.create_circle(CircleId(facts.id.0), None, signer, number);
            }
            Action::RealmClose => self.update_settings(|settings| settings.closed = true),
            Action::RealmUpgrade { rules_version } => {
                self.update_settings(|settings| settings.rules_version = *rules_version)
            }
            Action::RealmTransfer(transfer) => self.update_settings(|settings| {
                settings.station = transfer.station;
                settings.tenure = transfer.tenure;
                settings.tenure_start = number + 1;
            }),
            Action::MemberAdd { member, role } | Action::MemberSetRole { member, role } => {
                self.set_role(circle, *member, *role, number)
            }
            Action::MemberRemove { member } => self.remove_members(circle, &[*member]),
            Action::MemberLeave => self.remove_members(circle, &[signer]),
            Action::OrganizationRemove { organization } => {
                let members = self
                    .map
                    .get_circle(&circle)
                    .into_iter()
                    .flat_map(|circle| circle.members.keys());
                let mut members: Vec<_> = members
                    .filter(|member| member.organization == *organization)
                    .copied()
                    .collect();
                // The order of the writes must not depend on the table's random seed.
                members.sort_unstable();
                self.remove_members(circle, &members);
            }
            Action::CircleCreate => {
                self.create_circle(CircleId(facts.id.0), Some(circle), signer, number)
            }
            Action::RecordPut { key, hold_until, .. } => {
                let record = Record {
                    version: cursor.to_record_version(),
                    body: event.body.expect("rule V1 requires a body"),
                    hold: hold_until
                        .map(|until| Box::new(Hold { holder: facts.bundle.get_actor(), until })),
                };
                self.write_value(StateKey::Record(circle, *key), Some(StateValue::Record(record)));
                self.remove_task(circle, *key);
            }
            Action::RecordDelete { key, .. } => {
                self.write_value(StateKey::Record(circle, *key), None);
                self.remove_task(circle, *key);
                let tables = self.map.get_record_tables();
                if tables.is_some_and(|it| it.protections.get(&(circle, *key)).is_some()) {
                    self.write_value(StateKey::Protection(circle, *key), None);
                }
            }
            Action::RecordProtect { key, policy } => {
                let value =
                    StateValue::Protection(StoredPolicy { author: signer, policy: policy.clone() });
                self.write_value(StateKey::Protection(circle, *key), Some(value));
            }
            Action::RecordReserve { key, policy } => {
                let stored = policy.clone().map(|policy| StoredPolicy { author: signer, policy });
                self.write_value(
                    StateKey::Reservation(circle, *key),
                    stored.map(StateValue::Reservation),
                );
            }
            Action::CircleSetMaxHold { max_hold_ms } => {
                self.write_value(StateKey::MaxHold(circle), Some(StateValue::MaxHold(*max_hold_ms)))
            }
            &Action::TaskClaim { task, hold_until, is_last_attempt } => {
                let state =
                    TaskState { attempt_count: task.attempt, is_last_attempt, available_at: 0 };
                self.write_value(StateKey::Task(circle, task.key), Some(StateValue::Task(state)));
                self.set_hold(candidate, task.key, Some(hold_until));
            }
            Action::TaskExtend { task, hold_until } => {
                self.set_hold(candidate, task.key, Some(*hold_until))
            }
            Action::TaskRelease { task, available_at } => {
                self.release_task(candidate, task.key, *available_at)
            }
            Action::MessagePost
            | Action::MessageEdit(_)
            | Action::MessageRedact(_)
            | Action::RecordCheck { .. } => {}
        }
    }

    #[inline]
    fn remove_task(&mut self, circle: CircleId, key: RecordKey) {
        if self.map.get_record_tables().is_some_and(|it| it.tasks.get(&(circle, key)).is_some()) {
            self.write_value(StateKey::Task(circle, key), None);
        }
    }

    /// Upgrades the realm to `rules_version`, unless it has that or a later one.
    pub fn raise_rules_version(&mut self, rules_version: u32) {
        if self.map.get_settings().is_some_and(|settings| settings.rules_version < rules_version) {
            self.update_settings(|settings| settings.rules_version = rules_version);
        }
    }

    fn update_settings(&mut self, update: impl FnOnce(&mut RealmSettings)) {
        let mut settings = *self.map.get_settings().expect("rule V6 found an earlier commit");
        update(&mut settings);
        self.write_value(StateKey::Settings, Some(StateValue::Settings(settings)));
    }

    fn create_circle(
        &mut self,
        circle: CircleId,
        parent: Option<CircleId>,
        owner: Identity,
        commit_number: u64,
    ) {
        let depth = parent
            .and_then(|parent| self.map.get_circle(&parent))
            .map_or(0, |parent| parent.depth + 1);
        self.write_value(
            StateKey::Circle(circle),
            Some(StateValue::Circle(CircleRecord { parent, depth })),
        );
        self.set_role(circle, owner, Role::Owner, commit_number);
    }

    fn set_role(&mut self, circle: CircleId, member: Identity, role: Role, commit_number: u64) {
        let previous = self.map.get_circle(&circle).and_then(|circle| circle.members.get(&member));
        let held_since = Role::ALL.map(|level| match previous {
            _ if level > role => 0,
            Some(previous) if level <= previous.role => previous.held_since[level as usize],
            _ => commit_number,
        });
        self.write_value(
            StateKey::Member(circle, member),
            Some(StateValue::Member(Membership { role, held_since })),
        );
    }

    /// Removes `members` from `circle_id` and its descendants. Recursion is bounded by circle depth.
    fn remove_members(&mut self, circle_id: CircleId, members: &[Identity]) {
        let Some(circle) = self.map.get_circle(&circle_id) else { return };
        let present: Vec<_> =
            members.iter().filter(|member| circle.members.contains_key(*member)).copied().collect();
        if present.is_empty() {
            return;
        }
        for child in circle.children.clone() {
            self.remove_members(child, &present);
        }
        for member in present {
            self.write_value(StateKey::Member(circle_id, member), None);
        }
    }
}
