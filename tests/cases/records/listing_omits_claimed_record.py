"""A worker's `record list` omits the record that it has claimed, and its `put` then erases the confirmed value.

Promise: CLI-3; cli.md, Records ("Reads during a claim wait until the node has the claim"). The listing checks the claims
of only those keys that it returns. The member's first endpoint is paused while the record is created and claimed, and
is still catching up during the listing. The control does not pause it.
"""

import signal

from harness import IS_CONTROL, create_organization, create_shared_realm, run_case, run_cli, run_json, wait_until

EXPECTED = "the listing has the claimed record, or the put that follows it fails"
BACKLOG_LINE_COUNT = 20_000
TRIAL_COUNT = 3


def run_trial(node, key):
    worker = ["-c", "beta", "--worker", "worker-1"]
    if not IS_CONTROL:
        node.process.send_signal(signal.SIGSTOP)
    run_cli("post", "project", "--lines", "--file", "-", "-c", "alpha", input=f"{'x' * 999}\n" * BACKLOG_LINE_COUNT)
    run_cli("record", "put", "project", key, "confirmed step", "-c", "alpha")
    wait_until(
        lambda: run_cli("record", "claim", "project", key, *worker, check=False).returncode == 0,
        30,
        "the claim",
        interval_seconds=0.1,
    )
    node.process.send_signal(signal.SIGCONT)
    records = run_json("record", "list", "project", "--prefix", key, *worker)["records"]
    return len(records), run_cli("record", "put", "project", key, "first step", *worker, check=False).returncode


def run_scenario():
    create_organization("alpha", worker_threads=None)
    nodes = create_organization("beta", 3, worker_threads=None)
    create_shared_realm("project")
    for trial in range(TRIAL_COUNT):
        record_count, status = run_trial(nodes[0], f"plan-{trial}")
        description = f"trial {trial}: the listing has {record_count} records, and the put exited with {status}"
        if (record_count, status) == (0, 0):
            return False, description
    return True, description


run_case(run_scenario, EXPECTED)
