//! Finds each event's station, checks its grants against the control realm, and countersigns.

use std::collections::BTreeMap;
use std::sync::Arc;

use realmlog_core::{VerifiedCheckpoint, VerifiedEntry, VerifiedEvent};
use realmlog_engine::sequencer::{
    Class, EventKey, Job, Lookup, Message, Outbound, ReadyJobs, Route, Sender, UnadmittedJobs,
};
use realmlog_ledger::is_redaction_target;
use realmlog_protocol::{
    Action, Event, EvidenceId, OrganizationId, Outcome, Rejection, SigningKey, Timestamp, reject,
    require,
};

use super::Input;
use super::forwarding::encode_message;
use super::stage_output::{StageOutput, Step};
use super::verification::verify_remaining_events;
use crate::control::SuccessorCheck;
use crate::errors::convert_check_error;
use crate::keys::MAX_SIGNATURE_LEAVES;
use crate::node::Node;

type Routed<Stage> = (Route, Job<Stage>);

/// Admits `jobs` at `time`, which comes from a barrier begun after they arrived. Returns those of
/// this station's realms, and adds the messages with the others to `output`.
pub(super) fn admit_jobs(
    node: &Arc<Node>,
    mut jobs: UnadmittedJobs,
    time: Timestamp,
    full_stations: &[OrganizationId],
    output: &mut StageOutput,
) -> ReadyJobs {
    let mut ready_jobs = ReadyJobs::default();
    if let Err(failure) = verify_remaining_events(node, &mut jobs, output) {
        output.answers.reject_jobs(jobs.bare_events, &failure);
        output.answers.reject_jobs(jobs.verified_events, &failure);
        return ready_jobs;
    }
    let mut successor_check = SuccessorCheck::new(node);
    let routed_jobs =
        route_events(node, jobs.verified_events, full_stations, &mut successor_check, output);
    if routed_jobs.is_empty() {
        return ready_jobs;
    }
    let certificate_id = node.read_state().control.get_checkpoint().station_certificate;
    // The cache may have evicted it. A failure shows when the checkpoint is resolved.
    let _ = node.load_evidence(&certificate_id);
    // One lock covers the checkpoint and the liveness of every grant, so that they agree.
    let state = node.read_state();
    let authority = node.get_signer(&state).and_then(|signer| {
        let checkpoint = node.evidence.resolve_checkpoint(&state.control.get_checkpoint());
        Ok((signer.key, checkpoint.map_err(convert_check_error)?))
    });
    let check_grants = |(route, job): &Routed<VerifiedEvent>| {
        (route.class != Class::Relay).then(|| {
            state.control.check_bundle(job.item.get_bundle(), time)?;
            successor_check.check_event(&job.item)?;
            if job.body.is_none() {
                job.item.get_event().check_body(None)?;
            }
            if route.organization == node.organization {
                Ok(())
            } else {
                check_acceptance(&job.item)
            }
        })
    };
    let verdicts: Vec<_> = routed_jobs.iter().map(check_grants).collect();
    drop(state);
    let (key, checkpoint) = match authority {
        Ok(authority) => authority,
        Err(rejection) => {
            output.answers.reject_jobs(routed_jobs.into_iter().map(|(_, job)| job), &rejection);
            return ready_jobs;
        }
    };

    let mut messages = Vec::new();
    let mut live_jobs = Vec::with_capacity(routed_jobs.len());
    let mut unrecorded_jobs = BTreeMap::<_, Vec<_>>::new();
    for ((route, job), verdict) in routed_jobs.into_iter().zip(verdicts) {
        match verdict {
            None => add_to_message(&mut messages, route, job.map_item(Outbound::Bare)),
            Some(Ok(())) if node.needs_station_record(route.organization, &job.item) => {
                unrecorded_jobs.entry(route.organization).or_default().push(job)
            }
            Some(Ok(())) => live_jobs.push((route, job)),
            Some(Err(rejection)) => {
                let (sender, bundle_id) = (job.slot.get_sender(), job.item.get_event().evidence_id);
                node.revoked_signers.record_refusal(sender, bundle_id, &rejection);
                let key = EventKey::new(job.item.get_event(), job.item.get_event_id());
                let lookup = Lookup::new(key, rejection);
                match route.organization == node.organization {
                    true => ready_jobs.lookups.push(job.map_item(|_| lookup)),
                    false => add_to_message(
                        &mut messages,
                        route,
                        job.map_item(|event| Outbound::Lookup(event, Box::new(lookup))),
                    ),
                }
            }
        }
    }
    for (station, jobs) in unrecorded_jobs {
        output.push_wait(resume_after_record(node.clone(), station, jobs));
    }
    push_evidence(node, &live_jobs, &checkpoint);
    let own_jobs = live_jobs.iter().filter(|(route, _)| route.organization == node.organization);
    ready_jobs.entries.reserve(own_jobs.count());
    sign_admissions(node, live_jobs, (&key, &checkpoint, time), |route, job| {
        match route.organization == node.organization {
            true => ready_jobs.entries.push(job),
            false => add_to_message(&mut messages, route, job.map_item(Outbound::Admitted)),
        }
    });
    for mut message in messages {
        restore_batches(&mut message);
        encode_message(node, message, output);
    }
    ready_jobs
}

/// Queues `jobs` for a new admission once the record of `station` is replicated.
async fn resume_after_record(
    node: Arc<Node>,
    station: OrganizationId,
    jobs: Vec<Job<VerifiedEvent>>,
) -> Step {
    match node.record_station(station).await {
        Ok(()) => Step::Input(Input::Resume(station, jobs)),
        Err(failure) => Step::from_answers(|answers| answers.reject_jobs(jobs, &failure)),
    }
}

/// Refuses a transfer whose invalid acceptance names evidence. A station fails a whole message if it
/// cannot fetch all the evidence in it.
fn check_acceptance(event: &VerifiedEvent) -> Result<(), Rejection> {
    let Action::RealmTransfer(transfer) = &event.get_event().action else { return Ok(()) };
    require!(
        event.is_accepted_transfer() || transfer.acceptance.station_certificate == EvidenceId::ZERO,
        InvalidTransfer,
        "the acceptance is not signed by organization {}",
        transfer.station
    );
    Ok(())
}

/// Puts the entries of each batch that has a lookup back among its lookups, which came first.
fn restore_batches(Message { jobs, .. }: &mut Message) {
    if matches!(jobs[0].item, Outbound::Lookup(..)) {
        let mut batch_indexes = foldhash::HashMap::default();
        for (index, job) in jobs.iter().enumerate() {
            batch_indexes.entry(job.slot.get_batch_id()).or_insert(index);
        }
        jobs.sort_by_key(|job| (batch_indexes[&job.slot.get_batch_id()], job.slot.get_index()));
    }
}

/// Returns the jobs that can leave now, grouped by route, so that a station's events share
/// signatures. The events of one request for one realm have one route, because a client's request
/// is divided by its signers' organizations, and keep their order.
fn route_events(
    node: &Node,
    jobs: Vec<Job<VerifiedEvent>>,
    full_stations: &[OrganizationId],
    successor_check: &mut SuccessorCheck<'_>,
    output: &mut StageOutput,
) -> Vec<Routed<VerifiedEvent>> {
    let mut jobs_by_route = BTreeMap::<Route, Vec<_>>::new();
    let mut routed_jobs = Vec::with_capacity(jobs.len());
    let mut add_job = |organization, class, job| {
        jobs_by_route.entry(Route { organization, class }).or_default().push(job)
    };
    let mut stations = foldhash::HashMap::default();
    for job in jobs {
        let (event, organization) =
            (job.item.get_event(), job.item.get_bundle().get_organization());
        if organization != node.organization {
            match job.slot.get_sender() {
                Sender::Client(..) => add_job(organization, Class::Relay, job),
                Sender::Peer(_) => output.answers.refuse_copy(
                    job.slot,
                    reject!(
                        InvalidAdmission,
                        "only organization {organization} can admit this event"
                    ),
                ),
            }
            continue;
        }
        let verdict =
            check_body_erasable(event).and_then(|()| successor_check.check_new_event(&job.item));
        if let Err(rejection) = verdict {
            output.answers.refuse_copy(job.slot, rejection);
            continue;
        }
        let realm = event.get_target_realm(job.item.get_event_id());
        let class = if job.slot.is_urgent() { Class::Urgent } else { Class::Content };
        match stations.entry(realm).or_insert_with(|| find_station(node, &job.item)) {
            Ok(Some(organization)) => add_job(*organization, class, job),
            // Not a refusal: the realm may be on its way, and another leader may have had it.
            Ok(None) => output.answers.add_outcome(
                job.slot,
                Outcome::Unknown(reject!(
                    UnknownRealm,
                    "this organization has received no commit of realm {realm}"
                )),
            ),
            Err(rejection) => output.answers.refuse_copy(job.slot, rejection.clone()),
        }
    }
    for (route, mut jobs) in jobs_by_route {
        let station = route.organization;
        if route.class == Class::Content && full_stations.contains(&station) {
            let held_jobs = jobs.extract_if(.., |job| !job.slot.has_window_share()).collect();
            output.push_input(Input::WindowFull(station, held_jobs));
        }
        routed_jobs.extend(jobs.into_iter().map(|job| (route, job)));
    }
    routed_jobs
}

/// Refuses a body that is no circle's descriptor and that no redaction could cover. The realm's rules accept it.
/// A redaction covers its own body, which the released load generator sends.
fn check_body_erasable(event: &Event) -> Result<(), Rejection> {
    use Action::{CircleCreate, MessageEdit, MessageRedact, RealmCreate};
    require!(
        event.body.is_none_or(|body| body.length == 0)
            || is_redaction_target(&event.action)
            || matches!(
                event.action,
                MessageEdit(_) | MessageRedact(_) | RealmCreate(_) | CircleCreate
            ),
        InvalidRequest,
        "{} must have no body, because no redaction could erase it",
        event.action.get_name()
    );
    Ok(())
}

/// Returns the organization that orders the event's realm, or `None` if the realm is unknown here.
pub(super) fn find_station(
    node: &Node,
    event: &VerifiedEvent,
) -> Result<Option<OrganizationId>, Rejection> {
    let realm = event.get_event().get_target_realm(event.get_event_id());
    let station = node.ledgers.get_head(&realm).map(|head| head.station);
    if let (None, Action::RealmCreate(genesis)) = (station, &event.get_event().action) {
        let record = node.transport.directory().get_organization(&genesis.station);
        let is_listed = record.is_some_and(|record| !record.is_withdrawn());
        require!(
            is_listed || genesis.station == node.organization,
            NotFound,
            "station organization {} is not in the directory",
            genesis.station
        );
        return Ok(Some(genesis.station));
    }
    if let Some(peers) = node.peers.get().filter(|_| station != Some(node.organization)) {
        peers.check_realm(&realm)?;
        // The own station orders a realm only once a ledger has its transfer.
        if let Some(next) = peers.find_scanned_station(&realm).filter(|id| *id != node.organization)
        {
            return Ok(Some(next));
        }
    }
    if station.is_none() {
        node.check_absence(&realm)?;
    }
    Ok(station)
}

fn push_evidence(node: &Node, jobs: &[Routed<VerifiedEvent>], checkpoint: &VerifiedCheckpoint) {
    let Some(peers) = node.peers.get().filter(|_| !jobs.is_empty()) else { return };
    let checkpoint = checkpoint.get_checkpoint();
    let mut uses = Vec::with_capacity(jobs.len());
    for (route, job) in jobs {
        let event = job.item.get_event();
        let ids = [event.evidence_id, checkpoint.station_certificate, checkpoint.revocation_hash];
        match event.action {
            Action::RealmCreate(_) if route.organization != node.organization => {
                peers.push_evidence(route.organization, &ids)
            }
            Action::RealmCreate(_) => {}
            _ => uses.push((event.realm, ids)),
        }
    }
    uses.dedup();
    peers.push_evidence_for_realms(&uses);
}

fn sign_admissions(
    node: &Node,
    jobs: Vec<Routed<VerifiedEvent>>,
    (key, checkpoint, time): (&SigningKey, &VerifiedCheckpoint, Timestamp),
    mut deliver: impl FnMut(Route, Job<VerifiedEntry>),
) {
    node.counters.events_admitted.add(jobs.len());
    node.counters.signatures_made.add(jobs.len().div_ceil(MAX_SIGNATURE_LEAVES));
    let group_lengths: Vec<_> = jobs.chunks(MAX_SIGNATURE_LEAVES).map(<[_]>::len).collect();
    let (events, remainders): (Vec<_>, Vec<_>) =
        jobs.into_iter().map(|(route, job)| (job.item, (route, job.body, job.slot))).unzip();
    let entries = VerifiedEntry::admit_event_groups(events, &group_lengths, checkpoint, time, key);
    let routed_entries = entries.iter().zip(&remainders);
    let leaving = routed_entries.filter(|(_, (route, ..))| route.organization != node.organization);
    node.evidence.remember_admitted_entries(leaving.map(|(entry, _)| entry));
    for (item, (route, body, slot)) in entries.into_iter().zip(remainders) {
        deliver(route, Job { item, body, slot });
    }
}

fn add_to_message(messages: &mut Vec<Message>, route: Route, job: Job<Outbound>) {
    match messages.iter_mut().rfind(|message| message.route == route) {
        Some(message) => message.jobs.push(job),
        None => messages.push(Message { route, jobs: vec![job] }),
    }
}
