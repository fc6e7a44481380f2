//! Admissions and notices of other organizations under conflicting root rotations.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use realmlog_core::testing::{TestOrganization, TestSigner};
use realmlog_protocol::*;
use realmlog_station::StationConfig;
use realmlog_transport::{Channel, ConsortiumRoot, Link, Priority, Transport, TransportError};

use crate::harness::*;

const EVENT_CHANNEL: Channel = Channel::new(16, Priority::Normal);
const NOTICE_CHANNEL: Channel = Channel::new(19, Priority::High);
const CALL_TIMEOUT: Duration = Duration::from_secs(60);

/// A station, and a person of another organization who is a writer of one of its realms.
pub struct Fixture {
    pub cluster: Cluster,
    /// A node of a member organization, which carries every event and notice.
    partner: Transport,
    /// The writer's organization before any rotation.
    pub first: TestOrganization,
    pub owner: TestSigner,
    writer: TestSigner,
    pub head: CommitHeader,
}

impl Fixture {
    /// The writer's organization is the partner if `is_listed`, and otherwise in no directory.
    pub async fn start(node_count: u16, config: StationConfig, is_listed: bool) -> Self {
        let is_upgraded =
            config.max_machine_version == StationConfig::default().max_machine_version;
        let cluster = Cluster::start_with_config(node_count, config).await;
        let node = cluster.wait_for_leader().await;
        let (owner, genesis) = cluster.create_realm().await;
        let [mut first, other] = [1, 2].map(|seed| TestOrganization::new(seed, &Arc::default()));
        let TestOrganization { identity, station_key, .. } =
            if is_listed { first.clone() } else { other };
        let partner =
            cluster.network.add_organization("partner", identity, station_key, 1).remove(0);
        cluster.network.start(&partner);
        let writer = first.add_person();
        let addition = build_event(&owner, &genesis, Default::default(), |event| {
            event.action = Action::MemberAdd { member: writer.get_identity(), role: Role::Writer }
        });
        let head = expect_receipt(node.submit_event(&addition).await).header;
        wait_for_machine_version(node, is_upgraded).await;
        Self { cluster, partner, first, owner, writer, head }
    }

    fn get_node(&self) -> &TestNode {
        &self.cluster.nodes[0]
    }

    /// Gives the leader the evidence of `keys`, and returns its response if it has one.
    async fn call_leader(
        &self,
        keys: &TestOrganization,
        channel: Channel,
        payload: &[u8],
    ) -> Option<Bytes> {
        let leader = self.cluster.wait_for_leader().await;
        leader.ledgers.mirror.get_evidence_cache().verify_and_insert(&keys.evidence);
        let mut batch = leader.ledgers.mirror.begin_batch();
        batch.put_evidence(&keys.evidence).unwrap();
        batch.finish().unwrap();
        let link = Link::Bulk(leader.transport.local_node());
        let call = async || match self.partner.call(link, channel, payload, CALL_TIMEOUT).await {
            Err(TransportError::NoResponse) => Some(None),
            result => result.ok().map(Some),
        };
        wait_for("a session with the leader", call).await
    }

    async fn submit_event(&self, keys: &TestOrganization, submission: Submission) -> Outcome {
        let payload = encode(&vec![(0u8, keys.admit_event(submission.event), submission.body)]);
        let response = self.call_leader(keys, EVENT_CHANNEL, &payload).await;
        decode::<Vec<Outcome>>(&response.unwrap()).unwrap().remove(0)
    }

    pub async fn submit_post(&self, keys: &TestOrganization) -> Outcome {
        self.submit_event(keys, build_post(&self.writer, &self.head)).await
    }

    /// Returns whether the station confirms that it has stored the checkpoint of `keys`.
    pub async fn store_notice(&self, keys: &TestOrganization) -> bool {
        let (checkpoint, event_id) = (keys.control.get_checkpoint(), EventId::ZERO);
        let admissions = Admission::sign_batch(&keys.station_key, checkpoint, 0, &[event_id]);
        self.call_leader(keys, NOTICE_CHANNEL, &encode(&(event_id, &admissions[0]))).await.is_some()
    }
}

async fn wait_for_machine_version(node: &TestNode, is_upgraded: bool) {
    let has_version = || node.station.get_status().is_upgrade_complete == is_upgraded;
    wait_for("the machine version", async || has_version().then_some(())).await;
}

fn build_version_1_config() -> StationConfig {
    StationConfig { max_machine_version: 1, ..StationConfig::default() }
}

#[tokio::test]
async fn conflicting_admission_bans_no_organization() {
    let fixture = Fixture::start(1, StationConfig::default(), false).await;
    let (genuine, conflicting) =
        (fixture.first.fork_lineage(3, 2), fixture.first.fork_lineage(4, 3));
    expect_receipt(fixture.submit_post(&genuine).await);

    let code = expect_refusal(fixture.submit_post(&conflicting).await);
    assert_eq!(code, ErrorCode::CheckpointConflict);
    expect_receipt(fixture.submit_post(&genuine).await);

    // Nothing tells this station which lineage is genuine, so each may have realms of its own.
    let mut event = build_genesis(&fixture.writer, 1).event.content;
    if let Action::RealmCreate(genesis) = &mut event.action {
        genesis.station = fixture.get_node().station.get_organization();
    }
    let body = build_genesis(&fixture.writer, 1).body;
    let genesis = Submission { event: event.sign(&fixture.writer.key), body };
    expect_receipt(fixture.submit_event(&conflicting, genesis).await);
    expect_receipt(fixture.submit_post(&genuine).await);
}

#[tokio::test]
async fn only_a_committed_event_advances_the_kept_checkpoint() {
    let fixture = Fixture::start(1, StationConfig::default(), false).await;
    let mut later = fixture.first.clone();
    let outsider = later.add_person();
    let leaver = later.add_person();
    later.revoke_grant(None, leaver.grant_id).unwrap();
    let count_revocations = || fixture.get_node().station.get_status().foreign_revocation_count;

    let outcome = fixture.submit_event(&later, build_post(&outsider, &fixture.head)).await;
    assert_eq!((expect_refusal(outcome), count_revocations()), (ErrorCode::NotRealmMember, 0));
    expect_receipt(fixture.submit_post(&later).await);
    assert_eq!(count_revocations(), 1);
}

#[tokio::test]
async fn log_of_version_1_replays_unchanged_and_a_complete_upgrade_ends_its_ban() {
    let mut fixture = Fixture::start(3, build_version_1_config(), false).await;
    let (genuine, conflicting) =
        (fixture.first.fork_lineage(3, 2), fixture.first.fork_lineage(4, 3));
    expect_receipt(fixture.submit_post(&genuine).await);
    expect_refusal(fixture.submit_post(&conflicting).await);
    let outcome = fixture.submit_post(&genuine).await;
    assert!(matches!(outcome, Outcome::Unknown(_)), "{outcome:?}");

    // The first replica to be upgraded has an empty disk, so it applies the whole log.
    for index in [2, 1, 0] {
        assert!(!fixture.get_node().station.get_status().is_upgrade_complete);
        fixture.cluster.restart_node(index, StationConfig::default(), index == 2).await;
        let post = build_post(&fixture.owner, &fixture.head);
        let head = expect_receipt(fixture.get_node().submit_event(&post).await).header;
        for node in &fixture.cluster.nodes {
            let has_head = || {
                let applied = node.ledgers.governed.get_head(&head.realm)?;
                let is_voter = node.station.get_consensus().get_health().may_sign();
                (is_voter && applied.commit_hash == head.compute_hash()).then_some(())
            };
            wait_for("equal heads", async || has_head()).await;
        }
    }

    for node in &fixture.cluster.nodes {
        wait_for_machine_version(node, true).await;
    }
    expect_receipt(fixture.submit_post(&genuine).await);
}

#[tokio::test]
async fn confirmed_root_refuses_the_conflicting_lineage_and_replaces_its_checkpoint() {
    let fixture = Fixture::start(1, StationConfig::default(), true).await;
    let (mut genuine, conflicting) =
        (fixture.first.fork_lineage(3, 1), fixture.first.fork_lineage(4, 3));
    assert!(fixture.store_notice(&conflicting).await);

    let lineage = genuine.identity.verify_root().unwrap().lineage;
    let statement = ConsortiumRoot { organization: genuine.id, lineage, version: 1 };
    let statement = statement.sign(fixture.cluster.network.get_consortium_key());
    fixture
        .partner
        .replace_identity(genuine.identity.clone(), genuine.station_key.clone())
        .unwrap();
    fixture.get_node().transport.directory().insert_confirmed_root(statement).unwrap();

    // The realm has no frontier of this organization yet, so rule V4 would accept the admission.
    let code = expect_refusal(fixture.submit_post(&conflicting).await);
    assert_eq!(code, ErrorCode::CheckpointConflict);
    assert!(!fixture.store_notice(&conflicting).await);
    expect_receipt(fixture.submit_post(&genuine).await);
    let before_revocation = genuine.clone();
    genuine.revoke_grant(None, fixture.writer.grant_id).unwrap();
    assert!(fixture.store_notice(&genuine).await);
    let code = expect_refusal(fixture.submit_post(&before_revocation).await);
    assert_eq!(code, ErrorCode::GrantRevoked);
}

#[tokio::test]
async fn log_of_version_1_is_upgraded_while_a_sibling_is_down() {
    let mut fixture = Fixture::start(3, build_version_1_config(), false).await;
    let (genuine, conflicting) =
        (fixture.first.fork_lineage(3, 2), fixture.first.fork_lineage(4, 3));
    expect_receipt(fixture.submit_post(&genuine).await);
    expect_refusal(fixture.submit_post(&conflicting).await);

    let stopped_node = fixture.cluster.nodes.remove(2);
    stopped_node.station.shutdown().await;
    stopped_node.transport.shutdown();
    for index in [0, 1] {
        fixture.cluster.restart_node(index, StationConfig::default(), false).await;
    }

    expect_receipt(
        fixture.get_node().submit_event(&build_post(&fixture.owner, &fixture.head)).await,
    );
    // Under version 1, the conflicting admission bans this organization.
    expect_receipt(fixture.submit_post(&genuine).await);
    assert!(!fixture.get_node().station.get_status().is_upgrade_complete);
}
