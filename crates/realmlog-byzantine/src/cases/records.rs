//! Certified commits in which a station ignores a record's policy, a maximum hold or a task's claim.

use anyhow::Result;
use realmlog_protocol::limits::DEFAULT_MAX_HOLD_MILLISECONDS;
use realmlog_protocol::{
    Action, Entry, ErrorCode, Event, ExpectedVersion, PolicyWriter, RecordKey, Role, Selection,
    Signable, TaskAttempt, WritePolicy, link_transaction,
};

use super::Offer;
use crate::fixture::Fixture;

declare_cases! {
    Commit:
    build_write_to_immutable_record => Some(ErrorCode::NotAuthor),
    build_write_by_unlisted_person => Some(ErrorCode::NotAuthor),
    build_write_by_excluded_agent => Some(ErrorCode::NotAuthor),
    build_creation_of_reserved_key => Some(ErrorCode::NotAuthor),
    build_protection_by_other_person => Some(ErrorCode::NotAuthor),
    build_reservation_by_writer => Some(ErrorCode::InsufficientRole),
    build_reservation_of_existing_record => Some(ErrorCode::VersionConflict),
    build_hold_beyond_maximum => Some(ErrorCode::LimitExceeded),
    build_claim_of_held_task => Some(ErrorCode::RecordHeld),
    build_claim_of_delayed_task => Some(ErrorCode::RecordHeld),
    build_claim_of_dead_task => Some(ErrorCode::VersionConflict),
    build_completion_of_lost_claim => Some(ErrorCode::VersionConflict),
}

const KEY: RecordKey = RecordKey::ZERO;
const PUT: Action = create_put(None);

const fn create_put(hold_until: Option<u64>) -> Action {
    Action::RecordPut { key: KEY, expected: ExpectedVersion::Any, hold_until, override_hold: false }
}

fn name_attempt(attempt: u32) -> TaskAttempt {
    TaskAttempt { key: KEY, expected: ExpectedVersion::Any, attempt }
}

fn create_claim(attempt: u32, hold_until: u64, is_last_attempt: bool) -> Action {
    Action::TaskClaim { task: name_attempt(attempt), hold_until, is_last_attempt }
}

/// Returns a transaction of the owner or of the writer.
fn build_operations(fixture: &mut Fixture, is_owner: bool, actions: Vec<Action>) -> Vec<Entry> {
    let signer = if is_owner { &fixture.owner } else { &fixture.writer }.clone();
    let build_event = |action: Action| {
        let mut event = Event { evidence_id: signer.evidence_id, ..fixture.build_event(action) };
        event.body.take_if(|_| event.action.needs_transaction());
        event
    };
    let mut events = Vec::from_iter(actions.into_iter().map(build_event));
    link_transaction(&mut events, None);
    let organization =
        if is_owner { &fixture.owner_organization } else { &fixture.writer_organization };
    organization.admit_events(events.into_iter().map(|event| event.sign(&signer.key)).collect())
}

fn commit_operations(fixture: &mut Fixture, is_owner: bool, actions: Vec<Action>) -> Result<()> {
    let entries = build_operations(fixture, is_owner, actions);
    fixture.commit_entries(entries)
}

/// Commits the owner's `earlier` actions, and offers the writer's `actions`.
fn offer_after(fixture: &mut Fixture, earlier: Vec<Action>, actions: Vec<Action>) -> Result<Offer> {
    commit_operations(fixture, true, earlier)?;
    let entries = build_operations(fixture, false, actions);
    Ok(Offer::forge(fixture, entries, |_| {}))
}

/// Lists only the owner, or in a control the writer's organization.
fn create_exclusive_policy(fixture: &Fixture) -> WritePolicy {
    let writer: PolicyWriter = fixture
        .select_twin(fixture.writer_organization.id.into(), fixture.owner.get_identity().into());
    WritePolicy { writers: Selection::Only(vec![writer]), ..WritePolicy::default() }
}

async fn build_write_to_immutable_record(fixture: &mut Fixture) -> Result<Offer> {
    let policy = WritePolicy { is_immutable: !fixture.is_control, ..WritePolicy::default() };
    offer_after(fixture, vec![PUT, Action::RecordProtect { key: KEY, policy }], vec![PUT])
}

async fn build_write_by_unlisted_person(fixture: &mut Fixture) -> Result<Offer> {
    let policy = create_exclusive_policy(fixture);
    offer_after(fixture, vec![PUT, Action::RecordProtect { key: KEY, policy }], vec![PUT])
}

async fn build_write_by_excluded_agent(fixture: &mut Fixture) -> Result<Offer> {
    fixture.writer = fixture.writer_organization.add_agent(&fixture.writer);
    let policy = WritePolicy { excludes_agents: !fixture.is_control, ..WritePolicy::default() };
    offer_after(fixture, vec![PUT, Action::RecordProtect { key: KEY, policy }], vec![PUT])
}

async fn build_creation_of_reserved_key(fixture: &mut Fixture) -> Result<Offer> {
    let policy = Some(create_exclusive_policy(fixture));
    offer_after(fixture, vec![Action::RecordReserve { key: KEY, policy }], vec![PUT])
}

async fn build_protection_by_other_person(fixture: &mut Fixture) -> Result<Offer> {
    let protect = Action::RecordProtect { key: KEY, policy: WritePolicy::default() };
    offer_after(fixture, vec![fixture.select_twin(Action::MessagePost, PUT)], vec![PUT, protect])
}

/// Offers a reservation by the writer, who has `role`, after the owner's `earlier` action.
async fn offer_reservation(fixture: &mut Fixture, role: Role, earlier: Action) -> Result<Offer> {
    let set_role = Action::MemberSetRole { member: fixture.writer.get_identity(), role };
    fixture.commit_owner_action(fixture.get_root_circle(), set_role).await?;
    let reserve = Action::RecordReserve { key: KEY, policy: Some(WritePolicy::default()) };
    offer_after(fixture, vec![earlier], vec![reserve])
}

async fn build_reservation_by_writer(fixture: &mut Fixture) -> Result<Offer> {
    offer_reservation(fixture, fixture.select_twin(Role::Admin, Role::Writer), Action::MessagePost)
        .await
}

async fn build_reservation_of_existing_record(fixture: &mut Fixture) -> Result<Offer> {
    offer_reservation(fixture, Role::Admin, fixture.select_twin(Action::MessagePost, PUT)).await
}

async fn build_hold_beyond_maximum(fixture: &mut Fixture) -> Result<Offer> {
    let end = fixture.realm.time + DEFAULT_MAX_HOLD_MILLISECONDS + fixture.select_twin(0, 1);
    offer_after(fixture, vec![Action::MessagePost], vec![create_put(Some(end))])
}

async fn build_claim_of_held_task(fixture: &mut Fixture) -> Result<Offer> {
    let end = fixture.realm.time + fixture.select_twin(0, 1);
    offer_after(fixture, vec![PUT, create_claim(1, end, false)], vec![create_claim(2, end, false)])
}

async fn build_claim_of_delayed_task(fixture: &mut Fixture) -> Result<Offer> {
    let available_at = fixture.realm.time + fixture.select_twin(0, 1);
    let release = Action::TaskRelease { task: name_attempt(1), available_at };
    offer_after(
        fixture,
        vec![PUT, create_claim(1, 0, false), release],
        vec![create_claim(2, 0, false)],
    )
}

async fn build_claim_of_dead_task(fixture: &mut Fixture) -> Result<Offer> {
    let claim = create_claim(1, 0, !fixture.is_control);
    offer_after(fixture, vec![PUT, claim], vec![create_claim(2, 0, false)])
}

async fn build_completion_of_lost_claim(fixture: &mut Fixture) -> Result<Offer> {
    commit_operations(fixture, false, vec![PUT, create_claim(1, 0, false)])?;
    let release = Action::TaskRelease { task: name_attempt(1), available_at: 0 };
    let delete =
        Action::RecordDelete { key: KEY, expected: ExpectedVersion::Any, override_hold: false };
    let earlier = fixture.select_twin(Action::MessagePost, create_claim(2, 0, false));
    offer_after(fixture, vec![earlier], vec![release, delete])
}
