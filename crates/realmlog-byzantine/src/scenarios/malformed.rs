//! Bytes that are not valid messages. They may cost their sender a session, and nothing else.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use realmlog_federation::wire::{
    AnnouncedHead, CertifiedHeaders, CommitReference, EvidenceRequest, HeadsKind, Message,
    MisbehaviourProof, PageRequest, REQUEST_CHANNEL, Request, STREAM_CHANNEL, encode_page,
};
use realmlog_protocol::{CommitHeader, Cursor, OrganizationId, SigningKey, encode};
use realmlog_testkit::{Organization, retry_until_ok};
use realmlog_transport::testing::send_unchecked_frame;
use realmlog_transport::{Channel, Link, MAX_FRAME_BYTES, Priority, Session};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::TIMEOUT;
use crate::fixture::Fixture;
use crate::harness::{Harness, derive_seed};
use crate::observer::{Expected, Violation};
use crate::peer::MockPeer;
use crate::runs::{attach_bodies, build_body};
use crate::station_wire::{EVENT_CHANNEL, EventItem, NOTICE_CHANNEL, Notice};

const MUTATIONS_PER_MESSAGE: usize = 8;
const CHANNEL_COUNT: u8 = 64;

pub(super) async fn wait_until_closed(session: &Session) -> Result<()> {
    retry_until_ok(TIMEOUT, || async {
        ensure!(session.is_closed(), "the node has not closed {session:?}");
        Ok(())
    })
    .await
}

/// Sends `payload` as a frame and as a call, and waits until the node has read it or closed the session.
async fn send_payload(
    peer: &MockPeer,
    target: OrganizationId,
    channel: Channel,
    payload: &[u8],
) -> Result<()> {
    let session = peer.connect(target).await?;
    let _ = session.send(channel, payload);
    let _unanswered_call = session.call(channel, payload, TIMEOUT);
    let probe =
        session.call(REQUEST_CHANNEL, &encode(&Request::Evidence(Vec::new())), TIMEOUT).await;
    ensure!(probe.is_ok() || session.is_closed(), "{channel:?} blocked the session: {probe:?}");
    Ok(())
}

/// Shows that `station` can still extend its realm, on whichever session it has now.
pub(super) async fn expect_progress(
    harness: &Harness,
    station: &MockPeer,
    target: &Organization,
    fixture: &mut Fixture,
) -> Result<()> {
    let run = fixture.certify_next_post().await?;
    station.announce_runs(target.id(), HeadsKind::Changed, vec![run]).await?;
    harness.expect_realm(target, &fixture.get_head(), Expected::Running).await
}

fn mutate_payload(rng: &mut StdRng, payload: &[u8]) -> Vec<u8> {
    let (mut mutated, offset) = (payload.to_vec(), rng.random_range(0..payload.len()));
    match rng.random_range(0..4) {
        0 => mutated.truncate(offset),
        1 => mutated[offset..].iter_mut().take(8).for_each(|byte| *byte = 0xFF),
        _ => mutated[offset] ^= 1 << rng.random_range(0..8),
    }
    mutated
}

pub async fn check_mutated_frames(harness: &Harness, seed: u64) -> Result<()> {
    let (station, target) = (harness.start_peer(seed, "station").await?, &harness.alpha);
    let mut fixture = harness.publish_realm(&station, target, &[], seed).await?;
    let (mut rng, run) = (StdRng::seed_from_u64(seed), attach_bodies(&fixture.certify_log(0)));
    let (realm, entry) = (fixture.realm.id, fixture.build_post());
    let proof = MisbehaviourProof::InvalidCommit {
        certified: run.certified.clone(),
        evidence: fixture.list_evidence(),
    };
    let notice = Notice { event_id: entry.event.compute_id(), admission: entry.admission.clone() };
    let payloads = [
        (STREAM_CHANNEL, encode(&Message::CompactRuns(encode_page(&run)))),
        (STREAM_CHANNEL, encode(&Message::Runs(vec![run]))),
        (STREAM_CHANNEL, encode(&Message::Evidence(fixture.list_evidence()))),
        (STREAM_CHANNEL, encode(&Message::Proof(Arc::new(proof)))),
        (
            REQUEST_CHANNEL,
            encode(&Request::History(PageRequest {
                realm,
                first_number: 0,
                last_number: 1,
                max_bytes: 1,
            })),
        ),
        (EVENT_CHANNEL, encode(&vec![EventItem::Admitted(Box::new(entry), Some(build_body()))])),
        (NOTICE_CHANNEL, encode(&notice)),
    ];
    for (channel, payload) in &payloads {
        for _ in 0..MUTATIONS_PER_MESSAGE {
            send_payload(&station, target.id(), *channel, &mutate_payload(&mut rng, payload))
                .await?;
        }
    }
    for number in 0..CHANNEL_COUNT {
        let payload: Vec<u8> = (0..rng.random_range(0..200)).map(|_| rng.random()).collect();
        send_payload(&station, target.id(), Channel::new(number, Priority::Normal), &payload)
            .await?;
    }
    expect_progress(harness, &station, target, &mut fixture).await
}

pub async fn check_oversized_frames(harness: &Harness, seed: u64) -> Result<()> {
    harness.run_on_both_sizes(&harness.gamma, seed, send_oversized_frames).await
}

async fn send_oversized_frames(harness: &Harness, target: &Organization, seed: u64) -> Result<()> {
    let station = harness.start_peer(seed, "station").await?;
    let mut fixture = harness.publish_realm(&station, target, &[], seed).await?;
    let unused_channel = Channel::new(CHANNEL_COUNT - 1, Priority::Normal);
    let (session, payload) = (station.connect(target.id()).await?, vec![0; MAX_FRAME_BYTES + 1]);
    send_unchecked_frame(&session, unused_channel, &payload[1..]);
    expect_progress(harness, &station, target, &mut fixture).await?;
    ensure!(!session.is_closed(), "a frame of {MAX_FRAME_BYTES} bytes closed the session");
    send_unchecked_frame(&session, unused_channel, &payload);
    wait_until_closed(&session).await.context(Violation::InvalidAccepted)?;
    expect_progress(harness, &station, target, &mut fixture).await
}

/// Lists well-formed messages and requests about the realm of `fixture` that name commit `number`.
fn list_extreme_payloads(
    fixture: &Fixture,
    template: &Fixture,
    number: u64,
) -> Vec<(Channel, Vec<u8>)> {
    let (realm, mut certified) = (fixture.realm.id, template.certify_log(0));
    (certified.run.realm, certified.run.first_number) = (realm, number);
    let cursor = Cursor { commit_number: number, entry_index: u32::MAX };
    let chains = [0, 2].map(|header_count| CertifiedHeaders {
        headers: vec![CommitHeader { number, ..fixture.get_head() }; header_count],
        certificate: certified.certificate.clone(),
    });
    let mut messages = vec![
        Message::Runs(vec![attach_bodies(&certified)]),
        Message::Bodies { realm, bodies: vec![(cursor, build_body())] },
        Message::CertificatesAhead(chains.to_vec()),
        Message::Proof(Arc::new(MisbehaviourProof::Fork([chains[1].clone(), chains[1].clone()]))),
        Message::Proof(Arc::new(MisbehaviourProof::Fork(chains))),
        Message::Proof(Arc::new(MisbehaviourProof::InvalidCommit {
            certified,
            evidence: Vec::new(),
        })),
    ];
    for kind in [HeadsKind::Complete, HeadsKind::Changed, HeadsKind::Relayed, HeadsKind::Comparison]
    {
        messages.push(Message::Heads {
            kind,
            heads: vec![AnnouncedHead { realm, number, state_digest: None, event_count: 0 }],
        });
    }
    let (id, named_by) = (fixture.writer.evidence_id, Some(CommitReference { realm, number }));
    let requests = [
        Request::History(PageRequest { realm, first_number: number, last_number: 0, max_bytes: 0 }),
        Request::History(PageRequest {
            realm,
            first_number: 0,
            last_number: number,
            max_bytes: u32::MAX,
        }),
        Request::Evidence(vec![EvidenceRequest { id, named_by, ancestor_count: u32::MAX }; 2]),
        Request::Bodies { realm, cursors: vec![cursor] },
    ];
    let messages = messages.iter().map(|message| (STREAM_CHANNEL, encode(message)));
    messages.chain(requests.iter().map(|request| (REQUEST_CHANNEL, encode(request)))).collect()
}

/// A member names impossible positions in a mirrored realm and in one that the node governs.
pub async fn check_extreme_values(harness: &Harness, seed: u64) -> Result<()> {
    let (station, target) = (harness.start_peer(seed, "station").await?, &harness.alpha);
    let member = harness.start_peer(seed, "member").await?;
    let mut mirrored = harness.publish_realm(&station, target, &[member.id], seed).await?;
    let mut governed =
        Fixture::create(&member, target.id(), &[], derive_seed(seed, "governed")).await?;
    for fixture in [&mirrored, &governed] {
        for number in [1, 1 << 52, u64::MAX - 1, u64::MAX] {
            for (channel, payload) in list_extreme_payloads(fixture, &mirrored, number) {
                send_payload(&member, target.id(), channel, &payload).await?;
            }
        }
    }
    governed.commit_posts(1).await.context(Violation::RealmStalled)?;
    expect_progress(harness, &station, target, &mut mirrored).await
}

/// Siblings skip signature checks for their gateway's runs, and must not do so for anyone else's.
pub async fn check_followers_trust_no_foreign_run(harness: &Harness, seed: u64) -> Result<()> {
    let (station, target) = (harness.start_peer(seed, "station").await?, &harness.alpha);
    let mut fixture = harness.publish_realm(&station, target, &[], seed).await?;
    let mut entry = fixture.build_post();
    fixture.corrupt_bytes(&mut entry.event.signature.0);
    let mut run = fixture.forge_commit(vec![entry], |_| {});
    fixture.corrupt_bytes(&mut run.certificate.batch.signature.0);
    for node in target.nodes() {
        let link = Link::Bulk(node.id());
        let session = station.transport.connect(link, TIMEOUT).await?;
        session.send(STREAM_CHANNEL, &encode(&Message::Runs(vec![attach_bodies(&run)])))?;
        station.send_request(link, &Request::Evidence(Vec::new())).await?;
    }
    harness.wait_for_intake(&station, target).await?;
    expect_progress(harness, &station, target, &mut fixture).await
}

pub async fn check_unauthenticated_connections(harness: &Harness, seed: u64) -> Result<()> {
    let (node, mut rng) = (harness.beta.node(0), StdRng::seed_from_u64(seed));
    // Random bytes, alone and after the header of a TLS handshake record.
    for prefix in [&[][..], &[0x16, 3, 1, 0, 200]] {
        let mut stream = TcpStream::connect(node.listen_addresses().peer).await?;
        let bytes: Vec<u8> =
            prefix.iter().copied().chain((0..4_096).map(|_| rng.random())).collect();
        stream.write_all(&bytes).await?;
        let end = tokio::time::timeout(TIMEOUT, stream.read_to_end(&mut Vec::new())).await;
        ensure!(end.is_ok(), "the node kept a connection without a handshake");
    }
    let other_consortium_key = SigningKey::from_seed(rng.random());
    let outsider = harness.start_peer_admitted_by(&other_consortium_key, seed, "outsider").await?;
    let (link, request) = (Link::Bulk(node.id()), Request::Evidence(Vec::new()));
    let response = outsider.transport.call(link, REQUEST_CHANNEL, &encode(&request), TIMEOUT).await;
    Violation::DataLeaked
        .report_if(response.is_ok(), "an organization outside the consortium got an answer")?;
    harness.start_peer(seed, "member").await?.send_request(link, &request).await.map(drop)
}
