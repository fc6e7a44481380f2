//! A follower while it receives and installs a snapshot.

use std::time::Duration;

use realmlog_consensus::NodeIndex;
use realmlog_store::disk::DiskFaults;

use crate::machine::{SLOW_VERIFICATION_MARKER_NAME, TRUNCATION_MARKER_NAME};
use crate::station::Station;

/// The most payloads by which [`assert_catch_up_without_snapshot`] lets the follower fall behind.
const MAX_LAG: usize = 24;

/// Returns a stopped follower that only a snapshot of `mebibyte_count` MiB can bring up to date.
pub async fn outdate_follower(station: &Station, mebibyte_count: u8) -> NodeIndex {
    let [leader, second, third] = station.wait_for_roles().await;
    station.kill_node(third).await;
    for byte in 1..=mebibyte_count {
        station.commit_payload(vec![byte; 1 << 20]).await;
    }
    for index in [leader, second] {
        station.get_node(index).consensus.compact_log().await.unwrap();
    }
    third
}

#[tokio::test]
async fn files_of_an_abandoned_transfer_are_removed() {
    let station = Station::start(3).await;
    let follower = outdate_follower(&station, 2).await;
    let directory = station.get_directory(follower).join("raft/incoming");
    let has_files = || station.read_disk(follower).keys().any(|path| path.starts_with(&directory));
    station.links.lock().snapshot_message_limit = Some(3);

    station
        .start_node_with(follower, |config| config.snapshot_idle_timeout = Duration::from_secs(2))
        .await;

    station.wait_until("the first chunk", has_files).await;
    station.wait_until("the removal of the chunks", || !has_files()).await;
    station.links.lock().snapshot_message_limit = None;
    station.wait_until_converged().await;
}

#[tokio::test]
async fn follower_keeps_its_state_until_another_leader_sends_a_valid_snapshot() {
    let station = Station::start(3).await;
    let list_raft_ids = || Vec::from_iter(station.list_statuses().iter().map(|it| it.raft_id));
    let expected_ids = list_raft_ids();
    let follower = outdate_follower(&station, 1).await;
    let leader = station.wait_for_leader().await;
    std::fs::write(station.get_directory(leader).join(TRUNCATION_MARKER_NAME), "").unwrap();

    station.start_node(follower).await;

    station.wait_until_converged().await;
    assert_eq!(list_raft_ids(), expected_ids);
}

#[tokio::test]
async fn log_end_is_never_below_the_applied_index_during_an_installation() {
    let station = Station::start(3).await;
    let follower = outdate_follower(&station, 2).await;
    let snapshot_index = station.list_statuses()[0].checkpoint_index;

    // Slow fsyncs separate the steps of the installation.
    station
        .start_node_with(follower, |config| {
            config.disk.set_faults(DiskFaults { sync_delay_ms: 80, ..DiskFaults::default() })
        })
        .await;

    let is_installed = || {
        let status = station.get_status(follower);
        assert!(
            status.members.is_empty() || status.last_log_index >= status.applied_index,
            "{status:?}"
        );
        status.applied_index >= snapshot_index
    };
    station.wait_until("the installation", is_installed).await;
}

#[tokio::test]
async fn chunks_are_sent_once_over_a_slow_link() {
    let station = Station::start(3).await;
    let follower = outdate_follower(&station, 4).await;
    station.links.lock().bytes_per_second = Some(512 << 10);

    station.start_node(follower).await;

    station.wait_until_converged().await;
    assert_eq!(station.links.lock().limited_bytes >> 20, 4);
}

#[tokio::test]
async fn transfer_survives_a_verification_that_exceeds_the_idle_timeout() {
    let station =
        Station::start_with(3, |config| config.snapshot_idle_timeout = Duration::from_secs(3))
            .await;
    let follower = outdate_follower(&station, 1).await;
    for index in 0..3 {
        std::fs::write(station.get_directory(index).join(SLOW_VERIFICATION_MARKER_NAME), "")
            .unwrap();
    }

    station.start_node(follower).await;

    station.wait_until_converged().await;
}

#[tokio::test]
async fn transfer_that_outlasts_the_logs_age_limit_is_not_repeated() {
    let station =
        Station::start_with(3, |config| config.checkpoint_interval = Duration::from_secs(1)).await;
    let follower = outdate_follower(&station, 4).await;
    station.links.lock().bytes_per_second = Some(512 << 10);

    station.start_node(follower).await;

    let is_following = async || {
        let position = station.commit_payload("steady load").await;
        tokio::time::sleep(Duration::from_millis(100)).await;
        (station.get_node(follower).history.lock().len() >= position).then_some(())
    };
    station.wait_for("the follower's catch-up", is_following).await;
    assert_eq!(station.links.lock().limited_bytes >> 20, 4);
}

/// Commits `count` payloads of 256 KiB faster than a follower's link carries them, and checks that
/// the follower gets them all from the leader's log.
async fn assert_catch_up_without_snapshot(station: &Station, count: usize, bytes_per_second: u64) {
    let [_, _, follower] = station.wait_for_roles().await;
    {
        let mut links = station.links.lock();
        (links.bytes_per_second, links.limited_target) = (Some(bytes_per_second), Some(follower));
        links.snapshot_message_limit = Some(0);
    }
    for index in 0..count {
        let has_bounded_lag = || station.get_node(follower).history.lock().len() + MAX_LAG >= index;
        station.wait_until("the follower's progress", has_bounded_lag).await;
        station.commit_payload(vec![1; 256 << 10]).await;
    }
    station.wait_until_converged().await;
}

#[tokio::test]
async fn entries_that_a_reachable_follower_lacks_outlive_a_short_age_limit() {
    let station =
        Station::start_with(3, |config| config.checkpoint_interval = Duration::from_millis(500))
            .await;
    // A small budget has a small send window, so most entries wait in the log.
    station.list_nodes().iter().for_each(|node| node.disk.get_budget().set_usage(10, 100));

    assert_catch_up_without_snapshot(&station, MAX_LAG, 1 << 20).await;
}

#[tokio::test]
async fn leader_without_space_keeps_the_entries_for_a_follower_with_a_bounded_lag() {
    let station = Station::start_with(3, |config| config.checkpoint_log_bytes = 1 << 20).await;
    station.list_nodes().iter().for_each(|node| node.disk.get_budget().set_usage(85, 100));

    // The follower stays 3 s behind for 16 s.
    assert_catch_up_without_snapshot(&station, 128, 2 << 20).await;
}

#[tokio::test]
async fn leader_keeps_no_entries_for_a_removed_target() {
    const MARKER: &str = "entry after the removal";
    let station =
        Station::start_with(3, |config| config.checkpoint_interval = Duration::from_secs(2)).await;
    let follower = outdate_follower(&station, 1).await;
    station.start_node(follower).await;
    station
        .wait_until("the installation", || !station.get_node(follower).history.lock().is_empty())
        .await;
    let leader = station.wait_for_leader().await;
    let consensus = station.get_node(leader).consensus;

    station.wait_for("the removal", async || consensus.remove_node(follower).await.ok()).await;

    station.kill_node(follower).await;
    station.commit_payload(MARKER).await;
    let log_directory = station.get_directory(leader).join("raft/log");
    let has_marker = || {
        std::fs::read_dir(&log_directory).unwrap().any(|entry| {
            let content = std::fs::read(entry.unwrap().path()).unwrap_or_default();
            String::from_utf8_lossy(&content).contains(MARKER)
        })
    };
    station.wait_until("the purge of the entry", || !has_marker()).await;
}

#[tokio::test]
async fn crash_before_the_purge_of_a_higher_term_needs_no_recovery() {
    check_crash_before_purge(20).await;
}

#[tokio::test]
async fn crash_before_the_purge_of_a_conflict_at_the_checkpoint_needs_no_recovery() {
    check_crash_before_purge(1).await;
}

/// Gives a node whose log ends with one uncommitted entry a checkpoint with `payload_count` entries from that index.
async fn check_crash_before_purge(payload_count: usize) {
    let station = Station::start(3).await;
    let [leader, second, third] = station.wait_for_roles().await;
    station.kill_node(third).await;
    let image = station.read_disk(second);
    for _ in 0..payload_count {
        station.commit_payload("payload").await;
    }
    station.get_node(leader).consensus.compact_log().await.unwrap();
    let leader_status = station.get_status(leader);
    station.kill_node(leader).await;
    station.kill_node(second).await;
    // One of the other nodes wins a later term, and appends an entry that it cannot replicate.
    station.roll_back_disk(second, &image);
    station.links.lock().drops_entries = true;
    station.start_node(second).await;
    station.wait_until("the replica's start", || station.get_status(second).fsync_count > 0).await;
    let initial_index = station.get_status(second).last_log_index;
    station.start_node(third).await;
    let has_new_entry =
        |index: &NodeIndex| station.get_status(*index).last_log_index > initial_index;
    let find_winner = async || [second, third].into_iter().find(has_new_entry);
    let winner = station.wait_for("an election", find_winner).await;
    let raft_id = station.get_status(winner).raft_id;
    station.kill_node(second + third - winner).await;
    station.get_node(winner).consensus.shut_down().await;
    let [source, destination] =
        [leader, winner].map(|index| station.get_directory(index).join("checkpoint"));
    std::fs::copy(source, destination).unwrap();

    // The second start finds the completed purge.
    for _ in 0..2 {
        station.start_node(winner).await;
        station
            .wait_until("a verdict on the disk", || station.get_status(winner).raft_id != 0)
            .await;
        let status = station.get_status(winner);
        assert_eq!((status.raft_id, status.recovery_reason), (raft_id, None));
        assert_eq!(status.last_log_index, leader_status.checkpoint_index);
        station.get_node(winner).consensus.shut_down().await;
    }
}
