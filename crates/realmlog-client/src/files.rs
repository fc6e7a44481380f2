//! Private files: atomic writes with mode 0600, and the key file format.

mod replacement;

use std::fs;
use std::path::Path;

use realmlog_protocol::{EvidenceBundle, SigningKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::replacement::{Access, replace_file};
pub use self::replacement::{FileLock, check_file_is_creatable, create_directories, lock_file};
use crate::secrets::redact_parse_error;
use crate::types::encoding::base64_borsh;
use crate::{ClientError, Result};

/// The `version` of key files and credential files.
const FILE_VERSION: u32 = 1;

/// A key file. A credential file has the same fields and more, so it is also a key file.
#[derive(Serialize, Deserialize)]
pub(crate) struct KeyFile {
    version: u32,
    #[serde(with = "hex")]
    secret_key: [u8; 32],
}

impl KeyFile {
    pub fn new(key: &SigningKey) -> Self {
        Self { version: FILE_VERSION, secret_key: key.to_seed() }
    }

    pub fn into_key(self, path: &Path) -> Result<SigningKey> {
        if self.version != FILE_VERSION {
            let reason = format!("version is {}, expected {FILE_VERSION}", self.version);
            return Err(ClientError::from_file(path, reason));
        }
        Ok(SigningKey::from_seed(self.secret_key))
    }
}

/// Reads the private key of a key file or a credential file.
pub fn load_key(path: impl AsRef<Path>) -> Result<SigningKey> {
    read_json_file::<KeyFile>(path.as_ref())?.into_key(path.as_ref())
}

/// Writes `key` to a key file with mode 0600.
pub fn save_key(path: impl AsRef<Path>, key: &SigningKey) -> Result<()> {
    write_json_file(path.as_ref(), &KeyFile::new(key))
}

/// The public half of a credential file, which an issuer sends to the subject.
#[derive(Serialize, Deserialize)]
struct BundleFile {
    #[serde(with = "base64_borsh")]
    bundle: EvidenceBundle,
}

/// Reads the bundle of a bundle file or a credential file.
pub fn load_bundle(path: impl AsRef<Path>) -> Result<EvidenceBundle> {
    Ok(read_json_file::<BundleFile>(path.as_ref())?.bundle)
}

/// Writes a bundle file.
pub fn save_bundle(path: impl AsRef<Path>, bundle: &EvidenceBundle) -> Result<()> {
    write_json_file(path.as_ref(), &BundleFile { bundle: bundle.clone() })
}

/// Reads a JSON file. The error names `path`.
pub fn read_json_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = fs::read_to_string(path).map_err(|error| ClientError::from_file(path, error))?;
    serde_json::from_str(text.trim_start_matches('\u{feff}'))
        .map_err(|error| ClientError::from_file(path, redact_parse_error(&error.to_string())))
}

/// Writes `value` as JSON, like [`write_private_file`].
pub fn write_json_file(path: &Path, value: &impl Serialize) -> Result<()> {
    write_json(path, value, Access::Private)
}

/// Like [`write_json_file`], with mode 0644, for a `value` that holds no secret.
pub fn write_public_json_file(path: &Path, value: &impl Serialize) -> Result<()> {
    write_json(path, value, Access::Public)
}

fn write_json(path: &Path, value: &impl Serialize, access: Access) -> Result<()> {
    let text =
        serde_json::to_string_pretty(value).map_err(|error| ClientError::from_file(path, error))?;
    replace_file(path, (text + "\n").as_bytes(), access)
        .map_err(|error| ClientError::from_file(path, error))
}

/// Gives a file that holds no secret mode 0644, so that a service's user can read it.
pub fn make_file_public(path: &Path) -> Result<()> {
    fs::set_permissions(path, std::os::unix::fs::PermissionsExt::from_mode(0o644))
        .map_err(|error| ClientError::from_file(path, error))
}

/// Replaces `path` atomically and durably with a file of mode 0600 that has the previous file's
/// owner. Follows symbolic links, and creates missing parent directories with mode 0700.
///
/// Hold [`lock_file`] from the read to this call if `content` depends on the previous content.
pub fn write_private_file(path: &Path, content: &[u8]) -> Result<()> {
    replace_file(path, content, Access::Private)
        .map_err(|error| ClientError::from_file(path, error))
}
