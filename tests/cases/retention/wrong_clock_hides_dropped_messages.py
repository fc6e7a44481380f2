"""One node with a wrong clock answers `gone` for dropped messages that are a minute old, with a retention of one day.

Beta has three nodes, and has dropped the history of alpha's realm. One follower restarts with a clock that is two days ahead.
`--control` restarts it with the correct clock.
"""

import contextlib
import os
import time

from harness import (
    IS_CONTROL,
    build_faketime_environment,
    create_organization,
    create_pending_realm,
    run_cli,
    run_comparison_case,
    run_json,
    simulate_reboot,
    wait_until,
)

POST_COUNT = 5
MARKER = "recent-message"


def contains_marker(node):
    for path in (node.directory / "data/mirror").rglob("*"):
        with contextlib.suppress(OSError):
            if MARKER.encode() in path.read_bytes():
                return True
    return False


def list_statuses(realm, node):
    events = run_json("events", realm, "--credential", "beta.json", "--endpoint", node.url)["events"]
    return [event["body_status"] for event in events if event["action"]["type"] == "message.post"]


def check_wrong_clock():
    create_organization("alpha", worker_threads=None)
    configuration = '[storage]\ndisk_budget = "24 MiB"\nmin_local_history = "1s"\n'
    nodes = create_organization("beta", 3, configuration, worker_threads=None)
    for node in nodes:
        node.stop_server()
        with (node.directory / "node.toml").open("a") as file:
            file.write('message_retention = "1d"\n')
        node.start_server()
        node.wait_until_ready(60)
    realm, bob = create_pending_realm()
    for index in range(POST_COUNT):
        run_cli("post", "project", f"{MARKER} {index}", "-c", "alpha")
    run_cli("post", "project", "the head commit, which a mirror keeps", "-c", "alpha")
    node = nodes[-1]
    wait_until(lambda: contains_marker(node), 70, "beta stores the messages", interval_seconds=0.1)
    run_cli("realm", "create", "filler", "-c", "alpha")
    run_cli("invite", bob, "filler", "-c", "alpha")

    def post_filler():
        run_cli("post", "filler", "-f", "-", "-c", "alpha", input=os.urandom(200_000).hex())
        return not contains_marker(node)

    wait_until(post_filler, 90, "beta drops the messages", interval_seconds=0.1)
    node.stop_server()
    node.process_options["env"] = build_faketime_environment(FAKETIME="+0" if IS_CONTROL else "+2d")
    simulate_reboot(node)
    node.start_server()
    node.wait_until_ready(60)
    time.sleep(3)
    return list_statuses(realm, nodes[0]), list_statuses(realm, node)


run_comparison_case(check_wrong_clock)
