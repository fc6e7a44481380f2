//! Initialization, growth, replacement and leadership transfer.

use realmlog_consensus::{ConsensusError, RecoveryReason, Role};
use realmlog_store::disk::DiskFaults;

use crate::basics::start_stable_station;
use crate::station::Station;

#[tokio::test]
async fn station_grows_from_one_to_five_nodes() {
    let station = Station::start(1).await;
    for index in 1..5 {
        station.commit_payload("write").await;
        station.get_node(0).consensus.compact_log().await.unwrap();
        station.start_node(index).await;
        assert_eq!(station.get_status(index).health.role, Role::Recovering);
        station
            .wait_for("an addition", async || {
                station.get_node(index - 1).consensus.add_node(index).await.ok()
            })
            .await;
        station.wait_until_converged().await;
    }

    station.cut_power(&[0, 1]).await;

    assert!(station.commit_payload("write").await >= 4);
}

#[tokio::test]
async fn removed_leader_is_replaced_and_stays_out() {
    let station = Station::start(3).await;
    let [leader, follower, _] = station.wait_for_roles().await;
    let consensus = station.get_node(follower).consensus;
    station.commit_payload("before").await;
    station.start_node(3).await;
    station.wait_for("an addition", async || consensus.add_node(3).await.ok()).await;
    station.wait_until_converged().await;

    station.wait_for("a removal", async || consensus.remove_node(leader).await.ok()).await;

    station
        .wait_until("retirement", || {
            station.get_status(leader).recovery_reason == Some(RecoveryReason::Removed)
        })
        .await;
    station.commit_payload("after").await;
    assert_eq!(station.get_status(leader).health.role, Role::Recovering);
    station.kill_node(leader).await;
    station.wait_until_converged().await;
}

#[tokio::test]
async fn removal_that_is_only_in_the_log_is_not_committed() {
    let station = start_stable_station().await;
    let [leader, second, third] = station.wait_for_roles().await;
    let consensus = station.get_node(leader).consensus;
    station.commit_payload("before").await;
    let set_sync_delay = |sync_delay_ms| {
        station
            .get_node(second)
            .disk
            .set_faults(DiskFaults { sync_delay_ms, ..DiskFaults::default() })
    };
    set_sync_delay(2_000);

    let check_once_logged = async {
        station
            .wait_until("the removal's entry", || !consensus.get_status().has_member(third))
            .await;
        assert!(consensus.get_health().is_leader());
        assert!(!consensus.is_removal_committed(third));
        set_sync_delay(0);
    };
    tokio::join!(consensus.remove_node(third), check_once_logged).0.unwrap();

    station.wait_until("the committed removal", || consensus.is_removal_committed(third)).await;
}

#[tokio::test]
async fn invalid_operations_are_refused() {
    let station = Station::start(1).await;
    let consensus = station.get_node(0).consensus;
    let results = [
        consensus.remove_node(0).await,
        consensus.force_recovery(&[0], None).await,
        realmlog_consensus::initialize(&station.get_directory(0).join("raft"), &[0]),
        realmlog_consensus::initialize(&station.get_directory(1), &[]),
    ];
    for result in results {
        assert!(matches!(result, Err(ConsensusError::InvalidOperation(_))), "{result:?}");
    }
}

#[tokio::test]
async fn graceful_shutdown_transfers_leadership() {
    let station = start_stable_station().await;
    let [leader, second, third] = station.wait_for_roles().await;
    station.commit_payload("write").await;
    let term = station.get_status(leader).health.term;

    station.get_node(leader).consensus.shut_down().await;

    assert!([second, third].iter().any(|index| station.get_status(*index).health.term > term));
    let status = station.get_status(leader);
    assert_eq!(status.checkpoint_index, status.applied_index);
    assert_eq!(station.get_node(leader).consensus.wait_until_stopped().await, Ok(()));
    station.commit_payload("write").await;
}

#[tokio::test]
async fn leadership_goes_to_the_sibling_that_still_runs() {
    for is_killed in [true, false] {
        let station = start_stable_station().await;
        let [leader, mut stopped, mut running] = station.wait_for_roles().await;
        // Among equal logs, the highest Raft id is the first choice.
        if station.get_status(stopped).raft_id < station.get_status(running).raft_id {
            std::mem::swap(&mut stopped, &mut running);
        }
        station.wait_until_converged().await;
        let has_equal_logs = || {
            let members = station.get_status(leader).members;
            members.iter().all(|member| member.matched_index == members[0].matched_index)
        };
        station.wait_until("the acknowledgements", has_equal_logs).await;
        match is_killed {
            true => station.kill_node(stopped).await,
            false => station.isolate_node(stopped),
        }

        station.get_node(leader).consensus.transfer_leadership().await.unwrap();

        assert_eq!(station.wait_for_leader().await, running, "is_killed is {is_killed}");
    }
}
