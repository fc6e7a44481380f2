//! Certified commits that only a dishonest station can produce.

use anyhow::Result;
use realmlog_core::testing::TestRealm;
use realmlog_protocol::limits::{BASIS_WINDOW_MILLISECONDS, MAX_ENTRIES_PER_COMMIT};
use realmlog_protocol::{Action, Entry, ErrorCode, Generation, Handoff, Signable};

use super::Offer;
use crate::fixture::Fixture;

declare_cases! {
    Commit:
    build_wrong_state_digest => Some(ErrorCode::WrongStateDigest),
    build_empty_commit => Some(ErrorCode::InvalidEntryCount),
    build_oversized_commit => Some(ErrorCode::InvalidEntryCount),
    build_decreasing_timestamp => Some(ErrorCode::DecreasingTimestamp),
    build_event_of_other_realm => Some(ErrorCode::WrongRealm),
    build_second_genesis => Some(ErrorCode::WrongRealm),
    build_repeated_genesis => Some(ErrorCode::DuplicateEvent),
    build_duplicate_within_commit => Some(ErrorCode::DuplicateEvent),
    build_one_corrupt_signature_among_many => Some(ErrorCode::InvalidSignature),
    build_stale_basis => Some(ErrorCode::StaleBasis),
    build_upgrade_to_current_version => Some(ErrorCode::InvalidUpgrade),
    build_entry_after_transfer => Some(ErrorCode::EntryAfterFinal),
    build_missing_handoff => Some(ErrorCode::InvalidHandoff),
    build_handoff_without_transfer => Some(ErrorCode::InvalidHandoff),
    build_succession_beyond_its_commit => Some(ErrorCode::InvalidHandoff),
    build_second_history => None,
}

/// Offers a commit with `invalid_entry`, or in a control with a post.
fn offer_entry(fixture: &mut Fixture, invalid_entry: Entry) -> Result<Offer> {
    let post = fixture.build_post();
    Ok(Offer::forge(fixture, vec![fixture.select_twin(post, invalid_entry)], |_| {}))
}

async fn build_wrong_state_digest(fixture: &mut Fixture) -> Result<Offer> {
    let prefix = fixture.certify_log(0);
    let mut run = fixture.certify_next_post().await?.run;
    fixture.corrupt_bytes(&mut run.commits[0].state_digest.0);
    Ok(Offer { prefix, run: fixture.station.certify_run(run) })
}

async fn build_empty_commit(fixture: &mut Fixture) -> Result<Offer> {
    let entries = vec![fixture.build_post(); fixture.select_twin(1, 0)];
    Ok(Offer::forge(fixture, entries, |_| {}))
}

async fn build_oversized_commit(fixture: &mut Fixture) -> Result<Offer> {
    let (post, entry_count) =
        (fixture.build_post(), fixture.select_twin(1, MAX_ENTRIES_PER_COMMIT + 1));
    Ok(Offer::forge(fixture, vec![post.clone()], |commit| commit.entries.resize(entry_count, post)))
}

async fn build_decreasing_timestamp(fixture: &mut Fixture) -> Result<Offer> {
    let entries = vec![fixture.build_post()];
    Ok(Offer::forge(fixture, entries, |commit| commit.timestamp -= fixture.select_twin(0, 1)))
}

async fn build_event_of_other_realm(fixture: &mut Fixture) -> Result<Offer> {
    let entry = fixture.build_entry(Action::MessagePost, |event| event.realm.0.0[0] ^= 1);
    offer_entry(fixture, entry)
}

async fn build_second_genesis(fixture: &mut Fixture) -> Result<Offer> {
    let genesis =
        TestRealm::build_genesis(fixture.station.id, &fixture.writer).sign(&fixture.writer.key);
    offer_entry(fixture, fixture.writer_organization.admit_event(genesis))
}

async fn build_repeated_genesis(fixture: &mut Fixture) -> Result<Offer> {
    offer_entry(fixture, fixture.realm.run.commits[0].entries[0].clone())
}

async fn build_duplicate_within_commit(fixture: &mut Fixture) -> Result<Offer> {
    let (post, other_post) = (fixture.build_post(), fixture.build_post());
    Ok(Offer::forge(fixture, vec![post.clone(), fixture.select_twin(other_post, post)], |_| {}))
}

async fn build_one_corrupt_signature_among_many(fixture: &mut Fixture) -> Result<Offer> {
    let mut entries: Vec<_> = (0..67).map(|_| fixture.build_post()).collect();
    let index = fixture.draw_number() as usize % entries.len();
    fixture.corrupt_bytes(&mut entries[index].event.signature.0);
    Ok(Offer::forge(fixture, entries, |_| {}))
}

async fn build_stale_basis(fixture: &mut Fixture) -> Result<Offer> {
    let entries = vec![fixture.build_post()];
    fixture.commit_posts(1).await?;
    fixture.realm.time += BASIS_WINDOW_MILLISECONDS + fixture.select_twin(0, 1);
    Ok(Offer::forge(fixture, entries, |_| {}))
}

async fn build_upgrade_to_current_version(fixture: &mut Fixture) -> Result<Offer> {
    let upgrade = Action::RealmUpgrade { rules_version: 1 };
    let entry = fixture.build_owner_entry(fixture.get_root_circle(), upgrade);
    offer_entry(fixture, entry)
}

async fn build_entry_after_transfer(fixture: &mut Fixture) -> Result<Offer> {
    let transfer =
        fixture.build_transfer(fixture.writer_organization.id, &fixture.writer_organization);
    let mut entries =
        vec![fixture.build_post(), fixture.build_owner_entry(fixture.get_root_circle(), transfer)];
    entries.rotate_left(fixture.select_twin(0, 1));
    Ok(Offer::forge(fixture, entries, |_| {}))
}

async fn build_missing_handoff(fixture: &mut Fixture) -> Result<Offer> {
    fixture.transfer_realm().await?;
    let prefix = fixture.owner_organization.certify_run(fixture.realm.run.clone());
    fixture.realm.handoff.take_if(|_| !fixture.is_control);
    let entries = vec![fixture.build_post()];
    Ok(Offer { prefix, run: fixture.forge_commit(entries, |_| {}) })
}

async fn build_handoff_without_transfer(fixture: &mut Fixture) -> Result<Offer> {
    let handoff = fixture.station.sign_leaf(fixture.get_head().compute_hash());
    let entries = vec![fixture.build_post()];
    Ok(Offer::forge(fixture, entries, |commit| {
        commit.handoff = Handoff::from_parts(fixture.select_twin(None, Some(handoff)), None)
    }))
}

/// Its own commit would keep a token that a lost history has used.
async fn build_succession_beyond_its_commit(fixture: &mut Fixture) -> Result<Offer> {
    let (first_commit, offset) = (fixture.get_head().number + 1, 5_000_000_000);
    fixture.realm.generation = Some(Generation { first_commit, offset });
    let first_commit = first_commit + fixture.select_twin(0, 1);
    let entries = vec![fixture.build_post()];
    Ok(Offer::forge(fixture, entries, |commit| {
        commit.handoff = Handoff::from_parts(None, Some(Generation { first_commit, offset }))
    }))
}

async fn build_second_history(fixture: &mut Fixture) -> Result<Offer> {
    let mut fork = fixture.clone();
    fork.realm.time += fixture.select_twin(0, 1);
    fixture.commit_posts(1).await?;
    fork.commit_posts(1).await?;
    Ok(Offer { prefix: fixture.certify_log(0), run: fork.certify_next_post().await? })
}
