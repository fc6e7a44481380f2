"""After its clock was ahead for 15 s, a node expires no later message until real time has passed that wrong time.

Needs libfaketime. With --control the clock stays correct.
"""

import time

from harness import (
    IS_CONTROL,
    create_faketime_environment,
    create_organization,
    find_leader,
    read_body_status,
    run_case,
    run_cli,
    run_json,
    set_clock_offset,
    wait_until,
)

MARKER = "EXPIRED-MESSAGE-MARKER"
STORAGE_TABLE = '[storage]\ncheckpoint_interval_seconds = 1\nmessage_retention = "10s"\n'
EXPECTED = "a message that is posted after the clock was corrected is gone within 60 s, with message_retention=10s"


def run_scenario():
    nodes = create_organization("alpha", 3, STORAGE_TABLE)
    leader = find_leader(nodes)
    follower = next(node for node in nodes if node is not leader)
    follower.stop_server()
    follower.start_server(env=create_faketime_environment(follower))
    follower.wait_until_ready()
    run_cli("realm", "create", "project", "-c", "alpha")
    options = ["-c", "alpha", "--endpoint", leader.url]
    set_clock_offset(follower, "+0" if IS_CONTROL else "+365d")
    time.sleep(2)
    run_cli("post", "project", "during the fault", *options)
    time.sleep(15)
    set_clock_offset(follower, "+0")
    time.sleep(2)
    event_id = run_json("post", "project", MARKER, *options)["event_id"]

    def list_statuses():
        return {str(node.directory): read_body_status("project", event_id, "alpha", node) for node in nodes}

    has_passed = wait_until(lambda: set(list_statuses().values()) == {"gone"}, 60, interval_seconds=2)
    return has_passed, f"{list_statuses()}; the faulty node was {follower.directory}"


run_case(run_scenario, EXPECTED)
