//! HTTP requests to the nodes of one organization: node selection, failover and retries.

mod address;
mod event_stream;
mod health;
mod http1;
mod http2;
mod node;
mod pipeline;
mod pool;
mod shared_connect;
mod upload;

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::uri::PathAndQuery;
use http::{HeaderName, HeaderValue, Method, StatusCode};
use realmlog_protocol::{ErrorCode, OrganizationId, reject};
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};

use self::address::Address;
pub(crate) use self::event_stream::{Message, MessageDecoder};
use self::health::{SUSPICION_DELAY, measure_silence, wait_until_hung};
use self::node::Node;
pub(crate) use self::pool::read_chunk;
use self::pool::{ResponseBody, read_body};
use self::upload::UploadRate;
use crate::types::Problem;
use crate::{CERTIFICATE_HEADER, COMPRESSED_BATCH_TARGET, ClientError, ConnectionOptions, Result};

/// Batches stay below nginx's default `client_max_body_size` of 1 MiB.
pub(crate) const MAX_BATCH_BYTES: usize = 1_000_000;
const COMPRESSION_LEVEL: u8 = 6;
const MAX_RESPONSE_BYTES: usize = 256 * 1024 * 1024;
/// How long a node is passed over after a request to it failed.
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
    /// The value of [`CERTIFICATE_HEADER`].
    pub certificate_id: Option<HeaderValue>,
    pub body: Bytes,
    /// Whether it changes state, so that an unanswered attempt leaves its outcome unknown.
    pub is_write: bool,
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
        Ok(Self {
            method: Method::GET,
            path,
            content_type: None,
            authorization: None,
            certificate_id: None,
            body,
            is_write: false,
        })
    }

    pub fn post(path: &'static str, body: impl Into<Bytes>) -> Self {
        let (path, body) = (PathAndQuery::from_static(path), body.into());
        Self {
            method: Method::POST,
            path,
            content_type: None,
            authorization: None,
            certificate_id: None,
            body,
            is_write: false,
        }
    }

    pub fn post_json(path: &'static str, body: &impl Serialize) -> Self {
        let body = serde_json::to_vec(body).expect("API types serialize to JSON");
        let content_type = Some(HeaderValue::from_static("application/json"));
        Self { content_type, ..Self::post(path, body) }
    }

    /// Like [`Self::post_json`], for a request that changes state.
    pub fn post_change(path: &'static str, body: &impl Serialize) -> Self {
        Self { is_write: true, ..Self::post_json(path, body) }
    }

    fn build_http_request(&self, address: &Address) -> http::Request<Bytes> {
        let mut request = http::Request::new(self.body.clone());
        *request.method_mut() = self.method.clone();
        *request.uri_mut() = address.build_uri(self.path.clone());
        for (name, value) in [
            (CONTENT_TYPE, &self.content_type),
            (AUTHORIZATION, &self.authorization),
            (const { HeaderName::from_static(CERTIFICATE_HEADER) }, &self.certificate_id),
        ] {
            if let Some(value) = value {
                request.headers_mut().insert(name, value.clone());
            }
        }
        request
    }
}

/// Requests that can stall while others succeed.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Traffic {
    /// With the station of the events' realms, if it is known.
    Submission(Option<OrganizationId>),
    Other,
}

/// A node's answer, with a successful body of type `T`.
struct Response<T> {
    leader_url: Option<HeaderValue>,
    body: Result<T, (StatusCode, Bytes)>,
}

pub(crate) struct Transport {
    nodes: Vec<Node>,
    preferred_index: AtomicUsize,
    may_pipeline: bool,
    upload_rate: UploadRate,
    pub request_timeout: Duration,
    pub retry_timeout: Duration,
}

/// The body of a response that is still arriving.
pub(crate) struct OpenStream {
    pub body: ResponseBody,
    node_index: usize,
}

impl Transport {
    pub fn new(options: &ConnectionOptions) -> Result<Self> {
        if options.endpoints.is_empty() {
            return Err(ClientError::InvalidInput("endpoints is empty".into()));
        }
        let create_node = |url: &String| {
            Address::parse(url, options.ca_certificate_pem.as_deref()).map(Node::new)
        };
        Ok(Self {
            nodes: options.endpoints.iter().map(create_node).collect::<Result<_>>()?,
            preferred_index: AtomicUsize::new(0),
            may_pipeline: !options.submit_over_http2,
            upload_rate: UploadRate::new(),
            request_timeout: options.request_timeout,
            retry_timeout: options.retry_timeout,
        })
    }

    /// Makes one attempt to submit the encoded batch `body`, and returns the response body.
    pub async fn submit_once(
        &self,
        station: Option<OrganizationId>,
        body: Vec<u8>,
    ) -> Result<Bytes> {
        let traffic = Traffic::Submission(station);
        let (index, byte_count) = (self.get_preferred_index(), body.len());
        let exchange = self.nodes[index].submit_batch(body.into(), self.may_pipeline, traffic);
        self.run_attempt(index, traffic, byte_count, exchange).await
    }

    /// Like [`Self::submit_once`] with a compressed `body`.
    pub async fn submit_compressed(
        &self,
        station: Option<OrganizationId>,
        body: Vec<u8>,
    ) -> Result<Bytes> {
        let compressed = miniz_oxide::deflate::compress_to_vec_zlib(&body, COMPRESSION_LEVEL);
        let request = Request::post(COMPRESSED_BATCH_TARGET, compressed);
        let (index, traffic) = (self.get_preferred_index(), Traffic::Submission(station));
        let exchange = self.nodes[index].fetch_response(&request, traffic);
        self.run_attempt(index, traffic, request.body.len(), exchange).await
    }

    /// Makes one attempt and returns the whole response body.
    pub async fn send_once(&self, request: &Request) -> Result<Bytes> {
        let OpenStream { body, node_index } = self.open_stream(request).await?;
        let result = read_body(body, self.request_timeout).await;
        result.map_err(|cause| self.report_unreachable_node(node_index, cause))
    }

    /// Makes one attempt and returns once the response's headers have arrived.
    pub async fn open_stream(&self, request: &Request) -> Result<OpenStream> {
        let node_index = self.get_preferred_index();
        let exchange = self.nodes[node_index].open_response(request, Traffic::Other);
        let body =
            self.run_attempt(node_index, Traffic::Other, request.body.len(), exchange).await?;
        Ok(OpenStream { body, node_index })
    }

    /// Sends an idempotent request until it succeeds, fails permanently or `retry_timeout` passes.
    pub async fn send(&self, request: &Request) -> Result<Bytes> {
        let (mut backoff, mut is_in_doubt) = (self.start_backoff(), false);
        loop {
            let error = match self.send_once(request).await {
                Err(error) => error,
                body => return body,
            };
            is_in_doubt |= request.is_write && error.may_have_been_processed();
            backoff.wait_or_fail(error).await.map_err(|error| match is_in_doubt {
                true => ClientError::UnknownControl { reason: error.to_rejection() },
                false => error,
            })?;
        }
    }

    pub fn start_backoff(&self) -> Backoff {
        Backoff { start: Instant::now(), timeout: self.retry_timeout, delay: MIN_RETRY_DELAY }
    }

    /// Prefers another node than the one that served `stream`, and returns the error to report.
    pub fn report_broken_stream(&self, stream: &OpenStream, cause: io::Error) -> ClientError {
        self.report_unreachable_node(stream.node_index, cause)
    }

    /// Runs `exchange`, which uploads `byte_count` bytes, until it times out or the node is hung.
    async fn run_attempt<T>(
        &self,
        node_index: usize,
        traffic: Traffic,
        byte_count: usize,
        exchange: impl Future<Output = io::Result<Response<T>>>,
    ) -> Result<T> {
        let (node, start_time) = (&self.nodes[node_index], Instant::now());
        let upload_duration = self.upload_rate.estimate_duration(byte_count);
        let wait_for_failure = async {
            let suspicion_delay = SUSPICION_DELAY.min(self.request_timeout);
            sleep(upload_duration + suspicion_delay).await;
            let check = Box::pin(wait_until_hung(&self.nodes, node_index, traffic, start_time));
            let result = timeout(self.request_timeout - suspicion_delay, check).await;
            result.map(|error| (error, SUSPICION_DELAY)).unwrap_or_else(|_| {
                self.upload_rate.record_request(byte_count, start_time.elapsed());
                let message = format!("no response within {:.1?}", start_time.elapsed());
                // An overloaded node answers in batches, with pauses that no check found to be a hang.
                let max_silence = SUSPICION_DELAY.max(self.request_timeout / 3);
                (io::Error::new(io::ErrorKind::TimedOut, message), max_silence)
            })
        };
        let response = tokio::select! {
            biased;
            response = exchange => response.inspect(|_| {
                node.get_activity(traffic).record_response();
                self.upload_rate.record_request(byte_count, start_time.elapsed());
            }),
            (error, max_silence) = wait_for_failure => {
                node.reconnect_if_silent(traffic, start_time);
                // A node that answers other requests is busy, and another would only forward to it.
                if measure_silence(&self.nodes, node_index, traffic) < max_silence.min(start_time.elapsed()) {
                    return Err(ClientError::Transport { url: node.address.url.clone(), cause: error });
                }
                Err(error)
            }
        };
        self.accept_response(node_index, response)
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
        let problem = parse_problem(status, &body).map_err(report_failure)?;
        if problem.code == ErrorCode::Overloaded {
            self.prefer_next_node(node_index);
        } else if problem.retryable {
            self.report_node_fault(node_index);
        }
        Err(ClientError::Api(problem))
    }

    pub fn count_nodes(&self) -> usize {
        self.nodes.len()
    }

    pub fn get_preferred_index(&self) -> usize {
        self.preferred_index.load(Ordering::Relaxed)
    }

    /// Moves away from a node that has answered with a failure that another node may not have.
    pub fn report_node_fault(&self, index: usize) {
        self.nodes[index].record_fault();
        self.prefer_next_node(index);
    }

    /// Moves away from a node that did not answer, and ignores leader hints for it for a time.
    fn report_unreachable_node(&self, index: usize, cause: io::Error) -> ClientError {
        *self.nodes[index].last_failure.lock() = Some(Instant::now());
        self.prefer_next_node(index);
        ClientError::Transport { url: self.nodes[index].address.url.clone(), cause }
    }

    /// Prefers the next node that has not failed lately, or else simply the next, unless another
    /// request has already moved on from `failed_index`.
    pub fn prefer_next_node(&self, failed_index: usize) {
        let get_index = |offset| (failed_index + offset) % self.nodes.len();
        let usable_index =
            (1..self.nodes.len()).map(get_index).find(|index| !self.is_avoided(*index));
        let (next_index, order) = (usable_index.unwrap_or(get_index(1)), Ordering::Relaxed);
        let _ = self.preferred_index.compare_exchange(failed_index, next_index, order, order);
    }

    /// A hint selects among the configured endpoints. It never adds one.
    fn follow_leader_hint(&self, url: &HeaderValue) {
        let index = self.nodes.iter().position(|node| node.address.url == *url);
        if let Some(index) = index.filter(|index| !self.is_avoided(*index)) {
            self.preferred_index.store(index, Ordering::Relaxed);
        }
    }

    fn is_avoided(&self, index: usize) -> bool {
        let last_failure = *self.nodes[index].last_failure.lock();
        last_failure.is_some_and(|time| time.elapsed() < FAILED_NODE_AVOIDANCE)
    }
}

/// Another kind of body, such as a proxy's error page, is an I/O error unless it reports a size limit.
fn parse_problem(status: StatusCode, body: &[u8]) -> io::Result<Box<Problem>> {
    serde_json::from_slice(body).or_else(|_| match status {
        StatusCode::PAYLOAD_TOO_LARGE
        | StatusCode::URI_TOO_LONG
        | StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE => {
            let rejection = reject!(
                RequestTooLarge,
                "the endpoint or its proxy answered {status}; nginx limits a body to client_max_body_size"
            );
            Ok(Box::new(rejection.into()))
        }
        _ => Err(io::Error::other(format!("HTTP status {status} without a problem document"))),
    })
}

/// Exponential backoff with jitter, limited by `retry_timeout`.
pub(crate) struct Backoff {
    start: Instant,
    timeout: Duration,
    delay: Duration,
}

impl Backoff {
    pub fn without_timeout() -> Self {
        Self { start: Instant::now(), timeout: Duration::MAX, delay: MIN_RETRY_DELAY }
    }

    pub fn has_timed_out(&self) -> bool {
        self.start.elapsed() >= self.timeout
    }

    /// Sleeps before the next attempt. Returns `false` at once if the timeout has passed.
    pub async fn wait(&mut self) -> bool {
        if self.has_timed_out() {
            return false;
        }
        sleep(self.delay.mul_f64(rand::random_range(0.5..1.0))).await;
        self.delay = (self.delay * 2).min(MAX_RETRY_DELAY);
        true
    }

    /// Sleeps before the next attempt, or returns `error` if there should be none.
    pub async fn wait_or_fail(&mut self, error: ClientError) -> Result<()> {
        if error.is_retryable() && self.wait().await { Ok(()) } else { Err(error) }
    }
}
