//! Rules V6 and V7, and the view of earlier commits that they need.

use realmlog_protocol::{
    Action, Basis, EventId, Hash, Rejection, Timestamp,
    limits::{BASIS_WINDOW_EVENTS, BASIS_WINDOW_MILLISECONDS},
    reject, require,
};

use super::{Candidate, RealmState, open_commit::NewEventIds};
use crate::{CheckError, Head, Pending};

/// What rule V6 needs to know about one commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct CommitSummary {
    pub state_digest: Hash,
    pub timestamp: Timestamp,
    /// Entries in the log through this commit.
    pub event_count: u64,
}

impl From<&Head> for CommitSummary {
    fn from(head: &Head) -> Self {
        Self {
            state_digest: head.header.state_digest,
            timestamp: head.header.timestamp,
            event_count: head.event_count,
        }
    }
}

/// The applied commits of one realm. Errors are [`Pending::HistoryUnavailable`].
pub trait History {
    /// `commit_number` is at most the head's.
    fn get_commit_summary(&self, commit_number: u64) -> Result<CommitSummary, Pending>;

    /// Returns whether the event is in the log. It can only be in a commit after `basis_number`.
    fn contains_event(&self, event_id: &EventId, basis_number: u64) -> Result<bool, Pending>;

    /// Returns a number below which every basis is stale. Only for a commit that a station builds
    /// can that be stricter than rule V6.
    fn get_min_basis(&self) -> u64 {
        0
    }

    /// Returns a number below which a basis is not looked up. Only a history whose commits have
    /// passed rules V6 and V7 elsewhere may raise it.
    fn get_min_checked_basis(&self) -> u64 {
        0
    }
}

impl RealmState {
    /// Returns the reason why an event with `basis` and `not_after` fails rule V6 in every commit
    /// from `timestamp` on, if it does.
    pub fn find_expiry(
        &self,
        basis: &Basis,
        not_after: Option<Timestamp>,
        timestamp: Timestamp,
        history: &impl History,
    ) -> Option<Rejection> {
        let get_summary = |number| history.get_commit_summary(number).map_err(CheckError::from);
        match check_basis(basis, self.get_head(), 0, timestamp, get_summary) {
            Err(CheckError::Invalid(rejection)) if rejection.code.is_expiry() => Some(rejection),
            _ => check_not_after(not_after, timestamp).err(),
        }
    }

    /// Rules V6 and V7.
    pub(super) fn check_position(
        &self,
        candidate: Candidate<'_>,
        new_ids: &NewEventIds,
        history: &impl History,
    ) -> Result<(), CheckError> {
        let Candidate { event, facts, cursor, timestamp } = candidate;
        let is_genesis = matches!(event.action, Action::RealmCreate(_));
        let is_checked = event.basis.commit_number >= history.get_min_checked_basis();
        if !is_genesis {
            let (number, min_number) = (event.basis.commit_number, history.get_min_basis());
            require!(
                number >= min_number,
                StaleBasis,
                "basis commit {number} is before {min_number}, the oldest one that is still accepted"
            );
            if is_checked {
                check_basis(
                    &event.basis,
                    self.get_head(),
                    cursor.entry_index,
                    timestamp,
                    |number| history.get_commit_summary(number).map_err(CheckError::from),
                )?;
            }
        }
        check_not_after(event.not_after, timestamp)?;
        let basis_number = event.basis.commit_number;
        let is_committed = match is_genesis {
            true => cursor.commit_number > 0,
            false => {
                is_checked
                    && basis_number + 1 < cursor.commit_number
                    && history.contains_event(&facts.id, basis_number)?
            }
        };
        require!(
            !is_committed && !new_ids.contains(&facts.id),
            DuplicateEvent,
            "event {} is already in the log",
            facts.id
        );
        Ok(())
    }
}

fn check_not_after(not_after: Option<Timestamp>, timestamp: Timestamp) -> Result<(), Rejection> {
    if let Some(not_after) = not_after {
        require!(
            timestamp <= not_after,
            EventExpired,
            "commit time {timestamp} is past not_after {not_after}"
        );
    }
    Ok(())
}

/// Checks `basis` for the entry at `entry_index` of the commit after `head`.
pub(crate) fn check_basis<E: From<Rejection>>(
    basis: &Basis,
    head: Option<&Head>,
    entry_index: u32,
    timestamp: Timestamp,
    get_summary: impl Fn(u64) -> Result<CommitSummary, E>,
) -> Result<(), E> {
    let number = basis.commit_number;
    let Some(head) = head.filter(|head| number <= head.header.number) else {
        return Err(reject!(
            UnknownBasis,
            "basis commit {number} is not an earlier commit of this realm"
        )
        .into());
    };
    let is_head = number == head.header.number;
    let summary = if is_head { head.into() } else { get_summary(number)? };
    require!(
        summary.state_digest == basis.state_digest,
        WrongBasisDigest,
        "basis commit {number} does not have state digest {}",
        basis.state_digest
    );

    let event_distance = head.event_count + u64::from(entry_index) - summary.event_count;
    require!(
        event_distance <= BASIS_WINDOW_EVENTS,
        StaleBasis,
        "basis commit {number} is more than {BASIS_WINDOW_EVENTS} events behind"
    );
    // The window starts at the commit after the basis, which is no older than the basis itself.
    if !is_head && timestamp.saturating_sub(summary.timestamp) > BASIS_WINDOW_MILLISECONDS {
        let age = timestamp.saturating_sub(get_summary(number + 1)?.timestamp);
        require!(
            age <= BASIS_WINDOW_MILLISECONDS,
            StaleBasis,
            "basis commit {number} was superseded more than {BASIS_WINDOW_MILLISECONDS} ms ago"
        );
    }
    Ok(())
}
