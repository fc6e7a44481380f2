"""A single sequential worker that polls a record can no longer claim or write it.

The shell polls in a command substitution with a redirection. The Python caller runs `get` again before each `put`,
as the documentation of `version_conflict` advises. `--control` sets REALMLOG_WORKER.
"""

import os
import subprocess
from pathlib import Path

from harness import (
    IS_CONTROL,
    add_person,
    create_organization,
    create_realm,
    create_shell_environment,
    run_case,
    run_cli,
    start_process,
    wait_until,
)

SCRIPT = """
until [ "$(realmlog record get project task 2>/dev/null)" = ready ]; do touch polled; sleep 0.1; done
realmlog record claim project task >/dev/null 2>&1; echo $?
"""


def run_scenario():
    nodes = create_organization("alpha")
    add_person("other", "alpha", nodes)
    create_realm("project", "alpha", "other")
    for key in ("task", "counter"):
        run_cli("record", "put", "project", key, "waiting", "-c", "other")
    os.environ.update(REALMLOG_CONTEXT="alpha", **({"REALMLOG_WORKER": "only"} if IS_CONTROL else {}))
    environment = create_shell_environment()
    shell = start_process(["bash", "-c", SCRIPT], "shell.log", stdout=subprocess.PIPE, text=True, env=environment)
    wait_until(Path("polled").exists, 20, "the first poll")
    run_cli("record", "put", "project", "task", "ready", "-c", "other")
    claim_status = int(shell.communicate(timeout=30)[0])

    run_cli("record", "get", "project", "counter")
    run_cli("record", "put", "project", "counter", "1", "-c", "other")
    put_statuses = []
    while len(put_statuses) < 5 and 0 not in put_statuses:
        run_cli("record", "get", "project", "counter")
        put_statuses.append(run_cli("record", "put", "project", "counter", "2", check=False).returncode)
    # A tool that demands a worker name or --expect from the first write on is consistent, and locks nobody out later.
    run_cli("record", "get", "project", "unused", check=False)
    is_always_refused = run_cli("record", "put", "project", "unused", "1", check=False).returncode == 2
    return (
        is_always_refused or (claim_status == 0 and 0 in put_statuses),
        f"the shell's claim exited with status {claim_status}; the Python caller's get and put rounds with {put_statuses}; "
        f"a put without a name after a single get is refused: {is_always_refused}",
    )


run_case(
    run_scenario,
    "the only worker can claim and write after reading the current value, or unnamed writes are always refused",
)
