//! Two certified commits at one position: detection against the mirror, and the verdict.

use std::sync::Arc;

use realmlog_core::{SignaturePolicy, VerifiedStation, Verifier};
use realmlog_ledger::{HistoryRequest, LedgerBatch};
use realmlog_protocol::{CommitRun, Hash, RealmId};

use super::incidents::{Incident, Verdict};
use crate::context::Context;
use crate::error::Result;
use crate::intake::VerifiedDelivery;
use crate::wire::{CertifiedHeaders, MisbehaviourProof};

/// A chain of headers that the station of its last commit has certified.
struct VerifiedChain {
    certifier: Arc<VerifiedStation>,
    first_number: u64,
    /// The commit hashes from `first_number` on.
    hashes: Vec<Hash>,
    /// False for a retired key, and for a former station once its successor's commit is applied.
    can_stop_realm: bool,
}

impl VerifiedChain {
    fn get_last_number(&self) -> u64 {
        self.first_number + (self.hashes.len() as u64 - 1)
    }

    fn get_hash(&self, number: u64) -> Option<Hash> {
        self.hashes.get(usize::try_from(number.checked_sub(self.first_number)?).ok()?).copied()
    }
}

impl Context {
    /// Returns whether `delivery` contradicts an applied commit, and records the proof if it does.
    pub fn detect_fork(
        self: &Arc<Self>,
        batch: &mut LedgerBatch<'_>,
        delivery: &VerifiedDelivery,
    ) -> Result<bool> {
        let (realm, commits) = (delivery.get_realm(), &delivery.run.commits);
        let Some(head) = self.ledgers.mirror.get_head(&realm) else { return Ok(false) };
        // Hashes chain, so the highest common position decides.
        let number = head.number.min(delivery.get_last_number());
        let hash = match number.checked_sub(delivery.get_first_number()) {
            Some(index) => commits[index as usize].get_hash(),
            None => commits[0].get_header().previous_hash,
        };
        if hash == head.commit_hash
            || self.read_commit_hash(&realm, number)?.is_none_or(|applied| applied == hash)
        {
            return Ok(false);
        }
        if let Some(applied) = self.read_certified_headers(&realm, number)? {
            let headers = commits.iter().map(|commit| *commit.get_header()).collect();
            let received =
                CertifiedHeaders { headers, certificate: delivery.run.certificate.clone() };
            self.judge_fork(batch, realm, &[applied, received])?;
        }
        Ok(true)
    }

    /// Returns the mirror's headers from `number` up to the next stored certificate.
    pub fn read_certified_headers(
        &self,
        realm: &RealmId,
        number: u64,
    ) -> Result<Option<CertifiedHeaders>> {
        let request = HistoryRequest {
            first_number: number,
            last_number: u64::MAX,
            max_bytes: 0,
            include_bodies: false,
        };
        let Some(page) = self.ledgers.mirror.read_history_page(realm, &request)? else {
            return Ok(None);
        };
        let mut previous_hash = page.run.previous_hash;
        let mut headers = Vec::new();
        for (number, commit) in (page.run.first_number..).zip(&page.run.commits) {
            let header = commit.compute_header(*realm, number, previous_hash);
            previous_hash = header.compute_hash();
            headers.push(header);
        }
        Ok(page.certificate.map(|certificate| CertifiedHeaders { headers, certificate }))
    }

    /// Returns whether the mirror already holds exactly these commits, which then need no check.
    pub fn has_applied_run(&self, run: &CommitRun) -> bool {
        let end_number = run.first_number.saturating_add(run.commits.len() as u64);
        if run.commits.is_empty() || end_number > self.get_next_number(&run.realm) {
            return false;
        }
        let last_hash = (run.first_number..end_number)
            .zip(&run.commits)
            .fold(run.previous_hash, |hash, (number, commit)| {
                commit.compute_header(run.realm, number, hash).compute_hash()
            });
        self.read_commit_hash(&run.realm, end_number - 1).is_ok_and(|hash| hash == Some(last_hash))
    }

    pub(super) fn read_commit_hash(&self, realm: &RealmId, number: u64) -> Result<Option<Hash>> {
        Ok(self
            .ledgers
            .mirror
            .read_commit_header(realm, number)?
            .map(|header| header.compute_hash()))
    }

    /// Checks a fork proof, whoever built it, and records its verdict. A proof that does not hold
    /// has no effect.
    pub(super) fn judge_fork(
        self: &Arc<Self>,
        batch: &mut LedgerBatch<'_>,
        realm: RealmId,
        proof: &[CertifiedHeaders; 2],
    ) -> Result<()> {
        let [Some(first), Some(second)] =
            proof.each_ref().map(|chain| self.verify_chain(&realm, chain))
        else {
            return Ok(());
        };
        let commit_number = first.get_last_number().min(second.get_last_number());
        if first
            .get_hash(commit_number)
            .zip(second.get_hash(commit_number))
            .is_none_or(|(left, right)| left == right)
        {
            return Ok(());
        }
        let (verdict, current) = match (first.can_stop_realm, second.can_stop_realm) {
            (true, true) => (Verdict::Quarantined, &second),
            (true, false) => (self.judge_divergence(&realm, &first)?, &first),
            (false, true) => (self.judge_divergence(&realm, &second)?, &second),
            (false, false) => return Ok(()),
        };
        let incident = Incident {
            verdict,
            commit_number,
            reason: format!(
                "the station certified two different commits at number {commit_number}"
            ),
            station: current.certifier.organization,
            key_epoch: current.certifier.key_epoch,
            proof: Some(Arc::new(MisbehaviourProof::Fork(proof.clone()))),
        };
        self.record_incident(batch, realm, incident)
    }

    fn judge_divergence(&self, realm: &RealmId, current: &VerifiedChain) -> Result<Verdict> {
        let number = current.get_last_number().min(self.get_next_number(realm).saturating_sub(1));
        let hashes = self.read_commit_hash(realm, number)?.zip(current.get_hash(number));
        let is_diverged = hashes.is_some_and(|(applied, certified)| applied != certified);
        Ok(if is_diverged { Verdict::Diverged } else { Verdict::MemberDiverged })
    }

    fn verify_chain(&self, realm: &RealmId, chain: &CertifiedHeaders) -> Option<VerifiedChain> {
        let (first, last) = (chain.headers.first()?, chain.headers.last()?);
        let mut hashes = vec![first.previous_hash];
        for (offset, header) in (0..).zip(&chain.headers) {
            let expected = (*realm, first.number.checked_add(offset)?, hashes[offset as usize]);
            ((header.realm, header.number, header.previous_hash) == expected).then_some(())?;
            hashes.push(header.compute_hash());
        }
        self.load_local_evidence(&chain.certificate.station_certificate).ok()?;
        let verifier = Verifier::new(&self.evidence_cache, SignaturePolicy::Verify);
        let certifier = verifier.verify_certificate(*hashes.last()?, &chain.certificate).ok()?;
        let is_in_current_tenure = self.ledgers.mirror.read_state(realm, |state| {
            let head_number = state.get_head()?.header.number;
            let (tenure_start, _) =
                state.list_tenures().iter().rfind(|(start, _)| *start <= head_number)?;
            (state.find_station_at(last.number) == Some(certifier.organization))
                .then_some(last.number >= *tenure_start)
        })??;
        if first.number == 0 {
            hashes.remove(0);
        }
        let can_stop_realm = is_in_current_tenure && !self.key_epochs.is_retired(&certifier);
        Some(VerifiedChain {
            certifier,
            first_number: first.number.saturating_sub(1),
            hashes,
            can_stop_realm,
        })
    }
}
