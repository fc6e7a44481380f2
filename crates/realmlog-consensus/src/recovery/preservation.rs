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
    let (config, log) = (&node.config, &inspection.log);
    let is_log_usable = log.damage.is_none() && inspection.usable_last >= log.state.last;
    if is_log_usable && inspection.is_state_usable {
        return Ok(());
    }
    let name = config.clock.get_time_ms().to_string();
    let directory = get_preserved_directory(&config.directory).join(name);
    tracing::warn!(directory = %directory.display(), "preserving files that no other node is known to hold");
    if !is_log_usable {
        link_segments(node, &directory.join("log"))?;
    }
    if !inspection.is_state_usable {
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
