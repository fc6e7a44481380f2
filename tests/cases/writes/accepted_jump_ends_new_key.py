"""A restart must not end an idempotency key that is seconds old while the clocks are right and do not step.

Promise: transactions.md, "Idempotency keys". The machine was paused for two days while its node ran. A keyed
transaction is sent, the node restarts as `doctor` advises, and the call is repeated. The first call may fail only while
the jump is ignored, and only with the error that names it. Needs libfaketime. `--control` stops the node and reboots.
"""

import json
from pathlib import Path

from harness import create_organization, create_realm, enable_faketime, run_cli, run_comparison_case, run_json
from harness.scenarios.paused_machine import pause_running_node

JUMP_ERROR = "takes no new idempotency key while station time ignores a jump"


def run_scenario():
    (node,) = create_organization("alpha", prepare_node=enable_faketime)
    realm = create_realm("project", "alpha")
    pause_running_node(node)
    is_jump_ignored = node.get_replica_status()["ignored_clock_jump_ms"] > 0
    Path("operations.json").write_text(json.dumps([{"action": "message.post", "text": "payment"}]))
    arguments = "transaction", realm, "--file", "operations.json", "--idempotency-key", "payment"
    if is_jump_ignored:
        first_call = run_cli("--json", *arguments, "--retry-timeout", "2s", check=False)
    else:
        first_call = run_cli("--json", *arguments)
    node.restart_server()
    repetition = run_json(*arguments)
    post_count = sum(event["action"]["type"] == "message.post" for event in run_json("events", realm)["events"])
    if first_call.returncode == 0:
        return (False, True, 1), (json.loads(first_call.stdout)["is_repeated"], repetition["is_repeated"], post_count)
    # A postponed call may still commit after the restart, so the repetition may be the first use or not.
    error = first_call.stdout + first_call.stderr
    return (JUMP_ERROR, 1), (JUMP_ERROR if JUMP_ERROR in error else error, post_count)


run_comparison_case(run_scenario)
