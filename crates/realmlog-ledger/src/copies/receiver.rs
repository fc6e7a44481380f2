//! The receiving end of the copy stream.

use realmlog_protocol::{CommitHeader, EvidenceId, RealmId};
use realmlog_store::disk::WriteClass;
use realmlog_store::{TemplateDecoder, Templates};

use super::early_runs::EarlyRuns;
use super::frame::{CopiedRun, CopyFrame, StreamPosition};
use crate::applied::{AppliedRun, CommitNotice};
use crate::batch::LedgerBatch;
use crate::commit_facts::CommitFacts;
use crate::commit_proofs::is_range_stored_after;
use crate::commit_record::MAX_CHUNK_ENTRIES;
use crate::content::Content;
use crate::error::Result;
use crate::failure::build_interruption_error;
use crate::realm::Realm;

/// The runs whose realms and dictionary slots are prefetched together.
const GROUP_LENGTH: usize = 32;
/// Bounds a realm's unapplied state writes, and so the delay of the next use of its state.
const MAX_DELTA_BYTES: usize = 64 << 10;

/// What a receiver remembers of one sibling's copy stream.
#[derive(Default)]
pub struct CopyDecoder {
    next_position: StreamPosition,
    /// The epoch of the ledger to which `templates` has written.
    ledger_epoch: u64,
    templates: TemplateDecoder,
    early_runs: EarlyRuns,
}

impl LedgerBatch<'_> {
    /// Appends the runs of `frame`, which its sender has verified, that continue this ledger's logs.
    /// `decoder` must get all frames of that sender in order.
    ///
    /// A run is applied only if `is_accepted` holds for it, and `has_evidence` finds all that it
    /// names in this ledger. Both may use the ledger. Returns the last header of each run that was
    /// not applied, which the caller fetches or compares by another route. Such a run is also kept,
    /// and applied before a later run of its realm if its gap has been filled by then.
    pub fn apply_copies(
        &mut self,
        decoder: &mut CopyDecoder,
        frame: &CopyFrame,
        mut is_accepted: impl FnMut(&CopiedRun) -> bool,
        mut has_evidence: impl FnMut(&EvidenceId) -> bool,
    ) -> Vec<CommitHeader> {
        let position = frame.position;
        if position.frame_index != 0 && position != decoder.next_position {
            let runs = frame.runs.iter().filter(|run| run.is_certified);
            return runs.map(|run| *run.get_last_header()).collect();
        }
        decoder.next_position =
            StreamPosition { frame_index: position.frame_index + 1, ..position };
        let epoch = self.ledger.shared.lock_content().epoch;
        if std::mem::replace(&mut decoder.ledger_epoch, epoch) != epoch {
            decoder.templates.forget_locations();
        }
        self.runs.reserve(frame.runs.len());
        self.copied_commits.reserve(frame.runs.len());
        decoder.early_runs.count_frame();
        let mut unapplied = Vec::new();
        for group in frame.runs.chunks(GROUP_LENGTH) {
            group.iter().for_each(|run| decoder.templates.prefetch_slots(run.templates));
            self.ledger.shared.lock_content().prefetch_copies(
                group.iter().flat_map(|run| &run.commits).map(|(commit, _)| commit),
            );
            for run in group {
                let (mut templates, header) = (run.templates, run.get_last_header());
                let is_accepted = run.is_certified && is_accepted(run);
                if is_accepted {
                    self.apply_early_runs(decoder, &header.realm, &mut has_evidence);
                }
                let is_unapplied = run.is_certified
                    && !(is_accepted
                        && decoder.templates.check_evidence(templates, &mut has_evidence)
                        && self.apply_copied_run(
                            epoch,
                            &mut decoder.templates,
                            run,
                            &mut templates,
                        ));
                if is_unapplied {
                    unapplied.push(*header);
                    // The dictionary is ahead of a run that was written in part.
                    if templates.count_operations() == run.templates.count_operations()
                        && run.genesis_station.is_none()
                        && header.number >= self.ledger.get_commit_count(&header.realm)
                    {
                        decoder.early_runs.insert_run(run, &decoder.templates);
                    }
                }
                decoder.templates.skip_records(&mut templates, usize::MAX);
            }
        }
        unapplied
    }

    /// Applies the kept runs of `realm` that no longer follow a gap, while the disk has room.
    fn apply_early_runs(
        &mut self,
        decoder: &mut CopyDecoder,
        realm: &RealmId,
        mut has_evidence: impl FnMut(&EvidenceId) -> bool,
    ) {
        let mut dictionary = None;
        while let Some(early) = decoder.early_runs.pop_run_if(realm, |early| {
            early.first_number <= self.ledger.get_commit_count(realm)
                && self
                    .ledger
                    .get_disk_budget()
                    .has_room(WriteClass::Bulk, early.frame.len() as u64)
        }) {
            let is_new = early.last_number >= self.ledger.get_commit_count(realm);
            let Some(Ok(frame)) = is_new.then(|| CopyFrame::parse(&early.frame)) else { continue };
            let (dictionary, run) =
                (dictionary.get_or_insert_with(TemplateDecoder::default), &frame.runs[0]);
            if dictionary.check_evidence(run.templates, &mut has_evidence) {
                self.apply_copied_run(decoder.ledger_epoch, dictionary, run, &mut {
                    run.templates
                });
            }
        }
    }

    /// Returns whether the run's last commit has become the realm's head.
    fn apply_copied_run(
        &mut self,
        ledger_epoch: u64,
        decoder: &mut TemplateDecoder,
        run: &CopiedRun,
        templates: &mut Templates,
    ) -> bool {
        let id = &run.get_last_header().realm;
        let result = self.ledger.shared.write(|content| {
            if content.epoch != ledger_epoch {
                return Ok(false);
            }
            content.extend_realm(id, |realm| {
                self.append_new_commits(content, realm, decoder, run, templates)
            })
        });
        let log_error =
            |error: &_| tracing::warn!(realm = %id, %error, "cannot apply a copied run");
        result.inspect_err(log_error).unwrap_or(false)
    }

    fn append_new_commits(
        &mut self,
        content: &Content,
        realm: &mut Realm,
        decoder: &mut TemplateDecoder,
        run: &CopiedRun,
        templates: &mut Templates,
    ) -> Result<bool> {
        let expected = (realm.get_commit_count(), &realm.get_head().commit_hash);
        let mut headers = run.commits.iter().map(|(commit, _)| &commit.header);
        let Some(first_index) =
            headers.position(|header| (header.number, &header.previous_hash) == expected)
        else {
            return Ok(false);
        };
        let (repeated, new) = run.commits.split_at(first_index);
        for (commit, _) in repeated {
            decoder.skip_records(templates, commit.entries.len().div_ceil(MAX_CHUNK_ENTRIES));
        }
        let mut applied = AppliedRun::begin(realm);
        let result = new.iter().try_for_each(|(commit, state_writes)| {
            content.extend_state_delta(realm, commit, state_writes)?;
            content.store_commit(realm, commit, None, |fields, encoder, output| {
                decoder.write_record(templates, encoder, output, |tag, encoder, output| {
                    fields.write_field(tag, encoder, output);
                });
            })?;
            applied.include_commit(commit);
            self.copied_commits.push(CommitNotice::new(&commit.header, commit.entries.len()));
            Ok(())
        });
        self.push_run(realm, applied);
        result.map(|()| true)
    }
}

impl Content {
    /// Adds `commit` to the realm's delta, and applies that if storing the commit needs the state.
    fn extend_state_delta(
        &self,
        realm: &mut Realm,
        commit: &CommitFacts,
        state_writes: &[u8],
    ) -> Result<()> {
        let delta = &mut realm.state_delta;
        delta.commit_hashes.push(commit.hash);
        delta.writes.extend_from_slice(state_writes);
        delta.timestamp = commit.header.timestamp;
        delta.entries_hash = commit.header.entries_hash;
        delta.event_count = realm.summary.view.head.event_count + commit.entries.len() as u64;
        delta.has_authority_change = commit.has_authority_change;
        if delta.has_authority_change
            || delta.writes.len() > MAX_DELTA_BYTES
            || is_range_stored_after(commit.header.number)
        {
            // The delta is now ahead of the log, so even a transient read error must stop the ledger.
            self.update_state(realm).map_err(|error| {
                build_interruption_error("a state delta was not applied", error)
            })?;
        }
        Ok(())
    }
}
