//! Converts between positions, which the node uses, and the tokens that clients see.
//!
//! They differ only in a realm that has lost history. See [`Generation`].

use axum::Json;
use realmlog_client::{
    CircleList, EventDetail, EventPage, EventQuery, EventView, Head, MemberList, RealmView,
    RecordPage, RecordResponse, RecordView,
};
use realmlog_ledger::LedgerKind;
use realmlog_protocol::{Cursor, ErrorCode, Generation, RealmId, reject};

use crate::ApiState;
use crate::error::{ApiError, Result};
use crate::reader::RealmSource;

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
    MemberList { head }
    EventView { cursor }
    EventDetail { head, event }
    EventPage { head, events, cursor }
    RecordResponse { head, record }
    RecordPage { head, records }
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

    /// Returns the commit number of the token `min_commit`. It is final only after a read barrier.
    pub(crate) fn decode_commit(
        &self,
        realm: &RealmId,
        min_commit: Option<u64>,
    ) -> Result<Option<u64>> {
        let Some(token) = min_commit else { return Ok(None) };
        let generation = self.station.get_generation(realm);
        let number = generation.decode_commit(token)?;
        if let Some(head) = self.ledgers.get_head(realm) {
            generation.check_distance(number, head.number)?;
        }
        Ok(Some(number))
    }

    /// Waits for the commit of the token `min_commit`. Check the token after the next read barrier.
    pub(crate) async fn wait_for_token(
        &self,
        realm: RealmId,
        min_commit: Option<u64>,
    ) -> Result<()> {
        let number = self.decode_commit(&realm, min_commit);
        let error =
            |_| reject!(ReplicaBehind, "this node has not applied the recovery of realm {realm}");
        self.hub.wait_for_commit(realm, number.map_err(error)?).await
    }

    /// Returns the token of the last commit that `query` needs.
    pub(crate) fn find_required_token(&self, realm: &RealmId, query: EventQuery) -> Option<u64> {
        let generation = self.station.get_generation(realm);
        // The commit before a generation's first one has a token without the offset.
        let start = Cursor { commit_number: generation.first_commit, entry_index: 0 };
        let is_start = query.before == Some(generation.encode_cursor(start));
        EventQuery { before: if is_start { Some(start) } else { query.before }, ..query }
            .get_required_commit()
    }

    /// Like [`Self::decode_commit`], for each token of `query`.
    pub(crate) fn decode_query(&self, realm: &RealmId, query: EventQuery) -> Result<EventQuery> {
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

    /// Makes `error` final if `query` starts beyond the head of the realm's station, which has issued
    /// every cursor. A retry would skip the events up to that cursor. Call it after a read barrier.
    pub(crate) fn adjust_for_cursor(
        &self,
        realm: RealmId,
        query: EventQuery,
        error: ApiError,
    ) -> ApiError {
        let find_error = || {
            let after = match self.decode_query(&realm, query) {
                Ok(query) => query.after?,
                Err(error) => return Some(error),
            };
            let source = RealmSource::open(self, realm).ok()?;
            let head = source.ledger.get_head(&realm)?;
            let is_station = source.ledger.get_kind() == LedgerKind::Governed
                && head.station == self.organization;
            let cursor = query.after.filter(|_| is_station && after.commit_number > head.number)?;
            Some(
                reject!(InvalidCursor, "cursor {cursor} is beyond the head of realm {realm}")
                    .into(),
            )
        };
        (error.0.code == ErrorCode::ReplicaBehind).then(find_error).flatten().unwrap_or(error)
    }
}
