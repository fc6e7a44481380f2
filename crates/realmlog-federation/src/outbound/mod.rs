//! What this node pushes: governed commits to member organizations, and its mirror to siblings.

mod comparison;
mod fan_out;
mod publisher;
mod relay;
mod siblings;
mod streams;

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_ledger::AppliedBatch;
use realmlog_protocol::{OrganizationId, RealmId};
use realmlog_transport::{Link, Pacer};
pub(crate) use siblings::SiblingOutbox;
use tokio::sync::Notify;

use crate::wire::ChangeCursor;

/// About 400 frames per second are published without delay.
const PUBLISHED_FRAME_COST: Duration = Duration::from_micros(2_500);

pub(crate) struct Outbound {
    /// Governed batches that wait for the first flush tick after `publish_pacer` is due.
    unpublished: Mutex<Vec<Arc<AppliedBatch>>>,
    publish_pacer: Mutex<Pacer>,
    publish_request: Notify,
    state: Mutex<OutboundState>,
}

impl Outbound {
    pub fn new(max_publish_interval: Duration) -> Self {
        Self {
            unpublished: Mutex::default(),
            publish_pacer: Mutex::new(Pacer::new(PUBLISHED_FRAME_COST, max_publish_interval)),
            publish_request: Notify::new(),
            state: Mutex::default(),
        }
    }
}

#[derive(Default)]
struct OutboundState {
    streams: HashMap<Link, streams::OutboundStream>,
    /// The governed ledger's cursor after the last published batch.
    published_cursor: ChangeCursor,
    /// Governed realms that are wide enough for relays and have recent commits.
    wide_realms: HashMap<RealmId, relay::WideRealm>,
    /// Per station and realm, the targets to which this node relays.
    assignments: HashMap<OrganizationId, HashMap<RealmId, Vec<OrganizationId>>>,
    /// Whether streams have buffered runs for those assignments.
    has_relayed_runs: bool,
    comparison_round: u64,
}
