//! One subscriber's stream. The connection polls it only when it can send more.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use foldhash::HashSet;
use realmlog_client::{EventQuery, Problem, Progress};
use realmlog_protocol::{CircleId, Cursor, RealmId};
use tokio::sync::watch;

use super::hub::{FeedHandle, Release};
use super::messages::{Chunk, render_chunk, write_message};
use crate::error::{ApiError, Result};
use crate::reader::{Reader, RealmSource, check_mirroring};
use crate::scan::{find_cursor_before, find_start};
use crate::{ApiState, access};

struct Subscriber {
    api: Arc<ApiState>,
    reader: Reader,
    realm: RealmId,
    only_circle: Option<CircleId>,
    handle: FeedHandle,
    releases: watch::Receiver<Option<Release>>,
    release: Release,
    /// The first commit that arrived after the stream opened. Earlier ones are read from the log,
    /// because a shared rendering can predate a redaction.
    first_live_commit: u64,
    position: Cursor,
    readable_circles: HashSet<CircleId>,
    /// The realm's last change of membership that `readable_circles` reflects.
    authority_change: Option<u64>,
    skipped_count: u64,
    reported_heartbeat: Option<u64>,
}

/// Checks the reader's access and returns the stream of server-sent events.
pub(crate) async fn open_subscription(
    api: Arc<ApiState>,
    reader: Reader,
    realm: RealmId,
    query: EventQuery,
) -> Result<Body> {
    let position = find_start(query.after)?;
    reader.check_mirroring(&api, &realm).await?;
    let wait_result = api.hub.wait_for_commit(realm, query.get_required_commit()).await;
    let (handle, releases) = api.hub.subscribe(realm)?;
    let end_commit = api.hub.get_commit_count(&realm);
    let authority = Ok(Arc::new(reader.authorize(&api).await?));
    wait_result?;
    let mut subscriber = Box::new(Subscriber {
        api,
        reader,
        realm,
        only_circle: query.circle,
        handle,
        releases,
        release: Release { end_commit, authority, heartbeat_count: 0 },
        first_live_commit: end_commit,
        position,
        readable_circles: HashSet::default(),
        authority_change: None,
        skipped_count: 0,
        reported_heartbeat: None,
    });
    subscriber.check_access()?;
    Ok(Body::from_stream(futures::stream::unfold(Some(subscriber), produce_chunk)))
}

type StreamState = Option<Box<Subscriber>>;

async fn produce_chunk(state: StreamState) -> Option<(Result<Vec<u8>, Infallible>, StreamState)> {
    let mut subscriber = state?;
    Some(match subscriber.wait_for_messages().await {
        Ok(bytes) => (Ok(bytes), Some(subscriber)),
        Err(error) => {
            let problem = Problem::from(error.adjust_for_known_realm(&subscriber.realm).0);
            let mut bytes = Vec::new();
            write_message(&mut bytes, "close", None, &problem);
            (Ok(bytes), None)
        }
    })
}

impl Subscriber {
    async fn wait_for_messages(&mut self) -> Result<Vec<u8>> {
        loop {
            if self.reported_heartbeat != Some(self.release.heartbeat_count) {
                return Ok(self.render_progress());
            }
            if self.has_backlog() {
                // A long history must not hold up the other tasks of this thread.
                tokio::task::yield_now().await;
            } else {
                self.releases.changed().await.expect("the handle keeps the sender alive");
            }
            self.accept_release();
            self.check_access()?;
            if self.has_backlog() {
                let Chunk { bytes, skipped_count, next } = self.read_chunk()?;
                (self.position, self.skipped_count) = (next, self.skipped_count + skipped_count);
                if !bytes.is_empty() {
                    return Ok(bytes);
                }
            }
        }
    }

    fn has_backlog(&self) -> bool {
        self.position.commit_number < self.release.end_commit
    }

    /// Takes the newest release. Only a release for fewer commits than the stream has is older.
    fn accept_release(&mut self) {
        if let Some(release) = &*self.releases.borrow_and_update()
            && release.end_commit >= self.release.end_commit
        {
            self.release = release.clone();
        }
    }

    /// Judges membership at the head, which is at or after every commit that the stream will read.
    fn check_access(&mut self) -> Result<()> {
        self.reader.check_liveness(self.release.authority.as_ref().map_err(Clone::clone)?)?;
        check_mirroring(&*self.api.node, &self.realm)?;
        RealmSource::open(&self.api, self.realm)?.read_state(|state| {
            if state.get_head().map_or(0, |head| head.header.number + 1) < self.release.end_commit {
                return Err(ApiError::from_lost_realm(&self.realm));
            }
            let authority_change = Some(state.get_last_authority_change());
            if self.authority_change != authority_change {
                self.readable_circles =
                    access::select_readable_circles(state, &self.reader.bundle, self.only_circle)?;
                self.authority_change = authority_change;
            }
            Ok(())
        })
    }

    fn read_chunk(&self) -> Result<Chunk> {
        let (source, feed) = (RealmSource::open(&self.api, self.realm)?, &self.handle.feed);
        let (start, end_commit) = (self.position, self.release.end_commit);
        let is_selected = |circle: &CircleId| self.readable_circles.contains(circle);
        if feed.release.receiver_count() > 1
            && start.commit_number >= self.first_live_commit
            && let Some(chunk) =
                feed.recent_messages.lock().copy_chunk(&source, start, end_commit, is_selected)?
        {
            return Ok(chunk);
        }
        render_chunk(&source, start, end_commit, is_selected)
    }

    fn render_progress(&mut self) -> Vec<u8> {
        self.reported_heartbeat = Some(self.release.heartbeat_count);
        let (cursor, mut bytes) = (find_cursor_before(self.position), Vec::new());
        let min_commit = self.release.end_commit.saturating_sub(1);
        let progress =
            Progress { cursor, min_commit, skipped_count: std::mem::take(&mut self.skipped_count) };
        write_message(&mut bytes, "progress", cursor, &progress);
        bytes
    }
}
