//! Collects concurrent submissions into one request per realm, without a timer.
//!
//! Realms are kept apart because a response waits for its slowest station.

use std::collections::VecDeque;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::{OrganizationId, Outcome, RealmId, Submission, reject};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::flow::measure_cost;
use super::submit::{Order, measure_chunk};
use crate::Connection;

/// Further submissions of a realm wait, and so form larger batches.
const MAX_CONCURRENT_BATCHES: usize = 64;

type QueueKey = (RealmId, OrganizationId);

#[derive(Default)]
pub(super) struct Batcher {
    queues: Mutex<HashMap<QueueKey, Queue>>,
}

#[derive(Default)]
struct Queue {
    items: VecDeque<(Submission, oneshot::Sender<Outcome>, Instant)>,
    task_count: usize,
    /// A task has been started that has not yet taken a batch.
    has_new_task: bool,
}

impl Connection {
    /// Like [`Self::submit`], in one request with the submissions of other runnable tasks.
    pub(crate) async fn submit_batched(
        &self,
        station: OrganizationId,
        submission: Submission,
    ) -> Outcome {
        let (key, (sender, receiver)) = ((submission.event.realm, station), oneshot::channel());
        self.enqueue_submissions(key, [(submission, sender)]);
        receiver.await.unwrap_or_else(|_| build_shutdown_outcome())
    }

    /// Like [`Self::submit_batched`], for the operations of one transaction.
    pub(crate) async fn submit_batched_transaction(
        &self,
        station: OrganizationId,
        submissions: &[Submission],
    ) -> Vec<Outcome> {
        let (senders, receivers): (Vec<_>, Vec<_>) =
            submissions.iter().map(|_| oneshot::channel()).unzip();
        let key = (submissions[0].event.realm, station);
        self.enqueue_submissions(key, submissions.iter().cloned().zip(senders));
        let mut outcomes = Vec::with_capacity(receivers.len());
        for receiver in receivers {
            outcomes.push(receiver.await.unwrap_or_else(|_| build_shutdown_outcome()));
        }
        outcomes
    }

    fn enqueue_submissions(
        &self,
        key: QueueKey,
        items: impl IntoIterator<Item = (Submission, oneshot::Sender<Outcome>)>,
    ) {
        let (mut queues, now) = (self.0.batcher.queues.lock(), Instant::now());
        let queue = queues.entry(key).or_default();
        queue.items.extend(items.into_iter().map(|(submission, sender)| (submission, sender, now)));
        self.start_task_if_needed(key, queue);
    }

    fn start_task_if_needed(&self, key: QueueKey, queue: &mut Queue) {
        if !queue.items.is_empty()
            && !queue.has_new_task
            && queue.task_count < MAX_CONCURRENT_BATCHES
        {
            (queue.task_count, queue.has_new_task) = (queue.task_count + 1, true);
            tokio::spawn(self.clone().submit_next_batch(key));
        }
    }

    async fn submit_next_batch(self, key @ (_, station): QueueKey) {
        tokio::task::yield_now().await;
        let max_bytes = self.get_flow(Some(station)).window.get_batch_bytes();
        let items = self.update_queue(key, |queue| {
            let costs = queue.items.iter().map(|(submission, ..)| measure_cost(submission));
            let (mut item_count, _) = measure_chunk(costs, max_bytes);
            let later_items = queue.items.range(item_count..);
            item_count +=
                later_items.take_while(|item| item.0.event.continues_transaction()).count();
            queue.has_new_task = false;
            // A caller that has been cancelled no longer counts in the backlog.
            Vec::from_iter(
                queue.items.drain(..item_count).filter(|(_, sender, _)| !sender.is_closed()),
            )
        });
        let queue_time = items.last().map_or_else(Instant::now, |(.., time)| *time);
        let (submissions, senders): (Vec<_>, Vec<_>) =
            items.into_iter().map(|(submission, sender, _)| (submission, sender)).unzip();
        let outcomes =
            self.submit_to_station(Some(station), &submissions, Order::Any, queue_time).await;
        for (outcome, sender) in outcomes.into_iter().zip(senders) {
            let _ = sender.send(outcome);
        }
        self.update_queue(key, |queue| queue.task_count -= 1);
    }

    fn update_queue<T>(&self, key: QueueKey, update: impl FnOnce(&mut Queue) -> T) -> T {
        let mut queues = self.0.batcher.queues.lock();
        let queue = queues.get_mut(&key).expect("a queue exists while it has a task");
        let result = update(queue);
        self.start_task_if_needed(key, queue);
        if queue.task_count == 0 {
            queues.remove(&key);
        }
        result
    }
}

fn build_shutdown_outcome() -> Outcome {
    Outcome::Unknown(reject!(Internal, "the runtime is shutting down"))
}
