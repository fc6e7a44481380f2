//! Copies a restored station's lost commits from another node into the mirror.

use std::sync::Arc;

use realmlog_core::{RealmState, Verifier};
use realmlog_ledger::{CommitId, HistoryRequest, UnconfirmedTakeover};
use realmlog_protocol::{Action, Commit, EvidenceId, KeyEpoch, RealmId};
use realmlog_transport::Link;

use super::forks::build_inspection_origin;
use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::intake::{Origin, Route};
use crate::wire::{MAX_PAGE_BYTES, PageRequest};
use crate::workers::run_remote_read;

const COPIED_PAGE_BYTES: usize = 512 << 10;

impl Context {
    /// Extends the mirror through commit `number` at `link`, with the bodies that this node holds.
    /// Stops before commits that it has dropped, or that only own keys below `min_key_epoch` certify.
    pub async fn copy_lost_commits(
        self: &Arc<Self>,
        link: Link,
        realm: RealmId,
        number: u64,
        min_key_epoch: KeyEpoch,
    ) -> Result<Option<UnconfirmedTakeover>> {
        let _recovering = self.recovery_lock.read().await;
        let min_key_epoch = min_key_epoch.max(self.find_min_key_epoch(&realm));
        let origin = Origin { link, route: Route::Recovery { min_key_epoch } };
        if self.is_refused_by_policy(&realm) {
            // Without a certificate of this station, any peer could have a refused realm mirrored.
            if self.ledgers.governed.get_head(&realm).is_none()
                && self.fetch_certified_commit(link, realm, number).await?.certifier.organization
                    != self.organization
            {
                return Ok(None);
            }
            self.exempt_from_policy(realm, number);
        }
        match self.pull_lost_commits(realm, origin, number).await {
            Err(FederationError::Dropped) => {
                return self.require_own_key(link, realm, number).await.map(|()| None);
            }
            Err(error @ (FederationError::Unavailable | FederationError::NotFound)) => {
                self.pull_intact_prefix(realm, origin, number).await;
                return Err(error);
            }
            result => result?,
        }
        let takeover = self.recover_takeover(realm, origin, number).await?;
        self.enforce_realm_policy(realm);
        // Other peers hold the bodies of the circles that this one is not in. A later station's denial
        // of a body counts only at its head, which the mirror cannot reach while the realm is closed.
        self.fetch_available_bodies(realm, link).await?;
        Ok(takeover)
    }

    /// Pulls the rest of the log at `origin`, if its commit `number` is a transfer that this station
    /// may have accepted in the lost period. Returns that commit if a former station has yet to
    /// confirm a transfer, as it cannot during its own recovery.
    async fn recover_takeover(
        self: &Arc<Self>,
        realm: RealmId,
        origin: Origin,
        number: u64,
    ) -> Result<Option<UnconfirmedTakeover>> {
        if self.get_next_number(&realm) > number || self.incidents.get_condition(&realm).is_some() {
            return Ok(None);
        }
        let commit = self.fetch_commit(origin.link, realm, number).await?;
        let action = commit.get_entries().last().map(|entry| &entry.get_event().action);
        let Some(Action::RealmTransfer(transfer)) = action else { return Ok(None) };
        let key = self.load_station(&transfer.acceptance.station_certificate);
        let Some(key) = key.filter(|key| self.covers_history(origin.route, key)) else {
            return Ok(None);
        };
        let id = CommitId { number, hash: commit.get_hash() };
        match self.pull_takeover(realm, origin, id).await {
            Ok(()) | Err(FederationError::RetiredKey) => Ok(None),
            Err(FederationError::HistoryRefused(_)) => {
                Ok(Some(UnconfirmedTakeover { commit: id, acceptance_epoch: key.key_epoch }))
            }
            Err(error) => Err(error),
        }
    }

    /// Empties the mirror of `realm`, if the log at `link` validly continues the governed one through
    /// `commit`. Until then the mirror may be the only reachable copy of its own commits.
    pub async fn drop_outranked_mirror(
        self: &Arc<Self>,
        link: Link,
        realm: RealmId,
        commit: CommitId,
    ) -> Result<()> {
        self.verify_continuation(realm, build_inspection_origin(link), commit).await?;
        let mut batch = self.ledgers.mirror.begin_batch();
        batch.drop_realm(&realm)?;
        batch.finish()?;
        Ok(())
    }

    /// Only an own certificate makes a claim of commits that have not been copied. Without one, the
    /// dropped commits may hold a tenure that nothing else would show.
    async fn require_own_key(
        self: &Arc<Self>,
        link: Link,
        realm: RealmId,
        number: u64,
    ) -> Result<()> {
        let key = self.fetch_certified_commit(link, realm, number).await?.certifier;
        if key.organization == self.organization && !self.key_epochs.is_conflicting(&key) {
            return Ok(());
        }
        Err(FederationError::InvalidResponse(format!(
            "it has dropped commits of realm {realm}, and shows no valid certificate of commit {number}"
        )))
    }

    async fn pull_lost_commits(
        self: &Arc<Self>,
        realm: RealmId,
        origin: Origin,
        number: u64,
    ) -> Result<()> {
        loop {
            match self.pull_commits(realm, origin, number).await {
                Err(FederationError::RetiredKey) => {}
                // The peer may have dropped the commits that this station still has.
                Err(
                    FederationError::NotFound
                    | FederationError::Unavailable
                    | FederationError::Dropped,
                ) if self.copy_governed_commits(realm).await? => continue,
                result => return result,
            }
            match self.pull_retired_commits(realm, origin, number).await {
                Err(FederationError::RetiredKey) => {
                    return self.recover_page_prefix(realm, origin, number).await;
                }
                result => result?,
            }
        }
    }

    /// Bisects the commits before `failed_number`, since one damaged commit fails its whole page.
    async fn pull_intact_prefix(
        self: &Arc<Self>,
        realm: RealmId,
        origin: Origin,
        mut failed_number: u64,
    ) {
        let mut min_number = self.get_next_number(&realm);
        while min_number < failed_number {
            let number = min_number.midpoint(failed_number);
            match self.pull_lost_commits(realm, origin, number).await {
                Ok(()) => min_number = number + 1,
                Err(FederationError::Unavailable | FederationError::NotFound) => {
                    failed_number = number
                }
                Err(_) => return,
            }
            min_number = min_number.max(self.get_next_number(&realm));
        }
    }

    /// Returns the lowest key epoch that can have certified a commit after the head of either ledger:
    /// that of the last own admission before it.
    fn find_min_key_epoch(&self, realm: &RealmId) -> KeyEpoch {
        let read_frontier = |state: &RealmState| state.get_frontier(&self.organization).copied();
        let frontiers = [&self.ledgers.governed, &self.ledgers.mirror]
            .map(|ledger| ledger.read_partial_state(realm, read_frontier).flatten());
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
}
