//! What the [`super::Sequencer`] is told, and what it has its owner do.

use std::time::Duration;

use realmlog_core::VerifiedEvent;
use realmlog_protocol::{OrganizationId, Rejection, Timestamp};

use super::{
    Answers, Batch, CycleId, CycleInfo, Draft, Job, Message, NewRequest, ProposalReceipts,
    ProposalToken, ReadyJobs, Request, Response, Retry, Sender, UnadmittedJobs,
};

pub struct SequencerConfig {
    /// The memory for content that is not yet answered.
    pub max_queued_bytes: usize,
    /// The number of threads that run stages, at least 2.
    pub worker_count: usize,
    /// The time after which an event that has reached no station is answered `unknown`.
    pub request_timeout: Duration,
    /// The rate beyond which a person's content yields to that of others. Each KiB of a body counts as one event.
    pub person_events_per_second: u32,
}

/// The state of the node's tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TickState {
    /// Work starts at once.
    Unpaced,
    /// The tick for which the sequencer has waited has just opened.
    Started,
    Open,
    Closed,
}

/// `Reply` is where the outcomes of a request go, and `Command` a proposal without events.
pub enum Input<Reply, Command> {
    /// Starts the work that is due. Send it after each series of other inputs, and at the timeout.
    Status {
        tick: TickState,
        is_leader: bool,
    },
    Request(NewRequest, Reply),
    /// A command that is to share the next cycle's Raft round.
    Command(Command),
    Answers(Answers),
    BadSignature(Sender),
    /// A request that the verification had to put off.
    Requeue(Request),
    /// Events that need a new admission for a station, but no second signature check.
    Resume(OrganizationId, Vec<Job<VerifiedEvent>>),
    /// Events that were not admitted, because their station's window was full.
    WindowFull(OrganizationId, Vec<Job<VerifiedEvent>>),
    Retry(Retry),
    BarrierEnded {
        cycle: CycleId,
        result: Result<Timestamp, Rejection>,
    },
    Verified {
        cycle: CycleId,
        unadmitted_jobs: UnadmittedJobs,
        ready_jobs: ReadyJobs,
    },
    /// A message of a cycle's admission, with its encoding.
    Message(Message, Vec<u8>),
    Admitted {
        cycle: CycleId,
        ready_jobs: ReadyJobs,
    },
    /// `apply_duration` is `None` if the proposal has failed or was not made.
    ProposalEnded {
        token: ProposalToken,
        apply_duration: Option<Duration>,
        /// The time that a barrier would return, if the proposal is one and has been applied.
        admission_time: Option<Timestamp>,
    },
    /// Follows [`Self::ProposalEnded`], once the proposal's events are answered.
    ProposalAnswered {
        token: ProposalToken,
        receipts: Option<ProposalReceipts>,
    },
    /// The station's key has changed, so commits may have been lost.
    ReceiptsOutdated,
    /// The latency of recent fsyncs. Send it after each proposal.
    SyncLatency(Duration),
    /// How long frames wait for the link to other organizations, or `None` if that is unknown.
    UplinkDelay(Option<Duration>),
    Response(Response),
    ConnectEnded {
        organization: OrganizationId,
        is_connected: bool,
    },
}

/// A stage that the owner runs, on any thread. Each job in it must come back in an [`Input`].
pub enum Action {
    /// Ends with [`Input::BarrierEnded`].
    StartBarrier(CycleId),
    /// Ends with [`Input::Verified`].
    Verify { cycle: CycleInfo, batch: Batch },
    /// Admits `jobs` at `time`, and ends with [`Input::Admitted`]. Content for `full_stations` needs
    /// a window share.
    Admit {
        cycle: CycleInfo,
        jobs: UnadmittedJobs,
        time: Timestamp,
        full_stations: Vec<OrganizationId>,
    },
    /// Ends with [`Input::ProposalEnded`] and [`Input::ProposalAnswered`].
    Propose(Draft),
    /// Sends an encoded message, and ends with [`Input::Response`] or [`Input::Retry`].
    Send(Message, Vec<u8>),
    /// One response holds few receipts, but costs a signature check and a write to each client's
    /// socket. So all that one tick has read are verified together.
    VerifyResponses(Vec<Response>),
    /// Ends with [`Input::ConnectEnded`], also when the node stops leading.
    Connect(OrganizationId),
    /// Ends with [`Input::UplinkDelay`].
    MeasureUplink,
}

/// The increase of the station's counters of the same names.
#[derive(Default)]
pub struct SequencerCounters {
    pub events_queued: usize,
    pub events_shed: usize,
    pub signed_events_queued: usize,
    pub events_isolated: usize,
    pub events_throttled: usize,
    pub events_paced: usize,
    pub events_retried: usize,
    pub cycles: usize,
    pub overlapped_cycles: usize,
}
