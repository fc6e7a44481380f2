//! The file `access-server.toml`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result, anyhow, ensure};
use realmlog_client::secrets::{describe_toml_error, redact_path};
use realmlog_client::{Connection, Context};
use realmlog_protocol::{Permission, RealmId};
use realmlog_tools::queries::parse_duration;
use serde::{Deserialize, Deserializer};

use crate::http_client::parse_secure_url;

pub const CONFIG_FILE_NAME: &str = "access-server.toml";
const MIN_SCIM_TOKEN_LENGTH: usize = 32;

/// The settings of one instance. Paths are relative to `directory`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    #[serde(skip)]
    pub directory: PathBuf,
    /// The origin at which browsers and agents reach the instances, without a trailing slash.
    pub public_url: String,
    pub listen: SocketAddr,
    pub endpoints: Vec<String>,
    /// The certificates that the nodes' certificates must chain to.
    pub ca_certificate: Option<PathBuf>,
    /// Trusted beside the system's certificates, for issuers and client metadata documents.
    pub issuer_ca_certificate: Option<PathBuf>,
    pub tls: Option<TlsConfig>,
    #[serde(default = "get_default_request_rate")]
    pub unauthenticated_requests_per_second: u32,
    /// Peers whose last `X-Forwarded-For` address counts as the client's.
    #[serde(default)]
    pub trusted_proxies: Vec<std::net::IpAddr>,
    pub oidc: Option<OidcConfig>,
    pub scim: Option<ScimConfig>,
    pub mcp: Option<McpConfig>,
    #[serde(default, rename = "workload")]
    pub workloads: Vec<WorkloadRule>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OidcConfig {
    pub issuer: String,
    pub client_id: String,
    pub client_secret_file: Option<PathBuf>,
    #[serde(default = "get_default_subject_claim")]
    pub subject_claim: String,
    #[serde(default = "get_default_session_lifetime", deserialize_with = "deserialize_duration")]
    pub session_lifetime: Duration,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScimConfig {
    pub token_file: PathBuf,
    #[serde(default)]
    pub keep_memberships: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct McpConfig {
    /// Origins whose client metadata documents may be on a private address.
    #[serde(default)]
    pub private_client_origins: Vec<String>,
}

/// Gives the tokens that match it an agent of the service person `name`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkloadRule {
    pub name: String,
    pub issuer: String,
    /// The issuer's keys, if this server cannot fetch them.
    pub jwks_file: Option<PathBuf>,
    pub audience: String,
    /// An exact value, or a prefix that is followed by `*`.
    pub subject: String,
    /// Further claims, with patterns like that of `subject`.
    #[serde(default)]
    pub claims: BTreeMap<String, String>,
    /// `REALM_ID` or `REALM_ID/CIRCLE`.
    pub circles: Vec<String>,
    pub actions: Vec<Permission>,
    #[serde(default = "get_default_workload_lifetime", deserialize_with = "deserialize_duration")]
    pub lifetime: Duration,
}

fn get_default_request_rate() -> u32 {
    200
}

fn get_default_subject_claim() -> String {
    "sub".to_owned()
}

fn get_default_session_lifetime() -> Duration {
    Duration::from_secs(12 * 60 * 60)
}

fn get_default_workload_lifetime() -> Duration {
    Duration::from_secs(15 * 60)
}

fn deserialize_duration<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    parse_duration(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}

impl Config {
    /// Reads the configuration file in `directory`.
    pub fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(CONFIG_FILE_NAME);
        let load = || Self::parse(&std::fs::read_to_string(&path)?, directory);
        load().with_context(|| redact_path(&path))
    }

    pub(crate) fn parse(text: &str, directory: &Path) -> Result<Self> {
        let mut config: Self =
            toml::from_str(text).map_err(|error| anyhow!(describe_toml_error(text, &error)))?;
        config.directory = directory.to_owned();
        let url = parse_secure_url(&config.public_url).context("public_url")?;
        ensure!(url.path() == "/" && url.query().is_none(), "public_url must have no path");
        config.public_url = url.origin().ascii_serialization();
        ensure!(
            config.tls.is_some() || config.listen.ip().is_loopback(),
            "listen = \"{}\" is not a loopback address, so it needs a [tls] table",
            config.listen
        );
        ensure!(config.mcp.is_none() || config.oidc.is_some(), "[mcp] needs an [oidc] table");
        config.workloads.iter().try_for_each(|rule| {
            rule.check_fields().with_context(|| format!("workload {:?}", rule.name))
        })?;
        Ok(config)
    }

    pub(crate) fn read_file(&self, path: &Path) -> Result<String> {
        let text = std::fs::read_to_string(self.directory.join(path));
        let text = text.with_context(|| format!("cannot read {}", redact_path(path)))?;
        Ok(text.trim_start_matches('\u{feff}').trim().to_owned())
    }

    pub(crate) fn read_optional_file(&self, path: &Option<PathBuf>) -> Result<Option<String>> {
        path.as_ref().map(|path| self.read_file(path)).transpose()
    }

    pub(crate) fn read_scim_token(&self) -> Result<Option<String>> {
        let token = self.scim.as_ref().map(|scim| self.read_file(&scim.token_file)).transpose()?;
        ensure!(
            token.as_ref().is_none_or(|token| token.len() >= MIN_SCIM_TOKEN_LENGTH),
            "scim.token_file must hold at least {MIN_SCIM_TOKEN_LENGTH} characters"
        );
        Ok(token)
    }

    pub fn create_connection(&self) -> Result<Connection> {
        let context = Context {
            endpoints: self.endpoints.clone(),
            credential_path: None,
            ca_certificate_path: self.ca_certificate.as_ref().map(|path| self.directory.join(path)),
        };
        Ok(Connection::new(context.load_connection_options()?)?)
    }

    pub(crate) fn build_url(&self, path: &str) -> String {
        format!("{}{path}", self.public_url)
    }
}

impl WorkloadRule {
    fn check_fields(&self) -> Result<()> {
        ensure!(!self.name.contains('@'), "name must not contain `@`");
        ensure!(!self.audience.is_empty(), "audience is empty");
        ensure!(!["", "*"].contains(&&*self.subject), "subject must not match every token");
        ensure!(
            !self.circles.is_empty() && !self.actions.is_empty(),
            "circles or actions is empty"
        );
        self.list_realms().map(drop)
    }

    /// Anyone can invite the service person to a realm of any name, so a rule names realms by id.
    pub(crate) fn list_realms(&self) -> Result<Vec<RealmId>> {
        let parse_realm = |path: &String| {
            let realm = path.split('/').next().and_then(|id| id.parse().ok());
            realm.with_context(|| format!("circle {path:?} does not start with a full realm id"))
        };
        self.circles.iter().map(parse_realm).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn insecure_settings_are_refused() {
        let base = "public_url = 'https://a.example/'\nlisten = '127.0.0.1:1'\nendpoints = []\n";
        let rule = format!(
            "{base}[[workload]]\nname = 'ci'\nissuer = 'https://i.example'\naudience = 'a'\n\
             subject = 'repo:*'\ncircles = ['{}/tasks']\nactions = ['read']",
            RealmId::ZERO
        );
        let parse = |text: &str| Config::parse(text, Path::new(""));
        assert_eq!(parse(&rule).unwrap().public_url, "https://a.example");
        for (text, expected) in [
            (base.replace("https", "http"), "public_url"),
            (base.replace("example/", "example/path"), "no path"),
            (base.replace("127.0.0.1", "0.0.0.0"), "[tls]"),
            (rule.replace("repo:*", "*"), "every token"),
            (rule.replace(&RealmId::ZERO.to_string(), "launch"), "full realm id"),
        ] {
            let message = format!("{:#}", parse(&text).err().unwrap());
            assert!(message.contains(expected), "{message}");
        }
    }
}
