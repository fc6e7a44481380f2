//! Reordered, withheld and altered data that must cost only time.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use realmlog_client::{BodyStatus, EventQuery};
use realmlog_federation::wire::{AnnouncedHead, HeadsKind, Message};
use realmlog_protocol::{
    Action, Body, Cursor, ErrorCode, EvidenceId, EvidenceObject, GrantId, Outcome, RULES_VERSION,
    RevocationEntry, Role,
};
use realmlog_testkit::{Organization, retry_until_ok};

use crate::TIMEOUT;
use crate::fixture::Fixture;
use crate::harness::{Harness, derive_seed};
use crate::observer::{Expected, Violation};
use crate::runs::{attach_bodies, build_body, compute_last_header};
use crate::station_wire::EventItem;

/// How long a node waits for one source of evidence before it may ask again.
const EVIDENCE_SOURCE_TIMEOUT: Duration = Duration::from_millis(1_500);
const SILENT_SOURCE_COUNT: usize = 32;
const REALMS_PER_SILENT_SOURCE: u64 = 12;

fn build_altered_body() -> Body {
    Body { content: vec![b'x'; build_body().content.len()].into(), ..build_body() }
}

pub async fn check_reversed_runs_apply_in_order(harness: &Harness, seed: u64) -> Result<()> {
    harness.run_on_both_sizes(&harness.beta, seed, push_reversed_runs).await
}

async fn push_reversed_runs(harness: &Harness, target: &Organization, seed: u64) -> Result<()> {
    let station = harness.start_peer(seed, "station").await?;
    let reader = target.enroll_person("order-reader").await?;
    let mut fixture = Fixture::create(&station, station.id, &[], seed).await?;
    fixture
        .add_member(fixture.get_root_circle(), reader.credential().identity(), Role::Reader)
        .await?;
    harness.publish_log(&station, &fixture, target).await?;
    let (head, first_run) = (fixture.get_head(), fixture.certify_next_post().await?);
    let mut later_runs = Vec::new();
    for _ in 0..8 {
        later_runs.push(fixture.certify_next_post().await?);
    }
    for run in later_runs.iter().rev().chain(&later_runs) {
        station.push_run(target.id(), run).await?;
    }
    harness.wait_for_intake(&station, target).await?;
    harness.expect_realm(target, &head, Expected::Running).await?;
    station.push_run(target.id(), &first_run).await?;
    harness.expect_realm(target, &fixture.get_head(), Expected::Running).await?;

    let mut subscription = reader.subscribe(fixture.realm.id, EventQuery::default());
    for entry in fixture.realm.run.commits.iter().flat_map(|commit| &commit.entries) {
        let event = tokio::time::timeout(TIMEOUT, subscription.next_event()).await??;
        let description = format!("the event at {} differs", event.cursor);
        Violation::InvalidAccepted
            .report_if(event.event_id != entry.event.compute_id(), &description)?;
    }
    Ok(())
}

pub async fn check_withholding_relay_is_bypassed(harness: &Harness, seed: u64) -> Result<()> {
    harness.run_on_both_sizes(&harness.gamma, seed, withhold_relayed_run).await
}

async fn withhold_relayed_run(harness: &Harness, target: &Organization, seed: u64) -> Result<()> {
    let station = harness.start_peer(seed, "station").await?;
    let relay = harness.start_peer(seed, "relay").await?;
    let mut fixture = harness.publish_realm(&station, target, &[relay.id], seed).await?;
    relay.push_run(target.id(), &fixture.certify_next_post().await?).await?;
    harness.expect_realm(target, &fixture.get_head(), Expected::Running).await?;

    let withheld_run = fixture.certify_next_post().await?;
    station.announce_runs(target.id(), HeadsKind::Relayed, vec![withheld_run]).await?;
    harness.expect_realm(target, &fixture.get_head(), Expected::Running).await?;
    let bypass = Message::BypassRelay(fixture.realm.id);
    station
        .wait_for(target.id(), "BypassRelay", |exchange| {
            exchange.messages.contains(&bypass).then_some(())
        })
        .await
}

pub async fn check_catch_up_needs_no_new_commit(harness: &Harness, seed: u64) -> Result<()> {
    let (station, target) = (harness.start_peer(seed, "station").await?, &harness.alpha);
    let mut fixture = harness.publish_realm(&station, target, &[], seed).await?;
    fixture.commit_posts(50).await?;
    station
        .lock_exchange(target.id())
        .served_runs
        .insert(fixture.realm.id, vec![fixture.certify_log(0)]);
    let session = station.connect(target.id()).await?;
    session.close();
    harness.expect_realm(target, &fixture.get_head(), Expected::Running).await
}

pub async fn check_withheld_revocation_log_means_wait(harness: &Harness, seed: u64) -> Result<()> {
    let (station, target) = (harness.start_peer(seed, "station").await?, &harness.alpha);
    for hides_own_revocation in [false, true] {
        let seed = derive_seed(seed, &hides_own_revocation.to_string());
        let mut fixture = harness.publish_realm(&station, target, &[], seed).await?;
        let (head, other_person) = (fixture.get_head(), fixture.writer_organization.add_person());
        let revoked = if hides_own_revocation { &fixture.writer } else { &other_person };
        fixture.writer_organization.revoke_grant(None, revoked.grant_id)?;
        let entry = fixture.build_post();
        let checkpoint = entry.admission.checkpoint;
        let (withheld_id, run) =
            (checkpoint.revocation_hash, fixture.forge_commit(vec![entry], |_| {}));

        // The source answers with a well-formed log that has another hash.
        let substitute = EvidenceObject::Revocation(RevocationEntry {
            organization: checkpoint.organization,
            count: 1,
            previous: EvidenceId::ZERO,
            grant: GrantId::ZERO,
        });
        station
            .lock_exchange(target.id())
            .served_evidence
            .insert(withheld_id, Arc::new(substitute));
        station.push_run(target.id(), &run).await?;
        station.announce_runs(target.id(), HeadsKind::Changed, vec![run.clone()]).await?;
        station
            .wait_for(target.id(), "a second evidence request", |exchange| {
                (exchange.count_evidence_requests(withheld_id) >= 2).then_some(())
            })
            .await?;
        harness.wait_for_intake(&station, target).await?;
        harness.expect_realm(target, &head, Expected::Running).await?;

        station.serve_evidence(target.id(), &fixture.list_evidence());
        let (head, expected) = match hides_own_revocation {
            true => (head, Expected::Stopped(Some(ErrorCode::GrantRevoked))),
            false => (compute_last_header(&run), Expected::Running),
        };
        harness.expect_realm(target, &head, expected).await?;
    }
    Ok(())
}

pub async fn check_shared_bundle_is_fetched_once(harness: &Harness, seed: u64) -> Result<()> {
    let (station, target) = (harness.start_peer(seed, "station").await?, &harness.beta);
    let mut fixture = harness.publish_realm(&station, target, &[], seed).await?;
    fixture.writer = fixture.writer_organization.add_agent(&fixture.writer);
    station.serve_evidence(target.id(), &fixture.list_evidence());
    let mut runs = Vec::new();
    for _ in 0..100 {
        runs.push(fixture.certify_next_post().await?);
    }
    let started_at = Instant::now();
    for run in &runs {
        station.push_run(target.id(), run).await?;
    }
    harness.expect_realm(target, &fixture.get_head(), Expected::Running).await?;
    let limit = 1 + started_at.elapsed().div_duration_f64(EVIDENCE_SOURCE_TIMEOUT) as usize;
    let fetch_count =
        station.lock_exchange(target.id()).count_evidence_requests(fixture.writer.evidence_id);
    ensure!((1..=limit).contains(&fetch_count), "expected 1 to {limit} fetches, got {fetch_count}");
    Ok(())
}

pub async fn check_altered_body_is_never_served(harness: &Harness, seed: u64) -> Result<()> {
    let (station, target) = (harness.start_peer(seed, "station").await?, &harness.alpha);
    let reader = target.enroll_person("body-reader").await?;
    let mut fixture = Fixture::create(&station, station.id, &[], seed).await?;
    fixture
        .add_member(fixture.get_root_circle(), reader.credential().identity(), Role::Reader)
        .await?;
    let (realm, root) = (fixture.realm.id, fixture.get_root_circle());
    let control_id = fixture.commit_owner_action(root, Action::MessagePost).await?;
    harness.publish_log(&station, &fixture, target).await?;
    let expected_content = reader
        .get_event(realm, control_id)
        .await?
        .event
        .content
        .context("the control has no body")?;

    let event_id = fixture.commit_owner_action(root, Action::MessagePost).await?;
    let number = fixture.get_head().number;
    let mut run = attach_bodies(&fixture.certify_log(number));
    run.bodies = vec![Some(build_altered_body())];
    let cursor = Cursor { commit_number: number, entry_index: 0 };
    let bodies = Message::Bodies { realm, bodies: vec![(cursor, build_altered_body())] };
    for message in [&bodies, &Message::Runs(vec![run]), &bodies] {
        station.send_message(target.id(), message).await?;
    }
    harness.expect_realm(target, &fixture.get_head(), Expected::Running).await?;
    let content = retry_until_ok(TIMEOUT, || async {
        let event = reader.get_event(realm, event_id).await?.event;
        ensure!(event.body_status == BodyStatus::Available, "the body has not been fetched");
        Ok(event.content)
    })
    .await?;
    Violation::InvalidAccepted
        .report_if(content != Some(expected_content), "a read returned the altered body")
}

pub async fn check_station_refuses_altered_body(harness: &Harness, seed: u64) -> Result<()> {
    let (member, station) = (harness.start_peer(seed, "member").await?, &harness.alpha);
    let mut fixture = Fixture::create(&member, station.id(), &[], seed).await?;
    let entry = fixture.build_post();
    let items = [Some(build_altered_body()), None]
        .map(|body| EventItem::Admitted(Box::new(entry.clone()), body));
    for outcome in member.submit_items(station.id(), &items).await? {
        let is_refused = matches!(&outcome, Outcome::Refused(rejection) if rejection.code == ErrorCode::BodyMismatch);
        Violation::InvalidAccepted
            .report_if(!is_refused, &format!("the outcome is {outcome:?}"))?;
    }
    fixture.commit_entry(entry).await.map(drop)
}

pub async fn check_unknown_rules_version_means_wait(harness: &Harness, seed: u64) -> Result<()> {
    let (station, target) = (harness.start_peer(seed, "station").await?, &harness.beta);
    let mut fixture = Fixture::create(&station, station.id, &[target.id()], seed).await?;
    let upgrade = Action::RealmUpgrade { rules_version: RULES_VERSION + 1 };
    fixture.commit_owner_action(fixture.get_root_circle(), upgrade).await?;
    harness.publish_log(&station, &fixture, target).await?;
    let entries = vec![fixture.build_post()];
    station.push_run(target.id(), &fixture.forge_commit(entries, |_| {})).await?;
    harness.wait_for_intake(&station, target).await?;
    harness.expect_realm(target, &fixture.get_head(), Expected::UpgradeRequired).await
}

/// A member stops reading while its realm carries more than a stream's queue holds.
pub async fn check_paused_peer_delays_nobody(harness: &Harness, seed: u64) -> Result<()> {
    let (station, mirror) = (&harness.beta, &harness.gamma);
    let (member, paused) =
        (harness.start_peer(seed, "member").await?, harness.start_peer(seed, "paused").await?);
    let session = paused.connect(station.id()).await?;
    let mut fixture =
        Fixture::create(&member, station.id(), &[paused.id, mirror.id()], seed).await?;
    harness.subscribe_peer(&paused, station).await?;
    fixture.commit_posts(1).await?;
    paused.wait_for_commit(station.id(), &fixture.get_head()).await?;
    session.set_reading_paused(true);
    let body = Body::new(vec![0; 1 << 20]);
    for _ in 0..40 {
        fixture.commit_body(fixture.get_root_circle(), &body).await?;
    }
    harness.expect_realm(mirror, &fixture.get_head(), Expected::Running).await
}

pub async fn check_station_refuses_event_with_withheld_log(
    harness: &Harness,
    seed: u64,
) -> Result<()> {
    let (member, station) = (harness.start_peer(seed, "member").await?, harness.alpha.id());
    let mut fixture = Fixture::create(&member, station, &[], seed).await?;
    let other_person = fixture.writer_organization.add_person();
    fixture.writer_organization.revoke_grant(None, other_person.grant_id)?;
    let entry = fixture.build_post();
    let outcomes = member.submit_once(station, &[EventItem::from_entry(entry.clone())]).await?;
    let is_committed = matches!(outcomes[..], [Outcome::Committed(_)]);
    Violation::InvalidAccepted
        .report_if(is_committed, "an event committed without its revocation log")?;
    fixture.commit_entry(entry).await.map(drop).context("control")
}

/// Several peers announce many realms each, and never answer the resulting requests.
pub async fn check_unanswered_pulls_delay_nobody(harness: &Harness, seed: u64) -> Result<()> {
    let (station, target) = (harness.start_peer(seed, "station").await?, &harness.beta);
    let mut fixture = harness.publish_realm(&station, target, &[], seed).await?;
    for index in 0..SILENT_SOURCE_COUNT {
        let source = harness.start_peer(seed, &format!("source {index}")).await?;
        let mut own_realms = Vec::new();
        for realm_index in 0..REALMS_PER_SILENT_SOURCE {
            let own_realm =
                Fixture::create(&source, source.id, &[target.id()], realm_index).await?;
            source.push_evidence(target.id(), own_realm.list_evidence()).await?;
            source.push_run(target.id(), &own_realm.certify_log(0)).await?;
            own_realms.push(own_realm.realm.id);
        }
        harness.wait_for_intake(&source, target).await?;
        source.lock_exchange(target.id()).unanswered_calls = Some(Vec::new());
        let claim_head =
            |realm| AnnouncedHead { realm, number: 1_000, state_digest: None, event_count: 0 };
        let heads = own_realms.into_iter().map(claim_head).collect();
        source
            .send_message(target.id(), &Message::Heads { kind: HeadsKind::Changed, heads })
            .await?;
    }
    harness.wait_for_intake(&station, target).await?;
    let run = fixture.certify_next_post().await?;
    station.announce_runs(target.id(), HeadsKind::Changed, vec![run]).await?;
    harness.expect_realm(target, &fixture.get_head(), Expected::Running).await
}
