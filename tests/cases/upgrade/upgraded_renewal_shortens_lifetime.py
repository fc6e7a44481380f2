"""The first renewal after an upgrade permanently shortens the lifetime of an agent whose 0.2.0 grant committed late.

Promise: AUTH-5 (a renewal keeps the lifetime). The node is down for 6 s while the 0.2.0 CLI renews the agent. The
control has no outage.
"""

import os
import time

from harness import IS_CONTROL, create_organization, run_case, run_json, run_program, start_process

EXPECTED = "both later renewals last 600 s"


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    released_binary = os.environ["REALMLOG_RELEASED_BINARY"]
    run_program([released_binary, "grant", "issue", "worker", "-o", "worker.json", "--lifetime", "600s"])
    if not IS_CONTROL:
        node.process.terminate()
        node.process.wait()
    renewal = start_process([released_binary, "grant", "renew", "worker.json"], "renewal.log")
    if not IS_CONTROL:
        time.sleep(6)
        node.start_server()
    if renewal.wait(60):
        raise RuntimeError(f"the released renewal exited with status {renewal.returncode}")
    lifetimes = []
    for _ in range(2):
        start_time = time.time()
        lifetimes.append(round(run_json("grant", "renew", "worker.json")["expires_at"] / 1000 - start_time))
    return min(lifetimes) >= 600, f"lifetimes in seconds: {lifetimes}"


run_case(run_scenario, EXPECTED)
