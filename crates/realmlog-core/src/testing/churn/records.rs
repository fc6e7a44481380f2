//! Generates protections, reservations, maximum holds and claims, and the writes that they restrict.

use rand::RngExt;
use realmlog_protocol::limits::{DEFAULT_MAX_HOLD_MILLISECONDS, MAX_POLICY_WRITERS};
use realmlog_protocol::{
    Action, Entry, ExpectedVersion, Hash, PolicyWriter, RecordKey, Selection, Signable,
    TaskAttempt, WritePolicy,
};

use super::{ChurnGenerator, choose};

/// The keys in use advance after this many commits, because an immutable record stays.
const COMMITS_PER_KEY: u64 = 6;

impl ChurnGenerator {
    /// Returns a transaction or a single write in the root circle.
    pub(super) fn generate_record_writes(&mut self) -> Vec<Entry> {
        let ((index, signer), circle) = (self.choose_signer(), self.circles[0]);
        let number = self.realm.get_head().header.number / COMMITS_PER_KEY;
        let key = RecordKey(Hash([(number + self.rng.random_range(2..4)) as u8; 32]));
        let actions = self.generate_record_actions(key);
        let events = match &actions[..] {
            [action]
                if self.rng.random_bool(if action.needs_transaction() { 0.02 } else { 0.7 }) =>
            {
                vec![self.realm.build_event(&signer, circle, action.clone()).sign(&signer.key)]
            }
            _ => self.realm.build_transaction(
                &signer,
                actions.into_iter().map(|it| (circle, it)),
                None,
            ),
        };
        self.organizations[index].admit_events(events)
    }

    fn generate_record_actions(&mut self, key: RecordKey) -> Vec<Action> {
        let (policy, state, circle) = (self.generate_policy(), &self.realm.state, self.circles[0]);
        let rng = &mut self.rng;
        let exact =
            ExpectedVersion::Exact(state.get_record(circle, key).map_or(0, |it| it.version));
        let expected = choose(rng, &[ExpectedVersion::Any, exact, exact]);
        let count = state.get_task(circle, key).map_or(0, |task| task.attempt_count);
        let max_hold = state.get_max_hold(circle).min(DEFAULT_MAX_HOLD_MILLISECONDS);
        let end = self.realm.time + choose(rng, &[0, 1, 1, 1_000, 1_000, max_hold, max_hold + 1]);
        let attempt = (count + 1).saturating_sub(choose(rng, &[0, 1, 1, 1, 1, 1, 1, 1, 2]));
        let (task, next_task) = (
            TaskAttempt { key, expected, attempt },
            TaskAttempt { key, expected, attempt: attempt + 1 },
        );
        let (hold_until, override_hold) =
            (rng.random_bool(0.2).then_some(end), rng.random_bool(0.1));
        let put =
            Action::RecordPut { key, expected: ExpectedVersion::Any, hold_until, override_hold };
        let delete = Action::RecordDelete { key, expected, override_hold };
        let claim = Action::TaskClaim {
            task: next_task,
            hold_until: end,
            is_last_attempt: rng.random_bool(0.2),
        };
        let release = |task| Action::TaskRelease { task, available_at: end };
        match rng.random_range(0..40) {
            0..7 => vec![put],
            7..9 => vec![delete],
            9..14 => vec![put, Action::RecordProtect { key, policy }],
            14 => vec![put, Action::MessagePost, Action::RecordProtect { key, policy }],
            15 => vec![Action::RecordProtect { key, policy }],
            16..19 => {
                vec![Action::RecordReserve { key, policy: rng.random_bool(0.7).then_some(policy) }]
            }
            19 => vec![Action::CircleSetMaxHold {
                max_hold_ms: choose(rng, &[1_000, 5_000, u64::MAX]),
            }],
            20..29 => vec![claim],
            29..32 => vec![claim, release(next_task)],
            32..35 => vec![Action::TaskExtend { task, hold_until: end }],
            35..38 => vec![release(task)],
            _ => vec![release(task), delete],
        }
    }

    fn generate_policy(&mut self) -> WritePolicy {
        let count =
            choose(&mut self.rng, &[0, 1, 2, 2, 3, 3, MAX_POLICY_WRITERS, MAX_POLICY_WRITERS + 1]);
        let choose_writer = |_| {
            let identity = self.choose_signer().1.get_identity();
            choose(&mut self.rng, &[PolicyWriter::from(identity), identity.organization.into()])
        };
        let writers = Vec::from_iter((0..count).map(choose_writer));
        WritePolicy {
            writers: if self.rng.random_bool(0.3) {
                Selection::Any
            } else {
                Selection::Only(writers)
            },
            excludes_agents: self.rng.random_bool(0.3),
            is_immutable: self.rng.random_bool(0.2),
        }
    }
}
