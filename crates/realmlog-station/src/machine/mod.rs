//! The replicated state machine. Its state is a pure function of the Raft log: it depends on no
//! clock, mirror or configuration, and never waits.

mod annotations;
mod body_items;
mod commits;
mod control;
mod control_log;
mod entries;
mod entry_list;
mod generations;
mod grouping;
mod import;
mod incoming_copies;
mod key_fences;
mod last_admins;
mod openings;
mod proposal;
mod realm_marks;
mod records;
mod revoked_persons;
mod role_refusals;
mod signed_checkpoint;
mod snapshot_check;
mod state;
mod successions;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

pub(crate) use annotations::read_annotation_batch;
use bytes::Bytes;
pub(crate) use control_log::{ControlContent, read_control_commit};
pub(crate) use entry_list::{ProposalFormat, decode_parts};
pub(crate) use generations::{list_stored_generations, read_assumed_generation, read_generation};
pub(crate) use grouping::GroupedEntries;
pub(crate) use incoming_copies::IncomingCopy;
pub(crate) use openings::{
    Claim, Opening, OpeningUpdate, Openings, RealmPhase, read_halt_key_epoch,
    read_overruled_denials, read_unchecked_key_epoch,
};
pub(crate) use proposal::{
    Applied, Command, EntryPosition, EntryWithBody, Proposal, ProposalContext, list_entry_evidence,
};
pub(crate) use realm_marks::{ANY_REALM, MarkKind, RealmMark};
use realmlog_consensus::{
    CheckpointJob, CommittedProposal, Snapshot, SnapshotFile, StateMachine, StateMachineError,
};
use realmlog_core::CheckError;
use realmlog_ledger::{AppliedBatch, ExportedFile, Ledger, LedgerBatch, LedgerError, StoreError};
use realmlog_protocol::{
    AuthorityCheckpoint, EvidenceId, OrganizationId, Rejection, decode, encode, reject,
};
pub(crate) use records::{
    ArchiveStep, MAX_REPLACED_CHECKPOINTS, RecordKey, read_last_recovery, read_replaced_checkpoints,
};
pub(crate) use revoked_persons::{AddressKey, build_restoration, is_person_revoked};
pub(crate) use signed_checkpoint::SignedCheckpoint;
pub(crate) use state::{Recovery, RecoveryProgress, SharedState, StationState, compute_rank};
pub(crate) use successions::{
    ScheduledSuccession, SuccessionUpdate, has_succession_after, list_late_transfers,
    read_late_transfers, read_scheduled_generation, read_succession_headers,
};

use crate::counters::Counters;
use crate::generations::HeadLog;
use crate::read_gate::ReadGate;
use crate::workers::Workers;

/// Larger proposals take over 1 ms to apply, and leave the async threads.
const MAX_INLINE_BYTES: usize = 80 << 10;
/// Decoding a smaller proposal takes less time than passing it to another thread.
const MIN_HELPER_BYTES: usize = 32 << 10;

/// Why a proposal did not take its full effect.
enum Failure {
    /// Every replica reaches this verdict.
    Rejected(Rejection),
    /// This replica cannot continue.
    Fatal(StateMachineError),
}

impl From<Rejection> for Failure {
    fn from(rejection: Rejection) -> Self {
        Self::Rejected(rejection)
    }
}

impl From<LedgerError> for Failure {
    fn from(error: LedgerError) -> Self {
        Self::Fatal(convert_storage_error(error))
    }
}

impl From<CheckError> for Failure {
    fn from(error: CheckError) -> Self {
        match error {
            CheckError::Invalid(rejection) => rejection.into(),
            CheckError::Pending(pending) => LedgerError::from(pending).into(),
        }
    }
}

fn convert_storage_error(error: LedgerError) -> StateMachineError {
    match error {
        LedgerError::Store(StoreError::Io(error)) => error.into(),
        LedgerError::MissingEvidence(_) => StateMachineError::Corrupt(error.to_string()),
        _ if error.is_corruption() => StateMachineError::Corrupt(error.to_string()),
        _ => io::Error::other(error).into(),
    }
}

fn describe_missing_evidence(id: &EvidenceId) -> Failure {
    reject!(StationUnavailable, "evidence {id} is not in the station's replicated state").into()
}

#[derive(Clone)]
pub(crate) struct Machine {
    organization: OrganizationId,
    ledger: Arc<Ledger>,
    head_log: Arc<HeadLog>,
    read_gate: Arc<ReadGate>,
    shared: Arc<SharedState>,
    counters: Arc<Counters>,
    worker: Workers,
    /// On a follower, they decode the next proposals while one is applied.
    helpers: Option<Workers>,
    /// Set while the ledger is an empty replacement for a corrupt one.
    corruption: Option<String>,
}

impl Machine {
    /// Loads the state of the ledger's last checkpoint into `shared`.
    pub fn open(
        ledger: Arc<Ledger>,
        head_log: Arc<HeadLog>,
        read_gate: Arc<ReadGate>,
        shared: Arc<SharedState>,
        counters: Arc<Counters>,
        helpers: Option<Workers>,
        corruption: Option<String>,
    ) -> io::Result<Self> {
        let organization = shared.state.read().control.get_organization();
        let mut machine = Self {
            organization,
            ledger,
            head_log,
            read_gate,
            shared,
            counters,
            worker: Workers::new("station-apply", 1),
            helpers,
            corruption,
        };
        match machine.load_state() {
            Ok(()) => {}
            Err(StateMachineError::Io(error)) => return Err(error),
            Err(error) => machine.corruption = Some(error.to_string()),
        }
        Ok(machine)
    }

    fn load_state(&self) -> Result<(), StateMachineError> {
        let mut state = match self.ledger.get_checkpoint_blob().map_err(convert_storage_error)? {
            Some(blob) => {
                decode::<(Bytes, StationState)>(&blob)
                    .map_err(|rejection| StateMachineError::Corrupt(rejection.message))?
                    .1
            }
            None => StationState::new(self.organization),
        };
        self.load_checkpoint_evidence(&state.control.get_checkpoint())
            .map_err(convert_storage_error)?;
        let history = records::StoredRevocations(Arc::downgrade(&self.ledger));
        state.control.set_revocation_history(Arc::new(history));
        self.update_storage_format(&state).map_err(convert_storage_error)?;
        self.log_all_heads();
        self.load_scheduled_realms(&mut state);
        *self.shared.state.write() = state;
        self.log_revocation_count();
        self.shared.publish_changes();
        Ok(())
    }

    /// A sibling of an earlier release must be able to install this ledger's snapshot.
    fn update_storage_format(&self, state: &StationState) -> Result<(), LedgerError> {
        if state.has_machine_version(&self.ledger, StationState::RELEASE_0_4_VERSION)? {
            self.ledger.enable_revocation_segments();
            self.ledger.enable_redaction_body_erasure();
        }
        Ok(())
    }

    fn load_checkpoint_evidence(
        &self,
        checkpoint: &AuthorityCheckpoint,
    ) -> Result<(), LedgerError> {
        self.load_evidence(&checkpoint.station_certificate)?;
        self.load_evidence(&checkpoint.revocation_hash)
    }

    /// Brings an object that the governed ledger must hold into the cache.
    fn load_evidence(&self, id: &EvidenceId) -> Result<(), LedgerError> {
        match self.ledger.get_evidence_cache().contains(id) || self.ledger.load_evidence(id)? {
            true => Ok(()),
            false => Err(LedgerError::MissingEvidence(*id)),
        }
    }

    /// Rejects the proposal unless the replicated state holds all `ids`.
    fn require_evidence(&self, ids: &[EvidenceId]) -> Result<(), Failure> {
        let missing_ids = self.ledger.list_missing_evidence(ids)?;
        let missing_id = missing_ids.iter().find(|id| **id != EvidenceId::ZERO);
        missing_id.map_or(Ok(()), |id| Err(describe_missing_evidence(id)))
    }

    /// Like [`Self::require_evidence`], and brings `ids` into the cache.
    fn load_required_evidence(&self, ids: &[EvidenceId]) -> Result<(), Failure> {
        self.require_evidence(ids)?;
        let uncached_ids = self.ledger.get_evidence_cache().list_missing(ids);
        self.ledger.preload_evidence(&uncached_ids);
        let mut uncached_ids = uncached_ids.iter().filter(|id| **id != EvidenceId::ZERO);
        Ok(uncached_ids.try_for_each(|id| self.load_evidence(id))?)
    }

    /// Only the proposer of entries knows their realms without decoding them.
    fn may_load_state(&self, proposal: &CommittedProposal<ProposalContext>) -> bool {
        match proposal.context.as_ref().map(|context| &context.entries.groups[..]) {
            None | Some([]) => self.ledger.has_large_unloaded_state(),
            Some(groups) => self.ledger.has_unloaded_state(groups.iter().map(|group| group.realm)),
        }
    }

    fn apply_proposals(
        &self,
        proposals: Vec<CommittedProposal<ProposalContext>>,
        is_long: bool,
    ) -> Result<Vec<Result<Applied, Rejection>>, StateMachineError> {
        let helpers = self.helpers.as_ref().filter(|_| is_long && proposals.len() > 1);
        let start_decoding = |proposal: &CommittedProposal<_>| {
            let helpers = helpers.filter(|_| proposal.context.is_none())?;
            let (machine, payload) = (self.clone(), proposal.payload.clone());
            (payload.len() >= MIN_HELPER_BYTES)
                .then(|| helpers.start_job(move || machine.restore_cached_entries(&payload)))
        };
        let decoding_jobs: Vec<_> = proposals.iter().map(start_decoding).collect();
        let mut batch = self.ledger.begin_batch();
        let mut outputs = Vec::with_capacity(proposals.len());
        for (mut proposal, decoding_job) in proposals.into_iter().zip(decoding_jobs) {
            let (is_awaited, start_time) = (proposal.context.is_some(), Instant::now());
            let (entries, early_result) = match proposal.context.take() {
                Some(context) => (Some(context.entries), context.early_result),
                None => (decoding_job.and_then(|wait_for_entries| wait_for_entries()), None),
            };
            let mut output = match self.apply_proposal(&mut batch, &proposal, entries) {
                Ok(applied) if is_awaited => {
                    Ok(Applied { duration: start_time.elapsed(), ..applied })
                }
                // Freeing unused commits here keeps that work off the async threads.
                Ok(_) => Ok(Applied::default()),
                Err(Failure::Rejected(rejection)) => Err(rejection),
                Err(Failure::Fatal(error)) => return Err(error),
            };
            if let (Some(sender), Ok(applied)) = (early_result.filter(|_| is_long), &mut output) {
                self.finish_batch(std::mem::replace(&mut batch, self.ledger.begin_batch()))?;
                let _ = sender.send(std::mem::take(applied));
            }
            outputs.push(output);
        }
        let commits = self.finish_batch(batch)?;
        if let Some(helpers) = helpers.filter(|_| !commits.runs.is_empty()) {
            helpers.spawn_job(|| drop(commits));
        }
        Ok(outputs)
    }

    fn finish_batch(&self, batch: LedgerBatch<'_>) -> Result<Arc<AppliedBatch>, StateMachineError> {
        let commits = batch.finish().map_err(convert_storage_error)?;
        let heads = commits.runs.iter().map(|run| &run.head);
        self.head_log.raise_counts(heads.map(|head| (head.realm, head.number + 1)));
        self.log_revocation_count();
        self.shared.publish_changes();
        Ok(commits)
    }

    fn apply_proposal(
        &self,
        batch: &mut LedgerBatch<'_>,
        committed: &CommittedProposal<ProposalContext>,
        prepared_entries: Option<GroupedEntries>,
    ) -> Result<Applied, Failure> {
        let (proposal, format, encoded_entries) =
            Proposal::decode(&committed.payload).map_err(|error| Failure::Fatal(error.into()))?;
        let result = batch.put_identified_segments(proposal.revocations);
        match result.and_then(|()| batch.put_evidence(&proposal.evidence)) {
            Err(LedgerError::MissingEvidence(id)) => return Err(describe_missing_evidence(&id)),
            result => result?,
        }
        for checkpoint in &proposal.checkpoints {
            self.observe_pushed_checkpoint(batch, checkpoint)?;
        }
        let mut applied = Applied { time: committed.time_ms, ..Applied::default() };
        match proposal.command {
            Some(Command::CheckEntries) => {
                let entries = self.restore_entries(prepared_entries, format, encoded_entries)?;
                applied.entry_verdicts = self.screen_entries(&entries)?;
            }
            Some(Command::OrderAfterHead { realm, head_hash })
                if self
                    .ledger
                    .get_head(&realm)
                    .is_none_or(|head| head.commit_hash != head_hash) =>
            {
                let rejection =
                    reject!(StationUnavailable, "realm {realm} has a commit after {head_hash}");
                return Err(rejection.into());
            }
            Some(Command::OrderWithoutFences(organizations)) => {
                let entries = self.restore_entries(prepared_entries, format, encoded_entries)?;
                applied.entry_verdicts = self.screen_entries(&entries)?;
                self.build_commits(batch, entries, &organizations, &mut applied)?;
            }
            None | Some(Command::OrderAfterHead { .. }) => {
                let entries = self.restore_entries(prepared_entries, format, encoded_entries)?;
                applied.entry_verdicts = self.screen_entries(&entries)?;
                self.build_commits(batch, entries, &[], &mut applied)?;
            }
            Some(command) => self.apply_command(batch, command, &mut applied)?,
        }
        Ok(applied)
    }

    fn apply_command(
        &self,
        batch: &mut LedgerBatch<'_>,
        command: Command,
        applied: &mut Applied,
    ) -> Result<(), Failure> {
        let time = applied.time;
        match command {
            Command::LegacyControl(events) => {
                applied.control_verdicts = self.apply_legacy_control_events(batch, time, events)?
            }
            Command::Control(events) => {
                applied.control_verdicts = self.apply_control_events(batch, time, events)?
            }
            Command::PutRecords(records) => {
                self.put_records(batch, &records)?;
                self.update_storage_format(&self.shared.state.read())?
            }
            Command::PutAnnotations(annotations) => self.put_annotations(batch, &annotations)?,
            Command::SetArchivedAnnotationBatchCount(count) => {
                RecordKey::ArchivedAnnotationBatchCount.write_value(batch, &encode(&count))?
            }
            Command::CommitIdentity(identity) => self.commit_identity(batch, time, &identity)?,
            Command::RecoverRevocations(grants) => {
                self.recover_revocations(batch, time, &grants)?
            }
            Command::ImportRun { run, bodies, is_last } => {
                self.import_run(batch, run.run, Some(run.certificate), bodies, is_last)?
            }
            Command::ImportRunPrefix { run, bodies } => {
                self.import_run(batch, *run, None, bodies, false)?
            }
            Command::RecoverGrants(grants) => self.recover_grants(batch, time, &grants)?,
            Command::ImportArchivedRuns(runs) => self.import_archived_runs(batch, runs)?,
            Command::CompleteImport(realm) => self.complete_import(batch, &realm)?,
            Command::PutIncomingCopy(realm, copy) => self.put_incoming_copy(batch, realm, copy)?,
            Command::DiscardIncomingCopy(realm) => self.discard_incoming_copy(batch, realm)?,
            Command::CheckEntries
            | Command::OrderAfterHead { .. }
            | Command::OrderWithoutFences(_) => {
                unreachable!("apply_proposal handles the commands that have entries")
            }
            Command::ImportBodies { realm, bodies } => self.import_bodies(batch, realm, bodies)?,
            Command::LegacyBeginGenerations => self.begin_legacy_generations(batch)?,
            Command::PutGenerations(generations) => self.put_generations(batch, generations)?,
            Command::UpdateSuccessions(update) => self.update_successions(batch, update)?,
            Command::UpdateArchive(update) => {
                let key_epoch = self.shared.state.read().get_key_epoch();
                if !update.apply(&self.ledger, batch, key_epoch)? {
                    return Err(reject!(
                        StationUnavailable,
                        "the archive's catalog changed meanwhile"
                    )
                    .into());
                }
            }
            Command::AwaitCommits { realm, last_number } => {
                self.await_commits(batch, realm, last_number)?
            }
            Command::LowerAwaitedCommit { realm, last_number } => {
                self.lower_awaited_commit(batch, realm, last_number)?
            }
            Command::DiscardPartialImport(realm) => self.discard_partial_import(batch, realm)?,
            Command::ReleaseRealm(realm) => self.release_realm(batch, realm)?,
            Command::EnableRulesVersion(version) => {
                self.shared.state.write().enable_rules_version(version)
            }
            Command::Halt { max_key_epoch } => {
                self.halt_station(batch, max_key_epoch)?;
                self.remove_recovery_marks(batch)?
            }
            Command::AdvanceRecovery(progress) => self.advance_recovery(batch, time, progress)?,
            Command::ResumeSigning(key_epoch, progress) => {
                if self.shared.state.read().get_key_epoch() == Some(key_epoch) {
                    self.advance_recovery(batch, time, progress)?
                }
            }
            Command::ImportClosedRedactions(entries) => {
                self.import_closed_redactions(batch, &entries)?
            }
            Command::UpdateOpenings(update) => self.update_openings(batch, update)?,
            Command::AddRealmMarks(mark, realms) => self.add_marks(batch, mark, &realms)?,
            Command::RemoveRealmMarks(kind, realms) => self.remove_marks(batch, kind, &realms)?,
        }
        Ok(())
    }
}

impl StateMachine for Machine {
    type Context = ProposalContext;
    type Output = Result<Applied, Rejection>;

    fn get_checkpoint_metadata(&mut self) -> Result<Option<Bytes>, StateMachineError> {
        if let Some(description) = &self.corruption {
            return Err(StateMachineError::Corrupt(description.clone()));
        }
        let blob = self.ledger.get_checkpoint_blob().map_err(convert_storage_error)?;
        let metadata = blob.map(|blob| borsh::BorshDeserialize::deserialize(&mut &blob[..]));
        metadata.transpose().map_err(|error| StateMachineError::Corrupt(error.to_string()))
    }

    async fn apply(
        &mut self,
        proposals: Vec<CommittedProposal<Self::Context>>,
    ) -> Result<Vec<Self::Output>, StateMachineError> {
        let byte_count: usize = proposals.iter().map(|proposal| proposal.payload.len()).sum();
        // Only a leader measures its load.
        let max_inline_bytes = match proposals.iter().any(|proposal| proposal.context.is_some()) {
            true => self.shared.scale_inline_limit(MAX_INLINE_BYTES),
            false => MAX_INLINE_BYTES,
        };
        let is_long =
            byte_count > max_inline_bytes || proposals.iter().any(|it| self.may_load_state(it));
        let machine = self.clone();
        self.worker.run_job(is_long, move || machine.apply_proposals(proposals, is_long)).await
    }

    fn begin_checkpoint(&mut self, metadata: Bytes) -> Result<CheckpointJob, StateMachineError> {
        self.read_gate.save_releases()?;
        let blob = encode(&(metadata, &*self.shared.state.read()));
        let checkpoint = self.ledger.begin_checkpoint(blob.into());
        Ok(Box::new(|| checkpoint.write().map_err(convert_storage_error)))
    }

    fn is_checkpoint_urgent(&self) -> bool {
        self.ledger.is_unloading_awaiting_checkpoint()
            || self.ledger.has_excess_unsaved_keys()
            || self.ledger.is_erasure_awaiting_checkpoint()
            || self.ledger.is_release_awaiting_checkpoint()
    }

    fn get_item_store(&self) -> Option<Arc<dyn realmlog_consensus::ItemStore>> {
        Some(Arc::new(body_items::BodyItems(self.ledger.clone())))
    }

    fn export_snapshot(&mut self) -> Result<Snapshot, StateMachineError> {
        let metadata = self
            .get_checkpoint_metadata()?
            .ok_or_else(|| io::Error::other("the ledger has no checkpoint"))?;
        let files = self.ledger.export_checkpoint().map_err(convert_storage_error)?;
        let convert_file = |ExportedFile { name, file, length }| SnapshotFile {
            relative_path: name,
            file,
            byte_count: length,
        };
        let ledger = self.ledger.clone();
        let verify_files = Box::new(move || {
            ledger.scrub_files(drop).map_err(|error| convert_storage_error(error.into()))
        });
        Ok(Snapshot {
            metadata,
            files: files.into_iter().map(convert_file).collect(),
            verify_files,
        })
    }

    fn install_snapshot(&mut self, directory: &Path) -> Result<(), StateMachineError> {
        for head in self.check_snapshot(directory)? {
            self.read_gate.record_release(&head);
        }
        self.read_gate.save_releases()?;
        self.ledger.install_checkpoint(directory).map_err(convert_storage_error)?;
        self.corruption = None;
        self.load_state()
    }

    fn move_state(&mut self, output_directory: &Path) -> Result<(), StateMachineError> {
        self.ledger.move_content(output_directory).map_err(convert_storage_error)?;
        self.corruption = None;
        self.load_state()
    }

    fn reset(&mut self) -> Result<(), StateMachineError> {
        self.ledger.reset().map_err(convert_storage_error)?;
        self.corruption = None;
        self.load_state()
    }
}
