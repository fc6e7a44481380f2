//! The checks that a Matrix server runs on a received event, with ruma, in room version 11.
//!
//! Keys and room state are in memory. There is no storage or state resolution, and each event is parsed once.

use std::cell::OnceCell;
use std::collections::HashMap;

use anyhow::{Context, Error, Result, ensure};
use ruma::events::{StateEventType, TimelineEventType};
use ruma::room_version_rules::RoomVersionRules;
use ruma::serde::Base64;
use ruma::signatures::{self, Ed25519KeyPair, PublicKeyMap, Verified};
use ruma::{
    CanonicalJsonObject, CanonicalJsonValue, MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedRoomId,
    OwnedUserId, RoomId, UserId, state_res,
};
use serde_json::value::RawValue;
use serde_json::{Value, json};

use crate::check_rate::measure_rate;
use crate::generate_body;

const SERVER_COUNT: usize = 300;
const MEMBER_COUNT: usize = 8000;
const EVENT_COUNT: usize = 20_000;
static RULES: RoomVersionRules = RoomVersionRules::V11;

pub fn measure_check(seconds: f64) -> Result<Value> {
    let room = Room::create()?;
    let build_message = |member| {
        room.sign_event(
            member,
            "m.room.message",
            None,
            json!({"msgtype": "m.text", "body": generate_body()}),
        )
    };
    let events: Vec<_> = (0..EVENT_COUNT)
        .map(|_| build_message(rand::random_range(0..MEMBER_COUNT)))
        .collect::<Result<_>>()?;
    for (defect, event) in [
        ("changed content", events[0].replace("m.text", "m.emote")),
        ("a changed signed field", events[0].replace("\"depth\":", "\"depth\":1")),
        ("a sender who is not a member", build_message(MEMBER_COUNT)?),
    ] {
        ensure!(room.check_event(&event).is_err(), "ruma accepted an event with {defect}");
    }
    measure_rate(&events, seconds, |event| room.check_event(event).map(drop))
}

#[derive(Default)]
struct Room {
    key_pairs: Vec<Ed25519KeyPair>,
    public_keys: PublicKeyMap,
    events: HashMap<OwnedEventId, Pdu>,
    state: HashMap<StateEventType, HashMap<String, Pdu>>,
    last_event_id: Option<OwnedEventId>,
}

impl Room {
    fn create() -> Result<Self> {
        let mut room = Self::default();
        for server in 0..SERVER_COUNT {
            let key_pair = Ed25519KeyPair::from_der(&Ed25519KeyPair::generate(), "1".into())?;
            let keys = [("ed25519:1".into(), Base64::new(key_pair.public_key().to_vec()))];
            room.public_keys.insert(format_server_name(server), keys.into());
            room.key_pairs.push(key_pair);
        }
        room.add_state(0, "m.room.create", "", json!({"room_version": "11"}))?;
        room.add_member(0)?;
        room.add_state(0, "m.room.power_levels", "", json!({"users": {format_user_id(0): 100}}))?;
        room.add_state(0, "m.room.join_rules", "", json!({"join_rule": "public"}))?;
        (1..MEMBER_COUNT).try_for_each(|member| room.add_member(member))?;
        Ok(room)
    }

    fn add_member(&mut self, member: usize) -> Result<()> {
        self.add_state(
            member,
            "m.room.member",
            &format_user_id(member),
            json!({"membership": "join"}),
        )
    }

    fn add_state(
        &mut self,
        member: usize,
        event_type: &str,
        state_key: &str,
        content: Value,
    ) -> Result<()> {
        let pdu =
            self.check_event(&self.sign_event(member, event_type, Some(state_key), content)?)?;
        self.last_event_id = Some(pdu.id.clone());
        self.events.insert(pdu.id.clone(), pdu.clone());
        self.state.entry(event_type.into()).or_default().insert(state_key.into(), pdu);
        Ok(())
    }

    fn get_state(&self, event_type: &StateEventType, state_key: &str) -> Option<&Pdu> {
        self.state.get(event_type)?.get(state_key)
    }

    fn sign_event(
        &self,
        member: usize,
        event_type: &str,
        state_key: Option<&str>,
        content: Value,
    ) -> Result<String> {
        let sender = UserId::parse(format_user_id(member))?;
        let content = serde_json::value::to_raw_value(&content)?;
        let auth_types = state_res::auth_types_for_event(
            &event_type.into(),
            &sender,
            state_key,
            &content,
            &RULES.authorization,
        )
        .map_err(Error::msg)?;
        let auth_events: Vec<_> = auth_types
            .iter()
            .filter_map(|(auth_type, key)| Some(&self.get_state(auth_type, key)?.id))
            .collect();
        let mut event: CanonicalJsonObject = serde_json::from_value(json!({
            "type": event_type,
            "room_id": "!room:server0.example",
            "sender": sender,
            "origin_server_ts": MilliSecondsSinceUnixEpoch::now(),
            "depth": self.events.len() + 1,
            "prev_events": self.last_event_id.as_slice(),
            "auth_events": auth_events,
            "content": content,
        }))?;
        event.extend(state_key.map(|key| ("state_key".into(), key.into())));
        let key_pair = &self.key_pairs[member % SERVER_COUNT];
        signatures::hash_and_sign_event(
            &format_server_name(member),
            key_pair,
            &mut event,
            &RULES.redaction,
        )?;
        Ok(serde_json::to_string(&event)?)
    }

    /// The measured operation.
    fn check_event(&self, text: &str) -> Result<Pdu> {
        let object: CanonicalJsonObject = serde_json::from_str(text)?;
        state_res::check_pdu_format(&object, &RULES.event_format).map_err(Error::msg)?;
        let verified = signatures::verify_event(&self.public_keys, &object, &RULES)?;
        ensure!(verified == Verified::All, "the content hash does not match");
        let id = format!("${}", signatures::reference_hash(&object, &RULES)?).try_into()?;
        let pdu =
            Pdu::from_object(id, object).context("a field is missing or has the wrong type")?;
        let rules = &RULES.authorization;
        state_res::check_state_independent_auth_rules(rules, &pdu, |id| self.events.get(id))
            .map_err(Error::msg)?;
        state_res::check_state_dependent_auth_rules(rules, &pdu, |event_type, key| {
            self.get_state(event_type, key)
        })
        .map_err(Error::msg)?;
        Ok(pdu)
    }
}

fn format_server_name(member: usize) -> String {
    format!("server{}.example", member % SERVER_COUNT)
}

fn format_user_id(member: usize) -> String {
    format!("@user{member}:{}", format_server_name(member))
}

#[derive(Clone)]
struct Pdu {
    id: OwnedEventId,
    event_type: TimelineEventType,
    room_id: OwnedRoomId,
    sender: OwnedUserId,
    origin_server_ts: MilliSecondsSinceUnixEpoch,
    content: CanonicalJsonValue,
    /// Serialized on first use. The rules do not read a message's content.
    raw_content: OnceCell<Box<RawValue>>,
    state_key: Option<String>,
    prev_events: Vec<OwnedEventId>,
    auth_events: Vec<OwnedEventId>,
}

impl Pdu {
    fn from_object(id: OwnedEventId, mut object: CanonicalJsonObject) -> Option<Self> {
        let content = object.remove("content")?;
        let get_text = |key: &str| object.get(key)?.as_str();
        let get_ids = |key: &str| -> Option<Vec<OwnedEventId>> {
            object.get(key)?.as_array()?.iter().map(|id| id.as_str()?.try_into().ok()).collect()
        };
        let timestamp = object.get("origin_server_ts")?.as_integer()?;
        Some(Self {
            id,
            event_type: get_text("type")?.into(),
            room_id: get_text("room_id")?.try_into().ok()?,
            sender: get_text("sender")?.try_into().ok()?,
            origin_server_ts: MilliSecondsSinceUnixEpoch(i64::from(timestamp).try_into().ok()?),
            content,
            raw_content: OnceCell::new(),
            state_key: get_text("state_key").map(str::to_owned),
            prev_events: get_ids("prev_events")?,
            auth_events: get_ids("auth_events")?,
        })
    }
}

impl state_res::Event for Pdu {
    type Id = OwnedEventId;

    fn event_id(&self) -> &OwnedEventId {
        &self.id
    }

    fn room_id(&self) -> Option<&RoomId> {
        Some(&self.room_id)
    }

    fn sender(&self) -> &UserId {
        &self.sender
    }

    fn origin_server_ts(&self) -> MilliSecondsSinceUnixEpoch {
        self.origin_server_ts
    }

    fn event_type(&self) -> &TimelineEventType {
        &self.event_type
    }

    fn content(&self) -> &RawValue {
        self.raw_content.get_or_init(|| {
            serde_json::value::to_raw_value(&self.content).expect("canonical JSON is valid JSON")
        })
    }

    fn state_key(&self) -> Option<&str> {
        self.state_key.as_deref()
    }

    fn prev_events(&self) -> Box<dyn DoubleEndedIterator<Item = &OwnedEventId> + '_> {
        Box::new(self.prev_events.iter())
    }

    fn auth_events(&self) -> Box<dyn DoubleEndedIterator<Item = &OwnedEventId> + '_> {
        Box::new(self.auth_events.iter())
    }

    fn redacts(&self) -> Option<&OwnedEventId> {
        None
    }

    fn rejected(&self) -> bool {
        false
    }
}
