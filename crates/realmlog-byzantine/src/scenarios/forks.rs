//! Two histories stop a realm. Nothing that a member or relay can fabricate does.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use realmlog_core::testing::TestOrganization;
use realmlog_federation::wire::{
    AnnouncedHead, CertifiedHeaders, HeadsKind, MAX_PAGE_BYTES, Message, MisbehaviourProof,
    PageRequest, Request, Response, decode_page,
};
use realmlog_protocol::{
    Action, CertifiedRun, CommitHeader, EvidenceObject, Hash, Outcome, Receipt, ReceiptBuilder,
    Role, StationSignature,
};
use realmlog_transport::Link;

use crate::fixture::Fixture;
use crate::harness::{Harness, derive_seed};
use crate::observer::{Expected, Violation};
use crate::runs::compute_headers;

/// In the cyclic order of ids, this many silent members follow each honest one.
const SILENT_MEMBER_COUNT: usize = 3;

fn list_certified_headers(certified: &CertifiedRun) -> CertifiedHeaders {
    CertifiedHeaders {
        headers: compute_headers(&certified.run),
        certificate: certified.certificate.clone(),
    }
}

pub(super) fn build_fork_proof(runs: [&CertifiedRun; 2]) -> Message {
    Message::Proof(Arc::new(MisbehaviourProof::Fork(runs.map(list_certified_headers))))
}

/// Returns the head commit under another valid batch signature.
fn certify_head_again(fixture: &Fixture) -> CertifiedRun {
    let CertifiedRun { run, certificate } = fixture.certify_log(fixture.get_head().number);
    let leaves = [fixture.get_head().compute_hash(), Hash::ZERO];
    let mut certificates = StationSignature::sign_leaves(
        &fixture.station.station_key,
        certificate.station_certificate,
        &leaves,
    );
    CertifiedRun { run, certificate: certificates.remove(0) }
}

/// Commits a post in `fixture`, and returns a copy that has another commit in its position.
async fn fork_history(fixture: &mut Fixture) -> Result<Fixture> {
    let mut fork = fixture.clone();
    fork.realm.time += 1;
    fixture.commit_posts(1).await?;
    fork.commit_posts(1).await?;
    Ok(fork)
}

/// Each member sees one valid history, so only their comparison of heads can find the fork.
pub async fn check_two_histories_stop_both_members(harness: &Harness, seed: u64) -> Result<()> {
    let (station, first, second) =
        (harness.start_peer(seed, "station").await?, &harness.alpha, &harness.beta);
    for extra_commit_count in [0, 3] {
        let seed = derive_seed(seed, &extra_commit_count.to_string());
        let mut fixture = harness.publish_realm(&station, first, &[second.id()], seed).await?;
        harness.publish_log(&station, &fixture, second).await?;
        let mut fork = fork_history(&mut fixture).await?;
        fork.commit_posts(extra_commit_count).await?;
        let number = fixture.get_head().number;
        station.push_run(first.id(), &fixture.certify_log(number)).await?;
        station.push_run(second.id(), &fork.certify_log(number)).await?;
        harness.expect_realm(first, &fixture.get_head(), Expected::Stopped(None)).await?;
        harness.expect_realm(second, &fork.get_head(), Expected::Stopped(None)).await?;
    }
    Ok(())
}

pub async fn check_second_commit_at_applied_position(harness: &Harness, seed: u64) -> Result<()> {
    let (station, target) = (harness.start_peer(seed, "station").await?, &harness.alpha);
    let relay = harness.start_peer(seed, "relay").await?;
    for is_proof in [false, true] {
        let seed = derive_seed(seed, &is_proof.to_string());
        let mut fixture =
            Fixture::create(&station, station.id, &[target.id(), relay.id], seed).await?;
        let fork = fork_history(&mut fixture).await?;
        let (twin, number) = (certify_head_again(&fixture), fixture.get_head().number);
        let applied = fixture.certify_log(number);
        fixture.commit_posts(2).await?;
        harness.publish_log(&station, &fixture, target).await?;
        for (run, expected) in
            [(twin, Expected::Running), (fork.certify_log(number), Expected::Stopped(None))]
        {
            match is_proof {
                true => {
                    relay.send_message(target.id(), &build_fork_proof([&applied, &run])).await?
                }
                false => relay.push_run(target.id(), &run).await?,
            }
            harness.wait_for_intake(&relay, target).await?;
            harness.expect_realm(target, &fixture.get_head(), expected).await?;
        }
    }
    Ok(())
}

pub async fn check_false_proofs_stop_nothing(harness: &Harness, seed: u64) -> Result<()> {
    let (station, target) = (harness.start_peer(seed, "station").await?, &harness.alpha);
    let member = harness.start_peer(seed, "member").await?;
    let mut other_realm =
        Fixture::create(&station, station.id, &[], derive_seed(seed, "other")).await?;
    let mut fixture =
        Fixture::create(&station, station.id, &[target.id(), member.id], seed).await?;
    let (previous, fork) = (fixture.certify_log(0), fork_history(&mut fixture).await?);
    other_realm.commit_posts(fixture.headers.len()).await?;
    harness.publish_log(&station, &fixture, target).await?;

    let (genuine, fabricated) = (fixture.certify_log(0), fork.certify_log(0).run);
    let member_certified = fixture.writer_organization.certify_run(fabricated.clone());
    let counterparts = [
        previous,
        other_realm.certify_log(0),
        member_certified.clone(),
        CertifiedRun { run: fabricated, certificate: genuine.certificate.clone() },
    ];
    let mut proofs: Vec<_> = counterparts
        .iter()
        .flat_map(|run| [[&genuine, run], [run, &genuine]])
        .map(build_fork_proof)
        .collect();
    proofs.push(build_fork_proof([
        &member_certified,
        &fixture.writer_organization.certify_run(genuine.run.clone()),
    ]));
    // The certificate holds for the last header, which does not follow the fabricated one.
    let mut unlinked = list_certified_headers(&genuine);
    unlinked.headers[1].timestamp += 1;
    proofs.push(Message::Proof(Arc::new(MisbehaviourProof::Fork([
        list_certified_headers(&genuine),
        unlinked,
    ]))));
    for proof in &proofs {
        member.send_message(target.id(), proof).await?;
        harness.wait_for_intake(&member, target).await?;
    }
    station.push_run(target.id(), &fixture.certify_next_post().await?).await?;
    harness.expect_realm(target, &fixture.get_head(), Expected::Running).await
}

/// A member claims to be ahead of a real station, which would make that station stop signing.
pub async fn check_false_heads_do_not_stop_station(harness: &Harness, seed: u64) -> Result<()> {
    let (member, station) = (harness.start_peer(seed, "member").await?, &harness.beta);
    let mut fixture = Fixture::create(&member, station.id(), &[], seed).await?;
    let CommitHeader { realm, number, .. } = fixture.get_head();
    let request = Request::History(PageRequest {
        realm,
        first_number: 0,
        last_number: number,
        max_bytes: MAX_PAGE_BYTES,
    });
    let Response::History(page) =
        member.send_request(Link::Organization(station.id()), &request).await?
    else {
        bail!("the station served no history to a member");
    };
    let genuine = list_certified_headers(&decode_page(&page)?.certified);
    let next = CommitHeader {
        number: number + 1,
        previous_hash: fixture.get_head().compute_hash(),
        ..fixture.get_head()
    };
    let credential = station.enroll_person("bundle-holder").await?.credential();
    let Some(EvidenceObject::Grant(part)) = credential.bundle().objects.last() else {
        bail!("the bundle does not end with a grant");
    };
    let control_header = part.proof.summary.compute_header(part.proof.previous_hash);
    for (headers, certificate) in [
        (genuine.headers.clone(), genuine.certificate.clone()),
        ([&genuine.headers[..], &[next]].concat(), genuine.certificate.clone()),
        ([&[next], &genuine.headers[..]].concat(), genuine.certificate),
        (vec![next], fixture.owner_organization.sign_leaf(next.compute_hash())),
        (vec![control_header], part.proof.certificate.clone()),
    ] {
        let message = Message::CertificatesAhead(vec![CertifiedHeaders { headers, certificate }]);
        member.send_message(station.id(), &message).await?;
    }
    for kind in [HeadsKind::Complete, HeadsKind::Changed, HeadsKind::Relayed, HeadsKind::Comparison]
    {
        let heads = vec![AnnouncedHead {
            realm,
            number: number + 5,
            state_digest: Some(Hash::ZERO),
            event_count: 0,
        }];
        member.send_message(station.id(), &Message::Heads { kind, heads }).await?;
    }
    harness.wait_for_intake(&member, station).await?;
    fixture.commit_posts(1).await.context(Violation::RealmStalled)
}

/// A mock station answers a real person's submissions with receipts that prove nothing. The person's
/// node must not pass them on.
pub async fn check_forged_receipt_is_not_reported(harness: &Harness, seed: u64) -> Result<()> {
    let (station, target) = (harness.start_peer(seed, "station").await?, &harness.beta);
    let client = target.enroll_person("receipt-holder").await?;
    let mut fixture = Fixture::create(&station, station.id, &[], seed).await?;
    fixture
        .add_member(fixture.get_root_circle(), client.credential().identity(), Role::Writer)
        .await?;
    harness.publish_log(&station, &fixture, target).await?;
    let (realm, root) = (fixture.realm.id, fixture.get_root_circle());
    let basis = fixture.get_head().get_basis();
    let post_with_receipt = async |edit: fn(&Fixture, &mut Receipt)| {
        let fixture = fixture.clone();
        station.lock_exchange(target.id()).build_outcome = Some(Box::new(move |entry| {
            let run = fixture.forge_commit(Vec::new(), |commit| commit.entries.push(entry.clone()));
            let leaf = (entry.event.compute_id(), entry.compute_attestation_hash());
            let builder =
                ReceiptBuilder::new(compute_headers(&run.run)[0], None, [leaf].into_iter());
            let mut receipt = builder.build_receipt(0, run.certificate);
            edit(&fixture, &mut receipt);
            Outcome::Committed(Box::new(receipt))
        }));
        // One plain request: the SDK's own check of the receipt takes no part.
        let post =
            client.credential().sign_event(realm, root, basis, Action::MessagePost, "post".into());
        let outcomes = client.connection().submit_once(&[post]).await?;
        anyhow::Ok(matches!(outcomes[..], [Outcome::Committed(_)]))
    };
    let edits: [fn(&Fixture, &mut Receipt); 3] = [
        |_, receipt| receipt.attestation_hash = Hash::ZERO,
        |_, receipt| receipt.header.number += 1,
        |fixture, receipt| {
            receipt.certificate =
                fixture.writer_organization.sign_leaf(receipt.header.compute_hash())
        },
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let description = format!("the node relayed forged receipt {index}");
        Violation::InvalidAccepted.report_if(post_with_receipt(edit).await?, &description)?;
    }
    post_with_receipt(|_, _| {}).await?.then_some(()).context("the node withheld a valid receipt")
}

/// Colluding members, which never compare heads, must not keep two honest ones from doing so.
pub async fn check_silent_members_hide_no_fork(harness: &Harness, seed: u64) -> Result<()> {
    let (station, members) =
        (harness.start_peer(seed, "station").await?, [&harness.beta, &harness.gamma]);
    let mut member_ids = members.map(|member| member.id()).to_vec();
    let is_between_members = |label: &String| {
        let id = TestOrganization::new(derive_seed(seed, label), &Arc::default()).id;
        (id < members[0].id()) != (id < members[1].id())
    };
    let select_labels = |is_between| {
        let labels = (0..).map(|index| format!("silent {index}"));
        labels
            .filter(move |label| is_between_members(label) == is_between)
            .take(SILENT_MEMBER_COUNT)
    };
    for label in select_labels(true).chain(select_labels(false)) {
        let silent = harness.start_peer(seed, &label).await?;
        for member in members {
            harness.subscribe_peer(&silent, member).await?;
        }
        member_ids.push(silent.id);
    }
    let mut fixture = Fixture::create(&station, station.id, &member_ids, seed).await?;
    let fork = fork_history(&mut fixture).await?;
    let histories = [(members[0], &fixture), (members[1], &fork)];
    for (member, history) in histories {
        station.push_evidence(member.id(), history.list_evidence()).await?;
        station.push_run(member.id(), &history.certify_log(0)).await?;
    }
    for (member, history) in histories {
        harness.expect_realm(member, &history.get_head(), Expected::Stopped(None)).await?;
    }
    Ok(())
}
