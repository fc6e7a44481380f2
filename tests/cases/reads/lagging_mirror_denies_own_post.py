"""On a lagging mirror, `message redact` says that the caller's confirmed post does not exist, and does not retry.

Promise: CLI-1 (status 4 is "not found", and 6 is "try again"); reads.md, "Acting on a read". The member's node was paused
while others posted. The control does not pause it.
"""

import signal
import time

from harness import IS_CONTROL, create_organization, create_shared_realm, run_case, run_cli, run_json

EXPECTED = "neither command exits with status 4"
BACKLOG_LINE_COUNT = 300_000


def run_scenario():
    create_organization("alpha", worker_threads=None)
    (node,) = create_organization("beta", worker_threads=None)
    realm_id = create_shared_realm("project")
    if not IS_CONTROL:
        node.process.send_signal(signal.SIGSTOP)
    run_cli("post", realm_id, "--lines", "--file", "-", "-c", "alpha", input="sample\n" * BACKLOG_LINE_COUNT)
    if IS_CONTROL:
        time.sleep(5)
    node.process.send_signal(signal.SIGCONT)
    event_id = run_json("post", realm_id, "posted by mistake", "-c", "beta")["event_id"]
    time.sleep(0.2)
    lookup = run_cli("events", realm_id, "--id", event_id, "-c", "beta", check=False)
    redaction = run_cli("message", "redact", realm_id, event_id, "-c", "beta", check=False)
    statuses = lookup.returncode, redaction.returncode
    return 4 not in statuses, f"`events --id` and `message redact` exited with {statuses} {redaction.stderr.strip()}"


run_case(run_scenario, EXPECTED)
