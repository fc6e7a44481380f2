//! A recovery deletes a state only once another node has an intact copy.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use realmlog_consensus::{NodeIndex, Role};

use crate::machine::DAMAGE_MARKER_NAME;
use crate::snapshots::outdate_follower;
use crate::station::Station;

/// Starts a station whose one commit is in the checkpoints and in no log.
async fn start_compacted_station(node_count: NodeIndex) -> Station {
    let station = Station::start(node_count).await;
    station.commit_payload("payload").await;
    station.wait_until_converged().await;
    for node in station.list_nodes() {
        node.consensus.compact_log().await.unwrap();
    }
    station
}

fn get_checkpoint_path(station: &Station, index: NodeIndex) -> PathBuf {
    station.get_directory(index).join("checkpoint")
}

async fn wait_for_operator_request(station: &Station) {
    let is_requested = || station.list_statuses().iter().all(|status| status.needs_forced_recovery);
    station.wait_until("the request for an operator", is_requested).await;
}

#[tokio::test]
async fn only_state_survives_a_forced_recovery_and_is_used_after_its_repair() {
    let station = start_compacted_station(1).await;
    station.get_node(0).consensus.shut_down().await;
    let path = get_checkpoint_path(&station, 0);
    let content = fs::read(&path).unwrap();
    fs::write(&path, "damaged").unwrap();
    station.start_node(0).await;
    wait_for_operator_request(&station).await;

    let error = station.get_node(0).consensus.force_recovery(&[0], None).await.unwrap_err();

    assert!(error.to_string().contains("the ledger of node 0 is missing or damaged"), "{error}");
    station.get_node(0).consensus.shut_down().await;
    assert_eq!(fs::read(&path).unwrap(), b"damaged");
    fs::write(&path, content).unwrap();
    station.start_node(0).await;
    assert_eq!(station.commit_payload("after the repair").await, 1);
}

#[tokio::test]
async fn recovering_node_keeps_its_state_until_a_leader_has_an_intact_one() {
    let station = start_compacted_station(3).await;
    let [leader, follower, restored] = station.wait_for_roles().await;
    let marker_paths =
        [leader, follower].map(|index| station.get_directory(index).join(DAMAGE_MARKER_NAME));
    marker_paths.iter().for_each(|path| fs::write(path, "").unwrap());
    station.kill_node(restored).await;

    station.start_node_with(restored, |config| config.is_restored = true).await;

    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(station.get_status(restored).health.role, Role::Recovering);
    assert_eq!(station.get_node(restored).history.lock().len(), 1);
    for (index, path) in [leader, follower].into_iter().zip(marker_paths) {
        station.kill_node(index).await;
        fs::remove_file(path).unwrap();
        station.start_node(index).await;
    }
    station.wait_until_converged().await;
}

#[tokio::test]
async fn recovering_node_preserves_its_state_and_joins_if_every_state_is_damaged() {
    let station = start_compacted_station(3).await;
    let [_, _, restored] = station.wait_for_roles().await;
    let get_marker_path = |index| station.get_directory(index).join(DAMAGE_MARKER_NAME);
    (0..3).for_each(|index| fs::write(get_marker_path(index), "").unwrap());
    station.kill_node(restored).await;

    station.start_node_with(restored, |config| config.is_restored = true).await;

    station.wait_until_converged().await;
    let preserved_directory = station.get_directory(restored).join("preserved");
    assert_eq!(fs::read_dir(preserved_directory).unwrap().count(), 1);
}

#[tokio::test]
async fn follower_without_room_for_a_snapshot_rejoins_beside_an_empty_node() {
    let station = start_compacted_station(3).await;
    let full = outdate_follower(&station, 2).await;
    let leader = station.wait_for_leader().await;
    let empty = 3 - full - leader;
    station.kill_node(empty).await;
    station.wipe_disk(empty);
    station.start_node(empty).await;

    station
        .start_node_with(full, |config| {
            let budget = config.disk.get_budget();
            budget.update_usage(Some(100 << 20), || Ok((0, u64::MAX))).unwrap();
            budget.set_usage(100 << 20, 100 << 20);
        })
        .await;

    station
        .wait_until("the retirement", || station.get_status(full).recovery_reason.is_some())
        .await;
    station.get_node(full).disk.get_budget().set_usage(0, 100 << 20);
    assert!(station.commit_payload("next").await >= 3);
    station.wait_until_converged().await;
}

#[tokio::test]
async fn forced_recovery_preserves_a_damaged_state() {
    let station = start_compacted_station(3).await;
    station.cut_power(&[0, 1, 2]).await;
    fs::write(get_checkpoint_path(&station, 1), "damaged").unwrap();
    for index in 0..3 {
        station.start_node_with(index, |config| config.is_restored = true).await;
    }
    wait_for_operator_request(&station).await;

    station.get_node(0).consensus.force_recovery(&[0, 1, 2], None).await.unwrap();

    station.wait_until_converged().await;
    let list_preserved_states =
        |index| {
            let files = station.read_disk(index).into_iter();
            Vec::from_iter(files.filter_map(|(path, content)| {
                path.ends_with("state/checkpoint").then_some(content)
            }))
        };
    assert_eq!([0, 1, 2].map(list_preserved_states), [vec![], vec![b"damaged".to_vec()], vec![]]);
}

#[tokio::test]
async fn damaged_seed_does_not_replace_an_intact_state() {
    let station = start_compacted_station(3).await;
    station.cut_power(&[0, 1, 2]).await;
    fs::write(station.get_directory(0).join(DAMAGE_MARKER_NAME), "").unwrap();
    for index in 0..3 {
        station.start_node_with(index, |config| config.is_restored = true).await;
    }
    wait_for_operator_request(&station).await;

    let consensus = station.get_node(1).consensus;
    let recovery = tokio::spawn(async move { consensus.force_recovery(&[0, 1, 2], None).await });

    let is_rejected = || {
        let status = station.get_status(0);
        status.needs_forced_recovery && status.last_log_index == 0
    };
    station.wait_until("the rejection of node 0's state", is_rejected).await;
    recovery.abort();
    assert_eq!([1, 2].map(|index| station.get_node(index).history.lock().len()), [1, 1]);
    let recover =
        async || station.get_node(1).consensus.force_recovery(&[0, 1, 2], None).await.ok();
    station.wait_for("a recovery from node 1", recover).await;
    assert_eq!(station.commit_payload("after the recovery").await, 1);
}

#[tokio::test]
async fn read_damage_retires_a_node_only_once_a_sibling_is_intact() {
    let station = start_compacted_station(3).await;
    let [leader, reader, _] = station.wait_for_roles().await;
    let get_marker_path = |index| station.get_directory(index).join(DAMAGE_MARKER_NAME);
    (0..3).for_each(|index| fs::write(get_marker_path(index), "").unwrap());
    let raft_id = station.get_status(reader).raft_id;

    station.get_node(reader).consensus.report_read_damage();
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(station.get_status(reader).raft_id, raft_id);

    fs::remove_file(get_marker_path(leader)).unwrap();
    station.kill_node(reader).await;
    station.start_node(reader).await;
    station.wait_until_converged().await;
    station.get_node(reader).consensus.report_read_damage();
    let is_retired = || station.get_status(reader).recovery_reason.is_some();
    station.wait_until("the retirement", is_retired).await;
    station.wait_until_converged().await;
}

#[tokio::test]
async fn intact_voter_without_a_checkpoint_does_not_retire_for_damaged_leaders() {
    let station = Station::start(3).await;
    station.commit_payload("payload").await;
    station.wait_until_converged().await;
    let [leader, follower, voter] = station.wait_for_roles().await;
    station.isolate_node(voter);
    for byte in 0..2 {
        station.commit_payload(vec![byte; 1 << 20]).await;
    }
    for index in [leader, follower] {
        station.get_node(index).consensus.compact_log().await.unwrap();
        fs::write(station.get_directory(index).join(DAMAGE_MARKER_NAME), "").unwrap();
    }
    assert!(!get_checkpoint_path(&station, voter).exists());
    let raft_id = station.get_status(voter).raft_id;

    station.heal_network();

    tokio::time::sleep(Duration::from_secs(8)).await;
    assert_eq!(station.get_status(voter).raft_id, raft_id);
}
