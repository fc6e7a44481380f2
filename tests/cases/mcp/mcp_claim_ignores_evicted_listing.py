"""A named MCP server lists a record as absent, its listing is evicted, and its claim and put overwrite a new record.

Promise: cli.md, "Records": `claim` fails once if a worker last saw the record absent, in a listing too.
The control has 10 other names, which evict nothing.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, McpServer, create_organization, run_case, run_cli


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    run_cli("grant", "issue", "worker", "--realm", "project", "-o", "worker.json")

    def run_record(worker_name, *arguments):
        return run_cli("record", *arguments, "--worker", worker_name, "--credential", "worker.json")

    server = McpServer("--credential", "worker.json", "--worker", "server")
    assert server.call_tool("list", circle="project")["records"] == []
    with ThreadPoolExecutor(4) as executor:
        names = [f"poll-{index}" for index in range(10 if IS_CONTROL else 1030)]
        list(executor.map(lambda name: run_record(name, "list", "project", "--prefix", "none"), names))
    run_record("other", "put", "project", "counter", 1)
    results = [server.call_tool("claim", circle="project", key="counter") for _ in range(2)]
    codes = [result.get("error", {}).get("code") for result in results]
    return codes == ["version_conflict", None], codes


run_case(run_scenario, "the claim fails once")
