//! Frames that exceed the limits of their channel, and data that a non-member wants a node to store.

use std::time::Instant;

use anyhow::{Context, Result};
use futures::future::join_all;
use realmlog_protocol::{Hash, PersonId, RealmId, decode, encode};
use realmlog_testkit::retry_until_ok;
use realmlog_transport::{Channel, Link, Priority};

use super::malformed::wait_until_closed;
use crate::TIMEOUT;
use crate::harness::Harness;
use crate::observer::Violation;

const GOSSIP_CHANNEL: Channel = Channel::new(0, Priority::Low);
const NAME_CHANNEL: Channel = Channel::new(59, Priority::Low);
/// The documented rate of directory gossip.
const GOSSIP_BURST: u64 = 1_024;
const GOSSIP_FRAMES_PER_SECOND: u64 = 8;
/// The documented limits on payload bytes, with their channel numbers.
const PAYLOAD_LIMITS: [(usize, &[u8]); 2] =
    [(4 << 10, &[19, 21, 22, 26, 37, 40, 47, 50, 55, 56]), (512 << 10, &[27, 33, 38, 59])];

pub async fn check_channel_payload_limits(harness: &Harness, seed: u64) -> Result<()> {
    let outsider = harness.start_peer(seed, "outsider").await?;
    for (max_bytes, channel_numbers) in PAYLOAD_LIMITS {
        for number in channel_numbers {
            let session = outsider.connect(harness.beta.id()).await?;
            session.send(Channel::new(*number, Priority::Normal), &vec![0; max_bytes + 1])?;
            wait_until_closed(&session).await.context(Violation::InvalidAccepted)?;
        }
    }
    Ok(())
}

pub async fn check_gossip_flood(harness: &Harness, seed: u64) -> Result<()> {
    let (outsider, target) = (harness.start_peer(seed, "outsider").await?, &harness.beta);
    let (session, start_time) = (outsider.connect(target.id()).await?, Instant::now());
    // An exchange that offers and requests no entry.
    let request = encode(&(1u8, 0u32, 0u32));
    let calls = (0..4 * GOSSIP_BURST).map(|_| session.call(GOSSIP_CHANNEL, &request, TIMEOUT));
    let answer_count = join_all(calls).await.iter().flatten().count() as u64;
    let max_count = GOSSIP_BURST + GOSSIP_FRAMES_PER_SECOND * (start_time.elapsed().as_secs() + 1);
    let description =
        format!("the node answered {answer_count} exchanges, expected at most {max_count}");
    Violation::InvalidAccepted.report_if(answer_count > max_count, &description)?;
    harness.wait_for_intake(&outsider, target).await
}

pub async fn check_names_need_a_shared_realm(harness: &Harness, seed: u64) -> Result<()> {
    let (station, target) = (harness.start_peer(seed, "station").await?, &harness.beta);
    let outsider = harness.start_peer(seed, "outsider").await?;
    let realm = harness.publish_realm(&station, target, &[], seed).await?.realm.id;
    let link = Link::Bulk(target.node(0).id());
    let send_name = async |peer: &crate::MockPeer, realm: RealmId| -> Result<bool> {
        let payload = encode(&vec![(realm, PersonId(Hash::ZERO), 1u64, "name")]);
        Ok(decode(&peer.transport.call(link, NAME_CHANNEL, &payload, TIMEOUT).await?)?)
    };
    for realm in [realm, RealmId::ZERO] {
        let is_stored = retry_until_ok(TIMEOUT, || send_name(&outsider, realm)).await?;
        Violation::InvalidAccepted
            .report_if(is_stored, "the node stored the name of a non-member")?;
    }
    retry_until_ok(TIMEOUT, || async {
        send_name(&station, realm)
            .await?
            .then_some(())
            .context("the node has not stored a member's name")
    })
    .await
}
