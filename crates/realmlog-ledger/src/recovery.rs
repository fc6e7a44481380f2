//! Opening a ledger's content: the last checkpoint and, for a mirror, the valid records after it.

use std::path::Path;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use parking_lot::{Mutex, RecursiveRwLock, RwLock};
use realmlog_core::{CommitError, EvidenceCache, Pending, VerifiedCommit};
use realmlog_protocol::{Cursor, Hash, RealmId};
use realmlog_store::disk::Disk;
use realmlog_store::{BodyLocation, LogEnds, Record, ScannedRecord, Store, StoreReader};

use crate::changes::ChangeLog;
use crate::commit_facts::CommitFacts;
use crate::commit_record::{ChunkHeader, parse_predecessor};
use crate::content::Content;
use crate::error::{LedgerError, Result};
use crate::evidence_closure::EvidenceReloader;
use crate::keys::{LEDGER_STATE_KEY, REALM_SUMMARY_NAMESPACE};
use crate::ledger::{LedgerKind, LedgerOptions};
use crate::logged_commit::{LoggedChunk, LoggedCommit};
use crate::realm::{Realm, ResidentState, SavedSummary, UnloadedState};
use crate::side_record::SideRecord;
use crate::states::StateAccount;

impl Content {
    pub fn open(
        directory: &Path,
        kind: LedgerKind,
        evidence_cache: &EvidenceCache,
        disk: &Disk,
        options: &LedgerOptions,
    ) -> Result<Self> {
        let open_store = match kind {
            LedgerKind::Governed => Store::open,
            LedgerKind::Mirror => Store::open_with_manifest_copy,
        };
        let store = open_store(directory, disk.clone(), options.segment_bytes)?;
        let content = Self::load_checkpoint(store, kind, options)?;
        for realm in content.list_realms() {
            content.open_unloaded_state(&mut realm.write())?;
        }
        content.load_remote_prefixes();
        content.load_early_redactions()?;
        content.queue_legacy_redactions();
        content.queue_deferred_redactions();
        content.load_missing_bodies()?;
        let (ends, unreadable_bodies) = match kind {
            LedgerKind::Governed => (content.store.get_checkpoint_ends(), Vec::new()),
            LedgerKind::Mirror => TailReplay::new(&content, evidence_cache).replay_records()?,
        };
        content.store.discard_tail(ends)?;
        // A power loss can keep the zeros of an erasure and lose its marker.
        for (realm, position, body, error) in unreadable_bodies {
            let is_erased = match content.store.has_lost_redaction(&body) {
                true => content.store.erase_bodies(vec![body]).is_ok(),
                false => content.repair_body(&realm, position, None).unwrap_or(false),
            };
            if !is_erased {
                content.record_damaged_body(realm, position, &error);
            }
        }
        Ok(content)
    }

    /// Reads each realm's summary. States are loaded when they are first used.
    fn load_checkpoint(store: Store, kind: LedgerKind, options: &LedgerOptions) -> Result<Self> {
        let mut changes = ChangeLog::new();
        let mut realms = HashMap::default();
        for id in store.list_snapshot_ids(REALM_SUMMARY_NAMESPACE) {
            if let Some(SavedSummary { summary, members }) =
                store.decode_snapshot_value(&(REALM_SUMMARY_NAMESPACE, id))?
            {
                let unloaded = UnloadedState { members, ..UnloadedState::default() };
                let mut realm = Realm::new(summary, ResidentState::Unloaded(unloaded));
                changes.record_change(&mut realm);
                realms.insert(RealmId(Hash(id)), Arc::new(RecursiveRwLock::new(realm)));
            }
        }
        changes.saved_sequence = changes.cursor.sequence;
        Ok(Self {
            state: Mutex::new(store.decode_snapshot_value(&LEDGER_STATE_KEY)?.unwrap_or_default()),
            kind,
            store,
            epoch: changes.cursor.epoch,
            copy_encoder: Mutex::default(),
            realms: RwLock::new(realms),
            states: StateAccount::new(Arc::clone(&options.state_budget)),
            changes: Mutex::new(changes),
            missing_bodies: Mutex::default(),
            stored_evidence: Mutex::default(),
            last_hashed_block: Mutex::default(),
            remote: Arc::default(),
            write_gate: RwLock::new(()),
            creation_lock: Mutex::new(()),
            failure: OnceLock::new(),
            is_failure_reported: Default::default(),
            has_read_damage: Default::default(),
            erases_redaction_bodies: (kind == LedgerKind::Mirror).into(),
            expiry_cutoffs: Default::default(),
            opened_at: std::time::Instant::now(),
            catch_up_check: OnceLock::new(),
            damage: Mutex::default(),
        })
    }
}

type UnreadableBody = (RealmId, Cursor, BodyLocation, realmlog_store::StoreError);

struct TailReplay<'a> {
    unreadable_bodies: Vec<UnreadableBody>,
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
            unreadable_bodies: Vec::new(),
            content,
            evidence_cache,
            reader: content.store.create_reader(),
            realms_by_start: views.map(|view| (view.start_location, view.head.realm)).collect(),
            ends: content.store.get_checkpoint_ends(),
        }
    }

    /// Applies the items before an interrupted write, and returns where they end. Any other invalid
    /// item is corruption, since the items after it may have no other copy.
    fn replay_records(mut self) -> Result<(LogEnds, Vec<UnreadableBody>)> {
        let file_ends = self.content.store.get_ends();
        while self.ends.get_record_end() < file_ends.get_record_end() {
            let location = self.ends.get_record_end();
            match self.replay_item(location, &file_ends) {
                Ok(true) => continue,
                Ok(false) => {}
                Err(error) if error.is_corruption() && self.is_torn_item(location)? => {}
                Err(error @ LedgerError::MissingEvidence(_)) => {
                    return Err(self.content.build_corruption_error(error.to_string()).into());
                }
                Err(error) => return Err(error),
            }
            let discarded_bytes = file_ends.get_record_end() - location;
            tracing::info!(discarded_bytes, "discarding the unfinished end of the mirror's log");
            break;
        }
        Ok((self.ends, self.unreadable_bodies))
    }

    /// Returns whether the record log ends inside the item at `location`.
    fn is_torn_item(&mut self, location: u64) -> Result<bool> {
        let store = &self.content.store;
        let mut locations = location..store.get_ends().get_record_end();
        loop {
            match self.reader.scan_record(&mut locations)? {
                None => return Ok(true),
                Some(ScannedRecord::Damaged(range)) => return Ok(store.is_torn_end(&range)?),
                Some(ScannedRecord::Intact(record)) => {
                    if !ChunkHeader::parse(&record.payload).is_some_and(|it| it.has_continuation) {
                        return Ok(false);
                    }
                }
            }
        }
    }

    /// Returns `false`, having applied nothing, if a body of the item is beyond `file_ends`.
    fn replay_item(&mut self, location: u64, file_ends: &LogEnds) -> Result<bool> {
        let (record, mut ends) = (self.reader.read_record(location)?, self.ends);
        ends.extend_record_log(record.next_location);
        match SideRecord::decode(&mut self.reader, &record)? {
            Some(side_record) => {
                if let SideRecord::LateBody { realm, position, body } = &side_record {
                    if !file_ends.contains_body(body) {
                        return Ok(false);
                    }
                    self.verify_body(*realm, *position, body, &mut ends)?;
                }
                self.content.apply_side_record(side_record, location);
            }
            None => {
                let realm = self.identify_realm(&record)?;
                let commit = LoggedCommit::read(&mut self.reader, realm, record)?;
                for (position, body) in commit.list_bodies() {
                    match body {
                        Some(body) if !file_ends.contains_body(&body) => return Ok(false),
                        Some(body) => self.verify_body(realm, position, &body, &mut ends)?,
                        None => {}
                    }
                }
                commit.chunks.iter().for_each(|chunk| ends.extend_record_log(chunk.locations.end));
                let verified = self.content.restore_commit(self.evidence_cache, commit.run)?;
                self.apply_commit(&verified, commit.chunks)?;
            }
        }
        self.ends = ends;
        Ok(true)
    }

    fn verify_body(
        &mut self,
        realm: RealmId,
        position: Cursor,
        body: &BodyLocation,
        ends: &mut LogEnds,
    ) -> Result<()> {
        match self.reader.read_body(body) {
            Err(error) if error.is_corruption() => {
                self.unreadable_bodies.push((realm, position, *body, error))
            }
            result => drop(result?),
        }
        ends.include_body(body);
        Ok(())
    }

    /// Returns the realm of the commit that starts with `record`.
    fn identify_realm(&mut self, record: &Record) -> Result<RealmId> {
        let realm = ChunkHeader::parse(&record.payload).and_then(|header| {
            if header.commit_number == 0 {
                self.realms_by_start
                    .insert(record.location, RealmId(parse_predecessor(&record.payload)?));
            }
            self.realms_by_start.get(&header.realm_start).copied()
        });
        realm.ok_or_else(|| {
            let reason = format!("the commit at {:#x} belongs to no realm", record.location);
            self.content.build_corruption_error(reason).into()
        })
    }

    fn apply_commit(&self, commit: &VerifiedCommit, chunks: Vec<LoggedChunk>) -> Result<()> {
        let content = self.content;
        content.extend_realm(&commit.get_header().realm, |realm| {
            content.load_state(realm)?;
            if let Err(error) = self.reduce_state(realm, commit)? {
                let reason =
                    format!("the commit at {:#x} fails: {error}", chunks[0].locations.start);
                return Err(content.build_corruption_error(reason).into());
            }
            let commit = &CommitFacts::new(commit, &[]);
            let mut writer = content.store.lock_writer();
            let commit_location = chunks[0].locations.start;
            for LoggedChunk { header, locations, bodies } in chunks {
                let entries = &commit.entries[header.first_entry_index as usize..];
                let entries = &entries[..bodies.len()];
                content.index_chunk(&mut writer, realm, &header, locations, entries, &bodies);
            }
            drop(writer);
            Ok(content.complete_commit(realm, commit, commit_location)?)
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
