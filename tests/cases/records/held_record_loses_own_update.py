"""A single worker on a lagging mirror erases its own confirmed update while it holds a record.

Promise: CLI-3. The worker saves progress with `put --hold`, reads the record, and writes the result. The read returns the
value before its own put, but keeps that put's version. The member has one node, which was paused while others posted.
The control does not pause it.
"""

import signal
import time

from harness import IS_CONTROL, create_organization, create_shared_realm, run_case, run_cli, wait_until

EXPECTED = "the second put fails or keeps the first one's step"
BACKLOG_LINE_COUNT = 300_000


def run_scenario():
    create_organization("alpha", worker_threads=None)
    (node,) = create_organization("beta", worker_threads=None)
    realm_id = create_shared_realm("project")
    record = [realm_id, "plan", "-c", "beta", "--worker", "worker-1"]
    run_cli("record", "put", realm_id, "plan", "start", "-c", "alpha")
    wait_until(
        lambda: run_cli("record", "claim", *record, check=False).returncode == 0, 30, "the claim", interval_seconds=0.1
    )
    if not IS_CONTROL:
        node.process.send_signal(signal.SIGSTOP)
    run_cli("post", realm_id, "--lines", "--file", "-", "-c", "alpha", input="sample\n" * BACKLOG_LINE_COUNT)
    if IS_CONTROL:
        time.sleep(5)
    node.process.send_signal(signal.SIGCONT)
    run_cli("record", "put", *record, "start; step 1", "--hold", "5m")
    time.sleep(0.2)
    value = run_cli("record", "get", *record).stdout
    status = run_cli("record", "put", *record, f"{value}; step 2", check=False).returncode
    final_value = run_cli("record", "get", realm_id, "plan", "-c", "alpha").stdout
    return "step 1" in final_value, f"get printed {value!r}, put exited with {status}, the value is {final_value!r}"


run_case(run_scenario, EXPECTED)
