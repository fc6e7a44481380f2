//! Converts between the commit numbers of the history and the tokens of a realm's generation.

use anyhow::Result;
use realmlog_client::{Client, ClientError, EventPage, EventQuery};
use realmlog_protocol::{Cursor, ErrorCode, Generation, RealmId, Rejection};

use super::RecordedApi;
use crate::history::{NodeIndex, Record};

/// The offsets of two generations of a realm differ by at least twice this value.
const MAX_COMMIT_NUMBER: u64 = 500_000_000;

impl RecordedApi {
    /// Returns the generation of the last head of `realm` that `node` has served.
    pub fn get_generation(&self, node: NodeIndex, realm: RealmId) -> Generation {
        self.generations.lock().get(&(node, realm)).copied().unwrap_or_default()
    }

    /// Reads the generation again if `error` says that a token was of an earlier one.
    pub(super) async fn refresh_generation(
        &self,
        node: NodeIndex,
        client: &Client,
        realm: RealmId,
        error: Option<&ClientError>,
    ) {
        if error.is_some_and(|error| error.code() == ErrorCode::InvalidCursor)
            && let Ok(head) = client.get_head(realm).await
        {
            self.generations.lock().insert((node, realm), head.generation);
        }
    }

    /// Replaces the tokens in `page` with positions.
    pub(super) fn decode_page(
        &self,
        node: NodeIndex,
        realm: RealmId,
        mut page: EventPage,
    ) -> Result<EventPage> {
        let generation = std::mem::take(&mut page.head.generation);
        self.generations.lock().insert((node, realm), generation);
        let cursors = page.events.iter_mut().map(|event| &mut event.cursor);
        for cursor in cursors.chain([&mut page.cursor]) {
            *cursor = self.require_valid_token(node, generation.decode_cursor(*cursor))?;
        }
        Ok(page)
    }

    /// Records a failure if `node` has served a token that the head of the same answer rejects.
    pub(super) fn require_valid_token<T>(
        &self,
        node: NodeIndex,
        decoded: Result<T, Rejection>,
    ) -> Result<T> {
        Ok(decoded.inspect_err(|rejection| {
            let message = format!("{} served an invalid token: {rejection}", self.nodes[node]);
            self.recorder.add_record(Record::Failure { message });
        })?)
    }
}

/// Replaces the positions in `query` with tokens.
pub(super) fn encode_query(query: EventQuery, generation: Generation) -> EventQuery {
    EventQuery {
        after: query.after.map(|position| generation.encode_cursor(position)),
        before: query.before.map(|position| generation.encode_cursor(position)),
        min_commit: query.min_commit.map(|number| generation.encode_commit(number)),
        ..query
    }
}

/// Returns `None` if a stream has continued into a successor of `generation`.
pub(super) fn decode_stream_cursor(token: Cursor, generation: Generation) -> Option<Cursor> {
    let position = generation.decode_cursor(token).ok()?;
    (position.commit_number < MAX_COMMIT_NUMBER).then_some(position)
}
