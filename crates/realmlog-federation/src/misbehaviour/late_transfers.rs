//! Stops a reopened realm whose lost commits have transferred it. Its new station continues it, and
//! cannot tell the recovered station's history from that of a dishonest former station.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use realmlog_core::VerifiedRun;
use realmlog_ledger::LateTransfer;
use realmlog_protocol::{Action, CommitCertificate, KeyEpoch, OrganizationId, RealmId};
use realmlog_transport::Link;

use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::intake::{Origin, Route};
use crate::wire::{AnnouncedHead, MAX_PAGE_BYTES, PageRequest};

/// The most realms of one listing whose logs are compared.
const MAX_COMPARED_REALMS: usize = 16;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(32);

/// Returns the certificate of exactly the first commit of `run`, which holds a transfer.
fn find_transfer_certificate(run: &VerifiedRun) -> Option<CommitCertificate> {
    run.commits.get(1).map_or(Some(&run.certificate), |next| next.get_handoff()).cloned()
}

impl Context {
    /// Reports the forks of the recovered realms that the station at `link` lists as its own. It runs
    /// for each new process on either side, so no restart loses a proof. If the recovery could not ask
    /// that organization, it also stops the realms of its late transfers. Otherwise a retired key stops
    /// no realm outside a recovery.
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
            let mut delay = MIN_RETRY_DELAY;
            loop {
                let mut result = Ok(());
                for &AnnouncedHead { realm, number, .. } in &heads {
                    let is_forked = context.detect_member_fork(realm, link.into(), number).await;
                    result = result.and(is_forked.map(drop));
                }
                if let Some(key_epochs) = &key_epochs {
                    result =
                        context.detect_unreported_transfers(link, key_epochs).await.and(result);
                }
                match result {
                    Err(_) if delay <= MAX_RETRY_DELAY => tokio::time::sleep(delay).await,
                    _ => return result,
                }
                delay *= 2;
            }
        });
    }

    /// Connects to the new station of each late transfer, which may share no other realm with this one.
    pub fn maintain_links_of_late_transfers(&self) {
        let Some(station) = self.station.get() else { return };
        for (_, transfer) in station.list_late_transfers() {
            self.transport.maintain_link(transfer.station);
        }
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
            if self.read_governed_header(realm, number).await?.as_ref() == Some(commit.get_header())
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
        let (new_station, run) = match self.fetch_own_transfer(realm, origin, number).await {
            Ok(Some(transfer)) => transfer,
            Err(FederationError::Dropped) => return Ok(()),
            Err(error) if error.is_transient() => return Err(error),
            _ => return Ok(()),
        };
        let hash = run.commits[0].get_hash();
        let mut known = station.list_late_transfers().into_iter();
        if known.any(|(_, transfer)| transfer.find_certificate(&hash).is_some()) {
            return Ok(());
        }
        match self.verify_late_transfer(realm, origin, kept_number, number, new_station).await {
            Ok(Some(transfer)) => Ok(station.record_late_transfer(realm, transfer).await?),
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

    /// Replays the log at `origin` through commit `number`, and collects the certificates of this
    /// station's transfers after commit `kept_number`.
    async fn verify_late_transfer(
        self: &Arc<Self>,
        realm: RealmId,
        origin: Origin,
        kept_number: u64,
        number: u64,
        new_station: OrganizationId,
    ) -> Result<Option<LateTransfer>> {
        let Some(ancestor) = self.read_governed_header(realm, kept_number).await? else {
            return Ok(None);
        };
        let tenures = self.list_tenures_after_replay(origin, ancestor, number).await?;
        if tenures.last() != Some(&(number + 1, new_station)) {
            return Ok(None);
        }
        let own_tenures = tenures.windows(2).rev().filter(|pair| pair[0].1 == self.organization);
        let numbers = own_tenures.map(|pair| pair[1].0 - 1).filter(|number| *number > kept_number);
        let mut certificates = Vec::new();
        for number in Vec::from_iter(numbers.take(LateTransfer::MAX_CERTIFICATE_COUNT)) {
            if let Some((_, run)) = self.fetch_own_transfer(realm, origin, number).await?
                && let Some(certificate) = find_transfer_certificate(&run)
            {
                certificates.push((run.commits[0].get_hash(), certificate));
            }
        }
        let Some(&(hash, _)) = certificates.first() else { return Ok(None) };
        let commit = realmlog_ledger::CommitId { number, hash };
        Ok(Some(LateTransfer { station: new_station, commit, certificates, is_confirmed: false }))
    }

    /// Returns the station to which commit `number` at `origin` transfers `realm`, if an own key that
    /// the route of `origin` accepts has certified that commit.
    pub async fn fetch_transfer_target(
        self: &Arc<Self>,
        realm: RealmId,
        origin: Origin,
        number: u64,
    ) -> Result<Option<OrganizationId>> {
        Ok(self.fetch_own_transfer(realm, origin, number).await?.map(|(station, _)| station))
    }

    /// Like [`Self::fetch_transfer_target`], with the run that begins at that commit.
    async fn fetch_own_transfer(
        self: &Arc<Self>,
        realm: RealmId,
        origin: Origin,
        number: u64,
    ) -> Result<Option<(OrganizationId, VerifiedRun)>> {
        let request = PageRequest::for_commit(realm, number, MAX_PAGE_BYTES);
        let run = self.clone().fetch_page(origin, request).await?.run;
        let commit = &run.commits[0];
        let is_certified = commit.get_certifier().is_some_and(|key| {
            key.organization == self.organization && self.covers_history(origin.route, key)
        });
        Ok(match commit.get_entries().last().map(|entry| &entry.get_event().action) {
            Some(Action::RealmTransfer(transfer)) if is_certified => Some((transfer.station, run)),
            _ => None,
        })
    }
}
