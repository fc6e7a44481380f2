//! Starts a station and builds signed input for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use realmlog_consensus::ConsensusConfig;
use realmlog_core::EvidenceCache;
use realmlog_core::testing::{TestRealm, TestSigner};
use realmlog_ledger::{Ledger, LedgerKind, LedgerOptions, Ledgers};
use realmlog_protocol::*;
use realmlog_station::{
    ClientId, ControlReceipt, Station, StationConfig, StationKeys, StationParts,
};
use realmlog_store::disk::Disk;
use realmlog_transport::Transport;
use realmlog_transport::testing::TestNetwork;
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(30);

pub struct TestNode {
    pub station: Station,
    pub ledgers: Ledgers,
    pub transport: Transport,
    pub disk: Disk,
}

pub struct Cluster {
    pub nodes: Vec<TestNode>,
    pub root_key: SigningKey,
    pub keys: StationKeys,
    pub network: TestNetwork,
    directory: TempDir,
    configure_consensus: fn(&mut ConsensusConfig),
}

/// Returns the first `Some` that `probe` gives.
pub async fn wait_for<T>(description: &str, mut probe: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = tokio::time::Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = probe().await {
            return value;
        }
        assert!(tokio::time::Instant::now() < deadline, "timed out waiting for {description}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

impl Cluster {
    pub async fn start(node_count: u16) -> Self {
        Self::start_with_config(node_count, StationConfig::default()).await
    }

    pub async fn start_with_config(node_count: u16, config: StationConfig) -> Self {
        Self::start_with_consensus(node_count, config, |_| {}).await
    }

    pub async fn start_with_consensus(
        node_count: u16,
        config: StationConfig,
        configure_consensus: fn(&mut ConsensusConfig),
    ) -> Self {
        let [root_key, next_root_key, signing_key] =
            std::array::from_fn(|_| SigningKey::generate());
        let identity = StationIdentity::create_organization(
            &root_key,
            &next_root_key.public_key(),
            signing_key.public_key(),
        );
        let network = TestNetwork::new();
        let transports =
            network.add_organization("test", identity.clone(), signing_key.clone(), node_count);
        let (keys, directory) = (StationKeys { signing_key, identity }, TempDir::new().unwrap());
        let voters: Vec<_> = (0..node_count).collect();
        realmlog_consensus::initialize(&directory.path().join("0/raft"), &voters).unwrap();
        let mut cluster =
            Self { nodes: Vec::new(), root_key, keys, network, directory, configure_consensus };
        for transport in transports {
            let node = cluster.start_node(transport, config.clone()).await;
            cluster.nodes.push(node);
        }
        for node in &cluster.nodes {
            wait_for("the first key epoch", async || node.station.read_authority().await.ok())
                .await;
        }
        cluster
    }

    async fn start_node(&self, transport: Transport, config: StationConfig) -> TestNode {
        let index = transport.local_node().index;
        let directory = self.directory.path().join(index.to_string());
        let (cache, disk) = (Arc::<EvidenceCache>::default(), Disk::with_fault_injection());
        let open_ledger = |name, kind| {
            Ledger::open(
                &directory.join(name),
                kind,
                cache.clone(),
                disk.clone(),
                LedgerOptions::default(),
            )
            .unwrap()
        };
        let ledgers = Ledgers {
            governed: open_ledger("governed", LedgerKind::Governed),
            mirror: open_ledger("mirror", LedgerKind::Mirror),
        };
        let mut consensus = ConsensusConfig::new(directory.join("raft"), index);
        consensus.disk = disk.clone();
        (self.configure_consensus)(&mut consensus);
        let parts = StationParts {
            config,
            consensus,
            keys: self.keys.clone(),
            ledgers: ledgers.clone(),
            governed_corruption: None,
            transport: transport.clone(),
        };
        let station = Station::start(parts).await.unwrap();
        self.network.start(&transport);
        TestNode { station, ledgers, transport, disk }
    }

    pub async fn restart_node(&mut self, index: usize, config: StationConfig, wipes_disk: bool) {
        let TestNode { station, transport, .. } = self.nodes.remove(index);
        station.shutdown().await;
        let transport = self.network.recreate(&transport);
        drop(station);
        if wipes_disk {
            std::fs::remove_dir_all(self.directory.path().join(index.to_string())).unwrap();
        }
        let node = self.start_node(transport, config).await;
        self.nodes.insert(index, node);
    }

    pub async fn wait_for_leader(&self) -> &TestNode {
        wait_for("a leader", async || self.nodes.iter().find(|node| node.station.is_leader())).await
    }

    pub fn find_follower(&self) -> &TestNode {
        self.nodes.iter().find(|node| !node.station.is_leader()).unwrap()
    }

    /// `signer` is `None` for the root.
    pub fn sign_control_event(
        &self,
        signer: Option<&TestSigner>,
        action: ControlAction,
    ) -> SignedControlEvent {
        let read_basis = |node: &TestNode| {
            node.station.read_control_state(|control| {
                control.get_head().map(|head| head.header.get_basis())
            })
        };
        let event = ControlEvent {
            organization: self.keys.identity.genesis.compute_id(),
            signer: signer.map(|signer| signer.grant_id),
            basis: signer.and(self.nodes.iter().find_map(read_basis)).unwrap_or(Basis::ZERO),
            action,
        };
        event.sign(signer.map_or(&self.root_key, |signer| &signer.key))
    }

    /// Builds a person's grant, or an agent's below `issuer`. The signer lacks its `evidence_id`.
    pub fn build_grant(&self, issuer: Option<&TestSigner>) -> (TestSigner, SignedControlEvent) {
        let key = SigningKey::generate();
        let kind = issuer.map_or(GrantKind::Person, |_| GrantKind::Agent);
        let grant = Grant::new(
            self.keys.identity.genesis.compute_id(),
            issuer.map(|issuer| &issuer.grant),
            GrantTerms::new(kind, key.public_key()),
        );
        let signed_grant = grant.clone().sign(issuer.map_or(&self.root_key, |issuer| &issuer.key));
        let event = self.sign_control_event(issuer, ControlAction::Grant(Box::new(signed_grant)));
        (
            TestSigner { key, grant_id: grant.compute_id(), grant, evidence_id: EvidenceId::ZERO },
            event,
        )
    }

    pub async fn add_signer(&self, issuer: Option<&TestSigner>) -> TestSigner {
        let (signer, event) = self.build_grant(issuer);
        let receipt = self.nodes[0].submit_control_event(event).await.unwrap();
        TestSigner { evidence_id: receipt.evidence_id.unwrap(), ..signer }
    }

    pub fn build_revocation(&self, signer: &TestSigner) -> SignedControlEvent {
        self.sign_control_event(None, ControlAction::Revoke(signer.grant_id))
    }

    /// Enrols a person, and returns them with commit 0 of a realm that they own.
    pub async fn create_realm(&self) -> (TestSigner, CommitHeader) {
        let owner = self.add_signer(None).await;
        let header =
            expect_receipt(self.nodes[0].submit_event(&build_genesis(&owner, 1)).await).header;
        (owner, header)
    }
}

impl TestNode {
    /// Submits the same bytes until the outcome is final.
    pub async fn submit_event(&self, submission: &Submission) -> Outcome {
        let submit = async || {
            self.station
                .submit(ClientId::generate(), vec![submission.clone()])
                .await
                .pop()
                .filter(|outcome| !matches!(outcome, Outcome::Unknown(_)))
        };
        wait_for("a final outcome", submit).await
    }

    pub async fn submit_control_event(
        &self,
        event: SignedControlEvent,
    ) -> Result<ControlReceipt, Rejection> {
        let is_final = |result: &Result<_, Rejection>| {
            !result.as_ref().is_err_and(|error| error.code.is_retryable())
        };
        wait_for("a final result", async || {
            self.station
                .submit_control(ClientId::generate(), vec![event.clone()])
                .await
                .pop()
                .filter(is_final)
        })
        .await
    }
}

pub fn build_genesis(owner: &TestSigner, rules_version: u32) -> Submission {
    let mut event = TestRealm::build_genesis(owner.grant.organization, owner);
    if let Action::RealmCreate(genesis) = &mut event.action {
        genesis.rules_version = rules_version;
    }
    Submission { event: event.sign(&owner.key), body: Some(TestRealm::build_default_body()) }
}

pub fn build_post(signer: &TestSigner, basis: &CommitHeader) -> Submission {
    build_event(signer, basis, Bytes::from_static(b"text"), |_| {})
}

/// Builds a `message.post` with a new nonce, changed by `edit` before it is signed.
pub fn build_event(
    signer: &TestSigner,
    basis: &CommitHeader,
    content: Bytes,
    edit: impl FnOnce(&mut Event),
) -> Submission {
    static NONCE: AtomicU64 = AtomicU64::new(0);
    let body = Body::new(content);
    let mut event = Event {
        realm: basis.realm,
        circle: basis.realm.get_root_circle(),
        evidence_id: signer.evidence_id,
        basis: basis.get_basis(),
        nonce: NONCE.fetch_add(1, Ordering::Relaxed).to_le_bytes(),
        not_after: None,
        transaction: None,
        action: Action::MessagePost,
        body: Some(body.compute_digest()),
    };
    edit(&mut event);
    Submission { event: event.sign(&signer.key), body: Some(body) }
}

#[track_caller]
pub fn expect_receipt(outcome: Outcome) -> Receipt {
    match outcome {
        Outcome::Committed(receipt) => *receipt,
        other => panic!("expected a receipt, got {other:?}"),
    }
}

#[track_caller]
pub fn expect_refusal(outcome: Outcome) -> ErrorCode {
    match outcome {
        Outcome::Refused(rejection) => rejection.code,
        other => panic!("expected a refusal, got {other:?}"),
    }
}
