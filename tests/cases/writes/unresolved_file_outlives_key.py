"""A command must forget an unknown transaction once its idempotency key's 24 hours have passed.

Two keyed transactions end with `unknown_outcome`, and their files are made 25 hours old. One is then repeated while
another person still holds its record. In the control the files are 23 hours old.
The station is of a release without fences, so its refusal does not end the first call.
"""

import json
import os
import time
from pathlib import Path

from harness import (
    BINARY_6391EE76,
    IS_CONTROL,
    FaultProxy,
    Organization,
    create_realm,
    fail_first_batch,
    run_cli,
    run_comparison_case,
)


def run_transaction(url, realm, key):
    options = ["--idempotency-key", key, "-c", "alpha", "--endpoint", url, "--json"]
    result = run_cli("transaction", realm, "--file", "operations.json", *options, check=False)
    return json.loads(result.stderr)["error"]["code"]


def list_files():
    return list(Path().glob("**/unresolved-transactions/*"))


def run_scenario():
    alpha = Organization("alpha", binary=BINARY_6391EE76)
    alpha.add_person("holder")
    realm = create_realm("project", "alpha", "holder")
    run_cli("record", "put", realm, "key", "open", "--hold", "10m", "-c", "holder")
    operations = [{"action": "record.put", "key": "key", "value": "paid", "expect": "any"}]
    Path("operations.json").write_text(json.dumps(operations))
    for key in "first", "second":
        proxy = FaultProxy(alpha.nodes[0], fail_first_batch("drop_request"))
        assert run_transaction(proxy.url, realm, key) == "unknown_outcome"
    assert len(list_files()) == 2
    modification_time = time.time() - (23 if IS_CONTROL else 25) * 3600
    for path in list_files():
        os.utime(path, (modification_time, modification_time))
    actual = run_transaction(alpha.nodes[0].url, realm, "first"), len(list_files())
    return ("unknown_outcome", 2) if IS_CONTROL else ("record_held", 0), actual


run_comparison_case(run_scenario)
