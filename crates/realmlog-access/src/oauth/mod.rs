//! The OAuth 2.1 authorization server, for `realmlog login`, MCP hosts and workloads.

mod clients;
mod consent;
mod rotation;
mod tokens;

use std::time::Duration;

use axum::routing::{get, post};
use axum::{Json, Router};
use realmlog_client::GrantRequest;
use realmlog_protocol::{CircleId, CircleScope, Permission, RealmId, Scope, Selection, Timestamp};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

pub use self::clients::LOGIN_CLIENT_ID;
pub use self::tokens::{AccessToken, GrantResponse, JWT_TOKEN_TYPE, TOKEN_EXCHANGE_GRANT};
use crate::error::{AccessError, Result};
use crate::http_client::PublicClient;
use crate::keys::Claims;
use crate::mcp::MCP_PATH;
use crate::server::{Server, State};
use crate::sessions::SignIn;

pub const AUTHORIZATION_PATH: &str = "/authorize";
pub const TOKEN_PATH: &str = "/token";
pub const RESOURCE_METADATA_PATH: &str = "/.well-known/oauth-protected-resource/mcp";
/// The limit of a grant's scope.
const MAX_SCOPE_CIRCLES: usize = 256;
const MAX_AGENT_LIFETIME_DAYS: u64 = 90;

/// What a person allows an agent.
#[derive(Clone, Serialize, Deserialize)]
pub struct AgentTerms {
    scope: Scope,
    lifetime: Duration,
}

impl AgentTerms {
    pub fn new(mut scope: Scope, can_write: bool, lifetime_days: u64) -> Result<Self> {
        if !(1..=MAX_AGENT_LIFETIME_DAYS).contains(&lifetime_days) {
            let message = format!("lifetime_days must be from 1 to {MAX_AGENT_LIFETIME_DAYS}");
            return Err(AccessError::invalid("invalid_request", message));
        }
        if !can_write {
            scope.actions = Selection::Only(vec![Permission::Read]);
        }
        Ok(Self { scope, lifetime: Duration::from_secs(lifetime_days * 24 * 60 * 60) })
    }

    pub fn apply_to(self, request: GrantRequest) -> GrantRequest {
        request.with_scope(self.scope).with_lifetime(self.lifetime)
    }
}

/// Returns the scope of the content of exactly `circles`.
pub fn build_scope(circles: &[(RealmId, CircleId)]) -> Result<Scope> {
    if !(1..=MAX_SCOPE_CIRCLES).contains(&circles.len()) {
        return Err(AccessError::invalid(
            "invalid_scope",
            format!("select 1 to {MAX_SCOPE_CIRCLES} circles"),
        ));
    }
    let realms = std::collections::BTreeSet::from_iter(circles.iter().map(|(realm, _)| *realm));
    let circles =
        circles.iter().map(|&(_, circle)| CircleScope { circle, include_descendants: false });
    Ok(Scope {
        realms: Selection::Only(realms.into_iter().collect()),
        circles: Selection::Only(circles.collect()),
        ..Scope::default()
    })
}

/// The stored consent that an authorization code stands for.
#[derive(Serialize, Deserialize)]
struct Consent {
    client_id: String,
    client_name: String,
    redirect_uri: String,
    code_challenge: String,
    #[serde(flatten)]
    sign_in: SignIn,
    /// `None` for `realmlog login`.
    agent: Option<AgentTerms>,
    is_redeemed: bool,
    /// Whether a second redemption has been attempted.
    is_replayed: bool,
    /// The grant that the redemption has issued.
    grant: Option<realmlog_protocol::GrantId>,
}

#[derive(Serialize, Deserialize)]
struct AuthorizationCode {
    id: String,
    expires_at: Timestamp,
}

impl Claims for AuthorizationCode {
    const PURPOSE: &str = "authorization code";

    fn get_expiry(&self) -> Timestamp {
        self.expires_at
    }
}

/// Parses a form or a query. A parameter without a value counts as omitted (RFC 6749, section 3.1).
fn parse_parameters<T: DeserializeOwned>(text: &[u8]) -> Result<T> {
    let parse = || {
        let mut pairs: Vec<(String, String)> = serde_urlencoded::from_bytes(text)?;
        pairs.retain(|(_, value)| !value.is_empty());
        anyhow::Ok(serde_urlencoded::from_str(&serde_urlencoded::to_string(pairs)?)?)
    };
    parse().map_err(|error| AccessError::invalid("invalid_request", error))
}

pub fn build_router() -> Router<&'static Server> {
    Router::new()
        .route("/.well-known/oauth-authorization-server", get(describe_server))
        .route("/.well-known/oauth-protected-resource", get(describe_resource))
        .route(RESOURCE_METADATA_PATH, get(describe_resource))
        .route("/register", post(clients::register_client))
        .route(AUTHORIZATION_PATH, get(consent::show_request).post(consent::submit_decision))
        .route(TOKEN_PATH, post(tokens::issue_token))
        .route("/revoke", post(tokens::revoke_token))
}

async fn describe_server(server: State) -> Json<Value> {
    let config = &server.config;
    // Without this offer a host registers, which needs no request from this server.
    let can_fetch_documents = PublicClient::has_direct_route()
        || config.mcp.as_ref().is_some_and(|mcp| !mcp.private_client_origins.is_empty());
    Json(json!({
        "issuer": config.public_url,
        "authorization_endpoint": config.build_url(AUTHORIZATION_PATH),
        "token_endpoint": config.build_url(TOKEN_PATH),
        "registration_endpoint": config.build_url("/register"),
        "revocation_endpoint": config.build_url("/revoke"),
        "response_types_supported": ["code"],
        "grant_types_supported": ["authorization_code", "refresh_token", TOKEN_EXCHANGE_GRANT],
        "code_challenge_methods_supported": ["S256"],
        "token_endpoint_auth_methods_supported": ["none"],
        "revocation_endpoint_auth_methods_supported": ["none"],
        "client_id_metadata_document_supported": can_fetch_documents,
        "authorization_response_iss_parameter_supported": true,
    }))
}

async fn describe_resource(server: State) -> Json<Value> {
    Json(json!({
        "resource": server.config.build_url(MCP_PATH),
        "resource_name": "realmlog",
        "authorization_servers": [server.config.public_url],
        "bearer_methods_supported": ["header"],
    }))
}

impl Server {
    /// Fails if a client asks for a token for another resource (RFC 8707).
    fn check_resource(&self, resource: Option<&str>) -> Result<()> {
        let expected = self.config.build_url(MCP_PATH);
        match resource.is_none_or(|resource| resource.trim_end_matches('/') == expected) {
            true => Ok(()),
            false => {
                Err(AccessError::invalid("invalid_target", format!("resource must be {expected}")))
            }
        }
    }
}
