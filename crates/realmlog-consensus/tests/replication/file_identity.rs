//! What the tools of operators do to a node's files. One node has no sibling that could expose an old
//! state, so every verdict here rests on the files alone.

use std::path::{Path, PathBuf};
use std::process::Command;

use realmlog_consensus::{ConsensusConfig, RecoveryReason, Role, begin_move, finish_move};

use crate::station::Station;

const CHANGE_ATTRIBUTES: &str = "chown -R $(id -u):$(id -g) 0 && chmod -R g+rw 0";

/// Ways to put `backup` over the node's directory `0`.
const RESTORES: [&str; 9] = [
    "rm -r 0 && cp -a backup 0",
    "cp -a backup/. 0",
    "cp -r backup/. 0",
    "tar -C backup -c . | tar -C 0 -x",
    "tar -C backup -c . | tar -C 0 -x --overwrite",
    // Keeps inodes and modification times, and deletes newer files, like `rsync --inplace --delete`.
    "cd 0 && for f in $(find . -type f); do [ -e ../backup/$f ] || rm $f; done; cp -a ../backup/. .",
    // Writes only the files that differ, without their times, like `rsync --checksum --inplace --delete`.
    "rm 0/raft/log/position-* && cd backup && for f in $(find . -type f); do cmp -s $f ../0/$f || cp $f ../0/$f; done",
    "rm backup/raft/log/position-* && cp -a backup/. 0",
    "rm backup/raft/log/position-* 0/raft/log/position-* && cp -a backup/. 0",
];

#[derive(Clone, Copy, Debug)]
enum Stop {
    Shutdown,
    Kill,
    PowerLoss,
}

const STOPS: [Stop; 3] = [Stop::Shutdown, Stop::Kill, Stop::PowerLoss];

async fn stop_node(station: &Station, stop: Stop) {
    match stop {
        Stop::Shutdown => station.get_node(0).consensus.shut_down().await,
        Stop::Kill => station.kill_node(0).await,
        Stop::PowerLoss => station.cut_power(&[0]).await,
    }
}

fn get_root_directory(station: &Station) -> PathBuf {
    station.get_directory(0).parent().unwrap().to_owned()
}

fn run_script(station: &Station, script: &str) {
    let mut command = Command::new("sh");
    command.args(["-c", script]).current_dir(get_root_directory(station));
    assert!(command.status().unwrap().success(), "{script}");
}

/// Copies the running node's files, again if it has renamed one meanwhile.
fn back_up_node(station: &Station) {
    run_script(station, "until rm -rf backup && cp -a 0 backup; do :; done");
}

fn build_config(directory: &Path) -> ConsensusConfig {
    ConsensusConfig::new(directory.join("raft"), 0)
}

async fn assert_stale(station: &Station, description: &str) {
    station.start_node(0).await;
    let has_verdict = || {
        let status = station.get_status(0);
        status.recovery_reason.is_some() || status.health.role != Role::Recovering
    };
    station.wait_until("a verdict on the disk", has_verdict).await;
    assert_eq!(station.get_status(0).recovery_reason, Some(RecoveryReason::Stale), "{description}");
}

async fn assert_intact(station: &Station, raft_id: u64, commit_count: usize) {
    station.start_node(0).await;
    assert_eq!(station.commit_payload("next").await, commit_count);
    let status = station.get_status(0);
    assert_eq!((status.raft_id, status.recovery_reason), (raft_id, None));
}

#[tokio::test]
async fn change_of_owner_and_mode_at_every_start_needs_no_recovery() {
    let station = Station::start(1).await;
    let raft_id = station.get_status(0).raft_id;

    for (commit_count, stop) in STOPS.into_iter().cycle().take(6).enumerate() {
        stop_node(&station, stop).await;
        run_script(&station, CHANGE_ATTRIBUTES);
        assert_intact(&station, raft_id, commit_count).await;
    }
}

#[tokio::test]
async fn restore_that_lacks_one_commit_is_stale_with_any_tool_and_after_any_stop() {
    for restore in RESTORES {
        let check_stop = async |stop| {
            let station = Station::start(1).await;
            station.commit_payload("kept").await;
            back_up_node(&station);
            station.commit_payload("lost").await;
            stop_node(&station, stop).await;

            run_script(&station, restore);
            run_script(&station, CHANGE_ATTRIBUTES);

            assert_stale(&station, &format!("{stop:?}, then {restore}")).await;
        };
        futures::future::join_all(STOPS.map(check_stop)).await;
    }
}

async fn check_restore_of_shutdown(restore: &str) {
    let station = Station::start(1).await;
    stop_node(&station, Stop::Shutdown).await;
    back_up_node(&station);
    station.start_node(0).await;
    station.commit_payload("lost").await;
    stop_node(&station, Stop::Shutdown).await;

    run_script(&station, restore);

    assert_stale(&station, restore).await;
}

#[tokio::test]
async fn restore_in_place_of_an_earlier_shutdown_is_stale() {
    tokio::join!(check_restore_of_shutdown(RESTORES[5]), check_restore_of_shutdown(RESTORES[6]));
}

#[tokio::test]
async fn only_a_current_copy_of_a_sealed_log_can_finish_its_move() {
    let station = Station::start(1).await;
    let raft_id = station.get_status(0).raft_id;
    let config = build_config(&station.get_directory(0));
    let backup_config = build_config(&get_root_directory(&station).join("backup"));
    let assert_refused = |result: std::io::Result<()>, expected_text: &str| {
        let message = result.unwrap_err().to_string();
        assert!(message.contains(expected_text), "{message}");
    };
    back_up_node(&station);
    station.commit_payload("after the backup").await;
    stop_node(&station, Stop::Kill).await;
    assert_refused(begin_move(&backup_config).map(drop), "is a copy");

    let first_code = begin_move(&config).unwrap();
    assert_refused(finish_move(&backup_config, &first_code), "is not being moved");
    run_script(&station, "cp 0/raft/log/moving backup/raft/log");
    assert_refused(finish_move(&backup_config, &first_code), "is older than the sealed log");
    run_script(&station, "rm -r backup && mv 0 backup && cp -r backup 0");
    finish_move(&config, &first_code).unwrap();
    assert_intact(&station, raft_id, 1).await;

    stop_node(&station, Stop::Shutdown).await;
    let second_code = begin_move(&config).unwrap();
    assert_eq!(begin_move(&config).unwrap(), second_code);
    assert_refused(finish_move(&backup_config, &second_code), "another code");
    finish_move(&config, &second_code).unwrap();
    assert_intact(&station, raft_id, 2).await;
}
