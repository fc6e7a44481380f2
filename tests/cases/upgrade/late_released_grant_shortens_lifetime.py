"""A renewal shortens the lifetime of an agent whose grant of version 0.2.0 committed more than 60 s late.

Promise: AUTH-5. A proxy holds every attempt to submit the grant until 65 s after the first. The control has no delay.
"""

import functools
import json
import os
import time
from pathlib import Path

from harness import IS_CONTROL, FaultProxy, create_organization, run_case, run_cli, run_program

DELAY_SECONDS = 0 if IS_CONTROL else 65


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    get_delivery_time = functools.cache(lambda: time.monotonic() + DELAY_SECONDS)

    def delay_grant(path, body):
        if path == "/v1/control/events":
            time.sleep(max(0, get_delivery_time() - time.monotonic()))

    path, proxy = Path("worker.json"), FaultProxy(node, delay_grant)
    options = ["--lifetime", "600s", "--retry-timeout", "120s", "--endpoint", proxy.url]
    run_program([os.environ["REALMLOG_RELEASED_BINARY"], "grant", "issue", "worker", "-o", path, *options])
    run_cli("grant", "renew", path)
    lifetime_ms = json.loads(path.read_text())["lifetime_ms"]
    return lifetime_ms == 600_000, f"lifetime_ms={lifetime_ms}"


run_case(run_scenario, "the renewal lasts the 600 s that the issuer chose")
