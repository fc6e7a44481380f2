//! Signs a browser in at the OpenID Connect provider, and finds the person's account.

use std::time::{Duration, Instant};

use axum::Extension;
use axum::extract::Query;
use axum::http::{self, HeaderMap};
use axum::response::{AppendHeaders, IntoResponse, Redirect, Response};
use openidconnect::core::{CoreAuthenticationFlow, CoreClient, CoreJsonWebKeySet};
use openidconnect::{
    AuthUrl, AuthorizationCode, ClientId, ClientSecret, CsrfToken, Nonce, OAuth2TokenResponse,
    PkceCodeChallenge, PkceCodeVerifier, RedirectUrl, RequestTokenError, Scope, TokenResponse,
    TokenUrl,
};
use realmlog_client::get_time_after;
use realmlog_protocol::Timestamp;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::accounts::{Account, AccountKey};
use crate::config::OidcConfig;
use crate::directory::{MAX_WRITE_ATTEMPTS, check_name, report_contention};
use crate::error::{AccessError, Result};
use crate::http_client::read_body;
use crate::issuer::{Issuer, MAX_ISSUER_RESPONSE_BYTES};
use crate::keys::{Claims, generate_id};
use crate::pages::PageError;
use crate::rate_limit::ClientAddress;
use crate::server::{Server, State};
use crate::sessions::{LOGIN_COOKIE, LoginSession, SESSION_COOKIE, Session};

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
    server.directory.load_host(&account).await?;
    tracing::info!("{:?} signed in as person {}", account.name, account.person);
    let lifetime = if attempt.is_for_login { ATTEMPT_LIFETIME } else { config.session_lifetime };
    let session = Session {
        id: generate_id(),
        account_id,
        revocation_count: status.revocation_count,
        expires_at: get_time_after(lifetime),
    };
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

    fn derive_pkce_verifier(&self, attempt_id: &str) -> PkceCodeVerifier {
        PkceCodeVerifier::new(self.derive_attempt_secret("PKCE verifier", attempt_id))
    }

    fn create_oidc_client(&self) -> Result<CoreClient> {
        let (config, Provider { issuer, client_secret }) = self.get_provider()?;
        let redirect_url = RedirectUrl::new(self.config.build_url(CALLBACK_PATH))
            .map_err(report_provider_failure)?;
        // `Issuer` verifies the ID token, so this client needs no keys.
        let client = CoreClient::new(
            ClientId::new(config.client_id.clone()),
            issuer.url.clone(),
            CoreJsonWebKeySet::default(),
        );
        let client = client.set_redirect_uri(redirect_url);
        Ok(match client_secret {
            Some(secret) => client.set_client_secret(ClientSecret::new(secret.clone())),
            None => client,
        })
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
        let metadata = self.get_provider()?.1.issuer.get_metadata().await?;
        let endpoint = AuthUrl::new(metadata.authorization_endpoint.clone().unwrap_or_default());
        let attempt = Attempt {
            id: generate_id(),
            target: target.to_owned(),
            is_for_login,
            expires_at: get_time_after(ATTEMPT_LIFETIME),
        };
        let (state, nonce) = (attempt.id.clone(), self.derive_attempt_secret("nonce", &attempt.id));
        let (url, ..) = self
            .create_oidc_client()?
            .set_auth_uri(endpoint.map_err(report_provider_failure)?)
            .authorize_url(
                CoreAuthenticationFlow::AuthorizationCode,
                || CsrfToken::new(state),
                || Nonce::new(nonce),
            )
            .add_scope(Scope::new("email".to_owned()))
            .add_scope(Scope::new("profile".to_owned()))
            .set_pkce_challenge(PkceCodeChallenge::from_code_verifier_sha256(
                &self.derive_pkce_verifier(&attempt.id),
            ))
            .url();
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

    /// Returns the unverified ID token and the access token.
    async fn exchange_code(&self, attempt_id: &str, code: String) -> Result<(String, String)> {
        let metadata = self.get_provider()?.1.issuer.get_metadata().await?;
        let endpoint = TokenUrl::new(metadata.token_endpoint.clone().unwrap_or_default());
        let client =
            self.create_oidc_client()?.set_token_uri(endpoint.map_err(report_provider_failure)?);
        let http_client = self.http_client.clone();
        let send_request = move |request| send_provider_request(http_client.clone(), request);
        let request = client
            .exchange_code(AuthorizationCode::new(code))
            .set_pkce_verifier(self.derive_pkce_verifier(attempt_id));
        let response = request.request_async(&send_request).await.map_err(|error| match error {
            RequestTokenError::ServerResponse(response) => {
                AccessError::denied(format!("the identity provider refused the code: {response}"))
            }
            error => report_provider_failure(error),
        })?;
        let id_token = response
            .id_token()
            .ok_or_else(|| AccessError::denied("the identity provider sent no ID token"))?;
        Ok((id_token.to_string(), response.access_token().secret().clone()))
    }

    /// Returns the address of the ID token's subject if the provider has verified it.
    async fn find_verified_email(
        &self,
        claims: &Value,
        access_token: &str,
    ) -> Result<Option<String>> {
        let metadata = self.get_provider()?.1.issuer.get_metadata().await?;
        let mut source = claims.clone();
        if let (None, Some(url)) = (claims.get("email_verified"), &metadata.userinfo_endpoint) {
            let fetch = async {
                let response = self.http_client.get(url).bearer_auth(access_token).send().await?;
                let body =
                    read_body(response.error_for_status()?, MAX_ISSUER_RESPONSE_BYTES).await?;
                anyhow::Ok(serde_json::from_slice(&body)?)
            };
            source = fetch.await.map_err(report_provider_failure)?;
        }
        let is_verified = source["sub"] == claims["sub"] && source["email_verified"] == true;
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

async fn send_provider_request(
    client: reqwest::Client,
    request: http::Request<Vec<u8>>,
) -> std::io::Result<http::Response<Vec<u8>>> {
    let send = async {
        let response = client.execute(request.try_into()?).await?;
        let mut converted = http::Response::new(Vec::new());
        (*converted.status_mut(), *converted.headers_mut()) =
            (response.status(), response.headers().clone());
        *converted.body_mut() = read_body(response, MAX_ISSUER_RESPONSE_BYTES).await?;
        anyhow::Ok(converted)
    };
    send.await.map_err(std::io::Error::other)
}
