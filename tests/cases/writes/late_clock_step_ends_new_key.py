"""An idempotency key that is seconds old must survive the correction of clocks that were two days behind.

Promise: transactions.md, "Idempotency keys". A machine resumes with the time of its pause, and a keyed transaction
commits. The clocks then step, the node restarts as `doctor` advises, and the call is repeated. Needs libfaketime. In the
control the step and the restart precede the first call.
"""

import json
from pathlib import Path

from harness import IS_CONTROL, create_organization, create_realm, enable_faketime, run_comparison_case, run_json
from harness.scenarios.paused_machine import pause_running_node


def run_scenario():
    (node,) = create_organization("alpha", prepare_node=enable_faketime)
    realm = create_realm("project", "alpha")
    Path("operations.json").write_text(json.dumps([{"action": "message.post", "text": "payment"}]))
    arguments = "transaction", realm, "--file", "operations.json", "--idempotency-key", "payment"
    if IS_CONTROL:
        pause_running_node(node)
    run_json(*arguments)
    if not IS_CONTROL:
        pause_running_node(node)
    node.restart_server()
    repetition = run_json(*arguments)
    post_count = sum(event["action"]["type"] == "message.post" for event in run_json("events", realm)["events"])
    return (True, 1), (repetition["is_repeated"], post_count)


run_comparison_case(run_scenario)
