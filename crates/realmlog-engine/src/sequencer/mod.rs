//! The leader's path from a request to its outcomes.
//!
//! The [`Sequencer`] owns every unanswered request, and decides what happens to its events and when:
//! the fair queue, cycles and their barriers, proposals, send windows and retries. The stages that
//! need signatures, ledgers or the network are its [`Action`]s, so that large ones can run on several
//! threads. See `journal/sequencer.md`.

mod answers;
mod batch_order;
mod budget;
mod cycle_pacer;
mod cycles;
mod draft;
mod fair_queue;
mod interface;
mod job;
mod lanes;
mod lookup;
mod message;
mod person_limits;
mod repeats;
mod requests;
mod retries;
mod round_pacer;
mod send_windows;
mod sender;
mod shedding;
mod suspects;
#[cfg(test)]
mod tests;
mod uplink_limit;

use std::collections::VecDeque;
use std::mem::take;
use std::time::{Duration, Instant};

pub use answers::{
    Answers, build_overtaken_rejection, convert_to_outcome, make_retryable, weaken_refusal,
};
pub use batch_order::{BatchEvent, OrderedBatch, may_overtake_content};
pub use budget::{Budget, Reservation};
pub use cycles::{CycleId, CycleInfo, UnadmittedJobs};
pub use draft::{Draft, ProposalToken, ReadyJobs};
pub use interface::{Action, Input, SequencerConfig, SequencerCounters, TickState};
pub use job::{
    BatchId, Job, MAX_REQUEST_BYTES, MAX_TRANSACTION_REQUEST_BYTES, Request, Slot, Work,
    estimate_event_bytes, estimate_job_bytes,
};
pub use lanes::Batch;
pub use lookup::{EventKey, Lookup, has_precondition};
pub use message::{Class, Message, Outbound, Response, Route};
use realmlog_core::VerifiedEvent;
use realmlog_protocol::{OrganizationId, Outcome, PersonId};
pub use repeats::ProposalReceipts;
pub use requests::{NewRequest, Outcomes};
pub use retries::Retry;
pub use sender::{ClientId, Party, Sender};
pub use uplink_limit::DeliveryCost;

use self::cycle_pacer::{CyclePacer, Decision, Wait};
use self::cycles::Cycles;
use self::lanes::Lanes;
use self::person_limits::{PersonCharge, PersonLimits};
use self::requests::RequestTable;
use self::retries::RetryQueue;
use self::send_windows::SendWindows;
use self::shedding::Saturation;
use self::suspects::Suspects;
use self::uplink_limit::{Departure, HeldRequest, UplinkLimit};

/// How long a command waits for a cycle's proposal in a tick that may have a round.
const COMMAND_TIMEOUT: Duration = Duration::from_millis(8);

/// What the parts of the sequencer produce while it handles an input.
#[derive(Default)]
struct Effects {
    actions: VecDeque<Action>,
    answers: Answers,
    /// Events that enter the queue again, by station.
    resumed_jobs: Vec<(OrganizationId, Vec<Job<VerifiedEvent>>)>,
    /// Whether a cycle has reached the point of its Raft round, which the commands share.
    is_round_due: bool,
    counters: SequencerCounters,
}

pub struct Sequencer<Reply, Command> {
    requests: RequestTable<Reply>,
    uplink_limit: UplinkLimit,
    person_limits: PersonLimits,
    lanes: Lanes,
    saturation: Saturation,
    suspects: Suspects<Sender>,
    pacer: CyclePacer,
    next_cycle: Wait,
    cycles: Cycles,
    windows: SendWindows,
    retries: RetryQueue,
    responses: Vec<Response>,
    waiting_commands: Vec<Command>,
    command_deadline: Option<Instant>,
    due_commands: Vec<Command>,
    replies: Vec<(Reply, Outcomes)>,
    effects: Effects,
}

impl<Reply, Command> Sequencer<Reply, Command> {
    pub fn new(config: &SequencerConfig, now: Instant) -> Self {
        Self {
            requests: RequestTable::new(config.max_queued_bytes),
            uplink_limit: UplinkLimit::new(now),
            person_limits: PersonLimits::new(config.person_events_per_second, now),
            lanes: Lanes::default(),
            saturation: Saturation::default(),
            suspects: Suspects::default(),
            pacer: CyclePacer::new(config.worker_count, now),
            next_cycle: Wait::Input,
            cycles: Cycles::default(),
            windows: SendWindows::new(config.max_queued_bytes / 8 * 3),
            retries: RetryQueue::new(config.max_queued_bytes / 2, config.request_timeout),
            responses: Vec::new(),
            waiting_commands: Vec::new(),
            command_deadline: None,
            due_commands: Vec::new(),
            replies: Vec::new(),
            effects: Effects::default(),
        }
    }

    pub fn handle_input(&mut self, input: Input<Reply, Command>, now: Instant) {
        let effects = &mut self.effects;
        match input {
            Input::Status { tick, is_leader } => self.start_due_work(tick, is_leader, now),
            Input::Request(request, reply) => self.accept_request(request, reply, now),
            Input::Command(command) => {
                self.waiting_commands.push(command);
                self.cycles.round_pacer.has_commands = true;
            }
            Input::Answers(answers) => self.complete_requests(answers, now),
            Input::BadSignature(sender) => self.suspects.record_bad_signature(sender, now),
            Input::Requeue(request) => self.queue_request(request, now),
            Input::Resume(station, jobs) => effects.resumed_jobs.push((station, jobs)),
            Input::WindowFull(station, jobs) => self.windows.hold_jobs(station, jobs, effects),
            Input::Retry(mut retry) => {
                retry.jobs.iter_mut().for_each(|job| self.windows.release_share(&mut job.slot));
                self.retries.add_retry(retry, &mut self.windows, now, effects);
            }
            Input::BarrierEnded { cycle, result } => self.cycles.end_barrier(cycle, result, now),
            Input::Verified { cycle, unadmitted_jobs, ready_jobs } => {
                self.cycles.end_verification(cycle, unadmitted_jobs, ready_jobs, now, effects)
            }
            Input::Message(mut message, payload) => {
                if message.route.class == Class::Content {
                    self.windows.assign_shares(message.route.organization, &mut message.jobs);
                }
                effects.actions.push_back(Action::Send(message, payload));
            }
            Input::Admitted { cycle, ready_jobs } => {
                self.cycles.end_admission(cycle, ready_jobs, now, effects)
            }
            Input::ProposalEnded { token, apply_duration, admission_time } => {
                if let Some(duration) = apply_duration {
                    self.pacer.record_apply(
                        token.work_bytes,
                        duration,
                        self.saturation.is_active(now),
                    );
                }
                self.cycles.end_proposal(token, admission_time, now, effects);
            }
            Input::ProposalAnswered { token, receipts } => {
                self.cycles.keep_receipts(token, receipts)
            }
            Input::ReceiptsOutdated => self.cycles.repeats.discard_receipts(),
            Input::SyncLatency(latency) => {
                self.cycles.round_pacer.record_sync_latency(latency, now)
            }
            Input::UplinkDelay(delay) => self.uplink_limit.record_delay(delay, now),
            Input::Response(response) => {
                let Message { route, jobs } = &response.message;
                if response.result.is_ok() && route.class == Class::Content {
                    let byte_count = estimate_job_bytes(jobs);
                    self.windows.record_answer(
                        route.organization,
                        byte_count,
                        response.latency,
                        now,
                    );
                }
                self.responses.push(response);
            }
            Input::ConnectEnded { organization, is_connected } => {
                if is_connected {
                    self.windows.record_contact(organization, now);
                }
                self.retries.end_connect(organization, is_connected, now)
            }
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.effects.actions.pop_front()
    }

    /// Returns when [`Input::Status`] is due, if no other input comes first.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let start_time = if let Wait::Until(time) = self.next_cycle { Some(time) } else { None };
        [
            start_time,
            self.cycles.get_deadline(),
            self.uplink_limit.get_deadline(),
            self.person_limits.get_deadline(),
            self.cycles.repeats.get_deadline(),
            self.retries.get_deadline(),
            self.command_deadline,
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Returns whether [`Input::Status`] is due when the next tick opens.
    pub fn is_waiting_for_tick(&self) -> bool {
        self.next_cycle == Wait::Tick
            || self.cycles.has_carried_jobs()
            || !self.cycles.round_pacer.is_round_due()
            || !self.responses.is_empty()
            || (!self.waiting_commands.is_empty() && self.command_deadline.is_none())
    }

    /// Returns the commands to propose now, ahead of the actions.
    pub fn take_commands(&mut self) -> Vec<Command> {
        take(&mut self.due_commands)
    }

    /// Returns the requests that have all their outcomes.
    pub fn take_replies(&mut self) -> Vec<(Reply, Outcomes)> {
        take(&mut self.replies)
    }

    pub fn take_counters(&mut self) -> SequencerCounters {
        take(&mut self.effects.counters)
    }

    /// Returns the size of all requests that are not yet answered.
    pub fn get_unanswered_bytes(&self) -> usize {
        self.requests.get_unanswered_bytes()
    }

    /// Returns whether content arrives faster than cycles take it. The stages should then yield the
    /// CPU to Raft and revocations.
    pub fn is_saturated(&self, now: Instant) -> bool {
        self.saturation.is_active(now)
    }

    /// Ends every request, with `unknown` for the events that have no outcome. No input may follow.
    pub fn abandon_requests(&mut self) -> impl Iterator<Item = (Reply, Outcomes)> {
        take(&mut self.replies).into_iter().chain(self.requests.drain_requests())
    }

    fn accept_request(&mut self, request: NewRequest, reply: Reply, now: Instant) {
        let NewRequest { sender, person, byte_count, is_plain_content, is_revoked, .. } = request;
        let charge = PersonCharge { person, byte_count, is_revoked };
        let is_client_content = matches!(sender, Sender::Client(..)) && !request.is_urgent();
        let result = match is_client_content && self.lanes.is_full_for(sender, byte_count, now) {
            true => Err(reply),
            false => self.requests.insert_request(&request, reply),
        };
        let key = match result {
            Ok(key) => key,
            Err(reply) => {
                self.effects.counters.events_shed += request.get_event_count();
                return self.replies.push((reply, request.build_overload_outcomes()));
            }
        };
        self.effects.counters.events_queued += request.get_event_count();
        let is_isolated = self.suspects.is_isolated(&sender, now);
        let is_limited = !request.is_urgent() && !is_isolated;
        let held_cost = is_limited
            .then(|| self.uplink_limit.charge_request(sender, &request.delivery_costs, now))
            .flatten();
        let jobs = request.into_jobs(key, now);
        if let Some(cost) = held_cost {
            let request = Request { sender, jobs: jobs.collect() };
            self.effects.counters.events_paced += request.jobs.len();
            return self.uplink_limit.hold_request(cost, HeldRequest { request, charge });
        }
        if is_limited && let Some(person) = self.person_limits.charge_request(charge, now) {
            return self.throttle_request(
                person,
                byte_count,
                Request { sender, jobs: jobs.collect() },
            );
        }
        if is_plain_content
            && !is_isolated
            && self.lanes.has_direct_space(byte_count, self.pacer.get_cycle_bytes())
        {
            let unwrap_event = |work| match work {
                Work::Bare(event) => event,
                _ => unreachable!("a client's request holds only bare events"),
            };
            return self.lanes.push_direct(jobs.map(|job| job.map_item(unwrap_event)), byte_count);
        }
        self.queue_request(Request { sender, jobs: jobs.collect() }, now);
    }

    fn throttle_request(&mut self, person: PersonId, byte_count: usize, request: Request) {
        self.effects.counters.events_throttled += request.jobs.len();
        self.person_limits.hold_request(person, byte_count, request);
    }

    fn queue_request(&mut self, request: Request, now: Instant) {
        if !request.jobs.is_empty() {
            let is_suspect = self.suspects.is_isolated(&request.sender, now);
            self.lanes.push_request(request, is_suspect, self.pacer.get_cycle_bytes());
        }
    }

    fn complete_requests(&mut self, Answers(answers): Answers, now: Instant) {
        for (mut slot, outcome) in answers {
            let is_local = !slot.has_window_share() && !matches!(outcome, Outcome::Unknown(_));
            let arrival_time = slot.arrival_time;
            self.windows.release_share(&mut slot);
            self.cycles.undecided_events.record_answer(&slot);
            if let Some((reply, outcomes, share)) = self.requests.record_outcome(slot, outcome) {
                if is_local {
                    let start_time = share.as_ref().map_or(arrival_time, |share| share.start_time);
                    self.person_limits.record_latency(now - start_time);
                }
                share.into_iter().for_each(|share| self.person_limits.release_share(share));
                self.replies.push((reply, outcomes));
            }
        }
    }

    /// Passes on the heavy persons' requests that the link can deliver.
    fn release_paced_requests(&mut self, now: Instant) {
        if self.uplink_limit.claim_measurement(now) {
            self.effects.actions.push_back(Action::MeasureUplink);
        }
        while let Some(departure) = self.uplink_limit.pop_request(now) {
            match departure {
                Departure::Released(HeldRequest { request, charge }) => {
                    match self.person_limits.charge_request(charge, now) {
                        Some(person) => self.throttle_request(person, charge.byte_count, request),
                        None => self.queue_request(request, now),
                    }
                }
                Departure::TimedOut(request) => {
                    shedding::shed_jobs(request.jobs, now, &mut self.effects)
                }
            }
        }
    }

    /// Queues the requests beyond their persons' limits for which the window has space.
    fn start_excess_requests(&mut self, now: Instant) {
        while let Some((request, share)) = self.person_limits.start_request(now) {
            if shedding::is_stale_event(&request.jobs[0].slot, now) {
                self.person_limits.release_share(share);
                shedding::shed_jobs(request.jobs, now, &mut self.effects);
            } else {
                self.requests.attach_share(&request.jobs[0].slot, share);
                self.queue_request(request, now);
            }
        }
    }

    fn start_due_work(&mut self, tick: TickState, is_leader: bool, now: Instant) {
        self.cycles.round_pacer.record_tick(tick);
        self.cycles.repeats.evict_proposals(is_leader, now);
        self.retries.resume_jobs(is_leader, &mut self.windows, now, &mut self.effects);
        self.cycles.advance_cycles(&self.windows, now, &mut self.effects);
        self.release_paced_requests(now);
        // Shedding frees send windows, whose waiting events can start another cycle.
        loop {
            self.start_excess_requests(now);
            let answers = take(&mut self.effects.answers);
            self.complete_requests(answers, now);
            self.windows.resume_jobs(now, &mut self.effects);
            for (station, jobs) in take(&mut self.effects.resumed_jobs) {
                let jobs = jobs.into_iter().map(|job| job.map_item(Work::Verified)).collect();
                self.queue_request(Request { sender: Sender::Peer(station), jobs }, now);
            }
            let running = self.cycles.measure_load();
            match self.pacer.decide_next_cycle(&mut self.lanes, &running, tick, now) {
                Decision::Start { mut batch, is_isolated } => {
                    if self.lanes.get_content_bytes() >= self.pacer.get_cycle_bytes() {
                        self.cycles.repeats.record_backlog(now);
                    }
                    shedding::shed_jobs(self.lanes.take_stale_jobs(), now, &mut self.effects);
                    shedding::shed_stale_jobs(&mut batch, now, &mut self.effects);
                    self.cycles.start_cycle(batch, is_isolated, now, &mut self.effects);
                }
                Decision::Wait(wait) => break self.next_cycle = wait,
            }
        }
        let has_backlog = self.lanes.get_content_bytes() >= self.pacer.get_cycle_bytes();
        let backlog_duration =
            self.saturation.record_backlog(has_backlog, self.lanes.has_long_queue(), now);
        self.person_limits.record_load(backlog_duration, tick, now);
        if matches!(tick, TickState::Started | TickState::Unpaced) {
            self.cycles.propose_carried_jobs(now, &mut self.effects);
        }
        let is_due = |response: &Response| tick != TickState::Closed || response.is_late;
        if self.responses.iter().any(is_due) {
            self.effects.actions.push_back(Action::VerifyResponses(take(&mut self.responses)));
        }
        self.schedule_commands(tick, now);
    }

    fn schedule_commands(&mut self, tick: TickState, now: Instant) {
        let is_round_due = take(&mut self.effects.is_round_due);
        if self.waiting_commands.is_empty() {
            return;
        }
        if is_round_due
            || tick == TickState::Unpaced
            || self.command_deadline.is_some_and(|deadline| deadline <= now)
        {
            self.due_commands.append(&mut self.waiting_commands);
            self.command_deadline = None;
            self.cycles.round_pacer.has_commands = false;
            self.cycles.round_pacer.record_round(now);
        } else if tick != TickState::Closed && self.cycles.round_pacer.is_round_due() {
            self.command_deadline.get_or_insert(now + COMMAND_TIMEOUT);
        }
    }
}
