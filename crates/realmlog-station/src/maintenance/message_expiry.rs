//! Erases the messages of transferred realms by the ages that they had in this node's other ledger.

use std::sync::Arc;
use std::time::Duration;

use realmlog_consensus::Priority;
use realmlog_ledger::{LedgerKind, Ledgers};
use realmlog_protocol::{Rejection, reject};

use crate::errors::convert_ledger_error;
use crate::machine::{Command, StationState};
use crate::node::Node;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const MAX_MESSAGES_PER_STEP: usize = 2_048;

pub(super) async fn poll_expired_messages(node: Arc<Node>) {
    while node.ledgers.governed.get_message_retention().is_some() {
        tokio::time::sleep(POLL_INTERVAL).await;
        if let Err(rejection) = expire_messages(&node).await {
            tracing::warn!(%rejection, "cannot expire the messages of a transferred realm");
        }
    }
}

async fn expire_messages(node: &Node) -> Result<(), Rejection> {
    // An idle station makes no checkpoint, so only the Raft log can make its erasure durable.
    let can_propose =
        node.is_leader() && node.has_machine_version(StationState::INTEGRITY_VERSION)?;
    let ledgers = node.ledgers.clone();
    let commands = tokio::task::spawn_blocking(move || run_step(&ledgers, can_propose)).await;
    for command in
        commands.map_err(|error| reject!(Internal, "{error}"))?.map_err(convert_ledger_error)?
    {
        node.replicate_command(command, Priority::Erasure).await?;
    }
    Ok(())
}

/// Expires messages in the mirror. If `can_propose`, returns the commands for the governed ledger.
fn run_step(ledgers: &Ledgers, can_propose: bool) -> realmlog_ledger::Result<Vec<Command>> {
    let mut commands = Vec::new();
    for realm in ledgers.save_inherited_ages()? {
        let ledger = ledgers.select_ledger(&realm).unwrap_or(&ledgers.mirror);
        let is_governed = ledger.get_kind() == LedgerKind::Governed;
        if is_governed && !can_propose {
            continue;
        }
        let positions = ledgers.list_expired_messages(ledger, &realm, MAX_MESSAGES_PER_STEP)?;
        if positions.is_empty() {
            continue;
        }
        if is_governed {
            commands.push(Command::ExpireMessages { realm, positions });
        } else {
            let mut batch = ledger.begin_batch();
            batch.expire_messages(&realm, &positions)?;
            batch.finish()?;
        }
    }
    Ok(commands)
}
