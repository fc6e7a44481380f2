//! Signs arbitrary bodies, erasures, policies and claims, and submits them without a client's checks.

use std::collections::BTreeSet;

use bytes::Bytes;
use rand::RngExt;
use rand::rngs::StdRng;
use realmlog_client::{Citation, Client, Draft, get_current_time};
use realmlog_protocol::{
    Action, Basis, CircleDescriptor, CircleId, CircleSecret, ExpectedVersion, Genesis, Hash,
    Idempotency, Identity, MessageReference, Outcome, PolicyWriter, Predecessor, RealmId,
    RecordBody, RecordKey, Role, Selection, TaskAttempt, Timestamp, WritePolicy, encode,
};

use super::{EXTREME_NUMBERS, KEYS, choose_item};

pub const GENERATED_ACTIONS: [&str; 12] = [
    "circle.set_max_hold",
    "message.edit",
    "message.post",
    "message.redact",
    "record.check",
    "record.delete",
    "record.protect",
    "record.put",
    "record.reserve",
    "task.claim",
    "task.extend",
    "task.release",
];

pub struct EventGenerator {
    clients: Vec<Client>,
    rng: StdRng,
    pub realm: RealmId,
    /// The last circle's descriptor is malformed, so no node knows its secret.
    pub circles: Vec<(CircleId, CircleSecret)>,
    /// The committed events that have a body, and the creations of the circles.
    pub messages: Vec<(CircleId, MessageReference)>,
    pub committed_actions: BTreeSet<&'static str>,
}

/// Every genesis has the same body, as a successor needs for a comparison with its original.
async fn commit_genesis(owner: &Client, predecessor: Option<Predecessor>) -> RealmId {
    let credential = owner.credential();
    let (station, identity) = (credential.organization_id(), credential.identity());
    let genesis = Genesis { station, owner: identity, rules_version: 1, predecessor };
    let content = encode(&CircleDescriptor { secret: CircleSecret([1; 32]), name: "root".into() });
    let draft = Draft {
        citation: Some(Citation { nonce: 0, salt: [0; 16] }),
        ..Draft::new(CircleId::ZERO, Action::RealmCreate(Box::new(genesis)), content)
    };
    let submission = credential.sign_draft(RealmId::ZERO, Basis::ZERO, draft);
    let outcomes = owner.connection().submit(std::slice::from_ref(&submission)).await;
    assert!(matches!(outcomes[..], [Outcome::Committed(_)]), "{outcomes:?}");
    RealmId(submission.event.compute_id().0)
}

impl EventGenerator {
    /// Creates a successor realm, whose puts can cite originals. Both `clients` are its admins.
    pub async fn create_realm(clients: &[Client], mut rng: StdRng) -> Self {
        let (owner, partner) = (&clients[0], clients[1].credential().identity());
        let original = commit_genesis(owner, None).await;
        let circle = original.get_root_circle();
        owner.put_record(original, circle, KEYS[0], "value", ExpectedVersion::Any).await.unwrap();
        let head = owner.get_head(original).await.unwrap();
        let (commit_number, state_digest) = (head.commit_number, head.state_digest);
        let predecessor = Predecessor { realm: original, commit_number, state_digest };
        let realm = commit_genesis(owner, Some(predecessor)).await;
        let (root, mut circles, mut messages) = (realm.get_root_circle(), Vec::new(), Vec::new());
        owner.add_member(realm, root, partner, Role::Admin).await.unwrap();
        for is_malformed in [false, true] {
            let secret = CircleSecret(rng.random());
            let mut content = encode(&CircleDescriptor { secret, name: "child".into() });
            content.truncate(if is_malformed { 33 } else { content.len() });
            let post =
                owner.send(realm, root, Action::CircleCreate, content).await.unwrap().event_id;
            let circle = CircleId(post.0);
            owner.add_member(realm, circle, partner, Role::Admin).await.unwrap();
            circles.push((circle, secret));
            messages
                .push((circle, MessageReference { author: owner.credential().identity(), post }));
        }
        let commit_number = owner.get_head(realm).await.unwrap().get_min_commit();
        clients[1].wait_for_commit(realm, commit_number).await.unwrap();
        let committed_actions = BTreeSet::new();
        Self { clients: clients.to_vec(), rng, realm, circles, messages, committed_actions }
    }

    /// Submits one event or transaction, which the station may refuse.
    pub async fn submit_arbitrary_write(&mut self) {
        let client = choose_item(&mut self.rng, &self.clients);
        let (credential, realm) = (client.credential(), self.realm);
        let basis = self.clients[0].get_head(realm).await.unwrap().get_basis();
        let drafts = self.generate_drafts(credential.identity());
        let submissions = match &drafts[..] {
            [draft] if !draft.action.needs_transaction() && self.rng.random_bool(0.7) => {
                vec![credential.sign_draft(realm, basis, draft.clone())]
            }
            _ => {
                let key = Hash([self.rng.random(); 32]);
                let idempotency = Idempotency { key, fingerprint: key };
                let idempotency = self.rng.random_bool(0.2).then_some(idempotency);
                credential.sign_transaction(realm, basis, drafts, idempotency)
            }
        };
        let outcomes = client.connection().submit(&submissions).await;
        for (submission, outcome) in submissions.iter().zip(outcomes) {
            let event = &submission.event;
            if let Outcome::Unknown(reason) = &outcome {
                let is_closed_redaction = matches!(event.action, Action::MessageRedact(_))
                    && reason.code == realmlog_protocol::ErrorCode::RealmClosed;
                assert!(is_closed_redaction, "{event:?} has {outcome:?}");
            }
            if let Outcome::Committed(_) = outcome {
                self.committed_actions.insert(event.action.get_name());
                let message =
                    MessageReference { author: credential.identity(), post: event.compute_id() };
                self.messages.extend(event.body.map(|_| (event.circle, message)));
            }
        }
    }

    /// Returns the operations of one write by `signer`.
    pub fn generate_drafts(&mut self, signer: Identity) -> Vec<Draft> {
        let (circle, secret) = self.circles[usize::from(self.rng.random_bool(0.2))];
        let text = choose_item(&mut self.rng, &KEYS);
        let (key, expected) = (secret.hash_record_key(text), ExpectedVersion::Any);
        let create_draft = |action| Draft::new(circle, action, "");
        let put = self.generate_put(circle, key, text);
        match self.rng.random_range(0..14) {
            0..4 => vec![put],
            4 => {
                let action = Action::RecordDelete { key, expected, override_hold: true };
                vec![Draft::new(circle, action, self.generate_record_body(text))]
            }
            5..8 => {
                // Recent events are those that an index has yet to read.
                let first_index = self.messages.len().saturating_sub(6);
                let first_index = choose_item(&mut self.rng, &[0, first_index]);
                let (circle, message) = choose_item(&mut self.rng, &self.messages[first_index..]);
                vec![Draft::new(circle, Action::MessageRedact(message), "")]
            }
            8 => {
                let (_, message) = choose_item(&mut self.rng, &self.messages);
                let edit = Action::MessageEdit(MessageReference { author: signer, ..message });
                let action = choose_item(&mut self.rng, &[Action::MessagePost, edit]);
                vec![Draft::new(circle, action, self.generate_bytes())]
            }
            9 => {
                // A policy can close a key for good, so it gets a key of its own.
                let text = format!("{text}{}", self.rng.random::<u16>());
                let (key, policy) = (secret.hash_record_key(&text), self.generate_policy());
                let reservation = self.rng.random_bool(0.5).then(|| self.generate_policy());
                vec![
                    create_draft(Action::RecordReserve { key, policy: reservation }),
                    self.generate_put(circle, key, &text),
                    create_draft(Action::RecordProtect { key, policy }),
                ]
            }
            10 => {
                let max_hold_ms = choose_item(&mut self.rng, &EXTREME_NUMBERS);
                let check = Action::RecordCheck { key, expected };
                // A low maximum refuses most claims, so the first circle has none.
                let limit =
                    Draft::new(self.circles[1].0, Action::CircleSetMaxHold { max_hold_ms }, "");
                vec![limit, create_draft(check)]
            }
            _ => {
                let attempt = choose_item(&mut self.rng, &[0, 1, 1, 1, 1, 1, 2, u32::MAX]);
                let task = TaskAttempt { key, expected, attempt };
                let (hold_until, is_last_attempt) = (self.generate_time(), self.rng.random());
                let end = match self.rng.random() {
                    true => Action::TaskExtend { task, hold_until: self.generate_time() },
                    false => Action::TaskRelease { task, available_at: self.generate_time() },
                };
                let claim = Action::TaskClaim { task, hold_until, is_last_attempt };
                vec![put, create_draft(claim), create_draft(end)]
            }
        }
    }

    fn generate_put(&mut self, circle: CircleId, key: RecordKey, text: &str) -> Draft {
        let hold_until = self.rng.random_bool(0.2).then(|| self.generate_time());
        let is_copy = self.rng.random_bool(0.2);
        let expected = if is_copy { ExpectedVersion::Absent } else { ExpectedVersion::Any };
        let action = Action::RecordPut { key, expected, hold_until, override_hold: true };
        let nonce = choose_item(&mut self.rng, &[0, 1, 4_095, 4_096, 2 * 4_096, 3 * 4_096]);
        let citation = is_copy.then(|| Citation { nonce, salt: self.rng.random() });
        Draft { citation, ..Draft::new(circle, action, self.generate_record_body(text)) }
    }

    /// Returns the body of record `text`, that of another record, or none at all.
    fn generate_record_body(&mut self, text: &str) -> Bytes {
        let key = match self.rng.random_range(0..6) {
            0 => return self.generate_bytes(),
            1 => choose_item(&mut self.rng, &KEYS),
            _ => text,
        };
        encode(&RecordBody { key: key.into(), value: self.generate_bytes() }).into()
    }

    fn generate_bytes(&mut self) -> Bytes {
        let length = choose_item(&mut self.rng, &[0, 1, 4, 8, 40, 3_000]);
        let filler = choose_item(&mut self.rng, &[Some(0), Some(b'\n'), Some(0xff), None]);
        (0..length).map(|_| filler.unwrap_or_else(|| self.rng.random())).collect()
    }

    fn generate_time(&mut self) -> Timestamp {
        match self.rng.random() {
            true => get_current_time() + 600_000,
            false => choose_item(&mut self.rng, &EXTREME_NUMBERS),
        }
    }

    fn generate_policy(&mut self) -> WritePolicy {
        let person = choose_item(&mut self.rng, &self.clients).credential().identity();
        let writers = [PolicyWriter::from(person), PolicyWriter::from(person.organization)];
        let writers = match choose_item(&mut self.rng, &[None, None, Some(0), Some(2), Some(17)]) {
            Some(count) => Selection::Only(writers.into_iter().cycle().take(count).collect()),
            None => Selection::Any,
        };
        let (excludes_agents, is_immutable) = self.rng.random();
        WritePolicy { writers, excludes_agents, is_immutable }
    }
}
