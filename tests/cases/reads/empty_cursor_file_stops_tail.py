"""`tail --all --cursor-file` refuses an empty file, such as `mktemp` creates.

Promise: CLI-6. The control names a file that does not exist.
"""

from pathlib import Path

from harness import IS_CONTROL, create_organization, run_case, run_cli, run_json

EXPECTED = "the command prints an event and stores its cursor"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    realm_id = run_json("realm", "create", "project")["realm"]
    if not IS_CONTROL:
        Path("cursors").touch()
    result = run_cli("tail", "--all", "--from-start", "--count", 1, "--cursor-file", "cursors", check=False)
    return result.returncode == 0 and realm_id in Path("cursors").read_text(), f"{result.returncode} {result.stderr}"


run_case(run_scenario, EXPECTED)
