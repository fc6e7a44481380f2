//! The commit that revoked each grant of a control realm: recent ones in the state, and older ones
//! in the caller's storage.

use std::{fmt, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use realmlog_protocol::{ControlAction, GrantId, GrantKind, Rejection};

use super::{AgentLineage, ControlState, VerifiedControlEvent};

/// Holds what [`ControlState::take_recent_revocations`] has returned.
pub trait RevocationHistory: fmt::Debug + Send + Sync {
    /// Returns the number of the commit that revoked `grant`. Fails with `storage_unavailable`.
    fn find_revocation_commit(&self, grant: &GrantId) -> Result<Option<u64>, Rejection>;
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct RevokedGrants {
    pub recent_commits: HashMap<GrantId, u64>,
    #[borsh(skip)]
    history: Option<Arc<dyn RevocationHistory>>,
}

impl ControlState {
    /// Sets where the revocations that this state has given up are found. It is not in a snapshot.
    pub fn set_revocation_history(&mut self, history: Arc<dyn RevocationHistory>) {
        self.revoked_grants.history = Some(history);
    }

    /// Removes the revoked grants and their commit numbers from memory, sorted by grant, if there
    /// are at least `min_count`. The caller adds them to the history before the state is used again.
    pub fn take_recent_revocations(&mut self, min_count: usize) -> Vec<(GrantId, u64)> {
        let RevokedGrants { recent_commits, history } = &mut self.revoked_grants;
        if recent_commits.len() < min_count || history.is_none() {
            return Vec::new();
        }
        let mut revocations = Vec::from_iter(std::mem::take(recent_commits));
        revocations.sort_unstable();
        revocations
    }

    /// Returns the number of the commit that appended `grant` to the revocation log.
    pub fn find_revocation_commit(&self, grant: &GrantId) -> Result<Option<u64>, Rejection> {
        let RevokedGrants { recent_commits, history } = &self.revoked_grants;
        match (recent_commits.get(grant), history) {
            (None, Some(history))
                if self.checkpoint.revocation_count > 0 && self.get_grant(grant).is_none() =>
            {
                history.find_revocation_commit(grant)
            }
            (commit_number, _) => Ok(commit_number.copied()),
        }
    }

    /// Brings the revocations of the grants and the agent that `verified` names into memory, so
    /// that no read can fail in the middle of a commit.
    pub(super) fn load_revocations(
        &mut self,
        verified: &VerifiedControlEvent,
    ) -> Result<(), Rejection> {
        let (subject, agent) = match &verified.event.action {
            ControlAction::Grant(grant) => {
                (grant.compute_id(), (grant.kind == GrantKind::Agent).then_some(grant.agent))
            }
            ControlAction::Revoke(grant) | ControlAction::RevokeOnly(grant) => {
                (*grant, verified.lineage.as_ref().map(AgentLineage::get_agent))
            }
        };
        let ids = [verified.event.signer, Some(subject), agent.map(|id| id.to_revocation_id())];
        for grant in ids.into_iter().flatten() {
            let revocation = self.find_revocation_commit(&grant)?.map(|number| (grant, number));
            self.revoked_grants.recent_commits.extend(revocation);
        }
        Ok(())
    }

    /// Runs `update` on the revocations in memory alone.
    pub(super) fn run_without_history<T>(&mut self, update: impl FnOnce(&mut Self) -> T) -> T {
        let history = self.revoked_grants.history.take();
        let result = update(self);
        self.revoked_grants.history = history;
        result
    }
}
