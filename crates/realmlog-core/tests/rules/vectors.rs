//! Pins the signed format. `REALMLOG_UPDATE_VECTORS=1` rewrites the files instead of comparing.

use borsh::BorshSerialize;
use realmlog_core::{SignaturePolicy, Verifier, testing::*};
use realmlog_protocol::*;
use serde_json::{Value, json};

use crate::fixture::*;

const VECTORS_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors");

fn encode_hex(value: &impl BorshSerialize) -> String {
    hex::encode(encode(value))
}

fn describe_signed<T: Signable>(signed: &Signed<T>, key: &SigningKey, fields: Value) -> Value {
    json!({ "fields": fields, "signer_seed": hex::encode(key.to_seed()), "hash": signed.compute_hash(), "signed_bytes": encode_hex(signed) })
}

/// Commits every action in a new realm, with a revocation, a root rotation and a transfer.
fn build_history(
    fixture: &mut Fixture,
    Signers { owner, writer, agent }: &Signers,
) -> CertifiedRun {
    fixture.realm = TestRealm::create(&fixture.station, owner, &fixture.station);
    let revoked = fixture.partner.add_agent(writer);
    fixture.partner.revoke_grant(None, revoked.grant_id).unwrap();
    fixture.partner.rotate_root_key();
    let message = MessageReference { author: writer.get_identity(), post: EventId(Hash([3; 32])) };
    let commits = [
        (owner, vec![build_add(writer, Role::Reader), build_set_role(writer, Role::Admin)]),
        (
            agent,
            vec![
                Action::CircleCreate,
                Action::MessagePost,
                Action::MessageEdit(message),
                Action::MessageRedact(message),
                build_put(ExpectedVersion::Absent, None),
            ],
        ),
        (agent, vec![build_put(ExpectedVersion::Exact(8196), Some(START_TIME + 60_000))]),
        (agent, vec![build_delete(true), Action::MemberLeave]),
        (
            owner,
            vec![
                build_add(writer, Role::Writer),
                build_remove(writer),
                build_add(writer, Role::Owner),
            ],
        ),
        (
            owner,
            vec![
                Action::OrganizationRemove { organization: fixture.partner.id },
                fixture.build_transfer(&fixture.partner, 1),
            ],
        ),
        (owner, vec![Action::RealmClose]),
    ];
    for (signer, actions) in commits {
        fixture.realm.time += 1_000;
        fixture.realm.handoff = Some(fixture.station.sign_leaf(fixture.realm.get_head().hash));
        let is_agent = signer.grant.kind == GrantKind::Agent;
        let set_not_after =
            |event: &mut Event| event.not_after = is_agent.then_some(START_TIME + 600_000);
        let events = actions
            .into_iter()
            .map(|action| fixture.build_entry(signer, action, set_not_after).event)
            .collect();
        let organization = if is_agent { &fixture.partner } else { &fixture.station };
        let verdicts = fixture.realm.commit_entries(organization.admit_events(events));
        assert!(verdicts.iter().all(Result::is_ok), "{verdicts:?}");
    }
    fixture.realm.take_run(&fixture.partner)
}

/// Starts a generation in the genesis, in commit 2, and in the first commit after a transfer.
fn build_successions(fixture: &mut Fixture, Signers { owner, .. }: &Signers) -> CertifiedRun {
    let create_generation = |offset| Some(Generation { first_commit: 1, offset });
    let genesis = TestRealm::build_genesis(fixture.station.id, owner);
    fixture.realm = TestRealm::new(RealmId(genesis.compute_hash()), &fixture.station);
    fixture.realm.generation = create_generation(5_000_000_000);
    fixture.realm.commit_entry(fixture.station.admit_event(genesis.sign(&owner.key))).unwrap();
    for (offset, actions) in [
        (5_000_000_000, vec![Action::MessagePost]),
        (734_512_000_000, vec![Action::MessagePost; 3]),
        (734_512_000_000, vec![fixture.build_transfer(&fixture.partner, 1)]),
        (9_000_000_000, vec![Action::MessagePost]),
    ] {
        fixture.realm.generation = create_generation(offset);
        fixture.realm.handoff = Some(fixture.station.sign_leaf(fixture.realm.get_head().hash));
        let entries = actions.into_iter().map(|action| fixture.build_entry(owner, action, |_| {}));
        let entries = entries.collect();
        assert!(fixture.realm.commit_entries(entries).iter().all(Result::is_ok));
    }
    fixture.realm.take_run(&fixture.partner)
}

/// Commits transactions with and without a key, and uses a key again after its expiry.
fn build_transactions(
    fixture: &mut Fixture,
    Signers { owner, writer, agent }: &Signers,
) -> CertifiedRun {
    use ExpectedVersion::{Absent, Exact};
    fixture.realm = TestRealm::create(&fixture.station, owner, &fixture.station);
    let entry = fixture.build_entry(owner, build_add(writer, Role::Writer), |_| {});
    fixture.realm.commit_entry(entry).unwrap();
    let day = limits::IDEMPOTENCY_WINDOW_MILLISECONDS;
    for (delay, actions, idempotency) in [
        (0, vec![build_check(Absent), build_put(Absent, None), Action::MessagePost], None),
        (1, vec![build_check(Exact(8193)), build_delete(false)], build_idempotency(1, 2)),
        (1, vec![Action::MessagePost], build_idempotency(3, 4)),
        (day, vec![Action::MessagePost], build_idempotency(1, 5)),
    ] {
        fixture.realm.time += delay;
        let entries = fixture.build_transaction(agent, actions, idempotency);
        assert!(fixture.realm.commit_entries(entries).iter().all(Result::is_ok));
    }
    fixture.realm.take_run(&fixture.station)
}

/// Commits each action of protected records and of queues.
fn build_records(
    fixture: &mut Fixture,
    Signers { owner, writer, agent }: &Signers,
) -> CertifiedRun {
    use ExpectedVersion::{Absent, Exact};
    fixture.realm = TestRealm::create(&fixture.station, owner, &fixture.station);
    let entry = fixture.build_entry(owner, build_add(writer, Role::Writer), |_| {});
    fixture.realm.commit_entry(entry).unwrap();
    let policy = build_policy(&[owner.get_identity().into(), fixture.partner.id.into()]);
    let strict_policy =
        WritePolicy { excludes_agents: true, is_immutable: true, ..WritePolicy::default() };
    let max_hold = Action::CircleSetMaxHold { max_hold_ms: 60_000 };
    let task = TaskAttempt { key: RECORD_KEY, expected: Exact(3 * 4_096), attempt: 1 };
    let claim = Action::TaskClaim { task, hold_until: START_TIME + 1_000, is_last_attempt: false };
    for (signer, actions) in [
        (
            owner,
            vec![
                max_hold,
                build_reserve(Some(strict_policy)),
                build_reserve(None),
                build_reserve(Some(policy.clone())),
            ],
        ),
        (agent, vec![build_put(Absent, None), build_protect(policy)]),
        (agent, vec![claim, build_extend(1, START_TIME + 60_000), build_release(1, 0)]),
        (
            owner,
            vec![build_claim(2, START_TIME + 2_000, true), build_release(2, START_TIME + 3_000)],
        ),
    ] {
        let entries = fixture.build_transaction(signer, actions, None);
        assert!(fixture.realm.commit_entries(entries).iter().all(Result::is_ok));
    }
    fixture.realm.take_run(&fixture.station)
}

/// `items` are the keys of the state proofs, and their values after `run`.
fn describe_history(
    fixture: &mut Fixture,
    signers: &Signers,
    run: CertifiedRun,
    items: &[(StateKey, Option<StateValue>)],
) -> Value {
    TestMirror::new(run.run.realm, &fixture.cache).apply_run(run.clone()).unwrap();
    let verified = Verifier::new(&fixture.cache, SignaturePolicy::Verify)
        .verify_runs(vec![run.clone()])
        .remove(0)
        .unwrap();
    let describe_event = |entry: &Entry| {
        let signer = if entry.event.evidence_id == signers.agent.evidence_id {
            &signers.agent
        } else {
            &signers.owner
        };
        describe_signed(&entry.event, &signer.key, json!(entry.event.content))
    };
    let evidence = fixture.station.evidence.iter().chain(&fixture.partner.evidence);
    let commit = &verified.commits[2];
    let receipt =
        commit.to_receipt_builder().build_receipt(2, fixture.station.sign_leaf(commit.get_hash()));
    let state_proofs = items.iter().map(|(key, value)| {
        let proof = fixture.realm.state.build_proof(key, run.certificate.clone()).unwrap();
        json!({ "key_bytes": encode_hex(key), "value_bytes": value.as_ref().map(encode_hex), "bytes": encode_hex(&proof) })
    });
    let state_proofs = Value::from_iter(state_proofs);
    json!({
        "realm": run.run.realm,
        "evidence": Value::from_iter(evidence.map(|object| json!({ "id": object.compute_id(), "bytes": encode_hex(object) }))),
        "certified_run_bytes": encode_hex(&run),
        "commits": Value::from_iter(verified.commits.iter().map(|commit| json!({ "header": commit.get_header(), "hash": commit.get_hash() }))),
        "events": Value::from_iter(run.run.commits.iter().flat_map(|commit| &commit.entries).map(describe_event)),
        "receipt": { "event_id": commit.get_entries()[2].get_event_id(), "bytes": encode_hex(&receipt) },
        "state_proofs": state_proofs,
    })
}

fn describe_client_objects(
    fixture: &mut Fixture,
    Signers { writer, agent, .. }: &Signers,
) -> Value {
    let (realm, circle) = (fixture.realm.id, fixture.realm.get_root_circle());
    let scope = Scope {
        realms: Selection::Only(vec![realm]),
        circles: Selection::Only(vec![CircleScope { circle, include_descendants: true }]),
        actions: Selection::Only(vec![Permission::Read, Permission::RecordPut]),
    };
    let partner = &mut fixture.partner;
    let terms = GrantTerms {
        scope,
        expires_at: Some(START_TIME + 3_600_000),
        name_hash: hash_name(&[5; 16], "triage"),
        ..partner.build_terms(GrantKind::Agent).1
    };
    let grant = Grant::new(partner.id, Some(&writer.grant), terms).sign(&writer.key);
    let control_events =
        [ControlAction::Grant(Box::new(grant.clone())), ControlAction::Revoke(agent.grant_id)].map(
            |action| {
                let event = partner.sign_control_event(Some(writer), action);
                describe_signed(&event, &writer.key, json!(event.content))
            },
        );
    let token =
        ReadToken { evidence_id: agent.evidence_id, audience: partner.id, expires_at: START_TIME }
            .sign(&agent.key);
    let token_fields = json!({ "evidence_id": token.evidence_id, "audience": token.audience, "expires_at": token.expires_at });
    let body = TestRealm::build_default_body();
    let secret = CircleSecret([7; 32]);
    let message = MessageReference { author: writer.get_identity(), post: EventId(Hash([3; 32])) };
    json!({
        "grant": describe_signed(&grant, &writer.key, json!(grant.content)),
        "control_events": control_events,
        "read_token": describe_signed(&token, &agent.key, token_fields),
        "name": { "salt": hex::encode([5; 16]), "name": "triage", "hash": grant.name_hash },
        "body": { "salt": hex::encode(body.salt), "content": hex::encode(&body.content), "digest": body.compute_digest() },
        "record_key": { "secret": secret, "key": "tasks/é", "hash": secret.hash_record_key("tasks/é") },
        "message": { "realm": realm, "circle": circle, "reference": message, "id": message.compute_message_id(realm, circle) },
    })
}

#[test]
fn the_format_matches_the_golden_vectors() {
    let (mut fixture, signers) = Fixture::create();
    let run = build_history(&mut fixture, &signers);
    let settings = StateValue::Settings(*fixture.realm.state.get_settings().unwrap());
    let absent_key = StateKey::Record(fixture.realm.get_root_circle(), RECORD_KEY);
    let items = [(StateKey::Settings, Some(settings)), (absent_key, None)];
    let vectors = json!({
        "format_version": FORMAT_VERSION,
        "error_codes": Value::from_iter(ErrorCode::ALL.iter().map(|code| (code.as_str(), *code as u8))),
        "history": describe_history(&mut fixture, &signers, run, &items),
        "client_objects": describe_client_objects(&mut fixture, &signers),
    });
    assert_vectors_match("format-1.json", &vectors);
}

#[test]
fn permanence_of_refusals_matches_the_golden_vectors() {
    let rows = ErrorCode::ALL.iter().map(|code| (code.as_str(), json!(code.get_permanence())));
    assert_vectors_match("refusals.json", &json!({ "permanence": Value::from_iter(rows) }));
}

#[test]
fn successions_match_the_golden_vectors() {
    let (mut fixture, signers) = Fixture::create();
    let run = build_successions(&mut fixture, &signers);
    let generation = StateValue::Generation(fixture.realm.state.get_generation());
    let items = [(StateKey::Generation, Some(generation))];
    let vectors = describe_history(&mut fixture, &signers, run, &items);
    assert_vectors_match("successions.json", &vectors);
}

#[test]
fn transactions_match_the_golden_vectors() {
    let (mut fixture, signers) = Fixture::create();
    let run = build_transactions(&mut fixture, &signers);
    let actor = Actor { identity: signers.agent.get_identity(), agent: signers.agent.grant.agent };
    let items = [1, 3].map(|byte| {
        let key = Hash([byte; 32]);
        let record = fixture.realm.state.find_idempotency_record(&actor, &key, 0).copied();
        let hash = Idempotency::hash_actor_key(&actor, &key);
        (StateKey::IdempotencyKey(fixture.partner.id, hash), record.map(StateValue::IdempotencyKey))
    });
    let vectors = describe_history(&mut fixture, &signers, run, &items);
    assert_vectors_match("transactions.json", &vectors);
}

#[test]
fn policies_and_tasks_match_the_golden_vectors() {
    let (mut fixture, signers) = Fixture::create();
    let run = build_records(&mut fixture, &signers);
    let (state, id, key) = (&fixture.realm.state, fixture.realm.get_root_circle(), RECORD_KEY);
    let items = [
        (
            StateKey::Protection(id, key),
            state.get_protection(id, key).cloned().map(StateValue::Protection),
        ),
        (
            StateKey::Reservation(id, key),
            state.get_reservation(id, key).cloned().map(StateValue::Reservation),
        ),
        (StateKey::MaxHold(id), Some(StateValue::MaxHold(state.get_max_hold(id)))),
        (StateKey::Task(id, key), state.get_task(id, key).map(StateValue::Task)),
    ];
    let vectors = describe_history(&mut fixture, &signers, run, &items);
    assert_vectors_match("records.json", &vectors);
}

fn assert_vectors_match(file_name: &str, vectors: &Value) {
    let path = format!("{VECTORS_DIRECTORY}/{file_name}");
    if std::env::var_os("REALMLOG_UPDATE_VECTORS").is_some() {
        std::fs::write(&path, format!("{vectors:#}\n")).unwrap();
    }
    let expected: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    assert!(*vectors == expected, "the format differs from {path}");
}
