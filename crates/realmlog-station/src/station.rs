//! The public handle of a station node.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use realmlog_archive::Annotation;
use realmlog_consensus::{Consensus, ConsensusConfig, ConsensusError, NodeIndex};
use realmlog_core::{ControlState, VerifiedBundle};
use realmlog_ledger::Ledgers;
use realmlog_protocol::{
    CommitCertificate, EvidenceBundle, EvidenceId, GrantId, Hash, KeyEpoch, OrganizationId,
    Outcome, RealmId, Rejection, SignedControlEvent, StationIdentity, Submission, Transfer,
};
use realmlog_transport::Transport;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::budget::Budget;
use crate::control::{register_notice_handler, run_notice_sender};
use crate::counters::Counters;
use crate::errors::{convert_check_error, convert_ledger_error};
use crate::generations::{Generations, HeadLog, start_generations};
use crate::keys::KeyRing;
use crate::leader_requests::{LeaderRequest, register_leader_handler};
use crate::machine::{Machine, RecordKey, SharedState};
use crate::maintenance::start_maintenance;
use crate::node::Node;
use crate::pipeline::{Inbox, register_intake, run_sequencer};
use crate::read_gate::{ReadGate, start_read_gate};
use crate::standby_room::maintain_standby_room;
use crate::submission::register_submission_handler;
use crate::workers::Workers;
use crate::{
    AuthorityView, ControlReceipt, PeerServices, RevocationReport, StationConfig, StationCounters,
    StationKeys, StationStatus,
};
use crate::{ClientId, Submitter};

/// What a station node is built from.
pub struct StationParts {
    /// The station's settings.
    pub config: StationConfig,
    /// The settings of its Raft replica.
    pub consensus: ConsensusConfig,
    /// The newest station key that this node has.
    pub keys: StationKeys,
    /// The node's ledgers, which share one evidence cache. Only the station writes `governed`.
    pub ledgers: Ledgers,
    /// The damage for which `Ledger::open_or_substitute` returned an empty governed ledger, if any.
    pub governed_corruption: Option<String>,
    /// The transport, on which the station registers its handlers.
    pub transport: Transport,
}

/// One node of an organization's station. Every method works on any node.
#[derive(Clone)]
pub struct Station {
    pub(crate) node: Arc<Node>,
    tasks: Arc<Mutex<JoinSet<()>>>,
}

/// Lifecycle and state.
impl Station {
    /// Starts the replica and the station's tasks. It does not wait for a leader.
    pub async fn start(parts: StationParts) -> Result<Self, ConsensusError> {
        let StationParts { config, consensus, keys, ledgers, governed_corruption, transport } =
            parts;
        let organization = keys.identity.genesis.compute_id();
        let (shared_state, counters) =
            (Arc::new(SharedState::new(organization)), Arc::<Counters>::default());
        let worker_count = config.get_worker_count();
        let workers = Workers::new("station-worker", worker_count);
        let head_log = config.head_log_path.as_ref();
        let head_log = head_log.map(|path| HeadLog::open(path, consensus.is_restored));
        let head_log = Arc::new(head_log.unwrap_or_default());
        let read_gate = Arc::new(ReadGate::load(&consensus)?);
        let machine = Machine::open(
            ledgers.governed.clone(),
            head_log.clone(),
            read_gate.clone(),
            shared_state.clone(),
            counters.clone(),
            (config.core_count > 2).then(|| workers.clone()),
            governed_corruption,
        )?;
        let preserved_directory = realmlog_consensus::get_preserved_directory(&consensus.directory);
        let (clock, disk) = (consensus.clock.clone(), consensus.disk.clone());
        let (consensus, proposer) =
            Consensus::start_on_transport(consensus, &transport, machine).await?;
        let node = Arc::new(Node {
            organization,
            shared_state,
            clock,
            disk,
            consensus,
            proposer,
            transport,
            evidence: ledgers.governed.get_evidence_cache().clone(),
            disk_shares: ledgers.governed.create_disk_shares(),
            ledgers,
            keys: KeyRing::new(keys),
            peers: OnceLock::new(),
            inbox: Inbox::new(counters.clone()),
            workers,
            backlog_workers: Workers::new("station-backlog", worker_count)
                .with_priority(realmlog_ledger::ThreadPriority::Background),
            auxiliary_workers: Workers::new("station-aux", 2),
            removal_pacer: Default::default(),
            revoked_signers: Default::default(),
            sibling_states: Default::default(),
            follower_budget: Budget::new(config.max_queued_bytes),
            control_limits: Default::default(),
            notices: Default::default(),
            maintenance: Default::default(),
            read_gate,
            replacement_check: Default::default(),
            generations: Generations::new(head_log),
            counters,
            config,
        });
        register_handlers(&node);
        let mut tasks = JoinSet::new();
        crate::pipeline::register_state_handler(&node);
        tasks.spawn(run_sequencer(node.clone()));
        tasks.spawn(run_notice_sender(node.clone()));
        tasks.spawn(maintain_standby_room(node.clone()));
        tasks.spawn(crate::preserved_files::repeat_erasure(node.clone(), preserved_directory));
        start_maintenance(&node, &mut tasks);
        start_generations(&node, &mut tasks);
        start_read_gate(&node, &mut tasks);
        Ok(Self { node, tasks: Arc::new(Mutex::new(tasks)) })
    }

    /// Connects the station to the federation layer. Only the first call has an effect.
    pub fn set_peer_services(&self, services: Arc<dyn PeerServices>) {
        self.node.peers.get_or_init(|| services);
        self.node.maintenance.request_work();
    }

    /// Hands over leadership, writes a checkpoint, and answers what is still queued `unknown`.
    pub async fn shutdown(&self) {
        self.node.consensus.shut_down().await;
        let mut tasks = std::mem::take(&mut *self.tasks.lock());
        tasks.shutdown().await;
        self.node.end_delegation().await;
    }

    /// Returns the id of this station's organization.
    pub fn get_organization(&self) -> OrganizationId {
        self.node.organization
    }

    /// Returns the Raft replica, for membership changes and its status.
    pub fn get_consensus(&self) -> &Consensus {
        &self.node.consensus
    }

    /// Returns this node's applied state.
    pub fn get_status(&self) -> StationStatus {
        self.node.get_status()
    }

    /// Returns this node's counters.
    pub fn get_counters(&self) -> StationCounters {
        self.node.counters.take_snapshot()
    }

    /// Returns whether this node leads.
    pub fn is_leader(&self) -> bool {
        self.node.is_leader()
    }
}

/// Writes.
impl Station {
    /// Returns one outcome per submission, in order. Those of one realm commit in that order.
    /// Every transient failure is [`Outcome::Unknown`].
    pub async fn submit(&self, client: ClientId, submissions: Vec<Submission>) -> Vec<Outcome> {
        let outcomes = self.node.submit(client, submissions).await;
        self.node.counters.record_outcomes(&outcomes);
        outcomes
    }

    /// Creates the handle through which one connection submits without a task per request.
    /// `handle_outcomes` gets each request's token and outcomes on any thread, and must not block.
    pub fn create_submitter(
        &self,
        client: ClientId,
        handle_outcomes: impl Fn(usize, &[Outcome]) + Send + Sync + 'static,
    ) -> Submitter {
        Submitter::new(self.node.clone(), client, handle_outcomes)
    }

    /// Commits grants and revocations, and returns one result per event. A repeated action returns
    /// its first commit. On return this node has applied them.
    pub async fn submit_control(
        &self,
        client: ClientId,
        events: Vec<SignedControlEvent>,
    ) -> Vec<Result<ControlReceipt, Rejection>> {
        let event_count = events.len();
        let results = self.node.submit_control_events(client, events);
        results.await.unwrap_or_else(|rejection| vec![Err(rejection); event_count])
    }

    /// Replicates values of up to 1 KiB. The first value of a key stays. On return this node has
    /// applied them.
    pub async fn write_annotations(&self, annotations: Vec<Annotation>) -> Result<(), Rejection> {
        self.node.wait_for_replacement_check().await?;
        self.node.write_annotations(annotations).await?;
        self.node.wait_for_replacement_check().await
    }

    /// Has the station of each partner organization store every revocation committed so far, and
    /// reports which did so within `timeout`.
    pub async fn wait_for_revocation_push(
        &self,
        timeout: Duration,
    ) -> Result<RevocationReport, Rejection> {
        let timeout_ms = u32::try_from(timeout.as_millis()).unwrap_or(u32::MAX);
        self.node.call_leader(LeaderRequest::PushRevocations { timeout_ms }).await
    }

    /// Lists the partners that `report` omits because they are withdrawn and denied.
    pub fn list_omitted_partners(&self, report: &RevocationReport) -> Vec<OrganizationId> {
        self.node.list_omitted_partners(report)
    }
}

/// Reads. Call [`Station::read_authority`] first to make the others linearizable.
impl Station {
    /// Waits for a read barrier begun after this call. Concurrent callers share one.
    pub async fn read_authority(&self) -> Result<AuthorityView, Rejection> {
        self.node.read_authority().await
    }

    /// Calls `read` on the applied control realm. `read` must not call this station.
    pub fn read_control_state<R>(&self, read: impl FnOnce(&ControlState) -> R) -> R {
        read(&self.node.read_state().control)
    }

    /// Subscribes to the length of this organization's revocation log.
    pub fn watch_revocation_count(&self) -> watch::Receiver<u64> {
        self.node.shared_state.revocation_count.subscribe()
    }

    /// Returns the delegation chain of a bundle that this node stores.
    pub fn resolve_bundle(
        &self,
        evidence_id: &EvidenceId,
    ) -> Result<Arc<VerifiedBundle>, Rejection> {
        self.node.load_evidence(evidence_id)?;
        self.node.evidence.get_bundle(evidence_id).map_err(convert_check_error)
    }

    /// Returns whether this station has learned of a revocation that ends the grant of `bundle`.
    pub fn is_known_revoked(&self, bundle: &VerifiedBundle) -> Result<bool, Rejection> {
        self.node.is_known_revoked(bundle)
    }

    /// Returns the bundle id of one of this organization's grants.
    pub fn find_credential_id(&self, grant_id: &GrantId) -> Result<Option<EvidenceId>, Rejection> {
        self.node.find_credential_id(grant_id)
    }

    /// Returns the bundle that the holder of a grant keeps as its credential.
    pub fn load_credential(&self, evidence_id: &EvidenceId) -> Result<EvidenceBundle, Rejection> {
        self.node.load_credential(evidence_id)
    }

    /// Returns the value that [`Station::write_annotations`] stored under `key`.
    pub fn read_annotation(&self, key: &Hash) -> Result<Option<Bytes>, Rejection> {
        RecordKey::Annotation(*key)
            .read_value(&self.node.ledgers.governed)
            .map_err(convert_ledger_error)
    }

    /// Signs the hashes of applied commits of the governed ledger. Returns `None` while this
    /// replica must not sign.
    pub fn certify_commits(&self, commit_hashes: &[Hash]) -> Option<Vec<CommitCertificate>> {
        self.node.sign_leaves(commit_hashes).ok()
    }
}

/// Keys, transfers and recovery.
impl Station {
    /// Returns the identity of the newest station key on this node.
    pub fn get_installed_identity(&self) -> StationIdentity {
        self.node.keys.get_newest_identity()
    }

    /// Checks, without changing anything, that [`Station::install_keys`] would accept `keys`.
    pub fn check_new_keys(&self, keys: &StationKeys) -> Result<(), Rejection> {
        self.node.check_new_keys(keys)
    }

    /// Gives this node a key of a higher epoch, which the caller has stored durably. The epoch
    /// commits once the leader has the key, and nodes without it are then disconnected.
    pub fn install_keys(&self, keys: StationKeys) -> Result<(), Rejection> {
        self.node.install_keys(keys)
    }

    /// Signs this station's consent to become the next station of `realm`.
    pub async fn accept_transfer(&self, realm: RealmId) -> Result<Transfer, Rejection> {
        // A leader of version 0.3.0 would sign without this check.
        self.node.find_accepted_tenure(realm).await?;
        self.node.call_leader(LeaderRequest::AcceptTransfer(realm)).await
    }

    /// Reports a verified certificate of this organization for a commit that this node lacks. If
    /// the whole station lacks it, the station halts.
    pub fn report_peer_ahead(&self, realm: RealmId, commit_number: u64, key_epoch: KeyEpoch) {
        self.node.report_peer_ahead(realm, commit_number, key_epoch);
    }

    /// Halts the station, so that `new_key_epoch` starts a recovery from its peers. A station
    /// without a leader is first formed again from `voters`, which must all be running.
    pub async fn declare_data_loss(
        &self,
        voters: &[NodeIndex],
        new_key_epoch: KeyEpoch,
    ) -> Result<(), Rejection> {
        self.node.declare_data_loss(voters, new_key_epoch).await
    }

    /// Lets a recovering station sign although some organizations have not reported. Their realms
    /// stay closed to commits, and revocations known only to them are not in force until they do.
    pub async fn skip_unreachable_organizations(&self) -> Result<(), Rejection> {
        self.node.call_leader(LeaderRequest::SkipUnreachableOrganizations).await
    }
}

fn register_handlers(node: &Arc<Node>) {
    register_submission_handler(node);
    register_leader_handler(node);
    register_intake(node);
    register_notice_handler(node);
    crate::catch_up_check::register_catch_up_check(node);
    for ledger in [&node.ledgers.governed, &node.ledgers.mirror] {
        let weak_node = Arc::downgrade(node);
        ledger.set_retention_clock(Box::new(move || {
            weak_node.upgrade()?.consensus.compute_time_bounds()
        }));
    }
    let weak_node = Arc::downgrade(node);
    node.ledgers.governed.set_failure_handler(Box::new(move |failure| match weak_node.upgrade() {
        Some(node) if failure.is_corruption => node.consensus.report_corruption(&failure.reason),
        Some(node) => node.consensus.report_storage_failure(&failure.reason),
        None => {}
    }));
    let weak_node = Arc::downgrade(node);
    node.ledgers.governed.set_damage_handler(Box::new(move || {
        if let Some(node) = weak_node.upgrade() {
            node.consensus.report_read_damage();
        }
    }));
}
