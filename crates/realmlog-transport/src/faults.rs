//! Injected link faults: delay, jitter, bandwidth limits and silent blocks.
//!
//! A block holds bytes back as a cut cable does under TCP: they arrive in order if it is lifted
//! before dead-peer detection ends the session.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use foldhash::quality::RandomState;
use parking_lot::Mutex;
use realmlog_protocol::OrganizationId;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::link::NodeId;

const MAX_DELAY_MS: f64 = 3_600_000.0;

/// All link faults of one node. The default has none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkFaults {
    /// Of the rules that match a peer, every block applies, and the largest delay and jitter.
    pub rules: Vec<LinkRule>,
    /// Limits what the whole node sends to other organizations.
    pub egress_bytes_per_second: Option<u64>,
    /// Limits what the whole node receives from other organizations.
    pub ingress_bytes_per_second: Option<u64>,
}

impl LinkFaults {
    /// Blocks both directions to `peers`.
    pub fn block(peers: PeerSelector) -> Self {
        Self { rules: vec![LinkRule::block(peers)], ..Self::default() }
    }
}

/// The faults of the links to some peers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkRule {
    pub peers: PeerSelector,
    /// The least one-way delay of what this node sends.
    pub delay_ms: f64,
    /// The upper bound of a uniform extra delay.
    pub jitter_ms: f64,
    pub block_outbound: bool,
    pub block_inbound: bool,
}

impl LinkRule {
    /// Blocks both directions to `peers`.
    pub fn block(peers: PeerSelector) -> Self {
        Self { peers, block_outbound: true, block_inbound: true, ..Self::default() }
    }
}

/// The peers that a [`LinkRule`] applies to.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PeerSelector {
    #[default]
    All,
    Siblings,
    OtherOrganizations,
    Organizations(Vec<OrganizationId>),
    Nodes(Vec<NodeId>),
}

impl PeerSelector {
    fn matches(&self, peer: NodeId, is_sibling: bool) -> bool {
        match self {
            Self::All => true,
            Self::Siblings => is_sibling,
            Self::OtherOrganizations => !is_sibling,
            Self::Organizations(organizations) => organizations.contains(&peer.organization),
            Self::Nodes(nodes) => nodes.contains(&peer),
        }
    }
}

/// The faults of one connection.
#[derive(Clone, Copy, Default)]
pub(crate) struct Conditions {
    pub delay: Duration,
    pub jitter: Duration,
    pub is_outbound_blocked: bool,
    pub is_inbound_blocked: bool,
    pub egress_bytes_per_second: Option<u64>,
    pub ingress_bytes_per_second: Option<u64>,
}

/// The current faults of a node, and the state that its connections share to apply them.
pub(crate) struct FaultState {
    own_organization: OrganizationId,
    faults: watch::Sender<LinkFaults>,
    version: AtomicU64,
    created_at: Instant,
    jitter_hasher: RandomState,
    pub egress: RateLimiter,
    pub ingress: RateLimiter,
}

impl FaultState {
    pub fn new(own_organization: OrganizationId) -> Self {
        let now = Instant::now();
        Self {
            own_organization,
            faults: watch::Sender::default(),
            version: AtomicU64::new(0),
            created_at: now,
            jitter_hasher: RandomState::default(),
            egress: RateLimiter(Mutex::new(now)),
            ingress: RateLimiter(Mutex::new(now)),
        }
    }

    pub fn replace_faults(&self, faults: LinkFaults) {
        self.faults.send_replace(faults);
        self.version.fetch_add(1, Ordering::Release);
    }

    /// Changes whenever the faults do; 0 until they are first set.
    pub fn version(&self) -> u64 {
        self.version.load(Ordering::Acquire)
    }

    pub fn resolve_conditions(&self, peer: NodeId) -> Conditions {
        let faults = self.faults.borrow();
        let is_sibling = peer.organization == self.own_organization;
        let select_rate = |rate: Option<u64>| rate.filter(|&rate| rate > 0 && !is_sibling);
        let mut conditions = Conditions {
            egress_bytes_per_second: select_rate(faults.egress_bytes_per_second),
            ingress_bytes_per_second: select_rate(faults.ingress_bytes_per_second),
            ..Conditions::default()
        };
        for rule in faults.rules.iter().filter(|rule| rule.peers.matches(peer, is_sibling)) {
            conditions.delay = conditions.delay.max(convert_milliseconds(rule.delay_ms));
            conditions.jitter = conditions.jitter.max(convert_milliseconds(rule.jitter_ms));
            conditions.is_outbound_blocked |= rule.block_outbound;
            conditions.is_inbound_blocked |= rule.block_inbound;
        }
        conditions
    }

    /// Returns a uniform fraction of `jitter`. All writes of one millisecond draw the same
    /// fraction, so one timer wake-up releases everything that one tick wrote.
    pub fn draw_jitter(&self, jitter: Duration, now: Instant) -> Duration {
        let hash = self.jitter_hasher.hash_one((now - self.created_at).as_millis());
        jitter.mul_f64(hash as f64 / u64::MAX as f64)
    }

    /// Holds a handshake with `peer` while either direction is blocked, then for this side's share
    /// of its three round trips (TCP, TLS and greeting).
    pub async fn delay_handshake(&self, peer: NodeId) {
        let mut changes = self.faults.subscribe();
        loop {
            let conditions = self.resolve_conditions(peer);
            if !conditions.is_inbound_blocked && !conditions.is_outbound_blocked {
                if !conditions.delay.is_zero() {
                    tokio::time::sleep(conditions.delay * 3).await;
                }
                return;
            }
            let _ = changes.changed().await;
        }
    }
}

fn convert_milliseconds(milliseconds: f64) -> Duration {
    Duration::try_from_secs_f64(milliseconds.min(MAX_DELAY_MS) / 1000.0).unwrap_or_default()
}

/// A shared line of limited bandwidth, kept as the instant at which it is next free.
pub(crate) struct RateLimiter(Mutex<Instant>);

impl RateLimiter {
    /// Reserves the line for `byte_count` bytes and returns when the last one has passed.
    pub fn reserve(&self, now: Instant, byte_count: usize, bytes_per_second: u64) -> Instant {
        let duration = Duration::from_secs_f64(byte_count as f64 / bytes_per_second as f64);
        let mut free_at = self.0.lock();
        *free_at = now.max(*free_at) + duration;
        *free_at
    }
}
