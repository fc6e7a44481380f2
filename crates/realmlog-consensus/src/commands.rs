//! Runs an operator's command on the node that can execute it: the leader, or the seed.

use std::sync::Arc;
use std::time::Duration;

use crate::message::{Body, Command, Header, Message, Response};
use crate::node::Node;
use crate::recovery::{SeedPlan, StationView};
use crate::{ConsensusError, NodeIndex, membership};

const FORWARDING_TIMEOUT: Duration = Duration::from_secs(40);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);

/// Executes `command` here, or forwards it once.
pub(crate) async fn route_command(node: &Node, command: Command) -> Result<(), ConsensusError> {
    let executor = select_executor(node, &command)?;
    if executor == node.config.node_index {
        return execute_command(node, command).await;
    }
    let is_recovery = matches!(command, Command::ForceRecovery { .. });
    let mut responses = node.responses.open_queue();
    let message = Message {
        header: Header::default(),
        request_id: responses.request_id,
        body: Body::Command(command),
    };
    if !node.send_message(executor, &message) {
        return Err(ConsensusError::NoQuorum);
    }
    let mut health = node.health.subscribe();
    tokio::select! {
        response = responses.receive_within(FORWARDING_TIMEOUT) => match response {
            Some(Response::Command(result)) => result,
            _ => Err(ConsensusError::OutcomeUnknown),
        },
        // A recovered station changes its key, and the response can be lost with the connection.
        _ = health.wait_for(|health| health.leader.is_some()), if is_recovery => Ok(()),
    }
}

pub(crate) fn handle_forwarded(
    node: &Arc<Node>,
    sender: NodeIndex,
    request_id: u64,
    command: Command,
) {
    let send_result = move |node: &Node, result| {
        let body = Body::Response(Response::Command(result));
        node.send_message(sender, &Message { header: Header::default(), request_id, body });
    };
    let Ok(permit) = Arc::clone(&node.command_permits).try_acquire_owned() else {
        return send_result(node, Err(ConsensusError::Overloaded));
    };
    let node = Arc::clone(node);
    tokio::spawn(async move {
        let result = match select_executor(&node, &command) {
            Ok(executor) if executor == node.config.node_index => {
                execute_command(&node, command).await
            }
            Ok(executor) => Err(ConsensusError::NotLeader { leader: Some(executor) }),
            Err(error) => Err(error),
        };
        send_result(&node, result);
        drop(permit);
    });
}

fn select_executor(node: &Node, command: &Command) -> Result<NodeIndex, ConsensusError> {
    match (command, node.get_health().leader) {
        (Command::AddNode(_) | Command::RemoveNode(_), leader) => {
            leader.ok_or(ConsensusError::NoQuorum)
        }
        (Command::ForceRecovery { .. }, Some(leader)) => Err(ConsensusError::InvalidOperation(
            format!("cannot force recovery: node {leader} leads the station"),
        )),
        (Command::ForceRecovery { voters, .. }, None) => {
            let reports = node.collect_reports();
            StationView::new(node.config.node_index, &reports)
                .ok_or(ConsensusError::NoQuorum)?
                .select_forced_seed(voters)
        }
    }
}

async fn execute_command(node: &Node, command: Command) -> Result<(), ConsensusError> {
    let get_running = || node.get_running().ok_or(ConsensusError::NoQuorum);
    match command {
        Command::AddNode(node_index) => membership::add_node(&*get_running()?, node_index).await,
        Command::RemoveNode(node_index) => {
            membership::remove_node(&*get_running()?, node_index).await
        }
        Command::ForceRecovery { voters, first_payload } => {
            let reports = node.collect_reports();
            let plan = StationView::new(node.config.node_index, &reports)
                .and_then(|view| view.create_plan(&voters));
            let plan = plan.ok_or_else(|| {
                ConsensusError::InvalidOperation(format!(
                    "cannot force recovery: restart nodes {voters:?} with --restored first"
                ))
            })?;
            seed_lineage(node, SeedPlan { first_payload, ..plan }).await
        }
    }
}

/// Has the supervisor execute `plan`, and waits until the new lineage has a leader.
async fn seed_lineage(node: &Node, plan: SeedPlan) -> Result<(), ConsensusError> {
    let mut health = node.health.subscribe();
    node.submit_request(|requests| requests.seed_plan = Some(plan));
    match tokio::time::timeout(RECOVERY_TIMEOUT, health.wait_for(|health| health.leader.is_some()))
        .await
    {
        Ok(Ok(_)) => Ok(()),
        _ => Err(ConsensusError::OutcomeUnknown),
    }
}
