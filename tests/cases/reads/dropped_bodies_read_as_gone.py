"""A member reads `gone` for dropped messages that the station holds.

Beta has dropped the history of a circle. While its node fetches that history, an admin removes beta's person from the circle and
invites them again. No fault is injected; the link has a delay. `--control` leaves out the removal.
"""

import contextlib
import os
import subprocess
import time

from harness import (
    BINARY,
    IS_CONTROL,
    DelayedLink,
    create_organization,
    create_pending_realm,
    processes,
    run_cli,
    run_comparison_case,
    run_json,
    wait_until,
)

POST_COUNT = 5
LINK_DELAY_SECONDS = 0.3
# The station reads the second copy of the block after 5 link delays, and its head after 7.
INVITATION_DELAY_COUNTS = (6.3, 7, 8, 6.3)
MARKER = "private-message"


def contains_marker(directory):
    for path in directory.rglob("*"):
        with contextlib.suppress(OSError):
            if MARKER.encode() in path.read_bytes():
                return True
    return False


def list_statuses(circle, context):
    events = run_json("events", circle, "-c", context)["events"]
    return [event["body_status"] for event in events if event["action"]["type"] == "message.post"]


def check_dropped_bodies():
    link = DelayedLink(0)
    create_organization("alpha", prepare_node=link.add_node, worker_threads=None)
    configuration = '[storage]\ndisk_budget = "24 MiB"\nmin_local_history = "1s"\n'
    (beta,) = create_organization("beta", tables=configuration, prepare_node=link.add_node, worker_threads=None)
    realm, bob = create_pending_realm()
    run_cli("circle", "create", "project/private", "-c", "alpha")
    circle = f"{realm}/{run_json('circle', 'list', 'project', '-c', 'alpha')['circles'][-1]['id']}"
    run_cli("invite", bob, circle, "-c", "alpha")
    for index in range(POST_COUNT):
        run_cli("post", circle, f"{MARKER} {index}", "-c", "alpha")
    run_cli("post", "project", "the head commit, which a mirror keeps", "-c", "alpha")
    mirror_directory = beta.directory / "data/mirror"
    wait_until(lambda: contains_marker(mirror_directory), 70, "beta stores the messages", interval_seconds=0.1)
    run_cli("realm", "create", "filler", "-c", "alpha")
    run_cli("invite", bob, "filler", "-c", "alpha")

    def post_filler():
        run_cli("post", "filler", "-f", "-", "-c", "alpha", input=os.urandom(200_000).hex())
        return not contains_marker(mirror_directory)

    wait_until(post_filler, 90, "beta drops the messages", interval_seconds=0.1)
    time.sleep(3)
    if list_statuses(circle, "beta") != ["available"] * POST_COUNT:
        raise RuntimeError("beta cannot read the dropped messages before the trigger")
    expected = list_statuses(circle, "alpha")
    for index, delay_count in enumerate(INVITATION_DELAY_COUNTS):
        # A change of membership empties the cache of fetched blocks.
        run_cli("circle", "create", f"project/other{index}", "-c", "alpha")
        time.sleep(1)
        link.delay_seconds = LINK_DELAY_SECONDS
        start_time = time.monotonic()
        output = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        processes.append(reader := subprocess.Popen([BINARY, "events", realm, "-c", "beta"], **output))
        if not IS_CONTROL:
            time.sleep(LINK_DELAY_SECONDS / 3)
            run_cli("member", "remove", circle, bob, "-c", "alpha")
        time.sleep(max(0, start_time + delay_count * LINK_DELAY_SECONDS - time.monotonic()))
        run_cli("invite", bob, circle, "-c", "alpha")
        reader.wait(60)
        link.delay_seconds = 0
        time.sleep(3)
        if (actual := list_statuses(circle, "beta")) != expected:
            break
    return expected, actual


run_comparison_case(check_dropped_bodies)
