//! Valid content events: messages, edits, redactions and record writes.

use std::sync::Arc;

use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use realmlog_protocol::limits::MAX_BODY_BYTES;
use realmlog_protocol::{
    Action, CircleSecret, ExpectedVersion, MessageReference, RecordBody, encode,
};

use super::read_back::BodySample;
use super::{Driver, EventContext, PendingEvent, Population, Signer, Worker};
use crate::clock::get_time;
use crate::model::Micros;
use crate::model::arrivals::Arrival;
use crate::model::distribution::SeededRng;
use crate::observer::EventClass;
use crate::workload::ContentKind;

/// Room for the key and length prefixes in a record's body.
const RECORD_OVERHEAD_BYTES: usize = 32;

/// An arrival that is being turned into requests.
pub struct Draw {
    pub realm: usize,
    pub organization: usize,
    /// On the process's clock.
    pub scheduled_time: Micros,
    pub rank_epoch: u64,
    pub rng: SeededRng,
}

/// A signed content event, with what to remember once it has committed.
pub(super) struct ContentEvent {
    pub event: PendingEvent,
    realm: usize,
    circle: Option<u16>,
    kind: ContentKind,
}

impl Draw {
    /// Prepares the draws of an `arrival` of the process that started at `start_time`.
    pub fn from_arrival(arrival: Arrival, start_time: Micros, rank_epoch: u64) -> Self {
        let Arrival { time, realm, organization, seed } = arrival;
        Self {
            realm,
            organization,
            scheduled_time: start_time + time,
            rank_epoch,
            rng: SeededRng::seed_from_u64(seed),
        }
    }

    /// Prepares the draws of an operation that is due now.
    pub fn new(realm: usize, organization: usize, rng: &mut SeededRng) -> Self {
        Self::from_arrival(
            Arrival { time: 0, realm, organization, seed: rng.random() },
            get_time(),
            0,
        )
    }
}

/// Returns the secret of a plan's circle. The generator's data needs no protection.
pub(super) fn derive_circle_secret(realm: usize, circle: Option<u16>) -> CircleSecret {
    let index = (realm as u64) << 20 | circle.map_or(0, |circle| u64::from(circle) + 1);
    CircleSecret(SeededRng::seed_from_u64(index).random())
}

impl Driver {
    /// Draws a signer like traffic. `None` means that no member of the realm has a live key.
    pub(super) fn draw_signer(
        &self,
        population: &mut Population,
        draw: &mut Draw,
    ) -> Option<Arc<Signer>> {
        population.update_ranks(draw.realm, draw.rank_epoch, &mut draw.rng);
        let prefers_agent =
            draw.rng.random_bool(self.model.workload.common.traffic.agent_event_fraction);
        population.draw_signer(&self.model, draw.realm, prefers_agent, &mut draw.rng)
    }

    /// Returns the context of a content event of `signer`, with a basis of a random age.
    /// The caller holds the population's lock, so that no removal is missed.
    fn draw_context(
        &self,
        signer: Arc<Signer>,
        circle: Option<u16>,
        min_commit_number: u64,
        draw: &mut Draw,
    ) -> EventContext {
        let realm = self.get_realm(draw.realm);
        let age = self.model.operations.draw_basis_age(signer.is_agent(), &mut draw.rng);
        let basis_time = draw.scheduled_time.saturating_sub(age).max(signer.grant_time);
        EventContext {
            removal_count: signer.get_removal_count(),
            signer,
            realm: realm.clone(),
            circle: realm.get_circle_id(circle),
            basis: realm.log.lock().find_basis(basis_time, min_commit_number),
            class: EventClass::Content,
            scheduled_time: draw.scheduled_time,
        }
    }

    /// Draws and signs a content event. An edit or redaction by a member who has no message yet becomes a post.
    pub(super) fn create_content_event(
        &self,
        kind: ContentKind,
        draw: &mut Draw,
    ) -> Option<ContentEvent> {
        let mut population = self.lock_population(draw.organization);
        let signer = self.draw_signer(&mut population, draw)?;
        let member = population.get_member(draw.realm, signer.get_person_index())?;
        let post = match kind {
            ContentKind::Edit => member.last_post,
            ContentKind::Redaction => member.last_post.take(),
            _ => None,
        };
        let uses_circle =
            draw.rng.random_bool(self.model.workload.common.traffic.circle_event_fraction);
        let circle = post.map_or_else(
            || member.circles.choose(&mut draw.rng).copied().filter(|_| uses_circle),
            |post| post.1,
        );
        let reference =
            post.map(|(post, _)| MessageReference { author: signer.credential.identity(), post });
        let context = self.draw_context(signer, circle, member.min_commit_number, draw);
        drop(population);

        let body = self.model.operations.draw_body(kind, &mut draw.rng);
        let (action, content) = match (kind, reference) {
            (ContentKind::Edit, Some(reference)) => (Action::MessageEdit(reference), body),
            (ContentKind::Redaction, Some(reference)) => (Action::MessageRedact(reference), body),
            (ContentKind::StateWrite, _) => {
                let key = format!("key-{}", self.model.operations.draw_state_key(&mut draw.rng));
                create_record_write(derive_circle_secret(draw.realm, circle), key, body)
            }
            _ => (Action::MessagePost, body),
        };
        Some(ContentEvent {
            event: context.sign_event(action, content),
            realm: draw.realm,
            circle,
            kind,
        })
    }
}

fn create_record_write(secret: CircleSecret, key: String, mut value: Bytes) -> (Action, Bytes) {
    value.truncate(MAX_BODY_BYTES - RECORD_OVERHEAD_BYTES);
    let action = Action::RecordPut {
        key: secret.hash_record_key(&key),
        expected: ExpectedVersion::Any,
        hold_until: None,
        override_hold: false,
    };
    (action, encode(&RecordBody { key, value }).into())
}

impl Worker {
    /// Submits `events` in one request, which is sent twice with the workload's probability.
    /// A committed post becomes the target of a later edit or redaction, or a sample to read back.
    pub(super) async fn submit_content(&self, events: Vec<ContentEvent>, random_value: f64) {
        let (mut posts, mut pending) = (Vec::new(), Vec::with_capacity(events.len()));
        for (index, ContentEvent { event, realm, circle, kind }) in events.into_iter().enumerate() {
            if let (Action::MessagePost, Some(body)) =
                (&event.submission.event.action, &event.submission.body)
            {
                let sample = BodySample {
                    realm,
                    circle,
                    event_id: event.event_id,
                    content: body.content.clone(),
                };
                posts.push((index, kind, event.context.signer.clone(), sample));
            }
            pending.push(event);
        }
        let duplicate_fraction =
            self.driver.model.workload.common.traffic.duplicate_submission_fraction;
        let results = if random_value < duplicate_fraction {
            Box::pin(self.submit_twice(pending, random_value < duplicate_fraction / 2.0)).await
        } else {
            self.submit_events(pending).await
        };
        for (index, kind, signer, sample) in posts {
            let (Ok(committed), realm, circle) = (&results[index], sample.realm, sample.circle)
            else {
                continue;
            };
            let is_sampled = self
                .body_samples
                .lock()
                .offer_sample(BodySample { event_id: committed.event_id, ..sample });
            if kind == ContentKind::Message
                && !is_sampled
                && let Some(member) = self
                    .driver
                    .lock_population(signer.organization)
                    .get_member(realm, signer.get_person_index())
                && circle.is_none_or(|circle| member.circles.contains(&circle))
            {
                member.last_post = Some((committed.event_id, circle));
            }
        }
    }
}
