"""While its node is down, the MCP tool `wait` reports no events and `stale_reason: null`, although events have committed.

The tool's description says that `stale_reason` is not null if events may exist that have not reached the caller.
"""

import json

from harness import IS_CONTROL, McpServer, create_organization, create_shared_realm, run_case, run_cli


def run_scenario():
    create_organization("alpha", worker_threads=None)
    (beta,) = create_organization("beta", worker_threads=None)
    realm_id = create_shared_realm("project")
    run_cli("grant", "issue", "worker", "-o", "worker.json", "-c", "beta")
    server = McpServer("-c", "beta", "--credential", "worker.json")
    cursor = server.call_tool("read", circle=realm_id)["cursor"]
    if not IS_CONTROL:
        beta.process.kill()
    run_cli("post", "project", "urgent", "-c", "alpha")
    results = [
        server.call_tool("wait", circle=realm_id, after=cursor, **options) for options in ({"timeout_seconds": 5}, {})
    ]
    is_correct = lambda result: "error" in result or result["events"] or result["stale_reason"] is not None
    return all(
        map(is_correct, results)
    ), f"with a timeout of 5 s: {json.dumps(results[0])[:100]}; with the default: {json.dumps(results[1])[:100]}"


run_case(run_scenario, "the event, an error or a stale_reason")
