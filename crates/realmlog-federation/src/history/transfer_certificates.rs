//! Whether a transfer that a retired key has certified is the one that its station made.
//!
//! The next station's certificate proves nothing about that: whoever has the retired key can name
//! an accomplice. Silence proves nothing either. The transfer counts once the former station's
//! current key confirms it. Every holder of the realm keeps such a certificate and passes it on, so
//! that the realm outlives its former stations.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use realmlog_core::{SignaturePolicy, VerifiedStation, Verifier};
use realmlog_ledger::{CommitId, TransferCommit};
use realmlog_protocol::{
    CommitCertificate, Hash, KeyEpoch, OrganizationId, RealmId, decode, encode,
};
use realmlog_transport::Link;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::context::{Context, build_variant_error};
use crate::error::{FederationError, Result};
use crate::intake::Origin;
use crate::wire::{CommitReference, PageRequest, Request, Response, decode_page};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const ROTATION_POLL_INTERVAL: Duration = Duration::from_secs(1);
const MIN_REFRESH_DELAY: Duration = Duration::from_millis(500);
const MAX_REFRESH_DELAY: Duration = Duration::from_secs(600);
const CONCURRENT_REFRESH_COUNT: usize = 16;

fn format_metadata_name(commit_number: u64) -> String {
    format!("transfer certificate {commit_number}")
}

impl Context {
    /// Certifies a transfer of the own station anew, and passes on the stored certificate of another.
    pub fn serve_transfer_certificate(&self, commit: CommitReference, hash: Hash) -> Response {
        let certificate = match self.is_own_transfer(&commit.realm, commit.number, hash) {
            true => self.certify_commits(&[hash]).and_then(|mut certificates| certificates.pop()),
            false => (self.find_late_transfer_certificate(&hash))
                .or_else(|| self.read_transfer_certificate(&commit.realm, commit.number)),
        };
        certificate.map_or(Response::NotFound, Response::TransferCertificate)
    }

    pub(super) fn is_own_transfer(&self, realm: &RealmId, number: u64, hash: Hash) -> bool {
        let is_match =
            |own: &TransferCommit| own.hash == hash && own.former_station == self.organization;
        self.station.get().is_some_and(|station| station.has_transfer_record(&hash))
            || self
                .ledgers
                .list_transfers(realm, number..=number)
                .is_ok_and(|all| all.iter().any(is_match))
    }

    /// Returns the original certificate of a late transfer that the operator has confirmed. A new one
    /// would prove that the current key has certified two histories.
    fn find_late_transfer_certificate(&self, hash: &Hash) -> Option<CommitCertificate> {
        let transfers = self.station.get()?.list_late_transfers();
        let mut confirmed = transfers.iter().filter(|(_, transfer)| transfer.is_confirmed);
        confirmed.find_map(|(_, transfer)| transfer.find_certificate(hash)).cloned()
    }

    fn read_transfer_certificate(&self, realm: &RealmId, number: u64) -> Option<CommitCertificate> {
        decode(&self.ledgers.mirror.get_realm_metadata(realm, &format_metadata_name(number))?).ok()
    }

    /// Returns whether the former station's current key has signed `certificate`, or `None` if no
    /// key of that station has signed it for `transfer`.
    fn is_certificate_current(
        &self,
        transfer: &TransferCommit,
        certificate: &CommitCertificate,
    ) -> Option<bool> {
        self.verify_confirmation(transfer, certificate).map(|key| !self.key_epochs.is_retired(&key))
    }

    /// Returns the key of the former station that has signed `certificate` for `transfer`.
    fn verify_confirmation(
        &self,
        transfer: &TransferCommit,
        certificate: &CommitCertificate,
    ) -> Option<Arc<VerifiedStation>> {
        self.load_station(&certificate.station_certificate)?;
        let verifier = Verifier::new(&self.evidence_cache, SignaturePolicy::Verify);
        let key = verifier.verify_certificate(transfer.hash, certificate).ok()?;
        (key.organization == transfer.former_station).then_some(key)
    }

    fn has_current_transfer_certificate(&self, transfer: &TransferCommit) -> bool {
        let stored = self.read_transfer_certificate(&transfer.realm, transfer.number);
        stored.and_then(|stored| self.is_certificate_current(transfer, &stored)) == Some(true)
    }

    /// Returns whether the former station or this node's operator confirms `transfer`, which
    /// `source` has offered.
    pub async fn confirm_transfer(
        self: &Arc<Self>,
        transfer: &TransferCommit,
        source: Link,
    ) -> bool {
        if self.config.confirmed_transfers.contains(&transfer.hash)
            || self.has_current_transfer_certificate(transfer)
            || (transfer.former_station == self.organization
                && self.is_own_transfer(&transfer.realm, transfer.number, transfer.hash))
        {
            return true;
        }
        let mut links = self.list_certificate_sources(transfer);
        links.push(source);
        let fetch = async |link| match self.fetch_transfer_certificate(transfer, link).await {
            // The session itself is under the former station's current key.
            Ok(false) => self.get_link_organization(link) == transfer.former_station,
            result => result.unwrap_or(false),
        };
        let mut answers: FuturesUnordered<_> = links.into_iter().map(fetch).collect();
        while let Some(is_confirmed) = answers.next().await {
            if is_confirmed {
                return true;
            }
        }
        false
    }

    fn list_certificate_sources(&self, transfer: &TransferCommit) -> Vec<Link> {
        let mut links = self.list_bulk_links(transfer.former_station);
        links.extend(self.list_sibling_links());
        links.extend(self.list_fallback_sources(&transfer.realm));
        links
    }

    /// Returns whether the recovery's `source` holds a confirmation of the own `transfer`, under a key
    /// whose commits the recovery accepts. A backup of version 0.1 has no record of the transfer.
    pub(super) async fn has_recoverable_confirmation(
        self: &Arc<Self>,
        transfer: &TransferCommit,
        source: Origin,
    ) -> Result<bool> {
        if transfer.former_station != self.organization {
            return Ok(false);
        }
        let certificate = match self.request_transfer_certificate(transfer, source.link).await {
            Err(error @ FederationError::Transport(_)) => return Err(error),
            result => result.ok(),
        };
        let key =
            certificate.and_then(|certificate| self.verify_confirmation(transfer, &certificate));
        Ok(key.is_some_and(|key| self.covers_history(source.route, &key)))
    }

    /// See [`crate::Federation::has_transfer_certificate`].
    pub async fn has_transfer_certificate(
        &self,
        link: Link,
        realm: RealmId,
        CommitId { number, hash }: CommitId,
    ) -> Result<bool> {
        let request =
            Request::TransferCertificate { commit: CommitReference { realm, number }, hash };
        match self.call_peer(link, &request, REQUEST_TIMEOUT).await {
            Ok(Response::TransferCertificate(_)) => Ok(true),
            Ok(_) => Err(build_variant_error()),
            Err(FederationError::NotFound) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Returns the unverified certificate that `link` has for `transfer`.
    async fn request_transfer_certificate(
        self: &Arc<Self>,
        transfer: &TransferCommit,
        link: Link,
    ) -> Result<CommitCertificate> {
        let TransferCommit { realm, number, hash, .. } = *transfer;
        let request =
            Request::TransferCertificate { commit: CommitReference { realm, number }, hash };
        let response = self.call_peer(link, &request, REQUEST_TIMEOUT).await?;
        let Response::TransferCertificate(certificate) = response else {
            return Err(build_variant_error());
        };
        self.resolve_certificates(link, realm, &[certificate.station_certificate], &[]).await?;
        Ok(certificate)
    }

    /// Obtains a certificate of the former station from `link`. Returns whether its key is current,
    /// and then stores it.
    async fn fetch_transfer_certificate(
        self: &Arc<Self>,
        transfer: &TransferCommit,
        link: Link,
    ) -> Result<bool> {
        let TransferCommit { realm, number, .. } = *transfer;
        let certificate = self.request_transfer_certificate(transfer, link).await?;
        let is_current = self.is_certificate_current(transfer, &certificate);
        if is_current == Some(true) {
            let (name, value) = (format_metadata_name(number), encode(&certificate).into());
            let mut batch = self.ledgers.mirror.begin_batch();
            batch.set_realm_metadata(&realm, &name, Some(value))?;
            batch.finish()?;
            self.sync_request.notify_one();
        }
        is_current.ok_or(FederationError::NotFound)
    }

    /// Returns the unverified certificate of the page that `link` serves for commit `number`.
    pub async fn request_commit_certificate(
        &self,
        link: Link,
        realm: RealmId,
        number: u64,
    ) -> Result<CommitCertificate> {
        let request = PageRequest::for_commit(realm, number, 0);
        let response = self.call_peer(link, &Request::History(request), REQUEST_TIMEOUT).await?;
        let Response::History(bytes) = response else { return Err(build_variant_error()) };
        let page = decode_page(&bytes)
            .map_err(|error| FederationError::InvalidResponse(error.to_string()))?;
        Ok(page.certified.certificate)
    }

    /// Keeps one task for each other organization that has rotated its key, and restarts it after
    /// each further rotation.
    pub async fn refresh_transfer_certificates(self: Arc<Self>) {
        let (directory, mut tasks) = (self.transport.directory(), HashMap::default());
        loop {
            for record in directory.list_organizations() {
                let key_epoch = directory.get_required_key_epoch(&record);
                let task_epoch =
                    tasks.get(&record.id).map_or_else(KeyEpoch::default, |(epoch, _)| *epoch);
                if key_epoch != task_epoch && record.id != self.organization {
                    let task = tokio::spawn(self.clone().refresh_transfers_of(record.id));
                    tasks.insert(record.id, (key_epoch, AbortOnDropHandle::new(task)));
                }
            }
            sleep(ROTATION_POLL_INTERVAL).await;
        }
    }

    /// Never ends: `station` publishes a new key before it signs with it and may be unreachable for
    /// long, and this node can get a realm from a sibling or a snapshot at any time.
    async fn refresh_transfers_of(self: Arc<Self>, station: OrganizationId) {
        let mut delay = MIN_REFRESH_DELAY;
        loop {
            let context = self.clone();
            let list = move || context.list_uncertified_transfers(&station);
            let transfers = stream::iter(self.workers.run_job(true, list).await);
            let refresh = |transfer| self.clone().refresh_transfer(transfer);
            transfers.for_each_concurrent(CONCURRENT_REFRESH_COUNT, refresh).await;
            sleep(delay).await;
            delay = MAX_REFRESH_DELAY.min(2 * delay);
        }
    }

    /// Lists the transfers by `station` of which this node has no current certificate.
    fn list_uncertified_transfers(&self, station: &OrganizationId) -> Vec<TransferCommit> {
        let realms = self.ledgers.list_realms_of_organization(station).into_iter();
        let transfers = realms.filter_map(|realm| self.ledgers.list_transfers(&realm, ..).ok());
        let is_uncertified = |transfer: &TransferCommit| {
            transfer.former_station == *station && !self.has_current_transfer_certificate(transfer)
        };
        transfers.flatten().filter(is_uncertified).collect()
    }

    async fn refresh_transfer(self: Arc<Self>, transfer: TransferCommit) {
        for link in self.list_certificate_sources(&transfer) {
            if matches!(self.fetch_transfer_certificate(&transfer, link).await, Ok(true)) {
                return;
            }
        }
    }
}
