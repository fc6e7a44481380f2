//! The real federation under test, and the mock peers that talk to it.

use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use realmlog_crypto::sha256;
use realmlog_federation::wire::{ChangeCursor, Message};
use realmlog_protocol::{CommitHeader, OrganizationId, SigningKey, encode};
use realmlog_testkit::{FederationOptions, LocalFederation, Organization, OrganizationSpec};

use crate::fixture::Fixture;
use crate::observer::{Expected, Observer};
use crate::peer::MockPeer;
use crate::station_wire::CopyStatus;

const CLOCK_OFFSET_MS: i64 = 24 * 60 * 60 * 1_000;

/// Three real organizations on loopback.
pub struct Harness {
    /// Has three nodes.
    pub alpha: Arc<Organization>,
    /// Has one node.
    pub beta: Arc<Organization>,
    /// Has one node, whose clock is a day ahead. Its verdicts must be the same.
    pub gamma: Arc<Organization>,
    observer: Observer,
    /// The mocks keep their ports until the nodes, which dial them, have ended.
    federation: LocalFederation,
    peers: Mutex<Vec<Arc<MockPeer>>>,
}

/// Derives an independent seed for the part of a run that `label` names.
pub fn derive_seed(seed: u64, label: &str) -> u64 {
    let hash = sha256(&encode(&(seed, label)));
    u64::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
}

impl Harness {
    pub async fn start(seed: u64) -> Result<Self> {
        let specs = [("alpha", 3), ("beta", 1), ("gamma", 1)]
            .map(|(name, node_count)| OrganizationSpec::new(name, node_count));
        let options = FederationOptions {
            seed: Some(seed),
            ..FederationOptions::new(std::env::current_exe()?)
        };
        let federation = LocalFederation::provision(options, specs.into())?;
        let [alpha, beta, gamma] = std::array::from_fn(|index| federation.organization(index));
        gamma.node(0).update_faults(|faults| faults.clock_offset_ms = CLOCK_OFFSET_MS).await?;
        federation.start_organizations(0..3).await?;
        let observer = Observer::start(federation.list_local_nodes());
        Ok(Self { alpha, beta, gamma, observer, federation, peers: Mutex::default() })
    }

    /// Starts a mock member of the consortium, whose keys derive from `seed` and `label`.
    pub async fn start_peer(&self, seed: u64, label: &str) -> Result<Arc<MockPeer>> {
        self.start_peer_admitted_by(&self.derive_consortium_key(), seed, label).await
    }

    pub fn derive_consortium_key(&self) -> SigningKey {
        self.federation.derive_consortium_key()
    }

    pub async fn start_peer_admitted_by(
        &self,
        consortium_key: &SigningKey,
        seed: u64,
        label: &str,
    ) -> Result<Arc<MockPeer>> {
        self.start_seeded_peer(consortium_key, derive_seed(seed, label)).await
    }

    /// Starts a node of the writer's organization of `fixture`, which answers each request of `station`
    /// for a copy with `status`.
    pub async fn start_next_station(
        &self,
        fixture: &Fixture,
        station: &Organization,
        status: CopyStatus,
    ) -> Result<Arc<MockPeer>> {
        let consortium_key = self.derive_consortium_key();
        let peer = self.start_seeded_peer(&consortium_key, fixture.writer_seed).await?;
        peer.set_copy_status(Some(status));
        peer.connect(station.id()).await?;
        Ok(peer)
    }

    async fn start_seeded_peer(
        &self,
        consortium_key: &SigningKey,
        seed: u64,
    ) -> Result<Arc<MockPeer>> {
        let address = Ipv4Addr::LOCALHOST.into();
        let peer = MockPeer::start(&self.federation, consortium_key, address, seed).await?;
        self.peers.lock().push(peer.clone());
        Ok(peer)
    }

    /// Waits until every node of `organization` reports the realm of `head` as `expected`.
    pub async fn expect_realm(
        &self,
        organization: &Organization,
        head: &CommitHeader,
        expected: Expected,
    ) -> Result<()> {
        self.observer.expect_realm(organization, head, expected).await
    }

    /// Pushes the evidence and the whole log of `fixture`, and waits until `target` has applied it.
    pub async fn publish_log(
        &self,
        peer: &MockPeer,
        fixture: &Fixture,
        target: &Organization,
    ) -> Result<()> {
        peer.push_evidence(target.id(), fixture.list_evidence()).await?;
        peer.push_log(target.id(), &fixture.certify_log(0)).await?;
        self.expect_realm(target, &fixture.get_head(), Expected::Running).await
    }

    /// Creates a realm of the mock `station`, and waits until `target` has applied it.
    ///
    /// A session is ordered, so `target` has then also received all that `station` sent earlier.
    pub async fn publish_realm(
        &self,
        station: &Arc<MockPeer>,
        target: &Organization,
        other_members: &[OrganizationId],
        seed: u64,
    ) -> Result<Fixture> {
        let members = [&[target.id()], other_members].concat();
        let fixture = Fixture::create(station, station.id, &members, seed).await?;
        self.publish_log(station, &fixture, target).await?;
        Ok(fixture)
    }

    /// Waits until `target` has processed the messages that `peer` has sent so far.
    pub async fn wait_for_intake(&self, peer: &Arc<MockPeer>, target: &Organization) -> Result<()> {
        self.publish_realm(peer, target, &[], rand::random()).await.map(drop)
    }

    /// Makes `target` push to `peer` the commits that it is entitled to from now on.
    pub async fn subscribe_peer(&self, peer: &Arc<MockPeer>, target: &Organization) -> Result<()> {
        peer.send_message(target.id(), &Message::Subscribe(ChangeCursor::default())).await?;
        self.wait_for_intake(peer, target).await
    }

    /// Fails if a node has exited, or if one of its tasks has panicked.
    pub fn check_processes(&self) -> Result<()> {
        for node in self.federation.list_local_nodes() {
            ensure!(node.is_running(), "node {node} exited:\n{}", node.read_log_tail());
            let log = String::from_utf8_lossy(&std::fs::read(node.log_path())?).into_owned();
            let lines: Vec<_> =
                log.lines().skip_while(|line| !line.contains("panicked at")).take(2).collect();
            ensure!(lines.is_empty(), "node {node} logged: {}", lines.join(" "));
        }
        Ok(())
    }
}
