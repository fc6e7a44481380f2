//! Takes the runs of a realm out of their batch while its state is loaded or lacks room, or if they
//! take long. The realm keeps its writer meanwhile, so its later runs are buffered or pulled.

use std::sync::Arc;

use foldhash::HashSet;
use realmlog_engine::mirror_intake::Run;
use realmlog_ledger::StateUse;
use realmlog_protocol::RealmId;

use super::{Input, VerifiedDelivery};
use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::workers::run_by_size;

impl Context {
    /// Returns whether a writer of `realm` must first await [`Self::prepare_mirror_state`].
    pub fn needs_state_preparation(&self, realm: &RealmId) -> bool {
        self.ledgers.mirror.needs_state_preparation(realm, StateUse::Growth)
    }

    pub async fn prepare_mirror_state(&self, realm: RealmId) -> Result<()> {
        if self.needs_state_preparation(&realm) {
            self.ledgers.mirror.prepare_state(realm, StateUse::Growth).await?;
        }
        Ok(())
    }

    /// Removes those of `realms` that would delay the others, and their `runs`. A task becomes the
    /// writer of each.
    pub(super) fn defer_unready_realms(
        self: &Arc<Self>,
        realms: &mut Vec<RealmId>,
        runs: &mut Vec<VerifiedDelivery>,
    ) {
        let mirror = &self.ledgers.mirror;
        let mut slow_realms = HashSet::default();
        for (index, run) in runs.iter().enumerate() {
            let realm = run.get_realm();
            // Short runs of one realm can add up.
            let is_repeated =
                || runs[..index].iter().any(|it| it.get_realm() == realm && it.has_removal());
            if run.has_removal() && (is_repeated() || mirror.is_long_run(&realm, &run.run.commits))
            {
                slow_realms.insert(realm);
            }
        }
        if mirror.may_need_state_preparation() {
            slow_realms.extend(realms.iter().filter(|realm| self.needs_state_preparation(realm)));
        }
        for realm in realms.extract_if(.., |realm| slow_realms.contains(realm)) {
            let runs = Vec::from_iter(runs.extract_if(.., |run| run.get_realm() == realm));
            self.spawn_task(self.clone().apply_when_ready(realm, runs));
        }
    }

    /// The runs are pulled again.
    pub(super) fn discard_unready_runs(
        self: &Arc<Self>,
        runs: Vec<VerifiedDelivery>,
        error: &FederationError,
    ) {
        tracing::warn!(%error, "cannot apply runs");
        for range in runs.iter().map(Run::get_range) {
            self.record_claim(range.realm, range.link, range.last_number);
        }
    }

    async fn apply_when_ready(self: Arc<Self>, realm: RealmId, mut runs: Vec<VerifiedDelivery>) {
        if let Err(error) = self.prepare_mirror_state(realm).await {
            self.discard_unready_runs(std::mem::take(&mut runs), &error);
        }
        let apply = move || {
            let early_runs = self.apply_deliveries(runs);
            self.send_intake_input(Input::Applied { realms: vec![realm], early_runs });
            self.request_forwarding();
        };
        run_by_size(true, apply).await;
    }
}
