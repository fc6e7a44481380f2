"""Injects faults into transfers, through `server --fault-injection`."""

import json
import runpy
import sys
from pathlib import Path

from harness.child_processes import start_process
from harness.cli import build_cli_command
from harness.nodes import default_server_options

COMMIT_BEFORE_COPY_OPTION = '--fault-injection={"transfer":"commit_before_copy"}'


def commit_transfers_before_copy():
    """Make every later node order a transfer without a copy, as a dishonest station can and version 0.3.0 did."""
    default_server_options.append(COMMIT_BEFORE_COPY_OPTION)


def is_commit_before_copy():
    return COMMIT_BEFORE_COPY_OPTION in default_server_options


def run_uncopied_case(file_name):
    """Run the case `file_name` of the caller's area after `commit_transfers_before_copy`."""
    commit_transfers_before_copy()
    runpy.run_path(str(Path(sys.path[0], file_name)), run_name="__main__")


def start_transfer(acceptance_path, owner_context):
    """Return the process of `realm transfer`, whose output goes to transfer.log."""
    return start_process(build_cli_command("realm", "transfer", acceptance_path, "-c", owner_context), "transfer.log")


def transfer_during_recoveries():
    """Make every later node order a transfer during its unfinished recovery, as version 0.3.0 does."""
    default_server_options.append('--fault-injection={"transfer":"ignore_recovery"}')


def enable_fault_injection(node):
    node.server_options = ["--fault-injection"]


def set_faults(nodes, **faults):
    """Replace the injected faults of the running ones of `nodes`, also for their next start."""
    for node in nodes:
        node.server_options = [f"--fault-injection={json.dumps(faults)}"]
        if node.is_running():
            headers = node.get_operator_headers() | {"content-type": "application/json"}
            status, body = node.send_request("POST", "/operator/faults", json.dumps(faults), headers)
            if status != 200:
                raise RuntimeError(f"POST /operator/faults returned status {status}: {body}")


def hide_backups():
    """Make every later node announce no backup, as version 0.3.0 does, so that its members drop later commits too."""
    default_server_options.append('--fault-injection={"hides_backups":true}')
