//! Two certified commits at one position: detection against the mirror, and the verdict.

use std::sync::Arc;

use realmlog_core::{SignaturePolicy, VerifiedStation, Verifier};
use realmlog_ledger::{HistoryRequest, Ledger, LedgerBatch};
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
    is_retired: bool,
}

impl VerifiedChain {
    fn get_last_number(&self) -> u64 {
        self.first_number + (self.hashes.len() as u64 - 1)
    }

    fn get_hash(&self, number: u64) -> Option<Hash> {
        self.hashes.get(usize::try_from(number.checked_sub(self.first_number)?).ok()?).copied()
    }
}

/// A proof whose `chains` differ at `commit_number`.
struct VerifiedFork<'a> {
    proof: &'a [CertifiedHeaders; 2],
    chains: [VerifiedChain; 2],
    commit_number: u64,
}

impl VerifiedFork<'_> {
    /// Returns the chain of a current key if a retired one has certified the other, as after a recovery.
    fn find_recovered_chain(&self) -> Option<&VerifiedChain> {
        let has_retired_chain = self.chains.iter().any(|chain| chain.is_retired);
        self.chains.iter().find(|chain| has_retired_chain && !chain.is_retired)
    }

    fn build_incident(&self, verdict: Verdict, current: &VerifiedChain) -> Incident {
        let commit_number = self.commit_number;
        Incident {
            verdict,
            commit_number,
            reason: format!(
                "the station certified two different commits at number {commit_number}"
            ),
            station: current.certifier.organization,
            key_epoch: current.certifier.key_epoch,
            proof: Some(Arc::new(MisbehaviourProof::Fork(self.proof.clone()))),
        }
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
        let Some(fork) = self.verify_fork(&self.ledgers.mirror, &realm, proof) else {
            return Ok(());
        };
        let [first, second] = &fork.chains;
        let (verdict, current) = match (first.can_stop_realm, second.can_stop_realm) {
            (true, true) => (Verdict::Quarantined, second),
            (true, false) => (self.judge_divergence(&realm, first)?, first),
            (false, true) => (self.judge_divergence(&realm, second)?, second),
            (false, false) => match fork.find_recovered_chain() {
                Some(current) => (Verdict::MemberDiverged, current),
                None => return Ok(()),
            },
        };
        self.record_incident(batch, realm, fork.build_incident(verdict, current))
    }

    /// Returns whether `proof` shows that a former station has forked the governed `realm`, and
    /// records it if so. The realm continues, because a former station cannot stop it.
    pub(super) fn judge_governed_fork(
        self: &Arc<Self>,
        realm: RealmId,
        proof: &[CertifiedHeaders; 2],
    ) -> Result<bool> {
        if let Some(fork) = self.verify_fork(&self.ledgers.governed, &realm, proof)
            && let Some(current) = fork.find_recovered_chain()
            && current.certifier.organization != self.organization
        {
            let incident = fork.build_incident(Verdict::MemberDiverged, current);
            let mut batch = self.ledgers.mirror.begin_batch();
            self.record_incident(&mut batch, realm, incident)?;
            batch.finish()?;
            return Ok(true);
        }
        Ok(false)
    }

    /// Checks `proof` against the tenures that `ledger` has for `realm`.
    fn verify_fork<'a>(
        &self,
        ledger: &Ledger,
        realm: &RealmId,
        proof: &'a [CertifiedHeaders; 2],
    ) -> Option<VerifiedFork<'a>> {
        let [first, second] = proof.each_ref().map(|chain| self.verify_chain(ledger, realm, chain));
        let (first, second) = (first?, second?);
        let commit_number = first.get_last_number().min(second.get_last_number());
        (first.get_hash(commit_number)? != second.get_hash(commit_number)?)
            .then_some(VerifiedFork { proof, chains: [first, second], commit_number })
    }

    fn judge_divergence(&self, realm: &RealmId, current: &VerifiedChain) -> Result<Verdict> {
        let number = current.get_last_number().min(self.get_next_number(realm).saturating_sub(1));
        let hashes = self.read_commit_hash(realm, number)?.zip(current.get_hash(number));
        // A branch that a transfer has taken from that station continues at the next one.
        let is_diverged = hashes.is_some_and(|(applied, certified)| applied != certified)
            && self.get_mirrored_station(realm) == Some(current.certifier.organization);
        Ok(if is_diverged { Verdict::Diverged } else { Verdict::MemberDiverged })
    }

    fn verify_chain(
        &self,
        ledger: &Ledger,
        realm: &RealmId,
        chain: &CertifiedHeaders,
    ) -> Option<VerifiedChain> {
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
        let is_current_station = ledger.read_partial_state(realm, |state| {
            let head_number = state.get_head()?.header.number;
            let (tenure_start, _) =
                state.list_tenures().iter().rfind(|(start, _)| *start <= head_number)?;
            // A station to which the realm has returned also answers for its earlier tenures.
            let is_next_station =
                state.find_station_at(head_number + 1) == Some(certifier.organization);
            (state.find_station_at(last.number) == Some(certifier.organization))
                .then_some(last.number >= *tenure_start || is_next_station)
        })??;
        if first.number == 0 {
            hashes.remove(0);
        }
        let is_retired = self.key_epochs.is_retired(&certifier);
        Some(VerifiedChain {
            certifier,
            first_number: first.number.saturating_sub(1),
            hashes,
            can_stop_realm: is_current_station && !is_retired,
            is_retired,
        })
    }
}
