//! The files that make a node part of its organization and consortium. All have mode 0600.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_client::files::{read_json_file, write_json_file, write_private_file};
use realmlog_crypto::sha256;
use realmlog_protocol::{
    OrganizationId, PublicKey, Signed, SigningKey, StationIdentity, VerifyingKey, decode, encode,
};
use realmlog_station::StationKeys;
use realmlog_transport::{ConsortiumRoot, DirectoryEntry, MemberList};
use serde::{Deserialize, Serialize};

use crate::client_tls::ClientAuthority;

const STATION_FILE: &str = "station.json";
const OPERATOR_TOKEN_FILE: &str = "operator.token";
const CLIENT_AUTHORITY_KEY_FILE: &str = "client-ca.key";
const CLIENT_AUTHORITY_CERTIFICATE_FILE: &str = "client-ca.pem";
const DIRECTORY_FILE: &str = "directory.bin";
const ROOTS_FILE: &str = "roots.bin";
const HEAD_LOG_FILE: &str = "heads.log";
const RAFT_WITNESS_FILE: &str = "raft.witness";
const RETENTION_FILE: &str = "retention.bin";
const BOOT_TIME_FILE: &str = "boot-time.bin";
const MIN_TOKEN_LENGTH: usize = 32;

/// The station key with the objects that certify it.
#[derive(Clone, Serialize, Deserialize)]
pub struct StationSecret {
    pub identity: StationIdentity,
    #[serde(with = "hex")]
    secret_key: [u8; 32],
}

impl StationSecret {
    pub fn new(identity: StationIdentity, key: &SigningKey) -> Self {
        Self { identity, secret_key: key.to_seed() }
    }

    pub fn to_signing_key(&self) -> SigningKey {
        SigningKey::from_seed(self.secret_key)
    }

    pub fn to_station_keys(&self) -> StationKeys {
        StationKeys { signing_key: self.to_signing_key(), identity: self.identity.clone() }
    }

    pub fn compute_organization_id(&self) -> OrganizationId {
        self.identity.genesis.compute_id()
    }
}

/// The secrets that all nodes of an organization share.
#[derive(Clone, Serialize, Deserialize)]
pub struct NodeSecrets {
    pub station: StationSecret,
    /// The bearer token of the operator routes.
    pub operator_token: String,
    /// The built-in authority that issues each node's certificate for clients.
    pub client_authority_key_pem: String,
    pub client_authority_certificate_pem: String,
}

impl NodeSecrets {
    /// Derives the operator token and the client authority from the secret `seed`.
    pub fn derive(station: StationSecret, seed: [u8; 32]) -> Result<Self> {
        let derive_secret = |label: &str| sha256(&encode(&(label, seed)));
        let authority = ClientAuthority::from_seed(derive_secret("client authority").0)?;
        Ok(Self {
            station,
            operator_token: derive_secret("operator token").to_string(),
            client_authority_key_pem: authority.to_key_pem(),
            client_authority_certificate_pem: authority.create_certificate_pem()?,
        })
    }
}

/// The pinned consortium key and directory entries. Operators exchange it as JSON.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct DirectoryFile {
    pub consortium_key: Option<PublicKey>,
    pub entries: Vec<DirectoryEntry>,
    /// A node stores these in a file of their own, which earlier builds ignore.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub roots: Vec<Signed<ConsortiumRoot>>,
}

impl DirectoryFile {
    pub fn parse_consortium_key(&self) -> Result<Option<VerifyingKey>> {
        Ok(self.consortium_key.as_ref().map(VerifyingKey::parse).transpose()?)
    }

    /// Returns the entry of `organization`, without verifying it.
    pub fn find_entry(&self, organization: OrganizationId) -> Result<&DirectoryEntry> {
        let mut entries = self.entries.iter();
        entries
            .find(|entry| entry.addresses.identity.genesis.compute_id() == organization)
            .with_context(|| format!("the directory has no entry of organization {organization}"))
    }
}

/// The file that `realmlog consortium sign-members` writes for one recovery.
#[derive(Serialize, Deserialize)]
pub struct MembersFile {
    pub list: Signed<MemberList>,
    /// It has the addresses of the members that the restored station does not know.
    pub directory: DirectoryFile,
}

/// A node's `identity_directory`.
#[derive(Clone, Debug)]
pub struct IdentityDirectory(PathBuf);

impl IdentityDirectory {
    pub fn new(path: PathBuf) -> Self {
        Self(path)
    }

    pub(crate) fn get_raft_witness_path(&self) -> PathBuf {
        self.0.join(RAFT_WITNESS_FILE)
    }

    pub(crate) fn get_directory_path(&self) -> PathBuf {
        self.0.join(DIRECTORY_FILE)
    }

    pub(crate) fn get_head_log_path(&self) -> PathBuf {
        self.0.join(HEAD_LOG_FILE)
    }

    pub(crate) fn get_retention_path(&self) -> PathBuf {
        self.0.join(RETENTION_FILE)
    }

    pub(crate) fn get_boot_time_path(&self) -> PathBuf {
        self.0.join(BOOT_TIME_FILE)
    }

    pub fn load_secrets(&self) -> Result<NodeSecrets> {
        let operator_token = self.read_text(OPERATOR_TOKEN_FILE)?.trim().to_owned();
        ensure!(
            operator_token.len() >= MIN_TOKEN_LENGTH,
            "{} has {} characters; the minimum is {MIN_TOKEN_LENGTH}",
            self.0.join(OPERATOR_TOKEN_FILE).display(),
            operator_token.len()
        );
        Ok(NodeSecrets {
            station: self.load_station_secret().context(
"if the station key is lost, see `realmlog station request-key` and `install-key --local`")?,
            operator_token,
            client_authority_key_pem: self.read_text(CLIENT_AUTHORITY_KEY_FILE)?,
            client_authority_certificate_pem: self.read_text(CLIENT_AUTHORITY_CERTIFICATE_FILE)?,
        })
    }

    pub fn load_station_secret(&self) -> Result<StationSecret> {
        Ok(read_json_file(&self.0.join(STATION_FILE))?)
    }

    pub fn save_secrets(&self, secrets: &NodeSecrets) -> Result<()> {
        for (file_name, content) in [
            (OPERATOR_TOKEN_FILE, &secrets.operator_token),
            (CLIENT_AUTHORITY_KEY_FILE, &secrets.client_authority_key_pem),
            (CLIENT_AUTHORITY_CERTIFICATE_FILE, &secrets.client_authority_certificate_pem),
        ] {
            write_private_file(&self.0.join(file_name), content.as_bytes())?;
        }
        self.save_station_secret(&secrets.station)
    }

    /// Replaces the station key atomically and durably.
    pub fn save_station_secret(&self, secret: &StationSecret) -> Result<()> {
        Ok(write_json_file(&self.0.join(STATION_FILE), secret)?)
    }

    pub fn load_directory(&self) -> Result<DirectoryFile> {
        let roots = match self.0.join(ROOTS_FILE).try_exists()? {
            true => self.read_encoded(ROOTS_FILE)?,
            false => Vec::new(),
        };
        Ok(DirectoryFile { roots, ..self.read_encoded(DIRECTORY_FILE)? })
    }

    pub fn save_directory(&self, directory: &DirectoryFile) -> Result<()> {
        if !directory.roots.is_empty() {
            write_private_file(&self.0.join(ROOTS_FILE), &encode(&directory.roots))?;
        }
        Ok(write_private_file(&self.0.join(DIRECTORY_FILE), &encode(directory))?)
    }

    /// The certificate that clients trust unless the node has a `[tls]` table.
    pub fn client_authority_certificate_path(&self) -> PathBuf {
        self.0.join(CLIENT_AUTHORITY_CERTIFICATE_FILE)
    }

    fn read_encoded<T: BorshDeserialize>(&self, file_name: &str) -> Result<T> {
        let path = self.0.join(file_name);
        let read = || anyhow::Ok(decode(&fs::read(&path)?)?);
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    fn read_text(&self, file_name: &str) -> Result<String> {
        let path = self.0.join(file_name);
        fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
    }
}
