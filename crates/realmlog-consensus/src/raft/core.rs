//! The raft-rs instance, and what follows each of its steps: log writes, commits and messages.

use std::io;
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use raft_rs::eraftpb::{Message, MessageType};
use raft_rs::{INVALID_ID, Raft, StateRole};
use realmlog_store::disk::RoomReservation;
use tokio::time::Instant;

use super::configuration::{MAX_INFLIGHT_MESSAGES, set_configuration};
use super::elections::ElectionState;
use super::leader::Leadership;
use super::log_view::{LogView, encode_log_term, encode_term};
use super::pending_writes::{Dependency, PendingWrites};
use crate::message::{Body, NO_RESPONSE, RaftRequest, Response};
use crate::records::{
    Ballot, Entry, EntryContent, LogId, Membership, RaftId, Vote, get_next_index,
};
use crate::replica::{Replica, Requester};
use crate::wal::Wal;

pub(crate) struct RaftCore {
    pub(super) raft: Raft<LogView>,
    /// The ballot of raft-rs's term, and whether its leader is known to have won.
    pub(super) vote: Option<Vote>,
    /// The membership of raft-rs's configuration.
    pub(super) membership: Arc<Membership>,
    pub(super) writes: PendingWrites,
    pub(super) election: ElectionState,
    pub(super) leadership: Option<Leadership>,
    /// The time of the current input.
    pub(super) now: Instant,
    /// When the driver task next wakes by itself.
    pub(super) armed_deadline: Instant,
}

pub(super) fn create_message(msg_type: MessageType, from: RaftId) -> Message {
    Message { msg_type, from, ..Message::default() }
}

impl RaftCore {
    /// `wal` must continue the state machine's position, and record that as committed.
    pub(super) fn new(raft_id: RaftId, wal: &Arc<Wal>) -> io::Result<Self> {
        // raft-rs is never ticked. `check_quorum` only makes it ignore candidates during a lease.
        let config = raft_rs::Config {
            pre_vote: true,
            check_quorum: true,
            skip_bcast_commit: true,
            max_size_per_msg: raft_rs::NO_LIMIT,
            max_inflight_msgs: MAX_INFLIGHT_MESSAGES,
            ..raft_rs::Config::new(raft_id)
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let raft = Raft::new(&config, LogView(Arc::clone(wal)), &logger);
        let now = Instant::now();
        Ok(Self {
            raft: raft.map_err(io::Error::other)?,
            vote: wal.read_state(|state| state.vote),
            membership: Arc::default(),
            writes: PendingWrites::default(),
            election: ElectionState::new(now),
            leadership: None,
            now,
            armed_deadline: now,
        })
    }

    pub(super) fn get_ballot(&self) -> Option<Ballot> {
        self.vote.map(|vote| vote.ballot)
    }

    /// Returns the ballot of this replica's next candidacy.
    pub(super) fn get_next_ballot(&self) -> Ballot {
        Ballot { term: self.get_ballot().map_or(0, |ballot| ballot.term) + 1, leader: self.raft.id }
    }

    /// Returns the end of the range of committed indexes.
    pub(super) fn get_committed_end(&self) -> u64 {
        self.raft.raft_log.committed
    }

    pub fn handle_request(&mut self, replica: &Replica, sender: Requester, request: RaftRequest) {
        match request {
            RaftRequest::Append(request) => self.handle_append(replica, sender, request),
            RaftRequest::Vote { is_pre_vote, vote, last, transfer_from } => {
                self.handle_vote_request(replica, sender, is_pre_vote, vote, last, transfer_from)
            }
            RaftRequest::TransferLeader { from, to, last } => self.handle_transfer(from, to, last),
        }
    }

    pub fn handle_response(&mut self, replica: &Replica, sender: Requester, response: Response) {
        match response {
            Response::Vote { vote, is_granted, .. } => {
                self.handle_vote_response(replica, sender, vote, is_granted)
            }
            Response::HigherVote(vote) => self.adopt_ballot(replica, vote.ballot),
            response => self.handle_append_response(replica, sender, response),
        }
    }

    /// Becomes a follower without a leader, if `ballot` is higher than this replica's.
    pub fn adopt_ballot(&mut self, replica: &Replica, ballot: Ballot) {
        if Some(ballot) > self.get_ballot() {
            self.raft.become_follower(encode_term(ballot), INVALID_ID);
            self.record_state(replica, Some(ballot));
        }
    }

    /// Steps a message of the term of `ballot`.
    pub(super) fn step_with_ballot(&mut self, replica: &Replica, message: Message, ballot: Ballot) {
        // raft-rs refuses only proposals.
        let _ = self.raft.step(Message { term: encode_term(ballot), ..message });
        self.record_state(replica, Some(ballot));
    }

    /// Steps a message that can raise the term only by starting this replica's candidacy.
    pub(super) fn step_message(&mut self, replica: &Replica, message: Message) {
        let _ = self.raft.step(message);
        self.record_state(replica, None);
    }

    /// Follows a change of raft-rs's term or role. `received_ballot` is that of the last message.
    fn record_state(&mut self, replica: &Replica, received_ballot: Option<Ballot>) {
        let mut vote = self.vote;
        if self.raft.term != self.get_ballot().map_or(0, encode_term) {
            let ballot = received_ballot.filter(|ballot| encode_term(*ballot) == self.raft.term);
            let ballot = ballot.unwrap_or_else(|| self.claim_next_ballot());
            vote = Some(Vote { ballot, is_committed: false });
            self.leadership = None;
            self.writes.record_vote();
            self.election.record_new_ballot(replica, self.now);
        }
        let has_leader = self.raft.leader_id != INVALID_ID;
        let vote = vote.map(|vote| Vote { is_committed: vote.is_committed || has_leader, ..vote });
        if let Some(vote) = vote.filter(|vote| Some(*vote) != self.vote) {
            tracing::debug!(?vote, role = ?self.raft.state, "the vote changed");
            self.vote = Some(vote);
            replica.wal.set_vote(vote);
            replica.node.supervisor_wakeup.notify_one();
        }
        if let (StateRole::Leader, None, Some(vote)) = (self.raft.state, &self.leadership, vote) {
            self.start_leadership(replica, vote);
        }
    }

    /// Moves a new candidate from the next term, which belongs to another id, on to its own. That
    /// equals a series of candidacies whose messages were all lost.
    fn claim_next_ballot(&mut self) -> Ballot {
        let ballot = self.get_next_ballot();
        let term = encode_term(ballot);
        self.raft.term = term;
        // A sole voter has already won, and has appended its first entry.
        self.raft.raft_log.unstable.entries.iter_mut().for_each(|entry| entry.term = term);
        ballot
    }

    /// Writes the entries that raft-rs has just appended, which are a suffix of `entries`.
    pub(super) fn store_entries(
        &mut self,
        replica: &Replica,
        mut entries: Vec<Entry>,
        room: Option<RoomReservation>,
    ) {
        let log = &mut self.raft.raft_log;
        entries.drain(..entries.len() - log.unstable_entries().len());
        let (Some(first), Some(last)) = (entries.first(), entries.last()) else { return };
        log.stable_entries(last.log_id.index + 1, encode_term(last.log_id.ballot));
        let is_truncation = first.log_id.index < get_next_index(replica.wal.get_last_id());
        if is_truncation {
            self.writes.record_truncation();
        }
        let is_membership = |entry: &Entry| matches!(entry.content, EntryContent::Membership(_));
        let may_change_membership = is_truncation || entries.iter().any(is_membership);
        entries.iter().for_each(|entry| replica.unapplied_room.reserve_entry(replica, entry));
        self.request_write(replica, entries, room);
        if may_change_membership {
            self.update_membership(replica);
        }
    }

    /// Holds `room` until the write is durable.
    fn request_write(
        &mut self,
        replica: &Replica,
        entries: Vec<Entry>,
        room: Option<RoomReservation>,
    ) {
        let last = entries.last().map(|entry| entry.log_id).or_else(|| replica.wal.get_last_id());
        let (number, weak_replica) = (self.writes.allocate_number(), replica.get_weak());
        let complete_write = move || {
            drop(room);
            if let Some(replica) = weak_replica.upgrade() {
                replica.step_raft_from_thread(|core| core.complete_write(&replica, number, last));
            }
        };
        replica.wal.append_entries(entries, Box::new(complete_write));
    }

    fn complete_write(&mut self, replica: &Replica, number: u64, last: Option<LogId>) {
        let was_vote_durable = self.writes.is_durable(Dependency::Vote);
        if self.writes.complete_write(replica, number) {
            self.raft.on_persist_entries(get_next_index(last), encode_log_term(last));
        }
        if !was_vote_durable && self.writes.is_durable(Dependency::Vote) {
            self.record_durable_vote(replica);
        }
        replica.proposals.resume_submission();
    }

    /// Puts the log's latest membership into force.
    pub(super) fn update_membership(&mut self, replica: &Replica) {
        self.membership = replica.get_membership();
        let (own_id, next_index) = (self.raft.id, self.raft.raft_log.last_index().max(1));
        match set_configuration(self.raft.mut_prs(), &self.membership, own_id, next_index) {
            Ok(()) => _ = self.raft.post_conf_change(),
            Err(error) => replica.node.report_failure(format!("invalid membership: {error}")),
        }
        self.update_links(replica);
    }

    pub(super) fn send_response(
        &mut self,
        replica: &Replica,
        dependency: Dependency,
        requester: Requester,
        response: Response,
    ) {
        if requester.request_id != NO_RESPONSE {
            let address = (requester.raft_id, requester.request_id);
            self.writes.send_when_durable(replica, dependency, address, Body::Response(response));
        }
    }

    /// Acts on all that the last input has changed.
    pub(super) fn process_output(&mut self, replica: &Replica) {
        self.start_transferred_election(replica);
        if self.writes.needs_write() {
            self.request_write(replica, Vec::new(), None);
        }
        loop {
            self.publish_commit(replica);
            let mut messages = take(&mut self.raft.msgs);
            for message in messages.drain(..) {
                match message.msg_type {
                    MessageType::MsgRequestPreVote => {
                        self.send_vote_request(replica, message.to, true)
                    }
                    MessageType::MsgRequestVote => {
                        self.send_vote_request(replica, message.to, false)
                    }
                    _ => self.route_leader_message(replica, &message),
                }
            }
            self.raft.msgs = messages;
            if !self.flush_links(replica) {
                return;
            }
        }
    }

    /// raft-rs's applied index is the commit index that was last published.
    fn publish_commit(&mut self, replica: &Replica) {
        let log = &mut self.raft.raft_log;
        let range = std::mem::replace(&mut log.applied, log.committed)..log.committed;
        if range.is_empty() {
            return;
        }
        replica.visible_index.fetch_max(range.end - 1, Ordering::SeqCst);
        replica.wal.commit_below(range.end);
        if let Some(leadership) = &mut self.leadership {
            leadership.record_commit(self.raft.prs(), range.end, self.now);
        }
        replica.apply_queue.record_commit(replica, range, self.now);
    }

    pub(super) fn handle_timeouts(&mut self, replica: &Replica) {
        match self.leadership {
            Some(_) => self.handle_leader_timeouts(replica),
            None => self.handle_election_timeout(replica),
        }
    }

    pub(super) fn get_deadline(&self, replica: &Replica) -> Instant {
        match &self.leadership {
            Some(leadership) => leadership.get_deadline(replica, self.now),
            None => self.election.deadline,
        }
    }
}
