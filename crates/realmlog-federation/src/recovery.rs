//! What a restored station needs from its peers: the warning that it is behind, and its own data.

mod forks;
mod lost_commits;
mod salvaged_commits;

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use realmlog_core::{SignaturePolicy, Verifier};
use realmlog_ledger::RealmHead;
use realmlog_protocol::{Hash, OrganizationId, RealmId};
use realmlog_transport::{Link, ProtocolVersion};

use crate::context::{Context, build_variant_error};
use crate::error::{FederationError, Result};
use crate::intake::{Origin, Route};
use crate::wire::{AnnouncedHead, CertifiedHeaders, CommitReference, Message, Request, Response};

const HEADS_TIMEOUT: Duration = Duration::from_secs(5);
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

    /// Returns once no commit under an earlier key of `station` can enter this node's ledgers, also
    /// after a restart. Returns `false` if the node cannot report yet.
    pub async fn prepare_report(self: &Arc<Self>, station: OrganizationId) -> bool {
        let Some(own_station) = self.station.get() else { return false };
        if station == self.organization {
            return true;
        }
        let is_ready = own_station.prepare_report().await;
        // A batch that has begun may have checked its keys before the session retired them.
        let mirror = self.ledgers.mirror.clone();
        let wait_for_batch = move || mirror.begin_batch().finish().is_ok();
        is_ready && self.workers.run_job(true, wait_for_batch).await
    }

    /// Returns the last commit that `station` certified in each realm, also in those that it has
    /// transferred: a restored station that forgot a transfer would continue the realm.
    pub fn serve_mirrored_heads(&self, station: &OrganizationId) -> Vec<(RealmId, u64)> {
        let realms = self.ledgers.list_realms_of_organization(station).into_iter();
        realms.filter_map(|id| Some((id, self.find_last_certified_number(&id, station)?))).collect()
    }

    /// Returns the number of the last commit of `realm` in a tenure of `station`.
    pub fn find_last_certified_number(
        &self,
        realm: &RealmId,
        station: &OrganizationId,
    ) -> Option<u64> {
        let head = self.ledgers.get_head(realm)?;
        if head.station == *station {
            return Some(head.number);
        }
        self.ledgers.select_ledger(realm)?.read_membership(realm, |state| {
            let tenures = state.list_tenures();
            let index = tenures.iter().rposition(|(_, holder)| holder == station)?;
            Some(tenures.get(index + 1)?.0 - 1)
        })?
    }

    /// Returns the answer of [`Self::serve_mirrored_heads`] at `link`.
    pub async fn fetch_mirrored_heads(&self, link: Link) -> Result<Vec<(RealmId, u64)>> {
        self.transport.connect(link, HEADS_TIMEOUT).await?;
        match self.call_peer(link, &Request::MirroredHeads, HEADS_TIMEOUT).await? {
            Response::MirroredHeads(heads) => Ok(heads),
            _ => Err(build_variant_error()),
        }
    }

    /// Needs no certificate, so a node answers also while its station cannot sign.
    pub fn serve_commit_hash(&self, caller: &OrganizationId, commit: CommitReference) -> Response {
        let CommitReference { realm, number } = commit;
        let is_visible = Some(number) <= self.get_last_visible_commit(&realm, caller);
        let ledger = self.ledgers.select_ledger(&realm).filter(|_| is_visible);
        match ledger.map_or(Ok(None), |ledger| ledger.read_commit_hash(&realm, number)) {
            Ok(hash) => hash.map_or(Response::NotFound, Response::CommitHash),
            Err(_) => Response::Unavailable,
        }
    }

    /// Returns the answer of [`Self::serve_commit_hash`] at `link`.
    pub async fn fetch_commit_hash(&self, link: Link, realm: RealmId, number: u64) -> Result<Hash> {
        let session = self.transport.connect(link, HEADS_TIMEOUT).await?;
        if session.protocol_version() < ProtocolVersion::V3 {
            return Err(FederationError::Unavailable);
        }
        let request = Request::CommitHash(CommitReference { realm, number });
        match self.call_peer(link, &request, HEADS_TIMEOUT).await? {
            Response::CommitHash(hash) => Ok(hash),
            _ => Err(build_variant_error()),
        }
    }

    /// See [`crate::StationLink::is_collecting_claims`].
    pub fn is_collecting_claims(&self, realm: &RealmId) -> Option<bool> {
        let is_collecting = self.station.get()?.is_collecting_claims(realm)?;
        if is_collecting {
            self.collecting_realms.lock().insert(*realm);
        }
        Some(is_collecting)
    }

    /// Asks for the commits that the mirror has refused while the claims of their realm were unsettled.
    pub fn resume_settled_realms(&self) {
        let realms = std::mem::take(&mut *self.collecting_realms.lock());
        let is_settled = |realm: &&RealmId| self.is_collecting_claims(realm) != Some(true);
        if realms.iter().filter(is_settled).count() > 0 {
            self.resubscribe_to_all();
        }
    }

    pub fn list_mirrored_heads(&self, station: &OrganizationId) -> Vec<RealmHead> {
        let mut heads = self.ledgers.mirror.list_heads();
        heads.retain(|head| head.station == *station);
        heads
    }
}
