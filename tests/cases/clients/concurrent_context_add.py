"""Concurrent `context add` commands each print "saved" and exit 0, but most contexts are lost.

contexts.toml is read, changed and replaced without a lock. With --control the commands run in sequence.
"""

from harness import BINARY, IS_CONTROL, create_organization, run_case, run_json, start_process

CONTEXT_COUNT = 12


def run_scenario():
    create_organization("alpha", worker_threads=None)
    commands = []
    for index in range(CONTEXT_COUNT):
        commands.append(
            start_process([BINARY, "context", "add", f"worker-{index}", "--credential", "alpha.json"], "context.log")
        )
        if IS_CONTROL:
            commands[-1].wait()
    success_count = sum(command.wait() == 0 for command in commands)
    stored_count = sum(name.startswith("worker-") for name in run_json("context", "list")["contexts"])
    return stored_count == success_count, f"{success_count} commands exit 0, and {stored_count} contexts exist"


run_case(run_scenario, "one context for each command that exits 0")
