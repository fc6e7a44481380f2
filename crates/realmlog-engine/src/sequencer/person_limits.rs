//! Keeps one person's agents from delaying everybody else.
//!
//! A fair queue alone leaves every running cycle full of their events. So each person has a rate
//! limit. It applies once the node is saturated while others write. All requests beyond the limits
//! then share one window, and wait for it before any signature is checked. The window is as large
//! as the node's latency allows. See `journal/overload-control.md`.

use std::mem::take;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use realmlog_protocol::PersonId;

use super::fair_queue::FairQueue;
use super::job::EVENT_OVERHEAD_BYTES;
use super::{Party, Request, Sender, TickState};

/// A person may use the allowance of this long at once.
const BURST_DURATION: Duration = Duration::from_secs(1);
/// The limits apply for this long after another person's or organization's request.
const CONTENTION_DURATION: Duration = Duration::from_secs(1);
/// The limits start once a full cycle has been waiting for this long.
const MIN_BACKLOG_DURATION: Duration = Duration::from_millis(300);
/// The limits end this long after the backlog, unless a request waits for the window.
const THROTTLE_DURATION: Duration = Duration::from_secs(1);
const MIN_WINDOW_BYTES: usize = 128 << 10;
const INITIAL_WINDOW_BYTES: usize = 1 << 20;
const MAX_WINDOW_BYTES: usize = 16 << 20;
const RESIZE_INTERVAL: Duration = Duration::from_millis(100);
/// The window shrinks while most requests for this station's realms take longer, with their wait
/// for a tick. An event that crosses organizations spends the rest of its 150 ms elsewhere.
const PACED_TARGET_LATENCY: Duration = Duration::from_millis(35);
const UNPACED_TARGET_LATENCY: Duration = Duration::from_millis(70);
/// A window that stays full for this long is replaced, so that a stalled station delays no other.
const STALL_DURATION: Duration = Duration::from_millis(250);

/// A sender of a person. The person is only claimed, so each source address has its own share.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct PersonSender(pub PersonId, pub Sender);

impl Party for PersonSender {
    fn get_group(self) -> Option<Self> {
        Some(Self(self.0, self.1.get_group()?))
    }
}

/// What a request counts against its person's limit.
#[derive(Clone, Copy)]
pub(super) struct PersonCharge {
    pub person: Option<PersonId>,
    pub byte_count: usize,
    /// Nobody gains from a revoked signer's events, so their limit applies without saturation.
    pub is_revoked: bool,
}

/// The part of the window that one request occupies until it is answered.
pub(super) struct ExcessShare {
    generation: u32,
    byte_count: u32,
    pub start_time: Instant,
}

pub(super) struct PersonLimits {
    seconds_per_byte: f64,
    /// When each person's token bucket is full again.
    refill_times: HashMap<PersonId, Instant>,
    next_cleanup_time: Instant,
    /// The latest requests within the limits, of two different persons. `None` is any other sender.
    recent_writers: [Option<(Option<PersonId>, Instant)>; 2],
    throttle_end_time: Instant,
    waiting: FairQueue<PersonSender, Request>,
    window_bytes: usize,
    target_latency: Duration,
    /// The requests since the last resize that exceeded `target_latency`, minus those that did not.
    late_balance: isize,
    next_resize_time: Instant,
    generation: u32,
    in_progress_bytes: usize,
    last_start_time: Instant,
}

impl PersonLimits {
    pub fn new(events_per_second: u32, now: Instant) -> Self {
        Self {
            seconds_per_byte: 1.0
                / f64::from(events_per_second.max(1))
                / EVENT_OVERHEAD_BYTES as f64,
            refill_times: HashMap::default(),
            next_cleanup_time: now,
            recent_writers: [None; 2],
            throttle_end_time: now,
            waiting: FairQueue::default(),
            window_bytes: INITIAL_WINDOW_BYTES,
            target_latency: UNPACED_TARGET_LATENCY,
            late_balance: 0,
            next_resize_time: now,
            generation: 0,
            in_progress_bytes: 0,
            last_start_time: now,
        }
    }

    /// Charges a request. Returns its person if it must wait for the window.
    pub fn charge_request(
        &mut self,
        PersonCharge { person, byte_count, is_revoked }: PersonCharge,
        now: Instant,
    ) -> Option<PersonId> {
        if now >= self.next_cleanup_time {
            self.refill_times.retain(|_, time| *time > now);
            self.refill_times.shrink_to(4 * self.refill_times.len());
            self.next_cleanup_time = now + BURST_DURATION;
        }
        if let Some(id) = person {
            let refill_time = self.refill_times.entry(id).or_insert(now);
            let used_duration = refill_time.saturating_duration_since(now);
            if used_duration >= BURST_DURATION {
                let is_other = |(other, time): &(_, Instant)| {
                    *other != person && now < *time + CONTENTION_DURATION
                };
                let must_wait = (is_revoked || now < self.throttle_end_time)
                    && self.recent_writers.iter().flatten().any(is_other);
                return must_wait.then_some(id);
            }
            let cost = Duration::from_secs_f64(byte_count as f64 * self.seconds_per_byte);
            *refill_time = now + used_duration + cost;
            // Persons who all exceed the limit need no protection from each other.
            if used_duration >= BURST_DURATION / 2 {
                return None;
            }
        }
        if self.recent_writers[0].is_some_and(|(latest, _)| latest != person) {
            self.recent_writers.swap(0, 1);
        }
        self.recent_writers[0] = Some((person, now));
        None
    }

    pub fn hold_request(&mut self, person: PersonId, byte_count: usize, request: Request) {
        self.waiting.push(PersonSender(person, request.sender), byte_count, request);
    }

    /// Records how long a request for this station's realms took, without its wait for the window.
    pub fn record_latency(&mut self, latency: Duration) {
        self.late_balance += if latency > self.target_latency { 1 } else { -1 };
    }

    /// Starts or prolongs the limits, and resizes the window.
    pub fn record_load(&mut self, backlog_duration: Duration, tick: TickState, now: Instant) {
        if backlog_duration >= MIN_BACKLOG_DURATION || !self.waiting.is_empty() {
            self.throttle_end_time = now + THROTTLE_DURATION;
        }
        if now < self.next_resize_time {
            return;
        }
        self.next_resize_time = now + RESIZE_INTERVAL;
        self.target_latency = match tick {
            TickState::Unpaced => UNPACED_TARGET_LATENCY,
            _ => PACED_TARGET_LATENCY,
        };
        let is_late = take(&mut self.late_balance) > 0;
        self.window_bytes = match self.window_bytes {
            _ if now >= self.throttle_end_time => INITIAL_WINDOW_BYTES,
            byte_count if self.waiting.is_empty() => byte_count,
            byte_count if is_late => (byte_count * 2 / 3).max(MIN_WINDOW_BYTES),
            byte_count => (byte_count * 9 / 8).min(MAX_WINDOW_BYTES),
        };
    }

    /// Returns the next waiting request and its share, unless the window is full.
    pub fn start_request(&mut self, now: Instant) -> Option<(Request, ExcessShare)> {
        if self.get_deadline()? <= now {
            (self.generation, self.in_progress_bytes) = (self.generation.wrapping_add(1), 0);
        }
        if self.in_progress_bytes >= self.window_bytes {
            return None;
        }
        let (request, byte_count) = self.waiting.pop_within(usize::MAX)?;
        self.in_progress_bytes += byte_count;
        self.last_start_time = now;
        let (generation, byte_count) = (self.generation, byte_count as u32);
        Some((request, ExcessShare { generation, byte_count, start_time: now }))
    }

    pub fn release_share(&mut self, share: ExcessShare) {
        if share.generation == self.generation {
            self.in_progress_bytes -= share.byte_count as usize;
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        (!self.waiting.is_empty()).then(|| self.last_start_time + STALL_DURATION)
    }
}
