//! A stream of a realm's events that resumes on any node with no gap or repeat.

use std::io;

use http::HeaderValue;
use realmlog_protocol::{Cursor, RealmId};
use serde::de::DeserializeOwned;

use crate::transport::{Backoff, Message, MessageDecoder, OpenStream, Request, read_chunk};
use crate::{
    Client, ClientError, EventQuery, EventView, HEARTBEAT_INTERVAL, Progress, Result, StaleReason,
};

/// A stream counts as broken after this many heartbeat intervals without data.
const MAX_MISSED_HEARTBEATS: u32 = 3;

/// One message of a [`Subscription`].
#[derive(Clone, Debug)]
pub enum SubscriptionItem {
    /// A committed event.
    Event(Box<EventView>),
    /// The stream has reached this position, and may be stale.
    Progress(Progress),
}

/// Follows a realm. Reading is cancel-safe, and a subscription that is not read costs bounded
/// memory on both sides.
pub struct Subscription {
    client: Client,
    realm: RealmId,
    query: EventQuery,
    stream: Option<(OpenStream, MessageDecoder)>,
    /// The token with which the stream was last opened.
    authorization: Option<HeaderValue>,
    /// The last progress of any stream.
    progress: Option<Progress>,
    /// Set from a failure until the next message.
    backoff: Option<Backoff>,
}

impl Subscription {
    pub(crate) fn new(client: Client, realm: RealmId, query: EventQuery) -> Self {
        Self {
            client,
            realm,
            query,
            stream: None,
            authorization: None,
            progress: None,
            backoff: None,
        }
    }

    /// Returns the position after which a new subscription would continue this one.
    pub fn get_cursor(&self) -> Option<Cursor> {
        self.query.after
    }

    /// Returns why committed events may be delayed, as of the last item that was read.
    pub fn get_stale_reason(&self) -> Option<StaleReason> {
        self.progress?.stale_reason
    }

    /// Waits for the next event. Fails like [`Self::next_item`].
    pub async fn next_event(&mut self) -> Result<EventView> {
        loop {
            if let SubscriptionItem::Event(event) = self.next_item().await? {
                return Ok(*event);
            }
        }
    }

    /// Waits for the next message, reconnecting as needed. Fails if the reader was revoked or
    /// removed, or if no node served the stream for `retry_timeout`. A later call tries again.
    pub async fn next_item(&mut self) -> Result<SubscriptionItem> {
        loop {
            match self.read_message().await.and_then(|message| self.accept_message(&message)) {
                Ok(Some(item)) => {
                    self.backoff = None;
                    return Ok(item);
                }
                Ok(None) => continue,
                Err(error) => {
                    self.stream = None;
                    self.client.observe_failure(self.realm, error.code()).await;
                    // A token or grant that has been renewed since the stream opened gets a new attempt.
                    let is_renewed = match &self.authorization {
                        Some(used) => self.client.wait_for_authorization(used, error.code()).await,
                        None => false,
                    };
                    if !is_renewed {
                        self.wait_before_retry(error).await?;
                        if let Some(progress) = self.report_reconnection() {
                            return Ok(SubscriptionItem::Progress(progress));
                        }
                    }
                }
            }
        }
    }

    async fn wait_before_retry(&mut self, error: ClientError) -> Result<()> {
        let transport = self.client.connection().transport();
        let mut backoff = self.backoff.take().unwrap_or_else(|| transport.start_backoff());
        backoff.wait_or_fail(error).await?;
        self.backoff = Some(backoff);
        Ok(())
    }

    /// Returns a progress item once for each stream that had opened and then broke.
    fn report_reconnection(&mut self) -> Option<Progress> {
        let stale_reason = Some(StaleReason::Reconnecting);
        let last = self.progress.filter(|progress| progress.stale_reason != stale_reason)?;
        self.progress =
            Some(Progress { cursor: self.query.after, skipped_count: 0, stale_reason, ..last });
        self.progress
    }

    /// Advances the cursor. Returns `None` for a kind of message that this version does not know.
    fn accept_message(&mut self, message: &Message) -> Result<Option<SubscriptionItem>> {
        match &message.name[..] {
            b"event" => {
                let event: Box<EventView> = parse_data(message)?;
                self.query.after = Some(event.cursor);
                Ok(Some(SubscriptionItem::Event(event)))
            }
            b"progress" => {
                let progress: Progress = parse_data(message)?;
                self.query.after = progress.cursor;
                self.query.min_commit = self.query.min_commit.max(Some(progress.min_commit));
                self.progress = Some(progress);
                Ok(Some(SubscriptionItem::Progress(progress)))
            }
            b"close" => Err(ClientError::Api(parse_data(message)?)),
            _ => Ok(None),
        }
    }

    async fn read_message(&mut self) -> Result<Message> {
        let transport = self.client.connection().transport();
        let (stream, decoder) = match &mut self.stream {
            Some(open) => open,
            closed => {
                self.authorization = Some(self.client.get_authorization());
                self.query.min_commit =
                    self.client.raise_min_commit(self.realm, self.query.min_commit);
                let request =
                    Request::get(&format!("/v1/realms/{}/subscription", self.realm), &self.query)?;
                let request = Request { authorization: self.authorization.clone(), ..request };
                closed.insert((transport.open_stream(&request).await?, MessageDecoder::default()))
            }
        };
        loop {
            if let Some(message) = decoder.pop_message() {
                return Ok(message);
            }
            match read_chunk_with_timeout(stream).await {
                Ok(chunk) => decoder.push_chunk(&chunk),
                Err(error) => return Err(transport.report_broken_stream(stream, error)),
            }
        }
    }
}

async fn read_chunk_with_timeout(stream: &mut OpenStream) -> io::Result<bytes::Bytes> {
    let timeout = HEARTBEAT_INTERVAL * MAX_MISSED_HEARTBEATS;
    let chunk = tokio::time::timeout(timeout, read_chunk(&mut stream.body)).await??;
    chunk.ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
}

fn parse_data<T: DeserializeOwned>(message: &Message) -> Result<T> {
    serde_json::from_slice(&message.data).map_err(ClientError::from_response)
}
