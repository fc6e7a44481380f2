"""A member at 83% of its disk budget never catches up on 130 posts of new agents that it missed during a restart.

The page is small enough for the limit of live commits (95%), but its evidence gets the limit of history (80%).
Needs aiohttp and pynacl, for the SDK. With --control the member stays up.
"""

import os
import time

from harness import (
    IS_CONTROL,
    create_organization,
    get_doctor_line,
    invite_person,
    post_filler,
    post_from_agents,
    read_body_status,
    run_case,
    run_json,
    wait_until,
)

EXPECTED = "the member serves the newest post within 40 s"


def run_scenario():
    (station,) = create_organization("alpha")
    (member,) = create_organization("beta")
    realm_id = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    invite_person("beta", "project", "alpha")
    post_filler("project", "alpha", 40 << 20)
    time.sleep(12)
    budget_kib = int(member.get_disk_usage()["used_bytes"] / 0.83) >> 10
    member.restart_server(
        f'[storage]\ndisk_budget = "{budget_kib} KiB"\n[federation.mirror_policy]\nkept_realms = ["{realm_id}"]\n'
    )
    event_id = run_json("post", "project", "before the gap", "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm_id, event_id, "beta") == "available", 30, "the member is current")
    if not IS_CONTROL:
        member.stop_server()
    os.environ["AGENT_BATCH_SIZE"] = "130"
    post_from_agents(station, "alpha", realm_id, 130, 130, 10)
    if not IS_CONTROL:
        member.start_server()
    event_id = run_json("post", "project", "after the gap", "-c", "alpha")["event_id"]
    has_post = wait_until(lambda: read_body_status(realm_id, event_id, "beta") == "available", 40)
    return has_post, f"the read gives {read_body_status(realm_id, event_id, 'beta')}; {get_doctor_line(member, 'disk')}"


run_case(run_scenario, EXPECTED)
