//! Well-formed input that is meant to exhaust a node, or to leave it without what it needs.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use realmlog_core::testing::{TestOrganization, TestSigner};
use realmlog_federation::wire::{
    EvidenceRequest, HeadsKind, MAX_FRAME_ITEMS, MAX_REQUEST_ITEMS, Message, PageRequest, Request,
    Response, RunWithBodies, STREAM_CHANNEL, decode_page, encode_page,
};
use realmlog_protocol::{
    Action, CertifiedRun, Commit, CommitRun, Entry, ErrorCode, Event, EvidenceId, EvidenceObject,
    GrantId, Handoff, Hash, Outcome, RevocationEntry, Signable, encode,
};
use realmlog_testkit::{Organization, retry_until_ok};
use realmlog_transport::Link;

use super::malformed::{expect_progress, wait_until_closed};
use super::tenures::build_accepted_transfer;
use crate::TIMEOUT;
use crate::fixture::Fixture;
use crate::harness::{Harness, derive_seed};
use crate::observer::{Expected, Violation};
use crate::peer::MockPeer;
use crate::runs::compute_last_header;

/// Their lineages have more than 2^17 objects, which is three groups of a resolution.
const DEEP_EVENT_COUNT: usize = 520;
const FLOOD_OBJECT_COUNT: u64 = 8_192;
/// The documented quota for pushed keys.
const KEY_BURST: u64 = 2_048;
const KEYS_PER_SECOND: u64 = 4;

fn share_objects(objects: Vec<EvidenceObject>) -> Vec<Arc<EvidenceObject>> {
    objects.into_iter().map(Arc::new).collect()
}

fn build_post_of(fixture: &mut Fixture, signer: &TestSigner) -> Entry {
    let event = fixture.build_event(Action::MessagePost);
    let event = Event { evidence_id: signer.evidence_id, ..event };
    fixture.writer_organization.admit_event(event.sign(&signer.key))
}

pub async fn check_deep_evidence(harness: &Harness, seed: u64) -> Result<()> {
    tokio::try_join!(commit_deep_evidence(harness, seed), submit_deep_evidence(harness, seed))
        .map(drop)
}

/// A station certifies one valid commit in which every bundle has a root lineage of its own.
async fn commit_deep_evidence(harness: &Harness, seed: u64) -> Result<()> {
    let (station, target) = (harness.start_peer(seed, "station").await?, &harness.beta);
    let mut fixture = harness.publish_realm(&station, target, &[], seed).await?;
    let (mut organization, writer) = (fixture.writer_organization.clone(), fixture.writer.clone());
    let add_agents = move || {
        let add_agent = |_| organization.add_agent_with_own_lineage(&writer);
        Vec::from_iter((0..DEEP_EVENT_COUNT).map(add_agent))
    };
    let mut entries = Vec::new();
    for (agent, objects) in tokio::task::spawn_blocking(add_agents).await? {
        station.serve_evidence(target.id(), &share_objects(objects));
        entries.push(build_post_of(&mut fixture, &agent));
    }
    // Posts change no state, so the mock need not verify them to know the digest.
    let post = fixture.build_post();
    let run = fixture.forge_commit(vec![post], |commit| commit.entries = entries);
    let head = compute_last_header(&run);
    station.announce_runs(target.id(), HeadsKind::Changed, vec![run]).await?;
    harness.expect_realm(target, &head, Expected::Running).await
}

/// A real station orders an event with the longest lineage, and refuses one with two new ones.
async fn submit_deep_evidence(harness: &Harness, seed: u64) -> Result<()> {
    let (member, station) = (harness.start_peer(seed, "member").await?, harness.gamma.id());
    let mut fixture = Fixture::create(&member, station, &[], derive_seed(seed, "governed")).await?;
    // The new lineages conflict with this rotation, so they do not retire the admissions' key.
    fixture.writer_organization.rotate_root_key();
    fixture.commit_posts(1).await?;
    for lineage_count in [1, 2] {
        let mut signer = fixture.writer.clone();
        for _ in 0..lineage_count {
            let (agent, objects) = fixture.writer_organization.add_agent_with_own_lineage(&signer);
            fixture.writer_organization.cache.verify_and_insert(&objects);
            member.push_evidence(station, share_objects(objects)).await?;
            signer = agent;
        }
        match (
            lineage_count,
            member.submit_entry(station, &build_post_of(&mut fixture, &signer)).await?,
        ) {
            (1, Outcome::Committed(_)) => {}
            (2, Outcome::Refused(rejection)) if rejection.code == ErrorCode::LimitExceeded => {}
            (_, outcome) => {
                bail!("an event with {lineage_count} new lineages ended as {outcome:?}")
            }
        }
    }
    fixture.commit_posts(1).await.context(Violation::RealmStalled)
}

fn build_empty_commit() -> Commit {
    Commit { timestamp: 0, state_digest: Hash::ZERO, handoff: None, entries: Vec::new() }
}

/// Returns `genuine` with a last commit of `certifier`, whose handoff is the genuine certificate.
fn wrap_run(genuine: &CertifiedRun, certifier: &TestOrganization) -> CertifiedRun {
    let (mut run, handoff) =
        (genuine.run.clone(), Handoff::from_parts(Some(genuine.certificate.clone()), None));
    run.commits.push(Commit { handoff, ..build_empty_commit() });
    certifier.certify_run(run)
}

/// A member relays a post and then a transfer, each with a commit of its own appended.
pub async fn check_stripped_certificate(harness: &Harness, seed: u64) -> Result<()> {
    let (former, target) = (harness.start_peer(seed, "station").await?, &harness.alpha);
    let relay = harness.start_peer(seed, "relay").await?;
    let mut fixture = harness.publish_realm(&former, target, &[relay.id], seed).await?;
    let relay_keys = TestOrganization::new(relay.seed, &Arc::default());
    relay.push_evidence(target.id(), share_objects(relay_keys.evidence.clone())).await?;
    let relay_run = async |run| {
        relay.push_run(target.id(), &wrap_run(&run, &relay_keys)).await?;
        harness.expect_realm(target, &compute_last_header(&run), Expected::Running).await
    };

    let genuine = fixture.certify_next_post().await?;
    relay_run(genuine.clone()).await?;
    let (realm, number) = (fixture.realm.id, fixture.get_head().number);
    let page = PageRequest::for_commit(realm, number, 1);
    for node in target.nodes() {
        let response = relay.send_request(Link::Bulk(node.id()), &Request::History(page)).await?;
        let Response::History(bytes) = response else { bail!("node {node} answered {response:?}") };
        ensure!(decode_page(&bytes)?.certified == genuine, "node {node} serves another run");
    }

    let transfer = build_accepted_transfer(&mut fixture, target).await?;
    fixture.commit_owner_action(fixture.get_root_circle(), transfer).await?;
    let genuine = fixture.certify_log(fixture.get_head().number);
    // The former station continues its own run, which leaves the transfer without a certificate.
    let mut continued = genuine.run.clone();
    continued.commits.push(build_empty_commit());
    former.push_run(target.id(), &fixture.station.certify_run(continued)).await?;
    harness.wait_for_intake(&former, target).await?;
    relay_run(genuine).await?;
    let post = fixture.build_post();
    let commit_post = || async {
        let outcome = former.submit_entry(target.id(), &post).await?;
        ensure!(matches!(outcome, Outcome::Committed(_)), "the new station answered {outcome:?}");
        Ok(())
    };
    retry_until_ok(TIMEOUT, commit_post).await.context(Violation::RealmStalled)
}

/// An organization without a shared realm sends frames whose items have a few bytes each.
pub async fn check_empty_commit_flood(harness: &Harness, seed: u64) -> Result<()> {
    let (station, target) = (harness.start_peer(seed, "station").await?, &harness.gamma);
    let mut fixture = harness.publish_realm(&station, target, &[], seed).await?;
    let outsider = harness.start_peer(seed, "outsider").await?;
    let keys = TestOrganization::new(outsider.seed, &Arc::default());
    outsider.push_evidence(target.id(), share_objects(keys.evidence.clone())).await?;
    let (realm, first_number) = (fixture.realm.id, fixture.get_head().number + 1);
    let build_run = |commit_count, body_count| {
        let commits = vec![build_empty_commit(); commit_count];
        let run = CommitRun { realm, first_number, previous_hash: Hash::ZERO, commits };
        RunWithBodies { certified: keys.certify_run(run), bodies: vec![None; body_count] }
    };

    // The first run of a session has the same bytes as a page.
    let within_limit = Message::CompactRuns(encode_page(&build_run(MAX_FRAME_ITEMS - 1, 0)));
    let session = outsider.connect(target.id()).await?;
    for _ in 0..16 {
        session.send(STREAM_CHANNEL, &encode(&within_limit))?;
    }
    harness.wait_for_intake(&outsider, target).await?;
    ensure!(!session.is_closed(), "frames within the limit closed the session");

    for message in [
        Message::CompactRuns(encode_page(&build_run(4 * MAX_FRAME_ITEMS, 0))),
        Message::Runs(vec![build_run(MAX_FRAME_ITEMS / 2, 0); 2]),
        Message::Runs(vec![build_run(1, MAX_FRAME_ITEMS)]),
    ] {
        let session = outsider.connect(target.id()).await?;
        session.send(STREAM_CHANNEL, &encode(&message))?;
        wait_until_closed(&session).await.context(Violation::InvalidAccepted)?;
        expect_progress(harness, &station, target, &mut fixture).await?;
    }
    Ok(())
}

/// Organizations without a shared realm push roots and forks of a revocation log.
pub async fn check_pushed_root_flood(harness: &Harness, seed: u64) -> Result<()> {
    let target = &harness.gamma;
    let invented = TestOrganization::new(seed, &Arc::default());
    let roots = [invented.evidence.clone(), invented.build_root_forks(FLOOD_OBJECT_COUNT)].concat();
    push_flood(&*harness.start_peer(seed, "roots").await?, target, roots).await?;

    let peer = harness.start_peer(seed, "revocations").await?;
    let build_fork = |index: u64| {
        let grant = GrantId(realmlog_crypto::sha256(&index.to_le_bytes()));
        let (organization, previous) = (peer.id, EvidenceId::ZERO);
        EvidenceObject::Revocation(RevocationEntry { organization, count: 1, previous, grant })
    };
    push_flood(&peer, target, (0..FLOOD_OBJECT_COUNT).map(build_fork).collect()).await?;
    // The sender's own keys are now beyond its quota too, and are fetched.
    harness.wait_for_intake(&peer, target).await
}

/// Fails unless `target` stores the first of `objects`, and no more than the quota for keys allows.
async fn push_flood(
    peer: &MockPeer,
    target: &Organization,
    objects: Vec<EvidenceObject>,
) -> Result<()> {
    let requests = objects.iter().map(|object| EvidenceRequest::new(object.compute_id(), None));
    let (requests, start_time) = (Vec::from_iter(requests), Instant::now());
    for chunk in share_objects(objects).chunks(MAX_REQUEST_ITEMS) {
        peer.send_message(target.id(), &Message::Evidence(chunk.to_vec())).await?;
    }
    let count_stored_objects = async || {
        let mut stored_count = 0;
        for chunk in requests.chunks(MAX_REQUEST_ITEMS) {
            let request = Request::Evidence(chunk.to_vec());
            match peer.send_request(Link::Organization(target.id()), &request).await? {
                Response::Evidence(objects) => stored_count += objects.len() as u64,
                response => bail!("the node answered {response:?}"),
            }
        }
        ensure!(stored_count >= KEY_BURST, "the node has stored only {stored_count} objects");
        Ok(stored_count)
    };
    retry_until_ok(TIMEOUT, count_stored_objects).await?;
    // A node verifies what it has queued at least every 2 s.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    let stored_count = count_stored_objects().await?;
    let max_count = KEY_BURST + 1 + KEYS_PER_SECOND * (start_time.elapsed().as_secs() + 1);
    let description = format!("the node stored {stored_count} objects, expected {max_count}");
    Violation::InvalidAccepted.report_if(stored_count > max_count, &description)
}
