//! Opening a ledger's content: the last checkpoint and, for a mirror, the valid records after it.

use std::path::Path;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use parking_lot::{Mutex, RecursiveRwLock, RwLock};
use realmlog_core::{CommitError, EvidenceCache, Pending, VerifiedCommit, Verifier};
use realmlog_protocol::{Commit, CommitRun, EvidenceId, Hash, RealmId};
use realmlog_store::disk::Disk;
use realmlog_store::{BodyLocation, LogEnds, Record, Store, StoreReader};

use crate::changes::ChangeLog;
use crate::commit_facts::CommitFacts;
use crate::commit_record::{ChunkHeader, decode_chunk, parse_predecessor};
use crate::content::{Content, read_snapshot};
use crate::error::{LedgerError, Result};
use crate::evidence_closure::{EvidenceReloader, load_closure};
use crate::keys::{LEDGER_STATE_KEY, REALM_SUMMARY_NAMESPACE};
use crate::ledger::{LedgerKind, LedgerOptions};
use crate::realm::{Realm, ResidentState, SavedSummary};
use crate::side_record::SideRecord;

impl Content {
    pub fn open(
        directory: &Path,
        kind: LedgerKind,
        evidence_cache: &EvidenceCache,
        disk: &Disk,
        options: &LedgerOptions,
    ) -> Result<Self> {
        let store = Store::open(directory, disk.clone(), options.segment_bytes)?;
        let content = Self::load_checkpoint(store, kind)?;
        content.load_remote_prefixes();
        content.load_early_redactions()?;
        content.queue_legacy_redactions();
        content.load_missing_bodies()?;
        let ends = match kind {
            LedgerKind::Governed => content.store.get_checkpoint_ends(),
            LedgerKind::Mirror => TailReplay::new(&content, evidence_cache).replay_records()?,
        };
        content.store.discard_tail(ends)?;
        Ok(content)
    }

    /// Reads each realm's summary. States are loaded when they are first used.
    fn load_checkpoint(store: Store, kind: LedgerKind) -> Result<Self> {
        let mut changes = ChangeLog::new();
        let mut realms = HashMap::default();
        for id in store.list_snapshot_ids(REALM_SUMMARY_NAMESPACE) {
            if let Some(SavedSummary { summary, members }) =
                read_snapshot(&store, &(REALM_SUMMARY_NAMESPACE, id))?
            {
                let mut realm = Realm::new(summary, ResidentState::Unloaded(members));
                changes.record_change(&mut realm);
                realms.insert(RealmId(Hash(id)), Arc::new(RecursiveRwLock::new(realm)));
            }
        }
        changes.saved_sequence = changes.cursor.sequence;
        Ok(Self {
            state: Mutex::new(read_snapshot(&store, &LEDGER_STATE_KEY)?.unwrap_or_default()),
            kind,
            store,
            epoch: changes.cursor.epoch,
            copy_encoder: Mutex::default(),
            realms: RwLock::new(realms),
            changes: Mutex::new(changes),
            missing_bodies: Mutex::default(),
            stored_evidence: Mutex::default(),
            remote: Arc::default(),
            write_gate: RwLock::new(()),
            creation_lock: Mutex::new(()),
            failure: OnceLock::new(),
            is_failure_reported: Default::default(),
            has_read_damage: Default::default(),
        })
    }
}

/// What indexing a chunk needs besides its verified entries.
struct TailChunk {
    header: ChunkHeader,
    locations: std::ops::Range<u64>,
    bodies: Vec<Option<BodyLocation>>,
}

/// The unit of replay, read completely before any of it is applied.
enum TailItem {
    Side(SideRecord<'static>),
    Commit(VerifiedCommit, Vec<TailChunk>),
}

struct TailReplay<'a> {
    content: &'a Content,
    evidence_cache: &'a EvidenceCache,
    reader: StoreReader<'a>,
    realms_by_start: HashMap<u64, RealmId>,
    /// The ends of everything read so far.
    ends: LogEnds,
}

impl<'a> TailReplay<'a> {
    fn new(content: &'a Content, evidence_cache: &'a EvidenceCache) -> Self {
        let views =
            content.list_realms().into_iter().map(|realm| realm.read().summary.view.clone());
        Self {
            content,
            evidence_cache,
            reader: content.store.create_reader(),
            realms_by_start: views.map(|view| (view.start_location, view.head.realm)).collect(),
            ends: content.store.get_checkpoint_ends(),
        }
    }

    /// Applies items up to the first incomplete or damaged one, and returns where they end.
    fn replay_records(mut self) -> Result<LogEnds> {
        let record_end = self.content.store.get_ends().get_record_end();
        while self.ends.get_record_end() < record_end {
            let valid_ends = self.ends;
            let location = valid_ends.get_record_end();
            match self.read_item() {
                Ok(TailItem::Side(record)) => self.content.apply_side_record(record, location),
                Ok(TailItem::Commit(commit, chunks)) => {
                    if !self.apply_commit(&commit, chunks)? {
                        return Ok(valid_ends);
                    }
                }
                Err(error)
                    if error.is_corruption()
                        || matches!(error, LedgerError::MissingEvidence(_)) =>
                {
                    let discarded_bytes = record_end - location;
                    tracing::info!(%error, discarded_bytes, "discarding the end of the mirror's log");
                    return Ok(valid_ends);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(self.ends)
    }

    fn read_item(&mut self) -> Result<TailItem> {
        let record = self.read_next_record()?;
        match SideRecord::decode(&mut self.reader, &record)? {
            Some(side_record) => {
                if let SideRecord::LateBody { body, .. } = &side_record {
                    self.verify_body(body)?;
                }
                Ok(TailItem::Side(side_record))
            }
            None => {
                let (run, chunks) = self.read_commit(record)?;
                Ok(TailItem::Commit(self.restore_commit(run)?, chunks))
            }
        }
    }

    fn read_next_record(&mut self) -> Result<Record> {
        let record = self.reader.read_record(self.ends.get_record_end())?;
        self.ends.include_record(&record);
        Ok(record)
    }

    fn verify_body(&mut self, body: &BodyLocation) -> Result<()> {
        self.reader.read_body(body)?;
        self.ends.include_body(body);
        Ok(())
    }

    /// Reads the commit that starts with `record`, as a run of one.
    fn read_commit(&mut self, mut record: Record) -> Result<(CommitRun, Vec<TailChunk>)> {
        let identified = ChunkHeader::parse(&record.payload).and_then(|header| {
            if header.commit_number == 0 {
                self.realms_by_start
                    .insert(record.location, RealmId(parse_predecessor(&record.payload)?));
            }
            Some((header, *self.realms_by_start.get(&header.realm_start)?))
        });
        let (header, realm) = identified.ok_or_else(|| {
            let reason = format!("the commit at {:#x} belongs to no realm", record.location);
            self.content.build_corruption_error(reason)
        })?;
        let (timestamp, state_digest) = (header.summary.timestamp, header.summary.state_digest);
        let mut commit = Commit { timestamp, state_digest, handoff: None, entries: Vec::new() };
        let (first_number, mut previous_hash) = (header.commit_number, Hash::ZERO);
        let mut chunks = Vec::new();
        loop {
            let chunk = self.reader.decode_record(&record, |input, dictionary| {
                decode_chunk(realm, record.location, input, dictionary)
            })?;
            if let Some(links) = chunk.links {
                previous_hash = if first_number == 0 { Hash::ZERO } else { links.predecessor };
                commit.handoff = links.handoff;
            }
            let bodies: Vec<_> = chunk.entries.iter().map(|entry| entry.body).collect();
            bodies.iter().flatten().try_for_each(|body| self.verify_body(body))?;
            commit.entries.extend(chunk.entries.into_iter().map(|stored| stored.entry));
            let locations = record.location..record.next_location;
            chunks.push(TailChunk { header: chunk.header, locations, bodies });
            if !chunk.header.has_continuation {
                let run = CommitRun { realm, first_number, previous_hash, commits: vec![commit] };
                return Ok((run, chunks));
            }
            record = self.read_next_record()?;
        }
    }

    fn restore_commit(&self, run: CommitRun) -> Result<VerifiedCommit> {
        let mut commits =
            Verifier::restore_run(self.evidence_cache, run).or_else(|unverified| {
                // The error omits a revocation log whose station certificate is missing too.
                let ids = Vec::from_iter(
                    unverified.input.commits.iter().flat_map(Commit::list_evidence_ids),
                );
                let _pin = self.evidence_cache.pin_evidence(ids.clone());
                ids.iter().try_for_each(|id| self.load_evidence(id))?;
                Verifier::restore_run(self.evidence_cache, unverified.input)
                    .map_err(|unverified| LedgerError::MissingEvidence(unverified.error[0]))
            })?;
        Ok(commits.swap_remove(0))
    }

    fn load_evidence(&self, id: &EvidenceId) -> Result<()> {
        let is_loaded = load_closure(self.evidence_cache, id, self.content)?;
        if is_loaded { Ok(()) } else { Err(LedgerError::MissingEvidence(*id)) }
    }

    /// Returns `false`, having changed nothing, if the check does not accept `commit`.
    fn apply_commit(&self, commit: &VerifiedCommit, chunks: Vec<TailChunk>) -> Result<bool> {
        let content = self.content;
        content.extend_realm(&commit.get_header().realm, |realm| {
            content.load_state(realm)?;
            if let Err(error) = self.reduce_state(realm, commit)? {
                tracing::info!(%error, "discarding the mirror's log from a commit that fails");
                return Ok(false);
            }
            let commit = &CommitFacts::new(commit, &[]);
            let mut writer = content.store.lock_writer();
            let commit_location = chunks[0].locations.start;
            for TailChunk { header, locations, bodies } in chunks {
                let entries = &commit.entries[header.first_entry_index as usize..];
                let entries = &entries[..bodies.len()];
                content.index_chunk(&mut writer, realm, &header, locations, entries, &bodies);
            }
            drop(writer);
            content.complete_commit(realm, commit, commit_location)?;
            Ok(true)
        })
    }

    /// Applies `commit` to the realm's state, loading the revocation logs that its frontiers name.
    fn reduce_state(
        &self,
        realm: &mut Realm,
        commit: &VerifiedCommit,
    ) -> Result<Result<(), CommitError>> {
        let mut reloader = EvidenceReloader::default();
        loop {
            let (state, history) = self.content.split_realm(realm, None);
            let history = history.skip_dropped_bases();
            let verdict = state.apply_commit(commit, &history);
            history.into_result()?;
            match &verdict {
                Err(CommitError::Pending(Pending::MissingEvidence(id)))
                    if reloader.reload_evidence(self.content, self.evidence_cache, id)? => {}
                _ => return Ok(verdict),
            }
        }
    }
}
