//! One stream for all realms of a reader, with one [`Subscriber`] for each. A closed realm has one
//! only while it has unsent events.
//!
//! The connection polls the stream only when it can send more, so nothing that waits here may hold
//! a shared resource: subscribers open in tasks of their own, and read one at a time.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Body;
use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use realmlog_client::{
    AllRealmsRequest, EventQuery, HEARTBEAT_INTERVAL, InRealm, Problem, Progress, StaleReason,
    StreamPosition, get_marker_ids, is_marker_id,
};
use realmlog_protocol::{Cursor, ErrorCode, Generation, RealmId, Rejection, reject, require};
use tokio::sync::broadcast;
use tokio::task::JoinSet;
use tokio::time::{Interval, MissedTickBehavior};

use super::circle_markers::{CircleMarkers, is_lost_token};
use super::idle_realms::IdleRealms;
use super::messages::{MAX_CHUNK_BYTES, add_realm_field, render_message};
use super::start_marker::START_MARKER_ID;
use super::stream::Subscriber;
use crate::error::{ApiError, Result};
use crate::reader::{Reader, RealmSource, check_mirroring};
use crate::{ApiState, access};

/// The positions of this many realms fit in one request.
const MAX_LISTED_REALMS: usize = 65_536;
/// A realm gets no markers while the stream has this many markers and realms, so that its request stays valid.
const MAX_TRACKED_POSITIONS: usize = MAX_LISTED_REALMS / 2;
/// Realms that are judged in one step, that open at once, and that one tick tries again or checks.
/// Also the closed realms that have a subscriber at once.
const BATCH_REALMS: usize = 256;
/// An attempt to open a realm that this node lacks waits for it, and must not delay the other realms.
const MAX_OPENING_ABSENT_REALMS: usize = 64;
const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// No notification reports the realms of an installed snapshot.
const RESCAN_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
struct RealmEntry {
    position: StreamPosition,
    /// Absent until the realm has opened, and its markers have left `listed_markers`.
    markers: Option<Arc<CircleMarkers>>,
    /// Whether the client knows of the realm, so that it is told why the realm does not open.
    is_followed: bool,
    /// Whether the request lists the realm.
    is_listed: bool,
    /// Whether the realm is queued, opening, open or idle.
    is_active: bool,
    last_progress: Option<Progress>,
}

struct AllRealmsStream {
    api: Arc<ApiState>,
    reader: Reader,
    start_marker: Option<Cursor>,
    /// The request's markers of the realms that have not opened.
    listed_markers: BTreeMap<RealmId, Cursor>,
    /// How many markers the client has.
    marker_count: usize,
    realms: HashMap<RealmId, RealmEntry>,
    due_realms: VecDeque<RealmId>,
    /// Pending invitations, and realms that have failed to open.
    deferred_realms: VecDeque<RealmId>,
    /// Closed realms that wait until `reading_closed_realms` is below its limit.
    due_closed_realms: VecDeque<RealmId>,
    /// The realms that were closed when their current subscriber began to open.
    reading_closed_realms: HashSet<RealmId>,
    /// The realms in `opening` that this node lacked when the attempt began.
    opening_absent_realms: HashSet<RealmId>,
    idle_realms: IdleRealms,
    /// At most one update of the reachability of the stations of `idle_realms`.
    station_check: JoinSet<()>,
    opening: JoinSet<(RealmId, Result<Box<Subscriber>>)>,
    waiting: FuturesUnordered<BoxFuture<'static, Box<Subscriber>>>,
    membership_changes: broadcast::Receiver<RealmId>,
    ticks: Interval,
    last_heartbeat: Option<Instant>,
    last_scan: Instant,
    output: Vec<u8>,
}

/// Checks the reader's grants and returns the stream of server-sent events.
pub(crate) async fn open_all_realms(
    api: Arc<ApiState>,
    reader: Reader,
    mut request: AllRealmsRequest,
) -> Result<Body> {
    let start_marker = request.realms.remove(&START_MARKER_ID).and_then(|position| position.after);
    let count = request.realms.len();
    require!(
        count <= MAX_LISTED_REALMS,
        InvalidRequest,
        "the request lists {count} realms, and the limit is {MAX_LISTED_REALMS}"
    );
    let listed_markers: BTreeMap<_, _> = (request.realms.extract_if(.., |id, _| is_marker_id(id)))
        .filter_map(|(id, position)| Some((id, position.after?)))
        .collect();
    reader.authorize(&api).await?;
    api.record_earlier_realms().await?;
    let mut ticks = tokio::time::interval(TICK_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut stream = Box::new(AllRealmsStream {
        membership_changes: api.hub.watch_memberships(),
        api,
        reader,
        start_marker,
        marker_count: listed_markers.len(),
        listed_markers,
        realms: HashMap::default(),
        due_realms: VecDeque::new(),
        deferred_realms: VecDeque::new(),
        due_closed_realms: VecDeque::new(),
        reading_closed_realms: HashSet::default(),
        opening_absent_realms: HashSet::default(),
        idle_realms: IdleRealms::default(),
        station_check: JoinSet::new(),
        opening: JoinSet::new(),
        waiting: FuturesUnordered::new(),
        ticks,
        last_heartbeat: None,
        last_scan: Instant::now(),
        output: Vec::new(),
    });
    for (&realm, &position) in &request.realms {
        stream.realms.insert(
            realm,
            RealmEntry { position, is_followed: true, is_listed: true, ..Default::default() },
        );
    }
    // The reader's current realms open before those that they have left.
    stream.scan_realms();
    request.realms.into_keys().for_each(|realm| stream.queue_realm(realm));
    stream.check_capacity().await?;
    Ok(Body::from_stream(futures::stream::unfold(Some(stream), produce_chunk)))
}

type StreamState = Option<Box<AllRealmsStream>>;

async fn produce_chunk(state: StreamState) -> Option<(Result<Bytes, Infallible>, StreamState)> {
    let mut stream = state?;
    let result = stream.fill_output().await;
    let mut output = std::mem::take(&mut stream.output);
    if let Err(error) = &result {
        output.extend(render_message("close", None, &Problem::from(error.0.clone())));
    }
    Some((Ok(output.into()), result.ok().map(|()| stream)))
}

impl AllRealmsStream {
    /// Fails with `overloaded` if the selected open realms need more subscriptions than the reader has left.
    async fn check_capacity(&mut self) -> Result<()> {
        let (api, bundle) = (self.api.clone(), self.reader.bundle.clone());
        if api.hub.check_capacity(&bundle.grant, self.due_realms.len()).is_ok() {
            return Ok(());
        }
        let mut selected_count = 0;
        for realms in Vec::from(self.due_realms.clone()).chunks(BATCH_REALMS) {
            let needs_subscription = |realm: &&RealmId| {
                !self.is_closed(realm) && self.is_selected(**realm).unwrap_or(false)
            };
            selected_count += realms.iter().filter(needs_subscription).count();
            api.hub.check_capacity(&bundle.grant, selected_count)?;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    async fn fill_output(&mut self) -> Result<()> {
        while self.output.is_empty() {
            let has_due_realm = !self.due_realms.is_empty()
                || (!self.due_closed_realms.is_empty() && self.may_read_closed_realm());
            let may_open = has_due_realm && self.opening.len() < BATCH_REALMS;
            tokio::select! {
                _ = self.ticks.tick() => self.run_tick().await?,
                change = self.membership_changes.recv() => match change {
                    Ok(realm) => self.queue_realm(realm),
                    Err(_) => self.scan_realms(),
                },
                () = tokio::task::yield_now(), if may_open => self.open_due_realms()?,
                Some(result) = self.opening.join_next() => {
                    let (realm, result) =
                        result.map_err(|error| reject!(Internal, "a subscription failed: {error}"))?;
                    self.opening_absent_realms.remove(&realm);
                    match result {
                        Ok(mut subscriber) => {
                            subscriber.track_circles(self.get_markers(realm));
                            self.resume_subscriber(subscriber)
                        }
                        Err(error) => self.handle_failure(realm, error)?,
                    }
                }
                Some(subscriber) = self.waiting.next() => self.read_subscriber(subscriber).await?,
            }
        }
        // Realms that are ready together share a socket write.
        for _ in 0..self.waiting.len() {
            let is_full = self.output.len() >= MAX_CHUNK_BYTES;
            let ready = (!is_full).then(|| self.waiting.next().now_or_never()?).flatten();
            let Some(subscriber) = ready else { break };
            self.read_subscriber(subscriber).await?;
        }
        Ok(())
    }

    async fn run_tick(&mut self) -> Result<()> {
        if self.waiting.is_empty() {
            // Otherwise each subscriber checks the grants.
            self.reader.authorize(&self.api).await?;
        }
        let retry_count = self.deferred_realms.len().min(BATCH_REALMS);
        self.due_realms.extend(self.deferred_realms.drain(..retry_count));
        self.check_idle_realms();
        if self.last_scan.elapsed() >= RESCAN_INTERVAL {
            self.scan_realms();
        }
        if self
            .last_heartbeat
            .is_none_or(|time| time.elapsed() + TICK_INTERVAL > HEARTBEAT_INTERVAL)
        {
            self.last_heartbeat = Some(Instant::now());
            self.output.extend(render_message("heartbeat", None, &serde_json::json!({})));
        }
        Ok(())
    }

    /// Queues the idle realms that have changed, and reports the stale reasons of one batch of the others.
    fn check_idle_realms(&mut self) {
        let hub = self.api.hub.clone();
        self.due_realms.extend(self.idle_realms.take_changed_realms(&hub, BATCH_REALMS));
        let realms = self.idle_realms.rotate_batch(BATCH_REALMS);
        for &realm in &realms {
            if let Some(progress) = self.get_entry(realm).last_progress {
                let stale_reason = hub.get_stale_reason(&realm);
                self.send_progress(realm, Progress { stale_reason, ..progress });
            }
        }
        self.station_check.try_join_next();
        if !realms.is_empty() && self.station_check.is_empty() {
            self.station_check.spawn(async move { hub.check_stations(&realms).await });
        }
    }

    fn is_closed(&self, realm: &RealmId) -> bool {
        let ledger = self.api.ledgers.select_ledger(realm);
        ledger.and_then(|ledger| ledger.is_closed(realm)) == Some(true)
    }

    fn may_read_closed_realm(&self) -> bool {
        self.reading_closed_realms.len() < BATCH_REALMS
    }

    fn scan_realms(&mut self) {
        self.last_scan = Instant::now();
        let realms = self.api.ledgers.list_realms_of_person(&self.reader.bundle.get_identity());
        realms.into_iter().for_each(|realm| self.queue_realm(realm));
    }

    fn get_entry(&mut self, realm: RealmId) -> &mut RealmEntry {
        self.realms.entry(realm).or_default()
    }

    fn get_markers(&mut self, realm: RealmId) -> Arc<CircleMarkers> {
        let take_listed = || {
            let markers = self.listed_markers.extract_if(get_marker_ids(realm), |_, _| true);
            Arc::new(CircleMarkers(markers.collect()))
        };
        self.realms.entry(realm).or_default().markers.get_or_insert_with(take_listed).clone()
    }

    /// Stores the markers that `subscriber` has sent. Deletes them if the stream has too many, or if
    /// the realm `is_final`, since nobody can join a circle of a closed realm.
    fn update_markers(&mut self, subscriber: &mut Subscriber, is_final: bool) {
        let Some(mut markers) = subscriber.get_markers() else { return };
        let previous = self.get_markers(subscriber.realm);
        self.marker_count -= previous.0.len();
        let position_count = self.realms.len() + self.marker_count + markers.0.len();
        let has_grown = markers.0.len() > previous.0.len();
        if is_final || (has_grown && position_count > MAX_TRACKED_POSITIONS) {
            self.output
                .extend(markers.render_change(&CircleMarkers::default()).unwrap_or_default());
            subscriber.stop_tracking_circles();
            markers = Arc::default();
        }
        self.marker_count += markers.0.len();
        self.get_entry(subscriber.realm).markers = Some(markers);
    }

    fn queue_realm(&mut self, realm: RealmId) {
        if !std::mem::replace(&mut self.get_entry(realm).is_active, true) {
            self.due_realms.push_back(realm);
        }
    }

    fn open_due_realms(&mut self) -> Result<()> {
        for _ in self.opening.len()..BATCH_REALMS {
            let Some(realm) = self.due_realms.pop_front() else { break };
            match self.prepare_realm(realm) {
                Ok(true) if self.is_closed(&realm) => self.due_closed_realms.push_back(realm),
                Ok(true) if self.api.ledgers.get_head(&realm).is_none() => {
                    self.open_absent_realm(realm)?
                }
                Ok(true) => self.open_subscriber(realm),
                Err(error) if !error.0.code.is_retryable() => self.forget_realm(realm),
                Ok(false) => {
                    self.check_acceptance(realm)?;
                    self.deferred_realms.push_back(realm);
                }
                Err(_) => self.deferred_realms.push_back(realm),
            }
        }
        while self.opening.len() < BATCH_REALMS
            && self.may_read_closed_realm()
            && let Some(realm) = self.due_closed_realms.pop_front()
        {
            self.reading_closed_realms.insert(realm);
            self.open_subscriber(realm);
        }
        Ok(())
    }

    /// Beyond [`MAX_OPENING_ABSENT_REALMS`], defers `realm` as a failed attempt would.
    fn open_absent_realm(&mut self, realm: RealmId) -> Result<()> {
        if self.opening_absent_realms.len() < MAX_OPENING_ABSENT_REALMS {
            self.opening_absent_realms.insert(realm);
            self.open_subscriber(realm);
            return Ok(());
        }
        let error = check_mirroring(&*self.api.node, &realm).err();
        let create_error = || reject!(ReplicaBehind, "this node lacks realm {realm}").into();
        self.handle_failure(realm, error.unwrap_or_else(create_error))
    }

    fn open_subscriber(&mut self, realm: RealmId) {
        let StreamPosition { after, min_commit } = self.get_entry(realm).position;
        let (mut markers, generation) =
            (self.get_markers(realm), self.api.station.get_generation(&realm));
        let commit_count = self.api.hub.get_commit_count(&realm);
        // A client that has a cursor of this generation has already been told of the lost history.
        if after.is_some_and(|after| {
            Generation::has_offset(after.commit_number)
                && !is_lost_token(after, generation, commit_count)
        }) {
            Arc::make_mut(&mut markers).replace_lost_tokens(generation, commit_count);
        }
        let after = markers.find_start(realm, after);
        let query = EventQuery { after, min_commit, ..EventQuery::default() };
        let subscriber = Subscriber::open(self.api.clone(), self.reader.clone(), realm, query);
        self.opening.spawn(subscriber.map(move |result| (realm, result)));
    }

    /// Like [`Self::is_selected`], and gives a selected realm that precedes the start marker its position.
    fn prepare_realm(&mut self, realm: RealmId) -> Result<bool> {
        let is_selected = self.get_entry(realm).is_followed || self.is_selected(realm)?;
        if let Some(marker) = self.start_marker
            && is_selected
            && self.get_entry(realm).position.after.is_none()
        {
            let person = self.reader.bundle.get_identity();
            let cursor = self.api.find_recovered_cursor(realm, &person, marker)?;
            self.get_entry(realm).position.after = cursor;
        }
        Ok(is_selected)
    }

    /// Fails if `realm` may be pending only because a recovery has lost its acceptance.
    fn check_acceptance(&self, realm: RealmId) -> Result<()> {
        let person = self.reader.bundle.get_identity();
        let result = RealmSource::open_stored(&self.api, realm)
            .and_then(|source| source.may_have_lost_acceptance(person));
        // After a failed read, the next tick judges the realm again.
        require!(
            !result.unwrap_or(false),
            Forbidden,
            "a recovery may have lost the acceptance of realm {realm}; the person must run \
             `realmlog realm accept {realm}`, or leave it pending with `realmlog person restored --confirm`"
        );
        Ok(())
    }

    /// Fails if the reader may not read `realm`, and returns `false` for a pending invitation
    /// that the client has neither listed nor been told of.
    fn is_selected(&self, realm: RealmId) -> Result<bool> {
        let (bundle, identity) = (&self.reader.bundle, self.reader.bundle.get_identity());
        // Most changes are in other people's realms, which need no gate and no current state.
        let ledger = self.api.ledgers.select_ledger(&realm);
        let is_member = ledger.and_then(|ledger| {
            ledger.read_membership(&realm, |state| {
                state.get_membership(&realm.get_root_circle(), &identity).is_some()
            })
        });
        require!(is_member == Some(true), NotRealmMember, "the reader is not in realm {realm}");
        let source = RealmSource::open_stored(&self.api, realm)?;
        source.read_partial_state(|state| {
            Ok(access::select_readable_circles(state, bundle, None)?)
        })?;
        let is_known = |entry: &RealmEntry| entry.is_listed || entry.last_progress.is_some();
        Ok(self.realms.get(&realm).is_some_and(is_known) || !source.is_pending(bundle)?)
    }

    /// Keeps a position, from which the realm continues if the reader returns to it.
    fn forget_realm(&mut self, realm: RealmId) {
        match self.realms.get_mut(&realm) {
            Some(entry) if entry.last_progress.is_some() => entry.is_active = false,
            _ => _ = self.realms.remove(&realm),
        }
    }

    async fn read_subscriber(&mut self, subscriber: Box<Subscriber>) -> Result<()> {
        let realm = subscriber.realm;
        let (subscriber, result) = subscriber.read_messages().await;
        match result {
            Ok(messages) => {
                messages
                    .iter()
                    .for_each(|message| add_realm_field(message, &realm, &mut self.output));
                self.resume_subscriber(subscriber);
                Ok(())
            }
            Err(error) => self.handle_failure(realm, subscriber.confirm_failure(error).await),
        }
    }

    fn resume_subscriber(&mut self, mut subscriber: Box<Subscriber>) {
        let entry = self.get_entry(subscriber.realm);
        (entry.position, entry.is_followed) = (subscriber.get_position(), true);
        let final_counts = subscriber.finish_closed_realm();
        self.update_markers(&mut subscriber, final_counts.is_some());
        if let Some(progress) = subscriber.take_progress() {
            self.send_progress(subscriber.realm, progress);
        }
        if let Some(counts) = final_counts {
            self.reading_closed_realms.remove(&subscriber.realm);
            return self.idle_realms.insert_realm(subscriber.realm, counts);
        }
        self.waiting.push(Box::pin(async move {
            subscriber.wait_for_work().await;
            subscriber
        }));
    }

    /// Ends the stream if `error` concerns the reader or their cursor, and otherwise only the realm.
    fn handle_failure(&mut self, realm: RealmId, ApiError(error): ApiError) -> Result<()> {
        use ErrorCode::*;
        let was_closed = self.reading_closed_realms.remove(&realm);
        let stale_reason = match error.code {
            // A closed realm frees its subscription soon, or can wait for one.
            Overloaded if was_closed || !self.reading_closed_realms.is_empty() => {
                StaleReason::CatchingUp
            }
            NotRealmMember | NotCircleMember | OutOfScope | UnknownRealm => {
                StaleReason::AccessEnded
            }
            Forbidden | UpgradeRequired => StaleReason::RealmStopped,
            ReplicaBehind => StaleReason::CatchingUp,
            // The realm needs dropped history, which this node has also asked its siblings for.
            StorageUnavailable
                if self.api.hub.get_stale_reason(&realm)
                    == Some(StaleReason::StationUnreachable) =>
            {
                StaleReason::StationUnreachable
            }
            code => {
                return Err(
                    Rejection::new(code, format!("realm {realm}: {}", error.message)).into()
                );
            }
        };
        let entry = self.get_entry(realm);
        let StreamPosition { after: cursor, min_commit } = entry.position;
        // The reader may have returned already, so the realm is judged again.
        let was_followed = entry.is_followed;
        entry.is_followed &= stale_reason != StaleReason::AccessEnded;
        self.deferred_realms.push_back(realm);
        if was_followed || stale_reason != StaleReason::AccessEnded {
            let (min_commit, stale_reason) = (min_commit.unwrap_or(0), Some(stale_reason));
            self.send_progress(
                realm,
                Progress { cursor, min_commit, skipped_count: 0, stale_reason },
            );
        }
        Ok(())
    }

    /// An idle realm sends nothing.
    fn send_progress(&mut self, realm: RealmId, progress: Progress) {
        let entry = self.get_entry(realm);
        if entry.last_progress.replace(Progress { skipped_count: 0, ..progress }) != Some(progress)
        {
            self.output.extend(render_message(
                "progress",
                None,
                &InRealm { realm, item: progress },
            ));
        }
    }
}
