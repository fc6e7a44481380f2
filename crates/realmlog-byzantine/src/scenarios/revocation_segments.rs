//! A source that answers requests for a long revocation log with false segments.

use anyhow::{Result, ensure};
use realmlog_federation::wire::{CommitReference, EvidenceRequest, HeadsKind, Request, Response};
use realmlog_protocol::{
    Admission, AuthorityCheckpoint, ErrorCode, EvidenceId, EvidenceObject, GrantId, OrganizationId,
    RevocationEntry,
};
use realmlog_transport::Link;

use crate::exchange::EditSegment;
use crate::fixture::Fixture;
use crate::harness::{Harness, derive_seed};
use crate::observer::{Expected, Violation};
use crate::runs::compute_last_header;

/// A node fetches a log of this length in two segments.
const LOG_LENGTH: u64 = 1_200;
const SEGMENT_EDITS: [EditSegment; 6] = [
    |segment| segment.grants.fill(GrantId::ZERO),
    |segment| segment.grants.clear(),
    |segment| segment.grants.push(GrantId::ZERO),
    |segment| segment.first_count = u64::MAX,
    |segment| segment.organization = OrganizationId::ZERO,
    // A complete, valid log of the same organization.
    |segment| (segment.first_count, segment.previous) = (1, EvidenceId::ZERO),
];

pub async fn check_false_segments_change_no_verdict(harness: &Harness, seed: u64) -> Result<()> {
    let run_twin = |is_writer_revoked: bool| {
        serve_false_segments(
            harness,
            derive_seed(seed, &is_writer_revoked.to_string()),
            is_writer_revoked,
        )
    };
    tokio::try_join!(run_twin(false), run_twin(true)).map(drop)
}

async fn serve_false_segments(harness: &Harness, seed: u64, is_writer_revoked: bool) -> Result<()> {
    let (station, target) = (harness.start_peer(seed, "station").await?, &harness.beta);
    let mut fixture = harness.publish_realm(&station, target, &[], seed).await?;
    let checkpoint = publish_long_log(&mut fixture, is_writer_revoked);
    let mut entry = fixture.build_post();
    let (key, event_ids) = (&fixture.writer_organization.station_key, [entry.event.compute_id()]);
    entry.admission =
        Admission::sign_batch(key, checkpoint, entry.admission.time, &event_ids).remove(0);
    let run = fixture.forge_commit(vec![entry], |_| {});
    station.lock_exchange(target.id()).segment_edits = SEGMENT_EDITS.into();
    station.serve_evidence(target.id(), &fixture.list_evidence());

    station.announce_runs(target.id(), HeadsKind::Changed, vec![run.clone()]).await?;

    for index in 0..SEGMENT_EDITS.len() {
        station
            .wait_for(target.id(), "another request for a segment", |exchange| {
                exchange.false_segments.get(index).map(drop)
            })
            .await?;
    }
    let (head, expected) = match is_writer_revoked {
        true => (fixture.get_head(), Expected::Stopped(Some(ErrorCode::GrantRevoked))),
        false => (compute_last_header(&run), Expected::Running),
    };
    harness.expect_realm(target, &head, expected).await?;
    let is_entry_stored = async |id| {
        let named_by = Some(CommitReference { realm: head.realm, number: head.number });
        let request = Request::Revocations(EvidenceRequest { id, named_by, ancestor_count: 0 });
        let response = station.send_request(Link::Organization(target.id()), &request).await?;
        anyhow::Ok(matches!(response, Response::Revocations(_)))
    };
    ensure!(
        is_entry_stored(checkpoint.revocation_hash).await?,
        "the node does not serve the genuine log"
    );
    let false_segments = station.lock_exchange(target.id()).false_segments.clone();
    for (id, _) in false_segments.iter().filter_map(|segment| segment.list_objects().last()) {
        Violation::InvalidAccepted
            .report_if(is_entry_stored(id).await?, "the node stored a false segment")?;
    }
    Ok(())
}

/// Adds a revocation log of the writer's organization to the evidence, and returns its checkpoint.
fn publish_long_log(fixture: &mut Fixture, is_writer_revoked: bool) -> AuthorityCheckpoint {
    let mut checkpoint = fixture.writer_organization.control.get_checkpoint();
    let append_entry = |count: u64| {
        let grant = match is_writer_revoked && count == LOG_LENGTH / 2 {
            true => fixture.writer.grant_id,
            false => GrantId(realmlog_crypto::sha256(&count.to_le_bytes())),
        };
        let (organization, previous) = (checkpoint.organization, checkpoint.revocation_hash);
        let object =
            EvidenceObject::Revocation(RevocationEntry { organization, count, previous, grant });
        (checkpoint.revocation_count, checkpoint.revocation_hash) = (count, object.compute_id());
        object
    };
    let objects = (1..=LOG_LENGTH).map(append_entry).collect();
    fixture.writer_organization.publish_evidence(objects);
    checkpoint
}
