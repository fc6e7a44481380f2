//! Stage 1 for certified runs: the hash chain, the certificate and every entry.

use std::{ops::Range, sync::Arc};

use realmlog_protocol::{
    Action, BatchSignature, CertifiedRun, Commit, CommitCertificate, CommitHeader, CommitRun,
    EvidenceId, Handoff, Hash, Rejection, reject,
};
use smallvec::SmallVec;

use super::{
    Unverified, VerifiedCommit, VerifiedEntry, Verifier,
    commit_hashes::{CommitHashes, hash_commits},
    entries::{EntrySlots, ResolvedEntry},
    events::UNUSED_SLOT,
    unverified_run::{EarlierAttempt, UnverifiedRun},
    verified::BoxedEntry,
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
    pub original: Option<Arc<CertifiedRun>>,
    /// The entries of the input whose signatures [`Verifier::verify_runs_except`] has skipped.
    pub known_entry_count: usize,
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

    /// Removes the commits from the last valid handoff on, and returns them as a run of their own.
    /// That handoff becomes this run's certificate, so it is kept even if the later commits fail.
    pub fn split_off_last_tenure(&mut self) -> Option<Self> {
        let index = self.commits.iter().rposition(|commit| commit.handoff_certifier.is_some());
        let index = index.filter(|index| *index > 0)?;
        let first = &self.commits[index];
        let (handoff, certifier) = (first.get_handoff()?.clone(), first.handoff_certifier.clone()?);
        Some(Self {
            commits: self.commits.split_off(index),
            certificate: std::mem::replace(&mut self.certificate, handoff),
            certifier: std::mem::replace(&mut self.certifier, certifier),
            original: self.original.clone(),
            known_entry_count: 0,
        })
    }

    /// Returns whether a commit other than the last holds a transfer. Its certificate, without which
    /// the next station cannot begin, would then not be kept.
    pub fn continues_after_transfer(&self) -> bool {
        let is_transfer =
            |entry: &VerifiedEntry| matches!(entry.get_event().action, Action::RealmTransfer(_));
        let mut earlier_commits = self.commits.iter().rev().skip(1);
        earlier_commits
            .any(|commit| commit.has_authority_change() && commit.entries.iter().any(is_transfer))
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

/// What is known about a run before any signature is verified.
struct ResolvedRun {
    /// Indexes into the commits of all runs.
    commit_range: Range<usize>,
    /// Indexes into the entries of all runs.
    entry_range: Range<usize>,
    /// One item per commit whose handoff has a certificate.
    handoff_certifiers: Vec<Option<Arc<VerifiedStation>>>,
    missing_ids: Vec<EvidenceId>,
    known_entry_count: usize,
}

/// The runs of one call, with their commits and entries in flat vectors.
struct ResolvedBatch {
    runs: Vec<ResolvedRun>,
    commits: Vec<CommitHashes>,
    entries: Vec<ResolvedEntry>,
}

/// The signatures of a [`ResolvedBatch`].
struct BatchSignatures {
    certificate_slots: Vec<SignatureSlot>,
    entry_slots: Vec<EntrySlots>,
    results: SignatureResults,
}

type Certifier = Result<Arc<VerifiedStation>, CheckError>;
type RunResult<Input> = Result<VerifiedRun, Box<Unverified<Input, RunError>>>;

impl Verifier<'_> {
    /// Verifies runs of any realms and returns one result per run, in order.
    pub fn verify_runs(&self, inputs: Vec<CertifiedRun>) -> Vec<RunResult<CertifiedRun>> {
        let inputs = inputs.into_iter().map(UnverifiedRun::from).collect();
        let results = self.verify_runs_except(inputs, |_, _, _| false).into_iter();
        let unwrap_input = |unverified: Box<Unverified<UnverifiedRun, _>>| {
            Box::new(Unverified { input: unverified.input.certified, error: unverified.error })
        };
        results.map(|result| result.map_err(unwrap_input)).collect()
    }

    /// Like [`Self::verify_runs`], but skips the entries' signatures of each commit whose run index,
    /// number and hash satisfy `is_known`. That hash must have passed without a defect before.
    ///
    /// A run that lacks evidence keeps its hashes, which a later call with only that run reuses.
    pub fn verify_runs_except(
        &self,
        mut inputs: Vec<UnverifiedRun>,
        is_known: impl Fn(usize, u64, &Hash) -> bool,
    ) -> Vec<RunResult<UnverifiedRun>> {
        let earlier = match inputs.as_mut_slice() {
            [input] => input.attempt.take().filter(|attempt| attempt.policy == self.policy),
            _ => None,
        };
        let runs = Vec::from_iter(inputs.iter().map(|input| &input.run));
        let mut batch = self.resolve_runs(&runs, earlier);
        batch.mark_known_entries(&inputs, is_known);
        let get_certifier = |input: &UnverifiedRun| {
            self.evidence.get_station(&input.certificate.station_certificate)
        };
        let certifiers: Vec<_> = inputs.iter().map(get_certifier).collect();
        let BatchSignatures { certificate_slots, entry_slots, results } =
            self.verify_signatures(&inputs, &batch, &certifiers);

        let mut entries = batch.entries.into_iter().zip(entry_slots.iter().copied());
        let mut verdicts = Vec::with_capacity(inputs.len());
        let certificates = certifiers.into_iter().zip(certificate_slots);
        for ((UnverifiedRun { certified: input, .. }, mut run), (certifier, slot)) in
            inputs.into_iter().zip(batch.runs).zip(certificates)
        {
            let missing_ids = std::mem::take(&mut run.missing_ids);
            verdicts.push(
                match check_certificate(certifier, results.is_valid(slot), missing_ids) {
                    Ok(certifier) => {
                        let slots = entry_slots[run.entry_range.clone()].as_flattened();
                        let has_defect = !slots.iter().all(|slot| results.is_valid(*slot));
                        let known_entry_count = run.known_entry_count;
                        let original = has_defect.then(|| Arc::new(input.clone()));
                        let mut commits =
                            run.into_commits(input.run, &batch.commits, &mut entries, &results);
                        assign_certifiers(&mut commits, &certifier);
                        Ok(VerifiedRun {
                            commits,
                            certificate: input.certificate,
                            certifier,
                            original,
                            known_entry_count,
                        })
                    }
                    Err(error) => {
                        let entries = entries.by_ref().take(run.entry_range.len());
                        let attempt = Some(Box::new(EarlierAttempt {
                            policy: self.policy,
                            commits: batch.commits[run.commit_range].to_vec(),
                            entries: entries.map(|(entry, _)| entry).collect(),
                        }));
                        let input = UnverifiedRun { certified: input, attempt };
                        Err(Box::new(Unverified { input, error }))
                    }
                },
            );
        }
        verdicts
    }

    /// Rebuilds the commits of a run that this node has applied before and read from its own disk.
    ///
    /// No signature or certificate is verified. The error lists the missing evidence.
    pub fn restore_run(
        evidence: &EvidenceCache,
        input: CommitRun,
    ) -> Result<Vec<VerifiedCommit>, Unverified<CommitRun, Vec<EvidenceId>>> {
        let ResolvedBatch { mut runs, commits, entries } =
            Verifier::new(evidence, SignaturePolicy::Trusted).resolve_runs(&[&input], None);
        let run = runs.swap_remove(0);
        if !run.missing_ids.is_empty() {
            return Err(Unverified { input, error: run.missing_ids });
        }
        let (mut signatures, mut slots) =
            (SignatureBatch::with_capacity(SignaturePolicy::Trusted, 0), Vec::new());
        queue_entries(&input, &entries, &mut signatures, &mut slots);
        let results = signatures.verify();
        Ok(run.into_commits(input, &commits, &mut entries.into_iter().zip(slots), &results))
    }

    /// `earlier` must be an attempt on exactly `inputs`.
    fn resolve_runs(
        &self,
        inputs: &[&CommitRun],
        earlier: Option<Box<EarlierAttempt>>,
    ) -> ResolvedBatch {
        let mut entries = Vec::with_capacity(inputs.iter().map(|run| run.commits.len()).sum());
        let (mut runs, mut commit_range) = (Vec::with_capacity(inputs.len()), 0..0);
        for input in inputs {
            let first_entry_index = entries.len();
            for commit in &input.commits {
                entries.extend(commit.entries.iter().map(|entry| (entry, Some(&input.realm))));
            }
            commit_range = commit_range.end..commit_range.end + input.commits.len();
            runs.push(ResolvedRun {
                commit_range: commit_range.clone(),
                entry_range: first_entry_index..entries.len(),
                handoff_certifiers: Vec::new(),
                missing_ids: Vec::new(),
                known_entry_count: 0,
            });
        }
        let (commits, entries) = match earlier {
            Some(mut earlier) => {
                self.resolve_entries_again(&entries, &mut earlier.entries);
                (earlier.commits, earlier.entries)
            }
            None => {
                let entries = self.resolve_entries(&entries);
                (hash_commits(inputs, &entries), entries)
            }
        };
        for (run, input) in runs.iter_mut().zip(inputs) {
            self.resolve_handoffs(run, input, &commits);
            let errors =
                entries[run.entry_range.clone()].iter().flat_map(ResolvedEntry::list_errors);
            errors.for_each(|error| run.missing_ids.extend(get_missing_id(error)));
            run.missing_ids.sort_unstable();
            run.missing_ids.dedup();
        }
        ResolvedBatch { runs, commits, entries }
    }

    fn resolve_handoffs(
        &self,
        run: &mut ResolvedRun,
        input: &CommitRun,
        all_hashes: &[CommitHashes],
    ) {
        let mut previous_hash = &input.previous_hash;
        for (commit, hashes) in input.commits.iter().zip(&all_hashes[run.commit_range.clone()]) {
            if let Some(handoff) = commit.get_handoff_certificate() {
                let certifier = self.verify_certificate(*previous_hash, handoff);
                run.missing_ids.extend(certifier.as_ref().err().and_then(get_missing_id));
                run.handoff_certifiers.push(certifier.ok());
            }
            previous_hash = &hashes.commit_hash;
        }
    }

    fn verify_signatures(
        &self,
        inputs: &[UnverifiedRun],
        batch: &ResolvedBatch,
        certifiers: &[Certifier],
    ) -> BatchSignatures {
        let mut signatures =
            SignatureBatch::with_capacity(self.policy, batch.entries.len() + inputs.len());
        let mut certificate_slots = vec![UNUSED_SLOT; inputs.len()];
        let mut entry_slots = Vec::with_capacity(batch.entries.len());
        let messages = self.compute_certificate_messages(inputs, batch);
        for (index, (input, run)) in inputs.iter().zip(&batch.runs).enumerate() {
            if let Ok(certifier) = &certifiers[index]
                && !run.commit_range.is_empty()
            {
                certificate_slots[index] = signatures.add_batch_signature(
                    &certifier.station_key,
                    messages[index],
                    &input.certificate.batch,
                );
                if run.missing_ids.is_empty() {
                    let entries = &batch.entries[run.entry_range.clone()];
                    queue_entries(&input.run, entries, &mut signatures, &mut entry_slots);
                }
            }
            entry_slots.resize(run.entry_range.end, [UNUSED_SLOT; 2]);
        }
        BatchSignatures { certificate_slots, entry_slots, results: signatures.verify() }
    }

    fn compute_certificate_messages(
        &self,
        inputs: &[UnverifiedRun],
        batch: &ResolvedBatch,
    ) -> Vec<Option<Hash>> {
        if self.policy == SignaturePolicy::Trusted {
            return vec![None; inputs.len()];
        }
        let last_hashes = batch.runs.iter().map(|run| {
            batch.commits[run.commit_range.clone()]
                .last()
                .map_or(&Hash::ZERO, |last| &last.commit_hash)
        });
        BatchSignature::compute_messages(
            inputs.iter().map(|input| &input.certificate.batch).zip(last_hashes),
        )
    }
}

impl ResolvedBatch {
    fn mark_known_entries(
        &mut self,
        inputs: &[UnverifiedRun],
        is_known: impl Fn(usize, u64, &Hash) -> bool,
    ) {
        for (index, (input, run)) in inputs.iter().zip(&mut self.runs).enumerate() {
            let (mut number, mut start) = (input.run.first_number, run.entry_range.start);
            let all_hashes = &self.commits[run.commit_range.clone()];
            for (commit, hashes) in input.run.commits.iter().zip(all_hashes) {
                let entries = &mut self.entries[start..start + commit.entries.len()];
                if is_known(index, number, &hashes.commit_hash) {
                    entries.iter_mut().for_each(|entry| entry.has_known_signatures = true);
                    run.known_entry_count += entries.len();
                }
                (number, start) = (number.saturating_add(1), start + entries.len());
            }
        }
    }
}

impl ResolvedRun {
    /// Takes one item of `entries` per entry of `input`. The commits have no certifier yet.
    fn into_commits(
        self,
        input: CommitRun,
        all_hashes: &[CommitHashes],
        entries: &mut impl Iterator<Item = (ResolvedEntry, EntrySlots)>,
        results: &SignatureResults,
    ) -> Vec<VerifiedCommit> {
        let CommitRun { realm, first_number: mut number, mut previous_hash, .. } = input;
        let mut handoff_certifiers = self.handoff_certifiers.into_iter();
        let mut commits = Vec::with_capacity(input.commits.len());
        for (source, hashes) in input.commits.into_iter().zip(&all_hashes[self.commit_range]) {
            let Commit { timestamp, state_digest, handoff, .. } = source;
            let CommitHashes { entries_hash, commit_hash: hash } = *hashes;
            let commit = commits.push_mut(VerifiedCommit {
                header: CommitHeader {
                    realm,
                    number,
                    previous_hash,
                    timestamp,
                    entries_hash,
                    state_digest,
                },
                hash,
                certifier: None,
                handoff_certifier: (handoff.as_deref().and_then(Handoff::get_certificate))
                    .and_then(|_| handoff_certifiers.next()?),
                handoff,
                genesis: None,
                entries: SmallVec::new(),
                defect: None,
                entry_count: source.entries.len(),
            });
            commit.entries.reserve_exact(commit.entry_count);
            let mut add_entry = |entry| {
                let (resolved, slots) = entries.next().expect("every entry is resolved");
                commit.add_entry(entry, resolved, slots, results);
            };
            match BoxedEntry::try_from(source.entries) {
                Ok(entry) => add_entry(entry),
                Err(all) => all.into_iter().for_each(|entry| add_entry(Box::new([entry]))),
            }
            (number, previous_hash) = (number.saturating_add(1), hash);
        }
        commits
    }
}

impl VerifiedCommit {
    /// Adds the next entry, unless it or an earlier one has failed.
    fn add_entry(
        &mut self,
        entry: BoxedEntry,
        resolved: ResolvedEntry,
        slots: EntrySlots,
        results: &SignatureResults,
    ) {
        if self.defect.is_some() {
            return;
        }
        let (event_id, _) = resolved.get_hashes();
        if self.entries.is_empty()
            && event_id.0 == self.header.realm.0
            && let Action::RealmCreate(genesis) = &entry[0].event.action
        {
            self.genesis = Some(genesis.clone());
        }
        match resolved.conclude(entry, slots, results) {
            Ok(entry) => self.entries.push(entry),
            Err(unverified) => match unverified.error {
                CheckError::Invalid(rejection) => self.defect = Some(Box::new(rejection)),
                CheckError::Pending(pending) => unreachable!("a concluded run has {pending:?}"),
            },
        }
    }
}

fn queue_entries<'a>(
    run: &'a CommitRun,
    resolved: &'a [ResolvedEntry],
    signatures: &mut SignatureBatch<'a>,
    slots: &mut Vec<EntrySlots>,
) {
    for (entry, resolved) in run.commits.iter().flat_map(|commit| &commit.entries).zip(resolved) {
        slots.push(resolved.queue_signatures(entry, signatures));
    }
}

/// A certificate covers only its own tenure, and a handoff covers the tenure before it.
fn assign_certifiers<'a>(
    commits: &'a mut [VerifiedCommit],
    mut certifier: &'a Arc<VerifiedStation>,
) {
    for commit in commits.iter_mut().rev() {
        commit.certifier = Some(certifier.clone());
        certifier = commit.handoff_certifier.as_ref().unwrap_or(certifier);
    }
}

fn check_certificate(
    certifier: Certifier,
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

fn get_missing_id(error: &CheckError) -> Option<EvidenceId> {
    match error {
        CheckError::Pending(Pending::MissingEvidence(id)) => Some(*id),
        _ => None,
    }
}
