"""A `wait` without a progress token ends after 50 s, because a host aborts a silent call and loses the cursor.

One with a token lasts as long as it asks. In the control, both ask for 1 s.
"""

import json
import select
import time

from harness import IS_CONTROL, McpServer, create_organization, create_realm, run_case, run_cli

SILENT_SECONDS, REPORTED_SECONDS = (1, 1) if IS_CONTROL else (600, 53)


def start_wait(timeout_seconds, metadata):
    process = McpServer("-c", "alpha", "--credential", "worker.json").process
    parameters = {"name": "wait", "arguments": {"circle": "project", "timeout_seconds": timeout_seconds}, **metadata}
    request = {"jsonrpc": "2.0", "id": 2, "method": "tools/call", "params": parameters}
    print(json.dumps(request), file=process.stdin, flush=True)
    return process.stdout


def run_scenario():
    create_organization("alpha")
    create_realm("project", "alpha")
    run_cli("grant", "issue", "worker", "-o", "worker.json", "-c", "alpha")
    silent_output, start_time = start_wait(SILENT_SECONDS, {}), time.monotonic()
    reported_output = start_wait(REPORTED_SECONDS, {"_meta": {"progressToken": 7}})
    next(line for line in reported_output if "result" in json.loads(line))
    elapsed_seconds = time.monotonic() - start_time
    has_cursor = bool(select.select([silent_output], [], [], 20)[0]) and "cursor" in silent_output.readline()
    return has_cursor and elapsed_seconds >= REPORTED_SECONDS, f"{has_cursor=}, {elapsed_seconds=:.1f}"


run_case(run_scenario, "the call without a token returns a cursor, and the one with a token is not shortened")
