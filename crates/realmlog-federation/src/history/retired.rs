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
use realmlog_ledger::TransferCommit;
use realmlog_protocol::{EventId, Hash, RealmId};

use super::Refusal;
use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::intake::{Origin, Route};
use crate::wire::{MAX_PAGE_BYTES, PageRequest};

/// The mirror's commits before `first_number`, followed by commits that are only in memory.
struct DryRun {
    context: Arc<Context>,
    realm: RealmId,
    first_number: u64,
    /// Numbers its commits from 0.
    window: WindowHistory,
    /// The transfers that retired keys have certified.
    retired_transfers: Vec<TransferCommit>,
}

impl DryRun {
    fn apply_commit(&mut self, state: &mut RealmState, commit: &VerifiedCommit) -> Result<()> {
        let mut loaded_ids = Vec::new();
        while let Err(error) = state.apply_commit(commit, &*self) {
            match error {
                // A frontier's revocation log, which a restart has dropped from the cache.
                CommitError::Pending(Pending::MissingEvidence(id)) if !loaded_ids.contains(&id) => {
                    self.context.load_local_evidence(&id)?;
                    loaded_ids.push(id);
                }
                _ => return Err(FederationError::InvalidResponse(error.to_string())),
            }
        }
        if let Some(head) = state.get_head() {
            self.window.append_commit(commit, head);
        }
        if state.needs_handoff()
            && let Some(certifier) = commit.get_certifier()
            && self.context.key_epochs.is_retired(certifier)
        {
            self.retired_transfers.push(TransferCommit {
                realm: self.realm,
                number: commit.get_header().number,
                hash: commit.get_hash(),
                former_station: certifier.organization,
            });
        }
        Ok(())
    }
}

impl History for DryRun {
    fn get_commit_summary(&self, commit_number: u64) -> Result<CommitSummary, Pending> {
        match commit_number.checked_sub(self.first_number) {
            Some(index) => self.window.get_commit_summary(index),
            None => (self.context.ledgers.mirror)
                .read_state_with_history(&self.realm, |_, history| {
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
        let position =
            self.context.ledgers.mirror.find_event_after(&self.realm, event_id, basis_number);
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
        let route = Route::CoveredHistory { is_recovery: source.route.is_recovery() };
        let origin = Origin { route, ..source };
        let organization = self.get_link_organization(source.link);
        let pages = async {
            // The dry run would end at the same transfer, after downloading the history again.
            if let Some(Refusal { transfer }) = self.refusals.get_refusal(&organization, &realm)
                && transfer.number >= self.get_next_number(&realm)
                && !source.route.is_recovery()
            {
                self.require_confirmations(&[transfer], source).await?;
            }
            self.find_covered_pages(realm, source, last_number).await
        };
        let record_error = |error: &_| self.refusals.record_error(organization, realm, error);
        for (request, expected_hash) in pages.await.inspect_err(record_error)? {
            let page = self.clone().fetch_page(origin, request).await?;
            if page.run.commits.last().map(VerifiedCommit::get_hash) != Some(expected_hash) {
                let message = format!("the page at commit {} has changed", request.first_number);
                return Err(FederationError::InvalidResponse(message));
            }
            self.apply_page(page).await?;
        }
        Ok(())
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

    /// Returns the request and last commit hash of each page from the mirror's head through the
    /// first page whose key covers the history, or that ends with a confirmed transfer.
    async fn find_covered_pages(
        self: &Arc<Self>,
        realm: RealmId,
        source: Origin,
        last_number: u64,
    ) -> Result<Vec<(PageRequest, Hash)>> {
        let mirror = self.ledgers.mirror.clone();
        let copy_state = move || mirror.read_state(&realm, RealmState::clone);
        let state = self.workers.run_job(true, copy_state).await;
        let mut state = state.unwrap_or_else(|| RealmState::new(realm));
        let first_number = state.get_head().map_or(0, |head| head.header.number + 1);
        let mut dry_run = DryRun {
            context: self.clone(),
            realm,
            first_number,
            window: WindowHistory::default(),
            retired_transfers: Vec::new(),
        };
        let mut request =
            PageRequest { realm, first_number, last_number, max_bytes: MAX_PAGE_BYTES / 2 };
        let mut pages = Vec::new();
        while request.first_number <= last_number {
            let page = self.clone().fetch_page(source, request).await?;
            let (end_number, commits) = (page.get_last_number(), page.run.commits);
            // The larger limit lets the page end at the same commit if it has gained bodies.
            let repeat =
                PageRequest { last_number: end_number, max_bytes: MAX_PAGE_BYTES, ..request };
            pages.push((repeat, commits[commits.len() - 1].get_hash()));
            let apply_commits = move || -> Result<_> {
                commits.iter().try_for_each(|commit| dry_run.apply_commit(&mut state, commit))?;
                Ok((dry_run, state))
            };
            (dry_run, state) = self.workers.run_job(true, apply_commits).await?;
            let is_covered = self.covers_history(source.route, &page.run.certifier);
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
            request.first_number = end_number + 1;
        }
        Err(FederationError::RetiredKey)
    }
}
