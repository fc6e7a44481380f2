//! Stage 1 for certified runs: the hash chain, the certificate and every entry.

use std::{iter::Zip, sync::Arc, vec::IntoIter};

use realmlog_protocol::{
    Action, CertifiedRun, CommitCertificate, CommitHeader, CommitRun, EntriesSummary, Entry,
    EvidenceId, Hash, Rejection, hash_entry, reject,
};

use super::{
    Unverified, VerifiedCommit, Verifier,
    entry_hashes::{EntryHashes, hash_entries},
    events::{EntrySlots, ResolvedEntry},
};
use crate::{
    CheckError, EvidenceCache, Pending, SignaturePolicy, VerifiedStation,
    signature_batch::{SignatureBatch, SignatureResults, SignatureSlot},
};

/// A run whose certificate holds. Pass its commits to [`crate::RealmState::apply_commit`].
#[derive(Debug)]
pub struct VerifiedRun {
    pub commits: Vec<VerifiedCommit>,
    pub certificate: CommitCertificate,
    /// The station that signed `certificate`.
    pub certifier: Arc<VerifiedStation>,
    /// The input, kept only if an entry failed stage 1, since `commits` then lacks some entries.
    pub original: Option<Box<CertifiedRun>>,
}

impl VerifiedRun {
    /// Returns a copy of the input, which is the proof if one of its commits is invalid.
    pub fn to_certified_run(&self) -> CertifiedRun {
        if let Some(original) = &self.original {
            return CertifiedRun::clone(original);
        }
        let CommitHeader { realm, number: first_number, previous_hash, .. } =
            self.commits[0].header;
        let commits = self.commits.iter().map(VerifiedCommit::to_commit).collect();
        CertifiedRun {
            run: CommitRun { realm, first_number, previous_hash, commits },
            certificate: self.certificate.clone(),
        }
    }
}

/// Why a run did not pass stage 1. Neither case convicts a station.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RunError {
    /// The certificate does not cover these bytes: the relay's fault.
    #[error(transparent)]
    Uncertified(Rejection),
    /// `ids` is sorted and distinct. Unless `is_certified`, it holds only the certificate's evidence.
    #[error("{} evidence objects are missing", ids.len())]
    MissingEvidence { ids: Vec<EvidenceId>, is_certified: bool },
}

struct ResolvedRun {
    /// Without entries and certifiers.
    commits: Vec<VerifiedCommit>,
    entries: Vec<ResolvedEntry>,

    missing_ids: Vec<EvidenceId>,
}

struct RunSlots {
    certificate: SignatureSlot,
    entries: Vec<EntrySlots>,
}

type RunResult = Result<VerifiedRun, Box<Unverified<CertifiedRun, RunError>>>;

impl Verifier<'_> {
    /// Verifies runs of any realms and returns one result per run, in order.
    pub fn verify_runs(&self, runs: Vec<CertifiedRun>) -> Vec<RunResult> {
        let mut hashes =
            hash_entries(runs.iter().flat_map(|input| list_entries(&input.run)), *self);
        let resolve = move |input: &CertifiedRun| {
            (
                self.resolve_run(&input.run, &mut hashes),
                self.evidence.get_station(&input.certificate.station_certificate),
            )
        };
        let resolved: Vec<_> = runs.iter().map(resolve).collect();
        let mut batch = SignatureBatch::new(self.policy);
        let mut slots = Vec::with_capacity(runs.len());
        for (input, (resolved, certifier)) in runs.iter().zip(&resolved) {
            slots.push(match (certifier, resolved.commits.last()) {
                (Ok(certifier), Some(last)) => RunSlots {
                    certificate: batch.add_batch_signature(
                        &certifier.station_key,
                        || input.certificate.batch.compute_message(last.hash),
                        &input.certificate.batch,
                    ),
                    entries: resolved.queue_signatures(&input.run, &mut batch),
                },
                _ => RunSlots { certificate: SignatureSlot::Decided(false), entries: Vec::new() },
            });
        }
        let results = batch.verify();
        let inputs = runs.into_iter().zip(resolved).zip(slots);
        inputs
            .map(|((run, (resolved, certifier)), slots)| {
                resolved.conclude(run, certifier, slots, &results)
            })
            .collect()
    }

    /// Rebuilds the commits of a run that this node has applied before and read from its own disk.
    ///
    /// No signature or certificate is verified. The error lists the missing evidence.
    pub fn restore_run(
        evidence: &EvidenceCache,
        run: CommitRun,
    ) -> Result<Vec<VerifiedCommit>, Unverified<CommitRun, Vec<EvidenceId>>> {
        let verifier = Verifier::new(evidence, SignaturePolicy::Trusted);
        let resolved = verifier.resolve_run(&run, hash_entries(list_entries(&run), verifier));
        if !resolved.missing_ids.is_empty() {
            return Err(Unverified { input: run, error: resolved.missing_ids });
        }
        let mut batch = SignatureBatch::new(SignaturePolicy::Trusted);
        let slots = resolved.queue_signatures(&run, &mut batch);
        let results = batch.verify();
        Ok(resolved.into_commits(run, slots, &results))
    }

    /// Takes one item of `hashes` per entry of `run`.
    fn resolve_run(
        &self,
        run: &CommitRun,
        mut hashes: impl Iterator<Item = EntryHashes>,
    ) -> ResolvedRun {
        let mut resolved = ResolvedRun {
            commits: Vec::with_capacity(run.commits.len()),
            entries: Vec::with_capacity(
                run.commits.iter().map(|commit| commit.entries.len()).sum(),
            ),

            missing_ids: Vec::new(),
        };
        let (mut number, mut previous_hash) = (run.first_number, run.previous_hash);

        for commit in &run.commits {
            let first_index = resolved.entries.len();
            let inputs = commit.entries.iter().zip(&mut hashes);
            resolved.entries.extend(
                inputs.map(|(entry, hashes)| self.resolve_entry(entry, hashes, Some(&run.realm))),
            );
            let entries = &resolved.entries[first_index..];

            let handoff = commit.handoff.as_deref();
            let handoff_certifier =
                handoff.map(|handoff| self.verify_certificate(previous_hash, handoff));
            let handoff_error = handoff_certifier.as_ref().and_then(|result| result.as_ref().err());
            let errors = entries.iter().flat_map(ResolvedEntry::list_errors).chain(handoff_error);
            resolved.missing_ids.extend(errors.filter_map(get_missing_id));

            let genesis = match commit.entries.first().map(|entry| &entry.event.action) {
                Some(Action::RealmCreate(genesis)) if entries[0].event_id.0 == run.realm.0 => {
                    Some(genesis.clone())
                }
                _ => None,
            };
            let header = CommitHeader {
                realm: run.realm,
                number,
                previous_hash,
                timestamp: commit.timestamp,
                entries_hash: compute_entries_hash(handoff, entries),
                state_digest: commit.state_digest,
            };
            (number, previous_hash) = (number.saturating_add(1), header.compute_hash());
            resolved.commits.push(VerifiedCommit {
                header,
                hash: previous_hash,
                certifier: None,
                handoff: commit.handoff.clone(),
                handoff_certifier: handoff_certifier.and_then(Result::ok),
                genesis,
                entries: Vec::with_capacity(entries.len()),
                defect: None,
                entry_count: entries.len(),
            });
        }
        resolved.missing_ids.sort_unstable();
        resolved.missing_ids.dedup();
        resolved
    }
}

impl ResolvedRun {
    fn queue_signatures<'a>(
        &'a self,
        run: &'a CommitRun,
        batch: &mut SignatureBatch<'a>,
    ) -> Vec<EntrySlots> {
        if !self.missing_ids.is_empty() {
            return Vec::new();
        }
        let mut slots = Vec::with_capacity(self.entries.len());
        let inputs = list_entries(run).zip(&self.entries);
        slots.extend(inputs.map(|(entry, resolved)| resolved.queue_signatures(entry, batch)));
        slots
    }

    fn conclude(
        mut self,
        input: CertifiedRun,
        certifier: Result<Arc<VerifiedStation>, CheckError>,
        slots: RunSlots,
        results: &SignatureResults,
    ) -> RunResult {
        let missing_ids = std::mem::take(&mut self.missing_ids);
        let certifier =
            match check_certificate(certifier, results.is_valid(slots.certificate), missing_ids) {
                Ok(certifier) => certifier,
                Err(error) => return Err(Box::new(Unverified { input, error })),
            };
        let has_defect = !slots.entries.iter().flatten().all(|slot| results.is_valid(*slot));
        let original = has_defect.then(|| Box::new(input.clone()));
        let mut commits = self.into_commits(input.run, slots.entries, results);

        // A certificate covers only its own tenure, and a handoff covers the tenure before it.
        let mut tenure_certifier = &certifier;
        for commit in commits.iter_mut().rev() {
            commit.certifier = Some(tenure_certifier.clone());
            tenure_certifier = commit.handoff_certifier.as_ref().unwrap_or(tenure_certifier);
        }
        Ok(VerifiedRun { commits, certificate: input.certificate, certifier, original })
    }

    fn into_commits(
        mut self,
        run: CommitRun,
        slots: Vec<EntrySlots>,
        results: &SignatureResults,
    ) -> Vec<VerifiedCommit> {
        let mut resolved_entries = self.entries.into_iter().zip(slots);
        for (commit, source) in self.commits.iter_mut().zip(run.commits) {
            move_entries(commit, source.entries, &mut resolved_entries, results);
        }
        self.commits
    }
}

fn check_certificate(
    certifier: Result<Arc<VerifiedStation>, CheckError>,
    is_signature_valid: bool,
    missing_ids: Vec<EvidenceId>,
) -> Result<Arc<VerifiedStation>, RunError> {
    match certifier {
        Err(CheckError::Invalid(rejection)) => Err(RunError::Uncertified(rejection)),
        Err(pending) => Err(RunError::MissingEvidence {
            ids: get_missing_id(&pending).into_iter().collect(),
            is_certified: false,
        }),
        Ok(certifier) if !is_signature_valid => Err(RunError::Uncertified(reject!(
            InvalidCertificate,
            "the run is not signed under station certificate {}",
            certifier.certificate_id
        ))),
        Ok(certifier) if missing_ids.is_empty() => Ok(certifier),
        Ok(_) => Err(RunError::MissingEvidence { ids: missing_ids, is_certified: true }),
    }
}

/// Moves `entries` into `commit` up to the first one that fails.
fn move_entries(
    commit: &mut VerifiedCommit,
    entries: Vec<Entry>,
    resolved_entries: &mut Zip<IntoIter<ResolvedEntry>, IntoIter<EntrySlots>>,
    results: &SignatureResults,
) {
    for (entry, (resolved, slots)) in entries.into_iter().zip(resolved_entries) {
        if commit.defect.is_some() {
            continue;
        }
        match resolved.conclude(entry, slots, results).map_err(|unverified| unverified.error) {
            Ok(entry) => commit.entries.push(entry),
            Err(CheckError::Invalid(rejection)) => commit.defect = Some(Box::new(rejection)),
            Err(CheckError::Pending(_)) => {
                unreachable!("a run with missing evidence is not concluded")
            }
        }
    }
}

fn compute_entries_hash(handoff: Option<&CommitCertificate>, entries: &[ResolvedEntry]) -> Hash {
    if let (None, [entry]) = (handoff, entries) {
        return entry.sole_entries_hash;
    }
    let entry_hashes: Vec<_> = (0..)
        .zip(entries)
        .map(|(index, entry)| hash_entry(index, &entry.event_id, &entry.attestation_hash))
        .collect();
    EntriesSummary::new(handoff, &entry_hashes).compute_hash()
}

fn list_entries(run: &CommitRun) -> impl Iterator<Item = &Entry> {
    run.commits.iter().flat_map(|commit| &commit.entries)
}

fn get_missing_id(error: &CheckError) -> Option<EvidenceId> {
    match error {
        CheckError::Pending(Pending::MissingEvidence(id)) => Some(*id),
        _ => None,
    }
}
