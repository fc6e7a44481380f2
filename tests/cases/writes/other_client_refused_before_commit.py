"""A repetition by another client must not be refused while the first call under its key can still commit.

Promise: transactions.md: "After `unknown_outcome`, repeat the call with its key."
Trigger: another person holds the record, and the first call's request is delayed. The repetition lacks the first call's
file, as on another machine. The delayed request commits once the hold has ended. In the control the file stays.
"""

import json
from pathlib import Path

from harness import IS_CONTROL, FaultProxy, Organization, create_realm, fail_first_batch, run_case, run_cli, run_json


def run_transaction(url, realm):
    options = ["--idempotency-key", "payment", "-c", "alpha", "--endpoint", url, "--json"]
    result = run_cli("transaction", realm, "--file", "operations.json", *options, check=False)
    return json.loads(result.stderr)["error"]["code"]


def run_scenario():
    alpha = Organization("alpha")
    alpha.add_person("holder")
    realm = create_realm("project", "alpha", "holder")
    run_cli("record", "put", realm, "key", "open", "--hold", "10m", "-c", "holder")
    operations = [{"action": "record.put", "key": "key", "value": "paid", "expect": "any"}]
    Path("operations.json").write_text(json.dumps(operations))
    proxy = FaultProxy(alpha.nodes[0], fail_first_batch("delay_request"))
    assert run_transaction(proxy.url, realm) == "unknown_outcome"
    (path,) = Path().glob("**/unresolved-transactions/*")
    if not IS_CONTROL:
        path.unlink()
    code = run_transaction(proxy.url, realm)
    run_cli("record", "put", realm, "key", "open", "--expect", "any", "-c", "holder")
    proxy.deliver_delayed_requests()
    value = run_json("record", "get", realm, "key", "-c", "holder")["value"]["text"]
    return code == "unknown_outcome" or value == "open", f"the repetition gets {code}, and the value is then {value}"


run_case(run_scenario, "the repetition is unknown, or the first call never commits")
