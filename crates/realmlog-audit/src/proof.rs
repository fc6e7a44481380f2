//! A self-contained proof of who authorized one event and which commit holds it.

use std::io::Read;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_core::{
    CheckError, EvidenceCache, SignaturePolicy, VerifiedBundle, VerifiedStation, Verifier,
};
use realmlog_crypto::{MerklePath, MountainProof};
use realmlog_protocol::{
    Action, Actor, Body, CommitCertificate, CommitHeader, EntriesSummary, Entry, Event, EventId,
    EvidenceObject, Grant, GrantId, Hash, KeyEpoch, OrganizationId, RealmId, Receipt, StateSummary,
    Timestamp, decode, encode, hash_entry, reject, require,
};
use serde::{Deserialize, Serialize};

use crate::container::{FileKind, FrameReader, write_frame};
use crate::error::AuditError;

/// Selects the event to prove.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProofRequest {
    /// The realm.
    pub realm: RealmId,
    /// The event.
    pub event_id: EventId,
    /// Whether the proof discloses the body.
    #[serde(default)]
    pub include_body: bool,
}

/// The links from a realm's id to one event, and from its signer's root key to its signature.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EventProof {
    /// The realm's genesis, whose id is the realm's and which names the first station.
    pub genesis: Event,
    /// Each `realm.transfer` before the certified commit, with the former station's receipt.
    pub transfers: Vec<(Event, Receipt)>,
    /// The state after the certified commit, which is the event's commit or a later one.
    pub certified_summary: StateSummary,
    /// The hash of the commit before the certified one.
    pub certified_previous_hash: Hash,
    /// The station's certificate.
    pub certificate: CommitCertificate,
    /// The path from the event's commit to the certified `history_root`, unless it is certified itself.
    pub commit_path: Option<MountainProof>,
    /// The header of the event's commit.
    pub header: CommitHeader,
    /// The hash of that commit's handoff, if it has one.
    pub handoff_hash: Option<Hash>,
    /// The entry's index in its commit.
    pub entry_index: u32,
    /// The path from the entry to the commit's `entries_hash`.
    pub entry_path: MerklePath,
    /// The event, its signature and its admission.
    pub entry: Entry,
    /// The event's body, if the proof discloses it.
    pub body: Option<Body>,
    /// Keys and grants, dependencies first, without revocation entries.
    pub evidence: Vec<EvidenceObject>,
}

/// One grant of a delegation chain.
#[derive(Clone, Debug, Serialize)]
pub struct GrantLink {
    /// The grant's id.
    pub grant_id: GrantId,
    /// The commit of the issuer's control realm in which the grant was live.
    pub control_commit_number: u64,
    /// The timestamp of that commit.
    pub control_timestamp: Timestamp,
    /// The grant.
    pub grant: Grant,
}

/// What a verified [`EventProof`] establishes.
#[derive(Clone, Debug, Serialize)]
pub struct ProofReport {
    /// The realm.
    pub realm: RealmId,
    /// The event's id.
    pub event_id: EventId,
    /// The event's header.
    pub event: Event,
    /// The commit that holds the event.
    pub commit_number: u64,
    /// The hash of that commit.
    pub commit_hash: Hash,
    /// The hash of the certified commit, which is that one or a successor.
    pub head_hash: Hash,
    /// The event's index in that commit.
    pub entry_index: u32,
    /// The timestamp of that commit.
    pub timestamp: Timestamp,
    /// Who signed the event.
    pub signer: Actor,
    /// When the signer's organization found the chain live.
    pub admission_time: Timestamp,
    /// From the grant that the organization's root issued to the signer's own.
    pub chain: Vec<GrantLink>,
    /// The organization that certified the commit.
    pub station: OrganizationId,
    /// The epoch of the certifying key.
    pub key_epoch: KeyEpoch,
}

impl EventProof {
    /// Returns the content of a proof file.
    pub fn encode_file(&self) -> std::io::Result<Vec<u8>> {
        let mut bytes = FileKind::Proof.get_magic().to_vec();
        write_frame(&mut bytes, &encode(self)).map(|()| bytes)
    }

    /// Reads a proof file and verifies it against `realm`.
    pub fn verify_file(
        realm: RealmId,
        input: impl Read,
    ) -> Result<(Self, ProofReport), AuditError> {
        let mut reader = FrameReader::open(input, FileKind::Proof)?;
        let offset = reader.offset;
        let frame = reader.read_frame()?;
        reader.expect_end()?;
        let proof: Self = decode(&frame).map_err(|error| AuditError::invalid(offset, error))?;
        let report = proof.verify(realm).map_err(|error| AuditError::invalid(offset, error))?;
        Ok((proof, report))
    }

    /// Verifies every link of the proof, trusting only `realm`.
    pub fn verify(&self, realm: RealmId) -> Result<ProofReport, CheckError> {
        let evidence = EvidenceCache::without_revocation_logs();
        evidence
            .verify_and_insert(&self.evidence)
            .into_iter()
            .try_for_each(|(_, verdict)| verdict)?;
        let event_id = self.entry.event.compute_id();
        let station = self.verify_commit(realm, &evidence)?;
        self.verify_inclusion(realm, &event_id)?;
        let bundle = self.verify_authority(&event_id, &evidence)?;
        if self.body.is_some() {
            self.entry.event.check_body(self.body.as_ref())?;
        }
        Ok(ProofReport {
            realm,
            event_id,
            event: self.entry.event.content.clone(),
            commit_number: self.header.number,
            commit_hash: self.header.compute_hash(),
            head_hash: self
                .certified_summary
                .compute_header(self.certified_previous_hash)
                .compute_hash(),
            entry_index: self.entry_index,
            timestamp: self.header.timestamp,
            signer: bundle.get_actor(),
            admission_time: self.entry.admission.time,
            chain: self.list_grant_links(&bundle),
            station: station.organization,
            key_epoch: station.key_epoch,
        })
    }

    /// Follows the transfers from the genesis. Returns the last station and its first commit.
    fn verify_tenures(
        &self,
        realm: RealmId,
        evidence: &EvidenceCache,
    ) -> Result<(OrganizationId, u64), CheckError> {
        let genesis_id = self.genesis.compute_id();
        require!(
            genesis_id.0 == realm.0,
            WrongRealm,
            "the proof is for realm {genesis_id}, expected {realm}"
        );
        let Action::RealmCreate(genesis) = &self.genesis.action else {
            return Err(reject!(Malformed, "event {genesis_id} is not a genesis").into());
        };
        let (mut station, mut tenure_start) = (genesis.station, 0);
        for (tenure, (event, receipt)) in (1..).zip(&self.transfers) {
            let certifier = evidence.get_station(&receipt.certificate.station_certificate)?;
            receipt.verify(&event.compute_id(), &certifier)?;
            let CommitHeader { number, .. } = receipt.header;
            let is_in_tenure = receipt.header.realm == realm
                && certifier.organization == station
                && number >= tenure_start;
            match &event.action {
                Action::RealmTransfer(transfer) if is_in_tenure && transfer.tenure == tenure => {
                    (station, tenure_start) = (transfer.station, number.saturating_add(1));
                }
                _ => {
                    return Err(reject!(
                        WrongStation,
                        "commit {number} is not transfer {tenure} of realm {realm}"
                    )
                    .into());
                }
            }
        }
        Ok((station, tenure_start))
    }

    /// Checks that the realm's station certified `header` or a successor, and returns that station.
    fn verify_commit(
        &self,
        realm: RealmId,
        evidence: &EvidenceCache,
    ) -> Result<Arc<VerifiedStation>, CheckError> {
        let (station, tenure_start) = self.verify_tenures(realm, evidence)?;
        let certified = self.certified_summary.compute_header(self.certified_previous_hash);
        let verifier = Verifier::new(evidence, SignaturePolicy::Verify);
        let certifier = verifier.verify_certificate(certified.compute_hash(), &self.certificate)?;
        require!(
            certified.realm == realm
                && certifier.organization == station
                && certified.number >= tenure_start,
            WrongStation,
            "commit {} is not certified by the station of realm {realm}",
            certified.number
        );
        let is_covered = match &self.commit_path {
            Some(path) => {
                path.compute_root(self.header.compute_hash())
                    == Some(self.certified_summary.history_root)
            }
            None => self.header == certified,
        };
        require!(
            is_covered && self.header.realm == realm && self.header.number <= certified.number,
            InvalidCertificate,
            "commit {} is not in the history of certified commit {}",
            self.header.number,
            certified.number
        );
        Ok(certifier)
    }

    fn verify_inclusion(&self, realm: RealmId, event_id: &EventId) -> Result<(), CheckError> {
        let entry_hash =
            hash_entry(self.entry_index, event_id, &self.entry.compute_attestation_hash());
        let entries_hash = self.entry_path.compute_root(entry_hash).map(|entries_root| {
            EntriesSummary { handoff_hash: self.handoff_hash, entries_root }.compute_hash()
        });
        require!(
            entries_hash == Some(self.header.entries_hash),
            InvalidCertificate,
            "event {event_id} is not entry {} of commit {}",
            self.entry_index,
            self.header.number
        );
        let target = self.entry.event.get_target_realm(*event_id);
        require!(target == realm, WrongRealm, "event {event_id} is addressed to realm {target}");
        Ok(())
    }

    /// Checks the event's signature, its delegation chain and its admission.
    fn verify_authority(
        &self,
        event_id: &EventId,
        evidence: &EvidenceCache,
    ) -> Result<Arc<VerifiedBundle>, CheckError> {
        let Entry { event, admission } = &self.entry;
        let verifier = Verifier::new(evidence, SignaturePolicy::Verify);
        let verified = verifier.verify_events(vec![event.clone()]).swap_remove(0);
        let bundle = Arc::clone(verified.map_err(|unverified| unverified.error)?.get_bundle());
        let organization = bundle.get_organization();
        let admitter = evidence.get_station(&admission.checkpoint.station_certificate)?;
        require!(
            admitter.organization == organization
                && admission
                    .batch
                    .covers_leaf(admission.compute_leaf(event_id), &admitter.station_key),
            InvalidAdmission,
            "event {event_id} is not admitted by organization {organization}"
        );
        bundle.check_liveness(admission.time, |_| false)?;
        Ok(bundle)
    }

    fn list_grant_links(&self, bundle: &VerifiedBundle) -> Vec<GrantLink> {
        let find_link = |link: &VerifiedBundle| {
            self.evidence.iter().find_map(|object| match object {
                EvidenceObject::Grant(part) if object.compute_id() == link.evidence_id => {
                    Some(GrantLink {
                        grant_id: link.grant_id,
                        control_commit_number: part.proof.summary.number,
                        control_timestamp: part.proof.summary.timestamp,
                        grant: link.grant.clone(),
                    })
                }
                _ => None,
            })
        };
        let mut links: Vec<_> = bundle.list_links().filter_map(find_link).collect();
        links.reverse();
        links
    }
}
