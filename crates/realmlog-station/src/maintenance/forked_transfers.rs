//! Replicates that a recovered station has continued a realm although its lost commits transferred it.

use std::collections::BTreeSet;
use std::ops::Range;

use realmlog_protocol::{KeyEpoch, OrganizationId, RealmId, Rejection, decode};

use crate::Station;
use crate::leader_requests::LeaderRequest;
use crate::machine::{MarkKind, RealmMark, RecordKey, StationState, read_last_recovery};
use crate::node::Node;

impl Station {
    /// Returns the number of the last commit of the governed `realm` that precedes every loss. Returns
    /// `None` if the realm has lost no commit, or if this station no longer orders it.
    pub fn find_last_kept_commit(&self, realm: &RealmId) -> Option<u64> {
        let (node, generation) = (&self.node, self.node.get_generation(realm));
        let is_ordered = node.ledgers.governed.get_head(realm)?.station == node.organization
            && self.check_lost_transfer(realm).is_ok();
        generation.first_commit.checked_sub(1).filter(|_| is_ordered && !generation.is_original())
    }

    /// Returns whether commit `number` of `realm` follows a recovery that may have lost commits of it.
    pub fn may_have_reused_position(&self, realm: &RealmId, number: u64) -> bool {
        let generation = self.node.get_generation(realm);
        !generation.is_original() && number >= generation.first_commit
    }

    /// Returns the key epochs that can have signed the commits lost before the last recovery, if that
    /// has ended without a report of `peer` although the consortium had admitted it.
    pub fn find_unreported_key_epochs(&self, peer: &OrganizationId) -> Option<Range<KeyEpoch>> {
        let (node, governed) = (&self.node, &self.node.ledgers.governed);
        node.shared_state.mode.borrow().is_whole().then_some(())?;
        let (recovery_epoch, recovery_time) = read_last_recovery(governed).ok()??;
        let reporters = RecordKey::LastRecoveryReporters.read_value(governed).ok()??;
        let reporters: BTreeSet<OrganizationId> = decode(&reporters).ok()?;
        let record = node.transport.directory().get_organization(peer)?;
        // `consortium admit` makes the version at least the time of the admission.
        let admission_time = record.entry.membership.as_ref()?.content.version;
        (admission_time < recovery_time && !reporters.contains(peer))
            .then_some(node.read_halt_key_epoch().ok()?..recovery_epoch)
    }

    /// Records a verified fork of `realm`, one of whose histories `new_station` has received by a
    /// transfer. Any other station orders no further event of the realm.
    pub async fn record_fork(
        &self,
        realm: RealmId,
        new_station: OrganizationId,
    ) -> Result<(), Rejection> {
        // Only a station with this version can reopen a realm.
        if !self.node.has_machine_version(StationState::INTEGRITY_VERSION)? {
            return Ok(());
        }
        self.node.call_leader(LeaderRequest::MarkFork { realm, new_station }).await
    }

    /// Fails with `diverged` if [`Self::record_fork`] has stopped `realm`.
    pub fn check_lost_transfer(&self, realm: &RealmId) -> Result<(), Rejection> {
        RealmMark::check_lost_transfer(&self.node.ledgers.governed, realm)
    }

    /// Lists the realms that a former station has forked after it transferred them to this one.
    pub fn list_forked_realms(&self) -> Vec<RealmId> {
        MarkKind::Forked.list_realms(&self.node.ledgers.governed)
    }
}

impl Node {
    pub async fn mark_fork(
        &self,
        realm: RealmId,
        new_station: OrganizationId,
    ) -> Result<(), Rejection> {
        if new_station != self.organization {
            tracing::error!(%realm, %new_station, "lost commits have transferred a reopened realm; stopping it");
            self.add_marks(RealmMark::LostTransfer(new_station), &[realm]).await?;
        } else if !MarkKind::Forked.has_mark(&self.ledgers.governed, &realm) {
            self.add_marks(RealmMark::Forked, &[realm]).await?;
        }
        Ok(())
    }
}
