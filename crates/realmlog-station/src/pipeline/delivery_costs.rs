//! Estimates what this node's link will carry for a request's events.

use realmlog_engine::sequencer::{DeliveryCost, NewRequest};
use realmlog_protocol::EvidenceId;

use super::revoked_signers::is_signer_of;
use crate::node::Node;

/// The encoded size of a typical entry in a stream, without its body.
const DELIVERED_ENTRY_BYTES: usize = 512;
/// The same for the question whether a refused event has committed earlier.
const LOOKUP_BYTES: usize = 256;
/// The members of a wider realm get its events through relays, once it is busy.
const MAX_COPY_COUNT: usize = 32;

/// Charges each event of `request` to the person that it claims, if the node knows its signer.
pub(crate) fn add_delivery_costs(node: &Node, request: &mut NewRequest) {
    let Some(peers) = node.peers.get() else { return };
    let (sender, is_revoked) = (request.get_sender(), request.is_revoked);
    let (mut last_realm, mut last_signer) = (None, None::<(EvidenceId, _)>);
    request.set_delivery_costs(|event, body_bytes| {
        last_realm.take_if(|(realm, _)| *realm != event.realm);
        let (_, audience) =
            *last_realm.get_or_insert_with(|| (event.realm, peers.count_receivers(&event.realm)));
        let (station, receiver_count) = audience.filter(|(_, count)| *count > 0)?;
        let id = event.evidence_id;
        last_signer.take_if(|(last_id, _)| *last_id != id);
        let person = last_signer.get_or_insert_with(|| (id, node.evidence.find_person(&id))).1?;
        let is_station = station == node.organization;
        if is_revoked && is_signer_of(sender, id) {
            return (!is_station).then_some(DeliveryCost { person, byte_count: LOOKUP_BYTES });
        }
        let copy_count = if is_station { receiver_count.min(MAX_COPY_COUNT) } else { 1 };
        let byte_count = copy_count * (DELIVERED_ENTRY_BYTES + body_bytes);
        Some(DeliveryCost { person, byte_count })
    });
}
