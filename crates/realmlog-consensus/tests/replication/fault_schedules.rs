//! Seeded schedules of faults under concurrent writes and reads.
//!
//! `REALMLOG_FAULT_SEED=N` runs other schedules than the fixed ones.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use realmlog_consensus::{ConsensusError, NodeIndex, Priority};
use realmlog_store::disk::DiskFaults;
use tokio::time::sleep;

use crate::station::{DiskImage, Station};

const FAULT_COUNT: usize = 12;
const CLIENT_COUNT: usize = 6;

/// Writes and reads on each node in turn, and returns the payloads that were refused for certain.
async fn run_client(station: &Station, client: usize, is_done: &AtomicBool) -> Vec<Bytes> {
    let mut refused = Vec::new();
    for sequence in (client..).take_while(|_| !is_done.load(Ordering::Relaxed)) {
        sleep(Duration::from_millis(2)).await;
        let Some(node) = station.list_nodes().into_iter().nth(sequence % 5) else { continue };
        let payload = Bytes::from(format!("{client}-{sequence}"));
        match node.propose(payload.clone(), Priority::Normal).await {
            Ok(position) => assert_eq!(station.oracle.lock().history[position].1, payload),
            Err(ConsensusError::OutcomeUnknown) => {}
            Err(_) => refused.push(payload),
        }
        let applied_anywhere = station.oracle.lock().history.len();
        if node.consensus.wait_for_read_barrier().await.is_ok() {
            assert!(node.history.lock().len() >= applied_anywhere, "a read was stale");
        }
    }
    refused
}

fn change_disk(station: &Station, index: NodeIndex, image: &DiskImage, generator: &mut StdRng) {
    let files: Vec<_> =
        station.read_disk(index).into_iter().filter(|(_, content)| !content.is_empty()).collect();
    let (path, mut content) = files[generator.random::<u32>() as usize % files.len()].clone();
    let used_bytes = content.iter().rposition(|byte| *byte != 0).unwrap_or(0) + 1;
    let offset = generator.random::<u32>() as usize % used_bytes;
    match generator.random_range(0..5) {
        0 => return station.wipe_disk(index),
        1 => return station.roll_back_disk(index, image),
        2 => return std::fs::remove_file(path).unwrap(),
        3 => content.truncate(offset),
        _ => content[offset] ^= 4,
    }
    std::fs::write(path, content).unwrap();
}

async fn inject_fault(station: &Station, node_count: NodeIndex, generator: &mut StdRng) {
    let random_index = generator.random_range(0..node_count);
    let index = if generator.random() {
        station.find_leader().unwrap_or(random_index)
    } else {
        random_index
    };
    let duration = Duration::from_millis(generator.random_range(50..900));
    let node = station.get_node(index);
    let mut stopped = Vec::new();
    match generator.random_range(0..10) {
        0 => station.isolate_node(index),
        1 => station.links.lock().blocked.extend([(index, (index + 1) % node_count)]),
        2 => station.links.lock().fault_generator = Some(StdRng::from_rng(generator)),
        3 => station.heal_network(),
        4 => node.disk.set_faults(DiskFaults {
            is_power_loss_disabled: false,
            is_short: false,
            sync_delay_ms: 80,
            is_full: generator.random(),
            fail_sync: false,
        }),
        5 => {
            stopped.push(index);
            station.kill_node(index).await;
        }
        6 | 7 => {
            stopped.extend(
                (0..node_count).filter(|other| generator.random::<bool>() || *other == index),
            );
            station.cut_power(&stopped).await;
        }
        _ => {
            // Only a minority may lose data at a time.
            station.heal_network();
            wait_until_all_vote(station).await;
            let image = station.read_disk(index);
            station.commit_payload(Bytes::new()).await;
            station.kill_node(index).await;
            change_disk(station, index, &image, generator);
            station.start_node(index).await;
        }
    }
    sleep(duration).await;
    node.disk.set_faults(DiskFaults::default());
    for index in stopped {
        station.start_node(index).await;
    }
}

async fn wait_until_all_vote(station: &Station) {
    for node in station.list_nodes() {
        let is_voting = async || {
            node.consensus
                .wait_for_read_barrier()
                .await
                .ok()
                .filter(|_| node.consensus.get_health().may_sign())
        };
        station.wait_for("a voter's recovery", is_voting).await;
    }
}

async fn run_schedule(node_count: NodeIndex, fixed_seed: u64) {
    let seed = std::env::var("REALMLOG_FAULT_SEED").map_or(0, |seed| seed.parse::<u64>().unwrap())
        * 100
        + fixed_seed;
    println!("seed {seed}");
    let mut generator = StdRng::seed_from_u64(seed);
    let station = Station::start_with(node_count, |config| {
        config.heartbeat_interval = Duration::from_millis(50);
        config.leader_timeout = Duration::from_millis(600);
        config.checkpoint_interval = Duration::from_millis(300);
    })
    .await;
    let is_done = AtomicBool::new(false);
    let faults = async {
        for _ in 0..FAULT_COUNT {
            inject_fault(&station, node_count, &mut generator).await;
        }
        station.heal_network();
        wait_until_all_vote(&station).await;
        is_done.store(true, Ordering::Relaxed);
    };

    let ((), refused) = tokio::join!(
        faults,
        join_all((0..CLIENT_COUNT).map(|client| run_client(&station, client, &is_done)))
    );

    station.commit_payload(Bytes::new()).await;
    station.wait_until_converged().await;
    let mut history = station.oracle.lock().history.clone();
    assert!(history.is_sorted_by_key(|(time_ms, _)| *time_ms));
    history.retain(|(_, payload)| !payload.is_empty());
    let payloads: BTreeSet<&Bytes> = history.iter().map(|(_, payload)| payload).collect();
    assert!(!payloads.is_empty());
    assert_eq!(payloads.len(), history.len(), "a proposal was applied twice");
    assert!(
        refused.iter().flatten().all(|payload| !payloads.contains(payload)),
        "a refused proposal was applied"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_nodes_keep_one_history() {
    run_schedule(3, 1).await;
}

#[tokio::test]
async fn three_nodes_keep_one_history_on_one_thread() {
    run_schedule(3, 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn five_nodes_keep_one_history() {
    run_schedule(5, 3).await;
}
