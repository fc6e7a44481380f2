//! Defers the requests whose evidence this station lacks, and fetches it. A long revocation log is
//! also loaded and replicated meanwhile.

use std::sync::Arc;
use std::time::Duration;

use realmlog_engine::sequencer::{Request, Sender, Work};
use realmlog_protocol::{
    Action, AuthorityCheckpoint, EvidenceId, OrganizationId, Transfer, reject,
};
use tokio::time::timeout_at;

use super::Input;
use super::driver::read_clock;
use super::stage_output::{StageOutput, Step};
use crate::machine::list_entry_evidence;
use crate::node::Node;

/// Keeps the requests that can be verified now. The others are queued again once their evidence
/// has arrived, so that only they wait and no signature is checked twice. `ids` is their evidence.
pub(super) fn defer_requests(
    node: &Arc<Node>,
    requests: &mut Vec<Request>,
    ids: &[EvidenceId],
    output: &mut StageOutput,
) {
    let mut unavailable_ids = node.list_unavailable_evidence(ids);
    if let Some(peers) = node.peers.get().filter(|_| !unavailable_ids.is_empty()) {
        let ids = Vec::from_iter(unavailable_ids);
        peers.store_pushed_evidence(&ids);
        unavailable_ids = node.list_unavailable_evidence(&ids);
    }
    if unavailable_ids.is_empty() && requests.iter().all(|it| find_long_log(node, it).is_none()) {
        return;
    }
    for request in std::mem::take(requests) {
        let mut missing_ids = list_evidence_ids(std::slice::from_ref(&request));
        missing_ids.retain(|id| unavailable_ids.contains(id));
        missing_ids.sort_unstable();
        missing_ids.dedup();
        let is_deferred = !missing_ids.is_empty() || find_long_log(node, &request).is_some();
        match find_evidence_source(node, &request).filter(|_| is_deferred) {
            Some(peer) => {
                output.push_wait(fetch_and_requeue(node.clone(), peer, missing_ids, request));
            }
            None => requests.push(request),
        }
    }
}

/// Returns a checkpoint of the sender of `request` whose log a cycle should not replicate. On a full
/// disk only the cycle knows whether the events may use the reserve.
fn find_long_log(node: &Node, request: &Request) -> Option<AuthorityCheckpoint> {
    let Sender::Peer(peer) = request.sender else { return None };
    let mut checkpoints = request.jobs.iter().filter_map(|job| match &job.item {
        Work::Admitted(entry) => Some(&entry[0].admission.checkpoint),
        _ => None,
    });
    let mut previous = None;
    let checkpoint = checkpoints.find(|checkpoint| {
        previous.replace(checkpoint.revocation_count) != Some(checkpoint.revocation_count)
            && checkpoint.organization == peer
            && node.lacks_long_log(checkpoint)
            && (!node.evidence.contains(&checkpoint.revocation_hash)
                || node.evidence.contains_valid(&checkpoint.revocation_hash))
    });
    checkpoint.copied().filter(|_| !node.consensus.get_status().is_disk_full)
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
) -> Step {
    let age = request.jobs.first().map_or(Duration::ZERO, |job| job.slot.get_age(read_clock()));
    let deadline = tokio::time::Instant::now() + node.config.request_timeout.saturating_sub(age);
    if !ids.is_empty() {
        let _ = timeout_at(deadline, node.fetch_evidence(peer, ids.clone())).await;
    }
    let result = if let Some(id) = ids.iter().find(|id| !node.is_evidence_ready(id)) {
        Err(format!("fetch evidence {id} from organization {peer}"))
    } else if let Some(checkpoint) = find_long_log(&node, &request) {
        let result = timeout_at(deadline, node.replicate_long_log(&checkpoint)).await;
        // The request is judged by the cycle if the disk has become full.
        let is_finished = matches!(result, Ok(Ok(()))) || node.consensus.get_status().is_disk_full;
        let hash = checkpoint.revocation_hash;
        is_finished.then_some(()).ok_or_else(|| format!("replicate revocation log {hash} in time"))
    } else {
        Ok(())
    };
    match result {
        Ok(()) => Step::Input(Input::Requeue(request)),
        Err(action) => {
            let failure = reject!(StationUnavailable, "the station could not {action}");
            Step::from_answers(|answers| answers.reject_jobs(request.jobs, &failure))
        }
    }
}
