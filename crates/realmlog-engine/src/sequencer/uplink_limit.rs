//! Keeps a few persons from committing more than the node's link can deliver.
//!
//! A person is heavy while their events cost a large part of all deliveries. While other persons
//! write, the requests of the heavy ones wait in a fair queue, before any signature is checked. They
//! leave it at a rate that follows the link's queuing delay. No other request ever waits here, whatever
//! the receivers do. See `journal/uplink-admission.md`.

use std::mem::take;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use realmlog_protocol::PersonId;
use smallvec::SmallVec;

use super::fair_queue::FairQueue;
use super::person_limits::{PersonCharge, PersonSender};
use super::{Party, Request, Sender};

/// Recent costs lose a quarter in each such interval, so they are about those of the last second.
const DECAY_INTERVAL: Duration = Duration::from_millis(250);
/// A person is heavy above one part in this many of the light persons' recent cost.
const HEAVY_DIVISOR: usize = 8;
const MIN_HEAVY_BYTES: usize = 512 << 10;
/// A recent cost is at most this many times the threshold, so that a person is soon light again.
const MAX_COST_FACTOR: usize = 8;
/// A heavy person's requests from any further address or organization count as heavy.
const MAX_SOURCE_COUNT: usize = 64;
/// The limit applies for this long after a light person's request.
const CONTENTION_DURATION: Duration = Duration::from_secs(5);

const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(50);
/// The link is congested above this queuing delay. A probe can also wait for its receiver's tick.
const MAX_DELAY: Duration = Duration::from_millis(50);
/// Shorter congestion can be a busy machine at either end, and only pauses the heavy persons.
const MIN_CONGESTION_DURATION: Duration = Duration::from_millis(140);
/// Longer congestion lowers their rate by this factor, once in each [`FEEDBACK_DURATION`].
const CONGESTION_FACTOR: f64 = 0.7;
/// The factors of one measurement without congestion: near the link's limit, far from it, and while
/// over half of the rate is unused. Faster growth queues over a second before the first probe shows it.
const SLOW_GROWTH: f64 = 1.02;
const FAST_GROWTH: f64 = 1.1;
const UNUSED_DECAY: f64 = 0.97;
/// Growth is slow for this long after a decrease. After so long without a request, the rate starts anew.
const RECOVERY_DURATION: Duration = Duration::from_secs(2);
/// The heavy persons get at least this, or a quarter of the light persons' rate. They start with twice that.
const MIN_BYTES_PER_SECOND: usize = 512 << 10;
/// Unused allowance of up to this long is kept.
const BURST_DURATION: Duration = Duration::from_millis(50);
/// A released request shows in the delay within this long. If it does not, it has been delivered.
const FEEDBACK_DURATION: Duration = Duration::from_millis(300);
const MIN_RELEASE_INTERVAL: Duration = Duration::from_millis(5);
/// Leaves a released request time to reach a cycle before it is stale.
const MAX_WAIT_DURATION: Duration = Duration::from_millis(700);

/// The bytes that this node will send to other organizations for some events of one person.
#[derive(Clone, Copy)]
pub struct DeliveryCost {
    pub person: PersonId,
    pub byte_count: usize,
}

/// A request that the sequencer has accepted, on its way to the lanes.
pub(super) struct HeldRequest {
    pub request: Request,
    pub charge: PersonCharge,
}

pub(super) enum Departure {
    Released(HeldRequest),
    TimedOut(Request),
}

struct Usage {
    recent_bytes: usize,
    /// The part of each source address or organization, any of which may only have named the person.
    source_bytes: SmallVec<[(Sender, usize); 1]>,
    is_heavy: bool,
    /// Such a person, who may have paused or been revoked since, needs no protection from the others.
    has_been_heavy: bool,
    last_request_time: Instant,
}

impl Usage {
    /// Returns whether `source` is then above an equal share of `threshold_bytes`.
    fn charge_source(&mut self, source: Sender, byte_count: usize, threshold_bytes: usize) -> bool {
        let sources = &mut self.source_bytes;
        let index = sources.iter().position(|(other, _)| *other == source).unwrap_or(sources.len());
        if index == MAX_SOURCE_COUNT {
            return true;
        } else if index == sources.len() {
            sources.push((source, 0));
        }
        sources[index].1 = (sources[index].1 + byte_count).min(MAX_COST_FACTOR * threshold_bytes);
        sources[index].1 > threshold_bytes / sources.len()
    }
}

pub(super) struct UplinkLimit {
    usages: HashMap<PersonId, Usage>,
    /// The `usages` with `has_been_heavy`.
    heavy_person_count: usize,
    /// The recent cost of all light persons.
    light_bytes: usize,
    next_decay_time: Instant,
    waiting: FairQueue<PersonSender, HeldRequest>,
    /// `None` while the link cannot be measured.
    bytes_per_second: Option<f64>,
    /// A request leaves unless this is negative, and then subtracts its cost.
    allowance_bytes: f64,
    refill_time: Instant,
    last_release_time: Instant,
    /// When the last heavy request arrived or left.
    active_time: Option<Instant>,
    congestion_start_time: Option<Instant>,
    decrease_time: Option<Instant>,
    next_measurement_time: Instant,
    /// What has left since the last measurement, and whether the rate has held anything back.
    released_bytes: usize,
    has_held_request: bool,
}

impl UplinkLimit {
    pub fn new(now: Instant) -> Self {
        Self {
            usages: HashMap::default(),
            heavy_person_count: 0,
            light_bytes: 0,
            next_decay_time: now,
            waiting: FairQueue::default(),
            bytes_per_second: None,
            allowance_bytes: 0.0,
            refill_time: now,
            last_release_time: now,
            active_time: None,
            congestion_start_time: None,
            decrease_time: None,
            next_measurement_time: now,
            released_bytes: 0,
            has_held_request: false,
        }
    }

    /// Charges the `costs` of one request. If it must wait, returns the heavy persons' part, under
    /// the name of one of them. A request that holds a light person's event never waits.
    pub fn charge_request(
        &mut self,
        sender: Sender,
        costs: &[DeliveryCost],
        now: Instant,
    ) -> Option<DeliveryCost> {
        let source =
            std::iter::successors(Some(sender), |it| it.get_group()).last().unwrap_or(sender);
        self.decay_costs(now);
        let threshold_bytes = self.compute_threshold_bytes();
        let (mut heavy_cost, mut has_light_event) = (None::<DeliveryCost>, false);
        for &DeliveryCost { person, byte_count } in costs {
            let usage = self.usages.entry(person).or_insert(Usage {
                recent_bytes: 0,
                source_bytes: SmallVec::new(),
                is_heavy: false,
                has_been_heavy: false,
                last_request_time: now,
            });
            let is_heavy_source = usage.charge_source(source, byte_count, threshold_bytes);
            if usage.is_heavy && is_heavy_source {
                heavy_cost.get_or_insert(DeliveryCost { person, byte_count: 0 }).byte_count +=
                    byte_count;
            } else if !usage.is_heavy {
                has_light_event = true;
                // One large request must not raise the threshold or the lowest rate.
                self.light_bytes += byte_count.min(threshold_bytes);
            }
            usage.last_request_time = now;
            usage.recent_bytes =
                (usage.recent_bytes + byte_count).min(MAX_COST_FACTOR * threshold_bytes);
            usage.is_heavy |= usage.recent_bytes > threshold_bytes;
            if usage.is_heavy && !usage.has_been_heavy {
                usage.has_been_heavy = true;
                self.heavy_person_count += 1;
            }
        }
        let has_light_person = self.usages.len() > self.heavy_person_count;
        let cost = heavy_cost.filter(|_| has_light_person && !has_light_event)?;
        (!self.try_pass_request(cost, now)).then_some(cost)
    }

    /// Returns whether the rate lets a heavy request of `cost` pass at once.
    fn try_pass_request(&mut self, cost: DeliveryCost, now: Instant) -> bool {
        if self.active_time.replace(now).is_none_or(|time| now >= time + RECOVERY_DURATION) {
            self.bytes_per_second = Some(2.0 * self.compute_min_rate());
            self.allowance_bytes = 0.0;
            (self.congestion_start_time, self.decrease_time) = (None, None);
        }
        let may_pass = self.waiting.is_empty() && self.has_allowance(now);
        if may_pass {
            self.record_release(cost.byte_count, now);
        }
        may_pass
    }

    pub fn hold_request(&mut self, cost: DeliveryCost, held: HeldRequest) {
        self.has_held_request = true;
        self.waiting.push(PersonSender(cost.person, held.request.sender), cost.byte_count, held);
    }

    /// Returns the next waiting request, if the rate allows it or it has waited for too long.
    pub fn pop_request(&mut self, now: Instant) -> Option<Departure> {
        let is_stale =
            |held: &HeldRequest| held.request.jobs[0].slot.get_age(now) > MAX_WAIT_DURATION;
        if let Some(held) = self.waiting.discard_if(is_stale) {
            return Some(Departure::TimedOut(held.request));
        }
        if self.waiting.is_empty() || !self.has_allowance(now) {
            return None;
        }
        let (held, byte_count) = self.waiting.pop_within(usize::MAX)?;
        self.active_time = Some(now);
        self.record_release(byte_count, now);
        Some(Departure::Released(held))
    }

    /// Returns whether the link's delay must be measured now, for [`Self::record_delay`].
    pub fn claim_measurement(&mut self, now: Instant) -> bool {
        let is_due = self.needs_measurement() && now >= self.next_measurement_time;
        if is_due {
            self.next_measurement_time = now + MEASUREMENT_INTERVAL;
        }
        is_due
    }

    /// Adapts the rate to the link's queuing `delay`, which is `None` if it cannot be measured.
    pub fn record_delay(&mut self, delay: Option<Duration>, now: Instant) {
        let was_limited = take(&mut self.has_held_request) || !self.waiting.is_empty();
        let used_rate = take(&mut self.released_bytes) as f64 / MEASUREMENT_INTERVAL.as_secs_f64();
        let Some(delay) = delay else {
            (self.bytes_per_second, self.allowance_bytes) = (None, 0.0);
            return;
        };
        let min_rate = self.compute_min_rate();
        let rate = self.bytes_per_second.unwrap_or(2.0 * min_rate);
        let is_within = |duration| self.decrease_time.is_some_and(|time| now < time + duration);
        self.congestion_start_time =
            (delay > MAX_DELAY).then(|| self.congestion_start_time.unwrap_or(now));
        let rate = if let Some(start_time) = self.congestion_start_time {
            if now < start_time + MIN_CONGESTION_DURATION || is_within(FEEDBACK_DURATION) {
                return;
            }
            self.decrease_time = Some(now);
            rate * CONGESTION_FACTOR
        } else if was_limited {
            rate * if is_within(RECOVERY_DURATION) { SLOW_GROWTH } else { FAST_GROWTH }
        } else {
            (rate * UNUSED_DECAY).max(rate.min(2.0 * used_rate.max(min_rate)))
        };
        self.bytes_per_second = Some(rate.max(min_rate));
        if delay <= MAX_DELAY && now >= self.last_release_time + FEEDBACK_DURATION {
            self.allowance_bytes = self.allowance_bytes.max(0.0);
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let release_time = self.get_rate().filter(|_| !self.waiting.is_empty()).map(|rate| {
            let duration = Duration::from_secs_f64((-self.allowance_bytes).max(0.0) / rate);
            self.refill_time + duration.max(MIN_RELEASE_INTERVAL)
        });
        let measurement_time = self.needs_measurement().then_some(self.next_measurement_time);
        release_time.into_iter().chain(measurement_time).min()
    }

    fn needs_measurement(&self) -> bool {
        self.released_bytes > 0 || self.allowance_bytes < 0.0 || !self.waiting.is_empty()
    }

    /// Returns the lowest rate while the link is congested, so that its queue drains.
    fn get_rate(&self) -> Option<f64> {
        let rate = self.bytes_per_second?;
        Some(if self.congestion_start_time.is_some() { self.compute_min_rate() } else { rate })
    }

    fn has_allowance(&mut self, now: Instant) -> bool {
        let elapsed = now - std::mem::replace(&mut self.refill_time, now);
        let Some(rate) = self.get_rate() else { return true };
        self.allowance_bytes = (self.allowance_bytes + rate * elapsed.as_secs_f64())
            .min(rate * BURST_DURATION.as_secs_f64());
        self.allowance_bytes >= 0.0
    }

    fn record_release(&mut self, byte_count: usize, now: Instant) {
        self.allowance_bytes -= byte_count as f64;
        self.released_bytes += byte_count;
        self.last_release_time = now;
    }

    fn compute_threshold_bytes(&self) -> usize {
        MIN_HEAVY_BYTES.max(self.light_bytes / HEAVY_DIVISOR)
    }

    fn compute_min_rate(&self) -> f64 {
        MIN_BYTES_PER_SECOND.max(self.light_bytes / 4) as f64
    }

    fn decay_costs(&mut self, now: Instant) {
        if now < self.next_decay_time {
            return;
        }
        let interval_count = 1.0 + (now - self.next_decay_time).div_duration_f64(DECAY_INTERVAL);
        let decay_bytes = {
            let factor = 0.75_f64.powf(interval_count);
            move |byte_count: usize| (byte_count as f64 * factor) as usize
        };
        self.next_decay_time = now + DECAY_INTERVAL;
        self.light_bytes = decay_bytes(self.light_bytes);
        let threshold_bytes = self.compute_threshold_bytes();
        self.heavy_person_count = 0;
        self.usages.retain(|_, usage| {
            let is_recent = now < usage.last_request_time + CONTENTION_DURATION;
            usage.recent_bytes = decay_bytes(usage.recent_bytes);
            usage.source_bytes.retain(|(_, byte_count)| {
                *byte_count = decay_bytes(*byte_count);
                *byte_count > 0
            });
            usage.is_heavy &= usage.recent_bytes > threshold_bytes;
            self.heavy_person_count += usize::from(is_recent && usage.has_been_heavy);
            is_recent
        });
        self.usages.shrink_to(4 * self.usages.len());
    }
}
