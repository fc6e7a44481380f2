"""A node loads the state of every realm at its start, so it cannot start unless all fit in memory.

Both organizations restart, and one of six shared realms is used. `--control` restarts neither.
"""

import re
import time

from harness import IS_CONTROL, create_organization, create_realm, run_case, run_json, wait_for_head

# Includes the first pass of each periodic task.
OBSERVATION_SECONDS = 12


def count_loaded_states(node):
    metrics = node.send_request("GET", "/metrics", headers=node.get_operator_headers())
    return int(re.search(r"^realmlog_\w*loaded_realm_states (\d+)", metrics[1].decode(), re.MULTILINE)[1])


def run_scenario():
    nodes = [*create_organization("alpha", 1), *create_organization("beta", 1)]
    realms = [create_realm(f"project-{index}", "alpha", "beta") for index in range(6)]
    run_json("realm", "close", realms[1], "-c", "alpha")
    wait_for_head(realms[1], *nodes)
    if not IS_CONTROL:
        for node in nodes:
            node.stop_server()
        for node in nodes:
            node.start_server()
    for node in nodes:
        node.wait_until_ready()
    run_json("post", realms[0], "after the restart", "-c", "beta")
    wait_for_head(realms[0], *nodes)
    time.sleep(OBSERVATION_SECONDS)
    counts = [count_loaded_states(node) for node in nodes]
    return counts == [6 if IS_CONTROL else 1] * 2, f"the station and the member hold {counts} states"


run_case(run_scenario, "a restarted node holds only the state of the realm in use")
