//! The remote prefix of each realm: the commits that can be fetched from elsewhere.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{RealmId, decode, encode};
use realmlog_store::{Result, filter_local};

use super::ChunkStub;
use super::dropping::ABANDONED_METADATA_NAME;
use crate::batch::LedgerBatch;
use crate::content::{Content, LedgerState};
use crate::error::LedgerError;
use crate::ledger::Ledger;
use crate::realm::{Realm, RealmView, RecentCommit};
use crate::realm_reader::RealmReader;

/// The realm metadata that holds a [`RemotePrefix`].
pub(crate) const METADATA_NAME: &str = "remote_prefix";

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct RemotePrefix {
    /// Identifies the copy of the realm.
    pub start_location: u64,
    pub commit_count: u64,
    /// The number of the oldest basis that a new commit may have, and its commit. No earlier one
    /// passes rule V6, unless a station's `min_local_history` is shorter than the basis window.
    pub oldest_basis: Option<(u64, RecentCommit)>,
    /// From this commit on, the local files have the summary and the event ids of each.
    pub first_local_ids: u64,
}

impl LedgerState {
    pub(super) fn get_remote_prefix(&self, view: &RealmView) -> Option<RemotePrefix> {
        let prefix =
            decode::<RemotePrefix>(self.metadata.get(METADATA_NAME)?.get(&view.head.realm)?);
        prefix.ok().filter(|prefix| prefix.start_location == view.start_location)
    }
}

impl LedgerBatch<'_> {
    /// Records that the [`super::RemoteHistory`] has the first `commit_count` commits of `realm`,
    /// which are more than before. `oldest_basis`, one of the added commits, becomes the oldest basis
    /// that this ledger accepts in a new commit. It keeps what rules V6 and V7 need of later ones.
    pub fn extend_remote_prefix(
        &mut self,
        realm: &RealmId,
        commit_count: u64,
        oldest_basis: Option<u64>,
    ) -> crate::Result<()> {
        self.ledger.shared.write(|content| {
            let shared = content.get_realm(realm).ok_or(LedgerError::UnknownRealm(*realm))?;
            let mut realm = shared.write();
            let view = &realm.summary.view;
            let basis = match oldest_basis {
                Some(number) => {
                    Some((number, RealmReader::new(content, view).locate_commit(number)?))
                }
                None => content
                    .state
                    .lock()
                    .get_remote_prefix(view)
                    .and_then(|prefix| prefix.oldest_basis),
            };
            let first_local_ids = basis.map_or(0, |(number, _)| number + 1);
            content.set_remote_prefix(&mut realm, commit_count, basis, first_local_ids);
            content.remote.prefixes.record_change(content.store.get_ends().get_record_end());
            Ok(())
        })
    }
}

impl Ledger {
    /// Returns the length of the remote prefix of `realm`. It does not wait for the realm's writer.
    pub fn count_remote_commits(&self, realm: &RealmId) -> u64 {
        let content = self.shared.lock_content();
        let state = content.state.lock();
        let value = state.metadata.get(METADATA_NAME).and_then(|values| values.get(realm));
        value
            .and_then(|value| decode(value).ok())
            .map_or(0, |prefix: RemotePrefix| prefix.commit_count)
    }
}

impl Content {
    /// The next checkpoint saves the prefix.
    pub fn set_remote_prefix(
        &self,
        realm: &mut Realm,
        commit_count: u64,
        oldest_basis: Option<(u64, RecentCommit)>,
        first_local_ids: u64,
    ) {
        let view = &mut realm.summary.view;
        let prefix = RemotePrefix {
            start_location: view.start_location,
            commit_count,
            oldest_basis,
            first_local_ids,
        };
        view.copy_prefix(&prefix);
        let value = Some(encode(&prefix).into());
        let mut state = self.state.lock();
        state.set_metadata(view.head.realm, METADATA_NAME.to_owned(), value);
        state.clear_unarchived_redactions(&view.head.realm, commit_count);
    }

    /// Forgets everything about the remote history of a dropped realm.
    pub fn remove_remote_prefix(&self, realm: &RealmId) {
        for name in [METADATA_NAME, ABANDONED_METADATA_NAME] {
            self.state.lock().set_metadata(*realm, name.to_owned(), None);
        }
        self.state.lock().clear_unarchived_redactions(realm, u64::MAX);
        self.remote.forget_realm(realm);
    }

    /// Reverses [`Self::set_remote_prefix`].
    pub fn load_remote_prefixes(&self) {
        for realm in self.list_realms() {
            let view = &mut realm.write().summary.view;
            if let Some(prefix) = self.state.lock().get_remote_prefix(view) {
                view.copy_prefix(&prefix);
            }
        }
    }
}

impl RealmView {
    fn copy_prefix(&mut self, prefix: &RemotePrefix) {
        self.remote_commit_count = prefix.commit_count;
        self.oldest_basis = prefix.oldest_basis.map_or(0, |(number, _)| number);
        self.first_local_ids = prefix.first_local_ids;
    }
}

impl RealmReader<'_> {
    /// Returns the summary of commit `number`, and a location that no later commit precedes.
    pub fn locate_commit(&mut self, number: u64) -> Result<RecentCommit> {
        if number < self.view.remote_commit_count {
            let prefix = self.content.state.lock().get_remote_prefix(&self.view);
            if let Some((oldest, commit)) = prefix.and_then(|prefix| prefix.oldest_basis)
                && oldest == number
            {
                return Ok(commit);
            }
        }
        // In this order, because a release can replace the chunk by its stub at any time.
        let may_fetch = std::mem::take(&mut self.may_fetch);
        let local_chunk = filter_local(self.read_first_chunk(number, number));
        self.may_fetch = may_fetch;
        let chunk = match local_chunk? {
            Some(chunk) => chunk,
            None => match self.find_commit_stub(number)? {
                Some((location, ChunkStub { commit: Some((_, summary)), .. })) => {
                    return Ok(RecentCommit { summary, location });
                }
                _ => self.read_first_chunk(number, number)?,
            },
        };
        let location = chunk.get_local_record().map_or(self.view.start_location, |at| at.location);
        Ok(RecentCommit { summary: chunk.header.summary, location })
    }

    /// Returns the number of commits that may have been released by now. A caller that has missed
    /// something locally asks afterwards, since a release can happen at any time.
    pub fn count_released_commits(&mut self) -> u64 {
        if self.content.store.get_compacted_end() <= self.view.start_location {
            return 0;
        }
        let prefix = self.content.state.lock().get_remote_prefix(&self.view);
        let count = &mut self.view.remote_commit_count;
        *count = prefix.map_or(0, |prefix| prefix.commit_count).max(*count);
        (self.view.head.number + 1).min(*count)
    }
}
