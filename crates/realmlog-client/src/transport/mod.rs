//! HTTP requests to the nodes of one organization: node selection, failover and retries.

mod address;
mod channel;
mod event_stream;
mod http2;
mod pipeline;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use h2::RecvStream;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::uri::PathAndQuery;
use http::{HeaderValue, Method, StatusCode};
use parking_lot::Mutex;
use serde::Serialize;

use self::address::Address;
use self::channel::Channel;
pub(crate) use self::event_stream::{Message, MessageDecoder};
pub(crate) use self::http2::read_chunk;
use self::http2::{Http2, read_body};
use self::pipeline::Pipeline;
use crate::pipelining::MAX_PIPELINED_BODY_BYTES;
use crate::types::{BATCH_PATH, Problem};
use crate::{ClientError, ConnectionOptions, Result};

const MAX_RESPONSE_BYTES: usize = 256 * 1024 * 1024;
/// How long a leader hint is ignored after a request to that node failed.
const FAILED_NODE_AVOIDANCE: Duration = Duration::from_secs(10);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(5);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(400);

/// A request that can be sent to any node, any number of times.
#[derive(Clone)]
pub(crate) struct Request {
    pub method: Method,
    pub path: PathAndQuery,
    pub content_type: Option<HeaderValue>,
    pub authorization: Option<HeaderValue>,
    pub body: Bytes,
}

impl Request {
    /// `path` must consist of valid path characters. `query` is a flat struct or `&()`.
    pub fn get(path: &str, query: &impl Serialize) -> Result<Self> {
        let create_error = |error: &dyn std::fmt::Display| {
            ClientError::InvalidInput(format!("cannot encode the query of {path}: {error}"))
        };
        let query = serde_urlencoded::to_string(query).map_err(|error| create_error(&error))?;
        let separator = if query.is_empty() { "" } else { "?" };
        let path = PathAndQuery::try_from(format!("{path}{separator}{query}"))
            .map_err(|error| create_error(&error))?;
        let body = Bytes::new();
        Ok(Self { method: Method::GET, path, content_type: None, authorization: None, body })
    }

    pub fn post(path: &'static str, body: Vec<u8>) -> Self {
        let (path, body) = (PathAndQuery::from_static(path), body.into());
        Self { method: Method::POST, path, content_type: None, authorization: None, body }
    }

    pub fn post_json(path: &'static str, body: &impl Serialize) -> Self {
        let body = serde_json::to_vec(body).expect("API types serialize to JSON");
        let content_type = Some(HeaderValue::from_static("application/json"));
        Self { content_type, ..Self::post(path, body) }
    }

    fn build_head(&self, address: &Address) -> http::Request<()> {
        let mut head = http::Request::new(());
        *head.method_mut() = self.method.clone();
        *head.uri_mut() = address.build_uri(self.path.clone());
        for (name, value) in
            [(CONTENT_TYPE, &self.content_type), (AUTHORIZATION, &self.authorization)]
        {
            if let Some(value) = value {
                head.headers_mut().insert(name, value.clone());
            }
        }
        head
    }
}

/// A node's answer, with a successful body of type `T`.
struct Response<T> {
    leader_url: Option<HeaderValue>,
    body: Result<T, (StatusCode, Bytes)>,
}

struct Node {
    address: Address,
    http2: Channel<Http2>,
    pipeline: Channel<Pipeline>,
    last_failure: Mutex<Option<Instant>>,
}

pub(crate) struct Transport {
    nodes: Vec<Node>,
    preferred_index: AtomicUsize,
    submit_over_http2: bool,
    retry_timeout: Duration,
}

/// The body of a response that is still arriving.
pub(crate) struct OpenStream {
    pub body: RecvStream,
    node_index: usize,
}

impl Transport {
    pub fn new(options: &ConnectionOptions) -> Result<Self> {
        if options.endpoints.is_empty() {
            return Err(ClientError::InvalidInput("endpoints is empty".into()));
        }
        let create_node = |url: &String| {
            let address = Address::parse(url, options.ca_certificate_pem.as_deref())?;
            Ok(Node {
                address,
                http2: Channel::new(options.request_timeout),
                pipeline: Channel::new(options.request_timeout),
                last_failure: Mutex::new(None),
            })
        };
        Ok(Self {
            nodes: options.endpoints.iter().map(create_node).collect::<Result<_>>()?,
            preferred_index: AtomicUsize::new(0),
            submit_over_http2: options.submit_over_http2,
            retry_timeout: options.retry_timeout,
        })
    }

    /// Makes one attempt to submit the encoded batch `body`, and returns the response body.
    pub async fn submit_once(&self, body: Vec<u8>) -> Result<Bytes> {
        if self.submit_over_http2 || body.len() > MAX_PIPELINED_BODY_BYTES {
            return Box::pin(async { self.send_once(&Request::post(BATCH_PATH, body)).await })
                .await;
        }
        let node_index = self.get_preferred_index();
        let Node { address, pipeline, .. } = &self.nodes[node_index];
        let exchange =
            |connection: Arc<Pipeline>| async move { connection.send_request(body).await };
        self.accept_response(node_index, pipeline.run_exchange(address, exchange).await)
    }

    /// Makes one attempt and returns the whole response body.
    pub async fn send_once(&self, request: &Request) -> Result<Bytes> {
        self.send_over_http2(request, |stream| read_body(stream.body, MAX_RESPONSE_BYTES)).await
    }

    /// Makes one attempt and returns once the response's headers have arrived.
    pub async fn open_stream(&self, request: &Request) -> Result<OpenStream> {
        self.send_over_http2(request, |stream| std::future::ready(Ok(stream))).await
    }

    /// Sends an idempotent request until it succeeds, fails permanently or `retry_timeout` passes.
    pub async fn send(&self, request: &Request) -> Result<Bytes> {
        let mut backoff = self.start_backoff();
        loop {
            match self.send_once(request).await {
                Err(error) => backoff.wait_or_fail(error).await?,
                body => return body,
            }
        }
    }

    pub fn start_backoff(&self) -> Backoff {
        Backoff { start: Instant::now(), timeout: self.retry_timeout, delay: MIN_RETRY_DELAY }
    }

    /// Prefers another node than the one that served `stream`, and returns the error to report.
    pub fn report_broken_stream(&self, stream: &OpenStream, cause: io::Error) -> ClientError {
        self.report_unreachable_node(stream.node_index, cause)
    }

    async fn send_over_http2<T, F: Future<Output = io::Result<T>>>(
        &self,
        request: &Request,
        read_response: impl FnOnce(OpenStream) -> F,
    ) -> Result<T> {
        let node_index = self.get_preferred_index();
        let Node { address, http2, .. } = &self.nodes[node_index];
        let exchange = |connection: Arc<Http2>| async move {
            let Response { leader_url, body } =
                connection.send_request(request.build_head(address), request.body.clone()).await?;
            let body = match body {
                Ok(body) => Ok(read_response(OpenStream { body, node_index }).await?),
                Err(failure) => Err(failure),
            };
            Ok(Response { leader_url, body })
        };
        self.accept_response(node_index, http2.run_exchange(address, exchange).await)
    }

    /// Chooses the node for the next request, and converts a failure to an error.
    fn accept_response<T>(
        &self,
        node_index: usize,
        response: io::Result<Response<T>>,
    ) -> Result<T> {
        let report_failure = |cause| self.report_unreachable_node(node_index, cause);
        let (status, body) = match response.map_err(report_failure)? {
            Response { body: Err(failure), .. } => failure,
            Response { body: Ok(body), leader_url } => {
                leader_url.inspect(|url| self.follow_leader_hint(url));
                return Ok(body);
            }
        };
        let problem: Box<Problem> = serde_json::from_slice(&body).map_err(|_| {
            report_failure(io::Error::other(format!(
                "HTTP status {status} without a problem document"
            )))
        })?;
        if problem.retryable {
            self.prefer_next_node(node_index);
        }
        Err(ClientError::Api(problem))
    }

    pub fn get_preferred_index(&self) -> usize {
        self.preferred_index.load(Ordering::Relaxed)
    }

    /// Moves away from a node that did not answer, and ignores leader hints for it for a time.
    fn report_unreachable_node(&self, index: usize, cause: io::Error) -> ClientError {
        *self.nodes[index].last_failure.lock() = Some(Instant::now());
        self.prefer_next_node(index);
        ClientError::Transport { url: self.nodes[index].address.url.clone(), cause }
    }

    /// Prefers the node after `failed_index`, unless another request has already moved on.
    pub fn prefer_next_node(&self, failed_index: usize) {
        let (next_index, order) = ((failed_index + 1) % self.nodes.len(), Ordering::Relaxed);
        let _ = self.preferred_index.compare_exchange(failed_index, next_index, order, order);
    }

    /// A hint selects among the configured endpoints. It never adds one.
    fn follow_leader_hint(&self, url: &HeaderValue) {
        let Some(index) = self.nodes.iter().position(|node| node.address.url == *url) else {
            return;
        };
        let last_failure = *self.nodes[index].last_failure.lock();
        if last_failure.is_none_or(|time| time.elapsed() > FAILED_NODE_AVOIDANCE) {
            self.preferred_index.store(index, Ordering::Relaxed);
        }
    }
}

/// Exponential backoff with jitter, limited by `retry_timeout`.
pub(crate) struct Backoff {
    start: Instant,
    timeout: Duration,
    delay: Duration,
}

impl Backoff {
    /// Sleeps before the next attempt. Returns `false` at once if the timeout has passed.
    pub async fn wait(&mut self) -> bool {
        if self.start.elapsed() >= self.timeout {
            return false;
        }
        tokio::time::sleep(self.delay.mul_f64(rand::random_range(0.5..1.0))).await;
        self.delay = (self.delay * 2).min(MAX_RETRY_DELAY);
        true
    }

    /// Sleeps before the next attempt, or returns `error` if there should be none.
    pub async fn wait_or_fail(&mut self, error: ClientError) -> Result<()> {
        if error.is_retryable() && self.wait().await { Ok(()) } else { Err(error) }
    }
}
