//! The operator's overrides for single realms.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{RealmId, Rejection, reject, require};
use serde::{Deserialize, Serialize};

use super::MAX_REALMS_PER_PROPOSAL;
use crate::Station;
use crate::generations::HeadLog;
use crate::leader_requests::LeaderRequest;
use crate::machine::{MarkKind, Opening, OpeningUpdate, RealmMark, RealmPhase};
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
        // A refused realm leaves all of them as they are.
        for realm in &reopening.realms {
            match closed_realms.contains(realm) {
                true => self.check_member_reports(realm)?,
                false => self.check_realm_known(realm)?,
            }
        }
        for &(realm, kept_count) in &reopening.kept_counts {
            self.check_kept_count(realm, kept_count)?;
        }
        let mut realms = BTreeSet::from_iter(reopening.realms);
        realms.retain(|realm| closed_realms.contains(realm));
        for (realm, kept_count) in reopening.kept_counts {
            self.drop_claims(realm, kept_count).await?;
            realms.insert(realm);
        }
        if reopening.includes_all_reported {
            realms.extend(closed_realms.iter().filter(|realm| {
                self.list_silent_members(realm).is_empty() && self.find_unsent_head(realm).is_none()
            }));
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

    fn check_realm_known(&self, realm: &RealmId) -> Result<(), Rejection> {
        require!(
            self.get_opening(realm).is_some()
                || self.ledgers.get_head(realm).is_some()
                || self.count_final_commits(realm)? > 0,
            InvalidRequest,
            "cannot reopen realm {realm}: this station does not know it, and no node has reported it"
        );
        Ok(())
    }

    /// Fails if `realm` cannot open without giving up a member or a commit that one has listed.
    fn check_member_reports(&self, realm: &RealmId) -> Result<(), Rejection> {
        if let Some(reason) = self.describe_unsent_head(realm) {
            return Err(reject!(InvalidRequest, "realm {realm} stays closed: {reason}"));
        }
        let directory = self.transport.directory();
        for member in self.list_silent_members(realm) {
            let has_reported = |node| self.has_node_reported_realm(node, realm);
            require!(
                directory.list_nodes(&member).iter().any(has_reported)
                    || directory.get_organization(&member).is_none(),
                InvalidRequest,
                "realm {realm} stays closed: no node of its member {member} has reported"
            );
        }
        Ok(())
    }

    /// Returns the opening whose claims the operator can drop, or `None` if the history of `realm` has
    /// already been chosen with `kept_count` commits.
    fn check_kept_count(
        &self,
        realm: RealmId,
        kept_count: u64,
    ) -> Result<Option<Opening>, Rejection> {
        let opening = self.get_opening(&realm).filter(|it| it.phase == RealmPhase::Collecting);
        if opening.is_some() {
            let counts = self.list_keepable_counts(&realm)?;
            require!(
                counts.contains(&kept_count),
                InvalidRequest,
                "realm {realm} stays closed: it can keep one of {counts:?} commits, not {kept_count}"
            );
            return Ok(opening);
        }
        let is_repetition = matches!(
            MarkKind::KeptCount.read_mark(&self.ledgers.governed, &realm),
            Some(RealmMark::KeptCount { commit_count, .. }) if commit_count == kept_count
        );
        if !is_repetition {
            self.check_realm_known(&realm)?;
            let commit_count = self.count_final_commits(&realm)?;
            require!(
                commit_count > 0,
                InvalidRequest,
                "cannot reopen realm {realm}: the recovery has no commit of it that this station has ordered"
            );
            require!(
                commit_count == kept_count,
                InvalidRequest,
                "cannot keep {kept_count} commits of realm {realm}: its history is already chosen, and has {commit_count} commits"
            );
        }
        Ok(None)
    }

    async fn drop_claims(&self, realm: RealmId, kept_count: u64) -> Result<(), Rejection> {
        let _guard = self.maintenance.recovery.lock_realm(realm).await;
        let Some(opening) = self.check_kept_count(realm, kept_count)? else { return Ok(()) };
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
        let unsent_heads = self.list_unsent_heads(&realm);
        self.update_openings(OpeningUpdate::DropClaims {
            realm,
            revision: opening.revision,
            kept_commit,
            kept_count,
            abandoned_head: unsent_heads.iter().map(|(number, ..)| *number).max(),
        })
        .await
    }
}
