"""Retention must stay on when the only node that sets `message_retention` is replaced.

Promise: RET-1. The other nodes have joined before the setting, so they have no default. The control replaces node 2.
"""

import time

from harness import (
    IS_CONTROL,
    Node,
    create_organization,
    create_realm,
    get_doctor_line,
    read_body_status,
    run_case,
    run_cli,
    run_json,
    wait_until,
)


def run_scenario():
    nodes = create_organization("alpha", 3)
    realm = create_realm("project", "alpha")
    nodes[0].restart_server('[storage]\nmessage_retention = "5s"\n')
    wait_until(lambda: "after 5s" in (get_doctor_line(nodes[1], "retention") or ""), 30, "retention")
    index = 2 if IS_CONTROL else 0
    nodes[index].kill_server()
    token = nodes[1].retry_command("node", "invite", "--replace", index).stdout.split()[0]
    replacement = Node("replacement")
    run_cli("node", "join", "--token", token, *replacement.list_setup_options())
    replacement.start_server()
    replacement.wait_until_ready()
    time.sleep(3)
    event_id = run_json("post", realm, "expiring", "-c", "alpha", "--endpoint", nodes[1].url)["event_id"]
    is_gone = wait_until(lambda: read_body_status(realm, event_id, "alpha", nodes[1]) == "gone", 25)
    return bool(is_gone), f"doctor: {get_doctor_line(nodes[1], 'retention')}"


run_case(run_scenario, "the message expires")
