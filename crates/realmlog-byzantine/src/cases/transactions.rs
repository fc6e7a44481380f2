//! Certified commits in which a station breaks the atomicity of a transaction, or ignores its key.

use anyhow::Result;
use realmlog_protocol::{
    Action, Entry, ErrorCode, ExpectedVersion, Hash, Idempotency, RecordKey, Signable,
    limits::IDEMPOTENCY_WINDOW_MILLISECONDS, link_transaction,
};

use super::Offer;
use crate::fixture::Fixture;

declare_cases! {
    Commit:
    build_truncated_transaction => Some(ErrorCode::InvalidTransaction),
    build_transaction_without_its_check => Some(ErrorCode::InvalidTransaction),
    build_reordered_transaction => Some(ErrorCode::InvalidTransaction),
    build_interleaved_transaction => Some(ErrorCode::InvalidTransaction),
    build_mixed_transactions => Some(ErrorCode::InvalidTransaction),
    build_transaction_with_failed_check => Some(ErrorCode::VersionConflict),
    build_repeated_idempotency_key => Some(ErrorCode::DuplicateTransaction),
    build_conflicting_idempotency_key => Some(ErrorCode::IdempotencyConflict),
}

/// Returns a check of an absent record for `expected`, and two posts.
fn build_operations(
    fixture: &mut Fixture,
    expected: ExpectedVersion,
    idempotency: Option<Idempotency>,
) -> Vec<Entry> {
    let check = Action::RecordCheck { key: RecordKey::ZERO, expected };
    let mut events =
        [check, Action::MessagePost, Action::MessagePost].map(|action| fixture.build_event(action));
    events[0].body = None;
    link_transaction(&mut events, idempotency);
    let events = events.map(|event| event.sign(&fixture.writer.key));
    fixture.writer_organization.admit_events(events.into())
}

/// Offers the entries at `indexes` of two transactions and a post, or in a control all of them.
fn offer_selection(fixture: &mut Fixture, indexes: &[usize]) -> Result<Offer> {
    let mut entries = build_operations(fixture, ExpectedVersion::Absent, None);
    entries.extend(build_operations(fixture, ExpectedVersion::Absent, None));
    entries.push(fixture.build_post());
    let selection = indexes.iter().map(|index| entries[*index].clone()).collect();
    Ok(Offer::forge(fixture, fixture.select_twin(entries, selection), |_| {}))
}

async fn build_truncated_transaction(fixture: &mut Fixture) -> Result<Offer> {
    offer_selection(fixture, &[0, 1])
}

async fn build_transaction_without_its_check(fixture: &mut Fixture) -> Result<Offer> {
    offer_selection(fixture, &[1, 2])
}

async fn build_reordered_transaction(fixture: &mut Fixture) -> Result<Offer> {
    offer_selection(fixture, &[0, 2, 1])
}

async fn build_interleaved_transaction(fixture: &mut Fixture) -> Result<Offer> {
    offer_selection(fixture, &[0, 1, 6, 2])
}

async fn build_mixed_transactions(fixture: &mut Fixture) -> Result<Offer> {
    offer_selection(fixture, &[0, 4, 2, 3, 1, 5])
}

async fn build_transaction_with_failed_check(fixture: &mut Fixture) -> Result<Offer> {
    let expected = fixture.select_twin(ExpectedVersion::Absent, ExpectedVersion::Exact(1));
    let entries = build_operations(fixture, expected, None);
    Ok(Offer::forge(fixture, entries, |_| {}))
}

/// Offers a second use of a key in its last millisecond, or in a control after that.
fn offer_second_use(fixture: &mut Fixture, fingerprint: Hash) -> Result<Offer> {
    let first = Idempotency { key: Hash([1; 32]), fingerprint: Hash::ZERO };
    let entries = build_operations(fixture, ExpectedVersion::Absent, Some(first));
    fixture.commit_entries(entries)?;
    fixture.realm.time += IDEMPOTENCY_WINDOW_MILLISECONDS - fixture.select_twin(0, 1);
    let second = Idempotency { fingerprint, ..first };
    let entries = build_operations(fixture, ExpectedVersion::Absent, Some(second));
    Ok(Offer::forge(fixture, entries, |_| {}))
}

async fn build_repeated_idempotency_key(fixture: &mut Fixture) -> Result<Offer> {
    offer_second_use(fixture, Hash::ZERO)
}

async fn build_conflicting_idempotency_key(fixture: &mut Fixture) -> Result<Offer> {
    offer_second_use(fixture, Hash([2; 32]))
}
