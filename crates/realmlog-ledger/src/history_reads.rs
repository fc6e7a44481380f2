//! Reading whole commits and their certificates.

use std::ops::Range;

use realmlog_protocol::{
    Body, Commit, CommitCertificate, CommitHeader, CommitRun, Entry, EvidenceId, Handoff, Hash,
    RealmId, ReceiptBuilder,
};
use realmlog_store::StoreError;

use crate::entry_reads::ENTRY_BYTES_ESTIMATE;
use crate::error::Result;
use crate::keys::Key;
use crate::ledger::{Ledger, LedgerKind};
use crate::realm_reader::RealmReader;
use crate::side_record::SideRecord;

/// A run without an inner certificate is oversized beyond this. One more commit still fits a frame.
pub(crate) const MAX_RUN_BYTES: usize = 4 << 20;

/// What to return if the first certificate lies beyond [`MAX_RUN_BYTES`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OversizedRun {
    /// The whole run.
    Complete,
    /// The whole run, with `None` for the bodies of its later commits.
    OmitBodies,
    /// Its first commits, with `None` for the certificate.
    Split,
}

/// The range and size of a page of commits.
#[derive(Clone, Copy, Debug)]
pub struct HistoryRequest {
    /// The page's first commit.
    pub first_number: u64,
    /// The page ends at or before this commit and the head.
    pub last_number: u64,
    /// The page exceeds this only if it could not end at any earlier commit.
    pub max_bytes: usize,
    /// Whether to read bodies.
    pub include_bodies: bool,
}

impl HistoryRequest {
    /// Returns what an entry counts toward `max_bytes`.
    pub fn estimate_entry_bytes(body_length: usize) -> usize {
        ENTRY_BYTES_ESTIMATE + body_length
    }
}

/// Consecutive commits that end at a commit that has or can get a certificate.
#[derive(Clone, Debug)]
pub struct HistoryPage {
    /// At least one commit.
    pub run: CommitRun,
    /// The hash of the last commit.
    pub last_commit_hash: Hash,
    /// The header of the last commit.
    pub last_header: CommitHeader,
    /// The last commit's certificate. `None` if this ledger's own station must certify it, or after
    /// [`OversizedRun::Split`].
    pub certificate: Option<CommitCertificate>,
    /// One item per entry, in order, of every circle. The caller filters them by entitlement.
    pub bodies: Vec<Option<Body>>,
}

/// One commit of a realm's log.
#[derive(Clone, Debug)]
pub struct StoredCommit {
    /// The commit's header.
    pub header: CommitHeader,
    /// See [`Commit::handoff`].
    pub handoff: Option<Box<Handoff>>,
    /// The entries in order.
    pub entries: Vec<Entry>,
    /// One item per entry.
    pub bodies: Vec<Option<Body>>,
}

impl StoredCommit {
    /// Returns the builder of this commit's receipts.
    pub fn to_receipt_builder(&self) -> ReceiptBuilder {
        let entries = self.entries.iter();
        let hashes: Vec<_> = entries
            .map(|entry| (entry.event.compute_id(), entry.compute_attestation_hash()))
            .collect();
        ReceiptBuilder::new(self.header, self.handoff.as_deref(), hashes.into_iter())
    }
}

struct DecodedCommit {
    commit: Commit,
    previous_hash: Hash,
    certificate: Option<CommitCertificate>,
    byte_count: usize,
}

/// A commit at which a page can end.
struct PageEnd {
    number: u64,
    previous_hash: Hash,
    entry_count: usize,
    certificate: Option<CommitCertificate>,
}

impl Ledger {
    /// Reads a page of commits. Returns `None` if no commit in the range can end one.
    pub fn read_history_page(
        &self,
        realm: &RealmId,
        request: &HistoryRequest,
    ) -> Result<Option<HistoryPage>> {
        self.read_bounded_page(realm, request, OversizedRun::Complete)
    }

    /// Like [`Ledger::read_history_page`], for a page that must fit a frame or a proposal.
    pub fn read_bounded_page(
        &self,
        realm: &RealmId,
        request: &HistoryRequest,
        oversized_run: OversizedRun,
    ) -> Result<Option<HistoryPage>> {
        self.read_log(realm, request.first_number, |reader| {
            reader.read_history_page(request, &self.list_own_tenures(realm), oversized_run)
        })
    }

    /// Like [`Ledger::read_bounded_page`], where the caller can certify `request.last_number`.
    pub fn read_page_to_certify(
        &self,
        realm: &RealmId,
        request: &HistoryRequest,
        oversized_run: OversizedRun,
    ) -> Result<Option<HistoryPage>> {
        let last_commit = request.last_number..request.last_number.saturating_add(1);
        self.read_log(realm, request.first_number, |reader| {
            reader.read_history_page(request, std::slice::from_ref(&last_commit), oversized_run)
        })
    }

    /// Reads commit `number` with its bodies.
    pub fn read_commit(&self, realm: &RealmId, number: u64) -> Result<Option<StoredCommit>> {
        self.read_stored_commit(realm, number, true)
    }

    /// Reads commit `number` with `None` for every body.
    pub fn read_commit_without_bodies(
        &self,
        realm: &RealmId,
        number: u64,
    ) -> Result<Option<StoredCommit>> {
        self.read_stored_commit(realm, number, false)
    }

    /// Reads the evidence id of each event of commit `number`, and hashes nothing.
    pub fn list_signer_evidence(
        &self,
        realm: &RealmId,
        number: u64,
    ) -> Result<Option<Vec<EvidenceId>>> {
        self.read_log(realm, number, |reader| {
            if number > reader.view.head.number {
                return Ok(None);
            }
            let commit = reader.read_commit(number, number, false, &mut Vec::new())?.commit;
            Ok(Some(commit.entries.iter().map(|entry| entry.event.evidence_id).collect()))
        })
    }

    /// Reads the header of commit `number`.
    pub fn read_commit_header(&self, realm: &RealmId, number: u64) -> Result<Option<CommitHeader>> {
        Ok(self.read_commit_without_bodies(realm, number)?.map(|commit| commit.header))
    }

    /// Reads the newest stored certificate of exactly commit `number`.
    pub fn read_certificate(
        &self,
        realm: &RealmId,
        number: u64,
    ) -> Result<Option<CommitCertificate>> {
        self.read_log(realm, number, |reader| {
            if number > reader.view.head.number {
                return Ok(None);
            }
            if let Some(certificate) = reader.find_late_certificate(number)? {
                return Ok(Some(certificate));
            }
            let chunk = reader.read_first_chunk(number, number)?;
            Ok(reader.decode_chunk(&chunk)?.links.and_then(|links| links.certificate))
        })
    }

    fn read_stored_commit(
        &self,
        realm: &RealmId,
        number: u64,
        include_bodies: bool,
    ) -> Result<Option<StoredCommit>> {
        self.read_log(realm, number, |reader| {
            if number > reader.view.head.number {
                return Ok(None);
            }
            let mut bodies = Vec::new();
            let DecodedCommit { commit, previous_hash, .. } =
                reader.read_commit(number, number, include_bodies, &mut bodies)?;
            let header = commit.compute_header(*realm, number, previous_hash);
            let Commit { handoff, entries, .. } = commit;
            Ok(Some(StoredCommit { header, handoff, entries, bodies }))
        })
    }

    /// Lists the commit ranges that this ledger's station can certify.
    fn list_own_tenures(&self, realm: &RealmId) -> Vec<Range<u64>> {
        if self.shared.kind == LedgerKind::Mirror {
            return Vec::new();
        }
        let tenures = self.shared.lock_content().inspect_realm(realm, |realm| {
            let own_station = realm.summary.builder.unwrap_or(realm.get_head().station);
            let tenures = &realm.summary.tenures;
            let ends = tenures.iter().skip(1).map(|(start, _)| *start).chain([u64::MAX]);
            let own = tenures.iter().zip(ends).filter(|((_, station), _)| *station == own_station);
            own.map(|((start, _), end)| *start..end).collect()
        });
        tenures.unwrap_or_default()
    }
}

impl RealmReader<'_> {
    fn read_history_page(
        &mut self,
        request: &HistoryRequest,
        own_tenures: &[Range<u64>],
        oversized_run: OversizedRun,
    ) -> Result<Option<HistoryPage>, StoreError> {
        let (realm, first_number) = (self.view.head.realm, request.first_number);
        let last_number = request.last_number.min(self.view.head.number);
        let mut run = CommitRun { realm, first_number, previous_hash: Hash::ZERO, commits: vec![] };
        let (mut bodies, mut byte_count, mut end) = (Vec::new(), 0, None);
        let mut uncertified_end = None;
        for number in first_number..=last_number {
            if end.is_some() && self.is_fetch_overdue(number) {
                break;
            }
            let omits_bodies = oversized_run == OversizedRun::OmitBodies
                && end.is_none()
                && byte_count > MAX_RUN_BYTES;
            let include_bodies = request.include_bodies && !omits_bodies;
            let DecodedCommit { commit, previous_hash, mut certificate, byte_count: commit_bytes } =
                self.read_commit(number, last_number, include_bodies, &mut bodies)?;
            byte_count += commit_bytes;
            if oversized_run == OversizedRun::Split && byte_count > MAX_RUN_BYTES {
                end = end.or(uncertified_end.take());
                if end.is_some() {
                    break;
                }
            }
            if byte_count > request.max_bytes && end.is_some() {
                break;
            }
            if number == first_number {
                run.previous_hash = previous_hash;
            }
            let is_transfer = (commit.entries.last()).is_some_and(|entry| {
                matches!(entry.event.action, realmlog_protocol::Action::RealmTransfer(_))
            });
            run.commits.push(commit);
            let is_own = own_tenures.iter().any(|tenure| tenure.contains(&number));
            if is_own {
                certificate = None;
            } else if certificate.is_none() && number == last_number {
                certificate = self.find_late_certificate(number)?;
                if certificate.is_none() && is_transfer && number < self.view.head.number {
                    // The next commit's handoff is the former station's certificate of this one.
                    let next = self.read_commit(number + 1, number + 1, false, &mut Vec::new())?;
                    certificate = next.commit.get_handoff_certificate().cloned();
                }
            }
            let can_end = is_own || certificate.is_some();
            *(if can_end { &mut end } else { &mut uncertified_end }) =
                Some(PageEnd { number, previous_hash, entry_count: bodies.len(), certificate });
        }

        let Some(PageEnd { number, previous_hash, entry_count, mut certificate }) = end else {
            return Ok(None);
        };
        if certificate.is_some() {
            certificate = self.find_late_certificate(number)?.or(certificate);
        }
        let last_index = (number - first_number) as usize;
        run.commits.truncate(last_index + 1);
        bodies.truncate(entry_count);
        let last_header = run.commits[last_index].compute_header(realm, number, previous_hash);
        let last_commit_hash = last_header.compute_hash();
        Ok(Some(HistoryPage { run, last_commit_hash, last_header, certificate, bodies }))
    }

    /// Reads commit `number` and appends one item per entry to `bodies`.
    fn read_commit(
        &mut self,
        number: u64,
        last_number: u64,
        include_bodies: bool,
        bodies: &mut Vec<Option<Body>>,
    ) -> Result<DecodedCommit, StoreError> {
        let first = self.read_first_chunk(number, last_number)?;
        let (timestamp, state_digest) =
            (first.header.summary.timestamp, first.header.summary.state_digest);
        let commit = Commit { timestamp, state_digest, handoff: None, entries: Vec::new() };
        let mut decoded =
            DecodedCommit { commit, previous_hash: Hash::ZERO, certificate: None, byte_count: 0 };
        let mut current = Some(first);
        while let Some(record) = current {
            let mut chunk = self.decode_chunk(&record)?;
            if let Some(links) = chunk.links.take() {
                decoded.previous_hash = if number == 0 { Hash::ZERO } else { links.predecessor };
                decoded.commit.handoff = links.handoff;
                decoded.certificate = links.certificate;
            }
            if !record.header.has_continuation {
                decoded.commit.entries.reserve_exact(chunk.entries.len());
            }
            for entry in chunk.into_located_entries() {
                let body = if include_bodies { self.read_body(&entry)? } else { None };
                // A receiver stores a page as one run, and may get an absent body later.
                let digest = entry.stored.entry.event.body.filter(|_| include_bodies);
                let body_length = digest.map_or(0, |digest| digest.length as usize);
                decoded.byte_count += HistoryRequest::estimate_entry_bytes(body_length);
                bodies.push(body);
                decoded.commit.entries.push(entry.stored.entry);
            }
            current = self.read_next_chunk(&record)?;
        }
        Ok(decoded)
    }

    pub fn find_late_certificate(
        &self,
        number: u64,
    ) -> Result<Option<CommitCertificate>, StoreError> {
        if !self.view.has_late_certificates {
            return Ok(None);
        }
        let expected = (self.view.head.realm, number);
        let key = Key::LateCertificate(&expected.0, number);
        self.content.find_side_record(key, self.view.start_location, |record| match record {
            SideRecord::LateCertificate { realm, number, certificate } => {
                ((realm, number) == expected).then_some(certificate)
            }
            _ => None,
        })
    }
}
