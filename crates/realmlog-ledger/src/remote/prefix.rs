//! The remote prefix of each realm: the commits that can be fetched from elsewhere.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_core::CommitSummary;
use realmlog_protocol::{RealmId, decode, encode};
use realmlog_store::Result;

use crate::batch::LedgerBatch;
use crate::content::{Content, LedgerState};
use crate::error::LedgerError;
use crate::ledger::Ledger;
use crate::realm::{Realm, RealmView, RecentCommit};
use crate::realm_reader::RealmReader;

/// The realm metadata that holds a [`RemotePrefix`].
const METADATA_NAME: &str = "remote_prefix";

/// With the last commit of the prefix, which stays a valid basis for as long as the realm is idle.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct RemotePrefix {
    /// Identifies the copy of the realm.
    pub start_location: u64,
    pub commit_count: u64,
    pub last_summary: CommitSummary,
    pub last_location: u64,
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
    /// which are more than before. The last of them is then the oldest basis that a new commit of
    /// this ledger accepts.
    pub fn extend_remote_prefix(
        &mut self,
        realm: &RealmId,
        commit_count: u64,
    ) -> crate::Result<()> {
        self.ledger.shared.write(|content| {
            let shared = content.get_realm(realm).ok_or(LedgerError::UnknownRealm(*realm))?;
            let (mut realm, number) = (shared.write(), commit_count - 1);
            let last = RealmReader::new(content, &realm.summary.view).locate_commit(number)?;
            content.set_remote_prefix(&mut realm, Some((commit_count, last)));
            Ok(())
        })
    }
}

impl Ledger {
    /// Returns the length of the remote prefix of `realm`.
    pub fn count_remote_commits(&self, realm: &RealmId) -> u64 {
        let content = self.shared.lock_content();
        content.inspect_realm(realm, |realm| realm.summary.view.remote_commit_count).unwrap_or(0)
    }
}

impl Content {
    /// `prefix` is its length and its last commit. The next checkpoint saves it.
    pub fn set_remote_prefix(&self, realm: &mut Realm, prefix: Option<(u64, RecentCommit)>) {
        let view = &mut realm.summary.view;
        view.remote_commit_count = prefix.map_or(0, |(commit_count, _)| commit_count);
        let value = prefix.map(|(commit_count, last)| {
            let (last_summary, last_location) = (last.summary, last.location);
            let start_location = view.start_location;
            encode(&RemotePrefix { start_location, commit_count, last_summary, last_location })
                .into()
        });
        self.state.lock().set_metadata(view.head.realm, METADATA_NAME.to_owned(), value);
    }

    /// Reverses [`Self::set_remote_prefix`].
    pub fn load_remote_prefixes(&self) {
        for realm in self.list_realms() {
            let view = &mut realm.write().summary.view;
            let prefix = self.state.lock().get_remote_prefix(view);
            view.remote_commit_count = prefix.map_or(0, |prefix| prefix.commit_count);
        }
    }
}

impl RealmReader<'_> {
    /// Returns the summary of commit `number`, and a location that no later commit precedes.
    pub fn locate_commit(&mut self, number: u64) -> Result<RecentCommit> {
        if number + 1 == self.view.remote_commit_count
            && let Some(prefix) = self.content.state.lock().get_remote_prefix(&self.view)
            && prefix.commit_count == number + 1
        {
            return Ok(RecentCommit {
                summary: prefix.last_summary,
                location: prefix.last_location,
            });
        }
        let chunk = self.read_first_chunk(number, number)?;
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
