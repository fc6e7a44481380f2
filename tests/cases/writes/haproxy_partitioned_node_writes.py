"""Behind HAProxy, the CLI cannot write while one of three nodes is cut off from its siblings.

Its pipelined connection is a tunnel to that node. The node answers each attempt with a retryable outcome, so the
client never reconnects. In the control the client has the three nodes' own URLs, and the leader is cut off.
"""

import subprocess
import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    Node,
    create_organization,
    find_tunnel_node,
    partitioned_nodes,
    run_case,
    run_cli,
    start_haproxy,
    start_peer_proxy,
    start_process,
    wait_until,
)


def run_scenario():
    nodes = create_organization("alpha", 3, prepare_node=start_peer_proxy, worker_threads=None)
    run_cli("context", "use", "alpha")
    run_cli("realm", "create", "project")
    options = [] if IS_CONTROL else ["--endpoint", start_haproxy(nodes)]
    client = start_process(
        [BINARY, "post", "project", "--lines", "--file", "-", *options],
        "client.log",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    print("first", file=client.stdin, flush=True)
    wait_until(lambda: "first" in run_cli("events", "project").stdout, 30, "the first line", interval_seconds=0.1)
    partitioned_nodes.append(next(filter(Node.is_leader, nodes)) if IS_CONTROL else find_tunnel_node(nodes))
    run_cli(
        "post",
        "project",
        "the majority works",
        "--endpoint",
        ",".join(node.url for node in nodes if node not in partitioned_nodes),
    )
    start_time = time.monotonic()
    client.communicate("second\n", timeout=90)
    return (
        client.returncode == 0,
        f"exit status {client.returncode} after {time.monotonic() - start_time:.1f} s {Path('client.log').read_text().strip()}",
    )


run_case(run_scenario, "`post --lines` commits its second line through one of the two healthy nodes")
