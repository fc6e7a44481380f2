//! A stream of server-sent events that is opened again, on any node, when it breaks.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use http::HeaderValue;
use realmlog_protocol::{ErrorCode, Scope, reject};
use serde::de::DeserializeOwned;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use crate::transport::{Backoff, Message, MessageDecoder, OpenStream, Request, read_chunk};
use crate::{Client, ClientError, Credential, HEARTBEAT_INTERVAL, Result};

/// A stream counts as broken after this time without data.
const IDLE_TIMEOUT: Duration = HEARTBEAT_INTERVAL.saturating_mul(3);

/// A cancelled call restarts no attempt and no timeout.
#[derive(Default)]
pub(crate) struct ResumingStream {
    /// The attempt to open a stream. As a task, it holds no lock or permit while nobody reads.
    opening: JoinSet<Result<OpenStream>>,
    stream: Option<MessageReader>,
    /// The token with which the stream was last opened.
    authorization: Option<HeaderValue>,
    /// The credential of `authorization`, or a later one with the same scopes.
    credential: Option<Credential>,
    /// When the first message since the last failure arrived.
    first_message_time: Option<Instant>,
    /// Runs from the first failure since a stream was served.
    backoff: Option<Backoff>,
}

struct MessageReader {
    stream: OpenStream,
    decoder: MessageDecoder,
    /// Decoded messages. Those of a transaction stay here until its last one has arrived.
    messages: VecDeque<Message>,
    /// Set from the first wait for a chunk until that chunk arrives.
    idle_deadline: Option<Instant>,
}

impl ResumingStream {
    /// Returns the next message. Opens a stream with `create_request` if there is none. After an
    /// error, which a `close` message is too, call [`Self::prepare_retry`].
    pub async fn read_message(
        &mut self,
        client: &Client,
        create_request: impl FnOnce() -> Result<Request>,
    ) -> Result<Message> {
        if self.stream.as_ref().is_some_and(|reader| reader.messages.is_empty())
            && self.observe_scope_change(client)
        {
            self.stream = None;
        }
        let result = self.decode_message(client, create_request).await;
        match result {
            Ok(_) => _ = self.first_message_time.get_or_insert_with(Instant::now),
            Err(_) => self.stream = None,
        }
        result
    }

    /// An open stream keeps the scope of its token for as long as that grant is live.
    fn observe_scope_change(&mut self, client: &Client) -> bool {
        let credential = client.credential();
        let is_changed = self.credential.as_ref().is_some_and(|used| {
            used.evidence_id() != credential.evidence_id()
                && !list_scopes(used).eq(list_scopes(&credential))
        });
        self.credential = Some(credential);
        is_changed
    }

    /// Gives the next failure a whole retry timeout.
    pub fn reset_backoff(&mut self) {
        self.backoff = None;
    }

    /// Waits until the next attempt, or returns `error` if there should be none. Returns `false` if
    /// only the token had to be replaced.
    pub async fn prepare_retry(&mut self, client: &Client, error: ClientError) -> Result<bool> {
        self.stream = None;
        if self.first_message_time.take().is_some_and(|time| was_served(time.elapsed(), &error)) {
            self.reset_backoff();
        }
        // A token or grant that has been renewed since the stream opened gets a new attempt.
        if let Some(used) = &self.authorization
            && client.wait_for_authorization(used, error.code()).await
        {
            return Ok(false);
        }
        let transport = client.connection().transport();
        let backoff = self.backoff.get_or_insert_with(|| transport.start_backoff());
        backoff.wait_or_fail(error).await.inspect_err(|_| self.reset_backoff())?;
        Ok(true)
    }

    async fn decode_message(
        &mut self,
        client: &Client,
        create_request: impl FnOnce() -> Result<Request>,
    ) -> Result<Message> {
        let reader = match &mut self.stream {
            Some(open) => open,
            closed => {
                if self.opening.is_empty() {
                    self.credential = Some(client.credential());
                    self.authorization = Some(client.get_authorization());
                    let request =
                        Request { authorization: self.authorization.clone(), ..create_request()? };
                    let connection = client.connection().clone();
                    self.opening
                        .spawn(async move { connection.transport().open_stream(&request).await });
                }
                let result = self.opening.join_next().await.expect("an attempt has started");
                let stream = result.map_err(|error| {
                    ClientError::Refused(reject!(Internal, "cannot open the stream: {error}"))
                })??;
                let decoder = MessageDecoder::default();
                closed.insert(MessageReader {
                    stream,
                    decoder,
                    messages: VecDeque::new(),
                    idle_deadline: None,
                })
            }
        };
        loop {
            if !reader.messages.back().is_some_and(has_more_operations)
                && let Some(message) = reader.messages.pop_front()
            {
                return Ok(message);
            }
            match reader.decoder.pop_message() {
                Some(message) if message.name == "close" => {
                    return Err(ClientError::Api(parse_data(&message)?));
                }
                Some(message) => reader.messages.push_back(message),
                None => reader.receive_chunk().await.map_err(|error| {
                    client.connection().transport().report_broken_stream(&reader.stream, error)
                })?,
            }
        }
    }
}

impl MessageReader {
    async fn receive_chunk(&mut self) -> io::Result<()> {
        let deadline = *self.idle_deadline.get_or_insert_with(|| Instant::now() + IDLE_TIMEOUT);
        let chunk = timeout_at(deadline, read_chunk(&mut self.stream.body)).await??;
        self.idle_deadline = None;
        self.decoder.push_chunk(&chunk.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }
}

fn list_scopes(credential: &Credential) -> impl Iterator<Item = &Scope> {
    credential.bundle().list_grants().map(|grant| &grant.scope)
}

/// Returns whether `message` is an event whose `transaction` has `has_more`. A node renders that field
/// last, so the data need not be parsed twice.
fn has_more_operations(message: &Message) -> bool {
    message.data.ends_with(br#""has_more":true}}"#)
}

/// A node sends its first message before it finds that it lacks the capacity or the history for a
/// stream. Such a stream counts as served only if it has lasted.
fn was_served(duration: Duration, error: &ClientError) -> bool {
    duration >= IDLE_TIMEOUT
        || !matches!(error.code(), ErrorCode::Overloaded | ErrorCode::StorageUnavailable)
}

pub(crate) fn parse_data<T: DeserializeOwned>(message: &Message) -> Result<T> {
    serde_json::from_slice(&message.data).map_err(ClientError::from_response)
}
