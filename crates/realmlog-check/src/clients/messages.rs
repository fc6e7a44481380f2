//! Edits and redactions of recent posts, also of those that are still in flight.

use std::collections::VecDeque;

use foldhash::HashMap;
use rand::RngExt;
use rand::rngs::StdRng;
use realmlog_client::{Credential, EventQuery};
use realmlog_protocol::{Action, CircleId, Cursor, EventId, MessageReference, RealmId, Submission};

use super::{EventDraft, Workload};
use crate::history::{Answer, Time};

/// Precedes the serial number in every message, so that a scan of a node's files finds it.
pub(super) const CONTENT_MARKER: &str = "fault check message ";
/// The serial number has this many hexadecimal digits.
const SERIAL_NUMBER_LENGTH: usize = 16;
/// Gives the shortest message 100 bytes.
const MIN_PADDING_LENGTH: usize = 64;
const MAX_RECENT_POSTS: usize = 400;

/// Parses the serial number that follows [`CONTENT_MARKER`] at the start of `content`.
pub(super) fn parse_serial_number(content: &[u8]) -> Option<u64> {
    let digits = content.get(CONTENT_MARKER.len()..)?.get(..SERIAL_NUMBER_LENGTH)?;
    u64::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
}

#[derive(Clone)]
struct Post {
    realm: RealmId,
    circle: CircleId,
    signer: Credential,
    reference: MessageReference,
}

/// A post or edit that has a receipt.
pub(super) struct ConfirmedBody {
    pub realm: RealmId,
    pub confirmed_at: Time,
    message: (CircleId, EventId),
}

/// What the clients know of the messages that they have sent.
#[derive(Default)]
pub(super) struct MessageTable {
    recent_posts: VecDeque<Post>,
    /// By serial number.
    pub bodies: HashMap<u64, ConfirmedBody>,
    /// By circle and post, when the first redaction got its receipt.
    redaction_times: HashMap<(CircleId, EventId), Time>,
    cursors: HashMap<EventId, Cursor>,
}

impl MessageTable {
    /// Makes the posts among `submissions` targets of edits and redactions.
    pub fn add_posts(&mut self, signer: &Credential, submissions: &[Submission]) {
        for Submission { event, .. } in submissions {
            if event.action == Action::MessagePost {
                let reference =
                    MessageReference { author: signer.identity(), post: event.compute_id() };
                let (realm, circle, signer) = (event.realm, event.circle, signer.clone());
                self.recent_posts.push_front(Post { realm, circle, signer, reference });
            }
        }
        self.recent_posts.truncate(MAX_RECENT_POSTS);
    }

    pub fn observe_answers(&mut self, submissions: &[Submission], answers: &[Answer], time: Time) {
        for (Submission { event, body }, answer) in submissions.iter().zip(answers) {
            let Answer::Committed(receipt) = answer else { continue };
            let post = match event.action {
                Action::MessageEdit(message) | Action::MessageRedact(message) => message.post,
                _ => event.compute_id(),
            };
            let message = (event.circle, post);
            if matches!(event.action, Action::MessageRedact(_)) {
                self.redaction_times.entry(message).or_insert(time);
            }
            if let Some(number) = body.as_ref().and_then(|body| parse_serial_number(&body.content))
            {
                let body = ConfirmedBody { realm: event.realm, confirmed_at: time, message };
                self.bodies.entry(number).or_insert(body);
                self.cursors.entry(post).or_insert(receipt.cursor);
            }
        }
    }

    pub fn forget_redactions_since(&mut self, start: Time) {
        self.redaction_times.retain(|_, time| *time < start);
    }

    /// Returns when the first redaction of `body` got its receipt.
    pub fn find_redaction_time(&self, body: &ConfirmedBody) -> Option<Time> {
        self.redaction_times.get(&body.message).copied()
    }
}

impl Workload {
    pub(super) fn add_message_body(&self, draft: EventDraft, padding_length: usize) -> EventDraft {
        let (number, padding) =
            (rand::random::<u64>(), ".".repeat(MIN_PADDING_LENGTH + padding_length));
        let content = format!("{CONTENT_MARKER}{number:0SERIAL_NUMBER_LENGTH$x}{padding}");
        let draft = draft.with_body(content.clone().into_bytes(), content.as_bytes());
        EventDraft { serial_number: Some(number), ..draft }
    }

    /// Sends edits and redactions of one post, some by the wrong person or through the wrong
    /// circle, and then reads it.
    pub(super) async fn change_random_message(&self, rng: &mut StdRng) {
        let age = if rng.random_bool(0.3) { 0 } else { rng.random_range(0..MAX_RECENT_POSTS) };
        let Some(post) = self.messages.lock().recent_posts.get(age).cloned() else { return };
        let Some(realm) = self.realms.iter().find(|realm| realm.id == post.realm) else { return };
        let signer = match rng.random_range(0..10) {
            0 => self.choose_signer(rng),
            1 | 2 => realm.owner.clone(),
            _ => post.signer,
        };
        let sign_change = |_| {
            let mut draft = match rng.random_bool(0.4) {
                true => self.draft_event(realm, 0, Action::MessageRedact(post.reference)),
                false => {
                    let draft = self.draft_event(realm, 0, Action::MessageEdit(post.reference));
                    self.add_message_body(draft, rng.random_range(0..300))
                }
            };
            let other_circle = realm.circles[rng.random_range(0..realm.circles.len())];
            draft.circle = if rng.random_bool(0.05) { other_circle } else { post.circle };
            self.api.sign_event(&signer, draft)
        };
        let submissions: Vec<_> = (0..1 + age % 3).map(sign_change).collect();
        self.submit_with_duplicates(&signer, &submissions, rng).await;

        let Some(cursor) = self.messages.lock().cursors.get(&post.reference.post).copied() else {
            return;
        };
        let after = Cursor { commit_number: cursor.commit_number - 1, entry_index: 0 };
        let query = EventQuery { after: Some(after), limit: Some(40), ..EventQuery::default() };
        let node = self.choose_own_node(&realm.owner, rng);
        let _ = self.api.read_page(node, &realm.owner, realm.id, query).await;
    }
}
