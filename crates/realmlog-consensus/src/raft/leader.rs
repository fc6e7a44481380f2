//! A leader's proposals, its followers' responses and its handover, as raft-rs's messages.

use raft_rs::eraftpb::{Message, MessageType};
use raft_rs::{ProgressState, ProgressTracker};
use tokio::time::Instant;

use super::core::{RaftCore, create_message};
use super::elections::get_lease_duration;
use super::follower_link::{FollowerLink, LeaderState, LinkEvent};
use super::log_view::encode_log_term;
use super::pending_writes::Dependency;
use super::send_policy::promote_standbys;
use crate::ConsensusError;
use crate::message::{Body, NO_RESPONSE, RaftRequest, Response};
use crate::planted_bug::PlantedBug;
use crate::records::{
    Ballot, Entry, EntryContent, LogId, Membership, Proposal, RaftId, Vote, get_next_index,
    get_node_index,
};
use crate::replica::{Replica, Requester};

/// The state that lasts as long as this replica leads with one ballot.
pub(super) struct Leadership {
    vote: Vote,
    links: Vec<FollowerLink>,
    /// The size of all entries that were appended with this ballot.
    appended_bytes: u64,
    /// When a handover is given up.
    transfer_deadline: Option<Instant>,
}

fn get_matched_end(tracker: &ProgressTracker, id: RaftId) -> u64 {
    tracker.get(id).map_or(0, |progress| progress.matched)
}

impl Leadership {
    fn find_link(&mut self, target: RaftId) -> Option<&mut FollowerLink> {
        self.links.iter_mut().find(|link| link.target == target)
    }

    pub fn record_commit(&mut self, tracker: &ProgressTracker, committed_end: u64, now: Instant) {
        promote_standbys(&mut self.links, |link| {
            (&mut link.policy, get_matched_end(tracker, link.target) >= committed_end)
        });
        for link in &mut self.links {
            link.record_commit(committed_end, get_matched_end(tracker, link.target), now);
        }
    }

    pub fn has_lease(&self, replica: &Replica, membership: &Membership, now: Instant) -> bool {
        let is_recent = |link: &FollowerLink| now - link.responded_at < get_lease_duration(replica);
        membership.has_quorum(|id| {
            id == replica.raft_id
                || self.links.iter().any(|link| link.target == id && is_recent(link))
        })
    }

    pub fn get_deadline(&self, replica: &Replica, now: Instant) -> Instant {
        let deadlines = self.links.iter().map(FollowerLink::get_deadline);
        let deadline = deadlines.chain(self.transfer_deadline).min();
        deadline.unwrap_or_else(|| now + replica.node.config.checkpoint_interval)
    }
}

impl RaftCore {
    pub(super) fn start_leadership(&mut self, replica: &Replica, vote: Vote) {
        let links = Vec::new();
        self.leadership =
            Some(Leadership { vote, links, appended_bytes: 0, transfer_deadline: None });
        replica.log_pins.retain_members(|_| false);
        replica.catch_up_guard.record_catch_up();
        self.update_links(replica);
        let log_id = LogId { ballot: vote.ballot, index: self.raft.raft_log.last_index() - 1 };
        self.store_entries(replica, vec![Entry { log_id, content: EntryContent::Blank }], None);
    }

    /// Gives every other member a link.
    pub(super) fn update_links(&mut self, replica: &Replica) {
        let (Some(leadership), members) = (&mut self.leadership, &self.membership.members) else {
            return;
        };
        leadership.links.retain(|link| members.contains(&link.target));
        for &id in members.iter().filter(|id| **id != replica.raft_id) {
            if leadership.find_link(id).is_none() {
                leadership.links.push(FollowerLink::new(id, self.now));
            }
        }
    }

    pub(super) fn get_matched_end(&self, member: RaftId) -> Option<u64> {
        self.leadership.as_ref().map(|_| get_matched_end(self.raft.prs(), member))
    }

    fn create_refusal(&self) -> ConsensusError {
        let leader = Some(self.raft.lead_transferee.unwrap_or(self.raft.leader_id));
        let leader = leader.filter(|id| ![raft_rs::INVALID_ID, self.raft.id].contains(id));
        ConsensusError::NotLeader { leader: leader.map(get_node_index) }
    }

    /// Appends `contents`, and returns false if raft-rs refuses them.
    fn append_contents(
        &mut self,
        replica: &Replica,
        contents: impl ExactSizeIterator<Item = EntryContent>,
    ) -> bool {
        let Some(leadership) = &mut self.leadership else { return false };
        let (ballot, first_index) = (leadership.vote.ballot, self.raft.raft_log.last_index());
        let mut message = create_message(MessageType::MsgPropose, self.raft.id);
        message.entries = vec![Default::default(); contents.len()].into();
        if self.raft.step(message).is_err() {
            return false;
        }
        let create_entry = |(content, index)| Entry { log_id: LogId { ballot, index }, content };
        let entries = Vec::from_iter(contents.zip(first_index..).map(create_entry));
        let byte_count = entries.iter().map(Entry::estimate_bytes).sum::<usize>() as u64;
        leadership.appended_bytes += byte_count;
        let room = replica.node.config.disk.get_budget().reserve_room(byte_count);
        self.store_entries(replica, entries, Some(room));
        true
    }

    /// Appends the proposals of the current ballot, and returns the ids of the refused ones.
    pub(super) fn submit_proposals(
        &mut self,
        replica: &Replica,
        mut proposals: Vec<(Ballot, Proposal)>,
    ) -> Vec<(u64, ConsensusError)> {
        let leadership = self.leadership.as_ref().filter(|_| self.raft.lead_transferee.is_none());
        let ballot = leadership.map(|leadership| leadership.vote.ballot);
        let refused = proposals.extract_if(.., |(required, _)| Some(*required) != ballot);
        let refusals =
            refused.map(|(_, proposal)| (proposal.proposal_id, self.create_refusal())).collect();
        if !proposals.is_empty() {
            let contents = proposals.into_iter().map(|(_, it)| EntryContent::Proposal(it));
            let is_appended = self.append_contents(replica, contents);
            assert!(is_appended, "raft-rs refuses a leader's proposals only during a handover");
        }
        refusals
    }

    /// Appends `next`, if `base` is still the latest membership and has committed. Returns its id.
    pub fn append_membership(
        &mut self,
        replica: &Replica,
        base: &Membership,
        next: Membership,
    ) -> Result<LogId, ConsensusError> {
        let leadership = self.leadership.as_ref().ok_or_else(|| self.create_refusal())?;
        let log_id =
            LogId { ballot: leadership.vote.ballot, index: self.raft.raft_log.last_index() };
        if self.membership.log_id != base.log_id
            || get_next_index(base.log_id) > self.get_committed_end()
            || !self.raft.commit_to_current_term()
        {
            return Err(ConsensusError::InvalidOperation(
                "cannot change the membership: another change is in progress".to_owned(),
            ));
        }
        let content = EntryContent::Membership(Membership { log_id: Some(log_id), ..next });
        let is_appended = self.append_contents(replica, [content].into_iter());
        if is_appended { Ok(log_id) } else { Err(self.create_refusal()) }
    }

    pub(super) fn route_leader_message(&mut self, replica: &Replica, message: &Message) {
        let Some(leadership) = &mut self.leadership else { return };
        let (vote, committed_end) = (leadership.vote, self.raft.raft_log.committed);
        let (Some(link), Some(progress)) =
            (leadership.find_link(message.to), self.raft.prs().get(message.to))
        else {
            return;
        };
        let range = message.index..message.index + message.entries.len() as u64;
        match message.msg_type {
            MessageType::MsgAppend if range.is_empty() => {}
            MessageType::MsgAppend if progress.state == ProgressState::Probe => {
                link.start_probe(range, progress.matched, self.now)
            }
            MessageType::MsgAppend => link.enqueue_entries(range, committed_end, self.now),
            MessageType::MsgSnapshot => link.start_snapshot(replica, vote),
            MessageType::MsgTimeoutNow => {
                let (to, last) = (message.to, replica.wal.get_last_id());
                let request = RaftRequest::TransferLeader { from: vote, to, last };
                replica.send_message(to, NO_RESPONSE, Body::Raft(request));
            }
            _ => {}
        }
    }

    /// Sends what is due on each link. Returns true if that gave raft-rs another input.
    pub(super) fn flush_links(&mut self, replica: &Replica) -> bool {
        let Some(leadership) = &mut self.leadership else { return false };
        let mut state = LeaderState {
            vote: leadership.vote,
            // A sole voter leads at once, and after a crash could use the same ballot again.
            is_vote_durable: self.writes.is_durable(Dependency::Vote),
            log_end: self.raft.raft_log.last_index(),
            committed_end: self.raft.raft_log.committed,
            matched_end: 0,
            appended_bytes: leadership.appended_bytes,
            now: self.now,
        };
        let mut events = Vec::new();
        for link in &mut leadership.links {
            state.matched_end = get_matched_end(self.raft.prs(), link.target);
            events.extend(link.send_due_requests(replica, &state).map(|it| (link.target, it)));
        }
        let has_events = !events.is_empty();
        events
            .into_iter()
            .for_each(|(target, event)| self.report_link_event(replica, target, event));
        has_events
    }

    /// Runs `update` on the link to `target`, unless it has restarted since it had `request_id`.
    pub(super) fn update_link(
        &mut self,
        replica: &Replica,
        (target, request_id): (RaftId, u64),
        update: impl FnOnce(&mut FollowerLink) -> Option<LinkEvent>,
    ) {
        let link = self.leadership.as_mut().and_then(|leadership| leadership.find_link(target));
        if let Some(event) = link.filter(|link| link.request_id == request_id).and_then(update) {
            self.report_link_event(replica, target, event);
        }
    }

    fn report_link_event(&mut self, replica: &Replica, target: RaftId, event: LinkEvent) {
        let create = |msg_type| create_message(msg_type, target);
        match event {
            LinkEvent::Interrupted => {
                self.step_message(replica, create(MessageType::MsgUnreachable));
                // This makes raft-rs probe again.
                self.step_message(replica, create(MessageType::MsgHeartbeatResponse));
            }
            LinkEvent::Stored { end } => {
                let message = Message { index: end, ..create(MessageType::MsgAppendResponse) };
                self.step_message(replica, message);
            }
            LinkEvent::SnapshotFailed => self.step_message(
                replica,
                Message { reject: true, ..create(MessageType::MsgSnapStatus) },
            ),
            LinkEvent::HigherBallot(ballot) => self.adopt_ballot(replica, ballot),
        }
    }

    pub(super) fn handle_append_response(
        &mut self,
        replica: &Replica,
        Requester { raft_id, request_id }: Requester,
        response: Response,
    ) {
        let link = self.leadership.as_mut().and_then(|leadership| leadership.find_link(raft_id));
        let Some(link) = link.filter(|link| link.has_used_request_id(request_id)) else { return };
        link.responded_at = self.now;
        match response {
            Response::Appended(last) => {
                let end = get_next_index(last);
                let interruption = link.record_acknowledgement(replica, end);
                self.report_link_event(replica, raft_id, LinkEvent::Stored { end });
                if let Some(event) = interruption {
                    self.report_link_event(replica, raft_id, event);
                }
            }
            Response::Conflict { log_id, hint } if request_id == link.request_id => {
                // The hint ends with the last entry that the two logs can share.
                let shared = hint.map_or(Some(log_id), |log_ids| log_ids.last().copied());
                if PlantedBug::VoteWithEmptyDisk.is_enabled()
                    && let Some(progress) = self.raft.mut_prs().get_mut(raft_id)
                {
                    progress.matched = progress.matched.min(get_next_index(shared));
                }
                let message = Message {
                    reject: true,
                    index: log_id.index + 1,
                    reject_hint: get_next_index(shared),
                    log_term: encode_log_term(shared),
                    ..create_message(MessageType::MsgAppendResponse, raft_id)
                };
                self.step_message(replica, message);
            }
            _ => {}
        }
    }

    /// Defers nothing more until `target` has been told that `commit_index` is committed.
    pub fn expedite_through(&mut self, target: RaftId, commit_index: u64) {
        if let Some(link) = self.leadership.as_mut().and_then(|it| it.find_link(target)) {
            link.expedite_below(commit_index + 1);
        }
    }

    /// Returns whether a follower that receives entries lacks one below `end`, and expedites those.
    pub fn expedite_before_purge(&mut self, replica: &Replica, end: u64) -> bool {
        let mut is_needed = false;
        for link in self.leadership.iter_mut().flat_map(|leadership| &mut leadership.links) {
            let is_behind = |progress: &raft_rs::Progress| {
                progress.state == ProgressState::Replicate && progress.matched < end
            };
            if self.raft.prs().get(link.target).is_some_and(is_behind)
                && replica.peers.was_writable_recently(link.target)
            {
                link.expedite_below(end);
                is_needed = true;
            }
        }
        is_needed
    }

    /// Refuses proposals, and has `successor` campaign once it has the whole log.
    pub fn transfer_leadership(&mut self, replica: &Replica, successor: RaftId) {
        let Some(leadership) = &mut self.leadership else { return };
        leadership.transfer_deadline = Some(self.now + replica.node.config.leader_timeout);
        leadership.find_link(successor).into_iter().for_each(FollowerLink::end_deferral);
        // raft-rs would ignore a repeated request.
        self.raft.abort_leader_transfer();
        self.step_message(replica, create_message(MessageType::MsgTransferLeader, successor));
    }

    pub(super) fn handle_leader_timeouts(&mut self, replica: &Replica) {
        let Some(leadership) = &mut self.leadership else { return };
        if leadership.transfer_deadline.take_if(|deadline| *deadline <= self.now).is_some() {
            self.raft.abort_leader_transfer();
        }
        let is_removed = !self.membership.is_voter(self.raft.id)
            && get_next_index(self.membership.log_id) <= self.raft.raft_log.committed;
        if is_removed && leadership.transfer_deadline.is_none() {
            let voters = self.membership.voter_sets.iter().flatten().copied();
            let voters = voters.filter(|id| replica.is_connected_to(*id));
            if let Some(successor) = voters.max_by_key(|id| get_matched_end(self.raft.prs(), *id)) {
                self.transfer_leadership(replica, successor);
            }
        }
    }
}
