//! Takes each cycle through its stages: verification during its barrier, admission, and a proposal.
//!
//! Promise P5 rests on the read barrier, which begins after every event of its cycle has arrived. A
//! proposal that was made after that, and that this node has applied, proves the same: the node led
//! then, and has applied every earlier commit.

use std::mem::take;
use std::time::{Duration, Instant};

use realmlog_core::VerifiedEvent;
use realmlog_protocol::{Rejection, SignedEvent, Timestamp};

use super::batch_order::UndecidedEvents;
use super::cycle_pacer::RunningLoad;
use super::repeats::RepeatTracker;
use super::round_pacer::RoundPacer;
use super::send_windows::SendWindows;
use super::{Action, Batch, Draft, Effects, Job, ProposalReceipts, ProposalToken, ReadyJobs};

/// After this long a read barrier starts too, so that a slow fsync delays no forwarded event further.
const PROPOSAL_TIMEOUT: Duration = Duration::from_millis(15);

/// Never reused, so that the end of an old barrier cannot admit the events of a later cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CycleId(u64);

/// A cycle, with what decides on which thread its stages run.
#[derive(Clone, Copy)]
pub struct CycleInfo {
    pub id: CycleId,
    pub batch_bytes: usize,
    /// Whether its senders have sent bad signatures.
    pub is_isolated: bool,
}

/// The events of a cycle that need an admission by this organization.
#[derive(Default)]
pub struct UnadmittedJobs {
    /// Their evidence was absent, and may have been applied by the end of the barrier.
    pub bare_events: Vec<Job<Box<SignedEvent>>>,
    pub verified_events: Vec<Job<VerifiedEvent>>,
}

enum Barrier {
    /// The cycle's proposal is to serve as the barrier.
    Deferred {
        deadline: Instant,
    },
    Running {
        start_time: Instant,
    },
    Ended(Result<Timestamp, Rejection>),
    /// No event waits for it.
    Unneeded,
}

enum Stage {
    Verifying,
    Verified(UnadmittedJobs),
    Admitting,
    Admitted,
}

struct Cycle {
    info: CycleInfo,
    /// The size of what it may still order.
    byte_count: usize,
    barrier: Barrier,
    stage: Stage,
    ready_jobs: ReadyJobs,
    /// Whether it has proposed before its admissions, which then join the next proposal.
    is_overlapped: bool,
    is_proposing: bool,
}

impl Cycle {
    fn start_barrier(&mut self, now: Instant, effects: &mut Effects) {
        if let Barrier::Deferred { .. } = self.barrier {
            self.barrier = Barrier::Running { start_time: now };
            effects.actions.push_back(Action::StartBarrier(self.info.id));
        }
    }

    fn awaits_barrier(&self) -> bool {
        matches!(self.barrier, Barrier::Deferred { .. } | Barrier::Running { .. })
    }
}

#[derive(Default)]
pub(super) struct Cycles {
    running: Vec<Cycle>,
    started_count: u64,
    /// What waits for the next round.
    carried_jobs: ReadyJobs,
    pub repeats: RepeatTracker,
    pub round_pacer: RoundPacer,
    pub undecided_events: UndecidedEvents,
}

impl Cycles {
    pub fn measure_load(&self) -> RunningLoad {
        let isolated_count = self.running.iter().filter(|cycle| cycle.info.is_isolated).count();
        RunningLoad {
            byte_count: self.running.iter().map(|cycle| cycle.byte_count).sum(),
            shared_count: self.running.len() - isolated_count,
            has_isolated_cycle: isolated_count > 0,
        }
    }

    pub fn start_cycle(
        &mut self,
        batch: Batch,
        is_isolated: bool,
        now: Instant,
        effects: &mut Effects,
    ) {
        self.started_count += 1;
        let info = CycleInfo {
            id: CycleId(self.started_count),
            batch_bytes: batch.byte_count,
            is_isolated,
        };
        let mut cycle = Cycle {
            info,
            byte_count: batch.byte_count,
            barrier: match batch.needs_admission() {
                true => Barrier::Deferred { deadline: now + PROPOSAL_TIMEOUT },
                false => Barrier::Unneeded,
            },
            stage: Stage::Verifying,
            ready_jobs: if is_isolated {
                ReadyJobs::default()
            } else {
                take(&mut self.carried_jobs)
            },
            is_overlapped: false,
            is_proposing: false,
        };
        if is_isolated || !self.round_pacer.may_replace_barrier(batch.byte_count, now) {
            cycle.start_barrier(now, effects);
        }
        effects.counters.cycles += 1;
        if is_isolated {
            effects.counters.events_isolated +=
                batch.requests.iter().map(|request| request.jobs.len()).sum::<usize>();
        }
        effects.actions.push_back(Action::Verify { cycle: info, batch });
        self.running.push(cycle);
    }

    fn find_index(&self, id: CycleId) -> Option<usize> {
        self.running.iter().position(|cycle| cycle.info.id == id)
    }

    pub fn end_verification(
        &mut self,
        id: CycleId,
        unadmitted_jobs: UnadmittedJobs,
        ready_jobs: ReadyJobs,
        now: Instant,
        effects: &mut Effects,
    ) {
        let index = self.find_index(id).expect("a cycle outlasts its verification");
        let cycle = &mut self.running[index];
        cycle.ready_jobs.append(ready_jobs);
        if unadmitted_jobs.bare_events.is_empty() && unadmitted_jobs.verified_events.is_empty() {
            cycle.barrier = Barrier::Unneeded;
            return self.end_admission(id, ReadyJobs::default(), now, effects);
        }
        // A removal of authority must not wait for the next round.
        if unadmitted_jobs.verified_events.iter().any(|job| job.slot.is_urgent()) {
            cycle.start_barrier(now, effects);
        }
        cycle.stage = Stage::Verified(unadmitted_jobs);
        let proposes_early = match cycle.barrier {
            Barrier::Deferred { .. } => true,
            Barrier::Running { .. } => self.round_pacer.overlaps_barrier(),
            Barrier::Ended(_) | Barrier::Unneeded => false,
        };
        if proposes_early
            && !cycle.info.is_isolated
            && !cycle.ready_jobs.is_empty()
            && self.round_pacer.may_propose(&cycle.ready_jobs, now)
        {
            cycle.is_overlapped = true;
            effects.counters.overlapped_cycles += 1;
            self.propose_cycle(index, now, effects);
        }
        if !self.running[index].is_proposing {
            self.running[index].start_barrier(now, effects);
        }
    }

    pub fn end_barrier(&mut self, id: CycleId, result: Result<Timestamp, Rejection>, now: Instant) {
        if let Some(index) = self.find_index(id)
            && let Barrier::Running { start_time } = self.running[index].barrier
        {
            self.round_pacer.record_barrier(now - start_time);
            self.running[index].barrier = Barrier::Ended(result);
        }
    }

    /// Starts the overdue read barriers, and the admissions whose barrier has ended.
    pub fn advance_cycles(&mut self, windows: &SendWindows, now: Instant, effects: &mut Effects) {
        let mut failed_ids = Vec::new();
        for cycle in &mut self.running {
            match (&cycle.barrier, &mut cycle.stage) {
                (Barrier::Deferred { deadline }, _) if *deadline <= now => {
                    cycle.start_barrier(now, effects)
                }
                (Barrier::Ended(Ok(time)), Stage::Verified(jobs)) => {
                    effects.actions.push_back(Action::Admit {
                        cycle: cycle.info,
                        jobs: take(jobs),
                        time: *time,
                        full_stations: windows.list_full_stations(),
                    });
                    cycle.stage = Stage::Admitting;
                }
                (Barrier::Ended(Err(failure)), Stage::Verified(jobs)) => {
                    effects.answers.reject_jobs(take(&mut jobs.bare_events), failure);
                    effects.answers.reject_jobs(take(&mut jobs.verified_events), failure);
                    failed_ids.push(cycle.info.id);
                }
                _ => {}
            }
        }
        failed_ids
            .into_iter()
            .for_each(|id| self.end_admission(id, ReadyJobs::default(), now, effects));
    }

    pub fn end_admission(
        &mut self,
        id: CycleId,
        ready_jobs: ReadyJobs,
        now: Instant,
        effects: &mut Effects,
    ) {
        let index = self.find_index(id).expect("a cycle outlasts its admission");
        let cycle = &mut self.running[index];
        cycle.stage = Stage::Admitted;
        cycle.ready_jobs.append(ready_jobs);
        if !cycle.is_overlapped && self.round_pacer.may_propose(&cycle.ready_jobs, now) {
            self.propose_cycle(index, now, effects);
        } else {
            self.carried_jobs.append(take(&mut cycle.ready_jobs));
        }
        self.remove_if_finished(index);
    }

    fn propose_cycle(&mut self, index: usize, now: Instant, effects: &mut Effects) {
        let jobs = take(&mut self.running[index].ready_jobs);
        let mut drafts = self.start_round(jobs, now, effects).into_iter();
        if let Some(mut draft) = drafts.next() {
            let cycle = &mut self.running[index];
            (draft.token.cycle, cycle.is_proposing) = (Some(cycle.info.id), true);
            draft.token.is_barrier = matches!(cycle.barrier, Barrier::Deferred { .. });
            if !cycle.is_overlapped {
                cycle.byte_count = cycle.byte_count.min(draft.token.work_bytes);
                draft.token.work_bytes = draft.token.work_bytes.max(cycle.info.batch_bytes);
            }
            effects.actions.push_back(Action::Propose(draft));
        }
        effects.actions.extend(drafts.map(Action::Propose));
    }

    /// The requests that do not fit in the first draft get further ones.
    fn start_round(
        &mut self,
        mut jobs: ReadyJobs,
        now: Instant,
        effects: &mut Effects,
    ) -> Vec<Draft> {
        effects.is_round_due = true;
        if !jobs.is_empty() {
            self.round_pacer.record_proposal(&jobs, now);
        }
        let excess_parts = jobs.split_off_excess();
        let create_draft = |mut jobs| {
            let serial = self.repeats.resolve_repeats(&mut jobs, now);
            let ordered_batches = self.undecided_events.register_batches(&mut jobs);
            let mut draft = Draft { ordered_batches, ..Draft::new(jobs) };
            draft.token.serial = serial;
            Some(draft).filter(|draft| !draft.jobs.is_empty())
        };
        [jobs].into_iter().chain(excess_parts).filter_map(create_draft).collect()
    }

    /// The repeats that have waited for the proposal join the next round.
    pub fn keep_receipts(&mut self, token: ProposalToken, receipts: Option<ProposalReceipts>) {
        if let Some(serial) = token.serial {
            let entries = self.repeats.end_proposal(serial, receipts);
            self.carried_jobs.append(ReadyJobs::new(entries, Vec::new()));
        }
    }

    /// `admission_time` is present if the proposal was applied and can replace a barrier.
    pub fn end_proposal(
        &mut self,
        token: ProposalToken,
        admission_time: Option<Timestamp>,
        now: Instant,
        effects: &mut Effects,
    ) {
        let Some(index) = token.cycle.and_then(|id| self.find_index(id)) else { return };
        let cycle = &mut self.running[index];
        cycle.is_proposing = false;
        match admission_time.filter(|_| token.is_barrier && cycle.awaits_barrier()) {
            Some(time) => cycle.barrier = Barrier::Ended(Ok(time)),
            None => cycle.start_barrier(now, effects),
        }
        self.remove_if_finished(index);
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let get_deadline = |cycle: &Cycle| match cycle.barrier {
            Barrier::Deferred { deadline } => Some(deadline),
            _ => None,
        };
        self.running.iter().filter_map(get_deadline).min()
    }

    fn remove_if_finished(&mut self, index: usize) {
        if let Cycle { stage: Stage::Admitted, is_proposing: false, .. } = self.running[index] {
            self.running.remove(index);
        }
    }

    pub fn has_carried_jobs(&self) -> bool {
        !self.carried_jobs.is_empty()
    }

    /// Orders the carried jobs that no cycle has taken.
    pub fn propose_carried_jobs(&mut self, now: Instant, effects: &mut Effects) {
        if self.has_carried_jobs() && self.round_pacer.may_propose(&self.carried_jobs, now) {
            let jobs = take(&mut self.carried_jobs);
            let drafts = self.start_round(jobs, now, effects);
            effects.actions.extend(drafts.into_iter().map(Action::Propose));
        }
    }
}
