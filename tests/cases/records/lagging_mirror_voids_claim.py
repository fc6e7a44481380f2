"""`record claim --extend` on a lagging mirror reports a conflict that did not happen, and forgets the claim.

Promise: CLI-3; cli.md (`claim --extend` prolongs a claim if nobody has written the record since).
Trigger: the member's node has not applied the worker's confirmed claim when the extension reads the record. After the
catch-up the worker can neither extend nor claim the record. The control has no backlog.
"""

import signal
import time

from harness import (
    IS_CONTROL,
    Organization,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)

EXPECTED = "no extension exits with status 5, and the one after the catch-up succeeds"
BACKLOG_EVENT_COUNT = 300_000


def run_scenario():
    Organization("alpha")
    beta = Organization("beta")
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    options = ["-c", "beta", "--worker", "one"]
    run_cli("record", "put", realm, "task", "todo", "-c", "alpha")
    retry_cli("record", "get", realm, "task", *options)
    if not IS_CONTROL:
        beta.nodes[0].process.send_signal(signal.SIGSTOP)
        run_cli("post", realm, "--lines", "--file", "-", "-c", "alpha", input="sample\n" * BACKLOG_EVENT_COUNT)
        beta.nodes[0].process.send_signal(signal.SIGCONT)
    claim = run_json("record", "claim", realm, "task", *options)
    time.sleep(0.2)
    first = run_cli("record", "claim", realm, "task", "--extend", *options, check=False)

    def has_applied_claim():
        return (
            run_json("record", "get", realm, "task", "-c", "beta", "--worker", "probe")["version"] >= claim["version"]
        )

    if not wait_until(has_applied_claim, 60):
        raise RuntimeError("beta has not applied the claim after 60 s")
    time.sleep(1)
    second = run_cli("record", "claim", realm, "task", "--extend", *options, check=False)
    summary = f"during the lag: {summarize_result(first)}; afterwards: {summarize_result(second)}"
    return first.returncode != 5 and second.returncode == 0, summary


run_case(run_scenario, EXPECTED)
