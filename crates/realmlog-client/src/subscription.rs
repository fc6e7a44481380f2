//! A stream of a realm's events that resumes on any node with no gap or repeat.

use realmlog_protocol::{Cursor, RealmId};

use crate::resuming_stream::{ResumingStream, parse_data};
use crate::transport::{Message, Request};
use crate::{Client, EventQuery, EventView, Progress, Result, StaleReason};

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
    stream: ResumingStream,
    /// The last progress of any stream.
    progress: Option<Progress>,
}

impl Subscription {
    pub(crate) fn new(client: Client, realm: RealmId, query: EventQuery) -> Self {
        Self { client, realm, query, stream: ResumingStream::default(), progress: None }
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
            let create_request = || {
                self.query.min_commit =
                    self.client.raise_min_commit(self.realm, self.query.min_commit);
                Request::get(&format!("/v1/realms/{}/subscription", self.realm), &self.query)
            };
            let message = self.stream.read_message(&self.client, create_request).await;
            match message.and_then(|message| self.accept_message(&message)) {
                Ok(Some(item)) => return Ok(item),
                Ok(None) => {}
                Err(error) => {
                    self.client.observe_failure(self.realm, error.code()).await;
                    if self.stream.prepare_retry(&self.client, error).await?
                        && let Some(progress) = self.report_reconnection()
                    {
                        return Ok(SubscriptionItem::Progress(progress));
                    }
                }
            }
        }
    }

    /// Returns a progress item at the first failure since a stream was open, or since the start.
    fn report_reconnection(&mut self) -> Option<Progress> {
        let stale_reason = Some(StaleReason::Reconnecting);
        if self.get_stale_reason() == stale_reason {
            return None;
        }
        let (cursor, min_commit) = (self.query.after, self.query.min_commit.unwrap_or(0));
        self.progress = Some(Progress { cursor, min_commit, skipped_count: 0, stale_reason });
        self.progress
    }

    /// Advances the cursor. Returns `None` for a kind of message that this version does not know.
    fn accept_message(&mut self, message: &Message) -> Result<Option<SubscriptionItem>> {
        match &message.name[..] {
            b"event" => {
                let event: Box<EventView> = parse_data(message)?;
                self.query.after = Some(event.cursor);
                self.stream.reset_backoff();
                self.client.observe_streamed_commit(self.realm, event.cursor.commit_number);
                Ok(Some(SubscriptionItem::Event(event)))
            }
            b"progress" => {
                let progress: Progress = parse_data(message)?;
                self.query.after = progress.cursor;
                self.query.min_commit = self.query.min_commit.max(Some(progress.min_commit));
                self.client.observe_streamed_commit(self.realm, progress.min_commit);
                self.progress = Some(progress);
                Ok(Some(SubscriptionItem::Progress(progress)))
            }
            _ => Ok(None),
        }
    }
}
