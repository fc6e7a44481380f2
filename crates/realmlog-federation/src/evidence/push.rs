//! Sends each peer the evidence that it has not been offered.

use std::time::Duration;

use realmlog_engine::publisher::{Audience, EvidencePushes, EvidenceUse, Urgency};
use realmlog_protocol::{EvidenceId, OrganizationId, RealmId};
use realmlog_transport::{Link, Priority, UNTIL_NEXT_TICK};

use crate::context::Context;
use crate::wire::{STREAM_CHANNEL, write_evidence_message};

impl Context {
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
        self.send_pushes(
            offers.offer_uses(uses, is_station_reachable, |id| self.read_evidence(id)),
        );
    }

    /// Pushes what `organization` has not been offered of the closures of `ids`.
    pub fn push_evidence(&self, organization: OrganizationId, ids: &[EvidenceId]) {
        let Some(peer_index) = self.register_peer(organization) else { return };
        let mut offers = self.evidence_source.offers.lock();
        self.send_pushes(offers.offer_to_peer(ids, peer_index, |id| self.read_evidence(id)));
    }

    fn send_pushes(&self, mut pushes: EvidencePushes) {
        let (channel, mut payload) = (STREAM_CHANNEL.with_priority(Priority::High), Vec::new());
        for (peer_index, urgency, objects) in pushes.list_messages() {
            let link = Link::Organization(self.topology.get_peer(peer_index));
            let session = self.transport.get_session(link);
            let Some(session) = session.filter(|_| self.config.push_evidence) else { continue };
            let delay = match urgency {
                Urgency::Immediate => Duration::ZERO,
                Urgency::Pooled => UNTIL_NEXT_TICK,
            };
            let object_count = objects.len();
            payload.clear();
            write_evidence_message(urgency, objects, &mut payload);
            if session.send_lazily(channel, &payload, delay).is_ok() {
                self.counters.evidence_objects_pushed.add(object_count);
            }
        }
    }
}
