//! Holds pushed data undecoded until the intake's next batch.
//!
//! Peers' frames wait for the tick. A sibling's copies wait for up to a second under load, unless
//! somebody reads from this node. See `journal/sibling-copies.md`.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use realmlog_protocol::{Body, Cursor, RealmId};
use realmlog_transport::{Link, Pacer, Session};
use tokio::sync::{Notify, watch};

use crate::evidence::SharedObject;
use crate::wire::{AnnouncedHead, HeadsKind, RunWithBodies};

/// A session with more queued bytes than this is closed, and resynchronizes.
const MAX_QUEUED_BYTES_PER_LINK: usize = 64 << 20;
const MAX_QUEUED_BYTES: usize = 256 << 20;
/// This many bytes of copies are applied without further delay.
const URGENT_BYTES: usize = 16 << 20;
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
    pub byte_count: usize,
    /// This many of the first frames are from stations for which this node relays.
    pub relayed_frame_count: usize,
}

/// The numbers of frames since the node started.
#[derive(Clone, Copy, Default)]
pub(super) struct FrameCounts {
    copies: u64,
    pub pushes: u64,
}

pub(super) struct IntakeBatch {
    pub copies: Backlog,
    pub pushes: Backlog,
    /// Includes the frames of this batch.
    pub counts: FrameCounts,
}

struct QueueState {
    from_peers: Backlog,
    from_siblings: Backlog,
    relayed_stations: HashSet<Link>,
    sibling_pacer: Pacer,
    received: FrameCounts,
    last_read_at: Option<Instant>,
    /// Whether the next batch does not wait for `sibling_pacer`.
    is_urgent: bool,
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
        match self.is_urgent {
            true => Some(Duration::ZERO),
            false if self.from_siblings.frames.is_empty() => None,
            false => Some(self.sibling_pacer.compute_delay(now)),
        }
    }
}

type ReaderProbe = Box<dyn Fn() -> bool + Send + Sync>;

pub(crate) struct IntakeQueue {
    state: Mutex<QueueState>,
    state_changed: Notify,
    processed: watch::Sender<FrameCounts>,
    /// Returns whether a client waits for this node's next commits.
    pub reader_probe: OnceLock<ReaderProbe>,
}

impl Default for IntakeQueue {
    fn default() -> Self {
        let state = QueueState {
            from_peers: Backlog::default(),
            from_siblings: Backlog::default(),
            relayed_stations: HashSet::default(),
            sibling_pacer: Pacer::new(COPIED_KIB_COST, MAX_COPY_INTERVAL),
            received: FrameCounts::default(),
            last_read_at: None,
            is_urgent: false,
        };
        Self {
            state: Mutex::new(state),
            state_changed: Notify::new(),
            processed: watch::Sender::default(),
            reader_probe: OnceLock::new(),
        }
    }
}

impl IntakeQueue {
    /// Returns whether a client waits for this node's next commits.
    pub fn has_reader(&self) -> bool {
        self.reader_probe.get().is_some_and(|probe| probe())
    }

    /// Returns false, queueing nothing, if the queue is full.
    pub fn push_frame(&self, session: &Session, data: PushedData, byte_count: usize) -> bool {
        let is_copy = session.is_own_organization();
        let has_waiting_reader = is_copy && self.has_reader();
        let state = &mut *self.state.lock();
        let backlog = if is_copy { &mut state.from_siblings } else { &mut state.from_peers };
        let link_bytes = backlog.bytes_by_link.entry(session.link()).or_default();
        if *link_bytes > MAX_QUEUED_BYTES_PER_LINK || backlog.byte_count > MAX_QUEUED_BYTES {
            return false;
        }
        *link_bytes += byte_count;
        backlog.byte_count += byte_count;
        backlog.frames.push((session.clone(), data));
        state.received.copies += u64::from(is_copy);
        state.received.pushes += u64::from(!is_copy);
        state.is_urgent |= !is_copy
            || backlog.byte_count >= URGENT_BYTES
            || has_waiting_reader
            || state.last_read_at.is_some_and(|time| time.elapsed() < READ_WINDOW);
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
            state.received.copies
        };
        let _ = self.processed.subscribe().wait_for(|counts| counts.copies >= expected_count).await;
    }

    pub fn count_received_pushes(&self) -> u64 {
        self.state.lock().received.pushes
    }

    /// Returns once every frame that a peer has pushed so far is processed.
    pub async fn wait_for_received_pushes(&self) {
        let expected_count = self.count_received_pushes();
        let _ = self.processed.subscribe().wait_for(|counts| counts.pushes >= expected_count).await;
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

    /// Ends all waits for frames.
    pub fn close(&self) {
        self.record_processed(FrameCounts { copies: u64::MAX, pushes: u64::MAX });
    }

    /// Asks for a batch even if no frame is queued.
    pub fn request_batch(&self) {
        self.state.lock().is_urgent = true;
        self.state_changed.notify_one();
    }

    pub(super) async fn wait_until_due(&self) {
        loop {
            let delay = self.state.lock().compute_delay(Instant::now());
            match delay {
                None => self.state_changed.notified().await,
                Some(Duration::ZERO) => return,
                Some(delay) => _ = tokio::time::timeout(delay, self.state_changed.notified()).await,
            }
        }
    }

    pub(super) fn take_batch(&self) -> IntakeBatch {
        let mut state = self.state.lock();
        let copies = std::mem::take(&mut state.from_siblings);
        state.sibling_pacer.charge_batch(Instant::now(), copies.byte_count >> 10);
        state.is_urgent = false;
        IntakeBatch { copies, pushes: state.take_peer_backlog(), counts: state.received }
    }

    pub(super) fn record_processed(&self, counts: FrameCounts) {
        self.processed.send_modify(|processed| {
            processed.copies = processed.copies.max(counts.copies);
            processed.pushes = processed.pushes.max(counts.pushes);
        });
    }
}
