//! The metadata and keys of an issuer of JSON Web Tokens, and the verification of its tokens.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use serde::Deserialize;
use serde_json::Value;

use crate::error::{AccessError, Result};
use crate::http_client::{fetch_json, parse_secure_url};
use crate::jwt::{KeySet, Token};

pub const MAX_ISSUER_RESPONSE_BYTES: usize = 1 << 20;
/// A key that the issuer has withdrawn is accepted for at most this long.
const MAX_KEY_AGE: Duration = Duration::from_secs(10 * 60);
/// Tokens with unknown key ids cause at most one fetch in this time.
const MIN_FETCH_INTERVAL: Duration = Duration::from_secs(2);

/// The discovery document. That of a workload platform has no endpoints.
#[derive(Default, Deserialize)]
pub struct Metadata {
    issuer: String,
    jwks_uri: String,
    pub authorization_endpoint: Option<String>,
    pub token_endpoint: Option<String>,
    pub userinfo_endpoint: Option<String>,
    #[serde(default)]
    token_endpoint_auth_methods_supported: Value,
    #[serde(skip)]
    keys: KeySet,
}

impl Metadata {
    pub fn requires_secret_in_body(&self) -> bool {
        let methods = self.token_endpoint_auth_methods_supported.as_array();
        let has_method = |name| methods.is_some_and(|methods| methods.iter().any(|it| it == name));
        has_method("client_secret_post") && !has_method("client_secret_basic")
    }
}

pub struct Issuer {
    url: String,
    client: reqwest::Client,
    /// Replaces discovery.
    static_metadata: Option<Arc<Metadata>>,
    /// With the time of its fetch.
    metadata: parking_lot::Mutex<Option<(Instant, Arc<Metadata>)>>,
    /// The time of the last fetch, unless it has succeeded. The lock is held during a fetch.
    failed_at: tokio::sync::Mutex<Option<Instant>>,
}

impl Issuer {
    pub fn new(url: &str, jwks: Option<String>, client: reqwest::Client) -> anyhow::Result<Self> {
        let keys = jwks.map(|text| serde_json::from_str(&text)).transpose()?;
        if keys.is_none() {
            parse_secure_url(url)?;
        }
        Ok(Self {
            url: url.to_owned(),
            client,
            static_metadata: keys.map(|keys| Arc::new(Metadata { keys, ..Metadata::default() })),
            metadata: Default::default(),
            failed_at: Default::default(),
        })
    }

    pub async fn get_metadata(&self) -> Result<Arc<Metadata>> {
        self.get_recent_metadata(MAX_KEY_AGE).await
    }

    async fn get_recent_metadata(&self, max_age: Duration) -> Result<Arc<Metadata>> {
        if let Some(metadata) = &self.static_metadata {
            return Ok(metadata.clone());
        }
        let find_cached = || {
            let cached = self.metadata.lock().clone();
            cached.filter(|(time, _)| time.elapsed() < max_age).map(|(_, metadata)| metadata)
        };
        if let Some(metadata) = find_cached() {
            return Ok(metadata);
        }
        let mut failed_at = self.failed_at.lock().await;
        if let Some(metadata) = find_cached() {
            return Ok(metadata);
        }
        // The cause stays in the log, because it would tell the caller about the server's network.
        let report_failure =
            || AccessError::unavailable(format!("cannot fetch the keys of issuer {}", self.url));
        if failed_at.is_some_and(|time| time.elapsed() < MIN_FETCH_INTERVAL) {
            return Err(report_failure());
        }
        let result = self.fetch_metadata().await;
        *failed_at = result.is_err().then(Instant::now);
        let result = result.inspect_err(|error| tracing::warn!("issuer {}: {error:#}", self.url));
        let metadata = Arc::new(result.map_err(|_| report_failure())?);
        *self.metadata.lock() = Some((Instant::now(), metadata.clone()));
        Ok(metadata)
    }

    async fn fetch_metadata(&self) -> anyhow::Result<Metadata> {
        let url = format!("{}/.well-known/openid-configuration", self.url.trim_end_matches('/'));
        let mut metadata: Metadata =
            fetch_json(&self.client, parse_secure_url(&url)?, MAX_ISSUER_RESPONSE_BYTES).await?;
        ensure!(metadata.issuer == self.url, "its metadata names the issuer {:?}", metadata.issuer);
        for url in [
            &metadata.authorization_endpoint,
            &metadata.token_endpoint,
            &metadata.userinfo_endpoint,
        ] {
            url.as_deref().map(parse_secure_url).transpose()?;
        }
        metadata.keys = fetch_json(
            &self.client,
            parse_secure_url(&metadata.jwks_uri)?,
            MAX_ISSUER_RESPONSE_BYTES,
        )
        .await?;
        Ok(metadata)
    }

    /// Returns the claims of `token` if this issuer has signed it for `audience` and it is valid now.
    /// A `nonce` makes it an ID token.
    pub async fn verify_token(
        &self,
        token: &str,
        audience: &str,
        nonce: Option<&str>,
    ) -> Result<Value> {
        let refuse = |cause| AccessError::denied(format!("the token is invalid: {cause}"));
        let token = Token::parse(token).map_err(refuse)?;
        let mut metadata = self.get_metadata().await?;
        if !token.is_signed_by(&metadata.keys) {
            metadata = self.get_recent_metadata(MIN_FETCH_INTERVAL).await?;
        }
        token.verify(&metadata.keys, &self.url, audience, nonce).map_err(refuse)
    }
}
