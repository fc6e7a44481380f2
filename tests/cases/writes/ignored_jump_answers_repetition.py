"""While station time ignores a jump, a repetition gets its first receipts, and a new key's error names the remedy.

Promise: transactions.md, "Idempotency keys". Needs libfaketime.
"""

import json
from pathlib import Path

from harness import (
    create_organization,
    create_realm,
    enable_faketime,
    run_cli,
    run_comparison_case,
    run_json,
    wait_until,
)
from harness.scenarios.paused_machine import pause_running_node


def run_scenario():
    (node,) = create_organization("alpha", prepare_node=enable_faketime)
    realm = create_realm("project", "alpha")
    Path("operations.json").write_text(json.dumps([{"action": "message.post", "text": "payment"}]))
    arguments = "transaction", realm, "--file", "operations.json", "--idempotency-key"
    run_json(*arguments, "earlier")
    pause_running_node(node)
    is_repeated = run_json(*arguments, "earlier")["is_repeated"]
    use_new_key = lambda: run_cli(*arguments, "later", "--retry-timeout", "2s", check=False)
    has_remedy = bool(wait_until(lambda: "restart each node" in use_new_key().stderr, 30))
    run_cli("post", realm, "without a key")
    post_count = sum(event["action"]["type"] == "message.post" for event in run_json("events", realm)["events"])
    return (True, True, 2), (is_repeated, has_remedy, post_count)


run_comparison_case(run_scenario)
