//! Builds the API's response types from stored objects. Callers have checked access, and
//! pass the result through `ApiState::encode_response`.

mod authors;
mod bodies;
mod labels;
mod names;
mod realm_names;
mod record_pages;
mod tokens;

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_client::{EventView, Head};
use realmlog_core::RealmState;
use realmlog_ledger::StoredEntry;
use realmlog_protocol::{
    Action, CircleDescriptor, CircleId, Generation, MessageReference, RealmId,
};

pub(crate) use self::authors::RealmResponse;
use self::labels::LabelCache;
pub(crate) use self::labels::Labels;
use self::names::NameCache;
use self::realm_names::RealmNameIndex;
use self::record_pages::RecordIndexes;
pub(crate) use self::record_pages::RecordPageRequest;
use crate::error::{ApiError, Result};
use crate::reader::RealmSource;

/// A cache is emptied when it reaches this size.
const MAX_CACHE_ENTRIES: usize = 16_384;

#[derive(Default)]
pub(crate) struct ViewCache {
    names: Mutex<Option<NameCache>>,
    descriptors: Mutex<HashMap<(RealmId, CircleId), Arc<CircleDescriptor>>>,
    labels: LabelCache,
    realm_names: tokio::sync::Mutex<RealmNameIndex>,
    record_indexes: RecordIndexes,
}

pub(crate) fn build_head(state: &RealmState) -> Result<Head> {
    let (head, settings) = state
        .get_head()
        .zip(state.get_settings())
        .ok_or_else(|| ApiError::from_unknown_realm(&state.get_realm()))?;
    Ok(Head {
        commit_number: head.header.number,
        commit_hash: head.hash,
        state_digest: head.header.state_digest,
        timestamp: head.header.timestamp,
        event_count: head.event_count,
        station: settings.station,
        generation: Generation::default(),
    })
}

impl RealmSource<'_> {
    pub fn build_event_view(&self, entry: StoredEntry) -> Result<EventView> {
        let body = self.decode_body(&entry)?;
        let StoredEntry { position: cursor, timestamp, event_id, entry, .. } = entry;
        let event = entry.event.content;
        let author = self.api.get_author(&event.evidence_id)?;
        let message = match event.action {
            Action::MessagePost => {
                Some(MessageReference { author: author.get_identity(), post: event_id })
            }
            Action::MessageEdit(message) | Action::MessageRedact(message) => Some(message),
            _ => None,
        };
        Ok(EventView {
            cursor,
            event_id,
            timestamp,
            circle: event.get_body_circle(event_id),
            author,
            message_id: message
                .map(|message| message.compute_message_id(event.realm, event.circle)),
            action: event.action,
            body_status: body.status,
            key: body.key,
            content: body.content,
        })
    }
}
