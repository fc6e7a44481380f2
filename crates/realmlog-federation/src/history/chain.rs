//! Follows a log by its hashes and certifiers alone, without the reducer.

use realmlog_core::VerifiedCommit;
use realmlog_protocol::{Action, Hash, OrganizationId};

use crate::error::{FederationError, Result};

/// What the next commit of a log must continue.
#[derive(Clone, Copy)]
pub(crate) struct ChainEnd {
    pub hash: Hash,
    pub next_station: OrganizationId,
}

/// Returns the station to which `commit` transfers its realm.
pub(crate) fn find_new_station(commit: &VerifiedCommit) -> Option<OrganizationId> {
    commit.get_entries().iter().find_map(|entry| {
        let Action::RealmTransfer(transfer) = &entry.get_event().action else { return None };
        Some(transfer.station)
    })
}

fn get_certifying_station(commit: &VerifiedCommit) -> OrganizationId {
    commit.get_certifier().expect("a fetched commit has a certifier").organization
}

impl ChainEnd {
    pub fn new(commit: &VerifiedCommit) -> Self {
        let next_station = find_new_station(commit).unwrap_or(get_certifying_station(commit));
        Self { hash: commit.get_hash(), next_station }
    }

    /// Fails unless `commit` has this end's hash as its parent, and `next_station` has certified it.
    pub fn check_successor(&self, commit: &VerifiedCommit) -> Result<()> {
        let header = commit.get_header();
        if (header.previous_hash, get_certifying_station(commit)) == (self.hash, self.next_station)
        {
            return Ok(());
        }
        Err(FederationError::InvalidResponse(format!(
            "commit {} is not the successor of {} by station {}",
            header.number, self.hash, self.next_station
        )))
    }
}
