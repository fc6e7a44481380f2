//! A station answers `None` for a body that it has lost, for a redacted one, and for one to which the
//! caller is not entitled. Only the log up to the station's head tells which of them applies.

use std::sync::Arc;

use realmlog_protocol::{Action, Entry, OrganizationId, RealmId};
use realmlog_transport::Link;

use crate::context::Context;
use crate::error::{FederationError, Result};

/// Returns the organization of the members that `entry` removes from its circle.
pub(crate) fn find_removed_organization(entry: &Entry) -> Option<OrganizationId> {
    match &entry.event.action {
        Action::MemberLeave => Some(entry.admission.checkpoint.organization),
        Action::MemberRemove { member } => Some(member.organization),
        Action::OrganizationRemove { organization } => Some(*organization),
        _ => None,
    }
}

impl Context {
    /// Succeeds if each body that the station's node at `link` has just denied is lost there, or is
    /// redacted in the mirror. The node was entitled to them when the mirror had `commit_count` commits.
    pub async fn confirm_denials(
        self: &Arc<Self>,
        link: Link,
        realm: RealmId,
        commit_count: u64,
    ) -> Result<()> {
        self.wait_for_redactions(link, realm).await?;
        let context = self.clone();
        let find_change = move || context.has_entitlement_change(&realm, commit_count);
        match self.workers.run_job(true, find_change).await? {
            true => Err(FederationError::Unavailable),
            false => Ok(()),
        }
    }

    /// Returns whether a commit from `first_number` on removes an own member or transfers the realm.
    /// The state does not show a removal that an invitation has reversed.
    fn has_entitlement_change(&self, realm: &RealmId, first_number: u64) -> Result<bool> {
        let is_change = |entry: &Entry| {
            find_removed_organization(entry) == Some(self.organization)
                || matches!(entry.event.action, Action::RealmTransfer(_))
        };
        for number in first_number..self.get_next_number(realm) {
            let commit = self.ledgers.mirror.read_commit_without_bodies(realm, number)?;
            if commit.is_none_or(|commit| commit.entries.iter().any(is_change)) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
