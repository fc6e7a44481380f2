"""A worker that waits for a task at a member's node keeps waiting while the realm's station is down.

Promise: reads.md: a node serves another station's realm also if no other organization is reachable.
Trigger: the station stops for longer than the worker's retry timeout. A proxy only shows when the worker waits. In the
control the station keeps running.
"""

import threading
from pathlib import Path

from harness import (
    IS_CONTROL,
    FaultProxy,
    Organization,
    build_cli_command,
    create_shared_realm,
    run_case,
    run_cli,
    start_process,
)

NOT_FOUND_STATUS = 4


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    realm = create_shared_realm("project")
    proxy, is_waiting = FaultProxy(beta.nodes[0]), threading.Event()
    proxy.select_fault = lambda path, body: is_waiting.set() if "wait=true" in path else None
    run_cli("context", "add", "worker", "--credential", "beta.json", "--endpoint", proxy.url)
    options = ["--wait", "20s", "--retry-timeout", "8s", "-c", "worker"]
    worker = start_process(build_cli_command("task", "claim-next", realm, *options), "worker.log")
    assert is_waiting.wait(30), Path("worker.log").read_text()
    if not IS_CONTROL:
        alpha.stop_servers()
    status = worker.wait(60)
    return status == NOT_FOUND_STATUS, f"status {status}: {Path('worker.log').read_text().strip()}"


run_case(run_scenario, "the worker reports that no task is free once its wait has ended")
