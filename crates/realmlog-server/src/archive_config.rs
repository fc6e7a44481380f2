//! The `[archive]` table of a node's configuration.

use std::fs;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use realmlog_archive::{Archive, ArchiveLocation, ArchiveOptions, S3Credentials, S3Location};
use realmlog_ledger::{Ledger, LedgerOptions};
use realmlog_protocol::OrganizationId;
use serde::Deserialize;

use crate::config::{NodeConfig, Period};
use crate::operator::ArchiveSetup;

const DEFAULT_INTERVAL: Duration = Duration::from_secs(600);

/// Where the station keeps its old history: either `directory`, or `url` and its S3 settings.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveConfig {
    pub directory: Option<PathBuf>,
    /// `s3://BUCKET` or `s3://BUCKET/PREFIX`.
    pub url: Option<String>,
    pub endpoint: Option<String>,
    pub region: Option<String>,
    pub access_key_id: Option<String>,
    pub secret_access_key_file: Option<PathBuf>,
    /// Takes credentials from the environment or the instance metadata service. Off by default, so
    /// that a node contacts no address that its operator has not named: see `journal/archive.md`.
    #[serde(default)]
    pub use_platform_credentials: bool,
    pub interval: Option<Period>,
}

impl ArchiveConfig {
    pub(crate) fn list_paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        self.directory.iter_mut().chain(&mut self.secret_access_key_file)
    }

    /// Makes the archive the source of what `governed` releases. It contacts nothing yet.
    pub(crate) fn open_archive(
        &self,
        NodeConfig { storage, data_directory, .. }: &NodeConfig,
        organization: OrganizationId,
        governed: &Arc<Ledger>,
    ) -> Result<Arc<Archive>> {
        let mut ledger = LedgerOptions::default();
        storage.fit_ledger_options(&mut ledger);
        let options = ArchiveOptions {
            min_local_history: ledger.min_local_history,
            interval: self.interval.map_or(DEFAULT_INTERVAL, |period| period.0),
            round_bytes: ledger.span_bytes,
        };
        let open = || {
            anyhow::Ok(Archive::open(
                &self.load_location(data_directory)?,
                organization,
                options,
                governed,
            )?)
        };
        open().context("invalid [archive] table")
    }

    /// Returns what a joining node needs to use the same archive.
    pub(crate) fn export_setup(&self) -> Result<ArchiveSetup> {
        let directory = self.directory.as_deref().map(resolve_parent_components).transpose()?;
        let secret_access_key = self.secret_access_key_file.as_ref().map(fs::read_to_string);
        let secret_access_key =
            secret_access_key.transpose().context("cannot read secret_access_key_file")?;
        let texts = [
            ("directory", directory.map(|path| path.display().to_string())),
            ("url", self.url.clone()),
            ("endpoint", self.endpoint.clone()),
            ("region", self.region.clone()),
            ("access_key_id", self.access_key_id.clone()),
            (
                "secret_access_key_file",
                secret_access_key.as_ref().map(|_| ArchiveSetup::SECRET_PATH.to_owned()),
            ),
            ("interval", self.interval.map(|period| format!("{}ms", period.0.as_millis().max(1)))),
        ];
        let entries =
            texts.into_iter().filter_map(|(key, text)| Some((key.to_owned(), text?.into())));
        let mut table = toml::Table::from_iter(entries);
        if self.use_platform_credentials {
            table.insert("use_platform_credentials".to_owned(), true.into());
        }
        Ok(ArchiveSetup { config_table: format!("\n[archive]\n{table}"), secret_access_key })
    }

    fn load_location(&self, data_directory: &Path) -> Result<ArchiveLocation> {
        let url = match (&self.directory, &self.url) {
            (None, Some(url)) => url,
            (Some(directory), None) => {
                let s3_texts = [&self.endpoint, &self.region, &self.access_key_id];
                ensure!(
                    s3_texts.iter().all(|text| text.is_none())
                        && self.secret_access_key_file.is_none()
                        && !self.use_platform_credentials,
                    "directory takes none of the settings for S3"
                );
                let directory = resolve_parent_components(directory)?;
                let resolve_links = |path: &PathBuf| path.canonicalize().unwrap_or(path.clone());
                let data_directory = resolve_links(&resolve_parent_components(data_directory)?);
                ensure!(
                    data_directory.parent() != Some(&directory),
                    "directory is empty or the node's own; expected one that all nodes share"
                );
                ensure!(
                    !resolve_links(&directory).starts_with(data_directory),
                    "directory {} is inside data_directory",
                    directory.display()
                );
                return Ok(ArchiveLocation::Directory(directory));
            }
            _ => bail!("it needs either directory or url"),
        };
        let path =
            url.strip_prefix("s3://").filter(|path| !path.is_empty() && !path.starts_with('/'));
        let path = path.with_context(|| {
            format!("url is {url:?}; expected \"s3://BUCKET\" or \"s3://BUCKET/PREFIX\"")
        })?;
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        if let Some(endpoint) = &self.endpoint {
            let is_valid = reqwest::Url::parse(endpoint)
                .is_ok_and(|url| matches!(url.scheme(), "http" | "https"));
            ensure!(
                is_valid,
                "endpoint is {endpoint:?}; expected a URL such as \"https://s3.example.org\""
            );
        }
        Ok(ArchiveLocation::S3(S3Location {
            bucket: bucket.to_owned(),
            prefix: prefix.to_owned(),
            endpoint: self.endpoint.clone(),
            region: self.region.clone(),
            credentials: self.load_credentials()?,
        }))
    }

    fn load_credentials(&self) -> Result<S3Credentials> {
        match (&self.access_key_id, &self.secret_access_key_file, self.use_platform_credentials) {
            (None, None, true) => Ok(S3Credentials::Platform),
            (Some(id), Some(path), false) => {
                // An S3 secret in place of the path has no format by which it could be redacted.
                let secret = fs::read_to_string(path).context(
                    "cannot read secret_access_key_file, which must be the path of a file",
                )?;
                let secret = secret.trim_start_matches('\u{feff}').trim().to_owned();
                let is_token = |text: &str| {
                    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic())
                };
                ensure!(
                    is_token(id),
                    "access_key_id is empty or has other characters than printable ASCII"
                );
                ensure!(!secret.is_empty(), "secret_access_key_file {} is empty", path.display());
                Ok(S3Credentials::AccessKey { id: id.clone(), secret })
            }
            _ => bail!(
                "url needs either access_key_id and secret_access_key_file, or use_platform_credentials = true"
            ),
        }
    }
}

/// Returns `path` as an absolute path without `..`, which an object's name cannot contain. The rest
/// of `path` need not exist.
fn resolve_parent_components(path: &Path) -> Result<PathBuf> {
    let mut resolved = PathBuf::new();
    for component in std::path::absolute(path)?.components() {
        if component == Component::ParentDir {
            resolved = resolved.canonicalize().unwrap_or(resolved);
            resolved.pop();
        } else {
            resolved.push(component);
        }
    }
    Ok(resolved)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn incomplete_or_mixed_settings_are_refused_before_any_client_exists() {
        for (text, expected) in [
            ("", "either directory or url"),
            ("url = \"s3://bucket\"", "use_platform_credentials = true"),
            ("url = \"s3://bucket\"\naccess_key_id = \"id\"", "secret_access_key_file"),
            ("url = \"https://bucket\"", "expected \"s3://BUCKET\""),
            ("url = \"s3://bucket\"\nendpoint = \"minio:9000\"", "expected a URL"),
            ("directory = \"/archive\"\nregion = \"eu\"", "none of the settings"),
            ("directory = \"/data/archive\"", "inside data_directory"),
            ("directory = \"/absent/../data/archive\"", "inside data_directory"),
        ] {
            let config: ArchiveConfig = toml::from_str(text).unwrap();
            let message = config.load_location(Path::new("/data")).unwrap_err().to_string();
            assert!(message.contains(expected), "{text}: {message}");
        }
    }
}
