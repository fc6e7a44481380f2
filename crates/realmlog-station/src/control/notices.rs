//! Pushes revocations and key rotations to the stations of partner organizations, and takes theirs.
//!
//! A notice is one signed checkpoint. It only shortens the time for which events that were
//! admitted before a revocation can still commit: promise P5 does not depend on its delivery.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use futures::future::join_all;
use parking_lot::Mutex;
use realmlog_core::{RealmState, VerifiedCheckpoint, is_bug_planted};
use realmlog_protocol::{
    AuthorityCheckpoint, KeyEpoch, KeyStanding, OrganizationId, Rejection, decode, encode, reject,
    require,
};
use realmlog_store::disk::WriteClass;
use realmlog_transport::{Channel, Frame, Handler, Link, Priority, Responder, Session, SessionId};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::long_revocation_logs::ReplicationLocks;
use crate::budget::Budget;
use crate::errors::convert_check_error;
use crate::machine::{Proposal, Recovery, SignedCheckpoint, compute_rank};
use crate::node::Node;
use crate::replication::EvidenceCollector;

/// A notice that is sent as a request is answered once it is durable at the receiver.
const NOTICE_CHANNEL: Channel = Channel::new(19, Priority::High);
/// Notices that may wait for their evidence or their proposal, shared fairly by organizations.
const MAX_NOTICES_IN_PROGRESS: usize = 4096;
/// A notice with more new revocations gets its own proposal, so that it delays no cycle.
const MAX_DEFERRED_REVOCATIONS: u64 = 256;
/// The most bytes of a revocation entry in the Raft log and in the ledger, with its index entry.
const REVOCATION_BYTES: u64 = 280;
const MAX_PENDING_DURATION: Duration = Duration::from_millis(100);
const MAX_RETRY_COUNT: u32 = 8;
const MAX_NOTICE_BYTES: usize = 512;
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// Which partner organizations have stored this organization's revocation log.
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize
)]
pub struct RevocationReport {
    /// Their stations hold the log on a majority, and refuse events under its grants.
    pub stored: Vec<OrganizationId>,
    /// They did not confirm in time. They get the log when they reconnect.
    pub unreachable: Vec<OrganizationId>,
}

pub(crate) struct Notices {
    /// Received checkpoints that go into the next proposal of entries, ahead of the entries.
    pending_checkpoints: Mutex<HashMap<OrganizationId, (VerifiedCheckpoint, SignedCheckpoint)>>,
    /// Held by the one notice that proposes all pending checkpoints. Collecting their evidence once
    /// per notice would keep a leader that has thousands of notices from ever running Raft again.
    proposal_lock: tokio::sync::Mutex<()>,
    budget: Arc<Budget<OrganizationId>>,
    pub(super) replication_locks: ReplicationLocks,
    session_opened: Notify,
    next_review_at: Mutex<Instant>,
}

impl Default for Notices {
    fn default() -> Self {
        Self {
            pending_checkpoints: Mutex::default(),
            proposal_lock: tokio::sync::Mutex::default(),
            budget: Budget::new(MAX_NOTICES_IN_PROGRESS),
            replication_locks: ReplicationLocks::default(),
            session_opened: Notify::new(),
            next_review_at: Mutex::new(Instant::now()),
        }
    }
}

impl Notices {
    /// Returns when to look whether a cycle has proposed a notice that arrives `now`. The notices
    /// of about 50 ms share one wake-up.
    fn schedule_review(&self, now: Instant) -> Instant {
        let mut review_time = self.next_review_at.lock();
        if *review_time < now + MAX_PENDING_DURATION / 2 {
            *review_time = now + MAX_PENDING_DURATION;
        }
        *review_time
    }
}

/// Sends the current checkpoint to each partner when it changes, and again on each new session and
/// after a failed send.
pub(crate) async fn run_notice_sender(node: Arc<Node>) {
    let mut revocation_count = node.shared_state.revocation_count.subscribe();
    let mut mode = node.shared_state.mode.subscribe();
    let mut last_notices = HashMap::<OrganizationId, (SessionId, AuthorityCheckpoint)>::default();
    let mut has_unsent_notice = false;
    loop {
        tokio::select! {
            () = sleep(RETRY_DELAY), if std::mem::take(&mut has_unsent_notice) => {}
            _ = revocation_count.changed() => {}
            _ = mode.changed() => {}
            () = node.notices.session_opened.notified() => {}
        }
        let Some(peers) = node.peers.get().filter(|_| node.is_leader()) else { continue };
        if *revocation_count.borrow() == 0 && mode.borrow().key_epoch == Some(KeyEpoch::default()) {
            continue;
        }
        let Ok(notice) = node.sign_checkpoint() else { continue };
        let (checkpoint, payload, evidence_ids) =
            (*notice.get_checkpoint(), encode(&notice), notice.list_evidence_ids());
        let mut partners = peers.list_partner_organizations();
        partners.retain(|partner| !node.may_hold_lost_revocations(partner));
        for partner in partners {
            let Some(session) = node.transport.get_session(Link::Organization(partner)) else {
                continue;
            };
            if last_notices.get(&partner) == Some(&(session.id(), checkpoint)) {
                continue;
            }
            peers.push_evidence(partner, &evidence_ids);
            if session.send(NOTICE_CHANNEL, &payload).is_ok() {
                last_notices.insert(partner, (session.id(), checkpoint));
                node.counters.notices_sent.add(1);
            } else {
                has_unsent_notice = true;
            }
        }
    }
}

pub(crate) fn register_notice_handler(node: &Arc<Node>) {
    node.transport.register(NOTICE_CHANNEL, Arc::new(NoticeHandler(Arc::downgrade(node))));
}

struct NoticeHandler(Weak<Node>);

impl Handler for NoticeHandler {
    fn handle_frames(&self, session: &Session, frames: Vec<Frame>) {
        let Some(node) = self.0.upgrade() else { return };
        let peer = session.peer().organization;
        for Frame { payload, responder } in frames {
            let payload = Some(payload).filter(|payload| payload.len() <= MAX_NOTICE_BYTES);
            let notice = payload.and_then(|payload| decode::<SignedCheckpoint>(&payload).ok());
            // The session authenticates the notice. Only its issuer ever checks the signature.
            let Some(notice) = notice.filter(|notice| notice.get_checkpoint().organization == peer)
            else {
                continue;
            };
            let Some(reservation) = node.notices.budget.try_reserve(peer, 1) else { continue };
            let node = node.clone();
            tokio::spawn(async move {
                // The evidence of all notices of one tick is then verified in one batch.
                drop(node.transport.ticker().join_tick().await);
                if let Err(rejection) = node.accept_notice(notice, responder).await {
                    tracing::debug!(%peer, %rejection, "a revocation notice was not accepted");
                }
                drop(reservation);
            });
        }
    }

    fn handle_session_up(&self, session: &Session) {
        if let (Link::Organization(_), Some(node)) = (session.link(), self.0.upgrade()) {
            node.notices.session_opened.notify_one();
        }
    }
}

impl Node {
    fn sign_checkpoint(&self) -> Result<SignedCheckpoint, Rejection> {
        let state = self.read_state();
        self.counters.signatures_made.add(1);
        Ok(SignedCheckpoint::sign(&self.get_signer(&state)?.key, state.control.get_checkpoint()))
    }

    /// Returns the applied and the pending checkpoint of `organization`.
    pub fn list_foreign_checkpoints(&self, organization: &OrganizationId) -> Vec<SignedCheckpoint> {
        let pending = self
            .notices
            .pending_checkpoints
            .lock()
            .get(organization)
            .map(|(_, notice)| notice.clone());
        self.read_state()
            .get_foreign_checkpoint(organization)
            .cloned()
            .into_iter()
            .chain(pending)
            .collect()
    }

    /// Retries with backoff, because a sender repeats its notice only on a new session. An evidence
    /// request can time out, and a busy leader can lack a majority for a moment.
    async fn accept_notice(
        self: &Arc<Self>,
        notice: SignedCheckpoint,
        responder: Option<Responder>,
    ) -> Result<(), Rejection> {
        let mut retry_count = 0;
        while let Err(rejection) = self.store_notice(notice.clone(), responder.is_some()).await {
            if !rejection.code.is_retryable() || retry_count == MAX_RETRY_COUNT {
                return Err(rejection);
            }
            sleep(RETRY_DELAY * (1 << retry_count)).await;
            retry_count += 1;
        }
        if let Some(responder) = responder {
            responder.respond(&[]);
        }
        Ok(())
    }

    async fn store_notice(
        self: &Arc<Self>,
        notice: SignedCheckpoint,
        is_awaited: bool,
    ) -> Result<(), Rejection> {
        let checkpoint = *notice.get_checkpoint();
        let (organization, evidence_ids) = (checkpoint.organization, notice.list_evidence_ids());
        require!(
            evidence_ids.iter().all(|id| self.is_evidence_ready(id))
                || self.fetch_evidence(organization, evidence_ids.clone()).await,
            StationUnavailable,
            "organization {organization} has not supplied the evidence of its notice"
        );
        let verified =
            self.evidence.resolve_checkpoint(&checkpoint).map_err(convert_check_error)?;
        require!(
            self.judge_key(verified.get_station()) != KeyStanding::Conflicting,
            CheckpointConflict,
            "the key of the notice is {}",
            KeyStanding::Conflicting
        );
        self.counters.notices_received.add(1);
        {
            let mut pending_checkpoints = self.notices.pending_checkpoints.lock();
            if pending_checkpoints.get(&organization).is_none_or(|(pending, _)| {
                compute_rank(pending) < compute_rank(&verified)
                    || pending.get_station().conflicts_with(verified.get_station())
            }) {
                pending_checkpoints.insert(organization, (verified.clone(), notice.clone()));
            }
        }
        let new_count = self.read_state().count_new_revocations(&checkpoint);
        if is_awaited || new_count > MAX_DEFERRED_REVOCATIONS {
            let priority = self.select_notice_priority(new_count);
            self.replicate_long_log(&checkpoint).await?;
            let mut evidence = EvidenceCollector::default();
            evidence.add_closures(&self.ledgers, evidence_ids)?;
            let proposal = Proposal { checkpoints: vec![notice], ..evidence.into_proposal() };
            self.replicate(proposal, Vec::new(), priority).await?;
        }
        if !is_awaited {
            self.store_pending_checkpoints(&verified).await?;
        }
        Ok(())
    }

    /// Only a short log may use the disk space that is reserved for revocations. A long one passes a
    /// full disk while all of it fits below the room that only erasures may use.
    pub(super) fn select_notice_priority(
        &self,
        revocation_count: u64,
    ) -> realmlog_consensus::Priority {
        let budget = self.ledgers.governed.get_disk_budget();
        let byte_count = revocation_count.saturating_mul(REVOCATION_BYTES);
        if revocation_count <= MAX_DEFERRED_REVOCATIONS {
            realmlog_consensus::Priority::High
        } else if budget.get_used_bytes().saturating_add(byte_count)
            <= budget.get_class_limit(WriteClass::Mirror)
        {
            realmlog_consensus::Priority::Erasure
        } else {
            realmlog_consensus::Priority::Normal
        }
    }

    /// Proposes the pending checkpoints unless a cycle soon does. An idle station would otherwise
    /// hold them only in its leader's memory, and a restored peer could not get them back.
    async fn store_pending_checkpoints(
        &self,
        awaited: &VerifiedCheckpoint,
    ) -> Result<(), Rejection> {
        if is_bug_planted("skip_idle_notice") {
            return Ok(());
        }
        sleep_until(self.notices.schedule_review(Instant::now())).await;
        let _proposal_guard = self.notices.proposal_lock.lock().await;
        loop {
            // Every other pending checkpoint has a call of its own.
            if !self.needs_proposal(awaited) {
                return Ok(());
            }
            self.require_leadership()?;
            let mut evidence = EvidenceCollector::default();
            let checkpoints = self.collect_pending_checkpoints(&mut evidence);
            if checkpoints.is_empty() {
                return Ok(());
            }
            let proposal = Proposal { checkpoints, ..evidence.into_proposal() };
            // Under load this shares a cycle's round, and on a full disk it uses the reserve.
            let result = match self.consensus.get_status().is_disk_full {
                true => {
                    self.replicate(proposal, Vec::new(), realmlog_consensus::Priority::High).await
                }
                false => self.replicate_with_next_cycle(proposal).await,
            };
            if result.is_ok() {
                return Ok(());
            }
            sleep(MAX_PENDING_DURATION).await;
        }
    }

    /// Returns whether the state machine would keep `notice`, and its key still does not conflict.
    fn needs_proposal(&self, notice: &VerifiedCheckpoint) -> bool {
        let conflicts_with_kept = || {
            let organization = notice.get_checkpoint().organization;
            let (_, kept) = self.read_state().get_checkpoint(&organization)?;
            self.load_evidence(&kept.station_certificate).ok()?;
            let kept_key = self.evidence.find_station(&kept.station_certificate)?;
            Some(notice.get_station().conflicts_with(&kept_key))
        };
        let reaches_rank = self.read_state().reaches_rank(notice);
        self.judge_key(notice.get_station()) != KeyStanding::Conflicting
            && (!reaches_rank || conflicts_with_kept() == Some(true))
    }

    /// Returns the received checkpoints that are not yet applied, and adds their evidence.
    pub fn collect_pending_checkpoints(
        &self,
        evidence: &mut EvidenceCollector,
    ) -> Vec<SignedCheckpoint> {
        let mut pending_checkpoints = self.notices.pending_checkpoints.lock();
        if pending_checkpoints.is_empty() {
            return Vec::new();
        }
        pending_checkpoints.retain(|_, (pending, _)| self.needs_proposal(pending));
        let state = self.read_state();
        let mut notices: Vec<_> =
            pending_checkpoints.values().map(|(_, notice)| notice.clone()).collect();
        notices.retain(|notice| {
            state.count_new_revocations(notice.get_checkpoint()) <= MAX_DEFERRED_REVOCATIONS
        });
        drop((state, pending_checkpoints));
        notices.retain(|notice| {
            evidence.add_closures(&self.ledgers, notice.list_evidence_ids()).is_ok()
        });
        notices
    }

    /// Asks every partner's station to store the current checkpoint, for at most `max_duration`.
    pub async fn push_checkpoint_durably(
        &self,
        max_duration: Duration,
    ) -> Result<RevocationReport, Rejection> {
        self.wait_for_authority().await?;
        let (deadline, notice) = (Instant::now() + max_duration, self.sign_checkpoint()?);
        let partners = self.list_possible_partners()?;
        let pushes = partners
            .iter()
            .map(|partner| timeout_at(deadline, self.push_until_stored(*partner, notice.clone())));
        let mut report = RevocationReport::default();
        for (result, partner) in join_all(pushes).await.into_iter().zip(&partners) {
            match result {
                Ok(result) => result.map(|()| report.stored.push(*partner))?,
                Err(_) => report.unreachable.push(*partner),
            }
        }
        if partners.is_empty() {
            self.archive_revocations(deadline).await?;
        }
        Ok(report)
    }

    /// Returns whether both this organization and `organization` are in a realm that is not closed.
    fn shares_realm_with(&self, organization: &OrganizationId) -> bool {
        self.ledgers.list_realms_of_organization(organization).iter().any(|realm| {
            let ledger = self.ledgers.select_ledger(realm);
            ledger.is_some_and(|ledger| {
                ledger.has_current_organization(realm, organization)
                    && ledger.has_current_organization(realm, &self.organization)
                    && ledger.read_membership(realm, RealmState::is_closed) != Some(true)
            })
        })
    }

    /// Lists the withdrawn organizations of this one's open realms that `report` does not name.
    pub fn list_omitted_partners(&self, report: &RevocationReport) -> Vec<OrganizationId> {
        let partners = self.peers.get().map(|peers| peers.list_partner_organizations());
        let mut partners = partners.unwrap_or_default();
        partners.retain(|partner| {
            self.transport.directory().is_peer_withdrawn(partner)
                && !report.stored.contains(partner)
                && !report.unreachable.contains(partner)
                && self.shares_realm_with(partner)
        });
        partners
    }

    /// Returns the partners and the contacted stations, or every other organization while this node
    /// may have lost a realm.
    fn list_possible_partners(&self) -> Result<BTreeSet<OrganizationId>, Rejection> {
        let has_all_realms = self.has_all_realms();
        let partners = self.peers.get().map(|peers| peers.list_partner_organizations());
        let mut partners = BTreeSet::from_iter(partners.into_iter().flatten());
        let records = self.transport.directory().list_organizations();
        for record in &records {
            partners.extend(self.is_station_contacted(record.id)?.then_some(record.id));
        }
        // The list keeps former partners, and one that is withdrawn can never answer. While it is
        // in an open realm, only the operator can give it up.
        let is_denied = |id| self.peers.get().is_some_and(|peers| peers.is_station_denied(&id));
        partners.retain(|partner| {
            !self.transport.directory().is_peer_withdrawn(partner)
                || (self.shares_realm_with(partner) && !is_denied(*partner))
        });
        if !has_all_realms {
            partners.extend(records.iter().map(|record| record.id));
            partners.remove(&self.organization);
        }
        Ok(partners)
    }

    /// Writes a round to the archive, if there is one. Without partners it holds the only other copy.
    async fn archive_revocations(&self, deadline: Instant) -> Result<(), Rejection> {
        let Some(archive) = self.maintenance.archive.get() else { return Ok(()) };
        let cause = match timeout_at(deadline, self.write_round(archive)).await {
            Ok(Ok(_)) => return Ok(()),
            Ok(Err(rejection)) => rejection.message,
            Err(_) => "the round has not finished in time".to_owned(),
        };
        Err(reject!(StorageUnavailable, "the archive has not stored the revocation: {cause}"))
    }

    /// Returns whether a recovery has yet to fetch the checkpoint that `partner` keeps, which a notice
    /// would replace at an earlier build.
    fn may_hold_lost_revocations(&self, partner: &OrganizationId) -> bool {
        let is_unreported =
            |recovery: &Recovery| !recovery.reported_organizations.contains(partner);
        let is_unreported = self.read_state().recovery.as_ref().is_some_and(is_unreported);
        is_unreported && !self.list_absent_nodes().iter().any(|node| node.organization == *partner)
    }

    async fn push_until_stored(
        &self,
        partner: OrganizationId,
        mut notice: SignedCheckpoint,
    ) -> Result<(), Rejection> {
        let attempt_timeout = self.config.request_timeout;
        loop {
            self.require_leadership()?;
            let session =
                self.transport.connect(Link::Organization(partner), attempt_timeout).await;
            if self.may_hold_lost_revocations(&partner) {
                if self.recover_revocations(partner).await.is_err() {
                    sleep(RETRY_DELAY).await;
                    continue;
                }
                // The partner's new checkpoint must have what it has just returned.
                notice = self.sign_checkpoint()?;
            }
            if let (Ok(session), Some(peers)) = (session, self.peers.get()) {
                peers.push_evidence(partner, &notice.list_evidence_ids());
                self.counters.notices_sent.add(1);
                if session.call(NOTICE_CHANNEL, &encode(&notice), attempt_timeout).await.is_ok() {
                    return Ok(());
                }
            }
            sleep(RETRY_DELAY).await;
        }
    }
}
