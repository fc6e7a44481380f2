//! The cheap measurements that a leader takes continuously. They start a survey, and prove nothing.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use super::{Impairment, NodeIndex};

const LOCAL_SAMPLE_COUNT: usize = 6;
const PEER_SAMPLE_COUNT: usize = 4;
const MIN_LOCAL_DELAY: Duration = Duration::from_millis(20);
/// A round trip to another organization includes a tick at each end.
const MIN_PEER_ROUND_TRIP: Duration = Duration::from_millis(130);
pub(super) const MIN_LOG_LAG: Duration = Duration::from_secs(2);
const MAX_LOG_HISTORY: Duration = Duration::from_secs(8);

/// The delay of each impairment that the measurements suggest.
pub(super) type Symptoms = BTreeMap<Impairment, Duration>;

/// The latest `N` delays.
#[derive(Default)]
pub(super) struct RecentDelays<const N: usize>(VecDeque<Duration>);

impl<const N: usize> RecentDelays<N> {
    pub fn record_delay(&mut self, delay: Duration) {
        self.0.truncate(N - 1);
        self.0.push_front(delay);
    }

    /// Returns the longest delay that `sample_count` samples reach.
    fn find_delay(&self, sample_count: usize) -> Duration {
        let mut delays = Vec::from(self.0.clone());
        delays.sort_unstable_by(|left, right| right.cmp(left));
        delays.get(sample_count - 1).copied().unwrap_or_default()
    }
}

#[derive(Default)]
pub(super) struct Measurements {
    pub timer_delays: RecentDelays<LOCAL_SAMPLE_COUNT>,
    pub sibling_round_trips: RecentDelays<LOCAL_SAMPLE_COUNT>,
    pub peer_round_trips: RecentDelays<PEER_SAMPLE_COUNT>,
    /// The log's last index at each sample, oldest first.
    log_ends: VecDeque<(Instant, u64)>,
    /// The age of the oldest entry that is not on each voter's disk.
    pub log_lags: BTreeMap<NodeIndex, Duration>,
}

impl Measurements {
    /// Returns whether the log has grown since the previous call.
    pub fn record_log(
        &mut self,
        last_index: u64,
        durable_indexes: &[(NodeIndex, u64)],
        now: Instant,
    ) -> bool {
        let has_grown = self.log_ends.back().is_some_and(|(_, index)| *index < last_index);
        self.log_ends.retain(|(time, _)| now - *time <= MAX_LOG_HISTORY);
        self.log_ends.push_back((now, last_index));
        let compute_lag = |&(node, durable_index): &(NodeIndex, u64)| {
            let oldest = self.log_ends.iter().find(|(_, index)| *index > durable_index);
            (node, oldest.map_or(Duration::ZERO, |(time, _)| now - *time))
        };
        self.log_lags = durable_indexes.iter().map(compute_lag).collect();
        has_grown
    }

    /// One stall is no symptom, and neither is a slow minority of the other organizations.
    pub fn list_symptoms(&self, own_index: NodeIndex) -> Symptoms {
        let log_lag = self.log_lags.get(&own_index).copied().unwrap_or_default();
        let peer_round_trip = self.peer_round_trips.find_delay(PEER_SAMPLE_COUNT - 1);
        [
            (Impairment::Cpu, self.timer_delays.find_delay(2), MIN_LOCAL_DELAY),
            (Impairment::Disk, log_lag, MIN_LOG_LAG * 2 / 3),
            (Impairment::SiblingLinks, self.sibling_round_trips.find_delay(2), MIN_LOCAL_DELAY),
            (Impairment::PeerLinks, peer_round_trip, MIN_PEER_ROUND_TRIP),
        ]
        .into_iter()
        .filter_map(|(impairment, delay, limit)| (delay >= limit).then_some((impairment, delay)))
        .collect()
    }
}
