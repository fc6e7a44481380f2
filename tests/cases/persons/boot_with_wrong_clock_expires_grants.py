"""After one boot with a clock that is two years ahead, no agent grant can be issued for two years.

Needs libfaketime. `--control` boots with a correct clock.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    enable_faketime,
    run_case,
    run_cli,
    set_clock_offset,
    simulate_reboot,
    summarize_result,
)


def run_scenario():
    (node,) = create_organization("alpha", prepare_node=enable_faketime)
    node.stop_server()
    set_clock_offset(node, "+0" if IS_CONTROL else "+730d")
    simulate_reboot(node)
    node.restart_server()
    run_cli("realm", "create", "early", env=node.process_options["env"], check=False)
    node.stop_server()
    set_clock_offset(node, "+0")
    node.restart_server()
    result = run_cli("grant", "issue", "worker", "-o", "worker.json", check=False)
    return result.returncode == 0, f"grant issue: {summarize_result(result)}"


run_case(run_scenario, "with a correct clock, a 24-hour grant can be issued")
