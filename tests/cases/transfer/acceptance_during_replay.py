"""A former station fetches its mirror again, and its operator accepts the realm's return meanwhile.

The acceptance must not name the tenure of a state that the node knows to be outdated, since the transfer is then refused.
The control lets the replay finish first.
"""

import json
import shutil
from pathlib import Path

from harness import IS_CONTROL, retry_cli, run_cli, run_comparison_case, set_faults, start_servers, wait_until
from harness.scenarios.slow_transfer import SlowTransfer


def run_scenario():
    transfer = SlowTransfer(4)
    assert transfer.retry_transfer() == ("committed", "next", 0)
    (node,) = nodes = transfer.former_nodes
    wait_until(lambda: not transfer.has_copy(node), 60, "the release")
    node.stop_server()
    shutil.rmtree(node.data_directory / "mirror")
    if not IS_CONTROL:
        set_faults(nodes, link={"ingress_bytes_per_second": 1 << 16})
    start_servers(nodes)
    node.wait_until_ready()
    if IS_CONTROL:
        retry_cli("realm", "show", transfer.realm, "-c", "alpha")
    options = ["--output", "return.json", "--config", node.directory]
    result = run_cli("--json", "station", "accept-transfer", transfer.realm, *options, check=False)
    if result.returncode and json.loads(result.stderr)["error"]["code"] == "replica_behind":
        set_faults(nodes)
        result = retry_cli("station", "accept-transfer", transfer.realm, *options)
    return 2, result.stderr if result.returncode else json.loads(Path("return.json").read_text())["transfer"]["tenure"]


run_comparison_case(run_scenario)
