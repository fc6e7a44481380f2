"""Behind HAProxy, a Rust client that also reads cannot write while one of three nodes is paused.

Its pipelined connection is a tunnel to the paused node. The client reconnects only if the whole endpoint is silent,
and the other nodes keep answering its reads. In the control the client does not read.
"""

import signal
import subprocess

from harness import (
    IS_CONTROL,
    build_rust_client,
    create_organization,
    find_tunnel_node,
    run_case,
    run_cli,
    start_haproxy,
    start_process,
)

SOURCE = r"""
use std::time::{Duration, Instant};
use realmlog_client::{Client, Connection, ConnectionOptions};

#[tokio::main(flavor = "current_thread")]
async fn main() -> realmlog_client::Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let client = Client::from_file(Connection::new(ConnectionOptions::new([&arguments[1]]))?, "alpha.json")?;
    let (realm, circle) = client.resolve_circle("project").await?;
    client.post_message(realm, circle, "warm-up").await?;
    println!("ready");
    std::io::stdin().read_line(&mut String::new()).unwrap();
    let (reader, read_count) = (client.clone(), arguments[2].parse().unwrap());
    tokio::spawn(async move {
        for _ in 0..read_count {
            let reader = reader.clone();
            tokio::spawn(async move { reader.get_head(realm).await });
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
    let start = Instant::now();
    match client.post_message(realm, circle, "hello").await {
        Ok(_) => println!("committed after {:.1?}", start.elapsed()),
        Err(error) => println!("failed after {:.1?}: {error}", start.elapsed()),
    }
    Ok(())
}
"""


def run_scenario():
    program = build_rust_client("haproxy_hung_node_writes", SOURCE)
    nodes = create_organization("alpha", 3, worker_threads=None)
    run_cli("realm", "create", "project", "-c", "alpha")
    client = start_process(
        [program, start_haproxy(nodes), 0 if IS_CONTROL else 600],
        "client.log",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    assert client.stdout.readline() == "ready\n"
    paused_node = find_tunnel_node(nodes)
    paused_node.process.send_signal(signal.SIGSTOP)
    run_cli(
        "post",
        "project",
        "the majority works",
        "-c",
        "alpha",
        "--endpoint",
        ",".join(node.url for node in nodes if node is not paused_node),
    )
    result = client.communicate("\n", timeout=90)[0].strip()
    return result.startswith("committed"), result


run_case(run_scenario, "the write commits through one of the two healthy nodes")
