//! The metadata and keys of an issuer of JSON Web Tokens, and the verification of its tokens.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use openidconnect::core::{
    CoreGenderClaim, CoreIdTokenVerifier, CoreJsonWebKeySet, CoreJweContentEncryptionAlgorithm,
    CoreJwsSigningAlgorithm,
};
use openidconnect::{
    AdditionalClaims, ClaimsVerificationError, ClientId, IdToken, IssuerUrl, Nonce,
    SignatureVerificationError,
};
use realmlog_client::get_current_time;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::error::{AccessError, Result};
use crate::http_client::{fetch_json, parse_secure_url};
use crate::keys::is_same_secret;

pub const MAX_ISSUER_RESPONSE_BYTES: usize = 1 << 20;
/// A key that the issuer has withdrawn is accepted for at most this long.
const MAX_KEY_AGE: Duration = Duration::from_secs(10 * 60);
/// Tokens with unknown key ids cause at most one fetch in this time.
const MIN_FETCH_INTERVAL: Duration = Duration::from_secs(2);
const MAX_CLOCK_OFFSET_SECONDS: u64 = 60;
const ALGORITHMS: [CoreJwsSigningAlgorithm; 9] = {
    use CoreJwsSigningAlgorithm::*;
    [
        RsaSsaPkcs1V15Sha256,
        RsaSsaPkcs1V15Sha384,
        RsaSsaPkcs1V15Sha512,
        RsaSsaPssSha256,
        RsaSsaPssSha384,
        RsaSsaPssSha512,
        EcdsaP256Sha256,
        EcdsaP384Sha384,
        EdDsa,
    ]
};

#[derive(Clone, Debug, Serialize, Deserialize)]
struct OtherClaims {
    #[serde(flatten)]
    values: Map<String, Value>,
}

impl AdditionalClaims for OtherClaims {}

type Token = IdToken<
    OtherClaims,
    CoreGenderClaim,
    CoreJweContentEncryptionAlgorithm,
    CoreJwsSigningAlgorithm,
>;

/// The discovery document. That of a workload platform has no endpoints.
#[derive(Default, Deserialize)]
pub struct Metadata {
    issuer: String,
    jwks_uri: String,
    pub authorization_endpoint: Option<String>,
    pub token_endpoint: Option<String>,
    pub userinfo_endpoint: Option<String>,
    #[serde(skip)]
    keys: CoreJsonWebKeySet,
}

pub struct Issuer {
    pub url: IssuerUrl,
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
        parse_secure_url(url)?;
        Ok(Self {
            url: IssuerUrl::new(url.to_owned())?,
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
            || AccessError::unavailable(format!("cannot fetch the keys of issuer {}", *self.url));
        if failed_at.is_some_and(|time| time.elapsed() < MIN_FETCH_INTERVAL) {
            return Err(report_failure());
        }
        let result = self.fetch_metadata().await;
        *failed_at = result.is_err().then(Instant::now);
        let result = result.inspect_err(|error| tracing::warn!("issuer {}: {error:#}", *self.url));
        let metadata = Arc::new(result.map_err(|_| report_failure())?);
        *self.metadata.lock() = Some((Instant::now(), metadata.clone()));
        Ok(metadata)
    }

    async fn fetch_metadata(&self) -> anyhow::Result<Metadata> {
        let url = format!("{}/.well-known/openid-configuration", self.url.trim_end_matches('/'));
        let mut metadata: Metadata =
            fetch_json(&self.client, parse_secure_url(&url)?, MAX_ISSUER_RESPONSE_BYTES).await?;
        ensure!(
            metadata.issuer == *self.url,
            "its metadata names the issuer {:?}",
            metadata.issuer
        );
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
    /// An ID token must have `nonce` and no other audience.
    pub async fn verify_token(
        &self,
        token: &str,
        audience: &str,
        nonce: Option<&str>,
    ) -> Result<Value> {
        let refuse = |cause: &dyn std::fmt::Display| {
            AccessError::denied(format!("the token is invalid: {cause}"))
        };
        let token: Token = token
            .parse()
            .map_err(|_| refuse(&"it is not a signed JWT with iss, sub, aud, iat and exp"))?;
        let verify = |metadata: &Metadata| {
            let (audience, keys) = (ClientId::new(audience.to_owned()), metadata.keys.clone());
            let allows_other_audiences = nonce.is_none();
            let verifier = CoreIdTokenVerifier::new_public_client(audience, self.url.clone(), keys)
                .set_allowed_algs(ALGORITHMS)
                .set_other_audience_verifier_fn(move |_| allows_other_audiences);
            let check_nonce = |actual: Option<&Nonce>| match nonce {
                Some(nonce)
                    if !actual.is_some_and(|actual| is_same_secret(actual.secret(), nonce)) =>
                {
                    Err("it is of another sign-in".to_owned())
                }
                _ => Ok(()),
            };
            token.claims(&verifier, check_nonce).map(|claims| serde_json::json!(claims))
        };
        let claims = match verify(&*self.get_metadata().await?) {
            Err(ClaimsVerificationError::SignatureVerification(
                SignatureVerificationError::NoMatchingKey,
            )) => verify(&*self.get_recent_metadata(MIN_FETCH_INTERVAL).await?),
            result => result,
        };
        let claims =
            claims.map_err(|error| refuse(&format_args!("{:#}", anyhow::Error::from(error))))?;
        // The library checks neither of these claims.
        let latest_start = (get_current_time() / 1000 + MAX_CLOCK_OFFSET_SECONDS) as f64;
        if claims
            .get("nbf")
            .is_some_and(|time| time.as_f64().is_none_or(|time| time > latest_start))
        {
            return Err(refuse(&"its nbf is in the future"));
        }
        if nonce.is_some() && claims.get("azp").is_some_and(|party| party != audience) {
            return Err(refuse(&"its azp is another client"));
        }
        Ok(claims)
    }
}
