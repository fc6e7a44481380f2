//! Block-level rollbacks that no one declares: what exposes them, and what happens if nothing does.

use std::fs;
use std::time::{Duration, Instant};

use realmlog_consensus::{ConsensusConfig, NodeIndex, RecoveryReason, Role};
use realmlog_store::disk::DiskFaults;

use crate::station::{DiskImage, Station};

/// Puts the witness where a rollback of the node's directory does not reach it.
fn configure_witness(config: &mut ConsensusConfig) {
    config.witness_path = Some(config.directory.parent().unwrap().with_extension("witness"));
}

async fn wait_for_stale_verdict(station: &Station, index: NodeIndex) {
    let is_stale = || station.get_status(index).recovery_reason == Some(RecoveryReason::Stale);
    station.wait_until("the detection of the rollback", is_stale).await;
}

async fn assert_lost_commit(station: &Station, index: NodeIndex) {
    let failure = station.wait_for("a halt", async || station.get_status(index).failure).await;
    assert!(failure.contains("committed entries that its siblings' log lacks"), "{failure}");
}

fn has_text(image: &DiskImage, directory_name: &str, text: &str) -> bool {
    let mut files = image.iter().filter(|(path, _)| path.iter().any(|name| name == directory_name));
    files.any(|(_, content)| content.windows(text.len()).any(|window| window == text.as_bytes()))
}

/// Commits on the first two of the returned nodes, kills all, and rolls the second back.
async fn roll_back_unseen_commit(station: &Station) -> [NodeIndex; 3] {
    let [leader, restored, absent] = station.wait_for_roles().await;
    station.kill_node(absent).await;
    let image = station.read_disk(restored);
    station.commit_payload("confirmed").await;
    station.kill_node(leader).await;
    station.kill_node(restored).await;
    station.roll_back_disk(restored, &image);
    [leader, restored, absent]
}

#[tokio::test]
async fn sibling_exposes_a_rollback_after_several_starts() {
    let station = Station::start(3).await;
    let [leader, restored, absent] = station.wait_for_roles().await;
    let image = station.read_disk(restored);
    station.kill_node(absent).await;
    station.commit_payload("confirmed").await;
    station.kill_node(restored).await;
    station.roll_back_disk(restored, &image);
    station.isolate_node(restored);
    for _ in 0..2 {
        station.start_node(restored).await;
        station.wait_until("a first batch", || station.get_status(restored).fsync_count > 0).await;
        station.kill_node(restored).await;
    }

    // The restored node is heard before it hears anything.
    station.links.lock().blocked = [(leader, restored)].into();
    station.start_node(restored).await;
    tokio::time::sleep(Duration::from_millis(500)).await;
    station.heal_network();

    wait_for_stale_verdict(&station, restored).await;
}

#[tokio::test]
async fn witness_exposes_a_rollback_that_no_running_sibling_saw() {
    let station = Station::start_with(3, configure_witness).await;
    let [leader, restored, absent] = roll_back_unseen_commit(&station).await;

    station.start_node(restored).await;
    station.start_node(absent).await;

    station.assert_no_quorum(&[restored, absent]).await;
    station.start_node(leader).await;
    assert_eq!(station.commit_payload("later").await, 1);
    station.wait_until_converged().await;
    let raft_id = station.get_status(restored).raft_id;
    station.kill_node(restored).await;
    station.start_node(restored).await;
    station.wait_until_converged().await;
    assert_eq!(station.get_status(restored).raft_id, raft_id);
}

#[tokio::test]
async fn node_with_a_commit_that_the_station_lost_halts_and_keeps_it() {
    let station = Station::start_with(3, configure_witness).await;
    let [leader, restored, absent] = roll_back_unseen_commit(&station).await;
    fs::remove_file(station.get_directory(restored).with_extension("witness")).unwrap();
    station.start_node(restored).await;
    station.start_node(absent).await;
    assert_eq!(station.commit_payload("later").await, 0);

    // The second start finds the marker.
    for _ in 0..2 {
        station.start_node(leader).await;
        assert_lost_commit(&station, leader).await;
        station.kill_node(leader).await;
    }

    assert!(has_text(&station.read_disk(leader), "raft", "confirmed"));
}

/// Returns the nodes of [`roll_back_unseen_commit`], after a power loss has left the first one with
/// the commit but without the counter of the acknowledgement.
async fn roll_back_without_counter(station: &Station) -> [NodeIndex; 3] {
    let [leader, restored, absent] = station.wait_for_roles().await;
    station.kill_node(absent).await;
    let image = station.read_disk(restored);
    station.commit_payload("confirmed").await;
    station.cut_power(&[leader, restored]).await;
    station.roll_back_disk(restored, &image);
    [leader, restored, absent]
}

#[tokio::test]
async fn rolled_back_node_votes_for_no_log_that_is_behind_a_running_voter() {
    let station = Station::start(3).await;
    let [holder, restored, absent] = roll_back_without_counter(&station).await;

    // The other two nodes reach their election timeouts long before this one.
    station
        .start_node_with(holder, |config| {
            config.heartbeat_interval = Duration::from_secs(5);
            config.leader_timeout = Duration::from_secs(11);
        })
        .await;
    station.start_node(restored).await;
    station.start_node(absent).await;

    assert_eq!(station.commit_payload("later").await, 1);
}

#[tokio::test]
async fn rolled_back_node_waits_for_a_voter_that_is_starting() {
    let station = Station::start(3).await;
    let [holder, restored, absent] = roll_back_without_counter(&station).await;

    // Opening the log takes several fsyncs, and so longer than the wait for a disconnected voter.
    station
        .start_node_with(holder, |config| {
            config.disk.set_faults(DiskFaults { sync_delay_ms: 1_000, ..DiskFaults::default() })
        })
        .await;
    station.start_node(restored).await;
    station.start_node(absent).await;
    station.wait_until("the log's opening", || station.get_status(holder).fsync_count > 0).await;
    station.get_node(holder).disk.set_faults(DiskFaults::default());

    assert_eq!(station.commit_payload("later").await, 1);
    station.wait_until_converged().await;
}

#[tokio::test]
async fn restarted_nodes_with_unequal_logs_wait_only_briefly_for_a_disconnected_voter() {
    let station = Station::start(3).await;
    let [leader, current, behind] = station.wait_for_roles().await;
    station.kill_node(behind).await;
    station.commit_payload("confirmed").await;
    station.cut_power(&[leader, current]).await;
    for index in [current, behind] {
        station.start_node(index).await;
        station.wait_until("the log's opening", || station.get_status(index).fsync_count > 0).await;
    }
    let started_at = Instant::now();

    station.wait_for_leader().await;

    // The wait for a connected voter would take 20 s.
    assert!(started_at.elapsed() < Duration::from_secs(17), "{:?}", started_at.elapsed());
    assert_eq!(station.commit_payload("later").await, 1);
}

/// Gives node `index` a check that takes 300 ms and then returns "halt".
fn set_failing_check(station: &Station, index: NodeIndex) {
    station.get_node(index).consensus.set_rollback_check(Box::new(|| {
        Box::pin(async {
            tokio::time::sleep(Duration::from_millis(300)).await;
            Some("halt".into())
        })
    }));
}

#[tokio::test]
async fn leader_without_an_unheard_voter_proposes_and_reads_only_after_the_check() {
    let station = Station::start(3).await;
    let [_, restored, absent] = roll_back_unseen_commit(&station).await;
    for index in [restored, absent] {
        station.start_node(index).await;
        set_failing_check(&station, index);
    }
    let read_after_barrier = async |index| {
        let node = station.get_node(index);
        station
            .wait_for("a barrier", async || node.consensus.wait_for_read_barrier().await.ok())
            .await;
        assert!(!node.history.lock().is_empty(), "the check's payload is applied");
    };

    let (position, ..) = tokio::join!(
        station.commit_payload("later"),
        read_after_barrier(restored),
        read_after_barrier(absent)
    );

    assert_eq!(position, 1);
}

#[tokio::test]
async fn ordinary_failover_needs_no_check() {
    let station = Station::start(3).await;
    let [leader, first, second] = station.wait_for_roles().await;
    // The followers exchange reports at least once per contact timeout.
    tokio::time::sleep(Duration::from_secs(3)).await;
    [first, second].into_iter().for_each(|index| set_failing_check(&station, index));

    station.kill_node(leader).await;

    assert_eq!(station.commit_payload("later").await, 0);
}

/// Returns a station that has grown from node 0 to three nodes, and an image of node 0 from before.
async fn grow_station() -> (Station, DiskImage) {
    let station = Station::start(1).await;
    let image = station.read_disk(0);
    for index in [1, 2] {
        station.get_node(0).consensus.add_node(index).await.unwrap();
        station.start_node(index).await;
        station.wait_until_converged().await;
    }
    station.commit_payload("confirmed").await;
    station.kill_node(0).await;
    station.isolate_node(0);
    (station, image)
}

/// Starts node 0, which its siblings reach only after a delay.
async fn assert_rejoin_without_leading(station: &Station) {
    station.start_node(0).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(station.get_status(0).health.role, Role::Recovering);
    station.heal_network();
    station.wait_until_converged().await;
}

#[tokio::test]
async fn former_sole_voter_waits_for_its_siblings() {
    let (station, image) = grow_station().await;
    station.roll_back_disk(0, &image);

    assert_rejoin_without_leading(&station).await;
}

#[tokio::test]
async fn image_of_the_first_node_creates_no_second_station() {
    let (station, _) = grow_station().await;
    station.wipe_disk(0);
    realmlog_consensus::initialize(&station.get_directory(0).join("raft"), &[0]).unwrap();

    assert_rejoin_without_leading(&station).await;
}

#[tokio::test]
async fn former_sole_voter_that_has_forked_halts_and_preserves_its_commits() {
    let (station, image) = grow_station().await;
    station.roll_back_disk(0, &image);
    station.start_node(0).await;
    let node = station.get_node(0);
    let propose = async || node.propose("forked", realmlog_consensus::Priority::Normal).await.ok();
    station.wait_for("a commit of the isolated node", propose).await;
    station.oracle.lock().violations.clear();

    station.heal_network();

    assert_lost_commit(&station, 0).await;
    station.kill_node(0).await;
    station.start_node_with(0, |config| config.is_restored = true).await;
    station.wait_until_converged().await;
    assert!(has_text(&station.read_disk(0), "preserved", "forked"));
}
