//! Keeps the files that a recovery replaces although no node is known to hold their content.

use std::io;
use std::path::{Path, PathBuf};

use super::{Inspection, get_log_directory};
use crate::StateMachineError;
use crate::node::Node;

/// Returns the directory beside `consensus_directory` that has one subdirectory for each recovery
/// that has preserved files. Only an operator removes them.
pub fn get_preserved_directory(consensus_directory: &Path) -> PathBuf {
    consensus_directory.with_file_name("preserved")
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

/// Like [`preserve_unusable_files`], for a history that the station does not have.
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
    node.config.disk.create_directory(output_directory)?;
    for entry in std::fs::read_dir(get_log_directory(&node.config.directory))? {
        let entry = entry?;
        if entry.path().extension().is_some_and(|extension| extension == "wal") {
            std::fs::hard_link(entry.path(), output_directory.join(entry.file_name()))?;
        }
    }
    node.config.disk.sync_directory(output_directory)
}
