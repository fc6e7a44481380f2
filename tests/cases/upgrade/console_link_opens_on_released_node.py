"""The link of `realmlog console` works on a node of the last release, which knows no read-only token.

Promise: WEB-1. In the control the node runs this release.
"""

import json
import os
import subprocess
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    FaultProxy,
    create_organization,
    run_case,
    run_cli,
    set_default_binary,
    start_process,
    wait_until,
)

EXPECTED = "the link's first and renewed tokens read"


def run_scenario():
    if not IS_CONTROL:
        set_default_binary(Path(os.environ["REALMLOG_RELEASED_BINARY"]))
    (node,) = create_organization("alpha", worker_threads=None)
    run_cli("grant", "issue", "worker", "--lifetime", "1h", "-o", "worker.json")
    command = [BINARY, "--json", "console", "--follow", "--credential", "worker.json"]
    link = json.loads(start_process(command, "console.log", stdout=subprocess.PIPE).stdout.readline())
    send_request, body = FaultProxy(node).forward_request, json.dumps({"secret": link["url"].split("&secret=")[1]})
    fetch_token = lambda: json.loads(send_request("POST", "/v1/console/latest-token", body, {})[1])["token"]
    tokens = [link["token"], wait_until(fetch_token, 30, "a renewed token", interval_seconds=0.1)]
    statuses = [send_request("GET", "/v1/chain", None, {"authorization": f"Bearer {token}"})[0] for token in tokens]
    return statuses == [200, 200], f"HTTP statuses: {statuses}"


run_case(run_scenario, EXPECTED)
