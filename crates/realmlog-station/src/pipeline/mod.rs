//! One cycle on the leader, from queued requests to their outcomes.

mod admission;
mod foreign_receipts;
mod forwarding;
mod intake;
mod receipts;
mod sequencing;
mod verification;
pub(crate) mod wire;

use std::sync::Arc;
use std::time::Duration;

pub(crate) use intake::register_intake;
use realmlog_core::{VerifiedEntry, VerifiedEvent};
use realmlog_protocol::{Entry, Rejection, SignedEvent, Timestamp};
pub(crate) use receipts::Lookup;

use crate::node::{Node, run_computation};
use crate::scheduling::{CyclePermit, Job, Request, Work, observe_remote_traffic, reject_jobs};

/// A cycle with more signatures than this takes over 1 ms to verify, and leaves the async threads.
const MAX_INLINE_SIGNATURES: usize = 256;

/// The events that a cycle forwards wait this long for its outcomes and commits, so that all
/// share one socket write per peer.
const MAX_FLUSH_DELAY: Duration = Duration::from_millis(8);

/// The events of one cycle by stage. Each list keeps the order of every request.
#[derive(Default)]
struct Cycle {
    bare_events: Vec<Job<SignedEvent>>,
    verified_events: Vec<Job<VerifiedEvent>>,
    peer_entries: Vec<Job<Entry>>,
    /// Ready to be ordered by this station.
    verified_entries: Vec<Job<VerifiedEntry>>,
    lookups: Vec<Job<Lookup>>,
}

impl Cycle {
    fn new(requests: Vec<Request>) -> Self {
        let mut cycle = Self::default();
        // Jobs are large, so the lists must not grow by copying.
        let count_jobs = |is_counted: fn(&Work) -> bool| {
            requests
                .iter()
                .flat_map(|request| &request.jobs)
                .filter(|job| is_counted(&job.item))
                .count()
        };
        cycle.bare_events.reserve(count_jobs(|work| matches!(work, Work::Bare(_))));
        cycle.peer_entries.reserve(count_jobs(|work| matches!(work, Work::Admitted(_))));
        requests.into_iter().flat_map(|request| request.jobs).for_each(|job| cycle.add_job(job));
        cycle
    }

    /// Returns the time for admissions, or `None` if no event is left that needs one. Promise P5
    /// rests on this barrier: it begins after every event of the cycle has arrived.
    async fn wait_for_authority(&mut self, node: &Node) -> Option<Timestamp> {
        if self.bare_events.is_empty() && self.verified_events.is_empty() {
            return None;
        }
        let reject_events = |rejection: &Rejection| {
            reject_jobs(self.bare_events.drain(..), rejection);
            reject_jobs(self.verified_events.drain(..), rejection);
        };
        node.wait_for_authority().await.inspect_err(reject_events).ok()
    }

    async fn verify_signatures(self, node: &Arc<Node>, is_isolated: bool) -> Self {
        let event_count = self.bare_events.len() + self.peer_entries.len();
        node.counters.signed_events_verified.add(event_count);
        if is_isolated {
            node.counters.events_isolated.add(event_count);
        }
        let (node, is_long) = (node.clone(), is_isolated || event_count > MAX_INLINE_SIGNATURES);
        run_computation(is_long, move || verification::verify_cycle(&node, self)).await
    }

    fn add_job(&mut self, Job { item, body, slot }: Job<Work>) {
        match item {
            Work::Bare(item) => self.bare_events.push(Job { item, body, slot }),
            Work::Verified(item) => self.verified_events.push(Job { item, body, slot }),
            Work::Admitted(item) => self.peer_entries.push(Job { item, body, slot }),
            Work::Lookup(item) => self.lookups.push(Job { item, body, slot }),
        }
    }
}

/// Gives every event of `requests` an outcome, or sends it on to another organization.
pub(crate) async fn run_cycle(node: Arc<Node>, mut requests: Vec<Request>, permit: CyclePermit) {
    node.counters.cycles.add(1);
    node.transport.delay_flush(MAX_FLUSH_DELAY);
    node.queue.shed_stale_jobs(&mut requests);
    let mut cycle = Cycle::new(intake::defer_requests_without_evidence(&node, requests));
    let source = cycle.peer_entries.first().map(|job| job.item.admission.checkpoint.organization);

    let admission_time = cycle.wait_for_authority(&node).await;
    let mut cycle = cycle.verify_signatures(&node, permit.is_isolated).await;
    intake::enforce_realm_quota(&node, &mut cycle);
    let messages = admission_time
        .map(|time| admission::admit_events(&node, &mut cycle, time))
        .unwrap_or_default();

    let largest_message = messages.iter().max_by_key(|message| message.jobs.len());
    if let Some(peer) = source.or(largest_message.map(|message| message.route.organization)) {
        observe_remote_traffic(&node, peer);
    }
    for message in messages {
        forwarding::send_message(&node, message);
    }
    sequencing::order_entries(&node, cycle.verified_entries, cycle.lookups, permit).await;
    node.transport.flush_now();
}
