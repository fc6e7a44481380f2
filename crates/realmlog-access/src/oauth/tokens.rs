//! The token and revocation endpoints.

use std::time::Duration;

use axum::body::Bytes;
use axum::{Extension, Json};
use realmlog_client::{
    Client, Credential, GrantQuery, GrantRequest, get_current_time, get_time_after,
};
use realmlog_protocol::{EvidenceBundle, ExpectedVersion, GrantKind, PublicKey, Timestamp};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::rotation::Rotation;
use super::{AuthorizationCode, Consent, parse_parameters};
use crate::directory::{MAX_WRITE_ATTEMPTS, is_grant_live, issue_hosted_grant, report_contention};
use crate::error::{AccessError, Result};
use crate::keys::{Claims, decode_bundle, encode_bundle, hash_text, is_same_secret};
use crate::login_renewal::LoginRenewal;
use crate::server::{Arrival, Server, State};
use crate::sessions::get_last_grant;
use crate::store::{Entry, build_temporary_key};

pub const TOKEN_EXCHANGE_GRANT: &str = "urn:ietf:params:oauth:grant-type:token-exchange";
pub const JWT_TOKEN_TYPE: &str = "urn:ietf:params:oauth:token-type:jwt";
const DEVICE_NAME: &str = "command line";
const ID_TOKEN_TYPE: &str = "urn:ietf:params:oauth:token-type:id_token";
const ACCESS_TOKEN_LIFETIME: Duration = Duration::from_secs(60 * 60);

#[derive(Deserialize)]
struct TokenRequest {
    grant_type: String,
    client_id: Option<String>,
    code: Option<String>,
    code_verifier: Option<String>,
    redirect_uri: Option<String>,
    resource: Option<String>,
    refresh_token: Option<String>,
    subject_token: Option<String>,
    subject_token_type: Option<String>,
    public_key: Option<PublicKey>,
    #[serde(default)]
    previous_nonces: String,
}

/// The answer to a caller that has its own key: with that key, a credential and a context.
#[derive(Serialize, Deserialize)]
pub struct GrantResponse {
    /// The base64 of the grant's bundle.
    pub access_token: String,
    pub token_type: String,
    pub issued_token_type: String,
    pub expires_in: u64,
    pub name: String,
    pub endpoints: Vec<String>,
    pub ca_certificate: Option<String>,
}

/// The stored state of a hosted agent. Its key derives from the record's key.
#[derive(Serialize, Deserialize)]
struct Connection {
    client_id: String,
    bundle: String,
    #[serde(flatten)]
    rotation: Rotation,
}

#[derive(Serialize, Deserialize)]
pub struct AccessToken {
    pub connection_key: String,
    expires_at: Timestamp,
}

impl Claims for AccessToken {
    const PURPOSE: &str = "MCP access token";

    fn get_expiry(&self) -> Timestamp {
        self.expires_at
    }
}

#[derive(Serialize, Deserialize)]
struct RefreshToken {
    connection_key: String,
    generation: u64,
    expires_at: Timestamp,
}

impl Claims for RefreshToken {
    const PURPOSE: &str = "MCP refresh token";

    fn get_expiry(&self) -> Timestamp {
        self.expires_at
    }
}

fn refuse_grant(message: impl ToString) -> AccessError {
    AccessError::invalid("invalid_grant", message)
}

fn require_parameter<'a, T>(name: &str, value: &'a Option<T>) -> Result<&'a T> {
    value
        .as_ref()
        .ok_or_else(|| AccessError::invalid("invalid_request", format!("{name} is missing")))
}

fn count_remaining_seconds(expires_at: Timestamp) -> u64 {
    expires_at.saturating_sub(get_current_time()) / 1000
}

pub async fn issue_token(
    server: State,
    Extension(arrival): Extension<Arrival>,
    body: Bytes,
) -> Result<Json<Value>> {
    let request: TokenRequest = parse_parameters(&body)?;
    let result = match request.grant_type.as_str() {
        "authorization_code" => server.redeem_code(&request).await,
        "refresh_token" => server.refresh_tokens(&request, &arrival).await,
        TOKEN_EXCHANGE_GRANT => server.exchange_token(&request).await,
        _ => Err(AccessError::invalid("unsupported_grant_type", "grant_type is not supported")),
    };
    // RFC 8693 has its own code for a refused `subject_token`.
    let is_exchange = request.grant_type == TOKEN_EXCHANGE_GRANT;
    let code = if is_exchange { "invalid_request" } else { "invalid_grant" };
    result.map(Json).map_err(|error| match error.code {
        "access_denied" => AccessError::invalid(code, error),
        _ => error,
    })
}

#[derive(Deserialize)]
struct RevocationRequest {
    token: String,
}

/// Revokes the agent of either of its tokens. An invalid token is no error (RFC 7009).
pub async fn revoke_token(server: State, body: Bytes) -> Result<()> {
    let RevocationRequest { token } = parse_parameters(&body)?;
    let secret = &server.directory.secret;
    let access_key = secret.verify_token(&token).map(|token: AccessToken| token.connection_key);
    let refresh_key = secret.verify_token(&token).map(|token: RefreshToken| token.connection_key);
    let Some(key) = access_key.or(refresh_key) else {
        // Every member of a realm sees a bundle, so it proves no right to revoke.
        let message = "this is a grant's bundle; use `realmlog grant revoke`";
        return match decode_bundle(&token).is_ok_and(|bundle| bundle.compute_id().is_some()) {
            true => Err(AccessError::invalid("unsupported_token_type", message)),
            false => Ok(()),
        };
    };
    if let Some(agent) = server.load_agent(&key).await? {
        return server.revoke_grant(agent.credential().grant_id()).await;
    }
    // A recovery can lose the record and keep the grant.
    let query = GrantQuery { kind: Some(GrantKind::Agent), ..GrantQuery::default() };
    let views = server.directory.enroller.list_grants(query).await?;
    let public_key = secret.derive_agent_key(&key).public_key();
    for view in views.iter().filter(|view| view.grant.subject_key == public_key) {
        server.revoke_grant(view.id).await?;
    }
    Ok(())
}

impl Server {
    fn check_client(&self, request: &TokenRequest) -> Result<()> {
        request.client_id.iter().try_for_each(|id| self.check_client_id(id))?;
        self.check_resource(request.resource.as_deref())
    }

    async fn redeem_code(&self, request: &TokenRequest) -> Result<Value> {
        self.check_client(request)?;
        let (directory, store) = (&self.directory, &self.directory.store);
        let code = directory
            .secret
            .verify_token::<AuthorizationCode>(require_parameter("code", &request.code)?);
        let code = code.ok_or_else(|| refuse_grant("the code is invalid or has expired"))?;
        let challenge = hash_text(require_parameter("code_verifier", &request.code_verifier)?);
        let Entry { key, value, version } =
            store.read_entry::<Consent>(build_temporary_key(code.expires_at, &code.id)).await?;
        let consent = value.filter(|consent| {
            request.client_id.as_ref() == Some(&consent.client_id)
                && request.redirect_uri.as_ref().is_none_or(|uri| *uri == consent.redirect_uri)
                && is_same_secret(&challenge, &consent.code_challenge)
        });
        let mut consent = consent.ok_or_else(|| {
            refuse_grant("client_id, redirect_uri or code_verifier does not match the code")
        })?;
        if consent.is_redeemed {
            return Err(self.refuse_replay(key).await?);
        }
        let (account, host) = self.load_unrevoked_host(&consent.sign_in).await?;
        let (issuer, grant, connection_key) = match consent.agent.clone() {
            Some(terms) => {
                // The prefix keeps a client from passing for one of the person's devices.
                let name = format!("mcp:{}", consent.client_name);
                let mut grant = terms.apply_to(GrantRequest::agent(name, PublicKey::ZERO));
                let connection_key =
                    build_temporary_key(grant.terms.expires_at.unwrap_or_default(), &code.id);
                grant.terms.subject_key =
                    directory.secret.derive_agent_key(&connection_key).public_key();
                grant.terms.delegation_depth = Some(0);
                (host.clone(), grant, Some(connection_key))
            }
            None => {
                let public_key = *require_parameter("public_key", &request.public_key)?;
                let expires_at = get_time_after(self.get_provider()?.0.session_lifetime);
                let (issuer, grant) = directory.request_device_grant(
                    &account,
                    &host,
                    DEVICE_NAME,
                    public_key,
                    expires_at,
                );
                (issuer, grant, None)
            }
        };
        consent.is_redeemed = true;
        if !store.write_value(&key, version, &consent).await? {
            return Err(self.refuse_replay(key).await?);
        }
        let issue = |grant| issue_hosted_grant(&issuer, &host, grant);
        let bundle = match connection_key {
            Some(_) => issue(grant).await?,
            None => {
                let (secret, previous_nonces) = (&directory.secret, &request.previous_nonces);
                let renewal = LoginRenewal {
                    secret,
                    person: account.person,
                    subject: DEVICE_NAME,
                    previous_nonces,
                };
                renewal.issue_grant(grant, issue).await?
            }
        };
        let grant_id = get_last_grant(&bundle)?.compute_id();
        if self.update_consent(&key, |consent| consent.grant = Some(grant_id)).await?.is_replayed {
            return Err(self.refuse_replay(key).await?);
        }
        let Some(connection_key) = connection_key else {
            return Ok(self.describe_grant(account.name, &bundle));
        };
        let connection = Connection {
            client_id: consent.client_id,
            bundle: encode_bundle(&bundle),
            rotation: Rotation::default(),
        };
        store.write_value(&connection_key, ExpectedVersion::Absent, &connection).await?;
        let expires_at = bundle.find_expiry().unwrap_or(Timestamp::MAX);
        Ok(self.describe_tokens(RefreshToken { connection_key, generation: 0, expires_at }))
    }

    /// Revokes the grant of a code that is used twice, or has its first redemption revoke it.
    async fn refuse_replay(&self, key: String) -> Result<AccessError> {
        let consent = self.update_consent(&key, |consent| consent.is_replayed = true).await?;
        if let Some(grant_id) = consent.grant {
            self.revoke_grant(grant_id).await?;
        }
        Ok(refuse_grant("the code has been used"))
    }

    /// Returns the consent that it has stored.
    async fn update_consent(&self, key: &str, change: impl Fn(&mut Consent)) -> Result<Consent> {
        let store = &self.directory.store;
        for _ in 0..MAX_WRITE_ATTEMPTS {
            let entry = store.read_entry(key.to_owned()).await?;
            let mut consent = entry.value.ok_or_else(|| refuse_grant("the code has expired"))?;
            change(&mut consent);
            if store.write_value(key, entry.version, &consent).await? {
                return Ok(consent);
            }
        }
        Err(report_contention())
    }

    /// Replaces a refresh token. A replay shows that it was copied, and revokes the agent.
    async fn refresh_tokens(&self, request: &TokenRequest, arrival: &Arrival) -> Result<Value> {
        self.check_client(request)?;
        let (secret, store) = (&self.directory.secret, &self.directory.store);
        let token = secret.verify_token::<RefreshToken>(require_parameter(
            "refresh_token",
            &request.refresh_token,
        )?);
        let token =
            token.ok_or_else(|| refuse_grant("the refresh token is invalid or has expired"))?;
        // A request that has waited is no replay.
        let time = arrival.fetch_station_time(store).await?;
        for _ in 0..MAX_WRITE_ATTEMPTS {
            let Entry { key, value, version } =
                store.read_entry::<Connection>(token.connection_key.clone()).await?;
            let connection = value
                .filter(|connection| request.client_id.as_ref() == Some(&connection.client_id));
            let mut connection = connection
                .ok_or_else(|| refuse_grant("the refresh token is of another client_id"))?;
            let agent = self.create_agent(&key, &connection)?;
            if !is_grant_live(&agent).await? {
                return Err(refuse_grant("the agent has been revoked"));
            }
            let Some(rotation) = connection.rotation.apply_use(token.generation, time) else {
                self.revoke_grant(agent.credential().grant_id()).await?;
                return Err(refuse_grant(
                    "the refresh token had been replaced, so the agent is now revoked",
                ));
            };
            let (generation, is_unchanged) = (rotation.generation, rotation == connection.rotation);
            connection.rotation = rotation;
            if is_unchanged || store.write_value(&key, version, &connection).await? {
                return Ok(self.describe_tokens(RefreshToken { generation, ..token }));
            }
        }
        Err(report_contention())
    }

    async fn exchange_token(&self, request: &TokenRequest) -> Result<Value> {
        if ![JWT_TOKEN_TYPE, ID_TOKEN_TYPE].contains(
            &require_parameter("subject_token_type", &request.subject_token_type)?.as_str(),
        ) {
            return Err(AccessError::invalid(
                "invalid_request",
                format!("subject_token_type must be {JWT_TOKEN_TYPE}"),
            ));
        }
        let token = require_parameter("subject_token", &request.subject_token)?;
        let (name, bundle) = self
            .grant_workload(
                token,
                *require_parameter("public_key", &request.public_key)?,
                &request.previous_nonces,
            )
            .await?;
        Ok(self.describe_grant(name, &bundle))
    }

    /// Returns the hosted agent whose state is the record `connection_key`. Its grant may have ended.
    pub async fn load_agent(&self, connection_key: &str) -> Result<Option<Client>> {
        let connection = self.directory.store.read_entry(connection_key.to_owned()).await?.value;
        connection.map(|connection| self.create_agent(connection_key, &connection)).transpose()
    }

    fn create_agent(&self, connection_key: &str, connection: &Connection) -> Result<Client> {
        let key = self.directory.secret.derive_agent_key(connection_key);
        let credential = Credential::new(key, decode_bundle(&connection.bundle)?)?;
        Ok(Client::new(self.agent_connection.clone(), credential))
    }

    fn describe_tokens(&self, refresh_token: RefreshToken) -> Value {
        let expires_at = get_time_after(ACCESS_TOKEN_LIFETIME).min(refresh_token.expires_at);
        let access_token =
            AccessToken { connection_key: refresh_token.connection_key.clone(), expires_at };
        json!({
            "access_token": self.directory.secret.sign_token(&access_token),
            "refresh_token": self.directory.secret.sign_token(&refresh_token),
            "token_type": "Bearer",
            "expires_in": count_remaining_seconds(expires_at),
        })
    }

    fn describe_grant(&self, name: String, bundle: &EvidenceBundle) -> Value {
        json!(GrantResponse {
            access_token: encode_bundle(bundle),
            token_type: "N_A".to_owned(),
            issued_token_type: "urn:realmlog:token-type:bundle".to_owned(),
            expires_in: count_remaining_seconds(bundle.find_expiry().unwrap_or(Timestamp::MAX)),
            name,
            endpoints: self.config.endpoints.clone(),
            ca_certificate: self.node_ca_certificate.clone(),
        })
    }
}
