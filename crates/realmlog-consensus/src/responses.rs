//! Routes responses to the tasks that wait for them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::message::{Response, generate_request_id};

/// Further unread responses to one request id are dropped, like lost messages.
const MAX_QUEUED_RESPONSES: usize = 256;

pub(crate) struct ResponseRouter {
    next_request_id: AtomicU64,
    senders: Mutex<HashMap<u64, mpsc::Sender<Response>>>,
}

/// Receives the responses that carry `request_id`, until it is dropped.
pub(crate) struct ResponseQueue {
    router: Arc<ResponseRouter>,
    pub request_id: u64,
    pub receiver: mpsc::Receiver<Response>,
}

impl ResponseRouter {
    pub fn new() -> Arc<Self> {
        let next_request_id = AtomicU64::new(generate_request_id());
        Arc::new(Self { next_request_id, senders: Mutex::default() })
    }

    pub fn open_queue(self: &Arc<Self>) -> ResponseQueue {
        let request_id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_RESPONSES);
        self.senders.lock().insert(request_id, sender);
        ResponseQueue { router: Arc::clone(self), request_id, receiver }
    }

    pub fn deliver_response(&self, request_id: u64, response: Response) {
        if let Some(sender) = self.senders.lock().get(&request_id) {
            let _ = sender.try_send(response);
        }
    }
}

impl ResponseQueue {
    pub async fn receive_within(&mut self, timeout: Duration) -> Option<Response> {
        tokio::time::timeout(timeout, self.receiver.recv()).await.ok().flatten()
    }
}

impl Drop for ResponseQueue {
    fn drop(&mut self) {
        self.router.senders.lock().remove(&self.request_id);
    }
}
