//! What the holder of a retired root key can sign: station certificates under its own rotation,
//! and a conflicting rotation with any number of successors.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use realmlog_core::testing::{TestOrganization, TestRealm};
use realmlog_federation::FederationStatus;
use realmlog_federation::wire::HeadsKind;
use realmlog_protocol::{
    Action, CommitHeader, ErrorCode, Event, Generation, KeyEpoch, Outcome, ReceiptBuilder, Role,
    Signable, Submission, encode,
};
use realmlog_testkit::{
    FederationOptions, LocalFederation, MemberView, Organization, StationSecret, StationStatus,
    retry_until_ok,
};
use realmlog_transport::testing::start_unlisted_node;
use realmlog_transport::{ConsortiumRoot, Frame, Link, NodeIndex, Session, TransportError};

use super::forks::build_fork_proof;
use super::tenures::build_resume;
use crate::TIMEOUT;
use crate::fixture::Fixture;
use crate::harness::{Harness, derive_seed};
use crate::observer::{Expected, Violation};
use crate::peer::MockPeer;
use crate::runs::{build_body, compute_last_header};
use crate::station_wire::HINT_CHANNEL;

const UNLISTED_NODE_INDEX: NodeIndex = 7;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// Rotates the root of `organization` twice, and returns the keys that its first two root keys can
/// still certify: those of their own roots, then conflicting ones below, at and above its generation.
fn retire_two_roots(organization: &mut TestOrganization, seed: u64) -> Vec<TestOrganization> {
    let first = organization.clone();
    let mut keys = Vec::new();
    for _ in 0..2 {
        let mut retired = organization.clone();
        (0..5).for_each(|_| retired.rotate_station_key());
        keys.push(retired);
        organization.rotate_root_key();
    }
    let seed = derive_seed(seed, "conflicting keys");
    keys.extend((1..=3).map(|rotation_count| first.fork_lineage(seed, rotation_count)));
    keys
}

fn get_key_epoch(keys: &TestOrganization) -> KeyEpoch {
    keys.identity.certificate.key_epoch
}

/// Makes `peer` connect with `keys`, and waits until all nodes of `target` list them.
async fn present_keys(
    peer: &MockPeer,
    keys: &TestOrganization,
    target: &Organization,
) -> Result<()> {
    peer.transport.replace_identity(keys.identity.clone(), keys.station_key.clone())?;
    peer.transport.list_sessions().iter().for_each(|session| session.close());
    peer.connect(target.id()).await.context(Violation::RealmStalled)?;
    retry_until_ok(TIMEOUT, || async {
        for node in target.nodes() {
            let members: Vec<MemberView> = node.operator().get("/operator/directory").await?;
            let listed = members.iter().find(|member| member.id == keys.id);
            let key_epoch = listed.map(|member| member.key_epoch);
            ensure!(key_epoch == Some(get_key_epoch(keys)), "{node} lists key epoch {key_epoch:?}");
        }
        Ok(())
    })
    .await
}

/// Returns whether the node of `target` lets a sibling with `keys` pass its handshake.
async fn is_accepted_as_sibling(target: &Organization, keys: &TestOrganization) -> Result<bool> {
    let (entry, identity) = (target.directory_entry().clone(), keys.identity.clone());
    let node = start_unlisted_node(entry, UNLISTED_NODE_INDEX, identity, keys.station_key.clone());
    let result = retry_until_ok(TIMEOUT, || async {
        match node.connect(Link::Bulk(target.node(0).id()), HANDSHAKE_TIMEOUT).await {
            Err(TransportError::ConnectFailed(reason)) if reason.contains("peer refused") => {
                Ok(false)
            }
            // The dialer judges the target's key only after the target has accepted its own.
            Err(TransportError::ConnectFailed(reason)) if reason.contains("presented") => Ok(true),
            result => Ok(result.map(|_| true)?),
        }
    })
    .await;
    node.shutdown();
    result
}

/// The target is an organization of its own, because its keys change and it is killed.
pub async fn check_retired_root_as_sibling(_: &Harness, seed: u64) -> Result<()> {
    let options =
        FederationOptions { seed: Some(seed), ..FederationOptions::new(std::env::current_exe()?) };
    let federation = LocalFederation::start(options, 1, 1).await?;
    let target = federation.organization(0);
    let (node, station_key) = (target.node(0), target.secrets().station.to_signing_key());
    let (root_key, next_root_key) = (target.root_key().clone(), target.next_root_key().clone());
    let mut genuine =
        TestOrganization::from_keys(seed, root_key, next_root_key, station_key, &Arc::default());
    let mut stolen_keys = vec![genuine.clone()];
    stolen_keys.extend(retire_two_roots(&mut genuine, seed));
    let secret = StationSecret::new(genuine.identity.clone(), &genuine.station_key);
    retry_until_ok(TIMEOUT, || async {
        node.operator().post::<()>("/operator/station/key", &secret).await?;
        let status: StationStatus = node.operator().get("/operator/station/status").await?;
        ensure!(status.key_epoch == Some(get_key_epoch(&genuine)), "the key has not committed");
        // The node cuts off its siblings' earlier key just after the commit.
        ensure!(!is_accepted_as_sibling(&target, &stolen_keys[0]).await?, "key 0.0 connects");
        Ok(())
    })
    .await?;

    for is_restarted in [false, true] {
        if is_restarted {
            node.restart()?;
        }
        for keys in &stolen_keys {
            let description = format!("key {} connected as a sibling", get_key_epoch(keys));
            let is_accepted = is_accepted_as_sibling(&target, keys).await?;
            Violation::DataLeaked.report_if(is_accepted, &description)?;
        }
        ensure!(is_accepted_as_sibling(&target, &genuine).await?, "the current key was refused");
    }
    Ok(())
}

/// An organization outside the realm sends each `Resume`.
pub async fn check_retired_root_resume(harness: &Harness, seed: u64) -> Result<()> {
    let (station, target) = (harness.start_peer(seed, "station").await?, &harness.alpha);
    let outsider = harness.start_peer(seed, "outsider").await?;
    let mut fixture = harness.publish_realm(&station, target, &[], seed).await?;
    let send_resume = async |keys: &TestOrganization, head: CommitHeader| {
        let other_commit = CommitHeader { timestamp: head.timestamp + 1, ..head };
        outsider.send_message(target.id(), &build_resume(&other_commit, keys, &keys.root_key)).await
    };

    // Until it learns of the rotation, the target must obey the first root.
    let stolen_keys = retire_two_roots(&mut fixture.station, seed);
    send_resume(&stolen_keys[0], fixture.get_head()).await?;
    harness.expect_realm(target, &fixture.get_head(), Expected::Stopped(None)).await?;
    present_keys(&station, &fixture.station, target).await?;
    harness.expect_realm(target, &fixture.get_head(), Expected::Resumed).await?;

    for keys in &stolen_keys[1..] {
        send_resume(keys, fixture.get_head()).await?;
        harness.wait_for_intake(&outsider, target).await?;
        fixture.commit_posts(1).await?;
        harness.publish_log(&station, &fixture, target).await?;
    }

    // The current root's `Resume` still counts after its station key has been replaced.
    let resuming_keys = fixture.station.clone();
    fixture.station.rotate_station_key();
    present_keys(&station, &fixture.station, target).await?;
    send_resume(&resuming_keys, fixture.get_head()).await?;
    harness.expect_realm(target, &fixture.get_head(), Expected::Stopped(None)).await
}

/// A relay offers a transfer under the station's retired key, and the station says nothing about it.
/// It counts once the relay has the current key's certificate.
pub async fn check_retired_key_transfer(harness: &Harness, seed: u64) -> Result<()> {
    let (station, target) = (harness.start_peer(seed, "station").await?, &harness.beta);
    let relay = harness.start_peer(seed, "relay").await?;
    let mut fixture = harness.publish_realm(&station, target, &[relay.id], seed).await?;
    let (head, retired, mut current) =
        (fixture.get_head(), fixture.station.clone(), fixture.station.clone());
    current.rotate_root_key();
    present_keys(&station, &current, target).await?;
    fixture.transfer_realm().await?;
    let transfer_hash = fixture.get_head().compute_hash();
    fixture.commit_posts(1).await?;
    fixture.add_evidence(&current);
    relay.serve_evidence(target.id(), &fixture.list_evidence());
    let offer_history = async |keys: &TestOrganization| {
        let certificate = keys.sign_leaf(transfer_hash);
        relay.lock_exchange(target.id()).transfer_certificates.insert(transfer_hash, certificate);
        relay.announce_runs(target.id(), HeadsKind::Changed, vec![fixture.certify_log(0)]).await
    };

    offer_history(&retired).await?;
    let refusal = retry_until_ok(TIMEOUT, || async {
        let status: FederationStatus =
            serde_json::from_value(target.node(0).operator().get_status().await?.federation)?;
        let is_refused = status.refused_histories.iter().any(|other| other.realm == head.realm);
        ensure!(is_refused, "the history is not refused");
        Ok(())
    });
    refusal.await.context(Violation::InvalidAccepted)?;
    harness.expect_realm(target, &head, Expected::NotAhead).await?;

    offer_history(&current).await?;
    harness.expect_realm(target, &fixture.get_head(), Expected::Running).await
}

/// The target relays an event to its signer's organization, which answers with a receipt under each
/// of the station's keys.
pub async fn check_retired_key_receipt(harness: &Harness, seed: u64) -> Result<()> {
    let (station, target) = (harness.start_peer(seed, "station").await?, &harness.beta);
    let relay = harness.start_peer(seed, "relay").await?;
    // A node confirms the realm's generation before it passes on a receipt under a later key.
    let report_no_succession = |_: &Session, frames: Vec<Frame>| {
        let hint = encode(&Some((None::<Generation>, 0u64)));
        frames
            .into_iter()
            .filter_map(|frame| frame.responder)
            .for_each(|responder| responder.respond(&hint));
    };
    station.transport.register(HINT_CHANNEL, Arc::new(report_no_succession));
    let client = target.enroll_person("relaying-client").await?;
    let mut fixture = harness.publish_realm(&station, target, &[relay.id], seed).await?;
    let stolen_keys = retire_two_roots(&mut fixture.station, seed);
    present_keys(&station, &fixture.station, target).await?;
    fixture.writer_organization = TestOrganization::new(relay.seed, &fixture.station.cache);
    fixture.writer = fixture.writer_organization.add_person();
    stolen_keys.iter().for_each(|keys| fixture.add_evidence(keys));
    relay.push_evidence(target.id(), fixture.list_evidence()).await?;
    harness.wait_for_intake(&relay, target).await?;

    let current_keys = fixture.station.clone();
    let mut post_with_receipt = async |keys: &TestOrganization| {
        let entry = fixture.build_post();
        let run = fixture.forge_commit(Vec::new(), |commit| commit.entries.push(entry.clone()));
        let header = compute_last_header(&run);
        let leaf = (entry.event.compute_id(), entry.compute_attestation_hash());
        let receipt = ReceiptBuilder::new(header, None, [leaf].into_iter())
            .build_receipt(0, keys.sign_leaf(header.compute_hash()));
        relay.lock_exchange(target.id()).relayed_outcome =
            Some(Outcome::Committed(Box::new(receipt)));
        let post = [Submission { event: entry.event, body: Some(build_body()) }];
        retry_until_ok(TIMEOUT, || async {
            match client.connection().submit_once(&post).await?.remove(0) {
                Outcome::Committed(_) => Ok(true),
                Outcome::Unknown(error) if error.code == ErrorCode::InvalidCertificate => Ok(false),
                outcome => bail!("the outcome of a relayed event is {outcome:?}"),
            }
        })
        .await
    };
    for keys in &stolen_keys {
        let description = format!("the node passed on a receipt of key {}", get_key_epoch(keys));
        Violation::InvalidAccepted.report_if(post_with_receipt(keys).await?, &description)?;
    }
    ensure!(post_with_receipt(&current_keys).await?, "the node withheld a valid receipt");
    Ok(())
}

/// The writer's organization is in no directory, so the station sees only its admissions.
pub async fn check_refused_event_conflicting_rotation(harness: &Harness, seed: u64) -> Result<()> {
    let (courier, station) = (harness.start_peer(seed, "courier").await?, &harness.beta);
    let mut fixture = Fixture::create(&courier, station.id(), &[], seed).await?;
    let stolen_keys = retire_two_roots(&mut fixture.writer_organization, seed);
    fixture.commit_posts(1).await?;
    let mut other_realm =
        Fixture::create(&courier, station.id(), &[], derive_seed(seed, "other")).await?;
    other_realm.writer = fixture.writer.clone();
    other_realm.writer_organization = fixture.writer_organization.clone();
    let (root, writer) = (other_realm.get_root_circle(), fixture.writer.clone());
    other_realm.add_member(root, writer.get_identity(), Role::Writer).await?;

    let conflicting = stolen_keys.last().context("there is no conflicting key")?;
    fixture.add_evidence(conflicting);
    courier.serve_evidence(station.id(), &fixture.list_evidence());
    let post = fixture.build_event(Action::MessagePost).sign(&writer.key);
    match courier.submit_entry(station.id(), &conflicting.admit_event(post)).await? {
        Outcome::Refused(rejection) if rejection.code == ErrorCode::CheckpointConflict => {}
        Outcome::Committed(_) => return Err(Violation::InvalidAccepted.into()),
        outcome => bail!("the outcome under a conflicting rotation is {outcome:?}"),
    }
    fixture.commit_posts(1).await.context(Violation::RealmStalled)?;
    other_realm.commit_posts(1).await.context(Violation::RealmStalled)?;

    // A new realm has no frontier to conflict with. Whatever its outcome, it binds no other realm.
    let genesis = Event { nonce: [1; 8], ..TestRealm::build_genesis(station.id(), &writer) };
    courier.submit_entry(station.id(), &conflicting.admit_event(genesis.sign(&writer.key))).await?;
    fixture.commit_posts(1).await.context(Violation::RealmStalled)?;
    other_realm.commit_posts(1).await.context(Violation::RealmStalled)
}

pub async fn check_conflicting_lineage_commit(harness: &Harness, seed: u64) -> Result<()> {
    tokio::try_join!(
        check_member_that_knows_the_rotation(harness, derive_seed(seed, "informed")),
        check_member_that_saw_the_conflict_first(harness, derive_seed(seed, "misled")),
    )
    .map(drop)
}

async fn check_member_that_knows_the_rotation(harness: &Harness, seed: u64) -> Result<()> {
    let (station, target) = (harness.start_peer(seed, "station").await?, &harness.beta);
    let relay = harness.start_peer(seed, "relay").await?;
    let mut fixture = harness.publish_realm(&station, target, &[relay.id], seed).await?;
    let stolen_keys = retire_two_roots(&mut fixture.station, seed);
    present_keys(&station, &fixture.station, target).await?;
    for keys in stolen_keys {
        let mut fork = fixture.clone();
        fork.station = keys;
        fork.realm.time += 1;
        let (invalid_run, valid_run) =
            (fork.forge_unauthorized_commit(), fork.certify_next_post().await?);
        relay.push_evidence(target.id(), fork.list_evidence()).await?;
        for run in [&invalid_run, &valid_run] {
            relay.push_run(target.id(), run).await?;
        }
        harness.wait_for_intake(&relay, target).await?;
        harness.expect_realm(target, &fixture.get_head(), Expected::Running).await?;

        let genuine_run = fixture.certify_next_post().await?;
        harness.publish_log(&station, &fixture, target).await?;
        relay.send_message(target.id(), &build_fork_proof([&genuine_run, &valid_run])).await?;
        harness.wait_for_intake(&relay, target).await?;
    }
    fixture.commit_posts(1).await?;
    harness.publish_log(&station, &fixture, target).await
}

/// Only the consortium's statement can tell this member which lineage is genuine.
async fn check_member_that_saw_the_conflict_first(harness: &Harness, seed: u64) -> Result<()> {
    let (station, target) = (harness.start_peer(seed, "station").await?, &harness.alpha);
    let mut fixture = harness.publish_realm(&station, target, &[], seed).await?;
    let conflicting = retire_two_roots(&mut fixture.station, seed).pop();
    let mut fork = fixture.clone();
    fork.station = conflicting.context("there is no conflicting key")?;
    let impostor = harness.start_peer(seed, "station").await?;
    present_keys(&impostor, &fork.station, target).await?;
    let invalid_run = fork.forge_unauthorized_commit();
    impostor.push_evidence(target.id(), fork.list_evidence()).await?;
    impostor.push_run(target.id(), &invalid_run).await?;
    let quarantined = Expected::Stopped(Some(ErrorCode::NotRealmMember));
    harness.expect_realm(target, &fixture.get_head(), quarantined).await?;

    let lineage = fixture.station.identity.verify_root()?.lineage.to_vec();
    let statement = ConsortiumRoot { organization: station.id, lineage, version: 1 };
    let member = harness.start_peer(seed, "member").await?;
    let statement = statement.sign(&harness.derive_consortium_key());
    member.transport.directory().insert_confirmed_root(statement)?;
    member.connect(target.id()).await?;
    harness.expect_realm(target, &fixture.get_head(), Expected::Resumed).await?;

    // The second round has a root that extends the confirmed one.
    for _ in 0..2 {
        present_keys(&station, &fixture.station, target).await?;
        member.push_evidence(target.id(), fork.list_evidence()).await?;
        member.push_run(target.id(), &fork.certify_next_post().await?).await?;
        harness.wait_for_intake(&member, target).await?;
        fixture.realm.time += 1;
        fixture.commit_posts(1).await?;
        harness.publish_log(&station, &fixture, target).await?;
        fixture.station.rotate_root_key();
    }
    Ok(())
}
