"""A hold must end on time if the machine is paused for two days while its node is stopped.

Promise: CORE-5, and replication.md: station time follows the clocks over downtime. The uptime of a paused virtual
machine stands still, and its clock is right afterwards. Needs libfaketime. `--control` reboots the machine too.
"""

from harness import add_person, create_organization, create_realm, enable_faketime, run_cli, run_comparison_case
from harness.scenarios.paused_machine import restart_after_pause


def run_scenario():
    (node,) = create_organization("alpha", prepare_node=enable_faketime)
    add_person("other", "alpha", [node])
    realm = create_realm("project", "alpha", "other")
    run_cli("record", "put", realm, "held", "todo", "--hold", "1h", "-c", "alpha")
    restart_after_pause(node)
    results = [
        run_cli("record", "put", realm, "held", "done", "--expect", "any", "-c", "other", check=False),
        run_cli("record", "put", realm, "new", "todo", "--hold", "1m", "-c", "other", check=False),
    ]
    return ["", ""], [result.stderr if result.returncode else "" for result in results]


run_comparison_case(run_scenario)
