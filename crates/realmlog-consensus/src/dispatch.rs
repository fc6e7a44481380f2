//! Routes each incoming message, on the network's task and without blocking.

use std::sync::Arc;

use crate::message::{Body, Message, Response};
use crate::node::Node;
use crate::replica::{Requester, RunningReplica};
use crate::snapshot::IncomingStep;
use crate::{NodeIndex, barrier, commands, failover, recovery};

pub(crate) fn dispatch_message(node: &Arc<Node>, sender: NodeIndex, bytes: &[u8]) {
    let message = match Message::decode(bytes) {
        Ok(message) => message,
        Err(error) => {
            return tracing::warn!(sender, %error, "dropped an invalid replication message");
        }
    };
    let accepting_replica =
        node.get_running().filter(|running| running.replica.accept_header(&message.header));
    match message.body {
        Body::Report { report, needs_reply } => {
            // A recovering node offers a new Raft id, and may be a removed node or a copy.
            if !report.is_recovering || node.network.is_at_published_address(sender) {
                if let Some(running) = node.get_running() {
                    running.replica.record_sibling_log(sender, &report);
                    running.replica.update_confirmation();
                }
                node.record_report(sender, *report);
            }
            if needs_reply {
                node.send_report(sender, message.header.sender, false);
            }
        }
        Body::Command(command) => {
            commands::handle_forwarded(node, sender, message.request_id, command)
        }
        Body::Response(response @ (Response::Command(_) | Response::Item(_))) => {
            node.responses.deliver_response(message.request_id, response)
        }
        Body::ReadItem { raft_id, key } => {
            recovery::handle_item_request(node, sender, message.request_id, raft_id, key)
        }
        Body::PreservationRequest(offered_id) => {
            recovery::handle_preservation_request(node, sender, offered_id)
        }
        Body::PreservationPromise(offered_id) => {
            recovery::handle_preservation_promise(node, offered_id)
        }
        _ => {
            if let Some(running) =
                accepting_replica.filter(|running| running.replica.is_confirmed())
            {
                dispatch_to_replica(&running, message);
            }
        }
    }
}

/// A request that meets a full queue is dropped, and its sender repeats it.
fn dispatch_to_replica(running: &RunningReplica, Message { header, request_id, body }: Message) {
    let replica = &running.replica;
    let requester = Requester { raft_id: header.sender, request_id };
    match body {
        Body::Raft(request) => {
            _ = replica.step_raft(|core| core.handle_request(replica, requester, request))
        }
        Body::Snapshot { transfer_id, step } => {
            _ = running.snapshot_steps.try_send(IncomingStep { requester, transfer_id, step })
        }
        Body::ConfirmLeader(ballot) => barrier::handle_confirm_leader(replica, requester, ballot),
        Body::ReadIndex(ballot) => barrier::handle_read_index(replica, requester, ballot),
        Body::Response(
            response @ (Response::Appended(_)
            | Response::Conflict { .. }
            | Response::HigherVote(_)
            | Response::Vote { .. }),
        ) => _ = replica.step_raft(|core| core.handle_response(replica, requester, response)),
        Body::Response(response) => replica.node.responses.deliver_response(request_id, response),
        Body::LeaderDisconnected { vote, last } => {
            failover::handle_leader_disconnected(running, requester, vote, last)
        }
        Body::VerifyState => recovery::handle_verify_state(replica, header.sender),
        Body::StateVerdict { is_intact } => {
            recovery::handle_state_verdict(replica, header.sender, is_intact)
        }
        Body::FileSystemFull => replica.peers.record_full_file_system(header.sender),
        Body::Report { .. }
        | Body::Command(_)
        | Body::ReadItem { .. }
        | Body::PreservationRequest(_)
        | Body::PreservationPromise(_) => {}
    }
}
