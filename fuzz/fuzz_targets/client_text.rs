//! JSON, server-sent events, cursors, ids and join tokens.

#![no_main]

use libfuzzer_sys::fuzz_target;
use realmlog_client::{Content, EventPage, EventQuery, Problem, RecordPage};
use realmlog_fuzz::{Mutation, SAMPLE, VERSION_2_REALM};
use realmlog_protocol::{Cursor, RealmId, SignedEvent, StationIdentity};
use realmlog_server::operator::JoinToken;
use serde::Serialize;
use serde::de::DeserializeOwned;

fn decode_mutated<T: Serialize + DeserializeOwned>(mutation: &Mutation, value: &T) {
    let _ = serde_json::from_slice::<T>(&mutation.apply_to(&serde_json::to_vec(value).unwrap()));
}

fuzz_target!(|input: (Mutation, &str)| {
    let (mutation, text) = input;
    decode_mutated::<StationIdentity>(&mutation, &SAMPLE.partner.identity);
    decode_mutated::<SignedEvent>(&mutation, &SAMPLE.certified.run.commits[0].entries[0].event);
    for entry in &VERSION_2_REALM.run.commits.last().unwrap().entries {
        decode_mutated::<SignedEvent>(&mutation, &entry.event);
    }
    let _ = (text.parse::<Cursor>(), text.parse::<RealmId>());
    let _ = format!("realmlog-join-1.{text}").parse::<JoinToken>();
    let _ = serde_json::from_str::<Content>(text);
    let _ = serde_json::from_str::<EventPage>(text);
    let _ = serde_json::from_str::<EventQuery>(text);
    let _ = serde_json::from_str::<RecordPage>(text);
    let _ = serde_json::from_str::<Problem>(text);
    realmlog_client::secrets::redact_parse_error(text);
    realmlog_client::fuzzing::decode_event_stream(text.as_bytes());
});
