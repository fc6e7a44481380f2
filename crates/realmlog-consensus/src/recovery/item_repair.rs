//! A damaged leader takes its damaged items from the node whose state it is about to replace. That state
//! then holds nothing that the leader lacks.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::{Doubt, SeedPlan};
use crate::message::{Body, Header, Message, Response};
use crate::node::{Node, Phase, run_blocking};
use crate::records::{RaftId, get_node_index};
use crate::{NodeIndex, StateMachineError};

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);

/// Repairs the items that `sources` have. Fails unless they are known to lack the unrepaired items.
pub(crate) async fn collect_damaged_items(
    node: &Node,
    sources: &[RaftId],
) -> Result<(), StateMachineError> {
    let store = node.machine.item_store.as_ref();
    let store = store.ok_or_else(|| io::Error::other("the state has no repairable items"))?;
    let listed_store = Arc::clone(store);
    let mut keys = run_blocking(move || listed_store.list_damaged_items()).await?;
    for &source in sources {
        let damaged_count = keys.len();
        for key in std::mem::take(&mut keys) {
            match request_item(node, source, key.clone()).await? {
                Some(content) => {
                    let store = Arc::clone(store);
                    run_blocking(move || store.repair_item(&key, &content)).await?
                }
                None => keys.push(key),
            }
        }
        if damaged_count > 0 {
            let repaired_count = damaged_count - keys.len();
            tracing::warn!(
                source,
                damaged_count,
                repaired_count,
                "a sibling has supplied its copies of this node's damaged items"
            );
        }
    }
    Ok(())
}

/// Lets `plan` go on with damaged items that no other state has, if no other node has its whole history.
pub(crate) async fn repair_seed(
    node: &Arc<Node>,
    plan: &mut SeedPlan,
) -> Result<(), StateMachineError> {
    let has_alternative = node.collect_reports().iter().any(|(index, report)| {
        *index != get_node_index(plan.raft_id) && report.usable_last >= plan.required_last
    });
    if plan.replaces_usable_copy && !has_alternative {
        let blocking_node = Arc::clone(node);
        run_blocking(move || blocking_node.machine.write_checkpoint()).await?;
        let sources = Vec::from_iter(plan.voters.iter().copied().filter(|id| *id != plan.raft_id));
        plan.replaces_usable_copy = collect_damaged_items(node, &sources).await.is_err();
    }
    Ok(())
}

async fn request_item(node: &Node, raft_id: RaftId, key: Bytes) -> io::Result<Option<Bytes>> {
    let mut responses = node.responses.open_queue();
    let (request_id, body) = (responses.request_id, Body::ReadItem { raft_id, key });
    node.send_message(
        get_node_index(raft_id),
        &Message { header: Header::default(), request_id, body },
    );
    match responses.receive_within(RESPONSE_TIMEOUT).await {
        Some(Response::Item(Some(copy))) => Ok(copy),
        _ => Err(io::Error::other(format!(
            "Raft id {raft_id} may hold a damaged item, and has not supplied it"
        ))),
    }
}

pub(crate) fn handle_item_request(
    node: &Arc<Node>,
    leader: NodeIndex,
    request_id: u64,
    raft_id: RaftId,
    key: Bytes,
) {
    let node = Arc::clone(node);
    tokio::task::spawn_blocking(move || {
        let body = Body::Response(Response::Item(read_item(&node, raft_id, &key)));
        node.send_message(leader, &Message { header: Header::default(), request_id, body });
    });
}

fn read_item(node: &Node, raft_id: RaftId, key: &[u8]) -> Option<Option<Bytes>> {
    let running = match node.get_phase() {
        Phase::Recovering(report) if report.raft_id == raft_id => None,
        Phase::Running(running) if running.replica.raft_id == raft_id => Some(running),
        _ => return None,
    };
    node.machine.check_consistency().ok()?;
    let copy = node.machine.item_store.as_ref()?.read_item(key).ok()?;
    if copy.is_none() {
        // A snapshot would remove the log, which may hold the item. A recovering node preserves it.
        if let Some(running) = running {
            if running.replica.is_dispensable() {
                node.report_doubt(
                    Doubt::NoIntactSnapshot,
                    "this node needs a snapshot, and no voter has an intact one",
                );
            }
            return None;
        }
        node.preservation.lock().unsupplied_item_id = Some(raft_id);
    }
    Some(copy)
}
