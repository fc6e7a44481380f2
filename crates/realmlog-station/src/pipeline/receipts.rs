//! Turns the verdicts of an applied proposal into outcomes. Only applied commits are signed.

use std::cell::LazyCell;
use std::sync::Arc;

use foldhash::HashMap;
use realmlog_core::{VerifiedCommit, VerifiedEntry, is_bug_planted};
use realmlog_crypto::prefetch_value;
use realmlog_engine::sequencer::{
    Answers, EventKey, Job, Lookup, ProposalReceipts, Slot, build_overtaken_rejection,
    convert_to_outcome,
};
use realmlog_ledger::{Ledger, LedgerError};
use realmlog_protocol::{
    CommitCertificate, Cursor, ErrorCode, Hash, Outcome, RealmId, Receipt, ReceiptBuilder,
    Rejection, Timestamp, find_fence_token, reject, require,
};

use super::Input;
use super::former_members::{is_own_commit, refuse_former_member};
use super::local_rules::is_basis_superseded;
use super::sequencing::record_committed_growth;
use super::stage_output::StageOutput;
use crate::errors::{convert_ledger_error, make_retryable};
use crate::machine::{Applied, EntryPosition};
use crate::node::Node;

/// Commits under one signature. A receipt is not stored, so its path may be longer than an entry's.
const MAX_RECEIPT_LEAVES: usize = 64;

/// The receipts of one cycle, which share signatures.
#[derive(Default)]
struct ReceiptBatch {
    commit_hashes: Vec<Hash>,
    builders: Vec<ReceiptBuilder>,
    /// The index in `builders` of each commit that was read from disk.
    earlier_commits: HashMap<(RealmId, u64), usize>,
    slots: Vec<(ReceiptSource, Slot)>,
}

enum ReceiptSource {
    Position(EntryPosition),
    /// From the sequencer's memory, and already signed.
    Retained(Box<Receipt>),
}

/// The events that wait for one proposal.
pub(super) struct WaitingEvents {
    /// One item for each entry of the proposal.
    pub slots: Vec<(EventKey, Slot)>,
    pub lookups: Vec<Job<Lookup>>,
    /// The entries that can only be judged once the proposal is applied, and those behind them.
    pub dependent_jobs: Vec<Job<VerifiedEntry>>,
}

impl WaitingEvents {
    /// Returns the `dependent_jobs` that may be proposed, given the `verdicts` on `slots`. One behind
    /// an entry of its batch and realm that may be sent again becomes a lookup with that entry's verdict.
    pub fn take_dependent_jobs<'a>(
        &mut self,
        verdicts: impl Iterator<Item = &'a Result<EntryPosition, Rejection>>,
    ) -> Vec<Job<VerifiedEntry>> {
        let dependent_jobs = std::mem::take(&mut self.dependent_jobs);
        if dependent_jobs.is_empty() {
            return dependent_jobs;
        }
        let mut rejections = HashMap::default();
        for ((key, slot), verdict) in self.slots.iter().zip(verdicts) {
            if let Err(rejection) = verdict
                && may_be_repeated(rejection.code)
            {
                rejections.insert((slot.get_batch_id(), key.realm), rejection);
            }
        }
        let mut remaining_jobs = Vec::new();
        for job in dependent_jobs {
            match rejections.get(&(job.slot.get_batch_id(), job.item.get_event().realm)) {
                None => remaining_jobs.push(job),
                Some(&rejection) => self
                    .lookups
                    .push(job.map_item(|entry| Lookup::from_entry(&entry, rejection.clone()))),
            }
        }
        remaining_jobs
    }
}

/// Returns whether the end of a transfer, or a new admission, lets the same bytes pass after this verdict.
pub(super) fn may_be_repeated(code: ErrorCode) -> bool {
    matches!(code, ErrorCode::WrongStation | ErrorCode::UnknownRealm | ErrorCode::RetiredKeyEpoch)
}

/// Removes the retained receipts from `lookups` unless the station's current key has signed them.
pub(super) fn discard_outdated_receipts(
    node: &Node,
    lookups: &mut [Job<Lookup>],
    output: &mut StageOutput,
) {
    let certificate_id =
        LazyCell::new(|| node.read_state().control.get_checkpoint().station_certificate);
    let is_outdated = |it: &mut Arc<ProposalReceipts>| !it.has_certificate(&certificate_id);
    if lookups.iter_mut().filter_map(|job| job.item.receipts.take_if(is_outdated)).count() > 0 {
        output.push_input(Input::ReceiptsOutdated);
    }
}

/// With `keeps_receipts`, returns the receipts of the proposal's commits.
pub(super) fn answer_events(
    node: &Node,
    result: Result<Applied, Rejection>,
    WaitingEvents { slots, mut lookups, .. }: WaitingEvents,
    keeps_receipts: bool,
    answers: &mut Answers,
) -> Option<ProposalReceipts> {
    let applied = match result {
        Ok(applied) => applied,
        Err(rejection) => {
            slots.into_iter().for_each(|(_, slot)| answers.reject_slot(slot, rejection.clone()));
            answers.reject_jobs(lookups, &rejection);
            return None;
        }
    };
    record_committed_growth(node, &applied);
    let mut receipts = ReceiptBatch::default();
    receipts.slots.reserve(slots.len());
    applied.commits.iter().for_each(|commit| prefetch_value(&**commit));
    let commits = applied.commits.iter().map(|applied_commit| &applied_commit.commit);
    commits.clone().for_each(|commit| prefetch_value(commit.get_entries()));
    receipts.commit_hashes.extend(commits.clone().map(VerifiedCommit::get_hash));
    receipts.builders = VerifiedCommit::create_receipt_builders(commits.clone());
    for ((key, slot), verdict) in slots.into_iter().zip(applied.entry_verdicts) {
        match verdict {
            Ok(position) => receipts.slots.push((ReceiptSource::Position(position), slot)),
            Err(rejection) => {
                lookups.push(Job { item: Lookup::new(key, rejection), body: None, slot })
            }
        }
    }
    let judge =
        |Lookup { key, rejection, .. }| judge_absent_event(node, &key, rejection, applied.time);
    receipts.answer_lookups(node, lookups, judge, answers);
    let certificates = receipts.send_receipts(node, answers).filter(|_| keeps_receipts)?;
    let event_ids =
        commits.map(|commit| commit.get_entries().iter().map(VerifiedEntry::get_event_id));
    Some(ProposalReceipts::new(receipts.builders, certificates, event_ids))
}

/// Answers `lookups` when no proposal can be made: with a receipt, as overtaken, or as `unknown` with
/// `failure`.
pub(super) fn answer_without_proposal(
    node: &Node,
    lookups: Vec<Job<Lookup>>,
    failure: &Rejection,
    answers: &mut Answers,
) {
    let mut receipts = ReceiptBatch::default();
    let overtaken = build_overtaken_rejection();
    let judge = |Lookup { key, rejection, .. }| match rejection == overtaken {
        // The log has decided it. No station time is agreed, and at time 0 no deadline has passed.
        true => judge_absent_event(node, &key, rejection, 0),
        false => Outcome::Unknown(failure.clone()),
    };
    receipts.answer_lookups(node, lookups, judge, answers);
    receipts.send_receipts(node, answers);
}

/// Returns the outcome of an event that is not in the governed ledger at station time `time`.
fn judge_absent_event(
    node: &Node,
    key: &EventKey,
    rejection: Rejection,
    time: Timestamp,
) -> Outcome {
    let (realm, ledger) = (key.realm, &node.ledgers.governed);
    let build_retry = |reason: &str| Outcome::Unknown(reject!(StationUnavailable, "{reason}"));
    if let Err(incomplete) = node.read_state().check_realm_complete(ledger, &realm) {
        return Outcome::Unknown(incomplete);
    }
    let station_and_expiry = ledger.read_partial_state_with_history(&realm, |state, history| {
        (
            state.get_settings().map(|settings| settings.station),
            state.find_expiry(&key.basis, key.not_after, time, history),
        )
    });
    match (station_and_expiry, rejection.code) {
        (Ok((Some(station), _)), _) if station != node.organization => {
            build_retry(&format!("realm {realm} has moved to organization {station}"))
        }
        (Ok((_, Some(expiry))), _) => Outcome::Expired(expiry),
        (Ok(_), ErrorCode::StaleBasis)
            if find_fence_token(&rejection).is_some()
                || is_basis_superseded(ledger, &realm, key.basis.commit_number) =>
        {
            Outcome::Expired(rejection)
        }
        // A transfer that waits for its copy. This submission has ended, so a later refusal is final.
        (Ok(_), ErrorCode::ReplicaBehind) => Outcome::Refused(rejection),
        (Ok(_), code) if may_be_repeated(code) => build_retry(&rejection.message),
        (_, ErrorCode::RetiredKeyEpoch) => build_retry(&rejection.message),
        (Err(_), _) if node.ledgers.mirror.get_head(&realm).is_some() => {
            build_retry(&format!("this organization is not yet the station of realm {realm}"))
        }
        (Err(LedgerError::UnknownRealm(_)), ErrorCode::EventExpired) => Outcome::Expired(rejection),
        (Ok(_) | Err(LedgerError::UnknownRealm(_)), _) => convert_to_outcome(rejection),
        (Err(error), _) => Outcome::Unknown(reject!(StorageUnavailable, "{error}")),
    }
}

impl ReceiptBatch {
    /// Adds the receipts of those `lookups` that are in the log. `judge_absent` answers the others.
    fn answer_lookups(
        &mut self,
        node: &Node,
        lookups: Vec<Job<Lookup>>,
        judge_absent: impl Fn(Lookup) -> Outcome,
        answers: &mut Answers,
    ) {
        let mut repeated_events = Vec::<(Slot, Rejection)>::new();
        for Job { item: lookup, slot, .. } in lookups {
            if let Some(receipts) = &lookup.receipts
                && let Some(receipt) = receipts.build_receipt(&lookup.key.event_id)
            {
                node.counters.originals_found.add(1);
                node.counters.receipts_reused.add(1);
                self.slots.push((ReceiptSource::Retained(Box::new(receipt)), slot));
                continue;
            }
            // Both verdicts precede the search, so that no copy can commit between the two.
            let (key, mut outcome_if_absent) = (lookup.key, judge_absent(lookup));
            let mut ledger = &node.ledgers.governed;
            if let (Outcome::Unknown(_), Some(peer)) = (&outcome_if_absent, slot.get_signer_peer())
                && let Some(verdict) =
                    refuse_former_member(node, peer, &key.realm, key.basis.commit_number)
            {
                (ledger, outcome_if_absent) = (&node.ledgers.mirror, Outcome::Refused(verdict));
            }
            let outcome = match self.find_original(node, ledger, &key) {
                Ok(Some(position)) => {
                    self.slots.push((ReceiptSource::Position(position), slot));
                    continue;
                }
                Ok(None) => node
                    .require_intact_ledger()
                    .map_or_else(Outcome::Unknown, |()| outcome_if_absent),
                Err(failure) => Outcome::Unknown(make_retryable(failure)),
            };
            let is_covered =
                repeated_events.last().is_some_and(|(last, _)| slot.follows_in_batch(last));
            match outcome {
                Outcome::Unknown(rejection)
                    if key.has_precondition
                        && !is_covered
                        && !is_bug_planted("repeat_without_successors") =>
                {
                    repeated_events.push((slot, rejection))
                }
                outcome => answers.add_outcome(slot, outcome),
            }
        }
        // Only events without a receipt are sent again, and such an event needs its successors with it.
        for (repeated, rejection) in repeated_events {
            for (_, slot) in self.slots.extract_if(.., |(_, slot)| slot.follows_in_batch(&repeated))
            {
                answers.add_outcome(slot, Outcome::Unknown(rejection.clone()));
            }
            answers.add_outcome(repeated, Outcome::Unknown(rejection));
        }
    }

    fn find_original(
        &mut self,
        node: &Node,
        ledger: &Arc<Ledger>,
        key: &EventKey,
    ) -> Result<Option<EntryPosition>, Rejection> {
        let is_mirror = !Arc::ptr_eq(ledger, &node.ledgers.governed);
        if !is_mirror && ledger.get_head(&key.realm).is_none() {
            return Ok(None);
        }
        let cursor = match key.event_id.0 == key.realm.0 {
            true => Some(Cursor::default()),
            false => ledger
                .find_event_after(&key.realm, &key.event_id, key.basis.commit_number)
                .map_err(convert_ledger_error)?,
        };
        // A mirror can be removed at any time, and then finds nothing.
        require!(
            !is_mirror
                || is_own_commit(
                    node,
                    &key.realm,
                    cursor.map_or(key.basis.commit_number, |cursor| cursor.commit_number)
                ),
            StationUnavailable,
            "realm {} has moved to another station",
            key.realm
        );
        let Some(Cursor { commit_number, entry_index }) = cursor else { return Ok(None) };
        let commit_index = match self.earlier_commits.get(&(key.realm, commit_number)) {
            Some(commit_index) => *commit_index,
            None => self.load_commit(ledger, key.realm, commit_number)?,
        };
        node.counters.originals_found.add(1);
        Ok(Some(EntryPosition { commit_index, entry_index }))
    }

    fn load_commit(
        &mut self,
        ledger: &Ledger,
        realm: RealmId,
        commit_number: u64,
    ) -> Result<usize, Rejection> {
        let stored = ledger
            .read_commit_without_bodies(&realm, commit_number)
            .map_err(convert_ledger_error)?;
        let stored = stored.ok_or_else(|| {
            reject!(StorageUnavailable, "commit {commit_number} of realm {realm} is not readable")
        })?;
        let commit_index = self.builders.len();
        self.builders.push(stored.to_receipt_builder());
        self.commit_hashes.push(stored.header.compute_hash());
        self.earlier_commits.insert((realm, commit_number), commit_index);
        Ok(commit_index)
    }

    /// Returns the certificate of each commit, if this node may sign.
    fn send_receipts(
        &mut self,
        node: &Node,
        answers: &mut Answers,
    ) -> Option<Vec<CommitCertificate>> {
        let certificates = node.sign_in_batches(&self.commit_hashes, MAX_RECEIPT_LEAVES);
        answers.reserve(self.slots.len());
        for (source, slot) in self.slots.drain(..) {
            let outcome = match (&certificates, source) {
                (Ok(_), ReceiptSource::Retained(receipt)) => Outcome::Committed(receipt),
                (Ok(certificates), ReceiptSource::Position(position)) => {
                    let EntryPosition { commit_index, entry_index } = position;
                    let certificate = certificates[commit_index].clone();
                    let receipt =
                        self.builders[commit_index].build_receipt(entry_index, certificate);
                    Outcome::Committed(Box::new(receipt))
                }
                (Err(rejection), _) => {
                    Outcome::Unknown(reject!(StationUnavailable, "{}", rejection.message))
                }
            };
            answers.add_outcome(slot, outcome);
        }
        certificates.ok()
    }
}
