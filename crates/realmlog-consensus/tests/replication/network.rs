//! An in-process network with one-way blocks, loss, delay, reordering and limited bandwidth.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::StdRng;
use realmlog_consensus::{MessageClass, Network, NodeIndex};
use tokio::sync::mpsc::UnboundedSender;
use tokio::time::{Instant, sleep_until};

#[derive(Default)]
pub struct Links {
    pub inboxes: BTreeMap<NodeIndex, UnboundedSender<(NodeIndex, Bytes)>>,
    /// Pairs of sender and receiver.
    pub blocked: BTreeSet<(NodeIndex, NodeIndex)>,
    /// Whether a sender sees a blocked link as a closed connection.
    pub is_blocking_visible: bool,
    /// Whether messages with entries are lost.
    pub drops_entries: bool,
    /// Pairs of sender and receiver whose next message is lost.
    pub single_losses: BTreeSet<(NodeIndex, NodeIndex)>,
    /// While set, the delay of every message.
    pub latency: Option<Duration>,
    /// While set, how many more messages of snapshot transfers are delivered.
    pub snapshot_message_limit: Option<usize>,
    /// While set, one message in 50 is lost and one in 10 is delayed.
    pub fault_generator: Option<StdRng>,
    /// While set, the bandwidth of each link for entries and snapshots.
    pub bytes_per_second: Option<u64>,
    /// While set, only the links to this node have that limit.
    pub limited_target: Option<NodeIndex>,
    /// The bytes that were sent under that limit.
    pub limited_bytes: usize,
    /// When each link will have delivered those bytes.
    pub idle_times: BTreeMap<(NodeIndex, NodeIndex), Instant>,
}

pub struct Endpoint {
    pub node_index: NodeIndex,
    pub links: Arc<Mutex<Links>>,
}

impl Network for Endpoint {
    fn send_message(&self, target: NodeIndex, class: MessageClass, message: Bytes) -> bool {
        let mut links = self.links.lock();
        let Some(inbox) = links.inboxes.get(&target).cloned() else { return false };
        if !links.inboxes.contains_key(&self.node_index)
            || (links.drops_entries && class == MessageClass::Log)
            || links.blocked.contains(&(self.node_index, target))
            || links.single_losses.remove(&(self.node_index, target))
        {
            return true;
        }
        match &mut links.snapshot_message_limit {
            Some(0) if class == MessageClass::Snapshot => return true,
            Some(limit) if class == MessageClass::Snapshot => *limit -= 1,
            _ => {}
        }
        let delivery = (self.node_index, message);
        let is_limited =
            class != MessageClass::Control && links.limited_target.is_none_or(|it| it == target);
        if let Some(rate) = links.bytes_per_second.filter(|_| is_limited) {
            let (now, byte_count) = (Instant::now(), delivery.1.len());
            links.limited_bytes += byte_count;
            let idle_time = links.idle_times.entry((self.node_index, target)).or_insert(now);
            *idle_time =
                now.max(*idle_time) + Duration::from_secs_f64(byte_count as f64 / rate as f64);
            let arrival = sleep_until(*idle_time);
            tokio::spawn(async move {
                arrival.await;
                inbox.send(delivery)
            });
            return true;
        }
        let fault =
            links.fault_generator.as_mut().map(|generator| generator.random_range(0..500u64));
        let delay = match fault {
            Some(delay_ms @ 0..50) => Some(Duration::from_millis(delay_ms)),
            Some(50..60) => return true,
            _ => links.latency,
        };
        match delay {
            Some(delay) => drop(tokio::spawn(async move {
                tokio::time::sleep(delay).await;
                inbox.send(delivery)
            })),
            None => _ = inbox.send(delivery),
        }
        true
    }

    fn confirm_delivery(&self, target: NodeIndex, _: MessageClass) -> BoxFuture<'static, bool> {
        let idle_time = self.links.lock().idle_times.get(&(self.node_index, target)).copied();
        Box::pin(async move {
            let Some(idle_time) = idle_time else { return false };
            sleep_until(idle_time).await;
            true
        })
    }

    fn is_connected(&self, target: NodeIndex) -> bool {
        let links = self.links.lock();
        links.inboxes.contains_key(&target)
            && !(links.is_blocking_visible && links.blocked.contains(&(self.node_index, target)))
    }

    fn is_at_published_address(&self, _sibling: NodeIndex) -> bool {
        true
    }

    fn list_siblings(&self) -> Vec<NodeIndex> {
        self.links
            .lock()
            .inboxes
            .keys()
            .copied()
            .filter(|index| *index != self.node_index)
            .collect()
    }
}
