//! Storing and indexing a commit that a realm's state has accepted.

use std::ops::Range;

use realmlog_core::{CommitSummary, RealmState, VerifiedCommit, VerifiedEntry};
use realmlog_protocol::{Action, Body, CommitCertificate, Cursor};
use realmlog_store::{BodyLocation, Result, StoreWriter};

use crate::bodies::append_body;
use crate::commit_record::{ChunkEntry, ChunkHeader, CommitLinks, MAX_CHUNK_ENTRIES, encode_chunk};
use crate::content::Content;
use crate::history::LedgerHistory;
use crate::keys::{Key, hash_identity};
use crate::realm::{Realm, ResidentState};

impl Content {
    /// Calls `reduce` with the state and history of a loaded realm. If reading the history fails,
    /// the check has left the state unchanged and the storage error is returned.
    pub fn reduce_state<R>(
        &self,
        realm: &mut Realm,
        reduce: impl FnOnce(&mut RealmState, &LedgerHistory) -> R,
    ) -> Result<R> {
        let ResidentState::Loaded(state) = &mut realm.state else {
            unreachable!("a realm is loaded while it is written")
        };
        let history = LedgerHistory::new(self, &realm.summary.view, &realm.recent_commits);
        let result = reduce(state, &history);
        history.into_result().map(|()| result)
    }

    /// Appends `commit`, which the realm's state has just applied, with one body slot per entry.
    pub fn store_commit(
        &self,
        realm: &mut Realm,
        commit: &VerifiedCommit,
        bodies: &[Option<Body>],
        certificate: Option<&CommitCertificate>,
    ) -> Result<()> {
        let (commit_header, all_entries) = (commit.get_header(), commit.get_entries());
        let mut writer = self.store.lock_writer();
        let commit_location = writer.get_ends().get_record_end();
        let (realm_start, predecessor) = match commit_header.number {
            0 => (commit_location, commit_header.realm.0),
            _ => (realm.summary.view.start_location, commit_header.previous_hash),
        };
        let links = CommitLinks { predecessor, handoff: commit.get_handoff(), certificate };
        let summary = CommitSummary {
            state_digest: commit_header.state_digest,
            timestamp: commit_header.timestamp,
            event_count: realm.get_head().event_count + all_entries.len() as u64,
        };

        for (chunk_index, entries) in all_entries.chunks(MAX_CHUNK_ENTRIES).enumerate() {
            let first_index = chunk_index * MAX_CHUNK_ENTRIES;
            let mut body_locations = [None; MAX_CHUNK_ENTRIES];
            for (offset, (entry, body)) in entries.iter().zip(&bodies[first_index..]).enumerate() {
                body_locations[offset] = body
                    .as_ref()
                    .and_then(|body| append_body(&mut writer, entry.get_event(), body));
            }
            let header = ChunkHeader {
                realm_start,
                commit_number: commit_header.number,
                summary,
                first_entry_index: first_index as u32,
                has_continuation: first_index + entries.len() < all_entries.len(),
            };
            let chunk_entries = entries.iter().zip(&body_locations);
            let chunk_entries =
                chunk_entries.map(|(entry, body)| self.to_chunk_entry(entry, *body));
            let location = writer.append_record(|encoder, output| {
                encode_chunk(commit_header.realm, &header, &links, chunk_entries, encoder, output);
            });
            let locations = location..writer.get_ends().get_record_end();
            self.index_chunk(&mut writer, realm, &header, locations, entries, &body_locations);
        }
        drop(writer);
        self.store_commit_hashes_if_due(realm);
        self.complete_commit(realm, commit, commit_location)
    }

    /// Indexes and accounts for the chunk of `entries` that occupies `locations`.
    pub fn index_chunk(
        &self,
        writer: &mut StoreWriter,
        realm: &mut Realm,
        header: &ChunkHeader,
        locations: Range<u64>,
        entries: &[VerifiedEntry],
        bodies: &[Option<BodyLocation>],
    ) {
        let id = realm.get_head().realm;
        let usage = &mut realm.summary.usage;
        usage.commit_bytes += locations.end - locations.start;
        let mut insert_key = |key: Key| writer.insert_key(self.hash_key(key), locations.start);
        if header.first_entry_index == 0 {
            insert_key(Key::Commit(&id, header.commit_number));
        }
        for ((entry, body), entry_index) in
            entries.iter().zip(bodies).zip(header.first_entry_index..)
        {
            let event = entry.get_event();
            insert_key(Key::Event(&entry.get_event_id()));
            if let Action::MessageEdit(reference) = &event.action {
                insert_key(Key::Edit(&reference.compute_message_id(id, event.circle)));
            }
            usage.body_bytes += body.map_or(0, |body| u64::from(body.length));
            if body.is_none() && event.body.is_some() {
                usage.missing_body_count += 1;
                let cursor = Cursor { commit_number: header.commit_number, entry_index };
                let circle = event.get_body_circle(entry.get_event_id());
                self.missing_bodies.lock().insert_cursor(id, circle, cursor);
            }
        }
    }

    /// Makes the indexed `commit` at `location` the realm's head and carries out its redactions.
    pub fn complete_commit(
        &self,
        realm: &mut Realm,
        commit: &VerifiedCommit,
        location: u64,
    ) -> Result<()> {
        realm.advance_head(location);
        // The commit cannot be undone, so even a passing read error must stop the ledger.
        self.apply_redactions(realm, commit, location).map_err(|error| {
            self.build_corruption_error(format!("a redaction was not carried out: {error}"))
        })
    }

    fn to_chunk_entry<'a>(
        &self,
        entry: &'a VerifiedEntry,
        body: Option<BodyLocation>,
    ) -> ChunkEntry<&'a realmlog_protocol::Entry> {
        let author = entry.get_bundle().get_identity();
        let author_fingerprint = hash_identity(self.store.get_key_hasher(), &author) as u32;
        ChunkEntry { entry: entry.get_entry(), body, author_fingerprint }
    }
}
