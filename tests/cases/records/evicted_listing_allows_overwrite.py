"""A worker whose listing was evicted lists again, and then overwrites a record created since its first listing.

Promise: cli.md, "Records": a write of a record that you have not seen fails if the record was written after your first
listing of a prefix of its key. The second listing ends before that record. One worker runs commands, and the other is
an MCP server that continues an earlier command's name. The control has 10 other names, which evict nothing.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, McpServer, create_organization, run_case, run_cli

EXPECTED = "both puts fail, and the confirmed values stay"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    run_cli("grant", "issue", "worker", "--realm", "project", "-o", "worker.json")

    def run_record(worker_name, *arguments, **options):
        return run_cli("record", *arguments, "--worker", worker_name, "--credential", "worker.json", **options)

    for key in "ab":
        run_record("other", "put", "project", key, "other")
    for name in "command", "server":
        run_record(name, "list", "project")
    run_record("other", "put", "project", "y", "other")
    server = McpServer("--credential", "worker.json", "--worker", "server")
    server.call_tool("list", circle="project", limit=1)["next"]
    with ThreadPoolExecutor(4) as executor:
        names = [f"poll-{index}" for index in range(10 if IS_CONTROL else 1030)]
        list(executor.map(lambda name: run_record(name, "list", "project", "--prefix", "none"), names))
    run_record("other", "put", "project", "z", "other")

    run_record("command", "list", "project", "--limit", "1")
    status = run_record("command", "put", "project", "z", "late", check=False).returncode
    error = server.call_tool("put", circle="project", key="y", value="late").get("error", {}).get("code")
    values = [run_cli("record", "get", "project", key).stdout for key in "yz"]
    observed = status, error, values
    return observed == (5, "version_conflict", ["other", "other"]), observed


run_case(run_scenario, EXPECTED)
