//! Restarts, and recovery from empty, stale and damaged disks.

use std::fs;
use std::time::Duration;

use realmlog_consensus::{ConsensusConfig, NodeIndex, RecoveryReason, Role};

use crate::machine::DAMAGE_MARKER_NAME;
use crate::station::{DiskImage, Station};

/// Applies `damage` to the file of the node that last holds `payload`, at the payload's offset.
fn damage_payload(
    station: &Station,
    index: NodeIndex,
    payload: &str,
    damage: fn(&mut Vec<u8>, usize),
) {
    let find_payload = |(path, content): (_, Vec<u8>)| {
        let offset =
            content.windows(payload.len()).rposition(|window| window == payload.as_bytes())?;
        Some((path, content, offset))
    };
    let (path, mut content, offset) =
        station.read_disk(index).into_iter().rev().find_map(find_payload).unwrap();
    damage(&mut content, offset);
    fs::write(path, content).unwrap();
}

fn flip_payload_bit(station: &Station, index: NodeIndex, payload: &str) {
    damage_payload(station, index, payload, |content, offset| content[offset] ^= 1);
}

fn restore_copy(station: &Station, index: NodeIndex, image: &DiskImage) {
    station.wipe_disk(index);
    station.roll_back_disk(index, image);
}

/// Images of the second node's disk.
struct Images {
    before_partition: DiskImage,
    during_partition: DiskImage,
}

/// The first two nodes commit while the third is cut off. The second returns after `change_disk`
/// while the first is unreachable. Nothing may commit until the first is back.
async fn check_forgetful_voter(
    expected: RecoveryReason,
    is_restored: bool,
    change_disk: fn(&Station, NodeIndex, Images),
) {
    let station = Station::start(3).await;
    let [first, second, third] = station.wait_for_roles().await;
    let before_partition = station.read_disk(second);
    station.commit_payload("on all nodes").await;
    station.wait_until_converged().await;
    // Followers learn one another's staleness counters periodically.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    station.isolate_node(third);
    let during_partition = station.read_disk(second);
    let position = station.commit_payload("on two nodes").await;
    let old_id = station.get_status(second).raft_id;
    station.isolate_node(first);
    station.kill_node(second).await;

    change_disk(&station, second, Images { before_partition, during_partition });
    station.reconnect_nodes(second, third);
    station
        .start_node_with(
            second,
            if is_restored { |config| config.is_restored = true } else { |_| {} },
        )
        .await;

    station.assert_no_quorum(&[second, third]).await;
    // A slow disk may still be under inspection.
    station.wait_until("a verdict", || station.get_status(second).recovery_reason.is_some()).await;
    let status = station.get_status(second);
    assert_eq!((status.health.role, status.recovery_reason), (Role::Recovering, Some(expected)));
    station.heal_network();
    station.commit_payload("after recovery").await;
    station.wait_until_converged().await;
    assert_ne!(station.get_status(second).raft_id, old_id);
    assert_eq!(station.get_node(second).history.lock()[position].1, "on two nodes");
}

#[tokio::test]
async fn voter_with_an_empty_disk_does_not_vote() {
    check_forgetful_voter(RecoveryReason::Empty, false, |station, index, _| {
        station.wipe_disk(index)
    })
    .await;
}

#[tokio::test]
async fn voter_with_a_restored_init_marker_creates_no_station() {
    check_forgetful_voter(RecoveryReason::Empty, false, |station, index, _| {
        station.wipe_disk(index);
        realmlog_consensus::initialize(&station.get_directory(index).join("raft"), &[0, 1, 2])
            .unwrap();
    })
    .await;
}

#[tokio::test]
async fn voter_with_copied_files_does_not_vote() {
    check_forgetful_voter(RecoveryReason::Stale, false, |station, index, images| {
        restore_copy(station, index, &images.during_partition)
    })
    .await;
}

#[tokio::test]
async fn voter_with_a_rolled_back_disk_does_not_vote() {
    check_forgetful_voter(RecoveryReason::Stale, false, |station, index, images| {
        station.roll_back_disk(index, &images.before_partition)
    })
    .await;
}

#[tokio::test]
async fn voter_declared_as_restored_does_not_vote() {
    check_forgetful_voter(RecoveryReason::Stale, true, |station, index, images| {
        station.roll_back_disk(index, &images.during_partition)
    })
    .await;
}

#[tokio::test]
async fn voter_with_a_bit_flip_in_its_last_entry_does_not_vote() {
    check_forgetful_voter(RecoveryReason::Corrupt, false, |station, index, _| {
        flip_payload_bit(station, index, "on two nodes")
    })
    .await;
}

#[tokio::test]
async fn voter_with_a_truncated_log_does_not_vote() {
    check_forgetful_voter(RecoveryReason::Corrupt, false, |station, index, _| {
        damage_payload(station, index, "on two nodes", Vec::truncate)
    })
    .await;
}

#[tokio::test]
async fn corrupt_state_machine_is_replaced() {
    let station = Station::start(3).await;
    let [leader, follower, _] = station.wait_for_roles().await;
    station.commit_payload("write").await;

    station.get_node(leader).consensus.report_corruption("a reader found a bad checksum");
    station
        .wait_until("recovery", || {
            station.get_status(leader).recovery_reason == Some(RecoveryReason::Corrupt)
        })
        .await;
    station.wait_until_converged().await;

    station.get_node(follower).consensus.shut_down().await;
    fs::write(station.get_directory(follower).join("checkpoint"), "damaged").unwrap();
    station.start_node(follower).await;
    station.wait_until_converged().await;
    assert_eq!(station.get_status(follower).recovery_reason, Some(RecoveryReason::Corrupt));
}

/// Returns five nodes, of which a damaged one is elected and needs two lagging ones for a quorum. The
/// other two are stopped, and the returned index is that of an intact one.
async fn elect_node_with_a_damaged_snapshot() -> (Station, NodeIndex) {
    let station = Station::start(5).await;
    let leader = station.wait_for_leader().await;
    station.wait_until_converged().await;
    let others = Vec::from_iter((0..5).filter(|index| *index != leader));
    let (damaged, intact, lagging) = (others[0], others[1], [others[2], others[3]]);
    for index in lagging {
        station.kill_node(index).await;
    }
    station.commit_payload("on three nodes").await;
    let applied_index = station.get_status(leader).applied_index;
    let has_applied = |index: &NodeIndex| station.get_status(*index).applied_index >= applied_index;
    station.wait_until("the followers' apply", || [damaged, intact].iter().all(has_applied)).await;
    for index in [damaged, intact] {
        station.get_node(index).consensus.compact_log().await.unwrap();
    }
    station.kill_node(leader).await;
    station.kill_node(intact).await;
    fs::write(station.get_directory(damaged).join(DAMAGE_MARKER_NAME), "").unwrap();
    for index in lagging {
        station.start_node(index).await;
    }
    let is_elected = || station.get_status(lagging[0]).health.leader == Some(damaged);
    station.wait_until("the damaged node's election", is_elected).await;
    (station, intact)
}

#[tokio::test]
async fn elected_node_with_a_damaged_snapshot_hands_over_before_its_first_commit() {
    let (station, intact) = elect_node_with_a_damaged_snapshot().await;

    station.start_node(intact).await;

    station.commit_payload("after the handover").await;
}

#[tokio::test]
async fn damaged_node_without_a_quorum_does_not_campaign_against_its_successor() {
    let (station, intact) = elect_node_with_a_damaged_snapshot().await;
    let statuses = station.list_statuses();
    let last_index = statuses.iter().map(|status| status.last_log_index).max().unwrap();

    // The lagging nodes refuse votes for 3 s, and the damaged node has the shorter election timeout.
    let lengthen_timeouts = |config: &mut ConsensusConfig| {
        config.heartbeat_interval = Duration::from_millis(2_500);
        config.leader_timeout = Duration::from_millis(5_200);
    };
    station.start_node_with(intact, lengthen_timeouts).await;

    let has_won = || station.get_status(intact).members.iter().any(|it| it.matched_index.is_some());
    station.wait_until("the intact node's election", has_won).await;
    // Each election appends one entry.
    assert_eq!(station.get_status(intact).last_log_index, last_index + 1);
}

#[tokio::test]
async fn damaged_node_without_a_quorum_repeats_failed_handovers() {
    let (station, intact) = elect_node_with_a_damaged_snapshot().await;
    station.links.lock().drops_entries = true;
    station.start_node(intact).await;

    // Each of the 8 attempts, two per lagging node and reachable successor, times out after 1.3 s.
    tokio::time::sleep(Duration::from_secs(15)).await;
    station.links.lock().drops_entries = false;

    station.commit_payload("after the handover").await;
}

#[tokio::test]
async fn forced_recovery_waits_for_nodes_that_have_just_started() {
    let station = Station::start(3).await;
    station.commit_payload("payload").await;
    station.wait_until_converged().await;
    station.cut_power(&[0, 1, 2]).await;
    [0, 1].into_iter().for_each(|index| station.wipe_disk(index));
    for index in 0..3 {
        station.start_node_with(index, |config| config.is_restored = true).await;
    }

    station.get_node(2).consensus.force_recovery(&[0, 1, 2], None).await.unwrap();

    assert!(station.commit_payload("after recovery").await >= 1);
}

#[tokio::test]
async fn intact_restart_after_power_loss_restores_a_majority() {
    let station = Station::start(3).await;
    let [leader, second, third] = station.wait_for_roles().await;
    let list_ids =
        || station.list_statuses().iter().map(|status| status.raft_id).collect::<Vec<_>>();
    let expected_ids = list_ids();
    station.commit_payload("first").await;
    station.kill_node(second).await;
    station.kill_node(leader).await;
    station.start_node(second).await;
    station.commit_payload("second").await;

    station.cut_power(&[second, third]).await;
    station.start_node(leader).await;
    station.start_node(third).await;

    assert!(station.commit_payload("third").await >= 2);
    station.start_node(second).await;
    station.wait_until_converged().await;
    assert_eq!(list_ids(), expected_ids);
}

#[tokio::test]
async fn damaged_majority_recovers_once_every_replica_is_present() {
    let station = Station::start(3).await;
    station.commit_payload("payload").await;
    station.wait_until_converged().await;
    (0..3).for_each(|index| station.isolate_node(index));
    for index in 0..3 {
        station.get_node(index).consensus.shut_down().await;
    }
    station.heal_network();
    for index in [0, 1] {
        flip_payload_bit(&station, index, "payload");
        station.start_node(index).await;
    }
    station.assert_no_quorum(&[0, 1]).await;

    station.start_node(2).await;

    assert!(station.commit_payload("after recovery").await >= 1);
    station.wait_until_converged().await;
}

#[tokio::test]
async fn empty_majority_needs_a_forced_recovery() {
    let station = Station::start(3).await;
    station.commit_payload("payload").await;
    station.wait_until_converged().await;
    station.cut_power(&[0, 1]).await;
    for index in [0, 1] {
        station.wipe_disk(index);
        station.start_node(index).await;
    }
    station
        .wait_until("the request for an operator", || {
            station.list_statuses().iter().all(|status| status.needs_forced_recovery)
        })
        .await;

    station.get_node(0).consensus.force_recovery(&[0, 1, 2], Some("marker".into())).await.unwrap();

    station.commit_payload("after recovery").await;
    station.wait_until_converged().await;
    let mut payloads: Vec<_> =
        station.oracle.lock().history.iter().map(|(_, payload)| payload.clone()).collect();
    payloads.dedup();
    assert_eq!(payloads, ["payload", "marker", "after recovery"]);
}

#[tokio::test]
async fn wholly_restored_station_continues_from_its_latest_backup() {
    let station = Station::start(3).await;
    station.commit_payload("first").await;
    let older_image = station.read_disk(0);
    station.commit_payload("second").await;
    station.wait_until_converged().await;
    station.get_node(1).consensus.compact_log().await.unwrap();
    let mut checkpoint_image = station.read_disk(1);
    checkpoint_image.retain(|path, _| path.ends_with("checkpoint"));
    station.cut_power(&[0, 1, 2]).await;
    restore_copy(&station, 0, &older_image);
    restore_copy(&station, 1, &checkpoint_image);
    station.wipe_disk(2);
    station.start_node(0).await;
    station.start_node(1).await;
    assert!(station.get_node(0).consensus.force_recovery(&[0, 1, 2], None).await.is_err());
    station.start_node(2).await;
    station
        .wait_until("the request for an operator", || {
            station.list_statuses().iter().all(|status| status.needs_forced_recovery)
        })
        .await;

    station.get_node(2).consensus.force_recovery(&[0, 1, 2], None).await.unwrap();

    assert!(station.commit_payload("third").await >= 2);
    station.wait_until_converged().await;
}
