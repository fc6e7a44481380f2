//! Content that is in flight when a station fills its disk budget.

use std::time::Duration;

use bytes::Bytes;
use realmlog_consensus::{ConsensusError, NodeIndex, Priority};

use crate::station::Station;

const BUDGET_BYTES: u64 = 32 << 20;
const CONTENT_BYTES: usize = 400_000;

fn set_usage(station: &Station, index: NodeIndex, percent: u64) {
    let budget = station.get_node(index).disk.get_budget().clone();
    // A node whose first measurement is above the limit has no limit for log entries.
    for used_bytes in [0, BUDGET_BYTES * percent / 100] {
        budget.update_usage(Some(BUDGET_BYTES), || Ok((used_bytes, u64::MAX))).unwrap();
    }
}

async fn commit_erasure(station: &Station) {
    let propose = async || {
        let leader = station.get_node(station.wait_for_leader().await);
        leader.propose("erasure", Priority::Erasure).await.ok()
    };
    station.wait_for("the erasure", propose).await;
}

#[tokio::test]
async fn leader_counts_proposals_before_it_has_written_them() {
    let station = Station::start(1).await;
    station.commit_payload("first").await;
    set_usage(&station, 0, 85);
    let proposer = station.get_node(0).proposer;

    // The driver runs on this thread, so it submits none of them meanwhile.
    let propose =
        |_| proposer.propose(vec![1; CONTENT_BYTES].into(), Priority::Normal, Bytes::new());
    let mut accepted_count = 0;
    for pending in Vec::from_iter((0..20).map(propose)) {
        match pending.await {
            Ok(_) => accepted_count += 1,
            Err(error) => assert_eq!(error, ConsensusError::DiskFull),
        }
    }

    let accepted_bytes = 2 * accepted_count * CONTENT_BYTES as u64;
    assert!((1..=BUDGET_BYTES / 10).contains(&accepted_bytes), "{accepted_count} were accepted");
}

#[tokio::test]
async fn follower_without_room_takes_content_only_if_no_quorum_exists_without_it() {
    let station = Station::start(3).await;
    let [leader, follower, sibling] = station.wait_for_roles().await;
    station.wait_until_converged().await;
    set_usage(&station, follower, 98);
    station.commit_payload(vec![1; CONTENT_BYTES]).await;
    let content_index = station.get_status(leader).last_log_index;

    [sibling, leader].into_iter().for_each(|index| set_usage(&station, index, 92));
    commit_erasure(&station).await;
    // The leader repeats the content in this time.
    tokio::time::sleep(Duration::from_secs(6)).await;

    assert!(station.get_status(follower).last_log_index < content_index);
    station.kill_node(sibling).await;
    commit_erasure(&station).await;
}

#[tokio::test]
async fn content_for_which_no_follower_has_room_does_not_block_an_erasure() {
    let station = Station::start(3).await;
    let [leader, follower, sibling] = station.wait_for_roles().await;
    station.wait_until_converged().await;
    let content = vec![1; CONTENT_BYTES].into();
    let _pending =
        station.get_node(leader).proposer.propose(content, Priority::Normal, Bytes::new());

    [follower, sibling].into_iter().for_each(|index| set_usage(&station, index, 98));

    commit_erasure(&station).await;
}
