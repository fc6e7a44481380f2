//! Keeps a command's output option from replacing a key or any other unrelated file.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result};
use realmlog_protocol::require;
use serde::de::DeserializeOwned;

/// Fails unless `path` is absent, empty, or has content that satisfies `is_earlier_output`.
pub fn check_output_is_replaceable(
    path: &Path,
    is_earlier_output: impl FnOnce(&[u8]) -> bool,
) -> Result<()> {
    let content = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    require!(
        content.is_empty() || is_earlier_output(&content),
        InvalidRequest,
        "{} already exists and is not an earlier output of this command",
        path.display()
    );
    Ok(())
}

/// Calls [`check_output_is_replaceable`] for a command that writes an `Output` as JSON.
pub fn check_json_output_is_replaceable<Output: DeserializeOwned>(path: &Path) -> Result<()> {
    check_output_is_replaceable(path, |content| serde_json::from_slice::<Output>(content).is_ok())
}
