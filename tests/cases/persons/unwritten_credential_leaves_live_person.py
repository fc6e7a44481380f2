"""`grant issue` fails because its `--output` is created while the grant commits, and the person stays enrolled.

Promise: CLI-1. The control does not create the file.
"""

from pathlib import Path

from harness import IS_CONTROL, FaultProxy, create_organization, run_case, run_cli

EXPECTED = "carol is listed only if the command succeeds"


def create_output(path, body):
    if path == "/v1/control/events" and not IS_CONTROL:
        Path("carol.json").touch()


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    options = ["--credential", "alpha-admin.json", "--endpoint", FaultProxy(node, create_output).url]
    status = run_cli("grant", "issue", "carol", "-o", "carol.json", *options, check=False).returncode
    is_listed = "carol" in run_cli("person", "list").stdout
    return (status, is_listed) == ((0, True) if IS_CONTROL else (2, False)), f"status {status}; listed: {is_listed}"


run_case(run_scenario, EXPECTED)
