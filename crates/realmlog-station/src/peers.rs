//! What the station needs from the federation layer.

use futures::future::BoxFuture;
use realmlog_ledger::{
    CertifiedCommit, CommitId, Fork, RealmHead, RedactionChain, UnconfirmedTakeover,
};
use realmlog_protocol::{
    Body, Cursor, Entry, EvidenceId, Hash, KeyEpoch, OrganizationId, RealmId, Rejection, Timestamp,
};
use realmlog_transport::{Link, NodeId, Transport};

/// The result of a call to another node.
pub type PeerCall<'a, T> = BoxFuture<'a, Result<T, Rejection>>;

/// Exchanges with other organizations. Only the leader calls the methods that send data.
pub trait PeerServices: Send + Sync + 'static {
    /// Queues the evidence that `peer` may lack, ahead of the station's next message to it.
    fn push_evidence(&self, peer: OrganizationId, ids: &[EvidenceId]);

    /// Queues the bundle, station certificate and revocation log of each admitted event for the
    /// station and members of its realm. An empty revocation log has the zero id.
    fn push_evidence_for_realms(&self, uses: &[(RealmId, [EvidenceId; 3])]);

    /// Verifies and stores, in one batch, the pushed evidence that may include the missing `ids`.
    fn store_pushed_evidence(&self, ids: &[EvidenceId]);

    /// Returns true once `ids` and their dependencies are verified, cached and in a ledger.
    fn fetch_evidence(
        &self,
        peer: OrganizationId,
        ids: Vec<EvidenceId>,
    ) -> BoxFuture<'static, bool>;

    /// Lists the other organizations that share a realm with this one.
    fn list_partner_organizations(&self) -> Vec<OrganizationId>;

    /// Returns the station of `realm`, and the number of other organizations that receive it.
    fn count_receivers(&self, realm: &RealmId) -> Option<(OrganizationId, usize)>;

    /// Returns the last commit of `realm` that the mirror has read and has no room for.
    fn find_scanned_head(&self, _realm: &RealmId) -> Option<realmlog_ledger::RealmHead> {
        None
    }

    /// Returns the station to which commits that the mirror has no room for have transferred `realm`.
    fn find_scanned_station(&self, _realm: &RealmId) -> Option<OrganizationId> {
        None
    }

    /// Returns whether the mirror policy refuses the realms of `station`.
    fn is_station_denied(&self, station: &OrganizationId) -> bool;

    /// Returns whether every node of `organization` is known to decode a commit with a succession.
    fn has_succession_support(&self, organization: &OrganizationId) -> bool;

    /// Fails if this organization has stopped following `realm` because its station misbehaved.
    fn check_realm(&self, realm: &RealmId) -> Result<(), Rejection>;

    /// Fails if this node's mirror lacks disk space or memory for the next commit of `realm`.
    fn check_mirror_room(&self, _realm: &RealmId) -> Result<(), Rejection> {
        Ok(())
    }

    /// Starts fetching redactions of the closed `realm` until the mirror ledger has those of `expected`.
    fn request_lost_redactions(&self, realm: RealmId, expected: RedactionChain);

    /// Returns true once the mirror ledger holds every body of a realm transferred to this station.
    fn complete_bodies(&self, realm: RealmId) -> BoxFuture<'static, bool>;

    /// Like [`Self::request_bodies`], from the former station of a realm transferred to this one.
    /// Returns `None` unless the node that answers governs the whole log, so that it lacks only lost bodies.
    fn request_transferred_bodies(
        &self,
        realm: RealmId,
        cursors: Vec<Cursor>,
    ) -> BoxFuture<'static, Option<Vec<Option<Body>>>>;

    /// Returns what `source` holds at each of the first `cursors`, at least one, without checking it.
    /// Returns `None` if `source` does not answer.
    fn request_bodies(
        &self,
        source: Link,
        realm: RealmId,
        cursors: Vec<Cursor>,
    ) -> BoxFuture<'static, Option<Vec<Option<Body>>>>;

    /// Like [`Self::request_bodies`], for a realm whose head is `transfer` to this station. The answer
    /// ends before a body that `node` stores and cannot send yet, and so can be empty.
    fn request_stored_bodies(
        &self,
        node: NodeId,
        transfer: RealmHead,
        cursors: Vec<Cursor>,
    ) -> BoxFuture<'static, Option<Vec<Option<Body>>>>;

    /// Copies to the mirror the bodies of `realm` that it lacks and the governed ledger holds.
    fn copy_governed_bodies(&self, realm: RealmId) -> BoxFuture<'static, Result<(), String>>;

    /// Returns whether the station may release the realm whose governed head is its `transfer`,
    /// although the mirror has no later commit.
    fn prepare_release(&self, transfer: RealmHead) -> BoxFuture<'static, bool>;

    /// Removes the mirror's bodies of the governed realms, and of the `released_realms`, that this
    /// organization has left by transferring them.
    fn drop_final_copies(&self, released_realms: &[RealmId]);

    /// Returns the commit time before which the stations of the mirrored `realm` have expired its messages.
    fn find_expiry_cutoff(&self, realm: &RealmId) -> Timestamp;

    /// Returns how many commits the station of `head` serves of that realm. Any node may call it.
    fn probe_commit_count<'a>(
        &self,
        transport: &'a Transport,
        head: RealmHead,
    ) -> BoxFuture<'a, Option<u64>>;

    /// Returns the number of the last commit of this station's tenures in each realm at `link`. Like
    /// the next methods, it fails with `station_unavailable` if that node does not answer, and
    /// with `replica_behind` for any other cause.
    fn fetch_mirrored_heads(&self, link: Link) -> PeerCall<'_, Vec<(RealmId, u64)>>;

    /// Returns commit `number` of the log at `link`, with the key that has certified it.
    fn fetch_certified_commit(
        &self,
        link: Link,
        realm: RealmId,
        number: u64,
    ) -> PeerCall<'_, CertifiedCommit>;

    /// Returns how the log at `link` that ends with `last` conflicts with this node's, if it does.
    fn find_fork(&self, link: Link, realm: RealmId, last: CommitId) -> PeerCall<'_, Option<Fork>>;

    /// Returns the uncertified hash of commit `number` at `link`. Fails for a node of version 0.3.0.
    fn fetch_commit_hash(&self, link: Link, realm: RealmId, number: u64) -> PeerCall<'_, Hash>;

    /// Returns whether the node at `link` answers with any certificate of `transfer`.
    fn has_transfer_certificate(
        &self,
        link: Link,
        realm: RealmId,
        transfer: CommitId,
    ) -> PeerCall<'_, bool>;

    /// Extends the mirror through commit `number` at `link`, with evidence and bodies. Stops before
    /// commits that the node has dropped, or that only own keys below `min_key_epoch` certify.
    fn copy_lost_commits(
        &self,
        link: Link,
        realm: RealmId,
        number: u64,
        min_key_epoch: KeyEpoch,
    ) -> PeerCall<'_, Option<UnconfirmedTakeover>>;

    /// Empties the mirror of `realm`, once a dry run has verified the log at `link` through `commit`.
    fn drop_outranked_mirror(
        &self,
        link: Link,
        realm: RealmId,
        commit: CommitId,
    ) -> PeerCall<'_, ()>;

    /// Shows the node at `link` that its log through commit `number` conflicts with this station's,
    /// if it does, as soon as the station signs.
    fn answer_conflicting_claim(
        &self,
        link: Link,
        realm: RealmId,
        number: u64,
        min_key_epoch: KeyEpoch,
    ) -> PeerCall<'_, ()>;

    /// Returns the valid ones of the redactions that `node` holds of the closed, governed `realm`,
    /// from `first_index` on and up to a page. Their evidence is then in a ledger. Returns `None` after a failure.
    fn request_closed_redactions(
        &self,
        node: NodeId,
        realm: RealmId,
        first_index: u64,
    ) -> BoxFuture<'static, Option<Vec<Entry>>>;
}
