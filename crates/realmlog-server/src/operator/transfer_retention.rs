//! Refuses the acceptance of a transfer that would erase messages without the operator's consent.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use realmlog_ledger::RetentionPolicy;
use realmlog_protocol::{
    OrganizationId, RealmId, Rejection, Timestamp, decode, encode, reject, require,
};
use realmlog_transport::{Channel, Link, Priority, create_call_handler};
use tokio::time::{Instant, sleep};

use crate::config::Period;
use crate::node::Node;

/// An empty request. The response is the station's [`PeriodAndStart`].
const RETENTION_CHANNEL: Channel = Channel::new(55, Priority::Normal);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// A node that has just started knows its station's retention within this time.
const POLICY_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The start is `Timestamp::MAX` while expiry is suspended.
type PeriodAndStart = (Option<u64>, Timestamp);

pub(super) fn register_retention_handler(node: &Arc<Node>) {
    let handler = create_call_handler(node, |node, _, (), responder| {
        let policy = node.ledgers.governed.get_retention_policy();
        responder.respond(&encode(&(policy.period_ms, policy.start_time)))
    });
    node.transport.register(RETENTION_CHANNEL, handler);
}

/// Fails unless no message of `realm` would expire earlier at this station than at its present one.
pub(super) async fn check_transferred_retention(
    node: &Node,
    realm: &RealmId,
) -> Result<(), Rejection> {
    let deadline = Instant::now() + POLICY_TIMEOUT;
    loop {
        match compare_retentions(node, realm).await {
            Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            result => return result,
        }
    }
}

async fn compare_retentions(node: &Node, realm: &RealmId) -> Result<(), Rejection> {
    let own_organization = node.transport.directory().get_own_organization().id;
    let station =
        node.ledgers.get_head(realm).map(|head| head.station).filter(|id| *id != own_organization);
    let policy = node.ledgers.governed.get_retention_policy();
    let Some((station, period_ms)) = station.zip(policy.period_ms) else { return Ok(()) };
    let format_period = |period_ms| Period(Duration::from_millis(period_ms)).to_string();
    let period = format_period(period_ms);
    let (present_period_ms, present_start) =
        fetch_retention(node, &station).await.ok_or_else(|| {
            reject!(
                InvalidTransfer,
                "message_retention is {period} here, and the station of realm {realm} does not \
                 report its own, because it is unreachable or runs release 0.3.0; pass \
                 --shorten-retention to accept that its older messages may be erased"
            )
        })?;
    let present_period_ms = present_period_ms.unwrap_or(u64::MAX);
    require!(
        present_period_ms <= period_ms,
        InvalidTransfer,
        "message_retention is {period} here, but {} at the station of realm {realm}, so the transfer \
         would erase its older messages; pass --shorten-retention to accept that",
        if present_period_ms == u64::MAX {
            "unlimited".to_owned()
        } else {
            format_period(present_period_ms)
        }
    );
    // Of all messages, the oldest loses the most time. A dropped first commit can have any age.
    let first_commit = node.ledgers.mirror.read_commit_header(realm, 0).ok().flatten();
    let first_time = first_commit.map_or(0, |header| header.timestamp);
    let present_expiry_time = first_time.max(present_start).saturating_add(present_period_ms);
    require!(
        present_expiry_time <= compute_expiry_time(node, policy, first_time),
        InvalidTransfer,
        "the station of realm {realm} has started its message_retention later than this one, so the \
         transfer would erase its older messages early; pass --shorten-retention to accept that"
    );
    Ok(())
}

/// Returns the earliest time at which this station can erase a message of `commit_time`.
fn compute_expiry_time(node: &Node, policy: RetentionPolicy, commit_time: Timestamp) -> Timestamp {
    let start_time = if policy.is_suspended() { 0 } else { policy.start_time };
    let expiry_time =
        commit_time.max(start_time).saturating_add(policy.period_ms.unwrap_or(u64::MAX));
    expiry_time.max(node.ledgers.governed.read_retention_time().unwrap_or(0))
}

/// Returns the first answer of a node of `station` that has read its record, or else any answer.
async fn fetch_retention(node: &Node, station: &OrganizationId) -> Option<PeriodAndStart> {
    let call_node = async |peer| {
        let session = node.transport.connect(Link::Bulk(peer), REQUEST_TIMEOUT).await.ok()?;
        decode(&session.call(RETENTION_CHANNEL, &[], REQUEST_TIMEOUT).await.ok()?).ok()
    };
    let peers = node.transport.directory().list_nodes(station);
    let mut calls = FuturesUnordered::from_iter(peers.into_iter().map(call_node));
    let mut answer: Option<PeriodAndStart> = None;
    while answer.is_none_or(|(_, start_time)| start_time == Timestamp::MAX)
        && let Some(next_answer) = calls.next().await
    {
        answer = next_answer.or(answer);
    }
    answer
}
