//! Proposals, read barriers, station time, elections and log compaction.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use realmlog_consensus::{Clock, ConsensusError, MAX_PROPOSAL_BYTES, Priority};
use realmlog_store::disk::DiskFaults;

use crate::machine::{APPLY_GATE, GATED_PAYLOAD};
use crate::snapshots::outdate_follower;
use crate::station::Station;

const HOUR_MS: i64 = 3_600_000;

/// Keeps one leader even on a heavily loaded machine.
pub async fn start_stable_station() -> Station {
    Station::start_with(3, |config| config.leader_timeout = Duration::from_secs(20)).await
}

#[tokio::test]
async fn pipelined_proposals_apply_in_order_with_their_contexts() {
    let station = start_stable_station().await;
    let leader = station.get_node(station.wait_for_leader().await);
    let payloads: Vec<Bytes> = (0..1000).map(|number| number.to_string().into()).collect();
    let pending = payloads
        .iter()
        .map(|payload| leader.proposer.propose(payload.clone(), Priority::Normal, payload.clone()));

    let outputs = join_all(pending).await;

    let expected: Vec<_> = payloads.into_iter().map(Some).enumerate().map(Ok).collect();
    assert_eq!(outputs, expected);
    station.wait_until_converged().await;
    assert!(leader.consensus.get_status().fsync_count < 500, "proposals must share fsyncs");
}

#[tokio::test]
async fn refused_proposals_take_no_log_position() {
    let station = start_stable_station().await;
    let [leader, follower, _] = station.wait_for_roles().await;
    let byte_count = MAX_PROPOSAL_BYTES + 1;

    let on_follower = station.get_node(follower).propose("refused", Priority::High).await;
    let oversized = station.get_node(leader).propose(vec![0; byte_count], Priority::High).await;

    assert_eq!(on_follower, Err(ConsensusError::NotLeader { leader: Some(leader) }));
    assert_eq!(oversized, Err(ConsensusError::ProposalTooLarge { byte_count }));
    assert_eq!(station.commit_payload(vec![0; MAX_PROPOSAL_BYTES]).await, 0);
}

#[tokio::test]
async fn read_barrier_on_any_node_reflects_completed_writes() {
    for node_count in [1, 3, 5] {
        let station = Station::start(node_count).await;
        for round in 0..10 * node_count {
            let position = station.commit_payload("write").await;
            let reader = station.get_node(round % node_count);
            station
                .wait_for("a barrier", async || reader.consensus.wait_for_read_barrier().await.ok())
                .await;
            assert!(reader.history.lock().len() > position);
        }
    }
}

#[tokio::test]
async fn busy_followers_apply_deferred_entries_for_a_barrier_and_without_one() {
    let station = start_stable_station().await;
    let [_, reader, other_follower] = station.wait_for_roles().await;
    let (reader, other_follower) = (station.get_node(reader), station.get_node(other_follower));
    for _ in 0..50 {
        station.commit_payload("write").await;
    }
    let entry_count = station.commit_payload("last write").await + 1;

    station
        .wait_for("a barrier", async || reader.consensus.wait_for_read_barrier().await.ok())
        .await;

    assert_eq!(reader.history.lock().len(), entry_count);
    station.wait_until("every entry", || other_follower.history.lock().len() == entry_count).await;
}

#[tokio::test]
async fn filtered_barrier_waits_only_for_relevant_proposals() {
    let station = Station::start(1).await;
    let node = station.get_node(station.wait_for_leader().await);
    let gate = APPLY_GATE.lock().await;
    let wait_for_barrier =
        || node.consensus.wait_for_filtered_barrier(|payload| payload == GATED_PAYLOAD.as_bytes());
    let commit_payload = async |payload: &'static str| {
        let log_index = station.get_status(0).last_log_index + 1;
        drop(node.proposer.propose(payload.into(), Priority::High, Bytes::new()));
        let is_durable = || station.get_status(0).members[0].matched_index >= Some(log_index);
        station.wait_until("a commit", is_durable).await;
    };

    commit_payload(GATED_PAYLOAD).await;
    wait_for_barrier().await.unwrap();
    assert!(node.history.lock().is_empty());

    commit_payload("relevant").await;
    commit_payload(GATED_PAYLOAD).await;
    let expect_timeout =
        async || tokio::time::timeout(Duration::from_millis(200), wait_for_barrier()).await.err();
    station.wait_for("a barrier that waits for the relevant proposal", expect_timeout).await;
    drop(gate);
    wait_for_barrier().await.unwrap();
    assert!(node.history.lock().len() >= 2);
}

#[tokio::test]
async fn concurrent_read_barriers_share_a_round() {
    let station = start_stable_station().await;
    let consensus = station.get_node(0).consensus;

    let barriers = join_all((0..20).map(|_| consensus.wait_for_read_barrier())).await;

    assert!(barriers.iter().all(Result::is_ok));
    assert_eq!(consensus.get_status().read_round_count, 1);
}

#[tokio::test]
async fn deposed_leader_passes_no_barrier_and_commits_nothing() {
    let station = Station::start(3).await;
    let [old_leader, ..] = station.wait_for_roles().await;
    let node = station.get_node(old_leader);
    station.isolate_node(old_leader);
    station
        .wait_until("a new leader", || {
            station.find_leader().is_some_and(|leader| leader != old_leader)
        })
        .await;
    let position = station.commit_payload("revocation").await;

    let (barrier, write) =
        tokio::join!(node.consensus.wait_for_read_barrier(), node.propose("stale", Priority::High));

    assert_eq!(barrier, Err(ConsensusError::NoQuorum));
    assert!(write.is_err());
    station.heal_network();
    station.wait_for("a barrier", async || node.consensus.wait_for_read_barrier().await.ok()).await;
    assert_eq!(node.history.lock()[position].1, "revocation");
    station.wait_until_converged().await;
    assert!(station.oracle.lock().history.iter().all(|(_, payload)| payload != "stale"));
}

#[tokio::test]
async fn leader_confirms_nothing_that_only_it_has_stored() {
    let station = Station::start(3).await;
    station.commit_payload("replicated").await;
    let leader = station.wait_for_leader().await;
    station.isolate_node(leader);

    assert!(station.get_node(leader).propose("unreplicated", Priority::High).await.is_err());
}

#[tokio::test]
async fn leader_that_cannot_receive_is_replaced() {
    let station = Station::start(3).await;
    let [leader, second, third] = station.wait_for_roles().await;
    station.links.lock().blocked.extend([(second, leader), (third, leader)]);

    station.commit_payload("write").await;

    assert_ne!(station.find_leader(), Some(leader));
}

#[tokio::test]
async fn leader_with_one_follower_of_four_does_not_block_an_election() {
    let station = Station::start(5).await;
    let leader = station.wait_for_leader().await;
    let [stopped, connected] = [1, 2].map(|offset| (leader + offset) % 5);
    station.kill_node(stopped).await;

    station.isolate_node(leader);
    station.reconnect_nodes(leader, connected);

    station
        .wait_until("a new leader", || station.find_leader().is_some_and(|it| it != leader))
        .await;
    station.commit_payload("by the majority").await;
}

#[tokio::test]
async fn heartbeats_continue_after_a_lost_one() {
    let station =
        Station::start_with(3, |config| config.leader_timeout = Duration::from_secs(600)).await;
    let [leader, follower, _] = station.wait_for_roles().await;
    station.wait_until_converged().await;

    station.links.lock().single_losses.insert((leader, follower));
    station.wait_until("the loss", || station.links.lock().single_losses.is_empty()).await;
    // A follower forgets its leader after 1.75 s without a heartbeat.
    tokio::time::sleep(Duration::from_secs(2)).await;

    let knows_leader = || station.get_status(follower).health.leader == Some(leader);
    station.wait_until("a heartbeat", knows_leader).await;
}

#[tokio::test]
async fn heartbeat_responses_that_take_several_intervals_keep_the_leader_writable() {
    let station =
        Station::start_with(3, |config| config.leader_timeout = Duration::from_secs(8)).await;
    let leader = station.wait_for_leader().await;
    let term = station.get_status(leader).health.term;

    station.links.lock().latency = Some(Duration::from_millis(200));
    // A leader's lease ends after half of `leader_timeout` without a response.
    tokio::time::sleep(Duration::from_millis(4500)).await;

    station.commit_payload("write").await;
    assert_eq!(station.get_status(leader).health.term, term);
}

#[tokio::test]
async fn one_wrong_clock_neither_advances_nor_freezes_station_time() {
    let station = start_stable_station().await;
    let [leader, follower, _] = station.wait_for_roles().await;
    for (index, offset_ms) in
        [(leader, HOUR_MS), (leader, -HOUR_MS), (follower, HOUR_MS), (follower, -HOUR_MS)]
    {
        let node = station.get_node(index);
        node.clock.set_offset_ms(offset_ms);
        station.commit_payload("exchanges clock readings").await;
        tokio::time::sleep(Duration::from_millis(300)).await;

        let position = station.commit_payload("write").await;
        let barrier = node.consensus.wait_for_read_barrier().await.unwrap();

        let history = node.history.lock().clone();
        assert!(history[position - 1].0 < history[position].0);
        assert!(history[position].0 <= barrier.time_ms);
        assert!(barrier.time_ms <= Clock::default().get_time_ms());
        node.clock.set_offset_ms(0);
    }
}

#[tokio::test]
async fn station_time_does_not_decrease_across_a_restart() {
    let station = Station::start(1).await;
    station.get_node(0).clock.set_offset_ms(HOUR_MS);
    station.commit_payload("ahead").await;
    station.get_node(0).consensus.shut_down().await;
    station.start_node(0).await;

    station.commit_payload("behind").await;

    let history = station.oracle.lock().history.clone();
    assert!(history[0].0 > Clock::default().get_time_ms());
    assert_eq!(history[1].0, history[0].0);
}

#[tokio::test]
async fn follower_behind_the_log_receives_a_snapshot_of_many_chunks() {
    let station = Station::start(3).await;
    let third = outdate_follower(&station, 6).await;

    station.start_node(third).await;

    station.wait_until_converged().await;
    let status = station.get_status(third);
    assert!(status.checkpoint_index > 0);
    assert_eq!(status.recovery_reason, None);
    station.cut_power(&[third]).await;
    station.start_node(third).await;
    station.commit_payload("after the snapshot").await;
    station.wait_until_converged().await;
    assert_eq!(station.get_status(third).raft_id, status.raft_id);
}

#[tokio::test]
async fn log_size_is_bounded() {
    let station = Station::start_with(1, |config| config.checkpoint_log_bytes = 1 << 20).await;
    for _ in 0..120 {
        station.commit_payload(vec![1; 200_000]).await;
    }
    station.wait_until("a short log", || station.get_status(0).log_bytes <= 10 << 20).await;

    station.kill_node(0).await;
    station.start_node(0).await;

    station.wait_until_converged().await;
    assert_eq!(station.get_node(0).history.lock().len(), 120);
}

#[tokio::test]
async fn dead_follower_does_not_extend_the_log_and_catches_up_from_a_snapshot() {
    let station = Station::start_with(3, |config| config.checkpoint_log_bytes = 1 << 20).await;
    let [_, _, follower] = station.wait_for_roles().await;
    station.kill_node(follower).await;

    // 24 MB is below the 32 MiB that a leader keeps for a follower that is catching up.
    for _ in 0..120 {
        station.commit_payload(vec![1; 200_000]).await;
    }

    let is_short = || station.list_statuses().iter().all(|status| status.log_bytes <= 10 << 20);
    station.wait_until("short logs", is_short).await;
    station.start_node(follower).await;
    station.wait_until_converged().await;
}

#[tokio::test]
async fn slow_follower_does_not_extend_the_log_beyond_the_disk_budget() {
    let station = Station::start_with(3, |config| config.checkpoint_log_bytes = 1 << 20).await;
    let [leader, _, follower] = station.wait_for_roles().await;
    let set_sync_delay = |sync_delay_ms| {
        station
            .get_node(follower)
            .disk
            .set_faults(DiskFaults { sync_delay_ms, ..DiskFaults::default() })
    };
    station.get_node(leader).disk.get_budget().set_usage(85, 100);
    set_sync_delay(3_000);

    // A leader may otherwise keep 32 MiB for a follower that is behind.
    for _ in 0..120 {
        station.commit_payload(vec![1; 200_000]).await;
    }

    station.wait_until("a short log", || station.get_status(leader).log_bytes <= 10 << 20).await;
    assert!(
        station.get_status(follower).last_log_index < station.get_status(leader).checkpoint_index
    );
    set_sync_delay(0);
    station.wait_until_converged().await;
}

#[tokio::test]
async fn payloads_leave_an_idle_log_by_age() {
    let station =
        Station::start_with(3, |config| config.checkpoint_interval = Duration::from_secs(2)).await;
    let is_in_log = |index| {
        let mut log_files = station
            .read_disk(index)
            .into_iter()
            .filter(|(path, _)| path.parent().unwrap().ends_with("log"));
        log_files.any(|(_, content)| content.windows(8).any(|window| window == b"redacted"))
    };

    station.commit_payload("redacted").await;

    assert!((0..3).any(is_in_log));
    station.wait_until("the payload's removal", || !(0..3).any(is_in_log)).await;
}

#[tokio::test]
async fn invalid_messages_are_ignored() {
    let station = Station::start(1).await;
    for length in 0..200 {
        station.get_node(0).consensus.handle_message(1, vec![1; length].into());
    }
    assert_eq!(station.commit_payload("write").await, 0);
}

#[tokio::test]
async fn killed_leader_is_replaced_without_a_timeout_and_deposes_nobody_when_it_returns() {
    let station =
        Station::start_with(3, |config| config.leader_timeout = Duration::from_secs(3600)).await;
    // A returning leader outranks its successor only if its random Raft id is the higher one.
    for _ in 0..3 {
        station.commit_payload("before").await;
        station.wait_until_converged().await;
        let old_leader = station.wait_for_leader().await;

        // A leader would wait for `leader_timeout` to transfer its role before it stops.
        station.links.lock().inboxes.remove(&old_leader);
        station
            .wait_until("the loss of its role", || {
                !station.get_status(old_leader).health.is_leader()
            })
            .await;
        station.kill_node(old_leader).await;
        station.commit_payload("after").await;
        let new_leader = station.wait_for_leader().await;
        let health = station.get_status(new_leader).health;
        station.start_node(old_leader).await;
        station.wait_until_converged().await;

        assert_eq!(station.get_status(new_leader).health, health);
    }
}

#[tokio::test]
async fn only_a_majority_of_disconnected_followers_starts_an_election() {
    let station =
        Station::start_with(5, |config| config.leader_timeout = Duration::from_secs(3600)).await;
    let leader = station.wait_for_leader().await;
    let term = station.get_status(leader).health.term;
    let disconnect_follower = |offset| {
        let (mut links, follower) = (station.links.lock(), (leader + offset) % 5);
        links.is_blocking_visible = true;
        links.blocked.extend([(leader, follower), (follower, leader)]);
    };
    let has_new_term = || station.list_statuses().iter().any(|status| status.health.term > term);

    [1, 2].into_iter().for_each(disconnect_follower);
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(!has_new_term(), "{:?}", station.list_statuses());

    disconnect_follower(3);
    station.wait_until("an election", has_new_term).await;
}

#[tokio::test]
async fn entry_that_is_in_transit_for_several_timeouts_is_sent_once() {
    const ENTRY_BYTES: usize = 1 << 20;
    let station = Station::start(3).await;
    station.links.lock().bytes_per_second = Some(ENTRY_BYTES as u64 / 4);

    station.commit_payload(vec![1; ENTRY_BYTES]).await;
    station.commit_payload("later").await;

    station.wait_until_converged().await;
    assert_eq!(station.links.lock().limited_bytes / ENTRY_BYTES, 2);
}
