//! Tells the governed ledger whether it may still lack the redaction of an erased body.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;

use crate::node::Node;

#[derive(Default)]
struct Barriers {
    /// The start of the last one that has passed.
    last_start: Option<Instant>,
    is_running: bool,
}

pub(crate) fn register_catch_up_check(node: &Arc<Node>) {
    let (weak_node, runtime) = (Arc::downgrade(node), tokio::runtime::Handle::current());
    let shared_barriers = Arc::<Mutex<Barriers>>::default();
    node.ledgers.governed.set_catch_up_check(Arc::new(move |time| {
        let Some(node) = weak_node.upgrade() else { return false };
        let mut barriers = shared_barriers.lock();
        if node.is_leader() || barriers.last_start >= Some(time) {
            return true;
        }
        if !std::mem::replace(&mut barriers.is_running, true) {
            let shared_barriers = shared_barriers.clone();
            runtime.spawn(async move {
                let start = Instant::now();
                let has_passed = node.consensus.wait_for_read_barrier().await.is_ok();
                let mut barriers = shared_barriers.lock();
                barriers.last_start = has_passed.then_some(start).or(barriers.last_start);
                barriers.is_running = false;
            });
        }
        false
    }));
}
