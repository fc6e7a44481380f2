//! Sends each peer the evidence that it has not been offered.

use std::time::{Duration, Instant};

use realmlog_engine::publisher::{Audience, EvidencePushes, EvidenceUse, Urgency};
use realmlog_protocol::{EvidenceId, OrganizationId, RealmId};
use realmlog_transport::{Link, Priority, Session, UNTIL_NEXT_TICK};

use crate::context::Context;
use crate::wire::{STREAM_CHANNEL, write_evidence_message};

/// A session closes up to 7.5 s after its link has failed.
const FAILURE_DETECTION_DELAY: Duration = Duration::from_secs(8);

impl Context {
    /// Notes that `organization` has missed the pushes since its session closed at `close_time`.
    pub fn withdraw_evidence_offers(&self, organization: &OrganizationId, close_time: Instant) {
        let Some(peer_index) = self.topology.find_peer_index(organization) else { return };
        let start_time = close_time.checked_sub(FAILURE_DETECTION_DELAY).unwrap_or(close_time);
        self.evidence_source.offers.lock().withdraw_offers(peer_index, start_time);
    }

    /// Pushes the evidence of each use to every organization of its realm that lacks it.
    pub fn push_evidence_for_realms(&self, uses: &[(RealmId, [EvidenceId; 3])]) {
        let audiences = self.topology.find_shared_audiences(uses.iter().map(|(realm, _)| realm));
        let uses = uses.iter().zip(&audiences).filter_map(|((_, ids), audience)| {
            Some(EvidenceUse { audience: audience.as_ref()?, ids })
        });
        let is_station_reachable = |audience: &Audience| {
            audience.station == self.organization
                || self.transport.get_session(Link::Organization(audience.station)).is_some()
        };
        // Held until the messages are queued, so that a concurrent caller's events cannot pass them.
        let mut offers = self.evidence_source.offers.lock();
        let read_object = |id: &_| self.read_evidence(id);
        self.send_pushes(offers.offer_uses(
            uses,
            is_station_reachable,
            read_object,
            Instant::now(),
        ));
    }

    /// Pushes what `organization` has not been offered of the closures of `ids`.
    pub fn push_evidence(&self, organization: OrganizationId, ids: &[EvidenceId]) {
        let Some(peer_index) = self.register_peer(organization) else { return };
        let mut offers = self.evidence_source.offers.lock();
        let read_object = |id: &_| self.read_evidence(id);
        self.send_pushes(offers.offer_to_peer(ids, peer_index, read_object, Instant::now()));
    }

    fn send_pushes(&self, mut pushes: EvidencePushes) {
        for push in &pushes.revocations {
            if let Some(session) = self.find_push_session(push.peer_index)
                && let Some(message) = self.build_revocation_message(push, &session)
            {
                self.send_push(&session, push.urgency, &message.payload, message.entry_count);
            }
        }
        let mut payload = Vec::new();
        for (peer_index, urgency, objects) in pushes.list_messages() {
            let Some(session) = self.find_push_session(peer_index) else { continue };
            let object_count = objects.len();
            payload.clear();
            write_evidence_message(urgency, objects, &mut payload);
            self.send_push(&session, urgency, &payload, object_count);
        }
    }

    fn find_push_session(&self, peer_index: usize) -> Option<Session> {
        let link = Link::Organization(self.topology.get_peer(peer_index));
        self.transport.get_session(link).filter(|_| self.config.push_evidence)
    }

    fn send_push(&self, session: &Session, urgency: Urgency, payload: &[u8], object_count: usize) {
        let delay = match urgency {
            Urgency::Immediate => Duration::ZERO,
            Urgency::Pooled => UNTIL_NEXT_TICK,
        };
        let channel = STREAM_CHANNEL.with_priority(Priority::High);
        if session.send_lazily(channel, payload, delay).is_ok() {
            self.counters.evidence_objects_pushed.add(object_count);
        }
    }
}
