//! Presents remote commits as the chunks that a [`RealmReader`] would have read locally.

use std::sync::Arc;
use std::time::{Duration, Instant};

use realmlog_protocol::{Cursor, EventId, RealmId};
use realmlog_store::{Result, StoreError};

use super::fetching::is_remote_wait_allowed;
use super::{RemoteBlock, RemoteCommit, RemoteKey};
use crate::bodies::BodyStatus;
use crate::commit_record::{Chunk, ChunkEntry, ChunkHeader, CommitLinks, MAX_CHUNK_ENTRIES};
use crate::keys::Key;
use crate::ledger::Ledger;
use crate::realm_reader::{ChunkRecord, ChunkSource, LocatedEntry, REMOTE_LOCATION, RealmReader};

/// A page ends early once it has spent this long on remote history, which can be in many small blocks.
const MAX_PAGE_FETCH_TIME: Duration = Duration::from_secs(1);

impl Ledger {
    /// Returns the numbers of all commits of `realm` that match `key`, and maybe others.
    pub fn find_commits(&self, realm: &RealmId, key: RemoteKey) -> crate::Result<Vec<u64>> {
        let message = match key {
            RemoteKey::Event(id) => {
                return Ok(Vec::from_iter(self.find_event(realm, &id)?.map(|at| at.commit_number)));
            }
            RemoteKey::Message(id) => id,
        };
        let numbers = self.read_log(realm, u64::MAX, |reader| {
            let (content, mut numbers) = (reader.content, Vec::new());
            for key in [Key::Edit(&message), Key::Redaction(&message)] {
                content.store.find_by_key(
                    content.hash_key(key),
                    reader.view.start_location,
                    |location| {
                        numbers.extend(
                            reader
                                .read_chunk_record(location)?
                                .map(|chunk| chunk.header.commit_number),
                        );
                        Ok(None::<()>)
                    },
                )?;
            }
            numbers.extend(&*reader.find_remote_commits(key)?);
            numbers.sort_unstable();
            numbers.dedup();
            Ok(Some(numbers))
        })?;
        numbers.ok_or(crate::LedgerError::UnknownRealm(*realm))
    }

    /// Passes the commits of `realm` from `first_number` on to `visit`, in the form that a
    /// [`super::RemoteHistory`] must return, until it returns `false` or the log ends.
    pub fn visit_commits(
        &self,
        realm: &RealmId,
        first_number: u64,
        mut visit: impl FnMut(RemoteCommit) -> bool,
    ) -> crate::Result<()> {
        let result = self.read_log(realm, first_number, |reader| {
            for number in first_number..=reader.view.head.number {
                if !visit(reader.read_whole_commit(number)?) {
                    break;
                }
            }
            Ok(Some(()))
        });
        result.map(drop)
    }
}

impl RealmReader<'_> {
    /// Returns the chunk that starts at `position`, of a commit that is not stored locally.
    pub fn read_remote_chunk(&mut self, position: Cursor) -> Result<ChunkRecord> {
        let Cursor { commit_number, entry_index: first_entry_index } = position;
        let block = self.fetch_block(commit_number)?;
        let commit = get_commit(&block, commit_number);
        let header = ChunkHeader {
            realm_start: self.view.start_location,
            commit_number,
            summary: commit.summary,
            first_entry_index,
            has_continuation: first_entry_index as usize + MAX_CHUNK_ENTRIES < commit.entries.len(),
        };
        Ok(ChunkRecord { header, source: ChunkSource::Remote(block) })
    }

    pub fn decode_remote_chunk(&mut self, header: ChunkHeader) -> Result<Chunk> {
        let block = self.fetch_block(header.commit_number)?;
        let commit = get_commit(&block, header.commit_number);
        let links = (header.first_entry_index == 0).then(|| CommitLinks {
            predecessor: if commit.number == 0 {
                self.view.head.realm.0
            } else {
                commit.previous_hash
            },
            handoff: commit.handoff.clone(),
            certificate: commit.certificate.as_deref().cloned(),
        });
        let entries = commit.entries.iter().skip(header.first_entry_index as usize);
        let entries = entries.take(MAX_CHUNK_ENTRIES).map(|(entry, _)| ChunkEntry {
            entry: entry.clone(),
            body: None,
            author_fingerprint: 0,
        });
        Ok(Chunk { location: REMOTE_LOCATION, header, links, entries: entries.collect() })
    }

    /// Returns the source's version of the body at `position`, whether or not it is redacted.
    pub fn read_remote_body(&mut self, position: Cursor) -> Result<BodyStatus> {
        let block = self.fetch_block(position.commit_number)?;
        let commit = get_commit(&block, position.commit_number);
        Ok(match commit.entries.get(position.entry_index as usize) {
            Some((entry, BodyStatus::Present(_)))
                if self
                    .content
                    .expiry_cutoffs
                    .is_expired(&entry.event, commit.summary.timestamp) =>
            {
                BodyStatus::Gone
            }
            Some((_, body)) => body.clone(),
            None => BodyStatus::Unavailable,
        })
    }

    /// Lists the released commits that may match `key`, in order.
    pub fn find_remote_commits(&mut self, key: RemoteKey) -> Result<Arc<[u64]>> {
        match self.count_released_commits() {
            count @ 1.. if self.may_fetch => {
                let listed = self.content.remote.find_commits(self.view.head.realm, key, count)?;
                let mut numbers = self.list_stub_commits(key)?;
                numbers.retain(|number| *number < count);
                numbers.extend(listed.iter());
                numbers.sort_unstable();
                numbers.dedup();
                Ok(numbers.into())
            }
            _ => Ok(Arc::default()),
        }
    }

    /// Returns the first entry of the commits `numbers` whose event is `id`.
    pub fn find_event_in(
        &mut self,
        numbers: impl Iterator<Item = u64>,
        id: &EventId,
    ) -> Result<Option<LocatedEntry>> {
        for number in numbers {
            let mut current = Some(self.read_first_chunk(number, number)?);
            while let Some(chunk) = current {
                let mut entries = self.decode_chunk(&chunk)?.into_located_entries();
                if let Some(entry) =
                    entries.find(|entry| entry.stored.entry.event.compute_id() == *id)
                {
                    return Ok(Some(entry));
                }
                current = self.read_next_chunk(&chunk)?;
            }
        }
        Ok(None)
    }

    /// Like [`Self::find_event`], but repeats no fetch. A cached result has no timestamp.
    pub fn find_redaction_target(&mut self, id: EventId) -> Result<Option<LocatedEntry>> {
        let (remote, realm) = (&self.content.remote, self.view.head.realm);
        if let Some((position, entry)) = remote.get_redaction_target(realm, id) {
            let stored = ChunkEntry { entry, body: None, author_fingerprint: 0 };
            return Ok(Some(LocatedEntry {
                position,
                timestamp: 0,
                chunk_location: REMOTE_LOCATION,
                stored,
            }));
        }
        let target = self.find_event(&id, 0)?;
        if let Some(target) =
            target.as_ref().filter(|target| target.chunk_location == REMOTE_LOCATION)
        {
            remote.insert_redaction_target(realm, id, target.position, target.stored.entry.clone());
        }
        Ok(target)
    }

    /// Returns whether a page that has made progress should end before commit `number`. A read that
    /// must not wait ends with its first block, since a repetition may find that one evicted.
    pub fn is_fetch_overdue(&self, number: u64) -> bool {
        self.first_fetch_time.is_some_and(|time| {
            !self.has_fetched_commit(number)
                && (!is_remote_wait_allowed() || time.elapsed() > MAX_PAGE_FETCH_TIME)
        })
    }

    /// Returns whether the block that was fetched last has commit `number`.
    pub fn has_fetched_commit(&self, number: u64) -> bool {
        self.remote_block.as_ref().is_some_and(|block| block.get_commit(number).is_some())
    }

    fn fetch_block(&mut self, number: u64) -> Result<Arc<RemoteBlock>> {
        if !self.has_fetched_commit(number) {
            self.count_released_commits();
            self.first_fetch_time.get_or_insert_with(Instant::now);
            if !self.may_fetch || number >= self.view.remote_commit_count {
                return Err(StoreError::NotLocal);
            }
            self.remote_block = Some(self.content.remote.fetch_block(
                self.view.head.realm,
                number,
                self.needs_bodies,
            )?);
        }
        self.remote_block.clone().ok_or(StoreError::NotLocal)
    }

    fn read_whole_commit(&mut self, number: u64) -> Result<RemoteCommit> {
        let first = self.read_first_chunk(number, self.view.head.number)?;
        let mut commit = RemoteCommit {
            number,
            summary: first.header.summary,
            previous_hash: Default::default(),
            handoff: None,
            certificate: None,
            entries: Vec::new(),
        };
        let mut current = Some(first);
        while let Some(record) = current {
            let mut chunk = self.decode_chunk(&record)?;
            if let Some(CommitLinks { predecessor, handoff, certificate }) = chunk.links.take() {
                commit.previous_hash = if number == 0 { Default::default() } else { predecessor };
                commit.handoff = handoff;
                commit.certificate =
                    self.find_late_certificate(number)?.or(certificate).map(Box::new);
            }
            for entry in chunk.into_located_entries() {
                let body = self.read_body_status(&entry)?;
                commit.entries.push((entry.stored.entry, body));
            }
            current = self.read_next_chunk(&record)?;
        }
        Ok(commit)
    }
}

fn get_commit(block: &RemoteBlock, number: u64) -> &RemoteCommit {
    block.get_commit(number).expect("a fetched block has the commit that it was fetched for")
}
