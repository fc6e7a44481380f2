"""After one start with a clock that is two years ahead, no agent grant can be issued for two years.

The clock is corrected 8 s later. Needs libfaketime. `--control` restarts with a correct clock.
"""

import time

from harness import (
    IS_CONTROL,
    create_faketime_environment,
    create_organization,
    create_realm,
    run_case,
    run_cli,
    set_clock_offset,
    summarize_result,
)


def run_scenario():
    nodes = create_organization("alpha", 3)
    realm = create_realm("project", "alpha")
    run_cli("grant", "issue", "existing", "-o", "existing.json")
    for node in nodes:
        node.stop_server()
    for node in nodes:
        environment = create_faketime_environment(node)
        set_clock_offset(node, "+0" if IS_CONTROL else "+730d")
        node.start_server(env=environment)
    nodes[0].wait_until_ready(20, check=False)
    # Station time advances with any proposal, also one that is refused.
    run_cli("grant", "issue", "early", "-o", "early.json", "--retry-timeout", "3s", check=False)
    time.sleep(8)
    for node in nodes:
        node.stop_server()
    for node in nodes:
        node.start_server()
    nodes[0].wait_until_ready()

    results = {"post": run_cli("post", realm, "after the correction", check=False)}
    results["grant issue"] = run_cli("grant", "issue", "worker", "-o", "worker.json", check=False)
    results["an earlier agent's post"] = run_cli(
        "post", realm, "by the agent", "--credential", "existing.json", check=False
    )
    return (
        all(result.returncode == 0 for result in results.values()),
        "; ".join(
            f"{name}: {summarize_result(result, 130 * bool(result.returncode))}" for name, result in results.items()
        ),
    )


run_case(run_scenario, "with correct clocks, a 24-hour grant can be issued, and one from a minute ago still works")
