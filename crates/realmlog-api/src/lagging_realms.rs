//! Finds the realms that a person's list may omit because the node is known to lack their commits.

use std::time::Duration;

use foldhash::HashSet;
use futures::future::join_all;
use realmlog_protocol::{ErrorCode, Identity, RealmId};

use crate::ApiState;

/// How long a list waits for the claimed commits, so that a brief lag does not make it incomplete.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(500);

impl ApiState {
    /// Lists the realms whose missing commits can have added `person`, after a short wait for them.
    /// Call it before the list is built, because a replay can end meanwhile.
    pub(crate) async fn list_lagging_realms(&self, person: &Identity) -> HashSet<RealmId> {
        let mut claims = self.node.list_claimed_commit_counts();
        claims.retain(|(realm, _)| !self.station.has_left_prefix(realm));
        let is_member = |realm: &RealmId| self.ledgers.mirror.has_member(realm, person);
        let waits = claims.iter().filter(|(realm, _)| !is_member(realm));
        let waits =
            waits.map(|(realm, count)| self.hub.wait_for_commit(*realm, count.checked_sub(1)));
        let _ = tokio::time::timeout(CATCH_UP_TIMEOUT, join_all(waits)).await;
        let heads = self.ledgers.mirror.list_heads().into_iter().map(|head| head.realm);
        let is_lagging =
            |realm: &RealmId| self.is_partial_copy(realm) || self.is_replaying_refused(realm);
        let mut realms = HashSet::from_iter(heads.filter(is_lagging));
        realms.extend(self.station.list_extended_prefixes());
        // Any organization can claim a realm that does not exist, so a certified commit must show it.
        claims.retain(|(realm, count)| (1..*count).contains(&self.hub.get_commit_count(realm)));
        realms.extend(claims.into_iter().map(|(realm, _)| realm));
        realms
    }

    /// Returns whether `realm` is being replayed past an excluded station, which records no claim.
    fn is_replaying_refused(&self, realm: &RealmId) -> bool {
        self.node.is_refused_by_policy(realm)
            && self.node.check_realm(realm).is_err_and(|it| it.code == ErrorCode::ReplicaBehind)
    }

    /// Returns whether the mirror's copy of `realm` ends before the commit that added this
    /// organization, and can continue. Unlike a claim, that outlasts the source's connection.
    pub(crate) fn is_partial_copy(&self, realm: &RealmId) -> bool {
        let mirror = &self.ledgers.mirror;
        mirror.get_last_visible_commit(realm, &self.organization).is_none()
            && self.ledgers.governed.get_head(realm).is_none()
            && self.node.check_realm(realm).is_ok()
            && mirror
                .get_head(realm)
                .is_some_and(|head| self.station.list_other_organizations().contains(&head.station))
    }
}
