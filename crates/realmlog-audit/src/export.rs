//! The pages that a node serves, and the export file that is written from them.

use std::io::{self, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashSet;
use realmlog_protocol::{
    Body, CertifiedRun, CircleId, Commit, EvidenceId, EvidenceObject, RealmId,
};
use realmlog_store::codec::{self, CodecError, StreamCapacity, StreamDecoder, StreamEncoder};
use serde::{Deserialize, Serialize};

use crate::container::{FileKind, write_frame};

/// Selects one page of a realm's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuditPageRequest {
    /// The realm.
    pub realm: RealmId,
    /// The page's first commit.
    pub first_commit: u64,
    /// Whether to include the bodies that the caller may read.
    #[serde(default)]
    pub include_bodies: bool,
    /// If present, the page includes its evidence, except these objects and their dependencies.
    pub known_evidence: Option<Vec<EvidenceId>>,
}

/// Consecutive commits of a realm.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct AuditPage {
    /// Dependencies first.
    pub evidence: Vec<EvidenceObject>,
    /// The commits and the certificate of the last one.
    pub commits: CertifiedRun,
    /// One item per entry.
    pub bodies: Vec<Option<Body>>,
    /// The number of the source's head. It is not verified.
    pub head_number: u64,
}

impl AuditPage {
    /// Returns the number of the commit after this page.
    pub fn get_next_number(&self) -> u64 {
        self.commits.run.first_number.saturating_add(self.commits.run.commits.len() as u64)
    }

    /// Removes the bodies of the circles for which `is_readable` returns `false`.
    pub fn retain_bodies(&mut self, is_readable: impl Fn(&CircleId) -> bool) {
        let entries = self.commits.run.commits.iter().flat_map(|commit| &commit.entries);
        for (entry, body) in entries.zip(&mut self.bodies) {
            body.take_if(|_| !is_readable(&entry.event.get_body_circle(entry.event.compute_id())));
        }
    }

    /// Lists the circle of each event that has a body which this page lacks.
    pub fn list_omitted_bodies(&self) -> impl Iterator<Item = CircleId> {
        let entries = self.commits.run.commits.iter().flat_map(|commit| &commit.entries);
        let omitted = entries.enumerate().filter(|(index, entry)| {
            entry.event.body.is_some() && !matches!(self.bodies.get(*index), Some(Some(_)))
        });
        omitted.map(|(_, entry)| entry.event.get_body_circle(entry.event.compute_id()))
    }

    pub(crate) fn list_evidence_ids(&self) -> impl Iterator<Item = EvidenceId> {
        let ids = self.commits.run.commits.iter().flat_map(Commit::list_evidence_ids);
        ids.chain([self.commits.certificate.station_certificate])
    }

    fn encode_frame(&self) -> Vec<u8> {
        let mut frame = Vec::new();
        codec::write_borsh(&(&self.evidence, &self.commits.certificate, &self.bodies), &mut frame);
        let mut dictionary = StreamEncoder::with_capacity(StreamCapacity::LARGE);
        codec::encode_run(&self.commits.run, &mut dictionary, &mut frame);
        frame
    }

    pub(crate) fn decode_frame(mut frame: &[u8]) -> Result<Self, CodecError> {
        let (evidence, certificate, bodies) = codec::read_borsh(&mut frame)?;
        let mut dictionary = StreamDecoder::with_capacity(StreamCapacity::LARGE);
        let run = codec::decode_run(&mut frame, &mut dictionary)?;
        if !frame.is_empty() {
            return Err(CodecError::Malformed(format!("{} bytes follow the commits", frame.len())));
        }
        Ok(Self { evidence, commits: CertifiedRun { run, certificate }, bodies, head_number: 0 })
    }
}

/// Writes consecutive pages to an export file, with each evidence object once.
pub struct ExportWriter<W> {
    output: W,
    written_ids: HashSet<EvidenceId>,
    /// The written revocation entries that no written entry extends.
    revocation_heads: HashSet<EvidenceId>,
}

impl<W: Write> ExportWriter<W> {
    /// Starts an export file.
    pub fn create(mut output: W) -> io::Result<Self> {
        output.write_all(FileKind::Export.get_magic())?;
        Ok(Self { output, written_ids: HashSet::default(), revocation_heads: HashSet::default() })
    }

    /// Returns `None` if the file has all the evidence that `page` names. Otherwise returns the
    /// [`AuditPageRequest::known_evidence`] with which to request the page again.
    pub fn plan_evidence_request(&self, page: &AuditPage) -> Option<Vec<EvidenceId>> {
        let (known, missing): (HashSet<_>, HashSet<_>) =
            page.list_evidence_ids().partition(|id| self.written_ids.contains(id));
        (!missing.is_empty()).then(|| known.union(&self.revocation_heads).copied().collect())
    }

    /// Appends `page`.
    pub fn write_page(&mut self, mut page: AuditPage) -> io::Result<()> {
        page.evidence.retain(|object| {
            let id = object.compute_id();
            let is_new = self.written_ids.insert(id);
            if let (true, EvidenceObject::Revocation(entry)) = (is_new, object) {
                self.revocation_heads.remove(&entry.previous);
                self.revocation_heads.insert(id);
            }
            is_new
        });
        write_frame(&mut self.output, &page.encode_frame())
    }

    /// Appends the empty frame that ends the file, and returns the flushed output.
    pub fn finish(mut self) -> io::Result<W> {
        write_frame(&mut self.output, &[])?;
        self.output.flush()?;
        Ok(self.output)
    }
}
