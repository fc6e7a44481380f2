//! The events of an export, with the names and keys that its bodies give.

use std::io::Read;

use foldhash::HashMap;
use realmlog_core::VerifiedEntry;
use realmlog_protocol::{
    Action, Actor, Body, CircleDescriptor, CircleId, CircleSecret, Cursor, EventId, RealmId,
    RecordBody, Timestamp, decode,
};
use serde::Serialize;

use crate::error::AuditError;
use crate::export_verifier::{ExportReport, verify_and_visit};

/// A verified event of an export.
#[derive(Clone, Debug)]
pub struct ExportedEvent<'a> {
    /// Its commit number and index.
    pub position: Cursor,
    /// Its id.
    pub event_id: EventId,
    /// Its commit's time.
    pub timestamp: Timestamp,
    /// The circle whose members may read it.
    pub circle: CircleId,
    /// The names from the realm's down to the circle's, with an id for each that the file lacks.
    pub circle_path: &'a str,
    /// Who signed it.
    pub author: Actor,
    /// What it does.
    pub action: &'a Action,
    /// Whether `content` is set, and otherwise why not.
    pub body_status: ExportedBodyStatus,
    /// A record's plaintext key.
    pub key: Option<String>,
    /// A message's content, a record's value, or the name of a new realm or circle.
    pub content: Option<Vec<u8>>,
}

/// What an export has of an event's body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ExportedBodyStatus {
    /// The file has it.
    Available,
    /// The event has no body.
    None,
    /// The file lacks it, or lacks the circle's secret that proves a record's key.
    Omitted,
    /// It lacks the layout or the record key that the action requires.
    Malformed,
}

struct CircleFacts {
    path: String,
    secret: Result<CircleSecret, ExportedBodyStatus>,
}

/// Like [`crate::verify_export`], and calls `visit` with each event once its commit is verified.
pub fn read_export_events<E: From<AuditError>>(
    realm: RealmId,
    input: impl Read,
    mut visit: impl FnMut(ExportedEvent) -> Result<(), E>,
) -> Result<ExportReport, E> {
    let mut circles = HashMap::<CircleId, CircleFacts>::default();
    verify_and_visit(
        realm,
        None,
        input,
        |position, timestamp, entry: &VerifiedEntry, body: Option<&Body>| {
            let (event, event_id) = (entry.get_event(), entry.get_event_id());
            let circle = event.get_body_circle(event_id);
            let absence = if event.body.is_some() {
                ExportedBodyStatus::Omitted
            } else {
                ExportedBodyStatus::None
            };
            let body = body.map(|body| &body.content).ok_or(absence);
            let decoded = match &event.action {
                Action::RealmCreate(_) | Action::CircleCreate => {
                    let descriptor = body.and_then(|body| {
                        decode::<CircleDescriptor>(body).map_err(|_| ExportedBodyStatus::Malformed)
                    });
                    let name = descriptor
                        .as_ref()
                        .map_or(circle.to_string(), |descriptor| descriptor.name.clone());
                    let parent_path =
                        circles.get(&event.circle).map(|parent| format!("{}/", parent.path));
                    let secret = descriptor.map(|descriptor| descriptor.secret);
                    circles.insert(
                        circle,
                        CircleFacts { path: parent_path.unwrap_or_default() + &name, secret },
                    );
                    secret.map(|_| (None, name.into()))
                }
                Action::RecordPut { key, .. } | Action::RecordDelete { key, .. } => {
                    body.and_then(|body| {
                        let record = circles[&circle].secret?.decode_record_body(body, key);
                        record
                            .map(|RecordBody { key, value }| (Some(key), value.into()))
                            .ok_or(ExportedBodyStatus::Malformed)
                    })
                }
                _ => body.map(|body| (None, body.to_vec())),
            };
            let (body_status, key, content) = match decoded {
                Ok((key, content)) => (ExportedBodyStatus::Available, key, Some(content)),
                Err(status) => (status, None, None),
            };
            let grant = &entry.get_bundle().grant;
            visit(ExportedEvent {
                position,
                event_id,
                timestamp,
                circle,
                circle_path: &circles[&circle].path,
                author: Actor { identity: grant.get_identity(), agent: grant.agent },
                action: &event.action,
                body_status,
                key,
                content,
            })
        },
    )
}
