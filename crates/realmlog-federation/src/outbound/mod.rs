//! What this node pushes: governed commits to member organizations, and its mirror to siblings.

mod fan_out;
mod publisher;
mod relay;
mod siblings;
mod streams;

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_ledger::AppliedBatch;
use realmlog_protocol::{OrganizationId, RealmId};
use realmlog_transport::Link;
pub(crate) use siblings::SiblingOutbox;

use crate::wire::ChangeCursor;

#[derive(Default)]
pub(crate) struct Outbound {
    /// Governed batches that wait for the next flush tick.
    unpublished: Mutex<Vec<Arc<AppliedBatch>>>,
    state: Mutex<OutboundState>,
}

#[derive(Default)]
struct OutboundState {
    streams: HashMap<Link, streams::OutboundStream>,
    /// The governed ledger's cursor after the last published batch.
    published_cursor: ChangeCursor,
    /// Governed realms that are wide enough for relays and have recent commits.
    wide_realms: HashMap<RealmId, relay::WideRealm>,
    /// Foreign realms that this node relays: the station that asked, and the targets.
    assignments: HashMap<RealmId, (OrganizationId, Vec<OrganizationId>)>,
}
