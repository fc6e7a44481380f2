//! Stops a reopened realm whose lost commits have transferred it. Its new station continues it, and
//! cannot tell the recovered station's history from that of a dishonest former station.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use realmlog_protocol::{Action, KeyEpoch, OrganizationId, RealmId};
use realmlog_transport::Link;

use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::intake::{Origin, Route};
use crate::wire::{AnnouncedHead, MAX_PAGE_BYTES, PageRequest};
use crate::workers::run_remote_read;

/// The most realms of one listing whose logs are compared.
const MAX_COMPARED_REALMS: usize = 16;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(32);

impl Context {
    /// Reports the forks of the recovered realms that the station at `link` lists as its own. If the
    /// recovery could not ask that organization, also stops the realms of its lost transfers. Otherwise
    /// a retired key stops no realm outside a recovery.
    pub fn compare_governed_heads(self: &Arc<Self>, link: Link, listing: &[AnnouncedHead]) {
        let Some(station) = self.station.get() else { return };
        let heads = listing.iter().filter(|head| {
            station.find_last_kept_commit(&head.realm).is_some_and(|number| number < head.number)
        });
        let (context, heads) =
            (self.clone(), Vec::from_iter(heads.take(MAX_COMPARED_REALMS).copied()));
        let key_epochs = station.find_unreported_key_epochs(&self.get_link_organization(link));
        if heads.is_empty() && key_epochs.is_none() {
            return;
        }
        self.spawn_peer_task(link, size_of_val(&heads[..]) + size_of::<Origin>(), async move {
            let mut result = Ok(());
            for AnnouncedHead { realm, number, .. } in heads {
                let is_forked = context.detect_member_fork(realm, link.into(), number).await;
                result = result.and(is_forked.map(drop));
            }
            let Some(key_epochs) = key_epochs else { return result };
            let mut delay = MIN_RETRY_DELAY;
            loop {
                match context.detect_unreported_transfers(link, &key_epochs).await {
                    Err(_) if delay <= MAX_RETRY_DELAY => tokio::time::sleep(delay).await,
                    last_result => return result.and(last_result),
                }
                delay *= 2;
            }
        });
    }

    /// Stops each recovered realm whose log at `link` has a transfer that the governed one lacks, and
    /// that a key of `key_epochs` has certified.
    async fn detect_unreported_transfers(
        self: &Arc<Self>,
        link: Link,
        key_epochs: &Range<KeyEpoch>,
    ) -> Result<()> {
        let Some(station) = self.station.get() else { return Ok(()) };
        let origin = Origin { link, route: Route::Recovery { min_key_epoch: key_epochs.start } };
        let detect_transfer = async |realm: RealmId, number: u64| {
            let request = PageRequest::for_commit(realm, number, MAX_PAGE_BYTES);
            let page = self.clone().fetch_page(origin, request).await?;
            let commit = &page.run.commits[0];
            let governed = self.ledgers.governed.clone();
            let header = run_remote_read(move || governed.read_commit_header(&realm, number)).await;
            let header = header.ok_or(FederationError::ShuttingDown)??;
            if header.as_ref() == Some(commit.get_header())
                || !commit.get_certifier().is_some_and(|key| key_epochs.contains(&key.key_epoch))
            {
                return Ok(());
            }
            self.detect_lost_transfer(realm, origin, number).await
        };
        let mut result = Ok(());
        for (realm, number) in self.fetch_mirrored_heads(link).await? {
            if station.find_last_kept_commit(&realm).is_some_and(|kept| kept < number) {
                result = result.and(detect_transfer(realm, number).await);
            }
        }
        result
    }

    /// Stops `realm` if the forked log at `origin` is valid, continues the commits that the recovery has
    /// kept, and leaves this station in commit `number`. A retired station key alone cannot sign that.
    pub async fn detect_lost_transfer(
        self: &Arc<Self>,
        realm: RealmId,
        origin: Origin,
        number: u64,
    ) -> Result<()> {
        let Some(station) = self.station.get() else { return Ok(()) };
        let Some(kept_number) = station.find_last_kept_commit(&realm) else { return Ok(()) };
        let new_station = match self.fetch_transfer_target(realm, origin, number).await {
            Ok(Some(new_station)) => new_station,
            Err(FederationError::Dropped) => return Ok(()),
            Err(error) if error.is_transient() => return Err(error),
            _ => return Ok(()),
        };
        let governed = self.ledgers.governed.clone();
        let header =
            run_remote_read(move || governed.read_commit_header(&realm, kept_number)).await;
        let Some(kept_header) = header.ok_or(FederationError::ShuttingDown)?? else {
            return Ok(());
        };
        match self.find_station_after_replay(origin, kept_header, number).await {
            Ok(result) if result == Some(new_station) => {
                Ok(station.record_fork(realm, new_station).await?)
            }
            // Any other member may have dropped the log, and must still be able to report.
            Err(error)
                if error.is_transient()
                    && self.get_link_organization(origin.link) == new_station =>
            {
                Err(error)
            }
            _ => Ok(()),
        }
    }

    /// Returns the station to which commit `number` at `origin` transfers `realm`, if an own key that
    /// the route of `origin` accepts has certified that commit.
    pub async fn fetch_transfer_target(
        self: &Arc<Self>,
        realm: RealmId,
        origin: Origin,
        number: u64,
    ) -> Result<Option<OrganizationId>> {
        let request = PageRequest::for_commit(realm, number, MAX_PAGE_BYTES);
        let page = self.clone().fetch_page(origin, request).await?;
        let commit = &page.run.commits[0];
        let is_certified = commit.get_certifier().is_some_and(|key| {
            key.organization == self.organization && self.covers_history(origin.route, key)
        });
        Ok(match commit.get_entries().last().map(|entry| &entry.get_event().action) {
            Some(Action::RealmTransfer(transfer)) if is_certified => Some(transfer.station),
            _ => None,
        })
    }
}
