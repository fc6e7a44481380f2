//! Takes the runs of a realm out of their batch while its state is loaded or lacks room, or if they
//! take long. The realm keeps its writer meanwhile, so its later runs are buffered or pulled.

use std::sync::Arc;

use foldhash::HashSet;
use realmlog_engine::mirror_intake::Run;
use realmlog_ledger::{LedgerError, StateUse};
use realmlog_protocol::RealmId;

use super::{Input, VerifiedDelivery};
use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::workers::run_by_size;

impl VerifiedDelivery {
    pub fn get_state_use(&self) -> StateUse {
        if self.origin.route.is_recovery() {
            return StateUse::Recovery;
        }
        let entries = self.run.commits.iter().flat_map(|commit| commit.get_entries());
        entries
            .map(|entry| StateUse::from_event(entry.get_event()))
            .max()
            .unwrap_or(StateUse::Access)
    }
}

impl Context {
    /// Returns whether the writer of `run` must first await [`Self::prepare_mirror_state`].
    pub fn needs_state_preparation(&self, run: &VerifiedDelivery) -> bool {
        let mirror = &self.ledgers.mirror;
        mirror.may_need_state_preparation()
            && mirror.needs_state_preparation(&run.get_realm(), run.get_state_use())
    }

    pub async fn prepare_mirror_state(&self, realm: RealmId, state_use: StateUse) -> Result<()> {
        if self.ledgers.mirror.needs_state_preparation(&realm, state_use) {
            let result = self.ledgers.mirror.prepare_state(realm, state_use).await;
            if matches!(result, Err(LedgerError::InsufficientMemory { .. })) {
                self.record_memory_refusal(realm);
            }
            result?;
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
            let unready_runs = runs.iter().filter(|run| self.needs_state_preparation(run));
            slow_realms.extend(unready_runs.map(VerifiedDelivery::get_realm));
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
        let state_use = runs.iter().map(VerifiedDelivery::get_state_use).max();
        if let Err(error) =
            self.prepare_mirror_state(realm, state_use.unwrap_or(StateUse::Access)).await
        {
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
