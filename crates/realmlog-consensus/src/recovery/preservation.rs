//! Keeps the files that a recovery replaces although no node is known to hold their content.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use realmlog_store::disk::WriteClass;

use super::{Doubt, Inspection, get_log_directory};
use crate::message::{Body, Header, Message, NO_RESPONSE};
use crate::node::{Node, Phase};
use crate::records::RaftId;
use crate::{NodeIndex, StateMachineError};

/// A recovering node's answer to leaders with a damaged state. It need not be durable, because the
/// node offers a new id after a restart.
#[derive(Default)]
pub(crate) struct PreservationState {
    /// The offered id for which the verification of this node's state has begun.
    verified_id: Option<RaftId>,
    /// The offered id for which that verification has found damage.
    damaged_id: Option<RaftId>,
    /// If the node joins under this id, it must preserve its state.
    pub promised_id: Option<RaftId>,
    /// The offered id under which this node's state has lacked an item that is damaged at the leader.
    pub unsupplied_item_id: Option<RaftId>,
}

/// Promises to preserve a damaged state. An intact one stays in place, since the station can be
/// recovered from it. So does any state while earlier files are preserved, so that damage that
/// retires the node repeatedly cannot fill its disk. A voter that would promise retires first.
pub(crate) fn handle_preservation_request(node: &Arc<Node>, leader: NodeIndex, offered_id: RaftId) {
    let running = match node.get_phase() {
        Phase::Recovering(report) if report.raft_id == offered_id => None,
        Phase::Running(running) if running.replica.raft_id == offered_id => Some(running),
        _ => return,
    };
    let mut state = node.preservation.lock();
    if state.verified_id.replace(offered_id) != Some(offered_id) {
        drop(state);
        let node = Arc::clone(node);
        tokio::task::spawn_blocking(move || match node.machine.verify_checkpoint() {
            // A state that could not be opened has no checkpoint to verify.
            Ok(()) if node.machine.get_applied().last.is_some() => {
                tracing::error!("this node's state is intact, and its leader's is damaged")
            }
            Ok(()) | Err(StateMachineError::Corrupt(_)) => {
                node.preservation.lock().damaged_id = Some(offered_id)
            }
            // The next request repeats the verification.
            Err(_) => node.preservation.lock().verified_id = None,
        });
    } else if state.damaged_id == Some(offered_id) && !has_preserved_files(node) {
        if let Some(running) = running {
            drop(state);
            if running.replica.is_dispensable() {
                let description = "this node needs a snapshot, and every state is damaged";
                node.report_doubt(Doubt::CorruptState, description);
            }
            return;
        }
        state.promised_id = Some(offered_id);
        drop(state);
        let (header, body) = (Header::default(), Body::PreservationPromise(offered_id));
        node.send_message(leader, &Message { header, request_id: NO_RESPONSE, body });
    }
}

/// Returns the directory beside `consensus_directory` that has one subdirectory for each recovery
/// that has preserved files. Only an operator removes them.
pub fn get_preserved_directory(consensus_directory: &Path) -> PathBuf {
    consensus_directory.with_file_name("preserved")
}

fn has_preserved_files(node: &Node) -> bool {
    std::fs::read_dir(get_preserved_directory(&node.config.directory))
        .is_ok_and(|mut entries| entries.next().is_some())
}

/// Preserves the log, which may hold an item that is damaged at the leader. The state has no intact
/// copy of it, and is preserved only if that cannot fill the disk.
pub(super) fn preserve_item_sources(node: &Node) -> Result<(), StateMachineError> {
    let budget = node.config.disk.get_budget();
    let has_room = budget.get_used_bytes() <= budget.get_class_limit(WriteClass::Bulk) / 2;
    preserve_files(node, true, has_room && !has_preserved_files(node))
}

/// Moves a corrupt state, and links a log that is not usable to its end, into a new directory.
pub(super) fn preserve_unusable_files(
    node: &Node,
    inspection: &Inspection,
) -> Result<(), StateMachineError> {
    let log = &inspection.log;
    let is_log_usable = log.damage.is_none() && inspection.usable_last >= log.state.last;
    preserve_files(node, !is_log_usable, !inspection.is_state_usable)
}

/// Like [`preserve_unusable_files`], for a history that the station does not have intact.
pub(super) fn preserve_all_files(node: &Node) -> Result<(), StateMachineError> {
    preserve_files(node, true, true)
}

fn preserve_files(
    node: &Node,
    includes_log: bool,
    includes_state: bool,
) -> Result<(), StateMachineError> {
    if !includes_log && !includes_state {
        return Ok(());
    }
    let config = &node.config;
    let name = config.clock.get_time_ms().to_string();
    let directory = get_preserved_directory(&config.directory).join(name);
    tracing::warn!(directory = %directory.display(), "preserving files that no other node is known to hold");
    if includes_log {
        link_segments(node, &directory.join("log"))?;
    }
    if includes_state {
        config.disk.create_directory(&directory)?;
        node.machine.move_state(&directory.join("state"))?;
    }
    Ok(())
}

/// Uses hard links, so that the log stays in place until its replacement is durable.
fn link_segments(node: &Node, output_directory: &Path) -> io::Result<()> {
    let log_directory = get_log_directory(&node.config.directory);
    if !log_directory.try_exists()? {
        return Ok(());
    }
    node.config.disk.create_directory(output_directory)?;
    for entry in std::fs::read_dir(log_directory)? {
        let entry = entry?;
        if entry.path().extension().is_some_and(|extension| extension == "wal") {
            std::fs::hard_link(entry.path(), output_directory.join(entry.file_name()))?;
        }
    }
    node.config.disk.sync_directory(output_directory)
}
