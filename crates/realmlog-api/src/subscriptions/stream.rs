//! One subscriber's stream. The connection polls it only when it can send more.

mod backlog;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use axum::body::Body;
use bytes::Bytes;
use realmlog_client::{EventQuery, Problem, Progress, StaleReason, StreamPosition};
use realmlog_ledger::detect_pending_fetch;
use realmlog_protocol::{CircleId, Cursor, Generation, RealmId, require};
use tokio::sync::watch;

use self::backlog::Backlog;
use super::hub::{FeedHandle, Release};
use super::idle_realms::RealmCounts;
use super::messages::{
    Chunk, MAX_CHUNK_EVENTS, RecentMessages, render_chunk, render_events, render_message,
};
use super::readable_circles::ReadableCircles;
use crate::ApiState;
use crate::body_wait::BodyWait;
use crate::closed_redactions::{RedactionPosition, is_redaction_cursor};
use crate::error::{ApiError, Result};
use crate::read_pool::FETCH_POLL_INTERVAL;
use crate::reader::{Reader, RealmSource};
use crate::scan::{find_cursor_before, find_start};
use crate::views::Labels;

/// A stream that has been behind for longer takes turns with the others that catch up.
const MAX_LIVE_LAG: Duration = Duration::from_millis(100);

/// Where a stream reads its next chunk, and so what that may cost.
#[derive(Clone, Copy, PartialEq)]
enum ReadMode {
    /// On its connection's thread, since it keeps up.
    Live,
    /// There too, but only if another stream has rendered the chunk.
    Copy,
    Pool,
}

pub(super) struct Subscriber {
    api: Arc<ApiState>,
    reader: Reader,
    pub realm: RealmId,
    /// The generation in which the stream has opened.
    generation: Generation,
    /// A reader with labels shares no rendering with others.
    labels: Arc<Labels>,
    handle: FeedHandle,
    releases: watch::Receiver<Option<Release>>,
    release: Release,
    /// The first commit that arrived after the stream opened. The live streams' rendering of
    /// earlier ones can predate `open_time`.
    first_live_commit: u64,
    open_time: Instant,
    position: Cursor,
    /// The end of the last message or of a release. In between, `position` can depend on the sizes of
    /// hidden events.
    reported_position: Cursor,
    /// Replaces `reported_position` once the stream has passed a redaction of a closed realm.
    redaction_cursor: Option<Cursor>,
    /// `redaction_cursor` in this node's list, once the stream has looked it up.
    redaction_position: Option<RedactionPosition>,
    /// When the stream last had nothing to send.
    last_current_time: Option<Instant>,
    /// Whether a release has ended the last wait, so that the stream need not yield.
    is_woken: bool,
    readable_circles: ReadableCircles,
    /// Set in the stream of all realms.
    backlog: Option<Backlog>,
    /// Set while the body of the event at `position` is in transit.
    body_wait: Option<BodyWait>,
    /// Whether the last chunk may reveal a commit after the release.
    has_read_redacted_body: bool,
    /// The hidden events since the end of the last release that the stream has completed.
    skipped_count: u64,
    /// Those before it, for the next progress message.
    reported_skipped_count: u64,
    reported_heartbeat: Option<u64>,
}

/// Checks the reader's access and returns the stream of server-sent events.
pub(crate) async fn open_subscription(
    api: Arc<ApiState>,
    reader: Reader,
    realm: RealmId,
    query: EventQuery,
) -> Result<Body> {
    require!(
        !query.needs_page(),
        InvalidRequest,
        "a subscription takes only `after`, `circle` and `min_commit`; the other parameters select pages"
    );
    let subscriber = Subscriber::open(api, reader, realm, query).await?;
    Ok(Body::from_stream(futures::stream::unfold(Some(subscriber), produce_chunk)))
}

type StreamState = Option<Box<Subscriber>>;

async fn produce_chunk(state: StreamState) -> Option<(Result<Bytes, Infallible>, StreamState)> {
    let (subscriber, result) = state?.wait_for_messages().await;
    Some(match result {
        Ok(bytes) => (Ok(bytes), Some(subscriber)),
        Err(error) => {
            let problem = Problem::from(subscriber.confirm_failure(error).await.0);
            (Ok(render_message("close", None, &problem)), None)
        }
    })
}

impl Subscriber {
    /// Checks the reader's access, and registers for the realm's releases.
    pub async fn open(
        api: Arc<ApiState>,
        reader: Reader,
        realm: RealmId,
        query: EventQuery,
    ) -> Result<Box<Self>> {
        api.confirm_refusal(realm, || Self::try_open(api.clone(), reader.clone(), realm, query))
            .await
    }

    async fn try_open(
        api: Arc<ApiState>,
        reader: Reader,
        realm: RealmId,
        query: EventQuery,
    ) -> Result<Box<Self>> {
        find_start(query.after)?;
        reader.check_mirroring(&api, &realm).await?;
        reader.refuse_outsider(&api, realm, query).await?;
        let wait_result = api.wait_for_query(realm, query).await;
        let (handle, releases) = api.hub.subscribe(realm, &reader.bundle.grant)?;
        // In this order, `end_commit` includes the close if there is a redaction.
        let redaction_count = api.hub.get_redaction_count(&realm);
        let end_commit = api.hub.get_commit_count(&realm);
        let authority = Ok(Arc::new(reader.authorize(&api).await?));
        api.node.wait_for_catch_up(Some(realm)).await?;
        api.hub.check_stations(&[realm]).await;
        let after = api.confirm_query(realm, query, wait_result)?.after;
        let position = find_start(after)?;
        let heartbeat_count = handle.feed.get_heartbeat_count();
        let mut subscriber = Box::new(Self {
            generation: api.station.get_generation(&realm),
            labels: reader.load_labels(&api)?,
            api: api.clone(),
            reader,
            realm,
            handle,
            releases,
            release: Release { end_commit, redaction_count, authority, heartbeat_count },
            first_live_commit: end_commit,
            open_time: Instant::now(),
            position,
            reported_position: position,
            redaction_cursor: after.filter(is_redaction_cursor),
            redaction_position: None,
            last_current_time: None,
            is_woken: false,
            readable_circles: ReadableCircles::new(query.circle),
            backlog: None,
            body_wait: None,
            has_read_redacted_body: false,
            skipped_count: 0,
            reported_skipped_count: 0,
            reported_heartbeat: None,
        });
        let access =
            subscriber.check_access(&api).and_then(|source| source.check_redaction_cursor(after));
        subscriber.record_served().await?;
        access?;
        Ok(subscriber)
    }

    /// Returns the error to report for `error`, which ends this stream.
    pub async fn confirm_failure(&self, mut error: ApiError) -> ApiError {
        // A removal is judged at the head, which can be after the last release.
        if !error.0.code.is_retryable() {
            error = self.record_served().await.err().unwrap_or(error);
        }
        self.api.adjust_for_replay(&self.realm, error.adjust_for_known_realm(&self.realm))
    }

    async fn record_served(&self) -> Result<()> {
        Ok(self.api.station.record_served(&[self.realm]).await?)
    }

    async fn wait_for_messages(mut self: Box<Self>) -> (Box<Self>, Result<Bytes>) {
        let mut messages = Vec::new();
        loop {
            if let Some(progress) = self.take_progress() {
                messages.push(render_message("progress", progress.cursor, &progress));
            }
            match messages.len() {
                0 => {
                    self.wait_for_work().await;
                    let result;
                    (self, result) = self.read_messages().await;
                    match result {
                        Ok(new_messages) => messages = new_messages,
                        Err(error) => return (self, Err(error)),
                    }
                }
                1 => return (self, Ok(messages.swap_remove(0))),
                _ => return (self, Ok(messages.concat().into())),
            }
        }
    }

    /// Waits until [`Self::read_messages`] has something to check or to read. It holds no permit.
    pub async fn wait_for_work(&mut self) {
        if let Some(wait) = self.body_wait {
            // A release ends the sleep, because it can carry a heartbeat or a revocation.
            let _ = tokio::time::timeout(wait.get_poll_interval(), self.releases.changed()).await;
        }
        // A stream that has completed its release is live, also if the next one has arrived meanwhile.
        let is_current = !self.has_backlog();
        self.is_woken = is_current && !self.releases.has_changed().unwrap_or(false);
        if self.is_woken {
            self.handle.feed.waiting_stream_count.fetch_add(1, Ordering::Relaxed);
            #[expect(clippy::expect_used, reason = "no input drops the sender")]
            self.releases.changed().await.expect("the handle keeps the sender alive");
        }
        if is_current {
            self.last_current_time = Some(Instant::now());
        }
    }

    /// Returns the next events. A stream that is behind reads them in its turn, and renders on the
    /// read pool what no other stream has.
    pub async fn read_messages(mut self: Box<Self>) -> (Box<Self>, Result<Vec<Bytes>>) {
        let advance = |subscriber: &mut Self, mode| {
            let (result, is_fetch_pending) =
                detect_pending_fetch(|| subscriber.advance_position(mode));
            result.transpose().map(|result| (result, is_fetch_pending))
        };
        let mut output = None;
        if self.is_woken {
            output = advance(&mut self, ReadMode::Live);
        } else if self.last_current_time.is_some_and(|time| time.elapsed() < MAX_LIVE_LAG) {
            tokio::task::yield_now().await;
            output = advance(&mut self, ReadMode::Live);
        }
        if output.is_none() {
            let (api, feed) = (self.api.clone(), self.handle.feed.clone());
            let turns = &api.hub.catch_up_turns;
            let _turn = (feed.late_count.add_stream(), turns.wait_for_turn().await);
            output = advance(&mut self, ReadMode::Copy);
            if output.is_none() {
                let _rendering_turn = turns.wait_for_rendering_turn().await;
                let render = async move {
                    let output = advance(&mut self, ReadMode::Pool);
                    (self, output)
                };
                (self, output) = api.read_pool.runtime.run_task(render).await;
            }
        }
        let (mut result, is_fetch_pending) = output.unwrap_or((Ok(Vec::new()), false));
        if result.is_err() && is_fetch_pending {
            tokio::time::sleep(FETCH_POLL_INTERVAL).await;
            return (self, Ok(Vec::new()));
        }
        if result.is_ok() && std::mem::take(&mut self.has_read_redacted_body) {
            result = self.record_served().await.and(result);
        }
        (self, result)
    }

    /// Checks access under the newest release, and returns the next messages that it covers. Returns
    /// `None` if `mode` does not suffice, or if the memberships have changed during the read.
    fn advance_position(&mut self, mode: ReadMode) -> Result<Option<Vec<Bytes>>> {
        self.accept_release();
        let api = self.api.clone();
        let source = self.check_access(&api)?;
        if self.has_circle_backlog() {
            return self.advance_backlog(&source, mode);
        }
        if !self.has_unread_commits() {
            return self.advance_redactions(&source, mode);
        }
        (self.redaction_cursor, self.redaction_position) = (None, None);
        let Some(Chunk {
            mut messages,
            last_cursor,
            skipped_count,
            next,
            is_waiting_for_body,
            has_redacted_body,
        }) = self.read_chunk(&source, mode)?
        else {
            return Ok(None);
        };
        self.has_read_redacted_body = has_redacted_body;
        let earlier_wait = self.body_wait.filter(|_| next == self.position);
        self.body_wait = is_waiting_for_body.then(|| earlier_wait.unwrap_or_else(BodyWait::start));
        (self.position, self.skipped_count) = (next, self.skipped_count + skipped_count);
        if !self.has_unread_commits() {
            self.reported_position = next;
            self.reported_skipped_count += std::mem::take(&mut self.skipped_count);
        } else if last_cursor.is_some() {
            self.reported_position = find_start(last_cursor)?;
        }
        if last_cursor.is_some() {
            messages.extend(self.clear_start_floor());
        }
        Ok(Some(messages))
    }

    /// Returns the next released redactions of a closed realm. Call it at the end of the log.
    fn advance_redactions(
        &mut self,
        source: &RealmSource<'_>,
        mode: ReadMode,
    ) -> Result<Option<Vec<Bytes>>> {
        if !self.has_unread_redactions() {
            return Ok(Some(Vec::new()));
        } else if mode == ReadMode::Copy {
            return Ok(None);
        }
        let (end_count, last_commit) = (self.release.redaction_count, self.release.end_commit - 1);
        let mut position = match self.redaction_position {
            Some(position) => position,
            None => source.find_redaction_position(self.redaction_cursor, last_commit)?,
        };
        let first_count = position.count;
        let events =
            self.readable_circles.select_with(source, &self.reader.bundle, |is_selected| {
                source.scan_redactions(
                    &mut position,
                    end_count,
                    MAX_CHUNK_EVENTS,
                    last_commit,
                    is_selected,
                )
            })?;
        let Some(events) = events else { return Ok(None) };
        let messages = render_events(source, events, &self.labels)?;
        self.reported_skipped_count += position.count - first_count - messages.len() as u64;
        self.redaction_position = Some(position);
        self.redaction_cursor = Some(position.to_cursor(last_commit));
        Ok(Some(messages))
    }

    fn has_backlog(&self) -> bool {
        self.has_unread_commits() || self.has_unread_redactions() || self.has_circle_backlog()
    }

    fn has_unread_commits(&self) -> bool {
        self.position.commit_number < self.release.end_commit
    }

    fn has_unread_redactions(&self) -> bool {
        self.redaction_position.unwrap_or_default().count < self.release.redaction_count
    }

    /// Takes the newest release. Only a release for fewer commits than the stream has is older.
    fn accept_release(&mut self) {
        if let Some(release) = &*self.releases.borrow_and_update()
            && release.end_commit >= self.release.end_commit
        {
            let redaction_count = release.redaction_count.max(self.release.redaction_count);
            self.release = Release { redaction_count, ..release.clone() };
        }
    }

    /// Judges membership at the head, which is at or after every commit that the stream will read.
    fn check_access<'a>(&mut self, api: &'a ApiState) -> Result<RealmSource<'a>> {
        self.reader.check_liveness(self.release.authority.as_ref().map_err(Clone::clone)?)?;
        let (source, realm) = (RealmSource::open(api, self.realm)?, self.realm);
        // A paused stream can outlast a recovery. Its client resumes, which checks its cursor.
        if self.api.station.get_generation(&self.realm) != self.generation {
            return Err(ApiError::from_lost_realm(&self.realm));
        }
        if source.ledger.get_commit_count(&realm) < self.release.end_commit {
            return Err(ApiError::from_lost_realm(&realm));
        }
        let result = source.ledger.read_membership(&realm, |state| -> Result<()> {
            if state.is_closed() {
                self.handle.feed.is_closed.store(true, Ordering::Relaxed);
            }
            self.readable_circles.update_access(state, &self.reader.bundle)
        });
        result.ok_or_else(|| ApiError::from_unknown_realm(&realm))??;
        Ok(source)
    }

    fn read_chunk(&mut self, source: &RealmSource<'_>, mode: ReadMode) -> Result<Option<Chunk>> {
        let (feed, open_time) = (&self.handle.feed, self.open_time);
        let (start, end_commit) = (self.position, self.release.end_commit);
        let may_share =
            feed.release.receiver_count() > 1 && self.labels.list_persons().next().is_none();
        let read = |is_selected: &dyn Fn(&CircleId) -> bool| {
            let copy = |messages: Option<&mut RecentMessages>| {
                messages
                    .map_or(Ok(None), |it| it.copy_chunk(source, start, end_commit, is_selected))
            };
            let mut chunk = None;
            if may_share && start.commit_number >= self.first_live_commit {
                let mut messages = feed.recent_messages.lock();
                let may_copy = mode != ReadMode::Copy || messages.has_position(start);
                chunk = copy(may_copy.then_some(&mut messages))?;
            }
            if may_share && chunk.is_none() {
                if mode != ReadMode::Pool {
                    let mut ranges = feed.late_messages.try_lock();
                    chunk = copy(ranges.as_mut().and_then(|it| it.find_range(start, open_time)))?;
                } else if feed.late_count.get_value() > 1 {
                    chunk = copy(feed.late_messages.lock().open_range(start, open_time))?;
                }
            }
            if chunk.is_some() || mode == ReadMode::Copy {
                return Ok(chunk);
            }
            render_chunk(source, start, end_commit, &self.labels, is_selected).map(Some)
        };
        Ok(self.readable_circles.select_with(source, &self.reader.bundle, read)?.flatten())
    }

    /// Returns the tokens with which another stream continues this one.
    pub fn get_position(&self) -> StreamPosition {
        StreamPosition {
            after: self
                .redaction_cursor
                .or(find_cursor_before(self.reported_position))
                .map(|cursor| self.generation.encode_cursor(cursor)),
            min_commit: Some(
                self.generation.encode_commit(self.release.end_commit.saturating_sub(1)),
            ),
        }
    }

    /// If the realm is closed and the stream has sent all that this node has of it, returns how much
    /// that is, and makes a heartbeat due.
    pub fn finish_closed_realm(&mut self) -> Option<RealmCounts> {
        if !self.handle.feed.is_closed.load(Ordering::Relaxed) || self.has_backlog() {
            return None;
        }
        let Release { end_commit: commit_count, redaction_count, .. } = self.release;
        let counts = RealmCounts { commit_count, redaction_count };
        (counts == RealmCounts::read(&self.api.hub, &self.realm)).then(|| {
            self.reported_heartbeat = None;
            counts
        })
    }

    /// Returns `None` unless a heartbeat is due.
    pub fn take_progress(&mut self) -> Option<Progress> {
        if self.reported_heartbeat >= Some(self.release.heartbeat_count) {
            return None;
        }
        self.reported_heartbeat = Some(self.release.heartbeat_count);
        let StreamPosition { after: cursor, min_commit } = self.get_position();
        let is_body_overdue = self.body_wait.is_some_and(BodyWait::has_timed_out);
        let stale_reason = self.api.hub.get_stale_reason(&self.realm);
        Some(Progress {
            cursor,
            min_commit: min_commit?,
            skipped_count: std::mem::take(&mut self.reported_skipped_count),
            stale_reason: stale_reason.or(is_body_overdue.then_some(StaleReason::WaitingForBody)),
        })
    }
}
