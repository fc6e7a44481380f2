//! Wakes the readers of a realm when it gets commits, and releases those commits to subscribers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use futures::FutureExt;
use futures::future::try_join;
use parking_lot::Mutex;
use realmlog_client::{HEARTBEAT_INTERVAL, StaleReason};
use realmlog_ledger::{AppliedBatch, LedgerKind, Ledgers};
use realmlog_protocol::{Grant, RealmId, Rejection, require};
use realmlog_station::{AuthorityView, Station};
use tokio::runtime::Handle;
use tokio::sync::{Notify, broadcast, watch};

use super::catch_up::{CatchUpTurns, LateCount, LateMessages};
use super::circle_markers::SharedMarkers;
use super::limits::{Reservation, SubscriptionCounts};
use super::messages::RecentMessages;
use super::release_schedule::ReleaseSchedule;
use super::staleness::StationMonitor;
use crate::NodeView;
use crate::error::Result;

/// How long a read waits for its `min_commit`.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(2);
/// The longest time between barriers while a subscription is open. They detect a lost majority.
const BARRIER_INTERVAL: Duration = Duration::from_millis(250);
const STATION_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A heartbeat that is due within a second shares the socket write of an event.
const EARLY_HEARTBEAT_INTERVAL: Duration =
    HEARTBEAT_INTERVAL.saturating_sub(Duration::from_secs(1));
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

/// A stream that misses more changes of membership lists its reader's realms again.
const MAX_QUEUED_MEMBERSHIP_CHANGES: usize = 4_096;

/// The result of a read barrier.
type Authority = Result<Arc<AuthorityView>, Rejection>;
/// A feed, and the commit count and redaction count of its realm.
type FeedCounts = (Arc<Feed>, u64, u64);

/// What subscribers of one realm may send.
#[derive(Clone)]
pub(super) struct Release {
    /// The commits below this number arrived before the barrier of `authority` began, and are
    /// recorded as served.
    pub end_commit: u64,
    /// The same bound for the redactions of a closed realm. It is 0 until [`Feed::is_closed`] is set.
    pub redaction_count: u64,
    pub authority: Authority,
    pub heartbeat_count: u64,
}

/// The state that the readers of one realm share.
pub(super) struct Feed {
    pub release: watch::Sender<Option<Release>>,
    pub recent_messages: Mutex<RecentMessages>,
    pub late_messages: Mutex<LateMessages>,
    pub late_count: LateCount,
    pub shared_markers: Mutex<SharedMarkers>,
    /// The streams that have begun to wait since the last release. A paused stream does not wait.
    pub waiting_stream_count: AtomicU32,
    /// Set by the first stream that finds the realm closed.
    pub is_closed: AtomicBool,
    commit_applied: Notify,
    /// The number of heartbeats, and the time of the last one.
    heartbeat: Mutex<(u64, Instant)>,
}

impl Feed {
    fn new() -> Arc<Self> {
        Arc::new(Self {
            release: watch::Sender::default(),
            recent_messages: Mutex::default(),
            late_messages: Mutex::default(),
            late_count: LateCount::default(),
            shared_markers: Mutex::default(),
            waiting_stream_count: AtomicU32::new(0),
            is_closed: AtomicBool::new(false),
            commit_applied: Notify::new(),
            heartbeat: Mutex::new((0, Instant::now())),
        })
    }

    pub fn get_heartbeat_count(&self) -> u64 {
        self.heartbeat.lock().0
    }

    fn is_heartbeat_due(&self, now: Instant) -> bool {
        now - self.heartbeat.lock().1 >= HEARTBEAT_INTERVAL - BARRIER_INTERVAL
    }

    fn make_heartbeat_due(&self) {
        self.heartbeat.lock().1 = Instant::now() - HEARTBEAT_INTERVAL;
    }

    /// Publishes a release and returns the number of streams that it wakes.
    fn release_commits(&self, end_commit: u64, redaction_count: u64, authority: Authority) -> u32 {
        let mut heartbeat = self.heartbeat.lock();
        if heartbeat.1.elapsed() >= EARLY_HEARTBEAT_INTERVAL {
            *heartbeat = (heartbeat.0 + 1, Instant::now());
            *self.recent_messages.lock() = RecentMessages::default();
            // A thread of a lower priority can be rendering.
            if let Some(mut messages) = self.late_messages.try_lock() {
                *messages = LateMessages::default();
            }
        }
        let stream_count = self.waiting_stream_count.swap(0, Ordering::Relaxed);
        self.release.send_replace(Some(Release {
            end_commit,
            redaction_count,
            authority,
            heartbeat_count: heartbeat.0,
        }));
        stream_count
    }
}

pub(crate) struct Hub {
    station: Station,
    ledgers: Ledgers,
    station_monitor: StationMonitor,
    state: Mutex<HubState>,
    /// Notified when the next release becomes due earlier.
    release_advanced: Notify,
    membership_changes: broadcast::Sender<RealmId>,
    pub(super) catch_up_turns: CatchUpTurns,
    /// The last result of [`Self::count_closed_redactions`], and its time.
    closed_redaction_total: Mutex<Option<(Instant, u64)>>,
    /// Ticks run where commits are applied and sockets are written, which saves two wake-ups each.
    node_runtime: Handle,
}

#[derive(Default)]
struct HubState {
    /// Each feed and the number of its handles.
    feeds: HashMap<RealmId, (Arc<Feed>, usize)>,
    changed_realms: HashSet<RealmId>,
    schedule: ReleaseSchedule,
    subscriptions: SubscriptionCounts,
    is_ticking: bool,
}

/// Keeps a realm's feed registered.
pub(super) struct FeedHandle {
    pub feed: Arc<Feed>,
    hub: Arc<Hub>,
    realm: RealmId,
    /// `None` for a read that waits for a commit.
    reservation: Option<Reservation>,
}

impl Hub {
    pub fn start(station: Station, ledgers: Ledgers, node: Arc<dyn NodeView>) -> Arc<Self> {
        let hub = Arc::new(Self {
            station_monitor: StationMonitor::new(node, station.get_organization()),
            station,
            ledgers,
            state: Mutex::default(),
            release_advanced: Notify::new(),
            membership_changes: broadcast::Sender::new(MAX_QUEUED_MEMBERSHIP_CHANGES),
            catch_up_turns: CatchUpTurns::new(),
            closed_redaction_total: Mutex::default(),
            node_runtime: Handle::current(),
        });
        for ledger in [&hub.ledgers.governed, &hub.ledgers.mirror] {
            let (weak_hub, kind) = (Arc::downgrade(&hub), ledger.get_kind());
            ledger.add_listener(Arc::new(move |batch| {
                if let Some(hub) = weak_hub.upgrade() {
                    hub.notify_readers(kind, batch);
                }
            }));
        }
        hub
    }

    pub fn has_readers(&self) -> bool {
        !self.state.lock().feeds.is_empty()
    }

    pub fn get_subscription_count(&self) -> usize {
        self.state.lock().subscriptions.get_total()
    }

    /// Returns the number of commits of `realm` that this node has applied.
    pub fn get_commit_count(&self, realm: &RealmId) -> u64 {
        self.ledgers.get_head(realm).map_or(0, |head| head.number + 1)
    }

    /// Returns the number of redactions that this node has stored since `realm` was closed.
    pub(super) fn get_redaction_count(&self, realm: &RealmId) -> u64 {
        self.ledgers
            .select_ledger(realm)
            .map_or(0, |ledger| ledger.get_closed_redactions(realm).count)
    }

    /// Returns the number of redactions in all closed realms, at most [`BARRIER_INTERVAL`] ago.
    pub(super) fn count_closed_redactions(&self) -> u64 {
        let mut cache = self.closed_redaction_total.lock();
        cache.take_if(|(time, _)| time.elapsed() >= BARRIER_INTERVAL);
        let Ledgers { governed, mirror, .. } = &self.ledgers;
        let count = || governed.count_closed_redactions() + mirror.count_closed_redactions();
        cache.get_or_insert_with(|| (Instant::now(), count())).1
    }

    /// Waits until this node has applied `min_commit`, or fails with `replica_behind`.
    pub async fn wait_for_commit(
        self: &Arc<Self>,
        realm: RealmId,
        min_commit: Option<u64>,
    ) -> Result<()> {
        let is_applied = |number: u64| number < self.get_commit_count(&realm);
        let Some(number) = min_commit.filter(|number| !is_applied(*number)) else { return Ok(()) };
        let handle = self.register_reader(&mut self.state.lock(), realm, None);
        let wait = async {
            loop {
                let notified = handle.feed.commit_applied.notified();
                if is_applied(number) {
                    return;
                }
                notified.await;
            }
        };
        let is_reached =
            tokio::time::timeout(COMMIT_TIMEOUT, wait).await.is_ok() || is_applied(number);
        require!(
            is_reached,
            ReplicaBehind,
            "this node has not applied commit {number} of realm {realm}"
        );
        Ok(())
    }

    /// Registers a subscriber. The receiver gets a release for every commit applied from now on.
    pub(super) fn subscribe(
        self: &Arc<Self>,
        realm: RealmId,
        grant: &Grant,
    ) -> Result<(FeedHandle, watch::Receiver<Option<Release>>)> {
        let mut state = self.state.lock();
        let reservation = state.subscriptions.add_subscription(grant)?;
        if !std::mem::replace(&mut state.is_ticking, true) {
            let hub = self.clone();
            self.node_runtime.spawn(async move {
                tokio::select! {
                    () = hub.run_ticks() => {}
                    () = hub.watch_stations() => {}
                }
            });
        }
        let handle = self.register_reader(&mut state, realm, Some(reservation));
        let releases = handle.feed.release.subscribe();
        Ok((handle, releases))
    }

    /// Fails with `overloaded` unless the subject of `grant` may open `count` more subscriptions.
    pub(super) fn check_capacity(&self, grant: &Grant, count: usize) -> Result<()> {
        Ok(self.state.lock().subscriptions.check_capacity(grant, count)?)
    }

    /// Returns a receiver of each realm whose members or circles change from now on.
    pub fn watch_memberships(&self) -> broadcast::Receiver<RealmId> {
        self.membership_changes.subscribe()
    }

    /// Updates the reachability of the stations of `realms`. Streams report a change at once.
    pub(super) async fn check_stations(&self, realms: &[RealmId]) {
        let stations =
            realms.iter().filter_map(|realm| Some(self.ledgers.get_head(realm)?.station));
        if self.station_monitor.check_stations(stations.collect()).await {
            self.state.lock().feeds.values().for_each(|(feed, _)| feed.make_heartbeat_due());
        }
    }

    /// Returns why `realm` may have commits that this node lacks.
    pub(super) fn get_stale_reason(&self, realm: &RealmId) -> Option<StaleReason> {
        self.station_monitor.get_stale_reason(realm, self.ledgers.get_head(realm)?.station)
    }

    fn register_reader(
        self: &Arc<Self>,
        state: &mut HubState,
        realm: RealmId,
        reservation: Option<Reservation>,
    ) -> FeedHandle {
        let (feed, handle_count) = state.feeds.entry(realm).or_insert_with(|| (Feed::new(), 0));
        *handle_count += 1;
        FeedHandle { feed: feed.clone(), hub: self.clone(), realm, reservation }
    }

    fn notify_readers(&self, kind: LedgerKind, batch: &AppliedBatch) {
        if self.membership_changes.receiver_count() > 0 {
            for run in batch.runs.iter().filter(|run| run.membership_changed) {
                let _ = self.membership_changes.send(run.head.realm);
            }
        }
        let HubState { feeds, changed_realms, schedule, .. } = &mut *self.state.lock();
        if feeds.is_empty() {
            return;
        }
        for realm in batch.runs.iter().map(|run| run.head.realm) {
            let Some((feed, _)) = feeds.get(&realm) else { continue };
            feed.commit_applied.notify_waiters();
            if feed.release.receiver_count() > 0 {
                changed_realms.insert(realm);
            }
        }
        let has_change = !changed_realms.is_empty();
        if schedule.record_batch(kind, batch.runs.len(), has_change, Instant::now()) {
            self.release_advanced.notify_one();
        }
    }

    async fn watch_stations(&self) {
        loop {
            tokio::time::sleep(STATION_CHECK_INTERVAL).await;
            let realms = Vec::from_iter(self.state.lock().feeds.keys().copied());
            self.check_stations(&realms).await;
        }
    }

    /// Runs while any subscription is open.
    async fn run_ticks(&self) {
        let mut revocations = self.station.watch_revocation_count();
        let mut last_heartbeat_scan = Instant::now();
        loop {
            let has_revocation = self.wait_for_release(&mut revocations).await;
            if self.stop_if_unused() {
                return;
            }
            let now = Instant::now();
            if has_revocation {
                self.mark_feeds(|_| true);
            } else if now - last_heartbeat_scan >= BARRIER_INTERVAL {
                last_heartbeat_scan = now;
                self.mark_feeds(|feed| feed.is_heartbeat_due(now));
                self.mark_redacted_feeds();
            }
            self.state.lock().schedule.start_release(now);
            let stream_count = self.release_commits().await;
            let late_count = self.catch_up_turns.late_count.get_value();
            self.state.lock().schedule.finish_release(stream_count, late_count, Instant::now());
        }
    }

    /// Waits until the next release is due, and returns whether the revocation log has grown.
    async fn wait_for_release(&self, revocations: &mut watch::Receiver<u64>) -> bool {
        let (barrier_deadline, mut has_revocation) = (Instant::now() + BARRIER_INTERVAL, false);
        loop {
            has_revocation |= matches!(revocations.changed().now_or_never(), Some(Ok(())));
            let due_time = self.state.lock().schedule.get_due_time(has_revocation);
            let due_time = due_time.unwrap_or(barrier_deadline);
            if due_time < Instant::now() + TIMER_RESOLUTION {
                return has_revocation;
            }
            tokio::select! {
                biased;
                Ok(()) = revocations.changed() => has_revocation = true,
                () = self.release_advanced.notified() => {}
                () = tokio::time::sleep_until(due_time.into()) => {}
            }
        }
    }

    fn stop_if_unused(&self) -> bool {
        let mut state = self.state.lock();
        state.is_ticking = state.subscriptions.get_total() > 0;
        !state.is_ticking
    }

    /// Includes the selected feeds in the next release, although their realms have not changed.
    fn mark_feeds(&self, is_selected: impl Fn(&Feed) -> bool) {
        let HubState { feeds, changed_realms, .. } = &mut *self.state.lock();
        let selected = feeds.iter().filter(|(_, (feed, _))| is_selected(feed));
        changed_realms.extend(selected.map(|(realm, _)| realm));
    }

    /// Includes the closed realms with unreleased redactions in the next release. No commit reports those.
    fn mark_redacted_feeds(&self) {
        let closed_feeds: Vec<_> = {
            let state = self.state.lock();
            let feeds =
                state.feeds.iter().filter(|(_, (feed, _))| feed.is_closed.load(Ordering::Relaxed));
            feeds.map(|(realm, (feed, _))| (*realm, feed.clone())).collect()
        };
        for (realm, feed) in closed_feeds {
            let released_count =
                feed.release.borrow().as_ref().map_or(0, |release| release.redaction_count);
            if self.get_redaction_count(&realm) > released_count {
                self.state.lock().changed_realms.insert(realm);
            }
        }
    }

    /// Returns the changed and marked realms, and the feed and counts of each.
    fn take_feeds(&self) -> (Vec<RealmId>, Vec<FeedCounts>) {
        let feeds: Vec<_> = {
            let HubState { feeds, changed_realms, .. } = &mut *self.state.lock();
            let realms = std::mem::take(changed_realms).into_iter();
            realms.filter_map(|realm| Some((realm, feeds.get(&realm)?.0.clone()))).collect()
        };
        let count_commits = |(realm, feed): (RealmId, Arc<Feed>)| {
            let is_closed = feed.is_closed.load(Ordering::Relaxed);
            let redaction_count = if is_closed { self.get_redaction_count(&realm) } else { 0 };
            (realm, (feed, self.get_commit_count(&realm), redaction_count))
        };
        feeds.into_iter().map(count_commits).unzip()
    }

    /// Makes one barrier and records the served commits, publishes the result and returns the
    /// number of woken streams. A failure goes to every feed.
    async fn release_commits(&self) -> u32 {
        let (realms, mut feeds) = self.take_feeds();
        let result = try_join(self.station.read_authority(), self.station.record_served(&realms));
        let authority = result.await.map(|(authority, ())| Arc::new(authority));
        if authority.is_err() {
            self.mark_feeds(|_| true);
            (_, feeds) = self.take_feeds();
        }
        let release = |(feed, end_commit, redaction_count): FeedCounts| {
            feed.release_commits(end_commit, redaction_count, authority.clone())
        };
        feeds.into_iter().map(release).sum()
    }
}

impl Drop for FeedHandle {
    fn drop(&mut self) {
        let mut state = self.hub.state.lock();
        if let Some(reservation) = self.reservation.take() {
            state.subscriptions.remove_subscription(reservation);
        }
        if let Some((_, handle_count)) = state.feeds.get_mut(&self.realm) {
            *handle_count -= 1;
            if *handle_count == 0 {
                state.feeds.remove(&self.realm);
            }
        }
    }
}
