//! An organization's key hierarchy: genesis, root rotations and station certificates.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_crypto::{Hash, PublicKey, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::{
    Domain, EvidenceId, EvidenceObject, KeyLineage, KeyStanding, OrganizationId, RealmId,
    Rejection, Signable, Signed, StationSignature, judge_key, limits::MAX_ROOT_GENERATION, reject,
    require,
};

/// Returns the commitment to a future root key.
pub fn hash_root_key(key: &PublicKey) -> Hash {
    Domain::RootKey.hash(key)
}

/// The first root key of an organization, which is generation 0.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct OrganizationGenesis {
    pub root_key: PublicKey,
    pub next_root_key_hash: Hash,
}

impl OrganizationGenesis {
    pub fn compute_id(&self) -> OrganizationId {
        OrganizationId(EvidenceObject::Genesis(self.clone()).compute_id().0)
    }
}

/// Reveals the pre-committed root key, which signs this object, and commits to the next one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct RootRotation {
    /// The genesis or the previous rotation.
    pub predecessor: EvidenceId,
    pub root_key: PublicKey,
    pub next_root_key_hash: Hash,
}

impl Signable for RootRotation {
    const DOMAIN: Domain = Domain::RootRotation;
}

/// Orders the station keys of one organization.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct KeyEpoch {
    pub root_generation: u32,
    pub counter: u32,
}

impl fmt::Display for KeyEpoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.root_generation, self.counter)
    }
}

/// The root's statement that `station_key` signs for the organization in `key_epoch`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct StationCertificate {
    /// The genesis or rotation whose root key signs this certificate.
    pub root: EvidenceId,
    pub station_key: PublicKey,
    pub key_epoch: KeyEpoch,
    /// The length of the revocation log that every log of this epoch extends.
    pub revocation_count: u64,
    /// The last entry of that log, or zero if it is empty.
    pub revocation_hash: EvidenceId,
}

impl Signable for StationCertificate {
    const DOMAIN: Domain = Domain::StationCertificate;
}

/// Lifts a quarantine. It is signed by the root key that signed `station_certificate`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Resume {
    pub realm: RealmId,
    /// The last good commit.
    pub commit_number: u64,
    pub commit_hash: Hash,
    /// The certificate of the new key epoch.
    pub station_certificate: EvidenceId,
}

impl Signable for Resume {
    const DOMAIN: Domain = Domain::Resume;
}

/// A root key that has been verified from the organization's genesis.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct RootAuthority {
    pub organization: OrganizationId,
    pub key: VerifyingKey,
    pub next_root_key_hash: Hash,
    /// The evidence ids of the genesis and each rotation, indexed by generation.
    pub lineage: Vec<EvidenceId>,
}

impl RootAuthority {
    pub fn from_genesis(genesis: &OrganizationGenesis) -> Result<Self, Rejection> {
        let organization = genesis.compute_id();
        Ok(Self {
            organization,
            key: parse_key("root_key", &genesis.root_key)?,
            next_root_key_hash: genesis.next_root_key_hash,
            lineage: vec![EvidenceId(organization.0)],
        })
    }

    /// Verifies `rotations` in order from `genesis` and returns the last root.
    pub fn from_rotations(
        genesis: &OrganizationGenesis,
        rotations: &[Signed<RootRotation>],
    ) -> Result<Self, Rejection> {
        rotations
            .iter()
            .try_fold(Self::from_genesis(genesis)?, |root, next| root.verify_rotation(next))
    }

    /// Returns the evidence id of the genesis or rotation that introduced this key.
    pub fn get_evidence_id(&self) -> EvidenceId {
        self.lineage[self.lineage.len() - 1]
    }

    pub fn get_generation(&self) -> u32 {
        self.lineage.len() as u32 - 1
    }

    /// Verifies the rotation that follows this root and returns the new root.
    pub fn verify_rotation(&self, rotation: &Signed<RootRotation>) -> Result<Self, Rejection> {
        let id = self.get_evidence_id();
        require!(
            rotation.predecessor == id,
            InvalidEvidence,
            "rotation follows {}, expected {id}",
            rotation.predecessor
        );
        require!(
            self.get_generation() < MAX_ROOT_GENERATION,
            InvalidEvidence,
            "root generation exceeds {MAX_ROOT_GENERATION}"
        );
        require!(
            hash_root_key(&rotation.root_key) == self.next_root_key_hash,
            InvalidEvidence,
            "root_key {} is not the key that {id} committed to",
            rotation.root_key
        );
        let key = parse_key("root_key", &rotation.root_key)?;
        require!(
            rotation.is_signed_by(&key),
            InvalidEvidence,
            "rotation after {id} is not signed by its root_key"
        );
        let mut lineage = self.lineage.clone();
        lineage.push(EvidenceObject::RootRotation(rotation.clone()).compute_id());
        Ok(Self {
            organization: self.organization,
            key,
            next_root_key_hash: rotation.next_root_key_hash,
            lineage,
        })
    }

    /// Verifies a certificate that this root signed. Its revocation log is not examined.
    pub fn verify_certificate(
        &self,
        certificate: &Signed<StationCertificate>,
    ) -> Result<StationAuthority, Rejection> {
        let (id, generation) = (self.get_evidence_id(), self.get_generation());
        require!(
            certificate.root == id && certificate.key_epoch.root_generation == generation,
            InvalidEvidence,
            "certificate has root {} and key_epoch {}, expected {id} of generation {generation}",
            certificate.root,
            certificate.key_epoch
        );
        require!(
            certificate.is_signed_by(&self.key),
            InvalidEvidence,
            "station certificate is not signed by root {id}"
        );
        Ok(StationAuthority {
            organization: self.organization,
            certificate_id: EvidenceObject::StationCertificate(certificate.clone()).compute_id(),
            key_epoch: certificate.key_epoch,
            station_key: parse_key("station_key", &certificate.station_key)?,
        })
    }
}

/// A station key that has been verified from the organization's genesis.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct StationAuthority {
    pub organization: OrganizationId,
    pub certificate_id: EvidenceId,
    pub key_epoch: KeyEpoch,
    pub station_key: VerifyingKey,
}

impl StationAuthority {
    /// Returns whether `signature` names this certificate and covers `leaf`.
    pub fn has_signed(&self, leaf: Hash, signature: &StationSignature) -> bool {
        signature.station_certificate == self.certificate_id
            && signature.batch.covers_leaf(leaf, &self.station_key)
    }
}

/// Everything needed to verify a station key from the organization id alone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct StationIdentity {
    pub genesis: OrganizationGenesis,
    pub rotations: Vec<Signed<RootRotation>>,
    pub certificate: Signed<StationCertificate>,
}

impl StationIdentity {
    /// Creates a new organization with its first station certificate.
    pub fn create_organization(
        root_key: &SigningKey,
        next_root_key: &PublicKey,
        station_key: PublicKey,
    ) -> Self {
        let genesis = OrganizationGenesis {
            root_key: root_key.public_key(),
            next_root_key_hash: hash_root_key(next_root_key),
        };
        let certificate = StationCertificate {
            root: EvidenceId(genesis.compute_id().0),
            station_key,
            key_epoch: KeyEpoch::default(),
            revocation_count: 0,
            revocation_hash: EvidenceId::ZERO,
        };
        Self { genesis, rotations: Vec::new(), certificate: certificate.sign(root_key) }
    }

    /// Verifies the rotations and returns the last root.
    pub fn verify_root(&self) -> Result<RootAuthority, Rejection> {
        RootAuthority::from_rotations(&self.genesis, &self.rotations)
    }

    /// Verifies the rotations and the certificate.
    pub fn verify(&self) -> Result<StationAuthority, Rejection> {
        self.verify_root()?.verify_certificate(&self.certificate)
    }

    /// Checks that this identity is valid, and is either `installed` or a later key of its lineage.
    pub fn check_succession(&self, installed: &Self) -> Result<(), Rejection> {
        let (root, installed_root) = (self.verify_root()?, installed.verify_root()?);
        let key_epoch = root.verify_certificate(&self.certificate)?.key_epoch;
        require!(
            root.organization == installed_root.organization,
            InvalidRequest,
            "the key belongs to organization {}, not {}",
            root.organization,
            installed_root.organization
        );
        let installed_epoch = installed.certificate.key_epoch;
        let installed_key =
            KeyLineage { roots: &installed_root.lineage, key_epoch: installed_epoch };
        match judge_key(installed_key, KeyLineage { roots: &root.lineage, key_epoch }) {
            KeyStanding::Retired => Ok(()),
            KeyStanding::Current if self == installed => Ok(()),
            KeyStanding::Current => Err(reject!(
                RetiredKeyEpoch,
                "key_epoch {key_epoch} is not above the installed {installed_epoch}"
            )),
            KeyStanding::Conflicting => Err(reject!(
                CheckpointConflict,
                "the root rotations of key_epoch {key_epoch} conflict with the installed ones"
            )),
        }
    }

    /// Returns these objects as evidence, dependencies first. The certificate also depends on its
    /// revocation log, which is not included.
    pub fn list_evidence(&self) -> Vec<EvidenceObject> {
        let mut objects = vec![EvidenceObject::Genesis(self.genesis.clone())];
        objects.extend(self.rotations.iter().cloned().map(EvidenceObject::RootRotation));
        objects.push(EvidenceObject::StationCertificate(self.certificate.clone()));
        objects
    }
}

fn parse_key(field_name: &str, key: &PublicKey) -> Result<VerifyingKey, Rejection> {
    VerifyingKey::parse(key)
        .map_err(|error| reject!(InvalidEvidence, "{field_name} {key}: {error}"))
}
