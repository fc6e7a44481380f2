//! The unanswered requests: their share of memory, and the outcomes that they have so far.

use std::iter::repeat_n;
use std::time::Instant;

use realmlog_protocol::limits::MAX_TRANSACTION_OPERATIONS;
use realmlog_protocol::{Action, Body, Outcome, PersonId, SignedEvent, Submission, reject};
use slab::Slab;
use smallvec::{SmallVec, smallvec};

use super::person_limits::ExcessShare;
use super::{
    BatchId, Budget, DeliveryCost, Job, MAX_REQUEST_BYTES, MAX_TRANSACTION_REQUEST_BYTES,
    Reservation, Sender, Slot, Work, weaken_refusal,
};

/// Memory that only urgent requests can use.
const URGENT_BUDGET_BYTES: usize = 16 << 20;
/// An empty table releases its allocation if that holds more requests than this.
const MAX_IDLE_CAPACITY: usize = 4096;

/// One outcome for each event of a request.
pub type Outcomes = SmallVec<[Outcome; 1]>;

/// A request that has not entered the queue. Build it on the thread that has decoded its events.
pub struct NewRequest {
    pub(super) sender: Sender,
    /// The person of the signer that `sender` names, if the node knows that signer.
    pub(super) person: Option<PersonId>,
    items: SmallVec<[(Work, Option<Body>); 1]>,
    batch_lengths: Vec<usize>,
    pub(super) byte_count: usize,
    pub(super) delivery_costs: SmallVec<[DeliveryCost; 1]>,
    is_urgent: bool,
    /// Whether it is a client's content without a redaction, which may have to wait for the archive.
    pub(super) is_plain_content: bool,
    /// Whether the signer that `sender` names is known to be revoked. The request then yields sooner.
    pub is_revoked: bool,
}

impl NewRequest {
    pub fn from_submissions(
        sender: Sender,
        person: Option<PersonId>,
        submissions: Vec<Submission>,
    ) -> Self {
        let is_plain_content = submissions.iter().all(|Submission { event, .. }| {
            event.action.is_content() && !matches!(event.action, Action::MessageRedact(_))
        });
        let convert = |Submission { event, body }| (Work::Bare(Box::new(event)), body);
        let items = submissions.into_iter().map(convert);
        Self { person, is_plain_content, ..Self::new(sender, items, Vec::new()) }
    }

    /// `batch_lengths` may divide a peer's request into its clients' requests.
    pub fn new(
        sender: Sender,
        items: impl Iterator<Item = (Work, Option<Body>)>,
        batch_lengths: Vec<usize>,
    ) -> Self {
        let items = SmallVec::from_iter(items);
        let is_urgent = items.iter().all(|(work, _)| match work {
            Work::Bare(event) => !event.action.is_content(),
            Work::Admitted(entry) => !entry[0].event.action.is_content(),
            Work::Verified(_) | Work::Lookup(_) => false,
        });
        let byte_count = items.iter().map(|(work, body)| work.estimate_bytes(body)).sum();
        Self {
            sender,
            person: None,
            items,
            batch_lengths,
            byte_count,
            delivery_costs: SmallVec::new(),
            is_urgent,
            is_plain_content: false,
            is_revoked: false,
        }
    }

    /// Calls `estimate_cost` with each event that may commit, and the length of its body.
    pub fn set_delivery_costs(
        &mut self,
        mut estimate_cost: impl FnMut(&SignedEvent, usize) -> Option<DeliveryCost>,
    ) {
        for (work, body) in &self.items {
            let Some(event) = work.get_event() else { continue };
            let body_bytes = body.as_ref().map_or(0, |body| body.content.len());
            let Some(cost) = estimate_cost(event, body_bytes) else { continue };
            match self.delivery_costs.last_mut().filter(|last| last.person == cost.person) {
                Some(last) => last.byte_count += cost.byte_count,
                None => self.delivery_costs.push(cost),
            }
        }
    }

    pub fn get_sender(&self) -> Sender {
        self.sender
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn get_event_count(&self) -> usize {
        self.items.len()
    }

    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    /// Returns the outcomes of a request for which a queue has no memory.
    pub fn build_overload_outcomes(&self) -> Outcomes {
        let rejection = reject!(
            Overloaded,
            "the station's queue has no room for {} more bytes from this sender",
            self.byte_count
        );
        smallvec![Outcome::Unknown(rejection); self.items.len()]
    }

    /// Returns the outcomes of a request that arrives after the node has stopped.
    pub fn build_shutdown_outcomes(&self) -> Outcomes {
        smallvec![build_shutdown_outcome(); self.items.len()]
    }

    fn has_valid_size(&self) -> bool {
        (1..=MAX_REQUEST_BYTES).contains(&self.byte_count)
            || (self.items.len() <= MAX_TRANSACTION_OPERATIONS
                && (1..=MAX_TRANSACTION_REQUEST_BYTES).contains(&self.byte_count))
    }

    /// Gives each event a slot in the request that [`RequestTable::insert_request`] has accepted.
    pub(super) fn into_jobs(
        self,
        request_key: u32,
        arrival_time: Instant,
    ) -> impl Iterator<Item = Job<Work>> {
        let Self { sender, items, batch_lengths, is_urgent, .. } = self;
        let mut batch_indexes =
            (0..).zip(batch_lengths).flat_map(|(index, length)| repeat_n(index, length));
        (0..).zip(items).map(move |(index, (item, body))| {
            let default_index = if matches!(sender, Sender::Client(..)) { 0 } else { index };
            let batch_index = batch_indexes.next().unwrap_or(default_index);
            let slot = Slot {
                sender,
                batch_id: BatchId { request_key, batch_index },
                index,
                byte_count: item.estimate_bytes(&body) as u32,
                arrival_time,
                is_urgent,
                is_in_doubt: false,
                is_new: true,
                is_bare: matches!(item, Work::Bare(_)),
                is_undecided: false,
                window_share: None,
            };
            Job { item, body, slot }
        })
    }
}

fn build_shutdown_outcome() -> Outcome {
    Outcome::Unknown(reject!(StationUnavailable, "the node is shutting down"))
}

struct OpenRequest<Reply> {
    reply: Reply,
    reservation: Reservation<Sender>,
    excess_share: Option<ExcessShare>,
    event_count: usize,
    unanswered_count: usize,
    /// Empty until the first outcome. A request of one event never uses it.
    outcomes: Vec<Option<Outcome>>,
}

pub(super) struct RequestTable<Reply> {
    requests: Slab<OpenRequest<Reply>>,
    /// For content and for urgent requests.
    budgets: [Budget<Sender>; 2],
}

impl<Reply> RequestTable<Reply> {
    pub fn new(max_content_bytes: usize) -> Self {
        let budgets = [Budget::new(max_content_bytes), Budget::new(URGENT_BUDGET_BYTES)];
        Self { requests: Slab::new(), budgets }
    }

    /// Returns the key of `request`, or returns `reply` if the sender has used up its share.
    pub fn insert_request(&mut self, request: &NewRequest, reply: Reply) -> Result<u32, Reply> {
        let budget = &mut self.budgets[usize::from(request.is_urgent)];
        let reserve = || budget.try_reserve(request.sender, request.byte_count);
        let Some(reservation) = request.has_valid_size().then(reserve).flatten() else {
            return Err(reply);
        };
        let (event_count, outcomes) = (request.items.len(), Vec::new());
        let request = OpenRequest {
            reply,
            reservation,
            excess_share: None,
            event_count,
            unanswered_count: event_count,
            outcomes,
        };
        Ok(self.requests.insert(request) as u32)
    }

    /// Keeps `share` until the request of `slot` is answered.
    pub fn attach_share(&mut self, slot: &Slot, share: ExcessShare) {
        self.requests[slot.batch_id.request_key as usize].excess_share = Some(share);
    }

    /// Returns the request's reply, outcomes and share if `slot` was its last.
    pub fn record_outcome(
        &mut self,
        slot: Slot,
        outcome: Outcome,
    ) -> Option<(Reply, Outcomes, Option<ExcessShare>)> {
        let outcome = if slot.is_in_doubt { weaken_refusal(outcome) } else { outcome };
        let key = slot.batch_id.request_key as usize;
        let request = &mut self.requests[key];
        request.unanswered_count -= 1;
        let outcomes = if request.event_count == 1 {
            smallvec![outcome]
        } else {
            request.outcomes.resize(request.event_count, None);
            request.outcomes[slot.index as usize] = Some(outcome);
            if request.unanswered_count > 0 {
                return None;
            }
            request.take_outcomes()
        };
        let OpenRequest { reply, reservation, excess_share, .. } = self.requests.remove(key);
        self.budgets[usize::from(slot.is_urgent)].release(reservation);
        if self.requests.is_empty() && self.requests.capacity() > MAX_IDLE_CAPACITY {
            self.requests = Slab::new();
        }
        Some((reply, outcomes, excess_share))
    }

    pub fn get_unanswered_bytes(&self) -> usize {
        self.budgets.iter().map(Budget::get_reserved_bytes).sum()
    }

    /// Answers every event without an outcome `unknown`.
    pub fn drain_requests(&mut self) -> impl Iterator<Item = (Reply, Outcomes)> {
        self.requests.drain().map(|mut request| {
            let outcomes = request.take_outcomes();
            (request.reply, outcomes)
        })
    }
}

impl<Reply> OpenRequest<Reply> {
    fn take_outcomes(&mut self) -> Outcomes {
        self.outcomes.resize(self.event_count, None);
        let outcomes = std::mem::take(&mut self.outcomes).into_iter();
        Vec::from_iter(outcomes.map(|outcome| outcome.unwrap_or_else(build_shutdown_outcome)))
            .into()
    }
}
