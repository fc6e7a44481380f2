//! The node's TOML configuration file.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use jiff::{SignedDuration, Span, SpanRelativeTo};
use realmlog_client::secrets::describe_toml_error;
use realmlog_federation::FederationConfig;
use realmlog_protocol::OrganizationId;
use realmlog_transport::{DEFAULT_MAX_TICK_INTERVAL, NodeIndex};
use serde::de::Error;
use serde::{Deserialize, Deserializer};

pub use crate::archive_config::ArchiveConfig;
use crate::identity::IdentityDirectory;

/// The name of the configuration file in a node's directory.
pub const CONFIG_FILE_NAME: &str = "node.toml";

/// The settings of one node. Relative paths start at the configuration file's directory.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub node_index: NodeIndex,
    pub peer_listen_address: SocketAddr,
    pub client_listen_address: SocketAddr,
    /// Logs and ledgers. A node that loses them recovers from its siblings.
    #[serde(default = "get_default_data_directory")]
    pub data_directory: PathBuf,
    /// Keys, the operator token and the consortium directory.
    #[serde(default = "get_default_identity_directory")]
    pub identity_directory: PathBuf,
    /// The cores for which the node sizes its thread pools. The default is all available ones.
    pub worker_threads: Option<Bounded<1, 256>>,
    /// Another limit on the interval between ticks.
    pub max_flush_interval_ms: Option<Bounded<0, 1000>>,
    /// The longest interval between two ticks.
    pub max_cycle_interval_ms: Option<Bounded<0, 1000>>,
    /// The rate beyond which the content of a person and their agents yields to that of others.
    pub person_events_per_second: Option<Bounded<1, 10_000_000>>,
    /// The number of realms that the signers of one other organization may create at this station.
    pub max_hosted_realms_per_organization: Option<u64>,
    /// Exceptions to that number, by organization id.
    #[serde(default)]
    pub hosted_realm_limits: BTreeMap<OrganizationId, u64>,
    /// The default of `storage.message_retention`. `node join` writes it outside `[storage]`, so
    /// that the operator can still append that table.
    pub(crate) default_message_retention: Option<Period>,
    /// Present or not, clients use TLS unless `client_listen_address` is a loopback address.
    pub tls: Option<TlsConfig>,
    #[serde(default)]
    pub log: LogConfig,
    #[serde(default)]
    pub storage: StorageConfig,
    pub archive: Option<ArchiveConfig>,
    #[serde(default)]
    pub federation: FederationConfig,
}

/// A certificate for clients, instead of one from the organization's built-in authority.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    pub certificate_file: PathBuf,
    pub private_key_file: PathBuf,
}

/// What the node writes to standard error.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogConfig {
    pub level: LogLevel,
    pub format: LogFormat,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogLevel {
    Error,
    Warn,
    #[default]
    Info,
    Debug,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

/// Overrides of the defaults in [`realmlog_consensus::ConsensusConfig`] and
/// [`realmlog_ledger::LedgerOptions`].
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageConfig {
    pub checkpoint_log_bytes: Option<Bounded<4096, { 1 << 40 }>>,
    pub checkpoint_interval_seconds: Option<Bounded<1, 86_400>>,
    pub reserved_disk_bytes: Option<u64>,
    pub disk_budget: Option<ByteSize<{ 16 << 20 }>>,
    pub min_local_history: Option<Period>,
    pub message_retention: Option<Period>,
    pub scrub_interval: Option<Period>,
}

/// A positive duration with a unit, such as `"90d"` or `"12h"`.
#[derive(Clone, Copy, Debug)]
pub struct Period(pub Duration);

impl std::fmt::Display for Period {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let duration = SignedDuration::try_from(self.0).unwrap_or(SignedDuration::MAX);
        write!(formatter, "{duration:#}")
    }
}

impl<'de> Deserialize<'de> for Period {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        let convert = |span: Span| span.to_duration(SpanRelativeTo::days_are_24_hours());
        match text.parse().and_then(convert) {
            Ok(duration) if duration.is_positive() => Ok(Self(duration.unsigned_abs())),
            _ => Err(D::Error::custom(format!(
                "{text:?} is not a positive duration such as \"90d\""
            ))),
        }
    }
}

/// A size of at least `MIN` bytes with a unit, such as `"500 GB"` or `"2TiB"`.
#[derive(Clone, Copy, Debug)]
pub struct ByteSize<const MIN: u64>(pub u64);

impl<'de, const MIN: u64> Deserialize<'de> for ByteSize<MIN> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        match text.parse() {
            Ok(bytesize::ByteSize(byte_count)) if byte_count >= MIN => Ok(Self(byte_count)),
            _ => Err(D::Error::custom(format!(
                "{text:?} is not a size of at least {}, such as \"500 GB\"",
                bytesize::ByteSize(MIN)
            ))),
        }
    }
}

/// An integer that is checked while the file is parsed, so that the error names its line.
#[derive(Clone, Copy, Debug)]
pub struct Bounded<const MIN: u64, const MAX: u64>(pub u64);

impl<'de, const MIN: u64, const MAX: u64> Deserialize<'de> for Bounded<MIN, MAX> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match u64::deserialize(deserializer)? {
            value if (MIN..=MAX).contains(&value) => Ok(Self(value)),
            value => Err(D::Error::custom(format!("{value} is not between {MIN} and {MAX}"))),
        }
    }
}

fn get_default_data_directory() -> PathBuf {
    "data".into()
}

fn get_default_identity_directory() -> PathBuf {
    "identity".into()
}

impl NodeConfig {
    /// Returns the lowest of the settings that limit the interval between ticks.
    pub(crate) fn get_max_tick_interval(&self) -> Duration {
        let convert = |limit: Option<Bounded<0, 1000>>| Some(Duration::from_millis(limit?.0));
        let interval = convert(self.max_cycle_interval_ms).unwrap_or(DEFAULT_MAX_TICK_INTERVAL);
        let publish_limit = Duration::from_millis(self.federation.max_publish_interval_ms.into());
        interval.min(publish_limit).min(convert(self.max_flush_interval_ms).unwrap_or(interval))
    }

    /// Returns the number of cores for which the node sizes its threads.
    pub(crate) fn get_core_count(&self) -> usize {
        match self.worker_threads {
            Some(count) => count.0 as usize,
            None => std::thread::available_parallelism().map_or(1, usize::from),
        }
    }

    /// Reads `path`: a configuration file, or a directory that holds [`CONFIG_FILE_NAME`].
    pub fn load(path: &Path) -> Result<Self> {
        let path = Self::resolve_path(path);
        let text = fs::read_to_string(&path)
            .with_context(|| format!("cannot read configuration file {}", path.display()))?;
        Self::parse(&text, path.parent().unwrap_or(Path::new("")))
            .with_context(|| format!("invalid configuration file {}", path.display()))
    }

    /// Returns the file that [`Self::load`] reads for `path`.
    pub(crate) fn resolve_path(path: &Path) -> PathBuf {
        if path.is_dir() { path.join(CONFIG_FILE_NAME) } else { path.to_owned() }
    }

    pub(crate) fn parse(text: &str, base_directory: &Path) -> Result<Self> {
        let mut config: Self =
            toml::from_str(text).map_err(|error| anyhow!(describe_toml_error(text, &error)))?;
        let mut paths = vec![&mut config.data_directory, &mut config.identity_directory];
        if let Some(tls) = &mut config.tls {
            paths.extend([&mut tls.certificate_file, &mut tls.private_key_file]);
        }
        paths.extend(config.archive.iter_mut().flat_map(ArchiveConfig::list_paths));
        for path in paths {
            *path = base_directory.join(&path);
        }
        Ok(config)
    }

    pub fn identity(&self) -> IdentityDirectory {
        IdentityDirectory::new(self.identity_directory.clone())
    }

    pub fn uses_client_tls(&self) -> bool {
        self.tls.is_some() || !self.client_listen_address.ip().is_loopback()
    }

    pub(crate) fn raft_directory(&self) -> PathBuf {
        self.data_directory.join("raft")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REQUIRED_KEYS: &str = "node_index = 0\n\
        peer_listen_address = \"127.0.0.1:7401\"\n\
        client_listen_address = \"127.0.0.1:7400\"\n";

    #[test]
    fn errors_name_the_key_and_the_line() {
        for (extra_lines, key, line) in [
            ("worker_treads = 2", "worker_treads", 4),
            ("worker_threads = 0", "worker_threads", 4),
            ("worker_threads = \"two\"", "worker_threads", 4),
            ("[log]\nlevel = \"loud\"", "level", 5),
            ("[tls]\ncertificate_file = \"a.pem\"", "private_key_file", 4),
            ("node_index = 1", "node_index", 4),
            ("[storage]\nmessage_retention = \"90\"", "message_retention", 5),
            ("[storage]\ndisk_budget = \"500\"", "disk_budget", 5),
        ] {
            let text = format!("{REQUIRED_KEYS}{extra_lines}");
            let message = NodeConfig::parse(&text, Path::new("")).unwrap_err().to_string();
            assert!(
                message.contains(key) && message.contains(&format!("line {line}")),
                "{message}"
            );
        }
    }

    #[test]
    fn default_retention_that_a_join_writes_is_parsed_exactly() {
        let default = Period(Duration::from_secs(90 * 86_400 + 61));
        let text = format!("{REQUIRED_KEYS}default_message_retention = \"{default}\"\n[storage]");
        let config = NodeConfig::parse(&text, Path::new("")).unwrap();
        assert_eq!(config.default_message_retention.unwrap().0, default.0);
    }

    #[test]
    fn file_saved_on_windows_resolves_paths_from_its_directory() {
        let text = format!("\u{feff}{}", REQUIRED_KEYS.replace('\n', "\r\n"));
        let config = NodeConfig::parse(&text, Path::new("/srv/node")).unwrap();
        assert_eq!(config.data_directory, Path::new("/srv/node/data"));
    }
}
