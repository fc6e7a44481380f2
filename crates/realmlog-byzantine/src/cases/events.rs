//! Entries that break V1, V3, V6 or V7.

use anyhow::Result;
use realmlog_protocol::limits::MAX_BODY_BYTES;
use realmlog_protocol::{Action, BodyDigest, Domain, Entry, ErrorCode};

use crate::fixture::Fixture;
use crate::runs::build_body;

declare_cases! {
    Entry:
    build_post_without_body => ErrorCode::Malformed,
    build_oversized_body => ErrorCode::BodyTooLarge,
    build_corrupt_signature => ErrorCode::InvalidSignature,
    build_signature_of_other_domain => ErrorCode::InvalidSignature,
    build_unreduced_signature_scalar => ErrorCode::InvalidSignature,
    build_future_basis => ErrorCode::UnknownBasis,
    build_wrong_basis_digest => ErrorCode::WrongBasisDigest,
    build_expired_event => ErrorCode::EventExpired,
    build_duplicate_event => ErrorCode::DuplicateEvent,
    build_duplicate_with_new_admission => ErrorCode::DuplicateEvent,
}

/// The order of the Ed25519 base point, as its low and high 128 bits.
const GROUP_ORDER: [u128; 2] = [0x14de_f9de_a2f7_9cd6_5812_631a_5cf5_d3ed, 1 << 124];

async fn build_post_without_body(fixture: &mut Fixture) -> Result<Entry> {
    let body = fixture.select_twin(Some(build_body().compute_digest()), None);
    Ok(fixture.build_entry(Action::MessagePost, |event| event.body = body))
}

async fn build_oversized_body(fixture: &mut Fixture) -> Result<Entry> {
    let valid = build_body().compute_digest();
    let body =
        fixture.select_twin(valid, BodyDigest { length: MAX_BODY_BYTES as u32 + 1, ..valid });
    Ok(fixture.build_entry(Action::MessagePost, |event| event.body = Some(body)))
}

async fn build_corrupt_signature(fixture: &mut Fixture) -> Result<Entry> {
    let mut entry = fixture.build_post();
    fixture.corrupt_bytes(&mut entry.event.signature.0);
    Ok(entry)
}

async fn build_signature_of_other_domain(fixture: &mut Fixture) -> Result<Entry> {
    let (mut entry, domain) =
        (fixture.build_post(), fixture.select_twin(Domain::Event, Domain::Grant));
    entry.event.signature = fixture.writer.key.sign(&domain.hash(&entry.event.content));
    Ok(entry)
}

async fn build_unreduced_signature_scalar(fixture: &mut Fixture) -> Result<Entry> {
    let (mut entry, mut carry) = (fixture.build_post(), false);
    let (limbs, _) = entry.event.signature.0[32..].as_chunks_mut::<16>();
    for (limb, addend) in limbs.iter_mut().zip(fixture.select_twin([0; 2], GROUP_ORDER)) {
        let sum;
        (sum, carry) = u128::from_le_bytes(*limb).carrying_add(addend, carry);
        *limb = sum.to_le_bytes();
    }
    Ok(entry)
}

async fn build_future_basis(fixture: &mut Fixture) -> Result<Entry> {
    let number = fixture.select_twin(fixture.get_head().number, u64::MAX);
    Ok(fixture.build_entry(Action::MessagePost, |event| event.basis.commit_number = number))
}

async fn build_wrong_basis_digest(fixture: &mut Fixture) -> Result<Entry> {
    let mut basis = fixture.get_head().get_basis();
    fixture.corrupt_bytes(&mut basis.state_digest.0);
    Ok(fixture.build_entry(Action::MessagePost, |event| event.basis = basis))
}

async fn build_expired_event(fixture: &mut Fixture) -> Result<Entry> {
    let time = fixture.get_head().timestamp;
    let not_after = fixture.select_twin(time + 3_600_000, time - 1);
    Ok(fixture.build_entry(Action::MessagePost, |event| event.not_after = Some(not_after)))
}

async fn build_duplicate_event(fixture: &mut Fixture) -> Result<Entry> {
    let (entry, other_entry) = (fixture.build_post(), fixture.build_post());
    fixture.commit_entry(fixture.select_twin(other_entry, entry.clone())).await?;
    fixture.commit_posts(2).await?;
    Ok(entry)
}

async fn build_duplicate_with_new_admission(fixture: &mut Fixture) -> Result<Entry> {
    let entry = build_duplicate_event(fixture).await?;
    fixture.writer_organization.time += 1;
    Ok(fixture.writer_organization.admit_event(entry.event))
}
