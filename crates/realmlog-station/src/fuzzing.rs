//! Exposes this crate's private decoders to the targets in `fuzz/`.

use realmlog_protocol::decode;

use crate::leader_requests::LeaderRequest;
use crate::machine::{Proposal, ProposalFormat, SignedCheckpoint, StationState, decode_parts};
use crate::pipeline::wire::WireItem;

/// Decodes `bytes` as each kind of message and stored value.
pub fn decode_messages(bytes: &[u8]) {
    let _ = decode::<Vec<WireItem>>(bytes);
    let _ = decode::<Vec<SignedCheckpoint>>(bytes);
    let _ = decode::<LeaderRequest>(bytes);
    let _ = decode::<Proposal>(bytes);
    let _ = Proposal::decode(bytes);
    let _ = decode_parts(ProposalFormat::Compact, bytes);
    let _ = decode::<StationState>(bytes);
}
