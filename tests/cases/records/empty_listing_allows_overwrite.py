"""A put that follows a listing without its key overwrites a record that was created since, in the CLI and in MCP.

Promise: cli.md, "Records": a write that follows a read (`get`, `list`) fails with `version_conflict` if the record has
been written since. The control learns of the absence with `get`.
"""

from harness import IS_CONTROL, McpServer, create_organization, run_case, run_cli

EXPECTED = "both puts fail, and the other person's confirmed values stay"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    run_cli("grant", "issue", "worker", "--realm", "project", "-o", "worker.json")
    server = McpServer("--credential", "worker.json")
    options = ["--credential", "worker.json", "--worker", "first"]
    if IS_CONTROL:
        run_cli("record", "get", "project", "task-1", *options, check=False)
        server.call_tool("get", circle="project", key="task-2")
    else:
        run_cli("record", "list", "project", "--prefix", "task-", *options)
        server.call_tool("list", circle="project", prefix="task-")
    keys = ("task-1", "task-2")
    for key in keys:
        run_cli("record", "put", "project", key, "of the person", "--expect", "absent")
    status = run_cli("record", "put", "project", "task-1", "of the agent", *options, check=False).returncode
    error = server.call_tool("put", circle="project", key="task-2", value="of the agent").get("error")
    values = [run_cli("record", "get", "project", key).stdout for key in keys]
    return set(values) == {"of the person"}, f"CLI status: {status}; MCP error: {error}; values: {values}"


run_case(run_scenario, EXPECTED)
