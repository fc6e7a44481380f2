//! Handles a realm that the station may have taken over before it lost data. Its lost commits may have
//! reached no member, so that the log still ends in the transfer.

use std::collections::BTreeSet;

use realmlog_consensus::Priority;
use realmlog_ledger::{Ledger, RealmHead};
use realmlog_protocol::{
    Action, Domain, KeyStanding, OrganizationId, RealmId, Rejection, Transfer, require,
};

use super::pending_transfers::compute_pending_key;
use super::transfer_records::SignedLeaf;
use crate::errors::convert_ledger_error;
use crate::machine::{Command, MarkKind, RealmMark, RecordKey, StationState, read_last_recovery};
use crate::node::Node;

/// Returns the key of the record that a recovery has found a log that ends in the transfer at `head`.
fn compute_recovered_key(head: &RealmHead) -> RecordKey {
    RecordKey::Annotation(Domain::StateKey.hash(&("recovered transfer", head.realm, head.number)))
}

impl Node {
    /// Replicates what the takeover at `mirror_head` needs, before `peer` counts as reported. The
    /// import can then end under any leader, also after the recovery.
    pub(super) async fn record_recovered_transfer(
        &self,
        peer: OrganizationId,
        mirror_head: RealmHead,
    ) -> Result<(), Rejection> {
        let RealmHead { realm, number: last_number, .. } = mirror_head;
        self.put_empty_record(compute_recovered_key(&mirror_head)).await?;
        // A restored log that ends in an earlier own tenure must not continue.
        let governed_head = self.ledgers.governed.get_head(&realm);
        let has_ended_tenure = governed_head.is_some_and(|head| head.station == self.organization)
            && !self.is_importing_released_realm(&realm);
        // A realm that the operator has reopened can take a conflicting commit at any time, after which
        // no import would end the wait. The first imported page closes it instead.
        let is_operational = self.shared_state.mode.borrow().is_operational;
        let is_reopened = is_operational
            && self.read_state().check_realm_complete(&self.ledgers.governed, &realm).is_ok();
        if has_ended_tenure && !is_reopened && self.find_awaited_number(realm)? < Some(last_number)
        {
            require!(
                self.has_machine_version(StationState::ARCHIVE_VERSION)?,
                StationUnavailable,
                "realm {realm} can return only once every node of the station runs this version"
            );
            let command = Command::AwaitCommits { realm, last_number };
            self.replicate_command(command, Priority::High).await?;
        }
        // The restore may have lost the record of the acceptance. Once the station signs, the mirror
        // also gets transfers that are part of no report.
        let (leaf, action) = self.read_acceptance(realm, last_number)?;
        let min_key_epoch = self.read_halt_key_epoch()?;
        let is_reported = (has_ended_tenure
            || self.find_certifying_station(&mirror_head) == Some(peer))
            && self.judge_acceptance_key(&action)?.is_some_and(|(key_epoch, standing)| {
                key_epoch >= min_key_epoch && standing != KeyStanding::Conflicting
            });
        if (is_reported || !is_operational)
            && self.record_signature(SignedLeaf::Acceptance(leaf)).await?
        {
            self.maintenance.request_work();
        }
        Ok(())
    }

    /// Returns whether the log of `realm` in `ledger` ends in a transfer to this station that may have
    /// committed before its last recovery.
    pub(super) fn may_have_lost_tenure(
        &self,
        ledger: &Ledger,
        realm: &RealmId,
    ) -> Result<bool, Rejection> {
        let last_recovery =
            read_last_recovery(&self.ledgers.governed).map_err(convert_ledger_error)?;
        let (Some((recovery_epoch, _)), Some(head)) = (last_recovery, ledger.get_head(realm))
        else {
            return Ok(false);
        };
        let commit =
            ledger.read_commit_without_bodies(realm, head.number).map_err(convert_ledger_error)?;
        let Some(entry) = commit.and_then(|mut commit| commit.entries.pop()) else {
            return Ok(false);
        };
        let key = self.judge_acceptance_key(&entry.event.action)?;
        if key.is_none_or(|(key_epoch, _)| key_epoch >= recovery_epoch) {
            return Ok(false);
        }
        let former_station =
            ledger.read_membership(realm, |state| state.find_station_at(head.number)).flatten();
        // Read before the record, which a report writes before it counts.
        let is_unreported = self.read_state().recovery.as_ref().is_some_and(|recovery| {
            former_station.is_none_or(|id| !recovery.reported_organizations.contains(&id))
        });
        let (Some(former_station), Action::RealmTransfer(transfer)) =
            (former_station, &entry.event.action)
        else {
            return Ok(true);
        };
        let leaf = Transfer::hash_acceptance(*realm, transfer.station, transfer.tenure);
        // No report shows the transfer if its former station was not in the directory, or was recovering too.
        Ok(is_unreported
            || !self.is_recorded(compute_pending_key(former_station, leaf, recovery_epoch))?
            || self.is_recorded(compute_recovered_key(&head))?)
    }

    /// Lets an unfinished recovery open each imported realm whose transfer to this station has provably
    /// committed after the station began to sign. No lost commit can follow such a transfer.
    pub(super) async fn open_later_takeovers(&self) -> Result<(), Rejection> {
        let governed = &self.ledgers.governed;
        if self.read_state().recovery.is_none()
            || !self.has_machine_version(StationState::INTEGRITY_VERSION)?
            || read_last_recovery(governed).map_err(convert_ledger_error)?.is_none()
        {
            return Ok(());
        }
        let realms = Vec::from_iter(self.read_state().handoffs.keys().copied());
        for realm in realms {
            let is_imported = |head: RealmHead| {
                head.station == self.organization
                    && !self.read_state().incomplete_realms.contains_key(&realm)
            };
            if !MarkKind::Open.has_mark(governed, &realm)
                && governed.get_head(&realm).is_some_and(is_imported)
                && !self.may_have_lost_tenure(governed, &realm)?
            {
                self.add_marks(RealmMark::Open, &[realm]).await?;
            }
        }
        Ok(())
    }

    /// Gives the imported, closed `realm` a generation if it needs one, and has its members store it.
    pub(super) async fn start_takeover_generation(&self, realm: RealmId) -> Result<(), Rejection> {
        let (governed, directory) = (&self.ledgers.governed, self.transport.directory());
        if !self.may_have_lost_tenure(governed, &realm)? {
            return Ok(());
        }
        let mut members = BTreeSet::from_iter(governed.list_current_organizations(&realm));
        members.retain(|id| {
            directory.get_organization(id).is_some() && !directory.is_peer_withdrawn(id)
        });
        // An unreported member gets the generation with its report, before the recovery opens the realm.
        let unreported_organizations = self.list_unreported_organizations().unwrap_or_default();
        members.retain(|id| !unreported_organizations.contains(id));
        let commit_counts = [(realm, governed.get_commit_count(&realm))].into_iter().collect();
        self.start_generations(commit_counts, &members, &[]).await
    }
}
