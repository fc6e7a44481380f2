//! Builds the proof of an invalid commit, and checks the proofs that other nodes send.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use realmlog_ledger::{LedgerBatch, LedgerError};
use realmlog_protocol::{Commit, CommitHeader, CommitRun, EvidenceId, RealmId};
use realmlog_transport::Link;

use super::incidents::{Incident, Verdict};
use crate::context::Context;
use crate::error::Result;
use crate::evidence::{SharedObject, is_revocation, walk_dependencies};
use crate::intake::{Delivery, Origin, Route, VerifiedDelivery};
use crate::wire::{CommitReference, EvidenceRequest, MisbehaviourProof, RunWithBodies};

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
        let evidence = self.collect_proof_evidence(named_ids, &delivery.invalid_evidence);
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

    /// Checks a proof from `source`. An invalid commit takes the path of any other run.
    pub async fn receive_proof(
        self: &Arc<Self>,
        source: Link,
        proof: &MisbehaviourProof,
    ) -> Result<()> {
        let Some(realm) = proof.get_realm() else { return Ok(()) };
        if self.incidents.get_condition(&realm).is_some()
            || !self.is_accepting_commits(&realm, source.into())
        {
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
                let mut batch = self.ledgers.mirror.begin_batch();
                self.judge_fork(&mut batch, realm, chains)?;
                batch.finish()?;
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
        self.resolve_evidence(requests, supplied, &[source]).await.map(drop)
    }

    /// Returns the closure of `ids` among stored and `invalid_objects`. Stored revocation entries
    /// are omitted: their number is unbounded, and the receiver can fetch them.
    pub(super) fn collect_proof_evidence(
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
