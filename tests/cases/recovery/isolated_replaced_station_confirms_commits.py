"""A station that was only frozen during its replacement must confirm no commit that its successor lacks.

Promise: B-3, OPS-6. It has no archive, and its partner is stopped when it resumes. The control recovers no successor.
"""

import signal

from harness import IS_CONTROL, create_organization, create_realm, run_cli, run_comparison_case
from harness.scenarios.replaced_station import recover_successor


def run_scenario():
    (node,), (partner,) = create_organization("alpha"), create_organization("beta")
    realm = create_realm("project", "alpha", "beta")
    node.run_command("station", "backup", "alpha.backup")
    node.process.send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        successor = recover_successor([node])
        run_cli("post", realm, "at the successor", "-c", "alpha", "--endpoint", successor.url)
        successor.kill_server()
    partner.kill_server()
    node.process.send_signal(signal.SIGCONT)
    result = run_cli("post", realm, "at the replaced station", "-c", "alpha", "--retry-timeout", "60s", check=False)
    return {"is_confirmed": IS_CONTROL}, {"is_confirmed": result.returncode == 0}


run_comparison_case(run_scenario)
