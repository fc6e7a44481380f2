"""A refusal ends the first call under its key, also across a restart, a restore and a transfer.

Promise: transactions.md, "Idempotency keys". The copies of each first call are delayed, and another machine's repetition
is refused for a hold. The copies arrive once the hold has ended, and a later call then commits. In the control the
copies are dropped.
"""

import json
import signal
from pathlib import Path

from harness import (
    IS_CONTROL,
    FaultProxy,
    Organization,
    create_realm,
    retry_cli,
    run_cli,
    run_comparison_case,
    transfer_realm,
)


def run_transaction(realm, key, *options):
    arguments = ["--file", "operations.json", "--idempotency-key", key, "-c", "alpha", "--json", *options]
    result = run_cli("transaction", realm, *arguments, check=False)
    return json.loads(result.stderr)["error"]["code"] if result.returncode else json.loads(result.stdout)["is_repeated"]


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    alpha.add_person("holder")
    realm = create_realm("project", "alpha", "holder", "beta")
    operations = [{"action": "record.put", "key": "key", "value": "paid", "expect": "any"}]
    Path("operations.json").write_text(json.dumps(operations))

    def restart_station():
        alpha.stop_servers(signal.SIGKILL)
        alpha.start_servers()

    def restore_station():
        alpha.restore_backup("restore.backup")
        alpha.recover_station()

    changes = {
        "restart": restart_station,
        "restore": restore_station,
        "transfer": lambda: transfer_realm(realm, beta.nodes[0], "alpha"),
    }
    results = {}
    for key, change_station in changes.items():
        run_cli("record", "put", realm, "key", "open", "--expect", "any", "--hold", "10m", "-c", "holder")
        if key == "restore":
            alpha.nodes[0].run_command("station", "backup", "restore.backup")
        proxy = FaultProxy(alpha.nodes[0], lambda path, body: "delay_request" if path == "/v1/batch" else None)
        assert run_transaction(realm, key, "--endpoint", proxy.url, "--retry-timeout", "1s") == "unknown_outcome"
        (path,) = Path().glob("**/unresolved-transactions/*")
        path.unlink()
        assert run_transaction(realm, key) == "record_held"
        change_station()
        retry_cli("record", "put", realm, "key", "open", "--expect", "any", "-c", "holder")
        if not IS_CONTROL:
            proxy.deliver_delayed_requests()
        results[key] = run_transaction(realm, key)
    return dict.fromkeys(changes, False), results


run_comparison_case(run_scenario)
