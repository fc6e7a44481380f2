//! Failed fsyncs, full disks and slow disks.

use bytes::Bytes;
use realmlog_consensus::{ConsensusError, NodeIndex, Priority, Role, has_legacy_erasure_room};
use realmlog_store::disk::DiskFaults;

use crate::basics::start_stable_station;
use crate::machine::QUOTA_MARKER_NAME;
use crate::station::Station;

async fn set_disks_full(station: &Station, indexes: &[NodeIndex], is_full: bool) {
    for &index in indexes {
        station.get_node(index).disk.set_faults(DiskFaults { is_full, ..DiskFaults::default() });
        station
            .wait_until("a disk measurement", || station.get_status(index).is_disk_full == is_full)
            .await;
    }
}

#[tokio::test]
async fn failed_fsync_stops_the_node_without_confirming() {
    let station = Station::start(1).await;
    let node = station.get_node(0);
    node.disk.set_faults(DiskFaults { fail_sync: true, ..DiskFaults::default() });

    assert!(node.propose("write", Priority::Normal).await.is_err());

    let error = node.consensus.wait_until_stopped().await.unwrap_err();
    assert!(error.to_string().contains("injected fsync failure"), "{error}");
    assert_eq!(node.consensus.get_health().role, Role::Stopped);
    assert_eq!(node.propose("write", Priority::Normal).await, Err(ConsensusError::Stopped));
}

#[tokio::test]
async fn exceeded_quota_fails_the_checkpoint_and_not_the_node() {
    let station = Station::start(1).await;
    station.commit_payload("before").await;
    let marker_path = station.get_directory(0).join(QUOTA_MARKER_NAME);
    std::fs::write(&marker_path, []).unwrap();
    station.commit_payload("uncheckpointed").await;
    let node = station.get_node(0);

    assert!(node.consensus.compact_log().await.is_err());

    std::fs::remove_file(marker_path).unwrap();
    node.propose("after", Priority::Normal).await.unwrap();
    node.consensus.compact_log().await.unwrap();
}

#[tokio::test]
async fn leader_with_a_full_disk_steps_down_and_catches_up_later() {
    let station = Station::start(3).await;
    let leader = station.wait_for_leader().await;
    set_disks_full(&station, &[leader], true).await;

    for _ in 0..8 {
        station.commit_payload(vec![1; 300_000]).await;
    }

    assert_ne!(station.find_leader(), Some(leader));
    set_disks_full(&station, &[leader], false).await;
    station.wait_until_converged().await;
}

#[tokio::test]
async fn full_voter_becomes_the_requested_leader_only_without_a_writable_quorum() {
    let station = start_stable_station().await;
    let [leader, successor, sibling] = station.wait_for_roles().await;
    let (consensus, successors) = (station.get_node(leader).consensus, [successor]);
    station.wait_until_converged().await;
    set_disks_full(&station, &successors, true).await;
    // The barrier's request tells the leader that the follower is full.
    let follower = station.get_node(successor).consensus;
    station.wait_for("a barrier", async || follower.wait_for_read_barrier().await.ok()).await;

    let result = consensus.transfer_leadership_among(&successors).await;
    assert!(matches!(result, Err(ConsensusError::InvalidOperation(_))), "{result:?}");

    set_disks_full(&station, &[sibling, leader], true).await;
    let transfer_leadership = async || {
        let leader = station.find_leader()?;
        if leader != successor {
            drop(station.get_node(leader).consensus.transfer_leadership_among(&successors).await);
        }
        (leader == successor).then_some(())
    };
    station.wait_for("the leadership transfer", transfer_leadership).await;
    let node = station.get_node(successor);
    station.wait_for("a commit", async || node.propose("update", Priority::High).await.ok()).await;
}

#[tokio::test]
async fn follower_that_has_just_filled_its_budget_still_gets_entries() {
    let station = start_stable_station().await;
    let [_, follower, _] = station.wait_for_roles().await;
    for node in station.list_nodes() {
        node.disk.get_budget().update_usage(Some(100 << 20), || Ok((0, u64::MAX))).unwrap();
        node.disk.get_budget().set_usage(85 << 20, 100 << 20);
    }
    station.get_node(follower).disk.get_budget().set_usage(91 << 20, 100 << 20);
    // The barrier's request tells the leader that the follower is full.
    let consensus = &station.get_node(follower).consensus;
    station.wait_for("a barrier", async || consensus.wait_for_read_barrier().await.ok()).await;

    station.commit_payload("archive update").await;

    station.wait_until_converged().await;
}

#[tokio::test]
async fn full_follower_takes_a_backlog_in_parts_that_fit() {
    let (station, budget_bytes) = (Station::start(3).await, 16 << 20);
    let [leader, follower, sibling] = station.wait_for_roles().await;
    station.isolate_node(follower);
    for _ in 0..40 {
        station.commit_payload(vec![1; 20_000]).await;
    }
    let budget = station.get_node(follower).disk.get_budget().clone();
    let set_usage = |used_bytes| {
        budget.update_usage(Some(budget_bytes), || Ok((used_bytes, u64::MAX))).unwrap()
    };
    // A node whose first measurement is above the limit has no limit for log entries.
    [0, budget_bytes * 96 / 100].into_iter().for_each(set_usage);
    let backlog_end = station.get_status(leader).last_log_index;

    station.isolate_node(sibling);
    station.reconnect_nodes(leader, follower);

    station
        .wait_until("the backlog", || {
            // The follower releases as much as it has taken.
            set_usage(budget_bytes * 96 / 100);
            station.get_status(follower).last_log_index >= backlog_end
        })
        .await;
}

#[test]
fn legacy_erasures_leave_room_for_a_segment() {
    let (disk, budget_bytes) = (realmlog_store::disk::Disk::default(), 16 << 20);
    for (permille, has_room) in [(920, true), (950, false)] {
        let measure = || Ok((budget_bytes * permille / 1000, u64::MAX));
        disk.get_budget().update_usage(Some(budget_bytes), measure).unwrap();
        assert_eq!(has_legacy_erasure_room(disk.get_budget(), 1 << 10), has_room);
    }
}

#[tokio::test]
async fn erasures_at_the_budget_wait_for_an_overdue_checkpoint() {
    let station = Station::start_with(1, |config| config.checkpoint_log_bytes = 64 << 10).await;
    station.commit_payload("before").await;
    let (node, marker_path) =
        (station.get_node(0), station.get_directory(0).join(QUOTA_MARKER_NAME));
    std::fs::write(&marker_path, []).unwrap();
    station.commit_payload(vec![1; 200_000]).await;
    let has_room = |priority, used_bytes| {
        let measure = || Ok((used_bytes, u64::MAX));
        node.disk.get_budget().update_usage(Some(16 << 20), measure).unwrap();
        node.consensus.check_disk_space(priority, 1 << 10).is_ok()
    };
    assert!(has_room(Priority::Erasure, 0));

    station.wait_until("a refusal", || !has_room(Priority::Erasure, 16 << 20)).await;
    assert!(has_room(Priority::Removal, 16 << 20));

    std::fs::remove_file(marker_path).unwrap();
    station.wait_until("a checkpoint", || has_room(Priority::Erasure, 16 << 20)).await;
}

#[tokio::test]
async fn only_content_is_refused_at_and_above_the_budget() {
    let budget_bytes = 16 << 20;
    for station in [start_stable_station().await, Station::start(1).await] {
        for percent in [0, 92, 98, 150] {
            for node in station.list_nodes() {
                let measure = || Ok((budget_bytes * percent / 100, u64::MAX));
                node.disk.get_budget().update_usage(Some(budget_bytes), measure).unwrap();
            }
            for priority in [Priority::Erasure, Priority::Removal, Priority::High] {
                let propose = async || {
                    let leader = station.get_node(station.wait_for_leader().await);
                    leader.propose("erasure", priority).await.ok()
                };
                station.wait_for(&format!("{priority:?} at {percent}%"), propose).await;
            }
            let leader = station.get_node(station.wait_for_leader().await);
            let verdict = leader.consensus.check_disk_space(Priority::Normal, 1 << 10);
            assert_eq!(verdict.err(), (percent > 0).then_some(ConsensusError::DiskFull));
        }
    }
}

#[tokio::test]
async fn full_follower_serves_reads_after_a_lost_acknowledgement() {
    let station = start_stable_station().await;
    let [leader, follower, sibling] = station.wait_for_roles().await;
    wait_for_acknowledgements(&station, leader).await;
    // The follower is disconnected before the entry commits.
    let slow_disk = DiskFaults { sync_delay_ms: 500, ..DiskFaults::default() };
    station.get_node(sibling).disk.set_faults(slow_disk);
    station.block_link(follower, leader);
    let last_index = station.get_status(leader).last_log_index;
    let pending = station.get_node(leader).proposer.propose(
        "unacknowledged".into(),
        Priority::Normal,
        Bytes::new(),
    );
    station
        .wait_until("the entry", || station.get_status(follower).last_log_index > last_index)
        .await;
    station.isolate_node(follower);
    station.get_node(follower).consensus.compact_log().await.unwrap();
    pending.await.unwrap();
    station.get_node(sibling).disk.set_faults(DiskFaults::default());
    station.kill_node(follower).await;
    station.start_node_with(follower, |config| config.reserved_disk_bytes = u64::MAX).await;
    // The leader learns that the follower is full before it can repeat the entry.
    station.heal_network();
    station.block_link(leader, follower);
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;

    station.heal_network();

    let consensus = &station.get_node(follower).consensus;
    station.wait_for("a barrier", async || consensus.wait_for_read_barrier().await.ok()).await;
}

#[tokio::test]
async fn full_follower_gets_no_backlog_that_no_commit_needs() {
    stop_sibling_of_full_follower(false).await;
}

/// Known issue: the leader cannot commit that content without the follower's whole backlog.
#[tokio::test]
#[should_panic = "the backlog has used the reserve"]
async fn uncommitted_content_sends_no_backlog_to_a_full_follower() {
    stop_sibling_of_full_follower(true).await;
}

async fn wait_for_acknowledgements(station: &Station, leader: NodeIndex) {
    let is_acknowledged = || {
        let status = station.get_status(leader);
        status.members.iter().all(|member| member.matched_index == Some(status.last_log_index))
    };
    station.wait_until("the acknowledgement of every entry", is_acknowledged).await;
}

async fn stop_sibling_of_full_follower(has_uncommitted_content: bool) {
    let station = start_stable_station().await;
    let [leader, follower, sibling] = station.wait_for_roles().await;
    let node = station.get_node(leader);
    // A full follower gets no entries, so its barrier needs the leader to know that it has them all.
    wait_for_acknowledgements(&station, leader).await;
    station.kill_node(follower).await;
    station.start_node_with(follower, |config| config.reserved_disk_bytes = u64::MAX).await;
    // The barrier's request tells the leader that the follower is full.
    let consensus = &station.get_node(follower).consensus;
    station.wait_for("a barrier", async || consensus.wait_for_read_barrier().await.ok()).await;
    for _ in 0..20 {
        station.commit_payload(vec![1; 1 << 20]).await;
    }
    let backlog_end = station.get_status(leader).last_log_index;

    station.isolate_node(sibling);
    if has_uncommitted_content {
        node.propose("content", Priority::Normal).await.unwrap();
    } else {
        tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    }

    let last_index = station.get_status(follower).last_log_index;
    assert!(last_index < backlog_end, "the backlog has used the reserve");
    station
        .wait_for("a revocation", async || node.propose("revocation", Priority::High).await.ok())
        .await;
}

#[tokio::test]
async fn full_majority_commits_only_priority_proposals_and_resumes() {
    let station = start_stable_station().await;
    let [leader, second, third] = station.wait_for_roles().await;
    let node = station.get_node(leader);
    for indexes in [&[second, third][..], &[leader]] {
        set_disks_full(&station, indexes, true).await;
        let refusal = station
            .wait_for("a refusal", async || node.propose("content", Priority::Normal).await.err())
            .await;
        assert_eq!(refusal, ConsensusError::DiskFull);
        node.propose("revocation", Priority::High).await.unwrap();
    }

    set_disks_full(&station, &[leader, second, third], false).await;

    station.commit_payload("content").await;
    station.wait_until_converged().await;
}

#[tokio::test]
async fn proposal_beyond_the_reserve_waits_for_disk_space() {
    let station = Station::start(1).await;
    set_disks_full(&station, &[0], true).await;
    let mut pending =
        station.get_node(0).proposer.propose(vec![1; 2 << 20].into(), Priority::High, Bytes::new());
    assert!(
        tokio::time::timeout(std::time::Duration::from_millis(500), &mut pending).await.is_err()
    );

    set_disks_full(&station, &[0], false).await;

    assert_eq!(pending.await.unwrap().0, 0);
}

#[tokio::test]
async fn slow_majority_causes_retryable_refusals_and_resumes() {
    let station = start_stable_station().await;
    let [leader, second, third] = station.wait_for_roles().await;
    let set_delay = |sync_delay_ms| {
        [second, third].map(|index| {
            station
                .get_node(index)
                .disk
                .set_faults(DiskFaults { sync_delay_ms, ..DiskFaults::default() })
        })
    };
    let proposer = station.get_node(leader).proposer;
    set_delay(6000);

    let propose = async || {
        futures::FutureExt::now_or_never(proposer.propose(
            "write".into(),
            Priority::Normal,
            Bytes::new(),
        ))
    };
    assert_eq!(station.wait_for("a refusal", propose).await, Err(ConsensusError::Overloaded));

    set_delay(0);
    station.commit_payload("write").await;
    station.wait_until_converged().await;
}

#[tokio::test]
async fn leader_is_elected_while_a_sync_exceeds_the_election_timeout() {
    let replace_leader = async |slow_count: usize| {
        let station = Station::start(3).await;
        let [leader, followers @ ..] = station.wait_for_roles().await;
        for index in &followers[..slow_count] {
            let faults = DiskFaults { sync_delay_ms: 1_500, ..DiskFaults::default() };
            station.get_node(*index).disk.set_faults(faults);
        }

        station.kill_node(leader).await;

        station.commit_payload("after the election").await;
    };
    tokio::join!(replace_leader(1), replace_leader(2));
}
