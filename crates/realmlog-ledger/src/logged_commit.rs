//! Reading a whole commit from the record log, without an index.

use std::ops::Range;

use realmlog_core::{EvidenceCache, VerifiedCommit, Verifier};
use realmlog_protocol::{Commit, CommitCertificate, CommitRun, Cursor, EvidenceId, Hash, RealmId};
use realmlog_store::{BodyLocation, Record, StoreError, StoreReader};

use crate::commit_record::{Chunk, ChunkHeader, decode_chunk};
use crate::content::Content;
use crate::error::{LedgerError, Result};
use crate::evidence_closure::load_closure;

/// What indexing a chunk needs besides its entries.
pub(crate) struct LoggedChunk {
    pub header: ChunkHeader,
    pub locations: Range<u64>,
    pub bodies: Vec<Option<BodyLocation>>,
}

pub(crate) struct LoggedCommit {
    /// Has exactly one commit.
    pub run: CommitRun,
    pub certificate: Option<CommitCertificate>,
    pub chunks: Vec<LoggedChunk>,
}

impl LoggedCommit {
    /// Reads the commit of `realm` that starts with `record`. Fails with [`StoreError::NotLocal`] if
    /// a later chunk has been released.
    pub fn read(
        reader: &mut StoreReader,
        realm: RealmId,
        record: Record,
    ) -> Result<Self, StoreError> {
        Self::read_with(reader, realm, record, |reader, record| {
            reader.decode_record(record, |input, dictionary| {
                decode_chunk(realm, record.location, input, dictionary)
            })
        })
    }

    /// Like [`Self::read`], with `decode` for each record.
    pub fn read_with(
        reader: &mut StoreReader,
        realm: RealmId,
        mut record: Record,
        decode: impl Fn(&mut StoreReader, &Record) -> Result<Chunk, StoreError>,
    ) -> Result<Self, StoreError> {
        let (mut entries, mut chunks, mut links) = (Vec::new(), Vec::new(), None);
        loop {
            let chunk = decode(reader, &record)?;
            let (header, locations) = (chunk.header, record.location..record.next_location);
            let bodies = chunk.entries.iter().map(|entry| entry.body).collect();
            links = links.or(chunk.links);
            entries.extend(chunk.entries.into_iter().map(|stored| stored.entry));
            chunks.push(LoggedChunk { header, locations, bodies });
            if !header.has_continuation {
                break;
            }
            record = reader.read_record(record.next_location)?;
            ChunkHeader::parse(&record.payload).ok_or(StoreError::NotLocal)?;
        }
        let (links, header) = (links.ok_or(StoreError::NotLocal)?, chunks[0].header);
        let commit = Commit {
            timestamp: header.summary.timestamp,
            state_digest: header.summary.state_digest,
            handoff: links.handoff,
            entries,
        };
        let first_number = header.commit_number;
        let previous_hash = if first_number == 0 { Hash::ZERO } else { links.predecessor };
        let run = CommitRun { realm, first_number, previous_hash, commits: vec![commit] };
        Ok(Self { run, certificate: links.certificate, chunks })
    }

    /// Yields each entry's position, and the location of the body that was stored with it.
    pub fn list_bodies(&self) -> impl Iterator<Item = (Cursor, Option<BodyLocation>)> {
        self.chunks.iter().flat_map(|chunk| {
            let bodies = chunk.bodies.iter().enumerate();
            bodies.map(|(offset, body)| (chunk.header.get_cursor(offset), *body))
        })
    }

    pub fn list_evidence_ids(&self) -> Vec<EvidenceId> {
        self.run.commits.iter().flat_map(Commit::list_evidence_ids).collect()
    }
}

impl Content {
    /// Rebuilds the one commit of `run`, which this node has verified before.
    pub fn restore_commit(&self, cache: &EvidenceCache, run: CommitRun) -> Result<VerifiedCommit> {
        let mut commits = Verifier::restore_run(cache, run).or_else(|unverified| {
            // The error omits a revocation log whose station certificate is missing too.
            let ids =
                Vec::from_iter(unverified.input.commits.iter().flat_map(Commit::list_evidence_ids));
            let _pin = cache.pin_evidence(ids.clone());
            for id in ids {
                if !load_closure(cache, &id, self, usize::MAX)? {
                    return Err(LedgerError::MissingEvidence(id));
                }
            }
            Verifier::restore_run(cache, unverified.input)
                .map_err(|unverified| LedgerError::MissingEvidence(unverified.error[0]))
        })?;
        Ok(commits.swap_remove(0))
    }
}
