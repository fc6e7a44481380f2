//! Compares another node's log with this node's, without applying any of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use realmlog_core::{RealmState, VerifiedCommit};
use realmlog_ledger::{CertifiedCommit, CommitId, Fork, Ledger};
use realmlog_protocol::{AuthorityCheckpoint, Hash, KeyEpoch, RealmId};
use realmlog_transport::Link;

use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::history::chain::{ChainEnd, find_new_station};
use crate::intake::{Origin, Route};
use crate::wire::{MAX_PAGE_BYTES, PageRequest};
use crate::workers::run_remote_read;

/// Returns the origin of pages that are verified and not applied, so that no key is refused.
pub(super) fn build_inspection_origin(link: Link) -> Origin {
    Origin { link, route: Route::Recovery { min_key_epoch: KeyEpoch::default() } }
}

fn describe_commit(commit: &VerifiedCommit) -> CertifiedCommit {
    CertifiedCommit {
        id: CommitId { number: commit.get_header().number, hash: commit.get_hash() },
        certifier: commit.get_certifier().expect("a fetched commit has a certifier").clone(),
    }
}

async fn read_hash(ledger: &Arc<Ledger>, realm: RealmId, number: u64) -> Result<Option<Hash>> {
    let ledger = ledger.clone();
    let hash = run_remote_read(move || ledger.read_commit_hash(&realm, number)).await;
    Ok(hash.ok_or(FederationError::ShuttingDown)??)
}

/// Returns whether `commit` is `first_commit` or its child. If `local_parent` is its parent, the local
/// log also names its station.
fn begins_fork(
    commit: &VerifiedCommit,
    first_commit: CommitId,
    local_parent: Option<ChainEnd>,
) -> bool {
    let header = commit.get_header();
    if header.number != first_commit.number {
        return header.previous_hash == first_commit.hash;
    }
    let parent = local_parent.filter(|parent| parent.hash == header.previous_hash);
    commit.get_hash() == first_commit.hash
        && parent.is_none_or(|parent| parent.check_successor(commit).is_ok())
}

impl Context {
    /// Returns commit `number` of the log at `link`, with the key that has certified it.
    pub async fn fetch_certified_commit(
        self: &Arc<Self>,
        link: Link,
        realm: RealmId,
        number: u64,
    ) -> Result<CertifiedCommit> {
        Ok(describe_commit(&self.fetch_commit(link, realm, number).await?))
    }

    pub(super) async fn fetch_commit(
        self: &Arc<Self>,
        link: Link,
        realm: RealmId,
        number: u64,
    ) -> Result<VerifiedCommit> {
        let request = PageRequest::for_commit(realm, number, MAX_PAGE_BYTES);
        let page = self.clone().fetch_page(build_inspection_origin(link), request).await?;
        Ok(page.run.commits.into_iter().next().expect("a verified run has a commit"))
    }

    /// Returns the id of commit `number` at `link` from the commit after it, which is the first that
    /// a pull would need. Returns `None` if that node cannot send it.
    async fn fetch_parent(
        self: &Arc<Self>,
        link: Link,
        realm: RealmId,
        number: u64,
    ) -> Result<Option<CommitId>> {
        match self.fetch_commit(link, realm, number + 1).await {
            Ok(child) => Ok(Some(CommitId { number, hash: child.get_header().previous_hash })),
            Err(FederationError::Dropped | FederationError::NotFound) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Returns how the log at `link` that ends with `last` conflicts with this node's longer log of
    /// `realm`, if it does. The search takes that node's word, and [`Self::scan_fork`] verifies it.
    pub async fn find_fork(
        self: &Arc<Self>,
        link: Link,
        realm: RealmId,
        last: CommitId,
    ) -> Result<Option<Fork>> {
        let Some(ledger) = self.ledgers.select_ledger(&realm) else { return Ok(None) };
        let Some(head) = ledger.get_head(&realm) else { return Ok(None) };
        let is_conflicting = async |commit: CommitId| {
            let hash = read_hash(ledger, realm, commit.number).await;
            hash.map(|hash| hash.is_some_and(|hash| hash != commit.hash))
        };
        // Hashes chain, so the highest common number decides.
        let common = match last.number <= head.number {
            true => Some(last),
            false => self.fetch_parent(link, realm, head.number).await?,
        };
        let Some(mut first_commit) = common else { return Ok(None) };
        if !is_conflicting(first_commit).await? {
            return Ok(None);
        }
        let mut min_number = 0;
        while min_number < first_commit.number {
            let number = min_number.midpoint(first_commit.number);
            match self.fetch_parent(link, realm, number).await? {
                Some(commit) if is_conflicting(commit).await? => first_commit = commit,
                _ => min_number = number + 1,
            }
        }
        let parent_hash = match first_commit.number.checked_sub(1) {
            Some(number) => read_hash(ledger, realm, number).await?,
            None => None,
        };
        let find_station = |state: &RealmState| state.find_station_at(first_commit.number);
        let parent = parent_hash.zip(ledger.read_membership(&realm, find_station).flatten());
        let parent = parent.map(|(hash, next_station)| ChainEnd { hash, next_station });
        self.scan_fork(link, realm, first_commit, parent, last.number).await.map(Some)
    }

    /// Reads the log at `link` from `first_commit` for as long as it is one hash chain in which each
    /// commit has its station's certificate. No later commit counts, since it may be of another log.
    /// `local_parent` is this node's commit before `first_commit`.
    async fn scan_fork(
        self: &Arc<Self>,
        link: Link,
        realm: RealmId,
        first_commit: CommitId,
        local_parent: Option<ChainEnd>,
        last_number: u64,
    ) -> Result<Fork> {
        let mut chain_end: Option<ChainEnd> = None;
        let (mut last_own_commit, mut last_transfer) = (None, None);
        let mut checkpoints = BTreeMap::<_, AuthorityCheckpoint>::new();
        let mut number = first_commit.number;
        'pages: while number <= last_number {
            let max_bytes = MAX_PAGE_BYTES;
            let request = PageRequest { realm, first_number: number, last_number, max_bytes };
            let page = self.clone().fetch_page(build_inspection_origin(link), request).await;
            let commits = match page {
                // The node has shown this commit only as the parent of the next.
                Err(FederationError::Dropped | FederationError::NotFound)
                    if number == first_commit.number && number < last_number =>
                {
                    number += 1;
                    continue;
                }
                page => page?.run.commits,
            };
            number += commits.len() as u64;
            for commit in commits.iter().filter(|it| it.get_header().number <= last_number) {
                let certified = describe_commit(commit);
                let is_chained = match chain_end {
                    Some(end) => end.check_successor(commit).is_ok(),
                    None => begins_fork(commit, first_commit, local_parent),
                };
                if !is_chained {
                    let number = certified.id.number;
                    tracing::warn!(?link, %realm, number, "a reported commit does not continue the reported fork");
                    break 'pages;
                }
                chain_end = Some(ChainEnd::new(commit));
                let is_own = certified.certifier.organization == self.organization
                    && !self.key_epochs.is_conflicting(&certified.certifier);
                if is_own && find_new_station(commit).is_some() {
                    last_transfer = Some(certified.id);
                }
                for entry in commit.get_entries() {
                    let checkpoint = *entry.get_checkpoint().get_checkpoint();
                    if checkpoint.organization == self.organization {
                        let longest =
                            checkpoints.entry(checkpoint.station_certificate).or_insert(checkpoint);
                        if checkpoint.revocation_count > longest.revocation_count {
                            *longest = checkpoint;
                        }
                    }
                }
                if is_own {
                    last_own_commit = Some(certified);
                }
            }
        }
        let checkpoints = checkpoints.into_values().collect();
        Ok(Fork { first_commit, last_own_commit, last_transfer, checkpoints })
    }

    /// Shows the node at `link` that its log through commit `number` conflicts with this station's,
    /// as soon as the station signs.
    pub async fn answer_conflicting_claim(
        self: &Arc<Self>,
        link: Link,
        realm: RealmId,
        number: u64,
        min_key_epoch: KeyEpoch,
    ) -> Result<()> {
        let origin = Origin { link, route: Route::Recovery { min_key_epoch } };
        if self.certify_commits(&[]).is_none() {
            self.incidents.unproven_forks.lock().insert((realm, link), (origin, number));
        } else if self.detect_member_fork(realm, origin, number).await? {
            self.detect_lost_transfer(realm, origin, number).await?;
        }
        Ok(())
    }
}
