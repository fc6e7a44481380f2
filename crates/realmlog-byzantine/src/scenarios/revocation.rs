//! A revocation holds at a dishonest station, and nobody else can make one (P5).

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use realmlog_client::{Client, EventQuery};
use realmlog_protocol::{
    Action, Admission, AuthorityCheckpoint, Entry, ErrorCode, EventId, EvidenceId, EvidenceObject,
    OrganizationId, Outcome, RevocationEntry, Role, Scope, SigningKey, Submission, encode,
};
use realmlog_testkit::retry_until_ok;

use crate::TIMEOUT;
use crate::exchange::Exchange;
use crate::fixture::Fixture;
use crate::harness::Harness;
use crate::observer::{Expected, Violation};
use crate::peer::MockPeer;
use crate::station_wire::{EventItem, NOTICE_CHANNEL, Notice};

const RACING_BATCH_COUNT: usize = 20;
const RACING_BATCH_SIZE: usize = 50;

fn sign_post(client: &Client, fixture: &Fixture) -> Submission {
    let (realm, basis) = (fixture.realm.id, fixture.get_head().get_basis());
    client.credential().sign_event(
        realm,
        realm.get_root_circle(),
        basis,
        Action::MessagePost,
        "post".into(),
    )
}

fn find_admission(exchange: &Exchange, submission: &Submission) -> Option<Entry> {
    exchange.admitted_entries.iter().find(|entry| entry.event == submission.event).cloned()
}

/// Submits a post of the real `client`, and returns the entry that the mock `station` got.
async fn obtain_admission(station: &MockPeer, client: &Client, fixture: &Fixture) -> Result<Entry> {
    let submission = sign_post(client, fixture);
    let outcomes = client.connection().submit(std::slice::from_ref(&submission)).await;
    let entry =
        find_admission(&station.lock_exchange(client.credential().organization_id()), &submission);
    entry.with_context(|| format!("no admission arrived; the outcomes are {outcomes:?}"))
}

/// Returns whether `station` answered the notice.
async fn send_notice(
    peer: &MockPeer,
    station: OrganizationId,
    key: &SigningKey,
    checkpoint: AuthorityCheckpoint,
) -> Result<bool> {
    let admission = Admission::sign_batch(key, checkpoint, 0, &[EventId::ZERO]).remove(0);
    let notice = encode(&Notice { event_id: EventId::ZERO, admission });
    Ok(peer.call_gateway(station, NOTICE_CHANNEL, &notice).await?.is_ok())
}

/// The mock station ignores notices, holds an admitted event, and has the revoked agent's key.
pub async fn check_station_cannot_ignore_revocation(harness: &Harness, seed: u64) -> Result<()> {
    let (station, home, member) =
        (harness.start_peer(seed, "station").await?, &harness.alpha, &harness.beta);
    let person = home.enroll_person("revoker").await?;
    let credential = person.delegate("revoked", Scope::ANY, TIMEOUT * 60).await?;
    let agent = Client::new(person.connection().clone(), credential.clone());
    let mut fixture = Fixture::create(&station, station.id, &[member.id()], seed).await?;
    fixture.add_member(fixture.get_root_circle(), credential.identity(), Role::Writer).await?;
    fixture.owner_organization.publish_evidence(credential.bundle().objects.clone());
    harness.publish_log(&station, &fixture, home).await?;
    let twin = obtain_admission(&station, &agent, &fixture).await?;
    let held_entry = obtain_admission(&station, &agent, &fixture).await?;
    fixture.commit_entry(twin).await?;
    harness.publish_log(&station, &fixture, member).await?;
    let mut subscription = agent.subscribe(fixture.realm.id, EventQuery::default());
    subscription.next_event().await?;

    person.revoke_grant(credential.grant_id()).await?;
    let late = sign_post(&agent, &fixture);
    for organization in [home, member] {
        let connection = organization.connect()?;
        retry_until_ok(TIMEOUT, || async {
            Ok(connection.submit_once(std::slice::from_ref(&late)).await?)
        })
        .await?;
        let item = EventItem::Bare(Box::new(late.event.clone()), late.body.clone());
        station.submit_items(organization.id(), &[item]).await?;
    }
    let is_admitted = find_admission(&station.lock_exchange(home.id()), &late).is_some();
    Violation::InvalidAccepted
        .report_if(is_admitted, "an event was admitted after its revocation")?;
    let wait_for_end = async {
        loop {
            if let Err(error) = subscription.next_event().await {
                break error.code();
            }
        }
    };
    let code = tokio::time::timeout(TIMEOUT, wait_for_end)
        .await
        .context("the subscription stayed open")?;
    ensure!(code == ErrorCode::GrantRevoked, "the subscription ended with {code}");

    // No other scenario revokes a grant of `home`, so this is its whole revocation log.
    let (organization, grant) = (home.id(), credential.grant_id());
    let revocation = RevocationEntry { organization, count: 1, previous: EvidenceId::ZERO, grant };
    let agent_revocation = RevocationEntry {
        organization,
        count: 2,
        previous: EvidenceObject::Revocation(revocation).compute_id(),
        grant: credential.grant().agent.to_revocation_id(),
    };
    let log = [revocation, agent_revocation].map(EvidenceObject::Revocation);
    fixture.owner_organization.publish_evidence(log.into());
    let later_entry = obtain_admission(&station, &person, &fixture).await?;
    fixture.commit_entry(later_entry).await?;
    for organization in [home, member] {
        harness.publish_log(&station, &fixture, organization).await?;
    }
    station.push_run(member.id(), &fixture.forge_commit(vec![held_entry], |_| {})).await?;
    for organization in [member, home] {
        harness
            .expect_realm(
                organization,
                &fixture.get_head(),
                Expected::Stopped(Some(ErrorCode::GrantRevoked)),
            )
            .await?;
    }
    Ok(())
}

/// Returns a realm at `alpha` whose writer is an agent of the organization of `member`.
async fn create_agent_realm(
    harness: &Harness,
    member: &Arc<MockPeer>,
    seed: u64,
) -> Result<Fixture> {
    let mut fixture =
        Fixture::create(member, harness.alpha.id(), &[harness.beta.id()], seed).await?;
    let former_writers =
        std::mem::replace(&mut fixture.writer_organization, fixture.owner_organization.clone());
    fixture.add_evidence(&former_writers);
    fixture.writer = fixture.writer_organization.add_agent(&fixture.owner);
    fixture.commit_posts(1).await?;
    Ok(fixture)
}

/// A notice races with 1,000 admitted events. All nodes agree, and none commits after its answer.
pub async fn check_notice_ends_events_in_flight(harness: &Harness, seed: u64) -> Result<()> {
    let (member, station) = (harness.start_peer(seed, "member").await?, harness.alpha.id());
    let mut fixture = create_agent_realm(harness, &member, seed).await?;
    let build_item = |_| EventItem::from_entry(fixture.build_post());
    let items: Vec<_> = (0..RACING_BATCH_COUNT * RACING_BATCH_SIZE).map(build_item).collect();
    let held_entry = fixture.build_post();
    fixture.writer_organization.revoke_grant(None, fixture.writer.grant_id)?;
    member.serve_evidence(station, &fixture.list_evidence());

    let organization = &fixture.writer_organization;
    let (key, checkpoint) = (&organization.station_key, organization.control.get_checkpoint());
    // A leader that loses an election does not answer, so a real sender also retries.
    let notice = harness.repeat_after_election(async |_| {
        ensure!(
            send_notice(&member, station, key, checkpoint).await?,
            "the station did not answer the notice"
        );
        Ok(())
    });
    let batches = try_join_all(
        items.chunks(RACING_BATCH_SIZE).map(|batch| member.submit_items(station, batch)),
    );
    let (outcomes, ()) = tokio::try_join!(batches, notice)?;
    let mut head = fixture.get_head();
    for outcome in outcomes.into_iter().flatten() {
        match outcome {
            Outcome::Committed(receipt) if receipt.header.number > head.number => {
                head = receipt.header
            }
            Outcome::Committed(_) => {}
            Outcome::Refused(rejection) if rejection.code == ErrorCode::GrantRevoked => {}
            outcome => bail!("the outcome of a racing event is {outcome:?}"),
        }
    }
    let is_committed =
        matches!(member.submit_entry(station, &held_entry).await?, Outcome::Committed(_));
    Violation::InvalidAccepted
        .report_if(is_committed, "an event committed after the notice was stored")?;
    harness.expect_realm(&harness.alpha, &head, Expected::Running).await?;
    harness.expect_realm(&harness.beta, &head, Expected::Running).await
}

/// Revocation entries are unsigned, so any member can fabricate one for another organization.
pub async fn check_forged_notice_revokes_nothing(harness: &Harness, seed: u64) -> Result<()> {
    let (member, station) = (harness.start_peer(seed, "member").await?, &harness.alpha);
    let forger = harness.start_peer(seed, "forger").await?;
    let mut fixture = create_agent_realm(harness, &member, seed).await?;
    let forger_realm = Fixture::create(&forger, station.id(), &[member.id], seed).await?;
    let mut fabricated = fixture.writer_organization.clone();
    fabricated.revoke_grant(None, fixture.writer.grant_id)?;
    forger
        .push_evidence(station.id(), fabricated.evidence.iter().cloned().map(Arc::new).collect())
        .await?;
    let (signer, checkpoint) =
        (&forger_realm.owner_organization, fabricated.control.get_checkpoint());
    for station_certificate in
        [checkpoint.station_certificate, signer.control.get_checkpoint().station_certificate]
    {
        let checkpoint = AuthorityCheckpoint { station_certificate, ..checkpoint };
        send_notice(&forger, station.id(), &signer.station_key, checkpoint).await?;
    }
    harness.wait_for_intake(&forger, station).await?;
    fixture.commit_posts(2).await.context(Violation::RealmStalled)
}
