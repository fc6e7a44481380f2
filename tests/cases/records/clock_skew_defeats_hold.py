"""A client's wrong clock defeats holds, although every node's clock is right. Needs `faketime`.

1. A worker whose clock is 2 minutes ahead claims a record that a worker with the same credential has just held for 60 s.
2. A worker whose clock is 2 minutes behind gets a successful claim of 3 s in an idle realm. The hold has ended before it
   commits, so another agent claims the record at once.
In the control all clocks are right.
"""

import subprocess
import time

from harness import BINARY, IS_CONTROL, Organization, create_realm, log_progress, run_case, run_cli, summarize_result

EXPECTED = "in each case at most one of two claims succeeds within the duration of the hold"


def claim_record(key, credential, worker, hold, clock_offset):
    command = [
        BINARY,
        "record",
        "claim",
        "project",
        key,
        "--hold",
        hold,
        "--credential",
        credential,
        "--worker",
        worker,
    ]
    prefix = [] if IS_CONTROL or not clock_offset else ["faketime", "-m", "--exclude-monotonic", "-f", clock_offset]
    result = subprocess.run(prefix + command, capture_output=True, text=True, timeout=60)
    log_progress(command, summarize_result(result))
    return result.returncode


def run_scenario():
    Organization("alpha")
    run_cli("context", "use", "alpha")
    create_realm("project", "alpha")
    for name in ("first", "second"):
        run_cli("grant", "issue", name, "-o", f"{name}.json")
        run_cli("record", "put", "project", f"{name}-task", "todo")
    statuses = {
        "ahead": [
            claim_record("first-task", "first.json", "one", "60s", None),
            claim_record("first-task", "first.json", "two", "60s", "+120"),
        ]
    }
    time.sleep(5)
    statuses["behind"] = [
        claim_record("second-task", "first.json", "one", "3s", "-120"),
        claim_record("second-task", "second.json", "two", "3s", None),
    ]
    return [0, 0] not in statuses.values(), f"exit statuses of the two claims: {statuses}"


run_case(run_scenario, EXPECTED)
