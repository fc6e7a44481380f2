//! The public handle of a node's federation layer.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::BoxFuture;
use realmlog_core::EvidenceCache;
use realmlog_ledger::{
    AppliedBatch, CertifiedCommit, CommitId, Fork, LateTransfer, Ledgers, RealmHead,
    RedactionChain, RepairScope, ThreadPriority, UnconfirmedTakeover,
};
use realmlog_protocol::{
    Body, CommitCertificate, CommitHeader, Cursor, Entry, ErrorCode, EvidenceId, Hash, KeyEpoch,
    OrganizationId, RealmId, Rejection, Resume, Signed, Timestamp,
};
use realmlog_transport::{Link, NodeId, Transport};

use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::intake::Input;
use crate::key_epochs::KeyEpochs;
use crate::wire::{CommitReference, EvidenceRequest, MisbehaviourProof};
use crate::workers::WorkerPool;
use crate::{FederationConfig, FederationCounters, FederationStatus, RealmCondition};

/// The longest that [`Federation::fetch_evidence`] takes.
const EVIDENCE_FETCH_TIMEOUT: Duration = Duration::from_secs(60);

/// What the federation layer needs from the node's station.
pub trait StationLink: Send + Sync + 'static {
    /// Certifies commits of the governed ledger with one batch signature, in order. Returns `None`
    /// if this replica must not sign. It is called on followers too, with no ledger lock held.
    fn certify_commits(&self, commit_hashes: &[Hash]) -> Option<Vec<CommitCertificate>>;

    /// Returns whether the replicated state records that this station has ended a tenure with the
    /// commit `commit_hash`. The record outlives the node's copy of the realm.
    fn has_transfer_record(&self, commit_hash: &Hash) -> bool;

    /// Notes durably that commit `number` of `realm` exists, for which the mirror has no room.
    fn record_missed_commit(&self, _realm: RealmId, _number: u64) {}

    /// Returns the key epoch in the replicated state of this node, which may have installed a later key.
    fn get_committed_key_epoch(&self) -> Option<KeyEpoch>;

    /// Returns the last commit number of each realm that the station has released after a transfer.
    fn list_released_realms(&self) -> BTreeMap<RealmId, u64>;

    /// Reports a verified certificate of the own organization for a commit that the governed
    /// ledger lacks.
    fn report_peer_ahead(&self, realm: RealmId, commit_number: u64, key_epoch: KeyEpoch);

    /// Returns the number of the last commit of `realm` that precedes every loss, if the station may
    /// have lost commits of that realm and has not transferred it since.
    fn find_last_kept_commit(&self, realm: &RealmId) -> Option<u64>;

    /// Returns the commit time through which the station's last backup has every commit, or zero without one.
    fn read_backup_time(&self) -> realmlog_protocol::Timestamp {
        0
    }

    /// Returns a lower bound of the commits in the last backup or the archive, for the realms whose commit
    /// times may not show what it has.
    fn list_backup_commit_counts(&self) -> BTreeMap<RealmId, u64> {
        BTreeMap::new()
    }

    /// Returns whether every node of this organization decodes a commit with a succession.
    fn has_succession_support(&self) -> bool;

    /// Returns the headers of the station's successions in `realm`, oldest first, also after a release.
    fn list_succession_headers(&self, realm: RealmId) -> Result<Vec<CommitHeader>, Rejection>;

    /// Lists the transfers that [`Self::record_late_transfer`] has replicated.
    fn list_late_transfers(&self) -> Vec<(RealmId, LateTransfer)>;

    /// Replicates a verified transfer in lost commits of the governed `realm`, which stops it.
    fn record_late_transfer(
        &self,
        realm: RealmId,
        transfer: LateTransfer,
    ) -> BoxFuture<'_, Result<(), Rejection>>;

    /// Returns `None` if no recovery concerns `realm`, and otherwise whether its claims are unsettled.
    /// While they are, only the recovery writes to its mirror.
    fn is_collecting_claims(&self, realm: &RealmId) -> Option<bool>;

    /// Returns whether the governed log of `realm` is the start of an import, which has not reached the
    /// end of the tenure that the station has released.
    fn is_importing_return(&self, realm: &RealmId) -> bool;

    /// Stores the directory durably, which keeps the earlier keys of each peer retired after a
    /// restart. Returns `false` if this node must not report to another station's recovery yet.
    fn prepare_report(&self) -> BoxFuture<'_, bool>;

    /// Returns the key epochs that can have signed the commits lost before the last recovery, if that
    /// has ended without a report of `peer` although the consortium had admitted it.
    fn find_unreported_key_epochs(&self, peer: &OrganizationId) -> Option<Range<KeyEpoch>>;

    /// Replicates a verified fork of the governed `realm`, which only `new_station` may continue.
    fn record_fork(
        &self,
        realm: RealmId,
        new_station: OrganizationId,
    ) -> BoxFuture<'_, Result<(), Rejection>>;
}

/// One node's federation layer. Clones share it.
#[derive(Clone)]
pub struct Federation(Arc<Context>);

impl Federation {
    /// Loads stored state and registers with `ledgers` and `transport`. Call it inside a runtime
    /// and before `transport` starts.
    pub fn new(
        config: FederationConfig,
        ledgers: Ledgers,
        evidence_cache: Arc<EvidenceCache>,
        transport: Transport,
    ) -> Result<Self> {
        let context = Arc::new(Context {
            organization: transport.local_node().organization,
            workers: WorkerPool::new(config.replay_thread_count, ThreadPriority::Background),
            relay_workers: WorkerPool::new(config.replay_thread_count, ThreadPriority::Delivery),
            key_epochs: KeyEpochs(transport.directory().clone()),
            evidence_shares: ledgers.mirror.create_disk_shares(),
            station_shares: crate::dropping::StationShares::new(&ledgers),
            outbound: crate::outbound::Outbound::new(config.relay),
            config,
            ledgers,
            evidence_cache,
            transport,
            station: OnceLock::new(),
            runtime: tokio::runtime::Handle::current(),
            shutdown: Default::default(),
            counters: Default::default(),
            topology: Default::default(),
            policy: Default::default(),
            inbound: Default::default(),
            initial_heads: Default::default(),
            intake: Default::default(),
            siblings: Default::default(),
            catch_up: Default::default(),
            page_budgets: Default::default(),
            refusals: Default::default(),
            evidence_source: Default::default(),
            evidence_pools: Default::default(),
            evidence_fetcher: Default::default(),
            body_repairs: Default::default(),
            early_bodies: Default::default(),
            final_transfers: Default::default(),
            dropping: Default::default(),
            erasures: Default::default(),
            incidents: Default::default(),
            succession_support: Default::default(),
            sync_request: Default::default(),
            realm_added: Default::default(),
            recovery_lock: Default::default(),
            collecting_realms: Default::default(),
        });
        context.load_incidents()?;
        context.load_policy_state();
        context.enforce_byte_quota();
        context.register_handlers();
        context.start_announcing_succession_support();
        context.register_erasure_handler();
        context.register_stored_bodies_handler();
        context.enable_dropping()?;
        context.register_successor_handler();
        register_listeners(&context);
        context.refresh_topology();
        for head in context.ledgers.mirror.list_heads() {
            context.schedule_body_repair(head.realm);
        }
        context.spawn_task(context.clone().run_intake());
        context.start_publisher();
        context.spawn_task(context.clone().run_maintenance());
        context.spawn_task(context.clone().run_mirror_repair());
        context.spawn_task(context.clone().watch_directory());
        context.spawn_task(context.clone().refresh_transfer_certificates());
        context.spawn_task(context.clone().sync_mirror_on_request());
        Ok(Self(context))
    }

    /// Connects the station. Until then governed commits are announced but not certified.
    pub fn start(&self, station: Arc<dyn StationLink>) {
        let _ = self.0.station.set(station);
        self.0.initial_heads.record_start();
    }

    /// Returns whether every node of `organization` is known to decode a commit with a succession.
    pub fn has_succession_support(&self, organization: &OrganizationId) -> bool {
        self.0.has_succession_support(organization)
    }

    /// Lists the connected organizations that cannot decode a succession, each with the realms in which
    /// it waits before one.
    pub fn list_members_awaiting_upgrade(&self) -> Vec<(OrganizationId, Vec<RealmId>)> {
        self.0.list_members_awaiting_upgrade()
    }

    /// Ends all tasks.
    pub fn shutdown(&self) {
        self.0.shutdown.cancel();
        self.0.close_intake();
        self.0.store_pauses();
    }

    /// Returns once the mirror holds every commit that the gateway has copied to this node. A busy
    /// follower applies copies only once per second, so call this before serving a client's read.
    pub async fn prepare_for_read(&self) {
        self.0.send_intake_input(Input::Read);
        self.0.apply_received_copies().await;
    }

    /// Waits until a restarted node has caught up in `realm`, or in all realms if it is `None`.
    /// Fails with `replica_behind` after 3 s. A deferred pull of `realm` starts, since it has a reader.
    pub async fn wait_for_initial_heads(&self, realm: Option<&RealmId>) -> Result<(), Rejection> {
        realm.inspect(|realm| self.0.catch_up.end_deferral(realm));
        self.0.wait_for_initial_heads(realm).await
    }

    /// Makes a follower apply copies at once while `has_waiting_readers` returns true.
    pub fn set_reader_probe(&self, has_waiting_readers: impl Fn() -> bool + Send + Sync + 'static) {
        let _ = self.0.intake.subscriber_probe.set(Box::new(has_waiting_readers));
    }

    /// Pushes the evidence of admitted events to the station and members of their realms, once per
    /// organization. Each use is a realm, and an entry's bundle, certificate and revocation hash.
    pub fn push_evidence_for_realms(&self, uses: &[(RealmId, [EvidenceId; 3])]) {
        self.0.push_evidence_for_realms(uses);
    }

    /// Queues the part of the closures of `ids` that `peer` has not been sent, at high priority.
    pub fn push_evidence(&self, peer: OrganizationId, ids: &[EvidenceId]) {
        self.0.push_evidence(peer, ids);
    }

    /// Verifies and stores the pushed evidence that may include `ids`, which the station lacks.
    pub fn store_pushed_evidence(&self, ids: &[EvidenceId]) {
        self.0.store_pushes_of(ids);
    }

    /// Returns once the evidence cache has a verdict on each of `ids`, fetching from `peer` what
    /// neither ledger holds. Valid objects are then in the mirror ledger.
    pub async fn fetch_evidence(&self, peer: OrganizationId, ids: Vec<EvidenceId>) -> Result<()> {
        let requests = ids.iter().map(|id| EvidenceRequest::new(*id, None)).collect();
        let mut sources = vec![Link::Organization(peer)];
        sources.extend(self.0.list_sibling_links());
        let resolution = self.0.resolve_evidence(requests, &[], &sources, None);
        let result = tokio::time::timeout(EVIDENCE_FETCH_TIMEOUT, resolution).await;
        result.map_err(|_| FederationError::EvidenceUnavailable(ids[0]))?.map(drop)
    }

    /// Returns the organizations that share a realm with this one, or did since the node started.
    pub fn list_partner_organizations(&self) -> Vec<OrganizationId> {
        self.0.topology.list_organizations()
    }

    /// Returns the station of `realm`, and the number of other organizations that receive it.
    pub fn count_receivers(&self, realm: &RealmId) -> Option<(OrganizationId, usize)> {
        let audience = self.0.topology.get_audience(realm)?;
        Some((audience.station, audience.organizations.len()))
    }

    /// Returns whether the mirror policy refuses the realms of `station`.
    pub fn is_station_denied(&self, station: &OrganizationId) -> bool {
        self.0.config.mirror_policy.find_station_exclusion(station).is_some()
    }

    /// Returns the number of the last commit of this station's tenures in each realm at `link`.
    pub async fn fetch_mirrored_heads(&self, link: Link) -> Result<Vec<(RealmId, u64)>> {
        self.0.fetch_mirrored_heads(link).await
    }

    /// Returns the uncertified hash of commit `number` at `link`. Fails for a node of version 0.3.0.
    pub async fn fetch_commit_hash(&self, link: Link, realm: RealmId, number: u64) -> Result<Hash> {
        self.0.fetch_commit_hash(link, realm, number).await
    }

    /// Returns whether the node at `link` answers with any certificate of `transfer`.
    pub async fn has_transfer_certificate(
        &self,
        link: Link,
        realm: RealmId,
        transfer: CommitId,
    ) -> Result<bool> {
        self.0.has_transfer_certificate(link, realm, transfer).await
    }

    /// Returns commit `number` of the log at `link`, with the key that has certified it.
    pub async fn fetch_certified_commit(
        &self,
        link: Link,
        realm: RealmId,
        number: u64,
    ) -> Result<CertifiedCommit> {
        self.0.fetch_certified_commit(link, realm, number).await
    }

    /// Returns how the log at `link` that ends with `last` conflicts with this node's, if it does.
    pub async fn find_fork(
        &self,
        link: Link,
        realm: RealmId,
        last: CommitId,
    ) -> Result<Option<Fork>> {
        self.0.find_fork(link, realm, last).await
    }

    /// Extends the mirror through commit `number` at `link`, with evidence and bodies. Stops before
    /// commits that the node has dropped, or that only own keys below `min_key_epoch` certify.
    pub async fn copy_lost_commits(
        &self,
        link: Link,
        realm: RealmId,
        number: u64,
        min_key_epoch: KeyEpoch,
    ) -> Result<Option<UnconfirmedTakeover>> {
        self.0.copy_lost_commits(link, realm, number, min_key_epoch).await
    }

    /// Empties the mirror of `realm`, once a dry run has verified the log at `link` through `commit`.
    pub async fn drop_outranked_mirror(
        &self,
        link: Link,
        realm: RealmId,
        commit: CommitId,
    ) -> Result<()> {
        self.0.drop_outranked_mirror(link, realm, commit).await
    }

    /// Shows the node at `link` that its log through commit `number` conflicts with this station's,
    /// if it does, as soon as the station signs.
    pub async fn answer_conflicting_claim(
        &self,
        link: Link,
        realm: RealmId,
        number: u64,
        min_key_epoch: KeyEpoch,
    ) -> Result<()> {
        self.0.answer_conflicting_claim(link, realm, number, min_key_epoch).await
    }

    /// Returns the valid ones of a page of the redactions that `node` holds of the closed, governed `realm`.
    pub async fn request_closed_redactions(
        &self,
        node: NodeId,
        realm: RealmId,
        first_index: u64,
    ) -> Result<Vec<Entry>> {
        self.0.request_member_redactions(node, realm, first_index).await
    }

    /// Starts fetching redactions of the closed `realm` from siblings and members, until the mirror
    /// has those of `expected`. Does nothing while the realm's station is connected.
    pub fn request_lost_redactions(&self, realm: RealmId, expected: RedactionChain) {
        self.0.request_lost_redactions(realm, expected);
    }

    /// Returns `Ok` once each body of `realm` to which this organization is entitled is in the
    /// mirror, is redacted, or has been denied by its station during this call. After a transfer to
    /// it, it is entitled to all of them.
    pub async fn complete_bodies(&self, realm: RealmId) -> Result<()> {
        self.0
            .repair_bodies_in_scope(realm, RepairScope::All, self.0.list_body_sources(&realm))
            .await
    }

    /// Like [`Self::request_bodies`], from a node that governs the mirror's last commit of `realm`.
    pub async fn request_station_bodies(
        &self,
        realm: RealmId,
        cursors: &[Cursor],
    ) -> Result<Vec<Option<Body>>> {
        self.0.request_station_bodies(realm, cursors).await
    }

    /// Returns what `source` holds at each of the first `cursors`, at least one, without checking it.
    pub async fn request_bodies(
        &self,
        source: Link,
        realm: RealmId,
        cursors: &[Cursor],
    ) -> Result<Vec<Option<Body>>> {
        self.0.request_bodies(source, realm, cursors).await
    }

    /// Like [`Self::request_bodies`], for what `node` stores of a realm that commit `transfer_number` has
    /// transferred to this station.
    pub async fn request_stored_bodies(
        &self,
        node: NodeId,
        realm: RealmId,
        transfer_number: u64,
        cursors: &[Cursor],
    ) -> Result<Vec<Option<Body>>> {
        self.0
            .request_stored_bodies(
                node,
                CommitReference { realm, number: transfer_number },
                cursors,
            )
            .await
    }

    /// Copies to the mirror the bodies of `realm` that it lacks and the governed ledger holds.
    pub async fn copy_governed_bodies(&self, realm: RealmId) -> Result<()> {
        self.0.copy_governed_bodies(realm).await
    }

    /// Tells the connected nodes what the station's last backup has.
    pub fn announce_backup(&self) {
        self.0.send_dropping_summaries(&self.0.transport.list_sessions());
    }

    /// Returns whether the station may release the realm whose governed head is its `transfer`,
    /// although the mirror has no later commit.
    pub async fn prepare_release(&self, transfer: RealmHead) -> Result<bool> {
        self.0.prepare_release(transfer).await
    }

    /// Removes the mirror's bodies of the governed realms, and of the `released_realms`, that this
    /// organization has left by transferring them.
    pub fn drop_final_copies(&self, released_realms: &[RealmId]) -> Result<()> {
        self.0.drop_final_copies(released_realms)
    }

    /// Returns the commit time before which the stations of the mirrored `realm` have expired its messages.
    pub fn find_expiry_cutoff(&self, realm: &RealmId) -> Timestamp {
        self.0.find_expiry_cutoff(realm)
    }

    /// Verifies `resume`, stores it and passes it to the siblings and the realm's members.
    pub fn submit_resume(&self, resume: Signed<Resume>) -> Result<()> {
        self.0.apply_resume(resume)
    }

    /// Returns the stored proof of each realm that has one.
    pub fn list_proofs(&self) -> Vec<(RealmId, Arc<MisbehaviourProof>)> {
        self.0.incidents.list_proofs()
    }

    /// Returns `None` if `realm` is neither stopped nor known to be behind.
    pub fn get_realm_condition(&self, realm: &RealmId) -> Option<RealmCondition> {
        self.0.get_realm_condition(realm)
    }

    /// Lists the realms for which a source claims commits that the mirror lacks.
    pub fn list_lagging_realms(&self) -> Vec<RealmId> {
        self.0.list_lagging_realms()
    }

    /// Lists the realms that a credible source holds further, each with its claimed commit count.
    pub fn list_claimed_commit_counts(&self) -> Vec<(RealmId, u64)> {
        self.0.list_claimed_commit_counts()
    }

    /// Lists the realms whose last attempt to fetch missing bodies failed, with the cause.
    pub fn list_body_failures(&self) -> Vec<(RealmId, String)> {
        self.0.list_body_failures()
    }

    /// Returns whether the mirror policy refuses `realm`, also during a replay that can end the refusal.
    pub fn is_refused_by_policy(&self, realm: &RealmId) -> bool {
        self.0.is_refused_by_policy(realm)
    }

    /// Fails if this node accepts no more commits of `realm`.
    pub fn check_realm(&self, realm: &RealmId) -> Result<(), Rejection> {
        let Some(condition) = self.0.get_reported_stop_condition(realm) else { return Ok(()) };
        let code = match condition {
            RealmCondition::Quarantined { .. } => ErrorCode::Quarantined,
            RealmCondition::Diverged { .. } => ErrorCode::Diverged,
            RealmCondition::UpgradeRequired { .. } => ErrorCode::UpgradeRequired,
            RealmCondition::RefusedByPolicy { .. } => ErrorCode::Forbidden,
            RealmCondition::CatchingUp { .. } => ErrorCode::ReplicaBehind,
        };
        Err(Rejection::new(code, format!("realm {realm} {condition}")))
    }

    /// Fails if this node has refused commits of `realm`, which may have redactions and removals,
    /// because its disk budget or the station's share of it is used up.
    pub fn check_disk_share(&self, realm: &RealmId) -> Result<(), Rejection> {
        let Some(condition) = self.0.get_space_condition(realm) else { return Ok(()) };
        Err(Rejection::new(ErrorCode::ReplicaBehind, format!("realm {realm} {condition}")))
    }

    /// Returns what the commits of `realm` that this node has no room for have changed for `member`.
    pub fn get_scanned_view(
        &self,
        realm: &RealmId,
        member: &realmlog_protocol::Identity,
    ) -> Option<realmlog_ledger::ScannedView> {
        self.0.get_scanned_view(realm, member)
    }

    /// Returns the last commit of `realm` that this node has read and has no room for.
    pub fn find_scanned_head(&self, realm: &RealmId) -> Option<realmlog_ledger::RealmHead> {
        self.0.find_scanned_head(realm)
    }

    /// Returns the station to which commits that this node has no room for have transferred `realm`.
    pub fn find_scanned_station(&self, realm: &RealmId) -> Option<OrganizationId> {
        self.0.find_scanned_station(realm)
    }

    /// Returns the stopped and lagging realms, and the peers.
    pub fn get_status(&self) -> FederationStatus {
        self.0.build_status()
    }

    /// Returns the totals since this process started.
    pub fn get_counters(&self) -> FederationCounters {
        self.0.counters.take_snapshot()
    }
}

fn register_listeners(context: &Arc<Context>) {
    let build_listener = |handle_batch: fn(&Arc<Context>, &Arc<AppliedBatch>)| {
        let weak_context = Arc::downgrade(context);
        Arc::new(move |batch: &Arc<AppliedBatch>| {
            if let Some(context) = weak_context.upgrade() {
                handle_batch(&context, batch);
            }
        })
    };
    context
        .ledgers
        .governed
        .add_listener(build_listener(|context, batch| context.handle_governed_batch(batch)));
    context.ledgers.mirror.add_listener(build_listener(|context, batch| {
        context.forget_outdated_blocks(batch);
        context.record_batch_growth(batch);
        context.update_topology(batch);
        context.schedule_body_repairs(batch);
    }));
}
