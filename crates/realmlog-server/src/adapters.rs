//! Connects the station, the federation layer and the client API, which do not know each other.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Weak;

use futures::FutureExt;
use futures::future::{BoxFuture, try_join};
use realmlog_api::{NodeView, SiblingDenials};
use realmlog_federation::{
    Federation, FederationError, RealmCondition, StationLink, probe_commit_count,
};
use realmlog_ledger::{
    CertifiedCommit, CommitId, Fork, LateTransfer, RealmHead, RedactionChain, UnconfirmedTakeover,
};
use realmlog_protocol::{
    Body, CommitCertificate, CommitHeader, Cursor, Entry, ErrorCode, EvidenceId, GrantId, Hash,
    KeyEpoch, OrganizationId, RealmId, Rejection, Timestamp, reject,
};
use realmlog_station::{PeerCall, PeerServices, Station};
use realmlog_transport::{Link, NodeId, Transport};

use crate::node::Node;
use crate::sibling_denials::fetch_denials;
use crate::stored_directory::save_directory;

/// The station, as the federation layer sees it.
pub(crate) struct StationAdapter(pub Station, pub Weak<Node>);

impl StationLink for StationAdapter {
    fn certify_commits(&self, commit_hashes: &[Hash]) -> Option<Vec<CommitCertificate>> {
        self.0.certify_commits(commit_hashes)
    }

    fn has_transfer_record(&self, commit_hash: &Hash) -> bool {
        self.0.has_transfer_record(commit_hash)
    }

    fn record_missed_commit(&self, realm: RealmId, number: u64) {
        self.0.record_missed_commit(realm, number);
    }

    fn get_committed_key_epoch(&self) -> Option<KeyEpoch> {
        self.0.get_committed_key_epoch()
    }

    fn list_released_realms(&self) -> BTreeMap<RealmId, u64> {
        self.0.list_released_realms()
    }

    fn report_peer_ahead(&self, realm: RealmId, commit_number: u64, key_epoch: KeyEpoch) {
        self.0.report_peer_ahead(realm, commit_number, key_epoch);
    }

    fn find_last_kept_commit(&self, realm: &RealmId) -> Option<u64> {
        self.0.find_last_kept_commit(realm)
    }

    fn is_collecting_claims(&self, realm: &RealmId) -> Option<bool> {
        self.0.is_collecting_claims(realm)
    }

    fn is_importing_return(&self, realm: &RealmId) -> bool {
        self.0.is_importing_return(realm)
    }

    fn prepare_report(&self) -> BoxFuture<'_, bool> {
        async {
            let Some(node) = self.1.upgrade() else { return false };
            self.0.is_ready_to_report() && save_directory(&node).await.is_ok()
        }
        .boxed()
    }

    fn find_unreported_key_epochs(&self, peer: &OrganizationId) -> Option<Range<KeyEpoch>> {
        self.0.find_unreported_key_epochs(peer)
    }

    fn read_backup_time(&self) -> realmlog_protocol::Timestamp {
        crate::backup_time::read_backup_time(&self.0)
    }

    fn list_backup_commit_counts(&self) -> BTreeMap<RealmId, u64> {
        let node = self.1.upgrade();
        let counts = node.map(|node| crate::backup_time::list_backup_commit_counts(&node));
        counts.into_iter().flatten().chain(self.0.list_archived_commit_counts()).collect()
    }

    fn has_succession_support(&self) -> bool {
        self.0.has_succession_support()
    }

    fn list_succession_headers(&self, realm: RealmId) -> Result<Vec<CommitHeader>, Rejection> {
        self.0.list_succession_headers(realm)
    }

    fn list_late_transfers(&self) -> Vec<(RealmId, LateTransfer)> {
        self.0.list_late_transfers()
    }

    fn record_late_transfer(
        &self,
        realm: RealmId,
        transfer: LateTransfer,
    ) -> BoxFuture<'_, Result<(), Rejection>> {
        self.0.record_late_transfer(realm, transfer).boxed()
    }

    fn record_fork(
        &self,
        realm: RealmId,
        new_station: OrganizationId,
    ) -> BoxFuture<'_, Result<(), Rejection>> {
        self.0.record_fork(realm, new_station).boxed()
    }
}

/// The federation layer, as the station sees it.
pub(crate) struct FederationAdapter(pub Federation);

fn convert_call<'a, T>(
    call: impl Future<Output = Result<T, FederationError>> + Send + 'a,
) -> PeerCall<'a, T> {
    let convert_error = |error| match error {
        FederationError::Transport(_) => reject!(StationUnavailable, "{error}"),
        _ => reject!(ReplicaBehind, "{error}"),
    };
    call.map(move |result| result.map_err(convert_error)).boxed()
}

impl PeerServices for FederationAdapter {
    fn push_evidence(&self, peer: OrganizationId, ids: &[EvidenceId]) {
        self.0.push_evidence(peer, ids);
    }

    fn push_evidence_for_realms(&self, uses: &[(RealmId, [EvidenceId; 3])]) {
        self.0.push_evidence_for_realms(uses);
    }

    fn count_receivers(&self, realm: &RealmId) -> Option<(OrganizationId, usize)> {
        self.0.count_receivers(realm)
    }

    fn find_scanned_head(&self, realm: &RealmId) -> Option<realmlog_ledger::RealmHead> {
        self.0.find_scanned_head(realm)
    }

    fn find_scanned_station(&self, realm: &RealmId) -> Option<OrganizationId> {
        self.0.find_scanned_station(realm)
    }

    fn store_pushed_evidence(&self, ids: &[EvidenceId]) {
        self.0.store_pushed_evidence(ids);
    }

    fn fetch_evidence(
        &self,
        peer: OrganizationId,
        ids: Vec<EvidenceId>,
    ) -> BoxFuture<'static, bool> {
        let federation = self.0.clone();
        async move { federation.fetch_evidence(peer, ids).await.is_ok() }.boxed()
    }

    fn request_lost_redactions(&self, realm: RealmId, expected: RedactionChain) {
        self.0.request_lost_redactions(realm, expected);
    }

    fn has_succession_support(&self, organization: &OrganizationId) -> bool {
        self.0.has_succession_support(organization)
    }

    fn is_station_denied(&self, station: &OrganizationId) -> bool {
        self.0.is_station_denied(station)
    }

    fn list_partner_organizations(&self) -> Vec<OrganizationId> {
        self.0.list_partner_organizations()
    }

    fn check_realm(&self, realm: &RealmId) -> Result<(), Rejection> {
        self.0.check_realm(realm)
    }

    fn check_mirror_room(&self, realm: &RealmId) -> Result<(), Rejection> {
        self.0.check_disk_share(realm)
    }

    fn complete_bodies(&self, realm: RealmId) -> BoxFuture<'static, bool> {
        let federation = self.0.clone();
        async move { federation.complete_bodies(realm).await.is_ok() }.boxed()
    }

    fn request_transferred_bodies(
        &self,
        realm: RealmId,
        cursors: Vec<Cursor>,
    ) -> BoxFuture<'static, Option<Vec<Option<Body>>>> {
        let federation = self.0.clone();
        async move { federation.request_station_bodies(realm, &cursors).await.ok() }.boxed()
    }

    fn request_bodies(
        &self,
        source: Link,
        realm: RealmId,
        cursors: Vec<Cursor>,
    ) -> BoxFuture<'static, Option<Vec<Option<Body>>>> {
        let federation = self.0.clone();
        async move { federation.request_bodies(source, realm, &cursors).await.ok() }.boxed()
    }

    fn request_stored_bodies(
        &self,
        node: NodeId,
        transfer: RealmHead,
        cursors: Vec<Cursor>,
    ) -> BoxFuture<'static, Option<Vec<Option<Body>>>> {
        let (federation, RealmHead { realm, number, .. }) = (self.0.clone(), transfer);
        async move { federation.request_stored_bodies(node, realm, number, &cursors).await.ok() }
            .boxed()
    }

    fn copy_governed_bodies(&self, realm: RealmId) -> BoxFuture<'static, Result<(), String>> {
        let federation = self.0.clone();
        async move { federation.copy_governed_bodies(realm).await.map_err(|error| error.to_string()) }.boxed()
    }

    fn prepare_release(&self, transfer: RealmHead) -> BoxFuture<'static, bool> {
        let federation = self.0.clone();
        async move { federation.prepare_release(transfer).await.unwrap_or(false) }.boxed()
    }

    fn drop_final_copies(&self, released_realms: &[RealmId]) {
        if let Err(error) = self.0.drop_final_copies(released_realms) {
            tracing::warn!(%error, "cannot drop the mirror of a transferred realm");
        }
    }

    fn find_expiry_cutoff(&self, realm: &RealmId) -> Timestamp {
        self.0.find_expiry_cutoff(realm)
    }

    fn probe_commit_count<'a>(
        &self,
        transport: &'a Transport,
        head: RealmHead,
    ) -> BoxFuture<'a, Option<u64>> {
        probe_commit_count(transport, head).boxed()
    }

    fn fetch_mirrored_heads(&self, link: Link) -> PeerCall<'_, Vec<(RealmId, u64)>> {
        convert_call(self.0.fetch_mirrored_heads(link))
    }

    fn fetch_commit_hash(&self, link: Link, realm: RealmId, number: u64) -> PeerCall<'_, Hash> {
        convert_call(self.0.fetch_commit_hash(link, realm, number))
    }

    fn has_transfer_certificate(
        &self,
        link: Link,
        realm: RealmId,
        transfer: CommitId,
    ) -> PeerCall<'_, bool> {
        convert_call(self.0.has_transfer_certificate(link, realm, transfer))
    }

    fn fetch_certified_commit(
        &self,
        link: Link,
        realm: RealmId,
        number: u64,
    ) -> PeerCall<'_, CertifiedCommit> {
        convert_call(self.0.fetch_certified_commit(link, realm, number))
    }

    fn find_fork(&self, link: Link, realm: RealmId, last: CommitId) -> PeerCall<'_, Option<Fork>> {
        convert_call(self.0.find_fork(link, realm, last))
    }

    fn copy_lost_commits(
        &self,
        link: Link,
        realm: RealmId,
        number: u64,
        min_key_epoch: KeyEpoch,
    ) -> PeerCall<'_, Option<UnconfirmedTakeover>> {
        convert_call(self.0.copy_lost_commits(link, realm, number, min_key_epoch))
    }

    fn drop_outranked_mirror(
        &self,
        link: Link,
        realm: RealmId,
        commit: CommitId,
    ) -> PeerCall<'_, ()> {
        convert_call(self.0.drop_outranked_mirror(link, realm, commit))
    }

    fn answer_conflicting_claim(
        &self,
        link: Link,
        realm: RealmId,
        number: u64,
        min_key_epoch: KeyEpoch,
    ) -> PeerCall<'_, ()> {
        convert_call(self.0.answer_conflicting_claim(link, realm, number, min_key_epoch))
    }

    fn request_closed_redactions(
        &self,
        node: NodeId,
        realm: RealmId,
        first_index: u64,
    ) -> BoxFuture<'static, Option<Vec<Entry>>> {
        let federation = self.0.clone();
        async move {
            let entries = federation.request_closed_redactions(node, realm, first_index).await;
            entries
                .inspect_err(|error| tracing::warn!(%node, %error, "cannot recover redactions"))
                .ok()
        }
        .boxed()
    }
}

impl NodeView for Node {
    fn prepare_for_read(&self) -> BoxFuture<'_, ()> {
        self.federation.prepare_for_read().boxed()
    }

    fn wait_for_catch_up(&self, realm: Option<RealmId>) -> BoxFuture<'_, Result<(), Rejection>> {
        async move {
            let has_initial_heads = self.federation.wait_for_initial_heads(realm.as_ref());
            try_join(self.station.wait_until_readable(realm.as_ref()), has_initial_heads)
                .await
                .map(drop)
        }
        .boxed()
    }

    fn check_realm(&self, realm: &RealmId) -> Result<(), Rejection> {
        self.station.check_lost_transfer(realm)?;
        self.federation.check_realm(realm).or_else(|rejection| {
            let station = self.ledgers.get_head(realm).map(|head| head.station);
            if station == Some(self.station.get_organization()) { Ok(()) } else { Err(rejection) }
        })
    }

    fn get_scanned_view(
        &self,
        realm: &RealmId,
        member: &realmlog_protocol::Identity,
    ) -> Option<realmlog_ledger::ScannedView> {
        self.federation.get_scanned_view(realm, member)
    }

    fn check_disk_share(&self, realm: &RealmId) -> Result<(), Rejection> {
        let space_result = self.federation.check_disk_share(realm);
        let Some(head) = self.ledgers.get_head(realm) else { return space_result };
        // No valid commit is missing if the one after `head` is invalid.
        let is_at_last_valid_commit = || {
            matches!(
                self.federation.get_realm_condition(realm),
                Some(RealmCondition::Quarantined { commit_number, .. }) if commit_number == head.number + 1
            )
        };
        if space_result.is_err() && !is_at_last_valid_commit() {
            return space_result;
        }
        self.station.check_scanned_floor(realm, head.number).or_else(|rejection| {
            // The mirror policy's refusal is the more precise one.
            let refusal = self.federation.check_realm(realm).err();
            let is_denied = refusal.is_some_and(|it| it.code == ErrorCode::Forbidden);
            if is_denied || is_at_last_valid_commit() { Ok(()) } else { Err(rejection) }
        })
    }

    fn is_station_denied(&self, station: &OrganizationId) -> bool {
        self.config.federation.mirror_policy.find_station_exclusion(station).is_some()
    }

    fn is_refused_by_policy(&self, realm: &RealmId) -> bool {
        self.federation.is_refused_by_policy(realm)
    }

    fn get_stall_reason(&self, realm: &RealmId) -> Option<String> {
        self.stalls.get_stall(realm).map(|stall| stall.cause)
    }

    fn get_leader_url(&self) -> Option<String> {
        let leader = NodeId { index: self.transport.gateway()?, ..self.transport.local_node() };
        Some(self.transport.directory().get_address(leader)?.client_url)
    }

    fn list_organizations(&self) -> Vec<(OrganizationId, String)> {
        let records = self.transport.directory().list_organizations();
        records.iter().filter_map(|record| Some((record.id, record.name.clone()?))).collect()
    }

    fn fetch_status(&self) -> BoxFuture<'_, serde_json::Value> {
        async { serde_json::to_value(self.probe_status().await).unwrap_or_default() }.boxed()
    }

    fn check_reachability<'a>(
        &'a self,
        organizations: &'a [OrganizationId],
    ) -> BoxFuture<'a, Vec<bool>> {
        let states = self.peer_contact.list_peer_states(organizations);
        states.map(|states| states.iter().map(|state| state.is_reachable).collect()).boxed()
    }

    fn is_catching_up(&self, realm: &RealmId) -> bool {
        matches!(
            self.federation.get_realm_condition(realm),
            Some(RealmCondition::CatchingUp { .. })
        )
    }

    fn list_claimed_commit_counts(&self) -> Vec<(RealmId, u64)> {
        self.federation.list_claimed_commit_counts()
    }

    fn fetch_sibling_denials(&self, grant: GrantId) -> BoxFuture<'_, SiblingDenials> {
        fetch_denials(&self.transport, grant).boxed()
    }
}
