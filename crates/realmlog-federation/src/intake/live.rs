//! Verifies and applies pushed runs of many peers in one batch, and sets aside those that would
//! delay it: runs that lack evidence, and runs from senders of bad signatures.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::RealmId;
use realmlog_transport::Link;

use super::Delivery;
use super::verify::VerifyFailure;
use crate::cache::GenerationalCache;
use crate::context::Context;
use crate::error::Result;
use crate::wire::EvidenceRequest;
use crate::workers::run_by_size;

/// Runs beyond these bounds are dropped and fetched later.
const MAX_WAITING_BYTES: usize = 64 << 20;
const MAX_WAITING_BYTES_PER_PEER: usize = 16 << 20;
/// How long a peer's runs are verified at low priority after its last bad one.
const ISOLATION_DURATION: Duration = Duration::from_secs(10);
/// A realm counts as relayed for this long after a run from a relay. It covers an election.
const RELAYED_DURATION: Duration = Duration::from_secs(10);
const RELAYED_REALM_CAPACITY: usize = 1_024;

/// Memory in use, in total and per peer.
#[derive(Default)]
struct ByteBudget {
    total: usize,
    by_link: HashMap<Link, usize>,
}

impl ByteBudget {
    fn try_reserve(&mut self, link: Link, byte_count: usize) -> bool {
        let used = self.by_link.entry(link).or_default();
        let has_room = *used < MAX_WAITING_BYTES_PER_PEER && self.total < MAX_WAITING_BYTES;
        if has_room {
            *used += byte_count;
            self.total += byte_count;
        }
        has_room
    }

    fn release(&mut self, link: Link, byte_count: usize) {
        *self.by_link.entry(link).or_default() -= byte_count;
        self.total -= byte_count;
    }
}

/// The runs of one realm that wait for evidence.
struct WaitingRuns {
    count: usize,
    /// The first commit of any run since `count` was 0.
    first_number: u64,
}

#[derive(Default)]
pub(crate) struct LiveRuns {
    waiting: Mutex<(HashMap<RealmId, WaitingRuns>, ByteBudget)>,
    /// Peers that have sent a bad run, and until when each is verified in a batch of its own.
    isolated_links: Mutex<HashMap<Link, Instant>>,
    /// When an organization other than its certifier last pushed a run of each realm.
    relayed_at: Mutex<GenerationalCache<RealmId, Instant, RELAYED_REALM_CAPACITY>>,
}

impl LiveRuns {
    /// Returns whether the runs of `realm` have recently arrived through a relay.
    pub fn is_relayed(&self, realm: &RealmId) -> bool {
        self.relayed_at.lock().get(realm).is_some_and(|time| time.elapsed() < RELAYED_DURATION)
    }

    pub fn is_waiting_for_evidence(&self, realm: &RealmId) -> bool {
        self.get_first_waiting_number(realm).is_some()
    }

    /// Returns a commit of `realm` before which no run waits for evidence, if any run does.
    pub fn get_first_waiting_number(&self, realm: &RealmId) -> Option<u64> {
        self.waiting.lock().0.get(realm).map(|runs| runs.first_number)
    }

    /// Returns whether `link` was not isolated before.
    pub(super) fn isolate_link(&self, link: Link, now: Instant) -> bool {
        self.isolated_links.lock().insert(link, now + ISOLATION_DURATION).is_none()
    }

    fn list_isolated_links(&self, now: Instant) -> Vec<Link> {
        let mut links = self.isolated_links.lock();
        links.retain(|_, end_time| now < *end_time);
        links.keys().copied().collect()
    }
}

impl Context {
    pub(super) fn process_live_batch(self: &Arc<Self>, mut deliveries: Vec<Delivery>) {
        for link in self.live_runs.list_isolated_links(Instant::now()) {
            let group: Vec<_> =
                deliveries.extract_if(.., |delivery| delivery.origin.link == link).collect();
            if !group.is_empty() {
                self.process_isolated_group(link, group);
            }
        }
        if !deliveries.is_empty() {
            self.process_live_group(deliveries);
        }
    }

    /// Bad signatures are slow to find, so these runs are verified at the priority of history.
    fn process_isolated_group(self: &Arc<Self>, link: Link, deliveries: Vec<Delivery>) {
        let byte_count = deliveries.iter().map(Delivery::estimate_bytes).sum();
        if !self.live_runs.waiting.lock().1.try_reserve(link, byte_count) {
            for delivery in deliveries {
                self.record_claim(delivery.get_realm(), link, delivery.get_last_number());
            }
            return;
        }
        let (context, worker_context) = (self.clone(), self.clone());
        self.spawn_task(async move {
            context
                .workers
                .run_job(true, move || worker_context.process_live_group(deliveries))
                .await;
            context.live_runs.waiting.lock().1.release(link, byte_count);
            context.request_forwarding();
        });
    }

    fn process_live_group(self: &Arc<Self>, deliveries: Vec<Delivery>) {
        let policy = self.select_signature_policy(deliveries[0].origin);
        let describe = |delivery: &Delivery| {
            (delivery.get_realm(), delivery.origin.link, delivery.get_last_number())
        };
        let claims: Vec<_> = deliveries.iter().map(describe).collect();
        let mut verified = Vec::with_capacity(claims.len());
        for (result, (realm, link, last_number)) in
            self.verify_deliveries(deliveries, policy).into_iter().zip(claims)
        {
            match result {
                Ok(delivery) => {
                    if delivery.run.original.is_some() {
                        self.live_runs.isolate_link(link, Instant::now());
                    } else if link != Link::Organization(delivery.run.certifier.organization) {
                        self.live_runs.relayed_at.lock().insert(realm, Instant::now());
                    }
                    verified.push(delivery);
                }
                Err(VerifyFailure::MissingEvidence(delivery, requests)) => {
                    self.wait_for_evidence(*delivery, requests)
                }
                Err(VerifyFailure::Uncertified(rejection)) => {
                    if self.live_runs.isolate_link(link, Instant::now()) {
                        tracing::warn!(?link, %realm, %rejection, "a peer sent an uncertified run");
                    }
                    self.record_claim(realm, link, last_number);
                }
            }
        }
        self.submit_deliveries(verified);
    }

    async fn apply_with_evidence(
        self: &Arc<Self>,
        mut delivery: Delivery,
        requests: Vec<EvidenceRequest>,
    ) -> Result<()> {
        let _pin = self.pin_run_evidence(&delivery);
        self.resolve_run_evidence(&mut delivery, requests, &[]).await?;
        let (verified, context) = (self.verify_with_evidence(delivery, &[]).await?, self.clone());
        let is_large = verified.bodies.len() > super::MAX_INLINE_ENTRIES;
        run_by_size(is_large, move || context.submit_deliveries(vec![verified])).await;
        Ok(())
    }

    /// Finishes the intake of `delivery` in a task of its own, so that only its realm waits.
    fn wait_for_evidence(self: &Arc<Self>, delivery: Delivery, requests: Vec<EvidenceRequest>) {
        let (realm, link) = (delivery.get_realm(), delivery.origin.link);
        let (last_number, byte_count) = (delivery.get_last_number(), delivery.estimate_bytes());
        let mut waiting = self.live_runs.waiting.lock();
        if waiting.1.try_reserve(link, byte_count) {
            let first_number = delivery.run.certified.run.first_number;
            let runs = waiting.0.entry(realm).or_insert(WaitingRuns { count: 0, first_number });
            (runs.count, runs.first_number) = (runs.count + 1, runs.first_number.min(first_number));
            let context = self.clone();
            self.spawn_task(async move {
                if let Err(error) = context.apply_with_evidence(delivery, requests).await {
                    tracing::debug!(%realm, %error, "cannot verify a pushed run");
                }
                context.request_forwarding();
                let (realms, budget) = &mut *context.live_runs.waiting.lock();
                budget.release(link, byte_count);
                if let Some(runs @ WaitingRuns { count: 2.., .. }) = realms.remove(&realm) {
                    realms.insert(realm, WaitingRuns { count: runs.count - 1, ..runs });
                } else {
                    context.catch_up.request_observation(&realm);
                }
            });
        }
        drop(waiting);
        self.record_claim(realm, link, last_number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn isolation_ends_after_the_last_bad_run() {
        let (live_runs, link, start) = (LiveRuns::default(), Link::Sibling(1), Instant::now());
        assert!(live_runs.isolate_link(link, start));
        assert!(!live_runs.isolate_link(link, start + ISOLATION_DURATION / 2));
        assert_eq!(live_runs.list_isolated_links(start + ISOLATION_DURATION), [link]);
        assert_eq!(live_runs.list_isolated_links(start + 2 * ISOLATION_DURATION), []);
    }
}
