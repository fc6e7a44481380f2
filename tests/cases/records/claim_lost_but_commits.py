"""Rust `claim_record` returns `Ok(None)` ("the claim was lost") for a write of unknown outcome, which then commits.

A worker without `read` claims a record that another actor holds for 3 s. The first request is delayed, and the retry
gets `record_held`, which does not cover the delayed copy.
"""

import time

from harness import (
    IS_CONTROL,
    FaultProxy,
    build_rust_client,
    create_organization,
    fail_first_batch,
    run_case,
    run_cli,
    run_json,
    run_program,
)

SOURCE = r"""
use std::time::Duration;
use realmlog_client::{Client, Connection, ConnectionOptions};

#[tokio::main(flavor = "current_thread")]
async fn main() -> realmlog_client::Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let client = Client::from_file(Connection::new(ConnectionOptions::new([&arguments[1]]))?, "worker.json")?;
    let (realm, circle) = client.resolve_circle("project").await?;
    let result = client.claim_record(realm, circle, "task", "claimed", arguments[2].parse().unwrap(), Duration::from_secs(600)).await;
    println!("{:?}", result.map_err(|error| error.to_string()));
    Ok(())
}
"""


def run_scenario():
    program = build_rust_client("claim_lost_but_commits", SOURCE)
    (node,) = create_organization("alpha", worker_threads=None)
    run_cli("context", "use", "alpha")
    run_cli("realm", "create", "project")
    run_cli("grant", "issue", "worker", "-o", "worker.json", "--action", "record.put")
    version = run_json("record", "put", "project", "task", "todo", "--hold", "3s")["version"]
    proxy = FaultProxy(node, fail_first_batch(None if IS_CONTROL else "delay_request"))
    result = run_program([program, proxy.url, version])
    time.sleep(4)
    proxy.deliver_delayed_requests()
    value = run_cli("record", "get", "project", "task").stdout
    return result != "Ok(None)" or value == "todo", f"claim_record returned {result}, and the value is {value!r}"


run_case(run_scenario, "an unknown outcome, or a claim that never commits")
