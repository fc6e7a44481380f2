//! Stage 2 for verified runs: applies them to the mirror, or turns them into proofs.

use std::sync::Arc;

use foldhash::{HashSet, HashSetExt};
use realmlog_core::{CommitError, Pending, SignaturePolicy, VerifiedCommit};
use realmlog_engine::mirror_intake::Run;
use realmlog_ledger::{ApplyOutcome, LedgerBatch, RunInput};
use realmlog_protocol::{Action, OrganizationId, RealmId};
use realmlog_transport::Link;

use super::{Input, MAX_INLINE_ENTRIES, Origin, Route, VerifiedDelivery};
use crate::RealmCondition;
use crate::context::Context;
use crate::error::Result;

/// Keeps the frame that a group adds for siblings far below the transport's limit.
const MAX_GROUP_BYTES: usize = 1 << 20;

/// A run's realm, its sender, and its last commit number.
type Claim = (RealmId, Link, u64);

/// Runs of distinct realms, each of which follows its realm's head.
struct DeliveryGroup {
    /// Each with its first commit number.
    deliveries: Vec<(Claim, u64, VerifiedDelivery)>,
    realms: HashSet<RealmId>,
    byte_count: usize,
}

impl DeliveryGroup {
    fn with_capacity(capacity: usize) -> Self {
        Self {
            deliveries: Vec::with_capacity(capacity),
            realms: HashSet::with_capacity(capacity),
            byte_count: 0,
        }
    }
}

impl VerifiedDelivery {
    /// Returns about what the run adds to the mirror's files.
    pub fn estimate_stored_bytes(&self) -> u64 {
        self.estimate_bytes() as u64
    }
}

impl Context {
    /// Returns false without disk space, for a stopped realm and for one that the own station governs.
    /// A sibling may still supply the commits before a quarantine.
    pub fn is_accepting_commits(&self, realm: &RealmId, origin: Origin) -> bool {
        if self.is_replay_source(realm, origin) {
            return self.incidents.get_condition(realm).is_none() && self.can_extend_mirror(realm);
        }
        if origin.route.is_recovery()
            || self.get_link_organization(origin.link) == self.organization
        {
            return self.policy.get_condition(realm).is_none()
                && !self.is_paused_for_space(realm)
                && (origin.route.is_recovery() || self.is_collecting_claims(realm) != Some(true));
        }
        self.is_accepting_peer_commits(realm)
            // Only the pages of a confirmed transfer take that route in a stopped realm.
            || (matches!(origin.route, Route::CoveredHistory { .. })
                && self.is_on_abandoned_branch(realm)
                && !self.is_paused_for_space(realm))
    }

    /// Like [`Self::is_accepting_commits`], for the log of any other organization.
    pub fn is_accepting_peer_commits(&self, realm: &RealmId) -> bool {
        self.get_stop_condition(realm).is_none() && self.can_extend_mirror(realm)
    }

    fn can_extend_mirror(&self, realm: &RealmId) -> bool {
        !self.is_paused_for_space(realm)
            && self.is_collecting_claims(realm) != Some(true)
            && self.ledgers.governed.get_head(realm).is_none_or(|head| {
                head.station != self.organization || self.is_importing_realm(realm)
            })
    }

    /// Returns whether the governed ledger is importing `realm` from the mirror, so that its head can
    /// name this station for an earlier tenure.
    pub fn is_importing_realm(&self, realm: &RealmId) -> bool {
        self.ledgers.governed.has_incoming_copy(realm)
            || self.station.get().is_some_and(|station| station.is_importing_return(realm))
    }

    /// Applies `deliveries` in one ledger batch, and returns those that follow a gap.
    pub(super) fn apply_deliveries(
        self: &Arc<Self>,
        deliveries: Vec<VerifiedDelivery>,
    ) -> Vec<VerifiedDelivery> {
        let has_foreign_run = deliveries.iter().any(|delivery| self.is_foreign(delivery));
        let mut batch = self.ledgers.mirror.begin_batch();
        let evidence_epoch = self.ledgers.mirror.get_evidence_epoch();
        let (mut early, mut group) = (Vec::new(), DeliveryGroup::with_capacity(deliveries.len()));
        let mut tenures = Vec::with_capacity(deliveries.len());
        deliveries.into_iter().for_each(|delivery| delivery.split_by_tenure(&mut tenures));
        for mut delivery in tenures {
            let realm = delivery.get_realm();
            if group.byte_count > MAX_GROUP_BYTES || !group.realms.insert(realm) {
                self.apply_group(&mut batch, &mut group);
                group.realms.insert(realm);
            }
            let next_number = self.get_next_number(&realm);
            if delivery.get_first_number() > next_number {
                early.push(delivery);
                continue;
            }
            let claim = (realm, delivery.origin.link, delivery.get_last_number());
            if delivery.evidence_epoch != evidence_epoch
                && delivery.invalid_evidence.is_empty()
                && !self.has_stored_evidence(&delivery.run, evidence_epoch)
            {
                self.conclude_delivery(claim, Ok(false));
                continue;
            }
            match self.remove_repeated_commits(&mut batch, &mut delivery, next_number) {
                Ok(true) if !delivery.run.commits.is_empty() => {
                    group.byte_count += delivery.estimate_bytes();
                    group.deliveries.push((claim, next_number, delivery));
                }
                result => self.conclude_delivery(claim, result),
            }
        }
        self.apply_group(&mut batch, &mut group);
        self.finish_mirror_batch(batch, has_foreign_run);
        early
    }

    /// Runs from a sibling are neither relayed nor copied back.
    fn is_foreign(&self, delivery: &VerifiedDelivery) -> bool {
        self.select_signature_policy(delivery.origin) == SignaturePolicy::Verify
    }

    /// Removes the commits before `next_number`. Returns `false` if `delivery` must be discarded.
    fn remove_repeated_commits(
        self: &Arc<Self>,
        batch: &mut LedgerBatch<'_>,
        delivery: &mut VerifiedDelivery,
        next_number: u64,
    ) -> Result<bool> {
        if !self.is_admissible(delivery, next_number) || self.detect_fork(batch, delivery)? {
            return Ok(false);
        }
        if delivery.get_last_number() < next_number {
            self.refresh_certificate(batch, delivery)?;
            delivery.run.commits.clear();
        } else if let repeated_count @ 1.. = (next_number - delivery.get_first_number()) as usize {
            let repeated = delivery.run.commits.drain(..repeated_count);
            let entry_count: usize = repeated.map(|commit| commit.get_entries().len()).sum();
            delivery.bodies.drain(..entry_count);
        }
        Ok(!delivery.run.continues_after_transfer())
    }

    /// Applies the runs of `group` with one call to the ledger, and empties it.
    fn apply_group(self: &Arc<Self>, batch: &mut LedgerBatch<'_>, group: &mut DeliveryGroup) {
        let has_siblings = !group.deliveries.is_empty() && !self.list_sibling_links().is_empty();
        let inputs = group.deliveries.iter_mut().map(|((realm, ..), _, delivery)| RunInput {
            realm: *realm,
            is_for_siblings: has_siblings
                && self.is_foreign(delivery)
                && !delivery.origin.route.is_recovery()
                && !self.is_replay(delivery),
            commits: std::mem::take(&mut delivery.run.commits),
            bodies: std::mem::take(&mut delivery.bodies),
            certificate: Some(delivery.run.certificate.clone()),
        });
        let outcomes = batch.apply_runs(inputs.collect());
        let outcomes = outcomes.inspect_err(|error| tracing::warn!(%error, "cannot apply runs"));
        let mut outcomes = outcomes.unwrap_or_default().into_iter();
        self.send_copy_frame_if_full(batch);
        for (claim, first_number, mut delivery) in group.deliveries.drain(..) {
            let result = match outcomes.next() {
                Some(ApplyOutcome { failure: Some(failure), unapplied, .. }) => {
                    delivery.run.commits = unapplied;
                    self.handle_failed_commit(batch, delivery, first_number, failure)
                        .map(|()| false)
                }
                outcome => Ok(outcome.is_some()),
            };
            self.conclude_delivery(claim, result);
        }
        group.realms.clear();
        group.byte_count = 0;
    }

    /// Pulls a run again unless `is_applied`.
    fn conclude_delivery(
        self: &Arc<Self>,
        (realm, link, last_number): Claim,
        is_applied: Result<bool>,
    ) {
        let log_error = |error: &_| tracing::warn!(%realm, %error, "cannot apply a run");
        if !is_applied.inspect_err(log_error).unwrap_or(false) {
            self.counters.runs_discarded.add(1);
            self.record_claim(realm, link, last_number);
        }
    }

    /// Returns whether `delivery` would extend the mirror on the word of a retired key. A recovery
    /// is exempt from a quarantine, so in a stopped realm every other station's key counts as retired.
    pub fn relies_on_retired_key(&self, delivery: &VerifiedDelivery) -> bool {
        if matches!(delivery.origin.route, Route::CoveredHistory { .. })
            || self.select_signature_policy(delivery.origin) == SignaturePolicy::Trusted
        {
            return false;
        }
        // The commits before a handoff have the former station's certificate.
        let tenure_ends =
            delivery.run.commits.windows(2).filter(|pair| pair[1].get_handoff().is_some());
        let unapplied = tenure_ends.filter(|pair| {
            pair[0].get_header().number >= self.get_next_number(&delivery.get_realm())
        });
        let mut certifiers =
            unapplied.filter_map(|pair| pair[0].get_certifier()).chain([&delivery.run.certifier]);
        certifiers.any(|certifier| {
            !self.covers_history(delivery.origin.route, certifier)
                && (certifier.organization == self.organization
                    || self.key_epochs.is_retired(certifier)
                    || (delivery.origin.route.is_recovery()
                        && self.incidents.get_condition(&delivery.get_realm()).is_some()))
        })
    }

    fn is_admissible(&self, delivery: &VerifiedDelivery, next_number: u64) -> bool {
        let (realm, origin, certifier) =
            (delivery.get_realm(), delivery.origin, &delivery.run.certifier);
        // A sibling that runs 0.3.0 could not decode the copy of such a commit.
        let is_extended = delivery.run.commits.iter().any(|it| it.has_extended_format());
        if self.relies_on_retired_key(delivery)
            || (is_extended && !self.has_own_succession_support())
        {
            return false;
        }
        self.observe_key_epoch(certifier);
        self.is_accepting_commits(&realm, origin)
            && (next_number > 0
                || find_genesis_station(&delivery.run.commits[0])
                    .is_none_or(|station| self.admit_new_realm(realm, &station)))
    }

    /// Returns whether commit `number` is the mirror's head and has no stored certificate.
    pub(super) fn is_uncertified_head(&self, realm: &RealmId, number: u64) -> bool {
        self.get_next_number(realm).checked_sub(1) == Some(number)
            && matches!(self.ledgers.mirror.read_certificate(realm, number), Ok(None))
    }

    /// Keeps the certificate of an applied commit if it is of a new key epoch, or the head's first.
    fn refresh_certificate(
        &self,
        batch: &mut LedgerBatch<'_>,
        delivery: &VerifiedDelivery,
    ) -> Result<()> {
        let (realm, number, run) =
            (delivery.get_realm(), delivery.get_last_number(), &delivery.run);
        let station =
            self.ledgers.mirror.read_partial_state(&realm, |state| state.find_station_at(number));
        let is_renewal = run.certifier.key_epoch > Default::default()
            && self.get_link_organization(delivery.origin.link) == run.certifier.organization;
        if station.flatten() == Some(run.certifier.organization)
            && (is_renewal || self.is_uncertified_head(&realm, number))
        {
            batch.put_certificate(&realm, number, &run.certificate)?;
        }
        Ok(())
    }

    /// `delivery` holds the commits that were not applied of a run that began at `first_number`.
    fn handle_failed_commit(
        self: &Arc<Self>,
        batch: &mut LedgerBatch<'_>,
        delivery: VerifiedDelivery,
        first_number: u64,
        failure: CommitError,
    ) -> Result<()> {
        let realm = delivery.get_realm();
        if !matches!(failure, CommitError::Pending(_)) && delivery.origin.route == Route::Log {
            self.send_intake_input(Input::InvalidCommit(delivery.origin.link));
        }
        match failure {
            CommitError::Invalid { .. } => {
                return self.convict_invalid_commit(
                    batch,
                    delivery,
                    first_number,
                    failure.to_string(),
                );
            }
            CommitError::Pending(Pending::UnsupportedRulesVersion(rules_version)) => {
                self.policy.pause_realm(realm, RealmCondition::UpgradeRequired { rules_version });
            }
            // A frontier's revocation log, which a restart has dropped from the cache.
            CommitError::Pending(Pending::MissingEvidence(id)) => {
                _ = self.load_local_evidence(&id)?
            }
            CommitError::Uncertified(_) | CommitError::Fork(_) | CommitError::Pending(_) => {
                tracing::debug!(%realm, link = ?delivery.origin.link, %failure, "discarded a run");
            }
        }
        Ok(())
    }

    pub(super) fn finish_mirror_batch(
        self: &Arc<Self>,
        batch: LedgerBatch<'_>,
        has_foreign_run: bool,
    ) {
        let applied = match batch.finish() {
            Ok(applied) => applied,
            Err(error) => return tracing::error!(%error, "cannot write to the mirror ledger"),
        };
        let event_count = applied.list_commits().map(|commit| commit.entry_count).sum();
        self.counters.events_applied.add(event_count);
        for run in applied.runs.iter().filter(|run| run.membership_changed) {
            if run.first_number == 0 {
                self.count_new_realm(&run.head.station);
                self.realm_added.notify_one();
            }
            self.enforce_station_policy(run.head.realm, &run.head.station);
            self.follow_new_station(run.head.realm);
        }
        if has_foreign_run {
            self.forward_relayed_runs(&applied);
            self.announce_uncopied_runs(&applied);
        } else if !applied.runs.is_empty() {
            self.record_commits_from_sibling();
        }
        if event_count > MAX_INLINE_ENTRIES * applied.runs.len() {
            // Applying is the serial stage of a replay.
            self.workers.drop_in_background(applied);
        }
    }
}

fn find_genesis_station(commit: &VerifiedCommit) -> Option<OrganizationId> {
    match &commit.get_entries().first()?.get_event().action {
        Action::RealmCreate(genesis) => Some(genesis.station),
        _ => None,
    }
}
