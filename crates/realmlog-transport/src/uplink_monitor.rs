//! Measures how long frames for other organizations wait for this node's link.
//!
//! A probe passes every queue that the frames pass, those of the kernel and the network
//! included. What it takes beyond its session's fastest one is queuing delay. One session cannot tell
//! the own link from a slow or dishonest receiver, so the result is what most busy sessions show.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_engine::connection::framing::Priority;
use tokio::time::Instant;

use crate::error::TransportError;
use crate::link::Link;
use crate::session::{Session, SessionId};
use crate::tick::PROBE_CHANNEL;

const MAX_PROBED_SESSIONS: usize = 7;
const MAX_PENDING_PROBES: usize = 8;
/// A session is busy if it has sent one part in this many of what the second busiest one has.
const BUSY_DIVISOR: u64 = 4;
/// What a longer round trip takes beyond this is queuing delay, also in a session's first probe.
const MAX_BASE_ROUND_TRIP: Duration = Duration::from_millis(400);
/// An older answer says nothing about the present queue.
const MAX_SAMPLE_AGE: Duration = Duration::from_millis(500);
/// A peer that has sent nothing for this long after a probe is unreachable, and shows no delay.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct UplinkMonitor {
    sessions: HashMap<SessionId, SessionRecord>,
}

#[derive(Default)]
struct SessionRecord {
    /// All bytes that had been queued at the last measurement.
    offered_bytes: u64,
    probes: Arc<Mutex<ProbeHistory>>,
}

#[derive(Default)]
struct ProbeHistory {
    /// When each unanswered probe was sent, and the session's received bytes then.
    pending: VecDeque<(Instant, u64)>,
    /// When the last answer arrived, and its round trip.
    last_answer: Option<(Instant, Duration)>,
    base_round_trip: Option<Duration>,
}

impl UplinkMonitor {
    /// Probes the busiest of `sessions`, and returns the queuing delay that more than half of them
    /// have reached. Returns `None` if fewer than two lead to other organizations.
    pub fn measure_delay(&mut self, sessions: Vec<Session>) -> Option<Duration> {
        let (mut previous_records, now) = (std::mem::take(&mut self.sessions), Instant::now());
        let mut loads = Vec::new();
        for session in sessions.into_iter().filter(|it| matches!(it.link(), Link::Organization(_)))
        {
            let mut record = previous_records.remove(&session.id()).unwrap_or_default();
            let traffic = session.get_traffic();
            let offered_bytes = traffic.sent_bytes + traffic.queued_bytes as u64;
            let new_bytes = offered_bytes.saturating_sub(record.offered_bytes);
            record.offered_bytes = offered_bytes;
            let probes = record.probes.clone();
            self.sessions.insert(session.id(), record);
            if !probes.lock().is_silent(traffic.received_bytes, now) {
                loads.push((new_bytes.max(traffic.queued_bytes as u64), session, probes));
            }
        }
        loads.sort_unstable_by_key(|(byte_count, ..)| Reverse(*byte_count));
        let min_bytes = loads.get(1)?.0 / BUSY_DIVISOR;
        let busy_sessions = loads.into_iter().take_while(|(bytes, ..)| *bytes >= min_bytes);
        let probe_session = |(_, session, probes): (_, Session, Arc<Mutex<ProbeHistory>>)| {
            start_probe(&session, &probes, now);
            probes.lock().compute_delay(now)
        };
        let mut delays = Vec::from_iter(busy_sessions.take(MAX_PROBED_SESSIONS).map(probe_session));
        delays.sort_unstable();
        Some(delays[(delays.len() - 1) / 2])
    }
}

fn start_probe(session: &Session, probes: &Arc<Mutex<ProbeHistory>>, now: Instant) {
    if probes.lock().pending.len() >= MAX_PENDING_PROBES {
        return;
    }
    probes.lock().pending.push_back((now, session.get_traffic().received_bytes));
    let answer = session.start_call(PROBE_CHANNEL.with_priority(Priority::Normal), &[]);
    let (session, probes) = (session.clone(), probes.clone());
    session.set_reading_promptly(true);
    session.start_flush();
    tokio::spawn(async move {
        let is_answered = matches!(answer.await, Ok(_) | Err(TransportError::NoResponse));
        let mut probes = probes.lock();
        probes.pending.retain(|(time, _)| *time != now);
        session.set_reading_promptly(!probes.pending.is_empty());
        if is_answered {
            let round_trip = now.elapsed();
            probes.last_answer = Some((now + round_trip, round_trip));
            probes.base_round_trip = Some(round_trip.min(probes.get_base_round_trip()));
        }
    });
}

impl ProbeHistory {
    fn get_base_round_trip(&self) -> Duration {
        self.base_round_trip.unwrap_or(MAX_BASE_ROUND_TRIP)
    }

    fn is_silent(&self, received_bytes: u64, now: Instant) -> bool {
        let is_overdue = |&(time, bytes): &(Instant, u64)| {
            bytes == received_bytes && now >= time + SILENCE_TIMEOUT
        };
        self.pending.iter().any(is_overdue)
    }

    fn compute_delay(&self, now: Instant) -> Duration {
        let recent_answer = self.last_answer.filter(|(time, _)| now < *time + MAX_SAMPLE_AGE);
        let round_trip = recent_answer.map(|(_, round_trip)| round_trip);
        let pending_duration = self.pending.front().map(|(time, _)| now - *time);
        let longest = round_trip.max(pending_duration).unwrap_or_default();
        longest.saturating_sub(self.get_base_round_trip())
    }
}
