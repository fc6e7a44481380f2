"""A clock that is behind for a few seconds makes a node erase mirrored messages that are a minute old (AUTH-12, CORE-9).

`message_retention` is 30 days at beta, which governs no active realm, so that its station time is 31 days old.
Its clock steps back for 14 s, as after a boot with an old hardware clock, and is corrected. replication.md says of a
jump back that "everything works at once". Needs libfaketime. With --control the clock stays right.
"""

import os
import time

from harness import (
    IS_CONTROL,
    count_body_statuses,
    create_organization,
    enable_faketime,
    invite_person,
    post_lines,
    run_case,
    run_cli,
    set_clock_offset,
    simulate_reboot,
)

MESSAGE_COUNT = 20
INTACT = {"available": MESSAGE_COUNT}
STORAGE_TABLE = '[storage]\ncheckpoint_interval_seconds = 2\nmessage_retention = "30d"\n'


def run_scenario():
    (alpha,) = create_organization("alpha")
    (beta,) = create_organization("beta", 1, STORAGE_TABLE)
    run_cli("realm", "create", "project", "-c", "alpha")
    invite_person("beta", "project", "alpha")
    # 31 days pass for both nodes and for the clients.
    for node in (alpha, beta):
        node.stop_server()
        enable_faketime(node)
        simulate_reboot(node)
        set_clock_offset(node, "+31d")
        node.start_server()
        node.wait_until_ready()
    os.environ.update(alpha.process_options["env"])
    post_lines("project", "alpha", [f"CONFIRMED-MESSAGE-{index}" for index in range(MESSAGE_COUNT // 2)])
    post_lines("project", "beta", [f"CONFIRMED-MESSAGE-{index}" for index in range(MESSAGE_COUNT // 2)])
    # A checkpoint and a maintenance pass record the bodies' age.
    time.sleep(16)
    if (statuses := count_body_statuses("project", "beta", beta)) != INTACT:
        raise RuntimeError(f"expected {INTACT} before the fault, got {statuses}")
    set_clock_offset(beta, "+31d" if IS_CONTROL else "+0")
    time.sleep(14)
    set_clock_offset(beta, "+31d")
    time.sleep(30)
    statuses = count_body_statuses("project", "beta", beta)
    return statuses == INTACT, f"beta serves {statuses}, and alpha {count_body_statuses('project', 'alpha', alpha)}"


run_case(run_scenario, f"beta serves all {MESSAGE_COUNT} messages, which are a minute old")
