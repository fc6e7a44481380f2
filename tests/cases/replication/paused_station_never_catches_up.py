"""A station that has regained its disk share does not catch up while the member stays above 80% of its budget.

A kept realm uses 81% of a member's budget. Another station posts 8 MiB at once, which exceeds its share until the
member drops them after 10 s. The control posts 1 MiB.
"""

import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    get_doctor_line,
    post_filler,
    read_body_status,
    run_case,
    run_json,
    wait_until,
)

BUDGET_BYTES = 64 << 20
STORAGE_TABLE = '[storage]\ndisk_budget = "64 MiB"\nmin_local_history = "10s"\n'


def run_scenario():
    create_organization("alpha")
    (member,) = create_organization("beta", tables=STORAGE_TABLE)
    create_organization("gamma")
    live, kept = create_realm("live", "alpha", "beta"), create_realm("kept", "gamma", "beta")
    member.restart_server(f'{STORAGE_TABLE}[federation.mirror_policy]\nkept_realms = ["{kept}"]\n')
    while (used_bytes := member.get_disk_usage()["used_bytes"]) < 0.81 * BUDGET_BYTES:
        post_filler(kept, "gamma", 1 << 20)
        time.sleep(2 if used_bytes > 0.74 * BUDGET_BYTES else 0)
    for _ in range(1 if IS_CONTROL else 8):
        post_filler(live, "alpha", 1 << 20)
    post_id = run_json("post", live, "last", "-c", "alpha")["event_id"]
    is_available = wait_until(lambda: read_body_status(live, post_id, "beta") == "available", 90, interval_seconds=1)
    return is_available, f"{member.get_disk_usage()}; {get_doctor_line(member, 'realms')}"


run_case(run_scenario, "the member serves the last post within 90 s")
