//! Serves the MCP tools over Streamable HTTP, as the agent of the request's access token.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::http::header::{ACCEPT, CONTENT_LENGTH, ORIGIN, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::any;
use parking_lot::Mutex;
use realmlog_client::Client;
use realmlog_tools::mcp::{AgentTools, DEFAULT_MAX_RESULT_BYTES, rewrite_request};
use realmlog_tools::seen_versions::SeenVersions;
use rmcp::transport::streamable_http_server::session::never::NeverSessionManager;
use rmcp::transport::{StreamableHttpServerConfig, StreamableHttpService};

use crate::directory::is_grant_live;
use crate::error::{AccessError, Result};
use crate::oauth::{AccessToken, RESOURCE_METADATA_PATH};
use crate::server::{Server, State, find_bearer_token};
use crate::uploads::MAX_UPLOAD_BYTES;

pub const MCP_PATH: &str = "/mcp";
const MAX_IDLE_DURATION: Duration = Duration::from_secs(24 * 60 * 60);

struct HostedAgent {
    client: Client,
    tools: Arc<AgentTools>,
    service: StreamableHttpService<Arc<AgentTools>, NeverSessionManager>,
}

/// The agents that have called this instance, by their record's key, with the time of their last call.
#[derive(Default)]
pub struct HostedAgents(Mutex<HashMap<String, (Arc<HostedAgent>, Instant)>>);

impl HostedAgents {
    pub fn remove_idle_agents(&self) {
        self.0.lock().retain(|_, (_, called_at)| called_at.elapsed() < MAX_IDLE_DURATION);
    }

    fn find_agent(&self, connection_key: &str) -> Option<Arc<HostedAgent>> {
        let mut agents = self.0.lock();
        let (agent, called_at) = agents.get_mut(connection_key)?;
        *called_at = Instant::now();
        Some(agent.clone())
    }

    fn insert_agent(&self, connection_key: String, client: Client) -> Result<Arc<HostedAgent>> {
        let tools =
            AgentTools::new(client.clone(), SeenVersions::in_memory(), DEFAULT_MAX_RESULT_BYTES);
        let tools = Arc::new(tools.map_err(AccessError::unavailable)?);
        // Without sessions any instance serves any request. `serve_request` checks the origin, and a
        // page that rebinds a host name has no token.
        let config = StreamableHttpServerConfig::default()
            .with_legacy_session_mode(false)
            .with_json_response(true)
            .with_max_request_body_bytes(2 * MAX_UPLOAD_BYTES)
            .disable_allowed_hosts();
        let served_tools = tools.clone();
        let service =
            StreamableHttpService::new(move || Ok(served_tools.clone()), Arc::default(), config);
        let entry = (Arc::new(HostedAgent { client, tools, service }), Instant::now());
        Ok(self.0.lock().entry(connection_key).or_insert(entry).0.clone())
    }
}

pub fn build_router() -> Router<&'static Server> {
    Router::new().route(MCP_PATH, any(answer_request))
}

async fn answer_request(server: State, request: Request) -> Response {
    let has_token = find_bearer_token(request.headers()).is_some();
    serve_request(&server, request).await.unwrap_or_else(|error| {
        let cause = if has_token { r#"error="invalid_token", "# } else { "" };
        let challenge = format!(
            r#"Bearer {cause}resource_metadata="{}""#,
            server.config.build_url(RESOURCE_METADATA_PATH)
        );
        (
            (error.status == StatusCode::UNAUTHORIZED).then_some([(WWW_AUTHENTICATE, challenge)]),
            error,
        )
            .into_response()
    })
}

async fn serve_request(server: &Server, request: Request) -> Result<Response> {
    let (mut parts, body) = request.into_parts();
    if parts.headers.contains_key(ORIGIN) {
        server.check_origin(&parts.headers)?;
    }
    let agent = authenticate_agent(server, &parts.headers).await?;
    let person = agent.client.credential().grant().person.to_string();
    let (body, reservation) = server.upload_budget.read_body(person, body).await?;
    agent.tools.observe_message(&body);
    parts.headers.remove(CONTENT_LENGTH);
    // The library needs both types to be named, though it streams only progress.
    if accepts_json(&parts.headers) {
        let types = HeaderValue::from_static("application/json, text/event-stream");
        parts.headers.insert(ACCEPT, types);
    }
    let request = Request::from_parts(parts, Body::from(rewrite_request(&body)));
    // The connection's backlog bounds the writes that are in progress.
    drop((body, reservation));
    Ok(agent.service.handle(request).await.map(Body::new))
}

fn accepts_json(headers: &HeaderMap) -> bool {
    let Some(types) = headers.get(ACCEPT) else { return true };
    let mut types = types.to_str().unwrap_or_default().split([',', ';']);
    types.any(|name| matches!(name.trim(), "*/*" | "application/*" | "application/json"))
}

/// Asks the station on every request, so that a revocation ends the token at once.
async fn authenticate_agent(server: &Server, headers: &HeaderMap) -> Result<Arc<HostedAgent>> {
    let refuse =
        || AccessError::unauthenticated("the access token is missing, has expired or is revoked");
    let token =
        find_bearer_token(headers).and_then(|token| server.directory.secret.verify_token(token));
    let AccessToken { connection_key, .. } = token.ok_or_else(refuse)?;
    let agent = match server.hosted_agents.find_agent(&connection_key) {
        Some(agent) => agent,
        None => {
            let client = server.load_agent(&connection_key).await?.ok_or_else(refuse)?;
            server.hosted_agents.insert_agent(connection_key, client)?
        }
    };
    is_grant_live(&agent.client).await?.then_some(agent).ok_or_else(refuse)
}
