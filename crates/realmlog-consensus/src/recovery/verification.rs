//! The leader's proof that it has an intact copy of the state, before it admits a recovering node,
//! which then deletes its own. Without that proof, the node must promise to preserve its copy.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::collect_damaged_items;
use crate::StateMachineError;
use crate::damage_handovers::{hand_over_to_next_voter, has_untried_voter};
use crate::message::{Body, NO_RESPONSE};
use crate::node::{Node, run_blocking};
use crate::records::RaftId;
use crate::replica::Replica;

const IO_ERROR_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const DAMAGE_RETRY_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct StateVerification {
    /// The ids that were on offer when the last successful verification began, and those
    /// whose nodes have supplied their items or promised to preserve their states.
    admissible_ids: BTreeSet<RaftId>,
    is_running: bool,
    /// The last verification found damage, and the attempt to hand over has ended.
    needs_preservation: bool,
    /// The ids whose nodes have since been asked for the damaged items, and whether that has ended.
    item_requests: BTreeMap<RaftId, bool>,
}

/// Returns whether the state has been verified since `offered_id` was offered. If not, it starts a
/// verification unless one is running.
pub(crate) fn request_verification(replica: &Arc<Replica>, offered_id: RaftId) -> bool {
    let mut verification = replica.state_verification.lock();
    let is_verified = verification.admissible_ids.contains(&offered_id);
    if !is_verified && !std::mem::replace(&mut verification.is_running, true) {
        verification.needs_preservation = false;
        verification.item_requests.retain(|_, has_ended| !*has_ended);
        tokio::spawn(verify_state(Arc::clone(replica)));
    } else if !is_verified && verification.needs_preservation {
        let has_ended = *verification.item_requests.entry(offered_id).or_insert_with(|| {
            tokio::spawn(request_items(Arc::clone(replica), offered_id));
            false
        });
        drop(verification);
        if has_ended {
            replica.send_message(offered_id, NO_RESPONSE, Body::PreservationRequest(offered_id));
        }
    }
    is_verified
}

pub(crate) fn handle_preservation_promise(node: &Node, offered_id: RaftId) {
    if let Some(running) = node.get_running() {
        running.replica.state_verification.lock().admissible_ids.insert(offered_id);
    }
}

async fn request_items(replica: Arc<Replica>, offered_id: RaftId) {
    match collect_damaged_items(&replica.node, &[offered_id]).await {
        Ok(_) => _ = replica.state_verification.lock().admissible_ids.insert(offered_id),
        Err(error) => {
            tracing::warn!(%error, "cannot repair this node's state from a recovering node");
        }
    }
    replica.state_verification.lock().item_requests.insert(offered_id, true);
    replica.node.supervisor_wakeup.notify_one();
}

async fn verify_state(replica: Arc<Replica>) {
    let (node, verification) = (Arc::clone(&replica.node), &replica.state_verification);
    let admissible_ids = node.collect_reports().values().map(|report| report.raft_id).collect();
    match run_blocking(move || node.machine.verify_checkpoint()).await {
        Ok(()) => {
            *verification.lock() = StateVerification { admissible_ids, ..Default::default() };
            replica.handover_counts.lock().retain(|(target, _), _| *target != replica.raft_id);
        }
        Err(error) => {
            tracing::error!(%error, "a recovering node keeps its data until a leader's copy is intact");
            let is_damaged = matches!(error, StateMachineError::Corrupt(_));
            if has_untried_voter(&replica, replica.raft_id)
                && let Some(running) = replica.node.get_running()
                && let Err(error) = hand_over_to_next_voter(&running, replica.raft_id).await
            {
                tracing::info!(%error, "cannot hand leadership to another voter");
            }
            verification.lock().needs_preservation = is_damaged;
            // The delay must not keep the replica's files open.
            let weak_replica = Arc::downgrade(&replica);
            drop(replica);
            let delay = if is_damaged { DAMAGE_RETRY_INTERVAL } else { IO_ERROR_RETRY_INTERVAL };
            tokio::time::sleep(delay).await;
            if let Some(replica) = weak_replica.upgrade() {
                replica.state_verification.lock().is_running = false;
            }
            return;
        }
    }
    replica.node.supervisor_wakeup.notify_one();
}
