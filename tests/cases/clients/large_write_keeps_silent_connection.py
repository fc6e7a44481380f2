"""A Rust client's write of over 128 KiB must commit after its idle HTTP/2 connection has become silent.

The client also posts a small message every 200 ms, on its pipelined connection. In the control it does not.
"""

import subprocess

from harness import IS_CONTROL, build_rust_client, create_organization, create_realm, run_case, start_process
from harness.tcp_relay import TcpRelay

SOURCE = r"""
use std::time::{Duration, Instant};
use realmlog_client::{Client, Connection, ConnectionOptions};

#[tokio::main(flavor = "current_thread")]
async fn main() -> realmlog_client::Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let client = Client::from_file(Connection::new(ConnectionOptions::new([&arguments[1]]))?, "alpha.json")?;
    let (realm, circle) = client.resolve_circle("project").await?;
    client.post_message(realm, circle, "first").await?;
    println!("ready");
    std::io::stdin().read_line(&mut String::new()).unwrap();
    let (writer, small_post_count) = (client.clone(), arguments[2].parse().unwrap());
    tokio::spawn(async move {
        for _ in 0..small_post_count {
            tokio::time::sleep(Duration::from_millis(200)).await;
            writer.post_message(realm, circle, "small").await.unwrap();
        }
    });
    let start = Instant::now();
    match client.post_message(realm, circle, vec![b'x'; 140_000]).await {
        Ok(_) => println!("committed after {:.1?}", start.elapsed()),
        Err(error) => println!("failed after {:.1?}: {error}", start.elapsed()),
    }
    Ok(())
}
"""


def run_scenario():
    program = build_rust_client("large_write_keeps_silent_connection", SOURCE)
    (node,) = create_organization("alpha")
    create_realm("project", "alpha")
    relay = TcpRelay(node.client_port)
    command = [program, f"http://127.0.0.1:{relay.port}", 0 if IS_CONTROL else 1000]
    client = start_process(command, "client.log", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert client.stdout.readline() == "ready\n"
    for connection in relay.connections:
        connection.is_silent = connection.first_bytes.startswith(b"PRI * HTTP/2.0")
    result = client.communicate("\n", timeout=120)[0].strip()
    return result.startswith("committed"), result


run_case(run_scenario, "the write commits on a new connection")
