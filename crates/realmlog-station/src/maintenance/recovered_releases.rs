//! When a restored copy of a transferred realm may be deleted. The realm may have returned in the lost
//! commits, and that copy is then the only one with the bodies of private circles.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, stream};
use realmlog_consensus::Priority;
use realmlog_core::RealmState;
use realmlog_ledger::RealmHead;
use realmlog_protocol::{OrganizationId, RealmId, Rejection, require};

use super::recovery::MAX_CONCURRENT_PEERS;
use crate::machine::{Command, MarkKind, RealmMark};
use crate::node::Node;

pub(super) async fn release_recovered_realms(node: Arc<Node>) -> Result<(), Rejection> {
    if !node.is_leader() || !node.shared_state.mode.borrow().is_operational {
        return Ok(());
    }
    let (governed, mirror) = (&node.ledgers.governed, &node.ledgers.mirror);
    let mut heads = mirror.list_heads();
    heads.retain(|head| {
        let is_transferred =
            |own: RealmHead| own.station != node.organization && own.number <= head.number;
        head.station != node.organization
            && governed.get_head(&head.realm).is_some_and(is_transferred)
            && !node.read_state().incomplete_realms.contains_key(&head.realm)
            && mirror.read_state(&head.realm, RealmState::needs_handoff) == Some(false)
    });
    let releases = stream::iter(heads).map(|head| node.release_recovered_realm(head));
    let results: Vec<_> = releases.buffer_unordered(MAX_CONCURRENT_PEERS).collect().await;
    results.into_iter().collect()
}

impl Node {
    async fn release_recovered_realm(
        self: &Arc<Self>,
        mirror_head: RealmHead,
    ) -> Result<(), Rejection> {
        let (realm, governed) = (mirror_head.realm, &self.ledgers.governed);
        let is_recovering = self.read_state().recovery.is_some();
        if is_recovering && !MarkKind::Open.has_mark(governed, &realm) {
            self.check_realm_departed(mirror_head).await?;
            self.add_marks(RealmMark::Open, &[realm]).await?;
            self.maintenance.request_work();
        }
        // The transfer's job releases a realm only if its mirror is ahead.
        let _import_guard = self.maintenance.import_lock.lock().await;
        if governed.get_commit_count(&realm) == self.ledgers.mirror.get_commit_count(&realm) {
            self.replicate_command(Command::ReleaseRealm(realm), Priority::Removal).await?;
            self.record_own_transfers(&realm).await?;
        }
        Ok(())
    }

    /// Deletes what a recovery has imported of the released `realm`, if that has not returned. A volume
    /// that an earlier recovery wrote can begin at commit 0, like that of a return. `reporters` have just
    /// sent the mirror all that they hold of this station's tenures.
    pub(super) async fn discard_unreturned_realm(
        &self,
        realm: RealmId,
        reporters: &BTreeSet<OrganizationId>,
    ) -> Result<(), Rejection> {
        let _import_guard = self.maintenance.import_lock.lock().await;
        let released_count = self.read_state().incomplete_realms.get(&realm).copied();
        let has_departed = |state: &RealmState| {
            let tenures = state.list_tenures();
            let index = tenures.iter().rposition(|(_, station)| *station == self.organization)?;
            let ((departure_count, _), (_, station)) = (tenures.get(index + 1)?, tenures.last()?);
            Some(Some(*departure_count) == released_count && reporters.contains(station))
        };
        if self.shared_state.mode.borrow().is_whole()
            && self.is_importing_released_realm(&realm)
            && self.ledgers.mirror.read_membership(&realm, has_departed) == Some(Some(true))
        {
            self.replicate_command(Command::DiscardPartialImport(realm), Priority::Removal).await?;
        }
        Ok(())
    }

    /// Fails unless the station of `mirror_head` reports no commit beyond the mirror, which can be in
    /// the middle of a peer's report.
    async fn check_realm_departed(
        self: &Arc<Self>,
        mirror_head: RealmHead,
    ) -> Result<(), Rejection> {
        let RealmHead { realm, station, .. } = mirror_head;
        let heads = self.fetch_station_heads(station).await?;
        let head = self.ledgers.mirror.get_head(&realm).filter(|head| head.station == station);
        let is_reached = |head: RealmHead| {
            heads.commit_counts.iter().any(|(id, count)| *id == realm && *count <= head.number + 1)
        };
        require!(
            head.is_some_and(is_reached),
            StationUnavailable,
            "station {station} has not confirmed that it still governs realm {realm}"
        );
        Ok(())
    }
}
