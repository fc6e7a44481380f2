//! The tick, which paces all of a gateway's work for other organizations.
//!
//! A wake-up, a Raft round and a socket write cost about the same for one event as for fifty. An
//! idle node reacts to each arrival at once. A loaded node is *paced*: once per interval it reads its
//! [`TickSocket`]s, opens a tick, lets the tasks that have work finish it, and then writes once to
//! each peer. See `journal/tick.md`.

mod interval;
mod round_trip;
mod socket;

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use self::interval::IntervalPolicy;
pub(crate) use self::round_trip::{PROBE_CHANNEL, answer_probes};
use self::socket::DeferredSockets;
pub use self::socket::TickSocket;
use crate::io_threads::IoThreads;
use crate::session::Session;

/// The longest interval between two ticks, unless configured otherwise.
pub const DEFAULT_MAX_TICK_INTERVAL: Duration = Duration::from_millis(30);
/// The delay that lets a lazy frame wait for one more tick.
pub const UNTIL_NEXT_TICK: Duration = Duration::from_nanos(1);
/// The longest that a tick stays open, so that a slow fsync does not delay all output.
const MAX_OPEN_DURATION: Duration = Duration::from_millis(8);
/// The longest that a tick waits for the I/O threads to read its sockets. A reader may be paused.
const MAX_READ_DURATION: Duration = Duration::from_millis(4);

/// A node's tick. Clones share it.
#[derive(Clone)]
pub struct Ticker(Arc<Shared>);

struct Shared {
    policy: Mutex<IntervalPolicy>,
    sockets: DeferredSockets,
    /// The bytes on organization links since the policy last saw them.
    traffic_bytes: AtomicUsize,
    /// When the latest tick was due.
    tick_time: Mutex<Instant>,
    is_paced: AtomicBool,
    is_open: AtomicBool,
    opened: Notify,
    hold_count: AtomicUsize,
    /// Ends the wait of an idle node for work, and that of an open tick for its holds.
    wakeup: Notify,
    scheduled_sessions: Mutex<Vec<Session>>,
    lazy_sessions: Mutex<Vec<(Session, Instant)>>,
    tick_count: AtomicU64,
    end_hook: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

/// Keeps the tick open, so that the holder's output shares the tick's socket writes.
#[must_use = "the tick may end as soon as this is dropped"]
pub struct TickHold(Ticker);

impl Drop for TickHold {
    fn drop(&mut self) {
        let shared = &self.0.0;
        if shared.hold_count.fetch_sub(1, Ordering::SeqCst) == 1 {
            shared.wakeup.notify_one();
        }
        self.0.flush_late_output();
    }
}

impl Ticker {
    pub(crate) fn new(max_interval: Duration) -> Self {
        Self(Arc::new(Shared {
            policy: Mutex::new(IntervalPolicy::new(max_interval, Instant::now())),
            sockets: DeferredSockets::default(),
            traffic_bytes: AtomicUsize::new(0),
            tick_time: Mutex::new(Instant::now()),
            is_paced: AtomicBool::new(false),
            is_open: AtomicBool::new(false),
            opened: Notify::new(),
            hold_count: AtomicUsize::new(0),
            wakeup: Notify::new(),
            scheduled_sessions: Mutex::default(),
            lazy_sessions: Mutex::default(),
            tick_count: AtomicU64::new(0),
            end_hook: OnceLock::new(),
        }))
    }

    /// Returns whether work waits for ticks.
    pub fn is_paced(&self) -> bool {
        self.0.is_paced.load(Ordering::SeqCst)
    }

    /// Returns whether work may start now: in an open tick, or at any time on an idle node.
    pub fn is_due(&self) -> bool {
        !self.is_paced() || self.0.is_open.load(Ordering::SeqCst)
    }

    /// Returns whether the node is paced and a tick is open, whose end hook has yet to run.
    pub fn is_in_paced_tick(&self) -> bool {
        self.is_paced() && self.0.is_open.load(Ordering::SeqCst)
    }

    /// Returns the time between ticks, if the node is paced.
    pub fn get_interval(&self) -> Option<Duration> {
        self.is_paced().then(|| self.0.policy.lock().get_interval())
    }

    /// Sets the function that runs at the end of every tick, just before the socket writes, and once
    /// more when pacing ends. Only the first call has an effect.
    pub fn set_end_hook(&self, hook: impl Fn() + Send + Sync + 'static) {
        let _ = self.0.end_hook.set(Box::new(hook));
    }

    /// Returns when the response to a request that is sent now counts as late, if the node is paced.
    /// A late response is read on arrival, and should not wait for a tick.
    pub fn get_response_deadline(&self) -> Option<Instant> {
        self.is_paced()
            .then(|| self.0.policy.lock().get_response_deadline(*self.0.tick_time.lock()))
    }

    /// Waits until [`Self::is_due`], and holds that tick.
    pub async fn join_tick(&self) -> TickHold {
        let opened = self.0.opened.notified();
        if !self.is_due() {
            opened.await;
        }
        self.hold_tick()
    }

    /// Like [`Self::join_tick`], but never joins the tick that is open now.
    pub async fn join_next_tick(&self) -> TickHold {
        let opened = self.0.opened.notified();
        if self.is_paced() {
            opened.await;
        }
        self.hold_tick()
    }

    /// Holds the open tick without waiting for one. Between ticks, output leaves when the hold ends.
    pub fn hold_tick(&self) -> TickHold {
        self.0.hold_count.fetch_add(1, Ordering::SeqCst);
        TickHold(self.clone())
    }

    /// Writes the queued frames of all organization links now.
    pub fn flush_sessions(&self) {
        let sessions = std::mem::take(&mut *self.0.scheduled_sessions.lock());
        sessions.iter().for_each(Session::start_flush);
    }

    /// Writes the queued frames unless an open tick will. Output that has missed its tick does not
    /// wait for the next one.
    pub fn flush_late_output(&self) {
        if !self.0.is_open.load(Ordering::SeqCst) {
            self.flush_sessions();
        }
    }

    pub(crate) fn schedule_session(&self, session: Session) {
        self.0.scheduled_sessions.lock().push(session);
        if !self.is_paced() {
            self.0.wakeup.notify_one();
        }
    }

    pub(crate) fn schedule_lazy_session(&self, session: Session, deadline: Instant) {
        self.0.lazy_sessions.lock().push((session, deadline));
        if !self.is_paced() {
            self.0.wakeup.notify_one();
        }
    }

    fn flush_lazy_sessions(&self, tick_time: Instant) {
        let is_paced = self.is_paced();
        let is_due = |(_, deadline): &mut (Session, Instant)| *deadline <= tick_time || !is_paced;
        for (session, deadline) in self.0.lazy_sessions.lock().extract_if(.., is_due) {
            if session.has_lazy_frames(deadline) {
                session.start_flush();
            }
        }
    }

    /// Counts one socket read or write on an organization link towards the node's load.
    pub(crate) fn record_traffic(&self, byte_count: usize) {
        let weight = byte_count + interval::BYTES_PER_SOCKET_CALL;
        let total = self.0.traffic_bytes.fetch_add(weight, Ordering::Relaxed);
        if total >= interval::REVIEW_BYTES && !self.is_paced() {
            self.0.wakeup.notify_one();
        }
    }

    pub(crate) fn get_tick_count(&self) -> u64 {
        self.0.tick_count.load(Ordering::Relaxed)
    }

    /// Drops the sessions, which refer back to this ticker, and ends the pacing.
    pub(crate) fn stop(&self) {
        self.set_paced(false);
        self.0.scheduled_sessions.lock().clear();
        self.0.lazy_sessions.lock().clear();
    }

    fn set_paced(&self, is_paced: bool) {
        if self.0.is_paced.swap(is_paced, Ordering::SeqCst) && !is_paced {
            self.0.sockets.wake_all();
            self.0.opened.notify_waiters();
            self.0.wakeup.notify_one();
        }
    }

    pub(crate) async fn run_ticks(self, io_threads: IoThreads) {
        let (shared, mut started_at) = (&self.0, Instant::now());
        loop {
            let traffic_bytes = shared.traffic_bytes.swap(0, Ordering::Relaxed);
            let interval = {
                let mut policy = shared.policy.lock();
                policy.set_io_thread_count(io_threads.count_active_threads());
                policy.update_interval(traffic_bytes, Instant::now())
            };
            self.set_paced(interval.is_some());
            match interval {
                Some(interval) => {
                    started_at = (started_at + interval).max(Instant::now());
                    sleep_until(started_at).await;
                    if io_threads.is_active() {
                        let max_duration = MAX_READ_DURATION.min(interval / 2);
                        let _ = timeout(max_duration, self.read_sockets()).await;
                    } else {
                        shared.sockets.wake_readable(None);
                    }
                    yield_now().await;
                }
                None => {
                    shared.wakeup.notified().await;
                    started_at = Instant::now();
                }
            }
            *shared.tick_time.lock() = started_at;
            self.run_tick(interval.unwrap_or(Duration::MAX).min(MAX_OPEN_DURATION)).await;
            self.flush_lazy_sessions(started_at);
            io_threads.record_tick();
        }
    }

    /// Wakes the readers, and waits until they have handled their input. On another thread, they
    /// would otherwise miss the tick that has woken them.
    async fn read_sockets(&self) {
        let (read_guard, all_read) = oneshot::channel();
        self.0.sockets.wake_readable(Some(Arc::new(read_guard)));
        let _ = all_read.await;
    }

    async fn run_tick(&self, max_duration: Duration) {
        let (shared, deadline) = (&self.0, Instant::now() + max_duration);
        shared.is_open.store(true, Ordering::SeqCst);
        shared.opened.notify_waiters();
        loop {
            // The tasks that were woken take their holds meanwhile.
            yield_now().await;
            if shared.hold_count.load(Ordering::SeqCst) == 0
                || timeout_at(deadline, shared.wakeup.notified()).await.is_err()
            {
                break;
            }
        }
        shared.is_open.store(false, Ordering::SeqCst);
        shared.tick_count.fetch_add(1, Ordering::Relaxed);
        shared.end_hook.get().into_iter().for_each(|hook| hook());
        round_trip::probe_if_due(self, &shared.scheduled_sessions.lock());
        self.flush_sessions();
    }
}

#[cfg(test)]
mod tests {
    use realmlog_engine::connection::framing::{Decoder, Received};

    use super::*;
    use crate::handshake::SessionInfo;
    use crate::link::Link;
    use crate::testing::TestNetwork;
    use crate::tls::ProtocolVersion;

    /// Returns a session of a paced node. It has no connection.
    fn create_paced_session(protocol_version: ProtocolVersion) -> Session {
        let transport = TestNetwork::new().add_generated_organization("alpha", 1).remove(0);
        let (node, ticker) = (transport.local_node(), Ticker::new(Duration::ZERO));
        ticker.set_paced(true);
        let info = SessionInfo {
            local_node: node,
            peer: node,
            link: Link::Organization(node.organization),
            is_outbound: true,
            record: transport.directory().get_own_organization(),
            tls_key: Vec::new(),
            protocol_version,
            gateway_term: 0,
            directory_digest: realmlog_protocol::Hash([0; 32]),
            opened_at: Instant::now(),
        };
        Session::new(info, ticker)
    }

    /// Passes the queued bytes of `sender` to `receiver`, and returns their number.
    fn transfer_bytes(sender: &Session, receiver: &Session) -> usize {
        let (mut wire, mut received) = (Vec::new(), Received::default());
        sender.start_flush();
        sender.drain_chunks(&mut wire, usize::MAX);
        Decoder::default().push_bytes(&wire, &mut received).unwrap();
        if !wire.is_empty() {
            receiver.record_receipt(received, wire.len());
        }
        wire.len()
    }

    #[tokio::test]
    async fn keepalive_follows_only_an_unanswered_frame_whose_sender_may_await_it() {
        let (prompt, lazy) = (Duration::ZERO, UNTIL_NEXT_TICK);
        for (version, delays, reply_delay, expects_keepalive) in [
            (ProtocolVersion::V4, &[prompt][..], None, true),
            (ProtocolVersion::V4, &[lazy], None, false),
            (ProtocolVersion::V4, &[lazy, prompt], None, true),
            (ProtocolVersion::V4, &[prompt, lazy], None, true),
            (ProtocolVersion::V4, &[prompt], Some(lazy), false),
            (ProtocolVersion::V3, &[lazy], None, true),
            (ProtocolVersion::V2, &[lazy], None, true),
        ] {
            let [sender, receiver] = [version; 2].map(create_paced_session);
            for delay in delays {
                sender.send_lazily(PROBE_CHANNEL, b"frame", *delay).unwrap();
            }
            transfer_bytes(&sender, &receiver);
            if let Some(delay) = reply_delay {
                receiver.send_lazily(PROBE_CHANNEL, b"reply", delay).unwrap();
                transfer_bytes(&receiver, &sender);
            }
            let mut keepalive_bytes = 0;
            for _ in 0..20 {
                [&sender, &receiver].into_iter().for_each(Session::advance_liveness_tick);
                keepalive_bytes += transfer_bytes(&receiver, &sender);
            }
            assert_eq!(keepalive_bytes > 0, expects_keepalive, "{version:?}, delays {delays:?}");
            assert!(!sender.is_closed(), "{version:?}, delays {delays:?}");
        }
    }
}
