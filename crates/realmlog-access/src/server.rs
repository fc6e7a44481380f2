//! Assembles one instance: its state, routes and background work.

use std::net::IpAddr;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::Router;
use axum::extract::{DefaultBodyLimit, Request};
use axum::http::header::{
    AUTHORIZATION, CACHE_CONTROL, STRICT_TRANSPORT_SECURITY, X_CONTENT_TYPE_OPTIONS,
};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use realmlog_client::Connection;
use realmlog_protocol::Timestamp;

use crate::accounts::UserListing;
use crate::config::Config;
use crate::directory::Directory;
use crate::error::AccessError;
use crate::http_client::{PublicClient, create_http_client, create_node_client};
use crate::issuer::Issuer;
use crate::keys::KEYS_FILE_NAME;
use crate::mcp::HostedAgents;
use crate::rate_limit::{RateLimiter, limit_requests};
use crate::sign_in::{self, Provider};
use crate::store::Store;
use crate::uploads::UploadBudget;
use crate::{console, listener, mcp, oauth, scim, workload};

const MAX_BODY_BYTES: usize = 64 << 10;
/// It bounds a slow upload too. MCP calls are exempt.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// In one minute, at each instance.
const MAX_GRANTS_PER_TOKEN: u32 = 10;
/// Of one account in one hour, at each instance. A full station grants no key, and ending a session
/// uses its disk reserve.
const MAX_KEYLESS_SESSIONS: u32 = 100;
const MAX_READINESS_AGE: Duration = Duration::from_secs(1);
const OFFBOARDING_INTERVAL: Duration = Duration::from_secs(1);
const RECOVERY_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const CLEANUP_INTERVAL: Duration = Duration::from_secs(10 * 60);

pub type State = axum::extract::State<&'static Server>;

pub struct Server {
    pub config: Config,
    pub directory: Directory,
    /// For hosted agents. A connection refuses content writes while its backlog is full, so their
    /// writes must not share one with the records of `directory`.
    pub agent_connection: Connection,
    pub provider: Option<Provider>,
    /// One for each of `config.workloads`.
    pub workload_issuers: Vec<Issuer>,
    pub scim_token: Option<String>,
    pub node_ca_certificate: Option<String>,
    /// For URLs of the configuration and of the issuers that it names.
    pub http_client: reqwest::Client,
    pub public_client: PublicClient,
    pub node_client: reqwest::Client,
    /// Of the endpoint that gets the console's next request.
    pub node_index: AtomicUsize,
    pub request_limiter: RateLimiter<IpAddr>,
    /// Of code exchanges that the provider has refused or not yet answered.
    pub exchange_limiter: RateLimiter<IpAddr>,
    /// By the hash of the workload's token.
    pub workload_limiter: RateLimiter<String>,
    /// Of sessions that have not received a key, by the id of their account.
    pub session_limiter: RateLimiter<String>,
    pub upload_budget: UploadBudget,
    /// The time and result of the last check.
    readiness: tokio::sync::Mutex<Option<(Instant, bool)>>,
    pub user_listing: UserListing,
    pub hosted_agents: HostedAgents,
}

impl Server {
    fn new(config: Config) -> Result<Self> {
        let ca_certificate = config.read_optional_file(&config.issuer_ca_certificate)?;
        let create_client = |url: Option<&str>| {
            let url = url.and_then(|url| url.parse().ok());
            create_http_client(url.as_ref(), ca_certificate.as_deref())
        };
        let http_client = create_client(config.oidc.as_ref().map(|oidc| &*oidc.issuer))?;
        let create_issuer = |url: &str, jwks_file| {
            Issuer::new(url, config.read_optional_file(jwks_file)?, create_client(Some(url))?)
                .with_context(|| format!("issuer {url:?}"))
        };
        let provider = config.oidc.as_ref().map(|oidc| {
            let client_secret = config.read_optional_file(&oidc.client_secret_file)?;
            anyhow::Ok(Provider { issuer: create_issuer(&oidc.issuer, &None)?, client_secret })
        });
        let workload_issuers =
            config.workloads.iter().map(|rule| create_issuer(&rule.issuer, &rule.jwks_file));
        let node_ca_certificate = config.read_optional_file(&config.ca_certificate)?;
        Ok(Self {
            directory: Directory::load(
                &config.create_connection()?,
                &config.directory.join(KEYS_FILE_NAME),
            )?,
            agent_connection: config.create_connection()?,
            provider: provider.transpose()?,
            workload_issuers: workload_issuers.collect::<Result<_>>()?,
            scim_token: config.read_scim_token()?,
            public_client: PublicClient::new()?,
            node_client: create_node_client(node_ca_certificate.as_deref())?,
            node_index: AtomicUsize::new(0),
            request_limiter: RateLimiter::new(
                config.unauthenticated_requests_per_second,
                Duration::from_secs(1),
            ),
            exchange_limiter: RateLimiter::new(
                config.unauthenticated_requests_per_second,
                Duration::from_secs(60),
            ),
            workload_limiter: RateLimiter::new(MAX_GRANTS_PER_TOKEN, Duration::from_secs(60)),
            session_limiter: RateLimiter::new(MAX_KEYLESS_SESSIONS, Duration::from_secs(60 * 60)),
            upload_budget: UploadBudget::default(),
            readiness: Default::default(),
            user_listing: UserListing::default(),
            hosted_agents: HostedAgents::default(),
            node_ca_certificate,
            http_client,
            config,
        })
    }
}

/// Serves until it is dropped or fails.
pub async fn run_server(config: Config) -> Result<()> {
    let server: &'static Server = Box::leak(Box::new(Server::new(config)?));
    server.directory.enroller.get_own_chain().await.context("cannot use the enrolling key")?;
    workload::enrol_workloads(server).await?;
    let keep_memberships = server.config.scim.as_ref().is_some_and(|scim| scim.keep_memberships);
    // An unreachable partner delays the end of memberships, and must not delay revocations.
    let complete_revocations = repeat_task("revocation", OFFBOARDING_INTERVAL, async || {
        server.directory.complete_revocations().await
    });
    let continue_offboardings = repeat_task("offboarding", OFFBOARDING_INTERVAL, async || {
        server.directory.continue_offboardings(keep_memberships).await
    });
    let checked_generation = tokio::sync::Mutex::new(None);
    let repeat_lost_deactivations = repeat_task("recovery", RECOVERY_CHECK_INTERVAL, async || {
        let (directory, mut checked) = (&server.directory, checked_generation.lock().await);
        let head = directory.store.client.get_station_head(directory.store.realm).await?;
        if *checked != Some(head.generation) {
            directory.repeat_lost_deactivations().await?;
            *checked = Some(head.generation);
        }
        Ok(())
    });
    let delete_expired_state = repeat_task("cleanup", CLEANUP_INTERVAL, async || {
        server.hosted_agents.remove_idle_agents();
        Ok(server.directory.store.delete_expired_records().await?)
    });
    tokio::select! {
        result = listener::serve_connections(&server.config, build_router(server)) => result,
        _ = futures::future::join4(complete_revocations, continue_offboardings, repeat_lost_deactivations, delete_expired_state) => Ok(()),
    }
}

async fn repeat_task(
    name: &str,
    interval: Duration,
    task: impl AsyncFn() -> crate::error::Result<()>,
) {
    loop {
        if let Err(error) = task().await {
            tracing::warn!("the {name} task will be repeated: {error}");
        }
        tokio::time::sleep(interval).await;
    }
}

fn build_router(server: &'static Server) -> Router {
    let unauthenticated = Router::new()
        .route("/sign-in", get(sign_in::start_console_sign_in))
        .route(sign_in::CALLBACK_PATH, get(sign_in::finish_sign_in))
        .merge(oauth::build_router())
        .route_layer(middleware::from_fn_with_state(server, limit_requests));
    let mut router = unauthenticated
        .merge(console::build_router(server))
        .merge(scim::build_router(server))
        .layer(middleware::from_fn(limit_duration))
        .route("/ready", get(check_readiness));
    if server.config.mcp.is_some() {
        router = router.merge(mcp::build_router());
    }
    router
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .with_state(server)
        .merge(realmlog_console::build_router(true))
        .layer(middleware::map_response_with_state(server, add_headers))
}

/// It has no rate limit, since a load balancer may share its address with clients.
async fn check_readiness(server: State) -> (StatusCode, &'static str) {
    let mut last_check = server.readiness.lock().await;
    if last_check.is_none_or(|(time, _)| time.elapsed() >= MAX_READINESS_AGE) {
        let result = server.directory.enroller.get_own_chain().await;
        let result = result.inspect_err(|error| tracing::warn!("not ready: {error}"));
        *last_check = Some((Instant::now(), result.is_ok()));
    }
    match *last_check {
        Some((_, true)) => (StatusCode::OK, "ready\n"),
        _ => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
    }
}

/// When a request arrived, and whether its client still waits.
#[derive(Clone)]
pub struct Arrival {
    time: Instant,
    client: Weak<()>,
}

impl Arrival {
    pub fn count_elapsed_ms(&self) -> u64 {
        self.time.elapsed().as_millis() as u64
    }

    /// Returns the time of the arrival by the station's clock.
    pub async fn fetch_station_time(&self, store: &Store) -> crate::error::Result<Timestamp> {
        Ok(store.fetch_station_time().await?.saturating_sub(self.count_elapsed_ms()))
    }

    pub fn is_abandoned(&self) -> bool {
        self.client.strong_count() == 0
    }
}

/// The handler continues after a timeout or a disconnect, so that it records each grant that it issues.
async fn limit_duration(mut request: Request, next: Next) -> Response {
    let client = Arc::new(());
    request
        .extensions_mut()
        .insert(Arrival { time: Instant::now(), client: Arc::downgrade(&client) });
    match tokio::time::timeout(REQUEST_TIMEOUT, tokio::spawn(next.run(request))).await {
        Ok(Ok(response)) => response,
        Ok(Err(error)) => AccessError::unavailable(error).into_response(),
        Err(_) => AccessError::unavailable("the request has timed out").into_response(),
    }
}

async fn add_headers(server: State, mut response: Response) -> Response {
    if server.config.public_url.starts_with("https:") {
        let policy = HeaderValue::from_static("max-age=31536000");
        response.headers_mut().insert(STRICT_TRANSPORT_SECURITY, policy);
    }
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response.headers_mut().insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}

pub fn find_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token.trim())
}
