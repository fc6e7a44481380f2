//! Builds the proof of an invalid commit, and checks the proofs that other nodes send.

use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use realmlog_core::{SignaturePolicy, Verifier};
use realmlog_ledger::{LedgerBatch, LedgerError};
use realmlog_protocol::{Commit, CommitHeader, CommitRun, EvidenceId, EvidenceObject, RealmId};
use realmlog_transport::Link;

use super::incidents::{Incident, Verdict};
use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::evidence::{SharedObject, is_revocation, walk_dependencies};
use crate::intake::{Delivery, Origin, Route, VerifiedDelivery};
use crate::wire::{CommitReference, EvidenceRequest, MisbehaviourProof, RunWithBodies};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(32);

impl Context {
    /// Quarantines the realm of `delivery`, whose first commit the reducer has found invalid. The
    /// received run began at `first_number`.
    pub fn convict_invalid_commit(
        self: &Arc<Self>,
        batch: &mut LedgerBatch<'_>,
        delivery: VerifiedDelivery,
        first_number: u64,
        reason: String,
    ) -> Result<()> {
        let (realm, commit_number) = (delivery.get_realm(), delivery.get_first_number());
        let Some(certifier) = delivery.run.commits[0].get_certifier() else { return Ok(()) };
        if self.key_epochs.is_retired(certifier) {
            return Ok(());
        }
        let mut certified = delivery.run.to_certified_run();
        if delivery.run.original.is_none() {
            // The valid commits of the run have no other certificate, so they travel with the proof.
            self.prepend_applied_commits(&mut certified.run, first_number)?;
        }
        let named_ids = certified.run.commits.iter().flat_map(Commit::list_evidence_ids);
        let named_ids = named_ids.chain([certified.certificate.station_certificate]);
        let mut evidence = self.collect_proof_evidence(named_ids, &delivery.invalid_evidence);
        // The station may have named another realm's bundle, knowing only its id.
        let mut disclosed_ids = self.list_signed_evidence(&certified.run);
        disclosed_ids.extend(
            delivery
                .invalid_evidence
                .iter()
                .map(|object| object.compute_id())
                .filter(|id| !self.evidence_cache.contains_valid(id)),
        );
        evidence.retain(|object| match &**object {
            EvidenceObject::Grant(part) => {
                part.grant.get_identity().organization == certifier.organization
                    || disclosed_ids.contains(&object.compute_id())
            }
            _ => true,
        });
        let incident = Incident {
            verdict: Verdict::Quarantined,
            commit_number,
            reason,
            station: certifier.organization,
            key_epoch: certifier.key_epoch,
            proof: Some(Arc::new(MisbehaviourProof::InvalidCommit { certified, evidence })),
        };
        self.record_incident(batch, realm, incident)
    }

    /// Returns the closures of the bundles whose holders signed an event of `run` for its realm.
    fn list_signed_evidence(&self, run: &CommitRun) -> HashSet<EvidenceId> {
        let entries = run.commits.iter().flat_map(|commit| &commit.entries);
        let verifier = Verifier::new(&self.evidence_cache, SignaturePolicy::Verify);
        let events = verifier.verify_events(entries.map(|entry| entry.event.clone()).collect());
        let addressed = events
            .iter()
            .flatten()
            .filter(|event| event.get_event().get_target_realm(event.get_event_id()) == run.realm);
        let closure =
            self.collect_proof_evidence(addressed.map(|event| event.get_event().evidence_id), &[]);
        closure.iter().map(|object| object.compute_id()).collect()
    }

    fn prepend_applied_commits(&self, run: &mut CommitRun, first_number: u64) -> Result<()> {
        let mut commits = Vec::new();
        for number in (first_number..run.first_number).rev() {
            let stored = self.ledgers.mirror.read_commit_without_bodies(&run.realm, number)?;
            let stored = stored.ok_or(LedgerError::UnknownRealm(run.realm))?;
            let CommitHeader { previous_hash, timestamp, state_digest, .. } = stored.header;
            commits.push(Commit {
                timestamp,
                state_digest,
                handoff: stored.handoff,
                entries: stored.entries,
            });
            (run.first_number, run.previous_hash) = (number, previous_hash);
        }
        run.commits.splice(..0, commits.into_iter().rev());
        Ok(())
    }

    /// Checks a proof from `source`, and retries while its evidence or its realm is unavailable.
    pub async fn receive_proof(
        self: &Arc<Self>,
        source: Link,
        proof: &MisbehaviourProof,
    ) -> Result<()> {
        let mut delay = MIN_RETRY_DELAY;
        loop {
            match self.check_proof(source, proof).await {
                Err(error) if error.is_transient() && delay <= MAX_RETRY_DELAY => {
                    tokio::time::sleep(delay).await
                }
                Err(error) if error.is_transient() => {
                    tracing::warn!(?source, realm = ?proof.get_realm(), %error, "dropped a proof unchecked");
                    return Err(error);
                }
                result => return result,
            }
            delay *= 2;
        }
    }

    /// An invalid commit takes the path of any other run.
    async fn check_proof(self: &Arc<Self>, source: Link, proof: &MisbehaviourProof) -> Result<()> {
        let Some(realm) = proof.get_realm() else { return Ok(()) };
        if let MisbehaviourProof::Fork(chains) = proof
            && self.ledgers.governed.is_governed_by(&realm, &self.organization)
        {
            let ids = chains.each_ref().map(|chain| chain.certificate.station_certificate);
            self.resolve_certificates(source, realm, &ids, &[]).await?;
            if self.judge_governed_fork(realm, chains)? {
                let station = self.station.get().ok_or(FederationError::Unavailable)?;
                let result = station.record_fork(realm, self.organization).await;
                return result.map_err(|_| FederationError::Unavailable);
            }
        }
        if self.incidents.get_condition(&realm).is_some()
            || !self.is_accepting_commits(&realm, source.into())
        {
            // A proof under a later key replaces the stored one.
            if let MisbehaviourProof::Fork(chains) = proof
                && self.is_on_abandoned_branch(&realm)
            {
                let ids = chains.each_ref().map(|chain| chain.certificate.station_certificate);
                self.resolve_certificates(source, realm, &ids, &[]).await?;
                let mut batch = self.ledgers.mirror.begin_batch();
                self.judge_fork(&mut batch, realm, chains)?;
                batch.finish()?;
            }
            return Ok(());
        }
        match proof {
            MisbehaviourProof::InvalidCommit { certified, evidence } => {
                let run = RunWithBodies { certified: certified.clone(), bodies: Vec::new() };
                let delivery = self
                    .verify_with_evidence(
                        Delivery::new(Origin { link: source, route: Route::Proof }, run),
                        evidence,
                    )
                    .await?;
                self.submit_delivery_in_order(delivery).await;
            }
            MisbehaviourProof::Fork(chains) => {
                // The genesis names the station whose certificates count.
                self.pull_commits(realm, source.into(), 0).await?;
                let ids = chains.each_ref().map(|chain| chain.certificate.station_certificate);
                self.resolve_certificates(source, realm, &ids, &[]).await?;
                let judge_fork = || {
                    let mut batch = self.ledgers.mirror.begin_batch();
                    self.judge_fork(&mut batch, realm, chains)?;
                    Ok::<_, FederationError>(batch.finish().map(drop)?)
                };
                let commit_count = self.get_next_number(&realm);
                judge_fork()?;
                // The verdict depends on the head, and a lagging node has yet to get its sibling's branch.
                let last_numbers = chains.iter().filter_map(|it| Some(it.headers.last()?.number));
                if matches!(source, Link::Sibling(_))
                    && let Some(number) = last_numbers.min().filter(|it| *it >= commit_count)
                    && self.incidents.get_condition(&realm).is_none()
                {
                    let result = self.pull_commits(realm, source.into(), number).await;
                    judge_fork()?;
                    result?;
                }
            }
        }
        Ok(())
    }

    /// Obtains station certificates that `source` has named in a message about `realm`.
    pub async fn resolve_certificates(
        self: &Arc<Self>,
        source: Link,
        realm: RealmId,
        ids: &[EvidenceId],
        supplied: &[SharedObject],
    ) -> Result<()> {
        let named_by = Some(CommitReference { realm, number: 0 });
        let requests = ids.iter().map(|id| EvidenceRequest::new(*id, named_by)).collect();
        self.resolve_evidence(requests, supplied, &[source], None).await.map(drop)
    }

    /// Returns the closure of `ids` among stored and `invalid_objects`. Stored revocation entries
    /// are omitted: their number is unbounded, and the receiver can fetch them.
    pub fn collect_proof_evidence(
        &self,
        ids: impl IntoIterator<Item = EvidenceId>,
        invalid_objects: &[SharedObject],
    ) -> Vec<SharedObject> {
        let invalid_objects: HashMap<_, _> =
            invalid_objects.iter().map(|object| (object.compute_id(), object)).collect();
        let mut visited_ids = HashSet::default();
        walk_dependencies(ids, |id| {
            visited_ids.insert(*id).then_some(())?;
            let read_stored = || self.read_evidence(id).filter(|object| !is_revocation(object));
            invalid_objects.get(id).copied().cloned().or_else(read_stored)
        })
    }
}
