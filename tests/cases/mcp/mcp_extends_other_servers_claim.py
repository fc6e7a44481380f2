"""An MCP server that never claimed a record takes over another server's live claim with `extend`.

Both use one credential. The refused `claim` itself advises `extend`. The control gives the second server its own
REALMLOG_HOME, as on another machine.
"""

import os
import shutil

from harness import IS_CONTROL, WORK_DIRECTORY, McpServer, create_organization, run_case, run_cli

EXPECTED = "the second server's extension fails, and the holder's put commits"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    run_cli("record", "put", "project", "task", "todo")
    run_cli("grant", "issue", "worker", "--realm", "project", "-o", "worker.json")
    holder = McpServer("--credential", "worker.json")
    if IS_CONTROL:
        shutil.copytree("home", "second-home", ignore=shutil.ignore_patterns("record-versions"))
        os.environ["REALMLOG_HOME"] = str(WORK_DIRECTORY / "second-home")
    other = McpServer("--credential", "worker.json")
    arguments = {"circle": "project", "key": "task"}
    if "error" in holder.call_tool("claim", **arguments) or "error" not in other.call_tool("claim", **arguments):
        raise RuntimeError("expected the first claim to succeed and the second to fail")
    extension = other.call_tool("claim", extend=True, **arguments)
    result = holder.call_tool("put", value="done by the holder", **arguments)
    return "error" in extension and "error" not in result, f"extension: {extension}; holder's put: {result}"


run_case(run_scenario, EXPECTED)
