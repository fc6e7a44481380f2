//! Pools the runs that all peers pushed during one flush tick into one batch.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use realmlog_protocol::RealmId;
use realmlog_transport::Link;
use tokio::sync::Notify;

use super::verify::VerifyFailure;
use super::{Delivery, run_by_size};
use crate::context::Context;
use crate::wire::RunWithBodies;

/// Runs beyond these bounds are dropped and fetched later.
const MAX_QUEUED_BYTES: usize = 64 << 20;
const MAX_QUEUED_BYTES_PER_PEER: usize = 16 << 20;
/// A run that starts further beyond the head is not worth keeping until the gap is filled.
const MAX_COMMITS_AHEAD: u64 = 8_192;

/// Memory in use, in total and per peer.
#[derive(Default)]
struct ByteBudget {
    total: usize,
    by_link: HashMap<Link, usize>,
}

impl ByteBudget {
    fn try_reserve(&mut self, link: Link, byte_count: usize) -> bool {
        let used = self.by_link.entry(link).or_default();
        let has_room = *used < MAX_QUEUED_BYTES_PER_PEER && self.total < MAX_QUEUED_BYTES;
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

#[derive(Default)]
pub(crate) struct LiveQueue {
    queued: Mutex<(Vec<Delivery>, ByteBudget)>,
    tick: Notify,
    /// The number of runs per realm that wait for evidence.
    waiting: Mutex<(HashMap<RealmId, usize>, ByteBudget)>,
    /// Peers that have sent a bad signature. Each is verified in a batch of its own.
    isolated_links: Mutex<HashSet<Link>>,
}

impl LiveQueue {
    pub fn handle_flush_tick(&self) {
        if !self.queued.lock().0.is_empty() {
            self.tick.notify_one();
        }
    }

    pub fn is_waiting_for_evidence(&self, realm: &RealmId) -> bool {
        self.waiting.lock().0.contains_key(realm)
    }
}

impl Context {
    pub fn receive_runs(self: &Arc<Self>, link: Link, runs: Vec<RunWithBodies>) {
        for run in runs {
            let delivery = Delivery::new(link.into(), run);
            let (realm, first_number) =
                (delivery.get_realm(), delivery.run.certified.run.first_number);
            if !self.is_accepting_commits(&realm, delivery.origin) {
                continue;
            }
            let is_near_head = first_number <= self.get_next_number(&realm) + MAX_COMMITS_AHEAD;
            let mut queued = self.live_queue.queued.lock();
            if is_near_head && queued.1.try_reserve(link, delivery.estimate_bytes()) {
                queued.0.push(delivery);
            } else {
                drop(queued);
                self.record_claim(realm, link, delivery.get_last_number());
            }
        }
        match link {
            // The gateway has already pooled these.
            Link::Sibling(_) => self.live_queue.tick.notify_one(),
            _ => self.transport.request_flush(),
        }
    }

    pub async fn run_live_intake(self: Arc<Self>) {
        loop {
            self.live_queue.tick.notified().await;
            let (deliveries, _) = std::mem::take(&mut *self.live_queue.queued.lock());
            let entry_count = deliveries.iter().map(|delivery| delivery.run.count_entries()).sum();
            let context = self.clone();
            run_by_size(entry_count, move || context.process_live_batch(deliveries)).await;
        }
    }

    fn process_live_batch(self: &Arc<Self>, deliveries: Vec<Delivery>) {
        let mut groups = HashMap::<Option<Link>, Vec<Delivery>>::default();
        let isolated_links = self.live_queue.isolated_links.lock();
        for delivery in deliveries {
            let link = delivery.origin.link;
            let is_separate = matches!(link, Link::Sibling(_)) || isolated_links.contains(&link);
            groups.entry(is_separate.then_some(link)).or_default().push(delivery);
        }
        drop(isolated_links);
        for (link, group) in groups {
            match link {
                Some(link @ Link::Organization(_)) => self.process_isolated_group(link, group),
                _ => self.process_live_group(group),
            }
        }
    }

    /// Bad signatures are slow to find, so these runs are verified at the priority of history.
    fn process_isolated_group(self: &Arc<Self>, link: Link, deliveries: Vec<Delivery>) {
        let byte_count = deliveries.iter().map(Delivery::estimate_bytes).sum();
        if !self.live_queue.waiting.lock().1.try_reserve(link, byte_count) {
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
            context.live_queue.waiting.lock().1.release(link, byte_count);
        });
    }

    /// All `deliveries` come from one sibling, or none does.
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
                        self.live_queue.isolated_links.lock().insert(link);
                    }
                    verified.push(delivery);
                }
                Err(VerifyFailure::MissingEvidence(delivery, _)) => {
                    self.wait_for_evidence(*delivery)
                }
                Err(VerifyFailure::Uncertified(rejection)) => {
                    if self.live_queue.isolated_links.lock().insert(link) {
                        tracing::warn!(?link, %realm, %rejection, "a peer sent an uncertified run");
                    }
                    self.record_claim(realm, link, last_number);
                }
            }
        }
        self.submit_deliveries(verified);
        self.flush_sibling_outbox();
    }

    /// Finishes the intake of `delivery` in a task of its own, so that only its realm waits.
    fn wait_for_evidence(self: &Arc<Self>, delivery: Delivery) {
        let (realm, link) = (delivery.get_realm(), delivery.origin.link);
        let (last_number, byte_count) = (delivery.get_last_number(), delivery.estimate_bytes());
        let mut waiting = self.live_queue.waiting.lock();
        if waiting.1.try_reserve(link, byte_count) {
            *waiting.0.entry(realm).or_default() += 1;
            let context = self.clone();
            self.spawn_task(async move {
                match context.verify_with_evidence(delivery, &[]).await {
                    Ok(verified) => context.submit_deliveries(vec![verified]),
                    Err(error) => tracing::debug!(%realm, %error, "cannot verify a pushed run"),
                }
                context.transport.request_flush();
                let (counts, budget) = &mut *context.live_queue.waiting.lock();
                budget.release(link, byte_count);
                if let Some(count @ 2..) = counts.remove(&realm) {
                    counts.insert(realm, count - 1);
                }
            });
        }
        drop(waiting);
        self.record_claim(realm, link, last_number);
    }
}
