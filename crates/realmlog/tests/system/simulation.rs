//! `realmlog check simulate`: one trace per seed, and no violation.

use std::time::Duration;

use futures::{StreamExt, stream};
use serde_json::Value;

use crate::support::{Cli, has_text};

const CONCURRENT_RUN_COUNT: usize = 2;
const EXIT_TIMEOUT: Duration = Duration::from_secs(600);

/// Runs the simulation, which fails on any violation, and returns its report.
async fn run_simulation(cli: &Cli, arguments: &str) -> Value {
    let report = cli.run_json(&format!("check simulate {arguments}")).await;
    assert_eq!(report["violation_count"], 0);
    assert!(report["committed_event_count"].as_u64() > Some(200), "{report}");
    assert!(report["simulated_seconds"].as_f64() > Some(1.0), "{report}");
    report
}

/// The runs differ in their address space, their file system and the length of their paths.
#[tokio::test]
async fn equal_seeds_give_equal_traces_in_separate_processes() {
    let (cli, mut trace_hashes) = (Cli::new(), Vec::new());
    for seed in [1, 2] {
        let arguments = format!("--seed {seed} --max-overlap 16");
        let with_directory = format!("{arguments} --output-directory run-of-seed-{seed}");
        let (first, second) =
            tokio::join!(run_simulation(&cli, &arguments), run_simulation(&cli, &with_directory));
        assert_eq!(first, second);
        trace_hashes.push(first["trace_hash"].as_str().unwrap().to_owned());
    }
    assert_ne!(trace_hashes[0], trace_hashes[1]);
}

/// Only a path that does not exist is searched for secrets, which compiles static patterns.
#[tokio::test]
async fn new_output_directory_does_not_change_the_hash_seeds_of_nodes() {
    let kinds = "\
        kill,kill_leader,pause,restart,power_loss,node_partition,one_way_node_partition,\
        partial_partition,organization_partition,link_delay,clock_skew,slow_disk,full_disk,\
        failed_sync,archive_outage,wiped_disk,stale_disk,corrupt_disk,packet_loss,\
        connection_reset,slow_process,lying_peer,station_key_rotation,root_key_rotation,\
        realm_transfer";
    let arguments = format!("--seed 229 --duration 1 --load 50 --max-overlap 16 --kinds {kinds}");
    let (cli, with_directory) = (Cli::new(), format!("{arguments} --output-directory run"));
    let (first, second) =
        tokio::join!(run_simulation(&cli, &arguments), run_simulation(&cli, &with_directory));
    assert_eq!(first, second);
}

#[tokio::test]
async fn random_schedules_keep_every_promise() {
    let run_seed = async |seed| run_simulation(&Cli::new(), &format!("--seed {seed}")).await;
    stream::iter(1..=8).map(run_seed).buffer_unordered(CONCURRENT_RUN_COUNT).count().await;
}

#[tokio::test]
async fn many_organizations_catch_up_after_lies_losses_and_slow_processes() {
    let kinds = ["lying_peer", "packet_loss", "connection_reset", "slow_process"];
    let arguments =
        format!("--organizations 20 --duration 5 --max-overlap 50 --kinds {}", kinds.join(","));
    let report = run_simulation(&Cli::new(), &arguments).await;
    assert_eq!(report["organization_count"], 20);
    for kind in kinds {
        assert!(report["faults"][kind].as_u64() > Some(0), "no {kind} in {report}");
    }
}

/// Runs one episode of `kind`, twice. The traces must be equal, and have each of `observations`.
async fn run_own_episode(kind: &str, observations: &[&str]) {
    let (cli, arguments) = (Cli::new(), format!("--seed 1 --organizations 4 --kinds {kind}"));
    let (report, repetition) =
        tokio::join!(run_simulation(&cli, &arguments), run_simulation(&cli, &arguments));
    assert_eq!(report, repetition);
    assert_eq!(report["faults"][kind], 1);
    for name in observations {
        assert!(report["observations"][name].as_u64() > Some(0), "no {name} in {report}");
    }
}

#[tokio::test]
async fn failed_transfer_leaves_the_realm_writable() {
    run_own_episode("failed_transfer", &["failed_transfers", "committed_realm.transfer"]).await;
}

#[tokio::test]
async fn restore_loses_only_commits_that_nobody_else_held() {
    run_own_episode("lossy_restore", &["lost_commits", "lost_receipts"]).await;
}

#[tokio::test]
async fn repeated_restores_lose_only_commits_that_nobody_else_held() {
    run_own_episode("repeated_restore", &["lost_commits", "lost_receipts"]).await;
}

#[tokio::test]
async fn skipped_holder_keeps_its_commits_after_a_reopening() {
    run_own_episode("skipped_holder", &["lost_commits", "diverged_realms"]).await;
}

#[tokio::test]
async fn simulation_exits_after_its_output_is_closed() {
    let (cli, (reader, pipe)) = (Cli::new(), std::io::pipe().unwrap());
    drop(reader);
    let mut command =
        cli.build_command("check simulate --organizations 3 --duration 1 --kinds kill");
    let exit = command.stdout(pipe.try_clone().unwrap()).stderr(pipe).status();
    let status = tokio::time::timeout(EXIT_TIMEOUT, exit).await.unwrap().unwrap();
    assert_eq!(status.code(), Some(1));
}

#[tokio::test]
async fn real_processes_refuse_a_simulated_kind_of_fault() {
    let expected_text = "--kinds packet_loss needs `realmlog check simulate`";
    Cli::new().assert_failure("check faults --kinds kill,packet_loss", expected_text).await;
}

/// In virtual time, each impairment leads to a handover whatever the machine's load.
#[tokio::test]
async fn impaired_leaders_hand_over_and_keep_every_promise() {
    for (kind, reason) in [
        ("leader_uplink_loss", "reaches other organizations"),
        ("slow_leader_cpu", "waits for a CPU"),
        ("slow_leader_disk", "writes its log"),
        ("slow_leader_links", "reaches its siblings"),
    ] {
        let options =
            "--organizations 3 --duration 1 --max-overlap 1 --hold 6 --output-directory run";
        let cli = Cli::new();
        run_simulation(&cli, &format!("--kinds {kind} {options}")).await;
        let mut entries = std::fs::read_dir(cli.directory().join("run")).unwrap().flatten();
        let has_handover = entries.any(|it| it.path().is_dir() && has_text(&it.path(), reason));
        assert!(has_handover, "no handover after {kind}");
    }
}

#[tokio::test]
async fn overload_keeps_every_promise() {
    let arguments = "--organizations 3 --duration 2 --kinds overload,kill_leader,slow_leader_links";
    let report = run_simulation(&Cli::new(), arguments).await;
    assert!(report["faults"]["overload"].as_u64() > Some(0), "{report}");
}
