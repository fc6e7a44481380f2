//! Wakes the readers of a realm when it gets commits, and releases those commits to subscribers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use realmlog_client::HEARTBEAT_INTERVAL;
use realmlog_ledger::{AppliedBatch, Ledgers};
use realmlog_protocol::{RealmId, Rejection, require};
use realmlog_station::{AuthorityView, Station};
use tokio::sync::{Notify, watch};

use super::messages::RecentMessages;
use crate::error::Result;

const MAX_SUBSCRIPTIONS: usize = 32_768;
/// How long a read waits for its `min_commit`.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(2);
/// The longest time between barriers while a subscription is open. They detect a lost majority.
const BARRIER_INTERVAL: Duration = Duration::from_millis(250);
/// The pause after a tick for each stream that it woke. With many subscribers, this lets events
/// share a socket write and leaves CPU time for commits.
const PAUSE_PER_WOKEN_STREAM: Duration = Duration::from_micros(5);

/// What subscribers of one realm may send.
#[derive(Clone)]
pub(super) struct Release {
    /// The commits below this number arrived before the barrier of `authority` began.
    pub end_commit: u64,
    pub authority: Result<Arc<AuthorityView>, Rejection>,
    pub heartbeat_count: u64,
}

/// The state that the readers of one realm share.
#[derive(Default)]
pub(super) struct Feed {
    pub release: watch::Sender<Option<Release>>,
    pub recent_messages: Mutex<RecentMessages>,
    commit_applied: Notify,
}

pub(crate) struct Hub {
    station: Station,
    ledgers: Ledgers,
    state: Mutex<HubState>,
    realm_changed: Notify,
}

#[derive(Default)]
struct HubState {
    /// Each feed and the number of its handles.
    feeds: HashMap<RealmId, (Arc<Feed>, usize)>,
    changed_realms: HashSet<RealmId>,
    subscription_count: usize,
    is_ticking: bool,
}

/// Keeps a realm's feed registered.
pub(super) struct FeedHandle {
    pub feed: Arc<Feed>,
    hub: Arc<Hub>,
    realm: RealmId,
    is_subscription: bool,
}

impl Hub {
    pub fn start(station: Station, ledgers: Ledgers) -> Arc<Self> {
        let hub = Arc::new(Self {
            station,
            ledgers,
            state: Mutex::default(),
            realm_changed: Notify::new(),
        });
        let weak_hub = Arc::downgrade(&hub);
        hub.ledgers.add_listener(Arc::new(move |batch| {
            if let Some(hub) = weak_hub.upgrade() {
                hub.notify_readers(batch);
            }
        }));
        hub
    }

    pub fn has_readers(&self) -> bool {
        !self.state.lock().feeds.is_empty()
    }

    pub fn get_subscription_count(&self) -> usize {
        self.state.lock().subscription_count
    }

    /// Returns the number of commits of `realm` that this node has applied.
    pub fn get_commit_count(&self, realm: &RealmId) -> u64 {
        self.ledgers.get_head(realm).map_or(0, |head| head.number + 1)
    }

    /// Waits until this node has applied `min_commit`, or fails with `replica_behind`.
    pub async fn wait_for_commit(
        self: &Arc<Self>,
        realm: RealmId,
        min_commit: Option<u64>,
    ) -> Result<()> {
        let is_applied = |number: u64| number < self.get_commit_count(&realm);
        let Some(number) = min_commit.filter(|number| !is_applied(*number)) else { return Ok(()) };
        let handle = self.register_reader(&mut self.state.lock(), realm, false);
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
    ) -> Result<(FeedHandle, watch::Receiver<Option<Release>>)> {
        let mut state = self.state.lock();
        require!(
            state.subscription_count < MAX_SUBSCRIPTIONS,
            Overloaded,
            "this node has {MAX_SUBSCRIPTIONS} subscriptions"
        );
        if !std::mem::replace(&mut state.is_ticking, true) {
            tokio::spawn(self.clone().run_ticks());
        }
        let handle = self.register_reader(&mut state, realm, true);
        let releases = handle.feed.release.subscribe();
        Ok((handle, releases))
    }

    fn register_reader(
        self: &Arc<Self>,
        state: &mut HubState,
        realm: RealmId,
        is_subscription: bool,
    ) -> FeedHandle {
        state.subscription_count += usize::from(is_subscription);
        let (feed, handle_count) = state.feeds.entry(realm).or_default();
        *handle_count += 1;
        FeedHandle { feed: feed.clone(), hub: self.clone(), realm, is_subscription }
    }

    fn notify_readers(&self, batch: &AppliedBatch) {
        let HubState { feeds, changed_realms, .. } = &mut *self.state.lock();
        if feeds.is_empty() {
            return;
        }
        for realm in batch.runs.iter().map(|run| run.head.realm) {
            let Some((feed, _)) = feeds.get(&realm) else { continue };
            feed.commit_applied.notify_waiters();
            if feed.release.receiver_count() > 0 && changed_realms.insert(realm) {
                self.realm_changed.notify_one();
            }
        }
    }

    /// Runs while any subscription is open.
    async fn run_ticks(self: Arc<Self>) {
        let mut revocations = self.station.watch_revocation_count();
        let (mut last_heartbeat, mut heartbeat_count) = (Instant::now(), 0);
        loop {
            let has_revocation = tokio::select! {
                biased;
                Ok(()) = revocations.changed() => true,
                () = self.realm_changed.notified() => false,
                () = tokio::time::sleep(BARRIER_INTERVAL) => false,
            };
            if self.stop_if_unused() {
                return;
            }
            let is_heartbeat = last_heartbeat.elapsed() >= HEARTBEAT_INTERVAL - BARRIER_INTERVAL;
            let feeds = self.take_feeds(is_heartbeat || has_revocation);
            if is_heartbeat {
                (last_heartbeat, heartbeat_count) = (Instant::now(), heartbeat_count + 1);
                feeds
                    .iter()
                    .for_each(|(feed, _)| *feed.recent_messages.lock() = RecentMessages::default());
            }
            let pause = PAUSE_PER_WOKEN_STREAM * self.release_commits(feeds, heartbeat_count).await;
            if pause >= Duration::from_millis(1) {
                tokio::time::sleep(pause).await;
            }
        }
    }

    fn stop_if_unused(&self) -> bool {
        let mut state = self.state.lock();
        state.is_ticking = state.subscription_count > 0;
        !state.is_ticking
    }

    /// Returns the changed feeds, or all feeds, each with its realm's commit count.
    fn take_feeds(&self, include_unchanged: bool) -> Vec<(Arc<Feed>, u64)> {
        let feeds: Vec<_> = {
            let HubState { feeds, changed_realms, .. } = &mut *self.state.lock();
            if include_unchanged {
                changed_realms.extend(feeds.keys());
            }
            let realms = std::mem::take(changed_realms).into_iter();
            realms.filter_map(|realm| Some((realm, feeds.get(&realm)?.0.clone()))).collect()
        };
        feeds.into_iter().map(|(realm, feed)| (feed, self.get_commit_count(&realm))).collect()
    }

    /// Makes one barrier, publishes its result and returns the number of woken streams. A failure
    /// goes to every feed.
    async fn release_commits(&self, feeds: Vec<(Arc<Feed>, u64)>, heartbeat_count: u64) -> u32 {
        let authority = self.station.read_authority().await.map(Arc::new);
        let feeds = if authority.is_ok() { feeds } else { self.take_feeds(true) };
        let mut stream_count = 0;
        for (feed, end_commit) in feeds {
            feed.release.send_replace(Some(Release {
                end_commit,
                authority: authority.clone(),
                heartbeat_count,
            }));
            stream_count += feed.release.receiver_count() as u32;
        }
        stream_count
    }
}

impl Drop for FeedHandle {
    fn drop(&mut self) {
        let mut state = self.hub.state.lock();
        state.subscription_count -= usize::from(self.is_subscription);
        if let Some((_, handle_count)) = state.feeds.get_mut(&self.realm) {
            *handle_count -= 1;
            if *handle_count == 0 {
                state.feeds.remove(&self.realm);
            }
        }
    }
}
