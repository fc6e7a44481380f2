//! Passphrase-protected key files, for root and consortium keys that stay off the servers.
//!
//! The key is sealed with ChaCha20-Poly1305 under an Argon2id hash of the passphrase.

use std::path::Path;
use std::sync::OnceLock;
use std::{env, fs};

use anyhow::{Context, Result, anyhow, ensure};
use argon2::{Algorithm, Argon2, Params, Version};
use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use realmlog_client::files::{load_key, read_json_file, write_json_file};
use realmlog_client::secrets::MIN_SECRET_LENGTH;
use realmlog_protocol::{PublicKey, SigningKey};
use serde::{Deserialize, Serialize};

pub const PASSPHRASE_VARIABLE: &str = "REALMLOG_PASSPHRASE";
const MIN_PASSPHRASE_LENGTH: usize = MIN_SECRET_LENGTH;
const FILE_VERSION: u32 = 1;
/// The second recommended option of RFC 9106. A change needs a new `FILE_VERSION`.
const ARGON2_MEMORY_KIB: u32 = 64 << 10;
const ARGON2_PASS_COUNT: u32 = 3;
const ARGON2_LANE_COUNT: u32 = 4;

#[derive(Serialize, Deserialize)]
struct EncryptedKeyFile {
    version: u32,
    public_key: PublicKey,
    #[serde(with = "hex")]
    salt: [u8; 16],
    #[serde(with = "hex")]
    encrypted_key: Vec<u8>,
}

/// Writes `key` to a new file. The passphrase comes from `REALMLOG_PASSPHRASE` or, once per
/// command, from the terminal.
pub fn save_offline_key(path: &Path, key: &SigningKey) -> Result<()> {
    check_path_is_unused(path)?;
    let (salt, public_key) = (rand::random(), key.public_key());
    let mut encrypted_key = key.to_seed().to_vec();
    let cipher = derive_cipher(read_new_passphrase()?, &salt)?;
    cipher.seal_in_place_append_tag(create_nonce(), Aad::from(public_key.0), &mut encrypted_key)?;
    Ok(write_json_file(
        path,
        &EncryptedKeyFile { version: FILE_VERSION, public_key, salt, encrypted_key },
    )?)
}

/// Reads a key file, with a passphrase if it is protected by one.
pub fn load_offline_key(path: &Path) -> Result<SigningKey> {
    if read_json_file::<serde_json::Value>(path)?.get("encrypted_key").is_none() {
        return Ok(load_key(path)?);
    }
    let EncryptedKeyFile { version, public_key, salt, mut encrypted_key } = read_json_file(path)?;
    let path = path.display();
    ensure!(version == FILE_VERSION, "{path} has version {version}, expected {FILE_VERSION}");
    let cipher = derive_cipher(&read_passphrase(&format!("Passphrase of {path}: "))?, &salt)?;
    let seed =
        cipher.open_in_place(create_nonce(), Aad::from(public_key.0), &mut encrypted_key).map_err(
            |_| anyhow!("cannot decrypt {path}: the passphrase is wrong or the file is damaged"),
        )?;
    Ok(SigningKey::from_seed(seed.try_into()?))
}

/// Fails if `path` exists, because a replaced key cannot be recovered.
pub fn check_path_is_unused(path: &Path) -> Result<()> {
    ensure!(!fs::exists(path)?, "{} already exists", path.display());
    Ok(())
}

fn derive_cipher(passphrase: &str, salt: &[u8; 16]) -> Result<LessSafeKey> {
    let mut key = [0; 32];
    Params::new(ARGON2_MEMORY_KIB, ARGON2_PASS_COUNT, ARGON2_LANE_COUNT, None)
        .map(|parameters| Argon2::new(Algorithm::Argon2id, Version::V0x13, parameters))
        .and_then(|hasher| hasher.hash_password_into(passphrase.as_bytes(), salt, &mut key))
        .map_err(|error| anyhow!("cannot hash the passphrase: {error}"))?;
    Ok(LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &key)?))
}

/// A constant nonce is safe: each random salt gives a cipher key that seals one message.
fn create_nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}

fn read_passphrase(prompt: &str) -> Result<String> {
    env::var(PASSPHRASE_VARIABLE).or_else(|_| rpassword::prompt_password(prompt)).with_context(
        || format!("cannot read a passphrase from the terminal; set {PASSPHRASE_VARIABLE}"),
    )
}

fn read_new_passphrase() -> Result<&'static str> {
    static NEW_PASSPHRASE: OnceLock<String> = OnceLock::new();
    if let Some(passphrase) = NEW_PASSPHRASE.get() {
        return Ok(passphrase);
    }
    let passphrase = read_passphrase("New passphrase: ")?;
    let length = passphrase.chars().count();
    ensure!(
        length >= MIN_PASSPHRASE_LENGTH,
        "the passphrase has {length} characters; the minimum is {MIN_PASSPHRASE_LENGTH}"
    );
    ensure!(passphrase == read_passphrase("Repeat it: ")?, "the two passphrases differ");
    Ok(NEW_PASSPHRASE.get_or_init(|| passphrase))
}
