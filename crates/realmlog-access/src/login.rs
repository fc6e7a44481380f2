//! The client's side of `realmlog login`. The key is generated here, and only its public half is sent.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::extract::Query;
use axum::http::StatusCode;
use axum::routing::get;
use realmlog_client::Credential;
use realmlog_protocol::{SigningKey, reject, require};
use reqwest::Url;
use serde_json::Value;
use tokio::net::TcpListener;

use crate::http_client::{create_http_client, parse_secure_url};
use crate::keys::{decode_bundle, generate_id, hash_text, is_same_secret};
use crate::login_renewal::MAX_PREVIOUS_NONCES;
use crate::oauth::{
    AUTHORIZATION_PATH, GrantResponse, JWT_TOKEN_TYPE, LOGIN_CLIENT_ID, TOKEN_EXCHANGE_GRANT,
    TOKEN_PATH,
};

const BROWSER_TIMEOUT: Duration = Duration::from_secs(10 * 60);

/// A credential, and the nodes at which to use it.
pub struct Login {
    pub name: String,
    pub credential: Credential,
    pub endpoints: Vec<String>,
    pub ca_certificate_pem: Option<String>,
}

pub struct LoginClient {
    url: Url,
    client: reqwest::Client,
    previous_nonces: Vec<String>,
}

impl LoginClient {
    pub fn new(url: &str, ca_certificate_pem: Option<&str>) -> Result<Self> {
        let url = parse_secure_url(url).map_err(|error| reject!(InvalidRequest, "{error:#}"))?;
        Ok(Self {
            client: create_http_client(Some(&url), ca_certificate_pem)?,
            url,
            previous_nonces: Vec::new(),
        })
    }

    /// Names a credential that this login may replace. If it is of the same sign-in, its agent continues.
    pub fn add_previous_credential(&mut self, credential: &Credential) {
        if self.previous_nonces.len() < MAX_PREVIOUS_NONCES {
            self.previous_nonces.push(hex::encode(credential.grant().identity_nonce));
        }
    }

    /// Passes the sign-in page's URL to `open_page`, and waits for the browser on the loopback `port`.
    pub async fn sign_in_person(&self, port: u16, open_page: impl FnOnce(&str)) -> Result<Login> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await?;
        let redirect_uri = format!("http://{}/callback", listener.local_addr()?);
        let (state, verifier) = (generate_id(), generate_id() + &generate_id());
        let mut page = self.url.join(AUTHORIZATION_PATH)?;
        page.query_pairs_mut().extend_pairs([
            ("response_type", "code"),
            ("client_id", LOGIN_CLIENT_ID),
            ("redirect_uri", &redirect_uri),
            ("state", &state),
            ("code_challenge", &hash_text(&verifier)),
            ("code_challenge_method", "S256"),
        ]);
        open_page(page.as_str());
        let response =
            tokio::time::timeout(BROWSER_TIMEOUT, receive_response(listener, state)).await;
        let response = response
            .map_err(|_| reject!(Timeout, "the browser did not complete the sign-in"))??;
        let issuer = self.url.origin().ascii_serialization();
        require!(
            response.get("iss") == Some(&issuer),
            Forbidden,
            "the response's issuer is not {issuer}"
        );
        let code =
            response.get("code").ok_or_else(|| reject!(Forbidden, "the sign-in was denied"))?;
        self.request_grant(&[
            ("grant_type", "authorization_code"),
            ("client_id", LOGIN_CLIENT_ID),
            ("code", code),
            ("code_verifier", &verifier),
            ("redirect_uri", &redirect_uri),
        ])
        .await
    }

    /// Exchanges the JWT that a workload's platform has issued.
    pub async fn sign_in_workload(&self, token: &str) -> Result<Login> {
        self.request_grant(&[
            ("grant_type", TOKEN_EXCHANGE_GRANT),
            ("subject_token", token),
            ("subject_token_type", JWT_TOKEN_TYPE),
        ])
        .await
    }

    async fn request_grant(&self, parameters: &[(&str, &str)]) -> Result<Login> {
        let key = SigningKey::generate();
        let body = format!(
            "{}&public_key={}&previous_nonces={}",
            serde_urlencoded::to_string(parameters)?,
            key.public_key(),
            self.previous_nonces.join(",")
        );
        let request = self
            .client
            .post(self.url.join(TOKEN_PATH)?)
            .header("content-type", "application/x-www-form-urlencoded");
        let response = request.body(body).send().await;
        let response = response
            .map_err(|error| reject!(StationUnavailable, "{:#}", anyhow::Error::from(error)))?;
        let status = response.status();
        if status != StatusCode::OK {
            let body: Value = response.json().await.unwrap_or_default();
            let message = format!(
                "the access server answered {status}: {}",
                body["error_description"].as_str().unwrap_or_default()
            );
            let is_transient = status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS;
            return Err(if is_transient {
                reject!(StationUnavailable, "{message}")
            } else {
                reject!(Forbidden, "{message}")
            }
            .into());
        }
        let GrantResponse { access_token, name, endpoints, ca_certificate, .. } =
            response.json().await?;
        let credential = Credential::new(key, decode_bundle(&access_token)?)?;
        Ok(Login { name, credential, endpoints, ca_certificate_pem: ca_certificate })
    }
}

/// Returns the parameters of the first request that has `state`.
async fn receive_response(listener: TcpListener, state: String) -> Result<HashMap<String, String>> {
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let receive = async move |Query(parameters): Query<HashMap<String, String>>| {
        if !parameters.get("state").is_some_and(|actual| is_same_secret(actual, &state)) {
            return (
                StatusCode::BAD_REQUEST,
                "This is not the sign-in that realmlog is waiting for.",
            );
        }
        let _ = sender.send(parameters);
        (StatusCode::OK, "You can close this page and return to the terminal.")
    };
    tokio::spawn(
        axum::serve(listener, Router::new().route("/callback", get(receive))).into_future(),
    );
    receiver.recv().await.context("the listener has failed")
}
