//! The open-loop arrival process: when each event is due, in which realm and from which organization.
//!
//! Every realm is a gamma renewal process on its class's virtual clock, which a burst accelerates.
//! Each generator host runs the whole process and keeps its own share, so the traffic does not
//! depend on how it is divided among hosts.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::Arc;

use rand::RngExt;
use rand::seq::SliceRandom;
use rand_distr::{Distribution, Gamma};

use super::distribution::{SeededRng, Zipf, create_rng};
use super::schedule::BurstScope;
use super::{Micros, Model, seconds_to_micros};

/// Burst multipliers are constant within one time step.
const TIME_STEP: Micros = 100;
/// A smaller coefficient of variation is raised to this value, which gives practically constant gaps.
const MIN_COEFFICIENT_OF_VARIATION: f64 = 1e-3;

/// One scheduled operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    pub time: Micros,
    pub realm: usize,
    pub organization: usize,
    /// The seed of all further draws for this operation.
    pub seed: u64,
}

/// The endless arrival process of a model.
pub struct ArrivalProcess {
    model: Arc<Model>,
    classes: Vec<ClassProcess>,
    organization_ranks: Zipf,
    time: Micros,
    rank_epoch: u64,
}

impl ArrivalProcess {
    /// Creates the process at time 0.
    pub fn new(model: Arc<Model>) -> Self {
        let exponent = model.workload.common.traffic.organization_zipf_exponent;
        Self {
            classes: (0..model.topology.class_ranges.len())
                .map(|class| ClassProcess::new(&model, class))
                .collect(),
            organization_ranks: Zipf::new(exponent, model.topology.organizations.len()),
            time: 0,
            rank_epoch: 0,
            model,
        }
    }

    /// Calls `emit` for the arrivals of every whole time step that ends by `end`.
    pub fn advance_to(&mut self, end: Micros, mut emit: impl FnMut(Arrival)) {
        while self.time + TIME_STEP <= end {
            let rank_epoch = compute_rank_epoch(&self.model, self.time);
            if std::mem::replace(&mut self.rank_epoch, rank_epoch) != rank_epoch {
                self.classes.iter_mut().for_each(ClassProcess::shuffle_ranks);
            }
            for class in 0..self.classes.len() {
                self.advance_class(class, &mut emit);
            }
            self.time += TIME_STEP;
        }
    }

    /// Runs the class at the rate of the organization with the highest burst and thins the other organizations' arrivals.
    fn advance_class(&mut self, class: usize, emit: &mut impl FnMut(Arrival)) {
        let (bursts, time) = (&self.model.schedule.bursts, self.time);
        let get_multiplier = |scope: BurstScope| -> f64 {
            bursts
                .iter()
                .filter(|burst| burst.scope == scope)
                .map(|burst| burst.get_multiplier(time))
                .product()
        };
        let organization_bursts =
            bursts.iter().filter(|burst| matches!(burst.scope, BurstScope::Organization(_)));
        let peak_multiplier =
            organization_bursts.map(|burst| get_multiplier(burst.scope)).fold(1.0, f64::max);
        let speed = get_multiplier(BurstScope::All)
            * get_multiplier(BurstScope::Class(class))
            * peak_multiplier;
        let process = &mut self.classes[class];
        let step_start_ns = process.virtual_time_ns;
        process.virtual_time_ns += (speed * TIME_STEP as f64 * 1000.0) as u64;
        while let Some((due_ns, realm)) = process.pop_arrival() {
            let participants = &self.model.topology.realms[realm].participants;
            let organization = participants
                [self.organization_ranks.sample(participants.len(), &mut process.rng)]
            .organization;
            if process.rng.random::<f64>() * peak_multiplier
                < get_multiplier(BurstScope::Organization(organization))
            {
                let offset = (due_ns - step_start_ns) as f64 / speed / 1000.0;
                emit(Arrival {
                    time: time + offset as Micros,
                    realm,
                    organization,
                    seed: process.rng.random(),
                });
            }
        }
    }
}

/// Returns how many times realm and signer ranks have been redrawn by `time`.
pub fn compute_rank_epoch(model: &Model, time: Micros) -> u64 {
    time.checked_div(seconds_to_micros(model.workload.common.traffic.rank_shuffle_interval_seconds))
        .unwrap_or(0)
}

/// Returns how many operations each participant of `realm` contributes to the realm's history.
pub fn count_history_arrivals(model: &Model, realm: usize) -> Vec<usize> {
    let plan = &model.topology.realms[realm];
    let mut rng = create_rng(model.workload.common.seed, "history", realm);
    let ranks = Zipf::new(
        model.workload.common.traffic.organization_zipf_exponent,
        plan.participants.len(),
    );
    let total =
        plan.history_event_count as f64 * model.operations.arrivals_per_event + rng.random::<f64>();
    let mut counts = vec![0; plan.participants.len()];
    (0..total as usize).for_each(|_| counts[ranks.sample(usize::MAX, &mut rng)] += 1);
    counts
}

/// Lists the realms by their arrivals during the measurement, the busiest first.
pub fn rank_realms_by_arrivals(model: &Arc<Model>) -> Vec<usize> {
    let (measurement, mut counts) =
        (&model.schedule.measurement, vec![0_u64; model.topology.realms.len()]);
    ArrivalProcess::new(model.clone()).advance_to(measurement.end, |arrival| {
        counts[arrival.realm] += u64::from(measurement.contains(&arrival.time))
    });
    let mut realms = Vec::from_iter(0..counts.len());
    realms.sort_by_key(|realm| Reverse(counts[*realm]));
    realms
}

struct ClassProcess {
    realms: Range<usize>,
    /// The mean gap of each realm of the class under the current ranks.
    mean_gaps_ns: Vec<f64>,
    /// The virtual time of each realm's next arrival, with the realm's index in the class.
    next_arrivals: BinaryHeap<Reverse<(u64, usize)>>,
    virtual_time_ns: u64,
    /// Gaps with mean 1.
    gaps: Gamma<f64>,
    /// The gap that contains a given instant. A uniform fraction of it starts a realm in its steady state.
    length_biased_gaps: Gamma<f64>,
    rng: SeededRng,
}

impl ClassProcess {
    fn new(model: &Model, class: usize) -> Self {
        let (scale, traffic) = (&model.workload.scale, &model.workload.common.traffic);
        let realms = model.topology.class_ranges[class].clone();
        let rate = scale.events_per_second
            * scale.realm_classes[class].traffic_fraction
            * model.operations.arrivals_per_event;
        let ranks = Zipf::new(traffic.realm_zipf_exponent, realms.len());
        let variance =
            traffic.interarrival_coefficient_of_variation.max(MIN_COEFFICIENT_OF_VARIATION).powi(2);
        let create_gamma =
            |shape: f64| Gamma::new(shape, variance).expect("shape and scale are positive");
        let mut process = Self {
            mean_gaps_ns: (0..realms.len())
                .map(|rank| 1e9 / (rate * ranks.get_probability(rank, realms.len())))
                .collect(),
            realms,
            next_arrivals: BinaryHeap::new(),
            virtual_time_ns: 0,
            gaps: create_gamma(1.0 / variance),
            length_biased_gaps: create_gamma(1.0 / variance + 1.0),
            rng: create_rng(model.workload.common.seed, "arrivals", class),
        };
        process.shuffle_ranks();
        process
    }

    fn shuffle_ranks(&mut self) {
        self.mean_gaps_ns.shuffle(&mut self.rng);
        self.next_arrivals.clear();
        for (index, mean_gap_ns) in
            self.mean_gaps_ns.iter().enumerate().filter(|(_, gap)| gap.is_finite())
        {
            let delay_ns = mean_gap_ns
                * self.length_biased_gaps.sample(&mut self.rng)
                * self.rng.random::<f64>();
            self.next_arrivals
                .push(Reverse((self.virtual_time_ns.saturating_add(delay_ns as u64), index)));
        }
    }

    /// Returns the virtual time and realm of the next arrival that is due, and schedules its successor.
    fn pop_arrival(&mut self) -> Option<(u64, usize)> {
        let mut next =
            self.next_arrivals.peek_mut().filter(|next| next.0.0 < self.virtual_time_ns)?;
        let Reverse((due_ns, index)) = *next;
        let gap_ns = self.mean_gaps_ns[index] * self.gaps.sample(&mut self.rng);
        *next = Reverse((due_ns.saturating_add(gap_ns as u64), index));
        Some((due_ns, self.realms.start + index))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::create_test_model;
    use crate::workload::{Burst, Target};

    fn collect_arrivals(model: &Arc<Model>, end: Micros, step: Micros) -> Vec<Arrival> {
        let (mut process, mut arrivals) = (ArrivalProcess::new(model.clone()), Vec::new());
        for time in (0..end).step_by(step as usize).chain([end]) {
            process.advance_to(time, |arrival| arrivals.push(arrival));
        }
        arrivals
    }

    fn assert_near(actual: f64, expected: f64, tolerance: f64) {
        assert!(
            (actual / expected - 1.0).abs() < tolerance,
            "actual {actual}, expected {expected}"
        );
    }

    #[test]
    fn arrivals_have_the_configured_rate_for_any_polling_interval() {
        let model = Arc::new(create_test_model(|workload| {
            workload.common.traffic.rank_shuffle_interval_seconds = 0.25
        }));
        let arrivals = collect_arrivals(&model, 2_000_000, 1000);
        assert_near(arrivals.len() as f64, 100_000.0 * 1.0192, 0.02);
        assert!(arrivals == collect_arrivals(&model, 2_000_000, 7777));
    }

    #[test]
    fn gaps_of_one_realm_have_the_configured_variation() {
        let model = Arc::new(create_test_model(|workload| workload.scale.bursts.clear()));
        let arrivals = collect_arrivals(&model, 14_000_000, 1_000_000);
        let times: Vec<_> = arrivals
            .iter()
            .filter(|arrival| arrival.realm == 1999)
            .map(|arrival| arrival.time)
            .collect();
        let gaps: Vec<f64> = times.windows(2).map(|pair| (pair[1] - pair[0]) as f64).collect();
        let mean = gaps.iter().sum::<f64>() / gaps.len() as f64;
        let variance = gaps.iter().map(|gap| (gap - mean).powi(2)).sum::<f64>() / gaps.len() as f64;
        assert_near(variance.sqrt() / mean, 1.4, 0.08);
    }

    #[test]
    fn burst_multiplies_only_its_target() {
        type Filter = fn(&Arrival) -> bool;
        let cases: [(Target, Filter); 2] = [
            (Target::OrganizationRank(1), |arrival| arrival.organization == 0),
            (Target::Class("internal".into()), |arrival| arrival.realm < 400),
        ];
        for (target, is_target) in cases {
            let burst = Burst {
                at_seconds: 0.0,
                ramp_seconds: 0.0,
                duration_seconds: 3.0,
                rate_multiplier: 3.0,
                target,
            };
            let model = Arc::new(create_test_model(|workload| workload.scale.bursts = vec![burst]));
            let mut counts = [[0.0; 2]; 2];
            for arrival in collect_arrivals(&model, 6_000_000, 1_000_000) {
                counts[usize::from(is_target(&arrival))][usize::from(arrival.time >= 3_000_000)] +=
                    1.0;
            }
            assert_near(counts[1][1] / counts[1][0], 3.0, 0.05);
            assert_near(counts[0][1] / counts[0][0], 1.0, 0.05);
        }
    }
}
