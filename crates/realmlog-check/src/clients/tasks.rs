//! Workers that create, protect, claim and complete the same few records.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use realmlog_client::{Credential, get_time_after};
use realmlog_protocol::{
    Action, ExpectedVersion, PolicyWriter, RecordBody, Selection, TaskAttempt, WritePolicy, encode,
};

use super::population::CIRCLE_SECRET;
use super::{EventDraft, Realm, Workload};

const TASK_KEY_COUNT: usize = 12;
const MAX_ATTEMPTS: u32 = 3;
/// Above the holds of the other writes in the circle.
const MAX_HOLD_MS: u64 = 2_000;

impl Workload {
    /// Sends the steps of one worker in turn, whatever their outcomes.
    pub(super) async fn work_on_random_task(&self, rng: &mut StdRng) {
        let (realm, mut signer) = (self.choose_realm(rng), self.choose_signer(rng));
        let key_text = format!("task-{}", rng.random_range(0..TASK_KEY_COUNT));
        let body = RecordBody { key: key_text, value: rng.random::<u64>().to_string().into() };
        let (key, policy) = (CIRCLE_SECRET.hash_record_key(&body.key), self.choose_policy(rng));
        let latest = self.record_versions.lock().get(&(realm.circles[0], key)).copied();
        let expected =
            latest.map_or(ExpectedVersion::Any, |(version, _)| ExpectedVersion::Exact(version));
        let put = Action::RecordPut {
            key,
            expected: ExpectedVersion::Any,
            hold_until: None,
            override_hold: false,
        };
        let attempt = [1, 1, 2, MAX_ATTEMPTS][rng.random_range(0..4)];
        let task = TaskAttempt { key, expected, attempt };
        let end = get_time_after(Duration::from_millis(rng.random_range(0..MAX_HOLD_MS + 300)));
        let claim =
            Action::TaskClaim { task, hold_until: end, is_last_attempt: attempt == MAX_ATTEMPTS };
        let release = |available_at| Action::TaskRelease { task, available_at };
        let delete = Action::RecordDelete { key, expected, override_hold: false };
        let steps = match rng.random_range(0..20) {
            0 => vec![vec![Action::CircleSetMaxHold { max_hold_ms: MAX_HOLD_MS }]],
            1 => vec![vec![Action::RecordReserve {
                key,
                policy: rng.random_bool(0.5).then_some(policy),
            }]],
            2..5 => vec![vec![put, Action::RecordProtect { key, policy }]],
            5..8 => vec![vec![put]],
            8..12 => vec![
                vec![claim],
                vec![Action::TaskExtend { task, hold_until: end }],
                vec![release(end)],
            ],
            _ => vec![vec![claim], vec![release(0), delete]],
        };
        if matches!(steps[0][0], Action::CircleSetMaxHold { .. } | Action::RecordReserve { .. })
            && rng.random_bool(0.8)
        {
            signer = realm.owner.clone();
        }
        for actions in steps {
            self.submit_actions(realm, &signer, actions, &body, rng).await;
        }
    }

    async fn submit_actions(
        &self,
        realm: &Realm,
        signer: &Credential,
        actions: Vec<Action>,
        body: &RecordBody,
        rng: &mut StdRng,
    ) {
        let basis = self.get_confirmed_head(realm.id);
        let build_draft = |action| {
            let draft = EventDraft::new(realm.id, realm.circles[0], basis, action);
            match draft.action {
                Action::RecordPut { .. } => draft.with_body(encode(body), &body.value),
                _ => draft,
            }
        };
        let submissions =
            self.api.sign_transaction(signer, actions.into_iter().map(build_draft).collect(), None);
        self.submit_with_duplicates(signer, &submissions, rng).await;
    }

    fn choose_policy(&self, rng: &mut StdRng) -> WritePolicy {
        let [person, other] = [(); 2].map(|()| self.choose_signer(rng).identity());
        WritePolicy {
            writers: Selection::Only(vec![PolicyWriter::from(person), other.organization.into()]),
            excludes_agents: rng.random_bool(0.3),
            is_immutable: rng.random_bool(0.1),
        }
    }
}
