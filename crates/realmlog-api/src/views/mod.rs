//! Builds the API's response types from stored objects. Callers have checked access, and
//! pass the result through `ApiState::encode_response`.

mod authors;
mod bodies;
mod index_cache;
mod labels;
mod lineage;
mod names;
mod origins;
mod realm_names;
mod record_pages;
mod records;
mod table_snapshots;
mod tasks;
mod tokens;

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_client::{EventView, Head, find_message_reference};
use realmlog_core::{RealmState, VerifiedBundle};
use realmlog_ledger::{LedgerError, StoredEntry};
use realmlog_protocol::{CircleDescriptor, CircleId, Domain, EventId, Generation, RealmId, reject};

pub(crate) use self::authors::RealmResponse;
use self::labels::LabelCache;
pub(crate) use self::labels::Labels;
use self::names::NameCache;
use self::realm_names::RealmNameIndex;
use self::record_pages::RecordIndexes;
pub(crate) use self::record_pages::RecordPageRequest;
pub(crate) use self::records::RecordState;
pub(crate) use self::table_snapshots::TableSnapshot;
use self::table_snapshots::TableSnapshots;
pub(crate) use self::tasks::FreeTaskRequest;
use self::tasks::QueueIndexes;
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
    queue_indexes: QueueIndexes,
    table_snapshots: TableSnapshots,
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
    /// Returns the event `event_id` if it `is_visible`. A hidden event gives the same error as an
    /// absent one, also while a source of released history is down.
    pub fn read_visible_event(
        &self,
        event_id: EventId,
        is_visible: impl FnOnce(&StoredEntry) -> Result<bool>,
    ) -> Result<StoredEntry> {
        let realm = &self.realm;
        let absence = match self.ledger.read_event(realm, &event_id) {
            Ok(Some(entry)) => match is_visible(&entry)? {
                true => return Ok(entry),
                // No event has this id, so its lookup has the outcome of an absent event's.
                false => self.ledger.read_event(realm, &EventId(Domain::Body.hash(&event_id))),
            },
            absence => absence,
        };
        let message = format!("realm {realm} has no event {event_id} that the caller may read");
        Err(match absence {
            Ok(_) => reject!(NotFound, "{message}").into(),
            Err(error @ LedgerError::UnverifiedAbsence) => {
                reject!(UnverifiedAbsence, "{message}; {error}").into()
            }
            Err(error) => error.into(),
        })
    }

    /// Like [`Self::read_visible_event`], for an event that `bundle` may read.
    pub fn read_event_as(&self, bundle: &VerifiedBundle, event_id: EventId) -> Result<StoredEntry> {
        self.read_partial_state(|state| Ok(state.check_realm_access(bundle)?))?;
        self.read_visible_event(event_id, |stored| {
            let circle = stored.entry.event.get_body_circle(event_id);
            self.read_partial_state(|state| Ok(state.check_read(bundle, &circle).is_ok()))
        })
    }

    pub fn build_event_view(&self, entry: StoredEntry) -> Result<EventView> {
        let body = self.decode_body(&entry)?;
        let StoredEntry { position: cursor, timestamp, event_id, entry, .. } = entry;
        let event = entry.event.content;
        let author = self.api.get_author(&event.evidence_id)?;
        let message = find_message_reference(&event.action, event_id, author.get_identity());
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
            transaction: event.transaction.map(|link| (*link).into()),
        })
    }
}
