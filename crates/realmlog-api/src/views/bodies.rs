//! Decodes circle descriptors and record bodies, which no rule has validated.

use std::sync::Arc;

use bytes::Bytes;
use realmlog_client::{BodyStatus, Content, MAX_NAME_BYTES};
use realmlog_ledger::{BodyStatus as StoredBody, StoredEntry};
use realmlog_protocol::{
    Action, Body, CircleDescriptor, CircleId, EventId, RecordBody, RecordKey, decode,
};

use super::MAX_CACHE_ENTRIES;
use crate::error::Result;
use crate::reader::RealmSource;

pub(super) struct DecodedBody {
    pub status: BodyStatus,
    pub key: Option<String>,
    pub content: Option<Content>,
}

impl DecodedBody {
    fn from_status(status: BodyStatus) -> Self {
        Self { status, key: None, content: None }
    }

    fn from_content(content: impl Into<Bytes>) -> Self {
        Self { status: BodyStatus::Available, key: None, content: Some(Content(content.into())) }
    }
}

impl RealmSource<'_> {
    /// Returns a circle's secret and name, or the reason that this node has none. A name is cut
    /// to `MAX_NAME_BYTES`.
    pub fn get_descriptor(
        &self,
        circle: CircleId,
    ) -> Result<Result<Arc<CircleDescriptor>, BodyStatus>> {
        let cache = &self.api.views.descriptors;
        if let Some(descriptor) = cache.lock().get(&(self.realm, circle)) {
            return Ok(Ok(descriptor.clone()));
        }
        let entry = self.ledger.read_event(&self.realm, &EventId(circle.0))?;
        let body = match self.get_body(entry.as_ref()) {
            Ok(body) => body,
            Err(status) => return Ok(Err(status)),
        };
        let Ok(CircleDescriptor { secret, mut name }) = decode(&body.content) else {
            return Ok(Err(BodyStatus::Malformed));
        };
        name.truncate(name.floor_char_boundary(MAX_NAME_BYTES));
        name.shrink_to_fit();
        let descriptor = Arc::new(CircleDescriptor { secret, name });
        let mut cache = cache.lock();
        // Evicting an arbitrary entry keeps most hits when a list cycles through more realms than fit.
        if cache.len() >= MAX_CACHE_ENTRIES
            && let Some(&evicted_key) = cache.keys().next()
        {
            cache.remove(&evicted_key);
        }
        cache.insert((self.realm, circle), descriptor.clone());
        Ok(Ok(descriptor))
    }

    pub(super) fn decode_body(&self, entry: &StoredEntry) -> Result<DecodedBody> {
        let event = &entry.entry.event;
        // The ledger erases it, and the status `redacted` is for the redaction's target.
        if matches!(event.action, Action::MessageRedact(_)) && event.body.is_some() {
            return Ok(DecodedBody::from_status(BodyStatus::Malformed));
        }
        let content = match self.get_body(Some(entry)) {
            Ok(body) => &body.content,
            Err(status) => return Ok(DecodedBody::from_status(status)),
        };
        Ok(match &event.action {
            Action::RealmCreate(_) | Action::CircleCreate => match decode(content) {
                Ok(CircleDescriptor { name, .. }) => DecodedBody::from_content(name),
                Err(_) => DecodedBody::from_status(BodyStatus::Malformed),
            },
            Action::RecordPut { key, .. } | Action::RecordDelete { key, .. } => {
                let descriptor = self.get_descriptor(event.circle)?;
                descriptor.map_or_else(DecodedBody::from_status, |descriptor| {
                    decode_record_body(content, key, &descriptor)
                })
            }
            Action::MessagePost | Action::MessageEdit(_) => {
                DecodedBody::from_content(content.clone())
            }
            // An earlier release has committed it, and no redaction can cover it.
            _ => DecodedBody::from_status(BodyStatus::Malformed),
        })
    }

    /// Returns the body of `entry`, or the reason that there is none.
    fn get_body<'a>(&self, entry: Option<&'a StoredEntry>) -> Result<&'a Body, BodyStatus> {
        let entry = entry.ok_or(BodyStatus::Unavailable)?;
        match &entry.body {
            StoredBody::Present(body) => Ok(body),
            _ if entry.entry.event.body.is_none() => Err(BodyStatus::None),
            StoredBody::Unavailable => Err(BodyStatus::Unavailable),
            StoredBody::Gone if self.api.station.may_body_return(self.realm, entry.position) => {
                Err(BodyStatus::Unavailable)
            }
            StoredBody::Gone => Err(BodyStatus::Gone),
            StoredBody::Redacted => Err(BodyStatus::Redacted),
        }
    }
}

fn decode_record_body(
    content: &[u8],
    hashed_key: &RecordKey,
    descriptor: &CircleDescriptor,
) -> DecodedBody {
    match descriptor.secret.decode_record_body(content, hashed_key) {
        Some(RecordBody { key, value }) => {
            DecodedBody { key: Some(key), ..DecodedBody::from_content(value) }
        }
        None => DecodedBody::from_status(BodyStatus::Malformed),
    }
}
