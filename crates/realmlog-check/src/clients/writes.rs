//! Posts, record writes and membership changes, with retries and duplicates.

use std::sync::atomic::Ordering;
use std::time::Duration;
use std::{fmt, slice};

use anyhow::{Result, anyhow, ensure};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use realmlog_client::{Credential, get_time_after};
use realmlog_protocol::{
    Action, Basis, Event, EventId, ExpectedVersion, GrantKind, Hash, Idempotency, RealmId,
    RecordBody, Role, Submission, encode,
};
use tokio::time::sleep;

use super::population::CIRCLE_SECRET;
use super::{EventDraft, Realm, Workload};
use crate::history::{Answer, NodeIndex, ReceiptSummary, Time};

const MAX_RECENT_COMMITS: usize = 128;
const MAX_ATTEMPTS: usize = 4;
const RECORD_KEY_COUNT: usize = 3;

/// The error of [`Workload::require_receipt`] for an event that no retry commits.
#[derive(Debug)]
pub struct PermanentRefusal {
    message: String,
    has_newer_basis: bool,
}

impl PermanentRefusal {
    /// Returns whether `error` is of an expired event that a client would sign again.
    pub fn has_newer_basis(error: &anyhow::Error) -> bool {
        error.downcast_ref::<Self>().is_some_and(|refusal| refusal.has_newer_basis)
    }
}

impl fmt::Display for PermanentRefusal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.message)
    }
}

impl Workload {
    /// Returns the newest commit of `realm` that a receipt has named.
    pub fn get_confirmed_head(&self, realm: RealmId) -> Basis {
        self.recent_commits.lock()[&realm].back().copied().unwrap_or_default()
    }

    pub fn get_loss_count(&self) -> usize {
        self.loss_count.load(Ordering::SeqCst)
    }

    /// Makes the clients continue from `heads`, which a backup at `backup_time` has covered.
    pub fn forget_lost_commits(&self, heads: &[(RealmId, Basis)], backup_time: Time) {
        self.loss_count.fetch_add(1, Ordering::SeqCst);
        let commits = heads.iter().map(|(realm, head)| (*realm, [*head].into()));
        self.recent_commits.lock().extend(commits);
        self.messages.lock().forget_redactions_since(backup_time);
    }

    pub(super) fn choose_recent_commit(&self, realm: RealmId, rng: &mut StdRng) -> Basis {
        let commits = &self.recent_commits.lock()[&realm];
        commits[rng.random_range(0..commits.len())]
    }

    /// Drafts an event on the confirmed head, in the circle at `depth`.
    pub fn draft_event(&self, realm: &Realm, depth: usize, action: Action) -> EventDraft {
        EventDraft::new(realm.id, realm.circles[depth], self.get_confirmed_head(realm.id), action)
    }

    /// Drafts a post of about 100 bytes plus `padding_length`.
    pub fn draft_post(&self, realm: &Realm, depth: usize, padding_length: usize) -> EventDraft {
        self.add_message_body(self.draft_event(realm, depth, Action::MessagePost), padding_length)
    }

    /// Signs a short post in the root circle.
    pub fn sign_post(&self, signer: &Credential, realm: &Realm) -> Submission {
        self.api.sign_event(signer, self.draft_post(realm, 0, 0))
    }

    /// Sends one request, and uses its receipts for later events.
    pub async fn submit_events(&self, node: NodeIndex, submissions: &[Submission]) -> Vec<Answer> {
        let loss_count = self.get_loss_count();
        let answers = self.api.submit_events(node, submissions).await;
        if self.get_loss_count() != loss_count {
            return answers;
        }
        self.messages.lock().observe_answers(submissions, &answers, self.api.recorder.get_time());
        for (submission, answer) in submissions.iter().zip(&answers) {
            if let Answer::Committed(receipt) = answer {
                self.observe_receipt(submission, receipt);
            }
        }
        answers
    }

    fn observe_receipt(&self, Submission { event, .. }: &Submission, receipt: &ReceiptSummary) {
        let commit_number = receipt.cursor.commit_number;
        let mut recent_commits = self.recent_commits.lock();
        let commits = recent_commits.entry(event.get_target_realm(event.compute_id())).or_default();
        if commits.back().is_none_or(|head| head.commit_number < commit_number) {
            commits.push_back(Basis { commit_number, state_digest: receipt.state_digest });
        }
        if commits.len() > MAX_RECENT_COMMITS {
            commits.pop_front();
        }
        if let Action::RecordPut { key, .. } | Action::RecordDelete { key, .. } = event.action {
            let mut versions = self.record_versions.lock();
            let latest = versions.entry((event.circle, key)).or_default();
            let is_deleted = matches!(event.action, Action::RecordDelete { .. });
            *latest = (receipt.cursor.to_record_version(), is_deleted).max(*latest);
        }
    }

    /// Signs `draft` and commits it, or fails after the liveness timeout.
    pub async fn require_commit(
        &self,
        signer: &Credential,
        mut draft: EventDraft,
    ) -> Result<EventId> {
        let mut first_expiry_time = None;
        loop {
            let submission = self.api.sign_event(signer, draft.clone());
            match self.require_receipt(signer, &submission).await {
                Err(error) if PermanentRefusal::has_newer_basis(&error) => {
                    let expiry_time =
                        first_expiry_time.get_or_insert_with(tokio::time::Instant::now);
                    if expiry_time.elapsed() > crate::deployment::LIVENESS_TIMEOUT {
                        return Err(error.context("each new signature has expired"));
                    }
                    draft.basis = self.get_confirmed_head(submission.event.realm);
                }
                result => return result.map(|_| submission.event.compute_id()),
            }
        }
    }

    /// Makes the head at `node` the next basis in the realm of `event`. Fails unless it is newer than
    /// the basis of `event`.
    async fn advance_basis(
        &self,
        node: NodeIndex,
        signer: &Credential,
        event: &Event,
    ) -> Result<()> {
        let loss_count = self.get_loss_count();
        let head = self.api.create_client(node, signer).get_head(event.realm).await?.get_basis();
        ensure!(
            head.commit_number > event.basis.commit_number,
            "event {} has expired although its basis is the head",
            event.compute_id()
        );
        let mut recent_commits = self.recent_commits.lock();
        let commits = recent_commits.entry(event.realm).or_default();
        if loss_count == self.get_loss_count()
            && commits.back().is_none_or(|last| last.commit_number < head.commit_number)
        {
            commits.push_back(head);
        }
        Ok(())
    }

    /// Submits the same bytes until they get a receipt. Fails on a permanent refusal, or after the
    /// liveness timeout.
    pub async fn require_receipt(
        &self,
        signer: &Credential,
        submission: &Submission,
    ) -> Result<ReceiptSummary> {
        let attempt = |node: NodeIndex| async move {
            let answer = self.submit_events(node, slice::from_ref(submission)).await.remove(0);
            if let Answer::Committed(receipt) = answer {
                return Ok(Ok(receipt));
            }
            let (id, realm) = (submission.event.compute_id(), submission.event.realm);
            let message = format!(
                "{} did not commit event {id} in realm {realm}: {answer:?}",
                self.api.nodes[node]
            );
            // After a loss, the bases are a backup's, which a recovery and two transfers end.
            let has_newer_basis = matches!(answer, Answer::Expired) && self.get_loss_count() > 0;
            if has_newer_basis {
                self.advance_basis(node, signer, &submission.event).await?;
            }
            match needs_retry(&answer) {
                true => Err(anyhow!(message)),
                false => Ok(Err(anyhow::Error::msg(PermanentRefusal { message, has_newer_basis }))),
            }
        };
        self.retry_on_nodes(signer, attempt).await?
    }

    /// Sends a batch of random size, some of whose events are invalid.
    pub(super) async fn write_random_batch(&self, rng: &mut StdRng) {
        let (realm, signer) = (self.choose_realm(rng), self.choose_signer(rng));
        let event_count = if rng.random_bool(0.2) { rng.random_range(2..=30) } else { 1 };
        let submissions: Vec<_> = (0..event_count)
            .map(|_| self.api.sign_event(&signer, self.draft_random_event(realm, rng)))
            .collect();
        self.messages.lock().add_posts(&signer, &submissions);
        self.submit_with_duplicates(&signer, &submissions, rng).await;
    }

    /// Sends up to three transactions, some of which fail a precondition or repeat an idempotency key.
    pub(super) async fn write_random_transactions(&self, rng: &mut StdRng) {
        let (realm, signer) = (self.choose_realm(rng), self.choose_signer(rng));
        let mut submissions = Vec::new();
        for _ in 0..rng.random_range(1..=3) {
            let first = self.draft_random_event(realm, rng);
            let (basis, not_after, mut drafts) = (first.basis, first.not_after, vec![first]);
            for _ in 0..rng.random_range(0..5) {
                drafts.push(EventDraft { basis, not_after, ..self.draft_operation(realm, rng) });
            }
            let [key, fingerprint] = [8, 2].map(|count| Hash([rng.random_range(0..count); 32]));
            let idempotency = rng.random_bool(0.3).then_some(Idempotency { key, fingerprint });
            submissions.extend(self.api.sign_transaction(&signer, drafts, idempotency));
        }
        self.messages.lock().add_posts(&signer, &submissions);
        self.submit_with_duplicates(&signer, &submissions, rng).await;
    }

    fn draft_operation(&self, realm: &Realm, rng: &mut StdRng) -> EventDraft {
        let depth = [0, 0, 0, 1][rng.random_range(0..4)];
        if rng.random_bool(0.5) {
            return self.draft_post(realm, depth, rng.random_range(0..300));
        }
        let draft = self.draft_record_write(realm, depth, rng);
        match draft.action {
            Action::RecordPut { key, expected, .. } if rng.random_bool(0.3) => {
                self.draft_event(realm, depth, Action::RecordCheck { key, expected })
            }
            _ => draft,
        }
    }

    fn draft_random_event(&self, realm: &Realm, rng: &mut StdRng) -> EventDraft {
        let depth = [0, 0, 1, 2][rng.random_range(0..4)];
        let mut draft = match rng.random_range(0..200) {
            0 => self.draft_post(realm, depth, 20_000),
            1..30 => self.draft_record_write(realm, depth, rng),
            _ => self.draft_post(realm, depth, rng.random_range(0..300)),
        };
        match rng.random_range(0..100) {
            0 => draft.basis.state_digest = Hash::ZERO,
            1..6 => {
                draft.not_after =
                    Some(get_time_after(Duration::from_millis(rng.random_range(0..500))))
            }
            6..25 => draft.basis = self.choose_recent_commit(realm.id, rng),
            _ => {}
        }
        draft
    }

    fn draft_record_write(&self, realm: &Realm, depth: usize, rng: &mut StdRng) -> EventDraft {
        let body = RecordBody {
            key: format!("key-{}", rng.random_range(0..RECORD_KEY_COUNT)),
            value: rng.random::<u64>().to_string().into(),
        };
        let key = CIRCLE_SECRET.hash_record_key(&body.key);
        let expected = match self.record_versions.lock().get(&(realm.circles[depth], key)) {
            _ if rng.random_bool(0.3) => ExpectedVersion::Any,
            Some(&(version, false)) => ExpectedVersion::Exact(version),
            _ => ExpectedVersion::Absent,
        };
        let override_hold = rng.random_bool(0.15);
        if rng.random_bool(0.15) {
            let action = Action::RecordDelete { key, expected, override_hold };
            return self.draft_event(realm, depth, action);
        }
        let hold = Duration::from_millis(rng.random_range(0..1_500));
        let hold_until = rng.random_bool(0.4).then(|| get_time_after(hold));
        let action = Action::RecordPut { key, expected, hold_until, override_hold };
        self.draft_event(realm, depth, action).with_body(encode(&body), &body.value)
    }

    /// Adds, removes or changes a temporary person, without regard to their present role.
    pub(super) async fn change_random_membership(&self, rng: &mut StdRng) {
        let realm = &self.realms[rng.random_range(0..self.realms.len())];
        let depth = rng.random_range(0..realm.circles.len());
        let mut persons = self.list_live_signers();
        persons.retain(|person| {
            person.grant().kind == GrantKind::Person
                && realm.plan.temporary_members[depth]
                    .contains(&self.api.get_organization_index(person))
        });
        let Some(person) = persons.choose(rng) else { return };
        let member = person.identity();
        let has_permanent_member =
            realm.plan.members.contains(&self.api.get_organization_index(person));
        let role = [Role::Reader, Role::Writer, Role::Writer, Role::Admin][rng.random_range(0..4)];
        let (signer, action) = match rng.random_range(0..10) {
            5.. if depth == 0 && !has_permanent_member => {
                (&realm.owner, Action::OrganizationRemove { organization: member.organization })
            }
            0 => (person, Action::MemberLeave),
            1..3 => (&realm.owner, Action::MemberRemove { member }),
            3..5 => (&realm.owner, Action::MemberSetRole { member, role }),
            _ => (&realm.owner, Action::MemberAdd { member, role }),
        };
        let submission = self.api.sign_event(signer, self.draft_event(realm, depth, action));
        self.submit_with_duplicates(signer, &[submission], rng).await;
    }

    /// Retries undecided requests, repeats some decided ones, and sends some to two nodes at once.
    pub(super) async fn submit_with_duplicates(
        &self,
        signer: &Credential,
        submissions: &[Submission],
        rng: &mut StdRng,
    ) {
        for _ in 0..MAX_ATTEMPTS {
            let own_node = self.choose_own_node(signer, rng);
            let any_node = rng.random_range(0..self.api.nodes.len());
            let submit = |node| self.submit_events(node, submissions);
            let answers = match rng.random_range(0..10) {
                0 => submit(any_node).await,
                1 => tokio::join!(submit(own_node), submit(any_node)).0,
                _ => submit(own_node).await,
            };
            let is_repeated = answers.iter().any(needs_retry) || rng.random_bool(0.15);
            if !is_repeated || self.is_load_suspended() {
                return;
            }
            sleep(Duration::from_millis(rng.random_range(0..1_500))).await;
        }
    }
}

fn needs_retry(answer: &Answer) -> bool {
    match answer {
        Answer::Unknown(..) => true,
        Answer::Refused(code, _) => code.is_retryable(),
        Answer::Committed(_) | Answer::Expired => false,
    }
}
