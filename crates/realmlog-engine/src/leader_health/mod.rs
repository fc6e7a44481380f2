//! Decides when a leader that is slow or cut off hands over to a sibling.
//!
//! A leader with traffic takes a few cheap measurements each second. If they show a symptom, all
//! nodes of the station measure the same things at the same time: a *survey*. Two consecutive surveys
//! must find a healthier sibling. A node that has handed over is no candidate for a time that doubles,
//! which bounds the handovers that any wrong verdict causes. See `journal/sick-leaders.md`.

mod survey;
mod symptoms;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

pub use self::survey::Report;
use self::survey::{Survey, Verdict};
use self::symptoms::{Measurements, Symptoms};

/// A node's slot in its organization.
pub type NodeIndex = u16;

/// The round trip to report for a probe that fails or takes longer.
pub const PROBE_TIMEOUT: Duration = Duration::from_millis(450);
/// No multiple of a usual period of a CPU quota.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(237);
/// A new leader is still connecting to its peers.
const STARTUP_DURATION: Duration = Duration::from_secs(1);
/// Probes and surveys continue for this long after the last traffic.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// Keepalives and probes carry less in one sample.
const MIN_PEER_TRAFFIC_BYTES: u64 = 256;
/// A survey repeats the leader's traffic at its siblings. A leader that carries more bytes per second
/// than this counts as busy, not as slow.
const MAX_REPEATED_LOAD: u64 = 4 << 20;
/// The samples over which the usual load is averaged: about 15 s.
const USUAL_LOAD_SAMPLE_COUNT: u64 = 64;
const MIN_SURVEY_PAUSE: Duration = Duration::from_millis(250);
const MAX_SURVEY_PAUSE: Duration = Duration::from_secs(64);
/// Replaces [`MAX_SURVEY_PAUSE`] while a verdict stands or other organizations do not answer.
const MAX_URGENT_SURVEY_PAUSE: Duration = Duration::from_secs(4);
const MIN_EXCLUSION: Duration = Duration::from_secs(30);
const MAX_EXCLUSION: Duration = Duration::from_secs(16 * 60);

/// In which respect a node is worse than a sibling.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Impairment {
    Cpu,
    Disk,
    SiblingLinks,
    PeerLinks,
}

/// The state of the log and of the links to other organizations.
#[derive(Clone, Debug, Default)]
pub struct Sample {
    pub last_log_index: u64,
    /// Each voter, and the last index on its disk. A follower gives its own last index for all.
    pub durable_indexes: Vec<(NodeIndex, u64)>,
    /// All bytes that have been sent and received on organization links.
    pub peer_bytes: [u64; 2],
    /// Whether an organization link is down or has unsent frames.
    pub has_waiting_peer_link: bool,
}

#[derive(Clone, Debug)]
pub enum Input {
    RoleChanged {
        is_leader: bool,
    },
    /// The time of [`LeaderHealth::poll_timeout`] has come.
    Sampled(Sample),
    SiblingProbed(Duration),
    PeerProbed(Duration),
    SurveyEnded(BTreeMap<NodeIndex, Report>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Measure the round trip to the next sibling in turn.
    ProbeSibling,
    /// Measure the round trip on the next organization link in turn, if there is one.
    ProbePeer,
    StartSurvey(SurveyPlan),
    HandOver {
        impairment: Impairment,
        successors: Vec<NodeIndex>,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SurveyPlan {
    /// Whether the nodes also probe *witnesses*, which are nodes of other organizations.
    pub has_witnesses: bool,
    /// The bytes per second that each sibling exchanges with the witnesses meanwhile.
    pub load: u64,
    /// Whether each sibling meanwhile uses more CPU time than the leader did in the previous survey.
    pub has_cpu_load: bool,
}

/// What operators and siblings learn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Condition {
    /// A confirmed impairment that still slows this node's clients.
    pub impairment: Option<Impairment>,
    pub last_handover: Option<Handover>,
    pub handover_count: u64,
    pub survey_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Handover {
    pub impairment: Impairment,
    pub time: Instant,
    /// For how long the node is no candidate.
    pub exclusion: Duration,
}

impl Condition {
    /// Returns the handover that still keeps this node from being a candidate.
    pub fn get_recent_handover(&self, now: Instant) -> Option<Handover> {
        self.last_handover.filter(|handover| now < handover.time + handover.exclusion)
    }
}

enum Phase {
    /// The next survey starts at `due_at`, or once a symptom is new or twice as bad.
    Watching {
        due_at: Instant,
    },
    Surveying,
    Confirming(Verdict),
}

pub struct LeaderHealth {
    own_index: NodeIndex,
    is_leader: bool,
    next_sample_at: Instant,
    measurements: Measurements,
    last_traffic_at: Option<Instant>,
    /// The time and byte counts of the previous sample.
    peer_bytes: Option<(Instant, [u64; 2])>,
    /// A moving average of the bytes per second in the busier direction.
    peer_load: u64,
    /// A slow average of `peer_load`.
    usual_peer_load: u64,
    phase: Phase,
    survey_pause: Duration,
    /// The latest delay of each symptom that a recent survey has examined.
    surveyed_symptoms: Symptoms,
    condition: Condition,
    actions: VecDeque<Action>,
}

impl LeaderHealth {
    pub fn new(own_index: NodeIndex, now: Instant) -> Self {
        Self {
            own_index,
            is_leader: false,
            next_sample_at: now + STARTUP_DURATION,
            measurements: Measurements::default(),
            last_traffic_at: None,
            peer_bytes: None,
            peer_load: 0,
            usual_peer_load: 0,
            phase: Phase::Watching { due_at: now },
            surveyed_symptoms: Symptoms::new(),
            survey_pause: MIN_SURVEY_PAUSE,
            condition: Condition::default(),
            actions: VecDeque::new(),
        }
    }

    pub fn handle_input(&mut self, input: Input, now: Instant) {
        match input {
            Input::RoleChanged { is_leader } => self.change_role(is_leader, now),
            Input::Sampled(sample) => self.handle_sample(&sample, now),
            Input::SiblingProbed(time) => self.measurements.sibling_round_trips.record_delay(time),
            Input::PeerProbed(time) => self.measurements.peer_round_trips.record_delay(time),
            Input::SurveyEnded(reports) => self.judge_survey(&reports, now),
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Returns when the next [`Input::Sampled`] is due. A healthy follower measures nothing.
    pub fn poll_timeout(&self) -> Option<Instant> {
        (self.is_leader || self.condition.impairment.is_some()).then_some(self.next_sample_at)
    }

    pub fn get_condition(&self) -> Condition {
        self.condition
    }

    fn change_role(&mut self, is_leader: bool, now: Instant) {
        if is_leader == self.is_leader {
            return;
        }
        *self = Self { is_leader, condition: self.condition, ..Self::new(self.own_index, now) };
        // A follower's clients wait neither for its log nor for its links to other organizations.
        self.condition
            .impairment
            .take_if(|it| matches!(it, Impairment::Disk | Impairment::PeerLinks));
    }

    fn handle_sample(&mut self, sample: &Sample, now: Instant) {
        self.measurements.timer_delays.record_delay(now - self.next_sample_at);
        self.next_sample_at = now + SAMPLE_INTERVAL;
        let has_log_grown =
            self.measurements.record_log(sample.last_log_index, &sample.durable_indexes, now);
        let has_peer_traffic = self.update_peer_load(sample.peer_bytes, now);
        if has_log_grown || has_peer_traffic || sample.has_waiting_peer_link {
            self.last_traffic_at = Some(now);
        }
        if self.is_leader && (self.has_traffic(now) || self.condition.impairment.is_some()) {
            self.actions.extend([Action::ProbeSibling, Action::ProbePeer]);
        }
        self.review_symptoms(now);
    }

    /// Returns whether the organization links have carried more than keepalives and probes.
    fn update_peer_load(&mut self, totals: [u64; 2], now: Instant) -> bool {
        let Some((time, previous)) = self.peer_bytes.replace((now, totals)) else { return false };
        let byte_count = (totals[0] - previous[0]).max(totals[1] - previous[1]);
        let load = byte_count as f64 / (now - time).max(SAMPLE_INTERVAL).as_secs_f64();
        self.peer_load = (self.peer_load + load as u64) / 2;
        self.usual_peer_load = ((USUAL_LOAD_SAMPLE_COUNT - 1) * self.usual_peer_load
            + self.peer_load)
            / USUAL_LOAD_SAMPLE_COUNT;
        byte_count >= MIN_PEER_TRAFFIC_BYTES
    }

    /// Returns whether a heavy load has recently risen by half, as with a burst or a backlog. It fills
    /// the leader's cores and links, and would fill those of a successor. A fault lowers the load.
    fn has_load_surge(&self) -> bool {
        self.peer_load > MAX_REPEATED_LOAD.max(self.usual_peer_load * 3 / 2)
    }

    fn has_traffic(&self, now: Instant) -> bool {
        self.last_traffic_at.is_some_and(|time| now - time <= IDLE_TIMEOUT)
    }

    fn list_symptoms(&self) -> Symptoms {
        self.measurements.list_symptoms(self.own_index)
    }

    /// An impaired node repeats the survey until it finds nothing, even without traffic or leadership.
    fn review_symptoms(&mut self, now: Instant) {
        let Phase::Watching { due_at } = self.phase else { return };
        let symptoms = self.list_symptoms();
        let is_worse = symptoms.iter().any(|(impairment, delay)| {
            self.surveyed_symptoms
                .get(impairment)
                .is_none_or(|surveyed_delay| *delay >= 2 * *surveyed_delay)
        });
        let is_suspected = self.is_leader && self.has_traffic(now) && !symptoms.is_empty();
        let is_due = now >= due_at && (is_suspected || self.condition.impairment.is_some());
        if is_due || (is_suspected && is_worse) {
            let was_quiet = now >= due_at + IDLE_TIMEOUT;
            if was_quiet {
                self.surveyed_symptoms.clear();
            }
            if was_quiet || is_worse {
                self.survey_pause = MIN_SURVEY_PAUSE;
            }
            let has_witnesses = symptoms.contains_key(&Impairment::PeerLinks);
            self.surveyed_symptoms.extend(symptoms);
            self.start_survey(
                Phase::Surveying,
                SurveyPlan { has_witnesses, ..SurveyPlan::default() },
            );
        }
    }

    fn start_survey(&mut self, phase: Phase, plan: SurveyPlan) {
        self.phase = phase;
        self.condition.survey_count += 1;
        self.actions.push_back(Action::StartSurvey(plan));
    }

    fn judge_survey(&mut self, reports: &BTreeMap<NodeIndex, Report>, now: Instant) {
        let symptoms = self.list_symptoms();
        let is_leader_busy = self.peer_load > MAX_REPEATED_LOAD;
        let survey = Survey { reports, log_lags: &self.measurements.log_lags, is_leader_busy };
        // A leader that cannot dial out works as long as its peers dial it.
        let verdict =
            survey.judge_leader(self.own_index).filter(|verdict| match verdict.impairment {
                Impairment::PeerLinks => {
                    symptoms.contains_key(&Impairment::PeerLinks) && !is_leader_busy
                }
                Impairment::Cpu | Impairment::SiblingLinks => !self.has_load_surge(),
                Impairment::Disk => true,
            });
        match (&self.phase, verdict) {
            (Phase::Watching { .. }, _) => return,
            (Phase::Surveying, Some(verdict)) => {
                // The leader's own traffic may be what fills its uplink.
                let is_loaded = verdict.impairment == Impairment::PeerLinks;
                let load = if is_loaded { self.peer_load * 3 / 2 } else { 0 };
                // Likewise, its own work may exhaust a CPU quota that every node has.
                let has_cpu_load = verdict.impairment == Impairment::Cpu;
                let plan = SurveyPlan { has_witnesses: self.is_leader, load, has_cpu_load };
                return self.start_survey(Phase::Confirming(verdict), plan);
            }
            (Phase::Confirming(first), Some(mut verdict))
                if first.impairment == verdict.impairment =>
            {
                verdict.successors.retain(|node| first.successors.contains(node));
                self.condition.impairment = Some(verdict.impairment);
                self.hand_over(verdict, now);
            }
            _ => self.condition.impairment = None,
        }
        let is_urgent = self.condition.impairment.is_some()
            || self.surveyed_symptoms.get(&Impairment::PeerLinks) >= Some(&PROBE_TIMEOUT);
        let max_pause = if is_urgent { MAX_URGENT_SURVEY_PAUSE } else { MAX_SURVEY_PAUSE };
        self.survey_pause = (self.survey_pause * 2).min(max_pause);
        self.phase = Phase::Watching { due_at: now + self.survey_pause };
    }

    /// A node that is elected again, as when its successor dies, may hand over once more at once.
    fn hand_over(&mut self, Verdict { impairment, successors }: Verdict, now: Instant) {
        let previous = self.condition.last_handover;
        let previous = previous.filter(|it| now < it.time + it.exclusion + MAX_EXCLUSION);
        let is_too_early =
            previous.is_some_and(|it| now < it.time + (it.exclusion - MIN_EXCLUSION));
        if !self.is_leader || successors.is_empty() || is_too_early {
            return;
        }
        let exclusion = previous.map_or(MIN_EXCLUSION, |it| (it.exclusion * 2).min(MAX_EXCLUSION));
        self.condition.last_handover = Some(Handover { impairment, time: now, exclusion });
        self.condition.handover_count += 1;
        self.actions.push_back(Action::HandOver { impairment, successors });
    }
}
