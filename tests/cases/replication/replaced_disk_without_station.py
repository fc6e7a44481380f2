"""A node with a replaced disk serves no realm of a station that is down, although both siblings hold and serve it.

It also answers `replica_behind` for a realm id that never existed. Both are explicit refusals, not wrong answers.
`--control` leaves the station running.
"""

import shutil

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    get_doctor_line,
    read_body_status,
    run_case,
    run_json,
    wait_until,
)


def run_scenario():
    (station,) = create_organization("alpha")
    nodes = create_organization("beta", 3)
    realm = create_realm("project", "alpha", "beta")
    post_id = run_json("post", realm, "last", "-c", "alpha")["event_id"]
    list_statuses = lambda: [read_body_status(realm, post_id, "beta", node) for node in nodes]
    wait_until(lambda: list_statuses() == ["available"] * 3, 30, "all nodes serve the post")
    if not IS_CONTROL:
        station.kill_server()
    nodes[2].kill_server()
    shutil.rmtree(nodes[2].directory / "data")
    nodes[2].start_server()
    nodes[2].wait_until_ready(60)
    has_passed = wait_until(lambda: list_statuses() == ["available"] * 3, 45)
    return has_passed, (
        f"the nodes answer {list_statuses()}, and node 2 answers {read_body_status('ab' * 32, post_id, 'beta', nodes[2])} "
        f"for an unknown realm; {get_doctor_line(nodes[2], 'realms')}"
    )


run_case(run_scenario, "within 45 s of being ready, node 2 serves the state that its siblings serve")
