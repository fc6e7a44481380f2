"""Failing writes to the leader's mirror stop other stations' realms on all nodes of the organization.

docs/replication.md says that a failed write stops the node. The leader instead stays the gateway and applies nothing.
strace fails each pwrite64 to the leader's mirror segments with EIO. The control does the same on a follower.
"""

import json
import time

from harness import (
    IS_CONTROL,
    attach_strace,
    create_organization,
    create_shared_realm,
    find_leader,
    post_lines,
    run_case,
    run_cli,
    wait_until,
)

CATCH_UP_TIMEOUT_SECONDS = 75


def get_commit_number(node, realm_id):
    heads = node.try_get_operator_json("/heads") or []
    return next((head["commit_number"] for head in heads if head["realm"] == realm_id), None)


def run_scenario():
    nodes = create_organization("alpha", 3, worker_threads=None)
    create_organization("beta", 1, worker_threads=None)
    realm_id = create_shared_realm("notes", "beta", "alpha")
    time.sleep(3)
    leader = find_leader(nodes, 20)
    target = next(node for node in nodes if node is not leader) if IS_CONTROL else leader
    healthy_nodes = [node for node in nodes if node is not target]
    paths = [
        path
        for extension in ("records", "messages", "values")
        for path in (target.data_directory / "mirror").glob(f"*.{extension}")
    ]
    options = ["-e", "trace=pwrite64", "-e", "inject=pwrite64:error=EIO", *(f"-P{path}" for path in paths)]
    attach_strace(target, "-o", "/dev/null", *options)
    for _ in range(30):
        post_lines("notes", "beta", ["x" * 1000] * 50)
    commit_number = json.loads(run_cli("post", "notes", "last", "-c", "beta", "--json").stdout)["commit_number"]
    started_at = time.monotonic()
    has_caught_up = wait_until(
        lambda: all(get_commit_number(node, realm_id) == commit_number for node in healthy_nodes),
        CATCH_UP_TIMEOUT_SECONDS,
        interval_seconds=1,
    )
    return has_caught_up, (
        f"after {time.monotonic() - started_at:.0f} s the healthy nodes are at commits "
        f"{[get_commit_number(node, realm_id) for node in healthy_nodes]} of {commit_number}; the failing node: "
        f"running = {target.is_running()}, leader = {target.is_leader()}, ready = {target.is_ready()}"
    )


run_case(run_scenario, "the failing node stops or hands over, and the two healthy nodes reach the last commit")
