//! An in-process network with one-way blocks, loss, delay and reordering.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::StdRng;
use realmlog_consensus::{MessageClass, Network, NodeIndex};
use tokio::sync::mpsc::UnboundedSender;

#[derive(Default)]
pub struct Links {
    pub inboxes: BTreeMap<NodeIndex, UnboundedSender<(NodeIndex, Bytes)>>,
    /// Pairs of sender and receiver.
    pub blocked: BTreeSet<(NodeIndex, NodeIndex)>,
    /// Whether a sender sees a blocked link as a closed connection.
    pub is_blocking_visible: bool,
    /// While set, how many more messages of snapshot transfers are delivered.
    pub snapshot_message_limit: Option<usize>,
    /// While set, one message in 50 is lost and one in 10 is delayed.
    pub fault_generator: Option<StdRng>,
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
            || links.blocked.contains(&(self.node_index, target))
        {
            return true;
        }
        match &mut links.snapshot_message_limit {
            Some(0) if class == MessageClass::Snapshot => return true,
            Some(limit) if class == MessageClass::Snapshot => *limit -= 1,
            _ => {}
        }
        let delivery = (self.node_index, message);
        match links.fault_generator.as_mut().map(|generator| generator.random_range(0..500u64)) {
            Some(delay_ms @ 0..50) => {
                tokio::spawn(async move {
                    tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                    inbox.send(delivery)
                });
            }
            Some(50..60) => {}
            _ => _ = inbox.send(delivery),
        }
        true
    }

    fn is_connected(&self, target: NodeIndex) -> bool {
        let links = self.links.lock();
        links.inboxes.contains_key(&target)
            && !(links.is_blocking_visible && links.blocked.contains(&(self.node_index, target)))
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
