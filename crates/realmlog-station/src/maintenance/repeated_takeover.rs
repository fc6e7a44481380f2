//! Starts a generation in a realm that the station may have taken over before it lost data. Its lost
//! commits may have reached no member, so that the log still ends in the transfer.

use std::collections::BTreeSet;

use realmlog_ledger::Ledger;
use realmlog_protocol::{RealmId, Rejection};

use crate::errors::convert_ledger_error;
use crate::machine::read_last_recovery;
use crate::node::Node;

impl Node {
    /// Returns whether the log of `realm` in `ledger` ends in a transfer that this station had
    /// accepted before its last recovery.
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
        Ok(key.is_some_and(|(key_epoch, _)| key_epoch < recovery_epoch))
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
