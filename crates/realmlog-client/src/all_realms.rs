//! One stream of the events of all of a reader's realms, which resumes with no gap or repeat.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use realmlog_protocol::{Cursor, RealmId};
use serde::Deserialize;

use crate::resuming_stream::{ResumingStream, parse_data};
use crate::transport::{Message, Request};
use crate::{
    AllRealmsRequest, Client, EventView, InRealm, Progress, Result, StaleReason, StreamPosition,
    get_marker_ids, is_marker_id,
};

/// A stream forgets the positions of earlier realms that the reader has left.
const MAX_LEFT_REALMS: usize = 4_096;

/// One message of an [`AllRealmsSubscription`].
#[derive(Clone, Debug)]
pub enum AllRealmsItem {
    /// A committed event. The events of one realm are in log order, except that a circle's earlier
    /// events come when the reader has joined it.
    Event(Box<InRealm<EventView>>),
    /// A realm's position or stale reason has changed.
    Progress(InRealm<Progress>),
    /// The stream is alive, or with [`StaleReason::Reconnecting`] is being opened again.
    Heartbeat(Option<StaleReason>),
}

/// The field that a `backlog` message has besides those of an `event`.
#[derive(Deserialize)]
struct BacklogMarker {
    marker: RealmId,
}

/// Follows every realm that the reader has accepted, also those joined later. Reading is
/// cancel-safe.
pub struct AllRealmsSubscription {
    client: Client,
    positions: BTreeMap<RealmId, StreamPosition>,
    /// The markers that have changed since [`Self::take_marker_changes`].
    changed_markers: BTreeSet<RealmId>,
    /// The realms whose last stale reason is `access_ended`, and when each has got it.
    left_realms: BTreeMap<RealmId, Instant>,
    stream: ResumingStream,
    is_reconnecting: bool,
}

impl Client {
    /// Follows each realm after its cursor in `cursors`, and any other from its first event. The
    /// stream opens when it is first read.
    pub fn subscribe_to_all_realms(
        &self,
        cursors: impl IntoIterator<Item = (RealmId, Cursor)>,
    ) -> AllRealmsSubscription {
        let create_position = |cursor| StreamPosition { after: Some(cursor), min_commit: None };
        let positions = cursors.into_iter().map(|(realm, cursor)| (realm, create_position(cursor)));
        AllRealmsSubscription {
            client: self.clone(),
            positions: positions.collect(),
            changed_markers: BTreeSet::new(),
            left_realms: BTreeMap::new(),
            stream: ResumingStream::default(),
            is_reconnecting: false,
        }
    }

    /// Returns the cursors with which [`Self::subscribe_to_all_realms`] starts now. Fails with
    /// `replica_behind` if every node omits a known realm, which would start at its first event.
    pub async fn get_current_cursors(&self) -> Result<BTreeMap<RealmId, Cursor>> {
        let list = self.list_all_realms().await?;
        let realms = list.realms.into_iter().filter(|realm| !realm.is_pending);
        let mut cursors =
            BTreeMap::from_iter(realms.map(|realm| (realm.id, realm.head.get_cursor())));
        for (id, text) in list.start_cursors {
            let cursor = text.parse().map_err(|_| {
                crate::ClientError::InvalidResponse(format!(
                    "start cursor {text:?} is not COMMIT.INDEX"
                ))
            })?;
            cursors.insert(id, cursor);
        }
        Ok(cursors)
    }
}

impl AllRealmsSubscription {
    /// Returns the cursors with which a new subscription would continue this one. Of the realms that
    /// the reader has left, it has the last 4,096. Some ids are [markers](is_marker_id).
    pub fn get_cursors(&self) -> BTreeMap<RealmId, Cursor> {
        self.positions
            .iter()
            .filter_map(|(realm, position)| Some((*realm, position.after?)))
            .collect()
    }

    /// Returns the markers of [`Self::get_cursors`] that have changed since the last call, with `None` for
    /// a deleted one. A caller that stores each event's cursor under its realm must store these too.
    pub fn take_marker_changes(&mut self) -> Vec<(RealmId, Option<Cursor>)> {
        let ids = std::mem::take(&mut self.changed_markers).into_iter();
        ids.map(|id| (id, self.positions.get(&id).and_then(|position| position.after))).collect()
    }

    fn set_marker(&mut self, id: RealmId, after: Option<Cursor>) {
        self.changed_markers.insert(id);
        match after {
            Some(_) => self.positions.insert(id, StreamPosition { after, min_commit: None }),
            None => self.positions.remove(&id),
        };
    }

    /// Waits for the next event. Fails like [`Self::next_item`].
    pub async fn next_event(&mut self) -> Result<InRealm<EventView>> {
        loop {
            if let AllRealmsItem::Event(event) = self.next_item().await? {
                return Ok(*event);
            }
        }
    }

    /// Waits for the next message, reconnecting as needed. Fails if the reader was revoked, if a
    /// cursor is invalid, or if no node served the stream for `retry_timeout`.
    pub async fn next_item(&mut self) -> Result<AllRealmsItem> {
        loop {
            let create_request = || {
                let request = AllRealmsRequest { realms: self.positions.clone() };
                Ok(Request::post_json("/v1/subscription", &request))
            };
            let message = self.stream.read_message(&self.client, create_request).await;
            match message.and_then(|message| self.accept_message(&message)) {
                Ok(Some(item)) => return Ok(item),
                Ok(None) => {}
                Err(error) => {
                    if self.stream.prepare_retry(&self.client, error).await?
                        && !std::mem::replace(&mut self.is_reconnecting, true)
                    {
                        return Ok(AllRealmsItem::Heartbeat(Some(StaleReason::Reconnecting)));
                    }
                }
            }
        }
    }

    fn update_left_realms(&mut self, realm: RealmId, reason: Option<StaleReason>) {
        match reason {
            Some(StaleReason::AccessEnded) => self.left_realms.insert(realm, Instant::now()),
            _ => self.left_realms.remove(&realm),
        };
        if self.left_realms.len() > MAX_LEFT_REALMS
            && let Some((&oldest_realm, _)) = self.left_realms.iter().min_by_key(|(_, time)| **time)
        {
            self.left_realms.remove(&oldest_realm);
            self.positions.remove(&oldest_realm);
            let ids = get_marker_ids(oldest_realm);
            let markers = self.positions.extract_if(ids, |id, _| is_marker_id(id));
            self.changed_markers.extend(markers.map(|(id, _)| id));
        }
    }

    /// Advances a position. Returns `None` for a kind of message that this version does not know.
    fn accept_message(&mut self, message: &Message) -> Result<Option<AllRealmsItem>> {
        self.is_reconnecting = false;
        Ok(Some(match &message.name[..] {
            b"event" => {
                let event: Box<InRealm<EventView>> = parse_data(message)?;
                self.positions.entry(event.realm).or_default().after = Some(event.item.cursor);
                self.client.observe_streamed_commit(event.realm, event.item.cursor.commit_number);
                AllRealmsItem::Event(event)
            }
            b"backlog" => {
                let event: Box<InRealm<EventView>> = parse_data(message)?;
                let BacklogMarker { marker } = parse_data(message)?;
                self.set_marker(marker, Some(event.item.cursor));
                AllRealmsItem::Event(event)
            }
            b"markers" => {
                for (id, text) in parse_data::<BTreeMap<RealmId, Option<String>>>(message)? {
                    let cursor = text.map(|text| text.parse()).transpose();
                    self.set_marker(id, cursor.map_err(crate::ClientError::from_response)?);
                }
                return Ok(None);
            }
            b"progress" => {
                let progress: InRealm<Progress> = parse_data(message)?;
                // A node of release 0.3.0 takes a marker for a realm.
                if is_marker_id(&progress.realm) {
                    return Ok(None);
                }
                let Progress { cursor: after, min_commit, .. } = progress.item;
                let position = StreamPosition { after, min_commit: Some(min_commit) };
                self.positions.insert(progress.realm, position);
                self.update_left_realms(progress.realm, progress.item.stale_reason);
                self.client.observe_streamed_commit(progress.realm, min_commit);
                AllRealmsItem::Progress(progress)
            }
            b"heartbeat" => AllRealmsItem::Heartbeat(None),
            _ => return Ok(None),
        }))
    }
}
