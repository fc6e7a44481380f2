//! Writes live grants to the archive, and makes them live again in a recovery.

use realmlog_archive::ArchivedGrant;
use realmlog_consensus::Priority;
use realmlog_core::LiveGrant;
use realmlog_protocol::{GrantKind, Rejection, require};

use super::archive_adoption::split_by_size;
use crate::errors::convert_ledger_error;
use crate::machine::{Command, StationState};
use crate::node::Node;

/// A round takes whole control commits until it has this many grants. A person's needs about 1.5 KB.
const MAX_GRANTS_PER_ROUND: usize = 16_384;

impl Node {
    /// Lists the first live grants of the control commits from `first_number` on, parents first. Unless
    /// there are none, it also returns the number of the commit with which the next call continues.
    pub fn list_new_grants(
        &self,
        first_number: u64,
    ) -> Result<(Vec<ArchivedGrant>, Option<u64>), Rejection> {
        // Earlier versions cannot read a manifest with grants.
        if !self.has_machine_version(StationState::INTEGRITY_VERSION)? {
            return Ok((Vec::new(), None));
        }
        let (grants, end) = {
            let control = &self.read_state().control;
            let count_ancestors = |live: &LiveGrant| {
                let find_parent = |live: &&LiveGrant| control.get_grant(&live.grant.parent?);
                std::iter::successors(Some(live), find_parent).count()
            };
            let mut grants = Vec::from_iter(control.list_grants());
            grants.retain(|(_, live)| live.commit_number >= first_number);
            grants
                .sort_by_cached_key(|(id, live)| (live.commit_number, count_ancestors(live), **id));
            let last = grants[..grants.len().min(MAX_GRANTS_PER_ROUND)].last();
            let end = last.map(|(_, live)| live.commit_number + 1);
            grants.retain(|(_, live)| Some(live.commit_number) < end);
            (Vec::from_iter(grants.into_iter().map(|(id, live)| (*id, live.grant.clone()))), end)
        };
        let mut archived_grants = Vec::new();
        for (id, grant) in grants {
            // A person stays live after their administrator, without whom their bundle cannot be built.
            let credential = match grant.kind {
                GrantKind::Agent => None,
                _ => self.find_credential_id(&id)?,
            };
            archived_grants.push(ArchivedGrant { grant, credential });
        }
        Ok((archived_grants, end))
    }

    /// Makes those of `grants` live that are neither revoked nor expired.
    pub(super) async fn recover_grants(
        &self,
        mut grants: Vec<ArchivedGrant>,
    ) -> Result<(), Rejection> {
        grants
            .retain(|item| self.read_state().control.get_grant(&item.grant.compute_id()).is_none());
        for ArchivedGrant { credential, .. } in &mut grants {
            // The bundle may have been in a volume that the operator has skipped.
            if let Some(id) = credential
                && !self.ledgers.governed.has_evidence(id).map_err(convert_ledger_error)?
            {
                *credential = None;
            }
        }
        for grants in split_by_size(grants) {
            require!(
                self.has_machine_version(StationState::INTEGRITY_VERSION)?,
                UpgradeRequired,
                "the archived grants return once every node of the station has reported this version"
            );
            self.replicate_command(Command::RecoverGrants(grants), Priority::Normal).await?;
        }
        Ok(())
    }
}
