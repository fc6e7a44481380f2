"""A mirror must keep the last copy of a realm whose station is gone, also if that station is in `denied_stations`.

OPS-19: a mirror never drops the realms of a disconnected station. docs/reads.md, docs/operations.md and the error of
`realm list` recommend the denial for a station that is gone, and a successor copies no messages. The operator denies the
station for one start. The control only restarts the node.
"""

import signal

from harness import (
    IS_CONTROL,
    Organization,
    create_realm,
    find_files_with,
    post_filler,
    read_body_status,
    run_cli,
    run_comparison_case,
    run_json,
    wait_for_head,
    wait_until,
)

MARKER = "SIGNED-CONTRACT"


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    (node,), realm = beta.nodes, create_realm("project", "alpha", "beta")
    run_cli("member", "set-role", "project", beta.person_reference, "owner", "-c", "alpha")
    event_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
    post_filler(realm, "alpha", 4 << 20)
    wait_for_head(realm, alpha.nodes[0], node)
    assert read_body_status(realm, event_id, "beta") == "available"
    station = run_json("realm", "show", realm, "-c", "beta")["head"]["station"]
    alpha.stop_servers(signal.SIGKILL)
    run_cli("realm", "continue", "project", "-c", "beta")

    node.restart_server("" if IS_CONTROL else f'[federation.mirror_policy]\ndenied_stations = ["{station}"]\n')
    is_deleted = wait_until(lambda: not find_files_with(node.data_directory, MARKER), 10)
    node.restart_server("")
    return (False, "available"), (bool(is_deleted), read_body_status(realm, event_id, "beta"))


run_comparison_case(run_scenario)
