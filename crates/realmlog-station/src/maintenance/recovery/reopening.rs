//! The operator's overrides for single realms.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{RealmId, Rejection, reject, require};
use serde::{Deserialize, Serialize};

use super::MAX_REALMS_PER_PROPOSAL;
use crate::Station;
use crate::generations::HeadLog;
use crate::leader_requests::LeaderRequest;
use crate::machine::{OpeningUpdate, RealmPhase};
use crate::node::Node;

/// The realms that an operator opens although a silent source may hold later commits of them.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Reopening {
    /// They also open without members that are not in the directory, and without the absent nodes
    /// of a member whose other nodes have answered. Every claim still counts.
    pub realms: Vec<RealmId>,
    /// Whether to open every realm all of whose known members have reported.
    pub includes_all_reported: bool,
    /// These realms keep the given number of commits, and give up every other claim and source.
    #[serde(default)]
    pub kept_counts: Vec<(RealmId, u64)>,
}

impl Station {
    /// Ends the wait for silent sources in the realms of `reopening`, which then open in the background.
    pub async fn reopen_realms(&self, reopening: Reopening) -> Result<(), Rejection> {
        self.node.call_leader(LeaderRequest::ReopenRealms(reopening)).await
    }
}

impl Node {
    pub async fn reopen_realms(&self, reopening: Reopening) -> Result<(), Rejection> {
        self.read_state().check_operational()?;
        let closed_realms = BTreeSet::from_iter(self.list_closed_realms());
        let partial_peers =
            BTreeSet::from_iter(self.list_absent_nodes().iter().map(|node| node.organization));
        let mut realms = BTreeSet::new();
        for realm in reopening.realms.into_iter().filter(|realm| closed_realms.contains(realm)) {
            for member in self.list_silent_members(&realm) {
                require!(
                    partial_peers.contains(&member)
                        || self.transport.directory().get_organization(&member).is_none(),
                    InvalidRequest,
                    "realm {realm} stays closed: no node of its member {member} has reported"
                );
            }
            realms.insert(realm);
        }
        for (realm, kept_count) in reopening.kept_counts {
            self.drop_claims(realm, kept_count).await?;
            realms.insert(realm);
        }
        if reopening.includes_all_reported {
            realms
                .extend(closed_realms.iter().filter(|it| self.list_silent_members(it).is_empty()));
        }
        realms.retain(|realm| self.get_opening(realm).is_some_and(|it| !it.is_reopened));
        for realms in Vec::from_iter(realms).chunks(MAX_REALMS_PER_PROPOSAL) {
            self.update_openings(OpeningUpdate::Reopen(realms.to_vec())).await?;
        }
        Ok(())
    }

    /// Returns the commit counts that the operator can keep of `realm`, in ascending order.
    pub(super) fn list_keepable_counts(&self, realm: &RealmId) -> Result<BTreeSet<u64>, Rejection> {
        let final_count = self.count_final_commits(realm)?;
        let claims = self.get_opening(realm).map(|opening| opening.claims).unwrap_or_default();
        let counts = claims.iter().map(|claim| claim.commit.number + 1);
        Ok(counts.filter(|count| *count > final_count).chain([final_count]).collect())
    }

    async fn drop_claims(&self, realm: RealmId, kept_count: u64) -> Result<(), Rejection> {
        let _guard = self.maintenance.recovery.lock_realm(realm).await;
        let opening = self.get_opening(&realm).filter(|it| it.phase == RealmPhase::Collecting);
        let Some(opening) = opening else { return Ok(()) };
        let counts = self.list_keepable_counts(&realm)?;
        if !counts.contains(&kept_count) {
            return Err(reject!(
                InvalidRequest,
                "realm {realm} stays closed: it can keep one of {counts:?} commits, not {kept_count}"
            ));
        }
        // Of two claims with that count, the one that the leader holds comes first.
        let (log, _) = self.read_local_log(realm, &opening.claims).await?;
        let commits = opening.claims.iter().map(|claim| claim.commit);
        let commits =
            commits.filter(|it| it.number + 1 == kept_count && kept_count > log.final_count);
        let kept_commit = commits.min_by_key(|commit| !log.contains(commit));
        if kept_count == 0 {
            self.mark_lost_realms(&[HeadLog::truncate_id(&realm)]).await?;
        }
        tracing::warn!(%realm, kept_count, "an operator has given up claimed commits");
        let revision = opening.revision;
        self.update_openings(OpeningUpdate::DropClaims { realm, revision, kept_commit }).await
    }
}
