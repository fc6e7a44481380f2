//! The checks that need no realm state: signatures in pooled batches, then bodies.

use realmlog_core::{
    CheckError, EvidencePin, Pending, SignaturePolicy, Unverified, VerifiedEntry, VerifiedEvent,
    Verifier,
};
use realmlog_crypto::prefetch_value;
use realmlog_protocol::{Body, ErrorCode, Rejection, SignedEvent, reject};

use super::Cycle;
use crate::errors::convert_check_error;
use crate::node::Node;
use crate::scheduling::{Job, Slot};

/// Brings the evidence of the cycle's bare events into the cache, where the result keeps it. Also
/// returns whether all of it exists.
pub(super) fn load_event_evidence<'a>(
    node: &'a Node,
    cycle: &Cycle,
) -> Result<(EvidencePin<'a>, bool), Rejection> {
    cycle.bare_events.iter().for_each(|job| prefetch_value(&*job.item));
    let mut ids = Vec::with_capacity(cycle.bare_events.len());
    ids.extend(cycle.bare_events.iter().flat_map(|job| job.item.list_evidence_ids()));
    let pin = node.evidence.pin_evidence(ids.clone());
    let mut is_complete = true;
    for id in node.evidence.list_missing(&ids) {
        is_complete &= node.load_evidence(&id)?;
    }
    Ok((pin, is_complete))
}

/// The cache can evict an object before its use, which says nothing about the event.
fn convert_verification_error(node: &Node, error: CheckError) -> Rejection {
    match error {
        CheckError::Pending(Pending::MissingEvidence(id))
            if node.load_evidence(&id) != Ok(false) =>
        {
            reject!(Overloaded, "evidence {id} was not in the cache when the event was verified")
        }
        error => convert_check_error(error),
    }
}

/// Moves the cycle's bare events to its verified events, or refuses them.
pub(super) fn verify_bare_events(node: &Node, cycle: &mut Cycle) {
    verify_jobs(
        node,
        std::mem::take(&mut cycle.bare_events),
        |events| Verifier::new(&node.evidence, SignaturePolicy::Verify).verify_boxed_events(events),
        VerifiedEvent::get_event,
        |event, body| body.map_or(Ok(()), |body| body.check_names(&event.action)),
        true,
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
        // The signer's organization has checked the names.
        |_, _| Ok(()),
        false,
        &mut cycle.verified_entries,
    );
}

/// With `allows_lookup`, an operation of a transaction may lack its body. Its admission then only
/// asks for its receipt.
fn verify_jobs<Input, Output, Refused>(
    node: &Node,
    jobs: Vec<Job<Input>>,
    verify_batch: impl FnOnce(Vec<Input>) -> Vec<Result<Output, Box<Unverified<Refused>>>>,
    get_event: impl Fn(&Output) -> &SignedEvent,
    check_names: impl Fn(&SignedEvent, Option<&Body>) -> Result<(), Rejection>,
    allows_lookup: bool,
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
    // The events behind one that must be sent again would overtake it.
    let mut last_failure = None::<(Slot, Rejection)>;
    for (result, (body, slot)) in verify_batch(inputs).into_iter().zip(remainders) {
        let result =
            result.map_err(|unverified| convert_verification_error(node, unverified.error));
        let digest = body.as_ref().and_then(|_| digests.next());
        if let Some((_, failure)) =
            last_failure.as_ref().filter(|(failed, _)| slot.follows_in_batch(failed))
        {
            slot.send_rejection(failure.clone());
            continue;
        }
        let check_body = |item: Output| match get_event(&item).body == digest {
            true => Ok(item),
            false if body.is_none() && allows_lookup && get_event(&item).transaction.is_some() => {
                Ok(item)
            }
            false => get_event(&item).check_body(body.as_ref()).map(|()| item),
        };
        let check_names =
            |item: Output| check_names(get_event(&item), body.as_ref()).map(|()| item);
        match result.and_then(check_body).and_then(check_names) {
            Ok(item) => verified_jobs.push(Job { item, body, slot }),
            Err(failure) if failure.code.is_retryable() => {
                if let Some((slot, failure)) = last_failure.replace((slot, failure)) {
                    slot.send_rejection(failure);
                }
            }
            Err(rejection) => {
                if matches!(
                    rejection.code,
                    ErrorCode::InvalidSignature | ErrorCode::InvalidAdmission
                ) {
                    node.queue.record_bad_signature(slot.get_sender());
                }
                slot.refuse_copy(rejection);
            }
        }
    }
    if let Some((slot, failure)) = last_failure {
        slot.send_rejection(failure);
    }
}
