"""Injects faults into transfers, through `server --fault-injection`."""

import json

from harness.nodes import default_server_options


def commit_transfers_before_copy():
    """Make every later node order a transfer without a copy, as it does with a station of version 0.3.0."""
    default_server_options.append('--fault-injection={"transfer":"commit_before_copy"}')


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
