//! Entries that break V4 or V5.

use anyhow::Result;
use realmlog_core::testing::TestOrganization;
use realmlog_protocol::{Admission, Entry, ErrorCode, EvidenceId, GrantKind, GrantTerms, Role};

use crate::fixture::Fixture;

declare_cases! {
    Entry:
    build_corrupt_admission_signature => ErrorCode::InvalidAdmission,
    build_admission_of_other_event => ErrorCode::InvalidAdmission,
    build_admission_by_other_organization => ErrorCode::InvalidAdmission,
    build_backdated_admission => ErrorCode::InvalidAdmission,
    build_log_shorter_than_certificate => ErrorCode::InvalidAdmission,
    build_admission_by_retired_key => ErrorCode::RetiredKeyEpoch,
    build_forked_revocation_log => ErrorCode::CheckpointConflict,
    build_two_certificates_of_one_epoch => ErrorCode::CheckpointConflict,
    build_two_root_rotations => ErrorCode::CheckpointConflict,
    build_revoked_grant => ErrorCode::GrantRevoked,
    build_admission_from_before_revocation => ErrorCode::GrantRevoked,
    build_agent_of_revoked_and_regranted_person => ErrorCode::GrantRevoked,
    build_expired_parent_grant => ErrorCode::GrantExpired,
}

/// Appends a grant that nobody uses to the revocation log of `organization`.
fn revoke_unused_grant(organization: &mut TestOrganization) -> Result<()> {
    let person = organization.add_person();
    organization.revoke_grant(None, person.grant_id)?;
    Ok(())
}

/// Revokes the writer, or in a control somebody else.
fn revoke_writer(fixture: &mut Fixture) -> Result<()> {
    let other_person = fixture.writer_organization.add_person();
    let grant_id = fixture.select_twin(&other_person, &fixture.writer).grant_id;
    fixture.writer_organization.revoke_grant(None, grant_id)?;
    Ok(())
}

/// Commits a post after `change`. Except in a control, the writer's organization then continues
/// from a copy that was made before `change` and that derives other keys.
async fn fork_organization(
    fixture: &mut Fixture,
    change: fn(&mut TestOrganization) -> Result<()>,
) -> Result<()> {
    let mut fork = fixture.writer_organization.clone();
    fork.seed = fixture.draw_number();
    change(&mut fixture.writer_organization)?;
    fixture.commit_posts(1).await?;
    if !fixture.is_control {
        let original = std::mem::replace(&mut fixture.writer_organization, fork);
        fixture.add_evidence(&original);
    }
    change(&mut fixture.writer_organization)
}

async fn build_corrupt_admission_signature(fixture: &mut Fixture) -> Result<Entry> {
    let mut entry = fixture.build_post();
    fixture.corrupt_bytes(&mut entry.admission.batch.signature.0);
    Ok(entry)
}

async fn build_admission_of_other_event(fixture: &mut Fixture) -> Result<Entry> {
    let events = vec![fixture.build_post().event, fixture.build_post().event];
    let mut entries = fixture.writer_organization.admit_events(events);
    let (Entry { event, admission }, other_entry) = (entries.remove(0), entries.remove(0));
    // The node has then verified the batch signature, and may have cached it.
    fixture.commit_entry(other_entry.clone()).await?;
    Ok(Entry { event, admission: fixture.select_twin(admission, other_entry.admission) })
}

async fn build_admission_by_other_organization(fixture: &mut Fixture) -> Result<Entry> {
    let event = fixture.build_post().event;
    Ok(fixture
        .select_twin(&fixture.writer_organization, &fixture.owner_organization)
        .admit_event(event))
}

async fn build_backdated_admission(fixture: &mut Fixture) -> Result<Entry> {
    let mut entry = fixture.build_post();
    entry.admission.time -= fixture.select_twin(0, 1);
    Ok(entry)
}

async fn build_log_shorter_than_certificate(fixture: &mut Fixture) -> Result<Entry> {
    revoke_writer(fixture)?;
    fixture.writer_organization.rotate_station_key();
    let Entry { event, admission: Admission { mut checkpoint, time, .. } } = fixture.build_post();
    if !fixture.is_control {
        (checkpoint.revocation_count, checkpoint.revocation_hash) = (0, EvidenceId::ZERO);
    }
    let station_key = &fixture.writer_organization.station_key;
    let admission =
        Admission::sign_batch(station_key, checkpoint, time, &[event.compute_id()]).remove(0);
    Ok(Entry { event, admission })
}

async fn build_admission_by_retired_key(fixture: &mut Fixture) -> Result<Entry> {
    let retired = fixture.writer_organization.clone();
    fixture.writer_organization.rotate_station_key();
    fixture.commit_posts(1).await?;
    let event = fixture.build_post().event;
    Ok(fixture.select_twin(&fixture.writer_organization, &retired).admit_event(event))
}

async fn build_forked_revocation_log(fixture: &mut Fixture) -> Result<Entry> {
    fork_organization(fixture, revoke_unused_grant).await?;
    for _ in 0..fixture.draw_number() % 3 {
        revoke_unused_grant(&mut fixture.writer_organization)?;
    }
    Ok(fixture.build_post())
}

async fn build_two_certificates_of_one_epoch(fixture: &mut Fixture) -> Result<Entry> {
    fork_organization(fixture, |organization| {
        organization.rotate_station_key();
        Ok(())
    })
    .await?;
    Ok(fixture.build_post())
}

async fn build_two_root_rotations(fixture: &mut Fixture) -> Result<Entry> {
    fork_organization(fixture, |organization| {
        organization.rotate_root_key();
        Ok(())
    })
    .await?;
    fixture.writer_organization.rotate_station_key();
    Ok(fixture.build_post())
}

async fn build_revoked_grant(fixture: &mut Fixture) -> Result<Entry> {
    revoke_writer(fixture)?;
    Ok(fixture.build_post())
}

/// The admission withholds a revocation that the realm's frontier already includes.
async fn build_admission_from_before_revocation(fixture: &mut Fixture) -> Result<Entry> {
    let held_entry = fixture.build_post();
    revoke_writer(fixture)?;
    fixture.writer = fixture.writer_organization.add_person();
    fixture
        .add_member(fixture.get_root_circle(), fixture.writer.get_identity(), Role::Writer)
        .await?;
    fixture.commit_posts(1).await?;
    Ok(held_entry)
}

async fn build_agent_of_revoked_and_regranted_person(fixture: &mut Fixture) -> Result<Entry> {
    let agent = fixture.writer_organization.add_agent(&fixture.writer);
    revoke_writer(fixture)?;
    let person = std::mem::replace(&mut fixture.writer, agent).grant;
    fixture.writer_organization.add_grant(None, GrantKind::Person, |terms| {
        *terms = GrantTerms {
            nonce: terms.nonce,
            ..GrantTerms::from_grant(&person, person.subject_key)
        };
    })?;
    Ok(fixture.build_post())
}

async fn build_expired_parent_grant(fixture: &mut Fixture) -> Result<Entry> {
    let expires_at = fixture.writer_organization.time + 1_000;
    for expiry in [expires_at, u64::MAX] {
        let Fixture { writer, writer_organization, .. } = fixture;
        *writer = writer_organization
            .add_grant(Some(writer), GrantKind::Agent, |terms| terms.expires_at = Some(expiry))?;
    }
    fixture.writer_organization.time = fixture.select_twin(expires_at - 1, expires_at);
    Ok(fixture.build_post())
}
