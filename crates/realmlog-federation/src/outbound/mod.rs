//! What this node pushes: governed commits to member organizations, and its mirror to siblings.

mod comparison;
mod fan_out;
mod publisher;
mod relay;
mod relay_duties;
mod relay_plan;
mod siblings;
mod streams;

use std::sync::Arc;
use std::time::Instant;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_ledger::AppliedBatch;
use realmlog_protocol::RealmId;
use realmlog_transport::Link;
pub(crate) use siblings::SiblingOutbox;
use tokio::sync::Notify;

use crate::wire::ChangeCursor;

#[derive(Default)]
pub(crate) struct Outbound {
    /// Governed batches that wait for the publisher.
    unpublished: Mutex<Vec<Arc<AppliedBatch>>>,

    publish_request: Notify,
    state: Mutex<OutboundState>,
}

#[derive(Default)]
struct OutboundState {
    streams: HashMap<Link, streams::OutboundStream>,
    /// The governed ledger's cursor after the last published batch.
    published_cursor: ChangeCursor,
    /// Governed realms that are wide enough for relays and have recent commits.
    wide_realms: HashMap<RealmId, relay::WideRealm>,
    /// Since when this node has had a session with another organization.
    first_session_at: Option<Instant>,
    duties: relay_duties::RelayDuties,
    /// Whether streams have buffered runs for those duties.
    has_relayed_runs: bool,
    comparison_round: u64,
}
