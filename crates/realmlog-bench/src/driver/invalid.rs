//! Submissions that must be rejected. Each differs from a valid event in one respect.

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use realmlog_protocol::{Action, CircleId, EvidenceId, Hash, RealmId, Signable};

use super::{Draw, Driver, EventContext, PendingEvent, Worker};
use crate::observer::EventClass;
use crate::workload::{ContentKind, InvalidKind, format_key};

impl Worker {
    /// Submits an invalid event and counts its rejection under its kind and error code.
    pub(super) async fn submit_invalid(&self, kind: InvalidKind, mut draw: Draw) {
        let Some(event) = self.driver.create_invalid_event(kind, &mut draw) else { return };
        if let Err(rejection) = self.submit_event(event).await {
            self.tally
                .lock()
                .count_operations(format!("invalid.{}.{}", format_key(kind), rejection.code), 1);
        }
    }
}

impl Driver {
    fn create_invalid_event(&self, kind: InvalidKind, draw: &mut Draw) -> Option<PendingEvent> {
        let is_first_variant = draw.rng.random();
        let (context, other_realm) = self.draw_invalid_context(kind, is_first_variant, draw)?;
        let body = self.model.operations.draw_body(ContentKind::Message, &mut draw.rng);
        let PendingEvent { context, mut submission, .. } =
            context.sign_event(Action::MessagePost, body);
        let (event, key) = (&mut submission.event, context.signer.credential.key());
        match kind {
            // The bit is in the scalar's low bytes, so only the verification equation can detect it.
            InvalidKind::BadSignature => event.signature.0[draw.rng.random_range(32..60)] ^= 1,
            InvalidKind::BrokenDelegation if !is_first_variant => {
                event.content.evidence_id = EvidenceId(Hash(draw.rng.random()));
                *event = event.content.clone().sign(key);
            }
            InvalidKind::WrongRealm => {
                event.content.realm = other_realm;
                *event = event.content.clone().sign(key);
            }
            _ => {}
        }
        Some(PendingEvent::new(context, submission))
    }

    /// Returns the event's context, and another realm of its signer, which may not exist.
    fn draw_invalid_context(
        &self,
        kind: InvalidKind,
        is_first_variant: bool,
        draw: &mut Draw,
    ) -> Option<(EventContext, RealmId)> {
        let mut population = self.lock_population(draw.organization);
        let signer = self.draw_signer(&mut population, draw)?;
        let (realm, person, rng) =
            (self.get_realm(draw.realm), signer.get_person_index(), &mut draw.rng);
        // The basis is read under the population's lock, so it precedes any right that churn adds later.
        let mut context = EventContext::new(&signer, realm, EventClass::Invalid);
        match kind {
            InvalidKind::RevokedGrant => {
                context = population.revoked_contexts.iter().choose(rng)?.clone();
                if is_first_variant {
                    context =
                        EventContext::new(&context.signer, &context.realm, EventClass::Invalid);
                }
            }
            // An administrator's chain ends in neither a person nor an agent.
            InvalidKind::BrokenDelegation if is_first_variant => {
                context.signer = population.administrator.clone()
            }
            InvalidKind::NonMember => {
                let person = population.draw_non_member(draw.realm, rng);
                context.signer = person
                    .map_or(&population.outsider, |person| &population.persons[person].signer)
                    .clone();
            }
            InvalidKind::OutsideCircle => {
                let member = population.get_member(draw.realm, person)?;
                let circles = (0..realm.circles.len() as u16)
                    .filter(|circle| !member.is_changing && !member.circles.contains(circle));
                context.circle =
                    circles.choose(rng).map_or(CircleId(Hash(rng.random())), |circle| {
                        realm.get_circle_id(Some(circle))
                    });
            }
            InvalidKind::WrongBasisDigest => context.basis.state_digest = Hash(rng.random()),
            _ => {}
        }
        let other_realm =
            population.persons[person].realms.choose(rng).filter(|other| **other != draw.realm);
        Some((
            context,
            other_realm.map_or(RealmId(Hash(rng.random())), |other| self.get_realm(*other).id),
        ))
    }
}
