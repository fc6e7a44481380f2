"""Once the realm's rules have refused the repetition of a key, no earlier call under that key can commit.

Promise: transactions.md, Idempotency keys. Trigger: the first call, whose request is delayed, is by a command of
6391ee76. In the control it is by this version. The repetition lacks the first call's file, as on another machine.
"""

import json
from pathlib import Path

from harness import (
    BINARY_6391EE76,
    IS_CONTROL,
    FaultProxy,
    Organization,
    create_realm,
    fail_first_batch,
    run_case,
    run_cli,
    run_json,
)


def run_scenario():
    alpha = Organization("alpha")
    alpha.add_person("holder")
    realm = create_realm("project", "alpha", "holder")
    run_cli("record", "put", realm, "key", "open", "--hold", "10m", "-c", "holder")
    operations = json.dumps([{"action": "record.put", "key": "key", "value": "paid", "expect": "any"}])
    proxy = FaultProxy(alpha.nodes[0], fail_first_batch("delay_request"))

    def run_transaction(binary=None):
        options = ["--idempotency-key", "payment", "-c", "alpha", "--endpoint", proxy.url, "--json"]
        result = run_cli("transaction", realm, "--file", "-", *options, input=operations, binary=binary, check=False)
        return json.loads(result.stderr)["error"]["code"]

    assert run_transaction(None if IS_CONTROL else BINARY_6391EE76) == "unknown_outcome"
    for path in Path().glob("**/unresolved-transactions/*"):
        path.unlink()
    code = run_transaction()
    run_cli("record", "put", realm, "key", "open", "--expect", "any", "-c", "holder")
    proxy.deliver_delayed_requests()
    value = run_json("record", "get", realm, "key", "-c", "holder")["value"]["text"]
    return code == "unknown_outcome" or value == "open", f"the repetition gets {code}, and the value is then {value}"


run_case(run_scenario, "the repetition is unknown, or the first call never commits")
