//! The commit that revoked each grant of a control realm: recent ones in the state, and older ones
//! in the caller's storage.

use std::{fmt, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::{HashMap, HashSet};
use realmlog_protocol::{ControlAction, GrantId, GrantKind, Rejection, derive_revocation_id};

use super::{AgentLineage, ControlState, VerifiedControlEvent};

/// Holds what [`ControlState::take_recent_revocations`] has returned, and each commit's restorations.
pub trait RevocationHistory: fmt::Debug + Send + Sync {
    /// Returns the number of the commit that revoked `grant`. Fails with `storage_unavailable`.
    fn find_revocation_commit(&self, grant: &GrantId) -> Result<Option<u64>, Rejection>;

    /// Returns whether a restoration has named `revocation_id`. Fails with `storage_unavailable`.
    fn is_restored(&self, revocation_id: &GrantId) -> Result<bool, Rejection>;
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct RevokedGrants {
    pub recent_commits: HashMap<GrantId, u64>,
    /// The restorations that the current commit needs, or all of them without a history.
    #[borsh(skip)]
    pub restorations: HashSet<GrantId>,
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
        let RevokedGrants { recent_commits, history, .. } = &mut self.revoked_grants;
        if recent_commits.len() < min_count || history.is_none() {
            return Vec::new();
        }
        let mut revocations = Vec::from_iter(std::mem::take(recent_commits));
        revocations.sort_unstable();
        revocations
    }

    /// Returns the number of the commit that appended `grant` to the revocation log.
    pub fn find_revocation_commit(&self, grant: &GrantId) -> Result<Option<u64>, Rejection> {
        let RevokedGrants { recent_commits, history, .. } = &self.revoked_grants;
        match (recent_commits.get(grant), history) {
            (None, Some(history))
                if self.checkpoint.revocation_count > 0 && self.get_grant(grant).is_none() =>
            {
                history.find_revocation_commit(grant)
            }
            (commit_number, _) => Ok(commit_number.copied()),
        }
    }

    pub(super) fn is_restored(&self, revocation_id: &GrantId) -> Result<bool, Rejection> {
        let RevokedGrants { restorations, history, .. } = &self.revoked_grants;
        Ok(restorations.contains(revocation_id)
            || history.as_ref().map_or(Ok(false), |it| it.is_restored(revocation_id))?)
    }

    /// Brings the revocations of the grants and the subjects that `verified` names into memory, so
    /// that no read can fail in the middle of a commit.
    pub(super) fn load_revocations(
        &mut self,
        verified: &VerifiedControlEvent,
    ) -> Result<(), Rejection> {
        let action = &verified.event.action;
        let (grant, agent) = match (action, action.get_new_grant()) {
            (_, Some(grant)) => {
                (Some(grant.compute_id()), (grant.kind == GrantKind::Agent).then_some(grant.agent))
            }
            (ControlAction::Revoke(grant) | ControlAction::RevokeOnly(grant), _) => {
                (Some(*grant), verified.lineage.as_ref().map(AgentLineage::get_agent))
            }
            _ => (None, None),
        };
        let ids = [verified.event.signer, grant, agent.map(|id| id.to_revocation_id())];
        let mut ids = Vec::from_iter(ids.into_iter().flatten());
        let person = self.find_target_person(action);
        for subject in person.map(|person| person.0).into_iter().chain(verified.address) {
            for index in 0..self.read_revocation_status(subject)?.count {
                let id = derive_revocation_id(subject, index);
                let restoration = self.is_restored(&id)?.then_some(id);
                self.revoked_grants.restorations.extend(restoration);
                ids.push(id);
            }
        }
        for grant in ids {
            let revocation = self.find_revocation_commit(&grant)?.map(|number| (grant, number));
            self.revoked_grants.recent_commits.extend(revocation);
        }
        Ok(())
    }

    /// Runs `update` on the revocations in memory alone.
    pub(super) fn run_without_history<T>(&mut self, update: impl FnOnce(&mut Self) -> T) -> T {
        let history = self.revoked_grants.history.take();
        let result = update(self);
        if history.is_some() {
            self.revoked_grants.restorations.clear();
        }
        self.revoked_grants.history = history;
        result
    }
}
