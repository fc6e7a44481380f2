//! One endpoint: its connections, and one attempt on them.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::Method;
use parking_lot::Mutex;

use super::address::Address;
use super::pipeline::PipelineSlot;
use super::pool::{Pool, ResponseBody, read_body};
use super::{Request, Response};
use crate::pipelining::MAX_PIPELINED_BODY_BYTES;
use crate::{BATCH_PATH, LEADER_HEADER};

pub(super) struct Node {
    pub address: Address,
    pub last_failure: Mutex<Option<Instant>>,
    pool: Pool,
    pipeline: PipelineSlot,
    response_count: AtomicU64,
}

impl Node {
    pub fn new(address: Address) -> Self {
        Self {
            address,
            last_failure: Mutex::new(None),
            pool: Pool::new(),
            pipeline: PipelineSlot::default(),
            response_count: AtomicU64::new(0),
        }
    }

    /// Runs `exchange` for at most `timeout`, which includes connecting.
    pub async fn limit_exchange<T>(
        &self,
        timeout: Duration,
        exchange: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let response_count = self.response_count.load(Ordering::Relaxed);
        let Ok(result) = tokio::time::timeout(timeout, exchange).await else {
            self.reconnect_if_silent(response_count);
            let message = format!("no response within {timeout:?}");
            return Err(io::Error::new(io::ErrorKind::TimedOut, message));
        };
        self.response_count.fetch_add(1, Ordering::Relaxed);
        result
    }

    /// Submits the encoded batch `body`, through the pipeline where that is allowed and possible.
    pub async fn submit_batch(
        &self,
        body: Bytes,
        may_pipeline: bool,
    ) -> io::Result<Response<Bytes>> {
        if may_pipeline
            && body.len() <= MAX_PIPELINED_BODY_BYTES
            && let Some(pipeline) = self.pipeline.get_pipeline(&self.address).await?
        {
            return pipeline.send_request(body).await;
        }
        Box::pin(async { self.fetch_response(&Request::post(BATCH_PATH, body)).await }).await
    }

    /// Returns once the whole response has arrived.
    pub async fn fetch_response(&self, request: &Request) -> io::Result<Response<Bytes>> {
        let Response { leader_url, body } = self.open_response(request).await?;
        let body = match body {
            Ok(body) => Ok(read_body(body).await?),
            Err(failure) => Err(failure),
        };
        Ok(Response { leader_url, body })
    }

    /// Returns once the headers of a successful response, or all of another one, have arrived.
    pub async fn open_response(&self, request: &Request) -> io::Result<Response<ResponseBody>> {
        let http_request = request.build_http_request(&self.address);
        let (head, body) = self.pool.send_request(&self.address, http_request).await?.into_parts();
        let body = match head.status.is_success() {
            true => Ok(body),
            false => Err((head.status, read_body(body).await?)),
        };
        // Any node serves reads, so only a write moves the client to the leader.
        let leader_url = head.headers.get(LEADER_HEADER).filter(|_| request.method == Method::POST);
        Ok(Response { leader_url: leader_url.cloned(), body })
    }

    /// Makes the next request reconnect, unless a response has arrived since `response_count` was
    /// read. TCP can take minutes to report that a peer has gone.
    fn reconnect_if_silent(&self, response_count: u64) {
        let (next_count, order) = (response_count + 1, Ordering::Relaxed);
        if self.response_count.compare_exchange(response_count, next_count, order, order).is_ok() {
            self.pool.discard_connections();
            self.pipeline.discard_connection();
        }
    }
}
