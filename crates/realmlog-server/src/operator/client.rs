//! The client of one node's operator routes.

mod pinned_certificate;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use realmlog_client::Problem;
use realmlog_protocol::{RealmId, Rejection, decode};
use reqwest::{Certificate, ClientBuilder, RequestBuilder, Response};
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::pinned_certificate::build_pinned_config;
use super::{BodyCounts, Counters, Faults, FeedRecord, HeadView, NodeStatus};
use crate::config::NodeConfig;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);

/// Calls the operator routes of one node. Clones share connections.
#[derive(Clone)]
pub struct OperatorClient {
    http: reqwest::Client,
    url: String,
    token: String,
    timeout: Duration,
}

impl OperatorClient {
    /// `url` is the node's client URL. `ca_certificate_pem` is trusted beside the system's roots.
    pub fn new(url: &str, token: &str, ca_certificate_pem: Option<&str>) -> Result<Self> {
        let roots =
            Certificate::from_pem_bundle(ca_certificate_pem.unwrap_or_default().as_bytes())?;
        let builder = reqwest::Client::builder();
        let builder = if url.starts_with("https:") {
            builder.tls_certs_merge(roots)
        } else {
            // Skips loading the system's roots, which takes milliseconds.
            builder.tls_certs_only([])
        };
        Self::from_builder(builder, url, token)
    }

    fn from_builder(builder: ClientBuilder, url: &str, token: &str) -> Result<Self> {
        // A timeout closes an HTTP/1.1 connection, whereas a silent HTTP/2 one would stay in use.
        let builder = builder.http1_only();
        let (http, url) = (builder.no_proxy().build()?, url.trim_end_matches('/').to_owned());
        Ok(Self { http, url, token: token.to_owned(), timeout: DEFAULT_TIMEOUT })
    }

    /// Creates a client of the node that `config` describes, from that node's own files. It uses
    /// the listen address, because the published one may be out of date.
    pub fn from_config(config: &NodeConfig) -> Result<Self> {
        let secrets = config.identity().load_secrets()?;
        let mut address = config.client_listen_address;
        match address.ip() {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => address.set_ip(Ipv4Addr::LOCALHOST.into()),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => address.set_ip(Ipv6Addr::LOCALHOST.into()),
            _ => {}
        }
        let url =
            format!("{}://{address}", if config.uses_client_tls() { "https" } else { "http" });
        let token = &secrets.operator_token;
        match &config.tls {
            Some(files) => {
                let tls = build_pinned_config(&files.certificate_file)?;
                Self::from_builder(ClientBuilder::new().tls_backend_preconfigured(tls), &url, token)
            }
            None => Self::new(&url, token, Some(&secrets.client_authority_certificate_pem)),
        }
    }

    /// Creates a client of the sibling at `url` of the node that `config` describes.
    pub fn for_sibling(config: &NodeConfig, url: &str) -> Result<Self> {
        let token = config.identity().load_secrets()?.operator_token;
        Self::new(url, &token, load_built_in_authority(config)?.as_deref())
    }

    /// Returns a client whose requests fail after `timeout` instead of 30 seconds.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    pub async fn get_status(&self) -> Result<NodeStatus> {
        self.get("/operator/status").await
    }

    pub async fn get_counters(&self) -> Result<Counters> {
        self.get("/operator/counters").await
    }

    pub async fn list_heads(&self) -> Result<Vec<HeadView>> {
        self.get("/operator/heads").await
    }

    /// Returns `None` if the node has applied no commit of `realm`.
    pub async fn get_head(&self, realm: RealmId) -> Result<Option<HeadView>> {
        self.get(&format!("/operator/realms/{realm}/head")).await
    }

    /// Scans the whole log of `realm` on this node.
    pub async fn count_bodies(&self, realm: RealmId) -> Result<BodyCounts> {
        self.get(&format!("/operator/realms/{realm}/bodies")).await
    }

    pub async fn set_faults(&self, faults: &Faults) -> Result<()> {
        self.post("/operator/faults", faults).await
    }

    /// Makes the node drop its unsynced writes and fail all later ones. The caller then kills it.
    pub async fn simulate_power_loss(&self) -> Result<()> {
        self.post("/operator/power-loss", &()).await
    }

    /// Opens the stream of applied commits. The node writes at most once per `interval`.
    pub async fn open_feed(&self, interval: Duration) -> Result<Feed> {
        let path = format!("/operator/feed?interval_ms={}", interval.as_millis());
        Ok(Feed { response: self.open_stream(&path).await?, buffer: Vec::new() })
    }

    /// Calls a route whose body has no time limit.
    pub async fn open_stream(&self, path: &str) -> Result<Response> {
        let request = self.http.get(format!("{}{path}", self.url));
        tokio::time::timeout(self.timeout, self.send(request)).await?
    }

    /// Calls a route that answers with JSON.
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        let send = || self.send(self.http.get(format!("{}{path}", self.url)).timeout(self.timeout));
        let response = match send().await {
            // A node that is short of descriptors may have closed the idle connection just then.
            Err(error) if error.downcast_ref().is_some_and(is_connection_lost) => send().await,
            result => result,
        };
        Ok(response?.json().await?)
    }

    /// Calls a route that takes and answers with JSON.
    pub async fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        let request = self.http.post(format!("{}{path}", self.url)).json(body);
        Ok(self.send(request.timeout(self.timeout)).await?.json().await?)
    }

    async fn send(&self, request: RequestBuilder) -> Result<Response> {
        let response = request.bearer_auth(&self.token).send().await;
        let response =
            response.with_context(|| format!("cannot reach the node at {}", self.url))?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        match response.json::<Problem>().await {
            Ok(problem) => Err(Rejection::new(problem.code, problem.detail).into()),
            Err(_) => bail!("the node at {} answered {status}", self.url),
        }
    }
}

/// Returns the certificate of the built-in authority, unless `[tls]` has replaced it. That is the remedy
/// for a leak of its key.
pub(super) fn load_built_in_authority(config: &NodeConfig) -> Result<Option<String>> {
    let certificate_pem = config.identity().load_secrets()?.client_authority_certificate_pem;
    Ok(config.tls.is_none().then_some(certificate_pem))
}

fn is_connection_lost(error: &reqwest::Error) -> bool {
    error.is_request() && !error.is_connect() && !error.is_timeout()
}

/// An open stream of the commits that one node applies.
pub struct Feed {
    response: Response,
    buffer: Vec<u8>,
}

impl Feed {
    /// Waits for at least one record. Fails when the stream ends. Cancel-safe.
    pub async fn read_records(&mut self) -> Result<Vec<FeedRecord>> {
        while self.buffer.len() < FeedRecord::ENCODED_BYTES {
            let chunk = self.response.chunk().await?.context("the node closed the feed")?;
            self.buffer.extend_from_slice(&chunk);
        }
        let chunks = self.buffer.chunks_exact(FeedRecord::ENCODED_BYTES);
        let records = chunks.map(decode).collect::<Result<Vec<FeedRecord>, _>>()?;
        self.buffer.drain(..records.len() * FeedRecord::ENCODED_BYTES);
        Ok(records)
    }
}
