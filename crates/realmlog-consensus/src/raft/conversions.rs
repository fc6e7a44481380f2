//! Conversions between this crate's records and openraft's types.

use openraft::EntryPayload;
use openraft::raft::{AppendEntriesRequest, AppendError, AppendResult, ConflictHint};
use openraft::type_config::alias::{
    EntryOf, LeaderIdOf, LogIdOf, MembershipOf, StoredMembershipOf, VoteOf,
};

use super::Types;
use crate::message::{AppendRequest, Response};
use crate::records::{Ballot, Entry, EntryContent, LogId, Membership, Vote};

impl From<Ballot> for LeaderIdOf<Types> {
    fn from(ballot: Ballot) -> Self {
        Self { term: ballot.term, node_id: ballot.leader }
    }
}

impl From<LeaderIdOf<Types>> for Ballot {
    fn from(leader_id: LeaderIdOf<Types>) -> Self {
        Self { term: leader_id.term, leader: leader_id.node_id }
    }
}

impl From<Vote> for VoteOf<Types> {
    fn from(vote: Vote) -> Self {
        Self { leader_id: vote.ballot.into(), committed: vote.is_committed }
    }
}

impl From<VoteOf<Types>> for Vote {
    fn from(vote: VoteOf<Types>) -> Self {
        Self { ballot: vote.leader_id.into(), is_committed: vote.committed }
    }
}

impl From<LogId> for LogIdOf<Types> {
    fn from(log_id: LogId) -> Self {
        Self::new(log_id.ballot.into(), log_id.index)
    }
}

impl From<LogIdOf<Types>> for LogId {
    fn from(log_id: LogIdOf<Types>) -> Self {
        Self { ballot: log_id.leader_id.into(), index: log_id.index }
    }
}

impl From<&Membership> for MembershipOf<Types> {
    fn from(membership: &Membership) -> Self {
        Self::new_with_defaults(membership.voter_sets.clone(), membership.members.iter().copied())
    }
}

impl From<&Membership> for StoredMembershipOf<Types> {
    fn from(membership: &Membership) -> Self {
        Self::new(membership.log_id.map(Into::into), membership.into())
    }
}

impl From<Entry> for EntryOf<Types> {
    fn from(entry: Entry) -> Self {
        let payload = match entry.content {
            EntryContent::Blank => EntryPayload::Blank,
            EntryContent::Proposal(proposal) => EntryPayload::Normal(proposal),
            EntryContent::Membership(membership) => EntryPayload::Membership((&membership).into()),
        };
        Self { log_id: entry.log_id.into(), payload }
    }
}

impl From<EntryOf<Types>> for Entry {
    fn from(entry: EntryOf<Types>) -> Self {
        let log_id = entry.log_id.into();
        let content = match entry.payload {
            EntryPayload::Blank => EntryContent::Blank,
            EntryPayload::Normal(proposal) => EntryContent::Proposal(proposal),
            EntryPayload::Membership(membership) => EntryContent::Membership(Membership {
                log_id: Some(log_id),
                voter_sets: membership.get_joint_config().clone(),
                members: membership.nodes().map(|(id, _)| *id).collect(),
            }),
        };
        Self { log_id, content }
    }
}

pub(super) fn convert_all<T: Into<U>, U>(values: Vec<T>) -> Vec<U> {
    values.into_iter().map(Into::into).collect()
}

impl From<AppendRequest> for AppendEntriesRequest<Types> {
    fn from(request: AppendRequest) -> Self {
        Self {
            vote: request.vote.into(),
            prev_log_id: request.previous.map(Into::into),
            leader_commit: request.committed.map(Into::into),
            entries: convert_all(request.entries),
        }
    }
}

impl From<AppendEntriesRequest<Types>> for AppendRequest {
    fn from(request: AppendEntriesRequest<Types>) -> Self {
        Self {
            vote: request.vote.into(),
            previous: request.prev_log_id.map(Into::into),
            committed: request.leader_commit.map(Into::into),
            entries: convert_all(request.entries),
        }
    }
}

impl Response {
    pub(super) fn from_append_result(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Self::Appended(last.map(Into::into)),
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote.into()),
            Err(AppendError::Conflict { log_id, hint }) => Self::Conflict {
                log_id: log_id.into(),
                hint: hint.map(|hint| convert_all(hint.log_ids)),
            },
        }
    }

    pub(super) fn into_append_result(self) -> Option<AppendResult<Types>> {
        match self {
            Self::Appended(last) => Some(Ok(last.map(Into::into))),
            Self::HigherVote(vote) => Some(Err(AppendError::HigherVote(vote.into()))),
            Self::Conflict { log_id, hint } => {
                let hint = hint.map(|log_ids| ConflictHint::new(convert_all(log_ids)));
                Some(Err(AppendError::Conflict { log_id: log_id.into(), hint }))
            }
            _ => None,
        }
    }
}
