//! A node's side of an audit: reading pages and building proofs from its ledgers.

use foldhash::HashSet;
use realmlog_core::Head;
use realmlog_ledger::{
    BodyStatus, EvidenceClosure, HistoryRequest, Ledger, LedgerError, Ledgers, StoredCommit,
};
use realmlog_protocol::{
    CertifiedRun, CommitCertificate, Event, EventId, EvidenceId, EvidenceObject, Hash,
    OrganizationId, RealmId, Receipt, Rejection, reject,
};

use crate::export::{AuditPage, AuditPageRequest};
use crate::proof::EventProof;

const MAX_PAGE_BYTES: usize = 1 << 20;

/// One realm as a node stores it. The caller decides who may ask.
pub struct AuditSource<'a> {
    /// The node's ledgers.
    pub ledgers: &'a Ledgers,
    /// The realm to read.
    pub realm: RealmId,
    /// The node's organization.
    pub organization: OrganizationId,
    /// Signs the hash of a commit of that organization's station, if this node may sign now.
    pub certify: &'a dyn Fn(Hash) -> Option<CommitCertificate>,
}

impl AuditSource<'_> {
    /// Reads a page of this realm, with the bodies of every circle.
    pub fn read_page(&self, request: &AuditPageRequest) -> Result<AuditPage, Rejection> {
        let AuditPageRequest { first_commit: first_number, include_bodies, .. } = *request;
        let history = HistoryRequest {
            first_number,
            last_number: u64::MAX,
            max_bytes: MAX_PAGE_BYTES,
            include_bodies,
        };
        let ledger = self.select_ledger()?;
        let stored = ledger.read_history_page(&self.realm, &history).map_err(reject_storage)?;
        let stored = stored.ok_or_else(|| reject_uncertified(first_number))?;
        let last_number = stored.last_header.number;
        let certificate = match stored.certificate {
            Some(certificate) => certificate,
            None => self.obtain_certificate(last_number, stored.last_commit_hash)?,
        };
        let mut page = AuditPage {
            evidence: Vec::new(),
            commits: CertifiedRun { run: stored.run, certificate },
            bodies: stored.bodies,
            head_number: ledger.get_head(&self.realm).map_or(last_number, |head| head.number),
        };
        if let Some(known_ids) = &request.known_evidence {
            let known_ids: HashSet<_> = known_ids.iter().collect();
            let roots: Vec<_> = page.list_evidence_ids().collect();
            let closure = EvidenceClosure::find(self.ledgers, &roots, |id| known_ids.contains(id))
                .and_then(EvidenceClosure::collect_objects);
            page.evidence =
                closure.map_err(reject_storage)?.into_iter().map(|(_, object)| object).collect();
        }
        Ok(page)
    }

    /// Proves an event under the node's head. A body that is not stored is left out.
    pub fn prove_event(
        &self,
        event_id: &EventId,
        include_body: bool,
    ) -> Result<EventProof, Rejection> {
        let (ledger, realm) = (self.select_ledger()?, &self.realm);
        let event = ledger.read_event(realm, event_id).map_err(reject_storage)?;
        let event =
            event.ok_or_else(|| reject!(NotFound, "realm {realm} has no event {event_id}"))?;
        let (head, tenures) = self.read_head_and_tenures()?;
        let (number, entry_index) = (event.position.commit_number, event.position.entry_index);
        let certificate = self.obtain_certificate(head.header.number, head.hash)?;
        let Receipt { header, entry_path, handoff_hash, certificate, .. } =
            self.read_commit(number)?.to_receipt_builder().build_receipt(entry_index, certificate);
        let starts = tenures
            .iter()
            .skip(1)
            .map(|(start, _)| *start)
            .filter(|start| *start <= head.header.number);
        let transfers =
            starts.map(|start| self.prove_transfer(start)).collect::<Result<Vec<_>, _>>()?;

        let certificates =
            transfers.iter().map(|(_, receipt)| &receipt.certificate).chain([&certificate]);
        let signer_ids =
            [event.entry.event.evidence_id, event.entry.admission.checkpoint.station_certificate];
        let mut evidence = Vec::new();
        for id in certificates.map(|certificate| certificate.station_certificate).chain(signer_ids)
        {
            self.collect_keys_and_grants(id, &mut evidence)?;
        }
        Ok(EventProof {
            genesis: self.read_commit(0)?.entries.swap_remove(0).event.content,
            transfers,
            certified_summary: head.get_summary(),
            certified_previous_hash: head.header.previous_hash,
            certificate,
            commit_path: ledger
                .prove_commit(realm, number, head.header.number)
                .map_err(reject_storage)?,
            header,
            handoff_hash,
            entry_index,
            entry_path,
            entry: event.entry,
            body: match event.body {
                BodyStatus::Present(body) if include_body => Some(body),
                _ => None,
            },
            evidence: evidence.into_iter().map(|(_, object)| object).collect(),
        })
    }

    /// Proves the transfer that ends the commit before `tenure_start`, whose handoff certifies it.
    fn prove_transfer(&self, tenure_start: u64) -> Result<(Event, Receipt), Rejection> {
        let handoff = self.read_commit(tenure_start)?.handoff;
        let handoff = handoff.and_then(|handoff| handoff.get_certificate().cloned());
        let handoff = handoff.ok_or_else(|| reject_uncertified(tenure_start - 1))?;
        let mut commit = self.read_commit(tenure_start - 1)?;
        let last_index = commit.entries.len() - 1;
        let receipt = commit.to_receipt_builder().build_receipt(last_index as u32, handoff);
        Ok((commit.entries.swap_remove(last_index).event.content, receipt))
    }

    /// Appends the closure of `id` without revocation entries. Protocol limits bound its depth.
    fn collect_keys_and_grants(
        &self,
        id: EvidenceId,
        closure: &mut Vec<(EvidenceId, EvidenceObject)>,
    ) -> Result<(), Rejection> {
        if closure.iter().any(|(collected, _)| *collected == id) {
            return Ok(());
        }
        let object = self
            .ledgers
            .get_evidence(&id)
            .and_then(|object| object.ok_or(LedgerError::MissingEvidence(id)));
        let object = object.map_err(reject_storage)?;
        match &object {
            EvidenceObject::StationCertificate(certificate) => {
                self.collect_keys_and_grants(certificate.root, closure)?
            }
            _ => object
                .list_dependencies()
                .try_for_each(|id| self.collect_keys_and_grants(id, closure))?,
        }
        closure.push((id, object));
        Ok(())
    }

    /// Signs commit `number` if this node's station committed it, or else reads its certificate.
    fn obtain_certificate(&self, number: u64, hash: Hash) -> Result<CommitCertificate, Rejection> {
        let governed = &self.ledgers.governed;
        let station = governed.find_station_at(&self.realm, number);
        let header = governed.read_commit_header(&self.realm, number).map_err(reject_storage)?;
        let is_own = station == Some(self.organization)
            && header.is_some_and(|header| header.compute_hash() == hash);
        let certificate = match is_own {
            true => (self.certify)(hash),
            false => self
                .select_ledger()?
                .read_certificate(&self.realm, number)
                .map_err(reject_storage)?,
        };
        certificate.ok_or_else(|| reject_uncertified(number))
    }

    fn read_head_and_tenures(&self) -> Result<(Head, Vec<(u64, OrganizationId)>), Rejection> {
        let ledger = self.select_ledger()?;
        let result = ledger.read_partial_state(&self.realm, |state| {
            Some((*state.get_head()?, state.list_tenures().to_vec()))
        });
        result.flatten().ok_or_else(|| self.reject_unknown_realm())
    }

    fn read_commit(&self, number: u64) -> Result<StoredCommit, Rejection> {
        let commit = self.select_ledger()?.read_commit_without_bodies(&self.realm, number);
        commit.map_err(reject_storage)?.ok_or_else(|| reject_uncertified(number))
    }

    fn select_ledger(&self) -> Result<&Ledger, Rejection> {
        let ledger = self.ledgers.select_ledger(&self.realm);
        ledger.map(AsRef::as_ref).ok_or_else(|| self.reject_unknown_realm())
    }

    fn reject_unknown_realm(&self) -> Rejection {
        reject!(UnknownRealm, "this node does not have realm {}", self.realm)
    }
}

fn reject_uncertified(number: u64) -> Rejection {
    reject!(ReplicaBehind, "this node has no certificate that covers commit {number}")
}

/// Hides file paths from the caller. The ledger logs corruption itself.
fn reject_storage(error: LedgerError) -> Rejection {
    match error {
        _ if error.is_remote_failure() => reject!(StorageUnavailable, "{error}"),
        LedgerError::UnverifiedAbsence => reject!(UnverifiedAbsence, "{error}"),
        LedgerError::Store(_) => reject!(StorageUnavailable, "this node cannot read its storage"),
        other => reject!(ReplicaBehind, "{other}"),
    }
}
