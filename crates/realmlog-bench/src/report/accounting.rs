//! Turns the observer's records into latencies, rates and recovery times.

use super::LoadResult;
use crate::clock::get_time;
use crate::driver::{Driver, FailedEvent, RevocationSample, Tally};
use crate::model::schedule::{Schedule, ScheduledFault};
use crate::model::{Micros, Model};
use crate::observer::{
    EventClass, RealmLog, RealmMembership, ReceiptRecord, SharedStreamLog, StreamLog, ViolationKind,
};
use crate::workload::FaultKind;

/// A leader crash is assumed to have taken effect this long after its scheduled time.
const CRASH_MARGIN: Micros = 100_000;
/// The loss of several nodes is assumed to have taken effect this long after its scheduled time.
const MAJORITY_LOSS_MARGIN: Micros = 1_000_000;

impl LoadResult {
    /// Accounts for the driver's organizations in the run that began at `start_time`.
    /// Call [`Observer::check_logs`](crate::observer::Observer::check_logs) first.
    pub fn compute(
        driver: &Driver,
        schedule: &Schedule,
        tally: Tally,
        streams: &[SharedStreamLog],
        start_time: Micros,
    ) -> Self {
        let model = &*driver.model;
        let result = Self {
            organization_count: driver.local_organizations.len(),
            subscription_count: streams.len(),
            violations: driver.observer.get_violations(),
            ..Self::default()
        };
        let mut accounting =
            Accounting { model, schedule, start_time, end_time: get_time() - start_time, result };
        let join_realms: Vec<_> = schedule
            .list_faults(FaultKind::ServerJoin)
            .map(|fault| driver.get_realm(fault.realm).id)
            .collect();
        for (realm, log) in driver.observer.list_realm_logs() {
            let log = log.lock();
            let Some(RealmMembership { station, organizations }) = &log.membership else {
                continue;
            };
            accounting.add_commits(&log, *station, join_realms.contains(&realm));
            accounting.add_station_faults(&log, *station);
            for &receiver in organizations
                .iter()
                .filter(|receiver| *receiver != station && driver.is_local(**receiver))
            {
                match schedule
                    .faults
                    .iter()
                    .find(|fault| fault.joining_organizations.contains(&receiver))
                {
                    Some(fault) => accounting.add_join(&log, fault, receiver),
                    None => accounting.add_deliveries(&log, *station, receiver),
                }
            }
        }
        for stream in streams.iter().map(|stream| stream.lock()) {
            accounting.add_stream(&driver.observer.get_realm_log(stream.realm).lock(), &stream);
        }
        accounting.add_tally(tally);
        accounting.result
    }
}

/// All times except `start_time` are relative to `start_time`.
struct Accounting<'a> {
    model: &'a Model,
    schedule: &'a Schedule,
    start_time: Micros,
    /// What has not arrived by now counts as arriving at this time.
    end_time: Micros,
    result: LoadResult,
}

impl Accounting<'_> {
    /// Lists the receipts of events that were scheduled during the run, each with its scheduled time.
    fn list_receipts<'a>(
        &self,
        log: &'a RealmLog,
    ) -> impl Iterator<Item = (&'a ReceiptRecord, Micros)> + use<'a> {
        let start_time = self.start_time;
        log.receipts.iter().filter_map(move |receipt| {
            Some((receipt, receipt.scheduled_time.checked_sub(start_time)?))
        })
    }

    /// Like [`Self::list_receipts`], but only those that this part received, also with that time.
    fn list_own_receipts<'a>(
        &self,
        log: &'a RealmLog,
    ) -> impl Iterator<Item = (&'a ReceiptRecord, Micros, Micros)> + use<'a> {
        let start_time = self.start_time;
        self.list_receipts(log).filter_map(move |(receipt, time)| {
            Some((receipt, time, receipt.answer_time?.get().saturating_sub(start_time)))
        })
    }

    /// Returns the latency on `path` that counts toward a limit, if any. A fault exempts only the
    /// time after its start, so what was in flight then counts with the time until that start.
    fn measure_latency(&self, path: &[usize], start: Micros, end: Micros) -> Option<Micros> {
        let find_exclusion = |index: &usize| self.schedule.find_exclusion(*index, start, end);
        let latency = match path.iter().filter_map(find_exclusion).min() {
            Some(fault_start) => fault_start.checked_sub(start).filter(|latency| *latency > 0)?,
            None => end.saturating_sub(start),
        };
        self.schedule.measurement.contains(&start).then_some(latency)
    }

    /// Like [`Self::measure_latency`], but `None` during bursts.
    fn measure_steady_latency(&self, path: &[usize], start: Micros, end: Micros) -> Option<Micros> {
        self.measure_latency(path, start, end).filter(|_| !self.schedule.is_in_burst(start))
    }

    /// Makes `time` relative to the start of the run. `None` is the end of the run.
    fn get_run_time(&self, time: Option<Micros>) -> Micros {
        time.map_or(self.end_time, |time| time.saturating_sub(self.start_time))
    }

    fn add_commits(&mut self, log: &RealmLog, station: usize, is_join_target: bool) {
        for (receipt, scheduled_time, answer_time) in
            self.list_own_receipts(log).filter(|(receipt, ..)| has_latency_limit(receipt))
        {
            let path = [receipt.organization.into(), station];
            self.result.valid_commit_count += 1;
            self.result.event_count += u64::from(
                receipt.class == EventClass::Content
                    && self.schedule.measurement.contains(&answer_time),
            );
            self.add_catch_up(&path, scheduled_time, answer_time);
            self.result
                .commit_series
                .record(scheduled_time, answer_time.saturating_sub(scheduled_time));
            let Some(latency) = self.measure_latency(&path, scheduled_time, answer_time) else {
                continue;
            };
            self.result.healthy_commit_series.record(scheduled_time, latency);
            if !self.schedule.is_in_burst(scheduled_time) {
                self.result.commit_latencies.record(latency);
                let limit_ms = self.model.workload.scale.limits.commit_p99_ms;
                self.result.count_if_late(&path, latency, limit_ms);
            }
            if is_join_target {
                self.result.join_commit_series.record(scheduled_time, latency);
            }
        }
    }

    /// An event that never committed counts with the time until the end of the drain, whatever
    /// fault began after it was scheduled.
    fn add_failure(&mut self, failure: &FailedEvent) {
        *self.result.failure_counts.entry(failure.code.to_string()).or_default() += 1;
        let (path, scheduled_time) = (
            [failure.organization, failure.station],
            self.get_run_time(Some(failure.scheduled_time)),
        );
        let latency = self.schedule.drain_end.saturating_sub(scheduled_time);
        self.result.commit_series.record(scheduled_time, latency);
        if self.measure_latency(&path, scheduled_time, scheduled_time).is_some() {
            match self.schedule.is_in_burst(scheduled_time) {
                true => self.result.burst_delivery_latencies.record(latency),
                false => self.result.commit_latencies.record(latency),
            }
        }
        // The client still held this event when the drain ended.
        if failure.code.is_retryable() {
            self.add_catch_up(&path, scheduled_time, self.schedule.drain_end);
        }
    }

    fn add_deliveries(&mut self, log: &RealmLog, station: usize, receiver: usize) {
        let apply_times = log.get_apply_times(receiver);
        let mut latencies =
            self.result.delivery_latencies_by_receiver.remove(&receiver).unwrap_or_default();
        for (receipt, scheduled_time) in self.list_receipts(log) {
            let (number, path) =
                (receipt.commit_number as usize, [receipt.organization.into(), station, receiver]);
            let apply_time = self.get_run_time(apply_times.get(number).copied());
            self.result.delivery_count +=
                u64::from(self.schedule.measurement.contains(&apply_time));
            self.add_catch_up(&path, scheduled_time, apply_time);
            if !has_latency_limit(receipt) {
                continue;
            }
            self.result
                .delivery_series
                .record(scheduled_time, apply_time.saturating_sub(scheduled_time));
            let Some(latency) = self.measure_latency(&path, scheduled_time, apply_time) else {
                continue;
            };
            self.result.healthy_delivery_series.record(scheduled_time, latency);
            let limits = &self.model.workload.scale.limits;
            let (histogram, limit_ms) = match self.schedule.is_in_burst(scheduled_time) {
                true => (&mut self.result.burst_delivery_latencies, limits.burst_delivery_p99_ms),
                false => (&mut latencies, limits.delivery_p99_ms),
            };
            histogram.record(latency);
            self.result.count_if_late(&path, latency, limit_ms);
        }
        self.result.delivery_latencies_by_receiver.insert(receiver, latencies);
    }

    /// Measures a subscription like deliveries, so one at the realm's station does not count.
    fn add_stream(&mut self, log: &RealmLog, stream: &StreamLog) {
        let (receiver, station) =
            (stream.organization, log.membership.as_ref().map(|membership| membership.station));
        let Some(station) = station.filter(|station| *station != receiver) else { return };
        let apply_times = log.get_apply_times(receiver);
        for (receipt, scheduled_time) in self.list_receipts(log) {
            if !has_latency_limit(receipt) || !stream.is_expected(receipt) {
                continue;
            }
            let path = [receipt.organization.into(), station, receiver];
            let measure =
                |time| self.measure_steady_latency(&path, scheduled_time, self.get_run_time(time));
            let apply_time = apply_times.get(receipt.commit_number as usize).copied();
            if let Some((arrival, delivery)) =
                measure(stream.find_arrival_time(receipt)).zip(measure(apply_time))
            {
                self.result.subscriber_latencies.record(arrival);
                self.result.subscribed_delivery_latencies.record(delivery);
            }
        }
    }

    /// Catch-up lasts until every event that was scheduled before a fault ended has been delivered on
    /// the paths through it. If several faults delayed a delivery, the time runs from the first end,
    /// and pauses while another one impairs a whole organization of the path.
    fn add_catch_up(&mut self, path: &[usize], scheduled_time: Micros, apply_time: Micros) {
        let is_on_path = |fault: &ScheduledFault| {
            fault.is_outage() && path.iter().any(|index| fault.organizations.contains(index))
        };
        let has_delayed = |fault: &&ScheduledFault| {
            fault.interval.start < apply_time
                && scheduled_time < fault.interval.end
                && is_on_path(fault)
        };
        let faults = self.schedule.faults.iter().filter(has_delayed);
        let Some(first_end) = faults.map(|fault| fault.interval.end).min() else { return };
        let pauses = self.schedule.faults.iter().filter(|fault| {
            is_on_path(fault) && !fault.kind.is_leader_fault() && fault.kind != FaultKind::NodeLoss
        });
        let (mut time, mut duration) = (first_end, 0);
        while time < apply_time {
            let later_pauses = pauses.clone().filter(|fault| time < fault.interval.end);
            let next_pause = later_pauses.map(|fault| &fault.interval).min_by_key(|it| it.start);
            let pause = next_pause.cloned().unwrap_or(apply_time..apply_time);
            duration += pause.start.min(apply_time).saturating_sub(time);
            time = pause.end;
        }
        self.result.record_catch_up(path, duration);
    }

    /// Times the failovers of `station`, and checks that it committed nothing while it had no majority.
    fn add_station_faults(&mut self, log: &RealmLog, station: usize) {
        use FaultKind::*;
        for (index, fault) in self.schedule.faults.iter().enumerate() {
            let Some(position) =
                fault.organizations.iter().position(|organization| *organization == station)
            else {
                continue;
            };
            let times = self
                .list_own_receipts(log)
                .map(|(_, scheduled_time, answer_time)| (scheduled_time, answer_time));
            let is_majority = fault.node_counts[position] * 2
                >= self.model.workload.common.topology.nodes_per_organization;
            match fault.kind {
                LeaderCrash | LeaderFreeze => {
                    let times =
                        times.filter(|times| times.0 >= fault.interval.start + CRASH_MARGIN);
                    if let Some(earliest) =
                        times.reduce(|left, right| (left.0.min(right.0), left.1.min(right.1)))
                    {
                        self.result.record_event_after_crash(
                            &format!("{index}.{station}"),
                            (earliest.0 - CRASH_MARGIN, earliest.1),
                        );
                    }
                }
                OrganizationRestart | StationMajorityLoss | PowerLoss if is_majority => {
                    let count = times
                        .filter(|times| {
                            times.0 >= fault.interval.start + MAJORITY_LOSS_MARGIN
                                && times.1 < fault.interval.end
                        })
                        .count();
                    let describe = || {
                        format!(
                            "organization {station} committed {count} events while most of its nodes were down"
                        )
                    };
                    self.result.violations.record(
                        ViolationKind::CommitsWithoutMajority,
                        count as u64,
                        describe,
                    );
                }
                _ => {}
            }
        }
    }

    /// A joiner is current once it has applied the commit that added it and is less than `delivery_p99_ms` behind.
    fn add_join(&mut self, log: &RealmLog, fault: &ScheduledFault, joiner: usize) {
        let (join_time, max_lag) = (
            self.start_time + fault.interval.start,
            (self.model.workload.scale.limits.delivery_p99_ms * 1000.0) as Micros,
        );
        let is_current = |&(number, apply_time): &(usize, &Micros)| {
            log.commits[number].time >= join_time
                && log
                    .commits
                    .get(number + 1)
                    .is_none_or(|next| next.time.saturating_add(max_lag) >= *apply_time)
        };
        let current = log
            .replicas
            .get(&joiner)
            .and_then(|replicas| replicas.apply_times.iter().enumerate().find(is_current));
        self.result
            .join_durations
            .push(current.map(|(_, apply_time)| apply_time.saturating_sub(join_time)));
    }

    fn add_tally(&mut self, tally: Tally) {
        tally.failed_events.iter().for_each(|failure| self.add_failure(failure));
        let latencies: Vec<_> =
            tally.revocations.iter().filter_map(|sample| self.measure_revocation(sample)).collect();
        latencies
            .into_iter()
            .for_each(|latency| self.result.revocation_commit_latencies.record(latency));
        self.result.revocation_enforcement = tally
            .revoked_key_commits
            .iter()
            .filter_map(|sample| self.measure_revocation(sample))
            .max()
            .unwrap_or(0);
        self.result.operation_counts = tally.operation_counts;
        self.result.retry_count = tally.retry_count;
        self.result.unanswered_backlog_count = tally.unanswered_backlog_count;
        self.result.unresolved_event_count = tally.unresolved_count;
        self.result.max_dispatch_delay = tally.max_dispatch_delay;
    }

    fn measure_revocation(&self, sample: &RevocationSample) -> Option<Micros> {
        let (submit_time, commit_time) = (
            sample.submit_time.checked_sub(self.start_time)?,
            sample.commit_time.checked_sub(self.start_time)?,
        );
        self.measure_latency(&[sample.organization, sample.station], submit_time, commit_time)
    }
}

fn has_latency_limit(receipt: &ReceiptRecord) -> bool {
    matches!(receipt.class, EventClass::Content | EventClass::Administration)
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU64;

    use realmlog_protocol::ErrorCode;

    use super::*;
    use crate::model::create_test_model;

    fn create_accounting(model: &Model) -> Accounting<'_> {
        Accounting {
            model,
            schedule: &model.schedule,
            start_time: 0,
            end_time: 30_000_000,
            result: LoadResult::default(),
        }
    }

    /// In the test model the measurement is from 3 to 23 s, a burst from 8 to 11 s, and the leader of
    /// organization 0 is down from 15 to 19 s. Each event is (scheduled, answered, applied) in milliseconds.
    fn account_for_events(
        station: usize,
        events: &[(Micros, Micros, Option<Micros>)],
    ) -> LoadResult {
        let (model, mut log) = (create_test_model(|_| ()), RealmLog::default());
        for (commit_number, &(scheduled_ms, answer_ms, apply_ms)) in (0..).zip(events) {
            log.receipts.push(ReceiptRecord {
                commit_number,
                entry_index: 0,
                organization: 1,
                event_id_prefix: 0,
                circle_id_prefix: 0,
                class: EventClass::Content,
                scheduled_time: scheduled_ms * 1000,
                answer_time: NonZeroU64::new(answer_ms * 1000),
            });
            apply_ms.inspect(|apply_ms| {
                log.record_progress(2, 0, u64::from(commit_number) + 1, apply_ms * 1000)
            });
        }
        let mut accounting = create_accounting(&model);
        accounting.add_commits(&log, station, false);
        accounting.add_station_faults(&log, station);
        accounting.add_deliveries(&log, station, 2);
        accounting.result
    }

    #[test]
    fn warmup_and_bursts_are_kept_out_of_the_steady_latencies() {
        let result = account_for_events(
            3,
            &[(1000, 1900, Some(1900)), (4000, 4050, Some(4100)), (9000, 9300, Some(9400))],
        );
        assert_eq!(
            (result.event_count, result.delivery_count, result.commit_latencies.get_count()),
            (2, 2, 1)
        );
        assert_eq!(result.commit_latencies.get_quantile_ms(1.0).round(), 50.0);
        assert_eq!(result.delivery_latencies_by_receiver[&2].get_quantile_ms(1.0).round(), 100.0);
        assert_eq!(result.burst_delivery_latencies.get_count(), 1);
    }

    #[test]
    fn missing_delivery_counts_with_the_time_until_the_end() {
        let result = account_for_events(3, &[(20_000, 20_050, None)]);
        assert_eq!(result.delivery_count, 0);
        assert!(result.delivery_latencies_by_receiver[&2].get_quantile_ms(1.0) >= 10_000.0);
    }

    #[test]
    fn crash_exempts_only_the_time_after_its_start() {
        let result = account_for_events(0, &[(5000, 16_000, None)]);
        for latencies in [&result.commit_latencies, &result.delivery_latencies_by_receiver[&2]] {
            assert!((10_000.0..10_100.0).contains(&latencies.get_quantile_ms(0.99)));
        }
    }

    #[test]
    fn event_that_fails_before_a_crash_counts_until_the_end_of_the_drain() {
        let model = create_test_model(|_| ());
        let account_for_failure = |scheduled_time, code| {
            let mut accounting = create_accounting(&model);
            accounting.add_failure(&FailedEvent {
                scheduled_time,
                organization: 1,
                station: 0,
                code,
            });
            accounting.result
        };
        let refused = account_for_failure(14_990_000, ErrorCode::NotRealmMember);
        assert!(refused.commit_latencies.get_quantile_ms(0.99) >= 15_010.0);
        assert_eq!(refused.catch_up_duration, 0);
        let unanswered = account_for_failure(15_500_000, ErrorCode::Timeout);
        assert_eq!(
            (unanswered.commit_latencies.get_count(), unanswered.catch_up_duration),
            (0, 11_000_000)
        );
        assert_eq!(
            account_for_failure(9_000_000, ErrorCode::Timeout).burst_delivery_latencies.get_count(),
            1
        );
    }

    #[test]
    fn crash_excludes_only_its_own_paths_and_is_timed() {
        let events = [(15_100, 16_200, Some(21_000))];
        assert_eq!(account_for_events(3, &events).commit_latencies.get_count(), 1);
        let result = account_for_events(0, &events);
        assert_eq!(result.commit_latencies.get_count(), 0);
        assert_eq!(result.first_events_after_crash["0.0"], (15_000_000, 16_200_000));
        assert_eq!((result.catch_up_duration, result.catch_up_path), (2_000_000, vec![1, 0, 2]));
    }

    #[test]
    fn overlapping_fault_does_not_restart_a_catch_up() {
        let measure_catch_up = |second_kind, second_interval| {
            let mut model = create_test_model(|_| ());
            let crash = model.schedule.faults[0].clone();
            model.schedule.faults = vec![
                ScheduledFault { kind: second_kind, interval: second_interval, ..crash.clone() },
                ScheduledFault { kind: FaultKind::Partition, interval: 2..10, ..crash },
            ];
            let mut accounting = create_accounting(&model);
            accounting.add_catch_up(&[1, 0], 5, 26);
            accounting.result.catch_up_duration
        };
        assert_eq!(measure_catch_up(FaultKind::SlowLeaderLinks, 14..18), 16);
        assert_eq!(measure_catch_up(FaultKind::PowerLoss, 14..18), 12);
        assert_eq!(measure_catch_up(FaultKind::PowerLoss, 8..18), 8);
        assert_eq!(measure_catch_up(FaultKind::PowerLoss, 20..40), 10);
        assert_eq!(measure_catch_up(FaultKind::PowerLoss, 30..40), 16);
    }

    #[test]
    fn late_events_count_against_their_path_unless_it_is_faulted() {
        let events = [(4000, 4050, Some(4100)), (15_100, 16_200, Some(21_000))];
        let (healthy, faulted) = (account_for_events(3, &events), account_for_events(0, &events));
        assert_eq!(healthy.late_counts, [(1, [2, 0, 0]), (2, [0, 0, 1]), (3, [0, 2, 0])].into());
        assert!(faulted.late_counts.is_empty());
        for (result, expected_count) in [(healthy, 2), (faulted, 1)] {
            for series in [result.healthy_commit_series, result.healthy_delivery_series] {
                assert_eq!(series.combine_intervals(0, 30_000_000).get_count(), expected_count);
            }
        }
    }
}
