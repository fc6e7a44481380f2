//! The view of earlier commits that rules V6 and V7 need.

use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::Range;

use realmlog_core::{CommitSummary, History, Pending};
use realmlog_protocol::{Cursor, EventId};
use realmlog_store::{IndexKey, Result, StoreError, filter_local};

use crate::content::Content;
use crate::keys::Key;
use crate::ledger::LedgerKind;
use crate::realm::{RealmView, RecentCommit};
use crate::realm_reader::{RealmReader, find_recent_index};

/// The keys of some events that are not in the index at or above the location beside them. That
/// holds while the events' realms stay locked and store no commit.
pub(crate) type AbsentKeys = foldhash::HashMap<IndexKey, u64>;

/// The applied commits of one realm. With a recent basis, neither lookup reads a file.
pub struct LedgerHistory<'a> {
    content: &'a Content,
    view: &'a RealmView,
    recent_commits: &'a VecDeque<RecentCommit>,
    pub(crate) absent_keys: Option<&'a AbsentKeys>,
    min_basis: u64,
    min_checked_basis: u64,
    /// The last commit read from the store, since V6 and V7 ask for the same basis.
    last_read: Cell<Option<(u64, RecentCommit)>>,
    error: Cell<Option<StoreError>>,
}

impl<'a> LedgerHistory<'a> {
    pub(crate) fn new(
        content: &'a Content,
        view: &'a RealmView,
        recent_commits: &'a VecDeque<RecentCommit>,
    ) -> Self {
        Self {
            content,
            view,
            recent_commits,
            absent_keys: None,
            min_basis: if content.kind == LedgerKind::Mirror { view.oldest_basis } else { 0 },
            // A station refuses an older basis in a new event. It imports only commits that it or its
            // mirror has checked, and its state machine must not wait for the archive.
            min_checked_basis: if content.kind == LedgerKind::Governed {
                view.oldest_basis
            } else {
                0
            },
            last_read: Cell::new(None),
            error: Cell::new(None),
        }
    }

    /// Refuses every basis that only some replicas still have.
    pub(crate) fn restrict_to_local_bases(self) -> Self {
        Self { min_basis: self.view.oldest_basis, ..self }
    }

    /// Looks up no basis that is dropped. Only for commits that this ledger has checked and stored.
    pub(crate) fn skip_dropped_bases(self) -> Self {
        Self { min_checked_basis: self.view.remote_commit_count, ..self }
    }

    /// Returns the storage error behind a [`Pending::HistoryUnavailable`], if there was one.
    pub(crate) fn into_result(self) -> Result<()> {
        self.error.into_inner().map_or(Ok(()), Err)
    }

    /// Finds an event in commit `basis_number` or later.
    pub(crate) fn find_event(&self, id: &EventId, basis_number: u64) -> Result<Option<Cursor>> {
        if basis_number.saturating_add(1) >= self.view.remote_commit_count {
            return self.find_local_event(id, basis_number);
        }
        let mut reader = self.create_reader();
        if basis_number + 1 >= self.view.first_local_ids {
            let position = self.find_local_event(id, basis_number)?;
            if position.is_some() || !reader.has_event_stub(id)? {
                return Ok(position);
            }
        }
        Ok(reader.find_event(id, 0)?.map(|entry| entry.position))
    }

    fn create_reader(&self) -> RealmReader<'a> {
        // A mirror may learn why a body is missing only from the commits that it is verifying.
        let mut reader = RealmReader::new(self.content, self.view).with_remote_history();
        reader.needs_bodies = self.content.kind != LedgerKind::Mirror;
        reader
    }

    fn find_local_event(&self, id: &EventId, basis_number: u64) -> Result<Option<Cursor>> {
        if basis_number > self.view.head.number {
            return Ok(None);
        }
        let min_location = self.locate_commit(basis_number)?.location;
        // Nearly every event is new, so a reader is set up only if the index has a candidate.
        let key = self.content.hash_key(Key::Event(id));
        let absent_from = self.absent_keys.and_then(|keys| keys.get(&key));
        if absent_from.is_some_and(|location| *location <= min_location)
            || self.content.store.find_by_key(key, min_location, |_| Ok(Some(())))?.is_none()
        {
            return Ok(None);
        }
        let entries = RealmReader::new(self.content, self.view).list_matching_entries(
            Key::Event(id),
            min_location,
            |_| true,
            |event| event.compute_id() == *id,
        )?;
        Ok(entries.first().map(|entry| entry.position))
    }

    fn locate_commit(&self, number: u64) -> Result<RecentCommit> {
        if let Some(index) = find_recent_index(self.recent_commits, self.view.head.number, number) {
            return Ok(self.recent_commits[index]);
        }
        if let Some((_, commit)) = self.last_read.get().filter(|(read, _)| *read == number) {
            return Ok(commit);
        }
        let commit = match self.content.kind {
            LedgerKind::Mirror if number < self.view.first_local_ids => {
                self.locate_dropped_commit(number)?
            }
            _ => self.create_reader().locate_commit(number)?,
        };
        self.last_read.set(Some((number, commit)));
        Ok(commit)
    }

    fn locate_dropped_commit(&self, number: u64) -> Result<RecentCommit> {
        let mut commit =
            filter_local(RealmReader::new(self.content, self.view).locate_commit(number))?;
        if commit.is_none() {
            let (realm, location) = (self.view.head.realm, self.view.start_location);
            self.content.remote.visit_indexed_blocks(
                (realm, location),
                number..number + 1,
                |block| {
                    commit = Some(RecentCommit { summary: block.get_summary(number), location });
                },
            )?;
        }
        commit.ok_or(StoreError::NotLocal)
    }

    /// Returns those of the commits `numbers`, which have no stubs, that may hold the event `id`.
    fn list_candidate_commits(&self, numbers: Range<u64>, id: &EventId) -> Result<Vec<Range<u64>>> {
        if self.content.kind != LedgerKind::Mirror {
            return Ok(vec![numbers]);
        }
        let (log, mut candidates) = ((self.view.head.realm, self.view.start_location), Vec::new());
        self.content.remote.visit_indexed_blocks(log, numbers.clone(), |block| {
            if block.may_contain_event(id) {
                candidates.push(
                    block.numbers.start.max(numbers.start)..block.numbers.end.min(numbers.end),
                );
            }
        })?;
        Ok(candidates)
    }

    fn record_error(&self, error: StoreError) -> Pending {
        let pending = Pending::HistoryUnavailable(error.to_string());
        self.error.set(Some(error));
        pending
    }
}

impl RealmReader<'_> {
    fn has_event_stub(&self, id: &EventId) -> Result<bool> {
        Ok(self.find_stub(Key::Event(id), |stub| stub.event_ids.contains(id))?.is_some())
    }
}

impl History for LedgerHistory<'_> {
    fn get_commit_summary(&self, commit_number: u64) -> Result<CommitSummary, Pending> {
        if commit_number > self.view.head.number {
            let reason = format!("commit {commit_number} is after the head");
            return Err(Pending::HistoryUnavailable(reason));
        }
        let commit = self.locate_commit(commit_number).map_err(|error| self.record_error(error))?;
        Ok(commit.summary)
    }

    fn contains_event(&self, event_id: &EventId, basis_number: u64) -> Result<bool, Pending> {
        let is_found = self.find_local_event(event_id, basis_number).and_then(|position| {
            if position.is_some() || basis_number + 1 >= self.view.remote_commit_count {
                return Ok(position.is_some());
            }
            let mut reader = self.create_reader();
            // A verdict cannot rest on a source's claim that it has no such event.
            let remote_numbers = basis_number + 1..self.view.first_local_ids;
            let list_candidates = || self.list_candidate_commits(remote_numbers, event_id);
            Ok(reader.has_event_stub(event_id)?
                || reader
                    .find_event_in(list_candidates()?.into_iter().flatten(), event_id)?
                    .is_some())
        });
        is_found.map_err(|error| self.record_error(error))
    }

    fn get_min_basis(&self) -> u64 {
        self.min_basis
    }

    fn get_min_checked_basis(&self) -> u64 {
        self.min_checked_basis
    }
}
