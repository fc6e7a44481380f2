//! One cycle on the leader, from queued requests to their outcomes.

mod admission;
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
use realmlog_protocol::{Entry, SignedEvent};
pub(crate) use receipts::Lookup;

use crate::node::{Node, run_computation};
use crate::scheduling::{
    CyclePermit, Job, Request, Sender, Work, observe_remote_traffic, reject_jobs,
};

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
pub(crate) async fn run_cycle(node: Arc<Node>, requests: Vec<Request>, permit: CyclePermit) {
    node.counters.cycles.add(1);
    node.transport.delay_flush(MAX_FLUSH_DELAY);
    let mut cycle = Cycle::default();
    let requests = intake::defer_requests_without_evidence(&node, requests);
    requests.into_iter().flat_map(|request| request.jobs).for_each(|job| cycle.add_job(job));
    if let Some(Sender::Peer(peer)) = cycle.peer_entries.first().map(|job| job.slot.get_sender()) {
        observe_remote_traffic(&node, peer);
    }

    // Promise P5 rests on this barrier: it begins after every event of the cycle has arrived.
    let mut admission_time = None;
    if !cycle.bare_events.is_empty() || !cycle.verified_events.is_empty() {
        match node.wait_for_authority().await {
            Ok(time) => admission_time = Some(time),
            Err(rejection) => {
                reject_jobs(cycle.bare_events.drain(..), &rejection);
                reject_jobs(cycle.verified_events.drain(..), &rejection);
            }
        }
    }

    let signature_count = cycle.bare_events.len() + cycle.peer_entries.len();
    node.counters.signed_events_verified.add(signature_count);
    if permit.is_isolated {
        node.counters.events_isolated.add(signature_count);
    }
    let is_long = permit.is_isolated || signature_count > MAX_INLINE_SIGNATURES;
    let verifying_node = node.clone();
    let mut cycle =
        run_computation(is_long, move || verification::verify_cycle(&verifying_node, cycle)).await;

    intake::enforce_realm_quota(&node, &mut cycle);

    let messages = admission_time
        .map(|time| admission::admit_events(&node, &mut cycle, time))
        .unwrap_or_default();
    if let Some(largest) = messages.iter().max_by_key(|message| message.jobs.len()) {
        observe_remote_traffic(&node, largest.route.organization);
    }
    for message in messages {
        forwarding::send_message(&node, message);
    }
    sequencing::order_entries(&node, cycle.verified_entries, cycle.lookups, permit).await;
    node.transport.flush_now();
}
