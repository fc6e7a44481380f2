//! Turns the arrival process into requests, on schedule or as fast as the servers answer.

use std::sync::Arc;

use anyhow::Result;
use rand::RngExt;
use realmlog_client::MAX_REQUEST_BYTES;
use realmlog_protocol::ErrorCode;
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::arrival_queues::ArrivalQueues;
use super::content::ContentEvent;
use super::{Draw, FailedEvent, Generator, Worker};
use crate::clock::{get_time, sleep_precisely_until, sleep_until, to_instant};
use crate::model::distribution::{SeededRng, create_rng};
use crate::model::operations::Operation;
use crate::model::{Micros, seconds_to_micros};
use crate::workload::ChurnKind;

/// An open-loop worker delays further arrivals while it has this many requests in flight.
const MAX_OPEN_LOOP_REQUESTS: usize = 400_000;
/// The most events in one request, whatever the workload allows.
pub(super) const MAX_REQUEST_EVENTS: usize = 1024;
/// The most events that a worker signs before it reads responses again.
const MAX_EVENTS_PER_YIELD: usize = 128;
/// How much of the schedule a worker without a dispatch interval takes at a time.
const SCHEDULE_STEP: Micros = 10_000;

/// When arrivals are submitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pacing {
    /// At their scheduled times, whether or not earlier requests have been answered.
    OpenLoop,
    /// As fast as possible with this many requests in flight. Latency starts when an event is signed.
    ClosedLoop { request_count: usize },
}

/// How traffic is sent.
#[derive(Clone, Copy, Debug)]
pub struct TrafficOptions {
    pub pacing: Pacing,
    /// Puts this many events of any of an organization's signers in each request. `None` applies
    /// the workload's `max_events_per_submission` to each signer's simultaneous events.
    pub batch_size: Option<usize>,
    /// An open-loop worker sends what is due once per interval. The wait counts as latency. With
    /// 0, it sends each event at its scheduled time.
    pub dispatch_interval: Micros,
    /// Events that a closed-loop run signs before it starts, so that signing does not limit its rate.
    pub presigned_event_count: usize,
}

impl Default for TrafficOptions {
    fn default() -> Self {
        Self {
            pacing: Pacing::OpenLoop,
            batch_size: None,
            dispatch_interval: 1000,
            presigned_event_count: 0,
        }
    }
}

impl Generator {
    /// Signs about `event_count` content events, which the next closed-loop run sends first.
    pub async fn presign_events(&self, event_count: usize) -> Result<()> {
        let duration = seconds_to_micros(
            event_count as f64 / self.driver.model.workload.scale.events_per_second,
        );
        let arrivals = ArrivalQueues::new(self);
        let sign_events = |worker: Arc<Worker>| {
            let arrivals = arrivals.clone();
            async move {
                let sign_event = |mut draw: Draw| match worker
                    .driver
                    .model
                    .operations
                    .draw_operation(&mut draw.rng)
                {
                    Operation::Content(kind) => worker.driver.create_content_event(kind, &mut draw),
                    _ => None,
                };
                let draws = arrivals.take_draws(worker.index, duration, get_time());
                *worker.presigned_events.lock() =
                    draws.into_iter().filter_map(sign_event).collect();
                Ok(())
            }
        };
        self.run_per_worker(sign_events).await.map(drop)
    }

    /// Sends the workload's traffic from `start_time` until the time in `end_time`, which may be changed
    /// meanwhile. Then waits at most `drain_duration` for the remaining answers.
    pub async fn run_traffic(
        &self,
        options: TrafficOptions,
        start_time: Micros,
        end_time: watch::Receiver<Micros>,
        drain_duration: Micros,
    ) -> Result<()> {
        let arrivals = ArrivalQueues::new(self);
        let run_worker = |worker: Arc<Worker>| {
            let (arrivals, end_time) = (arrivals.clone(), end_time.clone());
            async move {
                let mut dispatcher = Dispatcher::new(worker.clone(), options.batch_size);
                let get_end_time = || *end_time.borrow();
                sleep_until(start_time).await;
                match options.pacing {
                    Pacing::OpenLoop => {
                        dispatcher
                            .run_open_loop(
                                &arrivals,
                                options.dispatch_interval,
                                start_time,
                                get_end_time,
                                drain_duration,
                            )
                            .await;
                    }
                    Pacing::ClosedLoop { request_count } => {
                        let request_count = (request_count as f64
                            * arrivals.compute_share(worker.index))
                        .ceil() as usize;
                        dispatcher.run_closed_loop(&arrivals, request_count, get_end_time).await;
                    }
                }
                dispatcher.drain_requests(get_end_time() + drain_duration).await;
                Ok(())
            }
        };
        self.run_per_worker(run_worker).await.map(drop)
    }
}

/// The requests that one worker has in flight.
pub(super) struct Dispatcher {
    worker: Arc<Worker>,
    batch_size: Option<usize>,
    /// Signed content events that are not yet in a request.
    unsent_events: Vec<ContentEvent>,
    requests: JoinSet<()>,
    dispatch_count: usize,
    rng: SeededRng,
}

impl Dispatcher {
    pub fn new(worker: Arc<Worker>, batch_size: Option<usize>) -> Self {
        let rng = create_rng(worker.driver.model.workload.common.seed, "duplicates", worker.index);
        Self {
            worker,
            batch_size,
            unsent_events: Vec::new(),
            requests: JoinSet::new(),
            dispatch_count: 0,
            rng,
        }
    }

    async fn run_open_loop(
        &mut self,
        arrivals: &ArrivalQueues,
        interval: Micros,
        start_time: Micros,
        get_end_time: impl Fn() -> Micros,
        drain_duration: Micros,
    ) {
        let (mut schedule_time, step) = (0, if interval == 0 { SCHEDULE_STEP } else { interval });
        while let Some(remaining @ 1..) = get_end_time().checked_sub(start_time + schedule_time) {
            schedule_time += step.min(remaining);
            let draws = arrivals.take_draws(self.worker.index, schedule_time, start_time);
            let (due_time, deadline) =
                (start_time + schedule_time, get_end_time().saturating_add(drain_duration));
            if interval > 0 && get_time() < due_time {
                sleep_until(due_time).await;
            }
            if !self.wait_for_capacity(MAX_OPEN_LOOP_REQUESTS, deadline).await {
                draws.iter().for_each(|draw| self.record_unsent(draw));
                continue;
            }
            if interval > 0 {
                self.dispatch_due_operations(draws, due_time).await;
                continue;
            }
            for draw in draws {
                let due_time = draw.scheduled_time;
                sleep_precisely_until(due_time).await;
                self.dispatch_due_operations([draw], due_time).await;
            }
        }
    }

    async fn dispatch_due_operations(
        &mut self,
        draws: impl IntoIterator<Item = Draw>,
        due_time: Micros,
    ) {
        self.worker.tally.lock().record_dispatch_delay(get_time().saturating_sub(due_time));
        for draw in draws {
            self.dispatch_operation(draw).await;
        }
        if self.batch_size.is_none() {
            self.send_events();
        }
    }

    async fn run_closed_loop(
        &mut self,
        arrivals: &ArrivalQueues,
        request_count: usize,
        get_end_time: impl Fn() -> Micros,
    ) {
        let mut presigned_events = std::mem::take(&mut *self.worker.presigned_events.lock());
        while !presigned_events.is_empty()
            && self.wait_for_capacity(request_count, get_end_time()).await
        {
            let start = presigned_events.len().saturating_sub(self.get_request_size());
            self.unsent_events.extend(presigned_events.drain(start..));
            let time = get_time();
            self.unsent_events
                .iter_mut()
                .for_each(|event| event.event.context.scheduled_time = time);
            self.send_events();
        }
        // Freeing the rest now would delay the answers that are still in flight.
        *self.worker.presigned_events.lock() = presigned_events;
        let mut schedule_time = 0;
        while request_count > 0 && get_time() < get_end_time() {
            schedule_time += SCHEDULE_STEP;
            for draw in arrivals.take_draws(self.worker.index, schedule_time, 0) {
                if self.wait_for_capacity(request_count, get_end_time()).await {
                    self.dispatch_operation(Draw { scheduled_time: get_time(), ..draw }).await;
                }
            }
        }
    }

    /// Waits until fewer than `request_count` requests are in flight. Returns `false` once `deadline` has passed.
    pub async fn wait_for_capacity(&mut self, request_count: usize, deadline: Micros) -> bool {
        while self.requests.try_join_next().is_some() {}
        while self.requests.len() >= request_count && get_time() < deadline {
            let _ = tokio::time::timeout_at(to_instant(deadline), self.requests.join_next()).await;
        }
        get_time() < deadline
    }

    /// Draws the operation of `draw` and starts it. A content event may wait for `send_events`.
    pub async fn dispatch_operation(&mut self, mut draw: Draw) {
        let worker = self.worker.clone();
        let operation = match worker.driver.model.operations.draw_operation(&mut draw.rng) {
            Operation::Content(kind) => match worker.driver.create_content_event(kind, &mut draw) {
                Some(event) => {
                    self.unsent_events.push(event);
                    None
                }
                // Every key of the organization in this realm is revoked, so a new member posts instead.
                None => Some(Operation::Churn(ChurnKind::RealmMemberAdd)),
            },
            operation => Some(operation),
        };
        match operation {
            Some(Operation::Churn(kind)) => {
                drop(self.requests.spawn(async move { worker.apply_churn(kind, draw).await }))
            }
            Some(Operation::Invalid(kind)) => {
                drop(self.requests.spawn(async move { worker.submit_invalid(kind, draw).await }))
            }
            _ if self.unsent_events.len() >= self.get_request_size() => self.send_events(),
            _ => {}
        }
        self.dispatch_count += 1;
        if self.dispatch_count.is_multiple_of(MAX_EVENTS_PER_YIELD) {
            tokio::task::yield_now().await;
        }
    }

    /// Sends the remaining events, waits for all answers until `deadline`, and cancels what is left.
    pub async fn drain_requests(&mut self, deadline: Micros) {
        self.send_events();
        self.wait_for_capacity(1, deadline).await;
        self.requests.shutdown().await;
    }

    fn get_request_size(&self) -> usize {
        let traffic = &self.worker.driver.model.workload.common.traffic;
        self.batch_size.unwrap_or(traffic.max_events_per_submission).min(MAX_REQUEST_EVENTS)
    }

    /// Sends the unsent events: one request per signer, or per organization if `batch_size` is set.
    fn send_events(&mut self) {
        let is_per_signer = self.batch_size.is_none();
        let get_sender = |event: &ContentEvent| {
            let signer = &event.event.context.signer;
            (signer.organization, is_per_signer.then_some(Arc::as_ptr(signer)))
        };
        self.unsent_events.sort_by_key(get_sender);
        while let Some(sender) = self.unsent_events.last().map(get_sender) {
            let mut byte_count = 0;
            let fits_request = |event: &&ContentEvent| {
                byte_count +=
                    event.event.submission.body.as_ref().map_or(0, |body| body.content.len());
                get_sender(event) == sender && byte_count <= MAX_REQUEST_BYTES / 2
            };
            let event_count =
                self.unsent_events.iter().rev().take_while(fits_request).count().max(1);
            let events: Vec<_> =
                self.unsent_events.drain(self.unsent_events.len() - event_count..).collect();
            let (worker, random_value) = (self.worker.clone(), self.rng.random());
            self.requests.spawn(async move { worker.submit_content(events, random_value).await });
        }
    }

    /// Counts an arrival that the generator was too far behind to send.
    fn record_unsent(&self, &Draw { scheduled_time, organization, realm, .. }: &Draw) {
        let station = self.worker.driver.get_realm(realm).station;
        self.worker.tally.lock().failed_events.push(FailedEvent {
            scheduled_time,
            organization,
            station,
            code: ErrorCode::Timeout,
        });
    }
}
