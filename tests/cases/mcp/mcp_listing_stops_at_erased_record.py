"""The MCP tool `list` cannot finish a closed realm's records if a result's size limit falls on an erased record.

It then returns the put's event id as `next` instead of the node's token, and the node answers `invalid_cursor` on every
attempt, although nothing changes between the pages. The control erases no record.
"""

from harness import IS_CONTROL, McpServer, create_organization, run_case, run_cli

RECORD_COUNT, RETAINED_COUNT = 100, 20


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    keys = [f"key-{index:03}" for index in range(RECORD_COUNT)]
    for key in keys:
        run_cli("record", "put", "project", key, "x" * 100)
    run_cli("realm", "close", "project")
    if not IS_CONTROL:
        for key in keys[RETAINED_COUNT:]:
            run_cli("record", "erase", "project", key)
    run_cli("grant", "issue", "worker", "-o", "worker.json")
    server, listed_count, token = McpServer("--credential", "worker.json"), 0, None
    while True:
        result = server.call_tool("list", circle="project", limit=RECORD_COUNT, after=token)
        listed_count += len(result.get("records", []))
        if not (token := result.get("next")):
            return listed_count == RECORD_COUNT, f"{listed_count} records, error {result.get('error')}"


run_case(run_scenario, f"the pages hold {RECORD_COUNT} records")
