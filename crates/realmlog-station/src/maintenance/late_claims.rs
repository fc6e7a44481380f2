//! What a recovered station knows of the claims that arrive after it has continued a realm.

use std::collections::BTreeSet;
use std::ops::Range;

use realmlog_consensus::Priority;
use realmlog_ledger::LateTransfer;
use realmlog_protocol::{
    CommitHeader, Hash, KeyEpoch, OrganizationId, RealmId, Rejection, decode, reject, require,
};

use crate::Station;
use crate::errors::convert_ledger_error;
use crate::leader_requests::LeaderRequest;
use crate::machine::{
    Command, MarkKind, RealmMark, RecordKey, SuccessionUpdate, list_late_transfers,
    read_last_recovery, read_late_transfers, read_succession_headers,
};
use crate::node::Node;

impl Station {
    /// Returns the number of the last commit of the governed `realm` that precedes every loss. Returns
    /// `None` if the realm has lost no commit, or if another station governs it.
    pub fn find_last_kept_commit(&self, realm: &RealmId) -> Option<u64> {
        let (node, generation) = (&self.node, self.node.get_generation(realm));
        let head = node.ledgers.governed.get_head(realm)?;
        // The recovery has yet to choose among the claims of a closed realm.
        if node.read_state().openings.realms.get(realm).is_some_and(|opening| opening.is_closed()) {
            return Some(0);
        }
        let has_loss = head.station == node.organization && !generation.is_original();
        generation.first_commit.checked_sub(1).filter(|_| has_loss)
    }

    /// Returns the headers of the commits with which this station has started a generation of `realm`,
    /// oldest first. They outlive a release of the realm.
    pub fn list_succession_headers(&self, realm: RealmId) -> Result<Vec<CommitHeader>, Rejection> {
        read_succession_headers(&self.node.ledgers.governed, realm).map_err(convert_ledger_error)
    }

    /// Returns the key epoch with which an unfinished recovery has let the station sign. A source that
    /// has yet to report may then know further realms.
    pub fn find_unfinished_recovery_epoch(&self) -> Option<KeyEpoch> {
        let mode = *self.node.shared_state.mode.borrow();
        let (key_epoch, _) = read_last_recovery(&self.node.ledgers.governed).ok()??;
        (mode.is_recovering && mode.is_operational).then_some(key_epoch)
    }

    /// Returns how many commits `realm` had when the recovery of `key_epoch` opened it, if the station
    /// already signed then. Earlier keys have made all of them.
    pub fn count_recovered_commits(
        &self,
        realm: RealmId,
        key_epoch: KeyEpoch,
    ) -> Result<Option<u64>, Rejection> {
        let value = RecordKey::LateOpening(realm).read_value(&self.node.ledgers.governed);
        let value = value.map_err(convert_ledger_error)?;
        let opening: Option<(KeyEpoch, u64)> = value.map(|value| decode(&value)).transpose()?;
        Ok(opening.filter(|(epoch, _)| *epoch == key_epoch).map(|(_, commit_count)| commit_count))
    }

    /// Lists the transfers in lost commits of the realms that this station has continued.
    pub fn list_late_transfers(&self) -> Vec<(RealmId, LateTransfer)> {
        list_late_transfers(&self.node.ledgers.governed)
    }

    /// Records a verified transfer in lost commits of `realm`, and orders no further event of it.
    pub async fn record_late_transfer(
        &self,
        realm: RealmId,
        transfer: LateTransfer,
    ) -> Result<(), Rejection> {
        if !self.node.has_succession_support() {
            return self.record_fork(realm, transfer.station).await;
        }
        self.node.call_leader(LeaderRequest::RecordLateTransfer(realm, transfer)).await
    }

    /// Lets the members of the abandoned branch of `realm` apply its transfer in the commit `hash`, and
    /// returns the new station.
    pub async fn confirm_late_transfer(
        &self,
        realm: RealmId,
        hash: Hash,
    ) -> Result<OrganizationId, Rejection> {
        self.node.call_leader_and_apply(LeaderRequest::ConfirmLateTransfer(realm, hash)).await
    }

    /// Returns the key epochs that can have signed the commits lost before the last recovery, if that
    /// has ended without a report of `peer` although the consortium had admitted it.
    pub fn find_unreported_key_epochs(&self, peer: &OrganizationId) -> Option<Range<KeyEpoch>> {
        self.node.find_unreported_key_epochs(peer)
    }

    /// Records a verified fork of `realm`, one of whose histories `new_station` has received by a
    /// transfer. Any other station orders no further event of the realm.
    pub async fn record_fork(
        &self,
        realm: RealmId,
        new_station: OrganizationId,
    ) -> Result<(), Rejection> {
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
    /// See [`Station::find_unreported_key_epochs`].
    pub(super) fn find_unreported_key_epochs(
        &self,
        peer: &OrganizationId,
    ) -> Option<Range<KeyEpoch>> {
        let governed = &self.ledgers.governed;
        self.shared_state.mode.borrow().is_whole().then_some(())?;
        let (recovery_epoch, recovery_time) = read_last_recovery(governed).ok()??;
        let reporters = RecordKey::LastRecoveryReporters.read_value(governed).ok()??;
        let reporters: BTreeSet<OrganizationId> = decode(&reporters).ok()?;
        let record = self.transport.directory().get_organization(peer)?;
        // `consortium admit` makes the version at least the time of the admission.
        let admission_time = record.entry.membership.as_ref()?.content.version;
        (admission_time < recovery_time && !reporters.contains(peer))
            .then_some(self.read_halt_key_epoch().ok()?..recovery_epoch)
    }

    pub async fn commit_late_transfer(
        &self,
        realm: RealmId,
        transfer: LateTransfer,
    ) -> Result<(), Rejection> {
        let (new_station, hash) = (transfer.station, transfer.commit.hash);
        tracing::error!(%realm, %new_station, %hash, "lost commits have transferred a realm of this station");
        let update = SuccessionUpdate::RecordLateTransfer(realm, transfer);
        self.replicate_command(Command::UpdateSuccessions(update), Priority::High).await.map(drop)
    }

    pub async fn commit_transfer_confirmation(
        &self,
        realm: RealmId,
        hash: Hash,
    ) -> Result<OrganizationId, Rejection> {
        let find_transfer = || {
            let mut transfers = read_late_transfers(&self.ledgers.governed, &realm).into_iter();
            transfers.find(|transfer| transfer.commit.hash == hash).ok_or_else(|| {
                reject!(
                    NotFound,
                    "this station knows no late transfer of realm {realm} in commit {hash}; `realmlog doctor` lists those that it knows"
                )
            })
        };
        self.wait_for_barrier().await?;
        find_transfer()?;
        let update = SuccessionUpdate::ConfirmLateTransfer(realm, hash);
        self.replicate_command(Command::UpdateSuccessions(update), Priority::High).await?;
        let transfer = find_transfer()?;
        require!(
            transfer.is_confirmed,
            InvalidRequest,
            "another late transfer of realm {realm} is already confirmed"
        );
        Ok(transfer.station)
    }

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
