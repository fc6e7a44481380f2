//! A consortium of in-process nodes whose stations are driven by the test.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use realmlog_core::testing::{TestOrganization, TestRealm, TestSigner};
use realmlog_core::{EvidenceCache, SignaturePolicy, VerifiedEntry, Verifier};
use realmlog_federation::wire::{
    Message, REQUEST_CHANNEL, Request, Response, RunWithBodies, STREAM_CHANNEL,
};
use realmlog_federation::{
    Federation, FederationConfig, FederationCounters, FederationError, RealmCondition, StationLink,
};
use realmlog_ledger::{
    BodyStatus, Ledger, LedgerKind, LedgerOptions, Ledgers, RemoteCommit, RemoteHistory, RemoteKey,
};
use realmlog_protocol::{
    Action, Body, CertifiedRun, CircleId, CommitCertificate, Cursor, EvidenceObject, Hash,
    KeyEpoch, OrganizationId, RealmId, Rejection, Role, Signable, SigningKey, decode, encode,
    limits::MAX_BODY_BYTES,
};
use realmlog_store::disk::Disk;
use realmlog_transport::testing::TestNetwork;
use realmlog_transport::{Frame, Link, LinkFaults, PeerSelector, Session, Transport};
use tempfile::TempDir;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

pub const TIMEOUT: Duration = Duration::from_secs(60);

pub async fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

pub fn build_large_body() -> Body {
    Body { salt: [0; 16], content: vec![7; MAX_BODY_BYTES].into() }
}

fn attach_body(entry: VerifiedEntry) -> (VerifiedEntry, Option<Body>) {
    let is_large = entry.get_event().body.unwrap().length as usize == MAX_BODY_BYTES;
    (entry, Some(if is_large { build_large_body() } else { TestRealm::build_default_body() }))
}

pub struct TestStation {
    pub has_succession_support: std::sync::atomic::AtomicBool,
    pub signer: Mutex<TestOrganization>,
    pub commits_ahead: Mutex<Vec<(RealmId, u64)>>,
    pub last_kept_commit: Mutex<Option<u64>>,
    pub forks: Mutex<Vec<RealmId>>,
    pub archived_time: Mutex<u64>,
}

/// The governed ledger releases nothing, so only the archived time is used.
impl RemoteHistory for TestStation {
    fn read_commits(&self, _: &RealmId, _: u64) -> Result<Vec<RemoteCommit>, String> {
        Err("the test station has released no commit".to_owned())
    }

    fn find_commits(&self, _: &RealmId, _: RemoteKey) -> Result<Vec<u64>, String> {
        Ok(Vec::new())
    }

    fn get_archived_time(&self, _: &OrganizationId) -> u64 {
        *self.archived_time.lock()
    }
}

impl StationLink for TestStation {
    fn certify_commits(&self, commit_hashes: &[Hash]) -> Option<Vec<CommitCertificate>> {
        let signer = self.signer.lock();
        let certificate_id = signer.control.get_checkpoint().station_certificate;
        Some(CommitCertificate::sign_leaves(&signer.station_key, certificate_id, commit_hashes))
    }

    fn has_transfer_record(&self, _: &Hash) -> bool {
        false
    }

    fn get_committed_key_epoch(&self) -> Option<KeyEpoch> {
        None
    }

    fn list_released_realms(&self) -> BTreeMap<RealmId, u64> {
        BTreeMap::new()
    }

    fn report_peer_ahead(&self, realm: RealmId, commit_number: u64, _: KeyEpoch) {
        self.commits_ahead.lock().push((realm, commit_number));
    }

    fn find_last_kept_commit(&self, _: &RealmId) -> Option<u64> {
        *self.last_kept_commit.lock()
    }

    fn is_collecting_claims(&self, _: &RealmId) -> Option<bool> {
        None
    }

    fn is_importing_return(&self, _: &RealmId) -> bool {
        false
    }

    fn prepare_report(&self) -> BoxFuture<'_, bool> {
        Box::pin(async { true })
    }

    fn find_unreported_key_epochs(&self, _: &OrganizationId) -> Option<std::ops::Range<KeyEpoch>> {
        None
    }

    fn has_succession_support(&self) -> bool {
        self.has_succession_support.load(std::sync::atomic::Ordering::Relaxed)
    }

    fn list_succession_headers(
        &self,
        _: RealmId,
    ) -> Result<Vec<realmlog_protocol::CommitHeader>, Rejection> {
        Ok(Vec::new())
    }

    fn list_late_transfers(&self) -> Vec<(RealmId, realmlog_ledger::LateTransfer)> {
        Vec::new()
    }

    fn record_late_transfer(
        &self,
        realm: RealmId,
        transfer: realmlog_ledger::LateTransfer,
    ) -> BoxFuture<'_, Result<(), Rejection>> {
        self.record_fork(realm, transfer.station)
    }

    fn record_fork(
        &self,
        realm: RealmId,
        _: OrganizationId,
    ) -> BoxFuture<'_, Result<(), Rejection>> {
        self.forks.lock().push(realm);
        Box::pin(async { Ok(()) })
    }
}

pub struct Node {
    pub federation: Federation,
    pub transport: Transport,
    pub ledgers: Ledgers,
    pub cache: Arc<EvidenceCache>,
    pub disk: Disk,
    pub directory: Arc<TempDir>,
}

impl Node {
    fn open(
        transport: Transport,
        directory: Arc<TempDir>,
        config: FederationConfig,
        station: Arc<TestStation>,
        options: LedgerOptions,
    ) -> Self {
        let disk = Disk::with_fault_injection();
        let cache = Arc::<EvidenceCache>::default();
        let open_ledger = |name, kind| {
            Ledger::open(
                &directory.path().join(name),
                kind,
                cache.clone(),
                disk.clone(),
                options.clone(),
            )
            .unwrap()
        };
        let ledgers = Ledgers {
            governed: open_ledger("governed", LedgerKind::Governed),
            mirror: open_ledger("mirror", LedgerKind::Mirror),
        };
        let federation =
            Federation::new(config, ledgers.clone(), cache.clone(), transport.clone()).unwrap();
        ledgers.governed.set_remote_history(station.clone());
        federation.start(station);
        Self { federation, transport, ledgers, cache, disk, directory }
    }

    pub fn get_head_hash(&self, realm: &TestRealm) -> Option<Hash> {
        self.ledgers.get_head(&realm.id).map(|head| head.commit_hash)
    }

    pub fn get_head_number(&self, realm: &TestRealm) -> Option<u64> {
        self.ledgers.get_head(&realm.id).map(|head| head.number)
    }

    pub fn get_condition(&self, realm: &TestRealm) -> Option<RealmCondition> {
        self.federation.get_realm_condition(&realm.id)
    }

    /// Returns why this node has refused a history of `realm`, if it has.
    pub fn find_refusal(&self, realm: &TestRealm) -> Option<String> {
        let mut refusals = self.federation.get_status().refused_histories.into_iter();
        refusals.find(|refusal| refusal.realm == realm.id).map(|refusal| refusal.reason)
    }

    pub fn get_counters(&self) -> FederationCounters {
        self.federation.get_counters()
    }

    pub fn read_body(&self, realm: &TestRealm, commit_number: u64) -> BodyStatus {
        let position = Cursor { commit_number, entry_index: 0 };
        self.ledgers.mirror.read_entry(&realm.id, position).unwrap().unwrap().body
    }

    pub fn has_body(&self, realm: &TestRealm, commit_number: u64) -> bool {
        self.read_body(realm, commit_number) == BodyStatus::Present(TestRealm::build_default_body())
    }

    pub fn store_evidence(&self, objects: &[EvidenceObject]) {
        let verdicts = self.cache.verify_and_insert(objects);
        let valid = objects.iter().zip(verdicts).filter(|(_, (_, verdict))| verdict.is_ok());
        let mut batch = self.ledgers.governed.begin_batch();
        batch.put_evidence(&valid.map(|(object, _)| object.clone()).collect::<Vec<_>>()).unwrap();
        batch.finish().unwrap();
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.federation.shutdown();
        self.transport.shutdown();
    }
}

pub struct Organization {
    pub keys: TestOrganization,
    pub person: TestSigner,
    pub station: Arc<TestStation>,
    pub config: FederationConfig,
    /// For the nodes that are restarted.
    pub ledger_options: LedgerOptions,
    pub nodes: Vec<Node>,
    gateway: (u16, u64),
    network: Arc<TestNetwork>,
}

/// Organizations are named by their index.
pub struct Consortium {
    pub organizations: Vec<Organization>,
    /// Determines the id of the next realm.
    pub realm_count: u64,
}

impl Consortium {
    pub fn start(node_counts: &[u16]) -> Self {
        Self::start_with_config(node_counts, &FederationConfig::default())
    }

    pub fn start_with_config(node_counts: &[u16], config: &FederationConfig) -> Self {
        let network = Arc::new(TestNetwork::new());
        Self::start_on_networks(node_counts, config, || network.clone())
    }

    /// Starts organizations whose directories hold only their own entry.
    pub fn start_with_empty_directories(node_counts: &[u16]) -> Self {
        let key = SigningKey::generate();
        Self::start_on_networks(node_counts, &FederationConfig::default(), || {
            Arc::new(TestNetwork::with_consortium_key(key.clone()))
        })
    }

    fn start_on_networks(
        node_counts: &[u16],
        config: &FederationConfig,
        get_network: impl Fn() -> Arc<TestNetwork>,
    ) -> Self {
        let cache = Arc::default();
        let create_organization = |(seed, node_count): (u64, &u16)| {
            let mut keys = TestOrganization::new(seed, &cache);
            let person = keys.add_person();
            let station = Arc::new(TestStation {
                signer: Mutex::new(keys.clone()),
                commits_ahead: Mutex::default(),
                last_kept_commit: Mutex::default(),
                forks: Mutex::default(),
                has_succession_support: true.into(),
                archived_time: Mutex::new(u64::MAX),
            });
            let network = get_network();
            let transports = network.add_organization(
                &format!("org{seed}"),
                keys.identity.clone(),
                keys.station_key.clone(),
                *node_count,
            );
            let config = FederationConfig { replay_thread_count: 2, ..config.clone() };
            let open_node = |transport| {
                Node::open(
                    transport,
                    Arc::new(TempDir::new().unwrap()),
                    config.clone(),
                    station.clone(),
                    LedgerOptions::default(),
                )
            };
            let nodes = transports.into_iter().map(open_node).collect();
            let ledger_options = LedgerOptions::default();
            Organization {
                keys,
                person,
                station,
                config,
                ledger_options,
                nodes,
                gateway: (0, 1),
                network,
            }
        };
        let organizations: Vec<_> = (0..).zip(node_counts).map(create_organization).collect();
        for Organization { nodes, network, .. } in &organizations {
            for node in nodes {
                node.transport.set_gateway(Some(0), 1);
                network.start(&node.transport);
            }
        }
        Self { organizations, realm_count: 0 }
    }

    pub fn get_gateway(&self, index: usize) -> &Node {
        let organization = &self.organizations[index];
        &organization.nodes[usize::from(organization.gateway.0)]
    }

    pub fn get_keys(&self, index: usize) -> &TestOrganization {
        &self.organizations[index].keys
    }

    pub fn change_gateway(&mut self, index: usize, node_index: u16) {
        let organization = &mut self.organizations[index];
        organization.gateway = (node_index, organization.gateway.1 + 1);
        for node in &organization.nodes {
            node.transport.set_gateway(Some(node_index), organization.gateway.1);
        }
    }

    pub async fn restart_node(&mut self, index: usize, node_index: usize, keeps_disk: bool) {
        let organization = &mut self.organizations[index];
        let old = organization.nodes.remove(node_index);
        let directory =
            if keeps_disk { old.directory.clone() } else { Arc::new(TempDir::new().unwrap()) };
        let (transport, budget) =
            (organization.network.recreate(&old.transport), Arc::downgrade(old.disk.get_budget()));
        old.ledgers.mirror.sync().unwrap();
        drop(old);
        // A maintenance thread outlives the last reference to its ledger, and holds the disk.
        wait_until("the old node has closed its ledgers", || budget.strong_count() == 0).await;
        let node = Node::open(
            transport,
            directory,
            organization.config.clone(),
            organization.station.clone(),
            organization.ledger_options.clone(),
        );
        node.transport.set_gateway(Some(organization.gateway.0), organization.gateway.1);
        organization.network.start(&node.transport);
        organization.nodes.insert(node_index, node);
    }

    /// Starts an organization without a federation layer, whose requests the test answers.
    pub fn start_mock_peer(&self) -> (Transport, UnboundedReceiver<Frame>) {
        let (network, seed) = (&self.organizations[0].network, self.organizations.len() as u64);
        let TestOrganization { identity, station_key, .. } =
            TestOrganization::new(seed, &Arc::default());
        let transport = network.add_organization("mock", identity, station_key, 1).remove(0);
        let (sender, requests) = unbounded_channel();
        let forward_frames = move |_: &Session, frames: Vec<Frame>| {
            frames.into_iter().for_each(|frame| _ = sender.send(frame));
        };
        transport.register(REQUEST_CHANNEL, Arc::new(forward_frames));
        transport.set_gateway(Some(0), 1);
        network.start(&transport);
        (transport, requests)
    }

    /// Cuts organization `index` off from `peers`, and heals its other links.
    pub fn block_links(&self, index: usize, peers: &[usize]) {
        let ids: Vec<_> = peers.iter().map(|peer| self.get_keys(*peer).id).collect();
        for node in &self.organizations[index].nodes {
            node.transport.set_faults(LinkFaults::block(PeerSelector::Organizations(ids.clone())));
        }
        for (from, to) in peers.iter().flat_map(|peer| [(index, *peer), (*peer, index)]) {
            let session = self.get_gateway(from).transport.get_session(self.get_link(to));
            session.iter().for_each(|session| session.close());
        }
    }

    /// Commits a realm that the person of `station` owns, with the persons of `members` as writers.
    pub fn create_realm(&mut self, station: usize, members: &[usize]) -> TestRealm {
        self.realm_count += 1;
        let Organization { keys, person, .. } = &self.organizations[station];
        let mut genesis = TestRealm::build_genesis(keys.id, person);
        genesis.nonce = self.realm_count.to_le_bytes();
        let mut realm = TestRealm::new(RealmId(genesis.compute_hash()), keys);
        realm.policy = SignaturePolicy::Trusted;
        realm.commit_entry(keys.admit_event(genesis.sign(&person.key))).unwrap();
        let root = realm.get_root_circle();
        members.iter().for_each(|member| self.add_member(&mut realm, station, root, *member));
        self.commit_at_station(&mut realm, station);
        realm
    }

    /// Appends an event of organization `author` to `realm`, which no node sees yet.
    pub fn append_action(
        &self,
        realm: &mut TestRealm,
        author: usize,
        circle: CircleId,
        action: Action,
    ) -> Hash {
        let Organization { keys, person, .. } = &self.organizations[author];
        realm.submit_action(person, keys, circle, action).unwrap().0
    }

    pub fn append_posts(&self, realm: &mut TestRealm, author: usize, count: usize) {
        for _ in 0..count {
            self.append_action(realm, author, realm.get_root_circle(), Action::MessagePost);
        }
    }

    pub fn add_member(&self, realm: &mut TestRealm, owner: usize, circle: CircleId, member: usize) {
        let member = self.organizations[member].person.get_identity();
        self.append_action(realm, owner, circle, Action::MemberAdd { member, role: Role::Writer });
    }

    /// Builds the appended commits in the governed ledger of every node of `station`.
    pub fn commit_at_station(&self, realm: &mut TestRealm, station: usize) -> CertifiedRun {
        self.commit_and_inspect(realm, station, || ())
    }

    /// Like [`Self::commit_at_station`], and calls `inspect` before each node publishes the commits.
    pub fn commit_and_inspect(
        &self,
        realm: &mut TestRealm,
        station: usize,
        inspect: impl Fn(),
    ) -> CertifiedRun {
        let Organization { keys, nodes, .. } = &self.organizations[station];
        let certified = realm.take_run(keys);
        for node in nodes {
            self.organizations
                .iter()
                .for_each(|organization| node.store_evidence(&organization.keys.evidence));
            let mut batch = node.ledgers.governed.begin_batch();
            for commit in &certified.run.commits {
                let entries = Verifier::new(&node.cache, SignaturePolicy::Trusted)
                    .verify_entries(commit.entries.clone());
                let entries = entries.into_iter().map(|entry| attach_body(entry.unwrap()));
                batch
                    .build_commit(
                        &realm.id,
                        &keys.id,
                        commit.timestamp,
                        commit.handoff.as_deref(),
                        entries.collect(),
                    )
                    .unwrap();
            }
            inspect();
            batch.finish().unwrap();
            assert_eq!(node.get_head_hash(realm), Some(realm.get_head().hash));
        }
        certified
    }

    /// Commits `count` posts of the station's person.
    pub fn commit_posts(
        &self,
        realm: &mut TestRealm,
        station: usize,
        count: usize,
    ) -> CertifiedRun {
        self.append_posts(realm, station, count);
        self.commit_at_station(realm, station)
    }

    /// Waits until every node of `members` satisfies `condition`.
    pub async fn wait_for_nodes(
        &self,
        members: &[usize],
        description: &str,
        condition: impl Fn(&Node) -> bool,
    ) {
        for index in members {
            let description = format!("organization {index} {description}");
            wait_until(&description, || self.organizations[*index].nodes.iter().all(&condition))
                .await;
        }
    }

    pub async fn wait_for_head(&self, realm: &TestRealm, members: &[usize]) {
        let description = format!("has commit {}", realm.get_head().header.number);
        self.wait_for_nodes(members, &description, |node| {
            node.get_head_hash(realm) == Some(realm.get_head().hash)
        })
        .await;
    }

    /// Sends `message` on the gateway link, bypassing the sender's federation layer.
    pub async fn send_message(&self, from: usize, to: usize, message: &Message) {
        let session = self.get_gateway(from).transport.connect(self.get_link(to), TIMEOUT).await;
        session.unwrap().send(STREAM_CHANNEL, &encode(message)).unwrap();
    }

    pub async fn send_run(&self, from: usize, to: usize, certified: &CertifiedRun) {
        let run = RunWithBodies { certified: certified.clone(), bodies: Vec::new() };
        self.send_message(from, to, &Message::Runs(vec![run])).await;
    }

    pub async fn send_request(&self, from: usize, to: usize, request: &Request) -> Response {
        let (transport, payload) = (&self.get_gateway(from).transport, encode(request));
        decode(
            &transport.call(self.get_link(to), REQUEST_CHANNEL, &payload, TIMEOUT).await.unwrap(),
        )
        .unwrap()
    }

    /// Waits until every pair of `members` has a link that both sides use.
    pub async fn connect_all(&self, members: &[usize]) {
        for (from, to) in members
            .iter()
            .flat_map(|from| members.iter().map(move |to| (*from, *to)))
            .filter(|(from, to)| from != to)
        {
            let (transport, payload) =
                (&self.get_gateway(from).transport, encode(&Request::MirroredHeads));
            while transport
                .connect(self.get_link(to), TIMEOUT)
                .await
                .unwrap()
                .call(REQUEST_CHANNEL, &payload, TIMEOUT)
                .await
                .is_err()
            {}
        }
    }

    fn get_link(&self, index: usize) -> Link {
        Link::Organization(self.get_keys(index).id)
    }
}

/// Makes the calls of a recovering station for the report of `peer`, without replacing a mirror.
pub async fn recover_from_peer(
    federation: &Federation,
    peer: OrganizationId,
    min_key_epoch: KeyEpoch,
) -> Result<(), FederationError> {
    let link = Link::Organization(peer);
    for (realm, number) in federation.fetch_mirrored_heads(link).await? {
        let head = federation.fetch_certified_commit(link, realm, number).await?;
        match federation.find_fork(link, realm, head.id).await? {
            Some(_) => {
                federation.answer_conflicting_claim(link, realm, number, min_key_epoch).await?
            }
            None => _ = federation.copy_lost_commits(link, realm, number, min_key_epoch).await?,
        }
    }
    Ok(())
}

/// Like [`recover_from_peer`], for a peer whose log is known not to conflict with the mirror.
pub async fn copy_from_peer(
    federation: &Federation,
    peer: OrganizationId,
    min_key_epoch: KeyEpoch,
) -> Result<(), FederationError> {
    let link = Link::Organization(peer);
    for (realm, number) in federation.fetch_mirrored_heads(link).await? {
        federation.copy_lost_commits(link, realm, number, min_key_epoch).await?;
    }
    Ok(())
}
