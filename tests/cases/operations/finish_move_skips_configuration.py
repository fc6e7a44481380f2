"""`node finish-move` must sync the copy's node.toml wherever `identity_directory` is.

The control keeps that directory beside node.toml.
"""

import json
import re
import shutil
from pathlib import Path

from harness import IS_CONTROL, build_cli_command, create_organization, run_case, run_program


def run_scenario():
    (node,) = create_organization("alpha")
    node.stop_server()
    if not IS_CONTROL:
        (node.directory / "secrets").mkdir()
        (node.directory / "identity").rename(node.directory / "secrets/identity")
        node.write_configuration('identity_directory = "secrets/identity"\n')
    code = json.loads(node.run_command("node", "begin-move", "--json").stdout)["code"]
    copy = Path(shutil.copytree(node.directory, "moved")).resolve()
    paths = {str(path) for path in copy.rglob("*")}
    command = build_cli_command("node", "finish-move", code, "--config", copy)
    run_program(["strace", "-f", "-y", "-o", "syncs.txt", "-e", "trace=syncfs,fsync", *command])
    calls = Path("syncs.txt").read_text()
    unsynced_paths = paths - set(re.findall(r"fsync\(\d+<(.*?)>", calls))
    return "syncfs(" in calls or not unsynced_paths, f"the unsynced files are {sorted(unsynced_paths)}"


run_case(run_scenario, "every file of the copy is synced")
