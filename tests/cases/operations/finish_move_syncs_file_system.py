"""`node finish-move` must sync every file of the copy, and not the whole file system.

`syncfs` waits for the writes of every other program, and delays their syncs. The control checks only the copy's files.
"""

import json
import re
import shutil
from pathlib import Path

from harness import IS_CONTROL, build_cli_command, create_organization, create_realm, run_comparison_case, run_program


def run_scenario():
    (node,) = create_organization("alpha")
    create_realm("project", "alpha")
    node.stop_server()
    code = json.loads(node.run_command("node", "begin-move", "--json").stdout)["code"]
    copy = Path(shutil.copytree(node.directory, "moved")).resolve()
    paths = {str(path) for path in [copy.parent, copy, *copy.rglob("*")]}
    command = build_cli_command("node", "finish-move", code, "--config", copy)
    run_program(["strace", "-f", "-y", "-o", "syncs.txt", "-e", "trace=sync,syncfs,fsync", *command])
    calls = Path("syncs.txt").read_text()
    has_global_sync = bool(re.search(r"\bsync(fs)?\(", calls))
    unsynced_paths = [] if has_global_sync else sorted(paths - set(re.findall(r"fsync\(\d+<(.*?)>", calls)))
    return (False, []), (has_global_sync and not IS_CONTROL, unsynced_paths)


run_comparison_case(run_scenario)
