//! The sources for which a recovery waits: the consortium, and every node of each organization.

use std::collections::BTreeSet;

use realmlog_protocol::{OrganizationId, RealmId, Rejection, Signed, VerifyingKey, require};
use realmlog_transport::{MemberList, NodeId};

use crate::Station;
use crate::leader_requests::LeaderRequest;
use crate::machine::OpeningUpdate;
use crate::node::Node;

impl Station {
    /// Gives the unfinished recovery the consortium's report.
    pub async fn accept_member_list(&self, list: Signed<MemberList>) -> Result<(), Rejection> {
        self.node.call_leader(LeaderRequest::AcceptMemberList(list)).await
    }

    /// Returns whether this node may list its heads to another station's recovery. A station that has
    /// lost data itself may find a tenure of that station in its archive.
    pub fn is_ready_to_report(&self) -> bool {
        let node = &self.node;
        let is_lost =
            node.read_state().is_halted || node.consensus.get_status().needs_forced_recovery;
        node.maintenance.archive.get().is_none()
            || (!is_lost && node.require_adopted_archive().is_ok())
    }
}

impl Node {
    pub async fn accept_member_list(&self, list: Signed<MemberList>) -> Result<(), Rejection> {
        let consortium_key = self.transport.directory().consortium_key();
        let consortium_key = consortium_key.and_then(|key| VerifyingKey::parse(&key).ok());
        require!(
            consortium_key.is_some_and(|key| list.is_signed_by(&key)),
            InvalidRequest,
            "this station's consortium has not signed the member list"
        );
        if self.read_state().recovery.is_none() {
            return Ok(());
        }
        // An earlier list can lack an organization that has received a lost commit.
        let certificate = self.read_state().control.get_checkpoint().station_certificate;
        require!(
            list.station_certificate == certificate || !self.is_member_list_awaited(),
            InvalidRequest,
            "the member list is for station certificate {}, expected {certificate}",
            list.station_certificate
        );
        let members = BTreeSet::from_iter(list.content.organizations);
        self.update_openings(OpeningUpdate::ListMembers(members)).await
    }

    pub(super) fn is_member_list_awaited(&self) -> bool {
        let state = self.read_state();
        state.recovery.is_some()
            && state.openings.listed_members.is_none()
            && self.transport.directory().consortium_key().is_some()
    }

    /// Also true once the recovery has ended.
    pub(super) fn has_all_reports(&self) -> bool {
        let is_recovering = self.read_state().recovery.is_some();
        !is_recovering
            || (!self.is_member_list_awaited()
                && self.list_unreported_organizations().is_some_and(|list| list.is_empty()))
    }

    pub(super) fn has_reported(&self, organization: &OrganizationId) -> bool {
        let state = self.read_state();
        state.recovery.as_ref().is_none_or(|it| it.reported_organizations.contains(organization))
    }

    /// Returns `false` if the consortium has never admitted `organization`, which then holds no commit.
    fn may_be_admitted(&self, organization: &OrganizationId) -> bool {
        let is_listed = |members: &BTreeSet<_>| members.contains(organization);
        self.transport.directory().get_organization(organization).is_some()
            || self.read_state().openings.listed_members.as_ref().is_none_or(is_listed)
    }

    /// Lists the organizations that have a member in `realm`, have not reported it, and still can.
    pub(super) fn list_silent_members(&self, realm: &RealmId) -> Vec<OrganizationId> {
        let ledger = self.ledgers.select_ledger(realm);
        let mut members = ledger.map(|it| it.list_current_organizations(realm)).unwrap_or_default();
        let directory = self.transport.directory();
        members.retain(|id| {
            !self.has_reported(id)
                && !self.has_reported_realm(id, realm)
                && !directory.is_peer_withdrawn(id)
                && self.may_be_admitted(id)
        });
        members
    }

    /// Returns `None` unless the station is recovering.
    pub fn list_unreported_organizations(&self) -> Option<Vec<OrganizationId>> {
        let state = self.read_state();
        let recovery = state.recovery.clone()?;
        let mut organizations = state.openings.listed_members.clone().unwrap_or_default();
        drop(state);
        let directory = self.transport.directory();
        organizations.extend(directory.list_organizations().iter().map(|record| record.id));
        organizations.extend(self.peers.get()?.list_partner_organizations());
        organizations.retain(|id| !directory.is_peer_withdrawn(id));
        for realm in self.list_closed_realms() {
            if let Some(ledger) = self.ledgers.select_ledger(&realm) {
                let members = ledger.list_current_organizations(&realm).into_iter();
                organizations.extend(members.filter(|id| self.may_be_admitted(id)));
            }
        }
        // A withdrawn member can never report, so the operator's skip gives it up.
        organizations
            .retain(|id| !(recovery.is_authority_restored && directory.is_peer_withdrawn(id)));
        Some(organizations.difference(&recovery.reported_organizations).copied().collect())
    }

    /// Lists the nodes that have not answered although another node of their organization has.
    pub fn list_absent_nodes(&self) -> Vec<NodeId> {
        let answered_nodes = self.lock_progress().answered_nodes.clone();
        let mut peers = BTreeSet::from_iter(answered_nodes.iter().map(|node| node.organization));
        peers.retain(|peer| !self.has_reported(peer));
        let nodes = peers.iter().flat_map(|peer| self.transport.directory().list_nodes(peer));
        nodes.filter(|node| !answered_nodes.contains(node)).collect()
    }

    /// Lists the nodes that have reported and may hold content of `realm`.
    pub(super) fn list_reported_nodes(&self, realm: &RealmId) -> Vec<NodeId> {
        let directory = self.transport.directory();
        let mut peers = Vec::from_iter(directory.list_organizations().iter().map(|peer| peer.id));
        peers.retain(|peer| {
            *peer != self.organization
                && self.ledgers.governed.get_last_visible_commit(realm, peer).is_some()
        });
        let mut nodes = Vec::from_iter(peers.iter().flat_map(|peer| directory.list_nodes(peer)));
        nodes.retain(|node| {
            self.has_reported(&node.organization)
                || self.lock_progress().answered_nodes.contains(node)
        });
        nodes
    }
}
