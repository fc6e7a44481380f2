//! Signs a browser in at the OpenID Connect provider, and finds the person's account.

use std::time::{Duration, Instant};

use axum::Extension;
use axum::extract::Query;
use axum::http::HeaderMap;
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::response::{AppendHeaders, IntoResponse, Redirect, Response};
use realmlog_client::get_time_after;
use realmlog_protocol::Timestamp;
use reqwest::Url;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::accounts::{Account, AccountKey};
use crate::config::OidcConfig;
use crate::directory::{MAX_WRITE_ATTEMPTS, check_name, report_contention};
use crate::error::{AccessError, Result};
use crate::http_client::read_body;
use crate::issuer::{Issuer, MAX_ISSUER_RESPONSE_BYTES};
use crate::keys::{Claims, generate_id, hash_text};
use crate::pages::PageError;
use crate::rate_limit::ClientAddress;
use crate::scim::user::parse_boolean;
use crate::server::{Server, State};
use crate::sessions::{LOGIN_COOKIE, LoginSession, SESSION_COOKIE, Session, SignIn};

pub const CALLBACK_PATH: &str = "/callback";
const CONSOLE_PATH: &str = "/console/";
const ATTEMPT_LIFETIME: Duration = Duration::from_secs(10 * 60);
/// A browser keeps cookies of up to 4,096 bytes.
const MAX_TARGET_BYTES: usize = 2_800;
/// Of the cookies of all attempts. Some proxies refuse 8 KiB of headers.
const MAX_ATTEMPT_COOKIE_BYTES: usize = 4_096;
const ATTEMPT_COOKIE_PREFIX: &str = "realmlog-sign-in-";

pub struct Provider {
    pub issuer: Issuer,
    pub client_secret: Option<String>,
}

/// The cookie that ties the provider's response to the browser that asked for it.
#[derive(Serialize, Deserialize)]
struct Attempt {
    /// The `state` parameter. The nonce and the PKCE verifier derive from it.
    id: String,
    /// A path of this server.
    target: String,
    /// Whether it creates a [`LoginSession`] instead of a [`Session`].
    is_for_login: bool,
    expires_at: Timestamp,
}

impl Claims for Attempt {
    const PURPOSE: &str = "sign-in attempt";

    fn get_expiry(&self) -> Timestamp {
        self.expires_at
    }
}

#[derive(Deserialize)]
pub struct CallbackQuery {
    state: String,
    code: Option<String>,
    iss: Option<String>,
    error: Option<String>,
}

/// Each attempt has its own cookie, so that two tabs can sign in at once.
fn build_cookie_name(attempt_id: &str) -> String {
    format!("{ATTEMPT_COOKIE_PREFIX}{attempt_id}")
}

fn report_provider_failure(error: impl Into<anyhow::Error>) -> AccessError {
    AccessError::unavailable(format!("the identity provider failed: {:#}", error.into()))
}

pub async fn start_console_sign_in(
    server: State,
    headers: HeaderMap,
) -> Result<Response, PageError> {
    Ok(server.start_sign_in(&headers, CONSOLE_PATH, false).await?)
}

pub async fn finish_sign_in(
    server: State,
    Extension(ClientAddress(address)): Extension<ClientAddress>,
    headers: HeaderMap,
    Query(query): Query<CallbackQuery>,
) -> Result<Response, PageError> {
    let (config, provider) = server.get_provider()?;
    let cookie_name = build_cookie_name(&query.state);
    let attempt = server.verify_cookie::<Attempt>(&headers, &cookie_name);
    let attempt = attempt.filter(|attempt| attempt.id == query.state).ok_or_else(|| {
        AccessError::denied("this sign-in has expired, or another browser has started it")
    })?;
    if query.iss.is_some_and(|issuer| issuer != config.issuer) {
        return Err(AccessError::denied("the response is from another issuer").into());
    }
    let code = query.code.ok_or_else(|| {
        AccessError::denied(format!(
            "the identity provider answered {:?}",
            query.error.unwrap_or_default()
        ))
    })?;
    // Invented codes must not use up the provider's rate limit for this server.
    let limiter = &server.exchange_limiter;
    limiter.count_attempt(address, Instant::now(), "failed sign-ins of one address")?;
    let (id_token, access_token) = server.exchange_code(&attempt.id, code).await?;
    limiter.refund_attempt(&address);
    let nonce = server.derive_attempt_secret("nonce", &attempt.id);
    let claims = provider.issuer.verify_token(&id_token, &config.client_id, Some(&nonce)).await?;
    let account_id = server.identify_account(&claims, &access_token).await?;
    let account = server.directory.load_active_account(&account_id).await?;
    let status = server
        .directory
        .enroller
        .get_person_status(account.person)
        .await
        .map_err(AccessError::from)?;
    if status.is_revoked {
        return Err(AccessError::denied(format!("{} has been offboarded", account.name)).into());
    }
    let hosting_grant = server.directory.load_host(&account).await?.credential().grant_id();
    if !attempt.is_for_login {
        let (limiter, description) = (&server.session_limiter, "unused sign-ins of one account");
        limiter.count_attempt(account_id.clone(), Instant::now(), description)?;
    }
    // The browser could no longer sign out of the session whose cookie this one replaces.
    if let Some(replaced) =
        server.verify_session_cookie(&headers).ok().filter(|_| !attempt.is_for_login)
    {
        server.end_session(&replaced).await?;
    }
    tracing::info!("{:?} signed in as person {}", account.name, account.person);
    let lifetime = if attempt.is_for_login { ATTEMPT_LIFETIME } else { config.session_lifetime };
    let sign_in = SignIn {
        account_id,
        revocation_count: status.revocation_count,
        hosting_grant: Some(hosting_grant),
        person: Some(account.person),
    };
    let session = Session { id: generate_id(), sign_in, expires_at: get_time_after(lifetime) };
    let secret = &server.directory.secret;
    let (name, token) = match attempt.is_for_login {
        true => (LOGIN_COOKIE, secret.sign_token(&LoginSession(session))),
        false => (SESSION_COOKIE, secret.sign_token(&session)),
    };
    let cookies = AppendHeaders([
        server.build_cookie(&cookie_name, "", Duration::ZERO),
        server.build_cookie(name, &token, lifetime),
    ]);
    Ok((cookies, Redirect::to(&server.config.build_url(&attempt.target))).into_response())
}

impl Server {
    pub fn get_provider(&self) -> Result<(&OidcConfig, &Provider)> {
        let provider = self.config.oidc.as_ref().zip(self.provider.as_ref());
        provider.ok_or_else(|| AccessError::denied("this server has no [oidc] table"))
    }

    fn derive_attempt_secret(&self, purpose: &str, attempt_id: &str) -> String {
        hex::encode(self.directory.secret.derive_bytes(purpose, attempt_id))
    }

    fn derive_pkce_verifier(&self, attempt_id: &str) -> String {
        self.derive_attempt_secret("PKCE verifier", attempt_id)
    }

    /// Redirects to the provider, which returns the browser to `target`, a path of this server.
    pub async fn start_sign_in(
        &self,
        headers: &HeaderMap,
        target: &str,
        is_for_login: bool,
    ) -> Result<Response> {
        if target.len() > MAX_TARGET_BYTES {
            return Err(AccessError::invalid(
                "invalid_request",
                format!("the URL exceeds {MAX_TARGET_BYTES} bytes"),
            ));
        }
        let (config, provider) = self.get_provider()?;
        let metadata = provider.issuer.get_metadata().await?;
        let endpoint = metadata.authorization_endpoint.as_deref().unwrap_or_default();
        let mut url = Url::parse(endpoint).map_err(report_provider_failure)?;
        let attempt = Attempt {
            id: generate_id(),
            target: target.to_owned(),
            is_for_login,
            expires_at: get_time_after(ATTEMPT_LIFETIME),
        };
        url.query_pairs_mut().extend_pairs([
            ("response_type", "code"),
            ("client_id", &config.client_id),
            ("redirect_uri", &self.config.build_url(CALLBACK_PATH)),
            ("scope", "openid email profile"),
            ("state", &attempt.id),
            ("nonce", &self.derive_attempt_secret("nonce", &attempt.id)),
            ("code_challenge", &hash_text(&self.derive_pkce_verifier(&attempt.id))),
            ("code_challenge_method", "S256"),
        ]);
        let token = self.directory.secret.sign_token(&attempt);
        let name = build_cookie_name(&attempt.id);
        let mut cookies = vec![self.build_cookie(&name, &token, ATTEMPT_LIFETIME)];
        let mut byte_count = name.len() + token.len();
        let earlier_cookies = self.list_cookies(headers).into_iter().rev();
        for (name, value) in earlier_cookies.filter(|it| it.0.starts_with(ATTEMPT_COOKIE_PREFIX)) {
            byte_count += name.len() + value.len();
            if byte_count > MAX_ATTEMPT_COOKIE_BYTES {
                cookies.push(self.build_cookie(name, "", Duration::ZERO));
            }
        }
        Ok((AppendHeaders(cookies), Redirect::to(url.as_str())).into_response())
    }

    /// Returns the unverified ID token and the access token. Providers deviate from the specified
    /// types in the other fields, so those are not parsed.
    async fn exchange_code(&self, attempt_id: &str, code: String) -> Result<(String, String)> {
        let (OidcConfig { client_id, .. }, Provider { issuer, client_secret }) =
            self.get_provider()?;
        let metadata = issuer.get_metadata().await?;
        let mut request =
            self.http_client.post(metadata.token_endpoint.as_deref().unwrap_or_default());
        let mut fields = vec![
            ("grant_type", "authorization_code".to_owned()),
            ("code", code),
            ("code_verifier", self.derive_pkce_verifier(attempt_id)),
            ("redirect_uri", self.config.build_url(CALLBACK_PATH)),
        ];
        match client_secret {
            Some(secret) if !metadata.requires_secret_in_body() => {
                let [user, password] = [client_id, secret].map(|text| {
                    String::from_iter(openidconnect::url::form_urlencoded::byte_serialize(
                        text.as_bytes(),
                    ))
                });
                request = request.basic_auth(user, Some(password));
            }
            secret => {
                fields.push(("client_id", client_id.clone()));
                fields.extend(secret.clone().map(|secret| ("client_secret", secret)));
            }
        }
        let send_request = async {
            let request = request.header(CONTENT_TYPE, "application/x-www-form-urlencoded");
            let request = request.header(ACCEPT, "application/json");
            let response = request.body(serde_urlencoded::to_string(fields)?).send().await?;
            let (status, body) =
                (response.status(), read_body(response, MAX_ISSUER_RESPONSE_BYTES).await?);
            anyhow::ensure!(!status.is_server_error(), "its token endpoint answered {status}");
            Ok((status, serde_json::from_slice::<Value>(&body)?))
        };
        let (status, response) = send_request.await.map_err(report_provider_failure)?;
        let get_text = |name: &str| response[name].as_str().unwrap_or_default().to_owned();
        if !status.is_success() {
            let [error, description] = ["error", "error_description"].map(get_text);
            let message = format!("the identity provider refused the code: {error} {description}");
            return Err(AccessError::denied(message.trim_end()));
        }
        if !response["id_token"].is_string() {
            return Err(AccessError::denied("the identity provider sent no ID token"));
        }
        Ok((get_text("id_token"), get_text("access_token")))
    }

    /// Returns the address of the ID token's subject if the provider has verified it.
    async fn find_verified_email(
        &self,
        claims: &Value,
        access_token: &str,
    ) -> Result<Option<String>> {
        let metadata = self.get_provider()?.1.issuer.get_metadata().await?;
        let mut source = claims.clone();
        let is_complete = !claims["email"].is_null() && !claims["email_verified"].is_null();
        if let Some(url) = metadata.userinfo_endpoint.as_ref().filter(|_| !is_complete) {
            let fetch = async {
                let response = self.http_client.get(url).bearer_auth(access_token).send().await?;
                let body =
                    read_body(response.error_for_status()?, MAX_ISSUER_RESPONSE_BYTES).await?;
                anyhow::Ok(serde_json::from_slice(&body)?)
            };
            source = fetch.await.map_err(report_provider_failure)?;
        }
        // Without an address of its own, the ID token's claim is about that of the user info.
        let has_own_claim = !source["email_verified"].is_null() || !claims["email"].is_null();
        let verification = &(if has_own_claim { &source } else { claims })["email_verified"];
        let is_verified =
            source["sub"] == claims["sub"] && parse_boolean(verification) == Some(true);
        Ok(source["email"]
            .as_str()
            .filter(|email| is_verified && email.contains('@'))
            .map(str::to_ascii_lowercase))
    }

    /// Returns the id of the account of `claims`. A first sign-in binds the subject to an account.
    async fn identify_account(&self, claims: &Value, access_token: &str) -> Result<String> {
        let ((config, _), store) = (self.get_provider()?, &self.directory.store);
        let value = claims[&config.subject_claim].as_str().filter(|value| !value.is_empty());
        let value = value.ok_or_else(|| {
            AccessError::denied(format!("the ID token has no claim {:?}", config.subject_claim))
        })?;
        let subject = (config.issuer.clone(), value.to_owned());
        for _ in 0..MAX_WRITE_ATTEMPTS {
            if let Some((account, _)) = store.find_account(AccountKey::Subject(&subject)).await? {
                return Ok(account.id);
            }
            let (mut found, mut email) =
                (store.find_account(AccountKey::ExternalId(value)).await?, None);
            if found.is_none() {
                email = self.find_verified_email(claims, access_token).await?;
            }
            if let Some(email) = &email {
                found = store.find_account(AccountKey::Name(email)).await?;
            }
            let (account, previous, version) = match found {
                Some((account, _)) if account.subject.as_ref() == Some(&subject) => {
                    return Ok(account.id);
                }
                Some((account, _))
                    if account.subject.is_some()
                        || account.external_id.as_ref().is_some_and(|id| id != value)
                        || account.is_workload =>
                {
                    return Err(AccessError::denied(format!(
                        "{} belongs to another subject",
                        account.name
                    )));
                }
                Some((account, version)) => (account.clone(), Some(account), version),
                None => {
                    let account = self.build_unprovisioned_account(&subject, email).await?;
                    let entry = store.read_account(&account.id).await?;
                    if entry.value.is_some() {
                        return Ok(account.id);
                    }
                    (account, None, entry.version)
                }
            };
            let account = Account { subject: Some(subject.clone()), ..account };
            if store.save_account(&account, previous.as_ref(), version).await? {
                return Ok(account.id);
            }
        }
        Err(report_contention())
    }

    async fn build_unprovisioned_account(
        &self,
        subject: &(String, String),
        email: Option<String>,
    ) -> Result<Account> {
        // No deactivation would reach such an account.
        if self.config.scim.is_some() {
            return Err(AccessError::denied(format!(
                "the identity provider has not provisioned subject {:?}",
                subject.1
            )));
        }
        // Others invite a person by name, so an unverified address must not become one.
        let name = email.unwrap_or_else(|| format!("subject:{}", subject.1.replace('@', "%40")));
        check_name(&name)?;
        // Concurrent first sign-ins derive the same account.
        let id = self
            .directory
            .secret
            .derive_bytes("account id", &serde_json::json!(subject).to_string());
        let mut account = self.directory.build_account(hex::encode(&id[..16]), &name);
        account.external_id = Some(subject.1.clone());
        match self.directory.adopt_enrolled_person(&mut account).await? {
            true => Err(AccessError::denied(format!("{name} has been offboarded"))),
            false => Ok(account),
        }
    }
}
