//! The one task that owns the [`Sequencer`]. It feeds it, and runs its actions here or on workers.

use std::future::poll_fn;
use std::mem::take;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Instant;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use realmlog_engine::sequencer::{
    Action, CycleInfo, Outcomes, Sequencer, SequencerConfig, TickState,
};
use realmlog_protocol::Outcome;
use realmlog_transport::{TickHold, UplinkMonitor};
use tokio::time::{Sleep, sleep_until};

use super::event_loop_load::{EventLoopLoad, read_thread_cpu_time};
use super::ordering::{self, Ordering};
use super::redaction_rules::MessageRegistry;
use super::stage_output::{StageOutput, Step};
use super::{Input, Reply, admission, forwarding, responses, sequencing, verification};
use crate::node::Node;
use crate::replication::DeferredCommand;
use crate::workers::JobOrder;

/// A larger stage, of about 100 events, takes over 1 ms and leaves the async threads.
const MAX_INLINE_BYTES: usize = 128 << 10;
/// Verifying more receipts than this costs more than waking a worker.
const MAX_INLINE_RECEIPTS: usize = 64;
/// So does encoding more than this.
const MAX_INLINE_REPLY_RECEIPTS: usize = 128;
/// The buffer of inputs keeps this capacity after a burst.
const MAX_RETAINED_INPUTS: usize = 1024;

/// Where a stage runs.
#[derive(Clone, Copy)]
enum Executor {
    Inline,
    Worker(JobOrder),
    /// Beside the workers, which the senders of bad signatures must not occupy.
    Auxiliary,
}

struct Driver {
    node: Arc<Node>,
    sequencer: Sequencer<Reply, DeferredCommand>,
    proposed_messages: MessageRegistry,
    inputs: Vec<Input>,
    output: StageOutput,
    /// Barriers, proposals and the workers' jobs. They hold the tick, so that the outcomes
    /// and the commits share one socket write per peer.
    stages: FuturesUnordered<BoxFuture<'static, Step>>,
    waits: FuturesUnordered<BoxFuture<'static, Step>>,
    hold: Option<TickHold>,
    next_tick: Option<BoxFuture<'static, TickHold>>,
    has_unpolled_future: bool,
    has_forwarded: bool,
    event_loop_load: EventLoopLoad,
    uplink_monitor: UplinkMonitor,
}

/// Runs until the task is aborted, which answers every request `unknown`.
pub(crate) fn run_sequencer(node: Arc<Node>) -> impl Future<Output = ()> {
    let mut driver = Driver {
        sequencer: create_sequencer(&node),
        node,
        proposed_messages: MessageRegistry::default(),
        inputs: Vec::new(),
        output: StageOutput::default(),
        stages: FuturesUnordered::new(),
        waits: FuturesUnordered::new(),
        hold: None,
        next_tick: None,
        has_unpolled_future: false,
        has_forwarded: false,
        event_loop_load: EventLoopLoad::new(read_clock(), read_thread_cpu_time()),
        uplink_monitor: UplinkMonitor::default(),
    };
    async move {
        let mut timer = pin!(None);
        poll_fn(|context| {
            driver.run_pass(context);
            driver.schedule_wakeup(timer.as_mut(), context);
            Poll::Pending
        })
        .await
    }
}

fn create_sequencer(Node { config, .. }: &Node) -> Sequencer<Reply, DeferredCommand> {
    let config = SequencerConfig {
        max_queued_bytes: config.max_queued_bytes,
        worker_count: config.get_worker_count(),
        request_timeout: config.request_timeout,
        person_events_per_second: config.person_events_per_second,
    };
    Sequencer::new(&config, read_clock())
}

pub(super) fn read_clock() -> Instant {
    tokio::time::Instant::now().into_std()
}

impl Driver {
    /// Does everything that needs no waiting.
    fn run_pass(&mut self, context: &mut Context<'_>) {
        let new_hold = self.next_tick.as_mut().map(|tick| tick.poll_unpin(context));
        let mut is_new_tick = matches!(new_hold, Some(Poll::Ready(_)));
        self.next_tick.take_if(|_| is_new_tick);
        self.node.inbox.swap_inputs(&mut self.inputs, context.waker());
        let now = read_clock();
        self.review_load(now);
        self.inputs.drain(..).for_each(|input| self.sequencer.handle_input(input, now));
        self.inputs.shrink_to(MAX_RETAINED_INPUTS);
        self.has_unpolled_future = true;
        while take(&mut self.has_unpolled_future) {
            for futures in [&mut self.stages, &mut self.waits] {
                while let Poll::Ready(Some(step)) = futures.poll_next_unpin(context) {
                    self.output.steps.push(step);
                }
            }
            loop {
                self.run_steps();
                if !self.run_actions(take(&mut is_new_tick)) {
                    break;
                }
            }
        }
        let has_queued_frames = self.send_replies();
        let (ticker, has_forwarded) = (self.node.transport.ticker(), take(&mut self.has_forwarded));
        if self.stages.is_empty() {
            self.hold = None;
        } else if self.hold.is_none() {
            self.hold = Some(ticker.hold_tick());
        }
        if has_forwarded && self.hold.is_some() {
            // Forwarded events wait for no Raft round.
            ticker.flush_sessions();
        } else if has_forwarded || has_queued_frames {
            ticker.flush_late_output();
        }
    }

    /// Without pacing, a cycle grows with the load and so reaches the workers by its size.
    fn review_load(&mut self, now: Instant) {
        let is_busy = self.event_loop_load.review_load(now, read_thread_cpu_time)
            && self.node.config.core_count > 1
            && self.node.transport.ticker().is_paced();
        self.node.shared_state.is_event_loop_busy.store(is_busy, Relaxed);
    }

    fn schedule_wakeup(&mut self, mut timer: Pin<&mut Option<Sleep>>, context: &mut Context<'_>) {
        let deadline = self.sequencer.poll_timeout().map(tokio::time::Instant::from_std);
        if timer.as_ref().as_pin_ref().map(|timer| timer.deadline()) != deadline {
            timer.set(deadline.map(sleep_until));
        }
        let mut is_due = timer.as_pin_mut().is_some_and(|timer| timer.poll(context).is_ready());
        if self.next_tick.is_none() && self.sequencer.is_waiting_for_tick() {
            let ticker = self.node.transport.ticker().clone();
            let mut next_tick = async move { ticker.join_next_tick().await }.boxed();
            match next_tick.poll_unpin(context) {
                Poll::Ready(_) => is_due = true,
                Poll::Pending => self.next_tick = Some(next_tick),
            }
        }
        if is_due {
            context.waker().wake_by_ref();
        }
    }

    fn run_steps(&mut self) {
        while !self.output.steps.is_empty() {
            take(&mut self.output.steps).into_iter().for_each(|step| self.run_step(step));
        }
        if !self.output.answers.is_empty() {
            let answers = take(&mut self.output.answers);
            self.sequencer.handle_input(Input::Answers(answers), read_clock());
        }
    }

    fn run_step(&mut self, step: Step) {
        match step {
            Step::Input(input) => self.sequencer.handle_input(input, read_clock()),
            Step::Wait(future) => {
                self.waits.push(future);
                self.has_unpolled_future = true;
            }
            Step::Assemble(ordering) => self.assemble_proposal(*ordering),
            Step::Replicate(sequence) => {
                self.push_stage(ordering::replicate_sequence(self.node.clone(), sequence))
            }
            Step::Conclude(decision) => {
                self.run_step(Step::Input(Input::SyncLatency(
                    self.node.disk.get_recent_sync_latency(),
                )));
                self.run_step(Step::Input(decision.describe_end(&self.node)));
                let executor = self.select_by_size(decision.token.work_bytes);
                self.run_stage(executor, |node, output| decision.answer_events(node, output));
            }
            Step::Output(StageOutput { answers, steps }) => {
                steps.into_iter().for_each(|step| self.run_step(step));
                self.sequencer.handle_input(Input::Answers(answers), read_clock());
            }
        }
    }

    /// Returns whether the sequencer had any action.
    fn run_actions(&mut self, is_new_tick: bool) -> bool {
        let ticker = self.node.transport.ticker();
        let tick = match (ticker.is_paced(), ticker.is_due()) {
            (false, _) => TickState::Unpaced,
            _ if is_new_tick => TickState::Started,
            (_, true) => TickState::Open,
            (_, false) => TickState::Closed,
        };
        let status = Input::Status { tick, is_leader: self.node.is_leader() };
        self.sequencer.handle_input(status, read_clock());
        self.sequencer.take_commands().into_iter().for_each(|it| self.node.propose_deferred(it));
        let mut has_action = false;
        while let Some(action) = self.sequencer.poll_action() {
            self.run_action(action);
            has_action = true;
        }
        has_action
    }

    fn run_action(&mut self, action: Action) {
        match action {
            Action::StartBarrier(cycle) => {
                let node = self.node.clone();
                self.push_stage(async move {
                    let result = node.wait_for_control_realm().await;
                    Step::Input(Input::BarrierEnded { cycle, result })
                });
            }
            Action::Verify { cycle, batch } => {
                let executor = self.select_for_cycle(cycle, JobOrder::Arrival);
                self.run_stage(executor, move |node, output| {
                    verification::verify_batch(node, cycle.id, batch, output)
                });
            }
            Action::Admit { cycle, jobs, time, full_stations } => {
                let executor = self.select_for_cycle(cycle, JobOrder::Ahead);
                self.run_stage(executor, move |node, output| {
                    let ready_jobs =
                        admission::admit_jobs(node, jobs, time, &full_stations, output);
                    output.push_input(Input::Admitted { cycle: cycle.id, ready_jobs });
                });
            }
            Action::Propose(draft) => self.assemble_proposal(Ordering::new(draft)),
            Action::Send(message, payload) => {
                forwarding::send_message(&self.node, message, &payload, &mut self.output);
                self.has_forwarded = true;
            }
            Action::VerifyResponses(responses) => {
                let event_count: usize = responses.iter().map(|it| it.message.jobs.len()).sum();
                let executor =
                    self.select_executor(event_count, MAX_INLINE_RECEIPTS, JobOrder::Ahead);
                self.run_stage(executor, |node, output| {
                    responses::answer_responses(node, responses, output)
                });
            }
            Action::MeasureUplink => {
                let delay = self.uplink_monitor.measure_delay(self.node.transport.list_sessions());
                self.output.push_input(Input::UplinkDelay(delay));
            }
            Action::Connect(organization) => {
                self.output.push_wait(forwarding::connect(self.node.clone(), organization))
            }
        }
    }

    fn assemble_proposal(&mut self, ordering: Ordering) {
        let rules = self.proposed_messages.register_entries(&ordering.draft.jobs.entries);
        let executor = match rules.has_checked_event() {
            true => Executor::Worker(JobOrder::Ahead),
            false => self.select_by_size(ordering.draft.token.work_bytes),
        };
        self.run_stage(executor, |node, output| {
            sequencing::assemble_sequence(node, ordering, rules, output)
        });
    }

    /// `max_inline_size` has the unit of `size`.
    fn select_executor(&self, size: usize, max_inline_size: usize, order: JobOrder) -> Executor {
        match size > self.node.shared_state.scale_inline_limit(max_inline_size) {
            true => Executor::Worker(order),
            false => Executor::Inline,
        }
    }

    /// The later stages of a cycle go first, because their events have waited longest.
    fn select_by_size(&self, byte_count: usize) -> Executor {
        self.select_executor(byte_count, MAX_INLINE_BYTES, JobOrder::Ahead)
    }

    fn select_for_cycle(&self, cycle: CycleInfo, order: JobOrder) -> Executor {
        match cycle.is_isolated {
            true => Executor::Auxiliary,
            false => self.select_executor(cycle.batch_bytes, MAX_INLINE_BYTES, order),
        }
    }

    fn run_stage(
        &mut self,
        executor: Executor,
        stage: impl FnOnce(&Arc<Node>, &mut StageOutput) + Send + 'static,
    ) {
        let (workers, order) = match executor {
            Executor::Inline => return stage(&self.node, &mut self.output),
            Executor::Worker(order) if self.sequencer.is_saturated(read_clock()) => {
                (&self.node.backlog_workers, order)
            }
            Executor::Worker(order) => (&self.node.workers, order),
            Executor::Auxiliary => (&self.node.auxiliary_workers, JobOrder::Arrival),
        };
        let node = self.node.clone();
        self.push_stage(workers.queue_job(order, move || {
            let mut output = StageOutput::default();
            stage(&node, &mut output);
            Step::Output(output)
        }));
    }

    fn push_stage(&mut self, future: impl Future<Output = Step> + Send + 'static) {
        self.stages.push(Box::pin(future));
        self.has_unpolled_future = true;
    }

    /// Returns whether it has queued frames for other nodes.
    fn send_replies(&mut self) -> bool {
        // A client that has its answer must find the counters current.
        self.node.counters.add_sequencer_counters(self.sequencer.take_counters());
        self.node.inbox.unanswered_bytes.store(self.sequencer.get_unanswered_bytes(), Relaxed);
        let replies = self.sequencer.take_replies();
        let has_frames = replies.iter().any(|(reply, _)| matches!(reply, Reply::Remote(_)));
        let count_receipts = |(_, outcomes): &(_, Outcomes)| match outcomes.first() {
            Some(Outcome::Committed(_)) => outcomes.len(),
            _ => 0,
        };
        if replies.iter().map(count_receipts).sum::<usize>() <= MAX_INLINE_REPLY_RECEIPTS {
            send_outcomes(replies);
            return has_frames;
        }
        let hold = has_frames.then(|| self.node.transport.ticker().hold_tick());
        self.node.workers.spawn_ordered_job(JobOrder::Ahead, move || {
            send_outcomes(replies);
            drop(hold);
        });
        false
    }
}

fn send_outcomes(replies: impl IntoIterator<Item = (Reply, Outcomes)>) {
    replies.into_iter().for_each(|(reply, outcomes)| reply.send_outcomes(outcomes));
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.node.inbox.close();
        send_outcomes(self.sequencer.abandon_requests());
    }
}
