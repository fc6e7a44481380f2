//! The checks that need no realm state: signatures in pooled batches, then bodies.

use realmlog_core::{SignaturePolicy, Unverified, VerifiedEntry, VerifiedEvent, Verifier};
use realmlog_crypto::prefetch_value;
use realmlog_protocol::{Body, ErrorCode, Rejection, SignedEvent};

use super::Cycle;
use crate::errors::convert_check_error;
use crate::node::Node;
use crate::scheduling::Job;

/// Brings the evidence of the cycle's bare events into the cache. Returns whether all of it exists.
pub(super) fn load_event_evidence(node: &Node, cycle: &Cycle) -> Result<bool, Rejection> {
    cycle.bare_events.iter().for_each(|job| prefetch_value(&*job.item));
    let mut ids = Vec::with_capacity(cycle.bare_events.len());
    ids.extend(cycle.bare_events.iter().flat_map(|job| job.item.list_evidence_ids()));
    let missing_ids = node.evidence.list_missing(&ids);
    missing_ids.iter().try_fold(true, |is_complete, id| Ok(node.load_evidence(id)? && is_complete))
}

/// Moves the cycle's bare events to its verified events, or refuses them.
pub(super) fn verify_bare_events(node: &Node, cycle: &mut Cycle) {
    verify_jobs(
        node,
        std::mem::take(&mut cycle.bare_events),
        |events| Verifier::new(&node.evidence, SignaturePolicy::Verify).verify_boxed_events(events),
        VerifiedEvent::get_event,
        |event, body| body.map_or(Ok(()), |body| body.check_names(&event.action)),
        &mut cycle.verified_events,
    );
}

/// Moves the cycle's peer entries to its verified entries, or refuses them.
pub(super) fn verify_peer_entries(node: &Node, cycle: &mut Cycle) {
    verify_jobs(
        node,
        std::mem::take(&mut cycle.peer_entries),
        |entries| {
            Verifier::new(&node.evidence, SignaturePolicy::Verify).verify_boxed_entries(entries)
        },
        VerifiedEntry::get_event,
        // The signer's organization has checked the names, unless it runs an earlier version.
        |_, _| Ok(()),
        &mut cycle.verified_entries,
    );
}

fn verify_jobs<Input, Output, Refused>(
    node: &Node,
    jobs: Vec<Job<Input>>,
    verify_batch: impl FnOnce(Vec<Input>) -> Vec<Result<Output, Box<Unverified<Refused>>>>,
    get_event: impl Fn(&Output) -> &SignedEvent,
    check_names: impl Fn(&SignedEvent, Option<&Body>) -> Result<(), Rejection>,
    verified_jobs: &mut Vec<Job<Output>>,
) {
    if jobs.is_empty() {
        return;
    }
    node.counters.signed_events_verified.add(jobs.len());
    verified_jobs.reserve(jobs.len());
    let (inputs, remainders): (Vec<_>, Vec<_>) =
        jobs.into_iter().map(|job| (job.item, (job.body, job.slot))).unzip();
    let bodies: Vec<_> = remainders.iter().filter_map(|(body, _)| body.as_ref()).collect();
    let mut digests = Body::compute_digests(bodies.into_iter()).collect::<Vec<_>>().into_iter();
    for (result, (body, slot)) in verify_batch(inputs).into_iter().zip(remainders) {
        let result = result.map_err(|unverified| convert_check_error(unverified.error));
        let digest = body.as_ref().and_then(|_| digests.next());
        let check_body = |item: Output| match get_event(&item).body == digest {
            true => Ok(item),
            false => get_event(&item).check_body(body.as_ref()).map(|()| item),
        };
        let check_names =
            |item: Output| check_names(get_event(&item), body.as_ref()).map(|()| item);
        match result.and_then(check_body).and_then(check_names) {
            Ok(item) => verified_jobs.push(Job { item, body, slot }),
            Err(rejection) => {
                if matches!(
                    rejection.code,
                    ErrorCode::InvalidSignature | ErrorCode::InvalidAdmission
                ) {
                    node.queue.record_bad_signature(slot.get_sender());
                }
                slot.send_rejection(rejection);
            }
        }
    }
}
