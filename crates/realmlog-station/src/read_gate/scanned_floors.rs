//! The floors of heads that a node has read without storing their commits, for lack of room.
//!
//! The node cannot return those commits to a recovering station, which may therefore lose them. Such a
//! floor falls to the head that the station reports, once this node has read that head and found no
//! transfer in it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use realmlog_protocol::{RealmId, Rejection, reject};

use crate::Station;
use crate::node::Node;

const REQUEST_INTERVAL: Duration = Duration::from_secs(1);

impl Station {
    /// Fails if this node has read a commit of `realm` after commit `number`, and not stored it.
    pub fn check_scanned_floor(&self, realm: &RealmId, number: u64) -> Result<(), Rejection> {
        let gate = &self.node.read_gate;
        let floor = gate.state.read().floors.get_scanned_count(realm);
        if number + 1 >= floor || self.node.is_governed_by_own_station(realm) {
            return Ok(());
        }
        gate.unreached_scanned_floors.lock().insert(*realm);
        gate.scanned_floor_unreached.notify_one();
        Err(reject!(
            ReplicaBehind,
            "this node has read commit {} of realm {realm} without room to store it, and must read it from the station again",
            floor - 1
        ))
    }

    /// Keeps every state of `realm` before commit `number` from being served. Does not wait for the sync.
    pub fn record_missed_commit(&self, realm: RealmId, number: u64) {
        let gate = &self.node.read_gate;
        gate.state.write().floors.raise_scanned_floor(realm, number + 1);
        gate.sync_requested.notify_one();
    }

    /// Like [`Self::record_served`], for the head at commit `number`, which this node has not stored.
    pub async fn record_scanned_head(&self, realm: RealmId, number: u64) -> Result<(), Rejection> {
        let state = &self.node.read_gate.state;
        let sync_number = state.write().floors.raise_scanned_floor(realm, number + 1);
        self.node.wait_for_floor_sync(sync_number).await
    }
}

/// Asks the stations for the heads of the realms whose scanned floor has refused a read.
pub(super) async fn follow_scanned_floors(node: Arc<Node>) {
    loop {
        node.read_gate.scanned_floor_unreached.notified().await;
        let realms = std::mem::take(&mut *node.read_gate.unreached_scanned_floors.lock());
        join_all(realms.into_iter().map(|realm| lower_scanned_floor(&node, realm))).await;
        tokio::time::sleep(REQUEST_INTERVAL).await;
    }
}

async fn lower_scanned_floor(node: &Arc<Node>, realm: RealmId) -> Option<()> {
    let gate = &node.read_gate;
    let floor = gate.state.read().floors.get_scanned_count(&realm);
    let scanned_head = node.peers.get()?.find_scanned_head(&realm);
    let head = scanned_head.or_else(|| node.ledgers.get_head(&realm))?;
    let heads = node.fetch_station_heads(head.station).await.ok()?;
    let (_, commit_count) = heads.commit_counts.iter().find(|(id, _)| *id == realm)?;
    let floors = &mut gate.state.write().floors;
    // An unread commit can be a transfer, and a head that was read during the call can be newer.
    if *commit_count < floor
        && *commit_count <= head.number + 1
        && floors.get_scanned_count(&realm) == floor
    {
        floors.replace_scanned_floor(realm, *commit_count);
        gate.sync_requested.notify_one();
    }
    Some(())
}
