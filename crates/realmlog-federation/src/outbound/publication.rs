//! Passes governed commits to the publisher, and selects the time and thread of each publication.
//!
//! A paced node publishes at the end of a tick, so that runs share its socket writes and no task is
//! woken. A task publishes on an idle node, after a late commit, and if the publication is large.

use std::sync::Arc;
use std::time::Instant;

use futures::future::OptionFuture;
use realmlog_engine::publisher::{CommitRun, Input, MIN_STANDBY_RUN_EVENTS, count_events};
use realmlog_ledger::{AppliedBatch, AppliedRun};
use tokio::time::sleep_until;

use super::driver::Driver;
use crate::context::Context;

/// Events times receivers. More take over 1 ms to encode, and are published on another thread.
const MAX_INLINE_DELIVERIES: usize = 512;

pub(super) struct GovernedBatch {
    batch: Arc<AppliedBatch>,
    /// Whether this node was the gateway when it applied `batch`.
    is_gateway: bool,
}

pub(super) fn borrow_commits(run: &AppliedRun) -> CommitRun<'_> {
    CommitRun { head: &run.head, commits: &run.commits }
}

impl Context {
    /// The governed ledger's listener. The station's state is locked, so it cannot sign.
    pub fn handle_governed_batch(self: &Arc<Self>, batch: &Arc<AppliedBatch>) {
        self.update_topology(batch);
        let (is_gateway, ticker) = (self.is_gateway(), self.transport.ticker());
        if is_gateway
            || batch.runs.iter().any(|run| count_events(&run.commits) >= MIN_STANDBY_RUN_EVENTS)
        {
            let batch = GovernedBatch { batch: batch.clone(), is_gateway };
            self.outbound.governed_batches.lock().push(batch);
            if !ticker.is_in_paced_tick() {
                self.outbound.wakeup.notify_one();
            }
        }
    }

    pub fn start_publisher(self: &Arc<Self>) {
        let weak_context = Arc::downgrade(self);
        self.transport.ticker().set_end_hook(move || {
            let Some(context) = weak_context.upgrade() else { return };
            let driver = context.outbound.driver.try_lock();
            if !driver.is_some_and(|mut driver| context.publish(&mut driver, MAX_INLINE_DELIVERIES))
            {
                context.outbound.wakeup.notify_one();
            }
        });
        self.register_offload_handler();
        self.spawn_task(self.clone().run_publisher());
    }

    async fn run_publisher(self: Arc<Self>) {
        let (outbound, ticker) = (&self.outbound, self.transport.ticker());
        loop {
            let timeout = outbound.driver.lock().publisher.poll_timeout();
            tokio::select! {
                biased;
                Some(()) = OptionFuture::from(timeout.map(|time| sleep_until(time.into()))) => {
                    self.send_publisher_input(Input::Timeout);
                    continue;
                }
                () = outbound.wakeup.notified() => {}
            }
            if !self.publish(&mut outbound.driver.lock(), MAX_INLINE_DELIVERIES) {
                let context = self.clone();
                let publish =
                    move || context.publish(&mut context.outbound.driver.lock(), usize::MAX);
                let _ = tokio::task::spawn_blocking(publish).await;
            }
            ticker.flush_late_output();
        }
    }

    /// Publishes what is due. Returns false instead if that exceeds `max_delivery_count`.
    fn publish(self: &Arc<Self>, driver: &mut Driver, max_delivery_count: usize) -> bool {
        let (tick_interval, now) = (self.transport.ticker().get_interval(), Instant::now());
        self.submit_governed_batches(driver, now);
        let is_within_limit =
            driver.publisher.count_due_deliveries(tick_interval, now) <= max_delivery_count;
        if is_within_limit {
            driver.handle_input(self, Input::Publish { tick_interval }, now);
        }
        is_within_limit
    }

    fn submit_governed_batches(self: &Arc<Self>, driver: &mut Driver, now: Instant) {
        let batches = std::mem::take(&mut *self.outbound.governed_batches.lock());
        if batches.is_empty() {
            return;
        }
        self.refresh_topology();
        // Another station still certifies and publishes these.
        let incoming_copies = self.ledgers.governed.list_incoming_copies();
        for GovernedBatch { batch, is_gateway } in batches {
            for applied in &batch.runs {
                let (run, has_membership_change) =
                    (borrow_commits(applied), applied.membership_changed);
                if !is_gateway {
                    driver.handle_input(self, Input::RunReplicated(run), now);
                } else if !incoming_copies.contains(&run.head.realm) {
                    driver.handle_input(
                        self,
                        Input::RunGoverned { run, has_membership_change },
                        now,
                    );
                }
            }
            if is_gateway {
                driver.handle_input(self, Input::CursorAdvanced(batch.change_cursor), now);
            }
        }
    }
}
