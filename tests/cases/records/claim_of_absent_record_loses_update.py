"""Two workers learn from `claim` that a record is absent, and the second one's put overwrites the first one's record.

Promise: cli.md, "Records": a write that follows a read or a claim fails if the record has been written since.
A claim that ends with `not_found` stores no observation, so the put expects any version. Both a command and an MCP server
do so. The control learns the absence from `get`.
"""

from harness import IS_CONTROL, McpServer, create_organization, run_case, run_cli


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    run_cli("grant", "issue", "worker", "--realm", "project", "-o", "worker.json")
    read_command = "get" if IS_CONTROL else "claim"

    def run_record(worker_name, command, *arguments):
        return run_cli("record", command, "project", *arguments, "--worker", worker_name, check=False)

    server = McpServer("--credential", "worker.json")
    server.call_tool(read_command, circle="project", key="b")
    if run_record("second", read_command, "a").returncode != 4:
        raise RuntimeError("expected record 'a' to be absent")
    for key in "ab":
        run_record("first", "put", key, "first", "--expect", "absent").check_returncode()
    run_record("second", "put", "a", "second")
    server.call_tool("put", circle="project", key="b", value="second")
    values = [run_record("checker", "get", key).stdout for key in "ab"]
    return values == ["first", "first"], values


run_case(run_scenario, "both late puts fail, and the confirmed values stay")
