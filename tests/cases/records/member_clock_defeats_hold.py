"""A member organization's wrong clock defeats the holds of clients whose clocks are right. Needs libfaketime.

Promise: CLI-3, SDK-4 and CORE-5 (a claim fails while anyone holds the record).
Trigger: the only node of `beta` is 2 minutes behind. The station `alpha` and all clients have the right time. A client
of `beta` sets its hold by `GET /v1/time` of its own organization, but the realm's station judges it. In the control all
clocks are right.
"""

import time

from harness import (
    IS_CONTROL,
    Organization,
    build_faketime_environment,
    create_realm,
    run_case,
    run_cli,
    summarize_result,
)

EXPECTED = "the second claim fails within the first claim's hold of 3 s"


def run_scenario():
    Organization("alpha")
    environment = None if IS_CONTROL else build_faketime_environment(FAKETIME="-120")
    Organization("beta", prepare_node=lambda node: node.process_options.update(env=environment))
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    run_cli("record", "put", realm, "task", "todo", "-c", "alpha")
    time.sleep(5)
    start_time = time.monotonic()
    results = [
        run_cli("record", "claim", realm, "task", "--hold", "3s", "-c", name, "--worker", name, check=False)
        for name in ("beta", "alpha")
    ]
    if (duration := time.monotonic() - start_time) > 2.5 or results[0].returncode:
        raise RuntimeError(f"the claims took {duration:.1f} s, and the first had {summarize_result(results[0])}")
    return results[1].returncode == 5, f"within {duration:.1f} s: {[summarize_result(result) for result in results]}"


run_case(run_scenario, EXPECTED)
