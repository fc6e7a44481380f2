//! Converts between positions, which the node uses, and the tokens that clients see.
//!
//! They differ only in a realm that has lost history. See [`Generation`].

use axum::Json;
use realmlog_client::{
    CircleList, CommitStations, EventDetail, EventPage, EventQuery, EventView, Head,
    IdempotencyKeyResponse, IdempotentTransaction, MemberList, OperationReceipt, RealmView,
    RecordChange, RecordChangePage, RecordPage, RecordResponse, RecordView,
};
use realmlog_ledger::LedgerKind;
use realmlog_protocol::{Cursor, ErrorCode, Generation, RealmId, reject, require};

use crate::ApiState;
use crate::error::Result;
use crate::reader::RealmSource;

/// How long a read waits for a commit before this node asks whether it is lost.
const LOSS_CHECK_DELAY: std::time::Duration = std::time::Duration::from_secs(1);

/// A response that holds positions of one realm.
pub(crate) trait EncodeTokens {
    fn encode_tokens(&mut self, generation: Generation);
}

impl EncodeTokens for Head {
    fn encode_tokens(&mut self, generation: Generation) {
        self.generation = generation;
    }
}

impl EncodeTokens for Cursor {
    fn encode_tokens(&mut self, generation: Generation) {
        *self = generation.encode_cursor(*self);
    }
}

impl EncodeTokens for RecordView {
    fn encode_tokens(&mut self, generation: Generation) {
        self.version = generation.encode_version(self.version);
    }
}

impl<T: EncodeTokens> EncodeTokens for Vec<T> {
    fn encode_tokens(&mut self, generation: Generation) {
        self.iter_mut().for_each(|item| item.encode_tokens(generation));
    }
}

impl<T: EncodeTokens> EncodeTokens for Option<T> {
    fn encode_tokens(&mut self, generation: Generation) {
        self.iter_mut().for_each(|item| item.encode_tokens(generation));
    }
}

macro_rules! encode_fields {
    ($($response:ty { $($field:ident),* })*) => {$(
        impl EncodeTokens for $response {
            fn encode_tokens(&mut self, generation: Generation) {
                $(self.$field.encode_tokens(generation);)*
            }
        }
    )*};
}

encode_fields! {
    RealmView { head }
    CircleList { head }
    CommitStations { head }
    MemberList { head }
    EventView { cursor }
    EventDetail { head, event }
    EventPage { head, events, cursor }
    RecordResponse { head, record }
    RecordPage { head, records }
    RecordChange { record }
    RecordChangePage { head, changes, next }
    OperationReceipt { cursor }
    IdempotentTransaction { operations }
    IdempotencyKeyResponse { head, transaction }
}

impl ApiState {
    /// Returns `response` with tokens in place of its positions.
    pub(crate) fn encode_response<T: EncodeTokens>(
        &self,
        realm: &RealmId,
        mut response: T,
    ) -> Json<T> {
        response.encode_tokens(self.station.get_generation(realm));
        Json(response)
    }

    fn decode_commit(&self, realm: &RealmId, min_commit: Option<u64>) -> Result<Option<u64>> {
        let Some(token) = min_commit else { return Ok(None) };
        let generation = self.station.get_generation(realm);
        let number = generation.decode_commit(token)?;
        if !generation.is_original()
            && let Some(head_number) = self.get_own_head_number(*realm)
        {
            generation.check_distance(number, head_number)?;
        }
        Ok(Some(number))
    }

    /// Fails if a token of `query` is not of the mirror's generation or far beyond its head. It can be of
    /// a lost history or ahead of a lagging mirror, so only the station's answer makes the error final.
    async fn check_mirror_distance(&self, realm: RealmId, query: EventQuery) -> Result<()> {
        let cursors = [query.after, query.before].into_iter().flatten();
        let token = cursors.map(|cursor| cursor.commit_number).chain(query.min_commit).max();
        let token = token.filter(|token| Generation::has_offset(*token));
        let (Some(token), Some(head)) = (token, self.ledgers.get_head(&realm)) else {
            return Ok(());
        };
        let check_distance = |head_number| {
            let generation = self.station.get_generation(&realm);
            generation.check_distance(generation.decode_commit(token)?, head_number)
        };
        let is_fitting = || check_distance(head.number).is_ok();
        if head.station == self.organization
            || (is_fitting() && !self.station.get_generation(&realm).is_original())
        {
            return Ok(());
        }
        let reject_silence = || {
            reject!(
                StationUnavailable,
                "commit {token} is far from this node's head of realm {realm}, and its station does not answer"
            )
        };
        if !self.station.refresh_generation(realm).await {
            return Err(reject_silence().into());
        }
        if is_fitting() || self.decode_query(&realm, query).is_err() {
            return Ok(());
        }
        let commit_count =
            self.station.probe_commit_count(head).await.ok_or_else(reject_silence)?;
        // The barrier makes a stored generation final.
        self.station.read_authority().await?;
        Ok(check_distance(commit_count.saturating_sub(1))?)
    }

    /// Waits for the last commit that `query` needs. Pass the result to [`Self::confirm_query`].
    pub(crate) async fn wait_for_query(&self, realm: RealmId, query: EventQuery) -> Result<()> {
        self.check_mirror_distance(realm, query).await?;
        let generation = self.station.get_generation(&realm);
        let decoded = self.decode_query(&realm, query).map_err(|_| {
            reject!(ReplicaBehind, "this node has not applied the recovery of realm {realm}")
        })?;
        let wait = self.hub.wait_for_commit(realm, decoded.get_required_commit());
        // The commit may be lost, and the succession that says so may be far off.
        let detect_loss = async {
            tokio::time::sleep(LOSS_CHECK_DELAY).await;
            Box::pin(self.station.refresh_generation(realm)).await;
            if self.station.get_generation(&realm) == generation {
                std::future::pending::<()>().await;
            }
            Err(reject!(ReplicaBehind, "realm {realm} has been recovered").into())
        };
        tokio::select! {
            biased;
            result = wait => result,
            result = detect_loss => result,
        }
    }

    /// Returns `query` with positions in place of its tokens. Call it after a read barrier, which makes
    /// the realm's generation final.
    pub(crate) fn confirm_query(
        &self,
        realm: RealmId,
        query: EventQuery,
        wait_result: Result<()>,
    ) -> Result<EventQuery> {
        if let Err(error) = &wait_result
            && error.0.code == ErrorCode::StationUnavailable
        {
            return Err(reject!(ReplicaBehind, "{}", error.0.message).into());
        }
        let decoded = self.decode_query(&realm, query)?;
        // A succession that has arrived during the wait gives the tokens other commit numbers.
        if wait_result.is_ok()
            && let Some(number) = decoded.get_required_commit()
            && let Some(head) = self.ledgers.get_head(&realm)
        {
            let result = self.station.get_generation(&realm).check_distance(number, head.number);
            result.map_err(|_| reject!(ReplicaBehind, "realm {realm} has been recovered"))?;
        }
        // A retry would skip the events up to such a cursor.
        if wait_result.is_err()
            && let Some(head) = self.get_own_head_number(realm)
        {
            let EventQuery { after, before, .. } = decoded;
            let bounds = [
                query.after.zip(Some(EventQuery { after, ..EventQuery::default() })),
                query.before.zip(Some(EventQuery { before, ..EventQuery::default() })),
            ];
            for (cursor, bound) in bounds.into_iter().flatten() {
                require!(
                    bound.get_required_commit() <= Some(head),
                    InvalidCursor,
                    "cursor {cursor} is beyond the head of realm {realm}"
                );
            }
        }
        wait_result.map(|()| decoded)
    }

    fn decode_query(&self, realm: &RealmId, query: EventQuery) -> Result<EventQuery> {
        let decode_cursor = |token: Option<Cursor>| -> Result<_> {
            let number = self.decode_commit(realm, token.map(|token| token.commit_number))?;
            Ok(token.zip(number).map(|(token, commit_number)| Cursor { commit_number, ..token }))
        };
        Ok(EventQuery {
            after: decode_cursor(query.after)?,
            before: decode_cursor(query.before)?,
            min_commit: self.decode_commit(realm, query.min_commit)?,
            ..query
        })
    }

    /// Returns `None` unless this is the realm's station, which has issued every cursor.
    pub(crate) fn get_own_head_number(&self, realm: RealmId) -> Option<u64> {
        let ledger = RealmSource::open_stored(self, realm).ok()?.ledger;
        let head = ledger.get_head(&realm)?;
        (ledger.get_kind() == LedgerKind::Governed && head.station == self.organization)
            .then_some(head.number)
    }
}
