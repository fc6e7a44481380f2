//! Refuses a reader who may not see a realm's head before any wait, whose result would reveal it.

use std::time::Duration;

use realmlog_client::EventQuery;
use realmlog_protocol::{ErrorCode, RealmId, reject};

use crate::ApiState;
use crate::error::Result;
use crate::reader::{Reader, RealmSource};

/// How long a refusal waits for the station's head and for the commits before it.
const STATION_HEAD_TIMEOUT: Duration = Duration::from_secs(2);

impl Reader {
    /// Fails if `query` names a commit, and the reader may not see the head of `realm` at its
    /// current commit. The error is retryable if the node cannot tell: a commit that it lacks can
    /// have added the reader's person.
    pub async fn refuse_outsider(
        &self,
        state: &ApiState,
        realm: RealmId,
        query: EventQuery,
    ) -> Result<()> {
        if query.min_commit.is_none() && query.after.or(query.before).is_none() {
            return Ok(());
        }
        match self.find_refusal_code(state, &realm) {
            Some(code) => Box::pin(self.confirm_refusal(state, realm, code)).await,
            None => Ok(()),
        }
    }

    fn find_refusal_code(&self, state: &ApiState, realm: &RealmId) -> Option<ErrorCode> {
        let ledger = state.ledgers.select_ledger(realm)?;
        let verdict = ledger.read_membership(realm, |state| state.check_realm_access(&self.bundle));
        Some(verdict?.err()?.code)
    }

    async fn confirm_refusal(
        &self,
        state: &ApiState,
        realm: RealmId,
        code: ErrorCode,
    ) -> Result<()> {
        self.authorize(state).await?;
        let wait = tokio::time::timeout(STATION_HEAD_TIMEOUT, state.reach_current_commit(realm));
        let result = if code == ErrorCode::NotRealmMember { wait.await } else { Ok(Some(())) };
        if !matches!(result, Ok(Some(()))) {
            if state.may_confirm_later(&realm, result.is_err())
                && self.find_refusal_code(state, &realm).is_some()
            {
                return Err(reject!(
                    ReplicaBehind,
                    "the reader is no member of realm {realm} in this node's copy, and the station has not confirmed that the copy is current"
                )
                .into());
            }
            return Ok(());
        }
        let verdict = RealmSource::open(state, realm).and_then(|source| {
            source.read_state(|state| Ok(state.check_realm_access(&self.bundle)))
        });
        let Ok(Err(rejection)) = verdict else { return Ok(()) };
        state.station.record_served(&[realm]).await?;
        Err(rejection.into())
    }
}

impl ApiState {
    /// Returns whether a retry of [`Self::reach_current_commit`] can succeed. For a realm that the
    /// organization has left, that holds only after a timeout: its copy never names a later station.
    fn may_confirm_later(&self, realm: &RealmId, has_timed_out: bool) -> bool {
        let has_listed_station = || {
            let stations = self.station.list_other_organizations();
            self.ledgers.get_head(realm).is_some_and(|head| stations.contains(&head.station))
        };
        self.node.check_realm(realm).is_ok()
            && (self.ledgers.mirror.has_current_organization(realm, &self.organization)
                || (has_timed_out && has_listed_station()))
    }

    /// Waits for every commit of `realm` that precedes the caller's last read barrier. Returns `None`
    /// if this node cannot confirm that it has them.
    async fn reach_current_commit(&self, realm: RealmId) -> Option<()> {
        let ledger = self.ledgers.select_ledger(&realm)?;
        let (station, is_closed) = ledger.read_state(&realm, |state| {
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
