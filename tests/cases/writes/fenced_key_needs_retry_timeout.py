"""A key must be free after a refusal, also for a command that repeats nothing.

Promise: transactions.md, "Idempotency keys". A call is refused for a hold, and the realm stays idle. The next
call writes another record, with `--retry-timeout 0s`. The control has the default timeout.
"""

import json
from pathlib import Path

from harness import IS_CONTROL, Organization, create_realm, run_cli, run_comparison_case, run_json


def run_scenario():
    Organization("alpha").add_person("holder")
    realm = create_realm("project", "alpha", "holder")
    run_json("record", "put", realm, "key", "open", "--hold", "10m", "-c", "holder")

    def run_transaction(record_key, *options):
        operations = [{"action": "record.put", "key": record_key, "value": "paid", "expect": "any"}]
        Path("operations.json").write_text(json.dumps(operations))
        arguments = ["--file", "operations.json", "--idempotency-key", "order", "-c", "alpha", "--json", *options]
        result = run_cli("transaction", realm, *arguments, check=False)
        return json.loads(result.stderr)["error"]["code"] if result.returncode else "committed"

    codes = [run_transaction("key"), run_transaction("other", *([] if IS_CONTROL else ["--retry-timeout", "0s"]))]
    return ["record_held", "committed"], codes


run_comparison_case(run_scenario)
