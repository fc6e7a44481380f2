//! A leader's entries and snapshots, as raft-rs's messages.

use raft_rs::eraftpb::{Message, MessageType};

use super::core::{RaftCore, create_message};
use super::log_view::{create_entry_header, create_snapshot_header, encode_log_term, encode_term};
use super::pending_writes::Dependency;
use crate::disk_room::{admit_entries, report_full_file_system};
use crate::message::{AppendRequest, Response};
use crate::records::{Ballot, LogId, Vote, get_next_index};
use crate::replica::{Replica, Requester};

impl RaftCore {
    /// Steps a message of the leader of `ballot`, and returns raft-rs's response. Fails with this
    /// replica's vote if that is higher.
    fn step_leader_message(
        &mut self,
        replica: &Replica,
        message: Message,
        ballot: Ballot,
    ) -> Result<Option<Message>, Vote> {
        if let Some(vote) = self.vote.filter(|vote| vote.ballot > ballot) {
            return Err(vote);
        }
        self.step_with_ballot(replica, message, ballot);
        self.election.record_leader_contact(replica, self.now);
        Ok(self.raft.msgs.pop())
    }

    pub(super) fn handle_append(
        &mut self,
        replica: &Replica,
        leader: Requester,
        mut request: AppendRequest,
    ) {
        // raft-rs would panic on a conflict with a committed entry.
        if !replica.accept_entries(&request) {
            return;
        }
        replica.record_leader_contact(request.vote.ballot);
        report_full_file_system(replica, &request);
        let mut room = None;
        if !request.entries.is_empty() {
            room = admit_entries(replica, &mut request);
            // The leader repeats a request that gets no response.
            if request.entries.is_empty() || replica.wal.is_queue_full() {
                return;
            }
        }
        let (ballot, last) = (request.vote.ballot, request.get_last());
        let message = create_append_message(&request, self.get_committed_end());
        let (dependency, response) = match self.step_leader_message(replica, message, ballot) {
            Err(vote) => (Dependency::Vote, Response::HigherVote(vote)),
            Ok(None) => return,
            Ok(Some(refusal)) if refusal.reject => {
                let Some(log_id) = request.previous else { return };
                let hint = replica.wal.get_id_before(refusal.reject_hint).map(Vec::from_iter);
                (Dependency::Vote, Response::Conflict { log_id, hint })
            }
            Ok(Some(_)) => {
                self.store_entries(replica, request.entries, room);
                // A heartbeat does not wait for later entries.
                let is_durable = get_next_index(last) <= self.raft.raft_log.persisted;
                let dependency = if is_durable { Dependency::Vote } else { Dependency::WholeLog };
                (dependency, Response::Appended(last))
            }
        };
        if !matches!(response, Response::HigherVote(_)) {
            let has_leader_entry =
                || replica.wal.get_last_id().is_some_and(|it| it.ballot == ballot);
            replica.catch_up_guard.record_leader_contact(has_leader_entry);
        }
        self.send_response(replica, dependency, leader, response);
    }

    /// Follows the sender of a snapshot, or fails with this replica's vote if that is higher.
    pub fn accept_snapshot(&mut self, replica: &Replica, ballot: Ballot) -> Result<(), Vote> {
        let message = create_message(MessageType::MsgHeartbeat, ballot.leader);
        self.step_leader_message(replica, message, ballot).map(drop)
    }

    /// Continues the log after `last`, through which the state machine holds committed entries.
    pub fn record_snapshot(&mut self, replica: &Replica, last: LogId) {
        let (log, end) = (&mut self.raft.raft_log, last.index + 1);
        if end <= log.committed || log.match_term(end, encode_term(last.ballot)) {
            return log.commit_to(end);
        }
        log.restore(create_snapshot_header(Some(last)));
        replica.wal.restart_after(last);
        log.stable_snap(end);
        // The checkpoint is durable, and a start repeats the log's change.
        self.raft.on_persist_snap(end);
        self.writes.record_truncation();
        self.update_membership(replica);
    }
}

/// Leaves out the entries below `committed_end`, since raft-rs ignores a message that has any.
fn create_append_message(request: &AppendRequest, committed_end: u64) -> Message {
    let count = request.entries.partition_point(|entry| entry.log_id.index < committed_end);
    let (committed, uncommitted) = request.entries.split_at(count);
    let previous = committed.last().map(|entry| entry.log_id).or(request.previous);
    Message {
        index: get_next_index(previous),
        log_term: encode_log_term(previous),
        commit: get_next_index(request.committed),
        entries: uncommitted.iter().map(|entry| create_entry_header(entry.log_id)).collect(),
        ..create_message(MessageType::MsgAppend, request.vote.ballot.leader)
    }
}
