//! One endpoint: its connections, and one attempt on them.

use std::io;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use bytes::Bytes;
use http::Method;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::address::Address;
use super::health::Verdict;
use super::pipeline::PipelineSlot;
use super::pool::{Pool, ResponseBody, read_body};
use super::{Request, Response, Traffic};
use crate::pipelining::MAX_PIPELINED_BODY_BYTES;
use crate::{BATCH_PATH, LEADER_HEADER};

/// An endpoint that reports faults for this long is connected again, at most this often.
const RECONNECT_INTERVAL: Duration = Duration::from_secs(1);
/// Faults that are further apart are unrelated.
const MAX_FAULT_GAP: Duration = Duration::from_secs(30);

pub(super) struct Node {
    pub address: Address,
    pub last_failure: Mutex<Option<Instant>>,
    pool: Pool,
    pipeline: PipelineSlot,
    /// Behind a load balancer, submissions and other requests can reach different nodes.
    submissions: Activity,
    other_requests: Activity,
    /// The first fault of a series, or the last reconnection that the series has caused.
    fault_time: Mutex<Option<Instant>>,
}

/// The responses of an endpoint to one kind of [`Traffic`].
pub(super) struct Activity {
    pub verdict: tokio::sync::Mutex<Option<Verdict>>,
    last_response_time: Mutex<Instant>,
    last_reset_time: Mutex<Instant>,
    /// How often the connections have been discarded since the last response.
    reset_count: AtomicU8,
}

impl Activity {
    fn new() -> Self {
        Self {
            verdict: Default::default(),
            last_response_time: Mutex::new(Instant::now()),
            last_reset_time: Mutex::new(Instant::now()),
            reset_count: AtomicU8::new(0),
        }
    }

    pub fn record_response(&self) {
        *self.last_response_time.lock() = Instant::now();
        self.reset_count.store(0, Ordering::Relaxed);
    }

    pub fn count_unanswered_attempts(&self) -> u32 {
        self.reset_count.load(Ordering::Relaxed).into()
    }

    pub fn measure_silence(&self) -> Duration {
        self.last_response_time.lock().elapsed()
    }
}

impl Node {
    pub fn new(address: Address) -> Self {
        Self {
            address,
            last_failure: Mutex::new(None),
            pool: Pool::new(),
            pipeline: PipelineSlot::default(),
            submissions: Activity::new(),
            other_requests: Activity::new(),
            fault_time: Mutex::new(None),
        }
    }

    pub fn get_activity(&self, traffic: Traffic) -> &Activity {
        match traffic {
            Traffic::Submission(_) => &self.submissions,
            Traffic::Other => &self.other_requests,
        }
    }

    pub fn measure_silence(&self) -> Duration {
        self.submissions.measure_silence().min(self.other_requests.measure_silence())
    }

    /// Makes the next request reconnect if `traffic`, or a connection in use, has had no response
    /// since `start_time`. TCP can take minutes to report that a peer has gone.
    pub fn reconnect_if_silent(&self, traffic: Traffic, start_time: Instant) {
        let activity = self.get_activity(traffic);
        let mut last_reset_time = activity.last_reset_time.lock();
        if (*activity.last_response_time.lock()).max(*last_reset_time) <= start_time {
            *last_reset_time = Instant::now();
            activity.reset_count.fetch_add(1, Ordering::Relaxed);
            self.discard_connections();
        } else {
            self.pool.discard_silent_connections(start_time);
            self.pipeline.discard_silent_connection(start_time);
        }
    }

    /// Reconnects if the faults persist, because a load balancer keeps a connection on its node.
    pub fn record_fault(&self) {
        let mut fault_time = self.fault_time.lock();
        let age = fault_time.map_or(Duration::MAX, |time| time.elapsed());
        if age >= RECONNECT_INTERVAL {
            *fault_time = Some(Instant::now());
            if age < MAX_FAULT_GAP {
                self.pool.discard_open_connections();
                self.pipeline.discard_open_connection();
            }
        }
    }

    fn discard_connections(&self) {
        self.pool.discard_connections();
        self.pipeline.discard_connection();
    }

    /// Succeeds if the node answers on a new connection, which no upload delays.
    pub async fn send_probe(&self) -> io::Result<()> {
        let request = Request::get("/v1/node", &()).map_err(io::Error::other)?;
        let response = Pool::new()
            .send_request(&self.address, request.build_http_request(&self.address), Traffic::Other)
            .await?;
        response
            .status()
            .is_success()
            .then_some(())
            .ok_or_else(|| io::ErrorKind::InvalidData.into())
    }

    /// Submits the encoded batch `body`, through the pipeline where that is allowed and possible.
    pub async fn submit_batch(
        &self,
        body: Bytes,
        may_pipeline: bool,
        traffic: Traffic,
    ) -> io::Result<Response<Bytes>> {
        if may_pipeline
            && body.len() <= MAX_PIPELINED_BODY_BYTES
            && let Some(pipeline) = self.pipeline.get_pipeline(&self.address).await?
        {
            return pipeline.send_request(body).await;
        }
        Box::pin(self.fetch_response(&Request::post(BATCH_PATH, body), traffic)).await
    }

    /// Returns once the whole response has arrived.
    pub async fn fetch_response(
        &self,
        request: &Request,
        traffic: Traffic,
    ) -> io::Result<Response<Bytes>> {
        let Response { leader_url, body } = self.open_response(request, traffic).await?;
        let body = match body {
            Ok(body) => Ok(read_body(body, Duration::MAX).await?),
            Err(failure) => Err(failure),
        };
        Ok(Response { leader_url, body })
    }

    /// Returns once the headers of a successful response, or all of another one, have arrived.
    pub async fn open_response(
        &self,
        request: &Request,
        traffic: Traffic,
    ) -> io::Result<Response<ResponseBody>> {
        let http_request = request.build_http_request(&self.address);
        let (head, body) =
            self.pool.send_request(&self.address, http_request, traffic).await?.into_parts();
        let body = match head.status.is_success() {
            true => Ok(body),
            false => Err((head.status, read_body(body, Duration::MAX).await?)),
        };
        // Any node serves reads, so only a write moves the client to the leader.
        let leader_url = head.headers.get(LEADER_HEADER).filter(|_| request.method == Method::POST);
        Ok(Response { leader_url: leader_url.cloned(), body })
    }
}
