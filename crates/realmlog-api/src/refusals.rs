//! Keeps a mirror that is behind from giving a final refusal, which a missing commit can lift.
//!
//! See `journal/refusals-of-a-mirror.md`.

use std::time::Duration;

use realmlog_client::EventQuery;
use realmlog_protocol::{ErrorCode, RealmId, reject};
use tokio::time::timeout;

use crate::ApiState;
use crate::error::{ApiError, Result};
use crate::reader::{Reader, RealmSource};

/// How long a refusal waits for the station's head and for the commits before it.
const STATION_HEAD_TIMEOUT: Duration = Duration::from_secs(2);
/// How long it waits for a first commit instead, if the node knows no station of the realm.
const INVITATION_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns whether a later commit of the realm can turn a read's `code` into a success.
fn depends_on_commits(code: ErrorCode) -> bool {
    use ErrorCode::{Forbidden, NotFound, UnknownRealm, UnverifiedAbsence};
    matches!(code.get_rule(), Some(8 | 9))
        || matches!(code, Forbidden | NotFound | UnknownRealm | UnverifiedAbsence)
}

impl Reader {
    /// Fails if `query` names a commit, and the reader may not see the head of `realm`. A wait for
    /// that commit would reveal where the node's copy ends.
    pub async fn refuse_outsider(
        &self,
        state: &ApiState,
        realm: RealmId,
        query: EventQuery,
    ) -> Result<()> {
        let names_commit = query.min_commit.is_some() || query.after.or(query.before).is_some();
        let is_outsider = || {
            let ledger = state.ledgers.select_ledger(&realm)?;
            ledger.read_membership(&realm, |state| state.check_realm_access(&self.bundle).is_err())
        };
        if !names_commit || is_outsider() != Some(true) {
            return Ok(());
        }
        self.authorize(state).await?;
        state.node.wait_for_catch_up(Some(realm)).await?;
        let source = RealmSource::open_stored(state, realm)?;
        let verdict =
            source.read_partial_state(|state| Ok(state.check_realm_access(&self.bundle)))?;
        state.station.record_served(&[realm]).await?;
        Ok(verdict.map(drop)?)
    }
}

impl ApiState {
    /// Runs `read`, and after a refusal runs it again at the station's head. The refusal becomes
    /// `replica_behind` if the node has not reached that head and may do so later.
    pub(crate) async fn confirm_refusal<T, F: Future<Output = Result<T>>>(
        &self,
        realm: RealmId,
        read: impl Fn() -> F,
    ) -> Result<T> {
        match read().await {
            Err(error) if self.needs_confirmation(&realm, error.0.code) => {}
            result => return result,
        }
        let wait = timeout(STATION_HEAD_TIMEOUT, Box::pin(self.wait_until_current(realm))).await;
        // The copy is judged before the read, since a replay can end during it.
        let is_behind = wait != Ok(true) && self.may_catch_up(&realm, wait.is_err());
        read().await.map_err(|error| match is_behind && depends_on_commits(error.0.code) {
            true => create_behind_error(&realm),
            false => error,
        })
    }

    /// Makes `error` retryable if it ends a stream at a commit that the node knows is not the last.
    pub(crate) fn adjust_for_replay(&self, realm: &RealmId, error: ApiError) -> ApiError {
        match depends_on_commits(error.0.code) && self.node.is_catching_up(realm) {
            true => create_behind_error(realm),
            false => error,
        }
    }

    /// A refusal for membership is always confirmed. Others are routine, and are confirmed only while
    /// the node knows of missing commits.
    fn needs_confirmation(&self, realm: &RealmId, code: ErrorCode) -> bool {
        use ErrorCode::{NotCircleMember, NotRealmMember, UnknownRealm};
        // A stopped realm takes no further commit.
        let is_stopped =
            || self.node.check_realm(realm).is_err_and(|stop| !stop.code.is_retryable());
        let is_suspect = || match code {
            NotRealmMember | NotCircleMember => true,
            UnknownRealm => !self.station.list_other_organizations().is_empty(),
            _ => self.node.is_catching_up(realm),
        };
        depends_on_commits(code)
            && is_suspect()
            && !is_stopped()
            && self.get_own_head_number(*realm).is_none()
    }

    /// Returns whether a retry of [`Self::wait_until_current`] can succeed. For a realm that the
    /// organization has left, that holds only after a timeout: its copy never names a later station.
    fn may_catch_up(&self, realm: &RealmId, has_timed_out: bool) -> bool {
        let has_listed_station = || {
            let stations = self.station.list_other_organizations();
            self.ledgers.get_head(realm).is_some_and(|head| stations.contains(&head.station))
        };
        self.node.is_catching_up(realm)
            || self.is_partial_copy(realm)
            || self.ledgers.mirror.has_current_organization(realm, &self.organization)
            || (has_timed_out && has_listed_station())
    }

    /// Returns whether the node has confirmed that it has every commit of `realm`.
    async fn wait_until_current(&self, realm: RealmId) -> bool {
        let next_number = self.hub.get_commit_count(&realm);
        if self.reach_current_commit(realm).await.is_some() {
            return true;
        }
        // A station that has just added a member announces the realm by itself.
        let arrival =
            timeout(INVITATION_TIMEOUT, self.hub.wait_for_commit(realm, Some(next_number)));
        matches!(arrival.await, Ok(Ok(()))) && self.reach_current_commit(realm).await.is_some()
    }

    /// Waits for every commit of `realm` that precedes the caller's last read barrier. Returns `None`
    /// if this node cannot confirm that it has them.
    async fn reach_current_commit(&self, realm: RealmId) -> Option<()> {
        let ledger = self.ledgers.select_ledger(&realm)?;
        let (station, is_closed) = ledger.read_partial_state(&realm, |state| {
            state.get_settings().map(|settings| (settings.station, settings.closed))
        })??;
        if is_closed {
            return Some(());
        }
        if station == self.organization {
            return self.get_own_head_number(realm).map(drop);
        }
        self.node.check_realm(&realm).ok()?;
        let heads = self.station.fetch_station_heads(station).await.ok()?;
        let (_, commit_count) = heads.commit_counts.iter().find(|(id, _)| *id == realm)?;
        self.hub.wait_for_commit(realm, commit_count.checked_sub(1)).await.ok()?;
        (self.ledgers.get_head(&realm)?.station == station).then_some(())
    }
}

fn create_behind_error(realm: &RealmId) -> ApiError {
    ApiError(reject!(
        ReplicaBehind,
        "this node's copy of realm {realm} refuses the request, but may lack commits that allow it"
    ))
}
