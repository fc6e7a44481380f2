"""After one listing without a worker name, a worker's put overwrites a record that was created after its own listing.

Promise: cli.md, "Records": a write of a record that you have not seen fails if the record was written after your first
listing of a prefix of its key. Two named CLI workers, and two MCP servers, share a credential. The trigger is an
earlier listing of the whole circle, by a command without a name or by an MCP server that has ended.
"""

from harness import IS_CONTROL, McpServer, create_organization, run_case, run_cli

EXPECTED = "both puts of the first worker fail, and the second worker's confirmed values stay"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    run_cli("grant", "issue", "worker", "--realm", "project", "-o", "worker.json")
    if not IS_CONTROL:
        run_cli("record", "list", "project")
        earlier_server = McpServer("--credential", "worker.json")
        earlier_server.call_tool("list", circle="project")
        earlier_server.process.terminate()

    for name in ("first", "second"):
        run_cli("record", "list", "project", "--prefix", "task-", "--worker", name)
    run_cli("record", "put", "project", "task-1", "second", "--worker", "second")
    status = run_cli("record", "put", "project", "task-1", "first", "--worker", "first", check=False).returncode

    first_server, second_server = (McpServer("--credential", "worker.json") for _ in range(2))
    for server in (first_server, second_server):
        server.call_tool("list", circle="project", prefix="task-")
    second_server.call_tool("put", circle="project", key="task-2", value="second")["version"]
    error = first_server.call_tool("put", circle="project", key="task-2", value="first").get("error")
    values = [run_cli("record", "get", "project", key).stdout for key in ("task-1", "task-2")]
    return set(values) == {"second"}, f"CLI status: {status}; MCP error: {error}; values: {values}"


run_case(run_scenario, EXPECTED)
