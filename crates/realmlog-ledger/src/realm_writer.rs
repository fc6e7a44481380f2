//! Storing and indexing a commit that a realm's state has accepted.

use std::ops::Range;
use std::sync::Arc;

use realmlog_core::{CommitSummary, RealmState};
use realmlog_protocol::CommitCertificate;
use realmlog_store::{BodyLocation, RecordEncoder, Result, StoreWriter, TemplateBuffer};

use crate::applied::{AppliedCommit, AppliedRun};
use crate::commit_facts::{CommitFacts, EntryBody, EntryFacts, EntryKind};
use crate::commit_record::{ChunkHeader, LocalFields, MAX_CHUNK_ENTRIES, encode_chunk};
use crate::content::Content;
use crate::copies::FrameWriter;
use crate::failure::build_interruption_error;
use crate::history::{AbsentKeys, LedgerHistory};
use crate::keys::Key;
use crate::realm::{Realm, ResidentState};

impl Content {
    /// Returns the state and the history of a loaded realm.
    pub fn split_realm<'a>(
        &'a self,
        realm: &'a mut Realm,
        absent_keys: Option<&'a AbsentKeys>,
    ) -> (&'a mut RealmState, LedgerHistory<'a>) {
        let ResidentState::Loaded(state) = &mut realm.state else {
            unreachable!("a realm is loaded while it is written")
        };
        let mut history = LedgerHistory::new(self, &realm.summary.view, &realm.recent_commits);
        history.absent_keys = absent_keys;
        (state, history)
    }

    /// Stores a commit that the realm's state has just accepted, and adds it to `run`. `copy` is
    /// the frame for siblings, and the state writes of the commit.
    pub fn store_checked_commit(
        &self,
        realm: &mut Realm,
        applied: AppliedCommit,
        certificate: Option<CommitCertificate>,
        copy: Option<(&mut FrameWriter, &[u8])>,
        run: &mut AppliedRun,
    ) -> Result<()> {
        let facts = CommitFacts::new(&applied.commit, &applied.bodies);
        let templates = copy.map(|(frame, state_writes)| {
            let genesis_state = realm.get_loaded_state().filter(|_| facts.header.number == 0);
            frame.write_commit(
                &facts,
                state_writes,
                genesis_state.and_then(|state| state.find_station_at(0)),
            );
            &mut frame.templates
        });
        self.store_commit(realm, &facts, templates, |fields, encoder, output| {
            encode_chunk(&applied.commit, certificate.as_ref(), fields, encoder, output);
        })?;
        run.include_commit(&facts);
        drop(facts);
        run.commits.push(Arc::new(applied));
        run.certificate = certificate;
        Ok(())
    }

    /// Appends `commit` as the realm's new head. `encode` writes the payload of each chunk.
    pub fn store_commit(
        &self,
        realm: &mut Realm,
        commit: &CommitFacts,
        mut templates: Option<&mut TemplateBuffer>,
        mut encode: impl FnMut(&LocalFields, &mut RecordEncoder, &mut Vec<u8>),
    ) -> Result<()> {
        let mut writer = self.store.lock_writer();
        let commit_location = writer.get_record_end();
        let (realm_start, predecessor) = match commit.header.number {
            0 => (commit_location, &commit.header.realm.0),
            _ => (realm.summary.view.start_location, &commit.header.previous_hash),
        };
        let summary = CommitSummary {
            state_digest: commit.header.state_digest,
            timestamp: commit.header.timestamp,
            event_count: realm.get_head().event_count + commit.entries.len() as u64,
        };
        let mut bodies = [None; MAX_CHUNK_ENTRIES];
        for (chunk_index, entries) in commit.entries.chunks(MAX_CHUNK_ENTRIES).enumerate() {
            for (entry, body) in entries.iter().zip(&mut bodies) {
                *body = match entry.body {
                    EntryBody::Present { log, salt, content } => {
                        Some(writer.append_body(log, &[salt, content]))
                    }
                    _ => None,
                };
            }
            let first_index = chunk_index * MAX_CHUNK_ENTRIES;
            let header = ChunkHeader {
                realm_start,
                commit_number: commit.header.number,
                summary,
                first_entry_index: first_index as u32,
                has_continuation: first_index + entries.len() < commit.entries.len(),
            };
            let key_hasher = self.store.get_key_hasher();
            let fields =
                LocalFields { header, predecessor, entries, bodies: &bodies, realm, key_hasher };
            let location =
                writer.append_record_with_template(templates.as_deref_mut(), |encoder, output| {
                    encode(&fields, encoder, output);
                });
            let locations = location..writer.get_record_end();
            self.index_chunk(&mut writer, realm, &header, locations, entries, &bodies);
        }
        drop(writer);
        self.store_commit_hashes_if_due(realm, commit.header.number);
        self.complete_commit(realm, commit, commit_location)
    }

    /// Indexes and accounts for the chunk of `entries` that occupies `locations`.
    pub fn index_chunk(
        &self,
        writer: &mut StoreWriter,
        realm: &mut Realm,
        header: &ChunkHeader,
        locations: Range<u64>,
        entries: &[EntryFacts],
        bodies: &[Option<BodyLocation>],
    ) {
        let id = realm.get_head().realm;
        let usage = &mut realm.summary.usage;
        usage.commit_bytes += locations.end - locations.start;
        let mut insert_key = |key: Key| writer.insert_key(self.hash_key(key), locations.start);
        if header.first_entry_index == 0 {
            insert_key(Key::Commit(&id, header.commit_number));
        }
        for (offset, (entry, body)) in entries.iter().zip(bodies).enumerate() {
            insert_key(Key::Event(&entry.event_id));
            if let EntryKind::Edit(target) = &entry.kind {
                let (circle, message) = &**target;
                insert_key(Key::Edit(&message.compute_message_id(id, *circle)));
            }
            usage.body_bytes += body.map_or(0, |body| u64::from(body.length));
            if let (None, EntryBody::Missing(circle)) = (body, &entry.body) {
                usage.missing_body_count += 1;
                self.missing_bodies.lock().insert_cursor(id, *circle, header.get_cursor(offset));
            }
        }
    }

    /// Makes the indexed `commit` at `location` the realm's head and carries out its redactions.
    pub fn complete_commit(
        &self,
        realm: &mut Realm,
        commit: &CommitFacts,
        location: u64,
    ) -> Result<()> {
        realm.advance_head(commit, location);
        // The commit cannot be undone, so even a passing read error must stop the ledger.
        self.apply_redactions(realm, commit, location)
            .map_err(|error| build_interruption_error("a redaction was not carried out", error))
    }
}
