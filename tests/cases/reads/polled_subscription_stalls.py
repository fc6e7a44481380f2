"""A Rust subscription that is read in a `select!` loop or with a timeout never leaves a silent node.

Reading is documented as cancel-safe, but each call starts the 9 s idle timer again. The control reads without cancellation.
"""

import signal
import subprocess

from harness import IS_CONTROL, Node, build_rust_client, create_organization, run_case, run_cli, start_process

SOURCE = r"""
use std::time::{Duration, Instant};
use realmlog_client::{Client, Connection, ConnectionOptions};

#[tokio::main(flavor = "current_thread")]
async fn main() -> realmlog_client::Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let client = Client::from_file(Connection::new(ConnectionOptions::new(arguments[1].split(',')))?, "alpha.json")?;
    let (realm, circle) = client.resolve_circle("project").await?;
    let (_, mut subscription) = client.list_then_watch(realm, circle).await?;
    subscription.next_item().await?;
    println!("ready");
    let (start, poll_interval) = (Instant::now(), Duration::from_secs(arguments[2].parse().unwrap()));
    while start.elapsed() < Duration::from_secs(45) {
        if let Ok(result) = tokio::time::timeout(poll_interval, subscription.next_event()).await {
            println!("{} after {:.0?}", if result.is_ok() { "event" } else { "error" }, start.elapsed());
            return Ok(());
        }
    }
    println!("nothing after {:.0?}, stale reason {:?}", start.elapsed(), subscription.get_stale_reason());
    Ok(())
}
"""


def run_scenario():
    program = build_rust_client("polled_subscription_stalls", SOURCE)
    nodes = create_organization("alpha", 3, worker_threads=None)
    run_cli("realm", "create", "project", "-c", "alpha")
    nodes.sort(key=Node.is_leader)
    endpoints = ",".join(node.url for node in nodes)
    client = start_process(
        [program, endpoints, 45 if IS_CONTROL else 5], "client.log", stdout=subprocess.PIPE, text=True
    )
    assert client.stdout.readline() == "ready\n"
    nodes[0].process.send_signal(signal.SIGSTOP)
    run_cli("post", "project", "urgent", "-c", "alpha", "--endpoint", nodes[-1].url)
    result = client.stdout.readline().strip()
    return result.startswith("event"), result


run_case(run_scenario, "with one of three nodes paused, the event arrives from another node after about 10 s")
