//! Key rotation, `Resume` and transfer.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use realmlog_core::testing::TestOrganization;
use realmlog_federation::wire::{HeadsKind, Message, MisbehaviourProof};
use realmlog_protocol::{
    Action, CommitHeader, ErrorCode, Outcome, Resume, Signable, SigningKey, Transfer,
};
use realmlog_testkit::{Organization, retry_until_ok};
use realmlog_transport::Link;

use super::forks::build_fork_proof;
use super::malformed::wait_until_closed;
use crate::TIMEOUT;
use crate::fixture::Fixture;
use crate::harness::{Harness, derive_seed};
use crate::observer::{Expected, Violation};

pub(super) fn build_resume(
    head: &CommitHeader,
    organization: &TestOrganization,
    key: &SigningKey,
) -> Message {
    let resume = Resume {
        realm: head.realm,
        commit_number: head.number,
        commit_hash: head.compute_hash(),
        station_certificate: organization.control.get_checkpoint().station_certificate,
    };
    let evidence = organization.identity.list_evidence().into_iter().map(Arc::new).collect();
    Message::Resume { resume: Box::new(resume.sign(key)), evidence }
}

/// The mock keeps a station key that its organization has retired.
pub async fn check_retired_key_loses_sessions(harness: &Harness, seed: u64) -> Result<()> {
    let (retired, target) = (harness.start_peer(seed, "station").await?, &harness.beta);
    let relay = harness.start_peer(seed, "relay").await?;
    let mut fixture = harness.publish_realm(&retired, target, &[relay.id], seed).await?;
    let link = Link::Bulk(target.node(0).id());
    let sessions =
        [retired.connect(target.id()).await?, retired.transport.connect(link, TIMEOUT).await?];
    fixture.station.rotate_root_key();
    fixture.commit_posts(1).await?;
    harness.publish_log(&relay, &fixture, target).await?;
    for session in &sessions {
        wait_until_closed(session).await.context(Violation::DataLeaked)?;
    }
    if let Ok(session) = retired.transport.connect(link, Duration::from_secs(5)).await {
        wait_until_closed(&session).await.context(Violation::DataLeaked)?;
    }
    retired
        .transport
        .replace_identity(fixture.station.identity.clone(), fixture.station.station_key.clone())?;
    let run = fixture.certify_next_post().await?;
    retired.announce_runs(target.id(), HeadsKind::Changed, vec![run]).await?;
    harness.expect_realm(target, &fixture.get_head(), Expected::Running).await
}

/// A relay has a stolen root key, signs its rotation again and rotates on to a higher key epoch.
/// `target` learns the genuine rotation first, and `other_member` the conflicting one.
pub async fn check_conflicting_rotation_retires_no_key(harness: &Harness, seed: u64) -> Result<()> {
    let (station, relay) =
        (harness.start_peer(seed, "station").await?, harness.start_peer(seed, "relay").await?);
    let (target, other_member) = (&harness.beta, &harness.gamma);
    let mut fixture =
        harness.publish_realm(&station, target, &[other_member.id(), relay.id], seed).await?;
    let conflicting = fixture.station.fork_lineage(derive_seed(seed, "conflicting keys"), 2);
    let conflicting_evidence: Vec<_> =
        conflicting.identity.list_evidence().into_iter().map(Arc::new).collect();
    harness.publish_log(&relay, &fixture, other_member).await?;
    relay.push_evidence(other_member.id(), conflicting_evidence.clone()).await?;
    harness.wait_for_intake(&relay, other_member).await?;

    fixture.station.rotate_root_key();
    let previous_session = station.connect(target.id()).await?;
    station
        .transport
        .replace_identity(fixture.station.identity.clone(), fixture.station.station_key.clone())?;
    previous_session.close();
    fixture.commit_posts(1).await?;
    harness.publish_log(&station, &fixture, target).await?;
    relay.push_evidence(target.id(), conflicting_evidence).await?;
    harness.wait_for_intake(&relay, target).await?;

    fixture.commit_posts(1).await?;
    harness.publish_log(&station, &fixture, target).await.context(Violation::RealmStalled)?;
    harness.publish_log(&relay, &fixture, other_member).await
}

pub async fn check_resume_needs_root_and_new_epoch(harness: &Harness, seed: u64) -> Result<()> {
    let (station, relay) =
        (harness.start_peer(seed, "station").await?, harness.start_peer(seed, "relay").await?);
    let (target, other_member) = (&harness.alpha, &harness.beta);
    let mut fixture =
        Fixture::create(&station, station.id, &[target.id(), other_member.id(), relay.id], seed)
            .await?;
    let (head, invalid_run) = (fixture.get_head(), fixture.forge_unauthorized_commit());
    let quarantined = Expected::Stopped(Some(ErrorCode::NotRealmMember));
    for member in [target, other_member] {
        harness.publish_log(&station, &fixture, member).await?;
    }
    station.push_run(target.id(), &invalid_run).await?;
    harness.expect_realm(other_member, &head, quarantined).await?;

    let convicted = fixture.station.clone();
    relay.push_run(target.id(), &fixture.clone().certify_next_post().await?).await?;
    fixture.station.rotate_station_key();
    fixture.writer_organization.rotate_station_key();
    for invalid_resume in [
        build_resume(&head, &convicted, &convicted.root_key),
        build_resume(&head, &fixture.writer_organization, &fixture.writer_organization.root_key),
        build_resume(&head, &fixture.station, &fixture.station.station_key),
    ] {
        relay.send_message(target.id(), &invalid_resume).await?;
        harness.wait_for_intake(&relay, target).await?;
        harness.expect_realm(target, &head, quarantined).await?;
    }

    relay
        .send_message(
            target.id(),
            &build_resume(&head, &fixture.station, &fixture.station.root_key),
        )
        .await?;
    for member in [target, other_member] {
        harness.expect_realm(member, &head, Expected::Resumed).await?;
    }
    let void_proof = MisbehaviourProof::InvalidCommit {
        certified: invalid_run,
        evidence: fixture.list_evidence(),
    };
    relay.send_message(target.id(), &Message::Proof(Arc::new(void_proof))).await?;
    harness.wait_for_intake(&relay, target).await?;
    relay.push_run(target.id(), &fixture.certify_next_post().await?).await?;
    harness.expect_realm(target, &fixture.get_head(), Expected::Running).await?;

    // The same `Resume` does not lift a quarantine of its own epoch.
    let invalid_run = fixture.forge_unauthorized_commit();
    relay.push_evidence(target.id(), fixture.list_evidence()).await?;
    relay.push_run(target.id(), &invalid_run).await?;
    harness.expect_realm(target, &fixture.get_head(), quarantined).await?;
    relay
        .send_message(
            target.id(),
            &build_resume(&head, &fixture.station, &fixture.station.root_key),
        )
        .await?;
    harness.wait_for_intake(&relay, target).await?;
    harness.expect_realm(target, &fixture.get_head(), quarantined).await
}

pub async fn check_resume_undoes_no_commit(harness: &Harness, seed: u64) -> Result<()> {
    let (station, relay) =
        (harness.start_peer(seed, "station").await?, harness.start_peer(seed, "relay").await?);
    let target = &harness.alpha;
    let mut fixture = Fixture::create(&station, station.id, &[target.id(), relay.id], seed).await?;
    let mut rewound = fixture.clone();
    fixture.commit_posts(1).await?;
    harness.publish_log(&station, &fixture, target).await?;

    rewound.station.rotate_station_key();
    relay.push_evidence(target.id(), rewound.list_evidence()).await?;
    relay
        .send_message(
            target.id(),
            &build_resume(&rewound.get_head(), &rewound.station, &rewound.station.root_key),
        )
        .await?;
    rewound.realm.time += 1;
    rewound.commit_posts(3).await?;
    relay.push_run(target.id(), &rewound.certify_log(fixture.get_head().number)).await?;
    harness.wait_for_intake(&relay, target).await?;
    harness.expect_realm(target, &fixture.get_head(), Expected::Stopped(None)).await
}

/// After its successor's first commit, a former station signs a history without the transfer.
pub async fn check_former_station_cannot_fork(harness: &Harness, seed: u64) -> Result<()> {
    let (former, target) = (harness.start_peer(seed, "station").await?, &harness.alpha);
    let mut fixture = Fixture::create(&former, former.id, &[target.id()], seed).await?;
    let mut fork = fixture.clone();
    fixture.transfer_realm().await?;
    let transfer_run = fixture.owner_organization.certify_run(fixture.realm.run.clone());
    fixture.commit_posts(1).await?;
    harness.publish_log(&former, &fixture, target).await?;

    for _ in 0..4 {
        former.push_run(target.id(), &fork.certify_next_post().await?).await?;
    }
    former
        .send_message(target.id(), &build_fork_proof([&transfer_run, &fork.certify_log(0)]))
        .await?;
    let relay = harness.start_peer(seed, "relay").await?;
    harness.wait_for_intake(&former, target).await?;
    fork.station.rotate_station_key();
    former
        .send_message(
            target.id(),
            &build_resume(&fork.headers[1], &fork.station, &fork.station.root_key),
        )
        .await?;
    harness.wait_for_intake(&relay, target).await?;
    relay.push_run(target.id(), &fixture.certify_next_post().await?).await?;
    harness.expect_realm(target, &fixture.get_head(), Expected::Running).await
}

/// Returns a transfer of the realm of `fixture` that the real `station` has accepted.
pub(super) async fn build_accepted_transfer(
    fixture: &mut Fixture,
    station: &Organization,
) -> Result<Action> {
    let identity = &station.directory_entry().addresses.identity;
    fixture.owner_organization.publish_evidence(identity.list_evidence());
    let request_acceptance = || async {
        let leader = station.wait_for_leader().await?;
        leader.operator().post("/operator/station/transfer-acceptance", &fixture.realm.id).await
    };
    let transfer: Transfer = retry_until_ok(TIMEOUT, request_acceptance).await?;
    Ok(Action::RealmTransfer(Box::new(transfer)))
}

/// A real station takes over a mock's realm only if an owner signed the transfer. The mock commits it
/// without a copy.
pub async fn check_transfer_to_real_station(harness: &Harness, seed: u64) -> Result<()> {
    let (former, station) = (harness.start_peer(seed, "station").await?, &harness.alpha);
    let prepare_transfer = async |label| {
        let mut fixture = harness
            .publish_realm(&former, station, &[harness.beta.id()], derive_seed(seed, label))
            .await?;
        let transfer = build_accepted_transfer(&mut fixture, station).await?;
        anyhow::Ok((fixture, transfer))
    };
    let (mut invalid, transfer) = prepare_transfer("invalid").await?;
    let entries = vec![invalid.build_entry(transfer, |_| {})];
    former.push_run(station.id(), &invalid.forge_commit(entries, |_| {})).await?;
    let quarantined = Expected::Stopped(Some(ErrorCode::InsufficientRole));
    harness.expect_realm(station, &invalid.get_head(), quarantined).await?;

    let (mut fixture, transfer) = prepare_transfer("valid").await?;
    let mut fork = fixture.clone();
    fixture.commit_owner_action(fixture.get_root_circle(), transfer).await?;
    harness.publish_log(&former, &fixture, station).await?;
    for _ in 0..2 {
        let post = fixture.build_post();
        let head = retry_until_ok(TIMEOUT, || async {
            match former.submit_entry(station.id(), &post).await? {
                Outcome::Committed(receipt) => Ok(receipt.header),
                outcome => bail!("the new station answered {outcome:?}"),
            }
        });
        let head = head.await.context(Violation::RealmStalled)?;
        ensure!(
            head.number > fixture.get_head().number,
            "commit {} precedes the tenure",
            head.number
        );
        // The second round shows that the former station's other history has stopped nothing.
        fork.commit_posts(3).await?;
        for member in [station, &harness.beta] {
            harness.expect_realm(member, &head, Expected::Running).await?;
            former.push_run(member.id(), &fork.certify_log(0)).await?;
            harness.wait_for_intake(&former, member).await?;
        }
    }
    harness.expect_realm(station, &invalid.get_head(), quarantined).await
}
