//! Connects the publisher's relay trees to the intake and to calls.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::future::OptionFuture;
use realmlog_engine::publisher::{Input, ProbeOutcome};
use realmlog_ledger::AppliedBatch;
use realmlog_protocol::{EvidenceId, OrganizationId, RealmId, encode};
use realmlog_transport::Link;

use super::publication::borrow_commits;
use crate::context::{Context, decode_response};
use crate::wire::{CommitReference, EvidenceRequest, REQUEST_CHANNEL, Request};

const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// A relay that lacks more commits than this, about 15 s of a busy realm, asks to be replaced.
const MAX_RELAY_LAG_COMMITS: u64 = 512;

impl Context {
    /// The request has the priority of runs, so its answer shows that they have arrived.
    pub(super) fn start_probe(
        self: &Arc<Self>,
        member: OrganizationId,
        realm: RealmId,
        commit_number: Option<u64>,
    ) {
        let head = commit_number.map(|number| CommitReference { realm, number });
        let requests = head.map(|head| EvidenceRequest::new(EvidenceId::ZERO, Some(head)));
        let request = encode(&Request::Evidence(Vec::from_iter(requests)));
        let session = self.transport.get_session(Link::Organization(member));
        let call = session.map(|session| session.call(REQUEST_CHANNEL, &request, PROBE_TIMEOUT));
        let context = self.clone();
        self.spawn_task(async move {
            let outcome = match OptionFuture::from(call).await {
                Some(Ok(payload)) if decode_response(&payload).is_err() => ProbeOutcome::Declined,
                Some(Ok(_)) => ProbeOutcome::Answered,
                _ => ProbeOutcome::Failed,
            };
            context.send_publisher_input(Input::ProbeEnded { realm, member, outcome });
        });
    }

    /// Returns whether `requests` are a probe, and this node lacks too many commits to relay soon.
    pub fn declines_probe(&self, requests: &[EvidenceRequest]) -> bool {
        matches!(requests, [EvidenceRequest { id: EvidenceId::ZERO, named_by: Some(head), .. }]
            if head.number > self.get_next_number(&head.realm) + MAX_RELAY_LAG_COMMITS)
    }

    /// Returns whether this node sends `realm` to relays as its station's gateway.
    pub fn is_tree_root(&self, realm: &RealmId) -> bool {
        self.is_gateway() && self.outbound.driver.lock().publisher.has_relay_tree(realm)
    }

    /// Returns whether this node receives `realm` as a relay or through one.
    pub fn is_in_relay_tree(&self, realm: &RealmId) -> bool {
        let is_relay = |station| {
            self.is_relaying() && self.outbound.driver.lock().publisher.is_relay(&station, realm)
        };
        self.intake.is_relayed(realm) || self.get_mirrored_station(realm).is_some_and(is_relay)
    }

    /// Returns whether `organization` receives `realm` from this node as part of a relay tree.
    pub fn is_next_hop(&self, realm: &RealmId, organization: &OrganizationId) -> bool {
        let station = self.get_mirrored_station(realm);
        self.outbound.driver.lock().publisher.is_next_hop(station.as_ref(), realm, organization)
    }

    /// Stores an assignment, possibly before its realm has arrived. It takes effect only while
    /// `station` is the realm's station.
    pub fn accept_relay_assignment(
        self: &Arc<Self>,
        station: OrganizationId,
        realm: RealmId,
        mut targets: Vec<OrganizationId>,
    ) {
        targets.retain(|target| self.transport.directory().get_organization(target).is_some());
        let (targets, push_count) = (&targets, self.intake.count_received_pushes());
        self.send_publisher_input(Input::RelayAssigned { station, realm, targets, push_count });
    }

    /// Stops relaying to withdrawn targets, now that the intake has processed `push_count` frames.
    pub fn complete_relay_withdrawals(self: &Arc<Self>, push_count: u64) {
        if self.is_relaying() {
            self.send_publisher_input(Input::PushesProcessed(push_count));
        }
    }

    /// Buffers applied runs of the realms that this node relays.
    pub fn forward_relayed_runs(self: &Arc<Self>, batch: &AppliedBatch) {
        if !self.is_relaying() {
            return;
        }
        let (mut driver, now) = (self.outbound.driver.lock(), Instant::now());
        for applied in &batch.runs {
            if let Some(certificate) = &applied.certificate {
                let input = Input::RunMirrored { run: borrow_commits(applied), certificate };
                driver.handle_input(self, input, now);
            }
        }
    }

    /// Writes the buffered runs without waiting for the end of the tick.
    pub fn flush_relayed_runs(self: &Arc<Self>) {
        if !self.is_relaying() {
            return;
        }
        let mut driver = self.outbound.driver.lock();
        if driver.publisher.has_buffered_runs() {
            driver.handle_input(self, Input::Flush, Instant::now());
            self.transport.ticker().flush_sessions();
        }
    }

    fn is_relaying(&self) -> bool {
        self.outbound.is_relaying.load(Ordering::Acquire)
    }
}
