//! What a recovery still waits for.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use realmlog_core::RealmState;
use realmlog_ledger::{RealmHead, RepairScope};
use realmlog_protocol::{KeyEpoch, OrganizationId, RealmId, Rejection, Timestamp};
use realmlog_transport::NodeId;

use super::deferred_commits::Deferrals;
use crate::errors::convert_ledger_error;
use crate::machine::read_last_recovery;
use crate::node::Node;
use crate::{RecoveryStatus, Station};

/// What only the leader knows of the recovery under `key_epoch`.
#[derive(Default)]
pub(super) struct Observations {
    key_epoch: Option<KeyEpoch>,
    /// The nodes that have not answered, of each organization whose other nodes have reported.
    absent_nodes: BTreeMap<OrganizationId, Vec<NodeId>>,
    /// The organizations that have reported, and have later counted as unreported again.
    reverted_reports: BTreeSet<OrganizationId>,
    /// How often [`Node::invalidate_reports`] has selected each organization.
    invalidation_counts: BTreeMap<OrganizationId, u64>,
    lost_revocation_count: u64,
    pub deferrals: Deferrals,
}

#[derive(Default)]
pub(crate) struct RecoveryObservations(Mutex<Observations>);

impl Station {
    /// Returns the key epoch and the time at which a recovery last let the station sign again.
    pub fn read_last_recovery(&self) -> Result<Option<(KeyEpoch, Timestamp)>, Rejection> {
        read_last_recovery(&self.node.ledgers.governed).map_err(convert_ledger_error)
    }
}

impl Node {
    pub(super) fn lock_observations(&self) -> MappedMutexGuard<'_, Observations> {
        let key_epoch = self.shared_state.mode.borrow().key_epoch;
        MutexGuard::map(self.maintenance.observations.0.lock(), |observations| {
            if observations.key_epoch != key_epoch {
                *observations = Observations { key_epoch, ..Observations::default() };
            }
            observations
        })
    }

    pub(super) fn set_absent_nodes(&self, peer: OrganizationId, nodes: Vec<NodeId>) {
        self.lock_observations().absent_nodes.insert(peer, nodes);
    }

    /// Lists the nodes that have not reported although the gateway of their organization has.
    pub fn list_absent_nodes(&self) -> Vec<NodeId> {
        self.lock_observations().absent_nodes.values().flatten().copied().collect()
    }

    /// Remembers that `peer` has reported, if it has, before it counts as unreported again.
    pub fn record_reverted_report(&self, peer: OrganizationId) {
        self.lock_observations().deferrals.partial_reports.remove(&peer);
        let recovery = self.read_state().recovery.clone();
        if recovery.is_some_and(|recovery| recovery.reported_organizations.contains(&peer)) {
            self.lock_observations().reverted_reports.insert(peer);
        }
    }

    pub(super) fn count_invalidations(&self, peer: OrganizationId) -> u64 {
        self.lock_observations().invalidation_counts.get(&peer).copied().unwrap_or(0)
    }

    /// Makes each organization report again that may hold an absent body or a redaction of the realm of
    /// `mirror_head`, because a report covers only the commits imported before it. The caller holds
    /// `import_lock`, and imports a page next. `first_absent` is that page's first commit that lacks a body.
    pub(super) async fn invalidate_reports(
        &self,
        mirror_head: &RealmHead,
        first_absent: Option<u64>,
    ) -> Result<(), Rejection> {
        let (realm, mirror) = (&mirror_head.realm, &self.ledgers.mirror);
        let recovery = self.read_state().recovery.clone();
        // Another station's realm keeps growing, so its imports would invalidate every report.
        let Some(recovery) = recovery.filter(|_| mirror_head.station == self.organization) else {
            return Ok(());
        };
        let plan = self.ledgers.governed.plan_body_repair(realm, RepairScope::All, |_, _| true);
        let first_incomplete = (plan.map_err(convert_ledger_error)?)
            .map(|plan| plan.get_commit_range().start)
            .or(first_absent);
        let is_closed = mirror.read_membership(realm, RealmState::is_closed) == Some(true);
        let Some(min_number) = first_incomplete.or(is_closed.then_some(mirror_head.number)) else {
            return Ok(());
        };
        let directory = self.transport.directory();
        let mut peers = Vec::from_iter(directory.list_organizations().iter().map(|peer| peer.id));
        peers.retain(|peer| {
            *peer != self.organization
                && !directory.is_peer_withdrawn(peer)
                && mirror.get_last_visible_commit(realm, peer) >= Some(min_number)
        });
        for peer in peers {
            *self.lock_observations().invalidation_counts.entry(peer).or_default() += 1;
            if recovery.reported_organizations.contains(&peer) {
                self.require_generation_version()?;
                self.revert_report(peer).await?;
            }
        }
        Ok(())
    }

    /// Returns whether every organization has returned its commits and revocations in this recovery.
    pub fn has_received_all_reports(&self) -> bool {
        self.list_unreported_organizations().is_some_and(|organizations| {
            let observations = self.lock_observations();
            organizations.iter().all(|id| observations.reverted_reports.contains(id))
        })
    }

    pub fn set_lost_revocation_count(&self, count: u64) {
        self.lock_observations().lost_revocation_count = count;
    }

    /// Returns `None` unless the station is recovering.
    pub fn list_unreported_organizations(&self) -> Option<Vec<OrganizationId>> {
        let (recovery, directory) =
            (self.read_state().recovery.clone()?, self.transport.directory());
        let records = directory.list_organizations();
        let mut organizations = BTreeSet::from_iter(records.iter().map(|record| record.id));
        organizations.extend(self.peers.get()?.list_partner_organizations());
        organizations.retain(|id| !directory.is_peer_withdrawn(id));
        // The restored directory can be older than the restored realms. A realm that awaits commits
        // stays closed after the recovery, until its own members have reported.
        let awaiting_realms = self.list_realms_awaiting_import();
        for realm in self.list_closed_realms().iter().filter(|id| !awaiting_realms.contains(id)) {
            organizations.extend(self.ledgers.governed.list_current_organizations(realm));
        }
        // A withdrawn member can never report, so the operator's skip gives it up.
        organizations
            .retain(|id| !(recovery.is_authority_restored && directory.is_peer_withdrawn(id)));
        Some(organizations.difference(&recovery.reported_organizations).copied().collect())
    }

    /// Lists, in id order, the realms of this station that the recovery has not opened.
    fn list_closed_realms(&self) -> Vec<RealmId> {
        let governed = &self.ledgers.governed;
        let Some(recovery) = self.read_state().recovery.clone() else { return Vec::new() };
        let control_realm = self.organization.derive_control_realm();
        let mut heads = governed.list_heads();
        heads.retain(|head| {
            head.station == self.organization
                && !(recovery.is_authority_restored
                    && recovery.check_realm_open(governed, &control_realm, &head.realm).is_ok())
        });
        let mut realms = Vec::from_iter(heads.iter().map(|head| head.realm));
        realms.sort_unstable();
        realms
    }

    /// Returns `None` unless the station is recovering.
    pub fn get_recovery_status(&self) -> Option<RecoveryStatus> {
        let unreported_organizations = self.list_unreported_organizations()?;
        let lost_revocation_count = self.lock_observations().lost_revocation_count;
        Some(RecoveryStatus {
            unreported_organizations,
            archive: self.get_adoption_status(),
            body_search_error: self.maintenance.archive_gaps.get_error(),
            is_disk_full: self.ledgers.governed.get_disk_budget().is_room_awaited(),
            absent_nodes: self.list_absent_nodes(),
            closed_realms: self.list_closed_realms(),
            lost_revocation_count,
        })
    }
}
