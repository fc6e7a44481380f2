//! Carries out the next action of each realm that has an opening.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use realmlog_consensus::Priority;
use realmlog_ledger::RealmHead;
use realmlog_protocol::{ErrorCode, KeyEpoch, RealmId, Rejection, reject, require};
use realmlog_transport::Link;
use tokio::time::Instant;

use super::decision::{Action, History, RealmFacts, Settlement, select_next_action, settle_claims};
use super::local_log::list_tenures;
use super::signing::{HEAD_LOG_CALL_TIMEOUT, HEAD_LOG_TIMEOUT};
use super::{MAX_CONCURRENT_REALMS, MAX_REALMS_PER_PROPOSAL};
use crate::errors::convert_ledger_error;
use crate::machine::{
    Claim, Command, MarkKind, Opening, OpeningUpdate, RecoveryProgress, read_last_recovery,
};
use crate::maintenance::jobs::JobSet;
use crate::maintenance::repeat_on_change;
use crate::maintenance::transfer_records::SignedLeaf;
use crate::node::Node;

/// The action that the leader has selected for a revision of an opening.
#[derive(Clone)]
pub(super) struct Step {
    pub revision: u64,
    pub action: Action,
    /// Why the last attempt failed.
    pub failure: Option<Rejection>,
}

impl Step {
    /// A realm that needs a peer or the operator does not keep the station from signing. A takeover
    /// needs the former station to sign, which may be recovering too.
    fn delays_signing(&self) -> bool {
        match &self.action {
            Action::Import(History { last_claim: Some(claim), .. }) if claim.is_takeover => {
                self.failure.is_none()
            }
            Action::Import(_) | Action::Discard | Action::AwaitMirrorRemoval | Action::Open => true,
            Action::AwaitSources => true,
            Action::Fetch(_) | Action::Stop(..) | Action::ConfirmDeparture | Action::None => false,
        }
    }
}

pub(super) async fn run_openings(node: Arc<Node>) {
    let jobs = JobSet::new(MAX_CONCURRENT_REALMS, node.maintenance.work_requested.clone());
    repeat_on_change(node, "realm recovery", |node| advance_openings(node, &jobs)).await
}

/// Fails while a realm has a step that can succeed without a further event.
async fn advance_openings(node: Arc<Node>, jobs: &JobSet<RealmId>) -> Result<(), Rejection> {
    let is_before_claims = {
        let state = node.read_state();
        state.is_halted || (state.recovery.is_some() && !state.openings.has_begun)
    };
    if !node.is_leader() || node.peers.get().is_none() || is_before_claims {
        jobs.cancel_other_jobs([]);
        node.publish_steps(BTreeMap::new());
        return Ok(());
    }
    let mut result = node.add_local_claims().await;
    // Read before the claims, which a report replicates before it counts.
    let has_all_reports = node.has_all_reports();
    let steps = node.plan_steps(has_all_reports).await;
    let has_job = |step: &Step| {
        use Action::{ConfirmDeparture, Discard, Import, Stop};
        matches!(step.action, Import(_) | Discard | ConfirmDeparture | Stop(..))
    };
    let attempts = steps.iter().filter(|(_, step)| has_job(step)).map(|(&realm, step)| {
        let (node, step) = (node.clone(), step.clone());
        (realm, async move { node.run_step(realm, step).await })
    });
    let mut ready_realms = steps.clone();
    ready_realms.retain(|_, step| step.action == Action::Open);
    let (statuses, open_result) =
        tokio::join!(jobs.run_round(attempts.collect()), node.open_realms(&ready_realms));
    let failures = statuses.into_iter().map(|(realm, status)| (realm, status.failure));
    let open_failures = ready_realms.keys().map(|realm| (*realm, open_result.clone().err()));
    for (realm, failure) in failures.chain(open_failures) {
        node.lock_progress().steps.entry(realm).and_modify(|step| step.failure = failure);
    }
    let steps = node.lock_progress().steps.clone();
    if has_all_reports && !steps.values().any(Step::delays_signing) {
        result = result.and(node.complete_recovery(&steps).await);
    }
    result?;
    for (realm, Step { action, failure, .. }) in steps {
        failure.map_or(Ok(()), Err)?;
        // The logs of heads can come to prove a realm intact when a sibling returns.
        require!(
            !matches!(action, Action::AwaitSources | Action::AwaitMirrorRemoval),
            StationUnavailable,
            "realm {realm} waits for the recovery"
        );
    }
    Ok(())
}

impl Node {
    /// Returns whether the station has signed an acceptance of `key_epoch` after its last recovery, so
    /// that no lost commit can follow the transfer.
    pub(super) fn is_later_acceptance(&self, key_epoch: KeyEpoch) -> Result<bool, Rejection> {
        let last = read_last_recovery(&self.ledgers.governed).map_err(convert_ledger_error)?;
        Ok(self.shared_state.mode.borrow().is_operational
            && last.is_none_or(|(recovery_epoch, _)| key_epoch >= recovery_epoch))
    }

    /// Returns whether only a recovery may import the mirror through `mirror_head`, a transfer to this
    /// station. The station may have taken the realm over before, and lost that tenure.
    pub(in crate::maintenance) fn is_left_to_recovery(
        &self,
        mirror_head: &RealmHead,
    ) -> Result<bool, Rejection> {
        if self.read_state().openings.realms.contains_key(&mirror_head.realm) {
            return Ok(true);
        }
        let (_, action) = self.read_acceptance(mirror_head.realm, mirror_head.number)?;
        match self.judge_acceptance_key(&action)? {
            Some((key_epoch, _)) => Ok(!self.is_later_acceptance(key_epoch)?),
            None => Ok(false),
        }
    }

    /// Replicates the claims that no report brings: those of earlier versions, and those that the
    /// mirror has received as a member's.
    async fn add_local_claims(&self) -> Result<(), Rejection> {
        let governed = &self.ledgers.governed;
        let legacy_claims = self.read_state().list_legacy_claims(governed);
        if !legacy_claims.map_err(convert_ledger_error)?.is_empty()
            || !MarkKind::Awaited.list_realms(governed).is_empty()
        {
            self.update_openings(OpeningUpdate::ConvertLegacyClaims).await?;
        }
        let (is_recovering, mut result) = (self.read_state().recovery.is_some(), Ok(()));
        for head in self.ledgers.mirror.list_heads() {
            let is_candidate = head.number >= governed.get_commit_count(&head.realm)
                && (is_recovering
                    || (self.is_incoming_transfer(&head) && self.is_left_to_recovery(&head)?));
            if is_candidate
                && let Some(_guard) = self.maintenance.recovery.try_lock_realm(head.realm)
            {
                result = result.and(self.add_mirrored_claim(head.realm, None).await);
            }
        }
        result
    }

    /// Selects the action of each realm that is not open, and publishes them.
    async fn plan_steps(&self, has_all_reports: bool) -> BTreeMap<RealmId, Step> {
        let _guard = self.maintenance.recovery.planning_lock.lock().await;
        let is_signing = self.shared_state.mode.borrow().is_operational;
        let common_facts = RealmFacts { has_all_reports, is_signing, ..RealmFacts::default() };
        let control_realm = self.organization.derive_control_realm();
        let can_prove_intact = is_signing
            && !has_all_reports
            && !MarkKind::UnprovenRevocations.has_mark(&self.ledgers.governed, &control_realm);
        let (mut steps, mut inputs) = (BTreeMap::new(), Vec::new());
        let mut unproven_counts = HashMap::default();
        for realm in self.list_openings(|opening| !opening.is_open()) {
            let has_member_reports = self.list_silent_members(&realm).is_empty();
            let Some(opening) = self.get_opening(&realm) else { continue };
            match self.read_facts(realm, &opening, common_facts).await {
                Ok((settlement, mut facts)) => {
                    if let Settlement::Chosen(history) = &settlement
                        && can_prove_intact
                        && has_member_reports
                        && opening.is_closed()
                    {
                        unproven_counts.insert(realm, history.commit_count);
                        facts.is_proven_intact = true;
                    }
                    inputs.push((realm, opening, settlement, facts));
                }
                Err(failure) => {
                    let (revision, failure) = (opening.revision, Some(failure));
                    steps.insert(realm, Step { revision, action: Action::None, failure });
                }
            }
        }
        self.remove_intact_realms(&mut unproven_counts, Instant::now() + HEAD_LOG_CALL_TIMEOUT)
            .await;
        let earlier_steps = self.lock_progress().steps.clone();
        for (realm, opening, settlement, mut facts) in inputs {
            facts.is_proven_intact &= !unproven_counts.contains_key(&realm);
            let action = select_next_action(&opening, settlement, facts);
            let earlier = earlier_steps.get(&realm).filter(|earlier| earlier.action == action);
            let failure = earlier.and_then(|earlier| earlier.failure.clone());
            let failure = failure.filter(|_| action != Action::None);
            steps.insert(realm, Step { revision: opening.revision, action, failure });
        }
        self.publish_steps(steps.clone());
        steps
    }

    async fn read_facts(
        &self,
        realm: RealmId,
        opening: &Opening,
        common_facts: RealmFacts,
    ) -> Result<(Settlement, RealmFacts), Rejection> {
        let (log, ledger) = self.read_local_log(realm, &opening.claims).await?;
        let settlement = settle_claims(opening, &log);
        let governed_count = self.ledgers.governed.get_commit_count(&realm);
        let mut facts = RealmFacts {
            is_partial_release: (1..log.final_count).contains(&governed_count)
                && !self.ledgers.governed.has_incoming_copy(&realm),
            is_mirror_ahead: self.ledgers.mirror.get_commit_count(&realm) > governed_count,
            ..common_facts
        };
        if let Settlement::Chosen(History { commit_count, .. }) = settlement {
            let tenures = list_tenures(ledger, &realm);
            let tenure = tenures.iter().rfind(|(start, _)| *start <= commit_count);
            facts.has_reported_successor = commit_count <= ledger.get_commit_count(&realm)
                && tenure.is_some_and(|(_, id)| *id != self.organization && self.has_reported(id));
            facts.is_later_takeover = self.ends_with_later_takeover(opening, commit_count)?;
        }
        Ok((settlement, facts))
    }

    fn ends_with_later_takeover(
        &self,
        opening: &Opening,
        commit_count: u64,
    ) -> Result<bool, Rejection> {
        let is_last = |claim: &&Claim| claim.is_takeover && claim.commit.number + 1 == commit_count;
        let claim = opening.claims.iter().find(is_last);
        claim.map_or(Ok(false), |claim| self.is_later_acceptance(claim.key_epoch))
    }

    async fn run_step(self: &Arc<Self>, realm: RealmId, step: Step) -> Result<(), Rejection> {
        let _guard = self.maintenance.recovery.lock_realm(realm).await;
        let opening = self.get_opening(&realm).filter(|it| it.revision == step.revision);
        let Some(opening) = opening else { return Ok(()) };
        match step.action {
            Action::Import(history) => self.import_history(realm, &opening, history).await,
            Action::Discard => {
                let _import_guard = self.maintenance.import_lock.lock().await;
                let command = Command::DiscardPartialImport(realm);
                self.replicate_command(command, Priority::Removal).await?;
                self.update_openings(OpeningUpdate::FinishImport { realm, revision: step.revision })
                    .await
            }
            Action::ConfirmDeparture => self.confirm_departure(realm, step.revision).await,
            Action::Stop(claim, _) if claim.last_transfer.is_some() && !claim.is_denial() => {
                self.answer_holders(realm, &opening, &claim).await
            }
            _ => Ok(()),
        }
    }

    async fn import_history(
        &self,
        realm: RealmId,
        opening: &Opening,
        history: History,
    ) -> Result<(), Rejection> {
        if let Some(claim) = &history.last_claim {
            self.import_claim(realm, opening, claim).await?;
        }
        self.import_uploaded_bodies(realm).await?;
        // After the recovery, the former station of a takeover has sent or denied every body.
        let has_all_bodies =
            self.read_state().recovery.is_none() && self.read_state().handoffs.contains_key(&realm);
        if self.ledgers.governed.get_commit_count(&realm) > opening.restored_count
            && !has_all_bodies
        {
            self.complete_content(realm, opening).await?;
        }
        for claim in &history.abandoned_claims {
            // A holder that is unreachable now compares its log with the station's when it connects.
            if let Err(rejection) = self.answer_holders(realm, opening, claim).await {
                tracing::warn!(%realm, %rejection, "cannot answer an abandoned claim");
            }
        }
        self.update_openings(OpeningUpdate::FinishImport { realm, revision: opening.revision })
            .await
    }

    async fn import_claim(
        &self,
        realm: RealmId,
        opening: &Opening,
        claim: &Claim,
    ) -> Result<(), Rejection> {
        let (log, _) = self.read_local_log(realm, std::slice::from_ref(claim)).await?;
        let head = self.ledgers.mirror.get_head(&realm).filter(|_| log.contains(&claim.commit));
        let head =
            head.ok_or_else(|| reject!(ReplicaBehind, "the mirror of realm {realm} has changed"))?;
        let number = claim.commit.number;
        if !claim.is_takeover || head.number > number {
            return self
                .import_commits(RealmHead { number, commit_hash: claim.commit.hash, ..head })
                .await;
        }
        // The restore may have lost the record of the acceptance. A transfer that is part of no
        // report, and that comes once the station signs, may have been forged with a retired key.
        let is_reported =
            !claim.holders.is_empty() || !self.shared_state.mode.borrow().is_operational;
        if is_reported && claim.key_epoch >= opening.min_key_epoch {
            let (leaf, _) = self.read_acceptance(realm, number)?;
            self.record_signature(SignedLeaf::Acceptance(leaf)).await?;
        }
        self.check_own_acceptance(realm, number)?;
        self.take_over_realm(head).await
    }

    /// Asks each reported node for what the imported commits of `realm` lack.
    async fn complete_content(&self, realm: RealmId, opening: &Opening) -> Result<(), Rejection> {
        for node in self.list_reported_nodes(&realm) {
            match self.recover_content(node, realm).await {
                // The node has become a silent source, and its next report returns the content.
                Err(Rejection { code: ErrorCode::StationUnavailable, .. })
                    if opening.is_reopened =>
                {
                    self.advance_recovery(RecoveryProgress::OrganizationLost(node.organization))
                        .await?
                }
                result => result?,
            }
        }
        Ok(())
    }

    async fn answer_holders(
        &self,
        realm: RealmId,
        opening: &Opening,
        claim: &Claim,
    ) -> Result<(), Rejection> {
        let (peers, mut result) = (self.get_peers()?, Ok(()));
        for &holder in &claim.holders {
            let (link, number) = (Link::Organization(holder), claim.commit.number);
            if holder != self.organization {
                let answer =
                    peers.answer_conflicting_claim(link, realm, number, opening.min_key_epoch);
                result = result.and(answer.await);
            }
        }
        result
    }

    /// Ends the opening if the realm's station reports no commit beyond the mirror. The governed copy
    /// may then be deleted, which would otherwise be the only one with the bodies of private circles.
    async fn confirm_departure(
        self: &Arc<Self>,
        realm: RealmId,
        revision: u64,
    ) -> Result<(), Rejection> {
        let Some(head) = self.ledgers.get_head(&realm) else { return Ok(()) };
        let heads = self.fetch_station_heads(head.station).await?;
        let is_reached = |(id, count): &(RealmId, u64)| *id == realm && *count <= head.number + 1;
        require!(
            head.station != self.organization && heads.commit_counts.iter().any(is_reached),
            StationUnavailable,
            "station {} has not confirmed that it still governs realm {realm}",
            head.station
        );
        self.update_openings(OpeningUpdate::ConfirmDeparture { realm, revision }).await
    }

    async fn open_realms(&self, steps: &BTreeMap<RealmId, Step>) -> Result<(), Rejection> {
        let mut lost_counts = HashMap::default();
        for realm in steps.keys() {
            let commit_count = self.ledgers.governed.get_commit_count(realm);
            let Some(opening) = self.get_opening(realm) else { continue };
            if !self.ends_with_later_takeover(&opening, commit_count)?
                && !MarkKind::LateDenial.has_mark(&self.ledgers.governed, realm)
            {
                lost_counts.insert(*realm, commit_count);
            }
        }
        let checked_realms = Vec::from_iter(lost_counts.keys().copied());
        // An operator's override does not wait for a sibling's log of heads.
        let timeout = if self.has_all_reports() { HEAD_LOG_TIMEOUT } else { HEAD_LOG_CALL_TIMEOUT };
        self.remove_intact_realms(&mut lost_counts, Instant::now() + timeout).await;
        // The logs of heads also prove that an intact realm had no generation.
        let intact_realms = checked_realms.into_iter().filter(|it| !lost_counts.contains_key(it));
        self.remove_marks(MarkKind::UnknownGeneration, intact_realms.collect()).await?;
        let realms =
            steps.iter().map(|(id, step)| (*id, step.revision, lost_counts.contains_key(id)));
        let realms = Vec::from_iter(realms);
        self.schedule_successions(lost_counts).await?;
        for realms in realms.chunks(MAX_REALMS_PER_PROPOSAL) {
            self.update_openings(OpeningUpdate::Open(realms.to_vec())).await?;
        }
        Ok(())
    }
}
