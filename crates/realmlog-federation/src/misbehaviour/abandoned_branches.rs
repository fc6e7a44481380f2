//! A member that has diverged from a recovered station keeps its commits. It still applies a
//! confirmed transfer that extends them, and then follows the new station.

use std::sync::Arc;

use realmlog_protocol::RealmId;
use realmlog_transport::Link;

use super::incidents::{Incident, RealmRecord, Verdict};
use crate::context::Context;
use crate::error::FederationError;
use crate::wire::MisbehaviourProof;

impl RealmRecord {
    /// Returns the incident if it says only that the station's current key continues another branch.
    pub(super) fn get_abandonment(&self) -> Option<&Incident> {
        let is_resumed = self.resumption.as_ref().is_some_and(|it| self.is_diverged_by(it));
        self.incident.as_ref().filter(|incident| {
            incident.verdict == Verdict::Diverged
                && matches!(incident.proof.as_deref(), Some(MisbehaviourProof::Fork(_)))
                && !is_resumed
        })
    }
}

impl Context {
    pub fn is_on_abandoned_branch(&self, realm: &RealmId) -> bool {
        self.incidents.get_record(realm).get_abandonment().is_some()
            && self.policy.get_condition(realm).is_none()
    }

    /// Applies the log at `source` through `last_number`, as far as a confirmed transfer, if the mirror
    /// of `realm` is on an abandoned branch that this log extends.
    pub fn pull_confirmed_transfer(
        self: &Arc<Self>,
        realm: RealmId,
        source: Link,
        last_number: u64,
    ) {
        let sources = &self.incidents.excluded_branch_sources;
        if !self.is_on_abandoned_branch(&realm) || !sources.lock().insert((realm, source)) {
            return;
        }
        let context = self.clone();
        self.spawn_task(async move {
            let result = context.pull_retired_commits(realm, source.into(), last_number).await;
            match &result {
                // The source is on another branch, which it never leaves.
                Err(FederationError::InvalidResponse(_)) => return,
                Ok(()) | Err(FederationError::RetiredKey) => {}
                // The source lists its heads again, which repeats this attempt.
                Err(_) => context.inbound.forget_cursor(source),
            }
            context.incidents.excluded_branch_sources.lock().remove(&(realm, source));
        });
    }

    /// Returns whether the mirror of `realm` has passed a transfer by the station of `incident`.
    pub(super) fn has_left_station(&self, realm: &RealmId, incident: &Incident) -> bool {
        self.get_mirrored_station(realm).is_some_and(|station| station != incident.station)
    }

    /// Call it when the station of a mirrored `realm` may have changed.
    pub fn follow_new_station(self: &Arc<Self>, realm: RealmId) {
        if self.is_on_abandoned_branch(&realm) {
            let context = self.clone();
            self.spawn_task(async move { context.void_incident_or_warn(realm) });
        }
    }
}
