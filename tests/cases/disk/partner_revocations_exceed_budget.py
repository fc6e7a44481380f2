"""A full station of one node stores a partner's revocations beyond its budget.

With `--control` the partner revokes nothing.
"""

import subprocess

from harness import run_case
from harness.scenarios.partner_revocations import create_full_station, revoke_agents


def run_scenario():
    node, person = create_full_station()

    def measure_mebibytes():
        output = subprocess.run(["du", "-sk", node.directory / "data"], capture_output=True).stdout
        return int(output.split()[0]) / 1024

    initial_size = measure_mebibytes()
    revoke_agents(person)
    size = measure_mebibytes()
    return size <= 16, f"{size:.1f} MiB, and {initial_size:.1f} MiB before the revocations"


run_case(run_scenario, "the data directory ends within 16 MiB")
