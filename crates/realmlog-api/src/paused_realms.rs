//! The reads with which a client can still sign in a realm that this node has no room to advance.

use realmlog_client::Head;
use realmlog_ledger::ScannedView;
use realmlog_protocol::{Generation, Identity, RealmId};

use crate::ApiState;
use crate::error::Result;
use crate::read_memory::ReadResult;
use crate::reader::{Reader, RealmSource};

pub(crate) fn build_scanned_head(&ScannedView { head, .. }: &ScannedView) -> Head {
    Head {
        commit_number: head.number,
        commit_hash: head.commit_hash,
        state_digest: head.state_digest,
        timestamp: head.timestamp,
        event_count: head.event_count,
        station: head.station,
        generation: Generation::default(),
    }
}

impl ApiState {
    /// Returns `None` if the stored state of `realm` may be described, and else what the missed commits
    /// have changed for `member`. Fails if this node has not read them as far as it once had.
    pub(crate) fn find_scanned_view(
        &self,
        realm: &RealmId,
        member: &Identity,
    ) -> Result<Option<ScannedView>> {
        let Err(rejection) = self.node.check_disk_share(realm) else { return Ok(None) };
        let view = self.node.get_scanned_view(realm, member);
        let is_current =
            |view: &ScannedView| self.station.check_scanned_floor(realm, view.head.number).is_ok();
        match view.filter(is_current) {
            Some(view) => Ok(Some(view)),
            // A stopped realm never reaches those commits.
            None if self.node.check_realm(realm).is_err_and(|it| !it.code.is_retryable()) => {
                Ok(None)
            }
            None => Err(rejection.into()),
        }
    }
}

impl Reader {
    /// Like [`Reader::read_realm`], for a `read` whose result no later commit can redact. In a realm that
    /// has missed commits for lack of room, `read` gets their changes. It must report those, and no body.
    pub async fn read_for_signing<T: ReadResult>(
        &self,
        state: &ApiState,
        realm: RealmId,
        min_commit: Option<u64>,
        read: impl Fn(&RealmSource<'_>, Option<&ScannedView>) -> Result<T>,
    ) -> Result<T> {
        match self.read_scanned_realm(state, realm, min_commit, &read).await? {
            Some(result) => Ok(result),
            None => self.read_realm(state, realm, min_commit, |source| read(source, None)).await,
        }
    }

    /// Like [`Self::read_for_signing`], also for a stopped realm, whose `stop_reason` `read` must report.
    pub async fn read_realm_view<T: ReadResult>(
        &self,
        state: &ApiState,
        realm: RealmId,
        min_commit: Option<u64>,
        read: impl Fn(&RealmSource<'_>, Option<&ScannedView>) -> Result<T>,
    ) -> Result<T> {
        if let Some(result) = self.read_scanned_realm(state, realm, min_commit, &read).await? {
            return Ok(result);
        }
        let is_stopped = || state.node.check_realm(&realm).is_err();
        if !is_stopped() {
            self.check_mirroring(state, &realm).await?;
        }
        let open = || match is_stopped() {
            true => RealmSource::open_stored(state, realm),
            false => RealmSource::open(state, realm),
        };
        self.run_read(state, realm, min_commit, || read(&open()?, None)).await
    }

    /// Returns `None` unless `realm` is paused and its missed commits let `read` answer.
    async fn read_scanned_realm<T: ReadResult>(
        &self,
        state: &ApiState,
        realm: RealmId,
        min_commit: Option<u64>,
        read: &impl Fn(&RealmSource<'_>, Option<&ScannedView>) -> Result<T>,
    ) -> Result<Option<T>> {
        let is_recent = |view: &ScannedView| {
            Some(state.encode_response(&realm, build_scanned_head(view)).get_min_commit())
                >= min_commit
        };
        let view = state.find_scanned_view(&realm, &self.bundle.get_identity()).ok().flatten();
        let Some(view) = view.filter(|view| !view.is_removed && is_recent(view)) else {
            return Ok(None);
        };
        let read = |source: &RealmSource<'_>| read(source, Some(&view));
        // A refusal may not hold at that head.
        let Ok(result) = self.read_stored_realm(state, realm, None, read).await else {
            return Ok(None);
        };
        state.station.record_scanned_head(realm, view.head.number).await?;
        Ok(Some(result))
    }
}
