//! Retires a replica whose reads meet damage, once a sibling has shown that its copy is intact.
//! Replicas that were copied from one snapshot can share the damage, and none could replace another.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::Doubt;
use crate::message::{Body, NO_RESPONSE};
use crate::node::run_blocking;
use crate::records::{RaftId, get_node_index};
use crate::replica::Replica;

const RESEND_INTERVAL: Duration = Duration::from_secs(1);
/// How long a sibling whose verification failed is not asked again.
const FAILURE_RETRY_INTERVAL: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(crate) struct DamageCheck {
    /// Whether a read of this replica's state has found damage.
    pub is_damaged: bool,
    next_request_times: BTreeMap<RaftId, Instant>,
    /// Whether this replica is verifying its state for a sibling.
    is_verifying: bool,
}

/// Asks the other voters to verify their states, if this replica's is damaged and it may retire.
pub(crate) fn request_state_verdicts(replica: &Replica) {
    if !replica.damage_check.lock().is_damaged || !replica.is_dispensable() {
        return;
    }
    let (membership, now) = (replica.get_membership(), Instant::now());
    for &voter in membership.voter_sets.iter().flatten().filter(|id| **id != replica.raft_id) {
        let times = &mut replica.damage_check.lock().next_request_times;
        if times.get(&voter).is_none_or(|time| *time <= now) {
            times.insert(voter, now + RESEND_INTERVAL);
            replica.send_message(voter, NO_RESPONSE, Body::VerifyState);
        }
    }
}

pub(crate) fn handle_verify_state(replica: &Arc<Replica>, requester: RaftId) {
    if std::mem::replace(&mut replica.damage_check.lock().is_verifying, true) {
        return;
    }
    let (node, replica) = (Arc::clone(&replica.node), Arc::downgrade(replica));
    tokio::spawn(async move {
        let result = run_blocking(move || node.machine.verify_checkpoint()).await;
        if let Err(error) = &result {
            tracing::error!(%error, "this node's state cannot replace the damaged one of a sibling");
        }
        if let Some(replica) = replica.upgrade() {
            let verdict = Body::StateVerdict { is_intact: result.is_ok() };
            replica.send_message(requester, NO_RESPONSE, verdict);
            replica.damage_check.lock().is_verifying = false;
        }
    });
}

pub(crate) fn handle_state_verdict(replica: &Replica, sender: RaftId, is_intact: bool) {
    if !is_intact {
        let retry_time = Instant::now() + FAILURE_RETRY_INTERVAL;
        replica.damage_check.lock().next_request_times.insert(sender, retry_time);
    } else if replica.damage_check.lock().is_damaged && replica.is_dispensable() {
        let index = get_node_index(sender);
        let description = format!("a read found damage, and node {index} has an intact copy");
        replica.node.report_doubt(Doubt::CorruptState, &description);
    }
}
