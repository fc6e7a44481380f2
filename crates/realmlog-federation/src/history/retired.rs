//! History that only retired keys have certified, such as the tenure of a former station that has
//! since rotated its key.
//!
//! Such commits never extend the mirror by themselves. A dry run first reduces the source's log in
//! memory, from the mirror's head, until it reaches a valid commit under a current key, which hashes
//! all earlier ones. Each former station on the way must [confirm its transfer](super::transfer_certificates).
//! Only then are the same pages fetched again and applied.
//!
//! A conflicting key counts as retired here. The log can hold its certificate for ever, as the
//! handoff that a new station took before it knew the genuine lineage.

use std::sync::Arc;

use realmlog_core::{
    CommitError, CommitSummary, History, Pending, RealmState, VerifiedCommit, WindowHistory,
};
use realmlog_ledger::{CommitId, Ledger, TransferCommit};
use realmlog_protocol::{CommitHeader, EventId, EvidenceId, Hash, OrganizationId, RealmId};

use super::Refusal;
use super::chain::{ChainEnd, find_new_station};
use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::intake::{Origin, Route, VerifiedDelivery};
use crate::wire::{MAX_PAGE_BYTES, PageRequest};

/// The commits of `ledger` before `first_number`, followed by commits that are only in memory.
struct DryRun {
    context: Arc<Context>,
    ledger: Arc<Ledger>,
    realm: RealmId,
    first_number: u64,
    is_recovery: bool,
    /// Numbers its commits from 0.
    window: WindowHistory,
    /// The last of the commits that are followed without the reducer.
    unreduced_head: Option<ChainEnd>,
    /// The transfers that retired keys have certified.
    retired_transfers: Vec<TransferCommit>,
}

/// What the second copy of a page must end with.
#[derive(PartialEq, Eq)]
struct PageEnd {
    commit_hash: Hash,
    station_certificate: EvidenceId,
}

impl PageEnd {
    fn new(page: &VerifiedDelivery) -> Self {
        let commits = &page.run.commits;
        Self {
            commit_hash: commits[commits.len() - 1].get_hash(),
            station_certificate: page.run.certificate.station_certificate,
        }
    }
}

impl DryRun {
    fn new(context: &Arc<Context>, realm: RealmId, first_number: u64, is_recovery: bool) -> Self {
        Self {
            context: context.clone(),
            ledger: context.ledgers.mirror.clone(),
            realm,
            first_number,
            is_recovery,
            window: WindowHistory::default(),
            unreduced_head: None,
            retired_transfers: Vec::new(),
        }
    }

    /// Applies `commits` to `state` on a worker thread.
    async fn apply_commits(
        mut self,
        mut state: RealmState,
        commits: Vec<VerifiedCommit>,
    ) -> Result<(Self, RealmState)> {
        let context = self.context.clone();
        let apply_commits = move || {
            commits.iter().try_for_each(|commit| self.apply_commit(&mut state, commit))?;
            Ok((self, state))
        };
        context.workers.run_job(true, apply_commits).await
    }

    fn apply_commit(&mut self, state: &mut RealmState, commit: &VerifiedCommit) -> Result<()> {
        let certifier = commit.get_certifier().expect("a fetched commit has a certifier");
        let (header, hash) = (commit.get_header(), commit.get_hash());
        self.unreduced_head.map_or(Ok(()), |head| head.check_successor(commit))?;
        if self.unreduced_head.is_some() || !self.reduce_commit(state, commit)? {
            self.unreduced_head = Some(ChainEnd::new(commit));
        }
        if find_new_station(commit).is_some() && self.context.key_epochs.is_retired(certifier) {
            self.retired_transfers.push(TransferCommit {
                realm: self.realm,
                number: header.number,
                hash,
                former_station: certifier.organization,
            });
        }
        Ok(())
    }

    /// Returns `false` if the mirror would stop before `commit` too, and it matters only whether an
    /// accepted key covers it.
    fn reduce_commit(&mut self, state: &mut RealmState, commit: &VerifiedCommit) -> Result<bool> {
        // An honest member may have applied a refused key's fork, and must still report.
        let header = commit.get_header();
        if self.is_recovery
            && header.number == self.first_number
            && state.get_head().is_some_and(|head| head.hash != header.previous_hash)
        {
            return Ok(false);
        }
        let mut loaded_ids = Vec::new();
        while let Err(error) = state.apply_commit(commit, &*self) {
            match error {
                // A frontier's revocation log, which a restart has dropped from the cache.
                CommitError::Pending(Pending::MissingEvidence(id)) if !loaded_ids.contains(&id) => {
                    self.context.load_local_evidence(&id)?;
                    loaded_ids.push(id);
                }
                CommitError::Pending(Pending::UnsupportedRulesVersion(_)) => return Ok(false),
                _ => return Err(FederationError::InvalidResponse(error.to_string())),
            }
        }
        if let Some(head) = state.get_head() {
            self.window.append_commit(commit, head);
        }
        Ok(true)
    }
}

impl History for DryRun {
    fn get_commit_summary(&self, commit_number: u64) -> Result<CommitSummary, Pending> {
        match commit_number.checked_sub(self.first_number) {
            Some(index) => self.window.get_commit_summary(index),
            None => (self.ledger)
                .read_partial_state_with_history(&self.realm, |_, history| {
                    history.get_commit_summary(commit_number)
                })
                .map_err(|error| Pending::HistoryUnavailable(error.to_string()))?,
        }
    }

    fn contains_event(&self, event_id: &EventId, basis_number: u64) -> Result<bool, Pending> {
        let is_in_window = self.window.contains_event(event_id, basis_number)?;
        if is_in_window || basis_number >= self.first_number {
            return Ok(is_in_window);
        }
        // Another pull can advance the mirror into the commits of this run.
        let position = self.ledger.find_event_after(&self.realm, event_id, basis_number);
        let position = position.map_err(|error| Pending::HistoryUnavailable(error.to_string()))?;
        Ok(position.is_some_and(|position| position.commit_number < self.first_number))
    }
}

impl Context {
    /// Pulls the commits of retired keys from `source`, if a commit up to `last_number` covers them.
    pub async fn pull_retired_commits(
        self: &Arc<Self>,
        realm: RealmId,
        source: Origin,
        last_number: u64,
    ) -> Result<()> {
        let organization = self.get_link_organization(source.link);
        let pages = async {
            // The dry run would end at the same transfer, after downloading the history again.
            if let Some(Refusal { transfer }) = self.refusals.get_refusal(&organization, &realm)
                && transfer.number >= self.get_next_number(&realm)
                && !source.route.is_recovery()
            {
                self.require_confirmations(&[transfer], source).await?;
            }
            self.find_covered_pages(realm, source, last_number, None).await
        };
        let record_error = |error: &_| self.refusals.record_error(organization, realm, error);
        self.apply_covered_pages(source, pages.await.inspect_err(record_error)?).await
    }

    /// Pulls the commits through `commit`, a transfer to this recovering station, which has certified
    /// none of them. Fails with a [`Refusal`] only if they are valid.
    pub async fn pull_takeover(
        self: &Arc<Self>,
        realm: RealmId,
        source: Origin,
        commit: CommitId,
    ) -> Result<()> {
        let organization = self.get_link_organization(source.link);
        let record_error = |error: &_| self.refusals.record_error(organization, realm, error);
        let pages = self.find_covered_pages(realm, source, commit.number, Some(commit.hash)).await;
        self.apply_covered_pages(source, pages.inspect_err(record_error)?).await
    }

    async fn apply_covered_pages(
        self: &Arc<Self>,
        source: Origin,
        pages: Vec<(PageRequest, PageEnd)>,
    ) -> Result<()> {
        let route = Route::CoveredHistory { is_recovery: source.route.is_recovery() };
        let origin = Origin { route, ..source };
        for (request, expected_end) in pages {
            let page = self.clone().fetch_page(origin, request).await?;
            if PageEnd::new(&page) != expected_end {
                let message = format!("the page at commit {} has changed", request.first_number);
                return Err(FederationError::InvalidResponse(message));
            }
            self.apply_page(page).await?;
        }
        Ok(())
    }

    /// Reduces the log at `source` in memory, from its genesis, and returns its tenures after commit
    /// `last_number`. Returns none unless those commits include `ancestor`.
    pub async fn list_tenures_after_replay(
        self: &Arc<Self>,
        source: Origin,
        ancestor: CommitHeader,
        last_number: u64,
    ) -> Result<Vec<(u64, OrganizationId)>> {
        let (realm, mut has_ancestor) = (ancestor.realm, false);
        let (mut dry_run, mut state) = (DryRun::new(self, realm, 0, false), RealmState::new(realm));
        let mut request =
            PageRequest { realm, first_number: 0, last_number, max_bytes: MAX_PAGE_BYTES / 2 };
        while request.first_number <= last_number && dry_run.unreduced_head.is_none() {
            let page = self.clone().fetch_page(source, request).await?;
            request.first_number = page.get_last_number() + 1;
            let mut commits = page.run.commits;
            commits.retain(|commit| commit.get_header().number <= last_number);
            has_ancestor |= commits.iter().any(|commit| *commit.get_header() == ancestor);
            (dry_run, state) = dry_run.apply_commits(state, commits).await?;
        }
        let is_valid = has_ancestor && dry_run.unreduced_head.is_none();
        Ok(if is_valid { state.list_tenures().to_vec() } else { Vec::new() })
    }

    /// Fails unless the log at `source` validly continues the governed one through `commit`.
    pub async fn verify_continuation(
        self: &Arc<Self>,
        realm: RealmId,
        source: Origin,
        commit: CommitId,
    ) -> Result<()> {
        let (ledger, governed) = (self.ledgers.governed.clone(), self.ledgers.governed.clone());
        let copy_state = move || governed.read_state(&realm, RealmState::clone);
        let state = self.workers.run_job(true, copy_state).await;
        let mut state = state.unwrap_or_else(|| RealmState::new(realm));
        let first_number = state.get_head().map_or(0, |head| head.header.number + 1);
        let mut dry_run = DryRun { ledger, ..DryRun::new(self, realm, first_number, false) };
        let (last_number, max_bytes) = (commit.number, MAX_PAGE_BYTES / 2);
        let mut request = PageRequest { realm, first_number, last_number, max_bytes };
        while request.first_number <= last_number {
            let page = self.clone().fetch_page(source, request).await?;
            request.first_number = page.get_last_number() + 1;
            let mut commits = page.run.commits;
            commits.retain(|commit| commit.get_header().number <= last_number);
            (dry_run, state) = dry_run.apply_commits(state, commits).await?;
        }
        match state.get_head().is_some_and(|head| head.hash == commit.hash) {
            true => Ok(()),
            false => Err(FederationError::InvalidResponse(format!(
                "its log of realm {realm} does not end with commit {}",
                commit.hash
            ))),
        }
    }

    async fn require_confirmations(
        self: &Arc<Self>,
        transfers: &[TransferCommit],
        source: Origin,
    ) -> Result<()> {
        for transfer in transfers {
            if !self.confirm_transfer(transfer, source.link).await {
                return Err(Refusal { transfer: *transfer }.into());
            }
            self.refusals.forget_transfer(transfer);
        }
        Ok(())
    }

    /// A refused key at the end of a page must not hide the first certificate of an own tenure in
    /// it, which covers the tenures before it.
    async fn fetch_dry_run_page(
        self: &Arc<Self>,
        source: Origin,
        request: PageRequest,
    ) -> Result<VerifiedDelivery> {
        let page = self.clone().fetch_page(source, request).await?;
        if !source.route.is_recovery() || self.covers_history(source.route, &page.run.certifier) {
            return Ok(page);
        }
        let begins_own_tenure = |commit: &&VerifiedCommit| {
            commit.get_handoff().is_some()
                && commit.get_certifier().is_some_and(|key| key.organization == self.organization)
        };
        let Some(commit) = page.run.commits.iter().find(begins_own_tenure) else { return Ok(page) };
        let last_number = commit.get_header().number;
        self.clone().fetch_page(source, PageRequest { last_number, ..request }).await
    }

    /// Returns the request and the end of each page from the mirror's head through the
    /// first page whose key covers the history, or that ends with a confirmed transfer. A last
    /// commit with `takeover_hash` covers it once every retired key's transfer is confirmed.
    async fn find_covered_pages(
        self: &Arc<Self>,
        realm: RealmId,
        source: Origin,
        last_number: u64,
        takeover_hash: Option<Hash>,
    ) -> Result<Vec<(PageRequest, PageEnd)>> {
        let mirror = self.ledgers.mirror.clone();
        let copy_state = move || mirror.read_state(&realm, RealmState::clone);
        let state = self.workers.run_job(true, copy_state).await;
        let mut state = state.unwrap_or_else(|| RealmState::new(realm));
        let first_number = state.get_head().map_or(0, |head| head.header.number + 1);
        let mut dry_run = DryRun::new(self, realm, first_number, source.route.is_recovery());
        let mut request =
            PageRequest { realm, first_number, last_number, max_bytes: MAX_PAGE_BYTES / 2 };
        let mut pages = Vec::new();
        while request.first_number <= last_number {
            let page = self.fetch_dry_run_page(source, request).await?;
            let (end_number, end) = (page.get_last_number(), PageEnd::new(&page));
            let commits = page.run.commits;
            // The larger limit lets the page end at the same commit if it has gained bodies.
            let repeat =
                PageRequest { last_number: end_number, max_bytes: MAX_PAGE_BYTES, ..request };
            pages.push((repeat, end));
            (dry_run, state) = dry_run.apply_commits(state, commits).await?;
            let is_covered = self.covers_history(source.route, &page.run.certifier);
            if is_covered
                && dry_run.retired_transfers.is_empty()
                && !source.route.is_recovery()
                && self.is_on_abandoned_branch(&realm)
            {
                return Err(FederationError::RealmStopped(realm));
            }
            // The own station has checked every tenure before its own.
            if is_covered && page.run.certifier.organization == self.organization {
                return Ok(pages);
            }
            let transfers = &dry_run.retired_transfers;
            let ends_with_transfer = transfers.last().is_some_and(|last| last.number == end_number);
            if is_covered || (ends_with_transfer && !source.route.is_recovery()) {
                self.require_confirmations(transfers, source).await?;
                return Ok(pages);
            }
            if let Some(transfer) = transfers.last().filter(|_| ends_with_transfer)
                && self.has_recoverable_confirmation(transfer, source).await?
            {
                return Ok(pages);
            }
            request.first_number = end_number + 1;
        }
        // An own transfer without a record has a key whose commits the recovery refuses.
        let is_forged = |transfer: &TransferCommit| {
            transfer.former_station == self.organization
                && !self.is_own_transfer(&realm, transfer.number, transfer.hash)
                && !self.config.confirmed_transfers.contains(&transfer.hash)
        };
        if takeover_hash.is_none()
            || dry_run.unreduced_head.is_some()
            || state.get_head().map(|head| head.hash) != takeover_hash
            || dry_run.retired_transfers.iter().any(is_forged)
        {
            return Err(FederationError::RetiredKey);
        }
        self.require_confirmations(&dry_run.retired_transfers, source).await?;
        Ok(pages)
    }
}
