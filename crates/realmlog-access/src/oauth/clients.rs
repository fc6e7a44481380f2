//! OAuth clients. All are public, and none is stored: an id is a signed registration or a document's URL.

use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use axum::http::StatusCode;
use realmlog_protocol::Timestamp;
use reqwest::Url;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::error::{AccessError, Result};
use crate::http_client::{fetch_json, is_loopback_url, parse_secure_url};
use crate::keys::Claims;
use crate::server::{Server, State};

pub const LOGIN_CLIENT_ID: &str = "realmlog-login";
const LOGIN_REDIRECT_URI: &str = "http://127.0.0.1/callback";
const MAX_CLIENT_ID_BYTES: usize = 1_500;
const MAX_NAME_CHARACTERS: usize = 60;
const MAX_DOCUMENT_BYTES: usize = 16 << 10;
const DOCUMENT_TIMEOUT: Duration = Duration::from_secs(5);
/// A redirect to these runs or shows something in the browser, or is not encrypted.
const FORBIDDEN_SCHEMES: [&str; 10] =
    ["about", "blob", "data", "file", "filesystem", "ftp", "javascript", "vbscript", "ws", "wss"];

#[derive(Serialize, Deserialize)]
pub struct OAuthClient {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    client_id: Option<String>,
    client_name: Option<String>,
    redirect_uris: Vec<String>,
}

impl Claims for OAuthClient {
    const PURPOSE: &str = "client registration";

    fn get_expiry(&self) -> Timestamp {
        Timestamp::MAX
    }
}

impl OAuthClient {
    /// Returns the name that the client has chosen. Nobody has verified it.
    pub fn format_name(&self) -> String {
        let characters = self
            .client_name
            .as_deref()
            .unwrap_or_default()
            .trim()
            .chars()
            .filter(|character| !character.is_control());
        let name = String::from_iter(characters.take(MAX_NAME_CHARACTERS));
        if name.is_empty() { "MCP client".to_owned() } else { name }
    }

    /// Returns the redirect URI that a request may omit.
    pub fn find_only_redirect_uri(&self) -> Option<&str> {
        self.redirect_uris.first().filter(|_| self.redirect_uris.len() == 1).map(String::as_str)
    }

    /// Returns `uri` if it is registered. The port of a loopback address may differ (RFC 8252).
    pub fn match_redirect_uri(&self, uri: &str) -> Option<Url> {
        let url = parse_redirect_uri(uri)?;
        let is_match = |registered: &String| {
            registered == uri
                || parse_redirect_uri(registered).is_some_and(|mut registered| {
                    registered.scheme() == "http"
                        && is_loopback_url(&registered)
                        && registered.set_port(url.port()).is_ok()
                        && registered == url
                })
        };
        self.redirect_uris.iter().any(is_match).then_some(url)
    }
}

/// Accepts `https`, `http` on loopback, and the private schemes of desktop applications.
fn parse_redirect_uri(text: &str) -> Option<Url> {
    let url = Url::parse(text).ok().filter(|url| url.fragment().is_none())?;
    match url.scheme() {
        "http" | "https" => parse_secure_url(text).ok(),
        scheme => (!FORBIDDEN_SCHEMES.contains(&scheme)).then_some(url),
    }
}

fn report_unregistered_client() -> AccessError {
    AccessError::invalid("invalid_client", "client_id is not registered")
}

/// Dynamic client registration (RFC 7591).
pub async fn register_client(server: State, body: Bytes) -> Result<(StatusCode, Json<Value>)> {
    server.require_mcp()?;
    let mut client: OAuthClient = serde_json::from_slice(&body)
        .map_err(|error| AccessError::invalid("invalid_client_metadata", error))?;
    if client.redirect_uris.is_empty()
        || client.redirect_uris.iter().any(|uri| parse_redirect_uri(uri).is_none())
    {
        let message =
            "each of redirect_uris must be https, http on loopback, or an application's scheme";
        return Err(AccessError::invalid("invalid_redirect_uri", message));
    }
    (client.client_id, client.client_name) = (None, Some(client.format_name()));
    let client_id = server.directory.secret.sign_token(&client);
    if client_id.len() > MAX_CLIENT_ID_BYTES {
        return Err(AccessError::invalid("invalid_client_metadata", "redirect_uris is too long"));
    }
    let registration = json!({
        "client_id": client_id,
        "client_name": client.client_name,
        "redirect_uris": client.redirect_uris,
        "token_endpoint_auth_method": "none",
        "grant_types": ["authorization_code", "refresh_token"],
        "response_types": ["code"],
    });
    Ok((StatusCode::CREATED, Json(registration)))
}

impl Server {
    fn require_mcp(&self) -> Result<&crate::config::McpConfig> {
        self.config
            .mcp
            .as_ref()
            .ok_or_else(|| AccessError::denied("this server has no [mcp] table"))
    }

    /// Fails for a registration that the present key has not signed. A host then registers again.
    pub(super) fn check_client_id(&self, client_id: &str) -> Result<()> {
        let is_known = client_id == LOGIN_CLIENT_ID
            || parse_secure_url(client_id).is_ok()
            || self.directory.secret.verify_token::<OAuthClient>(client_id).is_some();
        is_known.then_some(()).ok_or_else(report_unregistered_client)
    }

    /// It may fetch a URL, so call it only for a signed-in person.
    pub(super) async fn resolve_client(&self, client_id: &str) -> Result<OAuthClient> {
        if client_id == LOGIN_CLIENT_ID {
            let redirect_uris = vec![LOGIN_REDIRECT_URI.to_owned()];
            return Ok(OAuthClient {
                client_id: None,
                client_name: Some("realmlog login".to_owned()),
                redirect_uris,
            });
        }
        let private_origins = &self.require_mcp()?.private_client_origins;
        let refuse = |message: &str| AccessError::invalid("invalid_client", message);
        let Ok(url) = parse_secure_url(client_id) else {
            return self
                .directory
                .secret
                .verify_token(client_id)
                .ok_or_else(report_unregistered_client);
        };
        let fetch = async {
            match private_origins.contains(&url.origin().ascii_serialization()) {
                true => fetch_json::<OAuthClient>(&self.http_client, url, MAX_DOCUMENT_BYTES).await,
                false => self.public_client.fetch_json(url, MAX_DOCUMENT_BYTES).await,
            }
        };
        // The cause stays in the log, because it would tell the caller about the server's network.
        let result = tokio::time::timeout(DOCUMENT_TIMEOUT, fetch)
            .await
            .unwrap_or_else(|error| Err(error.into()));
        let client = result
            .inspect_err(|error| tracing::warn!("cannot fetch client {client_id:?}: {error:#}"))
            .ok();
        client.filter(|client| client.client_id.as_deref() == Some(client_id)).ok_or_else(|| {
            refuse(
                "client_id is not the public https URL of a metadata document with that client_id",
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn redirect_uri_must_be_registered() {
        let registered = [
            "https://host.example/cb",
            "http://127.0.0.1/cb",
            "editor://cb",
            "javascript:alert(1)",
            "http://host.example/cb",
        ];
        let client = OAuthClient {
            client_id: None,
            client_name: None,
            redirect_uris: registered.map(String::from).into(),
        };
        for (uri, expected) in [
            ("https://host.example/cb", true),
            ("http://127.0.0.1:4711/cb", true),
            ("editor://cb", true),
            ("https://host.example:8443/cb", false),
            ("https://host.example/cb/other", false),
            ("https://host.example/cb?next=x", false),
            ("https://host.example.other.example/cb", false),
            ("http://127.0.0.1:4711/other", false),
            ("http://127.0.0.1@other.example/cb", false),
            ("http://host.example/cb", false),
            ("javascript:alert(1)", false),
        ] {
            assert_eq!(client.match_redirect_uri(uri).is_some(), expected, "{uri}");
        }
    }
}
