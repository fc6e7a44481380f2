//! Collects concurrent submissions into one request per realm, without a timer.
//!
//! Realms are kept apart because a response waits for its slowest station.

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::{Outcome, RealmId, Submission, reject};
use tokio::sync::oneshot;

use crate::Connection;

#[derive(Default)]
pub(super) struct Batcher {
    queues: Mutex<HashMap<RealmId, Queue>>,
}

#[derive(Default)]
struct Queue {
    submissions: Vec<Submission>,
    senders: Vec<oneshot::Sender<Outcome>>,
}

impl Connection {
    /// Like [`Self::submit`], in one request with the submissions of other runnable tasks.
    pub(crate) async fn submit_batched(&self, submission: Submission) -> Outcome {
        let outcome = self.enqueue_submission(submission).await;
        outcome
            .unwrap_or_else(|_| Outcome::Unknown(reject!(Internal, "the runtime is shutting down")))
    }

    fn enqueue_submission(&self, submission: Submission) -> oneshot::Receiver<Outcome> {
        let (realm, (sender, receiver)) = (submission.event.realm, oneshot::channel());
        let mut queues = self.0.batcher.queues.lock();
        let queue = queues.entry(realm).or_insert_with(|| {
            tokio::spawn(self.clone().flush_queue(realm));
            Queue::default()
        });
        queue.submissions.push(submission);
        queue.senders.push(sender);
        receiver
    }

    async fn flush_queue(self, realm: RealmId) {
        tokio::task::yield_now().await;
        let queue = self.0.batcher.queues.lock().remove(&realm).unwrap_or_default();
        for (outcome, sender) in
            self.submit(&queue.submissions).await.into_iter().zip(queue.senders)
        {
            // The caller may have been cancelled.
            let _ = sender.send(outcome);
        }
    }
}
