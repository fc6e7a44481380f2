//! What the publisher reads from the rest of the node.

use std::sync::Arc;

use realmlog_core::{ChangeCursor, RealmHead, RealmState};
use realmlog_protocol::{CommitCertificate, Hash, OrganizationId, RealmId};

use crate::heads::AnnouncedHead;
use crate::index_set::IndexSet;

/// The other organizations that receive a realm: its members and its station.
#[derive(Debug)]
pub struct Audience {
    pub station: OrganizationId,
    /// `None` if the station is the own organization, or is not in the directory.
    pub station_index: Option<usize>,
    /// The first commit that `station` certifies.
    pub tenure_start: u64,
    /// Sorted.
    pub organizations: Vec<OrganizationId>,
    /// The peer indexes of `organizations`.
    pub indexes: IndexSet,
}

impl Audience {
    pub fn contains(&self, organization: &OrganizationId) -> bool {
        self.organizations.binary_search(organization).is_ok()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LedgerRole {
    Governed,
    Mirror,
}

pub trait Ledgers {
    fn is_gateway(&self) -> bool;

    fn get_audience(&self, realm: &RealmId) -> Option<Arc<Audience>>;

    fn find_peer_index(&self, peer: &OrganizationId) -> Option<usize>;

    /// Returns whether `peer` decodes commits in the extended format.
    fn supports_extended_format(&self, peer: &OrganizationId) -> bool;

    /// Returns one certificate per hash, or `None` if the station cannot sign.
    fn certify_commits(&self, commit_hashes: &[Hash]) -> Option<Vec<CommitCertificate>>;

    /// Calls `read` with a state whose settings, circles and members are current.
    fn read_membership<R>(
        &self,
        role: LedgerRole,
        realm: &RealmId,
        read: impl FnOnce(&RealmState) -> R,
    ) -> Option<R>;

    /// Returns the last commit of a governed realm that `peer` may receive.
    fn get_last_visible_commit(&self, realm: &RealmId, peer: &OrganizationId) -> Option<u64>;

    /// Lists the governed realms that `peer` is or was in and that changed after `cursor`, and returns
    /// the cursor that covers them.
    fn list_governed_changes(
        &self,
        peer: &OrganizationId,
        cursor: ChangeCursor,
    ) -> (Vec<RealmHead>, ChangeCursor);

    fn get_mirror_cursor(&self) -> ChangeCursor;

    fn list_mirror_changes(&self, cursor: ChangeCursor) -> Vec<RealmHead>;

    /// Returns whether `station` has sent or announced commits of `realm` that the mirror lacks.
    fn has_unapplied_commits(&self, realm: &RealmId, station: OrganizationId) -> bool;
}

/// Returns what `peer` may know of a governed realm's `head`.
pub(super) fn build_visible_head(
    head: &RealmHead,
    peer: &OrganizationId,
    ledgers: &impl Ledgers,
) -> Option<AnnouncedHead> {
    Some(match ledgers.get_last_visible_commit(&head.realm, peer)? {
        number if number < head.number => AnnouncedHead::without_digest(head.realm, number),
        _ => head.into(),
    })
}
