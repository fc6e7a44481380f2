"""Once the realm's rules have refused the repetition of a key, no earlier call under that key can commit.

Promise: transactions.md, Idempotency keys. The first call's request is delayed. Trigger: another machine's worker
repeats the same operations, and has read an older version of the record. In the control it has read the current one.
"""

import json
from pathlib import Path

from harness import IS_CONTROL, FaultProxy, Organization, create_realm, run_case, run_cli, run_json


def run_scenario():
    alpha = Organization("alpha")
    alpha.add_person("holder")
    realm = create_realm("project", "alpha", "holder")
    read_record = lambda worker: run_cli("record", "get", realm, "key", "--worker", worker, "-c", "alpha")
    run_cli("record", "put", realm, "key", "new", "-c", "holder")
    read_record("second")
    run_cli("record", "put", realm, "key", "open", "--expect", "any", "-c", "holder")
    read_record("first")
    if IS_CONTROL:
        read_record("second")
    operations = json.dumps([{"action": "record.put", "key": "key", "value": "paid"}])
    proxy = FaultProxy(alpha.nodes[0], lambda path, _: "delay_request" if path == "/v1/batch" else None)

    def run_transaction(worker, *options):
        options += "--idempotency-key", "payment", "--worker", worker, "-c", "alpha", "--json"
        result = run_cli("transaction", realm, "--file", "-", *options, input=operations, check=False)
        return json.loads(result.stderr)["error"]["code"] if result.returncode else "committed"

    assert run_transaction("first", "--endpoint", proxy.url, "--retry-timeout", "5s") == "unknown_outcome"
    for path in Path().glob("**/unresolved-transactions/*"):
        path.unlink()
    outcome = run_transaction("second")
    proxy.deliver_delayed_requests()
    value = run_json("record", "get", realm, "key", "-c", "holder")["value"]["text"]
    is_correct = outcome in ("committed", "unknown_outcome") or value == "open"
    return is_correct, f"the repetition ends with {outcome}, and the value is then {value}"


run_case(run_scenario, "the repetition is not refused, or the first call never commits")
