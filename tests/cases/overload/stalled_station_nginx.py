"""Behind default nginx, a Rust SDK client's writes to a stalled station block its writes to a healthy one, and its reads.

All requests to an HTTP/1.1 endpoint share 64 permits, and a write to a stalled station holds one until it times out.
The control connects to the node directly.
"""

import signal
import subprocess
from pathlib import Path

from harness import (
    IS_CONTROL,
    build_rust_client,
    create_organization,
    create_shared_realm,
    run_case,
    run_cli,
    start_nginx,
    start_process,
)

SOURCE = r"""
use std::time::{Duration, Instant};
use realmlog_client::{Client, Connection, ConnectionOptions};

#[tokio::main(flavor = "current_thread")]
async fn main() -> realmlog_client::Result<()> {
    let endpoint = std::env::args().nth(1).unwrap();
    let client = Client::from_file(Connection::new(ConnectionOptions::new([endpoint]))?, "beta.json")?;
    let (remote, local) = (client.resolve_circle("remote").await?, client.resolve_circle("local").await?);
    client.post_message(remote.0, remote.1, "warm-up").await?;
    client.post_message(local.0, local.1, "warm-up").await?;
    println!("ready");
    std::io::stdin().read_line(&mut String::new()).unwrap();
    let writer = client.clone();
    tokio::spawn(async move {
        for _ in 0..1000 {
            let writer = writer.clone();
            tokio::spawn(async move { writer.post_message(remote.0, remote.1, "x").await });
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    });
    let (start, mut write_latency, mut read_latency, mut write_count) = (Instant::now(), Duration::ZERO, Duration::ZERO, 0);
    while start.elapsed() < Duration::from_secs(20) {
        let (write_start, read_start) = (Instant::now(), Instant::now());
        let write = async { client.post_message(local.0, local.1, "x").await.map(|_| write_start.elapsed()) };
        let read = async { client.get_head(local.0).await.map(|_| read_start.elapsed()) };
        let latencies = tokio::try_join!(write, read)?;
        (write_latency, read_latency, write_count) = (write_latency.max(latencies.0), read_latency.max(latencies.1), write_count + 1);
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    println!("{} {} {write_count}", write_latency.as_millis(), read_latency.as_millis());
    Ok(())
}
"""


def run_scenario():
    program = build_rust_client("stalled_station_nginx", SOURCE)
    (alpha,), (beta,) = (
        create_organization("alpha", worker_threads=None),
        create_organization("beta", worker_threads=None),
    )
    create_shared_realm("remote")
    run_cli("realm", "create", "local", "-c", "beta")
    endpoint = beta.url if IS_CONTROL else start_nginx(beta.url)
    client = start_process([program, endpoint], "client.log", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    client.stdout.readline()
    alpha.process.send_signal(signal.SIGSTOP)
    output = client.communicate("\n", timeout=90)[0]
    if client.returncode:
        raise RuntimeError(Path("client.log").read_text())
    write_ms, read_ms, write_count = map(int, output.split())
    return (
        max(write_ms, read_ms) < 1500,
        f"in the healthy realm, the slowest write took {write_ms} ms and the slowest read {read_ms} ms; {write_count} writes in 20 s",
    )


run_case(run_scenario, "50 writes/s to a paused station do not delay another station's realm (under 1,500 ms)")
