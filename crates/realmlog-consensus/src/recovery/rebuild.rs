//! Replaces the log with one for a new Raft id. Both functions block.

use std::io;

use super::directory::replace_log;
use super::preservation::{preserve_all_files, preserve_item_sources, preserve_unusable_files};
use super::{Doubt, Inspection, SeedPlan};
use crate::node::Node;
use crate::records::{
    Ballot, Entry, EntryContent, Lineage, LogId, Membership, Proposal, RaftId, SEED_LEADER, Vote,
    get_next_index,
};
use crate::wal::{HardState, LoadedLog, Wal, WalOptions, WitnessRecord};
use crate::{ConsensusConfig, StateMachineError};

/// Discards all data, for a node that a quorum or a seed has admitted as `raft_id`.
pub(crate) fn create_empty_log(
    node: &Node,
    inspection: &Inspection,
    raft_id: RaftId,
    lineage: Lineage,
) -> Result<(), StateMachineError> {
    let is_promised = node.preservation.lock().promised_id == Some(raft_id);
    let has_unsupplied_item = node.preservation.lock().unsupplied_item_id == Some(raft_id);
    // Within a lineage, a quorum holds every commit. The leader has verified its state unless it
    // has that promise.
    if inspection.doubts.contains(&Doubt::LostCommit) || is_promised {
        preserve_all_files(node)?;
    } else if has_unsupplied_item && inspection.is_state_usable {
        preserve_item_sources(node)?;
    } else if lineage != inspection.log.state.lineage {
        preserve_unusable_files(node, inspection)?;
    }
    node.machine.reset_state()?;
    Ok(write_log(&node.config, HardState { raft_id, lineage, ..HardState::default() }, [])?)
}

/// Keeps the usable history and appends the first entries of the lineage of `plan`.
pub(crate) fn create_seed_log(
    node: &Node,
    inspection: &Inspection,
    plan: SeedPlan,
) -> Result<(), StateMachineError> {
    let Inspection { log, is_state_usable, base, usable_last, .. } = inspection;
    if *usable_last < plan.required_last {
        tracing::warn!(?usable_last, required = ?plan.required_last, "the log is too short to start a lineage");
        return Ok(());
    }
    if !is_state_usable && usable_last.is_some() && log.damage.is_none() {
        // The log holds the whole history.
        node.machine.reset_state()?;
    } else {
        preserve_unusable_files(node, inspection)?;
    }
    node.machine.write_checkpoint()?;
    if plan.replaces_usable_copy {
        node.machine.verify_checkpoint()?;
    }
    let term = plan.term.max(usable_last.map_or(0, |last| last.ballot.term + 1));
    let ballot = Ballot { term, leader: SEED_LEADER };
    let state = HardState {
        raft_id: plan.raft_id,
        lineage: plan.lineage,
        vote: Some(Vote { ballot: Ballot { term, leader: plan.raft_id }, is_committed: false }),
        last: base.last,
        purged: base.last,
        ..HardState::default()
    };
    let kept_entries = (get_next_index(base.last)..get_next_index(*usable_last)).map(|index| {
        log.read_entry(index)?
            .ok_or_else(|| io::Error::other(format!("log entry {index} is missing")))
    });
    let first_entries =
        create_first_entries(plan, LogId { ballot, index: get_next_index(*usable_last) });
    Ok(write_log(&node.config, state, kept_entries.chain(first_entries.map(Ok)))?)
}

fn create_first_entries(plan: SeedPlan, first: LogId) -> impl Iterator<Item = Entry> {
    // The payload precedes the membership, so that no voter can be elected without it.
    let payload_entry = plan.first_payload.map(|payload| Entry {
        log_id: first,
        content: EntryContent::Proposal(Proposal { proposal_id: 0, time_ms: 0, payload }),
    });
    let log_id = LogId { index: first.index + u64::from(payload_entry.is_some()), ..first };
    let membership = Membership {
        log_id: Some(log_id),
        voter_sets: vec![plan.voters.clone()],
        members: plan.voters,
    };
    payload_entry
        .into_iter()
        .chain([Entry { log_id, content: EntryContent::Membership(membership) }])
}

fn write_log(
    config: &ConsensusConfig,
    state: HardState,
    entries: impl IntoIterator<Item = io::Result<Entry>>,
) -> io::Result<()> {
    let state = HardState { counter: WitnessRecord::read(config)?.counter, ..state };
    replace_log(config, |directory| {
        let options = WalOptions {
            disk: config.disk.clone(),
            peers: Default::default(),
            witness: Default::default(),
            max_segment_age: config.checkpoint_interval,
            // `close` returns the error.
            on_failure: Box::new(|_| {}),
        };
        let wal = Wal::open(directory, LoadedLog::new(state), options)?;
        for entry in entries {
            wal.append_entries([entry?], Box::new(|| {}));
            if wal.is_queue_full() && futures::executor::block_on(wal.sync()).is_err() {
                break;
            }
        }
        wal.close()
    })
}
