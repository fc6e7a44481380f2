//! Receives events from other organizations, and fetches the evidence that they lack.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use realmlog_core::VerifiedEntry;
use realmlog_protocol::{
    Action, Event, EvidenceId, OrganizationId, Signed, Transfer, decode, reject,
};
use realmlog_transport::{Frame, Session};
use tokio::time::Instant;

use super::wire::{EVENT_CHANNEL, WireItem};
use super::{Cycle, Lookup};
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
}

/// Dropping a malformed frame's responder tells the peer that there is no response.
fn accept_frame(node: &Node, session: &Session, Frame { payload, responder }: Frame) {
    let Some(responder) = responder.filter(|_| payload.len() <= 2 * MAX_REQUEST_BYTES) else {
        return;
    };
    let Ok(items) = decode::<Vec<WireItem>>(&payload) else { return };
    let items: Vec<_> = items.into_iter().map(WireItem::into_work).collect();
    // Every bound counts estimated bytes, which padded paths and messages must not defeat.
    let estimated_bytes: usize = items.iter().map(|(_, body)| estimate_event_bytes(body)).sum();
    if payload.len() <= estimated_bytes + estimated_bytes / 2 {
        node.queue.accept_request(
            Sender::Peer(session.peer().organization),
            items,
            Reply::Remote(responder),
        );
    }
}

/// Returns the requests that can be verified now. The others are queued again once their evidence
/// has arrived, so that only they wait and no signature is checked twice.
pub(super) fn defer_requests_without_evidence(
    node: &Arc<Node>,
    requests: Vec<Request>,
) -> Vec<Request> {
    let mut availability = HashMap::<EvidenceId, bool>::default();
    let keep_if_ready = |request: Request| {
        let Some(peer) = find_evidence_source(node, &request) else { return Some(request) };
        let mut missing_ids: Vec<_> = list_evidence_ids(&request)
            .filter(|id| {
                !*availability.entry(*id).or_insert_with(|| node.is_evidence_available(id))
            })
            .collect();
        if missing_ids.is_empty() {
            return Some(request);
        }
        missing_ids.sort_unstable();
        missing_ids.dedup();
        tokio::spawn(fetch_and_requeue(node.clone(), peer, missing_ids, request));
        None
    };
    requests.into_iter().filter_map(keep_if_ready).collect()
}

/// A client's own evidence is always here, but not the certificate of a transfer's new station.
fn find_evidence_source(node: &Node, request: &Request) -> Option<OrganizationId> {
    match request.sender {
        Sender::Peer(peer) => Some(peer),
        Sender::Signer(_) => {
            let station = request.jobs.iter().find_map(|job| get_bare_transfer(&job.item))?.station;
            node.transport.directory().get_organization(&station).map(|record| record.id)
        }
    }
}

fn get_bare_transfer(work: &Work) -> Option<&Transfer> {
    match work {
        Work::Bare(Signed {
            content: Event { action: Action::RealmTransfer(transfer), .. },
            ..
        }) => Some(transfer),
        _ => None,
    }
}

fn list_evidence_ids(request: &Request) -> impl Iterator<Item = EvidenceId> {
    let entries = request.jobs.iter().filter_map(|job| match &job.item {
        Work::Admitted(entry) => Some(entry),
        _ => None,
    });
    let transfers = request.jobs.iter().filter_map(|job| get_bare_transfer(&job.item));
    let certificate_ids = transfers.map(|transfer| transfer.acceptance.station_certificate);
    entries
        .flat_map(|entry| entry.list_evidence_ids())
        .chain(certificate_ids.filter(|id| *id != EvidenceId::ZERO))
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
