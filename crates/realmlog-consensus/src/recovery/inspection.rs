//! Decides whether the disk may be used under its Raft id, and what of it is usable otherwise.

use std::io;

use super::directory::{list_doubts, repair_log_replacement};
use super::{Doubt, get_log_directory, record_doubt, remove_directory, remove_init_marker};
use crate::RecoveryReason;
use crate::machine_host::AppliedState;
use crate::node::Node;
use crate::records::{LogId, get_next_index};
use crate::snapshot::get_incoming_directory;
use crate::wal::{LoadedLog, WitnessRecord};

pub(crate) struct Inspection {
    /// Has no entries if the directory holds no log.
    pub log: LoadedLog,
    pub doubts: Vec<Doubt>,
    /// `None` if the replica may resume its Raft id.
    pub recovery_reason: Option<RecoveryReason>,
    /// False if this process has found the state machine to be corrupt.
    pub is_state_usable: bool,
    /// The state machine's position, or the empty state if the state machine is corrupt.
    pub base: AppliedState,
    /// The end of the history that `base` and the log hold without a gap.
    pub usable_last: Option<LogId>,
}

/// Checks the files, and durably records `new_doubts` with those that the check raises. Blocks.
pub(crate) fn inspect_disk(node: &Node, mut new_doubts: Vec<Doubt>) -> io::Result<Inspection> {
    let config = &node.config;
    if new_doubts.contains(&Doubt::CorruptState) {
        node.machine.mark_corrupt();
    }
    // An earlier process's marker bars only the Raft id. Its files may have been repaired since.
    let is_state_usable = node.machine.check_consistency().is_ok();
    if !is_state_usable {
        new_doubts.push(Doubt::CorruptState);
    }
    repair_log_replacement(config)?;
    remove_directory(&get_incoming_directory(config))?;
    let log_directory = get_log_directory(&config.directory);
    let has_log = log_directory.try_exists()?;
    let mut log =
        if has_log { LoadedLog::load(&config.disk, &log_directory)? } else { LoadedLog::default() };
    let witness = WitnessRecord::read(config)?;
    if let Some(commit) = witness.commit {
        log.raise_committed(commit)?;
    }
    if !has_log && witness.counter > 0 {
        // The node has run before, so the marker comes from an image of its data directory.
        remove_init_marker(config)?;
    }
    if log.is_copy || (log.acknowledged.is_some() && witness.counter > log.state.counter) {
        new_doubts.push(Doubt::Stale);
    }
    if let Some(damage) = &log.damage {
        tracing::warn!(damage, "the write-ahead log is damaged");
        new_doubts.push(Doubt::CorruptLog);
    }
    let mut doubts = [list_doubts(config)?, new_doubts].concat();
    let base = if is_state_usable { node.machine.get_applied() } else { AppliedState::default() };
    let is_same_lineage = base.generation == log.state.lineage.generation;
    let usable_last = match find_history_end(&log, base.last, is_same_lineage)? {
        Some(last) => last,
        None => {
            tracing::warn!(checkpoint = ?base.last, purged = ?log.state.purged, "the log does not continue the checkpoint");
            doubts.push(Doubt::CorruptLog);
            base.last
        }
    };
    doubts.iter().try_for_each(|doubt| record_doubt(config, *doubt))?;
    let recovery_reason = if has_log {
        doubts.first().map(|doubt| doubt.get_reason())
    } else {
        Some(RecoveryReason::Empty)
    };
    Ok(Inspection { log, doubts, recovery_reason, is_state_usable, base, usable_last })
}

/// Returns the end of the history that a state at `applied` and `log` form together, or `None` if
/// they conflict or leave a gap.
fn find_history_end(
    log: &LoadedLog,
    applied: Option<LogId>,
    is_same_lineage: bool,
) -> io::Result<Option<Option<LogId>>> {
    let last = log.state.last;
    // A snapshot can replace uncommitted entries of a higher term, and their purge follows it.
    let committed = log.state.committed.max(log.state.purged);
    // A checkpoint can be ahead of the log, which a majority without this replica had stored.
    if get_next_index(last) < get_next_index(applied) || last == applied {
        let is_replaced = is_same_lineage && committed <= applied;
        return Ok((last <= applied || is_replaced).then_some(applied));
    }
    let logged = applied.map(|applied| log.read_entry(applied.index)).transpose()?.flatten();
    if logged.as_ref().is_some_and(|entry| Some(entry.log_id) != applied)
        && is_same_lineage
        && committed < applied
        && get_next_index(committed) < get_next_index(applied)
    {
        return Ok(Some(applied));
    }
    let is_prefix =
        applied == log.state.purged || logged.is_some_and(|entry| Some(entry.log_id) == applied);
    Ok((is_prefix && log.read_entry(get_next_index(applied))?.is_some()).then_some(last))
}
