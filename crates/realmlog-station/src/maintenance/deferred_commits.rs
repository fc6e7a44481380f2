//! Defers the commits of an earlier key until the peers that may hold those of a later one have answered.
//!
//! An earlier recovery may have abandoned the former and reused their positions. Both histories then
//! continue the restored head, and an import is final. Only a realm that has had no commit since its
//! reopening is deferred, so a first recovery copies every commit at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Instant;

use futures::{StreamExt, stream};
use realmlog_protocol::{
    AuthorityCheckpoint, EvidenceId, KeyEpoch, OrganizationId, RealmId, Rejection, require,
};

use super::recovery::MAX_CONCURRENT_PEERS;
use crate::machine::{MarkKind, Recovery, read_last_recovery};
use crate::node::Node;
use crate::{Reopening, Station};

/// What the leader knows of the deferrals in one recovery.
#[derive(Default)]
pub(super) struct Deferrals {
    /// The organizations whose commits have been copied or deferred, and whether on all their nodes.
    answers: BTreeMap<OrganizationId, bool>,
    /// For each realm and peer, the key epoch of the deferred head and the time of its last deferral.
    heads: BTreeMap<RealmId, BTreeMap<OrganizationId, (KeyEpoch, Instant)>>,
    /// The peers whose report lacks only deferred commits, each with its invalidation count then.
    pub partial_reports: BTreeMap<OrganizationId, u64>,
    /// For each peer and realm, the number of commits whose admissions are in `checkpoints`.
    scanned_counts: BTreeMap<(OrganizationId, RealmId), u64>,
    /// For each peer and station certificate, the highest own checkpoint in a deferred admission.
    checkpoints: BTreeMap<OrganizationId, BTreeMap<EvidenceId, AuthorityCheckpoint>>,
    /// The key epoch of the recovery before this one.
    earlier_recovery_epoch: Option<KeyEpoch>,
    /// The operator's requests that are in progress.
    reopenings: Vec<Weak<Reopening>>,
}

/// The head of `realm` at `peer`, which a key of `key_epoch` has certified.
pub(crate) struct DeferredHead {
    pub peer: OrganizationId,
    pub realm: RealmId,
    key_epoch: KeyEpoch,
}

impl Station {
    /// Returns the key epoch below which the recovery must not copy commits of `realm` yet.
    pub fn find_deferral_epoch(&self, realm: &RealmId) -> Option<KeyEpoch> {
        self.node.find_deferral_epoch(realm)
    }

    /// Keeps `peer` unreported and `realm` closed, until a later report of `peer` defers nothing of it.
    pub fn record_deferral(&self, peer: OrganizationId, realm: RealmId, key_epoch: KeyEpoch) {
        let heads = &mut self.node.lock_observations().deferrals.heads;
        if heads.entry(realm).or_default().insert(peer, (key_epoch, Instant::now())).is_none() {
            tracing::info!(%peer, %realm, %key_epoch, "commits of an earlier key wait for the other organizations");
        }
    }

    /// Keeps the own `checkpoints` of the deferred commits below `commit_count` for the report of `peer`.
    pub fn record_deferred_checkpoints(
        &self,
        peer: OrganizationId,
        realm: RealmId,
        commit_count: u64,
        checkpoints: Vec<AuthorityCheckpoint>,
    ) {
        let deferrals = &mut self.node.lock_observations().deferrals;
        deferrals.scanned_counts.insert((peer, realm), commit_count);
        let highest_checkpoints = deferrals.checkpoints.entry(peer).or_default();
        for checkpoint in checkpoints {
            let highest =
                highest_checkpoints.entry(checkpoint.station_certificate).or_insert(checkpoint);
            if checkpoint.revocation_count > highest.revocation_count {
                *highest = checkpoint;
            }
        }
    }

    /// Returns the last `commit_count` of [`Self::record_deferred_checkpoints`], or 0.
    pub fn get_scanned_commit_count(&self, peer: OrganizationId, realm: RealmId) -> u64 {
        let scanned_counts = &self.node.lock_observations().deferrals.scanned_counts;
        scanned_counts.get(&(peer, realm)).copied().unwrap_or(0)
    }
}

impl Node {
    fn find_deferral_epoch(&self, realm: &RealmId) -> Option<KeyEpoch> {
        let governed = &self.ledgers.governed;
        let recovery = self.read_state().recovery.clone()?;
        let is_closed = !MarkKind::Open.has_mark(governed, realm)
            && governed.get_head(realm).is_none_or(|head| head.station == self.organization);
        let generation = self.get_generation(realm);
        let is_at_reopening = !generation.is_original()
            && generation.first_commit == governed.get_commit_count(realm);
        if !is_closed || !is_at_reopening || !self.may_lack_generations().unwrap_or(true) {
            return None;
        }
        let directory = self.transport.directory();
        let is_reopening = self.is_reopening_requested(realm);
        // Any organization can have joined after the backup. No request opens a realm without its members.
        let mut peers = Vec::from_iter(directory.list_organizations().iter().map(|peer| peer.id));
        peers.retain(|peer| {
            !recovery.reported_organizations.contains(peer)
                && (!is_reopening || governed.has_current_organization(realm, peer))
        });
        let has_answered = |peer| {
            let has_all_nodes = self.lock_observations().deferrals.answers.get(peer).copied();
            has_all_nodes.is_some_and(|has_all_nodes| has_all_nodes || is_reopening)
        };
        if !peers.iter().all(has_answered) {
            // The earlier recovery has abandoned no commit of its own key.
            return self.load_earlier_recovery_epoch();
        }
        // Among the deferred heads, that of the latest key comes first.
        let heads = self.lock_observations().deferrals.heads.get(realm).cloned()?;
        let heads = heads.into_iter().filter(|(peer, _)| self.is_report_awaited(peer));
        heads.map(|(_, (key_epoch, _))| key_epoch).max()
    }

    /// Returns the key epoch of the recovery before this one, and remembers it. Once the station signs,
    /// the record names the present recovery, so only a leader that has read it before then knows it.
    pub fn load_earlier_recovery_epoch(&self) -> Option<KeyEpoch> {
        let current_epoch = self.read_state().get_key_epoch()?;
        let last_recovery = read_last_recovery(&self.ledgers.governed).ok().flatten();
        let stored_epoch = last_recovery.map(|(epoch, _)| epoch).filter(|it| *it < current_epoch);
        let epoch = &mut self.lock_observations().deferrals.earlier_recovery_epoch;
        *epoch = stored_epoch.or(*epoch);
        *epoch
    }

    fn is_reopening_requested(&self, realm: &RealmId) -> bool {
        let reopenings = &self.lock_observations().deferrals.reopenings;
        let mut reopenings = reopenings.iter().filter_map(Weak::upgrade);
        reopenings
            .any(|reopening| reopening.includes_all_reported || reopening.realms.contains(realm))
    }

    fn is_report_awaited(&self, peer: &OrganizationId) -> bool {
        let is_unreported = |recovery: &Recovery| !recovery.reported_organizations.contains(peer);
        !self.transport.directory().is_peer_withdrawn(peer)
            && self.read_state().recovery.as_ref().is_some_and(is_unreported)
    }

    /// Records that the mirror has the commits that `peer` holds, except for deferred ones.
    pub(super) fn record_answer(&self, peer: OrganizationId, has_all_nodes: bool) {
        *self.lock_observations().deferrals.answers.entry(peer).or_default() |= has_all_nodes;
    }

    /// Forgets the deferrals that the report of `peer`, imported since `start_time`, has not repeated.
    pub(super) fn remove_deferrals(&self, peer: OrganizationId, start_time: Instant) {
        for heads in self.lock_observations().deferrals.heads.values_mut() {
            heads.retain(|holder, (_, time)| *holder != peer || *time >= start_time);
        }
    }

    /// Lists the deferred heads of the unreported peers.
    pub fn list_deferred_heads(&self) -> Vec<DeferredHead> {
        let mut list = Vec::new();
        for (&realm, heads) in &self.lock_observations().deferrals.heads {
            let create_head = |(&peer, &(key_epoch, _))| DeferredHead { peer, realm, key_epoch };
            list.extend(heads.iter().map(create_head));
        }
        list.retain(|head| self.is_report_awaited(&head.peer));
        list
    }

    /// Lists the peers that count as reported in every realm without deferred commits.
    pub fn list_partial_reporters(&self) -> Vec<OrganizationId> {
        let mut reports = self.lock_observations().deferrals.partial_reports.clone();
        reports.retain(|peer, count| self.count_invalidations(*peer) == *count);
        reports.into_keys().collect()
    }

    /// Restores the revocations that the admissions in the deferred commits of `peer` prove.
    pub(super) async fn recover_deferred_revocations(
        &self,
        peer: OrganizationId,
    ) -> Result<(), Rejection> {
        let checkpoints = self.lock_observations().deferrals.checkpoints.get(&peer).cloned();
        let checkpoints = checkpoints.unwrap_or_default().into_values();
        for checkpoint in checkpoints.filter(|checkpoint| checkpoint.revocation_count > 0) {
            let ids = vec![checkpoint.station_certificate, checkpoint.revocation_hash];
            require!(
                self.fetch_evidence(peer, ids).await,
                StationUnavailable,
                "organization {peer} has not returned revocation entry {}",
                checkpoint.revocation_hash
            );
            self.recover_checkpoint(&checkpoint).await?;
        }
        Ok(())
    }

    /// Opens the realms of `reopening`, after importing their commits that wait only for non-members.
    pub async fn reopen_with_deferred_commits(
        &self,
        reopening: Reopening,
    ) -> Result<(), Rejection> {
        let reopening = Arc::new(reopening);
        if self.read_state().recovery.as_ref().is_some_and(|it| it.is_authority_restored) {
            let reopenings = &mut self.lock_observations().deferrals.reopenings;
            reopenings.retain(|reopening| reopening.strong_count() > 0);
            reopenings.push(Arc::downgrade(&reopening));
        }
        self.import_deferred_commits().await;
        self.reopen_realms(&reopening).await
    }

    /// Imports the deferred commits whose wait has ended.
    async fn import_deferred_commits(&self) {
        let import_report = |peer| async move {
            if let Err(rejection) = self.recover_from_peer(peer).await {
                tracing::warn!(%peer, %rejection, "a report with deferred commits is incomplete");
            }
        };
        let mut attempts = BTreeSet::new();
        loop {
            let mut heads = self.list_deferred_heads();
            heads.retain(|head| {
                self.find_deferral_epoch(&head.realm) <= Some(head.key_epoch)
                    && attempts.insert((head.peer, head.realm))
            });
            if heads.is_empty() {
                return;
            }
            let peers = BTreeSet::from_iter(heads.iter().map(|head| head.peer));
            stream::iter(peers).for_each_concurrent(MAX_CONCURRENT_PEERS, import_report).await;
        }
    }
}
