//! Stage 1 for received runs: signatures, evidence and bodies.

use std::sync::Arc;

use foldhash::HashSet;
use realmlog_core::{
    EvidencePin, RunError, SignaturePolicy, VerifiedCommit, VerifiedRun, Verifier,
};
use realmlog_engine::mirror_intake::{self, CommitRange, Run};
use realmlog_protocol::{Body, CertifiedRun, EvidenceId, Hash};
use realmlog_store::disk::RoomReservation;
use realmlog_transport::Link;

use super::driver::NodeTypes;
use super::{
    Delivery, IncompleteDelivery, Input, MAX_INLINE_ENTRIES, Origin, Route, VerifiedDelivery,
};
use crate::context::Context;
use crate::dropping::estimate_evidence_bytes;
use crate::error::{FederationError, Result};
use crate::evidence::{SharedObject, is_large_request};
use crate::wire::{CommitReference, EvidenceRequest, RunWithBodies};

/// Covers the certificate's evidence, the entries' evidence, and one eviction from the cache.
const MAX_EVIDENCE_ROUNDS: usize = 3;

type VerifyFailure = mirror_intake::VerifyFailure<NodeTypes>;

impl Context {
    /// Signatures are skipped only for runs that a node of the own organization has verified.
    pub(super) fn select_signature_policy(&self, origin: Origin) -> SignaturePolicy {
        if origin.route == Route::Log
            && self.get_link_organization(origin.link) == self.organization
        {
            SignaturePolicy::Trusted
        } else {
            SignaturePolicy::Verify
        }
    }

    /// Runs stage 1 for `deliveries`, which peers have pushed, and returns the machine's input.
    pub(super) fn verify_pushed_runs(&self, deliveries: Vec<Delivery>) -> Input {
        let (runs, failures) = self.verify_deliveries(deliveries, SignaturePolicy::Verify);
        Input::Verified { runs, failures }
    }

    /// Verifies `deliveries` in one signature batch.
    fn verify_deliveries(
        &self,
        deliveries: Vec<Delivery>,
        policy: SignaturePolicy,
    ) -> (Vec<VerifiedDelivery>, Vec<VerifyFailure>) {
        let known_ranges = self.list_verified_ranges(&deliveries, policy);
        let split = |Delivery { origin, run, invalid_evidence }| {
            (run.certified, (origin, run.bodies, invalid_evidence))
        };
        let (runs, remainders): (Vec<_>, Vec<_>) = deliveries.into_iter().map(split).unzip();
        let is_known = |run_index: usize, number, hash: &Hash| {
            let ranges = known_ranges.get(run_index).and_then(Option::as_ref);
            ranges.is_some_and(|ranges| ranges.iter().any(|range| range.contains(number, hash)))
        };
        let results =
            Verifier::new(&self.evidence_cache, policy).verify_runs_except(runs, is_known);
        for (result, _) in results.iter().zip(&known_ranges).filter(|(_, known)| known.is_some()) {
            result.iter().for_each(|run| self.remember_verified_run(run));
        }
        // Counted here, because a run that then waits for its evidence to be stored returns as known.
        for run in results.iter().flatten().filter(|_| policy == SignaturePolicy::Verify) {
            let count: usize = run.commits.iter().map(|commit| commit.get_entries().len()).sum();
            self.counters.events_verified.add(count.saturating_sub(run.known_entry_count));
        }
        let evidence_epoch = self.ledgers.mirror.get_evidence_epoch();
        let (mut verified, mut failures) = (Vec::with_capacity(results.len()), Vec::new());
        for (result, (origin, bodies, invalid_evidence)) in results.into_iter().zip(remainders) {
            let (certified, error) = match result {
                Ok(run)
                    if !invalid_evidence.is_empty()
                        || self.has_stored_evidence(&run, evidence_epoch) =>
                {
                    verified.push(VerifiedDelivery {
                        origin,
                        run,
                        bodies,
                        invalid_evidence,
                        evidence_epoch,
                    });
                    continue;
                }
                Ok(run) => {
                    let error = RunError::MissingEvidence { is_certified: true, ids: Vec::new() };
                    (run.to_certified_run().into(), error)
                }
                Err(unverified) => (unverified.input, unverified.error),
            };
            let delivery =
                Delivery { origin, run: RunWithBodies { certified, bodies }, invalid_evidence };
            failures.push(self.build_failure(delivery, error, evidence_epoch));
        }
        self.check_bodies(&mut verified, policy);
        (verified, failures)
    }

    fn build_failure(
        &self,
        delivery: Delivery,
        error: RunError,
        evidence_epoch: u64,
    ) -> VerifyFailure {
        let (is_certified, missing_ids) = match error {
            RunError::MissingEvidence { is_certified, ids } => (is_certified, ids),
            RunError::Uncertified(rejection) => {
                self.counters.runs_discarded.add(1);
                return VerifyFailure::Uncertified(delivery.get_range(), rejection);
            }
        };
        let certified = &delivery.run.certified;
        let is_available = |id: &EvidenceId| {
            missing_ids.binary_search(id).is_err()
                && self.ensure_mirror_evidence(id, evidence_epoch)
        };
        let requests = list_evidence_requests(certified, is_certified, is_available);
        if is_certified && is_large_request(&requests) && self.names_current_station(certified) {
            self.evidence_fetcher.large_resolutions.record_miss(certified.run.realm);
        }
        VerifyFailure::MissingEvidence(IncompleteDelivery {
            delivery: Box::new(delivery),
            requests,
        })
    }

    /// Returns what has been verified of each run, or `None` if its realm does not lag. The result is
    /// empty if no realm lags.
    fn list_verified_ranges(
        &self,
        deliveries: &[Delivery],
        policy: SignaturePolicy,
    ) -> Vec<Option<Vec<CommitRange>>> {
        if policy == SignaturePolicy::Trusted || !self.catch_up.has_lagging_realm() {
            return Vec::new();
        }
        let list_ranges = |delivery: &Delivery| {
            let range = delivery.get_range();
            self.catch_up.is_lagging(&range.realm).then(|| {
                self.intake.access_machine(|machine, _| {
                    let commits = machine.get_verified_commits();
                    commits.list_ranges(&range.realm, range.first_number, range.last_number)
                })
            })
        };
        deliveries.iter().map(list_ranges).collect()
    }

    fn remember_verified_run(&self, run: &VerifiedRun) {
        if run.original.is_none() {
            let (first, hashes) =
                (run.commits[0].get_header(), run.commits.iter().map(VerifiedCommit::get_hash));
            let range = CommitRange { first_number: first.number, hashes: hashes.collect() };
            let next_number = self.get_next_number(&first.realm);
            self.intake.access_machine(|machine, _| {
                machine.get_verified_commits().insert_range(first.realm, range, next_number)
            });
        }
    }

    /// Any organization can certify a run, so this tells the realm's station from its relays.
    fn names_current_station(&self, certified: &CertifiedRun) -> bool {
        let certifier =
            self.evidence_cache.find_station(&certified.certificate.station_certificate);
        let station = self.get_mirrored_station(&certified.run.realm);
        certifier.is_some_and(|certifier| Some(certifier.organization) == station)
    }

    /// Verifies one run, taking the evidence that it needs from `supplied` or from other nodes.
    pub async fn verify_with_evidence(
        self: &Arc<Self>,
        delivery: Delivery,
        supplied: &[SharedObject],
    ) -> Result<VerifiedDelivery> {
        self.verify_in_rounds(delivery, supplied, false).await
    }

    /// Like [`Self::verify_with_evidence`], but the evidence waits for room in the disk budget. The
    /// caller must be pulling the commits before `page`.
    pub async fn verify_pulled_page(self: &Arc<Self>, page: Delivery) -> Result<VerifiedDelivery> {
        self.verify_in_rounds(page, &[], true).await
    }

    async fn reserve_evidence_room(
        self: &Arc<Self>,
        page: &Delivery,
        object_count: usize,
    ) -> Result<RoomReservation> {
        let CertifiedRun { run, certificate } = &*page.run.certified;
        let byte_count = estimate_evidence_bytes(object_count);
        if let Some(room) = self.reserve_spare_room(run.realm, run.first_number, byte_count).await {
            return Ok(room);
        }
        let key = self.evidence_cache.find_station(&certificate.station_certificate);
        let certifier = key.filter(|_| object_count > 1).map(|key| key.organization);
        self.reserve_replay_room(run.realm, page.origin, certifier, byte_count).await
    }

    async fn verify_in_rounds(
        self: &Arc<Self>,
        mut delivery: Delivery,
        supplied: &[SharedObject],
        needs_room: bool,
    ) -> Result<VerifiedDelivery> {
        let policy = self.select_signature_policy(delivery.origin);
        let (realm, number) = (delivery.get_realm(), delivery.run.certified.run.first_number);
        let workers = self.select_workers(Some(CommitReference { realm, number }));
        let (mut round_count, mut pin) = (0, None);
        loop {
            let (context, is_large) = (
                self.clone(),
                delivery.run.count_entries() > MAX_INLINE_ENTRIES / 4 || self.catch_up.is_busy(),
            );
            let verify = move || context.verify_deliveries(vec![delivery], policy);
            let (mut verified, mut failures) = workers.run_job(is_large, verify).await;
            let IncompleteDelivery { delivery: unverified, requests } = match failures.pop() {
                None => return Ok(verified.remove(0)),
                Some(VerifyFailure::Uncertified(_, rejection)) => return Err(rejection.into()),
                Some(VerifyFailure::MissingEvidence(incomplete)) => incomplete,
            };
            if round_count == MAX_EVIDENCE_ROUNDS {
                return Err(FederationError::EvidenceUnavailable(requests[0].id));
            }
            round_count += 1;
            delivery = *unverified;
            let _room = match needs_room {
                true => Some(self.reserve_evidence_room(&delivery, requests.len()).await?),
                false => None,
            };
            pin.get_or_insert_with(|| self.pin_run_evidence(&delivery));
            self.resolve_run_evidence(&mut delivery, requests, supplied).await?;
        }
    }

    pub(super) fn pin_run_evidence(&self, delivery: &Delivery) -> EvidencePin<'_> {
        let entries = delivery.run.certified.run.commits.iter().flat_map(|commit| &commit.entries);
        self.evidence_cache.pin_evidence(entries.map(|entry| entry.event.evidence_id).collect())
    }

    /// Obtains the `requests` of a run whose verification lacked evidence.
    pub(super) async fn resolve_run_evidence(
        self: &Arc<Self>,
        delivery: &mut Delivery,
        requests: Vec<EvidenceRequest>,
        supplied: &[SharedObject],
    ) -> Result<()> {
        // The entries' evidence is requested only once the certificate is known to hold.
        let certificate_id = &delivery.run.certified.certificate.station_certificate;
        let key = self.evidence_cache.find_station(certificate_id).filter(|_| requests.len() > 1);
        let certifier =
            key.filter(|key| !self.key_epochs.is_retired(key)).map(|key| key.organization);
        let sources = self.list_evidence_sources(delivery);
        delivery.invalid_evidence =
            self.resolve_evidence(requests, supplied, &sources, certifier).await?;
        Ok(())
    }

    /// Returns the sender, its other nodes, and then other holders of the realm.
    fn list_evidence_sources(&self, delivery: &Delivery) -> Vec<Link> {
        let mut sources = vec![delivery.origin.link];
        let sender = self.get_link_organization(delivery.origin.link);
        if sender != self.organization {
            sources.extend(self.list_bulk_links(sender));
        }
        if let Some(station) = self.get_mirrored_station(&delivery.get_realm())
            && ![sender, self.organization].contains(&station)
        {
            sources.push(Link::Organization(station));
            sources.extend(self.list_bulk_links(station));
        }
        sources.extend(self.list_fallback_sources(&delivery.get_realm()));
        sources.extend(self.list_sibling_links());
        sources
    }

    /// The mirror must be able to serve and reload the evidence of every commit that it holds.
    pub(super) fn has_stored_evidence(&self, run: &VerifiedRun, evidence_epoch: u64) -> bool {
        let is_stored = |id: EvidenceId| self.ensure_mirror_evidence(&id, evidence_epoch);
        if !is_stored(run.certificate.station_certificate) {
            return false;
        }
        if let Some(original) = &run.original {
            let commits = original.run.commits.iter();
            return commits.flat_map(|commit| commit.list_evidence_ids()).all(is_stored);
        }
        run.commits.iter().all(|commit| {
            let entries = commit.get_entries().iter();
            let handoff_id = commit.get_handoff().map(|handoff| handoff.station_certificate);
            entries
                .flat_map(|entry| entry.get_entry().list_evidence_ids())
                .chain(handoff_id)
                .all(is_stored)
        })
    }

    /// Leaves one item per entry. A body that does not match its event becomes `None`.
    fn check_bodies(&self, deliveries: &mut [VerifiedDelivery], policy: SignaturePolicy) {
        let mut unchecked = Vec::with_capacity(deliveries.len());
        for VerifiedDelivery { run, bodies, .. } in deliveries {
            let entries = run.commits.iter().flat_map(|commit| commit.get_entries());
            bodies.resize(entries.clone().count(), None);
            if policy == SignaturePolicy::Verify {
                self.early_bodies.fill_bodies(&run.commits, bodies);
                unchecked.extend(entries.zip(bodies).filter(|(_, body)| body.is_some()));
            }
        }
        let bodies: Vec<_> = unchecked.iter().filter_map(|(_, body)| body.as_ref()).collect();
        let digests: Vec<_> = Body::compute_digests(bodies.iter().copied()).collect();
        for ((entry, body), digest) in unchecked.into_iter().zip(digests) {
            if entry.get_event().body != Some(digest) {
                *body = None;
                self.counters.bodies_discarded.add(1);
            }
        }
    }
}

/// Lists the evidence of the certificate and, once that is known to hold, the unavailable
/// evidence of every commit.
fn list_evidence_requests(
    certified: &CertifiedRun,
    is_certified: bool,
    is_available: impl Fn(&EvidenceId) -> bool,
) -> Vec<EvidenceRequest> {
    let run = &certified.run;
    let build_request = |id, offset: usize| {
        let number = run.first_number.saturating_add(offset as u64);
        EvidenceRequest::new(id, Some(CommitReference { realm: run.realm, number }))
    };
    let mut requests = vec![build_request(certified.certificate.station_certificate, 0)];
    let mut listed_ids = HashSet::default();
    for (offset, commit) in run.commits.iter().enumerate().filter(|_| is_certified) {
        let ids =
            commit.list_evidence_ids().filter(|id| !is_available(id) && listed_ids.insert(*id));
        requests.extend(ids.map(|id| build_request(id, offset)));
    }
    requests
}
