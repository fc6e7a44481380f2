//! Receives events from other organizations, and fetches the evidence that they lack.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use realmlog_core::VerifiedEntry;
use realmlog_protocol::{
    Action, ErrorCode, EvidenceId, KeyStanding, OrganizationId, Rejection, Transfer, decode, reject,
};
use realmlog_transport::{Frame, Session};
use tokio::time::Instant;

use super::wire::{EVENT_CHANNEL, WireItem};
use super::{Cycle, Lookup};
use crate::machine::list_entry_evidence;
use crate::node::Node;
use crate::scheduling::{
    Job, MAX_REQUEST_BYTES, Reply, Request, Sender, Work, estimate_event_bytes, reject_jobs,
};

pub(crate) fn register_intake(node: &Arc<Node>) {
    let weak_node = Arc::downgrade(node);
    let handle_frames = move |session: &Session, frames: Vec<Frame>| {
        if let Some(node) = weak_node.upgrade() {
            frames.into_iter().for_each(|frame| accept_frame(&node, session, frame));
        }
    };
    node.transport.register(EVENT_CHANNEL, Arc::new(handle_frames));
    super::retired_acceptances::register_acceptance_handler(node);
}

/// Dropping a malformed frame's responder tells the peer that there is no response.
fn accept_frame(node: &Node, session: &Session, Frame { payload, responder }: Frame) {
    let Some(responder) = responder.filter(|_| payload.len() <= 2 * MAX_REQUEST_BYTES) else {
        return;
    };
    let Ok(mut items) = decode::<Vec<WireItem>>(&payload) else { return };
    let batch_lengths = match items.last() {
        Some(WireItem::Lookup(lookup)) => lookup.to_batch_lengths(items.len()),
        _ => None,
    };
    items.pop_if(|_| batch_lengths.is_some());
    let items: Vec<_> = items.into_iter().map(WireItem::into_work).collect();
    // Every bound counts estimated bytes, which padded paths and messages must not defeat.
    let estimated_bytes: usize = items.iter().map(|(_, body)| estimate_event_bytes(body)).sum();
    if payload.len() <= estimated_bytes + estimated_bytes / 2 {
        node.queue.accept_request(
            Sender::Peer(session.peer().organization),
            items,
            &batch_lengths.unwrap_or_default(),
            Reply::Remote(responder),
        );
    }
}

/// Keeps the requests that can be verified now. The others are queued again once their evidence
/// has arrived, so that only they wait and no signature is checked twice. `ids` is their evidence.
pub(super) fn defer_requests_without_evidence(
    node: &Arc<Node>,
    requests: &mut Vec<Request>,
    ids: &[EvidenceId],
) {
    let mut unavailable_ids = node.list_unavailable_evidence(ids);
    if let Some(peers) = node.peers.get().filter(|_| !unavailable_ids.is_empty()) {
        let ids = Vec::from_iter(unavailable_ids);
        peers.store_pushed_evidence(&ids);
        unavailable_ids = node.list_unavailable_evidence(&ids);
    }
    if unavailable_ids.is_empty() {
        return;
    }
    for request in std::mem::take(requests) {
        let mut missing_ids = list_evidence_ids(std::slice::from_ref(&request));
        missing_ids.retain(|id| unavailable_ids.contains(id));
        missing_ids.sort_unstable();
        missing_ids.dedup();
        match find_evidence_source(node, &request).filter(|_| !missing_ids.is_empty()) {
            Some(peer) => {
                tokio::spawn(fetch_and_requeue(node.clone(), peer, missing_ids, request));
            }
            None => requests.push(request),
        }
    }
}

/// A client's own evidence is always here, but not the certificate of a transfer's new station.
fn find_evidence_source(node: &Node, request: &Request) -> Option<OrganizationId> {
    match request.sender {
        Sender::Peer(peer) => Some(peer),
        Sender::Client(..) => {
            let station = request.jobs.iter().find_map(|job| get_bare_transfer(&job.item))?.station;
            node.transport.directory().get_organization(&station).map(|record| record.id)
        }
    }
}

fn get_bare_transfer(work: &Work) -> Option<&Transfer> {
    let Work::Bare(event) = work else { return None };
    match &event.action {
        Action::RealmTransfer(transfer) => Some(transfer),
        _ => None,
    }
}

pub(super) fn list_evidence_ids(requests: &[Request]) -> Vec<EvidenceId> {
    let items = requests.iter().flat_map(|request| &request.jobs).map(|job| &job.item);
    let mut ids = list_entry_evidence(items.clone().filter_map(|item| match item {
        Work::Admitted(entry) => Some(&entry[0]),
        _ => None,
    }));
    let transfers = items.filter_map(get_bare_transfer);
    let certificate_ids = transfers.map(|transfer| transfer.acceptance.station_certificate);
    ids.extend(certificate_ids.filter(|id| *id != EvidenceId::ZERO));
    ids
}

async fn fetch_and_requeue(
    node: Arc<Node>,
    peer: OrganizationId,
    ids: Vec<EvidenceId>,
    request: Request,
) {
    let age = request.jobs.first().map_or(Duration::ZERO, |job| job.slot.get_age(Instant::now()));
    let fetch = node.fetch_evidence(peer, ids.clone());
    let _ = tokio::time::timeout(node.config.request_timeout.saturating_sub(age), fetch).await;
    match ids.iter().find(|id| !node.is_evidence_available(id)) {
        None => node.queue.push_request(request),
        Some(id) => reject_jobs(
            request.jobs,
            &reject!(
                StationUnavailable,
                "the station could not fetch evidence {id} from organization {peer}"
            ),
        ),
    }
}

/// Refuses the entries that a retired key or a conflicting lineage has admitted. The state machine
/// cannot: it must not depend on the directory.
pub(super) fn refuse_noncurrent_keys(node: &Node, cycle: &mut Cycle) {
    let mut last_judgment = (EvidenceId::ZERO, KeyStanding::Current);
    let is_refused = |job: &mut Job<VerifiedEntry>| {
        let checkpoint = job.item.get_checkpoint();
        let certificate_id = checkpoint.get_checkpoint().station_certificate;
        if certificate_id != last_judgment.0 {
            last_judgment = (certificate_id, node.judge_key(checkpoint.get_station()));
        }
        last_judgment.1 != KeyStanding::Current
    };
    let refuse_entry = |entry: VerifiedEntry| {
        let station = entry.get_checkpoint().get_station();
        let (key_epoch, standing) = (station.key_epoch, node.judge_key(station));
        let code = match standing {
            KeyStanding::Conflicting => ErrorCode::CheckpointConflict,
            _ => ErrorCode::RetiredKeyEpoch,
        };
        let message = format!("the admission's key {key_epoch} is {standing}");
        Lookup::new(entry.get_event(), entry.get_event_id(), Rejection::new(code, message))
    };
    let refused_jobs = cycle.verified_entries.extract_if(.., is_refused);
    cycle.lookups.extend(refused_jobs.map(|job| job.map_item(refuse_entry)));
}

/// Refuses the new realms of other organizations beyond the operator's quota. Cycles that overlap
/// can exceed it by their own events.
pub(super) fn enforce_realm_quota(node: &Node, cycle: &mut Cycle) {
    let mut counts = HashMap::default();
    let exceeds_quota = |job: &mut Job<VerifiedEntry>| {
        if !matches!(job.item.get_event().action, Action::RealmCreate(_)) {
            return false;
        }
        let creator = job.item.get_bundle().get_organization();
        let read_count =
            || node.read_state().created_realm_counts.get(&creator).copied().unwrap_or(0);
        let count = counts.entry(creator).or_insert_with(read_count);
        *count += 1;
        *count > node.config.get_hosted_realm_limit(&creator)
    };
    let refuse_entry = |entry: VerifiedEntry| {
        let creator = entry.get_bundle().get_organization();
        let max_count = node.config.get_hosted_realm_limit(&creator);
        let rejection = reject!(
            Forbidden,
            "this station hosts at most {max_count} realms created by organization {creator}"
        );
        Lookup::new(entry.get_event(), entry.get_event_id(), rejection)
    };
    let refused_jobs = cycle.verified_entries.extract_if(.., exceeds_quota);
    cycle.lookups.extend(refused_jobs.map(|job| job.map_item(refuse_entry)));
}
