//! The checks that need no realm state: signatures in pooled batches, then bodies.

use std::sync::Arc;
use std::time::Duration;

use realmlog_core::{
    BoxedEntry, CheckError, EvidencePin, Pending, SignaturePolicy, Unverified, VerifiedEntry,
    VerifiedEvent, Verifier,
};
use realmlog_crypto::prefetch_value;
use realmlog_engine::sequencer::{Batch, CycleId, Job, ReadyJobs, Slot, UnadmittedJobs, Work};
use realmlog_protocol::{Body, ErrorCode, Rejection, SignedEvent, reject};

use super::stage_output::StageOutput;
use super::{Input, archived_targets, local_rules, missing_evidence};
use crate::errors::convert_check_error;
use crate::node::Node;

/// Verifies the events of `cycle`, except those that must wait for evidence or the archive.
pub(super) fn verify_batch(
    node: &Arc<Node>,
    cycle: CycleId,
    batch: Batch,
    output: &mut StageOutput,
) {
    let Batch { events, mut requests, .. } = batch;
    let mut unadmitted_jobs = UnadmittedJobs { bare_events: events, verified_events: Vec::new() };
    let mut ready_jobs = ReadyJobs::default();
    if !requests.is_empty() {
        archived_targets::defer_redactions(node, &mut requests, output);
        let ids = missing_evidence::list_evidence_ids(&requests);
        let _pin = node.evidence.pin_evidence(ids.clone());
        missing_evidence::defer_requests(node, &mut requests, &ids, output);
        let mut peer_entries = Vec::with_capacity(requests.iter().map(|it| it.jobs.len()).sum());
        for Job { item, body, slot } in requests.into_iter().flat_map(|request| request.jobs) {
            match item {
                Work::Bare(item) => unadmitted_jobs.bare_events.push(Job { item, body, slot }),
                Work::Verified(item) => {
                    unadmitted_jobs.verified_events.push(Job { item, body, slot })
                }
                Work::Admitted(item) => peer_entries.push(Job { item, body, slot }),
                Work::Lookup(item) => ready_jobs.lookups.push(Job { item: *item, body, slot }),
            }
        }
        verify_peer_entries(node, peer_entries, &mut ready_jobs.entries, output);
        let times = ready_jobs.entries.iter().map(|job| job.item.get_entry().admission.time);
        let age_ms = times.min().map_or(0, |time| node.clock.get_time_ms().saturating_sub(time));
        ready_jobs.max_admission_age = Duration::from_millis(age_ms);
        local_rules::refuse_noncurrent_keys(node, &mut ready_jobs);
        local_rules::refuse_withdrawn_signers(node, &mut ready_jobs);
        local_rules::enforce_realm_quota(node, &mut ready_jobs);
    }
    // Evidence that is absent now may have been applied by the end of the barrier.
    if !unadmitted_jobs.bare_events.is_empty()
        && let Ok((_pin, true)) = load_event_evidence(node, &unadmitted_jobs.bare_events)
    {
        verify_bare_events(node, &mut unadmitted_jobs, output);
    }
    output.push_input(Input::Verified { cycle, unadmitted_jobs, ready_jobs });
}

/// Verifies the bare events of `jobs` after their barrier, and so refuses those without evidence.
pub(super) fn verify_remaining_events(
    node: &Node,
    jobs: &mut UnadmittedJobs,
    output: &mut StageOutput,
) -> Result<(), Rejection> {
    if !jobs.bare_events.is_empty() {
        let _pin = load_event_evidence(node, &jobs.bare_events)?;
        verify_bare_events(node, jobs, output);
    }
    Ok(())
}

/// Brings the evidence of `events` into the cache, where the result keeps it. Also returns whether
/// all of it exists.
fn load_event_evidence<'a>(
    node: &'a Node,
    events: &[Job<Box<SignedEvent>>],
) -> Result<(EvidencePin<'a>, bool), Rejection> {
    events.iter().for_each(|job| prefetch_value(&*job.item));
    let mut ids = Vec::with_capacity(events.len());
    ids.extend(events.iter().flat_map(|job| job.item.list_evidence_ids()));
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

/// Moves the bare events of `jobs` to its verified events, or refuses them.
fn verify_bare_events(node: &Node, jobs: &mut UnadmittedJobs, output: &mut StageOutput) {
    verify_jobs(
        node,
        std::mem::take(&mut jobs.bare_events),
        |events| Verifier::new(&node.evidence, SignaturePolicy::Verify).verify_boxed_events(events),
        VerifiedEvent::get_event,
        |event, body| body.map_or(Ok(()), |body| body.check_names(&event.action)),
        true,
        (&mut jobs.verified_events, output),
    );
}

/// Moves `jobs` to `verified_jobs`, or refuses them.
fn verify_peer_entries(
    node: &Node,
    jobs: Vec<Job<BoxedEntry>>,
    verified_jobs: &mut Vec<Job<VerifiedEntry>>,
    output: &mut StageOutput,
) {
    verify_jobs(
        node,
        jobs,
        |entries| {
            Verifier::new(&node.evidence, SignaturePolicy::Verify).verify_boxed_entries(entries)
        },
        VerifiedEntry::get_event,
        // The signer's organization has checked the names.
        |_, _| Ok(()),
        false,
        (verified_jobs, output),
    );
}

/// With `allows_lookup`, an operation of a transaction may lack its body. Its admission then only
/// asks for its receipt.
fn verify_jobs<Item, Output, Refused>(
    node: &Node,
    jobs: Vec<Job<Item>>,
    verify_batch: impl FnOnce(Vec<Item>) -> Vec<Result<Output, Box<Unverified<Refused>>>>,
    get_event: impl Fn(&Output) -> &SignedEvent,
    check_names: impl Fn(&SignedEvent, Option<&Body>) -> Result<(), Rejection>,
    allows_lookup: bool,
    (verified_jobs, output): (&mut Vec<Job<Output>>, &mut StageOutput),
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
            output.answers.reject_slot(slot, failure.clone());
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
                    output.answers.reject_slot(slot, failure);
                }
            }
            Err(rejection) => {
                if matches!(
                    rejection.code,
                    ErrorCode::InvalidSignature | ErrorCode::InvalidAdmission
                ) {
                    output.push_input(Input::BadSignature(slot.get_sender()));
                }
                output.answers.refuse_copy(slot, rejection);
            }
        }
    }
    if let Some((slot, failure)) = last_failure {
        output.answers.reject_slot(slot, failure);
    }
}
