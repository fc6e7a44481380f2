"""After a failover, a client reads a state older than an event that its own subscription has delivered.

Subscriptions do not raise the client's `min_commit`. In Rust, `claim_record` then misses the hold of the version
that it claims, and takes a record that another worker with the same credential holds.
"""

import signal
import subprocess
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    build_python_command,
    build_rust_client,
    create_organization,
    create_shared_realm,
    get_person_reference,
    run_case,
    run_cli,
    run_python_client,
    start_process,
    wait_for_head,
)

BACKLOG_EVENT_COUNT = 500_000
PYTHON_SOURCE = """
import asyncio, sys, realmlog

async def main():
    async with realmlog.Client(realmlog.Connection(sys.argv[1].split(",")), "beta.json") as client:
        circle = await client.open_circle("project/tasks")
        async for record in circle.watch_records():
            print(record.text, flush=True)
            if record.text == "new":
                break
        await asyncio.to_thread(sys.stdin.readline)
        print((await circle.get_record("task")).text, flush=True)

asyncio.run(main())
"""
RUST_SOURCE = r"""
use std::time::Duration;
use realmlog_client::{Client, Connection, ConnectionOptions};

#[tokio::main(flavor = "current_thread")]
async fn main() -> realmlog_client::Result<()> {
    let endpoints = std::env::args().nth(1).unwrap();
    let client = Client::from_file(Connection::new(ConnectionOptions::new(endpoints.split(',')))?, "beta.json")?;
    let (realm, circle) = client.resolve_circle("project/tasks").await?;
    let (_, mut subscription) = client.list_then_watch(realm, circle).await?;
    println!("old");
    let version = subscription.next_event().await?.cursor.to_record_version();
    println!("new");
    tokio::task::spawn_blocking(|| std::io::stdin().read_line(&mut String::new())).await.unwrap().unwrap();
    let value = client.get_record(realm, circle, "task").await?.unwrap().value.unwrap();
    let claim = client.claim_record(realm, circle, "task", "new", version, Duration::from_secs(600)).await?;
    println!("{}, and its claim of the held record {}", value.as_text().unwrap(), if claim.is_some() { "succeeded" } else { "failed" });
    Ok(())
}
"""


def run_scenario():
    program = build_rust_client("read_after_subscription", RUST_SOURCE)
    run_python_client("import realmlog")
    (station,) = create_organization("alpha", worker_threads=None)
    nodes = create_organization("beta", 3, worker_threads=None)
    realm = create_shared_realm("project")
    run_cli("circle", "create", "project/tasks", "-c", "alpha")
    run_cli("invite", get_person_reference("beta"), "project/tasks", "-c", "alpha")
    run_cli("record", "put", "project/tasks", "task", "old", "-c", "alpha")
    wait_for_head(realm, station, *nodes)
    (leader,), (first, second) = (
        [node for node in nodes if node.is_leader()],
        [node for node in nodes if not node.is_leader()],
    )
    endpoints = ",".join(node.url for node in (first, second, leader))
    commands = {"Python": build_python_command(PYTHON_SOURCE), "Rust": [program]}
    clients = {
        name: start_process(
            [*command, endpoints], "client.log", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        for name, command in commands.items()
    }
    assert [client.stdout.readline() for client in clients.values()] == ["old\n"] * 2, Path("client.log").read_text()

    if not IS_CONTROL:
        second.process.send_signal(signal.SIGSTOP)
    run_cli("post", "project", "--lines", "--file", "-", "-c", "alpha", input="sample\n" * BACKLOG_EVENT_COUNT)
    run_cli("record", "put", "project/tasks", "task", "new", "--hold", "10m", "-c", "beta", "--endpoint", leader.url)
    assert [client.stdout.readline() for client in clients.values()] == ["new\n"] * 2, Path("client.log").read_text()
    time.sleep(3 if IS_CONTROL else 0)
    second.process.send_signal(signal.SIGCONT)
    first.process.kill()
    for client in clients.values():
        print(file=client.stdin, flush=True)
    results = {name: client.stdout.readline().strip() for name, client in clients.items()}
    assert all(results.values()), Path("client.log").read_text()
    has_passed = all(text.startswith("new") and "succeeded" not in text for text in results.values())
    return has_passed, "; ".join(f"{name} read {text}" for name, text in results.items())


run_case(
    run_scenario, "after its watch has delivered the value `new` with a hold, a client reads `new`, and a claim fails"
)
