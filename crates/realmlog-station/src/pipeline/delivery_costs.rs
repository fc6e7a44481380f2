//! Estimates what this node's link will carry for a request's events.

use realmlog_engine::sequencer::{DeliveryCost, NewRequest};
use realmlog_protocol::EvidenceId;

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
    let (mut last_realm, mut last_signer) = (None, None::<(EvidenceId, _, _)>);
    request.set_delivery_costs(|event, body_bytes| {
        last_realm.take_if(|(realm, _)| *realm != event.realm);
        let (_, receiver_count) =
            *last_realm.get_or_insert_with(|| (event.realm, peers.count_receivers(&event.realm)));
        if receiver_count == Some(0) {
            return None;
        }
        let id = event.evidence_id;
        last_signer.take_if(|(last_id, ..)| *last_id != id);
        let (_, person, is_revoked) = *last_signer.get_or_insert_with(|| {
            (id, node.evidence.find_person(&id), node.revoked_signers.has_signer(&id))
        });
        let byte_count = match receiver_count {
            Some(_) if is_revoked => return None,
            None if is_revoked => LOOKUP_BYTES,
            Some(count) => count.min(MAX_COPY_COUNT) * (DELIVERED_ENTRY_BYTES + body_bytes),
            None => DELIVERED_ENTRY_BYTES + body_bytes,
        };
        Some(DeliveryCost { person: person?, byte_count })
    });
}
