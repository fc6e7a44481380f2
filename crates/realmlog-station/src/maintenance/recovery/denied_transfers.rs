//! Keeps a backup from reviving a tenure whose transfer the former station has lost and replaced.
//!
//! That takes two restores of the new station: an older backup, with which it reports no transfer to the
//! former station's recovery, and then a newer one.

use realmlog_ledger::{CommitId, Ledgers};
use realmlog_protocol::{OrganizationId, RealmId, Rejection, decode, encode, reject, require};
use realmlog_transport::{Link, TransportError};

use super::local_log::list_tenures;
use crate::errors::convert_ledger_error;
use crate::machine::{
    Claim, RealmMark, RecoveryProgress, read_late_transfers, read_overruled_denials,
    read_succession_headers,
};
use crate::maintenance::transfer_messages::{SOURCE_CHANNEL, SourceRequest, SourceResponse};
use crate::maintenance::transfer_records::SignedLeaf;
use crate::node::Node;

/// Keeps a request within the channel's payload limit.
pub(super) const MAX_TRANSFERS_PER_REQUEST: usize = 128;

impl Node {
    /// Stops each realm of this station whose transfer `peer`, a former station, denies.
    pub(super) async fn collect_denials(&self, peer: OrganizationId) -> Result<(), Rejection> {
        let mut transfers = Vec::new();
        for (realm, _) in self.list_received_realms() {
            transfers.extend(self.find_transfer_by(realm, peer).await.map(|it| (realm, it)));
        }
        for transfers in transfers.chunks(MAX_TRANSFERS_PER_REQUEST) {
            let request = SourceRequest::Denials(transfers.to_vec());
            let realms = match self.call_source(peer, request).await? {
                Some(SourceResponse::Denials(realms)) => realms,
                _ => self.infer_denials(peer, transfers).await?,
            };
            for (realm, commit) in transfers.iter().filter(|(realm, _)| realms.contains(realm)) {
                self.add_denial(*realm, peer, commit.number).await?;
            }
        }
        Ok(())
    }

    /// Lists the realms that `peer`, which does not know [`SourceRequest::Denials`], governs without their
    /// item of `transfers`. It lists no heads while it is halted, and its recovery then asks this station.
    async fn infer_denials(
        &self,
        peer: OrganizationId,
        transfers: &[(RealmId, CommitId)],
    ) -> Result<Vec<RealmId>, Rejection> {
        let Some(heads) = self.poll_station_heads(peer).await else { return Ok(Vec::new()) };
        let (peers, link, mut realms) = (self.get_peers()?, Link::Organization(peer), Vec::new());
        for (realm, transfer) in transfers {
            let is_denied = match heads.commit_counts.iter().find(|(id, _)| id == realm) {
                Some((_, count)) => {
                    *count <= transfer.number
                        || peers.fetch_certified_commit(link, *realm, transfer.number).await?.id
                            != *transfer
                }
                // Its heads omit a branch in which this organization has never had a member.
                None if peers.has_transfer_certificate(link, *realm, *transfer).await? => false,
                None => {
                    require!(
                        heads.is_complete,
                        StationUnavailable,
                        "organization {peer} is recovering, and has yet to import its transfer of realm {realm}"
                    );
                    true
                }
            };
            realms.extend(is_denied.then_some(*realm));
        }
        Ok(realms)
    }

    /// Returns `None` if `peer` drops `request`, as version 0.3.0 does.
    pub(super) async fn call_source(
        &self,
        peer: OrganizationId,
        request: SourceRequest,
    ) -> Result<Option<SourceResponse>, Rejection> {
        let (link, timeout) = (Link::Organization(peer), self.config.request_timeout);
        let response = self.transport.call(link, SOURCE_CHANNEL, &encode(&request), timeout).await;
        if matches!(response, Err(TransportError::NoResponse)) {
            return Ok(None);
        }
        match response.ok().and_then(|bytes| decode(&bytes).ok()) {
            None | Some(SourceResponse::Unknown) => Err(reject!(
                StationUnavailable,
                "organization {peer} has not answered about the transfers to this station"
            )),
            response => Ok(response),
        }
    }

    /// Stops `realm`, which `peer` has continued without the transfer in commit `number`.
    pub(super) async fn add_denial(
        &self,
        realm: RealmId,
        peer: OrganizationId,
        number: u64,
    ) -> Result<(), Rejection> {
        if read_overruled_denials(&self.ledgers.governed, &realm).contains(&(peer, number)) {
            return Ok(());
        }
        tracing::error!(%realm, %peer, number, "another station has continued a realm without its transfer");
        let _guard = self.maintenance.recovery.lock_realm(realm).await;
        self.add_claims(realm, [Claim::create_denial(peer, number)]).await
    }

    /// Returns the commit that ends the last tenure of `former_station` in the governed `realm`.
    async fn find_transfer_by(
        &self,
        realm: RealmId,
        former_station: OrganizationId,
    ) -> Option<CommitId> {
        let tenures = list_tenures(&self.ledgers.governed, &realm);
        let number = tenures.windows(2).rfind(|pair| pair[0].1 == former_station)?[1].0 - 1;
        // The operator can have skipped the archive that holds the commit.
        let hash = self.read_ledgers(move |it| it.governed.read_commit_hash(&realm, number)).await;
        let log_error =
            |rejection: &_| tracing::warn!(%realm, %rejection, "cannot read a transfer");
        Some(CommitId { number, hash: hash.inspect_err(log_error).ok()?? })
    }

    /// Answers [`SourceRequest::Denials`]. A transfer that a report of `caller` can still return is not
    /// denied: this station then imports it, or stops its own branch.
    pub(in crate::maintenance) async fn list_denied_transfers(
        &self,
        caller: OrganizationId,
        transfers: Vec<(RealmId, CommitId)>,
    ) -> Result<Vec<RealmId>, Rejection> {
        self.require_leadership()?;
        let will_ask = || {
            let is_halted = self.read_state().is_halted;
            is_halted
                || !self.has_reported(&caller)
                || self.find_unreported_key_epochs(&caller).is_some()
        };
        if will_ask() {
            return Ok(Vec::new());
        }
        let mut realms = Vec::new();
        for (realm, commit) in transfers {
            if self.knows_transfer(realm, commit).await? {
                continue;
            }
            // The recovery does not end meanwhile.
            let _guard = self.maintenance.recovery.planning_lock.lock().await;
            let is_recovering = self.read_state().recovery.is_some();
            let is_closed = self.get_opening(&realm).is_some_and(|opening| opening.is_closed());
            let is_continued = !is_closed && self.has_continued_realm(realm, commit.number)?;
            if is_continued || (is_closed && !is_recovering) {
                realms.push(realm);
            } else if is_recovering && self.has_reported(&caller) {
                self.advance_recovery(RecoveryProgress::OrganizationLost(caller)).await?;
            }
        }
        Ok(realms)
    }

    /// Returns whether this station holds or claims its transfer `commit`, or has stopped `realm` for one.
    async fn knows_transfer(&self, realm: RealmId, commit: CommitId) -> Result<bool, Rejection> {
        let governed = &self.ledgers.governed;
        if self.has_signature_record(SignedLeaf::TransferCommit(commit.hash))?
            || self.get_opening(&realm).is_some_and(|it| it.find_claim(&commit).is_some())
            || !read_late_transfers(governed, &realm).is_empty()
            || RealmMark::check_lost_transfer(governed, &realm).is_err()
        {
            return Ok(true);
        }
        let list_transfers =
            move |ledgers: &Ledgers| ledgers.list_transfers(&realm, commit.number..=commit.number);
        Ok(self.read_ledgers(list_transfers).await?.iter().any(|it| it.hash == commit.hash))
    }

    /// Returns whether this station orders `realm`, or has begun a branch of it up to commit `number`.
    fn has_continued_realm(&self, realm: RealmId, number: u64) -> Result<bool, Rejection> {
        let governed = &self.ledgers.governed;
        let headers = read_succession_headers(governed, realm).map_err(convert_ledger_error)?;
        Ok(governed.is_governed_by(&realm, &self.organization)
            || headers.iter().any(|header| header.number <= number))
    }
}
