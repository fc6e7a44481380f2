"""A worker's `record get` after its own claim returns an older value, and its `put` then erases a confirmed update.

Promise: CLI-3. `record claim` prints no value, so a worker runs claim, get and put. Each command is a new process without
`min_commit`, and a read during a claim keeps the claim's version. Here the member's first endpoint is paused during the
claim, and is still catching up during the get. The control does not pause it.
"""

import signal
import time

from harness import IS_CONTROL, create_organization, create_shared_realm, run_case, run_cli, wait_until

EXPECTED = "the worker's put fails or keeps the confirmed step"
BACKLOG_LINE_COUNT = 20_000
TRIAL_COUNT = 3


def run_trial(node, key):
    worker = ["-c", "beta", "--worker", "worker-1"]
    run_cli("record", "put", "project", key, "step 1", "-c", "alpha")
    time.sleep(1)
    if not IS_CONTROL:
        node.process.send_signal(signal.SIGSTOP)
    run_cli("post", "project", "--lines", "--file", "-", "-c", "alpha", input=f"{'x' * 999}\n" * BACKLOG_LINE_COUNT)
    run_cli("record", "put", "project", key, "step 1; confirmed step", "-c", "alpha")
    wait_until(
        lambda: run_cli("record", "claim", "project", key, *worker, check=False).returncode == 0,
        30,
        "the claim",
        interval_seconds=0.1,
    )
    node.process.send_signal(signal.SIGCONT)
    value = run_cli("record", "get", "project", key, *worker).stdout
    status = run_cli("record", "put", "project", key, f"{value}; step of the worker", *worker, check=False).returncode
    return value, status, run_cli("record", "get", "project", key, "-c", "alpha").stdout


def run_scenario():
    create_organization("alpha", worker_threads=None)
    nodes = create_organization("beta", 3, worker_threads=None)
    create_shared_realm("project")
    for trial in range(TRIAL_COUNT):
        value, status, final_value = run_trial(nodes[0], f"plan-{trial}")
        description = f"trial {trial}: get printed {value!r}, put exited with {status}, the value is {final_value!r}"
        if "confirmed step" not in final_value:
            return False, description
    return True, description


run_case(run_scenario, EXPECTED)
