//! History that only retired keys have certified, such as the tenure of a former station that has
//! since rotated its key.
//!
//! Such commits never extend the mirror by themselves. A dry run first reduces the source's log in
//! memory until it reaches a valid commit under a current key, which hashes all earlier ones. Only
//! then are the same pages fetched again and applied.

use std::sync::Arc;

use realmlog_core::{RealmState, VerifiedCommit, WindowHistory};
use realmlog_protocol::{Hash, RealmId};
use realmlog_transport::Link;

use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::intake::{Origin, Route};
use crate::wire::{MAX_PAGE_BYTES, PageRequest};

struct DryRun {
    state: RealmState,
    window: WindowHistory,
}

impl DryRun {
    fn apply_commits(mut self, commits: &[VerifiedCommit]) -> Result<Self> {
        for commit in commits {
            let verdict = self.state.apply_commit(commit, &self.window);
            verdict.map_err(|error| FederationError::InvalidResponse(error.to_string()))?;
            if let Some(head) = self.state.get_head() {
                self.window.append_commit(commit, head);
            }
        }
        Ok(self)
    }
}

impl Context {
    /// Pulls the commits of retired keys from `source`, if a commit up to `last_number` covers them.
    pub(super) async fn pull_retired_commits(
        self: &Arc<Self>,
        realm: RealmId,
        source: Link,
        last_number: u64,
    ) -> Result<()> {
        let origin = Origin { link: source, route: Route::CoveredHistory };
        for (request, expected_hash) in self.find_covered_pages(realm, source, last_number).await? {
            if request.last_number < self.get_next_number(&realm) {
                continue;
            }
            let page = self.clone().fetch_page(origin, request).await?.delivery;
            if page.run.commits.last().map(VerifiedCommit::get_hash) != Some(expected_hash) {
                let message = format!("the page at commit {} has changed", request.first_number);
                return Err(FederationError::InvalidResponse(message));
            }
            self.apply_page(page).await?;
        }
        Ok(())
    }

    /// Returns the request and last commit hash of each page through the first under a current key.
    async fn find_covered_pages(
        self: &Arc<Self>,
        realm: RealmId,
        source: Link,
        last_number: u64,
    ) -> Result<Vec<(PageRequest, Hash)>> {
        let mut dry_run =
            DryRun { state: RealmState::new(realm), window: WindowHistory::default() };
        let mut request =
            PageRequest { realm, first_number: 0, last_number, max_bytes: MAX_PAGE_BYTES / 2 };
        let mut pages = Vec::new();
        while request.first_number <= last_number {
            let page = self.clone().fetch_page(source.into(), request).await?.delivery;
            let (end_number, commits) = (page.get_last_number(), page.run.commits);
            // The larger limit lets the page end at the same commit if it has gained bodies.
            let repeat =
                PageRequest { last_number: end_number, max_bytes: MAX_PAGE_BYTES, ..request };
            pages.push((repeat, commits[commits.len() - 1].get_hash()));
            dry_run = self.workers.run_job(true, move || dry_run.apply_commits(&commits)).await?;
            if !self.key_epochs.is_retired(&page.run.certifier) {
                return Ok(pages);
            }
            request.first_number = end_number + 1;
        }
        Err(FederationError::RetiredKey)
    }
}
