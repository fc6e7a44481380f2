//! What a restored station needs from its peers: the warning that it is behind, and its own data.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::{StreamExt, TryStreamExt, stream};
use realmlog_core::{RealmState, SignaturePolicy, Verifier};
use realmlog_ledger::{HistoryRequest, RealmHead};
use realmlog_protocol::{Commit, EvidenceId, KeyEpoch, OrganizationId, RealmId};
use realmlog_transport::Link;

use crate::context::{Context, build_variant_error};
use crate::error::{FederationError, Result};
use crate::intake::{Origin, Route};
use crate::wire::{
    AnnouncedHead, CertifiedHeaders, MAX_PAGE_BYTES, Message, PageRequest, Request, Response,
};
use crate::workers::run_remote_read;

const HEADS_TIMEOUT: Duration = Duration::from_secs(5);
const COPIED_PAGE_BYTES: usize = 512 << 10;
const CONCURRENT_REALM_COUNT: usize = 32;
/// One certificate is enough to stop the station, so more are neither sent nor checked.
const MAX_CERTIFICATES_AHEAD: usize = 16;

impl Context {
    /// Shows `station` its own certificates for commits that its complete `listing` lacks.
    pub fn report_commits_ahead(&self, station: OrganizationId, listing: &[AnnouncedHead]) {
        let listed: HashMap<_, _> = listing.iter().map(|head| (head.realm, head.number)).collect();
        let mut ahead = self.list_mirrored_heads(&station);
        ahead.retain(|head| listed.get(&head.realm) < Some(&head.number));
        self.set_heads_ahead(station, &ahead);
        let chains = ahead
            .iter()
            .filter_map(|head| self.read_certified_headers(&head.realm, head.number).ok()?);
        let chains: Vec<_> = chains.take(MAX_CERTIFICATES_AHEAD).collect();
        if !chains.is_empty() {
            self.send_message(Link::Organization(station), &Message::CertificatesAhead(chains));
        }
    }

    /// Tells the station of each genuine own certificate for a commit beyond its ledger. A log that a
    /// retired key has certified may instead conflict with a recovered one.
    pub async fn receive_certificates_ahead(
        self: &Arc<Self>,
        source: Link,
        chains: Vec<CertifiedHeaders>,
    ) -> Result<()> {
        let mut retired_heads = Vec::new();
        for chain in chains.iter().take(MAX_CERTIFICATES_AHEAD) {
            let Some(header) = chain.headers.last() else { continue };
            self.resolve_certificates(
                source,
                header.realm,
                &[chain.certificate.station_certificate],
                &[],
            )
            .await?;
            let verifier = Verifier::new(&self.evidence_cache, SignaturePolicy::Verify);
            // Bundles carry certificates of the control realm, which is in no ledger.
            if let Ok(certifier) =
                verifier.verify_certificate(header.compute_hash(), &chain.certificate)
                && certifier.organization == self.organization
                && !self.key_epochs.is_conflicting(&certifier)
                && header.realm != self.organization.derive_control_realm()
                && let Some(station) = self.station.get()
            {
                if self.ledgers.governed.get_commit_count(&header.realm) <= header.number {
                    station.report_peer_ahead(header.realm, header.number, certifier.key_epoch);
                }
                if self.key_epochs.is_retired(&certifier) {
                    retired_heads.push((header.realm, header.number, certifier.key_epoch));
                }
            }
        }
        for (realm, number, min_key_epoch) in retired_heads {
            let origin = Origin { link: source, route: Route::Recovery { min_key_epoch } };
            self.detect_member_fork(realm, origin, number).await?;
        }
        Ok(())
    }

    /// Returns the last commit that `station` certified in each realm, also in those that it has
    /// transferred: a restored station that forgot a transfer would continue the realm.
    pub fn serve_mirrored_heads(&self, station: &OrganizationId) -> Vec<(RealmId, u64)> {
        let find_last_commit = |realm: RealmId| {
            let head = self.ledgers.get_head(&realm)?;
            if head.station == *station {
                return Some((realm, head.number));
            }
            self.ledgers.select_ledger(&realm)?.read_state(&realm, |state| {
                let tenures = state.list_tenures();
                let index = tenures.iter().rposition(|(_, holder)| holder == station)?;
                Some((realm, tenures.get(index + 1)?.0 - 1))
            })?
        };
        self.ledgers
            .list_realms_of_organization(station)
            .into_iter()
            .filter_map(find_last_commit)
            .collect()
    }

    /// Returns the answer of [`Self::serve_mirrored_heads`] at `link`.
    pub async fn fetch_mirrored_heads(&self, link: Link) -> Result<Vec<(RealmId, u64)>> {
        self.transport.connect(link, HEADS_TIMEOUT).await?;
        match self.call_peer(link, &Request::MirroredHeads, HEADS_TIMEOUT).await? {
            Response::MirroredHeads(heads) => Ok(heads),
            _ => Err(build_variant_error()),
        }
    }

    /// Copies what the node at `link` holds beyond the governed ledger into the mirror, fully verified.
    /// Returns the head of each realm whose commits it has dropped instead. `realms` selects realms.
    pub async fn recover_from_link(
        self: &Arc<Self>,
        link: Link,
        min_key_epoch: KeyEpoch,
        realms: Option<&[RealmId]>,
    ) -> Result<Vec<(RealmId, u64)>> {
        let mut heads = self.fetch_mirrored_heads(link).await?;
        heads.retain(|(realm, _)| realms.is_none_or(|realms| realms.contains(realm)));
        // A released tenure is not lost, and its replay may exceed the disk budget.
        let released_realms =
            self.station.get().map(|station| station.list_released_realms()).unwrap_or_default();
        heads.retain(|(realm, number)| released_realms.get(realm) <= Some(number));
        let released_realms = &released_realms;
        let _recovering = self.recovery_lock.read().await;
        let recoveries = stream::iter(heads).map(|(realm, number)| async move {
            if released_realms.get(&realm) == Some(&number) {
                let origin = self.build_recovery_origin(link, &realm, min_key_epoch);
                if self.is_recorded_transfer(realm, origin, number).await {
                    return Ok(None);
                }
            }
            match self.clone().recover_realm(link, realm, number, min_key_epoch).await {
                Err(FederationError::Dropped) => {
                    let origin = self.build_recovery_origin(link, &realm, min_key_epoch);
                    let is_lost = self.verify_own_certificate(realm, origin, number).await?;
                    Ok(is_lost.then_some((realm, number)))
                }
                result => result.map(|()| None),
            }
        });
        let dropped_heads: Vec<_> =
            recoveries.buffer_unordered(CONCURRENT_REALM_COUNT).try_collect().await?;
        Ok(dropped_heads.into_iter().flatten().collect())
    }

    /// Returns whether the station has a record of the transfer in commit `number` at `origin`. A backup
    /// of version 0.1 has none, and only the replay restores it.
    async fn is_recorded_transfer(
        self: &Arc<Self>,
        realm: RealmId,
        origin: Origin,
        number: u64,
    ) -> bool {
        let request = PageRequest::for_commit(realm, number, MAX_PAGE_BYTES);
        let Ok(page) = self.clone().fetch_page(origin, request).await else { return false };
        self.station
            .get()
            .is_some_and(|station| station.has_transfer_record(&page.run.commits[0].get_hash()))
    }

    pub fn list_mirrored_heads(&self, station: &OrganizationId) -> Vec<RealmHead> {
        let mut heads = self.ledgers.mirror.list_heads();
        heads.retain(|head| head.station == *station);
        heads
    }

    /// Returns the lowest key epoch that can have certified a commit after the head of either ledger:
    /// that of the last own admission before it.
    fn find_min_key_epoch(&self, realm: &RealmId) -> KeyEpoch {
        let read_frontier = |state: &RealmState| state.get_frontier(&self.organization).copied();
        let frontiers = [&self.ledgers.governed, &self.ledgers.mirror]
            .map(|ledger| ledger.read_state(realm, read_frontier).flatten());
        let keys = frontiers
            .iter()
            .flatten()
            .filter_map(|frontier| self.load_station(&frontier.checkpoint.station_certificate));
        let keys = keys.filter(|key| !self.key_epochs.is_conflicting(key));
        keys.map(|key| key.key_epoch).max().unwrap_or_default()
    }

    /// Brings the mirror of `realm` to the governed head. Returns `false` if it was there already.
    async fn copy_governed_commits(self: &Arc<Self>, realm: RealmId) -> Result<bool> {
        let (mut has_copied, mut has_live_limit) = (false, false);
        loop {
            if self.get_next_number(&realm) >= self.ledgers.governed.get_commit_count(&realm) {
                return Ok(has_copied);
            }
            let _room = self
                .reserve_copy_room(realm, COPIED_PAGE_BYTES as u64, &mut has_live_limit)
                .await?;
            let context = self.clone();
            let result = run_remote_read(move || context.copy_governed_page(&realm)).await;
            if !result.ok_or(FederationError::ShuttingDown)?? {
                return Ok(has_copied);
            }
            if !std::mem::replace(&mut has_copied, true) {
                tracing::info!(%realm, "a peer lacks the first commits, so they are copied from the governed ledger");
            }
        }
    }

    fn copy_governed_page(&self, realm: &RealmId) -> Result<bool> {
        let request = HistoryRequest {
            first_number: self.get_next_number(realm),
            last_number: u64::MAX,
            max_bytes: COPIED_PAGE_BYTES,
            include_bodies: true,
        };
        let Some(page) = self.ledgers.governed.read_history_page(realm, &request)? else {
            return Ok(false);
        };
        let ids = Vec::from_iter(page.run.commits.iter().flat_map(Commit::list_evidence_ids));
        let _pin = self.evidence_cache.pin_evidence(ids.clone());
        for id in ids.iter().filter(|id| **id != EvidenceId::ZERO) {
            self.load_local_evidence(id)?;
        }
        let commits = Verifier::restore_run(&self.evidence_cache, page.run)
            .map_err(|unverified| FederationError::EvidenceUnavailable(unverified.error[0]))?;
        let mut batch = self.ledgers.mirror.begin_batch();
        let outcome = batch.apply_commits(realm, commits, page.bodies, page.certificate)?;
        batch.finish()?;
        Ok(outcome.failure.is_none())
    }

    /// Pulls the shortest possible pages, because a page whose key is refused can begin with genuine
    /// commits. This station has certified none of those that then remain, so it has not lost them.
    async fn recover_page_prefix(
        self: &Arc<Self>,
        realm: RealmId,
        origin: Origin,
        last_number: u64,
    ) -> Result<()> {
        // Keys that are refused may have certified the commits that this station still has.
        self.copy_governed_commits(realm).await?;
        while self.get_next_number(&realm) <= last_number {
            match self.pull_commits(realm, origin, self.get_next_number(&realm)).await {
                Err(FederationError::RetiredKey)
                    if self.recover_first_tenure(realm, origin).await? => {}
                Err(FederationError::RetiredKey) => break,
                result => result?,
            }
        }
        Ok(())
    }

    /// Applies the part of the next page that precedes its first handoff, if an accepted key has signed
    /// that handoff. An earlier build extends a page beyond a transfer, up to any later station's key.
    async fn recover_first_tenure(
        self: &Arc<Self>,
        realm: RealmId,
        origin: Origin,
    ) -> Result<bool> {
        let first_number = self.get_next_number(&realm);
        let request = PageRequest::for_commit(realm, first_number, MAX_PAGE_BYTES);
        let mut page = self.clone().fetch_page(origin, request).await?;
        while page.run.split_off_last_tenure().is_some() {}
        if !self.covers_history(origin.route, &page.run.certifier) {
            return Ok(false);
        }
        page.bodies
            .truncate(page.run.commits.iter().map(|commit| commit.get_entries().len()).sum());
        self.submit_delivery_in_order(page).await;
        Ok(self.get_next_number(&realm) > first_number)
    }

    /// Fails unless the peer shows that this station certified commit `number`. A realm stays closed
    /// until it has that commit, so the peer's word is not enough. Returns `false` for a key that the
    /// recovery refuses: an earlier recovery may already await that commit.
    async fn verify_own_certificate(
        self: &Arc<Self>,
        realm: RealmId,
        origin: Origin,
        number: u64,
    ) -> Result<bool> {
        let request = PageRequest::for_commit(realm, number, MAX_PAGE_BYTES);
        let certifier =
            self.clone().fetch_page(origin, request).await.map(|page| page.run.certifier);
        let own_key = certifier.ok().filter(|key| {
            key.organization == self.organization && !self.key_epochs.is_conflicting(key)
        });
        own_key.map(|key| self.covers_history(origin.route, &key)).ok_or_else(|| {
            FederationError::InvalidResponse(format!(
                "it has dropped commits of realm {realm}, and shows no valid certificate of commit {number}"
            ))
        })
    }

    fn build_recovery_origin(
        &self,
        link: Link,
        realm: &RealmId,
        min_key_epoch: KeyEpoch,
    ) -> Origin {
        let min_key_epoch = min_key_epoch.max(self.find_min_key_epoch(realm));
        Origin { link, route: Route::Recovery { min_key_epoch } }
    }

    /// Returns whether commit `number` at `origin` has a key whose commits must not be copied yet, and
    /// tells the station if so. The mirror keeps the first history that it gets.
    async fn defer_earlier_key(
        self: &Arc<Self>,
        realm: RealmId,
        origin: Origin,
        number: u64,
    ) -> Result<bool> {
        let Some(station) = self.station.get() else { return Ok(false) };
        if station.find_deferral_epoch(&realm).is_none() {
            return Ok(false);
        }
        let request = PageRequest::for_commit(realm, number, MAX_PAGE_BYTES);
        let page = match self.clone().fetch_page(origin, request).await {
            Err(FederationError::Dropped | FederationError::NotFound) => return Ok(false),
            page => page?,
        };
        // The wait may have ended during the call. A key that the recovery refuses need not wait.
        let deferral_epoch = station.find_deferral_epoch(&realm).unwrap_or_default();
        let key = page.run.commits[0]
            .get_certifier()
            .filter(|key| key.key_epoch < deferral_epoch && self.covers_history(origin.route, key));
        if let Some(key) = key {
            station.record_deferral(self.get_link_organization(origin.link), realm, key.key_epoch);
            self.scan_deferred_commits(realm, origin, number).await?;
        }
        Ok(key.is_some())
    }

    /// Gives the station the own checkpoints in the admissions of the commits through `last_number` at
    /// `origin`, without copying those commits. They can prove revocations.
    async fn scan_deferred_commits(
        self: &Arc<Self>,
        realm: RealmId,
        origin: Origin,
        last_number: u64,
    ) -> Result<()> {
        let Some(station) = self.station.get() else { return Ok(()) };
        let peer = self.get_link_organization(origin.link);
        let governed_count = self.ledgers.governed.get_commit_count(&realm);
        let mut first_number = station.get_scanned_commit_count(peer, realm).max(governed_count);
        while first_number <= last_number {
            let request =
                PageRequest { realm, first_number, last_number, max_bytes: MAX_PAGE_BYTES };
            let commits = match self.clone().fetch_page(origin, request).await {
                // An import would not get these commits from `peer` either.
                Err(FederationError::Dropped) => return Ok(()),
                page => page?.run.commits,
            };
            let entries = commits.iter().flat_map(|commit| commit.get_entries());
            let checkpoints = entries
                .map(|entry| *entry.get_checkpoint().get_checkpoint())
                .filter(|checkpoint| checkpoint.organization == self.organization);
            first_number += commits.len().max(1) as u64;
            station.record_deferred_checkpoints(peer, realm, first_number, checkpoints.collect());
        }
        Ok(())
    }

    async fn recover_realm(
        self: Arc<Self>,
        link: Link,
        realm: RealmId,
        number: u64,
        min_key_epoch: KeyEpoch,
    ) -> Result<()> {
        let origin = self.build_recovery_origin(link, &realm, min_key_epoch);
        if self.detect_member_fork(realm, origin, number).await? {
            // The admissions after the fork say nothing about the keys of the lost commits.
            let origin = Origin { link, route: Route::Recovery { min_key_epoch } };
            return self.detect_lost_transfer(realm, origin, number).await;
        }
        if self.ledgers.governed.get_commit_count(&realm) > number
            || self.defer_earlier_key(realm, origin, number).await?
        {
            return Ok(());
        }
        if self.is_refused_by_policy(&realm) {
            // Without a certificate of this station, any peer could have a refused realm mirrored.
            let request = PageRequest::for_commit(realm, number, MAX_PAGE_BYTES);
            if self.ledgers.governed.get_head(&realm).is_none()
                && self.clone().fetch_page(origin, request).await?.run.certifier.organization
                    != self.organization
            {
                return Ok(());
            }
            self.exempt_from_policy(realm, number);
        }
        loop {
            match self.pull_commits(realm, origin, number).await {
                Err(FederationError::RetiredKey) => {}
                // The peer may have dropped the commits that this station still has.
                Err(
                    FederationError::NotFound
                    | FederationError::Unavailable
                    | FederationError::Dropped,
                ) if self.copy_governed_commits(realm).await? => {
                    continue;
                }
                result => break result?,
            }
            match self.pull_retired_commits(realm, origin, number).await {
                Err(FederationError::RetiredKey) => {
                    break self.recover_page_prefix(realm, origin, number).await?;
                }
                result => result?,
            }
        }
        self.enforce_realm_policy(realm);
        match self.repair_bodies(realm, vec![link]).await {
            // Other peers hold the bodies of the circles that this one is not in.
            Err(FederationError::BodiesUnavailable { .. }) => Ok(()),
            result => result,
        }
    }
}
