"""A command or MCP server that repeats a key must not report a refusal while the first call can still commit.

Promise: transactions.md: "After `unknown_outcome`, repeat the call with its key."
Trigger: another person holds the record, and the first call's request is delayed. Each call is a new process. The
delayed request commits once the hold has ended. In the control the first request is not delayed.
That needs a station of a release without fences. On a current one the repetition is refused, and that request ends.
"""

import json
from pathlib import Path

from harness import (
    BINARY_6391EE76,
    IS_CONTROL,
    FaultProxy,
    McpServer,
    Organization,
    create_realm,
    fail_first_batch,
    run_cli,
    run_comparison_case,
)


def call_command(url, realm, operations):
    Path("operations.json").write_text(json.dumps(operations))
    options = ["--idempotency-key", "command", "--credential", "agent.json", "--endpoint", url, "--json"]
    result = run_cli("transaction", realm, "--file", "operations.json", *options, check=False)
    return json.loads(result.stderr or result.stdout)


def call_mcp(url, realm, operations):
    server = McpServer("--credential", "agent.json", "--endpoint", url)
    return server.call_tool("transact", realm=realm, operations=operations, idempotency_key="mcp")


def repeat_calls(organization):
    name, holder = organization.name, f"{organization.name}-holder"
    organization.add_person(holder)
    realm = create_realm("project", name, holder)
    Path("agent.json").unlink(missing_ok=True)
    run_cli("grant", "issue", "agent", "-o", "agent.json", "-c", name)
    results = {}
    for key, make_call in ("command", call_command), ("mcp", call_mcp):
        operations = [{"action": "record.put", "key": key, "value": "paid", "expect": "any"}]
        run_cli("record", "put", realm, key, "open", "--hold", "10m", "-c", holder)
        proxy = FaultProxy(organization.nodes[0], fail_first_batch(None if IS_CONTROL else "delay_request"))
        results[key] = [make_call(proxy.url, realm, operations)["error"]["code"] for _ in range(2)]
        run_cli("record", "put", realm, key, "open", "--expect", "any", "-c", holder)
        proxy.deliver_delayed_requests()
        results[key].append(make_call(proxy.url, realm, operations)["is_repeated"])
    return results


def run_scenario():
    results = [repeat_calls(Organization("alpha", binary=BINARY_6391EE76)), repeat_calls(Organization("beta"))]
    expected = [["unknown_outcome", "unknown_outcome", True], ["unknown_outcome", "record_held", False]]
    if IS_CONTROL:
        expected = [["record_held", "record_held", False]] * 2
    return [dict.fromkeys(("command", "mcp"), outcomes) for outcomes in expected], results


run_comparison_case(run_scenario)
