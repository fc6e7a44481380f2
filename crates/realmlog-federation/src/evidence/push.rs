//! Sends the own organization's evidence to each peer once, ahead of its first use there.

use std::collections::BTreeMap;
use std::time::Duration;

use realmlog_protocol::{EvidenceId, OrganizationId, RealmId, encode};
use realmlog_transport::{Link, Priority, UNTIL_NEXT_TICK};

use super::{is_revocation, walk_dependencies};
use crate::context::Context;
use crate::wire::{Message, STREAM_CHANNEL};

/// A peer that lacks more of a revocation log than this fetches the rest.
const MAX_PUSHED_REVOCATIONS: usize = 64;
const MAX_OBJECTS_PER_MESSAGE: usize = 512;

/// When the receiver verifies pushed evidence.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// A station needs it for the events that follow.
    Immediate,
    /// A member needs it only once those events have committed.
    Pooled,
}

impl Context {
    /// Pushes the evidence of each use to every organization of its realm. While the realm's station
    /// is unreachable nothing is offered, so that the event's next admission pushes it to all.
    pub fn push_evidence_for_realms(&self, uses: &[(RealmId, [EvidenceId; 3])]) {
        let mut ids_by_peer = BTreeMap::<(Urgency, OrganizationId), Vec<EvidenceId>>::new();
        let audiences = self.topology.find_shared_audiences(uses.iter().map(|(realm, _)| realm));
        for ((_, ids), audience) in uses.iter().zip(audiences) {
            let Some(audience) = audience else { continue };
            let is_reachable = || {
                audience.station == self.organization
                    || self.transport.get_session(Link::Organization(audience.station)).is_some()
            };
            let mut offers = self.evidence_source.offers.lock();
            for id in ids.iter().filter(|id| **id != EvidenceId::ZERO) {
                if !offers.get(id).is_some_and(|peers| peers.is_superset(&audience.indexes))
                    && is_reachable()
                {
                    for organization in &audience.organizations {
                        let urgency = if *organization == audience.station {
                            Urgency::Immediate
                        } else {
                            Urgency::Pooled
                        };
                        ids_by_peer.entry((urgency, *organization)).or_default().push(*id);
                    }
                }
            }
        }
        for ((urgency, organization), ids) in ids_by_peer {
            self.push_evidence(organization, &ids, urgency);
        }
    }

    /// Pushes what `organization` has not been offered of the closures of `ids`. An offer stands
    /// even if the message is lost: it entitles the peer to fetch the object.
    pub fn push_evidence(
        &self,
        organization: OrganizationId,
        ids: &[EvidenceId],
        urgency: Urgency,
    ) {
        let Some(peer_index) = self.register_peer(organization) else { return };
        // Held until the message is queued, so that a concurrent caller's events cannot pass it.
        let mut offers = self.evidence_source.offers.lock();
        let mut revocation_count = 0;
        let roots = ids.iter().copied().filter(|id| *id != EvidenceId::ZERO);
        let objects = walk_dependencies(roots, |id| {
            if offers.get(id).is_some_and(|peers| peers.contains(peer_index)) {
                return None;
            }
            let object = self.read_evidence(id)?;
            let mut peers = offers.remove(id).unwrap_or_default();
            peers.insert(peer_index);
            offers.insert(*id, peers);
            revocation_count += usize::from(is_revocation(&object));
            (!is_revocation(&object) || revocation_count <= MAX_PUSHED_REVOCATIONS)
                .then_some(object)
        });
        let session = self.transport.get_session(Link::Organization(organization));
        let Some(session) = session.filter(|_| self.config.push_evidence) else { return };
        let channel = STREAM_CHANNEL.with_priority(Priority::High);
        for chunk in objects.chunks(MAX_OBJECTS_PER_MESSAGE) {
            let (message, delay) = match urgency {
                Urgency::Immediate => (Message::Evidence(chunk.to_vec()), Duration::ZERO),
                Urgency::Pooled => (Message::PooledEvidence(chunk.to_vec()), UNTIL_NEXT_TICK),
            };
            if session.send_lazily(channel, &encode(&message), delay).is_ok() {
                self.counters.evidence_objects_pushed.add(chunk.len());
            }
        }
    }
}
