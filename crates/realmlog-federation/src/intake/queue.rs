//! Holds pushed data undecoded until the intake thread's next tick.
//!
//! Peers' frames wait for at most half the publish interval, and not at all if this node relays for
//! their sender. A sibling's copies wait for up to a
//! second under load, unless somebody reads from this node. See `journal/sibling-copies.md`.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use parking_lot::{Condvar, Mutex};
use realmlog_protocol::{Body, Cursor, RealmId};
use realmlog_transport::{Link, Pacer, Session};
use tokio::sync::watch;

use crate::evidence::SharedObject;
use crate::wire::{AnnouncedHead, HeadsKind, RunWithBodies};

/// A session with more queued bytes than this is closed, and resynchronizes.
const MAX_QUEUED_BYTES_PER_LINK: usize = 64 << 20;
const MAX_QUEUED_BYTES: usize = 256 << 20;
/// This many bytes are processed without waiting for the tick.
const URGENT_BYTES: usize = 16 << 20;
/// About 300 frames per second are processed without delay.
const PEER_FRAME_COST: Duration = Duration::from_millis(3);
/// About 500 copied events per second are applied without delay.
const COPIED_KIB_COST: Duration = Duration::from_millis(2);
const MAX_COPY_INTERVAL: Duration = Duration::from_secs(1);
/// Covers the time from a request's arrival until it has registered as a waiting reader.
const READ_WINDOW: Duration = Duration::from_millis(100);

pub(crate) enum PushedData {
    Runs(Vec<RunWithBodies>),
    CompactRuns(Bytes),
    CopiedRuns(Bytes),
    /// Heads whose commits are expected by push. Comparing them takes the realms' locks.
    Heads(HeadsKind, Vec<AnnouncedHead>),
    Evidence(Vec<SharedObject>),
    Bodies(RealmId, Vec<(Cursor, Body)>),
}

#[derive(Default)]
pub(super) struct Backlog {
    pub frames: Vec<(Session, PushedData)>,
    pub bytes_by_link: HashMap<Link, usize>,
    byte_count: usize,
    /// This many of the first frames are from stations for which this node relays.
    pub relayed_frame_count: usize,
}

struct QueueState {
    from_peers: Backlog,
    from_siblings: Backlog,
    relayed_stations: HashSet<Link>,
    peer_pacer: Pacer,
    sibling_pacer: Pacer,
    /// Siblings' frames since the node started.
    received_copy_count: u64,
    /// Peers' frames since the node started.
    received_push_count: u64,
    last_read_at: Option<Instant>,
    is_urgent: bool,
    is_closed: bool,
}

impl QueueState {
    fn take_peer_backlog(&mut self) -> Backlog {
        let mut backlog = std::mem::take(&mut self.from_peers);
        if !self.relayed_stations.is_empty() {
            let is_relayed =
                |(session, _): &(Session, _)| self.relayed_stations.contains(&session.link());
            backlog.frames.sort_by_cached_key(|frame| !is_relayed(frame));
            backlog.relayed_frame_count = backlog.frames.partition_point(is_relayed);
        }
        backlog
    }

    fn compute_delay(&self, now: Instant) -> Option<Duration> {
        let lanes =
            [(&self.from_peers, &self.peer_pacer), (&self.from_siblings, &self.sibling_pacer)];
        let lanes = lanes.into_iter().filter(|(backlog, _)| !backlog.frames.is_empty());
        lanes
            .map(
                |(_, pacer)| if self.is_urgent { Duration::ZERO } else { pacer.compute_delay(now) },
            )
            .min()
    }
}

type ReaderProbe = Box<dyn Fn() -> bool + Send + Sync>;

pub(crate) struct IntakeQueue {
    state: Mutex<QueueState>,
    state_changed: Condvar,
    applied_copy_count: watch::Sender<u64>,
    processed_push_count: watch::Sender<u64>,
    /// Returns whether a client waits for this node's next commits.
    pub reader_probe: OnceLock<ReaderProbe>,
}

impl IntakeQueue {
    pub fn new(max_peer_interval: Duration) -> Self {
        let state = QueueState {
            from_peers: Backlog::default(),
            from_siblings: Backlog::default(),
            relayed_stations: HashSet::default(),
            peer_pacer: Pacer::new(PEER_FRAME_COST, max_peer_interval),
            sibling_pacer: Pacer::new(COPIED_KIB_COST, MAX_COPY_INTERVAL),
            received_copy_count: 0,
            received_push_count: 0,
            last_read_at: None,
            is_urgent: false,
            is_closed: false,
        };
        Self {
            state: Mutex::new(state),
            state_changed: Condvar::new(),
            applied_copy_count: watch::Sender::new(0),
            processed_push_count: watch::Sender::new(0),
            reader_probe: OnceLock::new(),
        }
    }

    /// Returns false, queueing nothing, if the queue is full.
    pub fn push_frame(&self, session: &Session, data: PushedData, byte_count: usize) -> bool {
        let is_copy = session.is_own_organization();
        let has_waiting_reader = is_copy && self.reader_probe.get().is_some_and(|probe| probe());
        let state = &mut *self.state.lock();
        let backlog = if is_copy { &mut state.from_siblings } else { &mut state.from_peers };
        let link_bytes = backlog.bytes_by_link.entry(session.link()).or_default();
        if *link_bytes > MAX_QUEUED_BYTES_PER_LINK || backlog.byte_count > MAX_QUEUED_BYTES {
            return false;
        }
        *link_bytes += byte_count;
        backlog.byte_count += byte_count;
        backlog.frames.push((session.clone(), data));
        state.received_copy_count += u64::from(is_copy);
        state.received_push_count += u64::from(!is_copy);
        state.is_urgent |= backlog.byte_count >= URGENT_BYTES
            || has_waiting_reader
            || state.relayed_stations.contains(&session.link())
            || (is_copy && state.last_read_at.is_some_and(|time| time.elapsed() < READ_WINDOW));
        if state.is_urgent || backlog.frames.len() == 1 {
            self.state_changed.notify_one();
        }
        true
    }

    /// Returns once every copy that a sibling has sent so far is applied.
    pub async fn apply_received_copies(&self) {
        let expected_count = {
            let mut state = self.state.lock();
            state.last_read_at = Some(Instant::now());
            if !state.from_siblings.frames.is_empty() {
                state.is_urgent = true;
                self.state_changed.notify_one();
            }
            state.received_copy_count
        };
        let _ =
            self.applied_copy_count.subscribe().wait_for(|count| *count >= expected_count).await;
    }

    /// Returns once every frame that a peer has pushed so far is processed.
    pub async fn wait_for_received_pushes(&self) {
        let expected_count = self.state.lock().received_push_count;
        let _ =
            self.processed_push_count.subscribe().wait_for(|count| *count >= expected_count).await;
    }

    /// Sets whether other members wait for this node to forward the runs of `station`.
    pub fn set_relayed_station(&self, station: Link, is_relayed: bool) {
        let stations = &mut self.state.lock().relayed_stations;
        match is_relayed {
            true => stations.insert(station),
            false => stations.remove(&station),
        };
    }

    pub fn has_relayed_station(&self) -> bool {
        !self.state.lock().relayed_stations.is_empty()
    }

    pub fn is_relayed_station(&self, station: Link) -> bool {
        self.state.lock().relayed_stations.contains(&station)
    }

    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.state_changed.notify_one();
    }

    /// Calls `process` with the siblings' and the peers' backlog on every tick, until closed.
    pub(super) fn run_ticks(&self, mut process: impl FnMut(Backlog, Backlog)) {
        let mut state = self.state.lock();
        while !state.is_closed {
            let now = Instant::now();
            match state.compute_delay(now) {
                None => self.state_changed.wait(&mut state),
                Some(delay) if !delay.is_zero() => {
                    _ = self.state_changed.wait_for(&mut state, delay)
                }
                Some(_) => {
                    let (copies, pushes) =
                        (std::mem::take(&mut state.from_siblings), state.take_peer_backlog());
                    state.sibling_pacer.charge_batch(now, copies.byte_count >> 10);
                    state.peer_pacer.charge_batch(now, pushes.frames.len());
                    state.is_urgent = false;
                    let (copy_count, push_count) =
                        (state.received_copy_count, state.received_push_count);
                    drop(state);
                    process(copies, pushes);
                    self.applied_copy_count.send_replace(copy_count);
                    self.processed_push_count.send_replace(push_count);
                    state = self.state.lock();
                }
            }
        }
        self.applied_copy_count.send_replace(u64::MAX);
        self.processed_push_count.send_replace(u64::MAX);
    }
}
