//! Verifies an export file with the same check and reducer that servers run.

use std::io::Read;
use std::sync::Arc;
use std::thread;

use foldhash::HashMap;
use realmlog_core::{
    EvidenceCache, RealmState, SignaturePolicy, VerifiedEntry, VerifiedRun, VerifiedStation,
    Verifier, WindowHistory,
};
use realmlog_protocol::{
    Body, Cursor, Hash, KeyEpoch, KeyStanding, OrganizationId, RealmId, Timestamp, judge_key,
};
use serde::Serialize;

use crate::container::{FileKind, FrameReader};
use crate::error::AuditError;
use crate::export::AuditPage;

/// Pages whose signatures are verified at once, one thread each.
const PARALLEL_PAGE_COUNT: usize = 8;

/// What a verified export establishes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ExportReport {
    /// The realm.
    pub realm: RealmId,
    /// The number of the last commit. The realm may have later ones.
    pub commit_number: u64,
    /// The hash of the last commit.
    pub commit_hash: Hash,
    /// The number of the commit that has the caller's trusted hash, if the export holds it.
    #[serde(skip)]
    pub trusted_commit_number: Option<u64>,
    /// The state digest after the last commit.
    pub state_digest: Hash,
    /// The timestamp of the last commit.
    pub timestamp: Timestamp,
    /// The organization that certified the last commit.
    pub station: OrganizationId,
    /// The epoch of the key that certified the last commit.
    pub key_epoch: KeyEpoch,
    /// The number of events.
    pub event_count: u64,
    /// The number of bodies in the file, each of which matches its event.
    pub body_count: u64,
    /// The number of events that have a body which is not in the file.
    pub omitted_body_count: u64,
}

/// Verifies every signature, rule, state digest and body of the export of `realm` in `input`.
pub fn verify_export(realm: RealmId, input: impl Read) -> Result<ExportReport, AuditError> {
    verify_export_with_head(realm, None, input)
}

/// Like [`verify_export`], and finds the commit with `trusted_hash`, which confirms all before it.
pub fn verify_export_with_head(
    realm: RealmId,
    trusted_hash: Option<Hash>,
    input: impl Read,
) -> Result<ExportReport, AuditError> {
    verify_and_visit(realm, trusted_hash, input, |_, _, _, _| Ok(()))
}

/// A page whose signatures and bodies are verified.
type VerifiedPage = (VerifiedRun, Vec<Option<Body>>);

/// Calls `visit` with each entry of a commit that has passed every rule, and its body if present.
pub(crate) fn verify_and_visit<E: From<AuditError>>(
    realm: RealmId,
    trusted_hash: Option<Hash>,
    input: impl Read,
    mut visit: impl FnMut(Cursor, Timestamp, &VerifiedEntry, Option<&Body>) -> Result<(), E>,
) -> Result<ExportReport, E> {
    let mut reader = FrameReader::open(input, FileKind::Export)?;
    let mut verifier = ExportVerifier {
        evidence: EvidenceCache::with_capacity(usize::MAX),
        state: RealmState::new(realm),
        history: WindowHistory::default(),
        admitting_keys: HashMap::default(),
        trusted_hash,
        report: ExportReport { realm, ..ExportReport::default() },
    };
    let mut pages = Vec::new();
    loop {
        let offset = reader.offset;
        let next_page = reader.read_frame().and_then(|frame| {
            let page = (!frame.is_empty()).then(|| verifier.accept_page(&frame));
            page.transpose().map_err(|reason| AuditError::invalid(offset, reason))
        });
        // The pages before an invalid frame are visited too.
        if !matches!(next_page, Ok(Some(_))) || pages.len() == PARALLEL_PAGE_COUNT {
            for (offset, page) in verifier.verify_pages(std::mem::take(&mut pages)) {
                let locate_error = |reason| AuditError::invalid(offset, reason);
                let (run, bodies) = page.map_err(locate_error)?;
                verifier.apply_run(&run).map_err(locate_error)?;
                let mut bodies = bodies.iter();
                for commit in &run.commits {
                    let header = commit.get_header();
                    for (entry_index, entry) in (0..).zip(commit.get_entries()) {
                        let position = Cursor { commit_number: header.number, entry_index };
                        visit(
                            position,
                            header.timestamp,
                            entry,
                            bodies.next().and_then(Option::as_ref),
                        )?;
                    }
                }
            }
        }
        let Some(page) = next_page? else {
            if verifier.report.event_count == 0 {
                return Err(AuditError::invalid(offset, "the export has no commit").into());
            }
            return Ok(reader.expect_end().map(|()| verifier.report)?);
        };
        pages.push((offset, page));
    }
}

struct ExportVerifier {
    evidence: EvidenceCache,
    state: RealmState,
    history: WindowHistory,
    /// The key of each organization's last admission. By rule V4 it is the latest in the log.
    admitting_keys: HashMap<OrganizationId, Arc<VerifiedStation>>,
    trusted_hash: Option<Hash>,
    report: ExportReport,
}

impl ExportVerifier {
    /// Decodes a page and verifies its evidence.
    fn accept_page(&mut self, frame: &[u8]) -> Result<AuditPage, String> {
        let page = AuditPage::decode_frame(frame).map_err(|error| error.to_string())?;
        let (realm, expected) = (page.commits.run.realm, self.report.realm);
        if realm != expected {
            return Err(format!(
                "wrong_realm: the export is of realm {realm}, expected {expected}"
            ));
        }
        for (id, verdict) in self.evidence.verify_and_insert(&page.evidence) {
            verdict.map_err(|error| format!("evidence {id}: {error}"))?;
        }
        self.report.body_count += page.bodies.iter().flatten().count() as u64;
        self.report.omitted_body_count += page.list_omitted_bodies().count() as u64;
        Ok(page)
    }

    /// Verifies the signatures of pages in parallel, each given with its offset.
    fn verify_pages(
        &self,
        pages: Vec<(u64, AuditPage)>,
    ) -> Vec<(u64, Result<VerifiedPage, String>)> {
        let evidence = &self.evidence;
        thread::scope(|scope| {
            let spawn = |(offset, page)| scope.spawn(move || (offset, verify_page(evidence, page)));
            let threads: Vec<_> = pages.into_iter().map(spawn).collect();
            threads
                .into_iter()
                .map(|thread| thread.join().expect("the check does not panic"))
                .collect()
        })
    }

    fn apply_run(&mut self, run: &VerifiedRun) -> Result<(), String> {
        for commit in &run.commits {
            let header = commit.get_header();
            let verdict = self.state.apply_commit(commit, &self.history);
            verdict.map_err(|error| format!("commit {}: {error}", header.number))?;
            let head = self.state.get_head().expect("a commit was applied");
            self.history.append_commit(commit, head);
            for entry in commit.get_entries() {
                let key = entry.get_checkpoint().get_station();
                self.admitting_keys.insert(key.organization, key.clone());
            }
            if Some(head.hash) == self.trusted_hash {
                self.report.trusted_commit_number = Some(header.number);
            }
            self.report = ExportReport {
                commit_hash: head.hash,
                commit_number: header.number,
                state_digest: header.state_digest,
                timestamp: header.timestamp,
                station: run.certifier.organization,
                key_epoch: run.certifier.key_epoch,
                event_count: head.event_count,
                ..self.report
            };
        }
        self.check_certifier(&run.certifier)
    }

    /// A station certifies an admission of its own only with that key or a later one.
    fn check_certifier(&self, certifier: &VerifiedStation) -> Result<(), String> {
        let Some(known) = self.admitting_keys.get(&certifier.organization) else { return Ok(()) };
        match judge_key(certifier.get_lineage(), known.get_lineage()) {
            KeyStanding::Current => Ok(()),
            standing => Err(format!(
                "commit {}: invalid_certificate: it is certified by key epoch {}, which is {standing} \
                 since the log has an admission by key epoch {}",
                self.report.commit_number, certifier.key_epoch, known.key_epoch
            )),
        }
    }
}

/// Runs stage 1 of the check on a page, and checks its bodies.
fn verify_page(evidence: &EvidenceCache, page: AuditPage) -> Result<VerifiedPage, String> {
    let (first, last) = (page.commits.run.first_number, page.get_next_number().saturating_sub(1));
    let mut bodies = page.bodies.iter();
    for (number, commit) in (first..=last).zip(&page.commits.run.commits) {
        for (index, (entry, body)) in commit.entries.iter().zip(&mut bodies).enumerate() {
            if body.is_some() {
                let verdict = entry.event.check_body(body.as_ref());
                verdict.map_err(|error| format!("commit {number}: entry {index}: {error}"))?;
            }
        }
    }
    if bodies.next().is_some() {
        return Err(format!("commits {first} to {last} have more bodies than entries"));
    }
    let verifier = Verifier::new(evidence, SignaturePolicy::Verify);
    let result = verifier.verify_runs(vec![page.commits]).swap_remove(0);
    let run =
        result.map_err(|unverified| format!("commits {first} to {last}: {}", unverified.error))?;
    Ok((run, page.bodies))
}
