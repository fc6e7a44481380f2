//! The publisher's view of this node.

use std::sync::Arc;

use realmlog_core::{ChangeCursor, RealmHead, RealmState};
use realmlog_engine::publisher::{Audience, LedgerRole, Ledgers};
use realmlog_protocol::{CommitCertificate, Hash, OrganizationId, RealmId};
use realmlog_transport::Link;

use crate::context::Context;

pub(super) struct NodeLedgers<'a>(pub &'a Context);

impl Ledgers for NodeLedgers<'_> {
    fn is_gateway(&self) -> bool {
        self.0.is_gateway()
    }

    fn get_audience(&self, realm: &RealmId) -> Option<Arc<Audience>> {
        self.0.topology.get_audience(realm)
    }

    fn find_peer_index(&self, peer: &OrganizationId) -> Option<usize> {
        self.0.topology.find_peer_index(peer)
    }

    fn supports_extended_format(&self, peer: &OrganizationId) -> bool {
        let session = self.0.transport.get_session(Link::Organization(*peer));
        session.is_some_and(|session| self.0.can_send_succession(&session))
    }

    fn certify_commits(&self, commit_hashes: &[Hash]) -> Option<Vec<CommitCertificate>> {
        self.0.certify_commits(commit_hashes)
    }

    fn read_membership<R>(
        &self,
        role: LedgerRole,
        realm: &RealmId,
        read: impl FnOnce(&RealmState) -> R,
    ) -> Option<R> {
        match role {
            LedgerRole::Governed => self.0.ledgers.governed.read_membership(realm, read),
            LedgerRole::Mirror => self.0.ledgers.mirror.read_membership(realm, read),
        }
    }

    fn get_last_visible_commit(&self, realm: &RealmId, peer: &OrganizationId) -> Option<u64> {
        self.0.ledgers.governed.get_last_visible_commit(realm, peer)
    }

    fn list_governed_changes(
        &self,
        peer: &OrganizationId,
        cursor: ChangeCursor,
    ) -> (Vec<RealmHead>, ChangeCursor) {
        let governed = &self.0.ledgers.governed;
        let (realms, new_cursor) = governed.list_changed_realms_of_organization(peer, cursor);
        (realms.iter().filter_map(|realm| governed.get_head(realm)).collect(), new_cursor)
    }

    fn get_mirror_cursor(&self) -> ChangeCursor {
        self.0.ledgers.mirror.get_change_cursor()
    }

    fn list_mirror_changes(&self, cursor: ChangeCursor) -> Vec<RealmHead> {
        self.0.ledgers.mirror.list_changes_since(cursor).0
    }

    fn has_unapplied_commits(&self, realm: &RealmId, station: OrganizationId) -> bool {
        self.0.has_unmet_claim(realm, Link::Organization(station))
    }
}
