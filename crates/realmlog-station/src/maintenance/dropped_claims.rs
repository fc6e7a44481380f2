//! The operator's override of a claim that commits were dropped. One certificate makes such a claim, so
//! any organization with a stolen key from after the backup can make it for any realm.

use std::collections::BTreeSet;

use realmlog_consensus::Priority;
use realmlog_protocol::{Domain, OrganizationId, RealmId, Rejection};

use crate::machine::{Command, RecordKey, StationState};
use crate::node::Node;

impl Node {
    fn compute_dismissal_key(&self, realm: RealmId) -> RecordKey {
        let key_epoch = self.read_state().get_key_epoch();
        RecordKey::Annotation(Domain::StateKey.hash(&("dismissed claims", realm, key_epoch)))
    }

    /// Returns whether the operator has dismissed what `peer` claims to have dropped of `realm`.
    pub(super) fn is_claim_dismissed(
        &self,
        peer: OrganizationId,
        realm: RealmId,
    ) -> Result<bool, Rejection> {
        Ok(!self.ledgers.governed.has_current_organization(&realm, &peer)
            && self.is_recorded(self.compute_dismissal_key(realm))?)
    }

    /// Ends the wait for dropped commits in each of `realms` whose members all answer and claim none.
    pub async fn dismiss_dropped_claims(&self, realms: &[RealmId]) -> Result<(), Rejection> {
        if !self.shared_state.mode.borrow().is_operational
            || !self.has_machine_version(StationState::INTEGRITY_VERSION)?
        {
            return Ok(());
        }
        for realm in self.list_realms_awaiting_commits() {
            if !realms.contains(&realm) || self.ledgers.governed.get_head(&realm).is_none() {
                continue;
            }
            let members = self.list_members_without_claims(realm).await?;
            let Some((members, head)) = members.zip(self.ledgers.get_head(&realm)) else {
                continue;
            };
            self.put_empty_record(self.compute_dismissal_key(realm)).await?;
            let command = Command::LowerAwaitedCommit { realm, last_number: head.number };
            self.replicate_command(command, Priority::High).await?;
            let list_unreported = || self.list_unreported_organizations().unwrap_or_default();
            let skipped_organizations = list_unreported();
            self.import_awaited_commits(realm, &members).await?;
            // The caller opens the realm next, which needs the reports that the import has reverted.
            for peer in list_unreported() {
                if members.contains(&peer) && !skipped_organizations.contains(&peer) {
                    self.recover_from_peer(peer).await?;
                }
            }
        }
        Ok(())
    }

    /// Pulls `realm` from every node of its members. Returns those members, or `None` if a node does
    /// not answer, or has dropped a commit that this node lacks.
    async fn list_members_without_claims(
        &self,
        realm: RealmId,
    ) -> Result<Option<BTreeSet<OrganizationId>>, Rejection> {
        let Some(peers) = self.peers.get() else { return Ok(None) };
        let min_key_epoch = self.mark_awaited_realm(realm).await?;
        let (directory, mut members) =
            (self.transport.directory(), BTreeSet::from([self.organization]));
        // The pulled commits can name further members.
        while let Some(member) = self.ledgers.select_ledger(&realm).and_then(|ledger| {
            let mut ids = ledger.list_current_organizations(&realm).into_iter();
            ids.find(|id| !members.contains(id) && !directory.is_peer_withdrawn(id))
        }) {
            for node in directory.list_nodes(&member) {
                let claims = peers.recover_from_node(node, min_key_epoch, Some(vec![realm])).await;
                if claims.is_none_or(|claims| !claims.is_empty()) {
                    return Ok(None);
                }
            }
            members.insert(member);
        }
        Ok(Some(members))
    }
}
