//! The election timer, leases, and votes as raft-rs's messages.

use std::sync::Arc;
use std::time::Duration;

use raft_rs::eraftpb::{Message, MessageType};
use raft_rs::{CAMPAIGN_TRANSFER, StateRole};
use tokio::time::Instant;

use super::core::{RaftCore, create_message};
use super::election_backoff::{ElectionBackoff, MAX_BACKOFF};
use super::log_view::encode_log_term;
use super::pending_writes::Dependency;
use crate::message::{Body, RaftRequest, Response, generate_request_id};
use crate::records::{Ballot, LogId, RaftId, Vote, get_next_index};
use crate::replica::{Replica, Requester};

/// Covers a successor's longest backoff and its election, for which restarted voters may wait 3 s.
const CANDIDACY_SUSPENSION: Duration = MAX_BACKOFF.saturating_add(Duration::from_secs(4));

pub(super) struct ElectionState {
    pub deadline: Instant,
    /// Until then, this replica campaigns only at a leader's request.
    suspension_end: Instant,
    /// Until then, a follower ignores candidates.
    lease_end: Instant,
    /// The random part of the election timeout.
    random_delay: Duration,
    ballot_changed_at: Instant,
    backoff: ElectionBackoff,
    /// Identifies the responses to the current pre-vote or vote.
    request_id: u64,
    /// A leader that hands over to this replica, and the entry that the log must first reach.
    requested_transfer: Option<(Vote, Option<LogId>)>,
    /// The leader whose lease the current candidacy overrides.
    transfer_from: Option<Vote>,
}

/// Returns how long a leader's message or a quorum's responses protect that leader.
pub(super) fn get_lease_duration(replica: &Replica) -> Duration {
    replica.node.config.leader_timeout / 2
}

impl ElectionState {
    pub fn new(now: Instant) -> Self {
        Self {
            deadline: now,
            suspension_end: now,
            lease_end: now,
            random_delay: Duration::ZERO,
            ballot_changed_at: now,
            backoff: ElectionBackoff::default(),
            request_id: generate_request_id(),
            requested_transfer: None,
            transfer_from: None,
        }
    }

    fn restart_timer(&mut self, replica: &Replica, now: Instant) {
        let delays = replica.node.config.heartbeat_interval..get_lease_duration(replica);
        self.random_delay = rand::random_range(delays);
        self.deadline = now + self.random_delay;
    }

    pub fn record_leader_contact(&mut self, replica: &Replica, now: Instant) {
        self.lease_end = now + get_lease_duration(replica);
        self.deadline = self.lease_end + self.random_delay;
    }

    pub fn record_new_ballot(&mut self, replica: &Replica, now: Instant) {
        (self.ballot_changed_at, self.lease_end) = (now, now);
        (self.request_id, self.requested_transfer) = (generate_request_id(), None);
        self.restart_timer(replica, now);
    }
}

fn get_committed_term(replica: &Replica) -> u64 {
    replica.wal.read_state(|state| state.committed).map_or(0, |last| last.ballot.term)
}

impl RaftCore {
    pub(super) fn schedule_first_election(&mut self, replica: &Replica) {
        self.election.restart_timer(replica, self.now);
        if replica.is_sole_voter() {
            self.election.deadline = self.now;
        }
    }

    pub(super) fn record_durable_vote(&mut self, replica: &Replica) {
        let (election, now) = (&mut self.election, self.now);
        let term = self.vote.map_or(0, |vote| vote.ballot.term);
        let sync_duration = now - election.ballot_changed_at;
        election.backoff.record_vote(term, get_committed_term(replica), sync_duration, now);
    }

    pub(super) fn handle_election_timeout(&mut self, replica: &Replica) {
        if self.now < self.election.deadline {
            return;
        }
        self.election.restart_timer(replica, self.now);
        // A pre-vote would make raft-rs ignore the votes that slow disks are still syncing.
        let (_, refusal_count, _) = self.raft.prs().tally_votes();
        if self.raft.state == StateRole::Candidate
            && refusal_count == 0
            && self.now < self.election.ballot_changed_at + MAX_BACKOFF
        {
            self.repeat_vote_requests(replica);
        } else if !self.election.backoff.is_active(get_committed_term(replica), self.now) {
            self.start_election(replica);
        }
    }

    fn repeat_vote_requests(&mut self, replica: &Replica) {
        let membership = Arc::clone(&self.membership);
        let is_other_voter = |id: &&RaftId| **id != replica.raft_id && membership.is_voter(**id);
        for &voter in membership.members.iter().filter(is_other_voter) {
            self.send_vote_request(replica, voter, false);
        }
    }

    /// A voter may campaign until its removal has committed, since it may be the only one that has that entry.
    fn may_campaign(&self, replica: &Replica) -> bool {
        let own_id = self.raft.id;
        let was_voter = || {
            get_next_index(self.membership.log_id) > self.get_committed_end()
                && replica.node.machine.applied.borrow().membership.is_voter(own_id)
        };
        // raft-rs requires a new leader's log to be durable.
        self.leadership.is_none()
            && self.writes.is_durable(Dependency::WholeLog)
            && (self.membership.is_voter(own_id) || was_voter())
            && replica.may_vote_for(own_id, replica.wal.get_last_id())
    }

    /// Leaves the next election to the other voters, because this replica could not commit as leader.
    pub fn suspend_candidacy(&mut self) {
        self.election.suspension_end = self.now + CANDIDACY_SUSPENSION;
    }

    /// Starts a pre-vote, unless a leader is known to be alive or the candidacy is suspended.
    pub fn start_election(&mut self, replica: &Replica) {
        if self.now >= self.election.lease_end.max(self.election.suspension_end)
            && self.may_campaign(replica)
        {
            (self.election.request_id, self.election.transfer_from) = (generate_request_id(), None);
            self.step_message(replica, create_message(MessageType::MsgHup, self.raft.id));
        }
    }

    pub(super) fn handle_transfer(&mut self, from: Vote, to: RaftId, last: Option<LogId>) {
        if to == self.raft.id && Some(from.ballot) == self.get_ballot() {
            self.election.requested_transfer = Some((from, last));
        }
    }

    /// Starts a requested election without a pre-vote, once the log is complete.
    pub(super) fn start_transferred_election(&mut self, replica: &Replica) {
        let Some((from, last)) = self.election.requested_transfer else { return };
        if replica.wal.get_last_id() >= last && self.may_campaign(replica) {
            (self.election.requested_transfer, self.election.transfer_from) = (None, Some(from));
            // raft-rs ignores the message during a pre-vote.
            self.raft.become_follower(self.raft.term, from.ballot.leader);
            let message = create_message(MessageType::MsgTimeoutNow, from.ballot.leader);
            self.step_message(replica, message);
        }
    }

    pub(super) fn send_vote_request(
        &mut self,
        replica: &Replica,
        voter: RaftId,
        is_pre_vote: bool,
    ) {
        let ballot = self.get_ballot().filter(|_| !is_pre_vote);
        let request = RaftRequest::Vote {
            is_pre_vote,
            vote: Vote {
                ballot: ballot.unwrap_or_else(|| self.get_next_ballot()),
                is_committed: false,
            },
            last: replica.wal.get_last_id(),
            transfer_from: self.election.transfer_from,
        };
        let address = (voter, self.election.request_id);
        self.writes.send_when_durable(replica, Dependency::WholeLog, address, Body::Raft(request));
    }

    fn has_lease(&self, replica: &Replica) -> bool {
        match &self.leadership {
            Some(leadership) => leadership.has_lease(replica, &self.membership, self.now),
            None => self.now < self.election.lease_end,
        }
    }

    pub(super) fn handle_vote_request(
        &mut self,
        replica: &Replica,
        candidate: Requester,
        is_pre_vote: bool,
        Vote { ballot, .. }: Vote,
        last: Option<LogId>,
        transfer_from: Option<Vote>,
    ) {
        let msg_type =
            if is_pre_vote { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote };
        let mut message = create_message(msg_type, ballot.leader);
        (message.index, message.log_term) = (get_next_index(last), encode_log_term(last));
        // A leader that campaigns again has given up its lease.
        let ends_lease = |own: Ballot| {
            own.leader == ballot.leader || transfer_from.is_some_and(|from| from.ballot == own)
        };
        if self.get_ballot().is_some_and(ends_lease) {
            message.context = CAMPAIGN_TRANSFER.into();
        }
        self.raft.election_elapsed =
            if self.has_lease(replica) { 0 } else { self.raft.election_timeout() };
        let is_granted = replica.may_vote_for(ballot.leader, last) && {
            self.step_with_ballot(replica, message, ballot);
            self.raft.msgs.pop().is_some_and(|response| !response.reject)
        };
        let vote = self.vote.unwrap_or(Vote::NONE);
        let response = Response::Vote { vote, last: replica.wal.get_last_id(), is_granted };
        self.send_response(replica, Dependency::Vote, candidate, response);
    }

    pub(super) fn handle_vote_response(
        &mut self,
        replica: &Replica,
        voter: Requester,
        vote: Vote,
        is_granted: bool,
    ) {
        if voter.request_id != self.election.request_id {
            return;
        }
        let msg_type = match self.raft.state {
            _ if !is_granted && Some(vote.ballot) > self.get_ballot() => {
                return self.adopt_ballot(replica, vote.ballot);
            }
            StateRole::PreCandidate => MessageType::MsgRequestPreVoteResponse,
            StateRole::Candidate => MessageType::MsgRequestVoteResponse,
            StateRole::Follower | StateRole::Leader => return,
        };
        let message = Message { reject: !is_granted, ..create_message(msg_type, voter.raft_id) };
        self.step_message(replica, message);
    }
}
