//! An organization with its keys and control realm in memory.

use std::sync::Arc;

use realmlog_crypto::sha256;
use realmlog_protocol::{
    Admission, Basis, CommitCertificate, ControlAction, ControlEvent, Entry, EvidenceId,
    EvidenceObject, Grant, GrantId, GrantKind, GrantTerms, Hash, Identity, KeyEpoch,
    OrganizationId, Rejection, RootRotation, Signable, SignedControlEvent, SignedEvent, SigningKey,
    StationCertificate, StationIdentity, encode, hash_root_key,
};

use super::START_TIME;
use crate::{
    AgentLineage, ControlState, EvidenceCache, SignaturePolicy, VerifiedControlEvent,
    verify_control_events,
};

/// The holder of a committed grant.
#[derive(Clone, Debug)]
pub struct TestSigner {
    pub key: SigningKey,
    pub grant: Grant,
    pub grant_id: GrantId,
    pub evidence_id: EvidenceId,
}

impl TestSigner {
    pub fn get_identity(&self) -> Identity {
        self.grant.get_identity()
    }
}

/// Cloning one forks the organization, which is how tests build conflicting logs and rotations.
#[derive(Clone)]
pub struct TestOrganization {
    pub id: OrganizationId,
    pub root_key: SigningKey,
    pub next_root_key: SigningKey,
    pub station_key: SigningKey,
    pub identity: StationIdentity,
    pub control: ControlState,
    /// Every object that this organization has built, dependencies first.
    pub evidence: Vec<EvidenceObject>,
    /// Receives every object too.
    pub cache: Arc<EvidenceCache>,
    /// The time of control commits and admissions.
    pub time: u64,
    /// With `derivation_count`, determines the next key and nonces.
    pub seed: u64,
    derivation_count: u64,
}

impl TestOrganization {
    pub fn new(seed: u64, cache: &Arc<EvidenceCache>) -> Self {
        let [root_key, next_root_key, station_key] =
            [0, 1, 2].map(|index| SigningKey::from_seed(derive_bytes(seed, index)));
        Self::from_keys(seed, root_key, next_root_key, station_key, cache)
    }

    pub fn from_keys(
        seed: u64,
        root_key: SigningKey,
        next_root_key: SigningKey,
        station_key: SigningKey,
        cache: &Arc<EvidenceCache>,
    ) -> Self {
        let identity = StationIdentity::create_organization(
            &root_key,
            &next_root_key.public_key(),
            station_key.public_key(),
        );
        let id = identity.genesis.compute_id();
        let mut organization = Self {
            id,
            root_key,
            next_root_key,
            station_key,
            identity,
            control: ControlState::new(id),
            evidence: Vec::new(),
            cache: cache.clone(),
            time: START_TIME,
            seed,
            derivation_count: 3,
        };
        organization.commit_identity();
        organization
    }

    /// Returns a new key and unrestricted terms for it.
    pub fn build_terms(&mut self, kind: GrantKind) -> (SigningKey, GrantTerms) {
        let key = self.derive_key();
        let nonce = std::array::from_fn(|index| key.public_key().0[index]);
        let terms =
            GrantTerms { identity_nonce: nonce, nonce, ..GrantTerms::new(kind, key.public_key()) };
        (key, terms)
    }

    /// Enrols an unrestricted person with the root key.
    pub fn add_person(&mut self) -> TestSigner {
        self.add_grant(None, GrantKind::Person, |_| {}).expect("the root enrols persons")
    }

    /// Grants an unrestricted agent.
    pub fn add_agent(&mut self, issuer: &TestSigner) -> TestSigner {
        self.add_grant(Some(issuer), GrantKind::Agent, |_| {}).expect("the issuer may delegate")
    }

    /// Commits a grant by `issuer` (`None`: the root) with terms changed by `edit`, and builds its bundle.
    pub fn add_grant(
        &mut self,
        issuer: Option<&TestSigner>,
        kind: GrantKind,
        edit: impl FnOnce(&mut GrantTerms),
    ) -> Result<TestSigner, Rejection> {
        let (key, mut terms) = self.build_terms(kind);
        edit(&mut terms);
        let grant = Grant::new(self.id, issuer.map(|issuer| &issuer.grant), terms);
        let signed_grant = grant.clone().sign(self.get_key(issuer));
        self.submit_control_event(
            self.sign_control_event(issuer, ControlAction::Grant(Box::new(signed_grant))),
        )?;

        let grant_id = grant.compute_id();
        let certificate =
            self.sign_leaf(self.control.get_head().expect("the grant has committed").hash);
        let part = self
            .control
            .build_bundle_part(&grant_id, certificate, issuer.map(|issuer| issuer.evidence_id))
            .expect("the grant is live");
        let evidence_id = part.compute_id();
        self.publish_evidence(vec![part]);
        Ok(TestSigner { key, grant, grant_id, evidence_id })
    }

    /// Revokes only `grant` as `revoker` (`None`: the root) and returns the commit number.
    pub fn revoke_grant(
        &mut self,
        revoker: Option<&TestSigner>,
        grant: GrantId,
    ) -> Result<u64, Rejection> {
        self.submit_control_event(self.sign_control_event(revoker, ControlAction::Revoke(grant)))
    }

    /// Revokes the agent of `target` as `revoker` (`None`: the root) and returns the commit number.
    pub fn revoke_agent(
        &mut self,
        revoker: Option<&TestSigner>,
        target: &TestSigner,
    ) -> Result<u64, Rejection> {
        let bundle = self.cache.get_bundle(&target.evidence_id).expect("the grant has a bundle");
        let lineage = AgentLineage::from_chain(bundle.list_links().map(|link| &link.grant));
        let event = self.sign_control_event(revoker, ControlAction::Revoke(target.grant_id));
        self.commit_control_event(self.verify_control_event(event)?.include_agent(lineage))
    }

    /// Signs `action` as `signer` (`None`: the root) on the current head.
    pub fn sign_control_event(
        &self,
        signer: Option<&TestSigner>,
        action: ControlAction,
    ) -> SignedControlEvent {
        let basis =
            signer.and(self.control.get_head()).map_or(Basis::ZERO, |head| head.header.get_basis());
        ControlEvent {
            organization: self.id,
            signer: signer.map(|signer| signer.grant_id),
            basis,
            action,
        }
        .sign(self.get_key(signer))
    }

    /// Verifies and commits one control event, and returns its commit number.
    pub fn submit_control_event(&mut self, event: SignedControlEvent) -> Result<u64, Rejection> {
        self.commit_control_event(self.verify_control_event(event)?)
    }

    pub fn verify_control_event(
        &self,
        event: SignedControlEvent,
    ) -> Result<VerifiedControlEvent, Rejection> {
        let signer_key = self.control.resolve_signer_keys([&event]).remove(0)?;
        verify_control_events(vec![(event, signer_key)], SignaturePolicy::Verify).remove(0)
    }

    pub fn commit_control_event(
        &mut self,
        verified: VerifiedControlEvent,
    ) -> Result<u64, Rejection> {
        let mut outcome = self.control.build_commit(self.time, &[verified])?;
        self.publish_evidence(outcome.commit.map(|commit| commit.evidence).unwrap_or_default());
        outcome.verdicts.remove(0)
    }

    /// Certifies a new station key in the next key epoch.
    pub fn rotate_station_key(&mut self) {
        let root = self.identity.verify_root().expect("the rotations are valid");
        let checkpoint = self.control.get_checkpoint();
        self.station_key = self.derive_key();
        let certificate = StationCertificate {
            root: root.get_evidence_id(),
            station_key: self.station_key.public_key(),
            key_epoch: KeyEpoch {
                root_generation: root.get_generation(),
                counter: self.identity.certificate.key_epoch.counter + 1,
            },
            revocation_count: checkpoint.revocation_count,
            revocation_hash: checkpoint.revocation_hash,
        };
        self.identity.certificate = certificate.sign(&self.root_key);
        self.commit_identity();
    }

    /// Moves to the pre-committed root key, and certifies a new station key with it.
    pub fn rotate_root_key(&mut self) {
        let next_root_key = self.derive_key();
        self.root_key = std::mem::replace(&mut self.next_root_key, next_root_key);
        let rotation = RootRotation {
            predecessor: self.identity.certificate.root,
            root_key: self.root_key.public_key(),
            next_root_key_hash: hash_root_key(&self.next_root_key.public_key()),
        };
        self.identity.rotations.push(rotation.sign(&self.root_key));
        self.rotate_station_key();
    }

    /// Admits `events` at the current checkpoint with one signature, without checking anything.
    pub fn admit_events(&self, events: Vec<SignedEvent>) -> Vec<Entry> {
        let event_ids: Vec<_> = events.iter().map(|event| event.compute_id()).collect();
        let admissions = Admission::sign_batch(
            &self.station_key,
            self.control.get_checkpoint(),
            self.time,
            &event_ids,
        );
        events
            .into_iter()
            .zip(admissions)
            .map(|(event, admission)| Entry { event, admission })
            .collect()
    }

    pub fn admit_event(&self, event: SignedEvent) -> Entry {
        self.admit_events(vec![event]).remove(0)
    }

    /// Signs a commit hash or a transfer acceptance with the station key.
    pub fn sign_leaf(&self, leaf: Hash) -> CommitCertificate {
        CommitCertificate::sign_leaf(
            &self.station_key,
            self.control.get_checkpoint().station_certificate,
            leaf,
        )
    }

    /// Adds `objects`, valid or not, to `evidence` and `cache`.
    pub fn publish_evidence(&mut self, objects: Vec<EvidenceObject>) {
        self.cache.verify_and_insert(&objects);
        self.evidence.extend(objects);
    }

    fn commit_identity(&mut self) {
        let commit = self
            .control
            .commit_identity(self.time, &self.identity, &self.cache)
            .expect("the identity is valid");
        let mut objects = commit.expect("the identity is new").evidence;
        objects.retain(|object| !self.evidence.contains(object));
        self.publish_evidence(objects);
    }

    fn get_key<'a>(&'a self, signer: Option<&'a TestSigner>) -> &'a SigningKey {
        signer.map_or(&self.root_key, |signer| &signer.key)
    }

    fn derive_key(&mut self) -> SigningKey {
        self.derivation_count += 1;
        SigningKey::from_seed(derive_bytes(self.seed, self.derivation_count))
    }
}

fn derive_bytes(seed: u64, index: u64) -> [u8; 32] {
    sha256(&encode(&(seed, index))).0
}
