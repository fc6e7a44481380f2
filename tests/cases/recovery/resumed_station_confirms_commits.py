"""A station that was only frozen during its replacement must confirm no commit once a partner has refused its key.

Promise: B-3, OPS-6. It has three nodes and no archive, and can learn its successor's directory entry. The control
recovers no successor.
"""

import signal

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_leader,
    get_doctor_line,
    run_cli,
    run_comparison_case,
    wait_until,
)
from harness.scenarios.replaced_station import recover_successor


def run_scenario():
    nodes = create_organization("alpha", 3)
    create_organization("beta")
    realm = create_realm("project", "alpha", "beta")
    nodes[0].run_command("station", "backup", "alpha.backup")
    for node in nodes:
        node.process.send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        successor = recover_successor(nodes)
        run_cli("post", realm, "at the successor", "-c", "alpha", "--endpoint", successor.url)
    for node in nodes:
        node.process.send_signal(signal.SIGCONT)

    def is_retirement_reported():
        return "retired" in (get_doctor_line(find_leader(nodes), "station") or "")

    wait_until(lambda: IS_CONTROL or is_retirement_reported(), 30)
    options = ["-c", "alpha", "--retry-timeout", "30s" if IS_CONTROL else "3s"]
    results = [run_cli("post", realm, "later", *options, "--endpoint", node.url, check=False) for node in nodes]
    return [IS_CONTROL] * 3, [result.returncode == 0 for result in results]


run_comparison_case(run_scenario)
