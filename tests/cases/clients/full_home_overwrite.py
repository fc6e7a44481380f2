"""When the file system of $REALMLOG_HOME is full, `record put` after `record get` overwrites a newer value without an error.

The read ignores its failure to store the version, and the write's check of the directory needs no free space.
The case mounts a 256 KiB tmpfs in a private mount namespace, and needs `unshare -rm`.
"""

import os
from pathlib import Path

from harness import BINARY, IS_CONTROL, create_organization, run_case, run_cli, run_program

SCRIPT = """
set -e
mount -t tmpfs -o size=256k realmlog-case small-home
export REALMLOG_HOME=$PWD/small-home
"$BINARY" record put project counter 1 --worker first >/dev/null
[ -n "$IS_CONTROL" ] || cat /dev/zero >small-home/filler 2>/dev/null || true
"$BINARY" record get project counter --worker first >/dev/null
REALMLOG_HOME=$PWD/home "$BINARY" record put project counter 100 --worker second >/dev/null
"$BINARY" record put project counter 2 --worker first >/dev/null 2>&1 && echo 0 || echo $?
"""


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project", "-c", "alpha")
    Path("small-home").mkdir()
    environment = dict(
        os.environ,
        BINARY=str(BINARY),
        REALMLOG_ENDPOINTS=node.url,
        REALMLOG_CREDENTIAL="alpha.json",
        IS_CONTROL="1" * IS_CONTROL,
    )
    exit_status = int(run_program(["unshare", "-rm", "sh", "-c", SCRIPT], env=environment))
    value = run_cli("record", "get", "project", "counter", "-c", "alpha").stdout
    return value == "100", f"the outdated put exited with status {exit_status}, and the value is {value}"


run_case(run_scenario, "the put after an outdated read fails with status 5 or 2, and the value stays 100")
