//! Serves HTTP/1.1 `POST /v1/batch` requests with no future, header map or timer per request.
//!
//! Every connection starts here. At the first request of any other form, invalid ones included,
//! the connection passes to hyper with that request unread. See `journal/client-api.md`.

use std::borrow::Cow;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, ready};

use axum::http::StatusCode;
use realmlog_client::pipelining::{
    MAX_HEAD_BYTES, MAX_HEADERS, MAX_IDLE_BUFFER_BYTES, MAX_PIPELINED_BODY_BYTES, PIPELINE_PATH,
    PIPELINE_PROTOCOL, PipelineSocket, REQUEST_ID_HEADER, parse_decimal,
};
use realmlog_client::{BATCH_PATH, LEADER_HEADER, Problem};
use realmlog_protocol::Rejection;
use realmlog_station::{ClientId, Submitter};
use slab::Slab;
use smallvec::SmallVec;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::futures::OwnedNotified;
use tokio::time::{Instant, Sleep, sleep};

use crate::ApiState;
use crate::body_memory::{BodyKind, Charge, MIN_CHARGED_BYTES, create_eviction_error};
use crate::closed_redaction_outcomes::PendingRedactions;
use crate::connections::{ClientConnection, OpenRequest};
use crate::denials::Attempt;
use crate::outbox::{Answer, Answers, Outbox};
use crate::routes::decode_batch;
use crate::server::IDLE_TIMEOUT;

/// The connection is not read while unanswered requests add up to this size.
const MAX_IN_FLIGHT_BYTES: usize = 32 << 20;
/// What a request counts for beside its body.
const REQUEST_OVERHEAD_BYTES: usize = 256;
/// The connection's task yields after this many reads.
const MAX_READS_PER_POLL: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct RequestHead {
    id: Option<u64>,
    head_length: usize,
    body_length: usize,
}

#[derive(Debug, PartialEq, Eq)]
enum Parsed {
    Incomplete,
    /// A submission whose body has not arrived completely.
    PartialSubmission(RequestHead),
    Submission(RequestHead),
    /// A request for [`PIPELINE_PROTOCOL`], with its length.
    Upgrade(usize),
    OtherRequest,
}

/// Why no further request is accepted here.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ending {
    Close,
    PassToHyper,
}

/// A request that the station has not answered.
struct PendingRequest {
    id: Option<u64>,
    body_length: usize,
    attempts: SmallVec<[Attempt; 1]>,
}

/// The charge for a large body that has not arrived completely.
struct Upload {
    charge: Charge,
    byte_count: usize,
    eviction: Pin<Box<OwnedNotified>>,
}

struct Connection<'a, S> {
    state: &'a ApiState,
    socket: PipelineSocket<S>,
    client_connection: &'a Arc<ClientConnection>,
    submitter: Submitter,
    redactions: Arc<PendingRedactions>,
    outbox: Arc<Outbox>,
    /// Taken from `outbox`, and waiting for space in the socket's output.
    answers: Answers,
    /// The keys are the tokens of the requests.
    in_flight: Slab<PendingRequest>,
    in_flight_bytes: usize,
    upload: Option<Upload>,
    /// The bytes of a refused body that have not arrived yet.
    discarded_length: usize,
    /// Set while requests are unanswered or the client does not read.
    backlog: Option<OpenRequest>,
    /// Set while the client does not read.
    output_charge: Option<Charge>,
    /// The last request runs alone, so that its response is in order.
    is_ordered: bool,
    /// A proxy may now be a tunnel, so other routes would escape its access rules.
    is_upgraded: bool,
    ending: Option<Ending>,
    has_recent_request: bool,
}

/// Returns the socket and its unconsumed input if hyper is to continue the connection.
pub(crate) async fn serve_submissions<S: AsyncRead + AsyncWrite + Unpin>(
    state: &ApiState,
    client: ClientId,
    socket: S,
    client_connection: &Arc<ClientConnection>,
) -> io::Result<Option<(S, Vec<u8>)>> {
    let outbox = Arc::<Outbox>::default();
    let (station_outbox, placement) = (outbox.clone(), client_connection.placement.clone());
    let redactions = Arc::new(PendingRedactions::new(state.answered_redactions.clone()));
    let station_redactions = redactions.clone();
    let submitter = state.station.create_submitter(client, move |token, outcomes| {
        let outcomes = &station_redactions.finish_request(token, outcomes);
        placement.record_outcomes(outcomes);
        station_outbox.push_outcomes(token, outcomes)
    });
    let mut connection = Connection {
        state,
        socket: PipelineSocket::new(socket),
        client_connection,
        submitter,
        redactions,
        outbox,
        answers: Answers::default(),
        in_flight: Slab::new(),
        in_flight_bytes: 0,
        upload: None,
        discarded_length: 0,
        backlog: None,
        output_charge: None,
        is_ordered: false,
        is_upgraded: false,
        ending: None,
        has_recent_request: false,
    };
    let mut idle_timer = pin!(sleep(IDLE_TIMEOUT));
    let ending = poll_fn(|context| match connection.poll_requests(context) {
        Poll::Pending if connection.charge_buffers(context).is_err() => {
            Poll::Ready(Ok(Ending::Close))
        }
        Poll::Pending => connection.poll_idle_timeout(context, idle_timer.as_mut()).map(Ok),
        ending => ending,
    });
    let ending = ending.await?;
    client_connection.is_deferrable.store(false, Ordering::Relaxed);
    Ok((ending == Ending::PassToHyper).then(|| connection.socket.into_parts()))
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<'_, S> {
    fn poll_requests(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Ending>> {
        for _ in 0..MAX_READS_PER_POLL {
            let needs_input = self.accept_requests(context);
            let has_answered = self.queue_responses(context);
            let was_full = !self.socket.has_output_space();
            let is_flushed = self.socket.poll_flush(context, self.in_flight.len())?.is_ready();
            self.output_charge.take_if(|_| is_flushed);
            if let Some(ending) = self.ending.filter(|_| is_flushed && self.in_flight.is_empty()) {
                return Poll::Ready(Ok(ending));
            }
            let is_unblocked = (was_full && is_flushed) || (has_answered && !needs_input);
            if is_unblocked {
                continue;
            }
            if !needs_input {
                return Poll::Pending;
            }
            if ready!(self.socket.poll_read(context))? == 0 {
                self.ending = Some(Ending::Close);
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }

    /// Counts what the connection holds while its task waits.
    fn charge_buffers(&mut self, context: &Context<'_>) -> Result<(), Rejection> {
        let (connection, mut output_bytes) =
            (self.client_connection, self.socket.count_blocked_bytes());
        if self.in_flight.is_empty() && output_bytes == 0 {
            self.backlog = None;
            self.socket.shrink_buffers();
            self.outbox.shrink_buffers(&mut self.answers);
            if self.in_flight.capacity() * size_of::<PendingRequest>() > MAX_IDLE_BUFFER_BYTES {
                self.in_flight = Slab::new();
            }
            return Ok(());
        }
        if output_bytes > 0 {
            output_bytes += self.answers.bodies.len() + self.outbox.count_queued_bytes(context);
            let create_charge = || connection.create_charge(BodyKind::PriorityResponse);
            let charge = self.output_charge.get_or_insert_with(create_charge);
            charge.grow_to(output_bytes, Instant::now().into_std())?;
        }
        let backlog = self.backlog.get_or_insert_with(|| connection.open_request(0));
        backlog.set_byte_count(self.in_flight_bytes + self.socket.get_input_capacity());
        Ok(())
    }

    /// Counts the partial body in the input. Fails if the node has no room for it.
    fn charge_upload(
        &mut self,
        head: RequestHead,
        context: &mut Context<'_>,
    ) -> Result<(), Rejection> {
        let byte_count = self.socket.get_input().len() - head.head_length;
        if byte_count < MIN_CHARGED_BYTES {
            return Ok(());
        }
        let upload = self.upload.get_or_insert_with(|| {
            let charge = self.client_connection.create_charge(BodyKind::Upload);
            let eviction = Box::pin(charge.get_eviction_signal().notified_owned());
            Upload { charge, byte_count: 0, eviction }
        });
        if upload.eviction.as_mut().poll(context).is_ready() {
            return Err(create_eviction_error());
        }
        if std::mem::replace(&mut upload.byte_count, byte_count) < byte_count {
            self.has_recent_request = true;
            upload.charge.grow_to(byte_count, Instant::now().into_std())?;
        }
        Ok(())
    }

    /// Skips the input that belongs to a refused body.
    fn discard_input(&mut self) {
        let length = self.discarded_length.min(self.socket.get_input().len());
        self.socket.consume_input(length);
        self.discarded_length -= length;
    }

    /// Starts the complete requests in the input. Returns whether it stopped for lack of input.
    fn accept_requests(&mut self, context: &mut Context<'_>) -> bool {
        while self.ending.is_none()
            && self.in_flight_bytes < MAX_IN_FLIGHT_BYTES
            && self.socket.has_output_space()
        {
            self.discard_input();
            match parse_request(self.socket.get_input()) {
                Parsed::Incomplete => return true,
                Parsed::Upgrade(_) | Parsed::OtherRequest if self.is_upgraded => {
                    self.ending = Some(Ending::Close)
                }
                Parsed::Upgrade(length) if self.in_flight.is_empty() => self.accept_upgrade(length),
                Parsed::Upgrade(_) | Parsed::OtherRequest => {
                    self.ending = Some(Ending::PassToHyper)
                }
                Parsed::Submission(head) | Parsed::PartialSubmission(head)
                    if (self.is_ordered || !self.may_reorder(head.id))
                        && !self.in_flight.is_empty() =>
                {
                    break;
                }
                Parsed::Submission(head) => self.start_request(head),
                Parsed::PartialSubmission(head) => {
                    let Err(rejection) = self.charge_upload(head, context) else { return true };
                    (self.upload, self.discarded_length) =
                        (None, head.head_length + head.body_length);
                    self.queue_problem(head.id, rejection);
                }
            }
        }
        false
    }

    /// Until the upgrade, a proxy matches responses to requests by their order (RFC 9112, 9.3.2).
    fn may_reorder(&self, request_id: Option<u64>) -> bool {
        self.is_upgraded && request_id.is_some()
    }

    fn accept_upgrade(&mut self, request_length: usize) {
        self.socket.consume_input(request_length);
        self.socket.queue_head(&format!(
            "HTTP/1.1 101 Switching Protocols\r\nconnection: upgrade\r\nupgrade: {PIPELINE_PROTOCOL}\r\n"
        ));
        self.is_upgraded = true;
    }

    fn start_request(&mut self, RequestHead { id, head_length, body_length }: RequestHead) {
        #[expect(clippy::indexing_slicing, reason = "`parse_request` has found the whole body")]
        let batch = decode_batch(&self.socket.get_input()[head_length..][..body_length]);
        self.socket.consume_input(head_length + body_length);
        self.upload = None;
        (self.is_ordered, self.has_recent_request) = (!self.may_reorder(id), true);
        self.client_connection.record_request();
        self.client_connection.is_deferrable.store(!self.is_ordered, Ordering::Relaxed);
        match batch {
            Ok(submissions) => {
                let attempts = submissions.iter().map(Attempt::from).collect();
                let token = self.in_flight.insert(PendingRequest { id, body_length, attempts });
                self.in_flight_bytes += body_length + REQUEST_OVERHEAD_BYTES;
                self.redactions.add_request(token, &submissions);
                self.submitter.start_request(token, submissions);
            }
            Err(error) => self.queue_problem(id, error.0),
        }
    }

    /// Moves answered requests to the output. Returns whether there was any.
    fn queue_responses(&mut self, context: &mut Context<'_>) -> bool {
        let mut head = None;
        while self.socket.has_output_space() {
            if self.answers.queue.is_empty() {
                self.outbox.refill_answers(&mut self.answers, context);
            }
            let Some(Answer { token, body, denials }) = self.answers.queue.pop_front() else {
                break;
            };
            let request = self.in_flight.remove(token);
            self.in_flight_bytes -= request.body_length + REQUEST_OVERHEAD_BYTES;
            self.state.denials.record_denials(&request.attempts, denials);
            let head = head.get_or_insert_with(|| build_success_head(self.state));
            #[expect(clippy::indexing_slicing, reason = "`push_outcomes` has written that range")]
            self.socket.queue_message(head, request.id, &self.answers.bodies[body]);
        }
        head.is_some()
    }

    fn queue_problem(&mut self, id: Option<u64>, rejection: Rejection) {
        let problem = Problem::from(rejection);
        let status = StatusCode::from_u16(problem.status).unwrap_or(StatusCode::BAD_REQUEST);
        let head = format!("HTTP/1.1 {status}\r\ncontent-type: application/problem+json\r\n");
        self.socket.queue_message(&head, id, serde_json::json!(problem).to_string().as_bytes());
    }

    fn poll_idle_timeout(
        &mut self,
        context: &mut Context<'_>,
        mut timer: Pin<&mut Sleep>,
    ) -> Poll<Ending> {
        loop {
            ready!(timer.as_mut().poll(context));
            if !std::mem::take(&mut self.has_recent_request) {
                return Poll::Ready(Ending::Close);
            }
            timer.as_mut().reset(Instant::now() + IDLE_TIMEOUT);
        }
    }
}

fn build_success_head(state: &ApiState) -> Cow<'static, str> {
    const STATUS_LINE: &str = "HTTP/1.1 200 OK\r\n";
    match state.get_leader_hint().as_ref().and_then(|url| url.to_str().ok()) {
        Some(url) => format!("{STATUS_LINE}{LEADER_HEADER}: {url}\r\n").into(),
        None => STATUS_LINE.into(),
    }
}

fn parse_request(input: &[u8]) -> Parsed {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
    let mut request = httparse::Request::new(&mut headers);
    let head = match request.parse(input) {
        Ok(httparse::Status::Partial) if input.len() < MAX_HEAD_BYTES => return Parsed::Incomplete,
        Ok(httparse::Status::Complete(head_length)) if is_upgrade(&request) => {
            return Parsed::Upgrade(head_length);
        }
        Ok(httparse::Status::Complete(head_length)) => read_submission_head(&request, head_length),
        _ => None,
    };
    match head {
        None => Parsed::OtherRequest,
        Some(head) if input.len() < head.head_length + head.body_length => {
            Parsed::PartialSubmission(head)
        }
        Some(head) => Parsed::Submission(head),
    }
}

fn is_upgrade(request: &httparse::Request<'_, '_>) -> bool {
    let is_token = |header: &httparse::Header<'_>| {
        header.name.eq_ignore_ascii_case("upgrade") && header.value == PIPELINE_PROTOCOL.as_bytes()
    };
    (request.method, request.path, request.version) == (Some("GET"), Some(PIPELINE_PATH), Some(1))
        && request.headers.iter().any(is_token)
}

/// Returns `None` for any header that could change the framing or the connection's lifetime.
fn read_submission_head(
    request: &httparse::Request<'_, '_>,
    head_length: usize,
) -> Option<RequestHead> {
    if (request.method?, request.path?, request.version?) != ("POST", BATCH_PATH, 1) {
        return None;
    }
    let (mut id, mut body_length) = (None, None);
    for httparse::Header { name, value } in request.headers.iter() {
        let is_named = |expected: &str| name.eq_ignore_ascii_case(expected);
        if is_named("content-length") && body_length.is_none() {
            body_length =
                Some(parse_decimal(value).filter(|length| *length <= MAX_PIPELINED_BODY_BYTES)?);
        } else if is_named(REQUEST_ID_HEADER) {
            id = Some(parse_decimal(value)?);
        } else if ["content-length", "transfer-encoding", "expect"].into_iter().any(is_named)
            || (is_named("connection") && !value.eq_ignore_ascii_case(b"keep-alive"))
        {
            return None;
        }
    }
    Some(RequestHead { id, head_length, body_length: body_length? })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn submission_is_incomplete_until_its_last_byte() {
        let request =
            b"POST /v1/batch HTTP/1.1\r\nContent-Length: 3\r\nRealmlog-Request-Id: 7\r\n\r\nabc";
        let expected = RequestHead { id: Some(7), head_length: request.len() - 3, body_length: 3 };
        for length in 0..expected.head_length {
            assert_eq!(parse_request(&request[..length]), Parsed::Incomplete);
        }
        for length in expected.head_length..request.len() {
            assert_eq!(parse_request(&request[..length]), Parsed::PartialSubmission(expected));
        }
        assert_eq!(parse_request(request), Parsed::Submission(expected));
    }

    #[test]
    fn other_forms_are_left_to_hyper() {
        for headers in [
            "host: node",
            "content-length: +0",
            "content-length: 131073",
            "content-length: 0\r\ncontent-length: 0",
            "content-length: 0\r\ntransfer-encoding: chunked",
            "content-length: 0\r\nexpect: 100-continue",
            "content-length: 0\r\nconnection: close",
            "content-length: 0\r\nrealmlog-request-id: x",
        ] {
            let request = format!("POST /v1/batch HTTP/1.1\r\n{headers}\r\n\r\n");
            assert_eq!(parse_request(request.as_bytes()), Parsed::OtherRequest, "{headers}");
        }
        for start_line in ["PRI * HTTP/2.0", "POST /v1/batch HTTP/1.0", "POST /v1/events HTTP/1.1"]
        {
            let request = format!("{start_line}\r\ncontent-length: 0\r\n\r\n");
            assert_eq!(parse_request(request.as_bytes()), Parsed::OtherRequest, "{start_line}");
        }
    }
}
