"""The CLI and the MCP server report a write of unknown outcome as a definite `version_conflict`, and it commits later.

The writer has read the record as absent. Its first request is delayed, and the retry meets another writer's record.
"""

from harness import IS_CONTROL, FaultProxy, McpServer, create_organization, fail_first_batch, run_case, run_cli


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    run_cli("context", "use", "alpha")
    run_cli("realm", "create", "project")
    run_cli("grant", "issue", "worker", "-o", "worker.json")
    descriptions, has_passed = [], True
    for client in ("cli", "mcp"):
        key = f"lock-{client}"
        proxy = FaultProxy(node, fail_first_batch(None if IS_CONTROL else "delay_request"))
        options = ["--endpoint", proxy.url, "--credential", "worker.json", "--worker", client]
        if client == "cli":
            run_cli("record", "get", "project", key, *options, check=False)
        else:
            server = McpServer(*options)
            server.call_tool("get", circle="project", key=key)
        run_cli("record", "put", "project", key, "other", "--expect", "absent", "--worker", "other")
        if client == "cli":
            exit_status = run_cli("record", "put", "project", key, "worker", *options, check=False).returncode
            report, is_unknown = f"exit status {exit_status}", exit_status == 7
        else:
            code = server.call_tool("put", circle="project", key=key, value="worker")["error"]["code"]
            report, is_unknown = code, code == "unknown_outcome"
        run_cli("record", "delete", "project", key, "--expect", "any", "--worker", "other")
        proxy.deliver_delayed_requests()
        value = run_cli("record", "get", "project", key, "--worker", "other", check=False).stdout
        has_passed &= is_unknown or value != "worker"
        descriptions.append(f"{client}: {report}, and the put {'committed' if value == 'worker' else 'did not commit'}")
    return has_passed, "; ".join(descriptions)


run_case(run_scenario, "exit status 7 and unknown_outcome, or a put that never commits")
