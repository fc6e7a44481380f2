//! A stream of server-sent events that is opened again, on any node, when it breaks.

use std::io;

use http::HeaderValue;
use serde::de::DeserializeOwned;

use crate::transport::{Backoff, Message, MessageDecoder, OpenStream, Request, read_chunk};
use crate::{Client, ClientError, HEARTBEAT_INTERVAL, Result};

/// A stream counts as broken after this many heartbeat intervals without data.
const MAX_MISSED_HEARTBEATS: u32 = 3;

#[derive(Default)]
pub(crate) struct ResumingStream {
    stream: Option<(OpenStream, MessageDecoder)>,
    /// The token with which the stream was last opened.
    authorization: Option<HeaderValue>,
    /// Set from a failure until the next message.
    backoff: Option<Backoff>,
}

impl ResumingStream {
    /// Returns the next message. Opens a stream with `create_request` if there is none. After an
    /// error, which a `close` message is too, call [`Self::prepare_retry`].
    pub async fn read_message(
        &mut self,
        client: &Client,
        create_request: impl FnOnce() -> Result<Request>,
    ) -> Result<Message> {
        let result = self.decode_message(client, create_request).await;
        match result {
            Ok(_) => self.backoff = None,
            Err(_) => self.stream = None,
        }
        result
    }

    /// Waits until the next attempt, or returns `error` if there should be none. Returns `false` if
    /// only the token had to be replaced.
    pub async fn prepare_retry(&mut self, client: &Client, error: ClientError) -> Result<bool> {
        self.stream = None;
        // A token or grant that has been renewed since the stream opened gets a new attempt.
        if let Some(used) = &self.authorization
            && client.wait_for_authorization(used, error.code()).await
        {
            return Ok(false);
        }
        let transport = client.connection().transport();
        let mut backoff = self.backoff.take().unwrap_or_else(|| transport.start_backoff());
        backoff.wait_or_fail(error).await?;
        self.backoff = Some(backoff);
        Ok(true)
    }

    async fn decode_message(
        &mut self,
        client: &Client,
        create_request: impl FnOnce() -> Result<Request>,
    ) -> Result<Message> {
        let transport = client.connection().transport();
        let (stream, decoder) = match &mut self.stream {
            Some(open) => open,
            closed => {
                self.authorization = Some(client.get_authorization());
                let request =
                    Request { authorization: self.authorization.clone(), ..create_request()? };
                closed.insert((transport.open_stream(&request).await?, MessageDecoder::default()))
            }
        };
        loop {
            match decoder.pop_message() {
                Some(message) if message.name == "close" => {
                    return Err(ClientError::Api(parse_data(&message)?));
                }
                Some(message) => return Ok(message),
                None => match read_chunk_with_timeout(stream).await {
                    Ok(chunk) => decoder.push_chunk(&chunk),
                    Err(error) => return Err(transport.report_broken_stream(stream, error)),
                },
            }
        }
    }
}

async fn read_chunk_with_timeout(stream: &mut OpenStream) -> io::Result<bytes::Bytes> {
    let timeout = HEARTBEAT_INTERVAL * MAX_MISSED_HEARTBEATS;
    let chunk = tokio::time::timeout(timeout, read_chunk(&mut stream.body)).await??;
    chunk.ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
}

pub(crate) fn parse_data<T: DeserializeOwned>(message: &Message) -> Result<T> {
    serde_json::from_slice(&message.data).map_err(ClientError::from_response)
}
