"""The stream of all realms skips a message after a member returns.

A member of `project/team` is removed from the realm, a message is posted in that circle, and `invite` adds the member again.
`events` then lists the message, and `tail --all`, which was open throughout, omits it. There is no fault.
`--control` leaves out the removal.
"""

import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    add_person,
    create_organization,
    create_realm,
    invite_person,
    run_case,
    run_cli,
    start_process,
    wait_until,
)

TRIAL_COUNT = 12


def run_scenario():
    nodes = create_organization("alpha")
    add_person("guest", "alpha", nodes)
    create_realm("project", "alpha")
    run_cli("circle", "create", "project/team", "-c", "alpha")
    invite_person("guest", "project/team", "alpha")
    start_process([BINARY, "tail", "--all", "--from-start", "-c", "guest"], "tail.log", stdout=open("tail.txt", "w"))
    read_stream = lambda: Path("tail.txt").read_text()
    wait_until(read_stream, 30, "the stream's first event")
    for index in range(TRIAL_COUNT):
        if not IS_CONTROL:
            run_cli("member", "remove", "project", "guest", "-c", "alpha")
        run_cli("post", "project/team", f"during-{index}-end", "-c", "alpha")
        time.sleep(1.5)
        if not IS_CONTROL:
            run_cli("invite", "guest", "project/team", "-c", "alpha")
        run_cli("post", "project/team", f"after-{index}-end", "-c", "alpha")
        wait_until(lambda: f"after-{index}-end" in read_stream(), 30, f"the stream's event after-{index}-end")
    time.sleep(3)
    listing = run_cli("events", "project", "--limit", 1000, "-c", "guest").stdout
    listed = [index for index in range(TRIAL_COUNT) if f"during-{index}-end" in listing]
    skipped = [index for index in listed if f"during-{index}-end" not in read_stream()]
    return (
        not skipped,
        f"`events` lists {len(listed)} of {TRIAL_COUNT} messages, and the stream skipped {len(skipped)} of them",
    )


run_case(run_scenario, "the stream delivers every message that `events` lists for the member")
